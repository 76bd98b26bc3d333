#include "site/supervisor/controller_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "os/system.hpp"

namespace tidal {

ControllerWatch::ControllerWatch(std::vector<os::Core> own_cores,
                                 const std::vector<os::Core>& controller_cores, Duration cycle,
                                 std::function<void(Instance)> kill)
    : controller_cores_(controller_cores.size()),
      kill_(std::move(kill)),
      own_cores_(std::move(own_cores)),
      rescue_(own_cores_.front(), controller_cores, cycle) {}

// It runs above the controllers, since it is needed most when they leave no time.
void ControllerWatch::run(const std::stop_token& stop) {
  os::pin_to(own_cores_);
  os::raise_to_real_time(os::watch_priority);
  for (std::unique_lock lock{mutex_}; !stop.stop_requested();) {
    poll();
    stopped_.wait_for(lock, stop, HangTimer::poll_period, [] { return false; });
  }
  os::leave_real_time();
}

void ControllerWatch::watch(const CpuUse& planned) {
  const std::scoped_lock lock{mutex_};
  if (controllers_.empty()) {
    thread_ = std::jthread{[this](const std::stop_token& stop) { run(stop); }};
  }
  if (!controllers_.contains(planned.controller)) {
    constexpr std::size_t bytes = sizeof(os::ControllerStatus);
    const os::MemoryWindow window{pressure_window.bytes + mappings_.size() * bytes, bytes};
    os::reserve_memory(memory_, window.offset + bytes);
    const os::Mapping& mapping = mappings_.emplace_back(descriptor(), window);
    WatchSlot& slot = controllers_[planned.controller].slot;
    slot.window = window;
    slot.status = &os::ControllerStatus::in(mapping.bytes());
    slot.status->grant = {static_cast<std::uint8_t>(planned.priority)};
    rescue_.watch(*slot.status, slot.process);
  }
  controllers_.at(planned.controller).use = planned;
}

ControllerWatch::WatchSlot& ControllerWatch::slot_of(Instance controller) {
  const std::scoped_lock lock{mutex_};
  return controllers_.at(controller).slot;
}

void ControllerWatch::poll() {
  const TrueTime now = os::true_now();
  const Duration span = now - std::exchange(polled_at_, now);
  for (auto& [name, controller] : controllers_) {
    const pid_t process = controller.slot.process;
    const std::uint64_t wakes = controller.slot.status->wakes;
    const bool is_starting = controller.start.is_starting(process, wakes);
    const bool is_running = process != 0 && !is_starting;
    const bool has_stalled =
        controller.timer.has_hung(is_running ? std::optional{wakes} : std::nullopt);
    if (has_stalled || (is_starting && controller.start.has_hung())) kill_(name);
    measure(controller, is_running, span);
  }
  share_cpu();
}

// Only what lasts through two polls counts, so the work of catching up after a stall sheds nothing.
void ControllerWatch::measure(WatchedController& controller, bool is_running, Duration span) {
  const auto now =
      is_running ? std::optional{os::cpu_time_of(controller.slot.process)} : std::nullopt;
  const auto before = std::exchange(controller.cpu_time, now);
  const double cores = now && before ? std::clamp(in_s(*now - *before) / in_s(span), 0.0, 1.0) : 0;
  controller.use.cores = std::min(cores, std::exchange(controller.cores_before, cores));
}

void ControllerWatch::share_cpu() {
  std::vector<CpuUse> uses;
  uses.reserve(controllers_.size());
  for (const auto& [name, controller] : controllers_) uses.push_back(controller.use);
  const std::vector<os::CpuGrant> grants = grant_cpu(uses, controller_cores_);
  CpuLoad worst;
  for (std::size_t nth = 0; auto& [name, controller] : controllers_) {
    const os::CpuGrant grant = grants[nth++];
    controller.slot.status->grant = grant;
    worst = {grant.load.busy_percent, std::max(worst.shed_units, grant.load.shed_units)};
  }
  if (!warning_.is_due(worst.busy_percent)) return;
  os::warn(
      fmt::format("the controllers' cores are busy {}% of the time, and {} turbines are shed; give "
                  "this host more cores or fewer turbines",
                  int{worst.busy_percent}, int{worst.shed_units}));
}

}  // namespace tidal
