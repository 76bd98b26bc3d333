// Virtual time: a queue of events, and a clock that jumps from each event to the next.
//
// The queue is a hierarchical timing wheel (Varghese and Lauck). An item moves to finer slots as
// its time approaches. The finest slots hold a few dozen items, however large the array, and only
// they are sorted. So an item costs the same at any size, and the next few are known early enough
// to prefetch their memory.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "core/base/time.hpp"

namespace tidal::lab::sim {

inline constexpr std::size_t cache_line_bytes = 64;

// Only a hint to the processor, so the range need not be exact, nor even valid.
inline void prefetch_bytes(const void* first, std::size_t count) {
  for (std::size_t at = 0; at < count; at += cache_line_bytes) {
    __builtin_prefetch(static_cast<const char*>(first) + at);
  }
}

// Handles the events that are too frequent to allocate a closure for each. The handler chooses what
// its tokens mean.
class EventHandler {
 public:
  EventHandler() = default;
  EventHandler(const EventHandler&) = delete;  // the queue holds its address
  EventHandler& operator=(const EventHandler&) = delete;
  virtual ~EventHandler() = default;

  virtual void handle(std::uint64_t token) = 0;

  // Called shortly before `handle`. Must do nothing but warm the cache.
  virtual void prefetch(std::uint64_t /*token*/) const {}
};

class EventQueue final : private EventHandler {
 public:
  using Task = std::function<void()>;

  // `turbines` sets the width of the finest slots. It does not affect the order of events.
  explicit EventQueue(std::size_t turbines);

  [[nodiscard]] TrueTime now() const { return now_; }

  // Items for one instant run in the order in which they were added.
  void at(TrueTime time, EventHandler& handler, std::uint64_t token);
  void after(Duration delay, Task task);

  // Runs `task` at each multiple of `period` from now on.
  void every(Duration period, const Task& task);

  // Runs the next item, unless it is due after `limit`; then it moves time to `limit` instead.
  bool run_next(TrueTime limit);
  void run_until(TrueTime limit);

 private:
  struct Item {
    TrueTime time;
    EventHandler* handler = nullptr;
    std::uint64_t token = 0;
  };
  using Items = std::vector<Item>;

  // Holds the items that are due in its present lap. Each slot is in order of insertion.
  struct Wheel {
    Wheel(int lap_bits, std::size_t slot_count);
    Items& slot_of(TrueTime time);
    [[nodiscard]] Duration slot_length() const { return Duration{std::int64_t{1} << slot_bits}; }

    int slot_bits;
    std::vector<Items> slots;
    TrueTime lap_end;
  };

  void handle(std::uint64_t token) override;
  void open_next_slot();
  void begin_fine_lap();
  void begin_coarse_lap();

  TrueTime now_;
  bool prefetches_;
  Items later_;  // beyond the reach of both wheels
  Wheel coarse_;
  Wheel fine_;            // one lap is one slot of the coarse wheel
  Items open_;            // the fine slot that holds `now_`, sorted
  std::size_t next_ = 0;  // in `open_`
  std::size_t prefetched_ = 0;
  TrueTime open_until_;

  std::vector<Task> tasks_;  // by token
  std::vector<std::uint64_t> free_tokens_;
};

}  // namespace tidal::lab::sim
