// A drill's own threads share a machine with the nodes under test. This sets their priorities, and
// has the pool with which a fault hits many processes at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <latch>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "lab/scenario/instances.hpp"
#include "lab/scenario/scenario.hpp"
#include "os/realtime.hpp"

namespace tidal::lab {

// Below every node, so that making garbage never delays one.
inline constexpr int garbage_priority = os::overrunning_priority - 1;

// Above the replicas but below the stall detector, so stolen time is not recorded as a stall and
// excuses nothing.
inline constexpr int cpu_steal_priority = os::controller_priority + 1;

// Above every node, so that faults begin on time, and no node can excuse itself by delaying the
// stall detector.
inline constexpr int runner_priority = os::plant_priority + 10;

inline constexpr int stall_detector_priority = os::plant_priority + 20;

// Pins the calling thread and raises its priority, as far as the process is permitted. No cores
// means any core.
inline void pin_and_prioritize(const std::vector<os::Core>& cores, int priority) {
  if (!cores.empty()) os::pin_to(cores);
  os::raise_to_real_time(priority);
}

// One thread takes five slots to kill 400 processes, so the first and the last would be hit in
// different parts of the cycle. This pool shares out such work.
class WorkerPool {
 public:
  explicit WorkerPool(const std::vector<os::Core>& housekeeping_cores);

  // Returns when `task` has been called for each node, on several threads if there are many.
  void for_each(const Instances& nodes, const std::function<void(Instance)>& task);

 private:
  // Held by shared pointer, because a thread that wakes late may look at a batch that is finished.
  struct PoolBatch {
    PoolBatch(const Instances& all, const std::function<void(Instance)>& each)
        : nodes(all), task(each), left(std::ssize(all)) {}
    void work();

    std::span<const Instance> nodes;
    const std::function<void(Instance)>& task;
    std::atomic<std::size_t> next = 0;
    std::latch left;
  };

  void work_until(const std::stop_token& stop);

  std::mutex mutex_;  // guards batch_
  std::condition_variable_any posted_;
  std::shared_ptr<PoolBatch> batch_;
  std::vector<std::jthread> threads_;
};

// Emulates other programs that want all of a core, with a thread on each core that spins on
// request. A hog runs at ordinary priority, as a stray program would. A hog with `steal_percent`
// instead preempts the replicas for that share of the time, so that their core seems slow.
class CpuHogs {
 public:
  CpuHogs();

  // Calls nest: a core is hogged until each hog has been cancelled with nullopt. No `core` means
  // all cores, because a node that is not pinned would just move away from a single hog.
  void set(std::optional<os::Core> core, std::optional<verb::CpuHog> asked);

 private:
  struct HogThread {
    std::atomic<int> wanted = 0;
    std::atomic<double> steal_percent = 0;
    std::jthread thread;
  };

  std::map<os::Core, HogThread> hogs_;
};

}  // namespace tidal::lab
