#include "gateway/link/export_allocator.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "core/control/arithmetic.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal::gateway {
namespace {

// As a part of rated power, about what the shipped laws can add or shed in one round.
constexpr double step_of_rated = 0.06;

// A turbine is at its allowance if it is within this part of its power, or of rated power.
constexpr double margin_of_power = 0.02;
constexpr double least_margin = 0.0002;

// An allowance shows in the reports after about this many rounds.
constexpr double rounds_of_delay = 2;

// A turbine that stays above its allowance for this many rounds, and is not on its way down, is not
// expected to follow it. It may only be far more efficient than its law assumes, so its allowance
// still moves, by this part of the farm's error in each round.
constexpr int most_rounds_over = 10;
constexpr double ignored_allowance_gain = 0.1;

// House load and a poor generator may take this part of rated power from what the law asks for.
constexpr double most_lost_of_rated = 0.05;

// A converter and a cable may take this part of that as well. A slow meter shows such a loss too
// while the power rises, so it is believed only little by little, in parts of rated power a round.
constexpr double most_lost_of_power = 0.15;
constexpr double loss_growth_of_rated = 0.002;

// The trim's bounds are parts of the target. With the upper, the aim is still below the target.
// It is higher by what is known to be lost on the way from the shafts.
constexpr double trim_gain = 0.05;
constexpr double least_trim = -0.1;
constexpr double most_trim = 0.003;

// These two are parts of the target. The first lets turbines below their allowances follow the
// flow, and adds 0.4% to the mean if they all use it for a whole lease. The second is the most that
// turbines may have still to shed while others already rise to replace it.
constexpr double most_overbooked = 0.02;
constexpr double most_in_transfer = 0.008;

constexpr int bisections = 24;

enum class Uptake : std::uint8_t {
  none,   // it is not generating
  free,   // it gives what the flow offers, which is less than its allowance
  held,   // it would give more if its allowance were raised
  fixed,  // allowances do not reach it, or it does not follow them
};

struct TurbinePlan {
  Uptake uptake = Uptake::none;
  double planned_w = 0;    // its allowance, as the round builds it up
  double lingering_w = 0;  // what it may go on giving in the next round, whatever that is
  double reachable_w = 0;  // in the next round
  double own_limit_w = 0;
  double unhurried_w = 0;  // that leaves it to approach that limit at its own rate

