#include "site/supervisor/child_monitor.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "os/clocks.hpp"
#include "os/system.hpp"
#include "site/supervisor/hang_timers.hpp"

namespace tidal {
namespace {

// Exponential backoff for a process that keeps dying soon after it starts.
constexpr Duration shortest_pause = 10ms;
constexpr Duration longest_pause = 5s;
constexpr Duration healthy_run = 1s;

// A child that rejects its input exits like this (see os::run_child), within this time.
constexpr std::string_view refusal = "exited with status 2";
constexpr Duration longest_start = 10s;

void send(pid_t pid, int number) {
  if (number == SIGKILL) os::leave_real_time(pid);
  ::kill(pid, number);
}

// Waits for the process to end and describes how it did, but does not reap it.
std::string await_exit(pid_t pid) {
  // Whenever a child stops, continues or dies, the kernel walks the list of all the parent's
  // threads that sleep in waitid, under one spinlock and on the child's core. So monitors sleep on
  // a pidfd.
  const os::Descriptor process{static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))};
  pollfd ended{.fd = process.number(), .events = POLLIN};
  while (process.is_open() && ::poll(&ended, 1, -1) < 0 && errno == EINTR) {
  }
  siginfo_t end{};
  while (::waitid(P_PID, static_cast<id_t>(pid), &end, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
  }
  return end.si_code == CLD_EXITED ? fmt::format("exited with status {}", end.si_status)
                                   : fmt::format("died of signal {}", end.si_status);
}

bool is_crash(std::string_view end) {
  return std::ranges::any_of(
      std::array{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGXCPU},
      [end](int number) { return end == fmt::format("died of signal {}", number); });
}

}  // namespace

ChildMonitor::ChildMonitor(os::SpawnOptions options, std::vector<os::Core> cores,
                           RelaunchRules rules, StartRateLimiter& start_limiter)
    : options_(std::move(options)),
      rules_(rules),
      start_limiter_(start_limiter),
      thread_([this, on = std::move(cores)] {
        os::pin_to(on);
        monitor_child();
      }) {}

ChildMonitor::~ChildMonitor() {
  retire();
  signal(SIGKILL);
  thread_.join();
}

void ChildMonitor::signal(int number) {
  const std::scoped_lock lock{mutex_};
  if (starting_) {
    signals_due_.push_back(number);
  } else if (pid_) {
    send(*pid_, number);
  }
  killed_ = killed_ || number == SIGKILL || number == SIGPWR;
  is_paused_ = number == SIGSTOP;
}

void ChildMonitor::kill_as_hung() {
  {
    const std::scoped_lock lock{mutex_};
    if (!rules_.restart_dead || is_paused_ || !pid_) return;
    is_spinning_ = activity_of(*pid_).needs_cpu;
    send(*pid_, SIGKILL);
  }
  os::warn(fmt::format("{} has hung", options_.title));
}

void ChildMonitor::kill_for(Duration span) {
  {
    const std::scoped_lock lock{mutex_};
    dead_until_ = std::chrono::steady_clock::now() + span;
  }
  signal(SIGKILL);
}

void ChildMonitor::restart(std::function<void()> prepare) {
  const std::scoped_lock lock{mutex_};
  if (!killed_ && (pid_ || starting_)) return;
  killed_ = false;
  starting_ = true;
  signals_due_.clear();
  prepare_ = std::move(prepare);
  changed_.notify_all();
}

void ChildMonitor::retire() {
  {
    const std::scoped_lock lock{mutex_};
    retired_ = true;
    changed_.notify_all();
  }
  signal(SIGTERM);
  signal(SIGCONT);
}

void ChildMonitor::await_end(std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock{mutex_};
  changed_.wait_until(lock, deadline, [this] { return !pid_; });
}

std::optional<pid_t> ChildMonitor::pid() const {
  const std::scoped_lock lock{mutex_};
  return pid_;
}

bool ChildMonitor::refused_to_start() const {
  const std::scoped_lock lock{mutex_};
  return refused_to_start_;
}

bool ChildMonitor::has_failed() const {
  const std::scoped_lock lock{mutex_};
  return has_failed_;
}

Duration ChildMonitor::cpu_time() const {
  const std::scoped_lock lock{mutex_};
  return cpu_of_earlier_runs_ + (pid_ ? os::cpu_time_of(*pid_) : 0ns);
}

void ChildMonitor::monitor_child() {
  std::unique_lock lock{mutex_};
  Duration pause = shortest_pause;
  for (bool is_first_run = true;; is_first_run = false) {
    changed_.wait(lock, [this] { return starting_ || retired_; });
    if (!is_first_run || rules_.joins_running_array) {
      const TrueTime now = os::true_now();
      changed_.wait_for(lock, start_limiter_.take_turn(now) - now, [this] { return retired_; });
    }
    if (retired_) return;
    const TrueTime started = os::true_now();
    const std::string end = run_once(lock);
    if (retired_ || starting_ || (killed_ && !rules_.restart_dead)) continue;
    refused_to_start_ = !rules_.joins_running_array && is_first_run && end == refusal &&
                        os::true_now() - started < longest_start;
    if (refused_to_start_) continue;

    lock.unlock();
    os::warn(fmt::format("{} {}{}", options_.title, end,
                         rules_.restart_dead ? "; starting it again" : ""));
    lock.lock();
    if (!rules_.restart_dead) continue;
    pause = os::true_now() - started > healthy_run ? shortest_pause
                                                   : std::min(2 * pause, longest_pause);
    changed_.wait_until(lock, std::max(std::chrono::steady_clock::now() + pause, dead_until_),
                        [this] { return retired_; });
    starting_ = true;
    killed_ = false;
  }
}

// Runs the process once, and describes how it ended. The lock is released during slow steps.
std::string ChildMonitor::run_once(std::unique_lock<std::mutex>& lock) {
  while (const auto prepare = std::exchange(prepare_, {})) {
    lock.unlock();
    prepare();
    lock.lock();
  }
  lock.unlock();
  if (rules_.before_each_start) rules_.before_each_start();
  const std::optional<pid_t> pid = os::spawn(options_);
  lock.lock();
  pid_ = pid;
  if (rules_.shared_pid != nullptr) *rules_.shared_pid = pid.value_or(0);
  starting_ = false;
  const std::vector<int> signals = std::exchange(signals_due_, {});
  if (!pid) return fmt::format("could not be started ({})", os::raise_limits);
  for (const int number : signals) send(*pid, number);

  lock.unlock();
  std::string end = await_exit(*pid);
  lock.lock();
  cpu_of_earlier_runs_ += os::cpu_time_of(*pid);
  has_failed_ = end != "exited with status 0" && end != fmt::format("died of signal {}", SIGTERM);
  pid_.reset();
  if (rules_.shared_pid != nullptr) *rules_.shared_pid = 0;
  const bool is_own_fault = std::exchange(is_spinning_, false) || is_crash(end);
  changed_.notify_all();
  lock.unlock();
  ::waitpid(*pid, nullptr, 0);
  if (rules_.after_each_end) rules_.after_each_end(is_own_fault);
  lock.lock();
  return end;
}

}  // namespace tidal
