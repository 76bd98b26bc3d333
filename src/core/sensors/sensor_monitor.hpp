// Tells a broken sensor from ordinary data. In each cycle it gives every input a quality, and says
// whether a sensor has been bad for so long that the turbine must stop.
//
// One bad value must not stop a turbine, so each rule fills a leaky bucket, which good values drain
// at a third of the rate. An alarm stands from when its bucket is full until it is empty. The
// monitor latches nothing: keeping a turbine stopped is the actuator's job.
//
// A stop ends most of the evidence against a sensor, and that is no recovery. One that is stuck
// stays bad until its value moves or is that of a parked turbine.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "core/sensors/comparisons.hpp"
#include "core/sensors/signal_set.hpp"

namespace tidal {

// The last that a device said about one channel.
struct ChannelValue {
  std::optional<double> value;  // in the signal's unit; NaN if the device says that it is bad
  Duration age{};
};

struct DeviceValues {
  std::array<ChannelValue, max_channels> channels{};
  bool write_failed = false;  // the last attempt to write the outputs
  Duration paused{};          // how long this program stood still since the last sample
  // What the last read and the last write took. See loop_contract.hpp.
  Duration read_took{};
  Duration write_took{};
  bool does_read_hang = false;  // in a driver that Tidal cannot make give up
};

struct SensorAlarm {
  SensorRule rule = SensorRule::stale;
  std::uint8_t channel = 0;
  std::int32_t counts = 0;        // the value that broke the rule, or a slow loop's milliseconds
  std::int32_t other_counts = 0;  // the value that it disagrees with, or its threshold
  StopClass stop_class = StopClass::trip;

  [[nodiscard]] StopReason reason() const { return {rule, channel}; }
  friend bool operator==(const SensorAlarm&, const SensorAlarm&) = default;
};

// One sentence, which names the sensor and the rule.
std::string describe(const SensorAlarm& alarm, const SignalSet& signals);

// For each input that is stuck, the counts at which it stands.
using StuckValues = std::array<std::optional<std::int32_t>, max_input_signals>;

struct SignalSample {
  InputMeasurements inputs{};
  Measurement second_speed;
  bool are_speeds_apart = false;
  bool has_switch_tripped = false;
  std::bitset<max_turbine_faults> faults;      // those that the turbine reports
  std::optional<SensorAlarm> alarm;            // the strictest; of those, a fault comes first
  std::optional<SensorAlarm> warning;          // the first of the class `warn`, which is no alarm
  std::optional<SensorAlarm> unexcused_alarm;  // the first that an unplugged speed does not explain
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

  // For a proof test: this speed has been unplugged on purpose, or none has.
  void excuse(std::optional<std::uint8_t> channel) { excused_ = channel; }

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
    Duration last_good_age{};
    Duration last_age{};                  // of the value in the last sample
    Duration arrival_age{};               // how old a good value is when it is first seen
    std::optional<Duration> jump_within;  // the time that the present jump had

    std::array<LeakyBucket, max_thresholds> beyond{};

    LeakyBucket unmoved;
    std::optional<std::int32_t> unmoved_at;
    Duration unmoved_for{};
    bool has_moved = false;
    bool was_stuck = false;    // before the program began
    std::int32_t at_rest = 0;  // the last value that it went to under the brake
    std::array<std::optional<std::int32_t>, max_cross_checks> others_then{};
    double generated_then_w = 0;  // by torque and speed
  };

  void raise(SignalSample& sample, const std::optional<SensorAlarm>& alarm) const;
  std::optional<SensorAlarm> read_faults(SignalSample& sample, const DeviceValues& device,
                                         Duration elapsed);
  void check_thresholds(SignalSample& sample, std::size_t input, Duration elapsed);
  Measurement measure(std::size_t index, const ChannelValue& channel, Duration elapsed);
  void find_stuck_inputs(SignalSample& sample, const OutputCounts& demands, Duration elapsed);
  std::optional<SensorAlarm> compare_speeds(SignalSample& sample, Duration elapsed);
  std::optional<SensorAlarm> compare_pitch(const Measurement& pitch, const OutputCounts& demands,
                                           Duration elapsed);
  std::optional<SensorAlarm> compare_power(const InputMeasurements& all,
                                           const OutputCounts& demands, Duration elapsed);
  std::optional<SensorAlarm> time_loop(const DeviceValues& device, Duration elapsed);
  [[nodiscard]] bool may_be_parked_value(std::size_t input, const InputMeasurements& all) const;
  [[nodiscard]] bool is_unproven(std::size_t input, const InputMeasurements& all,
                                 const OutputCounts& demands) const;
  [[nodiscard]] bool belies_parking(std::size_t input, const InputMeasurements& all) const;
  bool is_stuck(std::size_t input, const InputMeasurements& all, const OutputCounts& demands,
                Duration elapsed);
  bool should_move(std::size_t input, const InputMeasurements& all, const OutputCounts& demands);
  std::optional<SensorAlarm> debounce(std::size_t channel, const Measurement& measurement,
                                      const DeviceValues& device, Duration elapsed);

  SignalSet signals_;
  std::vector<ChannelHistory> histories_;
  std::optional<std::uint8_t> excused_;
  bool began_stopped_ = false;
  StuckValues recalled_;   // until the input has given a good value
  Duration parked_for_{};  // with the brake demanded and the blades idle
  LeakyBucket unwritten_;

  SpeedComparison speeds_{signals_};
  PitchComparison pitch_{signals_};
  PowerComparison power_{signals_.ratings};
  LeakyBucket speeds_apart_;
  LeakyBucket pitch_astray_;
  LeakyBucket power_off_;
  bool was_pitch_in_reach_ = false;
  Duration slow_for_{};
  Duration slow_loop_{};  // the last that was too slow
};

}  // namespace tidal
