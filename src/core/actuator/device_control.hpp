// All that a real turbine's side decides between its node and its device: what the device's values
// are worth, and whether the device gets the actuator's demand. It has no clock or thread, so tests
// run it against a model in virtual time. turbine/run/device_turbine.hpp is its shell.
//
// The turbine's disk says whether its last proof test passed, but that disk may be an old one. So
// each test has a higher number than the last, which the samples show, and the test waits until the
// unit has that number on two disks. A pass counts only while the unit knows of no later test.
#pragma once

#include "core/actuator/handover.hpp"
#include "core/sensors/proof_test.hpp"

namespace tidal {

class DeviceControl {
 public:
  // `stopped_for` is the reason in the saved latch, and `stuck` is what was stuck then.
  explicit DeviceControl(const SignalSet& signals, StopReason stopped_for = {},
                         const StuckValues& stuck = {})
      : instruments_(signals) {
    instruments_.recall(stopped_for);
    instruments_.recall_stuck(stuck);
  }

  // Call this once in each wake, after `on_long_pause` if the last demand has expired meanwhile.
  void observe(DeviceValues values);
  void on_long_pause(Duration length);

  // One cycle has passed. Returns what to write, or nothing if the device must stop by itself.
  std::optional<OutputCounts> advance(Duration cycle, const Demand& demand);

  // An untested turbine cannot run, and only such a one may be tested. While a test turns the
  // rotor, the device gets the test's demands in place of the actuator's.
  void set_tested(bool has_passed, TestNumber number = {});
  void permit_test(const TestPermit& permit);
  void begin_test();
  void fail_test(ProofFailure failure) {
    if (test_) test_->fail(failure);
  }
  [[nodiscard]] const std::optional<ProofTest>& test() const { return test_; }  // the latest
  [[nodiscard]] const TestPermit& permit() const { return permit_; }

  [[nodiscard]] const Sensors& sensors() const { return sensors_; }
  [[nodiscard]] double speed_rad_s() const { return handover_.speed_rad_s(); }
  [[nodiscard]] const Instruments& instruments() const { return instruments_; }

  // The meter sums the power that the device reports, while that is good and not negative.
  [[nodiscard]] std::uint64_t energy_j() const { return static_cast<std::uint64_t>(energy_j_); }
  void set_energy_j(std::uint64_t energy_j) { energy_j_ = static_cast<double>(energy_j); }

 private:
  void judge_record();
  std::optional<Demand> advance_test(Duration cycle);

  Instruments instruments_;
  Handover handover_;
  bool has_passed_ = true;
  TestPermit permit_;
  std::optional<ProofTest> test_;
  std::optional<Duration> test_unsaved_for_;
  Sensors sensors_;
  bool is_running_ = false;         // the device was last told to release its brake
  std::optional<Duration> paused_;  // the time beyond one cycle since the last wake
  double power_w_ = 0;
  double energy_j_ = 0;
};

}  // namespace tidal
