// Stalls and losses cost only their own cycles: the scenarios that state the targets for that, on a
// twentieth of the array, without deputies and at their longest horizon.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "lab/scenario/scenario.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr std::uint64_t turbines = 20;

Scenario shipped(std::string_view name, int horizon_cycles) {
  Scenario scenario = load_scenario(fmt::format(TIDAL_SOURCE_DIR "/scenarios/{}.toml", name));
  scenario.array.turbines = turbines;
  scenario.array.hosts = 8;
  scenario.operators.count = 2;
  scenario.operators.setpoints_per_s = 10;
  scenario.timing.horizon_cycles = horizon_cycles;
  return scenario;
}

// The file's own limits must hold.
RunReport play_shipped(std::string_view name, int horizon_cycles) {
  const Scenario scenario = shipped(name, horizon_cycles);
  RunReport report = play(scenario).report;
  EXPECT_THAT(missed_expectations(scenario, report_json(report)), testing::IsEmpty()) << name;
  if (horizon_cycles == 0) {
    EXPECT_EQ(report.figures.deputy_commands, 0) << name;
  }
  return report;
}

class AtHorizon : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(RideThrough, AtHorizon, testing::Values(0, 3),
                         testing::PrintToStringParamName());

// Four of each scenario's six outages last 70 ms or more.
TEST_P(AtHorizon, OutagesOfUpTo400MsStopEveryTurbineAndNeedNobody) {
  for (const auto* name : {"all-hosts-paused", "plant-cut-off"}) {
    const RunReport report = play_shipped(name, GetParam());
    EXPECT_GE(report.figures.released_stops, 4 * turbines) << name;
    EXPECT_GE(report.figures.resume_cycles_max, limits::cycles_to_release - 1) << name;
    EXPECT_TRUE(report.recovered()) << name;
  }
}

TEST_P(AtHorizon, OutagesOfTwoSecondsLatchUntilAnOperatorRestarts) {
  const RunReport all = play_shipped("long-outages", GetParam());
  EXPECT_EQ(all.figures.latched_stops, 2 * turbines);
  EXPECT_TRUE(all.recovered());

  const RunReport some = play_shipped("two-hosts-killed", GetParam());
  EXPECT_GT(some.figures.latched_stops, 0);
  EXPECT_TRUE(some.recovered());
}

// After a short kill the unit cold-starts before the stop is too old, and that must latch the stop
// too.
TEST_P(AtHorizon, AKilledUnitLatchesTheStopHoweverSoonItIsBack) {
  for (const int for_ms : {10, 100, 500}) {
    const auto kill =
        fmt::format(R"({{at_s = 0.5, do = "kill", target = "unit:0", for_ms = {}}})", for_ms);
    const auto run = play(kill, {.horizon_cycles = GetParam()});
    EXPECT_EQ(run.report.stopped_turbines.size(), 1) << for_ms;
    EXPECT_EQ(run.report.figures.released_stops, 0) << for_ms;
  }
}

TEST_P(AtHorizon, TwoKilledHostsStopTheTurbineAndGetTheSurvivorsStateWhenTheyAreBack) {
  for (const auto& [for_ms, latched] : {std::pair{10, 0}, {100, 0}, {500, 1}}) {
    const auto kill =
        fmt::format(R"({{at_s = 0.5, do = "kill", target = "hosts-of:0:2", for_ms = {}}})", for_ms);
    const auto run = play(kill, {.horizon_cycles = GetParam()});
    EXPECT_EQ(run.report.stopped_turbines.size(), latched) << for_ms;
    EXPECT_EQ(run.report.figures.released_stops, 1 - latched) << for_ms;
    EXPECT_EQ(cold_starts_of(run.evidence.units.at(0)).size(), 1) << for_ms;
  }
}

TEST_P(AtHorizon, WithRideThroughOffAShortOutageLatchesEveryTurbine) {
  const auto run =
      play(R"({at_s = 0.5, do = "pause", target = "host:all", for_ms = 70})",
           {.turbines = 8, .hosts = 4, .horizon_cycles = GetParam(), .ride_through_ms = 0});
  EXPECT_EQ(run.report.stopped_turbines.size(), 8);
  EXPECT_EQ(run.report.figures.released_stops, 0);
  EXPECT_LE(run.report.figures.safe_stop_cycles_max, 5);
}

// Each stop lasts about 0.39 s and so costs 0.59 s of the budget's 10. A second earns back 0.17 s,
// and 3.6 s earn back all of it.
TEST_P(AtHorizon, StopsLatchOnceTheyHaveSpentTheBudget) {
  constexpr auto script =
      R"({{at_s = 0.5, do = "pause", target = "unit:0", for_ms = 400, every_s = {}, times = 30}})";
  const auto figures_with = [&](double every_s) {
    const Setting setting{
        .duration_s = 30 * every_s + 1, .setpoints_per_s = 0, .horizon_cycles = GetParam()};
    return play(fmt::format(script, every_s), setting).report.figures;
  };
  const RunFigures frequent = figures_with(1);
  EXPECT_NEAR(static_cast<double>(frequent.released_stops), 23, 1);
  EXPECT_EQ(frequent.latched_stops, 1);

  const RunFigures rare = figures_with(3.6);
  EXPECT_EQ(rare.released_stops, 30);
  EXPECT_EQ(rare.latched_stops, 0);
}

