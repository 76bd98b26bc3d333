// A change of format, with this build acting as the next one too.
#include <gmock/gmock.h>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::ElementsAre;

std::vector<Format> formats_of(const UnitEvidence& unit) {
  std::vector<Format> formats;
  for (const Configured& each : unit.configurations) formats.push_back(each.configuration.format);
  formats.erase(std::unique(formats.begin(), formats.end()), formats.end());
  return formats;
}

TEST(ANewFormat, RollsOutAndBackAndIsRaisedWithNoMissedCycle) {
  Scenario scenario = load_scenario(TIDAL_SOURCE_DIR "/scenarios/new-format.toml");
  scenario.array.turbines = 12;
  scenario.array.hosts = 6;
  const auto run = play(scenario);
  EXPECT_EQ(run.report.figures.unserved, 0);
  for (const UnitEvidence& unit : run.evidence.units) {
    ASSERT_THAT(formats_of(unit), ElementsAre(newest_format, rehearsal_format));
    EXPECT_GT(unit.configurations.back().at, *run.report.run.judged_from + 12s);
  }
}

// The first restart is decided beside the older build, which must get the same hash.
TEST(Restarts, AreCountedAcrossTheRaiseAndOutliveAColdStart) {
  Scenario scenario = scenario_with(R"(
      {at_s = 0.5, do = "install", target = "host:all"},
      {at_s = 0.5, do = "install", target = "gateway:all"},
      {at_s = 0.5, do = "kill", target = "gateway:all", for_ms = 10},
      {at_s = 0.5, do = "kill", target = "host:0", for_ms = 100},
      {at_s = 2, do = "pause", target = "unit:0", for_ms = 700, every_s = 7, times = 3},
      {at_s = 3.5, do = "restart_turbine", target = "turbine:0", every_s = 7, times = 3},
      {at_s = 3.5, do = "restart_turbine", target = "turbine:0", every_s = 7, times = 3},
      {at_s = 5, do = "kill", target = "host:1", for_ms = 100},
      {at_s = 6.5, do = "kill", target = "host:2", for_ms = 100},
      {at_s = 8, do = "raise_format"},
      {at_s = 18.5, do = "kill", target = "unit:0", for_ms = 100})",
                                    {.duration_s = 21});
  const auto run = play(scenario);
  std::vector<std::optional<std::uint32_t>> counts;
  for (const auto& decision : run.evidence.units.at(0).decisions) {
    if (decision.index != 0) continue;
    const auto count = decision.restarts;
    if (counts.empty() || counts.back() != count) counts.push_back(count);
  }
  EXPECT_THAT(counts, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(run.evidence.units.at(0).cold_starts.size(), 2);
  EXPECT_EQ(count(run, EventKind::admitted), 6);
}

// Requests must fit their note.
TEST(TheNewestFormat, CostsABusyTurbineNoCycle) {
  Scenario scenario = scenario_with("", {.duration_s = 1, .setpoints_per_s = 1500});
  const auto run = play(scenario);
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_GT(run.report.figures.setpoints_saved, 500);
}

// The plant stays on the older build, so it must go on being commanded, and hear of each lock.
TEST(ALock, ReachesAnOlderTurbineBeforeAndAfterTheRaise) {
  Scenario scenario = scenario_with(R"(
      {at_s = 0.5, do = "install", target = ["host:all", "gateway:all"]},
      {at_s = 0.5, do = "kill", target = ["host:0", "gateway:all"], for_ms = 100},
      {at_s = 1.5, do = "kill", target = "host:1", for_ms = 100},
      {at_s = 2.5, do = "kill", target = "host:2", for_ms = 100},
      {at_s = 3, do = "lock", holder = "ann", target = "turbine:0"},
      {at_s = 4, do = "raise_format"},
      {at_s = 5, do = "lock", holder = "bob", target = "turbine:0"})",
                                    {.duration_s = 6, .setpoints_per_s = 0});
  const auto run = play(scenario);
  const UnitEvidence& unit = run.evidence.units.at(0);
  ASSERT_EQ(unit.requests.size(), 2);
  EXPECT_EQ(unit.requests[0].outcome, RequestOutcome::saved);
  EXPECT_EQ(unit.requests[1].outcome, RequestOutcome::saved);
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_FALSE(unit.steps.back().setpoints.run);
  EXPECT_EQ(unit.samples.back().locks.held.size(), 2);
}

}  // namespace
}  // namespace tidal::lab::sim
