// Turns this gateway's readings of one turbine into spans.
//
// A span ends with its period, at a gap, and when the turbine begins to do something else. A
// turbine that runs steadily so needs one span in ten minutes.
#pragma once

#include "gateway/energy/spans.hpp"

namespace tidal::gateway {

class SpanMaker {
 public:
  SpanMaker(TurbineId turbine, const AccountingRules& rules) : turbine_(turbine), rules_(rules) {}

  // The spans that these readings began or extended, oldest first. Each is given whole, so the
  // first may be a longer version of the one that was given last. Their runs have no rank yet.
  std::vector<EnergySpan> take(std::span<const EnergyReading> readings);

  void follow(const AccountingRules& rules) { rules_ = rules; }
  [[nodiscard]] const std::optional<EnergyReading>& last_reading() const { return last_; }

 private:
  void begin_at(const EnergyReading& reading, std::vector<EnergySpan>& made);
  bool follow_clock_step(const EnergyReading& reading, std::vector<EnergySpan>& made);
  void observe(const EnergyReading& reading, std::vector<EnergySpan>& made);
  void extend(const EnergySpan& step, std::vector<EnergySpan>& made);
  [[nodiscard]] bool ends_before(const EnergySpan& step) const;

  TurbineId turbine_;
  AccountingRules rules_;
  std::optional<EnergyReading> last_;
  EnergySpan open_;          // that the next reading may extend
  int ended_in_period_ = 0;  // spans before that one
};

}  // namespace tidal::gateway
