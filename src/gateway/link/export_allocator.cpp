#include "gateway/link/export_allocator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/control/arithmetic.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal::gateway {
namespace {

// A step is this part of a turbine's power, or of an equal share if that is more. Its bounds are
// parts of rated power; the upper is about what the shipped laws can add in one round, and is the
// step of a turbine that is held, since the level already allows for its rise.
constexpr double step_of_power = 0.2;
constexpr double least_step = 0.002;
constexpr double most_step = 0.06;

// A turbine is held at its allowance if it is less than this part of a step below it.
constexpr double held_within = 0.1;

// A turbine that stays a step above its allowance for this many rounds is not expected to follow
// the level. Judging it sooner would catch those that are merely on their way down, and the level
// would oscillate.
constexpr int most_rounds_over = 10;

// The trim's bounds are parts of the target. With the upper, the aim is still below the target.
constexpr double trim_gain = 0.05;
constexpr double least_trim = -0.1;
constexpr double most_trim = 0.003;

// While others have this part of the target still to shed, no turbine rises into the room for it.
constexpr double paced_above = 0.02;
// One or two that rise do not outrun the others for long, and to pace them would only lose energy.
constexpr int least_paced = 3;

constexpr int bisections = 24;

// What a turbine will produce in the next round is the level, kept within these bounds.
struct Forecast {
  double least_w = 0;
  double most_w = 0;
  double allowance_w = 0;  // unless the level is lower
  bool is_leased = false;  // allowances are reaching it
  bool is_held = false;    // it would give more if its allowance were raised
};

Forecast forecast_of(const TurbineView& turbine, double trend_w, bool ignores_cap, double step_w,
                     double rated_w) {
  const double power_w = std::max(turbine.sample.sensors.power_w, 0);
  const double drifting_w = std::max(power_w + trend_w, 0.0);
  if (!turbine.allowance) {
    // Its first allowance leaves it where it is.
    const double cap_w = export_cap_of(turbine).value_or(no_export_share);
    return {drifting_w, drifting_w, std::min(cap_w, power_w + step_w)};
  }
  if (turbine.state == TurbineState::stopping) {
    return {0, std::max(std::min(drifting_w, power_w - step_w), 0.0), power_w, true};
  }
  if (turbine.state != TurbineState::generating ||
      power_w < turbine.allowance->power_w - held_within * step_w) {
    return {0, drifting_w, std::max(power_w, drifting_w) + step_w, true};
  }
  if (ignores_cap) return {drifting_w, drifting_w, power_w, true};
  const double raised_w = power_w + most_step * rated_w;
  const double own_limit_w = turbine.newest.setpoints.power_limit_w;
  return {0, std::min(raised_w, std::max(own_limit_w, drifting_w)), raised_w, true, true};
}

// The highest level, up to `rated_w`, at which the expected total is within the budget.
double level_for(std::span<const Forecast> forecasts, double budget_w, double rated_w) {
  const auto fits = [&](double level_w) {
    double total_w = 0;
    for (const Forecast& each : forecasts)
      total_w += std::clamp(level_w, each.least_w, each.most_w);
    return total_w <= budget_w;
  };
  if (fits(rated_w)) return rated_w;
  double low_w = 0;
  double high_w = rated_w;
  for (int left = bisections; left > 0; --left) {
    const double middle_w = (low_w + high_w) / 2;
    (fits(middle_w) ? low_w : high_w) = middle_w;
  }
  return low_w;
}

// A turbine can add power faster than another sheds it. So when much is to move between turbines,
// those that rise share only the room that is already free.
void pace_rises(std::span<const TurbineView> turbines, std::span<const Forecast> forecasts,
                double room_w, double target_w, std::span<std::int32_t> allowances) {
  const auto change_w = [&](std::size_t id) {
    const double expected_w = std::min<double>(allowances[id], forecasts[id].most_w);
    return forecasts[id].is_held ? expected_w - turbines[id].sample.sensors.power_w : 0;
  };
  double rising_w = 0;
  double shedding_w = 0;
  int rising = 0;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    (change_w(id) > 0 ? rising_w : shedding_w) += std::abs(change_w(id));
    if (change_w(id) > 0) ++rising;
  }
  room_w = std::max(room_w, 0.0);
  if (rising < least_paced || shedding_w <= paced_above * target_w || rising_w <= room_w) return;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    // One that is not held may only be on its way up to its last allowance.
    if (const std::optional<Allowance>& last = turbines[id].allowance;
        last && !forecasts[id].is_held) {
      allowances[id] = std::min(allowances[id], last->power_w);
    }
    if (change_w(id) <= 0) continue;
    allowances[id] =
        turbines[id].sample.sensors.power_w + rounded(change_w(id) * room_w / rising_w);
  }
}

