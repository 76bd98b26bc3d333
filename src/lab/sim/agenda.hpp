// Virtual time: a queue of things to do, and a clock that jumps from each to the next.
//
// It is a timing wheel. One lap of the wheel is cut into slots that hold a few dozen items each,
// however large the array, and a slot is sorted only when its time comes. So an item costs the same
// at any size, and the next few are known early enough to fetch their memory meanwhile.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.hpp"

namespace tidal::lab::sim {

inline void prefetch(const void* first, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += 64) __builtin_prefetch(static_cast<const char*>(first) + at);
}

// Takes the items that come by the million, which are too many to make a closure for each. The
// token is its own to choose.
class Handler {
 public:
  virtual void handle(std::uint64_t token) = 0;

  // That item is nearly due. This may only warm the cache.
  virtual void prefetch(std::uint64_t /*token*/) const {}

 protected:
  ~Handler() = default;
};

class Agenda final : private Handler {
 public:
  using Task = std::function<void()>;

  // The array's size decides how finely time is sliced, and nothing about the order.
  explicit Agenda(std::size_t turbines);
  Agenda(const Agenda&) = delete;
  Agenda& operator=(const Agenda&) = delete;
  ~Agenda() = default;

  [[nodiscard]] TrueTime now() const { return now_; }

  // Items for one instant run in the order in which they were added.
  void at(TrueTime time, Handler& handler, std::uint64_t token);
  void after(Duration delay, Task task);

  // Runs `task` at each multiple of `period` from now on.
  void every(Duration period, const Task& task);

  // Runs the next item, unless it is due after `limit`; then it moves time to `limit` instead.
  bool run_next(TrueTime limit);
  void run_until(TrueTime limit);

 private:
  struct Item {
    TrueTime time;
    Handler* handler = nullptr;
    std::uint64_t token = 0;
  };
  using Items = std::vector<Item>;

  void handle(std::uint64_t token) override;
  Items& slot_of(TrueTime time);
  void open_next_slot();
  void begin_lap();

  TrueTime now_;
  int slot_bits_;             // a slot is two to this power of nanoseconds long
  std::vector<Items> slots_;  // of this lap, each in the order of adding
  Items later_;               // than this lap, likewise
  Items open_;                // the slot that holds `now_`, sorted
  std::size_t next_ = 0;      // in `open_`
  std::size_t prefetched_ = 0;
  TrueTime slot_end_;
  TrueTime lap_end_;

  std::vector<Task> tasks_;  // by token
  std::vector<std::uint64_t> free_tokens_;
};

}  // namespace tidal::lab::sim
