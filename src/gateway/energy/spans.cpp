#include "gateway/energy/spans.hpp"

#include <algorithm>
#include <cmath>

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

// A span that is still growing outranks its own earlier versions.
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

// A span that was moved no longer ends with its period, so it is less exact. It replaces only its
// own earlier versions, and what was observed too soon to know the cause of a loss.
bool replaces(const EnergySpan& given, const EnergySpan& held, bool was_moved) {
  if (!outranks(given, held) || abs(skew_between(held, given)) > dating_error) return false;
  return !was_moved || given.watched_since == held.watched_since ||
         time_of(held.from.cycle - held.watched_since, held.run.cycle_length) < longest_recovery;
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
  MeterReading reached = as_held(held, span.from);
  MeterReading taken_from = reached;
  const auto cover_until = [&](const MeterReading& reading) {
    if (reached.cycle < reading.cycle) changes.newly_covered.push_back(span.part(reached, reading));
  };
  const auto take_until = [&](const MeterReading& reading) {
    if (taken_from.cycle < reading.cycle) changes.added.push_back(span.part(taken_from, reading));
  };
  for (const EnergySpan& each : held) {
    if (each.cycles() == 0) changes.removed.push_back(each);
    if (!overlap(each, span)) continue;
    cover_until(each.from);
    if (replaces(span, each, shift != UtcTime::duration{})) {
      changes.removed.push_back(each);
      if (each.from.cycle < span.from.cycle) changes.added.push_back(each.part(each.from, reached));
      if (end.cycle < each.to.cycle) changes.added.push_back(each.part(end, each.to));
    } else {
      take_until(each.from);
      taken_from = each.to;
    }
    reached = each.to;
  }
  cover_until(end);
  take_until(end);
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
