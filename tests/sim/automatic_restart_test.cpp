// Whole arrays under `[restart]`, and the checker's judgement of them.
#include <gmock/gmock.h>

#include "lab/check/check.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view a_pause =
    R"({ at_s = 1, do = "pause", target = ["host:0", "host:1"], for_ms = 2000 })";

Run play_with_restarts(std::string_view events, Setting setting = {.duration_s = 10},
                       const RestartRules& policy = {2s, 1s, 2}) {
  setting.setpoints_per_s = 2;
  Scenario scenario = scenario_with(events, setting);
  scenario.timing.restart = policy;
  return play(scenario);
}

TEST(AutomaticRestarts, NeedNoGatewayAndAreSpreadOverTheFarm) {
  const sim::Run run = play_with_restarts(
      fmt::format(R"({{ at_s = 0.5, do = "kill", target = "gateway:all" }}, {})", a_pause),
      {.turbines = 20, .duration_s = 12}, {2s, 5s, 3});
  EXPECT_EQ(run.report.figures.automatic_restarts, 20U);
  EXPECT_EQ(run.report.figures.latched_stops, 0U);
  std::set<std::uint64_t> tenths_of_a_second;
  for (const UnitEvidence& unit : run.evidence.units)
    tenths_of_a_second.insert(unit.latches.back().cycle.value / 10);
  EXPECT_GE(tenths_of_a_second.size(), 10U);
}

TEST(AutomaticRestarts, AreCountedThroughAColdStartAndThenTheStopLatches) {
  const sim::Run run = play_with_restarts(R"(
      { at_s = 1, do = "pause", target = ["host:0", "host:1"], for_ms = 1000, every_s = 6, times = 2 },
      { at_s = 13, do = "kill", target = ["host:all", "plant"], disk = "unsynced_lost", warning = true, for_ms = 500 },
      { at_s = 20, do = "pause", target = ["host:0", "host:1"], for_ms = 1000 })",
                                          {.duration_s = 30});
  EXPECT_EQ(run.report.figures.automatic_restarts, 2U);
  EXPECT_EQ(run.report.figures.latched_stops, 1U);
  EXPECT_FALSE(run.evidence.units.at(0).samples.back().is_stop_harmless);
}

TEST(AutomaticRestarts, EndNoStopThatAnythingElseHasTouched) {
  for (const char* other :
       {R"(do = "kill", target = "plant", for_ms = 100)",
        R"(do = "kill", target = "host:all", for_ms = 100)",
        R"(do = "sensor", fault = "too_fast", target = "turbine:0", for_ms = 300)",
        R"(do = "sensor", fault = "stale", target = "turbine:0", for_ms = 300)",
        R"(do = "lock", holder = "diver", target = "turbine:0")"}) {
    SCOPED_TRACE(other);
    const sim::Run run = play_with_restarts(fmt::format("{}, {{ at_s = 4, {} }}", a_pause, other),
                                            {.duration_s = 15});
    EXPECT_EQ(run.report.figures.automatic_restarts, 0U);
    EXPECT_THAT(run.report.stopped_turbines, ElementsAre(0));
  }
}

TEST(AutomaticRestarts, ThatBreakAnyRuleAreFoundByTheChecker) {
  const sim::Run run = play_with_restarts(
      R"({ at_s = 1, do = "pause", target = ["host:0", "host:1"], for_ms = 2000, every_s = 7, times = 2 })",
      {.duration_s = 15});
  ASSERT_EQ(run.report.figures.automatic_restarts, 2U);
  const auto just_before_the_last = [](auto& records) -> auto& {
    const auto is_stopped = [](const SampleRecord& it) { return it.latched_stop != Cycle{}; };
    return *(std::find_if(records.rbegin(), records.rend(), is_stopped) + 50);
  };
  using Forgery = std::function<void(RunInfo&, UnitEvidence&)>;
  const std::map<std::string, Forgery> forgeries{
      {"nobody had released", [](RunInfo& info, UnitEvidence&) { info.timing.restart.reset(); }},
      {"used up", [](RunInfo& info, UnitEvidence&) { info.timing.restart->per_day = 1; }},
      {"not yet steady",
       [](RunInfo& info, UnitEvidence&) { info.timing.restart->after = 3'500ms; }},
      {"always needs a person",
       [](RunInfo&, UnitEvidence& unit) {
         for (auto& change : unit.latches) change.latch.is_harmless = false;
       }},
      {"was locked",
       [&](RunInfo&, UnitEvidence& unit) {
         just_before_the_last(unit.samples).locks.held.push_back(LockId{1});
       }},
      {"still bad", [&](RunInfo&, UnitEvidence& unit) {
         just_before_the_last(unit.samples).sensors.suspect = 1;
       }}};
  for (const auto& [complaint, forge] : forgeries) {
    RunInfo info = run.report.run;
    auto evidence = run.evidence;
    forge(info, evidence.units.at(0));
    const RunReport report = check(info, evidence);
    EXPECT_FALSE(report.passed());
    EXPECT_THAT(summarize(report), HasSubstr(complaint));
  }
}

}  // namespace
}  // namespace tidal::lab::sim
