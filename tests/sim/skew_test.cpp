// How closely clocks keep together, where that once went wrong.
#include <map>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// On a quiet network no noise hides what follows.
TEST(Skew, NoUnitLeavesTheArrayWhileEveryLeaderIsDead) {
  Scenario scenario =
      scenario_with(R"({at_s = 0.5, do = "kill", target = "leader:all"})",
                    {.turbines = 60, .hosts = 10, .duration_s = 8, .setpoints_per_s = 0});
  scenario.network = {.delay = 15us, .jitter = 5us};
  scenario.seed = 7;
  EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 500);
}

// Kills as many of `unit`'s distant peers as can die without any unit losing two replicas. Each has
// a host to itself. Replica 1 is left with no distant peer at all.
std::string deaths_around(TurbineId unit, const Schedule& schedule) {
  std::map<TurbineId, ReplicaIndex> dead{{unit, 0}};
  for (const ReplicaIndex survivor : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    for (const NodeId peer : schedule.units[unit].replicas[survivor].distant_peers) {
      dead.try_emplace(peer.unit, peer.index);
    }
  }
  std::string hosts;
  for (const auto& [turbine, index] : dead) {
    hosts += fmt::format(R"("host:{}",)", schedule.units[turbine].replicas[index].host);
  }
  return fmt::format(R"({{at_s = 0.1, do = "kill", target = [{}]}})", hosts);
}

TEST(Skew, NoChoiceOfOneDeadReplicaInEachUnitCutsAUnitOffFromArrayTime) {
  const Setting setting{.turbines = 24, .hosts = 72, .duration_s = 6, .setpoints_per_s = 0};
  const Schedule schedule = plan(loopback_config(setting.turbines, setting.hosts));
  for (TurbineId unit = 0; unit < 4; ++unit) {
    Scenario scenario = scenario_with(deaths_around(unit, schedule), setting);
    scenario.network = {.delay = 15us, .jitter = 5us};
    EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 500) << unit;
  }
}

TEST(Skew, AColdStartDoesNotLoseATripAtEachLink) {
  Scenario scenario =
      scenario_with("", {.turbines = 100, .hosts = 10, .duration_s = 0.5, .setpoints_per_s = 0});
  scenario.network = {.delay = 60us, .jitter = 90us};
  for (const Duration bound : {narrow_bound, Timing{}.clock_bound}) {
    scenario.timing.clock_bound = bound;
    EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 270) << in_us(bound);
  }
}

TEST(Skew, AReadingThatIsKeptForLongOnAJitteryNetworkDoesNotSwingTheClock) {
  Scenario scenario =
      scenario_with(R"({at_s = 1, do = "kill", target = "host:0"},
                       {at_s = 1, do = "degrade", target = "host:1", jitter_ms = 0.1})",
                    {.turbines = 8, .hosts = 4, .duration_s = 20, .setpoints_per_s = 0});
  scenario.timing.clock_bound = 2ms;
  scenario.timing.network_delay = 600us;
  scenario.network = {.delay = 500us, .jitter = 600us};
  EXPECT_LT(play(scenario).report.figures.skew_unit_us_p999, 350);
}

// Counts the unsynchronized probes of all clocks, from `after` past the end of the last fault that
// ends.
std::int64_t unsynchronized_probes(const Run& run, Duration after) {
  TrueTime end;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const Fault& fault : unit.faults) end = std::max(end, fault.until.value_or(end));
  }
  return count(run, &UnitEvidence::probes, [&](const Recorded<ClockProbe>& probe) {
    return probe.at >= end + after && probe.state != ClockState::synchronized;
  });
}

// Clocks are probed every 50 ms, so the last five lengths end at each distance from a probe.
TEST(Outage, EveryClockIsSynchronizedWithinThreeCyclesOfItsEnd) {
  const Setting setting{.turbines = 10,
                        .hosts = 5,
                        .duration_s = 1.2,
                        .setpoints_per_s = 0,
                        .clock_bound = narrow_bound};
  for (const auto* outage :
       {R"(do = "pause", target = "host:all")", R"(do = "cut", target = "plant")"}) {
    for (const auto* death : {"", R"({at_s = 0.1, do = "kill", target = "follower:all"})"}) {
      for (const int length_ms : {25, 150, 410, 420, 430, 440, 450}) {
        const auto events =
            fmt::format("{{at_s = 0.6, {}, for_ms = {}}}, {}", outage, length_ms, death);
        EXPECT_EQ(unsynchronized_probes(play(events, setting), 30ms), 0) << events;
      }
    }
  }
}