// A turbine has everything sent twice once the next frame has shown it a loss. So only its first
// loss can cost it a cycle, if a second comes with it, and that is a matter of the draws.
TEST_P(AtHorizon, OnePercentLossOnEveryLinkStopsNothingAndCostsNoCycleOnceItIsNoticed) {
  const auto run = play(shipped("one-percent-loss", GetParam()));
  std::uint64_t lost_unwarned = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    const auto after_first_loss = std::ranges::find_if(unit.samples, [&](const auto& sample) {
      return sample.at > run.report.run.judged_from && std::ranges::count(sample.voted, false) > 0;
    });
    ASSERT_NE(after_first_loss, unit.samples.end());
    for (const Cycle cycle : {after_first_loss->cycle - 1, after_first_loss->cycle}) {
      const auto serves_it = [&](const CommandRecord& command) {
        return command.cycle == cycle && command.verdict == Verdict::accepted;
      };
      if (std::ranges::none_of(unit.commands, serves_it)) ++lost_unwarned;
    }
  }
  const RunFigures& figures = run.report.figures;
  EXPECT_EQ(figures.safe_stops, 0);
  EXPECT_LE(figures.unserved, GetParam() == 0 ? lost_unwarned : 0);
  EXPECT_TRUE(GetParam() > 0 || figures.deputy_commands == 0);
}

// The open part of journal/bugs/listed-64.md.
TEST(Loss, DISABLED_OfOnePercentKeepsItsScenariosLimitWhateverTheDraws) {
  Scenario scenario = shipped("one-percent-loss", 0);
  for (scenario.seed = 101; scenario.seed <= 124; ++scenario.seed) {
    ASSERT_THAT(missed_expectations(scenario, report_json(play(scenario).report)),
                testing::IsEmpty());
  }
}

TEST(Loss, OfOnePercentCosts15CyclesPerMillionOr900WithAReplicaDead) {
  const std::string loss =
      R"({at_s = 0, do = "degrade", target = ["host:all", "plant"], loss_percent = 1})";
  Setting setting{.turbines = turbines, .hosts = 8, .duration_s = 100, .setpoints_per_s = 0};
  EXPECT_LE(play(loss, setting).report.figures.unserved_per_million, 15);
  setting.duration_s = 50;
  const auto run = play(loss + R"(, {at_s = 0, do = "kill", target = "follower:all"})", setting);
  EXPECT_LE(run.report.figures.unserved_per_million, 900);
  EXPECT_EQ(run.report.figures.safe_stops, 0);
}

TEST_P(AtHorizon, StallsThatOutlastTheHorizonAreRiddenThrough) {
  EXPECT_GT(play_shipped("noisier-hosts", GetParam()).figures.released_stops, 0);
}

TEST_P(AtHorizon, KilledLeadersAndHostsCostNoCycleAndAreSoonBack) {
  for (const auto* name : {"leaders-killed", "host-restart"}) {
    const RunFigures figures = play_shipped(name, GetParam()).figures;
    EXPECT_EQ(figures.unserved, 0) << name;
    EXPECT_GT(figures.rejoins, 0) << name;
    EXPECT_LE(figures.rejoin_ms_p99, 100) << name;
    // An order is taken within 30 ms, and is in force exactly the horizon later.
    EXPECT_LE(figures.setpoint_effect_ms_p99.value() - 10 * GetParam(), 30) << name;
  }
}

TEST_P(AtHorizon, EveryOrderStartsExactlyTheHorizonAfterItsEntry) {
  const auto run = play(R"({at_s = 1, do = "kill", target = "leader:all", for_ms = 200})",
                        {.horizon_cycles = GetParam()});
  const UnitEvidence& unit = run.evidence.units.at(0);
  ASSERT_FALSE(unit.revisions.empty());
  for (const RevisionAssigned& each : unit.revisions) {
    EXPECT_EQ(each.start,
              std::ranges::find(unit.steps, each.step, &Stepped::hash)->cycle + GetParam());
  }
}

TEST(Deputies, ServeEveryCycleThatAShortPauseCostsAUnitWithNoReplicaToSpare) {
  EXPECT_GT(play_shipped("no-replica-to-spare", 0).figures.unserved, 500);
  EXPECT_EQ(play_shipped("no-replica-to-spare", 3).figures.unserved, 0);
}

// Second copies leave little for deputies to do at 5%.
TEST(Deputies, ServeNineTenthsOfTheCyclesThatHeavyLossCosts) {
  const auto unserved_at = [](int horizon_cycles, int loss_percent) {
    const Scenario scenario = scenario_with(
        fmt::format(
            R"({{at_s = 0, do = "degrade", target = ["host:all", "plant"], loss_percent = {}}})",
            loss_percent),
        {.turbines = turbines, .hosts = 8, .duration_s = 20, .horizon_cycles = horizon_cycles});
    return play(scenario).report.figures.unserved;
  };
  EXPECT_LE(unserved_at(0, 5), 20);
  EXPECT_LE(unserved_at(3, 5), 2);
  const std::uint64_t without = unserved_at(0, 15);
  EXPECT_GT(without, 20);
  EXPECT_LE(10 * unserved_at(3, 15), without);
}

TEST(Deputies, ServeNineTenthsOfTheCyclesThatNoisyHostsCost) {
  const std::uint64_t without = play_shipped("noisy-hosts", 0).figures.unserved;
  EXPECT_GT(without, 100);
  EXPECT_LE(10 * play_shipped("noisy-hosts", 3).figures.unserved, without);
}

}  // namespace
}  // namespace tidal::lab::sim
