#include "site/supervisor/core_rescue.hpp"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <utility>

#include "site/supervisor/hang_timers.hpp"

namespace tidal {
namespace {

// A first move may not help, so the tries come soon after each other, and then ever more rarely.
bool is_time_to_try(int looks) {
  return looks > 0 && (std::has_single_bit(static_cast<unsigned>(looks)) || looks % 50 == 0);
}

constexpr int most_tries_in_a_look = 64;

// Two or three cores' controllers, in each second. If more oversleep, the whole machine is short,
// and moves only add work.
constexpr Duration move_period = 8ms;

}  // namespace

CoreRescue::CoreRescue(os::Core own_core, std::vector<os::Core> roaming_cores, Duration cycle)
    : own_core_(own_core), roaming_cores_(std::move(roaming_cores)), period_(cycle / 5) {}

void CoreRescue::watch(const os::ControllerStatus& status, const std::atomic<pid_t>& process) {
  const std::scoped_lock lock{mutex_};
  sleepers_.push_back({&status, &process});
  if (sleepers_.size() > 1 || roaming_cores_.size() < 2) return;
  thread_ = std::jthread{[this](const std::stop_token& stop) { run(stop); }};
}

void CoreRescue::run(const std::stop_token& stop) {
  if (!os::raise_to_real_time(os::watch_priority)) return;
  os::pin_to(own_core_);
  while (!stop.stop_requested()) {
    const TrueTime due = os::true_now() + period_;
    os::sleep_until(due);
    // After a pause of the whole machine everyone has overslept.
    if (const TrueTime now = os::true_now(); now - due < period_) look(now);
  }
  os::leave_real_time();
}

void CoreRescue::look(TrueTime now) {
  const std::scoped_lock lock{mutex_};
  int tries = 0;
  for (Sleeper& each : sleepers_) {
    const TrueTime due = each.status->sleeps_until.load(std::memory_order_relaxed);
    if (std::exchange(each.due, due) != due || due > now) each.looks_since_due = 0;
    if (due > now || due == TrueTime{} || tries == most_tries_in_a_look) continue;
    const pid_t process = *each.process;
    const int looks = each.looks_since_due++;
    if (!is_time_to_try(looks) || process == 0) continue;
    ++tries;
    const TrueTime paid = std::max(paid_until_, now - 2s) + move_period;
    // Half of the moves are kept for those that have overslept for longer than jitter explains.
    const Duration kept = looks < 3 ? 1s : 0s;
    if (paid + kept <= now && move(process)) paid_until_ = paid;
  }
}

bool CoreRescue::move(pid_t process) const {
  // One that is joining, behind or shed is meant to wait for the others.
  if (os::priority_of(process) < os::lowest_controller_priority) return false;
  const ProcessActivity activity = activity_of(process);
  if (activity.is_stopped) return false;
  std::vector<os::Core> others = roaming_cores_;
  std::erase(others, activity.core);
  os::pin_to(others, process);
  ::tgkill(process, process, os::wake_signal);
  return true;
}

}  // namespace tidal
