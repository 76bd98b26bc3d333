// The facts that gateways exchange about energy: stretches of time between two meter readings.
//
// One turbine's spans follow each other without overlap, so their energy sums to what the meter
// counted. Another gateway's span can only split a gap at its readings. That says when the gap's
// energy was made, and leaves the sum as it was.
#pragma once

#include <span>
#include <vector>

#include "gateway/energy/accounting.hpp"

namespace tidal::gateway {

struct EnergySpan {
  TurbineId turbine = 0;
  EnergyReading from;  // these two have no operating points
  EnergyReading to;
  std::int64_t energy_j = 0;
  bool is_gap = false;
  bool is_metered = true;  // all of its energy is known

  // Its energy and metered time.
  [[nodiscard]] EnergyTotals totals() const;
};

EnergySpan gap_between(TurbineId turbine, EnergyReading from, EnergyReading to,
                       const AccountingRules& rules);

// Only the gateway that made a gap knew whether a meter that went back in it was an old disk's.
// What that one left out, `piece` leaves out too, where it has the meter go back.
EnergySpan heeding(const EnergySpan& made, EnergySpan piece);

// Gateways' wall clocks differ, and cycles can repeat. So cycles order readings that are close by
// both, and wall clocks order the rest.
bool precedes(const EnergyReading& one, const EnergyReading& other, const AccountingRules& rules);

// What is to replace the gap. Empty if `other` tells nothing of it. If it is known to be of an
// earlier history than the gap's end, their cycles and meters cannot speak against its date.
std::vector<EnergySpan> split(const EnergySpan& gap, const EnergySpan& other,
                              const AccountingRules& rules, bool is_of_earlier_history);

// Whether the cycles began again in `other`, and by both cycles and clocks it follows the gap's
// start.
bool begins_again_in(const EnergySpan& gap, const EnergySpan& other, const AccountingRules& rules);

// Where cycles repeat, they may put a span into a gap that is from another time. This says whether
// the clocks and the meter put it there too, given the `pieces` that `split` has made.
bool is_borne_out(const EnergySpan& gap, const EnergySpan& other,
                  std::span<const EnergySpan> pieces, const Ratings& ratings);

}  // namespace tidal::gateway
