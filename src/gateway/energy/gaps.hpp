// The energy of the time that no gateway observed.
//
// Gaps are never stored or sent. Each gateway derives them from what its spans cover, so gateways
// that have the same spans have the same gaps, and a span that arrives late needs no undoing.
//
// Within a run, a gap's energy is the difference of the readings around it. Between runs the meter
// may have gone back, and whole runs may have gone unseen. So only what is certain is counted, and
// the time is marked as unmetered. That is what the later run has made since its start, and any
// rise of the meter up to that start, above all that it can have been seen to show before.
#pragma once

#include "gateway/energy/spans.hpp"

namespace tidal::gateway {

// Spans of one run that follow each other without a gap, or a step of the clock.
struct Cover {
  MeterRun run;
  MeterReading from;
  MeterReading to;
};

// A gateway knew of the earlier run while it was reading the later. That proves their order, which
// neither dates nor cycles can.
struct Succession {
  TurbineId turbine = 0;
  std::int64_t earlier = 0;
  std::int64_t later = 0;
};

struct EnergyGap {
  UtcTime from;
  UtcTime to;
  std::int64_t energy_j = 0;
  bool is_metered = false;  // all of its energy is known

  [[nodiscard]] EnergyTotals totals() const;
};

// How much more time passed from one to the other by their dates than by their cycles.
UtcTime::duration clock_gain(const Cover& earlier, const Cover& later);

// By no more than gateways' clocks may differ, and the array's clock may drift.
bool dates_agree(const Cover& earlier, const Cover& later);

// `covers` are all of one turbine's, in order of rank, run and cycle. Its `successions` are in
// order of their earlier runs.
std::vector<EnergyGap> gaps_between(std::span<const Cover> covers,
                                    std::span<const Succession> successions,
                                    const Ratings& ratings);

}  // namespace tidal::gateway
