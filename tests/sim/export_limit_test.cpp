// The export limit in the whole simulated system, while gateways fail and disagree.
#include <gmock/gmock.h>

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
    const int share = step.setpoints.export_share_w.value.value_or(-1'000) / 1'000;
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

// No turbine runs after a power cut until a gateway has confirmed its locks. These gateways come
// back only for that, and know of no limit.
TEST(ExportLimit, HoldsWithNoGatewayThroughAPowerCutAndTheReportShowsWhatIsLost) {
  const auto run = play_limited(
      R"({at_s = 3, do = "kill", target = "gateway:all", disk = "empty", for_ms = 2000},
      {at_s = 6.5, do = "kill", target = "gateway:all"},
      {at_s = 4, do = "kill", target = ["host:all", "plant"], disk = "unsynced_lost", for_ms = 200})",
      42);
  EXPECT_LT(output_from(run, 0s).second, 0.76);
  EXPECT_NEAR(run.report.figures.export_under_percent_max.value_or(100), 25.5, 0.5);
}

TEST(ExportLimit, IsNotLiftedByGatewaysThatHaveLostTheirLedgers) {
  const auto run = play_limited(
      R"({at_s = 3, do = "kill", target = "gateway:all", disk = "empty", for_ms = 100})", 10);
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248));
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

TEST(ExportLimit, IsSharedAnewWhenTheFarmGrows) {
  const auto run = play_limited(R"({at_s = 3, do = "grow", new_turbines = 1})", 12);
  EXPECT_THAT(shares_kw(run, 0), ElementsAre(-1, 248, 199));
  EXPECT_THAT(shares_kw(run, 4), ElementsAre(-1, 199));
}

}  // namespace
}  // namespace tidal::lab::sim
