// The units of a group share their processes, links and clocks. What befalls one of them must cost
// the others nothing.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/check/unit_run.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr TurbineId units = 4;
constexpr TurbineId victim = 1;

Scenario one_group_with(std::string_view events, Setting setting = {}) {
  setting.turbines = units;
  Scenario scenario = scenario_with(events, setting);
  scenario.array.turbines_per_station = scenario.array.turbines_per_controller = units;
  return scenario;
}

// The cycles from `from` into the scenario until its end, less those with an accepted command.
std::int64_t unserved(const Run& run, TurbineId unit, Duration from = 0s) {
  const RunInfo& info = run.report.run;
  const auto served = std::ranges::count_if(run.evidence.units[unit].commands, [&](const auto& it) {
    return is_accepted_control(it) && *info.judged_from + from <= it.at &&
           it.at < info.judged_until;
  });
  return std::max((*info.judged_until - *info.judged_from - from) / info.timing.cycle - served, 0L);
}

void expect_the_others_served(const Run& run, TurbineId but = victim, Duration from = 0s) {
  for (TurbineId unit = 0; unit < units; ++unit) {
    if (unit == but) continue;
    EXPECT_EQ(unserved(run, unit, from), 0) << "turbine " << unit;
  }
}

std::int64_t count_in(const Run& run, TurbineId unit, EventKind kind) {
  return std::ranges::count_if(run.evidence.units[unit].events, [&](const auto& event) {
    return event.kind == kind && event.at > run.report.run.judged_from;
  });
}

TEST(AGroup, IsThreeProcessesAndSendsFarLessThanItsUnitsWouldAlone) {
  Scenario scenario = scenario_with("", {.turbines = 60, .duration_s = 1});
  scenario.array.turbines_per_station = 60;
  scenario.array.turbines_per_controller = 50;
  const auto run = play(scenario);
  const RunFigures& figures = run.report.figures;
  EXPECT_EQ(report_json(run.report)["controller_processes"], 6);
  EXPECT_EQ(figures.unserved, 0);
  EXPECT_LT(figures.bytes_per_turbine_cycle, 210);
  EXPECT_NEAR(figures.wakes_per_turbine_cycle, 6.0 / 60, 0.005);
  EXPECT_GT(figures.peak_bytes_per_turbine_cycle, figures.bytes_per_turbine_cycle);
}

TEST(OneUnitOfAGroup, HasBitsFlippedAnywhereAtNoCostToTheOthers) {
  const auto run = play(one_group_with(
      R"({at_s = 0.1, do = "corrupt_state", target = "leader:1", anywhere = true, every_s = 0.3, times = 40})",
      {.duration_s = 12.5}));
  expect_the_others_served(run);
  // Only a bit of what the units share restarts them all.
  EXPECT_GT(count_in(run, 0, EventKind::started), 0);
  EXPECT_GT(count_in(run, victim, EventKind::started), 2 * count_in(run, 0, EventKind::started));
}

TEST(OneUnitOfAGroup, IsBlockedInItsColdStartAtNoCostToTheOthersThoughAHostIsDead) {
  const auto run = play(one_group_with(R"({at_s = 0.2, do = "kill", target = "host:0"},
                                          {at_s = 0.5, do = "corrupt_state", target = "unit:1", anywhere = true})"));
  expect_the_others_served(run);
  EXPECT_THAT(run.report.stopped_turbines, testing::ElementsAre(victim));
  EXPECT_GT(count_in(run, victim, EventKind::corrupt), 0);
}

TEST(OneUnitOfAGroup, LosesAllItsRowsAtNoCostToTheOthers) {
  for (const char* target : {"unit:1", "turbine:1"}) {
    const auto run =
        play(one_group_with(fmt::format(R"({{at_s = 0.2, do = "kill", target = "host:0"}},
                       {{at_s = 0.5, do = "lose_rows", target = "{}", for_ms = 300}})",
                                        target)));
    expect_the_others_served(run);
    EXPECT_GE(unserved(run, victim), 29) << target;
    EXPECT_TRUE(run.report.uncommanded_turbines.empty()) << target;
  }
}

// Its replicas start anew while its turbine has had no command since the plant's restart, so the
// unit cannot tell which cycles it has used. It is kept deaf until the others run again.
TEST(OneUnitOfAGroup, LeapsAnHourAtNoCostToTheOthers) {
  const auto run = play(one_group_with(R"(
      {at_s = 0.2, do = "lose_rows", target = "unit:1", for_ms = 3800},
      {at_s = 0.3, do = "kill", target = "plant", for_ms = 50},
      {at_s = 0.4, do = "corrupt_state", target = "unit:1", anywhere = true, every_s = 0.2, times = 2},
      {at_s = 2.5, do = "restart_turbine", target = "turbine:all", every_s = 0.5, times = 8})",
                                       {.duration_s = 7}));
  expect_the_others_served(run, victim, 3500ms);
  const auto last_cycle = [&](TurbineId unit) {
    return run.evidence.units[unit].samples.back().cycle;
  };
  EXPECT_EQ(last_cycle(victim) - last_cycle(0), 1h / 10ms);
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
}

// The first unit names the group, and its nodes keep that name when they restart without it.
TEST(OneUnitOfAGroup, IsRetiredAtNoCostToTheOthers) {
  for (const TurbineId retired : {TurbineId{0}, victim}) {
    const auto run =
        play(one_group_with(fmt::format(R"({{at_s = 0.2, do = "retire", target = "turbine:{}"}},
                       {{at_s = 1.6, do = "kill", target = "host:1", for_ms = 100}})",
                                        retired)));
    expect_the_others_served(run, retired);
    EXPECT_GT(unserved(run, retired), 200);
    EXPECT_TRUE(run.report.recovered()) << summarize(run);
  }
}

TEST(OneUnitOfAGroup, MovesToASpareLongAfterTheOthersAtNoCostToThem) {
  const auto run = play(one_group_with(R"({at_s = 0.2, do = "kill", target = "host:0"},
      {at_s = 0.6, do = "lose_rows", target = "turbine:1", for_ms = 2400},
      {at_s = 3.1, do = "restart_turbine", target = "turbine:1", every_s = 0.3, times = 3})",
                                       {.duration_s = 7, .spares = 1}));
  expect_the_others_served(run);
  ASSERT_EQ(moves_to(3, run), units);
  const auto moved_in = [&](TurbineId unit) {
    return HostHistory{run.evidence.units[unit]}.moves()[0].cycle;
  };
  EXPECT_GT(moved_in(victim) - moved_in(0), 100);
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
}

TEST(OneUnitOfAGroup, IsTracedAloneThoughItsRowsTravelAsDifferences) {
  std::ostringstream out;
  simulate(one_group_with("", {.duration_s = 0.2}), {.out = &out, .unit = victim});
  EXPECT_THAT(out.str(), testing::ContainsRegex(R"(t1 +> r1\.2@. SampleFrame\(Sample\(c1[5-9].)"));
  EXPECT_THAT(out.str(), testing::Not(testing::HasSubstr(" r0.")));
}

}  // namespace
}  // namespace tidal::lab::sim
