// Replicas that are heard, and yet cannot do their part.
#include <gmock/gmock.h>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

TEST(ADrain, IsRefusedWhileAnotherReplicasDiskHangs) {
  const auto run = play(R"({at_s = 0.5, do = "slow_disk", target = "host:0", delay_ms = 60000},
                           {at_s = 2.5, do = "drain", target = "host:1"})",
                        {.duration_s = 4});
  EXPECT_EQ(count(run, EventKind::drained), 0);
}

TEST(ADrain, IsRefusedIfAnotherReplicasDiskHasBrokenUnused) {
  for (const auto& [host, drains] : {std::pair{0, 0}, {2, 0}, {1, 1}}) {
    const auto run = play(fmt::format(R"({{at_s = 0.5, do = "failing_disk", target = "host:{}"}},
                                         {{at_s = 1, do = "drain", target = "host:1"}})",
                                      host),
                          {.setpoints_per_s = 0});
    EXPECT_EQ(count(run, EventKind::drained), drains) << host;
  }
}

TEST(AMove, DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "host:0", for_ms = 2000},
                           {at_s = 3, do = "failing_disk", target = "host:1"},
                           {at_s = 3.5, do = "hand_back", target = "host:0"})",
                        {.duration_s = 6, .setpoints_per_s = 0, .spares = 1});
  EXPECT_THAT(run.evidence.units.at(0).configurations.back().configuration.assignment.hosts,
              testing::Contains(3));
  EXPECT_EQ(run.report.figures.moves, 1);
  EXPECT_EQ(run.report.figures.unserved, 0);
}

// Host 0's replica is on the spare, and is handed back at 3 s.
Run play_hand_back(std::string_view fault, int host, int after_ms, std::string_view more = {}) {
  return play(fmt::format(R"({{at_s = 0.1, do = "cut", target = "host:0", for_ms = 1000}},
                             {{at_s = 3, do = "hand_back", target = "host:0"}},
                             {{at_s = {}, do = "{}", target = "host:{}"{}}})",
                          3 + after_ms / 1e3, fault, host, more),
              {.duration_s = 4.5, .spares = 1});
}

TEST(AMove, OutlivesTheDeathOfEitherReplicaThatStays) {
  for (const int host : {1, 2}) {
    for (int after_ms = 0; after_ms < 150; after_ms += 4) {
      const auto run = play_hand_back("kill", host, after_ms);
      EXPECT_TRUE(run.report.kept_running()) << host << " " << after_ms;
      EXPECT_EQ(run.evidence.units.at(0).cold_starts.size(), 1) << host << " " << after_ms;
    }
  }
}

TEST(AMove, OutlivesAQuickRestartOfEitherReplicaThatStays) {
  for (const int host : {1, 2}) {
    for (int after_ms = 30; after_ms < 90; after_ms += 4) {
      const auto run = play_hand_back("kill", host, after_ms, ", for_ms = 10");
      EXPECT_TRUE(run.report.kept_running()) << host << " " << after_ms;
      EXPECT_EQ(run.evidence.units.at(0).cold_starts.size(), 1) << host << " " << after_ms;
    }
  }
}

// The replica that leaves misses the move, for up to ten cycles, or its vote is lost.
TEST(AMove, OutlivesADeathWhileTheReplicaThatLeavesIsAway) {
  for (const std::string_view fault :
       {R"(do = "pause")", R"(do = "cut")", R"(do = "cut", one_way = true)"}) {
    for (const int host : {1, 2}) {
      for (int after_ms = 15; after_ms < 60; after_ms += 5) {
        const auto run =
            play(fmt::format(R"({{at_s = 0.1, do = "cut", target = "host:0", for_ms = 1000}},
                                {{at_s = 3, do = "hand_back", target = "host:0"}},
                                {{at_s = {}, {}, target = "spare:0", for_ms = 100}},
                                {{at_s = {}, do = "kill", target = "host:{}"}})",
                             3 + (after_ms - 2) / 1e3, fault, 3 + after_ms / 1e3, host),
                 {.duration_s = 4.5, .spares = 1});
        EXPECT_TRUE(run.report.kept_running()) << fault << " " << host << " " << after_ms;
      }
    }
  }
}

TEST(AMove, IsFinishedOrNotBegunIfEitherDiskBreaks) {
  for (const int host : {1, 2}) {
    for (int after_ms = 0; after_ms < 150; after_ms += 10) {
      const auto run = play_hand_back("failing_disk", host, after_ms);
      EXPECT_TRUE(run.report.recovered()) << host << " " << after_ms;
    }
  }
}

