// Every bug that a campaign found keeps its seeds here. journal/simulator.md tells their stories.
//
// A seed replays a bug only while the draws and the protocol's timing stay as they were. So a bug
// of the system itself is also kept as a script, which aims at it whatever else changes.
#include "lab/sim/campaign.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

void expect_to_pass(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    const Run run = run_seed(seed);
    EXPECT_TRUE(run.passed()) << replay_command(seed) << '\n' << summarize(run);
  }
}

TEST(Regression, ACurtailmentReachesAUnitWhoseCycleIsFarFromTheArrays) {
  expect_to_pass({181, 186, 279});
  const auto run =
      play(R"({at_s = 0.5, do = "clock", target = ["unit:0", "turbine:0"], step_us = 1500000},
                           {at_s = 2.5, do = "curtail", target = "turbine:all", percent = 40})",
           {.turbines = 3, .setpoints_per_s = 0});
  const auto& units = run.evidence.units;
  ASSERT_GT(units[0].samples.back().cycle - units[1].samples.back().cycle, 100);
  EXPECT_EQ(run.report.figures.setpoints_saved, 3);
}

TEST(Regression, ACurtailmentDoesNotWaitForAUnitWhoseCycleIsBehind) {
  expect_to_pass({439318855822223});
  for (const int lag_ms : {50, 150, 250, 350, 450, 1500}) {
    const auto run =
        play(fmt::format(
                 R"({{at_s = 0.5, do = "clock", target = ["unit:0", "turbine:0"], step_us = {}}},
        {{at_s = 2.5, do = "curtail", target = "turbine:all", percent = 40}})",
                 -1000 * lag_ms),
             {.turbines = 3, .setpoints_per_s = 0});
    EXPECT_EQ(run.report.figures.setpoints_saved, 3) << lag_ms;
    EXPECT_LT(run.report.figures.curtail_effect_ms_max, 250) << lag_ms;
  }
}

TEST(Regression, AWildOscillatorIsNotTrustedJustBecauseItHasStepped) {
  expect_to_pass({5023, 5075, 5517});
  play(R"({at_s = 0.5, do = "clock", target = "leader:0", drift_ppm = -50000})");
}

TEST(Regression, AClockAtTheEdgeOfTheBoundDoesNotSilenceAGoodOne) {
  expect_to_pass({378, 10836, 23204});
}

TEST(Regression, ATurbineDoesNotStepAwayFromItsOneGoodReplica) {
  expect_to_pass({3324721166823265});
  Scenario scenario = scenario_with(R"({at_s = 0.1, do = "kill", target = "follower:0"},
      {at_s = 0.6, do = "clock", target = "follower:0", step_us = -240})",
                                    {.duration_s = 1, .setpoints_per_s = 0});
  scenario.clocks.pattern = DriftPattern::uniform;
  scenario.network = {.delay = 96us, .jitter = 79us};
  for (scenario.seed = 0; scenario.seed < 400; ++scenario.seed) {
    scenario.events.back().at += 25us;
    play(scenario);
  }
}

TEST(Regression, TheArrayStaysTogetherWithAThirdOfItsReplicasDead) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "leader:all"})",
                        {.turbines = 40, .hosts = 10, .duration_s = 6, .setpoints_per_s = 0});
  EXPECT_LT(run.report.figures.skew_array_us_p999, 500);
}

TEST(Regression, TheLeadStaysPutAtATurbineThatStoppedJustAfterAReserve) {
  const auto run = play(
      R"({at_s = 0.5, do = "cut", target = "leader:0", from = "plant", for_ms = 25, one_way = true},
      {at_s = 0.52, do = "pause", target = "unit:0", for_ms = 100})");
  ASSERT_EQ(run.report.figures.safe_stops, 1);
  ASSERT_GT(run.report.figures.reserve_commands, 0);
  EXPECT_LT(count(run, EventKind::leading), 6);
}

TEST(Regression, AHealedOscillatorDoesNotOvershoot) { expect_to_pass({23238}); }

