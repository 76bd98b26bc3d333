// Tells a broken sensor from ordinary data. In each cycle it gives every input a quality, and says
// whether a sensor has been bad for so long that the turbine must stop.
//
// One bad value must not stop a turbine, so each rule fills a leaky bucket, which good values drain
// at a third of the rate. An alarm stands from when its bucket is full until it is empty. The
// monitor latches nothing: keeping a turbine stopped is the actuator's job.
//
// A stop ends most of the evidence against a sensor, and that is no recovery. One that is stuck, or
// a speed that jumped, stays bad until its value moves or is that of a parked turbine.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "core/sensors/signal_set.hpp"
#include "core/sensors/speed_evidence.hpp"

namespace tidal {

// The last that a device said about one channel.
struct ChannelValue {
  std::optional<double> value;  // in the signal's unit; NaN if the device says that it is bad
  Duration age{};
};

struct DeviceValues {
  std::array<ChannelValue, max_input_signals + max_turbine_faults> channels{};
  bool write_failed = false;  // the last attempt to write the outputs
  Duration paused{};          // how long this program stood still since the last sample
};

struct SensorAlarm {
  SensorRule rule = SensorRule::stale;
  std::uint8_t channel = 0;
  std::int32_t counts = 0;          // the value that broke the rule
  bool is_below_generator = false;  // which a wrong power or torque would explain as well

  [[nodiscard]] StopReason reason() const { return {rule, channel}; }
  friend bool operator==(const SensorAlarm&, const SensorAlarm&) = default;
};

// One sentence, which names the sensor and the rule.
std::string describe(const SensorAlarm& alarm, const SignalSet& signals);

// For each input that is stuck, the counts at which it stands.
using StuckValues = std::array<std::optional<std::int32_t>, max_input_signals>;

struct SignalSample {
  InputMeasurements inputs{};
  std::bitset<max_turbine_faults> faults;  // those that the turbine reports
  std::optional<SensorAlarm> alarm;        // a fault of the turbine's comes before any other
};

class SensorMonitor {
 public:
  explicit SensorMonitor(SignalSet signals);

  [[nodiscard]] const SignalSet& signals() const { return signals_; }

  // `demands` are the outputs in force, and `elapsed` is the time since the last call. This never
  // allocates.
  SignalSample examine(const DeviceValues& device, const OutputCounts& demands, Duration elapsed);

  // The turbine was stopped for this reason when the program last ran.
  void recall(StopReason reason);
  // These were stuck too. Each stays so if it still has that value.
  void recall_stuck(const StuckValues& values) { recalled_ = values; }
  [[nodiscard]] StuckValues stuck_values() const;

  [[nodiscard]] const std::optional<Restraint>& restraint() const { return speed_.restraint(); }
  [[nodiscard]] double carried_rad_s() const { return speed_.carried_rad_s(); }

 private:
  class LeakyBucket {
   public:
    // Returns whether the alarm stands.
    bool add(bool is_bad, Duration elapsed, Duration capacity);
    void fill(Duration capacity);
    [[nodiscard]] bool is_raised() const { return is_raised_; }

   private:
    Duration level_{};
    bool is_raised_ = false;
  };

  struct ChannelHistory {
    LeakyBucket bad;
    SensorAlarm latest_breach;
    Duration paused{};  // since the value was last fresh

    std::optional<double> last_good;
    std::optional<double> good_before;  // the last that differed from it
    Duration last_good_age{};
    Duration last_age{};                  // of the value in the last sample
    Duration arrival_age{};               // how old a good value is when it is first seen
    std::optional<Duration> jump_within;  // the time that the present jump had

    LeakyBucket unmoved;
    std::optional<std::int32_t> unmoved_at;
    Duration unmoved_for{};
    bool has_moved = false;
    bool was_stuck = false;    // before the program began
    std::int32_t at_rest = 0;  // the last value that it went to under the brake
    std::array<std::optional<std::int32_t>, max_cross_checks> others_then{};
    double generated_then_w = 0;  // by torque and speed
  };

  Measurement measure(std::size_t input, const ChannelValue& channel, Duration elapsed);
  [[nodiscard]] MeasurementQuality speed_quality(const InputMeasurements& all) const;
  [[nodiscard]] bool may_be_parked_value(std::size_t input, const InputMeasurements& all) const;
  [[nodiscard]] bool is_unproven(std::size_t input, const InputMeasurements& all,
                                 const OutputCounts& demands) const;
  [[nodiscard]] bool belies_parking(std::size_t input, const InputMeasurements& all) const;
  void time_pitch_lead(const InputMeasurements& all, const OutputCounts& demands, Duration elapsed);
  bool is_stuck(std::size_t input, const InputMeasurements& all, const OutputCounts& demands,
                Duration elapsed);
  bool should_move(std::size_t input, const InputMeasurements& all, const OutputCounts& demands);
  std::optional<SensorAlarm> debounce(std::size_t channel, const Measurement& measurement,
                                      const DeviceValues& device, Duration elapsed);

  SignalSet signals_;
  std::vector<ChannelHistory> histories_;
  SpeedEvidence speed_{signals_};
  bool began_stopped_ = false;
  StuckValues recalled_;   // until the input has given a good value
  Duration parked_for_{};  // with the brake demanded and the blades idle
  Duration pitch_led_for_{};
  LeakyBucket unwritten_;
};

}  // namespace tidal