TEST(AReplica, ThatRestartsWhileItsTurbineIsSilentCanStandInForAnyOther) {
  for (int restarted = 0; restarted < 3; ++restarted) {
    for (const int dead : {(restarted + 1) % 3, (restarted + 2) % 3}) {
      const auto run = play(fmt::format(R"(
          {{at_s = 1, do = "pause", target = "plant", for_ms = 1000}},
          {{at_s = 1.2, do = "kill", target = "host:{}", for_ms = 50}},
          {{at_s = 1.8, do = "kill", target = "host:{}"}})",
                                        restarted, dead));
      EXPECT_EQ(run.report.figures.latched_stops, 0) << restarted << " " << dead;
      EXPECT_TRUE(run.report.uncommanded_turbines.empty()) << restarted << " " << dead;
    }
  }
}

TEST(AColdStart, CanBeForcedWithoutAReplicaThatIsHeardButHasNoSamples) {
  for (int host = 0; host < 3; ++host) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.5, do = "cut", target = "host:{}", from = "plant"}},
                            {{at_s = 1, do = "kill", target = "host:all", for_ms = 200}},
                            {{at_s = 3, do = "reform", target = "turbine:0"}})",
                         host),
             {.duration_s = 4});
    const auto& starts = run.evidence.units.at(0).cold_starts;
    ASSERT_EQ(starts.size(), 2) << host;
    EXPECT_TRUE(starts.back().forced);
  }
}

TEST(AColdStart, CanBeForcedThoughTheReplicaWithoutSamplesHasTheNewestDisk) {
  const auto run = play(R"({at_s = 0.5, do = "cut", target = "host:0", from = "plant"},
      {at_s = 1, do = "kill", target = "host:0", for_ms = 200},
      {at_s = 1, do = "kill", target = ["host:1", "host:2"], disk = "empty", for_ms = 200},
      {at_s = 3, do = "reform", target = "turbine:0"})",
                        {.duration_s = 4});
  EXPECT_TRUE(run.evidence.units.at(0).cold_starts.back().forced);
}

TEST(AColdStart, AfterAMoveNeedsNoForceThoughOneDiskCannotSave) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 1500},
      {at_s = 4, do = "kill", target = "unit:0", for_ms = 300},
      {at_s = 4.1, do = "failing_disk", target = "host:1"},
      {at_s = 7, do = "restart_turbine", target = "turbine:0"})",
                        {.duration_s = 8, .setpoints_per_s = 0, .spares = 1});
  const UnitEvidence& unit = run.evidence.units.at(0);
  EXPECT_EQ(moves_to(3, run), 1);
  EXPECT_EQ(cold_starts_of(unit).size(), 2);
  EXPECT_EQ(unit.samples.back().latched_stop, Cycle{});
}

// A replica reports its disk only once it knows that its hosts are saved there. The only disk that
// will keep the order fails at each moment of a move, and so at times just before it knows that.
TEST(AColdStart, CanBeForcedFromTheNewestDiskThoughThatCannotSave) {
  int forced = 0;
  for (int fails_ms = 1'500; fails_ms < 1'800; fails_ms += 5) {
    SCOPED_TRACE(fails_ms);
    const auto run = play(fmt::format(R"(
        {{at_s = 0.5, do = "kill", target = "host:2"}},
        {{at_s = 0.6, do = "curtail", percent = 60, target = "turbine:0"}},
        {{at_s = {}, do = "failing_disk", target = "host:1"}},
        {{at_s = 3, do = "kill", target = ["host:0", "spare:0"], disk = "empty", for_ms = 300}},
        {{at_s = 3, do = "kill", target = "host:1", for_ms = 300}},
        {{at_s = 6, do = "reform", target = "turbine:0"}},
        {{at_s = 7, do = "restart_turbine", target = "turbine:0"}})",
                                      fails_ms / 1e3),
                          {.duration_s = 8, .setpoints_per_s = 0, .spares = 1, .spare_after_s = 1});
    const UnitEvidence& unit = run.evidence.units.at(0);
    ASSERT_EQ(cold_starts_of(unit).size(), 2);
    const bool has_moved = count(run, EventKind::assigned_here) > 0;
    if (has_moved && cold_starts_of(unit).back().at > *run.report.run.judged_from + 6s) ++forced;
    EXPECT_EQ(unit.steps.back().setpoints.power_limit_w, 300'000);
    EXPECT_EQ(unit.samples.back().latched_stop, Cycle{});
  }
  EXPECT_GT(forced, 0);
}

TEST(AColdStart, EndsItsHoldThoughItsLeaderIsCutFromTheGateways) {
  for (int host = 0; host < 3; ++host) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.5, do = "cut", target = "host:{}", from = "gateway:all"}},
                       {{at_s = 1, do = "kill", target = "host:all", for_ms = 200}},
                       {{at_s = 3, do = "restart_turbine", target = "turbine:0"}})",
                         host),
             {.duration_s = 4, .setpoints_per_s = 0});
    EXPECT_TRUE(run.report.recovered()) << host;
  }
}

// An engineer forces the cold start and restarts the turbine, twice a second from 7 s on.
Run play_with_engineer(std::string_view events) {
  return play(fmt::format(R"({},
      {{at_s = 7, do = "reform", target = "turbine:0", every_s = 0.5, times = 8}},
      {{at_s = 7.25, do = "restart_turbine", target = "turbine:0", every_s = 0.5, times = 8}})",
                          events),
              {.duration_s = 16, .setpoints_per_s = 0, .spares = 1, .spare_after_s = 1});
}

