// The export limit in the whole simulated system, while gateways fail and disagree.
#include <gmock/gmock.h>

#include "lab/check/check.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::ElementsAre;

// Four turbines at 1 MW, one of them derated to nothing, so that their shares alone give 0.75 MW.
Run play_limited(std::string_view more_events, double duration_s) {
  return play(fmt::format(R"({{at_s = 0.5, do = "curtail", percent = 0, target = "turbine:3"}},
                             {{at_s = 1, do = "export_limit", mw = 1, ramp_mw_min = 600}}, {})",
                          more_events),
              {.turbines = 4, .hosts = 4, .duration_s = duration_s, .setpoints_per_s = 0});
}

// Each share that the turbine has had, in kW; -1 for none.
std::vector<int> shares_kw(const Run& run, TurbineId turbine) {
  std::vector<int> shares;
  for (const Stepped& step : run.evidence.units[turbine].steps) {
    const int share = step.setpoints.export_share_w.value_or(-1'000) / 1'000;
    if (shares.empty() || shares.back() != share) shares.push_back(share);
  }
  return shares;
}

// The gateways that have granted turbine 0's allowances, in turn.
std::vector<int> granting_gateways(const Run& run) {
  std::vector<int> gateways;
  for (const AllowanceGranted& granted : run.evidence.units[0].allowances) {
    const auto gateway = static_cast<int>(granted.allowance.priority % limits::gateways);
    if (gateways.empty() || gateways.back() != gateway) gateways.push_back(gateway);
  }
  return gateways;
}

// The lowest and the highest that the farm's output was from then on, in MW.
std::pair<double, double> output_from(const Run& run, Duration from) {
  std::map<Cycle, double> totals;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const auto& sample : unit.samples) totals[sample.cycle] += sample.sensors.power_w / 1e6;
  }
  std::vector<double> seen;
  for (Cycle cycle = run.report.figures.first_cycle + from / 10ms;
       cycle < run.report.figures.last_cycle; cycle = cycle + 1) {
    seen.push_back(totals[cycle]);
  }
  return {std::ranges::min(seen), std::ranges::max(seen)};
}

// The farm's mean output in each second from then on. A cold start may change the cycles, so this
// goes by the true time.
std::vector<double> mean_outputs_w(const Run& run, Duration from) {
  std::vector<double> means;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const auto& sample : unit.samples) {
      const Duration since = sample.at - run.report.run.judged_from.value() - from;
      if (since < 0s) continue;
      means.resize(std::max<std::size_t>(means.size(), since / 1s + 1));
      means[since / 1s] += sample.sensors.power_w * in_s(10ms);
    }
  }
  return means;
}

TEST(ExportLimit, IsTakenOverWithoutABumpFromAGatewayThatDiesOrPauses) {
  const auto run = play_limited(R"({at_s = 25, do = "kill", target = "gateway:0", for_ms = 4000},
                                   {at_s = 32, do = "pause", target = "gateway:1", for_ms = 4000})",
                                40);
  EXPECT_THAT(granting_gateways(run), ElementsAre(0, 1, 0));
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248));
  const auto [lowest_mw, highest_mw] = output_from(run, 24s);
  EXPECT_GT(lowest_mw, 0.98);
  EXPECT_LT(highest_mw, 1.005);
  EXPECT_LE(run.report.figures.export_over_percent_max.value_or(100), 0.5);
  EXPECT_LE(run.report.figures.export_under_percent_max.value_or(100), 2);
}

// The standby gateway may still reach the leader, or none may.
TEST(ExportLimit, IsUsedInFullThoughALeaderIsCutFromTheGateways) {
  for (const std::string_view gateways : {"gateway:0", "gateway:all"}) {
    const auto run = play_limited(
        fmt::format(R"({{at_s = 24, do = "cut", target = "leader:0", from = "{}"}})", gateways),
        30);
    const auto is_late = [&](const auto& granted) {
      return granted.at > *run.report.run.judged_from + 29s;
    };
    EXPECT_TRUE(std::ranges::any_of(run.evidence.units[0].allowances, is_late)) << gateways;
    EXPECT_GT(output_from(run, 24s).first, 0.98) << gateways;
  }
}

