#include "lab/sim/rollout.hpp"

#include "core/schedule/plan.hpp"
#include "lab/scenario/stalls.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Duration look_period = 50ms;
constexpr Duration reload_spread = 400ms;

}  // namespace

Rollout::Rollout(Stage& stage, ControlRoom& control_room, std::deque<GatewayProcess>& gateways,
                 Install install)
    : stage_(stage),
      control_room_(control_room),
      gateways_(gateways),
      install_(std::move(install)),
      plans_{stage.schedule} {
  for (ArrayConfig config : stage_configs(stage.scenario)) {
    plans_.push_back(plan(config));
    config.stage_in_progress = false;
    plans_.push_back(plan(config));
  }
  if (plans_.size() > 1) stage.agenda.every(look_period, [this] { look(); });
}

void Rollout::ask_for_stage() { asked_ += 2; }

void Rollout::look() {
  const auto has_plan = [&](const GatewayProcess& gateway) { return !gateway.has_new_plan(); };
  switch (step_) {
    case Step::idle:
      if (present_ < asked_) hand_out_next_plan();
      return;
    case Step::installing:
      if (machines_left_ == 0 && std::ranges::all_of(gateways_, has_plan)) begin_moving();
      return;
    case Step::moving:
      if (goals_.empty()) step_ = Step::idle;
      if (!goals_.empty()) ask_for_moves();
      return;
  }
}

void Rollout::hand_out_next_plan() {
  const Schedule& before = plans_[present_];
  const Schedule& next = plans_[++present_];
  stage_.schedule = next;
  for (const TurbineId turbine : next.config.retired_turbines) {
    retired_.emplace(turbine, stage_.now());
  }
  std::vector<TurbineId> in_both = before.config.turbines_in_service();
  std::erase_if(in_both, [this](TurbineId turbine) { return retired_.contains(turbine); });
  control_room_.run_only(std::move(in_both));

  Instances instances = all_instances(before);
  std::ranges::copy(all_instances(next), std::back_inserter(instances));
  for (const Instances& machine : by_machine(as_set(std::move(instances)))) {
    ++machines_left_;
    stage_.agenda.after(draw_between(stage_.random, 0ms, reload_spread), [this, machine, &next] {
      install_(machine, next);
      --machines_left_;
    });
  }
  step_ = Step::installing;
}

void Rollout::begin_moving() {
  const Schedule& schedule = plans_[present_];
  control_room_.run_only(schedule.config.turbines_in_service());
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    gateway::Goal goal{.turbine = turbine};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ReplicaPlan& replica = schedule.units[turbine].replicas[index];
      if (replica.previous) goal.hosts[index] = replica.host;
    }
    if (goal.hosts != gateway::Goal{}.hosts) goals_.push_back(goal);
  }
  step_ = Step::moving;
}

// The engineer asks again for whatever is left, of one gateway after another.
void Rollout::ask_for_moves() {
  if (mover_ != nullptr && mover_->is_running() && mover_->incarnation() == movers_life_) return;
  mover_ = control_room_.running_gateway(attempts_);
  if (mover_ == nullptr) return;
  movers_life_ = mover_->incarnation();
  mover_->reconfigure(goals_, [this, attempt = ++attempts_](const auto& result) {
    if (attempt != attempts_) return;
    mover_ = nullptr;
    std::erase_if(goals_, [&](const gateway::Goal& goal) {
      return std::ranges::count(result.reached, goal.turbine) > 0;
    });
  });
}

}  // namespace tidal::lab::sim
