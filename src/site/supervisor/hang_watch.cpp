#include "site/supervisor/hang_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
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
  return {needs_cpu || line.starts_with(") D"), os::cpu_time_of(process), needs_cpu};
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

bool LoadWarningTimer::is_due(std::uint64_t turns, int busy_percent) {
  const bool is_busy =
      std::exchange(turns_, turns) != turns && busy_percent >= busy_percent_to_warn;
  busy_polls_ = is_busy ? std::min(busy_polls_ + 1, busy_polls_to_warn) : 0;
  if (polls_until_next_ > 0) --polls_until_next_;
  if (polls_until_next_ > 0 || busy_polls_ < busy_polls_to_warn) return false;
  polls_until_next_ = polls_between_warnings;
  return true;
}

HangWatch::HangWatch(std::vector<os::Core> cores, std::function<void(Instance)> kill)
    : kill_(std::move(kill)), thread_([this, on = std::move(cores)](const std::stop_token& stop) {
        os::pin_to(on);
        for (std::unique_lock lock{mutex_}; !stop.stop_requested();) {
          poll();
          stopped_.wait_for(lock, stop, HangTimer::poll_period, [] { return false; });
        }
      }) {}

void HangWatch::watch_lane(Instance controller, Address lane, const os::LaneStatus& status,
                           const SharedPid& process) {
  const std::scoped_lock lock{mutex_};
  controllers_[controller].process = &process;
  controllers_[controller].lanes.push_back({lane, &status});
}

void HangWatch::watch_replica(Instance replica, const os::Mailbox& mailbox,
                              const SharedPid& process) {
  const std::scoped_lock lock{mutex_};
  replicas_.push_back({replica, &mailbox, &process});
}

void HangWatch::poll() {
  for (auto& [name, controller] : controllers_) {
    if (has_hung(controller)) kill_(name);
    for (TimedLane& lane : controller.lanes) {
      if (lane.status->deadline.thread != 0) warn_if_short_of_cpu(name.host, lane);
    }
  }
  for (TimedReplica& each : replicas_) {
    if (has_hung(each)) kill_(each.replica);
  }
}

bool HangWatch::has_hung(TimedController& controller) {
  std::uint64_t turns = 0;
  for (const TimedLane& lane : controller.lanes) turns += lane.status->turns;
  const bool is_starting = controller.start.is_starting(*controller.process, turns);
  bool is_hung = is_starting && controller.start.has_hung();
  for (TimedLane& lane : controller.lanes) {
    const bool is_running = !is_starting && lane.status->deadline.thread != 0;
    const auto turn = is_running ? std::optional{lane.status->turns.load()} : std::nullopt;
    is_hung |= lane.timer.has_hung(turn);
  }
  return is_hung;
}

bool HangWatch::has_hung(TimedReplica& replica) {
  const std::uint32_t bell = replica.mailbox->bell;
  const std::uint32_t answered = replica.mailbox->answered;
  const bool owes_answer = bell != answered;
  if (replica.start.is_starting(*replica.process, answered)) {
    replica.timer = {};
    return owes_answer && replica.start.has_hung();
  }
  return replica.timer.has_hung(owes_answer ? std::optional{bell} : std::nullopt);
}

void HangWatch::warn_if_short_of_cpu(HostId host, TimedLane& lane) {
  const int busy_percent = lane.status->busy_percent;
  if (!lane.warning.is_due(lane.status->turns, busy_percent)) return;
  os::warn(
      fmt::format("the lane at {} is busy {}% of the time, and sheds {} turbines; give host {} "
                  "more cores or fewer turbines",
                  to_string(lane.address), busy_percent, int{lane.status->shed_units}, host));
}

}  // namespace tidal
