// Replicas that move to spares and back, and arrays that grow and shrink while they run.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/schedule/plan.hpp"
#include "lab/scenario/scenario.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::IsEmpty;

// Plays a shipped scenario with fewer turbines. The hosts stay, so that their numbers mean the
// same.
Run play_shipped(std::string_view name) {
  Scenario scenario = load_scenario(fmt::format(TIDAL_SOURCE_DIR "/scenarios/{}.toml", name));
  scenario.array.turbines /= 10;
  for (ScenarioEvent& event : scenario.events) {
    if (auto* grow = std::get_if<verb::Grow>(&event.verb)) grow->new_turbines /= 10;
  }
  Run run = play(scenario);
  EXPECT_THAT(missed_expectations(scenario, report_json(run.report)), IsEmpty());
  return run;
}

TEST(Spares, OneTakesTheReplicasOfAHostThatIsAwayAndHandsThemBack) {
  for (const char* name : {"spare-takes-over", "host-only-cut-off"}) {
    const auto run = play_shipped(name);
    EXPECT_EQ(moves_to(40, run), 3) << name;
    EXPECT_EQ(moves_to(7, run), 3) << name;
    EXPECT_EQ(count(run, EventKind::assigned_elsewhere), 6) << name;
    EXPECT_TRUE(run.report.recovered()) << name;
  }
}

TEST(Spares, ThreeHostsAndASpareOutliveTwoDeaths) {
  const auto run = play_shipped("second-host-dies");
  EXPECT_EQ(moves_to(3, run), 40);
  EXPECT_TRUE(run.report.kept_running());
  EXPECT_LT(run.report.figures.skew_array_us_p999, 500);
}

TEST(Spares, NoneIsUsedForAHostDrainedInPlaceOrOneProcessOrManyHosts) {
  EXPECT_EQ(count(play_shipped("spare-stays-idle"), EventKind::drained), 3);
}

TEST(Spares, OneKeepsThreeReplicasThroughMaintenanceSoThatALostRoomStopsNothing) {
  const auto run = play_shipped("room-lost-in-maintenance");
  EXPECT_EQ(moves_to(3, run), 40);
  EXPECT_EQ(moves_to(0, run), 40);
  EXPECT_TRUE(run.report.recovered());
}

TEST(Spares, OneTakesOverADeadHostWhileAnotherIsDrained) {
  const auto run = play(parse_scenario(R"(
      name = "test"
      duration_s = 5
      array = { turbines = 2, hosts = 3, spares = 1, spare_after_s = 0.5 }
      event = [{at_s = 0.5, do = "drain", target = "host:0", in_place = true, for_ms = 5000},
               {at_s = 2, do = "kill", target = "host:1"},
               {at_s = 4, do = "kill", target = "host:0"}])",
                                       "test"));
  EXPECT_EQ(count(run, EventKind::drained), 2);
  EXPECT_EQ(moves_to(3, run), 2);
  EXPECT_TRUE(run.report.kept_running());
}

// Hosts 1 and 4 are a zone.
TEST(Spares, OneTakesOverADeadHostWhoseZoneHasOnlyADrainedOneThatIsOff) {
  const auto run = play(parse_scenario(R"(
      name = "test"
      duration_s = 5
      array = { turbines = 4, hosts = 6, zones = 3, spares = 1, spare_after_s = 0.5 }
      event = [{at_s = 0.5, do = "drain", target = "host:1", in_place = true, for_ms = 5000},
               {at_s = 2, do = "kill", target = "host:1"},
               {at_s = 3, do = "kill", target = "host:4"}])",
                                       "test"));
  EXPECT_EQ(count(run, EventKind::drained), 2);
  EXPECT_EQ(moves_to(6, run), 2);
  EXPECT_TRUE(run.report.kept_running());
}

