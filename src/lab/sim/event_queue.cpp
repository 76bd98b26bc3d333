#include "lab/sim/event_queue.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidal::lab::sim {
namespace {

constexpr int coarse_lap_bits = 24;  // 17 ms, so most wakes fall in this lap or the next
constexpr std::size_t coarse_slots = 64;
constexpr std::size_t turbines_per_fine_slot = 16;

// A smaller array stays in the processor's cache by itself.
constexpr std::size_t fewest_turbines_to_prefetch = 32;
constexpr std::size_t prefetch_distance = 3;

// Moves the item at `place` back past all that are due later.
void settle(auto& items, std::size_t place) {
  const auto item = items[place];
  for (; place > 0 && items[place - 1].time > item.time; --place) items[place] = items[place - 1];
  items[place] = item;
}

}  // namespace

EventQueue::Wheel::Wheel(int lap_bits, std::size_t slot_count)
    : slot_bits(lap_bits - std::countr_zero(slot_count)), slots(slot_count) {}

EventQueue::Items& EventQueue::Wheel::slot_of(TrueTime time) {
  return slots[(time.time_since_epoch().count() >> slot_bits) & (slots.size() - 1)];
}

EventQueue::EventQueue(std::size_t turbines)
    : prefetches_(turbines >= fewest_turbines_to_prefetch),
      coarse_(coarse_lap_bits, coarse_slots),
      fine_(coarse_.slot_bits, std::bit_ceil(turbines / turbines_per_fine_slot)) {}

[[gnu::flatten]] void EventQueue::at(TrueTime time, EventHandler& handler, std::uint64_t token) {
  time = std::max(time, now_);
  Items& items = time < open_until_       ? open_
                 : time < fine_.lap_end   ? fine_.slot_of(time)
                 : time < coarse_.lap_end ? coarse_.slot_of(time)
                                          : later_;
  items.emplace_back() = {time, &handler, token};
  if (&items == &open_) settle(open_, open_.size() - 1);
}

void EventQueue::after(Duration delay, Task task) {
  if (free_tokens_.empty()) {
    free_tokens_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::uint64_t token = free_tokens_.back();
  free_tokens_.pop_back();
  tasks_[token] = std::move(task);
  at(now_ + delay, *this, token);
}

void EventQueue::every(Duration period, const Task& task) {
  after(period - now_.time_since_epoch() % period, [this, period, task] {
    task();
    every(period, task);
  });
}

bool EventQueue::run_next(TrueTime limit) {
  while (next_ == open_.size() && open_until_ <= limit) open_next_slot();
  if (next_ == open_.size() || open_[next_].time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  if (prefetches_) {
    for (; prefetched_ < std::min(next_ + prefetch_distance, open_.size()); ++prefetched_) {
      open_[prefetched_].handler->prefetch(open_[prefetched_].token);
    }
  }
  const Item item = open_[next_++];
  now_ = item.time;
  item.handler->handle(item.token);
  return true;
}

void EventQueue::run_until(TrueTime limit) {
  while (run_next(limit)) {
  }
}

void EventQueue::handle(std::uint64_t token) {
  free_tokens_.push_back(token);
  std::exchange(tasks_[token], {})();
}

void EventQueue::open_next_slot() {
  if (open_until_ == fine_.lap_end) begin_fine_lap();
  open_.clear();
  open_.swap(fine_.slot_of(open_until_));
  open_until_ += fine_.slot_length();
  next_ = prefetched_ = 0;
  for (std::size_t place = 0; place < open_.size(); ++place) {
    if (prefetches_) prefetch_bytes(open_[place].handler, 3 * cache_line_bytes);
    settle(open_, place);
  }
}

void EventQueue::begin_fine_lap() {
  if (fine_.lap_end == coarse_.lap_end) begin_coarse_lap();
  Items& due = coarse_.slot_of(fine_.lap_end);
  fine_.lap_end += coarse_.slot_length();
  for (const Item& item : due) fine_.slot_of(item.time).push_back(item);
  due.clear();
}

void EventQueue::begin_coarse_lap() {
  coarse_.lap_end += coarse_.slot_length() * std::int64_t{coarse_slots};
  const auto is_due = [this](const Item& item) { return item.time < coarse_.lap_end; };
  for (const Item& item : later_) {
    if (is_due(item)) coarse_.slot_of(item.time).push_back(item);
  }
  std::erase_if(later_, is_due);
}

}  // namespace tidal::lab::sim
