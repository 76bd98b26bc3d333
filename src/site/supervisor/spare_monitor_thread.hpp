// The shell of a spare's SpareMonitor. It needs no real time, so it is an ordinary thread of the
// supervisor, which it tells what to run.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "core/unit/spare_monitor.hpp"
#include "os/port.hpp"
#include "os/realtime.hpp"

namespace tidal {

class SpareMonitorThread {
 public:
  struct MonitorSetup {
    Address address;
    const os::LabMemory* lab = nullptr;
    std::vector<os::Core> cores;
    // Both are called on its thread.
    std::function<std::vector<NodeId>()> replicas_on_disk;
    std::function<void(const std::set<NodeId>&)> run_replicas;  // may throw InputError
  };

  // Throws InputError if its port is taken.
  SpareMonitorThread(MonitorNodeConfig node_config, MonitorSetup setup);

  void relink(MonitorNodeConfig node_config);

  // For drills. It takes SIGKILL, SIGSTOP and SIGCONT as a process would.
  void signal(int number);
  void restart();

 private:
  void poll_once();
  bool apply_requests(LocalTime now);

  const MonitorSetup setup_;
  os::Port port_;
  os::Inbox inbox_;
  std::optional<SpareMonitor> monitor_;
  std::optional<std::set<NodeId>> running_;  // none until this life has first said
  LocalTime next_advance_;
  bool is_failing_ = false;

  std::mutex mutex_;  // over the orders that follow
  MonitorNodeConfig node_config_;
  bool has_new_config_ = false;
  bool is_killed_ = false;
  bool is_paused_ = false;
  bool must_start_ = true;

  std::jthread thread_;
};

}  // namespace tidal
