// A loop that runs only when a test turns it, on a clock that the test sets.
#pragma once

#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "gateway/http/event_loop.hpp"

namespace tidal::gateway {

class ManualLoop : public EventLoop {
 public:
  explicit ManualLoop(const LocalTime& now) : now_(now) {}

  void post(std::function<void()> task) override {
    const std::scoped_lock lock{mutex_};
    tasks_.push_back(std::move(task));
  }
  [[nodiscard]] LocalTime now() const override { return now_; }
  [[nodiscard]] UtcTime utc() const override {
    return utc_at_zero_ + std::chrono::floor<std::chrono::milliseconds>(now_.time_since_epoch());
  }

  void step_wall_clock(UtcTime::duration step) { utc_at_zero_ += step; }

  // Runs what has been posted so far.
  void turn() {
    std::unique_lock lock{mutex_};
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task();
  }

  // Returns once every worker has posted its results, but for as many as the test holds up.
  void wait_for_workers(int hung) {
    for (int busy = busy_workers; busy > hung; busy = busy_workers) busy_workers.wait(busy);
  }

  // Gives workers real time, up to half a minute. False if `condition` still does not hold.
  bool turn_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    for (turn(); !condition(); turn()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(50us);
    }
    return true;
  }

 private:
  const LocalTime& now_;
  UtcTime utc_at_zero_{1'800'000'000s};
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace tidal::gateway
