// A station of 50 turbines on links that can fill. Trouble must not make the traffic that makes
// more trouble.
#include <gtest/gtest.h>

#include "core/schedule/link_rates.hpp"
#include "core/schedule/plan.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

Scenario station_with(std::string_view events, double duration_s, std::optional<double> mbit_s,
                      TurbineId group_size = 50) {
  Scenario scenario =
      scenario_with(events, {.turbines = 50, .duration_s = duration_s, .setpoints_per_s = 10});
  scenario.array.turbines_per_station = 50;
  scenario.array.turbines_per_controller = group_size;
  scenario.network.link_mbit_s = mbit_s;
  return scenario;
}

// What the station sends on the wire while nothing has failed.
double calm_mbit_s(TurbineId group_size) {
  constexpr std::uint64_t header_bytes = 42;
  const auto bits_of = [](const TrafficTotals& each) {
    return static_cast<double>(8 * (each.effort.bytes_sent + header_bytes * each.traffic.sent));
  };
  const auto run = simulate(station_with("", 1, {}, group_size));
  double mbit_s = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    RecordList<TrafficTotals> totals = unit.traffic;
    std::erase_if(totals, [&](const auto& each) {
      return each.index != turbine_node_index || each.at < run.report.run.judged_from;
    });
    if (totals.empty()) continue;
    mbit_s += (bits_of(totals.back()) - bits_of(totals.front())) /
              in_us(totals.back().at - totals.front().at);
  }
  return mbit_s;
}

double planned_mbit_s() {
  return link_rates_of(plan(array_config(station_with("", 1, {})))).stations.at(0);
}

TEST(ARatedLink, DropsWhatItsQueueHasNoRoomFor) {
  Scenario scenario = scenario_with(
      R"({at_s = 0.5, do = "garbage", target = "plant", per_s = 40000, for_ms = 100})",
      {.duration_s = 1});
  EXPECT_EQ(play(scenario).report.figures.unserved, 0);
  scenario.network.link_mbit_s = 1000;
  EXPECT_EQ(play(scenario).report.figures.unserved, 0);
  scenario.network.link_mbit_s = 100;
  const std::uint64_t unserved = simulate(scenario).report.figures.unserved;
  EXPECT_GE(unserved, 9);
  EXPECT_LE(unserved, 16);
}

// As when these faults latched a whole station, its calm traffic is `percent` of each link's rate.
Run on_links_used_to(double percent, std::string_view events, double duration_s,
                     TurbineId group_size = 50) {
  return simulate_with_slowing_links(station_with(events, duration_s, {}, group_size),
                                     calm_mbit_s(group_size) * 100 / percent);
}

Run brief_loss(TurbineId group_size) {
  return on_links_used_to(
      57.5,
      R"({at_s = 1.5, do = "cut", target = "plant", from = "host:0", one_way = true, for_ms = 30})",
      5.5, group_size);
}

Run host_catching_up(TurbineId group_size) {
  return on_links_used_to(23, R"({at_s = 1.5, do = "cut", target = "host:0", for_ms = 2000})", 6.5,
                          group_size);
}

void expect_every_cycle_served(const Run& run) {
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_TRUE(run.passed() && run.report.recovered()) << summarize(run);
}

TEST(AStationsLink, ThatIsHalfUsedCostsNoCycleWhenOneHostBrieflyLosesItsDatagrams) {
  expect_every_cycle_served(brief_loss(50));
}

TEST(AStationsLink, ThatIsAQuarterUsedCostsNoCycleWhenAHostCatchesUp) {
  expect_every_cycle_served(host_catching_up(50));
}

TEST(AStationsLink, CarriesGroupsOfOneThroughABriefLoss) {
  expect_every_cycle_served(brief_loss(1));
}

TEST(AStationsLink, CarriesGroupsOfOneWhileAHostCatchesUp) {
  expect_every_cycle_served(host_catching_up(1));
}

TEST(AStationsLink, KeepsTheBacklogsOfGroupsOfOneToABudget) {
  const auto run =
      play(station_with(R"({at_s = 0.5, do = "cut", target = "host:0", for_ms = 2000})", 4, {}, 1));
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
  EXPECT_LE(run.report.figures.peak_bytes_per_turbine_cycle, 7000);  // 7,900 with no budget
}

TEST(AStationsLink, ThatIsHalfUsedTakesARestartAfterAnOutage) {
  for (const char* target : {"plant", "host:0"}) {
    const auto run =
        on_links_used_to(57.5,
                         fmt::format(R"({{at_s = 1.5, do = "cut", target = "{}", for_ms = 2000}},
                       {{at_s = 7, do = "restart_turbine", target = "turbine:all"}})",
                                     target),
                         9);
    EXPECT_TRUE(run.report.recovered()) << target << ": " << summarize(run);
  }
}

class ALinkOfThePlannedRate : public testing::TestWithParam<const char*> {};

TEST_P(ALinkOfThePlannedRate, CostsNoCycleThroughOneHostsFault) {
  const auto run = play(station_with(
      fmt::format(R"({{at_s = 0.3, target = "host:0", {}}})", GetParam()), 3, planned_mbit_s()));
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
  EXPECT_LE(run.report.figures.peak_bytes_per_turbine_cycle, 500);
  EXPECT_LE(run.report.figures.peak_datagrams_per_turbine_cycle, 0.6);
}

INSTANTIATE_TEST_SUITE_P(Groups, ALinkOfThePlannedRate,
                         testing::Values(R"(do = "cut", for_ms = 300)",
                                         R"(do = "pause", for_ms = 1000)",
                                         R"(do = "kill", disk = "empty", for_ms = 500)",
                                         R"(do = "degrade", loss_percent = 10, for_ms = 1000)"));

}  // namespace
}  // namespace tidal::lab::sim
