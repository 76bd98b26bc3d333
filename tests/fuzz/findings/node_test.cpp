// Inputs that once crashed a node or stopped a unit. An overflow fails these tests only in the
// sanitized build.
#include <gtest/gtest.h>

#include <set>

#include "core/base/hash.hpp"
#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr Cycle beyond_time{std::uint64_t{1} << 60U};

NodeConfig node_config(ReplicaIndex index) {
  return node_config_of(NodeId{Rig::unit, index}, Rig::schedule(), Rig::site_key);
}

// A fuzzer gets far only with kinds of which it has a genuine frame to alter.
TEST(TheFuzzersScripts, ShowEveryKindOfFrameAboutTheLog) {
  std::set<std::size_t> kinds;
  bool has_note = false;
  for (const auto& script : scripts()) {
    play(script);
    Insider insider = Insider::running_with_deputies();
    for (const Action& action : script) {
      insider.perform(action, [&](const Rig::Frame& frame, const Message& message) {
        kinds.insert(message.index());
        has_note |= !frame.as<SampleFrame>().value_or(SampleFrame{}).poll.note.empty();
      });
    }
  }
  EXPECT_TRUE(has_note);
  for (const Message& kind :
       std::vector<Message>{SampleFrame{}, Backlog{}, Vote{}, SafeStop{}, Heartbeat{},
                            CheckpointPart{}, MemberReport{}, DiskReport{}, BaseOffer{}}) {
    EXPECT_TRUE(kinds.contains(kind.index())) << kind.index();
  }
}

TEST(Findings, ClocksDecadesApartOverflowNothing) {
  for (const ReplicaIndex victim : {ReplicaIndex{1}, turbine_node_index})
    play(clock_attack(victim, Duration::max() / 5));
}

TEST(Findings, ASampleFromBeyondTimeOverflowsNothing) {
  const SampleFrame sampled{.sample = {beyond_time}};
  EXPECT_EQ(play({Forge{.from = NodeId::turbine(Rig::unit), .message = sampled}}), 1);
}

// The replica's cycle then ended at another moment than its controller's, which woke in the past.
TEST(Findings, ALeadOfPartOfACycleMakesNoControllerSpin) {
  for (Duration lead = 1ms; lead < 20ms; lead += 2ms) {
    Insider insider = Insider::running();
    insider.perform(Mute{turbine_node_index});
    insider.perform(Forge{.from = NodeId::turbine(Rig::unit), .head = RowHead{.lead = lead}});
    insider.run(50ms);
    EXPECT_EQ(insider.rig().traffic(0).malformed, 1U);
  }
}

TEST(Findings, ATurbineKeepsOnlyWholeCyclesOfASavedLead) {
  const SimulatedTurbine turbine{
      node_config(turbine_node_index),
      {.incarnation = Incarnation{1}, .disk_state = TurbineDiskState{.lead = 1h + 4ms}}};
  EXPECT_EQ(turbine.disk_state().lead, 1h);
}

// For six cycles, one replica's vote has `epoch` for its leader or for its successor, and comes
// ahead of the others. Returns the longest gap in the true commands.
std::int64_t worst_gap_when_told_of(Epoch epoch, ReplicaIndex liar) {
  Insider insider = Insider::running();
  Cycle served = insider.rig().last_obeyed().cycle;
  std::int64_t worst = 0;
  for (int round = 0; round < 20; ++round) {
    Vote vote;
    const auto keep_vote = [&](const Rig::Frame&, const Message& message) {
      const auto* sent = std::get_if<Vote>(&message);
      if (sent != nullptr && sent->ballot) vote = *sent;
    };
    if (round < 6) {
      Insider{insider}.run(Timing{}.cycle, keep_vote);
      Ballot& ballot = vote.ballot.value();
      if (round % 2 == 0) ballot.command.epoch = epoch;
      ballot.successor = round % 2 == 0 ? epoch + 1 : epoch;
      insider.perform(Forge{.from = {Rig::unit, liar}, .to = turbine_node_index, .message = vote});
    }
    insider.run(Timing{}.cycle, keep_vote);
    const CommandRecord& obeyed = insider.rig().last_obeyed();
    if (obeyed.kind == CommandKind::control) served = obeyed.cycle;
    worst = std::max(worst, vote.ballot.value().command.cycle - served);
  }
  EXPECT_EQ(insider.forged(), 6U);
  return worst;
}

TEST(Findings, NoFlippedBitOfOneReplicasEpochCostsACycle) {
  const Epoch epoch = Insider::running().rig().last_obeyed().epoch;
  for (ReplicaIndex liar = 0; liar < replicas_per_unit; ++liar) {
    for (unsigned bit = 0; bit < 64; ++bit) {
      const Epoch flipped{epoch.value ^ (std::uint64_t{1} << bit)};
      EXPECT_EQ(worst_gap_when_told_of(flipped, liar), 0) << "replica " << +liar << ", bit " << bit;
    }
  }
}

// These epochs are too close to the present to be refused for long.
TEST(Findings, NoEpochOfTheNextFewCyclesCostsOne) {
  const Epoch now = epoch_floor(Insider::running().rig().last_obeyed().cycle);
  for (ReplicaIndex liar = 0; liar < replicas_per_unit; ++liar) {
    for (int ahead = 0; ahead < 120; ++ahead) {
      EXPECT_EQ(worst_gap_when_told_of(now + ahead, liar), 0)
          << "replica " << +liar << ", " << ahead;
    }
  }
}

TEST(Findings, AReplicaTakesNoTimeFromAnImpossibleDisk) {
  const SetpointState setpoint_state{.version = {.generation = beyond_time + 1}};
  const Controller replica = Rig::lone_controller(node_config(0), DiskState{setpoint_state});
  EXPECT_LT(abs(replica.clock().estimate({}).time_since_epoch()), 1s);
}

TEST(Findings, ATurbineTakesNoTimeFromAnImpossibleDiskButKeepsItsStop) {
  const Latch latch{Cycle{5}, StopCause::overspeed};
  const TurbineDiskState memory{
      .used = beyond_time + 1, .ceiling = beyond_time + 2, .latch = latch};
  SimulatedTurbine turbine{node_config(turbine_node_index),
                           {.incarnation = Incarnation{1}, .disk_state = memory}};
  const Station station{
      node_config(turbine_node_index), {Incarnation{1}}, std::array<StationUnit*, 1>{&turbine}};
  EXPECT_LT(abs(station.clock().estimate({}).time_since_epoch()), 1s);
  EXPECT_EQ(turbine.disk_state().used, Cycle{});
  EXPECT_EQ(turbine.disk_state().latch, latch);
}

}  // namespace
}  // namespace tidal::fuzz