// Zone 1 has hosts 1, 4 and, if there are nine, 7. The first returns 0.8 s before the rest.
TEST(Spares, NoneIsUsedForALostZoneHoweverSmallOrWhileItReturns) {
  for (const int hosts : {6, 9}) {
    const auto run = play(parse_scenario(fmt::format(R"(
        name = "test"
        duration_s = 6
        array = {{ turbines = 9, hosts = {0}, zones = 3, spares = 1, spare_after_s = 1 }}
        event = [{{at_s = 0.5, do = "kill", target = "host:1", for_ms = 3000}},
                 {{at_s = 0.5, do = "kill", target = "host:4", for_ms = 3800}},
                 {{at_s = 0.5, do = "kill", target = "host:{1}", for_ms = 3800}}])",
                                                     hosts, hosts - 2),
                                         "test"));
    EXPECT_EQ(run.report.figures.moves, 0) << hosts;
  }
}

// Host 9 is the spare, in the zone of hosts 0, 3 and 6.
TEST(Spares, NoneIsUsedForTheZoneThatItBootsWith) {
  const auto run = play(parse_scenario(R"(
      name = "test"
      duration_s = 7
      array = { turbines = 9, hosts = 9, zones = 3, spares = 1, spare_after_s = 2 }
      event = [{at_s = 0.5, do = "kill", target = "host:0", for_ms = 3000},
               {at_s = 0.5, do = "kill", target = "host:9", for_ms = 3300},
               {at_s = 0.5, do = "kill", target = ["host:3", "host:6"], for_ms = 4800}])",
                                       "test"));
  EXPECT_EQ(run.report.figures.moves, 0);
}

TEST(Spares, NoneIsUsedForTheZoneThatItIsCutOffWith) {
  const auto run = play(parse_scenario(R"(
      name = "test"
      duration_s = 9
      array = { turbines = 9, hosts = 9, zones = 3, spares = 1, spare_after_s = 2 }
      event = [{at_s = 2.5, do = "cut", target = ["host:0", "host:3"], for_ms = 3000},
               {at_s = 2.5, do = "cut", target = "host:9", for_ms = 3500},
               {at_s = 2.5, do = "cut", target = "host:6", for_ms = 4400}])",
                                       "test"));
  EXPECT_EQ(run.report.figures.moves, 0);
}

TEST(Spares, TheSecondIsNotTiedUpByAUnitThatCannotMove) {
  const Schedule schedule = plan(with_loopback_spares(loopback_config(5, 5), 2));
  std::set<HostId> others{0, 1, 2, 3, 4};
  for (const ReplicaPlan& replica : schedule.units[0].replicas) others.erase(replica.host);
  const auto run =
      play(parse_scenario(fmt::format(R"(
      name = "test"
      duration_s = 13
      array = {{ turbines = 5, hosts = 5, spares = 2, spare_after_s = 1 }}
      event = [{{at_s = 0.5, do = "cut", target = "turbine:0"}},
               {{at_s = 1, do = "kill", target = "host:{}"}},
               {{at_s = 7, do = "kill", target = "host:{}"}}])",
                                      schedule.units[0].replicas[0].host, *others.begin()),
                          "test"));
  EXPECT_EQ(moves_to(5, run), 2);
  EXPECT_EQ(moves_to(6, run), 3);
}

TEST(Spares, OneTakesOverAHostThatDoesNotReturnWithItsZone) {
  const auto run = play(parse_scenario(R"(
      name = "test"
      duration_s = 6
      array = { turbines = 6, hosts = 6, zones = 3, spares = 1, spare_after_s = 1 }
      event = [{at_s = 0.5, do = "kill", target = "host:1", for_ms = 2000},
               {at_s = 0.5, do = "kill", target = "host:4"}])",
                                       "test"));
  EXPECT_EQ(moves_to(6, run), 3);
}

