// Takes controllers off a core that does not run at all, as when a hypervisor has withheld it. The
// kernel cannot tell such a core from an idle one, and a controller's timer stays there. Nor can
// the controller leave by itself, as it does from a core that is only slow (os/cycle_thread.hpp).
//
// Five times a cycle it looks for controllers that have overslept since its last look. It takes
// their core from those that they may use, and wakes them. They go home once they have been
// punctual for a while. One that was running as its core stopped cannot be moved.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "os/controller_status.hpp"
#include "os/realtime.hpp"

namespace tidal {

class CoreRescue {
 public:
  CoreRescue(os::Core own_core, std::vector<os::Core> roaming_cores, Duration cycle);

  // Any thread may call this. Both arguments must outlive the rescue. `process` is zero while none
  // runs.
  void watch(const os::ControllerStatus& status, const std::atomic<pid_t>& process);

  void finish() { thread_ = {}; }

 private:
  struct Sleeper {
    const os::ControllerStatus* status = nullptr;
    const std::atomic<pid_t>* process = nullptr;
    TrueTime due{};
    int looks_since_due = 0;
  };

  void run(const std::stop_token& stop);
  void look(TrueTime now);
  [[nodiscard]] bool move(pid_t process) const;

  os::Core own_core_;
  std::vector<os::Core> roaming_cores_;
  Duration period_;
  TrueTime paid_until_;  // for the moves so far
  std::mutex mutex_;     // guards `sleepers_`
  std::vector<Sleeper> sleepers_;
  std::jthread thread_;  // only on a machine that has controllers
};

}  // namespace tidal
