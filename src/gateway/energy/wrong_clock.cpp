#include "gateway/energy/wrong_clock.hpp"

#include <algorithm>
#include <cmath>

#include "core/control/arithmetic.hpp"

namespace tidal::gateway {
namespace {

// A clock that was kept no longer than this may be the wrong one, however new the log is.
constexpr UtcTime::duration short_time = 10min;

UtcTime::duration length_of(const EnergySpan& gap) { return gap.to.at - gap.from.at; }

UtcTime::duration time_between(Cycle from, Cycle to, const AccountingRules& rules) {
  return 1ms * std::llround(1e3 * in_s(rules.cycle_length) * static_cast<double>(to - from));
}

// The cycles cannot have leapt in it, so they give its length.
bool is_timed(const EnergySpan& gap, const AccountingRules& rules) {
  const UtcTime::duration by_cycles = time_between(gap.from.cycle, gap.to.cycle, rules);
  return by_cycles >= 0s && by_cycles < least_leap;
}

// No restart of the site explains it.
bool is_misdated(const EnergySpan& gap, const AccountingRules& rules) {
  return disagrees_with_cycles(gap, rules) && (is_timed(gap, rules) || length_of(gap) < 0s);
}

// Two restarts of the site can also cancel out, and one alone looks like an error of about an hour.
bool cancel_out(const EnergySpan& first, const EnergySpan& last, const AccountingRules& rules) {
  if (!is_misdated(first, rules) && !is_misdated(last, rules)) return false;
  const UtcTime::duration gain = clock_gain(first, rules);
  const UtcTime::duration loss = -clock_gain(last, rules);
  const UtcTime::duration error = std::min(abs(gain), abs(loss));
  const bool are_both_misdated = is_misdated(first, rules) && is_misdated(last, rules);
  return 4 * abs(gain - loss) < error && (are_both_misdated || 2 * error > 3 * restart_leap) &&
         length_of(first) + length_of(last) >= 0s;
}

// A clock that is wrong in the same way at every start gives a pair of gaps too, with the right
// time between them. So the clock that was kept for longer is believed.
bool is_believed_for(UtcTime::duration kept, const EnergySpan& first, Cycle first_read,
                     const AccountingRules& rules) {
  return kept > std::max(time_between(first_read, first.from.cycle, rules), short_time);
}

}  // namespace

UtcTime::duration clock_gain(const EnergySpan& gap, const AccountingRules& rules) {
  return length_of(gap) - time_between(gap.from.cycle, gap.to.cycle, rules);
}

bool disagrees_with_cycles(const EnergySpan& gap, const AccountingRules& rules) {
  return abs(clock_gain(gap, rules)) / 1ms > tolerated_skew / 1ms;
}

std::optional<ClockCorrection> correction_in(const EnergySpan& gap,
                                             std::span<const EnergySpan> earlier, Cycle first_read,
                                             const AccountingRules& rules) {
  const auto first = std::ranges::find_if(earlier, [&](const EnergySpan& each) {
    return is_misdated(each, rules) || cancel_out(each, gap, rules);
  });
  if (first == earlier.end() || !cancel_out(*first, gap, rules)) return std::nullopt;
  if (is_believed_for(gap.from.at - first->to.at, *first, first_read, rules)) return std::nullopt;

  const UtcTime::duration step =
      is_timed(*first, rules) ? -clock_gain(*first, rules) : clock_gain(gap, rules);
  return ClockCorrection{
      *first, {earlier.begin(), first}, std::clamp(step, -length_of(*first), length_of(gap))};
}

std::optional<ClockCorrection> partial_correction_in(const EnergySpan& gap,
                                                     std::span<const EnergySpan> earlier,
                                                     Cycle first_read,
                                                     const AccountingRules& rules) {
  auto last = earlier.end();
  EnergySpan rest = gap;  // as it would be without the changes that have been passed
  for (auto each = earlier.begin(); each != earlier.end(); ++each) {
    if (last != earlier.end() && cancel_out(*each, rest, rules)) {
      const UtcTime::duration kept = time_between(each->to.cycle, gap.from.cycle, rules);
      if (is_believed_for(kept, *each, first_read, rules)) break;
      return ClockCorrection{*last, {earlier.begin(), last}, -clock_gain(*last, rules)};
    }
    if (!is_misdated(*each, rules)) continue;
    rest.from.at -= clock_gain(*each, rules);
    if (!is_timed(*each, rules) || !disagrees_with_cycles(rest, rules)) break;
    last = std::min(last, each);
  }
  return std::nullopt;
}

}  // namespace tidal::gateway
