// A turbine that parks at its cut-out flow loses the best of a storm, and waits long for the flow
// to fall again. The cut-out exists to limit the loads when a gust meets a rotor at full speed and
// power. So this law tracks the strongest gust of the last half minute, derates speed and power in
// proportion to it, and in return cuts out later. It delegates the control loop to
// pitch_and_brake_law, and in an ordinary tide its commands are identical.
#include <algorithm>

#include "core/control/arithmetic.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal {
namespace {

constexpr std::size_t derating_parameter = 7;
constexpr double full_derating_after_mm_s = 400;
constexpr double max_power_derating = 0.3;
constexpr double max_speed_derating = 0.2;
constexpr double later_cut_out_mm_s = 400;

constexpr std::uint32_t interval_us = 1'000'000;

struct Gusts {
  std::array<std::uint16_t, 30> peaks_mm_s;  // of each interval, the newest first
  std::uint32_t into_interval_us;

  void add(std::int32_t flow_mm_s, Duration elapsed) {
    into_interval_us += static_cast<std::uint32_t>(std::clamp<Duration>(elapsed, 0s, 1s) / 1us);
    if (into_interval_us >= interval_us) {
      std::shift_right(peaks_mm_s.begin(), peaks_mm_s.end(), 1);
      peaks_mm_s.front() = 0;
      into_interval_us = 0;
    }
    peaks_mm_s.front() = std::max(peaks_mm_s.front(), static_cast<std::uint16_t>(flow_mm_s));
  }
};

}  // namespace

Actuation storm_control_law(LawMemory& memory, const LawInput& input) {
  auto gusts = load<Gusts, pitch_and_brake_bytes>(memory);
  // The gusts are kept as the reference model would have met them.
  const double scale = flow_scale(input.ratings);
  const double flow_mm_s = input.sensors.flow_mm_s / scale;
  gusts.add(rounded(std::clamp<double>(flow_mm_s, 0, UINT16_MAX)), input.elapsed);
  store<pitch_and_brake_bytes>(memory, gusts);

  const int from_mm_s =
      shipped_parameters[derating_parameter].or_default(input.setpoints.tuning[derating_parameter]);
  const double share = std::clamp(
      (std::ranges::max(gusts.peaks_mm_s) - from_mm_s) / full_derating_after_mm_s, 0.0, 1.0);
  LawInput derated = input;
  Setpoints& limits = derated.setpoints;
  limits.power_limit_w = std::min(
      limits.power_limit_w, rounded(input.ratings.power_w * (1 - share * max_power_derating)));
  limits.speed_limit_urad_s =
      std::min(limits.speed_limit_urad_s,
               rounded(input.ratings.speed_urad_s * (1 - share * max_speed_derating)));
  // pitch_and_brake_law uses the flow only to cut in and out, so understating it delays the
  // cut-out.
  const int half_mm_s = from_mm_s / 2;
  if (flow_mm_s > half_mm_s)
    derated.sensors.flow_mm_s -= rounded(share * later_cut_out_mm_s * scale);
  return pitch_and_brake_law(memory, derated);
}

}  // namespace tidal
