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

  // A clock that is wrong in the same way at every start gives such a pair too, with the right time
  // between them. So the clock that was kept for longer is believed.
  const UtcTime::duration kept_before = time_between(first_read, first->from.cycle, rules);
  if (gap.from.at - first->to.at > std::max(kept_before, short_time)) return std::nullopt;

  const UtcTime::duration step =
      is_timed(*first, rules) ? -clock_gain(*first, rules) : clock_gain(gap, rules);
  return ClockCorrection{
      *first, {earlier.begin(), first}, std::clamp(step, -length_of(*first), length_of(gap))};
}

}  // namespace tidal::gateway
