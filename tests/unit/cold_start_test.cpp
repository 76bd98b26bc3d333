// Cold starts in awkward circumstances.
#include <gtest/gtest.h>

#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr Revision older{1};
constexpr Revision newer{2};

// An engineer forces a cold start on what a gateway has heard, and a replica may know better. Here
// replica 0 missed the newer setpoint and replica 1 has lost it. Both have restarted, and replica 0
// is ordered to start from the older. Replicas 1 and 2 are unheard for now.
class AForcedColdStart : public testing::Test {
 protected:
  AForcedColdStart() {
    const Version seen = unit.gateway().view().turbine(Rig::unit, unit.now()).newest.version;
    play({Mute{0}, Restart{0}}, 100ms);
    play({Change{.power_limit_w = 300'000}}, 100ms);
    EXPECT_EQ(unit.rig().last_obeyed().revision, newer);
    play({Mute{2}, Mute{0}, Restart{.index = 1, .keeps_disk = false}}, 500ms);
    play({Forge{.from = Insider::gateway_id, .message = ForceColdStart{seen}}, Mute{1}}, 0ms);
  }

  void play(std::initializer_list<Action> moves, Duration then) {
    for (const Action& move : moves) unit.perform(move);
    unit.run(then, [this](const Rig::Frame& /*frame*/, const Message& message) {
      const auto* proposal = std::get_if<Proposal>(&message);
      if (proposal != nullptr && is_initial(proposal->base)) {
        started_from = proposal->base.setpoint_state.version.revision;
      }
    });
  }

  Insider unit = Insider::running();
  std::optional<Revision> started_from;
};

TEST_F(AForcedColdStart, StartsAUnitFromTwoDisks) {
  play({}, 50ms);
  play({Mute{1}}, 100ms);
  EXPECT_EQ(started_from, older);
}

TEST_F(AForcedColdStart, IsVoidOnceTheMissingReplicaHasPromisedSomethingNewer) {
  play({Mute{2}}, 20ms);
  play({Mute{2}, Mute{1}}, 100ms);
  EXPECT_EQ(started_from, std::nullopt);
  play({Mute{2}}, 100ms);
  EXPECT_EQ(started_from, newer);
}

// An initial state has a cycle but no command. If a replica ever cold-starts the unit in a cycle
// that it has just seen decided, it must not send that blank as the cycle's command. An earlier
// design led to this (journal/backup-command.md); now it takes forged frames.
class ALeaderToldThatTheOthersHaveRestarted : public testing::Test {
 protected:
  // Runs until `leader` sends such a message, but not until it arrives.
  template <typename Kind>
  std::optional<Kind> await(Duration patience) {
    std::optional<Kind> found;
    for (; !found && patience > 0ns; patience -= Rig::trip) {
      unit.run(Rig::trip, [&](const Rig::Frame& frame, const Message& message) {
        const auto* sent = std::get_if<Kind>(&message);
        if (sent != nullptr && frame.from.index == leader) found = *sent;
      });
    }
    return found;
  }

  void hear_from_both(const Message& message) {
    for (const ReplicaIndex from : {next_replica(1), next_replica(2)}) {
      unit.perform(Forge{.from = {Rig::unit, from}, .to = leader, .message = message});
    }
  }

  // A leader that has lately missed a vote stays up after its proposal, and so hears what follows.
  void lose_a_vote() {
    unit.perform(Mute{next_replica(1)});
    unit.run(10ms);
    unit.perform(Mute{next_replica(1)});
  }

  // Their votes are lost from now on.
  void hear_that_both_restarted() {
    unit.perform(Mute{next_replica(1)});
    unit.perform(Mute{next_replica(2)});
    hear_from_both(Heartbeat{.joining = true, .laws = fingerprints_of(Rig::shipped_laws())});
  }

  [[nodiscard]] ReplicaIndex next_replica(int places) const {
    return static_cast<ReplicaIndex>((leader + places) % replicas_per_unit);
  }

  Insider unit = Insider::running();
  ReplicaIndex leader = 0;
};

TEST_F(ALeaderToldThatTheOthersHaveRestarted, DoesNotPrepareWhileItLeads) {
  lose_a_vote();
  ASSERT_TRUE(await<Proposal>(10ms));
  hear_that_both_restarted();
  EXPECT_FALSE(await<Prepare>(8ms));
}

// With the proposal that hands the lead back to replica 0, it stops leading before it has heard a
// vote.
TEST_F(ALeaderToldThatTheOthersHaveRestarted, CommandsNothingFromAnInitialState) {
  unit.perform(Mute{leader});
  unit.run(100ms);
  unit.perform(Mute{std::exchange(leader, 1)});
  const Insider before_handover = unit;
  Cycle handover;
  while (const auto proposal = await<Proposal>(15ms)) handover = cycle_of(*proposal);
  unit = before_handover;
  Proposal last;
  while (cycle_of(last) != handover) last = await<Proposal>(15ms).value();

  hear_that_both_restarted();
  const Prepare prepare = await<Prepare>(8ms).value();
  ASSERT_TRUE(prepare.cold_start);
  hear_from_both(Vote{.epoch = last.epoch, .cycle = handover, .hash = last.hash});
  hear_from_both(ColdStartPromise{.epoch = prepare.epoch});
  const Insider told = unit;
  EXPECT_FALSE(await<SoloCommand>(2ms));
  unit = told;
  EXPECT_FALSE(await<MajorityCommand>(2ms));
}

// True restarts take longer than any horizon, so here too the others' frames are forged.
TEST_F(ALeaderToldThatTheOthersHaveRestarted, PromisesNoCycleInWhichItsFollowersMayBeDeputies) {
  unit = Insider::running_with_deputies();
  ASSERT_TRUE(await<Proposal>(10ms));
  hear_that_both_restarted();
  unit.run(5ms);
  const Cycle proposed = cycle_of(await<Proposal>(10ms).value());

  const Epoch epoch = epoch_floor(proposed) + 9;
  const Epoch theirs = owner_of(epoch) == leader ? epoch + 1 : epoch;
  unit.perform(Forge{.from = {Rig::unit, owner_of(theirs)},
                     .to = leader,
                     .message = Prepare{theirs, proposed, true, {}, true}});
  EXPECT_EQ(await<ColdStartPromise>(5ms).value().latest, proposed + limits::lead_time_cycles);
}

}  // namespace
}  // namespace tidal::fuzz
