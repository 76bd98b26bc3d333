#include "core/actuator/pitch_trim.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidal {
namespace {

constexpr Duration drive_lag = 1s;
constexpr Duration learning_time = 30s;
constexpr double coarsest_step_deg = 1;
constexpr double ignored_deg = 0.5;  // for noise, coarse steps and a drive's overshoot
constexpr double largest_deg = 5;    // a reading that is further off fails at one of the ends

}  // namespace

PitchTrim::PitchTrim(const SignalSet& signals)
    : lag_(drive_lag + 2 * signals.inputs.at(standard_input::pitch).update),
      largest_change_deg_(coarsest_step_deg + signals.ratings.pitch_rate_deg_s *
                                                  in_s(lag_ - drive_lag + least_patience)) {
  for (std::size_t index = 0; const OutputSignal& output : signals.outputs) {
    is_pitch_.set(index, index == standard_output::pitch_demand || is_blade_demand(output.name));
    ++index;
  }
}

void PitchTrim::observe(std::optional<double> reading_deg) {
  const std::optional<double> last_deg = std::exchange(last_deg_, reading_deg);
  if (!reading_deg || !last_deg) return;
  if (std::fabs(*reading_deg - *last_deg) > largest_change_deg_) distrusted_for_ = lag_;
  if (distrusted_for_ > 0ns || led_for_ > learning_time) return;
  const bool is_led = led_for_ >= lag_;
  const bool has_fallen = *reading_deg < std::max(*last_deg, 0.0);
  const bool has_risen = *reading_deg > std::min(*last_deg, Ratings::feathered_deg);
  const double least_deg = is_led && has_fallen ? written_deg_.least() : 0;
  const double most_deg = is_led && has_risen ? written_deg_.most() : Ratings::feathered_deg;
  trim_deg_ = std::clamp(trim_deg_, least_deg - *reading_deg - ignored_deg,
                         most_deg - *reading_deg + ignored_deg);
  trim_deg_ = std::clamp(trim_deg_, -largest_deg, largest_deg);
}

OutputCounts PitchTrim::apply(OutputCounts outputs, const SignalSet& signals, Duration cycle) {
  const auto pitch_deg = [&] { return outputs[standard_output::pitch_demand] / 1e3; };
  const bool is_feathering = pitch_deg() >= Ratings::feathered_deg;
  for (std::size_t index = 0; index < signals.outputs.size(); ++index) {
    if (!is_pitch_[index] || is_feathering || trim_deg_ == 0) continue;
    const OutputSignal& output = signals.outputs[index];
    outputs[index] = output.to_counts(
        std::clamp(output.from_counts(outputs[index]) + trim_deg_, output.min, output.max));
  }
  led_for_ = is_feathering ? 0ns : led_for_ + cycle;
  distrusted_for_ = std::max(distrusted_for_ - cycle, 0ns);
  written_deg_.add(pitch_deg(), cycle, lag_);
  return outputs;
}

}  // namespace tidal