// Some of these leaders are on the first spare.
TEST(Spares, TheSecondIsNotUsedForOneProcessOnTheFirst) {
  for (const int turbine : {0, 1, 2, 3, 4, 5}) {
    const auto run = play(parse_scenario(fmt::format(R"(
        name = "test"
        duration_s = 9
        array = {{ turbines = 6, hosts = 3, spares = 2, spare_after_s = 1 }}
        event = [{{at_s = 0.5, do = "kill", target = "host:0"}},
                 {{at_s = 5, do = "pause", target = "leader:{}", for_ms = 3000}}])",
                                                     turbine),
                                         "test"));
    EXPECT_EQ(moves_to(3, run), 6) << turbine;
    EXPECT_EQ(moves_to(4, run), 0) << turbine;
  }
}

// Hosts 6, 7 and 8 are the spares of zones 0, 1 and 2. With slow disks, all three have candidates
// by the time that the units can move.
TEST(Spares, OneIsTakenFromAZoneThatTheUnitDoesNotUse) {
  for (const int delay_ms : {1, 900}) {
    const Scenario scenario = parse_scenario(fmt::format(R"(
        name = "test"
        duration_s = 7
        array = {{ turbines = 6, hosts = 6, zones = 3, spares = 3, spare_after_s = 0.5 }}
        event = [{{at_s = 0.1, do = "slow_disk", target = "host:all", delay_ms = {}, for_ms = 2500}},
                 {{at_s = 0.5, do = "kill", target = "host:1"}},
                 {{at_s = 6, do = "kill", target = "zone:0"}}])",
                                                         delay_ms),
                                             "test");
    const auto run = play(scenario);
    EXPECT_EQ(moves_to(7, run), 3) << delay_ms;
    EXPECT_TRUE(run.report.kept_running()) << delay_ms;
  }
}

// With four zones, the spare of another zone suits some of a host's units and not others.
TEST(Spares, OneDeadHostUsesOneWhateverTheirZones) {
  for (const auto& [host, delay_ms] : {std::pair{1, 1}, {1, 900}, {2, 1}}) {
    const Scenario scenario = parse_scenario(fmt::format(R"(
        name = "test"
        duration_s = 7
        array = {{ turbines = 12, hosts = 8, zones = 4, spares = 2, spare_after_s = 0.5 }}
        event = [{{at_s = 0.1, do = "slow_disk", target = "host:all", delay_ms = {}, for_ms = 2500}},
                 {{at_s = 0.5, do = "kill", target = "host:{}"}}])",
                                                         delay_ms, host),
                                             "test");
    const auto run = play(scenario);
    EXPECT_EQ(std::max(moves_to(8, run), moves_to(9, run)), 5) << host << " " << delay_ms;
  }
}

TEST(Spares, APowerCutInAMoveLosesNoSetpoint) {
  const auto run = play_shipped("power-cut-in-a-move");
  EXPECT_GT(moves_to(7, run), 0);
  EXPECT_TRUE(run.report.recovered());
}

// Host 0 is handed its replica back while host 1 saves slowly. Then the power fails, and host 2
// loses its disk. The parameter is the host that is last to start again.
using MoveCutShort = testing::TestWithParam<int>;

TEST_P(MoveCutShort, AtAnyStepLosesNoSetpoint) {
  std::set<std::int64_t> outcomes;
  for (int after_ms = 0; after_ms < 500; after_ms += 10) {
    const auto run = play(fmt::format(R"(
        {{at_s = 0.1, do = "cut", target = "host:0", for_ms = 1000}},
        {{at_s = 1.3, do = "slow_disk", target = "host:1", delay_ms = 100, for_ms = 700}},
        {{at_s = 1.5, do = "hand_back", target = "host:0"}},
        {{at_s = {0}, do = "kill", target = ["host:all", "plant", "gateway:all"], disk = "unsynced_lost", for_ms = 50}},
        {{at_s = {0}, do = "kill", target = "host:2", disk = "empty", for_ms = 50}},
        {{at_s = {0}, do = "kill", target = "host:{1}", for_ms = 2000}},
        {{at_s = 6.5, do = "restart_turbine", target = "turbine:0"}})",
                                      1.5 + after_ms / 1e3, GetParam()),
                          {.duration_s = 7, .setpoints_per_s = 100, .spares = 1});
    EXPECT_TRUE(run.report.recovered()) << after_ms;
    outcomes.insert(static_cast<std::int64_t>(run.report.figures.moves));
  }
  // Only to the spare, or back as well. No cold start undoes a move.
  EXPECT_THAT(outcomes, testing::ElementsAre(1, 2));
}