TEST(AMove, ThatOnlyTheGatewaysRememberIsTaughtToTheUnitAgain) {
  const auto run = play_with_engineer(R"(
      {at_s = 1.8, do = "kill", target = "host:2", for_ms = 1800},
      {at_s = 2.1, do = "curtail", percent = 60, target = "turbine:0"},
      {at_s = 3.3, do = "kill", target = ["plant", "host:0", "host:1"], disk = "empty", for_ms = 200})");
  EXPECT_TRUE(run.report.recovered());
  const UnitEvidence& unit = run.evidence.units.at(0);
  EXPECT_EQ(unit.steps.back().setpoints.power_limit_w, 300'000);
  // The limit must come from the spare's disk, though an engineer could retake it from a witness.
  EXPECT_EQ(unit.cold_starts.back().from.revision, Revision{1});
}

// If the power fails before a gateway has heard of the move, the limit must come from a witness.
TEST(AMove, ThatOnlyTheSpareRemembersLosesNoLimit) {
  for (int dies_ms = 1800; dies_ms <= 2100; dies_ms += 20) {
    const auto run = play_with_engineer(fmt::format(R"(
        {{at_s = {}, do = "kill", target = "host:2", for_ms = {}}},
        {{at_s = 2.1, do = "curtail", percent = 60, target = "turbine:0"}},
        {{at_s = 3.3, do = "kill", target = ["plant", "host:0", "host:1"], disk = "empty", for_ms = 200}})",
                                                    dies_ms / 1e3, 3600 - dies_ms));
    EXPECT_TRUE(run.report.recovered()) << dies_ms;
    EXPECT_EQ(run.evidence.units.at(0).steps.back().setpoints.power_limit_w, 300'000) << dies_ms;
  }
}

// Host 2 restarts, or it would finish the move alone.
TEST(AMove, ThatIsHalfDoneIsDroppedByAForcedColdStartThatWouldHaveOneMember) {
  const auto run = play_with_engineer(R"(
      {at_s = 0.4, do = "slow_disk", target = "host:0", delay_ms = 900},
      {at_s = 0.5, do = "kill", target = "host:1", for_ms = 3500},
      {at_s = 2.9, do = "kill", target = "host:0"},
      {at_s = 2.9, do = "kill", target = "host:2", for_ms = 100})");
  const UnitEvidence& unit = run.evidence.units.at(0);
  ASSERT_TRUE(has_moved(unit));
  EXPECT_LT(unit.cold_starts.size(), 4);
  EXPECT_EQ(unit.samples.back().latched_stop, Cycle{});
}

// Host 2 comes back believing that host 0's replica is on the spare, which is dead. The plant's
// disk is from before the move, or it has none and a later clock. Otherwise cycle numbers could go
// back, which P1 excludes.
TEST(AMove, ThatAForcedColdStartHasLostPutsNoSoundReplicaOut) {
  for (
      const std::string_view loss : {
          R"({at_s = 3.5, do = "kill", target = "plant", disk = "stale", for_ms = 200},
              {at_s = 3.5, do = "kill", target = ["host:0", "host:1", "gateway:all"], disk = "empty", for_ms = 200})",
          R"({at_s = 3.5, do = "kill", target = ["plant", "host:0", "host:1", "gateway:all"], disk = "empty", for_ms = 200},
              {at_s = 3.75, do = "clock", target = "turbine:0", step_us = 10000000})"}) {
    const auto run = play_with_engineer(fmt::format(R"(
        {{at_s = 0.5, do = "kill", target = "host:0", for_ms = 2500}},
        {{at_s = 3.5, do = "kill", target = "host:3"}},
        {{at_s = 3.5, do = "kill", target = "host:2", for_ms = 8500}}, {})",
                                                    loss));
    EXPECT_TRUE(run.report.recovered()) << loss;
    EXPECT_EQ(run.evidence.units.at(0).cold_starts.size(), 2) << loss;
  }
}

// The plant starts with a later clock, or cycle numbers would go back whenever the restarts happen
// to reset all three clocks.
TEST(AMove, ThatAForcedColdStartHasLostKeepsNoReturningReplicaOut) {
  const auto run = play_with_engineer(R"(
      {at_s = 0.5, do = "kill", target = "host:0", for_ms = 1500},
      {at_s = 2.5, do = "hand_back", target = "host:0"},
      {at_s = 3.5, do = "kill", target = ["host:2", "host:3"], for_ms = 8500},
      {at_s = 3.5, do = "kill", target = ["plant", "host:0", "host:1", "gateway:all"], disk = "empty", for_ms = 200},
      {at_s = 3.75, do = "clock", target = "turbine:0", step_us = 10000000})");
  EXPECT_TRUE(run.report.recovered());
}

}  // namespace
}  // namespace tidal::lab::sim
