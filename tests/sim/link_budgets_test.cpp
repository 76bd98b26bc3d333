// A group's links have budgets, and must still do in time all that the links of a lone unit do.
#include <gtest/gtest.h>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

Scenario one_group_with(std::string_view events, const Setting& setting) {
  Scenario scenario = scenario_with(events, setting);
  scenario.array.turbines_per_station = scenario.array.turbines_per_controller =
      static_cast<TurbineId>(setting.turbines);
  return scenario;
}

class AGroupOfFifty : public testing::TestWithParam<const char*> {};

TEST_P(AGroupOfFifty, RidesThroughALongOutageWithinTheLimitsOfItsTraffic) {
  const auto run = play(one_group_with(GetParam(), {.turbines = 50, .duration_s = 2}));
  const RunFigures& figures = run.report.figures;
  EXPECT_EQ(figures.safe_stops, 50);
  EXPECT_EQ(figures.latched_stops, 0);
  EXPECT_LE(figures.peak_bytes_per_turbine_cycle, 500);
  EXPECT_LE(figures.peak_datagrams_per_turbine_cycle, 0.6);
}

INSTANTIATE_TEST_SUITE_P(
    Budgets, AGroupOfFifty,
    testing::Values(R"({at_s = 0.5, do = "cut", target = "plant", for_ms = 470})",
                    R"({at_s = 0.2, do = "kill", target = "host:0"},
                       {at_s = 0.5, do = "cut", target = "host:1", for_ms = 470})",
                    R"({at_s = 0.5, do = "kill", target = ["host:0", "host:1"], for_ms = 200})"));

TEST(AGroupBesideADeadHost, LosesHardlyACycleToOnePercentOfLoss) {
  const auto run = play(one_group_with(R"({at_s = 0.1, do = "kill", target = "host:0"},
      {at_s = 0.5, do = "degrade", target = "plant", loss_percent = 1})",
                                       {.turbines = 5, .duration_s = 10}));
  EXPECT_LE(run.report.figures.unserved, 2 * 5);
}

// Its receipts make each row of its search nearly a frame long.
TEST(ABusyUnitOfAGroup, StartsAgainAfterItsPlantOrTheWholeSiteHasRestarted) {
  for (const char* target : {R"("plant")", R"(["plant", "host:all"])"}) {
    Scenario scenario = one_group_with(
        fmt::format(R"({{at_s = 2, do = "kill", target = {}, for_ms = 100}})", target),
        {.turbines = 2, .duration_s = 5, .setpoints_per_s = 400});
    scenario.operators.variety = 0.5;
    const auto run = play(scenario);
    EXPECT_TRUE(run.report.recovered()) << summarize(run);
  }
}

}  // namespace
}  // namespace tidal::lab::sim
