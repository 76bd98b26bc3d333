#include "os/cycle_thread.hpp"

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <utility>

#include "core/base/errors.hpp"

namespace tidal::os {
namespace {

constexpr int overrun_signal = SIGVTALRM;
constexpr int signals_to_leave_real_time = 8;
constexpr int moderate_wakes_to_forgive = 10;

// What the thread shares with its signal handler, and with `hold_core`.
struct ThreadPlacement {
  std::atomic<int> signals_in_wake = 0;
  bool roams = false;
  bool is_held = false;
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): the signal handler needs it
thread_local ThreadPlacement placement;

void demote_if_overrunning(int /*signal*/) {
  if (++placement.signals_in_wake < 2) return;
  const int error = errno;
  if (priority_of(0) > overrunning_priority) raise_to_real_time(overrunning_priority);
  // Even at the lowest priority, it would use up the kernel's allowance for real-time threads.
  if (placement.signals_in_wake >= signals_to_leave_real_time) leave_real_time();
  errno = error;
}

bool may_run_on(Core core) {
  cpu_set_t set;
  return ::sched_getaffinity(0, sizeof set, &set) == 0 && CPU_ISSET(core, &set);
}

}  // namespace

CycleThread::CycleThread(Core home, std::vector<Core> all_cores, Duration longest_wake)
    : home_(home), all_cores_(std::move(all_cores)) {
  struct sigaction action {};
  action.sa_handler = demote_if_overrunning;  // NOLINT(*-union-access)
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  ::sigaction(overrun_signal, &action, nullptr);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = overrun_signal;
  event._sigev_un._tid = ::gettid();  // NOLINT(*-union-access): the C library has no other name
  if (::timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &cpu_timer_) != 0) {
    throw InputError("cannot make the timer that guards the cycle; raise `ulimit -i`");
  }
  become_cycle_thread(home_, priority_);
  is_real_time_ = priority_of(0) > 0;
  placement.signals_in_wake = 0;
  const itimerspec period{to_timespec(longest_wake), to_timespec(longest_wake)};
  if (is_real_time_) ::timer_settime(cpu_timer_, 0, &period, nullptr);
}

CycleThread::~CycleThread() {
  ::timer_delete(cpu_timer_);
  placement.roams = placement.is_held = false;
  leave_real_time();
}

// The cores come first, since a thread that has lowered its priority may not run on for a while.
void CycleThread::place(int priority, bool roams) {
  if (!is_real_time_) return;
  if (std::exchange(placement.roams, roams) != roams) {
    placement.is_held = false;
    if (!roams) pin_to(home_);
    if (roams && may_run_on(home_)) pin_to(all_cores_);  // else it has been rescued from there
  }
  if (wakes_to_forgive_ > 0) priority = std::min(priority, overrunning_priority);
  if (std::exchange(priority_, priority) == priority) return;
  if (priority == 0) return leave_real_time();
  raise_to_real_time(priority);
}

bool CycleThread::is_rescued() const {
  return is_real_time_ && !placement.roams && ::sched_getcpu() != home_;
}

void CycleThread::finish_wake() {
  if (std::exchange(placement.is_held, false)) pin_to(all_cores_);
  if (wakes_to_forgive_ > 0) --wakes_to_forgive_;
  if (placement.signals_in_wake.exchange(0) < 2) return;
  wakes_to_forgive_ = moderate_wakes_to_forgive;
  priority_ = priority_of(0);
}

Core hold_core() {
  const Core here = ::sched_getcpu();
  if (placement.roams && !std::exchange(placement.is_held, true)) pin_to(here);
  return here;
}

}  // namespace tidal::os
