// How a unit goes on in a new run. cold_start_test.cpp and lost_disks_test.cpp have more on disks.
#include <gtest/gtest.h>

#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr std::array<std::array<ReplicaIndex, replicas_per_unit>, 6> every_casting{
    {{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}};

Rig::Network without(ReplicaIndex index) {
  return [=](Rig::Frame& frame) { return frame.from.index != index && frame.to.index != index; };
}

class ANewRun : public testing::Test {
 protected:
  ANewRun() { begin(); }

  void begin() {
    unit = Insider::running();
    run(20ms);
    first = sampled.run;
    generation = voted.generation;
  }

  void run(Duration span, const Rig::Network& network = Rig::delivers) {
    unit.run(span, {}, [&](Rig::Frame& frame) {
      sampled = frame.as<SampleFrame>().value_or(sampled);
      if (const auto ballot = frame.as<Vote>().value_or(Vote{}).ballot) voted = ballot->command;
      return network(frame);
    });
  }

  void restart_turbine_until_its_base(const Rig::Network& network = Rig::delivers) {
    unit.perform(Restart{turbine_node_index});
    sampled = {};
    for (int cycle = 0; cycle < 600 && !sampled.base; ++cycle) run(10ms, network);
  }

  [[nodiscard]] bool has_pair() const { return sampled.place > Place{1} && sampled.poll.obeyed; }
  [[nodiscard]] gateway::TurbineView view() const {
    return unit.gateway().view().turbine(Rig::unit, unit.now());
  }

  Insider unit;
  SampleFrame sampled;
  Command voted;
  LogRun first;
  Cycle generation;
};

TEST_F(ANewRun, HasAHigherNumberAndEpochThoughTheTurbineHasForgottenBoth) {
  for (std::uint32_t number = first.number, round = 0; round < 3; ++round) {
    const Epoch epoch = voted.epoch;
    restart_turbine_until_its_base();
    run(100ms);
    EXPECT_GT(sampled.run.number, std::exchange(number, sampled.run.number));
    EXPECT_GT(sampled.poll.obeyed.value().epoch, epoch);
    EXPECT_EQ(voted.generation, generation);
  }
}

TEST_F(ANewRun, KeepsASavedOrderThatOnlyOneOfItsTwoMembersHasSeen) {
  for (const auto& [unaware, aware, gone] : every_casting) {
    SCOPED_TRACE(testing::Message() << int{unaware} << " and " << int{aware});
    begin();
    unit.perform(Mute{unaware});
    unit.perform(Change{.run = false});
    run(100ms, without(unaware));
    ASSERT_EQ(unit.rig().last_step(unaware).revision, Revision{1});
    unit.perform(Mute{unaware});
    unit.stall(gone, 1h);
    restart_turbine_until_its_base();
    run(100ms);
    EXPECT_TRUE(has_pair());
    EXPECT_EQ(voted.revision, Revision{2});
    EXPECT_EQ(voted.generation, generation);
  }
}

// Both of those runs are the first of their turbine's incarnation.
TEST_F(ANewRun, PrefersAShortRunWithPairsToALongerOneBeforeItThatOneReplicaSteppedAlone) {
  for (const auto& [loner, other, gone] : every_casting) {
    SCOPED_TRACE(testing::Message() << int{loner} << " and " << int{other});
    begin();
    const Rig::Network entries_reach_one = [only = loner](Rig::Frame& frame) {
      const bool has_entry =
          frame.as<Backlog>() || frame.as<SampleFrame>().value_or(SampleFrame{}).base;
      return frame.to.index == only || (!has_entry && !frame.as<CheckpointPart>());
    };
    restart_turbine_until_its_base(entries_reach_one);
    run(2s, entries_reach_one);
    ASSERT_GT(unit.rig().last_step(loner).cycle, unit.rig().last_step(other).cycle + 190);

    unit.perform(Mute{loner});
    restart_turbine_until_its_base(without(loner));
    run(600ms, without(loner));
    unit.perform(Change{.run = false});
    run(100ms, without(loner));
    ASSERT_EQ(voted.revision, Revision{2});

    unit.perform(Mute{loner});
    unit.stall(gone, 1h);
    restart_turbine_until_its_base();
    run(100ms);
    EXPECT_TRUE(has_pair());
    EXPECT_EQ(voted.revision, Revision{2});
  }
}

TEST_F(ANewRun, GetsItsBaseThoughAnyReplicaDiesAtAnyMomentOfTheSearch) {
  unit.perform(Restart{turbine_node_index});
  while (sampled.run == first) run(10ms);
  const Insider searching = unit;
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    for (Duration delay{}; delay < 150ms; delay += 5ms) {
      unit = searching;
      run(delay);
      unit.stall(victim, 1h);
      run(1s);
      EXPECT_TRUE(has_pair()) << int{victim} << " after " << delay / 1ms;
      EXPECT_EQ(voted.generation, generation);
    }
  }
}

TEST_F(ANewRun, HasOneBaseThoughEachReplicaOffersItsOwn) {
  restart_turbine_until_its_base([](Rig::Frame& frame) { return !frame.as<BaseOffer>(); });
  ASSERT_FALSE(sampled.base);
  run(200ms);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    EXPECT_EQ(unit.rig().count(index, Branch::warm_started), 1);
    EXPECT_EQ(sampled.poll.turnout.at(index).conduct, Conduct::matched);
  }
}

