#include "core/sensors/proof_test.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

// Shares of the rated speed.
constexpr double swing_from = 0.1;
constexpr double swing_to = 0.2;
constexpr double fastest = 0.5;

constexpr double finest_pitch_deg = 30;
// While a sensor is unplugged, the blades go only this much finer than the first swing needed.
constexpr double pitch_in_hand_deg = 10;

// One wild value spoils the two swings on either side of it.
constexpr int swings_to_miss = 3;

constexpr Duration longest_step = 30min;

bool is_at_rest(const ProofReadings& seen) {
  const auto is_slow = [](std::optional<double> speed_rad_s) {
    return speed_rad_s && *speed_rad_s < Ratings::braking_speed_rad_s;
  };
  return is_slow(seen.first_rad_s) && is_slow(seen.second_rad_s) &&
         seen.pitch_deg.value_or(0) >= Ratings::feathered_deg - PitchComparison::tolerance_deg;
}

std::string instruction_for(ProofStep step) {
  switch (step) {
    case ProofStep::come_to_rest: return "Waiting for the rotor to be at rest.";
    case ProofStep::turn: return "Turning the rotor slowly. Both speeds must follow it.";
    case ProofStep::unplug_first: return "Unplug rotor_speed at its sensor, and wait.";
    case ProofStep::plug_first: return "Plug rotor_speed in again.";
    case ProofStep::unplug_second: return "Unplug second_speed at its sensor, and wait.";
    case ProofStep::plug_second: return "Plug second_speed in again.";
    case ProofStep::trip_switch: return "Trip overspeed_switch, and do not reset it yet.";
    case ProofStep::await_own_stop: return "Waiting for the device to stop the rotor by itself.";
    case ProofStep::passed: break;
  }
  return "Passed. Reset the switch, and start the turbine with `tidal restart`.";
}

std::string why_the_witness_stood_still(ProofStep step) {
  const bool is_first = step == ProofStep::unplug_first;
  if (!is_first && step != ProofStep::unplug_second) {
    return "the speed did not follow the blades: test in a stronger flow, and check the outputs";
  }
  return fmt::format(
      "{} stopped following the rotor when {} was to be unplugged: give each speed a sensor of its "
      "own, or if the flow has died away, test again",
      is_first ? "second_speed" : "rotor_speed", is_first ? "rotor_speed" : "second_speed");
}

std::string reason_for(const ProofProgress& progress, const SignalSet& signals) {
  switch (progress.failure) {
    case ProofFailure::none:
    case ProofFailure::withheld: break;
    case ProofFailure::unsupervised: return "the command that supervises the test fell silent";
    case ProofFailure::unsaved:
      return "two replicas must save that the test has begun, and did not: see `tidal status` for "
             "a failing disk";
    case ProofFailure::alarm: return describe(progress.alarm, signals);
    case ProofFailure::too_fast:
      return progress.step == ProofStep::await_own_stop
                 ? "the rotor passed half of its rated speed though overspeed_switch had tripped: "
                   "wire the switch so that it overrides every demand"
                 : "the rotor passed half of its rated speed: test in a weaker flow";
    case ProofFailure::witness_stands_still: return why_the_witness_stood_still(progress.step);
    case ProofFailure::took_too_long:
      return fmt::format("this was not seen within {} minutes: {}", longest_step / 1min,
                         instruction_for(progress.step));
    case ProofFailure::switch_does_not_latch:
      return "overspeed_switch closed again before the rotor was at rest: make it latch";
    case ProofFailure::device_does_not_stop:
      return "the device did not feather the blades and stop the rotor when overspeed_switch "
             "tripped: wire the switch so that it overrides every demand";
  }
  return "the turbine is locked, is told to stop, or does not hear its replicas: see `tidal "
         "status`";
}

}  // namespace

std::string describe(const ProofProgress& progress, const SignalSet& signals) {
  return progress.failure == ProofFailure::none ? instruction_for(progress.step)
                                                : "Failed: " + reason_for(progress, signals);
}

ProofTest::ProofTest(const SignalSet& signals)
    : ratings_(signals.ratings), speeds_(signals), finest_deg_(finest_pitch_deg) {}

std::optional<std::uint8_t> ProofTest::unplugged() const {
  if (progress_.is_over()) return std::nullopt;
  switch (progress_.step) {
    case ProofStep::unplug_first:
    case ProofStep::plug_first: return standard_input::rotor_speed;
    case ProofStep::unplug_second:
    case ProofStep::plug_second: return second_speed_channel;
    default: return std::nullopt;
  }
}

void ProofTest::fail(ProofFailure failure) {
  if (!progress_.is_over()) progress_.failure = failure;
}

