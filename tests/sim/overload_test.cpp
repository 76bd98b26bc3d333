// On shared cores, trouble must not feed itself.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

Scenario overload() { return load_scenario(TIDAL_SOURCE_DIR "/scenarios/overload.toml"); }

// For each turbine, how many commands it accepted in the run's last second.
std::vector<std::int64_t> last_commands(const Run& run) {
  std::vector<std::int64_t> counts;
  const TrueTime end = run.report.run.judged_until.value();
  for (const UnitEvidence& unit : run.evidence.units) {
    counts.push_back(std::ranges::count_if(unit.commands, [&](const Recorded<CommandRecord>& each) {
      return each.at > end - 1s && each.at <= end && each.verdict == Verdict::accepted &&
             each.kind == CommandKind::control;
    }));
  }
  return counts;
}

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

// Another host is dead, so every other unit needs each of this host's votes in time.
TEST(SharedCores, LetPausedControllersCatchUpWithoutDelayingTheOthers) {
  std::string events = R"({at_s = 0.1, do = "kill", target = "host:0"})";
  for (int unit = 0; unit < 150; unit += 3) {
    events +=
        fmt::format(R"(, {{at_s = 0.5, do = "pause", target = "leader:{}", for_ms = 1000}})", unit);
  }
  Scenario scenario =
      scenario_with(events, {.turbines = 150, .duration_s = 2, .setpoints_per_s = 0});
  scenario.cores.count = 3;
  const auto commands = last_commands(play(scenario));
  for (std::size_t unit = 0; unit < commands.size(); ++unit)
    EXPECT_TRUE(unit % 3 == 0 || commands[unit] >= 100) << unit << ": " << commands[unit];
}

TEST(SharedCores, LeaveNoFigureWithoutASampleAtZero) {
  const nlohmann::json report = report_json(
      play(parse_scenario("duration_s = 0.3\narray = { turbines = 1, hosts = 3 }", "idle")).report);
  for (const char* figure :
       {"rejoin_ms_p99", "setpoint_ack_ms_p99", "setpoint_effect_ms_p99", "curtail_effect_ms_max"})
    EXPECT_TRUE(report.at(figure).is_null()) << figure;
  EXPECT_TRUE(report.at("skew_unit_us_p999").is_number());
}

// Each host has one core, which its groups fill to two thirds. From 0.5 s on it has half its speed.
Run on_halved_cores(TurbineId groups, TurbineId group_size, int for_ms,
                    std::string_view more_events = "") {
  Scenario scenario = scenario_with(
      fmt::format(
          R"({{at_s = 0.5, do = "cpu_hog", target = "host:all", steal_percent = 50, for_ms = {}}}{})",
          for_ms, more_events),
      {.turbines = groups * group_size, .duration_s = 2.5, .setpoints_per_s = 0});
  scenario.array.turbines_per_station = scenario.array.turbines_per_controller = group_size;
  const Duration per_group = scenario.timing.cycle * 2 / 3 / groups;
  scenario.cores = {.count = 3,
                    .wake = per_group / group_size,
                    .receive = 1us,
                    .send = 1us,
                    .replica = per_group / group_size};
  return play(scenario);
}

TEST(HostsThatAreTooSmall, ShedWholeGroupsFromTheHighest) {
  const auto commands = last_commands(on_halved_cores(8, 5, 2000));
  EXPECT_THAT(std::vector(commands.begin(), commands.begin() + 25), testing::Each(testing::Ge(98)));
  EXPECT_THAT(std::vector(commands.end() - 5, commands.end()), testing::Each(testing::Le(5)));
}

TEST(HostsThatAreTooSmall, ShedTheHighestTurbinesOfGroupsOfOne) {
  const auto commands = last_commands(on_halved_cores(100, 1, 2000));
  EXPECT_THAT(std::vector(commands.begin(), commands.begin() + 58), testing::Each(testing::Ge(98)));
  EXPECT_THAT(std::vector(commands.end() - 10, commands.end()), testing::Each(testing::Le(2)));
}

// The longest time without a record that `matches`, in the second after `from`.
Duration longest_gap(const auto& records, TrueTime from, const auto& matches) {
  std::vector<TrueTime> times{from, from + 1s};
  for (const auto& each : records) {
    if (each.at > from && each.at < from + 1s && matches(each)) times.push_back(each.at);
  }
  std::ranges::sort(times);
  Duration longest{};
  for (std::size_t nth = 1; nth < times.size(); ++nth)
    longest = std::max(longest, times[nth] - times[nth - 1]);
  return longest;
}

// The turbines that were shed have stopped, and need a few pairs more to be released.
TEST(HostsThatAreTooSmall, ServeAllAgainWithinTwoCyclesOfAnOverload) {
  constexpr Timing timing;
  const auto run = on_halved_cores(8, 5, 300);
  ASSERT_GT(run.report.figures.safe_stops, 0);
  const TrueTime served_from = run.report.run.judged_from.value() + 800ms + 2 * timing.cycle;
  const TrueTime released_by = served_from + limits::cycles_to_release * timing.cycle;
  const Duration on_time = timing.cycle + 2 * timing.slot;
  const auto is_command = [](const CommandRecord& each) {
    return each.verdict == Verdict::accepted && each.kind == CommandKind::control;
  };
  for (const UnitEvidence& unit : run.evidence.units) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const auto is_own = [index](const Recorded<Stepped>& step) { return step.index == index; };
      EXPECT_LE(longest_gap(unit.steps, served_from, is_own), on_time);
    }
    EXPECT_LE(longest_gap(unit.commands, released_by, is_command), on_time);
  }
  EXPECT_TRUE(run.report.recovered()) << summarize(run);
}

// Otherwise each host would shed whichever groups had last been away there.
TEST(HostsThatAreTooSmall, StillBringBackALowGroupThatWasPaused) {
  const auto commands = last_commands(on_halved_cores(8, 5, 2000, R"(,
      {at_s = 0.7, do = "pause", target = "follower:0", for_ms = 100},
      {at_s = 1.3, do = "kill", target = "leader:0"})"));
  EXPECT_THAT(std::vector(commands.begin(), commands.begin() + 5), testing::Each(testing::Ge(98)));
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
