// A drained host's replicas go to a spare and come back, and their units keep three voters.
#include <gmock/gmock.h>

#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::IsEmpty;

// Host 3 is the first spare.
constexpr Setting one_spare{.turbines = 3, .duration_s = 5, .spares = 1, .spare_after_s = 20};
constexpr Setting two_spares{.turbines = 3, .duration_s = 8, .spares = 2, .spare_after_s = 1};

TEST(Evacuation, LeavesTheHostDrainedUntilTheUndrainBringsItsReplicasBack) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 3000},
      {at_s = 1.5, do = "kill", target = "host:0", for_ms = 500, disk = "empty"},
      {at_s = 2.2, do = "hand_back", target = "host:0"})",
                        one_spare);
  EXPECT_EQ(moves_to(3, run), 3);
  EXPECT_EQ(moves_to(0, run), 3);
  const auto is_early = [&](const Recorded<Event>& event) {
    const bool is_back = event.kind == EventKind::assigned_here && event.host == 0;
    return (is_back || event.kind == EventKind::undrained) &&
           event.at > *run.report.run.judged_from + 2100ms &&
           event.at < *run.report.run.judged_from + 3500ms;
  };
  EXPECT_EQ(count(run, &UnitEvidence::events, is_early), 0);
  EXPECT_EQ(count(run, EventKind::undrained), 3);
  EXPECT_EQ(run.report.figures.unserved, 0);
  EXPECT_EQ(run.report.figures.setpoints_unknown, 0);
}

TEST(Evacuation, EndsWhenAHostThatWasUndrainedWhileOffRunsAgain) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 1500},
      {at_s = 1.5, do = "kill", target = "host:0", for_ms = 2000},
      {at_s = 2.5, do = "kill", target = "gateway:all"})",
                        one_spare);
  EXPECT_EQ(moves_to(0, run), 3);
}

TEST(Evacuation, EndsForAHostThatWasUndrainedWhileOffThoughAnotherWasDrainedSince) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 1500},
      {at_s = 1.5, do = "kill", target = "host:0", for_ms = 4500},
      {at_s = 3, do = "drain", target = "host:1", for_ms = 2000})",
                        two_spares);
  EXPECT_EQ(moves_to(4, run), 3);
  EXPECT_EQ(moves_to(0, run), 3);
}

TEST(Evacuation, EndsForOneHostWhileAnEarlierOneIsStillOff) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 1500},
      {at_s = 1.5, do = "kill", target = "host:0"},
      {at_s = 3, do = "drain", target = "host:1", for_ms = 2000})",
                        two_spares);
  EXPECT_EQ(moves_to(1, run), 3);
}

TEST(Evacuation, WaitsForTheSpareOfItsZoneToEndTheLastOne) {
  const auto run = play(parse_scenario(R"(
      duration_s = 7
      array = { turbines = 4, hosts = 6, spares = 3, zones = 3 }
      event = [{at_s = 0.5, do = "drain", target = "host:0", for_ms = 800},
               {at_s = 1.8, do = "drain", target = "host:3"}])",
                                       "test"));
  EXPECT_EQ(moves_to(6, run), 4);
}

TEST(ASpare, ThatCannotCatchUpIsPassedOver) {
  for (const char* fault : {"drain", "kill"}) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.1, do = "cut", target = "host:3", from = "plant"}},
        {{at_s = 0.5, do = "{}", target = "host:0"}})",
                         fault),
             two_spares);
    EXPECT_EQ(moves_to(4, run), 3) << fault;
  }
}

TEST(ASpare, ThatIsDrainedGetsNoReplicaThoughEveryGatewayIsDead) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:3"},
      {at_s = 1.5, do = "kill", target = "gateway:all"},
      {at_s = 2, do = "kill", target = "host:0"})",
                        two_spares);
  EXPECT_EQ(moves_to(4, run), 3);
}

TEST(ASpare, StaysDrainedOnceItHasHandedItsReplicasBack) {
  const auto run = play(R"({at_s = 0.2, do = "kill", target = "host:0", for_ms = 2300},
      {at_s = 3, do = "drain", target = "host:3"},
      {at_s = 4, do = "hand_back", target = "host:0"},
      {at_s = 6, do = "kill", target = "host:0"})",
                        {.duration_s = 9, .spares = 1});
  EXPECT_EQ(moves_to(0, run), 1);
  EXPECT_EQ(moves_to(3, run), 1);
}

