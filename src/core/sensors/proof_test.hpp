// The proof test shows that a real turbine's two speeds come from two sensors, and that its
// overspeed switch stops the rotor without Tidal. Comparing the speeds is worth nothing otherwise:
// two copies of one failed sensor agree, and the law then runs the rotor away.
//
// The test swings the unloaded rotor between a tenth and a fifth of its rated speed, while a person
// unplugs each sensor in turn. The other sensor is the *witness*. It must go on showing the rotor
// both rise and fall, which no copy, filtered copy or last good value of a dead sensor does. The
// unplugged one must not, whether it reads zero, an error, or the last value that it had.
//
// The blades stay so coarse that no flow below the cut-out can drive the rotor to its rated speed,
// even if both sensors are dead.
#pragma once

#include <optional>

#include "core/sensors/instruments.hpp"

namespace tidal {

enum class ProofStep : std::uint8_t {
  come_to_rest,
  turn,
  unplug_first,
  plug_first,
  unplug_second,
  plug_second,
  trip_switch,
  await_own_stop,
  passed,
};

enum class ProofFailure : std::uint8_t {
  none,
  withheld,      // by a lock, an order to stop, or the silence of the replicas
  unsupervised,  // the person's command has ended or hangs
  unsaved,       // the replicas have not saved that it has begun
  alarm,         // of a signal that was not unplugged
  too_fast,
  witness_stands_still,
  took_too_long,
  switch_does_not_latch,
  device_does_not_stop,
};

struct ProofProgress {
  ProofStep step = ProofStep::come_to_rest;
  ProofFailure failure = ProofFailure::none;
  SensorAlarm alarm{};  // if that was the failure

  [[nodiscard]] bool is_over() const {
    return step == ProofStep::passed || failure != ProofFailure::none;
  }
  friend bool operator==(const ProofProgress&, const ProofProgress&) = default;
};

// One line for the person: what to do now, or how the test has ended.
std::string describe(const ProofProgress& progress, const SignalSet& signals);

class ProofTest {
 public:
  explicit ProofTest(const SignalSet& signals);

  // Call this once for each cycle that passes. Returns what the device must do, or nothing if the
  // test does not need the rotor to turn.
  std::optional<Demand> advance(const ProofReadings& seen, Duration cycle);
  void fail(ProofFailure failure);

  [[nodiscard]] const ProofProgress& progress() const { return progress_; }
  // The speed that may be bad just now, as a StopReason names its channel.
  [[nodiscard]] std::optional<std::uint8_t> unplugged() const;

 private:
  // What the two speeds read when the rotor last reached either end of its swing.
  struct SwingEnd {
    double witness_rad_s = 0;
    std::optional<double> other_rad_s;
  };

  void await_rest(const ProofReadings& seen);
  void swing(const ProofReadings& seen, Duration cycle);
  void judge_swing(const SwingEnd& end);
  void await_own_stop(const ProofReadings& seen);
  void go_on();
  [[nodiscard]] Duration longest_motion() const;

  Ratings ratings_;
  SpeedComparison speeds_;
  ProofProgress progress_;
  Duration in_step_for_{};

  double pitch_deg_ = Ratings::feathered_deg;
  double finest_deg_;
  bool is_rising_ = true;
  Duration swinging_for_{};
  std::optional<SwingEnd> last_end_;
  // The latest swings of this step, in a row, that the other speed has followed or has missed.
  int followed_ = 0;
  int missed_ = 0;
};

}  // namespace tidal
