#include "site/supervisor/hang_timers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "os/realtime.hpp"

namespace tidal {
namespace {

constexpr int busy_percent_to_warn = 85;
constexpr int busy_polls_to_warn = 2s / HangTimer::poll_period;
constexpr int polls_between_warnings = 10min / HangTimer::poll_period;

}  // namespace

// The state follows the name, which is in brackets.
ProcessActivity activity_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream{fmt::format("/proc/{}/stat", process)}, line);
  line.erase(0, line.rfind(')'));
  const bool needs_cpu = line.starts_with(") R");
  ProcessActivity activity{needs_cpu || line.starts_with(") D"), os::cpu_time_of(process),
                           needs_cpu, line.starts_with(") T")};
  constexpr int fields_before_core = 37;  // beginning with the bracket
  std::istringstream fields{line};
  for (int skipped = 0; skipped < fields_before_core; ++skipped) fields >> line;
  fields >> activity.core;
  return activity;
}

bool StartTimer::is_starting(pid_t process, std::uint64_t progress) {
  if (std::exchange(process_, process) != process) {
    if (std::exchange(has_rung_, false)) allowed_polls_ *= 2;
    progress_at_start_ = progress;
    sleeping_polls_ = 0;
  }
  if (progress_at_start_ == progress) return true;
  progress_at_start_.reset();
  allowed_polls_ = HangTimer::polls_to_hang;
  has_rung_ = false;
  return false;
}

bool StartTimer::has_hung(const Probe& probe) {
  if (process_ == 0 || has_rung_) return false;
  const ProcessActivity activity = probe(process_);
  if (!activity.needs_cpu_or_disk) ++sleeping_polls_;
  has_rung_ = sleeping_polls_ > allowed_polls_ ||
              activity.cpu_time > allowed_polls_ * HangTimer::poll_period;
  return has_rung_;
}

bool LoadWarningTimer::is_due(int busy_percent) {
  const bool is_busy = busy_percent >= busy_percent_to_warn;
  busy_polls_ = is_busy ? std::min(busy_polls_ + 1, busy_polls_to_warn) : 0;
  if (polls_until_next_ > 0) --polls_until_next_;
  if (polls_until_next_ > 0 || busy_polls_ < busy_polls_to_warn) return false;
  polls_until_next_ = polls_between_warnings;
  return true;
}

}  // namespace tidal
