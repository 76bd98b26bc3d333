#include "gateway/energy/spans.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace tidal::gateway {
namespace {

// A meter that restarts forgets about this much.
constexpr std::int64_t unsaved_s = 2;

// Whatever time each gateway's clock gave it.
bool is_same(const EnergyReading& one, const EnergyReading& other) {
  return one.cycle == other.cycle && one.meter_j == other.meter_j;
}

// Of an observed span, between these two readings. Without a meter it goes by time.
std::int64_t energy_within(const EnergySpan& span, const EnergyReading& from,
                           const EnergyReading& to, const AccountingRules& rules) {
  if (is_same(span.from, from) && is_same(span.to, to)) return span.energy_j;
  if (to.meter_j == 0 && span.to.meter_j > 0) return 0;  // its meter had yet to count anything
  const EnergySpan by_meter = gap_between(span.turbine, from, to, rules);
  if (by_meter.is_metered) return by_meter.energy_j;
  const double share = (to.at - from.at) / (1.0 * (span.to.at - span.from.at + 1ms));
  return span.totals().scaled(std::clamp(share, 0.0, 1.0)).energy_j;
}

// By both clocks. Where cycles went back, `precedes` may compare readings from either side of that.
bool lies_beside(const EnergySpan& gap, const EnergySpan& other) {
  return (other.to.at <= gap.from.at && other.to.cycle <= gap.from.cycle) ||
         (gap.to.at <= other.from.at && gap.to.cycle <= other.from.cycle);
}

std::int64_t added_j(const EnergySpan& gap, std::span<const EnergySpan> pieces) {
  std::int64_t more_j = -gap.energy_j;
  for (const EnergySpan& piece : pieces) more_j += piece.energy_j;
  return more_j;
}

// A gateway with a wrong clock may have put a span into the gap that is really from another time.
bool lies_within(const EnergySpan& gap, const EnergySpan& part, std::span<const EnergySpan> pieces,
                 const Ratings& ratings) {
  if (gap.from.cycle <= part.from.cycle && part.from.cycle <= part.to.cycle &&
      part.to.cycle <= gap.to.cycle) {
    return true;
  }
  if (!gap.is_metered) return gap.to.cycle < gap.from.cycle;
  return std::abs(added_j(gap, pieces)) <= unsaved_s * ratings.power_w &&
         std::ranges::all_of(pieces, &EnergySpan::is_metered);
}

}  // namespace

EnergyTotals EnergySpan::totals() const {
  return {.energy_j = energy_j,
          .gap_energy_j = is_gap ? energy_j : 0,
          .metered_ms = is_metered ? std::max<std::int64_t>((to.at - from.at) / 1ms, 0) : 0};
}

// What a meter had counted before it restarted is lost with it.
EnergySpan gap_between(TurbineId turbine, EnergyReading from, EnergyReading to,
                       const AccountingRules& rules) {
  from.point = to.point = std::nullopt;
  const std::optional<double> metered = metered_j(from, to, rules);
  return {.turbine = turbine,
          .from = from,
          .to = to,
          .energy_j = std::llround(metered.value_or(0)),
          .is_gap = true,
          .is_metered = metered && to.meter_j >= from.meter_j};
}

EnergySpan heeding(const EnergySpan& made, EnergySpan piece) {
  const auto goes_back = [](const EnergySpan& it) {
    return it.is_gap && it.to.meter_j < it.from.meter_j;
  };
  if (!goes_back(made) || !goes_back(piece)) return piece;
  const std::int64_t since_j =
      static_cast<std::int64_t>(piece.to.meter_j - made.to.meter_j) + made.energy_j;
  piece.energy_j =
      made.energy_j == 0 ? 0 : std::min(piece.energy_j, std::max<std::int64_t>(since_j, 0));
  return piece;
}

bool precedes(const EnergyReading& one, const EnergyReading& other, const AccountingRules& rules) {
  const bool is_close = std::chrono::abs(other.at - one.at) < tolerated_skew &&
                        std::abs(other.cycle - one.cycle) < tolerated_skew / rules.cycle_length;
  return is_close && one.cycle != Cycle{} && other.cycle != Cycle{} ? one.cycle < other.cycle
                                                                    : one.at < other.at;
}

std::vector<EnergySpan> split(const EnergySpan& gap, const EnergySpan& other,
                              const AccountingRules& rules, bool is_of_earlier_history) {
  if (gap.to.at < gap.from.at || other.to.at < other.from.at) return {};
  if (gap.to.cycle < gap.from.cycle && lies_beside(gap, other)) return {};
  const bool starts_later = precedes(gap.from, other.from, rules);
  const bool ends_earlier = precedes(other.to, gap.to, rules);
  EnergyReading from = starts_later ? other.from : gap.from;
  EnergyReading to = ends_earlier ? other.to : gap.to;
  if (!precedes(from, to, rules) || (other.is_gap && !starts_later && !ends_earlier)) return {};
  // If it reaches the gap's end only by a wrong clock, it must not take all that is left.
  const std::int64_t skew_cycles = tolerated_skew / rules.cycle_length;
  const bool has_cycles = !other.is_gap && other.to.cycle != Cycle{};
  if (has_cycles && !ends_earlier && gap.to.cycle - other.to.cycle > skew_cycles) return {};

  const std::int64_t observed_j = energy_within(other, from, to, rules);
  from.at = std::clamp(from.at, gap.from.at, gap.to.at);
  to.at = std::clamp(to.at, from.at, gap.to.at);
  const EnergySpan part = other.is_gap ? gap_between(gap.turbine, from, to, rules)
                                       : EnergySpan{gap.turbine, from, to, observed_j};
  std::vector<EnergySpan> pieces{part};
  if (starts_later) pieces.push_back(gap_between(gap.turbine, gap.from, from, rules));
  if (ends_earlier) pieces.push_back(gap_between(gap.turbine, to, gap.to, rules));
  for (EnergySpan& piece : pieces) piece = heeding(gap, heeding(other, piece));
  if (!is_of_earlier_history && !lies_within(gap, part, pieces, rules.ratings)) return {};
  return pieces;
}

bool begins_again_in(const EnergySpan& gap, const EnergySpan& other, const AccountingRules& rules) {
  if (!other.is_gap || other.to.cycle == Cycle{} || other.to.cycle >= other.from.cycle)
    return false;
  const std::int64_t cycles = other.from.cycle - gap.from.cycle;
  const double by_clock_s = std::chrono::duration<double>(other.from.at - gap.from.at).count();
  const double by_cycles_s = static_cast<double>(cycles) * in_s(rules.cycle_length);
  return cycles >= 0 && std::abs(by_clock_s - by_cycles_s) < in_s(tolerated_skew) &&
         other.to.at < gap.to.at;
}

bool is_borne_out(const EnergySpan& gap, const EnergySpan& other,
                  std::span<const EnergySpan> pieces, const Ratings& ratings) {
  return other.from.at < gap.to.at && gap.from.at < other.to.at &&
         added_j(gap, pieces) <= unsaved_s * ratings.power_w;
}

}  // namespace tidal::gateway
