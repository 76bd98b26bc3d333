#include "gateway/energy/accounting.hpp"

#include <bit>
#include <cmath>
#include <numeric>

namespace tidal::gateway {
namespace {

// After a stop, a turbine has recovered once it gives this share of its potential.
constexpr double recovered_share = 0.9;
// The law's mode follows the end of a stop within this time. Until then `parked` says nothing of
// the flow.
constexpr Duration mode_delay = 2s;
// Too short for a turbine to have been stopped in an orderly way between two readings.
constexpr Duration shortest_stop = 5s;

bool is_speed_limited(const TurbineView& turbine, const Ratings& ratings) {
  const std::int32_t limit_urad_s = turbine.newest.setpoints.speed_limit_urad_s;
  return limit_urad_s < ratings.speed_urad_s &&
         ratings.matching_flow_m_s(limit_urad_s / 1e6) < turbine.sample.sensors.flow_mm_s / 1e3;
}

// The most that the turbine's own power and speed limits let through. Under a speed limit that is
// known only while the rotor is at that speed and no cap holds it back.
double own_limit_w(const TurbineView& turbine, const Ratings& ratings) {
  const Setpoints& setpoints = turbine.newest.setpoints;
  const Sensors& sensors = turbine.sample.sensors;
  if (!is_speed_limited(turbine, ratings)) return setpoints.power_limit_w;
  const bool is_held_by_speed =
      sensors.rotor_speed_urad_s >= recovered_share * setpoints.speed_limit_urad_s &&
      sensors.power_w < recovered_share * power_limit_of(turbine);
  const double at_rated_torque_w =
      ratings.watts_per_torque_and_speed() * ratings.torque_nm * setpoints.speed_limit_urad_s / 1e6;
  return std::min<double>(setpoints.power_limit_w,
                          is_held_by_speed ? std::max(sensors.power_w, 0) : at_rated_torque_w);
}

// A turbine's allowance follows its power as it starts, so it must reach its share too.
bool has_recovered(const TurbineView& turbine, double power_w, double unlimited_w) {
  const double cap_w = std::max(export_cap_of(turbine).value_or(no_export_share),
                                turbine.newest.setpoints.export_share_w.value_or(0));
  return turbine.state == TurbineState::generating &&
         power_w >= recovered_share * std::min(unlimited_w, cap_w);
}

std::optional<LossCause> cause_of_standstill(const TurbineView& turbine, bool is_first_start,
                                             bool awaits_first_restart) {
  if (turbine.newest.locks.is_locked() || turbine.sample.feedback.locks.is_locked()) {
    return LossCause::lock;
  }
  const bool is_controlled = turbine.condition == Condition::commanded && !turbine.awaits_locks;
  if (!is_controlled && !is_first_start) return LossCause::fault;
  if (!turbine.newest.setpoints.run || awaits_first_restart) return LossCause::stop;
  return std::nullopt;
}

TimeCategory category_of(std::optional<LossCause> standstill, TurbineState state, bool is_limited) {
  using enum TimeCategory;
  if (standstill == LossCause::lock) return scheduled_maintenance;
  if (standstill == LossCause::fault) return forced_outage;
  if (standstill == LossCause::stop) return requested_shutdown;
  if (state == TurbineState::starting || state == TurbineState::not_commanded ||
      state == TurbineState::awaiting_locks) {
    return technical_standby;
  }
  if (state != TurbineState::generating) return out_of_environmental_specification;
  return is_limited ? partial_performance : full_performance;
}

}  // namespace

UtcTime::duration time_of(std::int64_t cycles, Duration cycle_length) {
  return 1ms * std::llround(1e3 * in_s(cycle_length) * static_cast<double>(cycles));
}

bool is_possible(std::uint64_t energy_j, UtcTime::duration time, const Ratings& ratings) {
  const double time_s = std::max(std::chrono::duration<double>(time).count(), 0.0);
  return static_cast<double>(energy_j) <= 2 * ratings.power_w * (time_s + 1);
}

EnergyTotals::Columns EnergyTotals::columns() const { return std::bit_cast<Columns>(*this); }

EnergyTotals EnergyTotals::of(const Columns& columns) {
  return std::bit_cast<EnergyTotals>(columns);
}

std::int64_t EnergyTotals::observed_ms() const {
  return std::reduce(time_ms.begin(), time_ms.end());
}

std::int64_t EnergyTotals::available_ms() const {
  constexpr auto operative = static_cast<std::size_t>(TimeCategory::scheduled_maintenance);
  return std::reduce(time_ms.begin(), time_ms.begin() + operative);
}

std::int64_t EnergyTotals::lost_in_all_j() const {
  return std::reduce(lost_j.begin(), lost_j.end());
}

EnergyTotals EnergyTotals::scaled(double factor) const {
  Columns all = columns();
  for (std::int64_t& value : all) value = std::llround(static_cast<double>(value) * factor);
  return of(all);
}

EnergyTotals& EnergyTotals::operator+=(const EnergyTotals& other) {
  Columns sums = columns();
  std::ranges::transform(sums, other.columns(), sums.begin(), std::plus{});
  return *this = of(sums);
}

// Its meter goes back to what it had saved, it has yet to accept a command, or its rotor is at
// rest.
bool EnergyReader::has_restarted(const TurbineView& turbine) const {
  const ActuatorFeedback& feedback = turbine.sample.feedback;
  return feedback.energy_j < last_feedback_.energy_j ||
         feedback.accepted_cycle < last_feedback_.accepted_cycle ||
         (last_state_ == TurbineState::generating && turbine.state == TurbineState::starting);
}

// A cold start, a crash of the plant, or a stop that is ridden through, can be over between two
// readings.
bool EnergyReader::was_interrupted(const TurbineView& turbine, const ClockReadings& now) const {
  const Cycle began = turbine.newest.version.generation;
  const double age_s = in_s(now.cycle_length) * static_cast<double>(turbine.sample.cycle - began);
  if (began != last_generation_ && age_s < in_s(shortest_stop)) return true;
  if (now.local > read_at_ + shortest_stop) return false;
  return has_restarted(turbine) ||
         turbine.sample.feedback.released_stops != last_feedback_.released_stops;
}

// A turbine that has never produced was stopped by nothing, so its cold start is no fault, unless
// that ends in a safe stop or takes too long. A real turbine begins life stopped as `untested`,
// and its start begins when a person lifts that.
bool EnergyReader::is_first_start(const TurbineView& turbine, LocalTime now) {
  const ActuatorFeedback& feedback = turbine.sample.feedback;
  const bool is_new = first_start_ends_ != LocalTime::min() && feedback.energy_j == 0 &&
                      turbine.state != TurbineState::generating &&
                      turbine.state != TurbineState::held;
  const StopCause cause = feedback.latch.cause;
  awaits_first_restart_ = is_new &&
                          (cause == StopCause::untested || cause == StopCause::unproven) &&
                          (awaits_first_restart_ || turbine.restarts == 0U);
  if (!first_start_ends_ || awaits_first_restart_) first_start_ends_ = now + longest_recovery;
  if (!is_new || (feedback.latch.is_set() && !awaits_first_restart_)) {
    first_start_ends_ = LocalTime::min();
  }
  return now < *first_start_ends_;
}

std::optional<EnergyReading> EnergyReader::read(const TurbineView& turbine, const TurbineType& type,
                                                const ClockReadings& now) {
  const Ratings& ratings = type.ratings;
  const Sample& sample = turbine.sample;
  if (!turbine.is_measured() || std::exchange(last_read_, sample.cycle) == sample.cycle) return {};

  const double potential_w = type.potential_power_w(sample.sensors.flow_mm_s / 1e3);
  const double power_w = std::max(shown_power_w(sample), 0);
  const double shortfall_w = std::max(potential_w - power_w, 0.0);
  const double derate_w = own_limit_w(turbine, ratings);
  const double limit_w = std::min<double>(power_limit_of(turbine), derate_w);
  const bool is_exporting_less = limit_w < std::min(derate_w, potential_w);
  const bool is_limited = limit_w < potential_w || is_speed_limited(turbine, ratings);
  const bool is_first = is_first_start(turbine, now.local);
  const std::optional<LossCause> standstill =
      cause_of_standstill(turbine, is_first, awaits_first_restart_);

  OperatingPoint point{category_of(standstill, turbine.state, is_limited), power_w};
  const auto lost_w = [&](LossCause cause) -> double& {
    return point.lost_w.at(static_cast<std::size_t>(cause));
  };
  if (standstill || (!is_first && was_interrupted(turbine, now))) {
    stopped_by_ = standstill.value_or(LossCause::fault);
    stopped_at_ = now.local;
  } else if (has_recovered(turbine, power_w, std::min(potential_w, derate_w)) ||
             (point.category == TimeCategory::out_of_environmental_specification &&
              now.local > stopped_at_ + mode_delay)) {
    stopped_at_ = LocalTime::min();
  }
  if (now.local < stopped_at_ + longest_recovery) {
    lost_w(stopped_by_) = shortfall_w;
  } else if (point.category == TimeCategory::partial_performance) {
    // The export limit is charged only with what the turbine's own limits would have let through.
    lost_w(LossCause::derate) =
        is_exporting_less ? std::clamp(potential_w - derate_w, 0.0, shortfall_w) : shortfall_w;
    lost_w(LossCause::export_limit) = shortfall_w - lost_w(LossCause::derate);
  }
  // The sample then has the last good flow, which may be days old.
  point.is_loss_unknown = !turbine.reading(standard_input::flow);
  if (point.is_loss_unknown) point.lost_w = {};
  const bool follows_restart = has_restarted(turbine);
  last_feedback_ = sample.feedback;
  last_state_ = turbine.state;
  last_generation_ = turbine.newest.version.generation;
  read_at_ = now.local;
  const UtcTime at = now.utc - std::chrono::round<UtcTime::duration>(turbine.age.value_or(0ns));
  return EnergyReading{{at, sample.cycle, sample.feedback.energy_j},
                       point,
                       follows_restart,
                       sample.feedback.run,
                       sample.feedback.energy_at_start_j.value};
}

bool is_observed(const EnergyReading& before, const EnergyReading& after,
                 const AccountingRules& rules) {
  const auto longest = std::chrono::floor<UtcTime::duration>(rules.longest_observed);
  return before.run == after.run && before.meter_at_start_j == after.meter_at_start_j &&
         !after.follows_restart && abs(after.at - before.at) <= longest &&
         before.cycle < after.cycle &&
         time_of(after.cycle - before.cycle, rules.cycle_length) <= 2 * longest;
}

EnergyTotals totals_between(const EnergyReading& before, const EnergyReading& after,
                            const AccountingRules& rules) {
  const std::int64_t span_ms = std::max<std::int64_t>((after.at - before.at) / 1ms, 0);
  const double span_s = static_cast<double>(span_ms) / 1e3;
  const bool is_by_meter =
      after.meter_j != 0 && after.meter_j >= before.meter_j &&
      is_possible(after.meter_j - before.meter_j,
                  time_of(after.cycle - before.cycle, rules.cycle_length), rules.ratings);

  EnergyTotals totals;
  totals.energy_j = is_by_meter
                        ? static_cast<std::int64_t>(after.meter_j - before.meter_j)
                        : std::llround((before.point.power_w + after.point.power_w) / 2 * span_s);
  totals.metered_ms = span_ms;
  totals.time_ms.at(static_cast<std::size_t>(after.point.category)) = span_ms;
  if (after.point.is_loss_unknown) totals.unknown_loss_ms = span_ms;
  std::ranges::transform(after.point.lost_w, totals.lost_j.begin(),
                         [&](double lost_w) { return std::llround(lost_w * span_s); });
  return totals;
}

}  // namespace tidal::gateway