TEST(ASpare, IsNeverDrainedAlongWithAHostThatWouldMoveThere) {
  for (int after_ms = 100; after_ms < 400; after_ms += 50) {
    const auto run = play(fmt::format(R"({{at_s = 0.5, do = "drain", target = "host:3"}},
        {{at_s = {}, do = "drain", target = "host:0"}})",
                                      0.5 + after_ms / 1e3),
                          {.spares = 1});
    EXPECT_EQ(moves_to(3, run), 0) << after_ms;
  }
}

TEST(AReplacedHost, GetsNoReplicaBackWhileItIsDrained) {
  const auto run = play(R"({at_s = 0.2, do = "kill", target = "host:0", for_ms = 2000},
      {at_s = 3, do = "drain", target = "host:0"},
      {at_s = 4, do = "hand_back", target = "host:0"})",
                        {.duration_s = 6, .spares = 1});
  EXPECT_EQ(moves_to(3, run), 1);
  EXPECT_EQ(moves_to(0, run), 0);
}

TEST(Evacuation, GoesOnAtASecondSpareIfTheFirstDies) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 5000},
      {at_s = 2, do = "kill", target = "host:3"})",
                        two_spares);
  for (const HostId host : std::array<HostId, 3>{3, 4, 0})
    EXPECT_EQ(moves_to(host, run), 3) << host;
  EXPECT_EQ(run.report.figures.unserved, 0);
}

TEST(Evacuation, UsesTheSecondSpareIfTheFirstStandsInForADeadHost) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "host:1"},
      {at_s = 4, do = "drain", target = "host:0"})",
                        two_spares);
  EXPECT_EQ(moves_to(3, run), 3);
  EXPECT_EQ(moves_to(4, run), 3);
}

TEST(Evacuation, DoesNotHappenWithoutAnIdleSpare) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "host:1"},
      {at_s = 3, do = "drain", target = "host:0"})",
                        {.turbines = 3, .duration_s = 6, .spares = 1});
  EXPECT_EQ(count(run, EventKind::drained), 3);
  EXPECT_EQ(run.report.figures.moves, 3);
}

// Host 6 is the spare. Some of these hosts share no unit with host 0, and so can be drained.
TEST(Evacuation, LeavesTheSpareToAHostThatIsAlreadySilent) {
  std::int64_t drained = 0;
  for (HostId host = 1; host < 6; ++host) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.5, do = "kill", target = "host:0"}},
        {{at_s = 1.5, do = "drain", target = "host:{}"}})",
                         host),
             {.turbines = 2, .hosts = 6, .duration_s = 5, .spares = 1, .spare_after_s = 3});
    drained += count(run, EventKind::drained);
    EXPECT_EQ(run.report.figures.moves, 1) << host;
    for (const UnitEvidence& unit : run.evidence.units) {
      const HostHistory history{unit};
      for (const ReplicaMove& move : history.moves()) EXPECT_EQ(move.from, 0) << host;
    }
  }
  EXPECT_EQ(drained, 3);
}

TEST(Evacuation, StillAllowsAUnitOnlyOneDrain) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0"},
      {at_s = 2, do = "drain", target = "host:1", for_ms = 500},
      {at_s = 3, do = "drain", target = "host:3", for_ms = 500})",
                        one_spare);
  EXPECT_EQ(count(run, EventKind::drained), 3);
  EXPECT_EQ(count(run, EventKind::undrained), 0);
  EXPECT_EQ(run.report.figures.moves, 3);
}

TEST(Evacuation, ServesEachHostInTurn) {
  const auto run = play(R"({at_s = 0.5, do = "drain", target = "host:0", for_ms = 2500},
      {at_s = 3.5, do = "drain", target = "host:1", for_ms = 2500},
      {at_s = 6.5, do = "drain", target = "host:2", for_ms = 2500})",
                        {.turbines = 3, .duration_s = 10, .spares = 1});
  EXPECT_EQ(moves_to(3, run), 9);
  EXPECT_EQ(run.report.figures.moves, 18);
  EXPECT_EQ(run.report.figures.unserved, 0);
}

