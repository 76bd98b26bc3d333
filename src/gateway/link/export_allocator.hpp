// Divides the farm's export target among its turbines, a few times a second, from their measured
// power alone.
//
// A turbine can add power faster than another sheds it, and the gateway may fail at any moment. So
// power is never promised twice: counting each turbine at its allowance or its output, whichever is
// more, the farm stays within 2% of its aim. Room that a turbine leaves goes at once to those that
// are held at their allowances. Making those equal is in no hurry, so it moves a little at a time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "gateway/link/array_view.hpp"
#include "gateway/link/export_headroom.hpp"

namespace tidal::gateway {

// The farm aims at this part of its limit. The 10 s mean may be 0.5% over the limit or 2% under it.
inline constexpr double export_aim = 0.995;

// The shipped laws approach a new cap at this rate, or faster.
double power_ramp_w_s(const Setpoints& setpoints, const Ratings& ratings);

// How long the slowest of them may take to come down from rated power.
Duration longest_shedding(std::span<const TurbineView> turbines);

class ExportAllocator {
 public:
  // Returns an allowance for each turbine, which is meaningless for one that is not metered.
  // `silent_w` is the most that those may be producing.
  std::vector<std::int32_t> allocate(std::span<const TurbineView> turbines, double silent_w,
                                     double target_w, LocalTime now);

 private:
  struct LastRound {
    double power_w = 0;
    double allowance_w = 0;
    int rounds_over = 0;  // in a row, in which it stayed above its allowance
    double loss_w = 0;
  };

  std::vector<std::optional<LastRound>> last_rounds_;  // by turbine
  // The integral term, for turbines that run steadily above or below their allowances.
  double trim_w_ = 0;
  ExportHeadroom headroom_;
};

}  // namespace tidal::gateway
