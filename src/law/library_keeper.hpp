// A replica's DISCON libraries. The thread that runs the cycle may not read a file or start a
// process, so a second thread does that for all the replicas of a group. That thread watches the
// folder of laws, takes up a library when the replica wants it, and lets it go once the replica no
// longer does. A library that no replica of the group wants has no process.
//
// One that cannot be started is withdrawn, and tried again now and then. Meanwhile the replica
// lacks that law, and says so in its reports.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "core/law/library_law.hpp"
#include "core/unit/state_machine.hpp"
#include "core/wire/keys.hpp"
#include "law/installed_libraries.hpp"
#include "law/turbine_library.hpp"
#include "os/realtime.hpp"

namespace tidal::law {

// One place for a library, as the two threads share it.
class OnDemandLaw final : public RunningLaw {
 public:
  bool prepare() override;
  LawStep step(const LawInput& input) override;
  [[nodiscard]] Hash digest() const override;
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const override;
  [[nodiscard]] bool restore(Bytes checkpoint) override;
  void reset() override;
  void interrupt() override;
  std::span<std::byte> memory() override;

 private:
  friend class LibraryKeeper;

  // They follow each other in a ring. The cycle's thread ends `idle` and `ready`.
  enum class LibraryStage : std::uint8_t { idle, wanted, ready, retired };

  struct StartedLibrary {
    StartedLibrary(std::shared_ptr<SharedLibrary> shared, Duration cycle, TypeTag its_type)
        : library(std::move(shared)), law(library, cycle), type(its_type) {}

    TurbineLibrary library;
    LibraryLaw law;
    TypeTag type;
  };

  void between_wakes();

  std::atomic<LibraryStage> stage_ = LibraryStage::idle;
  std::atomic<Hash> offered_{};
  std::atomic<Hash> taken_{};  // the last offer that the replica has been given
  std::atomic<bool> has_died_ = false;
  std::atomic<bool> is_removed_ = false;
  std::unique_ptr<StartedLibrary> started_;  // the cycle's thread uses it only while it is ready
  std::atomic<bool> has_cause_ = false;      // while set, `cause_` is the second thread's

  // Of the cycle's thread. A library that is started again has lost its state, so `law_` stays null
  // until the replica has given it one.
  RunningLaw* law_ = nullptr;
  TypeTag type_{};  // a library that was started for another is never ready
  int unwanted_wakes_ = 0;
  os::Semaphore* wake_ = nullptr;
  std::atomic<bool>* needs_update_ = nullptr;

  std::array<char, 256> cause_{};

  // Of the second thread.
  std::optional<InstalledLibrary> installed_;
  StartingLibrary starting_;
  TypeTag starting_for_{};
  std::string failure_;  // of the last start
  TrueTime retry_at_;
};

class LibraryKeeper;

// The second thread of a group's keepers, which it must outlive. It gets the cores of the thread
// that makes the first of them.
class GroupKeeper {
 public:
  // `server` is the socket of a LibraryServer.
  GroupKeeper(int server, std::size_t turbines) : libraries_(server, turbines) {}
  ~GroupKeeper();

 private:
  friend class LibraryKeeper;

  void add(LibraryKeeper& keeper);
  void remove(LibraryKeeper& keeper);
  void serve();

  GroupLibraries libraries_;
  std::mutex mutex_;  // guards `keepers_`, and is held while they are tended
  std::vector<LibraryKeeper*> keepers_;
  std::atomic<bool> is_closing_ = false;
  os::Semaphore wake_;
  std::thread thread_;
};

class LibraryKeeper {
 public:
  // `owner` begins each line that it logs.
  LibraryKeeper(std::filesystem::path folder, GroupKeeper& group, HostOptions options,
                std::string owner);
  ~LibraryKeeper() { group_->remove(*this); }

  // These three are for the cycle's thread. Call `update` between wakes. It returns whether the
  // fingerprints have changed.
  [[nodiscard]] std::span<const HostedLaw> laws() const { return hosted_; }
  bool update();
  // Ends the libraries that were started for another type, and starts later ones for this.
  void follow(const NodeConfig& unit);

 private:
  friend class GroupKeeper;

  bool take_news();
  bool tend();
  void read_folder();
  void tend(OnDemandLaw& place);
  bool try_to_start(OnDemandLaw& place);

  std::atomic<bool> needs_update_ = false;  // so that a replica with no library reads nothing else
  Bounded<OnDemandLaw*, limits::laws> in_use_;  // of the cycle's thread: those that were not idle
  std::filesystem::path folder_;
  GroupKeeper* group_;
  std::mutex mutex_;  // guards `options_`. It is held only to copy them
  HostOptions options_;
  std::string owner_;
  std::vector<OnDemandLaw> places_;
  std::vector<HostedLaw> hosted_;
  std::filesystem::file_time_type folder_changed_;
  TrueTime next_reading_;
};

}  // namespace tidal::law