// The shipped laws approach a new cap at this rate.
double power_ramp_w_s(const TurbineView& turbine) {
  constexpr std::size_t index = 3;
  const Parameter& ramp = shipped_parameters[index];
  return 1e3 * ramp.or_default(turbine.newest.setpoints.tuning[index]);
}

}  // namespace

// A rotor is held back by torque until its blades have turned.
Duration longest_shedding(std::span<const TurbineView> turbines, const Ratings& ratings) {
  double longest_s = 0;
  for (const TurbineView& turbine : turbines) {
    longest_s = std::max(longest_s, ratings.power_w / power_ramp_w_s(turbine));
  }
  return Duration{1s} * std::llround(longest_s + Ratings::feathered_deg / ratings.pitch_rate_deg_s);
}

std::vector<std::int32_t> ExportAllocator::allocate(std::span<const TurbineView> turbines,
                                                    double silent_w, double target_w,
                                                    const Ratings& ratings) {
  const double rated_w = ratings.power_w;
  const double equal_share_w = target_w / static_cast<double>(turbines.size());
  const double aim_w = target_w * export_aim - silent_w;
  last_rounds_.resize(turbines.size());

  std::vector<Forecast> forecasts(turbines.size());
  double output_w = 0;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    const TurbineView& turbine = turbines[id];
    const std::optional<LastRound> last = std::exchange(last_rounds_[id], std::nullopt);
    if (!turbine.is_measured()) continue;
    const double power_w = turbine.sample.sensors.power_w;
    const double step_w = std::clamp(step_of_power * std::max(power_w, equal_share_w),
                                     least_step * rated_w, most_step * rated_w);
    const LastRound before = last.value_or(LastRound{power_w});
    const bool is_over = turbine.allowance && power_w > turbine.allowance->power_w + step_w;
    const int rounds_over = is_over ? std::min(before.rounds_over + 1, most_rounds_over) : 0;
    forecasts[id] = forecast_of(turbine, power_w - before.power_w, rounds_over == most_rounds_over,
                                step_w, rated_w);
    // Otherwise many derates that are lifted together would each add a step at once.
    forecasts[id].allowance_w =
        std::min<double>(forecasts[id].allowance_w, turbine.newest.setpoints.power_limit_w);
    last_rounds_[id] = {power_w, rounds_over};
    output_w += power_w;
  }

  trim_w_ = std::clamp(trim_w_ + trim_gain * (aim_w - output_w), least_trim * target_w,
                       most_trim * target_w);
  const double level_w = level_for(forecasts, aim_w + trim_w_, rated_w);
  std::vector<std::int32_t> allowances;
  allowances.reserve(forecasts.size());
  for (const Forecast& each : forecasts) {
    allowances.push_back(rounded(std::min(each.allowance_w, each.is_leased ? level_w : rated_w)));
  }
  pace_rises(turbines, forecasts, aim_w + trim_w_ - output_w, target_w, allowances);
  return allowances;
}

}  // namespace tidal::gateway