// No turbine runs after a power cut until a gateway has confirmed its locks. These gateways come
// back only for that, and know of no limit.
TEST(ExportLimit, HoldsWithNoGatewayThroughAPowerCutAndTheReportShowsWhatIsLost) {
  for (const std::string ending :
       {", warning = true}",
        R"(}, {at_s = 6.3, do = "restart_turbine", target = "turbine:all"})"}) {
    const auto run = play_limited(
        R"({at_s = 3, do = "kill", target = "gateway:all", disk = "empty", for_ms = 2000},
      {at_s = 6.5, do = "kill", target = "gateway:all"},
      {at_s = 4, do = "kill", target = ["host:all", "plant"], disk = "unsynced_lost", for_ms = 200)" +
            ending,
        42);
    EXPECT_LT(output_from(run, 0s).second, 0.76) << ending;
    EXPECT_NEAR(run.report.figures.export_under_percent_max.value_or(100), 25.5, 0.5) << ending;
  }
}

TEST(ExportLimit, IsNotLiftedByGatewaysThatHaveLostTheirLedgers) {
  const auto run = play_limited(
      R"({at_s = 3, do = "kill", target = "gateway:all", disk = "empty", for_ms = 100})", 10);
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248));
}

// WEAKER-1. Gateway 0 returns with no ledger, or one that ends at a higher limit or at `off`, and
// cannot learn of the newest order from the other gateway.
TEST(ExportLimit, IsNotRaisedByAGatewayWithALostOrOldLedger) {
  constexpr std::array troubles{
      R"({at_s = 9, do = "kill", target = "gateway:1"})",
      R"({at_s = 9, do = "cut", target = "gateway:1", from = "gateway:0"})",
      R"({at_s = 9, do = "kill", target = "gateway:1"},
         {at_s = 9, do = "cut", target = ["unit:2", "unit:3"], from = "gateway:0"})",
      R"({at_s = 9, do = "kill", target = "gateway:1", for_ms = 5000},
         {at_s = 9, do = "kill", target = ["host:all", "plant"], warning = true, for_ms = 50})",
      R"({at_s = 9, do = "kill", target = "gateway:1", for_ms = 5000},
         {at_s = 9, do = "kill", target = ["host:all", "plant"], disk = "stale", copy = 1, for_ms = 50},
         {at_s = 15, do = "confirm_locks", target = "turbine:all", gateway = 1},
         {at_s = 16, do = "restart_turbine", target = "turbine:all"})"};
  for (const char* earlier : {", mw = 1.6", ""}) {
    for (const char* disk : {R"("empty")", R"("stale", copy = 1)"}) {
      for (const char* trouble : troubles) {
        SCOPED_TRACE(fmt::format("{} {} {}", earlier, disk, trouble));
        const auto run = play(parse_scenario(fmt::format(R"(
          duration_s = 30
          array = {{ turbines = 4, hosts = 3, whole_gateways = true }}
          event = [
            {{at_s = 1, do = "export_limit", ramp_mw_min = 600 {}}},
            {{at_s = 3, do = "copy_disks", target = ["host:all", "plant", "gateway:0"]}},
            {{at_s = 4, do = "export_limit", mw = 0.4, ramp_mw_min = 600}},
            {{at_s = 9, do = "kill", target = "gateway:0", disk = {}, for_ms = 100}}, {}])",
                                                         earlier, disk, trouble),
                                             "test"));
        EXPECT_LT(std::ranges::max(mean_outputs_w(run, 9s)), 402'000);
        EXPECT_GT(mean_outputs_w(run, 28s).at(0), 390'000);
        for (TurbineId turbine = 0; turbine < 4; ++turbine)
          EXPECT_EQ(shares_kw(run, turbine).back(), 99);
      }
    }
  }
}

// The second order goes to gateway 1, and gateway 0 never hears of it.
TEST(ExportLimit, IsNotFoughtOverByGatewaysThatAreCutApart) {
  for (const auto& [order, share_kw] : {std::pair{"mw = 0.4", 99}, {"mw = 1.6", 398}, {"", -1}}) {
    const auto run = play_limited(
        fmt::format(R"({{at_s = 3, do = "cut", target = "gateway:0", from = "gateway:1"}},
                       {{at_s = 4, do = "export_limit", ramp_mw_min = 10 {} {}}},
                       {{at_s = 9, do = "kill", target = "gateway:0", for_ms = 100}})",
                    share_kw < 0 ? "" : ",", order),
        14);
    EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248, share_kw));
    EXPECT_THAT(granting_gateways(run), ElementsAre(0, 1)) << order;
  }
}

