// Faults of a turbine's sensors, as the checker judges them.
#include <gmock/gmock.h>

#include "lab/check/check.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// DRAWS-3. The fault ends at 8 s, and the operator's restarts begin new stops for over 3 s more.
class AStuckSpeed : public testing::Test {
 protected:
  [[nodiscard]] bool is_after(TrueTime at, Duration start) const {
    return at > run.report.run.judged_from.value() + start;
  }
  void expect_a_false_trip() const {
    EXPECT_THAT(summarize(check(run.report.run, run.evidence)),
                testing::HasSubstr("tripped, with no cause"));
  }

  sim::Run run = play(parse_scenario(R"(
      name = "test"
      seed = 1
      duration_s = 13
      array = { turbines = 1, hosts = 3 }
      sea = { profile = "storm", turbulence = 0.1 }
      operators = { count = 1, setpoints_per_s = 0, auto_restarts = 100, auto_restart_after_ms = 100 }
      event = [{ at_s = 5.6, do = "sensor", target = "turbine:0", fault = "stuck", for_ms = 2400 }])",
                                     "test"));
  UnitEvidence& unit = run.evidence.units.at(0);
};

TEST_F(AStuckSpeed, ThatComesRightKeepsItsTurbineStoppedUntilTheRotorIsBraked) {
  const auto is_stopped_late = [&](const Recorded<SampleRecord>& sample) {
    return sample.stop_cause == StopCause::bad_sensor && is_after(sample.at, 11s);
  };
  EXPECT_GT(count(run, &UnitEvidence::samples, is_stopped_late), 0);
  EXPECT_EQ(unit.samples.back().stop_cause, StopCause::none);
}

TEST_F(AStuckSpeed, ExcusesNoLateStopForAStaleOne) {
  for (LatchChanged& change : unit.latches) {
    if (change.latch.is_set()) change.latch.reason.rule = SensorRule::stale;
  }
  expect_a_false_trip();
}

TEST_F(AStuckSpeed, ExcusesNoStopThreeSecondsAfterTheRotorIsSlow) {
  for (Recorded<SampleRecord>& sample : unit.samples) {
    if (is_after(sample.at, 8s)) sample.sensors.rotor_speed_urad_s = 0;
  }
  expect_a_false_trip();
}

}  // namespace
}  // namespace tidal::lab::sim
