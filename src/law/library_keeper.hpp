// A replica's DISCON libraries. The thread that runs the cycle may not read a file or start a
// process, so a second thread does that for it. That thread watches the folder of laws, takes up a
// library when the replica wants it, and lets it go once the replica no longer does. A library that
// no replica of the group wants has no process.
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
    StartedLibrary(GroupLibraries& group, Hash fingerprint, const HostOptions& options)
        : library(group, fingerprint, options), law(library, options.cycle), type(options.type) {}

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
  std::string failure_;  // of the last start
  TrueTime retry_at_;
};

class LibraryKeeper {
 public:
  // `group` must outlive it, and `owner` begins each line that it logs. Its
  // thread gets the calling thread's cores.
  LibraryKeeper(std::filesystem::path folder, GroupLibraries& group, HostOptions options,
                std::string owner);
  ~LibraryKeeper();

  // These three are for the cycle's thread. Call `update` between wakes. It returns whether the
  // fingerprints have changed.
  [[nodiscard]] std::span<const HostedLaw> laws() const { return hosted_; }
  bool update();
  // Ends the libraries that were started for another type, and starts later ones for this.
  void follow(const NodeConfig& unit);

 private:
  bool take_news();
  void serve();
  void read_folder();
  void tend(OnDemandLaw& place);
  std::unique_ptr<OnDemandLaw::StartedLibrary> start(OnDemandLaw& place);

  std::atomic<bool> needs_update_ = false;  // so that a replica with no library reads nothing else
  Bounded<OnDemandLaw*, limits::laws> in_use_;  // of the cycle's thread: those that were not idle
  std::filesystem::path folder_;
  GroupLibraries* group_;
  std::mutex mutex_;  // guards `options_`. It is held only to copy them
  HostOptions options_;
  std::string owner_;
  std::vector<OnDemandLaw> places_;
  std::vector<HostedLaw> hosted_;
  std::filesystem::file_time_type folder_changed_;
  TrueTime next_reading_;
  std::atomic<bool> closing_ = false;
  os::Semaphore wake_;
  std::thread thread_;
};

}  // namespace tidal::law