TEST(ExportLimit, ReachesATurbineThatMissedTheOrderEvenIfItsGatewayHasDied) {
  const auto run = play_limited(
      R"({at_s = 3, do = "cut", target = "unit:1", from = "gateway:all", for_ms = 5000},
                                   {at_s = 4, do = "export_limit", mw = 1.6},
                                   {at_s = 6, do = "kill", target = "gateway:1"})",
      12);
  EXPECT_THAT(shares_kw(run, 1), ElementsAre(-1, 248, 398));
}

// Orders go to the gateways in turn, so the second goes to one that never heard most of the farm.
TEST(ExportLimit, IsNotAbandonedIfItsGatewayMissedTheOrderBefore) {
  const auto run = play_limited(R"(
      {at_s = 0.2, do = "cut", target = ["unit:1", "unit:2", "unit:3"], from = "gateway:1", for_ms = 9000},
      {at_s = 4, do = "export_limit", mw = 0.4})",
                                14);
  for (TurbineId turbine = 0; turbine < 4; ++turbine) {
    EXPECT_THAT(shares_kw(run, turbine), ElementsAre(-1, 248, 99)) << turbine;
  }
}

TEST(ExportLimit, IsLiftedAtATurbineThatRestartedGatewaysHadNeverHeard) {
  const auto run = play_limited(R"(
      {at_s = 3, do = "cut", target = "unit:1", from = "gateway:all", for_ms = 8000},
      {at_s = 4, do = "kill", target = "gateway:all", for_ms = 100},
      {at_s = 6, do = "export_limit"})",
                                15);
  EXPECT_THAT(shares_kw(run, 1), ElementsAre(-1, 248, -1));
}

// Gateway 1 hangs with the second order, and never learns of the third from the other's ledger.
TEST(ExportLimit, IsNotOverwrittenByAReplacedOrder) {
  const auto run = play_limited(R"(
      {at_s = 3, do = "cut", target = "gateway:0", from = "gateway:1"},
      {at_s = 4, do = "export_limit", mw = 1.8},
      {at_s = 4.01, do = "pause", target = "gateway:1", for_ms = 1500},
      {at_s = 4.5, do = "export_limit", mw = 0.4})",
                                12);
  for (TurbineId turbine = 0; turbine < 4; ++turbine) {
    EXPECT_THAT(shares_kw(run, turbine), ElementsAre(-1, 248, 99)) << turbine;
  }
}

TEST(ExportLimit, IsNotTakenUpAnOlderRampToTheSameLimit) {
  const auto run = play(R"({at_s = 20, do = "export_limit", mw = 0.5, ramp_mw_min = 0.1},
                           {at_s = 22, do = "cut", target = "gateway:0", from = "gateway:1"},
                           {at_s = 23, do = "export_limit", mw = 0.5, ramp_mw_min = 600},
                           {at_s = 30, do = "kill", target = "gateway:1"})",
                        {.turbines = 4, .hosts = 4, .duration_s = 38, .setpoints_per_s = 0});
  EXPECT_LT(output_from(run, 29s).second, 0.505);
}

// From 0.4 MW at 10 kW/s, whichever gateway acts.
TEST(ExportLimit, RampsOnThroughRestartsOfGatewaysAndOfSomeUnits) {
  const auto run = play(R"({at_s = 1, do = "export_limit", mw = 0.4, ramp_mw_min = 600},
      {at_s = 20, do = "export_limit", mw = 1.6, ramp_mw_min = 0.6},
      {at_s = 23, do = "kill", target = "gateway:1", for_ms = 2000},
      {at_s = 26, do = "kill", target = ["unit:0", "unit:1", "unit:2"], for_ms = 100},
      {at_s = 27, do = "kill", target = "gateway:all", for_ms = 3000})",
                        {.turbines = 4, .hosts = 4, .duration_s = 40, .setpoints_per_s = 0});
  EXPECT_NEAR(run.evidence.units[3].allowances.back().allowance.ramp_left_kw, 1'000, 15);
  EXPECT_LT(output_from(run, 0s).second, 0.62);
}

