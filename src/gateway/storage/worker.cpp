#include "gateway/storage/worker.hpp"

namespace tidal::gateway {

Worker::Worker(Loop& loop)
    : loop_(loop), thread_([this](const std::stop_token& stop) { work(stop); }) {}

void Worker::enqueue(Task task) {
  ++*backlog_;
  const std::scoped_lock lock{mutex_};
  tasks_.push_back(std::move(task));
  added_.notify_one();
}

void Worker::work(const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  while (added_.wait(lock, stop, [&] { return !tasks_.empty(); })) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    Sequel sequel;
    try {
      sequel = task.job();
    } catch (const std::exception& error) {
      sequel = std::bind_front(task.failed, std::string{error.what()});
    }
    // The task goes back too, so that what it holds is let go of on the thread that it came from.
    loop_.post([owner = std::weak_ptr{backlog_}, sequel = std::move(sequel),
                spent = std::exchange(task, {})] {
      if (const auto backlog = owner.lock()) {
        --*backlog;
        sequel();
      }
    });
    lock.lock();
  }
}

}  // namespace tidal::gateway