INSTANTIATE_TEST_SUITE_P(Spares, MoveCutShort, testing::Values(0, 3));

// The spare and host 2 acknowledge what host 1 is slow to save, and the replica is handed back.
// Then the power fails, host 2 loses its disk, and the spare is the last to start.
TEST(Spares, AHandBackBesideASlowDiskLosesNoSetpointInAPowerCut) {
  const auto run = play(R"({at_s = 0.1, do = "cut", target = "host:0", for_ms = 1000},
      {at_s = 1.7, do = "slow_disk", target = "host:1", delay_ms = 500, for_ms = 1000},
      {at_s = 2, do = "hand_back", target = "host:0"},
      {at_s = 2.15, do = "kill", target = ["host:all", "plant", "gateway:all"], disk = "unsynced_lost", for_ms = 50},
      {at_s = 2.15, do = "kill", target = "host:2", disk = "empty", for_ms = 50},
      {at_s = 2.15, do = "kill", target = "host:3", for_ms = 4000},
      {at_s = 9, do = "reform", target = "turbine:all"})",
                        {.turbines = 6, .duration_s = 10, .setpoints_per_s = 150, .spares = 1});
  EXPECT_GE(moves_to(3, run), 6);
  EXPECT_GT(run.report.figures.setpoints_saved, 200);
}

// NEW-43. Nothing that the leader sends arrives for 50 ms, and the other replica that stays dies.
TEST(Spares, AHandBackRidesThroughACutAndADeathAtAnyInstant) {
  for (int after_us = 0; after_us < 300'000; after_us += after_us < 50'000 ? 300 : 1300) {
    const double death_s = 3 + after_us / 1e6;
    const auto run =
        play(fmt::format(R"({{at_s = 0.1, do = "cut", target = "host:1", for_ms = 1200}},
        {{at_s = 3, do = "hand_back", target = "host:1"}},
        {{at_s = {}, do = "cut", one_way = true, target = "host:2", for_ms = 50}},
        {{at_s = {}, do = "kill", target = "host:0"}})",
                         death_s - 0.005, death_s),
             {.duration_s = 5, .setpoints_per_s = 0, .spares = 1});
    ASSERT_THAT(run.report.stopped_turbines, IsEmpty()) << after_us;
    ASSERT_LE(run.report.figures.unserved, 15) << after_us;
  }
}

// Host 0 returns just as its replica's move is decided. Its peers have restarted meanwhile,
// and take none of its frames until it has answered their challenges.
TEST(Spares, OneMayGetAReplicaThatVotesAgainButIsNotYetHeard) {
  std::int64_t moves = 0;
  for (int cut_ms = 1400; cut_ms < 1700; cut_ms += 10) {
    const Scenario scenario = scenario_with(fmt::format(R"(
        {{at_s = 0.1, do = "cut", target = "host:0", from = ["host:1", "host:2", "host:3"], for_ms = {}}},
        {{at_s = 0.2, do = "kill", target = "host:1", for_ms = 10}},
        {{at_s = 0.4, do = "kill", target = "host:2", for_ms = 10}})",
                                                        cut_ms),
                                            {.duration_s = 2.5, .spares = 1, .spare_after_s = 1});
    moves += moves_to(3, play(scenario));
  }
  EXPECT_THAT(moves, testing::AllOf(testing::Gt(0), testing::Lt(30)));
}