  [[nodiscard]] double committed_w() const { return std::max(planned_w, lingering_w); }
};

using TurbinePlans = std::span<TurbinePlan>;

double power_of(const TurbineView& turbine) { return std::max(turbine.power_w().value_or(0), 0); }

double margin_for(const TurbineView& turbine, double rated_w) {
  return std::max(margin_of_power * power_of(turbine), least_margin * rated_w);
}

// The law holds the shaft to the cap, by the ratings' efficiency. This is how much less the turbine
// exports than the law reckons. More than any turbine loses is the fault of its meter, and to make
// up for that would take the farm over its limit.
double unreckoned_loss_w(const TurbineView& turbine, double last_w, const Ratings& ratings) {
  const auto torque_nm = turbine.reading(standard_input::torque);
  const auto speed_urad_s = turbine.reading(standard_input::rotor_speed);
  const double reckoned_w =
      ratings.watts_per_torque_and_speed() * torque_nm.value_or(0) * speed_urad_s.value_or(0) / 1e6;
  const double lost_w = reckoned_w - turbine.power_w().value_or(0);
  const double usual_w = most_lost_of_rated * ratings.power_w;
  const bool is_plausible = lost_w <= usual_w + most_lost_of_power * reckoned_w;
  const double grown_w = last_w + loss_growth_of_rated * ratings.power_w;
  return std::clamp(lost_w, 0.0, std::max(usual_w, is_plausible ? grown_w : 0));
}

// What a turbine gives above its cap because its rotor is too fast, and pitch has not caught it
// yet.
double forced_power_w(const TurbineView& turbine, double cap_w, const Ratings& ratings) {
  const double speed_rad_s = turbine.reading(standard_input::rotor_speed).value_or(0) / 1e6;
  const double guarding_w = ratings.watts_per_torque_and_speed() * speed_rad_s *
                            guarding_torque_nm(speed_rad_s, 1, ratings);
  return std::clamp(power_of(turbine) - cap_w, 0.0, guarding_w);
}

// A turbine keeps as much of its last allowance as it is expected to use. A plan is in the law's
// watts, as the allowance is, and so includes the loss.
TurbinePlan plan_for(const TurbineView& turbine, double trend_w, double last_w, double loss_w,
                     bool ignores_cap, const Ratings& ratings) {
  const double rated_w = ratings.power_w;
  const double power_w = std::max(turbine.power_w().value_or(0) + loss_w, 0.0);
  const double step_w = step_of_rated * rated_w;
  const double drifting_w = std::max(power_w + trend_w * (trend_w > 0 ? rounds_of_delay : 1), 0.0);
  const double cap_w = export_cap_of(turbine).value_or(no_export_share);
  TurbinePlan plan{
      .planned_w = std::min(last_w, drifting_w),
      .lingering_w = std::min(power_w, drifting_w),
      .own_limit_w = std::min<double>(turbine.newest.setpoints.power_limit_w, rated_w)};
  plan.reachable_w = std::min(std::max(power_w, drifting_w) + step_w, plan.own_limit_w);
  plan.unhurried_w = std::max(plan.own_limit_w, std::min(power_w, rated_w));
  if (!turbine.allowance || ignores_cap) {
    plan.uptake = Uptake::fixed;
    plan.planned_w = ignores_cap ? drifting_w : std::min(drifting_w, std::max(cap_w, power_w));
  } else if (turbine.state == TurbineState::stopping) {
    plan.planned_w = plan.lingering_w = std::max(std::min(drifting_w, power_w - step_w), 0.0);
  } else if (turbine.state == TurbineState::generating) {
    const bool is_held = power_w >= std::min(cap_w, last_w) - margin_for(turbine, rated_w);
    plan.uptake = is_held ? Uptake::held : Uptake::free;
    if (is_held) plan.planned_w = std::min(last_w, std::max(plan.own_limit_w, plan.lingering_w));
  }
  return plan;
}

// A turbine that allowances do not reach may rise to its share, whatever the others are giving.
double unchecked_rise_w(const TurbineView& turbine) {
  using enum TurbineState;
  const Setpoints& setpoints = turbine.newest.setpoints;
  const std::optional<std::int32_t> share_w = setpoints.export_share_w;
  const bool may_rise =
      turbine.state == generating || turbine.state == starting || turbine.state == parked;
  if (turbine.allowance || !share_w || !may_rise) return 0;
  return std::max(std::min(*share_w, setpoints.power_limit_w) - power_of(turbine), 0.0);
}

double sum_over(TurbinePlans plans, auto figure) {
  double sum_w = 0;
  for (const TurbinePlan& plan : plans) sum_w += std::invoke(figure, plan);
  return sum_w;
}

// The highest power, up to `high_w`, for which the turbines' changes sum to no more than `room_w`.
double highest_within(TurbinePlans plans, double room_w, double high_w, auto change_w) {
  const auto fits = [&](double power_w) {
    return sum_over(plans, [&](const auto& plan) { return change_w(plan, power_w); }) <= room_w;
  };
  if (fits(high_w)) return high_w;
  double low_w = 0;
  for (int left = bisections; left > 0; --left) {
    const double middle_w = (low_w + high_w) / 2;
    (fits(middle_w) ? low_w : high_w) = middle_w;
  }
  return low_w;
}

// All that can follow shed together, since that is the fastest.
void cut_to(TurbinePlans plans, double budget_w) {
  const double excess_w = sum_over(plans, &TurbinePlan::planned_w) - budget_w;
  const double following_w = sum_over(
      plans, [](const auto& plan) { return plan.uptake == Uptake::fixed ? 0 : plan.planned_w; });
  if (excess_w <= 0 || following_w <= 0) return;
  for (TurbinePlan& plan : plans) {
    if (plan.uptake != Uptake::fixed) plan.planned_w *= std::max(1 - excess_w / following_w, 0.0);
  }
}

// Shares what is not yet committed of the budget equally, up to each turbine's ceiling.
void raise_to(TurbinePlans plans, double budget_w, double rated_w, auto ceiling_w) {
  const double room_w = budget_w - sum_over(plans, &TurbinePlan::committed_w);
  if (room_w <= 0) return;
  const auto rise_w = [&](const TurbinePlan& plan, double by_w) {
    return std::clamp(std::invoke(ceiling_w, plan) - plan.planned_w, 0.0, by_w);
  };
  const double by_w = highest_within(plans, room_w, rated_w, rise_w);
  for (TurbinePlan& plan : plans) plan.planned_w += rise_w(plan, by_w);
}

auto reach_of(Uptake uptake) {
  return [=](const TurbinePlan& plan) { return plan.uptake == uptake ? plan.reachable_w : 0; };
}

// Moves the held turbines towards one common level (max-min fairness), and keeps their total.
void even_out(TurbinePlans plans, double most_moved_w, double rated_w) {
  const auto change_w = [](const TurbinePlan& plan, double level_w) {
    if (plan.uptake != Uptake::held) return 0.0;
    return std::min(level_w, std::max(plan.reachable_w, plan.planned_w)) - plan.planned_w;
  };
  const double level_w = highest_within(plans, 0, rated_w, change_w);
  const double above_w =
      sum_over(plans, [&](const auto& plan) { return std::max(-change_w(plan, level_w), 0.0); });
  if (above_w <= 0 || most_moved_w <= 0) return;
  for (TurbinePlan& plan : plans) {
    plan.planned_w += change_w(plan, level_w) * std::min(most_moved_w / above_w, 1.0);
  }
}

void share_out(TurbinePlans plans, double budget_w, double target_w, double rated_w) {
  cut_to(plans, budget_w);
  const double transfer_w = most_in_transfer * target_w;
  const double shedding_w =
      sum_over(plans, &TurbinePlan::committed_w) - sum_over(plans, &TurbinePlan::planned_w);
  raise_to(plans, budget_w + std::min(shedding_w, transfer_w), rated_w, reach_of(Uptake::held));
  even_out(plans, transfer_w - shedding_w, rated_w);
  raise_to(plans, budget_w + most_overbooked * target_w, rated_w, reach_of(Uptake::free));
  raise_to(plans, budget_w, rated_w, &TurbinePlan::unhurried_w);
}

}  // namespace