TEST(ExportLimit, PlaysNoRampAgainThatTheLossOfEveryGatewayHasEnded) {
  const auto run = play(R"({at_s = 1, do = "export_limit", mw = 0.4, ramp_mw_min = 600},
      {at_s = 5, do = "export_limit", mw = 1.2, ramp_mw_min = 0.06},
      {at_s = 7, do = "kill", target = "gateway:all", for_ms = 18000},
      {at_s = 20, do = "cut", target = "unit:3", from = "gateway:all"})",
                        {.turbines = 4, .hosts = 4, .duration_s = 34, .setpoints_per_s = 0});
  EXPECT_EQ(run.evidence.units[0].allowances.back().allowance.ramp_left_kw, 0);
  EXPECT_GT(output_from(run, 26s).first, 0.9);  // the unheard one is counted at its rated power
}

TEST(ExportLimit, IsPassedOnByAGatewayThatLacksTheOrderIfItIsLower) {
  const auto run = play_limited(R"(
      {at_s = 3, do = "cut", target = ["gateway:0", "unit:2", "unit:3"], from = "gateway:1"},
      {at_s = 4, do = "export_limit", mw = 0.4})",
                                9);
  EXPECT_THAT(shares_kw(run, 3), ElementsAre(-1, 248, 99));
}

// Gateway 0 acts, and cannot see that the other has raised the shares of three turbines in eight.
TEST(ExportLimit, HoldsWhenTheActingGatewayIsCutFromSomeUnits) {
  for (const char* then : {"", R"(, {at_s = 21, do = "kill", target = "gateway:1"})"}) {
    const auto run = play(fmt::format(R"(
        {{at_s = 1, do = "export_limit", mw = 0.4, ramp_mw_min = 600}},
        {{at_s = 18, do = "cut", target = ["unit:5", "unit:6", "unit:7"], from = "gateway:0"}},
        {{at_s = 20, do = "export_limit", mw = 2}} {})",
                                      then),
                          {.turbines = 8, .hosts = 4, .duration_s = 34, .setpoints_per_s = 0});
    const auto [lowest_mw, highest_mw] = output_from(run, 30s);
    EXPECT_GT(lowest_mw, 1.96) << then;
    EXPECT_LT(highest_mw, 2.01) << then;
  }
}

// Each gateway measures all but one turbine, and hears no unit decide that the other does.
TEST(ExportLimit, HoldsWhenTheNetworkSplitsInTwo) {
  const auto run = play(R"(
      {at_s = 0.5, do = "curtail", percent = 0, target = ["turbine:1", "turbine:2", "turbine:3", "turbine:5"]},
      {at_s = 1, do = "export_limit", mw = 0.6, ramp_mw_min = 600},
      {at_s = 20, do = "cut", target = ["gateway:0", "host:0", "host:2", "host:3", "host:5"], from = ["gateway:1", "host:1", "host:4", "host:6", "host:7"]})",
                        {.turbines = 8, .hosts = 8, .duration_s = 70, .setpoints_per_s = 0});
  const auto [lowest_mw, highest_mw] = output_from(run, 25s);
  EXPECT_LT(highest_mw, 0.603);
  EXPECT_GT(lowest_mw, 0.58);
}

TEST(ExportLimit, IsTakenOverByAGatewayThatHearsMoreOfTheFarm) {
  const auto run =
      play_limited(R"({at_s = 3, do = "cut", target = "unit:3", from = "gateway:0"})", 12);
  EXPECT_THAT(granting_gateways(run), ElementsAre(0, 1));
}

TEST(ExportLimit, HoldsWhenTheGatewayThatTakesOverHasNotHeardTheTurbineThatGivesMost) {
  const auto run = play(R"(
      {at_s = 0.5, do = "curtail", percent = 0, for_ms = 32000, target = ["turbine:0", "turbine:1", "turbine:2"]},
      {at_s = 1, do = "export_limit", mw = 0.45, ramp_mw_min = 600},
      {at_s = 10, do = "cut", target = "unit:3", from = "gateway:1"},
      {at_s = 34, do = "kill", target = "gateway:0"})",
                        {.turbines = 4, .hosts = 4, .duration_s = 50, .setpoints_per_s = 0});
  EXPECT_LE(run.report.figures.export_over_percent_max.value_or(100), 0.5);
  EXPECT_GT(output_from(run, 48s).first, 0.44);
}