TEST(Evacuation, IsTakenBackByAnUndrainInAnyCycle) {
  std::set<std::int64_t> outcomes;
  for (int for_ms = 50; for_ms < 700; for_ms += 10) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.2, do = "drain", target = "host:0", for_ms = {}}})", for_ms),
             {.duration_s = 2, .spares = 1});
    EXPECT_EQ(moves_to(0, run), moves_to(3, run)) << for_ms;
    EXPECT_EQ(run.report.figures.unserved, 0) << for_ms;
    outcomes.insert(moves_to(3, run));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(0, 1));
}

TEST(Evacuation, BeginsAnewAfterADrainInAnyCycleOfTheReturn) {
  std::set<std::int64_t> outcomes;
  for (int after_ms = 0; after_ms < 300; after_ms += 10) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.2, do = "drain", target = "host:0", for_ms = 1000}},
            {{at_s = {}, do = "drain", target = "host:0", every_s = 0.5, times = 2}})",
                         1.2 + after_ms / 1e3),
             {.duration_s = 4, .spares = 1});
    EXPECT_EQ(moves_to(3, run), moves_to(0, run) + 1) << after_ms;
    EXPECT_EQ(run.report.figures.unserved, 0) << after_ms;
    outcomes.insert(moves_to(0, run));
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(0, 1));
}

// ---- A fault in every cycle of a move. The parameter is the host that it hits ----

// Host 0 goes to the spare after 0.2 s, and comes back after 2 s. By then it leads again.
constexpr auto there_and_back = R"({at_s = 0.2, do = "drain", target = "host:0", for_ms = 1800})";
constexpr Setting one_unit{
    .duration_s = 3.5, .setpoints_per_s = 50, .spares = 1, .spare_after_s = 20};

// From each order until a few cycles after the new host counts. The step is no divisor of a cycle,
// so the instants fall into every slot too.
std::vector<double> instants_of_both_moves_s() {
  constexpr Duration step = TIDAL_SWEEP_STRIDE * 3700us;
  const Run run = play(there_and_back, one_unit);
  const HostHistory history{run.evidence.units.at(0)};
  std::vector<double> instants;
  EXPECT_EQ(history.moves().size(), 2);
  for (const ReplicaMove& move : history.moves()) {
    const Duration ordered = move.to == 0 ? 2000ms : 200ms;
    const Duration end = move.at - *run.report.run.judged_from + 40ms;
    for (Duration at = ordered; at < end; at += step) instants.push_back(in_s(at));
  }
  return instants;
}

using FaultInAMove = testing::TestWithParam<int>;

TEST_P(FaultInAMove, CostsNoCycle) {
  for (const double at_s : instants_of_both_moves_s()) {
    for (const char* fault :
         {R"("kill")", R"("kill", disk = "empty", for_ms = 30)", R"("pause", for_ms = 25)",
          R"("cut", for_ms = 200)", R"("cut", one_way = true, for_ms = 50)"}) {
      const auto run = play(fmt::format(R"({}, {{at_s = {}, target = "host:{}", do = {}}})",
                                        there_and_back, at_s, GetParam(), fault),
                            one_unit);
      ASSERT_EQ(run.report.figures.unserved, 0) << fault << " at " << at_s;
    }
  }
}

// Nothing that one host sends arrives for 50 ms, and meanwhile another dies for good.
TEST_P(FaultInAMove, IsRiddenThroughAlongWithADeath) {
  for (const double at_s : instants_of_both_moves_s()) {
    for (const int dead : {0, 1, 2, 3}) {
      const auto run = play(fmt::format(R"({},
          {{at_s = {}, do = "cut", one_way = true, target = "host:{}", for_ms = 50}},
          {{at_s = {}, do = "kill", target = "host:{}"}})",
                                        there_and_back, at_s, GetParam(), at_s + 0.005, dead),
                            one_unit);
      ASSERT_THAT(run.report.stopped_turbines, IsEmpty()) << dead << " at " << at_s;
      ASSERT_LE(run.report.figures.unserved, 15) << dead << " at " << at_s;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Evacuation, FaultInAMove, testing::Values(0, 1, 2, 3));

}  // namespace
}  // namespace tidal::lab::sim
