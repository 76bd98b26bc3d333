#include "lab/sim/agenda.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace tidal::lab::sim {
namespace {

constexpr int lap_bits = 24;  // 17 ms, so most wakes fall in this lap or the next
constexpr std::size_t slots_per_turbine = 4;
constexpr std::size_t fewest_slots = 64;

// A smaller array stays in the processor's cache by itself.
constexpr std::size_t fewest_slots_to_prefetch = 256;
constexpr std::size_t prefetch_distance = 3;

// Moves the item at `place` back past all that are due later.
void settle(auto& items, std::size_t place) {
  const auto item = items[place];
  for (; place > 0 && items[place - 1].time > item.time; --place) items[place] = items[place - 1];
  items[place] = item;
}

}  // namespace

Agenda::Agenda(std::size_t turbines)
    : slots_(std::bit_ceil(std::max(slots_per_turbine * turbines, fewest_slots))) {
  slot_bits_ = lap_bits - std::countr_zero(slots_.size());
}

void Agenda::at(TrueTime time, Handler& handler, std::uint64_t token) {
  const Item item{std::max(time, now_), &handler, token};
  if (item.time >= lap_end_) return later_.push_back(item);
  if (item.time >= slot_end_) return slot_of(item.time).push_back(item);
  open_.push_back(item);
  settle(open_, open_.size() - 1);
}

void Agenda::after(Duration delay, Task task) {
  if (free_tokens_.empty()) {
    free_tokens_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::uint64_t token = free_tokens_.back();
  free_tokens_.pop_back();
  tasks_[token] = std::move(task);
  at(now_ + delay, *this, token);
}

void Agenda::every(Duration period, const Task& task) {
  after(period - now_.time_since_epoch() % period, [this, period, task] {
    task();
    every(period, task);
  });
}

bool Agenda::run_next(TrueTime limit) {
  while (next_ == open_.size() && slot_end_ <= limit) open_next_slot();
  if (next_ == open_.size() || open_[next_].time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  if (slots_.size() >= fewest_slots_to_prefetch) {
    for (; prefetched_ < std::min(next_ + prefetch_distance, open_.size()); ++prefetched_) {
      open_[prefetched_].handler->prefetch(open_[prefetched_].token);
    }
  }
  const Item item = open_[next_++];
  now_ = item.time;
  item.handler->handle(item.token);
  return true;
}

void Agenda::run_until(TrueTime limit) {
  while (run_next(limit)) {
  }
}

void Agenda::handle(std::uint64_t token) {
  free_tokens_.push_back(token);
  std::exchange(tasks_[token], {})();
}

Agenda::Items& Agenda::slot_of(TrueTime time) {
  return slots_[(time.time_since_epoch().count() >> slot_bits_) & (slots_.size() - 1)];
}

void Agenda::open_next_slot() {
  if (slot_end_ == lap_end_) begin_lap();
  open_.clear();
  open_.swap(slot_of(slot_end_));
  slot_end_ += Duration{std::int64_t{1} << slot_bits_};
  next_ = prefetched_ = 0;
  for (std::size_t place = 0; place < open_.size(); ++place) {
    __builtin_prefetch(open_[place].handler);
    settle(open_, place);
  }
}

void Agenda::begin_lap() {
  lap_end_ += Duration{std::int64_t{1} << lap_bits};
  std::size_t kept = 0;
  for (const Item item : later_) {
    if (item.time < lap_end_) {
      slot_of(item.time).push_back(item);
    } else {
      later_[kept++] = item;
    }
  }
  later_.resize(kept);
}

}  // namespace tidal::lab::sim
