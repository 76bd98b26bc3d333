// On shared cores, trouble must not feed itself.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

Scenario overload() { return load_scenario(TIDAL_SOURCE_DIR "/scenarios/overload.toml"); }

TEST(Overload, TheArrayIsCalmOnTwoThirdsOfItsCoresWithoutThePause) {
  Scenario scenario = overload();
  scenario.events.clear();
  const auto run = play(scenario);
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_NEAR(run.busy_cores / scenario.cores.count, 0.66, 0.05);
  EXPECT_NEAR(run.report.figures.wakes_per_turbine_cycle, 3, 0.02);
}

// One host is dead and another freezes, on cores that are short of time. With some seeds this
// array does not start, which is the open bug SEED-8.
TEST(SharedCores, StopEveryTurbineWithinFiveCyclesOfLosingTwoHosts) {
  const auto run = play(parse_scenario(R"(
      seed = 2
      duration_s = 1.2
      array = { turbines = 200, hosts = 3, turbines_per_station = 25, turbines_per_controller = 1 }
      timing = { horizon_cycles = 3 }
      cores = { count = 3, wake_us = 15 }
      event = [{ at_s = 0.2, do = "kill", target = "host:0" },
               { at_s = 0.6, do = "pause", target = "host:2", for_ms = 120 }])",
                                       "two hosts lost"));
  EXPECT_EQ(run.report.figures.safe_stops, 200);
  EXPECT_LE(run.report.figures.safe_stop_cycles_max, 5);
}

TEST(SharedCores, LoseNoCycleToAHostsReturnIfItsAbsenceCostNone) {
  Scenario scenario =
      load_scenario(TIDAL_SOURCE_DIR "/tests/sim/scenarios/rejoin-on-a-busy-core.toml");
  EXPECT_EQ(play(scenario).report.figures.missed, 0);
  scenario.array.turbines_per_controller = scenario.array.turbines_per_station;
  scenario.cores.replica = 45us;
  const auto run = play(scenario);
  EXPECT_GT(run.busy_cores, 1.8);
  EXPECT_EQ(run.report.figures.missed, 0);
}

TEST(SharedCores, LeaveNoFigureWithoutASampleAtZero) {
  const nlohmann::json report = report_json(
      play(parse_scenario("duration_s = 0.3\narray = { turbines = 1, hosts = 3 }", "idle")).report);
  for (const char* figure :
       {"rejoin_ms_p99", "setpoint_ack_ms_p99", "setpoint_effect_ms_p99", "curtail_effect_ms_max"})
    EXPECT_TRUE(report.at(figure).is_null()) << figure;
  EXPECT_TRUE(report.at("skew_unit_us_p999").is_number());
}

// Scales the costs, so that the calm array needs this share of its cores.
Scenario loaded_to(double share) {
  Scenario scenario = resized(overload(), {.duration_s = 0.5});
  const double factor = share * scenario.cores.count / simulate(scenario).busy_cores;
  scenario = overload();
  for (Duration* cost : {&scenario.cores.wake, &scenario.cores.receive, &scenario.cores.send}) {
    *cost = duration_cast<Duration>(*cost * factor);
  }
  return scenario;
}

TEST(Overload, AtEightyFivePercentAPauseCostsEachTurbineTenCyclesMoreOnAverageAtMost) {
  const auto run = play(loaded_to(0.85));
  EXPECT_TRUE(run.report.kept_running() && run.report.recovered()) << summarize(run);
  EXPECT_LE(run.report.figures.unserved, (5 + 10) * overload().array.turbines);
}

TEST(Overload, ItRecoversFromOnePauseWithNoMoreWakesThanBefore) {
  const Scenario scenario = overload();
  const auto run = play(scenario);
  EXPECT_THAT(missed_expectations(scenario, report_json(run.report)), testing::IsEmpty());
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
  EXPECT_LT(run.busy_cores, 4.5);
}

}  // namespace
}  // namespace tidal::lab::sim
