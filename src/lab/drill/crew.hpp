// Threads that share the director's work. Alone it takes five slots to kill 400 processes, which is
// not "at once": the first would be hit in another part of the cycle than the last.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <latch>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "lab/scenario/nodes.hpp"
#include "os/realtime.hpp"

namespace tidal::lab {

class Crew {
 public:
  explicit Crew(const std::vector<os::Core>& spare_cores);

  // Returns when `task` has been called for each node, on several threads if there are many.
  void for_each(const Instances& nodes, const std::function<void(Instance)>& task);

 private:
  // Shared, since a thread that wakes late may look at it after it is done.
  struct Job {
    Job(const Instances& all, const std::function<void(Instance)>& each)
        : nodes(all), task(each), left(std::ssize(all)) {}
    void work();

    std::span<const Instance> nodes;
    const std::function<void(Instance)>& task;
    std::atomic<std::size_t> next = 0;
    std::latch left;
  };

  void stand_by(const std::stop_token& stop);

  std::mutex mutex_;  // of job_
  std::condition_variable_any posted_;
  std::shared_ptr<Job> job_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidal::lab
