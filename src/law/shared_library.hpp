// The processes that run one library for those turbines of a group that are of one type.
//
// A process for each turbine costs ten times what ROSCO itself does, in switches, timers and cold
// caches. So the turbines take turns in one *common* host. That host holds no state, and can be
// replaced at any time by a *standby*. A standby also becomes the process of a turbine that must
// run alone: see turbine_library.hpp. A second thread starts and ends these processes.
// See journal/one-host-for-a-group.md.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "law/hosted_library.hpp"

namespace tidal::law {

using HostPointer = std::unique_ptr<HostedLibrary>;

class SharedLibrary {
 public:
  // `server` is the socket of a LibraryServer. Throws as a HostedLibrary does.
  SharedLibrary(int server, Hash fingerprint, HostOptions options, std::size_t turbines);
  ~SharedLibrary();

  // False for a group of one, and for a library whose very first call a common host cannot make.
  // Each turbine must then start a host of its own, and the methods below have none to give.
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  [[nodiscard]] bool has_many_turbines() const { return has_many_turbines_; }
  [[nodiscard]] HostPointer start_host() const;
  [[nodiscard]] Hash identity() const { return identity_; }  // if it is shared
  // Whether the last attempt to start a standby failed, so that nobody should wait for one.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // These three are for the cycle's thread, and never wait. The first two give null if no process
  // is ready yet.
  HostedLibrary* common();
  HostPointer take_standby();
  // Has it ended by the second thread. It stays with the caller if too many are waiting for that.
  void discard(HostPointer& host);

 private:
  // Passes one host between the threads.
  class HostSlot {
   public:
    ~HostSlot() { take(); }
    HostPointer take() { return HostPointer{host_.exchange(nullptr)}; }
    bool put(HostPointer& host);  // unless it is full
    [[nodiscard]] bool is_full() const { return host_ != nullptr; }

   private:
    std::atomic<HostedLibrary*> host_ = nullptr;
  };

  HostPointer take_standby_of(std::ptrdiff_t least_ready);
  void keep_standbys();

  int server_;
  Hash fingerprint_;
  HostOptions options_;
  Hash identity_{};
  bool has_many_turbines_;
  bool is_shared_ = false;
  HostPointer common_;
  // One is for a suspect. The other is kept to replace the common host, which the suspect may just
  // have ended.
  std::array<HostSlot, 2> standbys_;
  std::array<HostSlot, 8> discarded_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_closing_ = false;
  os::Semaphore wake_;
  std::thread thread_;
};

using StartingLibrary = std::shared_future<std::shared_ptr<SharedLibrary>>;

inline bool is_ready(const StartingLibrary& library) {
  return library.wait_for(0s) == std::future_status::ready;
}

// All of one group's. Each lives for as long as some turbine uses it. For one thread at a time.
class GroupLibraries {
 public:
  GroupLibraries(int server, std::size_t turbines) : server_(server), turbines_(turbines) {}

  // A start may take seconds, and must not hold up another law's. Turbines share one attempt.
  StartingLibrary library_for(Hash fingerprint, const HostOptions& options);
  // Lets go of the starts that have ended, and returns whether any goes on.
  bool finish_starts();

 private:
  struct KnownLibrary {
    std::weak_ptr<SharedLibrary> started;
    StartingLibrary starting;
  };

  int server_;
  std::size_t turbines_;
  std::map<std::pair<Hash, TypeTag>, KnownLibrary> known_;
};

}  // namespace tidal::law
