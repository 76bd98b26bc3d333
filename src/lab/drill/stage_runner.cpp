#include "lab/drill/stage_runner.hpp"

#include "client/maintenance.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {
namespace {

constexpr Duration look_period = 50ms;
constexpr Duration last_requests_wait = 200ms;  // for those to a turbine that is to be retired

// False if it was told to stop first.
bool await(const std::stop_token& stop, const std::function<bool()>& is_done) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(look_period);
    if (is_done()) return !stop.stop_requested();
  }
  return false;
}

}  // namespace

std::vector<Schedule> plans_up_to(const ArrayConfig& last) {
  std::vector<Schedule> plans{plan(after_stages(last, 0))};
  for (std::size_t stages = 1; stages <= last.earlier_stages.size(); ++stages) {
    ArrayConfig config = after_stages(last, stages);
    for (const bool in_progress : {true, false}) {
      config.stage_in_progress = in_progress;
      plans.push_back(plan(config));
    }
  }
  return plans;
}

StageRunner::StageRunner(std::span<const Schedule> plans, const gateway::Access& access,
                         ControlRoom& control_room, Reload reload)
    : plans_(plans), client_(access), control_room_(control_room), reload_(std::move(reload)) {
  if (plans.size() == 1) return;
  thread_ = std::jthread{[this](const std::stop_token& stop) {
    try {
      run(stop);
    } catch (const InputError& error) {
      outcome_.trouble = error.what();
    }
  }};
}

StageRunner::Outcome StageRunner::finish() {
  thread_ = {};
  if (2 * outcome_.took.size() != asked_ && outcome_.trouble.empty())
    outcome_.trouble = "the time ran out";
  return outcome_;
}

void StageRunner::run(const std::stop_token& stop) {
  while (await(stop, [this] { return in_force_ != asked_; })) {
    const TrueTime began = os::true_now();
    begin_stage();
    if (!await(stop, [this] { return move_seats(); })) return;
    reload_next();
    control_room_.serve_only(plan_in_force().config.turbines_in_service());
    if (!await(stop, [this] { return are_all_served(); })) return;
    outcome_.took.push_back(os::true_now() - began);
  }
}

void StageRunner::begin_stage() {
  const ArrayConfig& next = plans_[in_force_ + 1].config;
  std::vector<TurbineId> staying = plan_in_force().config.turbines_in_service();
  if (std::erase_if(staying, [&](TurbineId turbine) { return !next.in_service(turbine); }) > 0) {
    control_room_.serve_only(std::move(staying));
    std::this_thread::sleep_for(last_requests_wait);
  }
  for (const TurbineId turbine : next.retired_turbines) {
    outcome_.retired.emplace(turbine, os::true_now());
  }
  reload_next();
}

// Says whether all have moved.
bool StageRunner::move_seats() {
  return gateway::units_yet_to_move(client_.move_replicas(std::nullopt), plan_in_force()) == 0;
}

bool StageRunner::are_all_served() {
  const std::optional<gateway::Summary> seen = client_.summary();
  return seen && std::cmp_greater_equal(seen->commanded + seen->stopped,
                                        plan_in_force().config.turbines_in_service().size());
}

void StageRunner::reload_next() {
  reload_(plans_[in_force_ + 1]);
  ++in_force_;
}

}  // namespace tidal::lab
