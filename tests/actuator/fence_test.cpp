// Which majority commands the actuator accepts, and what it reports about them.
#include "actuator/actuator_fixture.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

using FenceTest = ActuatorTest;

TEST_F(FenceTest, TakesOneCommandACycleAndObeysItAtOnce) {
  EXPECT_EQ(send(command(3)), Verdict::accepted);
  EXPECT_THAT(actuator.demand(1), FieldsAre(9, 8'000, false));
  Command other = command(4);
  other.actuation.pitch_mdeg = 1;
  EXPECT_EQ(send(other), Verdict::duplicate);
  other.epoch = Epoch{3};
  EXPECT_EQ(send(other), std::nullopt) << "the other follower's copy is not worth a record";
  EXPECT_THAT(*actuator.obeyed_in(cycle), FieldsAre(Epoch{3}, command().actuation, false));
  next_cycle();
  EXPECT_FALSE(actuator.obeyed_in(cycle));
  EXPECT_EQ(send(command(3)), Verdict::accepted);
}

TEST_F(FenceTest, NeedsTwoReplicasOfWhichOneOwnsTheEpoch) {
  constexpr ReplicaIndex leader = 1;
  for (ReplicaIndex from = 0; from < replicas_per_unit; ++from) {
    for (ReplicaIndex cosigner = 0; cosigner < replicas_per_unit; ++cosigner) {
      SCOPED_TRACE(testing::Message() << int{from} << " with " << int{cosigner});
      boot({});
      const bool valid = from != cosigner && (from == leader || cosigner == leader);
      EXPECT_EQ(deliver(MajorityCommand{command(4), cosigner}, {from, cycle}),
                valid ? Verdict::accepted : Verdict::wrong_owner);
      EXPECT_EQ(feedback().fence, Epoch{valid ? 4U : 0U});
      if (!valid) continue;
      EXPECT_EQ(records().back().replica, leader);
      EXPECT_EQ(records().back().relayer, from + cosigner - leader);
    }
  }
}

TEST_F(FenceTest, ReportsOnlyTheFollowersThatRelayedTheFirstMajorityCommandInTime) {
  const Cycle first = cycle;
  send(command(3));
  deliver(MajorityCommand{command(3), 0}, {2, cycle + 1});
  deliver(MajorityCommand{command(6), 0}, {2, cycle});
  deliver(MajorityCommand{command(3), 1}, {2, cycle});
  send_alone(2, command(3));
  EXPECT_THAT(feedback().relayed, FieldsAre(first, Epoch{3}, ElementsAre(false, true, false)));
  deliver(MajorityCommand{command(3), 2}, {0, cycle});
  pass(2);
  EXPECT_THAT(feedback().relayed, FieldsAre(first, Epoch{3}, ElementsAre(false, true, true)));
  send(command(4));
  EXPECT_THAT(feedback().relayed, FieldsAre(cycle, Epoch{4}, ElementsAre(false, false, true)));
}

TEST_F(FenceTest, RejectsADeposedLeader) {
  serve(command(4));
  EXPECT_EQ(send(command(3)), Verdict::deposed);
  EXPECT_EQ(feedback().fence, Epoch{4});
  actuator.raise_fence(Epoch{6});
  actuator.raise_fence(Epoch{2});
  EXPECT_EQ(send(command(5)), Verdict::deposed);
  EXPECT_EQ(send(command(6)), Verdict::accepted);
}

TEST_F(FenceTest, RejectsWhatIsLateOrEarlyOrForAClosedCycle) {
  const Command old = command();
  EXPECT_EQ(send(old, cycle + 1), Verdict::wrong_cycle);
  Command early = old;
  early.cycle = cycle + 1;
  EXPECT_EQ(send(early), Verdict::wrong_cycle);
  EXPECT_EQ(send(early, early.cycle), Verdict::wrong_cycle);
  next_cycle();
  EXPECT_EQ(send(old), Verdict::wrong_cycle);
  EXPECT_EQ(send(old, old.cycle), Verdict::wrong_cycle);
  actuator.close(log);
  EXPECT_EQ(send(command()), Verdict::wrong_cycle);
  EXPECT_EQ(send_alone(0, command()), Verdict::wrong_cycle);
  EXPECT_EQ(deliver(SafeStop{cycle}, {0, cycle}), Verdict::wrong_cycle);
}

TEST_F(FenceTest, NoEpochFromBeyondTheNextCycleRaisesTheFence) {
  boot({.horizon_cycles = 3});
  const std::uint64_t first_impossible = epoch_floor(cycle + 2).value;
  for (const std::uint64_t epoch : {first_impossible, std::uint64_t{1} << 40U, UINT64_MAX - 1}) {
    EXPECT_EQ(send(command(epoch)), Verdict::impossible);
    EXPECT_EQ(send_alone(0, command(epoch)), Verdict::impossible);
  }
  EXPECT_EQ(send_alone(0, command(UINT64_MAX)), Verdict::impossible);
  next_cycle();
  EXPECT_EQ(feedback().fence, Epoch{});
  EXPECT_EQ(send(command(first_impossible)), Verdict::accepted);
}

TEST_F(FenceTest, KeepsTheNewestDurableVersionEvenWhileStopped) {
  const auto naming = [&](std::uint64_t generation_cycle, std::uint64_t revision) {
    Command named = command();
    named.durable = {Cycle{generation_cycle}, Revision{revision}};
    return named;
  };
  serve(naming(50, 7));
  send(naming(0, 0));
  EXPECT_EQ(feedback().durable, naming(50, 7).durable);

  pass(100);
  EXPECT_EQ(serve(naming(50, 8)), Verdict::latched);
  EXPECT_EQ(feedback().durable, naming(50, 8).durable);
  EXPECT_EQ(deliver(MajorityCommand{naming(70, 9), 2}, {1, cycle}), Verdict::wrong_owner);
  send_alone(0, naming(70, 9));
  serve(naming(60, 2));
  EXPECT_EQ(feedback().durable, naming(60, 2).durable);
}

}  // namespace
}  // namespace tidal
