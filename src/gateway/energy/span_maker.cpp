#include "gateway/energy/span_maker.hpp"

#include <algorithm>
#include <bitset>
#include <cmath>

#include "gateway/energy/periods.hpp"

namespace tidal::gateway {
namespace {

// A running turbine may change its category with every reading, as its power touches a limit. So
// such changes end only so many spans in one period. After that, a stop or its end does so only if
// the span has this length.
constexpr int most_while_running = 8;
constexpr std::int64_t shortest_while_running_ms = 20'000;

// A bit for each category, and each cause of loss, of which the totals have any.
using Kinds = std::bitset<EnergyTotals::Columns{}.size()>;

Kinds kinds_in(EnergyTotals totals) {
  totals.energy_j = totals.metered_ms = 0;
  Kinds kinds;
  for (std::size_t bit = 0; const std::int64_t column : totals.columns())
    kinds[bit++] = column != 0;
  return kinds;
}

// The same for those that a stop brings about, with its way back to power.
Kinds standstills_in(EnergyTotals totals) {
  std::fill_n(totals.time_ms.begin(), static_cast<std::size_t>(TimeCategory::requested_shutdown),
              0);
  std::fill_n(totals.lost_j.begin(), static_cast<std::size_t>(LossCause::stop), 0);
  totals.unknown_loss_ms = 0;
  return kinds_in(totals);
}

// Whatever the meter counts before the run is checked is booked with the run, from its start.
EnergyReading without_unchecked_energy(EnergyReading reading) {
  if (reading.run != RunId{} || reading.meter_j == 0) return reading;
  reading.meter_j = reading.meter_at_start_j.value_or(reading.meter_j);
  reading.meter_at_start_j = reading.meter_j;
  reading.point.power_w = 0;
  return reading;
}

MeterRun run_of(const EnergyReading& reading, Duration cycle_length) {
  return {reading.run == RunId{} ? MeterRun::unchecked_id(reading.meter_j)
                                 : static_cast<std::int64_t>(reading.run),
          reading.meter_at_start_j, cycle_length};
}

// Where the step crosses into another period, unless that is in its first or last cycle.
std::optional<MeterReading> edge_in(const EnergySpan& step) {
  const UtcTime edge = start_of_period(step.to.at, ten_minutes);
  if (edge <= step.from.at) return std::nullopt;
  const double share = (edge - step.from.at) / (1.0 * (step.to.at - step.from.at));
  const Cycle cycle = step.from.cycle + std::llround(share * static_cast<double>(step.cycles()));
  if (cycle == step.from.cycle || cycle == step.to.cycle) return std::nullopt;
  const std::int64_t more_j = step.is_by_meter() ? step.totals.scaled(share).energy_j : 0;
  return MeterReading{edge, cycle, step.from.meter_j + static_cast<std::uint64_t>(more_j)};
}

}  // namespace

std::vector<EnergySpan> SpanMaker::take(std::span<const EnergyReading> readings) {
  std::vector<EnergySpan> made;
  for (const EnergyReading& each : readings) {
    const EnergyReading reading = without_unchecked_energy(each);
    if (last_ && is_observed(*last_, reading, rules_)) {
      observe(reading, made);
    } else if (!last_ || !follow_clock_step(reading, made)) {
      begin_at(reading, made);
    }
    last_ = reading;
  }
  return made;
}

// A turbine's restart hides nothing from a gateway, but the gateway's own absence does.
void SpanMaker::begin_at(const EnergyReading& reading, std::vector<EnergySpan>& made) {
  const bool has_watched = last_ && (reading.follows_restart || reading.run != last_->run);
  const Cycle since = has_watched ? std::min(open_.watched_since, reading.cycle) : reading.cycle;
  const MeterReading& meter = reading;
  open_ = {turbine_, run_of(reading, rules_.cycle_length), meter, meter, {}, since};
  made.push_back(open_);
}

// If only the wall clock has jumped, the time up to the reading was observed by the clock as it
// was.
bool SpanMaker::follow_clock_step(const EnergyReading& reading, std::vector<EnergySpan>& made) {
  if (open_.cycles() == 0) return false;  // that clock may have dated nothing but one reading
  EnergyReading unstepped = reading;
  unstepped.at = last_->at + time_of(reading.cycle - last_->cycle, rules_.cycle_length);
  if (!is_observed(*last_, unstepped, rules_)) return false;
  observe(unstepped, made);
  const MeterReading& meter = reading;
  open_ = {turbine_, open_.run, meter, meter, {}, open_.watched_since};
  made.push_back(open_);
  return true;
}

void SpanMaker::observe(const EnergyReading& reading, std::vector<EnergySpan>& made) {
  EnergySpan step = open_;
  step.from = open_.to;
  step.to = static_cast<const MeterReading&>(reading);
  step.totals = totals_between(*last_, reading, rules_);
  if (const std::optional<MeterReading> edge = edge_in(step)) {
    EnergySpan first = step;
    first.to = *edge;
    first.totals =
        step.totals.scaled((edge->at - step.from.at) / (1.0 * (step.to.at - step.from.at)));
    extend(first, made);
    step.from = *edge;
    step.totals = step.totals - first.totals;
  }
  extend(step, made);
}

void SpanMaker::extend(const EnergySpan& step, std::vector<EnergySpan>& made) {
  if (open_.cycles() > 0 && ends_before(step)) {
    const bool is_same_period =
        start_of_period(open_.from.at, ten_minutes) == start_of_period(step.to.at, ten_minutes);
    ended_in_period_ = is_same_period ? ended_in_period_ + 1 : 0;
    open_ = step;
  } else {
    if (!made.empty()) made.pop_back();  // which is `open_` as it was
    open_.to = step.to;
    open_.totals += step.totals;
  }
  open_.whole_cycles = open_.cycles();
  made.push_back(open_);
}

bool SpanMaker::ends_before(const EnergySpan& step) const {
  if (start_of_period(open_.from.at, ten_minutes) != start_of_period(step.to.at - 1ms, ten_minutes))
    return true;
  if (step.to.at < step.from.at || open_.to.at < open_.from.at) return true;
  if (open_.cycles() + step.cycles() > most_span_cycles) return true;
  if (open_.is_by_meter() != step.is_by_meter()) return true;
  if (step.totals.observed_ms() == 0) return false;
  const bool is_early = ended_in_period_ < most_while_running;
  const bool is_long = open_.totals.observed_ms() >= shortest_while_running_ms;
  if (standstills_in(open_.totals) != standstills_in(step.totals)) return is_early || is_long;
  return is_early && kinds_in(open_.totals) != kinds_in(step.totals);
}

}  // namespace tidal::gateway