TEST(LeastClockBound, IsEnoughToServeWithOneHostDead) {
  for (const auto& [cycle, delay, drift_ppm] : {std::tuple{10ms, 60us, 5'000.0},
                                                {50ms, 30us, 200.0},
                                                {100ms, 60us, 20.0},
                                                {5ms, 150us, 1'000.0}}) {
    Scenario scenario = scenario_with(R"({at_s = 1, do = "kill", target = "host:0"})",
                                      {.turbines = 12, .setpoints_per_s = 0});
    Timing& timing = scenario.timing;
    timing = {.cycle = cycle,
              .slot = Duration{cycle} / 10,
              .network_delay = delay,
              .drift_ppm = drift_ppm};
    timing.clock_bound = least_clock_bound(timing);
    scenario.duration = 600 * cycle;
    scenario.clocks.drift_ppm = drift_ppm;
    scenario.network = {.delay = delay - 16us, .jitter = 0us};  // a send takes up to 16 us
    EXPECT_EQ(play(scenario).report.figures.missed, 0) << cycle.count() << " ms";
  }
}

// Units that are several slots apart share no datagrams.
TEST(StartUp, LeavesTheUnitsTogetherOnANetworkWithMuchJitter) {
  Scenario scenario = scenario_with("", {.turbines = 60, .setpoints_per_s = 0});
  scenario.duration = 500ms;
  scenario.timing.network_delay = scenario.timing.turbine_delay = 2ms;
  scenario.network = {.delay = 600us, .jitter = 2500us};
  EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 2500);
}

TEST(StartUp, LeavesStationsTogetherOnANetworkWithMuchJitter) {
  Scenario scenario = scenario_with("", {.turbines = 100, .setpoints_per_s = 0});
  scenario.array.hosts = 3;
  scenario.array.turbines_per_station = 50;
  scenario.duration = 500ms;
  scenario.timing.network_delay = scenario.timing.turbine_delay = 2ms;
  scenario.network = {.delay = 600us, .jitter = 2500us};
  EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 2500);
}

TEST(StartUp, LeavesNoHostOfASiteWithStationsATripBehind) {
  Scenario scenario = scenario_with("", {.turbines = 30, .duration_s = 0.5, .setpoints_per_s = 0});
  scenario.array.turbines_per_station = 50;
  scenario.timing.network_delay = scenario.timing.turbine_delay = 2ms;
  scenario.network = {.delay = 1900us, .jitter = 50us};
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed) {
    EXPECT_LT(play(scenario).report.figures.skew_array_us_p999, 500) << scenario.seed;
  }
}

// The replicas of a real host share its oscillator, and so drift together.
TEST(Skew, StationsKeepOneTimeAfterGrowingOntoNewHostsAndRetiringAnOldOne) {
  Scenario scenario = scenario_with(
      R"({at_s = 0.1, do = "grow", new_turbines = 24, new_hosts = 4},
         {at_s = 2, do = "clock", target = ["host:4", "host:5", "host:6", "host:7"], drift_ppm = 200},
         {at_s = 7, do = "retire", target = ["host:0", "turbine:3"]})",
      {.turbines = 24, .hosts = 4, .duration_s = 11, .setpoints_per_s = 0});
  scenario.array.turbines_per_station = 12;
  scenario.clocks.drift_ppm = 0;
  scenario.network = {.delay = 15us, .jitter = 5us};
  const sim::Run run = play(scenario);
  EXPECT_LT(run.report.figures.skew_array_us_p999, 250);
  EXPECT_EQ(run.report.figures.missed, 0);
}

TEST(Outage, AReplicaStaysSynchronizedWhileItsOnlyLivingPeerIsPausedForSixCycles) {
  const sim::Run run = play(R"({at_s = 0.1, do = "kill", target = "host:0"},
      {at_s = 0.5, do = "pause", target = "host:1", for_ms = 60, every_s = 0.2013, times = 10})",
                            {.turbines = 10, .setpoints_per_s = 0, .clock_bound = narrow_bound});
  EXPECT_EQ(count(run, EventKind::unsynchronized), 0);
}

// The cycles that replicas spent unsynchronized, summed over all of them.
std::int64_t unsynchronized_cycles(const Run& run) {
  std::int64_t cycles = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    std::map<ReplicaIndex, Cycle> since;
    for (const Recorded<Event>& event : unit.events) {
      if (event.at < run.report.run.judged_from) continue;
      if (event.kind == EventKind::unsynchronized) since[event.index] = event.cycle;
      if (event.kind != EventKind::synchronized) continue;
      if (const auto lost = since.extract(event.index)) cycles += event.cycle - lost.mapped();
    }
    for (const auto& [_, lost] : since) cycles += unit.samples.back().cycle - lost;
  }
  return cycles;
}

// Readings on the slowest network are nearly as wide as the bound, so a few cycles are lost anyway.
TEST(Outage, OneOfTheLastTwoThatIsDeafToItsTurbineForTenCyclesIsSeldomUnsynchronized) {
  Scenario scenario = scenario_with(
      R"({at_s = 0.5, do = "kill", target = "host:1"},
      {at_s = 1.5, do = "cut", target = "plant", from = "host:2", one_way = true, for_ms = 100})",
      {.turbines = 12, .duration_s = 2, .setpoints_per_s = 0, .clock_bound = narrow_bound});
  scenario.network = {.delay = 60us, .jitter = 90us};
  std::int64_t silent_cycles = 0;
  constexpr int seeds = 40;
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed) {
    const sim::Run run = play(scenario);
    silent_cycles += unsynchronized_cycles(run);
    EXPECT_EQ(run.report.figures.latched_stops, 0);
  }
  constexpr int turbine_cycles = seeds * 12 * 200;
  EXPECT_LT(silent_cycles * 1'000'000 / turbine_cycles, 700);
}

}  // namespace
}  // namespace tidal::lab::sim
