// What lies between a turbine's device and its node. It judges the device's values and makes them
// into a sample's, and makes the actuator's demand into a value for each output. A simulated
// turbine has one, just as a real one does.
#pragma once

#include "core/base/ids.hpp"
#include "core/control/signals.hpp"
#include "core/sensors/sensor_monitor.hpp"

namespace tidal {

// What the pitch drive, the generator and the brake must do. The default is parked.
struct Demand {
  double pitch_deg = Ratings::feathered_deg;
  double torque_nm = 0;
  bool brake = true;
  FurtherOutputs further{};  // none is given in a stop
};

// Whether samples carry every input with its quality and age, or only the Sensors.
enum class SampleDetail : std::uint8_t { sensors_only, measurements };

// What a proof test goes by. A reading is absent unless its quality is good.
struct ProofReadings {
  std::optional<double> first_rad_s;
  std::optional<double> second_rad_s;
  std::optional<double> pitch_deg;
  bool has_switch_tripped = false;
  bool has_alarm = false;
  std::optional<SensorAlarm> unexcused_alarm;
};

class Instruments {
 public:
  explicit Instruments(SignalSet signals, SampleDetail detail = SampleDetail::measurements);

  // One cycle has passed, and `demand` is in force from now on. A further output that it does not
  // give has its safe value, or else zero. But a blade then follows the collective pitch, so that a
  // stop feathers it.
  const OutputCounts& advance(Duration cycle, const Demand& demand);

  Sensors read(const DeviceValues& device);

  void recall(StopReason reason) { monitor_.recall(reason); }
  void recall_stuck(const StuckValues& values) { monitor_.recall_stuck(values); }
  [[nodiscard]] StuckValues stuck_values() const { return monitor_.stuck_values(); }

  // An untested turbine has an alarm that stands, and comes before any other.
  void set_tested(bool is_tested) { is_tested_ = is_tested; }
  // The last proof test that the turbine's disk knows was begun.
  void set_last_test(TestNumber number) { last_test_ = number; }
  [[nodiscard]] TestNumber last_test() const { return last_test_; }
  void set_turned_for_test(bool is_turned) { is_turned_for_test_ = is_turned; }
  [[nodiscard]] bool is_turned_for_test() const { return is_turned_for_test_; }
  void excuse(std::optional<std::uint8_t> channel) { monitor_.excuse(channel); }

  // These five are as of the last `read`.
  [[nodiscard]] std::uint32_t faults() const { return faults_; }  // a bit for each
  [[nodiscard]] const ProofReadings& proof_readings() const { return proof_readings_; }
  [[nodiscard]] const std::optional<SensorAlarm>& alarm() const { return alarm_; }
  [[nodiscard]] StopReason warning() const { return warning_; }
  [[nodiscard]] const PackedMeasurements& measurements() const { return measurements_; }

  [[nodiscard]] const SignalSet& signals() const { return monitor_.signals(); }
  [[nodiscard]] std::size_t measurements_per_sample() const {
    return detail_ == SampleDetail::measurements ? signals().inputs.size() : 0;
  }

 private:
  SensorMonitor monitor_;
  SampleDetail detail_;
  std::bitset<max_output_signals> is_blade_;
  Duration since_read_{};
  std::optional<std::int32_t> good_flow_mm_s_;
  std::optional<SensorAlarm> alarm_;
  StopReason warning_;
  bool is_tested_ = true;
  bool is_turned_for_test_ = false;
  TestNumber last_test_;
  ProofReadings proof_readings_;
  std::uint32_t faults_ = 0;
  OutputCounts outputs_{};
  PackedMeasurements measurements_;
};

}  // namespace tidal
