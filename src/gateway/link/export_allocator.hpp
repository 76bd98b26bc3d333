// Divides the farm's export target among its turbines, a few times a second, from their measured
// power alone.
//
// It uses water-filling (max-min fairness): every turbine may produce up to one common level, and
// the level is chosen so that the expected total meets the target. A turbine that is held at its
// allowance is expected to follow the level. Any other has no more to give, and is expected to keep
// to its trend. So what stopped, derated or becalmed turbines leave goes to the rest.
//
// No allowance is more than one step above what is expected of its turbine. That bounds how far the
// farm can overshoot between two rounds, when a lull ends or many turbines start together.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

// The farm aims at this part of its limit. The 10 s mean may be 0.5% over the limit or 2% under it.
inline constexpr double export_aim = 0.995;

// How long the slowest of them may take to come down from rated power.
Duration longest_shedding(std::span<const TurbineView> turbines, const Ratings& ratings);

class ExportAllocator {
 public:
  // Returns an allowance for each turbine, which is meaningless for one that is not measured.
  // `silent_w` is the most that those may be producing.
  std::vector<std::int32_t> allocate(std::span<const TurbineView> turbines, double silent_w,
                                     double target_w, const Ratings& ratings);

 private:
  struct LastRound {
    double power_w = 0;
    int rounds_over = 0;  // in a row, in which it was well above its allowance
  };

  std::vector<std::optional<LastRound>> last_rounds_;  // by turbine
  // The integral term, for turbines that run steadily above or below their allowances.
  double trim_w_ = 0;
};

}  // namespace tidal::gateway