TEST(Stages, GrowthAndRetirementCostNoCycle) {
  const auto run = play_shipped("growth");
  EXPECT_EQ(run.report.run.turbines(), 40);
  EXPECT_GT(run.report.figures.turbine_cycles, 30 * 1000 + 10 * 700);  // the new ones are judged
  EXPECT_GT(run.report.figures.moves, 0);
  EXPECT_TRUE(run.report.recovered());
}

TEST(Stages, OneThatCannotBeFinishedFailsTheRunButStopsNothing) {
  const auto run = simulate(scenario_with(R"(
      {at_s = 0.1, do = "grow", new_hosts = 1},
      {at_s = 0.1, do = "kill", target = "host:3"})",
                                          {.turbines = 4}));
  EXPECT_THAT(run.failures, testing::ElementsAre("a stage was not finished"));
  EXPECT_TRUE(run.report.passed() && run.report.recovered());
  EXPECT_EQ(run.report.figures.unserved, 0);
}

// A candidate is left over from the first takeover, and its time runs out during the second.
TEST(Spares, AReplicaThatHasJustBeenAdmittedIsNotEndedAsAStaleCandidate) {
  for (int at_ms = 2000; at_ms < 2400; at_ms += 10) {
    const auto run = play(fmt::format(R"(
        {{at_s = 0.1, do = "kill", target = "host:0", for_ms = 900}},
        {{at_s = 1.2, do = "hand_back", target = "host:0"}},
        {{at_s = {}, do = "kill", target = "host:0"}})",
                                      at_ms / 1e3),
                          {.duration_s = 4, .spares = 1});
    const auto admissions = count(run, &UnitEvidence::events, [](const Recorded<Event>& event) {
      return event.kind == EventKind::admitted && event.host == 3;
    });
    EXPECT_EQ(admissions, 2) << at_ms;
  }
}

// The second spare waits longer before it starts candidates. So a unit can take one that is left
// over, and its time can run out, before the monitor knows that it is needed.
TEST(Spares, TheSecondSpareKeepsALeftoverCandidateThatHasJustBeenAssigned) {
  for (int at_ms = 2400; at_ms < 2800; at_ms += 10) {
    const auto run = play(fmt::format(R"(
        {{at_s = 0.1, do = "kill", target = "host:3"}},
        {{at_s = 0.1, do = "kill", target = "host:0", for_ms = 1500}},
        {{at_s = 1.8, do = "hand_back", target = "host:0"}},
        {{at_s = {}, do = "kill", target = "host:0"}})",
                                      at_ms / 1e3),
                          {.duration_s = 5.5, .spares = 2});
    const auto assignments = count(run, &UnitEvidence::events, [](const Recorded<Event>& event) {
      return event.kind == EventKind::assigned_here && event.host == 4;
    });
    EXPECT_EQ(assignments, 2) << at_ms;
  }
}

// Host 1 receives the first sample after the plant's outage, but the others have had no frame
// from it for a long time.
TEST(Spares, AReplicaThatFellSilentWhileThePlantWasAwayIsNotReintegratedAgain) {
  const auto run = play(R"({at_s = 0.1, do = "kill", target = "plant", for_ms = 10},
      {at_s = 1.2, do = "cut", target = "host:1", one_way = true, for_ms = 1500})",
                        {.duration_s = 4, .setpoints_per_s = 0, .spares = 1});
  EXPECT_EQ(moves_to(3, run), 1);
}

TEST(Spares, AReplicaThatFellSilentWhileThePlantWasAwayIsAbsentFromTheSecondStepAfterIt) {
  const auto run = play(R"({at_s = 0.1, do = "kill", target = "plant", for_ms = 10},
      {at_s = 1.2, do = "cut", target = "host:1", one_way = true, for_ms = 1500})",
                        {.duration_s = 4, .setpoints_per_s = 0, .spares = 1});
  const auto& steps = run.evidence.units.at(0).steps;
  const auto gap = std::ranges::adjacent_find(
      steps, [](const auto& one, const auto& next) { return next.cycle - one.cycle > 100; });
  ASSERT_NE(gap, steps.end());
  const auto is_absence_in_second_step = [&](const Event& event) {
    return event.kind == EventKind::absent && event.cycle == std::next(gap)->cycle + 1;
  };
  EXPECT_EQ(count(run, &UnitEvidence::events, is_absence_in_second_step), 1);
}

