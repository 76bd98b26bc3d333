// Planned work on hosts, through the production gateway and replicas.
#include "core/schedule/plan.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Setting small_array{.turbines = 12, .hosts = 6, .duration_s = 8};
constexpr int replicas_per_host = 6;

// How many commands came from the replicas of a host, between two times of the scenario.
std::int64_t commands_from(const sim::Run& run, HostId host, Duration from, Duration to) {
  const Schedule schedule = plan(array_config(scenario_with("", small_array)));
  std::int64_t commands = 0;
  for (const NodeId replica : schedule.replicas_on(host)) {
    for (const auto& command : run.evidence.units.at(replica.unit).commands) {
      const Duration at = command.at - *run.report.run.judged_from;
      if (from <= at && at < to && owner_of(command.epoch) == replica.index) ++commands;
    }
  }
  return commands;
}

TEST(Drain, MovesEveryLeaderAwayAndBackAndMissesNoCycle) {
  const auto run =
      play(R"({at_s = 3, do = "drain", target = "host:2", for_ms = 2000})", small_array);
  EXPECT_EQ(run.report.figures.missed_per_million, 0);
  EXPECT_EQ(count(run, EventKind::drained), replicas_per_host);
  EXPECT_EQ(count(run, EventKind::stood_down), 0);
  EXPECT_EQ(commands_from(run, 2, 3100ms, 5s), 0);
  EXPECT_NEAR(static_cast<double>(commands_from(run, 2, 6s, 7s)), 2 * 100, 2);
}

TEST(Drain, ReachesALeaderThatIsCutFromTheGateways) {
  constexpr auto script = R"({{at_s = 0.5, do = "cut", target = "host:{0}", from = "gateway:all"}},
      {{at_s = 1.5, do = "drain", target = "host:{0}"}})";
  for (const int host : {0, 1, 2}) {
    const auto run = play(fmt::format(script, host));
    EXPECT_EQ(count(run, EventKind::drained), 1) << host;
    EXPECT_EQ(count(run, EventKind::undrained), 0) << host;
  }
}

// One check of the frame covers a switch of law, a forced cold start and a confirmation too.
TEST(Drain, IsNotTakenFromAFrameThatTheNetworkHeldUp) {
  const auto run = play(R"(
      {at_s = 1.5, do = "degrade", target = "gateway:all", from = "host:all", one_way = true, delay_ms = 1000},
      {at_s = 1.6, do = "drain", target = "host:0"})");
  EXPECT_EQ(count(run, EventKind::drained), 0);
}

TEST(Drain, OutlivesARestartOfItsHostWithAnEmptyDisk) {
  const auto run = play(R"({at_s = 3, do = "drain", target = "host:2"},
                           {at_s = 3.5, do = "kill", target = "host:2", for_ms = 500, disk = "empty"})",
                        small_array);
  EXPECT_EQ(run.report.figures.missed_per_million, 0);
  EXPECT_EQ(run.report.figures.leader_faults, 0);
  EXPECT_EQ(commands_from(run, 2, 3100ms, 8s), 0);
}

TEST(Drain, OutlivesAColdStartIfAnyReplicaRemembersIt) {
  const auto run = play(R"({at_s = 1, do = "drain", target = "host:0"},
                           {at_s = 2, do = "kill", target = ["host:0", "host:1", "plant"], for_ms = 100},
                           {at_s = 4, do = "drain", target = "host:1"})",
                        {.duration_s = 5});
  EXPECT_EQ(cold_starts_of(run.evidence.units.at(0)).size(), 2);
  EXPECT_EQ(count(run, EventKind::drained), 1);
}

TEST(Drain, LeavesAReplicaThatStillVotes) {
  const auto run = play(R"({at_s = 1, do = "drain", target = "host:0"},
                           {at_s = 2, do = "kill", target = "host:1"})",
                        {.duration_s = 5});
  EXPECT_EQ(count(run, EventKind::drained), 1);
  EXPECT_EQ(run.report.figures.missed_per_million, 0);
}

// The leader dies just as the absent replica returns, so the drained one is still its successor.
TEST(Drain, LeavesAReplicaThatLeadsWhenNobodyElseCan) {
  const auto run = play(R"({at_s = 1, do = "drain", target = "host:0"},
      {at_s = 2, do = "cut", target = "host:1", from = "plant", one_way = true, for_ms = 1000},
      {at_s = 3, do = "kill", target = "host:2"})",
                        {.duration_s = 5});
  ASSERT_EQ(count(run, EventKind::drained), 1);
  const auto drained =
      std::ranges::find(run.evidence.units.at(0).events, EventKind::drained, &Event::kind);
  const auto is_its_own = [&](const Recorded<CommandRecord>& command) {
    return command.cycle > drained->cycle && command.replica == drained->subject &&
           command.verdict == Verdict::accepted;
  };
  EXPECT_EQ(count(run, &UnitEvidence::commands, is_its_own), 1);
  EXPECT_EQ(run.report.figures.missed_per_million, 0);
}

// Several seeds, because a single one once hid how little margin the bound had.
TEST(Drain, LeavesADeafReplicaSynchronizedForTenCyclesWhateverItsClock) {
  Scenario scenario = scenario_with(R"({at_s = 0.2, do = "drain", target = "host:0"},
      {at_s = 0.5, do = "kill", target = "host:1"},
      {at_s = 1.5, do = "cut", target = "plant", from = "host:2", one_way = true, for_ms = 100})",
                                    {.duration_s = 2, .clock_bound = narrow_bound});
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const auto run = play(scenario);
    EXPECT_EQ(count(run, EventKind::unsynchronized), 0) << scenario.seed;
    EXPECT_EQ(count(run, EventKind::drained), 1);
    // Without samples it cannot vote, so the turbine rides through a stop.
    EXPECT_EQ(run.report.figures.latched_stops, 0);
    EXPECT_LE(run.report.figures.unserved, 10 + 1 + limits::cycles_to_release);
  }
}

TEST(Drain, IsRefusedWhileAnotherReplicaIsDown) {
  // At first the gateway still believes that the dead replica is reintegrated, so the unit itself
  // must refuse.
  for (const double at_s : {1.021, 2.0}) {
    const auto run = play(fmt::format(R"({{at_s = 1, do = "kill", target = "host:1"}},
                                         {{at_s = {}, do = "drain", target = "host:0"}})",
                                      at_s),
                          {.duration_s = 5});
    EXPECT_EQ(count(run, EventKind::drained), 0) << at_s;
  }
}

// Hosts 0 and 1 go to different gateways, and share some units but not all.
TEST(Drain, OfTwoHostsAtOnceLeavesOneWhollyDrainedOrNeither) {
  std::int64_t undone = 0;
  for (const double lag_s : {0.0, 0.002, 0.005, 0.02, 0.2}) {
    const auto run = play(fmt::format(R"({{at_s = 3, do = "drain", target = "host:0"}},
                                         {{at_s = {}, do = "drain", target = "host:1"}})",
                                      3 + lag_s),
                          small_array);
    const std::int64_t left = count(run, EventKind::drained) - count(run, EventKind::undrained);
    EXPECT_TRUE(left == 0 || left == replicas_per_host) << lag_s << ": " << left;
    EXPECT_EQ(run.report.figures.missed_per_million, 0);
    undone += count(run, EventKind::undrained);
  }
  EXPECT_GT(undone, 0);
}

}  // namespace
}  // namespace tidal::lab::sim
