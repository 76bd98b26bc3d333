// Faults of a turbine's sensors, as the checker judges them.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// DRAWS-3. The operator's restarts begin new stops for over 3 s after the fault.
TEST(AStuckSpeed, ThatComesRightKeepsItsTurbineStoppedUntilTheRotorIsBraked) {
  const sim::Run run = play(parse_scenario(R"(
      name = "test"
      seed = 1
      duration_s = 13
      array = { turbines = 1, hosts = 3 }
      sea = { profile = "storm", turbulence = 0.1 }
      operators = { count = 1, setpoints_per_s = 0, auto_restarts = 100, auto_restart_after_ms = 100 }
      event = [{ at_s = 5.6, do = "sensor", target = "turbine:0", fault = "stuck", for_ms = 2400 }])",
                                           "test"));
  const auto is_stopped_late = [&](const Recorded<SampleRecord>& sample) {
    return sample.stop_cause == StopCause::bad_sensor &&
           sample.at > *run.report.run.judged_from + 11s;
  };
  EXPECT_GT(count(run, &UnitEvidence::samples, is_stopped_late), 0);
  EXPECT_EQ(run.evidence.units.front().samples.back().stop_cause, StopCause::none);
}

}  // namespace
}  // namespace tidal::lab::sim