std::optional<Demand> ProofTest::advance(const ProofReadings& seen, Duration cycle) {
  if (progress_.is_over()) return std::nullopt;
  in_step_for_ += cycle;
  if (progress_.step == ProofStep::trip_switch && seen.has_switch_tripped) go_on();

  if (progress_.step == ProofStep::await_own_stop) {
    await_own_stop(seen);  // the tripped switch is itself an alarm
  } else if (seen.unexcused_alarm) {
    progress_.alarm = *seen.unexcused_alarm;
    fail(ProofFailure::alarm);
  } else if (in_step_for_ > longest_step) {
    fail(ProofFailure::took_too_long);
  } else if (progress_.step == ProofStep::come_to_rest) {
    await_rest(seen);
  } else {
    swing(seen, cycle);
  }
  if (progress_.is_over() || progress_.step == ProofStep::come_to_rest) return std::nullopt;
  return Demand{.pitch_deg = pitch_deg_, .brake = false};
}

void ProofTest::await_rest(const ProofReadings& seen) {
  if (is_at_rest(seen)) go_on();
}

void ProofTest::swing(const ProofReadings& seen, Duration cycle) {
  const bool is_first_out = unplugged() == standard_input::rotor_speed;
  const std::optional<double> witness_rad_s = is_first_out ? seen.second_rad_s : seen.first_rad_s;
  swinging_for_ += cycle;
  if (swinging_for_ > longest_motion()) return fail(ProofFailure::witness_stands_still);
  if (!witness_rad_s) return;

  const double share = *witness_rad_s / ratings_.speed_rad_s();
  if (share > fastest) return fail(ProofFailure::too_fast);
  if (is_rising_ ? share >= swing_to : share <= swing_from) {
    if (!last_end_) finest_deg_ = std::max(finest_deg_, pitch_deg_ - pitch_in_hand_deg);
    is_rising_ = !is_rising_;
    swinging_for_ = 0ns;
    judge_swing({*witness_rad_s, is_first_out ? seen.first_rad_s : seen.second_rad_s});
  }
  pitch_deg_ = approach(pitch_deg_, is_rising_ ? finest_deg_ : Ratings::feathered_deg,
                        ratings_.pitch_rate_deg_s / 2 * in_s(cycle));

  const bool must_miss =
      progress_.step == ProofStep::unplug_first || progress_.step == ProofStep::unplug_second;
  const bool is_done = must_miss ? missed_ >= swings_to_miss : followed_ > 0 && !seen.has_alarm;
  if (is_done && progress_.step != ProofStep::trip_switch) go_on();
}

void ProofTest::judge_swing(const SwingEnd& end) {
  const std::optional<SwingEnd> last = std::exchange(last_end_, end);
  if (!last) return;
  const double moved_rad_s = end.witness_rad_s - last->witness_rad_s;
  const bool has_followed =
      end.other_rad_s && last->other_rad_s &&
      !speeds_.are_apart(end.witness_rad_s, *end.other_rad_s) &&
      std::fabs(*end.other_rad_s - *last->other_rad_s - moved_rad_s) < std::fabs(moved_rad_s) / 2;
  followed_ = has_followed ? followed_ + 1 : 0;
  missed_ = has_followed ? 0 : missed_ + 1;
}

// The test goes on asking for a turning rotor, so that only the device can be what stops it.
void ProofTest::await_own_stop(const ProofReadings& seen) {
  if (!seen.has_switch_tripped) return fail(ProofFailure::switch_does_not_latch);
  const double speed_rad_s = std::max(seen.first_rad_s.value_or(0), seen.second_rad_s.value_or(0));
  if (speed_rad_s > fastest * ratings_.speed_rad_s()) return fail(ProofFailure::too_fast);
  if (is_at_rest(seen)) return go_on();
  if (in_step_for_ > longest_motion()) fail(ProofFailure::device_does_not_stop);
}

void ProofTest::go_on() {
  progress_.step = static_cast<ProofStep>(static_cast<int>(progress_.step) + 1);
  in_step_for_ = 0ns;
  followed_ = missed_ = 0;
  if (progress_.step == ProofStep::await_own_stop) {
    pitch_deg_ = std::min(pitch_deg_, Ratings::feathered_deg - 3 * PitchComparison::tolerance_deg);
  }
}

// The blades' whole travel at the test's rate, and then time for a heavy rotor to answer.
Duration ProofTest::longest_motion() const {
  const double travel_s =
      (Ratings::feathered_deg - finest_pitch_deg) / (ratings_.pitch_rate_deg_s / 2);
  return 1ms * rounded(1e3 * travel_s) + 30s;
}

}  // namespace tidal
