#include "plant/sea.hpp"

#include <algorithm>
#include <numbers>

namespace tidal {
namespace {

constexpr double tide_period_s = 12.42 * 3'600;
constexpr double tide_peak_m_s = 2.3;
constexpr double surge_m_s = 0.5;
constexpr double swell_period_s = 11;
constexpr double swell_m_s = 0.25;
constexpr double chop_period_s = 6;

// Eddies come at a fixed rate, so that the sea does not depend on the length of a cycle.
constexpr double eddy_period_s = 0.1;
constexpr double gust_lifetime_s = 10;
constexpr double rotor_averaging_s = 2;
// After the two lags, uniform noise of amplitude a has a variance of
//   (a * a / 3) * eddy_period / (2 * (gust_lifetime + rotor_averaging))
// and this amplitude makes that variance one.
constexpr double eddy_amplitude = 26.83;
constexpr double strongest_gust = 3;

}  // namespace

// Semi-implicit Euler: the cosine is computed from the new sine, so the amplitude does not drift.
void Sea::Wave::advance(double step_s) {
  const double angle = 2 * std::numbers::pi * step_s / period_s;
  sine += angle * cosine;
  cosine -= angle * sine;
}

Sea::Sea(const SeaState& state, TurbineId turbine)
    : state_(state),
      random_(Random{state.seed}.stream(turbine)),
      tide_(state.profile == SeaProfile::slack ? Wave{tide_period_s} : Wave{tide_period_s, 1, 0}),
      swell_{swell_period_s},
      chop_{chop_period_s} {}

void Sea::advance(double step_s) {
  tide_.advance(step_s);
  swell_.advance(step_s);
  chop_.advance(step_s);
  until_next_eddy_s_ -= step_s;
  if (until_next_eddy_s_ < 0) {
    until_next_eddy_s_ += eddy_period_s;
    eddy_ = random_.between(-eddy_amplitude, eddy_amplitude);
  }
  gust_ += (eddy_ - gust_) * (step_s / gust_lifetime_s);
  gust_at_rotor_ += (gust_ - gust_at_rotor_) * (step_s / rotor_averaging_s);
}

double Sea::flow_m_s() const {
  const bool storm = state_.profile == SeaProfile::storm;
  const double mean_m_s =
      tide_peak_m_s * std::max(tide_.sine, -tide_.sine) + (storm ? surge_m_s : 0);
  const double gust = std::clamp(gust_at_rotor_, -strongest_gust, strongest_gust);
  const double waves_m_s = storm ? swell_m_s * swell_.sine : 0;
  return std::max(mean_m_s * (1 + state_.turbulence * gust + state_.chop * chop_.sine) + waves_m_s,
                  0.0);
}

}  // namespace tidal
