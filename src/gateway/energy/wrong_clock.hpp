// Finds, from a turbine's saved gaps, a time in which the gateway's wall clock was wrong.
//
// The cycles tell how long a gap really was, unless the site restarted in it. A wall clock that
// goes wrong adds its error to one gap, and takes it from another when it is corrected. Any number
// of the gateway's restarts may lie between the two.
#pragma once

#include <span>

#include "gateway/energy/spans.hpp"

namespace tidal::gateway {

// A clock that has been kept for longer is not taken for wrong.
inline constexpr UtcTime::duration longest_wrong_clock = 24h;

// How much more time passed by the wall clock than by the cycles.
UtcTime::duration clock_gain(const EnergySpan& gap, const AccountingRules& rules);

// By more than gateways' clocks may differ.
bool disagrees_with_cycles(const EnergySpan& gap, const AccountingRules& rules);

struct ClockCorrection {
  EnergySpan first;                 // the gap in which the clock went wrong
  std::vector<EnergySpan> between;  // the gaps that it dated at both ends
  UtcTime::duration step{};         // that corrects it
};

// None unless the clock was corrected in `gap`. The `earlier` gaps are newest first, and
// `first_read` is the cycle of the turbine's first reading.
std::optional<ClockCorrection> correction_in(const EnergySpan& gap,
                                             std::span<const EnergySpan> earlier, Cycle first_read,
                                             const AccountingRules& rules);

// Likewise, if the clock was wrong in several ways in turn. This undoes only the last change of its
// error, which leaves one wrong clock fewer. The cycles must give the length of that change's gap.
std::optional<ClockCorrection> partial_correction_in(const EnergySpan& gap,
                                                     std::span<const EnergySpan> earlier,
                                                     Cycle first_read,
                                                     const AccountingRules& rules);

}  // namespace tidal::gateway
