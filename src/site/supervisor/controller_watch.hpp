// The supervisor's watch over its controllers. Four times a second it kills any that has hung, so
// that it is started again, and shares out the CPU (cpu_budget.hpp). It says in the log when that
// is running out. No cycle waits for it.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "os/shared_memory.hpp"
#include "site/supervisor/core_rescue.hpp"
#include "site/supervisor/cpu_budget.hpp"
#include "site/supervisor/hang_timers.hpp"

namespace tidal {

// Any thread may use it. Nothing that it hands out is ever freed.
class ControllerWatch {
 public:
  // The memory begins with a page for the HostPressure, which only the controllers use.
  static constexpr os::MemoryWindow pressure_window{0, sizeof(os::ControllerStatus)};

  struct WatchSlot {
    os::MemoryWindow window;  // of the status, in the memory that `descriptor` names
    os::ControllerStatus* status = nullptr;
    std::atomic<pid_t> process = 0;  // zero while none runs. Its ChildMonitor sets this
  };

  // The watch runs on `own_cores`, and calls `kill` on its own thread.
  ControllerWatch(std::vector<os::Core> own_cores, const std::vector<os::Core>& controller_cores,
                  Duration cycle, std::function<void(Instance)> kill);

  // Watches the controller from now on, across restarts. Call it again when the plan changes.
  void watch(const CpuUse& planned);
  WatchSlot& slot_of(Instance controller);  // one that is watched

  void finish() {
    rescue_.finish();
    thread_ = {};
  }

  [[nodiscard]] int descriptor() const { return memory_.number(); }

 private:
  struct WatchedController {
    WatchSlot slot;
    CpuUse use;
    StartTimer start;
    HangTimer timer;
    std::optional<Duration> cpu_time;  // at the last poll, if it was past its start then
    double cores_before = 0;           // that it kept busy between the two polls before this
  };

  void run(const std::stop_token& stop);
  void poll();
  static void measure(WatchedController& controller, bool is_running, Duration span);
  void share_cpu();

  std::size_t controller_cores_;
  std::function<void(Instance)> kill_;
  std::vector<os::Core> own_cores_;
  os::Descriptor memory_ = os::create_memory(0, "controllers");
  std::mutex mutex_;  // guards all that follows, but the thread
  std::deque<os::Mapping> mappings_;
  std::map<Instance, WatchedController> controllers_;
  CoreRescue rescue_;
  TrueTime polled_at_;
  LoadWarningTimer warning_;
  std::condition_variable_any stopped_;
  std::jthread thread_;  // only on a machine that has controllers
};

}  // namespace tidal
