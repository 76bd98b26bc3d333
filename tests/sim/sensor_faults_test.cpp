// Faults of a turbine's sensors, as the checker judges them.
#include <gmock/gmock.h>

#include "lab/check/check.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// The fault ends at 8 s, and the operator's restarts begin new stops for as long as it lasts.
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

TEST_F(AStuckSpeed, StopsItsTurbineOnlyUntilItComesRight) {
  const auto is_stopped_after = [&](Duration start) {
    return count(run, &UnitEvidence::samples, [&](const Recorded<SampleRecord>& sample) {
             return sample.stop_cause == StopCause::bad_sensor && is_after(sample.at, start);
           }) > 0;
  };
  EXPECT_TRUE(is_stopped_after(7'900ms));
  EXPECT_FALSE(is_stopped_after(9s));
}

TEST_F(AStuckSpeed, ExcusesNoStopThreeSecondsAfterItsEnd) {
  for (Recorded<Fault>& fault : unit.faults) {
    fault.at = fault.at - 3'500ms;
    fault.until = fault.until.value() - 3'500ms;
  }
  expect_a_false_trip();
}

// DRAWS-4. The checker, which `play` runs, would report a second trip.
TEST(ASpeedThatReadTooHigh, IsNotBlamedForAWildValueJustAfterItCameRight) {
  const sim::Run run = play(parse_scenario(R"(
      name = "test"
      seed = 1
      duration_s = 13
      array = { turbines = 1, hosts = 3 }
      sea = { profile = "storm", turbulence = 0.1 }
      operators = { count = 3, setpoints_per_s = 0, auto_restarts = 100, auto_restart_after_ms = 100 }
      event = [
        { at_s = 5.2765, do = "sensor", target = "turbine:all", fault = "too_fast", for_ms = 200 },
        { at_s = 5.4825, do = "sensor", target = "turbine:all", fault = "out_of_range", for_ms = 10 },
      ])",
                                           "test"));
  EXPECT_EQ(count(run, StopCause::bad_sensor), 0);
}

}  // namespace
}  // namespace tidal::lab::sim
