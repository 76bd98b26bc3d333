// A pitch reading and its drive may have different zeros. Laws keep their demand within a degree of
// the reading, so with a larger difference the blades could turn only one way. This learns the
// difference, and adds it to what the drive is told.
//
// A drive may lag, stick or stop short, but it moves only towards a demand, and never past either
// end. Only a reading that belies this changes the trim, so it stays zero if the zeros agree.
// A wrong trim is as bad as a wrong zero. So it is learnt only in a start, which takes the blades
// both ways, and not from a reading that has just leapt.
#pragma once

#include <bitset>
#include <optional>

#include "core/sensors/recent_range.hpp"
#include "core/sensors/sensor_monitor.hpp"

namespace tidal {

class PitchTrim {
 public:
  explicit PitchTrim(const SignalSet& signals);

  // The reading is absent while it is bad.
  void observe(std::optional<double> reading_deg);
  // Call one of these in each cycle. A demand to feather fully is left as it is.
  [[nodiscard]] OutputCounts apply(OutputCounts outputs, const SignalSet& signals, Duration cycle);
  void skip() { led_for_ = 0ns; }

 private:
  std::bitset<max_output_signals> is_pitch_;
  Duration lag_;               // from a demand to the last of its effect on the reading
  double largest_change_deg_;  // that blades can make between two readings
  Duration led_for_{};
  Duration distrusted_for_{};
  RecentRange written_deg_;
  std::optional<double> last_deg_;
  double trim_deg_ = 0;
};

}  // namespace tidal
