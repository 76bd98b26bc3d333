// How closely clocks keep together, where that once went wrong.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// Some replicas lose all their distant peers. On a quiet network no noise hides what follows.
TEST(Skew, AReplicaThatReadsNoDistantClockDoesNotTakeItsUnitAway) {
  Scenario scenario =
      scenario_with(R"({at_s = 0.5, do = "kill", target = "leader:all"})",
                    {.turbines = 60, .hosts = 10, .duration_s = 8, .setpoints_per_s = 0});
  scenario.network = {.delay = 15us, .jitter = 5us};
  scenario.seed = 7;  // has such replicas
  EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 500);
}

TEST(Skew, AReadingThatIsKeptForLongOnAJitteryNetworkDoesNotSwingTheClock) {
  Scenario scenario =
      scenario_with(R"({at_s = 1, do = "kill", target = "host:0"},
                       {at_s = 1, do = "degrade", target = "host:1", jitter_ms = 0.1})",
                    {.turbines = 8, .hosts = 4, .duration_s = 20, .setpoints_per_s = 0});
  scenario.timing.clock_bound = 2ms;
  scenario.timing.network_delay = 600us;
  scenario.network = {.delay = 500us, .jitter = 600us};
  EXPECT_LT(play(scenario).report.figures.skew_unit_us_p999, 350);
}

}  // namespace
}  // namespace tidal::lab::sim
