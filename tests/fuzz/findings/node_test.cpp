// Inputs that once crashed a node or stopped a unit. An overflow fails these tests only in the
// sanitized build.
#include <gtest/gtest.h>

#include "core/base/hash.hpp"
#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr Cycle beyond_time{std::uint64_t{1} << 60U};

NodeConfig node_config(ReplicaIndex index) {
  return node_config_of(NodeId{Rig::unit, index}, Rig::schedule(), Rig::site_key);
}

TEST(Findings, ClocksDecadesApartOverflowNothing) {
  for (const ReplicaIndex victim : {ReplicaIndex{1}, turbine_node_index})
    play(clock_attack(victim, Duration::max() / 5));
}

// For six cycles, one replica names `epoch` to the others in every frame that can carry one, and
// once to the turbine, always ahead of the leader. Returns the longest gap in the true commands.
std::int64_t worst_gap_when_told_of(Epoch epoch, ReplicaIndex liar) {
  Insider insider = Insider::running();
  Cycle served = insider.rig().last_obeyed().cycle;
  Cycle cycle;
  std::optional<Proposal> proposal;
  std::int64_t worst = 0;
  const auto observer = [&](const Rig::Frame&, const Message& message) {
    if (const auto* proposed = std::get_if<Proposal>(&message)) proposal = *proposed;
    if (const auto* sampled = std::get_if<Sample>(&message)) cycle = sampled->cycle;
  };
  for (int round = 0; round < 20; ++round) {
    insider.run(Timing{}.cycle, observer);
    const CommandRecord& obeyed = insider.rig().last_obeyed();
    if (obeyed.kind == CommandKind::control && obeyed.revision == Revision{1})
      served = obeyed.cycle;
    worst = std::max(worst, cycle - served - 1);
    if (round >= 6) continue;
    const NodeId from = NodeId::replica(Rig::unit, liar);
    Proposal forged = proposal.value();
    forged.epoch = epoch;
    for (const ReplicaIndex to : {ReplicaIndex{0}, ReplicaIndex{1}, ReplicaIndex{2}}) {
      for (const Message& message :
           {Message{Heartbeat{.promised = epoch}}, Message{Vote{.epoch = epoch, .cycle = cycle}},
            Message{Prepare{epoch, cycle}}, Message{Promise{.epoch = epoch}}, Message{forged}}) {
        insider.perform(Forge{.from = from, .to = to, .message = message});
      }
    }
    if (round > 0) continue;
    const Command command{cycle, epoch};
    const ReplicaIndex other = owner_of(owner_of(epoch) == liar ? epoch + 1 : epoch);
    for (const Message& message :
         {Message{MajorityCommand{command, other}}, Message{SoloCommand{command, cycle - 1}}}) {
      insider.perform(Forge{.from = from, .to = turbine_node_index, .message = message});
    }
  }
  EXPECT_EQ(insider.forged(), 6U * 10 + 2);
  return worst;
}

TEST(Findings, NoFlippedBitOfOneReplicasEpochCostsMoreThanTwoCycles) {
  const Epoch epoch = Insider::running().rig().last_obeyed().epoch;
  for (ReplicaIndex liar = 0; liar < replicas_per_unit; ++liar) {
    for (unsigned bit = 0; bit < 64; ++bit) {
      const Epoch flipped{epoch.value ^ (std::uint64_t{1} << bit)};
      EXPECT_LE(worst_gap_when_told_of(flipped, liar), 2) << "replica " << +liar << ", bit " << bit;
    }
  }
}

// These epochs are too close to the present to be refused for long, so the unit must move past
// them.
TEST(Findings, NoEpochOfTheNextFewCyclesCostsMoreThanTwo) {
  const Epoch now = epoch_floor(Insider::running().rig().last_obeyed().cycle);
  for (ReplicaIndex liar = 0; liar < replicas_per_unit; ++liar) {
    for (int ahead = 0; ahead < 120; ++ahead) {
      EXPECT_LE(worst_gap_when_told_of(now + ahead, liar), 2)
          << "replica " << +liar << ", " << ahead;
    }
  }
}

// The successor proposes the same value again, and the third replica's vote arrives before that
// proposal.
TEST(Findings, ADeposedLeaderPassesOnNoVoteThatWasForItsSuccessor) {
  Insider insider = Insider::running();
  for (const Action& action : {Action{Mute{1}}, Action{Mute{2}}, Action{Wait{9'000}}})
    insider.perform(action);
  Proposal first;
  insider.run(3ms, [&](const Rig::Frame&, const Message& message) {
    if (const auto* proposed = std::get_if<Proposal>(&message)) first = *proposed;
  });
  const StateMachine machine{Rig::shipped_laws(), Timing{}.cycle};
  const Proposal again{first.epoch + 1, true, false,
                       machine.step(first.base, hash_of(first.base), first.inputs.value())};
  insider.perform(
      Forge{.from = {Rig::unit, 2}, .message = Vote{again.epoch, again.base.cycle, first.hash}});
  insider.perform(Forge{.from = {Rig::unit, 1}, .message = again});

  std::vector<ReplicaIndex> cosigners;
  insider.run(5ms, [&](const Rig::Frame&, const Message& message) {
    if (const auto* sent = std::get_if<MajorityCommand>(&message))
      cosigners.push_back(sent->cosigner);
  });
  EXPECT_EQ(cosigners, std::vector<ReplicaIndex>{1});
}

TEST(Findings, AReplicaTakesNoTimeFromAnImpossibleDisk) {
  const SetpointState setpoint_state{.version = {.generation = beyond_time + 1}};
  const Replica replica{node_config(0),
                        {.incarnation = Incarnation{1}, .disk = DiskState{setpoint_state}}};
  EXPECT_LT(abs(replica.clock().estimate({}).time_since_epoch()), 1s);
}

TEST(Findings, ATurbineTakesNoTimeFromAnImpossibleDiskButKeepsItsStop) {
  const Latch latch{Cycle{5}, StopCause::overspeed};
  const TurbineDiskState memory{
      .used = beyond_time + 1, .ceiling = beyond_time + 2, .latch = latch};
  const SimulatedTurbine turbine{node_config(turbine_node_index),
                                 {.incarnation = Incarnation{1}, .disk_state = memory}};
  EXPECT_LT(abs(turbine.clock().estimate({}).time_since_epoch()), 1s);
  EXPECT_EQ(turbine.disk_state().used, Cycle{});
  EXPECT_EQ(turbine.disk_state().latch, latch);
}

}  // namespace
}  // namespace tidal::fuzz