double power_ramp_w_s(const Setpoints& setpoints, const Ratings& ratings) {
  constexpr std::size_t index = 3;
  const Parameter& ramp = shipped_parameters[index];
  return 1e3 * ramp.or_default(setpoints.tuning[index]) * ramp_scale(ratings);
}

// A rotor is held back by torque until its blades have turned.
Duration longest_shedding(std::span<const TurbineView> turbines) {
  double longest_s = 0;
  for (const TurbineView& turbine : turbines) {
    if (turbine.state == TurbineState::retired) continue;
    const Ratings& ratings = turbine.ratings;
    const double ramp_s = ratings.power_w / power_ramp_w_s(turbine.newest.setpoints, ratings);
    longest_s = std::max(longest_s, ramp_s + Ratings::feathered_deg / ratings.pitch_rate_deg_s);
  }
  return Duration{1s} * std::llround(longest_s);
}

std::vector<std::int32_t> ExportAllocator::allocate(std::span<const TurbineView> turbines,
                                                    double silent_w, double target_w,
                                                    LocalTime now) {
  double highest_rated_w = 0;
  last_rounds_.resize(turbines.size());
  std::vector<TurbinePlan> plans(turbines.size());
  double output_w = 0;
  double lost_w = 0;
  double forced_w = 0;
  double reserved_w = silent_w;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    const TurbineView& turbine = turbines[id];
    const std::optional<LastRound> last = std::exchange(last_rounds_[id], std::nullopt);
    if (!turbine.is_metered()) continue;
    const Ratings& ratings = turbine.ratings;
    const double rated_w = ratings.power_w;
    highest_rated_w = std::max(highest_rated_w, rated_w);
    const double power_w = power_of(turbine);
    const double cap_w =
        std::min<double>(export_cap_of(turbine).value_or(no_export_share), rated_w);
    const LastRound before = last.value_or(LastRound{power_w, cap_w});
    const double trend_w = power_w - before.power_w;
    const double margin_w = margin_for(turbine, rated_w);
    const bool is_over =
        turbine.allowance && power_w > cap_w + margin_w && trend_w > -margin_w / 10;
    const int rounds_over = is_over ? std::min(before.rounds_over + 1, most_rounds_over) : 0;
    const double loss_w = unreckoned_loss_w(turbine, before.loss_w, ratings);
    plans[id] = plan_for(turbine, trend_w, before.allowance_w, loss_w,
                         rounds_over == most_rounds_over, ratings);
    last_rounds_[id] = {power_w, cap_w, rounds_over, loss_w};
    output_w += std::max<double>(turbine.power_w().value_or(0), -most_lost_of_rated * rated_w);
    lost_w += loss_w;
    forced_w += forced_power_w(turbine, cap_w, ratings);
    reserved_w += unchecked_rise_w(turbine);
  }

  const double headroom_w = headroom_.advance(forced_w, now);
  const double aim_w =
      std::min(target_w * export_aim, std::max(target_w - headroom_w, 0.0)) - reserved_w;
  trim_w_ = std::clamp(trim_w_ + trim_gain * (aim_w - output_w), least_trim * target_w,
                       most_trim * target_w + lost_w);
  share_out(plans, aim_w + trim_w_, target_w, highest_rated_w);
  std::vector<std::int32_t> allowances(turbines.size());
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    std::optional<LastRound>& round = last_rounds_[id];
    if (!round) continue;
    // One that ignores its cap is counted at its output, but is not allowed that.
    const double part_of_error_w =
        (aim_w - output_w) * round->power_w / std::max({output_w, round->power_w, 1.0});
    const double moved_w =
        std::max(round->allowance_w + ignored_allowance_gain * part_of_error_w, 0.0);
    const double rated_w = turbines[id].ratings.power_w;
    const double most_w = round->rounds_over == most_rounds_over ? moved_w : rated_w;
    round->allowance_w = std::min(plans[id].planned_w, most_w);
    allowances[id] = rounded(round->allowance_w);
  }
  return allowances;
}

}  // namespace tidal::gateway
