// When, within a period, its times and losses came about.
//
// If one gateway has observed a whole period, the others take its row. But if each has missed a
// part, their rows alone do not say how much of one lies in the other's gaps. So a gateway keeps
// its stretches for as long as its row is not whole.
#pragma once

#include <span>

#include "gateway/energy/spans.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

// Observed time in which a turbine did much the same. It lies within one period.
struct EnergyStretch {
  TurbineId turbine = 0;
  UtcTime began;
  Cycle from;
  Cycle to;
  EnergyTotals totals;  // only times and losses

  // Whether the time up to the next reading, which is of this category, needs another.
  [[nodiscard]] bool ends_before(TimeCategory next) const;
  void extend(Cycle end, EnergyTotals more);
};

// Their times and losses during a part of a span. They and the span are one gateway's, whose clock
// tells apart cycles that repeat.
EnergyTotals times_within(const EnergySpan& part, const EnergySpan& span,
                          std::span<const EnergyStretch> stretches);

void save_stretch(Database& database, UtcTime period, const EnergyStretch& stretch);
std::vector<EnergyStretch> stretches_of(Database& database, UtcTime period);

}  // namespace tidal::gateway