TEST(Spares, HandBackAReplicaThatLeadsThoughItIsCutFromTheGateways) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "host:2", for_ms = 2000},
      {at_s = 4.8, do = "cut", target = "host:3", from = "gateway:all"},
      {at_s = 5, do = "hand_back", target = "host:2"})",
                        {.turbines = 6, .duration_s = 8, .setpoints_per_s = 0, .spares = 1});
  EXPECT_EQ(moves_to(2, run), 6);
}

// A move can do without one disk, but not without two.
constexpr std::array disks_that_delay_a_move{R"("host:1")", R"(["host:1", "host:2"])",
                                             R"(["host:1", "plant"])"};

// The disk first fills just after it has been tested for the move.
TEST(Spares, AMoveWaitsForADiskThatFillsAgainAndAgain) {
  for (const char* disks : disks_that_delay_a_move) {
    const Scenario scenario =
        scenario_with(fmt::format(R"({{at_s = 0.1, do = "kill", target = "host:0"}},
      {{at_s = 0.5, do = "slow_disk", target = {0}, delay_ms = 100, for_ms = 250}},
      {{at_s = 0.75, do = "full_disk", target = {0}, for_ms = 2250}},
      {{at_s = 2.9, do = "full_disk", target = {0}, for_ms = 2500}})",
                                  disks),
                      {.duration_s = 6, .setpoints_per_s = 0, .spares = 1});
    const auto run = play(scenario);
    EXPECT_EQ(moves_to(3, run), 1);
    EXPECT_TRUE(run.report.recovered());
  }
}

// With host 2 dead as well, the new plant finds only one member. The disk fills just after it has
// been tested for the move.
TEST(Spares, AReplicaThatIsVacantWhenThePlantDiesCountsAsALostReplica) {
  for (const char* disks : disks_that_delay_a_move) {
    const Scenario scenario =
        scenario_with(fmt::format(R"({{at_s = 0.1, do = "kill", target = "host:0", for_ms = 900}},
      {{at_s = 2.9, do = "slow_disk", target = {0}, delay_ms = 100, for_ms = 150}},
      {{at_s = 3, do = "hand_back", target = "host:0"}},
      {{at_s = 3.05, do = "full_disk", target = {0}, for_ms = 350}},
      {{at_s = 3.3, do = "kill", target = "plant", for_ms = 10}},
      {{at_s = 4, do = "kill", target = "host:2", for_ms = 2000}})",
                                  disks),
                      {.duration_s = 8, .setpoints_per_s = 0, .spares = 1});
    const auto run = play(scenario);
    EXPECT_EQ(moves_to(0, run), 1);
    EXPECT_TRUE(run.report.recovered());
  }
}

// The hand-back waits in its gateway for the host to return. By then the host is being retired.
TEST(Stages, NoReplicaGoesBackToAHostThatThePlanTakesItFrom) {
  for (int away_ms = 900; away_ms < 1500; away_ms += 50) {
    const auto run = play(fmt::format(R"(
        {{at_s = 0.1, do = "kill", target = "host:0", for_ms = {}}},
        {{at_s = 0.6, do = "hand_back", target = "host:0"}},
        {{at_s = 0.6, do = "retire", target = "host:0"}})",
                                      away_ms),
                          {.turbines = 4, .hosts = 4, .duration_s = 4});
    EXPECT_EQ(moves_to(0, run), 0) << away_ms;
    EXPECT_THAT(run.report.degraded_turbines, IsEmpty()) << away_ms;
  }
}

}  // namespace
}  // namespace tidal::lab::sim
