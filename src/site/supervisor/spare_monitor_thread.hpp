// The shell of a spare host's SpareMonitor, which decides which replicas the spare should run. The
// monitor has no deadlines, so it runs on an ordinary thread of the supervisor.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "core/unit/spare_monitor.hpp"
#include "os/port.hpp"
#include "os/realtime.hpp"

namespace tidal {

class SpareMonitorThread {
 public:
  struct MonitorSetup {
    os::PortAddress address;
    const os::LabMemory* lab = nullptr;
    std::vector<os::Core> cores;
    // Both are called on the monitor's thread.
    std::function<std::vector<NodeId>()> replicas_on_disk;
    std::function<void(const std::set<NodeId>&)> run_replicas;  // may throw InputError
    std::filesystem::path data;
    std::filesystem::path laws;
  };

  // Throws InputError if its port is taken.
  SpareMonitorThread(MonitorNodeConfig node_config, MonitorSetup setup);

  void relink(MonitorNodeConfig node_config);

  // For drills: imitates the effect of SIGKILL, SIGSTOP and SIGCONT on a process.
  void signal(int number);
  void restart();

 private:
  void poll_once();
  void examine_if_idle();
  bool apply_requests(LocalTime now);

  const MonitorSetup setup_;
  const NodeId self_ = NodeId::monitor(setup_.address.host);
  os::Port port_;
  os::Inboxes inboxes_;
  std::optional<SpareMonitor> monitor_;
  std::optional<std::set<NodeId>> running_;  // as last passed to `run_replicas` successfully
  LocalTime next_advance_;
  LocalTime next_examination_;
  std::future<SpareReport> examination_;
  bool is_failing_ = false;

  std::mutex mutex_;  // guards the requests below, which other threads make
  MonitorNodeConfig node_config_;
  bool has_new_config_ = false;
  bool is_killed_ = false;
  bool is_paused_ = false;
  bool must_start_ = true;

  std::jthread thread_;
};

}  // namespace tidal
