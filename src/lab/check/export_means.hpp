// How closely the farm kept to its export limits, by the power in the turbines' own samples.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "lab/check/evidence.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

// The steady power of the simulated rotor in this flow, under these setpoints but no export limit.
double offered_power_w(const Ratings& ratings, const Setpoints& setpoints, double flow_m_s);

// The worst 10 s means, from 30 s after each limit's ramp. Each is none if there was no such mean.
struct ExportErrors {
  std::optional<double> over_percent;
  // Only of those in which the flow offered a tenth more throughout, to the turbines that were
  // generating and had had time to run up. It is the shortfall from the limit, or from what the
  // turbines' ramps could reach after their own power limits were raised, if that is less.
  std::optional<double> under_percent;
};

// The farm's power over time.
class FarmOutput {
 public:
  FarmOutput() = default;
  // One turbine's part of it.
  FarmOutput(const UnitEvidence& evidence, const Ratings& ratings);

  // Add every cycle of a turbine, and then merge the turbines. One that is not generating is
  // offered nothing.
  void add(TrueTime at, double power_w, double offered_w, const Setpoints& setpoints);
  void merge(const FarmOutput& turbine);

  [[nodiscard]] ExportErrors errors(std::span<const ExportPeriod> periods, TrueTime end,
                                    const Ratings& ratings) const;

 private:
  struct PowerBin {
    double power_w = 0;
    double offered_w = 0;
    double reachable_w = 0;
    int samples = 0;  // these three are sums of so many; zero once merged, as sums of means
  };

  Ratings ratings_;
  std::map<std::int64_t, PowerBin> bins_;
  TrueTime last_idle_ = TrueTime::min();
  std::optional<TrueTime> last_added_;
  double ceiling_w_ = 0;  // follows the turbine's own power limit, and rises at its ramp
};

}  // namespace tidal::lab