TEST(Regression, ARestartedPlantUsesNoCycleTwice) {
  expect_to_pass({3421759335315429, 3421759335323292, 3421759335362713, 3421759335402677});
}

TEST(Regression, ATurbineDoesNotStepBackAnHourAndWait) { expect_to_pass({309625}); }

TEST(Regression, ANewcomerCutOffFromTheLeaderIsAdmitted) { expect_to_pass({3421759335352008}); }

TEST(Regression, ThreeGoodClocksOnASlowNetworkStaySure) {
  expect_to_pass({3421759335362227, 3421759335367168, 3421759335405044});
}

TEST(Regression, AClockIsNotSureOnTheWordOfUnsureReplicasAlone) {
  expect_to_pass({1696208653389420, 1696208653448570});
}

TEST(Regression, OnlyALeaderLearnsFromAVote) {
  expect_to_pass({1696208653390805, 1696208653409886});
}

TEST(Regression, AClockThatJumpsToBeforeTheFirstCycleComesBack) {
  expect_to_pass({3324721166819180});
  const auto run = play(R"({at_s = 0.5, do = "clock", target = "leader:0", step_us = -10000000})");
  EXPECT_TRUE(run.report.recovered());
}

TEST(Regression, ASimulatedTimerIsNotMovedByAClockStepDuringItsTurn) {
  expect_to_pass({1571, 1990, 5654, 6147, 6791});
}

TEST(Regression, AWaitingPauseCountsWhileItKeepsAHaltedReplicaDown) {
  expect_to_pass({3421759335312591, 3421759335316137, 3421759335361759, 3421759335407548});
  expect_to_pass({3204513426048064});
  const auto run = play(R"({at_s = 0.5, do = "pause", target = "host:1", for_ms = 100},
      {at_s = 0.55, do = "pause", target = "host:1", for_ms = 200, before_send = true},
      {at_s = 0.7, do = "pause", target = "host:1", for_ms = 2700, before_send = true},
      {at_s = 3.2, do = "pause", target = "host:2", for_ms = 100},
      {at_s = 3.6, do = "restart_turbine", target = "turbine:0"})",
                        {.duration_s = 4});
  EXPECT_EQ(run.report.figures.safe_stops, 1);
}

TEST(Regression, AUnitThatLostItsDisksRefusesNoKeyThatItMayHaveTaken) {
  expect_to_pass({2338808915340345, 2256835998672154});
}

// The leader fails in the first cycle after the silence, before the newcomer has had a vote.
TEST(Regression, AReplicaRestartedUnderASilentTurbineServesFromItsFirstCommand) {
  expect_to_pass({3497134637720090});
  constexpr auto script = R"({{at_s = 0.5, do = "pause", target = "plant", for_ms = 3000}},
      {{at_s = 0.6, do = "kill", target = "host:{}", for_ms = 100}},
      {{at_s = 1, do = "pause", target = "host:{}", before_send = true, for_ms = 2800}})";
  for (const int killed : {0, 1, 2}) {
    for (const int paused : {(killed + 1) % 3, (killed + 2) % 3}) {
      const auto run = play(fmt::format(script, killed, paused), {.duration_s = 4.6});
      EXPECT_EQ(run.report.figures.safe_stops, 0) << killed << ' ' << paused;
    }
  }
}

TEST(Regression, TheCheckerRaisesNoFalseAlarm) {
  expect_to_pass({5014, 5045});  // a pause that waits for a command may never begin
  expect_to_pass({5122, 5336});  // two disks destroyed at once
  expect_to_pass({796});         // three clocks that jump together, and so agree
  expect_to_pass({5220});        // a request dropped by forming again, and then retried
  expect_to_pass({5182, 5896});  // cycles skipped by a turbine's clock
  expect_to_pass({6924, 12247, 21928, 21986});           // a command misdated by a turbine's clock
  expect_to_pass({3421759335345079, 3421759335360665});  // and so dated before its own cycle
  expect_to_pass({2256835998691943});  // a sponsor whose only part was to propose a value again
  expect_to_pass({3421759335362637});  // a vote heard a cycle late, on taking over
}

}  // namespace
}  // namespace tidal::lab::sim
