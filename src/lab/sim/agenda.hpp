// Virtual time: a queue of things to do, and a clock that jumps from each to the next.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/time.hpp"

namespace tidal::lab::sim {

class Agenda {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] TrueTime now() const { return now_; }

  // Tasks for one instant run in the order in which they were added.
  void at(TrueTime time, Task task) {
    items_.push_back({std::max(time, now_), ++added_, std::move(task)});
    std::push_heap(items_.begin(), items_.end(), Later{});
  }
  void after(Duration delay, Task task) { at(now_ + delay, std::move(task)); }

  // Runs `task` at each multiple of `period` from now on.
  void every(Duration period, const Task& task) {
    after(period - now_.time_since_epoch() % period, [this, period, task] {
      task();
      every(period, task);
    });
  }

  // Runs the next task, unless it is due after `limit`; then it moves time to `limit` instead.
  bool run_next(TrueTime limit) {
    if (items_.empty() || items_.front().time > limit) {
      now_ = std::max(now_, limit);
      return false;
    }
    std::pop_heap(items_.begin(), items_.end(), Later{});
    Item item = std::move(items_.back());
    items_.pop_back();
    now_ = item.time;
    item.task();
    return true;
  }

  void run_until(TrueTime limit) {
    while (run_next(limit)) {
    }
  }

 private:
  struct Item {
    TrueTime time;
    std::uint64_t number = 0;
    Task task;
  };

  struct Later {
    bool operator()(const Item& a, const Item& b) const {
      return std::tie(a.time, a.number) > std::tie(b.time, b.number);
    }
  };

  TrueTime now_;
  std::uint64_t added_ = 0;
  std::vector<Item> items_;
};

}  // namespace tidal::lab::sim
