#include "gateway/energy/spans.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "gateway/energy/periods.hpp"

namespace tidal::gateway {
namespace {

// Two gateways whose clocks agree date a cycle less far apart than this.
constexpr UtcTime::duration dating_error = 1s;

double share_before(const EnergySpan& span, Cycle cycle) {
  if (span.cycles() == 0) return 0;
  return static_cast<double>(cycle - span.from.cycle) / static_cast<double>(span.cycles());
}

bool overlap(const EnergySpan& one, const EnergySpan& other) {
  return std::max(one.from.cycle, other.from.cycle) < std::min(one.to.cycle, other.to.cycle);
}

// How much later `held` dates the first cycle that both have.
UtcTime::duration skew_between(const EnergySpan& held, const EnergySpan& given) {
  const Cycle shared = std::max(held.from.cycle, given.from.cycle);
  return held.date_of(shared) - given.date_of(shared);
}

bool outranks(const EnergySpan& one, const EnergySpan& other) {
  const auto order = [](const EnergySpan& span) {
    return std::tuple{!span.is_folded, span.watched_since, -span.whole_cycles};
  };
  return order(one) < order(other);
}

// A span from a clock that is a little off is moved to the dates that this log has for its cycles.
UtcTime::duration shift_for(std::span<const EnergySpan> held, const EnergySpan& given) {
  const auto first =
      std::ranges::find_if(held, [&](const EnergySpan& each) { return overlap(each, given); });
  if (first == held.end()) return {};
  const UtcTime::duration skew = skew_between(*first, given);
  return dating_error < abs(skew) && abs(skew) <= tolerated_skew ? skew : UtcTime::duration{};
}

// Whether its gateway may have missed the stop from which the turbine was recovering in that cycle.
bool is_too_soon(const EnergySpan& span, Cycle cycle) {
  return time_of(cycle - span.watched_since, span.run.cycle_length) < longest_recovery;
}

// Whether `given` charges a way back to power to a stop of which `held` does not know.
bool knows_missed_stop(const EnergySpan& given, const EnergySpan& held) {
  using enum LossCause;
  const auto& time_ms = given.totals.time_ms;
  const bool has_standstill =
      std::any_of(time_ms.begin() + static_cast<std::ptrdiff_t>(TimeCategory::requested_shutdown),
                  time_ms.end(), [](std::int64_t each) { return each != 0; });
  const bool has_other_cause = std::ranges::any_of(std::array{stop, lock, fault}, [&](auto cause) {
    return given.totals.lost_to(cause) != 0 && held.totals.lost_to(cause) == 0;
  });
  return !has_standstill && has_other_cause && given.watched_since < held.watched_since &&
         is_too_soon(held, std::max(held.from.cycle, given.from.cycle));
}

// Gateways read a turbine at different moments, so they differ a little about every change. What a
// log holds may have been shown, and so gives way only to a span that knows more.
bool replaces(const EnergySpan& given, const EnergySpan& held) {
  return outranks(given, held) && abs(skew_between(held, given)) <= dating_error &&
         (held.is_folded || knows_missed_stop(given, held));
}

// Leaves no value below zero, and their sum as it was if that is not below zero either.
void drop_negatives(std::span<std::int64_t> values) {
  const std::int64_t sum = std::max<std::int64_t>(std::reduce(values.begin(), values.end()), 0);
  for (std::int64_t& value : values) value = std::max<std::int64_t>(value, 0);
  for (std::int64_t excess = std::reduce(values.begin(), values.end()) - sum; excess > 0;) {
    std::int64_t& least = *std::ranges::min_element(
        values, {}, [](std::int64_t value) { return value == 0 ? INT64_MAX : value; });
    const std::int64_t taken = std::min(least, excess);
    least -= taken;
    excess -= taken;
  }
}

// A span need not be the same throughout. So the `parts` of it that a log takes share what it has
// beyond the totals that the log keeps for its other cycles.
void share_rest(const EnergySpan& span, const EnergyTotals& kept, std::span<EnergySpan> parts) {
  EnergyTotals rest = span.totals - kept;
  drop_negatives(rest.time_ms);
  drop_negatives(rest.lost_j);
  for (std::int64_t* value : {&rest.energy_j, &rest.metered_ms, &rest.unknown_loss_ms})
    *value = std::max<std::int64_t>(*value, 0);
  std::int64_t cycles = 0;
  for (const EnergySpan& part : parts) cycles += part.cycles();
  for (EnergySpan& part : parts) {
    EnergyTotals share =
        rest.scaled(static_cast<double>(part.cycles()) / static_cast<double>(cycles));
    rest = rest - share;
    cycles -= part.cycles();
    if (span.is_by_meter()) share.energy_j = part.totals.energy_j;
    part.totals = share;
  }
}

EnergyTotals totals_within(const EnergySpan& span, const EnergySpan& bounds) {
  return span.totals.scaled(share_before(span, std::min(span.to.cycle, bounds.to.cycle))) -
         span.totals.scaled(share_before(span, std::max(span.from.cycle, bounds.from.cycle)));
}

// At the edge of a period a meter is interpolated, so two gateways may differ about one cycle.
MeterReading as_held(std::span<const EnergySpan> held, const MeterReading& reading) {
  for (const EnergySpan& each : held) {
    if (each.from.cycle == reading.cycle) return each.from;
    if (each.to.cycle == reading.cycle) return each.to;
  }
  return reading;
}

bool may_join(const EnergySpan& first, const EnergySpan& second) {
  return first.turbine == second.turbine && first.run.id == second.run.id &&
         first.to.cycle == second.from.cycle && first.is_by_meter() == second.is_by_meter() &&
         abs(second.from.at - first.to.at) <= tolerated_skew && first.from.at < first.to.at &&
         second.from.at < second.to.at &&
         start_of_period(std::min(first.from.at, second.from.at), one_day) ==
             start_of_period(std::max(first.to.at, second.to.at) - 1ms, one_day);
}

// Whether both have time in the same categories, and losses to the same causes.
bool are_alike(const EnergyTotals& one, const EnergyTotals& other) {
  const auto is_any = [](std::int64_t value) { return value != 0; };
  return std::ranges::equal(one.time_ms, other.time_ms, {}, is_any, is_any) &&
         std::ranges::equal(one.lost_j, other.lost_j, {}, is_any, is_any);
}

// Whether `part` of `given` may become the end of `last`, so that a growing span stays one record.
bool continues(const EnergySpan& last, const EnergySpan& part, const EnergySpan& given) {
  return may_join(last, part) && !last.is_folded && !part.is_folded &&
         (given.from.cycle <= last.from.cycle || are_alike(last.totals, given.totals)) &&
         part.to.cycle - last.from.cycle <= most_span_cycles &&
         abs(part.from.at - last.to.at) <= dating_error &&
         start_of_period(last.from.at, ten_minutes) ==
             start_of_period(part.to.at - 1ms, ten_minutes) &&
         (last.watched_since == part.watched_since || !is_too_soon(part, part.from.cycle));
}

// Adds `part` of `given`, as the end of one of the `kept` spans if it can.
void add_part(SpanChanges& changes, std::span<const EnergySpan> kept, const EnergySpan& part,
              const EnergySpan& given) {
  const auto last = std::ranges::find_if(
      kept, [&](const EnergySpan& each) { return continues(each, part, given); });
  if (last == kept.end()) return changes.added.push_back(part);
  changes.removed.push_back(*last);
  EnergySpan& longer = changes.added.emplace_back(*last);
  longer.to = part.to;
  longer.totals += part.totals;
  longer.whole_cycles = std::max(last->whole_cycles, part.whole_cycles);
}

}  // namespace

UtcTime EnergySpan::date_of(Cycle cycle) const {
  const auto length_ms = static_cast<double>((to.at - from.at) / 1ms);
  return from.at + 1ms * std::llround(length_ms * share_before(*this, cycle));
}

EnergySpan EnergySpan::redated(UtcTime::duration by) const {
  EnergySpan moved = *this;
  moved.from.at += by;
  moved.to.at += by;
  return moved;
}

EnergySpan EnergySpan::part(MeterReading first, MeterReading last) const {
  first.at = date_of(first.cycle);
  last.at = date_of(last.cycle);
  EnergySpan part = *this;
  part.from = first;
  part.to = last;
  part.totals = totals.scaled(share_before(*this, last.cycle)) -
                totals.scaled(share_before(*this, first.cycle));
  if (is_by_meter()) part.totals.energy_j = static_cast<std::int64_t>(last.meter_j - first.meter_j);
  return part;
}

SpanChanges overlay(std::span<const EnergySpan> held, const EnergySpan& given, bool is_own) {
  if (given.cycles() == 0) return held.empty() ? SpanChanges{{}, {given}, {given}} : SpanChanges{};
  const UtcTime::duration shift = is_own ? UtcTime::duration{} : shift_for(held, given);
  const EnergySpan span = given.redated(shift);
  const MeterReading end = as_held(held, span.to);

  SpanChanges changes;
  std::vector<EnergySpan> kept;
  std::vector<EnergySpan> taken;
  EnergyTotals kept_totals;
  MeterReading reached = as_held(held, span.from);
  MeterReading taken_from = reached;
  const auto cover_until = [&](const MeterReading& reading) {
    if (reached.cycle < reading.cycle) changes.newly_covered.push_back(span.part(reached, reading));
  };
  const auto take_until = [&](const MeterReading& reading) {
    if (taken_from.cycle < reading.cycle) taken.push_back(span.part(taken_from, reading));
  };
  for (const EnergySpan& each : held) {
    if (each.cycles() == 0) changes.removed.push_back(each);
    if (!overlap(each, span)) continue;
    cover_until(each.from);
    if (replaces(span, each)) {
      changes.removed.push_back(each);
      if (each.from.cycle < span.from.cycle) changes.added.push_back(each.part(each.from, reached));
      if (end.cycle < each.to.cycle) changes.added.push_back(each.part(end, each.to));
    } else {
      take_until(each.from);
      taken_from = each.to;
      kept.push_back(each);
      kept_totals += totals_within(each, span);
    }
    reached = each.to;
  }
  cover_until(end);
  take_until(end);
  share_rest(span, kept_totals, taken);
  for (const EnergySpan& part : taken) add_part(changes, kept, part, span);
  return changes;
}

std::vector<EnergySpan> folded(std::span<const EnergySpan> spans) {
  std::vector<EnergySpan> joined;
  for (const EnergySpan& span : spans) {
    if (joined.empty() || !may_join(joined.back(), span)) {
      joined.push_back(span);
    } else {
      joined.back().to = span.to;
      joined.back().totals += span.totals;
    }
    joined.back().watched_since = {};
    joined.back().whole_cycles = joined.back().cycles();
    joined.back().is_folded = true;
  }
  return joined;
}

}  // namespace tidal::gateway