TEST(ExportLimit, HoldsWhenDeratesAreLiftedAsTheLastGatewayFails) {
  const auto run = play(R"(
      {at_s = 0.5, do = "curtail", percent = 0, for_ms = 32000, target = ["turbine:0", "turbine:1", "turbine:2"]},
      {at_s = 1, do = "export_limit", mw = 0.45, ramp_mw_min = 600},
      {at_s = 32.55, do = "kill", target = "gateway:all"})",
                        {.turbines = 4, .hosts = 4, .duration_s = 52, .setpoints_per_s = 0});
  EXPECT_LE(run.report.figures.export_over_percent_max.value_or(100), 0.5);
  EXPECT_GT(output_from(run, 50s).first, 0.44);
}

TEST(ExportLimit, HoldsThroughAnUpgradeAndCanBeChangedBeforeAndAfterIt) {
  Scenario scenario = scenario_with(R"(
      {at_s = 1, do = "export_limit", mw = 0.4, ramp_mw_min = 600},
      {at_s = 3, do = "export_limit", mw = 1},
      {at_s = 5, do = "install", target = ["host:all", "gateway:all"]},
      {at_s = 5, do = "kill", target = "gateway:all", for_ms = 200},
      {at_s = 6, do = "kill", target = "host:0", for_ms = 200},
      {at_s = 8, do = "kill", target = "host:1", for_ms = 200},
      {at_s = 10, do = "kill", target = "host:2", for_ms = 200},
      {at_s = 12, do = "raise_format"},
      {at_s = 24, do = "export_limit", mw = 0.8})",
                                    {.turbines = 4, .duration_s = 27, .setpoints_per_s = 0});
  const auto run = play(scenario);
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 99, 248, 199));
  EXPECT_LT(output_from(run, 0s).second, 1.02);
  EXPECT_NE(run.evidence.units[0].allowances.front().allowance.order, ExportOrder{});
  EXPECT_NE(run.evidence.units[0].allowances.back().allowance.order, ExportOrder{});
}

TEST(ExportLimit, FailsTheCheckIfItWasExceeded) {
  const auto run =
      play_limited(R"({at_s = 2, do = "curtail", percent = 0, target = "turbine:2"})", 34);
  RunInfo info = run.report.run;
  info.export_periods.front().limit_w = 980'000;
  const RunReport report = check(info, run.evidence);
  EXPECT_FALSE(report.passed());
  ASSERT_EQ(report.violations.size(), 1);
  EXPECT_THAT(report.violations[0].what, testing::HasSubstr("over its export limit"));
}

TEST(ExportLimit, IsSharedAnewWhenTheFarmGrows) {
  const auto run = play_limited(R"({at_s = 3, do = "grow", new_turbines = 1})", 12);
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248, 199));
  EXPECT_THAT(shares_kw(run, 4), ElementsAre(-1, 199));
  EXPECT_FALSE(run.evidence.units[4].steps.front().setpoints.run);
  EXPECT_TRUE(run.evidence.units[4].steps.back().setpoints.run);
}

// A gateway that has just started waits before it writes shares, but not before it confirms locks.
TEST(ExportLimit, HoldsWhenTheLastGatewayFailsWhileTheFarmGrows) {
  const auto run = play_limited(R"({at_s = 3, do = "grow", new_turbines = 2},
      {at_s = 3.1, do = "kill", target = "gateway:all", for_ms = 100},
      {at_s = 4.4, do = "kill", target = "gateway:all"})",
                                22);
  EXPECT_LT(output_from(run, 20s).second, 1.0);
}

// Such a gateway cannot know how far the other shares must be lowered.
TEST(ExportLimit, KeepsNewTurbinesStoppedWhileNoGatewayHasTheOrder) {
  const auto run = play_limited(R"(
      {at_s = 3, do = "kill", target = "gateway:all", disk = "empty", for_ms = 100},
      {at_s = 5, do = "grow", new_turbines = 2},
      {at_s = 24, do = "export_limit", mw = 1.2, ramp_mw_min = 600})",
                                44);
  EXPECT_THAT(shares_kw(run, 5), ElementsAre(-1, 199));
  EXPECT_LT(output_from(run, 0s).second, 1.25);
  EXPECT_GT(run.evidence.units[5].samples.back().sensors.power_w, 100'000);
}

}  // namespace
}  // namespace tidal::lab::sim
