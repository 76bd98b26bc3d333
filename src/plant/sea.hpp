// A model of the flow at one rotor: a tide of 12.42 hours, turbulence, and a storm's surge and
// swell.
#pragma once

#include <cstdint>

#include "core/base/ids.hpp"
#include "core/base/random.hpp"

namespace tidal {

// Where in the tide a run begins.
enum class SeaProfile : std::uint8_t {
  flood,  // at its peak of 2.3 m/s, a little above rated flow
  slack,  // at its turn, too slow to cut in for the first 26 minutes
  storm,  // at its peak, with a surge that brings it close to cut-out
  last = storm,
};

struct SeaState {
  SeaProfile profile = SeaProfile::flood;
  double turbulence = 0.1;  // the flow's standard deviation over its mean
  std::uint64_t seed = 0;   // one for the array; each turbine derives its own eddies from it
  double chop = 0;  // the height of short waves that meet all turbines at once, over the mean flow
};

class Sea {
 public:
  Sea(const SeaState& state, TurbineId turbine);

  // `step_s` must be a small fraction of a second.
  void advance(double step_s);

  // Averaged over the rotor, which faces ebb and flood alike. Never negative.
  [[nodiscard]] double flow_m_s() const;

 private:
  // A sine wave without libm: a point on the unit circle, rotated a little at each step.
  struct Wave {
    double period_s = 0;
    double sine = 0;
    double cosine = 1;

    void advance(double step_s);
  };

  SeaState state_;
  Random random_;
  Wave tide_;
  Wave swell_;
  Wave chop_;
  double until_next_eddy_s_ = 0;
  // White noise through two first-order lags. The last has a standard deviation of one.
  double eddy_ = 0;
  double gust_ = 0;
  double gust_at_rotor_ = 0;
};

}  // namespace tidal