TEST_F(ANewRun, GetsItsBaseThoughOneReplicaReachesOnlyOnePeerAndCannotVote) {
  for (const auto& [failed, reached, unreached] : every_casting) {
    SCOPED_TRACE(testing::Message() << int{failed} << " reaches " << int{reached});
    begin();
    const Rig::Network cuts = [from = failed, to = unreached](Rig::Frame& frame) {
      return frame.from.index != from ||
             (frame.to.index != to && !frame.as<Vote>().value_or(Vote{}).base);
    };
    // At first only the failed replica gets reports, so its base is the first to be offered.
    restart_turbine_until_its_base([&, author = failed](Rig::Frame& frame) {
      return cuts(frame) && (frame.to.index == author || !frame.as<MemberReport>());
    });
    run(1s, cuts);
    EXPECT_TRUE(has_pair());
    EXPECT_EQ(voted.generation, generation);
  }
}

TEST_F(ANewRun, FollowsAnOutageThatOutlastsTheLogAndLeavesTheTurbineStopped) {
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) unit.stall(index, 3s);
  run(4s);
  EXPECT_EQ(sampled.run, (LogRun{first.number + 1, first.turbine}));
  EXPECT_TRUE(has_pair());
  EXPECT_EQ(voted.generation, generation);
  EXPECT_TRUE(sampled.sample.feedback.latch.needs_restart());
}

TEST_F(ANewRun, BeginsAGenerationFromTheDisksIfNoReplicaHasAState) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    unit.perform(Restart{index, index != 0});
  run(1s);
  EXPECT_GT(sampled.run.number, first.number);
  EXPECT_TRUE(has_pair());
  EXPECT_GT(voted.generation, generation);
  EXPECT_EQ(voted.revision, Revision{1});
  EXPECT_TRUE(sampled.sample.feedback.latch.needs_restart());
}

// The member may have missed an order that the other two saved.
TEST_F(ANewRun, WithOneMemberAndOneDiskWaitsForAnEngineerWhoHasSeenTheirSetpoints) {
  unit.stall(2, 1h);
  unit.perform(Restart{1});
  restart_turbine_until_its_base();
  EXPECT_EQ(view().blocked_by, ColdStartBlock::replica_missing);
  unit.tell_replicas(ForceColdStart{{generation, Revision{2}}});
  run(2s);
  EXPECT_FALSE(sampled.base);

  unit.tell_replicas(ForceColdStart{{generation, Revision{1}}});
  run(200ms);
  EXPECT_TRUE(has_pair());
  EXPECT_GT(voted.generation, generation);
}

// The hosts of an assignment in between could otherwise start without ever hearing of that date.
TEST(ALaterDateForTheSameHosts, IsAnnouncedOnlyOnceTwoDisksHaveIt) {
  Rig rig;
  rig.run(6s);
  const auto saved = [&](ReplicaIndex index) -> Configuration& {
    return rig.disk(index).value().setpoint_state.configuration;
  };
  const Cycle date = saved(0).since = saved(0).assignment.since = rig.last_obeyed().cycle;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) rig.restart(index, true);
  int disks_when_announced = 0;
  rig.run(6s, [&](Rig::Frame& frame) {
    if (disks_when_announced > 0 || frame.head().assignment.since != date) return true;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (saved(index).assignment.since == date) ++disks_when_announced;
    }
    return true;
  });
  EXPECT_GE(disks_when_announced, 2);
}

// A base has a cycle but no command, and that blank must never be voted for.
TEST_F(ANewRun, IsNotForcedAtOnceWithoutAReplicaThatOneOfTheOthersHears) {
  int reports = 0;
  int offers = 0;
  const Rig::Network only_one_hears_the_third = [&](Rig::Frame& frame) {
    reports += frame.from.index == 1 && frame.to.index == 0 && frame.as<DiskReport>() ? 1 : 0;
    offers += frame.as<BaseOffer>() ? 1 : 0;
    if (frame.from.index == 2) return frame.to.index != 0 && !frame.as<DiskReport>();
    return frame.from.index != 0 || frame.to.index != 2;
  };
  const auto force_until = [&, order = ForceColdStart{view().newest.version}](int reported) {
    for (int cycle = 0; cycle < 1000 && reports < reported; ++cycle) {
      unit.perform(Forge{.from = Insider::gateway_id, .message = order});
      run(10ms, only_one_hears_the_third);
    }
  };
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) unit.perform(Restart{index});
  force_until(15);
  EXPECT_EQ(offers, 0);
  force_until(500);
  EXPECT_GT(offers, 0);
}

TEST_F(ANewRun, GetsNoBallotBeforeItsFirstEntry) {
  for (const bool is_cold : {false, true}) {
    for (ReplicaIndex index = 0; is_cold && index < replicas_per_unit; ++index)
      unit.perform(Restart{index});
    run(5ms);
    restart_turbine_until_its_base([&](Rig::Frame& frame) {
      EXPECT_TRUE(sampled.base || !frame.as<Vote>().value_or(Vote{}).ballot);
      return true;
    });
    EXPECT_TRUE(sampled.base);
  }
}

TEST_F(ANewRun, IsNotBroughtOnAServingUnitByAnyWordOfOneReplica) {
  const NodeId liar{Rig::unit, 2};
  const GroundState blank{.run = first};
  for (int cycle = 0; cycle < 50; ++cycle) {
    for (const ReplicaIndex to : {ReplicaIndex{0}, ReplicaIndex{1}, turbine_node_index}) {
      for (const Message& message :
           {Message{Heartbeat{}}, Message{DiskReport{first}},
            Message{MemberReport{first, {}, blank}}, Message{BaseOffer{blank}},
            Message{Vote{.run = first, .outbid = 9, .asks_for_run = true}}}) {
        unit.perform(Forge{.from = liar, .to = to, .message = message});
      }
    }
    run(10ms, without(liar.index));
  }
  EXPECT_EQ(sampled.run, first);
  EXPECT_EQ(sampled.sample.feedback.missed_cycles, 0);
}

}  // namespace
}  // namespace tidal::fuzz
