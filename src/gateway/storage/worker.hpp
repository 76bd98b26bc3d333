// A thread that does slow jobs for the loop, one at a time and in order.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "gateway/storage/loop.hpp"

namespace tidal::gateway {

// Declare it after whatever its jobs touch: its destructor finishes those that are queued, and
// calls nobody back.
class Worker {
 public:
  using Failed = std::function<void(const std::string& why)>;

  explicit Worker(Loop& loop);

  // Runs `job` on the thread. Back on the loop, `done` gets its result or `failed` its exception.
  template <typename Job, typename Done>
  void run(Job job, Done done, Failed failed) {
    enqueue({[job = std::move(job), done = std::move(done)]() mutable -> Sequel {
               if constexpr (std::is_void_v<decltype(job())>) {
                 job();
                 return std::move(done);
               } else {
                 return [result = job(), done = std::move(done)]() mutable {
                   done(std::move(result));
                 };
               }
             },
             std::move(failed)});
  }

  // Jobs that have not been reported back yet. Whoever adds more must bound this.
  [[nodiscard]] std::size_t backlog() const { return *backlog_; }

 private:
  using Sequel = std::function<void()>;

  struct Task {
    std::function<Sequel()> job;
    Failed failed;
  };

  void enqueue(Task task);
  void work(const std::stop_token& stop);

  Loop& loop_;
  std::shared_ptr<std::size_t> backlog_ = std::make_shared<std::size_t>();  // the loop's alone
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Task> tasks_;
  std::jthread thread_;
};

}  // namespace tidal::gateway
