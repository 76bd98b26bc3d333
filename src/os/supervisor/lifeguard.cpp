#include "os/supervisor/lifeguard.hpp"

#include <unistd.h>

#include <utility>

#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

constexpr int guard_count = 2;
constexpr int slots_to_catch_up = 2;  // after a rescue, before it can be rescued again
constexpr Duration time_away = 1s;

// A replica that is later than this is dead or paused, and says nothing about its core.
constexpr int cycles_to_give_up = 3;

}  // namespace

void Lifeguard::watch(Instance replica, const Appointment& appointment, Core home, Core refuge) {
  {
    const std::scoped_lock lock{mutex_};
    wards_.push_back({replica, &appointment, home, refuge});
  }
  for (int turn = static_cast<int>(guards_.size()); turn < guard_count; ++turn) {
    const Core core = own_cores_[own_cores_.size() - 1 - turn % own_cores_.size()];
    guards_.emplace_back([this, core, turn](const std::stop_token& stop) {
      if (raise_to_real_time(lifeguard_priority) && pin_to({core})) guard(stop, turn);
    });
  }
}

void Lifeguard::guard(const std::stop_token& stop, int turn) {
  while (!stop.stop_requested()) {
    const Duration offset = turn * timing_.slot;
    sleep_until(rounded_up(true_now() - offset, guard_count * timing_.slot) + offset);
    std::unique_lock lock{mutex_};
    patrol(true_now());
    while (!queue_.empty()) {
      Ward& ward = *queue_.front();  // nobody else touches a ward that is queued
      queue_.pop_front();
      lock.unlock();
      const TrueTime before = true_now();
      const bool moved = pin_to({ward.other_core}, ward.thread);
      if (moved) ::tgkill(ward.thread, ward.thread, rousing_signal);
      const TrueTime at = ward.appointment->moved_by(before, true_now());
      lock.lock();
      if (moved) note_move(ward, at);
      ward.is_queued = false;
    }
  }
}

void Lifeguard::patrol(TrueTime now) {
  std::map<Core, int> late_on;
  std::vector<Ward*> late;
  std::vector<Ward*> rested;
  for (Ward& ward : wards_) {
    if (ward.is_queued || now < ward.due + timing_.slot) continue;
    look_at(ward);
    if (now < ward.due) {
      if (ward.is_away && now > ward.rescued_at + time_away) rested.push_back(&ward);
    } else if (now >= ward.due + timing_.slot &&
               now < ward.due + cycles_to_give_up * timing_.cycle) {
      ++late_on[ward.core];
      late.push_back(&ward);
    }
  }
  // When all cores are behind alike, moving would only add to their work.
  for (Ward* ward : late) {
    const bool is_better = 2 * late_on[ward->other_core] < late_on[ward->core];
    if (!is_better || now < ward->rescued_at + slots_to_catch_up * timing_.slot) continue;
    ward->rescued_at = now;
    enqueue(*ward);
  }
  for (Ward* ward : rested) {
    if (late_on[ward->other_core] == 0) enqueue(*ward);
  }
}

void Lifeguard::look_at(Ward& ward) {
  ward.due = ward.appointment->due;
  const pid_t thread = ward.appointment->thread;
  const bool is_new_life = std::exchange(ward.thread, thread) != thread;
  if (is_new_life && ward.is_away) note_move(ward, true_now());  // it has pinned itself at home
}

void Lifeguard::enqueue(Ward& ward) {
  ward.is_queued = true;
  queue_.push_back(&ward);
}

void Lifeguard::note_move(Ward& ward, TrueTime at) {
  if (keep_log_) log_.push_back({at, ward.node, ward.core, ward.other_core});
  std::swap(ward.core, ward.other_core);
  ward.is_away = !ward.is_away;
}

}  // namespace tidal::os
