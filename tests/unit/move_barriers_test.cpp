// What each note of a move waits for. In a running unit one barrier mostly hides the lack of
// another.
#include <gtest/gtest.h>

#include "core/schedule/plan.hpp"
#include "rig/rig.hpp"

namespace tidal {
namespace {

// Replica 0 writes the notes, and replica 1 moves to its planned host.
class AMovesNote : public testing::Test {
 protected:
  static constexpr Version before{Cycle{1}, Revision{4}};
  static constexpr Version began{Cycle{1}, Revision{5}};

  AMovesNote() {
    state.setpoint_state.configuration.assignment.hosts[1] = 99;
    state.seated = state.configuration().assignment;
    persister.persist(state.seated);
    state.move = {1, wanted.assignment.hosts[1], began};
    save(before);
    // Only the replica that moves can come to want it without having heard the candidate.
    policy.on_order({wanted});
    policy.choose(outlook(topology_of(1)), state.membership);
  }

  static Topology topology_of(ReplicaIndex index) {
    return Topology{node_config_of(NodeId{Rig::unit, index}, Rig::schedule(), Rig::site_key)};
  }

  [[nodiscard]] Outlook outlook(const Topology& own) const {
    return {own, build,        node.endpoint(),          node.links(), heard, persister, sample,
            {},  sample.cycle, ClockState::synchronized, true};
  }

  void save(Version version) {
    state.setpoint_state.version = version;
    persister.persist(state.setpoint_state, sample.cycle);
    persister.next_save();
    persister.save_finished(true);
  }

  MoveStep step_when(Version own, Version other, bool has_learner_caught_up,
                     GenerationId learner_member_of = {}) {
    save(own);
    heard.on_heartbeat(2,
                       {.healthy = true,
                        .saved = {.setpoints = other, .configuration = on_others_disk},
                        .wanted = wanted},
                       agreed_in);
    heard.on_heartbeat(learner_seat,
                       {.member_of = learner_member_of, .healthy = has_learner_caught_up});
    Note note;
    policy.write(note, outlook(topology), state);
    return note.move_step;
  }

  Topology topology = topology_of(0);
  Build build;
  ScriptedPeer node = Rig::scripted(topology.self);
  Sample sample{Cycle{100}};
  Configuration wanted{.assignment = {.hosts = topology.planned_hosts}, .format = newest_format};
  GroundState state{.setpoint_state = {.configuration = wanted}};
  SetpointPersister persister{state.setpoint_state};
  Cycle on_others_disk;  // the date of its configuration
  Cycle agreed_in;       // when the other replica sent its heartbeat
  HeardPeers heard;
  ReconfigurationPolicy policy;
};

TEST_F(AMovesNote, DecidesOnlyOnceBothThatStayHaveSavedAndTheLearnerHasCaughtUp) {
  EXPECT_EQ(step_when(before, began, true), MoveStep::none);
  EXPECT_EQ(step_when(began, before, true), MoveStep::none);
  EXPECT_EQ(step_when(began, began, false), MoveStep::none);
  EXPECT_EQ(step_when(began, began, true, GenerationId{7}), MoveStep::none);
  EXPECT_EQ(step_when(began, began, true), MoveStep::decide);
}

TEST_F(AMovesNote, ReplacesASilentReplicaOnlyOnARecentHeartbeatOfTheOther) {
  topology.spare_after = 100ms;
  heard.count_silence(sample.cycle);
  agreed_in = sample.cycle - limits::heartbeat_period_cycles - 1;
  EXPECT_EQ(step_when(began, began, true), MoveStep::none);
  agreed_in = agreed_in + 1;
  EXPECT_EQ(step_when(began, began, true), MoveStep::decide);
}

TEST_F(AMovesNote, SeatsTheLearnerOnlyOnceTwoDisksHaveTheDecision) {
  wanted.since = wanted.assignment.since = sample.cycle;
  state.setpoint_state.configuration = wanted;
  EXPECT_EQ(step_when(began, began, true), MoveStep::none);
  on_others_disk = wanted.since;
  EXPECT_EQ(step_when(began, began, true), MoveStep::seat);
}

TEST_F(AMovesNote, FirstOutdatesAnAssignmentThatTheUnitNeverDecided) {
  const Cycle other = sample.cycle + 50;
  persister.persist(Assignment{other, wanted.assignment.hosts});
  Note note;
  policy.write(note, outlook(topology), state);
  EXPECT_GT(note.reconfiguration.value().assignment.since, other);
  EXPECT_EQ(note.reconfiguration.value().assignment.hosts, state.seated.hosts);
}

TEST(AMemberOfARunningUnit, TakesNoAssignmentFromAPeerThatHasReturned) {
  const NodeId self{Rig::unit, 0};
  const NodeId returned{Rig::unit, 1};
  for (const bool is_running : {false, true}) {
    ScriptedPeer member = Rig::scripted(self);
    ScriptedPeer peer = Rig::scripted(returned);
    peer.links().adopt({Cycle{50}, peer.links().assignment().hosts});
    ASSERT_EQ(peer.links().assignment().since, Cycle{50});
    if (is_running) member.links().defend_assignment(Cycle{});
    for (LocalTime now{1s}; now < LocalTime{1050ms}; now += 10ms) {
      std::ignore = member.open(peer.seal(self, TimeOnly{}, now, {}).bytes, now + 1ms);
      if (const auto challenge = member.next_challenge(now + 2ms, {}))
        std::ignore = peer.open(challenge->bytes, now + 3ms);
      std::ignore = peer.open(member.seal(returned, TimeOnly{}, now + 4ms, {}).bytes, now + 5ms);
    }
    EXPECT_EQ(member.links().assignment().since, is_running ? Cycle{} : Cycle{50});
  }
}

// A peer that was searching for a base may have told it of the new hosts already.
TEST_F(AMovesNote, SeatsOnlyOnceTwoOfTheOldHostsHaveSavedTheDecision) {
  wanted.since = wanted.assignment.since = sample.cycle;
  state.setpoint_state.configuration = wanted;
  persister.persist(wanted.assignment);
  save(began);
  for (const ReplicaIndex peer : topology.peers) {
    heard.on_heartbeat(peer, {.saved = persister.on_disk()});
    Note note;
    policy.write(note, outlook(topology), state);
    EXPECT_EQ(note.move_step, peer == 1 ? MoveStep::none : MoveStep::seat);
  }
}

// Every replica has restarted, and an engineer forces a start from replica 0 and one other.
class AStartThatIsForcedInAMove : public AMovesNote {
 protected:
  bool finds_a_base(ReplicaIndex other, bool other_knows_of_seat) {
    SetpointState& saved = state.setpoint_state;
    wanted.since = wanted.assignment.since = sample.cycle;
    saved.configuration = wanted;
    saved.newcomer = {1, state.seated.hosts[1]};
    persister.persist(wanted.assignment);
    save(began);
    if (other_knows_of_seat) saved.newcomer.reset();
    return finds_a_base_with(other, saved);
  }

  bool finds_a_base_with(ReplicaIndex other, const SetpointState& saved) {
    build.laws.push_back(Hash{1});
    const LogRun run{1, Incarnation{1}};
    const Follower follower{{{}, 10ms, {}}};
    BaseSearch search{false};
    search.on_new_run(run);
    search.on_force({began}, sample.cycle);
    const auto output = std::make_unique<ReplicaOutput>();
    search.advance(outlook(topology), follower, {}, *output);
    search.on_report(other, DiskReport{run, sample.cycle, {}, {}, saved});
    search.advance(outlook(topology), follower, {}, *output);
    return search.chosen() != nullptr;
  }
};

// The other two old hosts might know nothing of the move, and go on without its orders.
TEST_F(AStartThatIsForcedInAMove, CountsTheNewHostOnlyOnceItIsKnownToBeSeated) {
  EXPECT_FALSE(finds_a_base(1, false));
  EXPECT_TRUE(finds_a_base(1, true));
  EXPECT_TRUE(finds_a_base(2, false));
}

// SEED-7. An earlier force gave the move up, and the other two old hosts have saved an order since.
// The new host still has the move's assignment, and the date of that makes this replica adopt it.
TEST_F(AStartThatIsForcedInAMove, DoesNotCountTheNewHostOfAMoveThatWasGivenUp) {
  SetpointState stale = state.setpoint_state;
  stale.configuration = wanted;
  stale.configuration.since = stale.configuration.assignment.since = sample.cycle;
  stale.newcomer = {1, state.seated.hosts[1]};
  persister.persist(stale.configuration.assignment);
  save(began);
  EXPECT_FALSE(finds_a_base_with(1, stale));
  EXPECT_TRUE(finds_a_base_with(2, state.setpoint_state));
}

// SEED-7. A generation that began after the move was decided is from a force that gave the move up.
TEST(AHostThatHasLeft, LetsAStartBeForcedWithoutItOnlyIfItsDiskIsFromBeforeTheMove) {
  const Schedule schedule = plan(with_loopback_spares(loopback_config(1, 3), 1));
  const NodeConfig config = node_config_of(NodeId{0, 1}, schedule, Rig::site_key);
  Assignment moved{Cycle{500}, Topology{config}.planned_hosts};
  moved.hosts[1] = 3;
  for (const Cycle generation : {moved.since - 1, moved.since + 1}) {
    const DiskState disk{.setpoint_state = {.version = {generation}},
                         .assignment = moved,
                         .was_assignment_synced = {true}};
    Controller old_host = Rig::lone_controller(config, disk);
    old_host.advance({});
    std::optional<Heartbeat> heartbeat;
    while (const auto sent = old_host.transmit({})) {
      const Rig::Frame frame{.bytes = {sent->bytes.begin(), sent->bytes.end()}};
      if (!heartbeat) heartbeat = frame.as<Heartbeat>();
    }
    EXPECT_EQ(heartbeat.value().saved.assignment, generation < moved.since ? moved.since : Cycle{});
  }
}

// DRAWS-1. The old host votes again in the very cycle of the note. One that its peers still do not
// hear is replaced all the same.
TEST_F(AMovesNote, DecidesNothingUntilAHostThatHasJustReturnedCanHaveBeenHeard) {
  state.cycle = sample.cycle;
  state.membership.members[1].stable_since = state.cycle;
  StateMachine machine{{}, 10ms, {}};
  machine.start(state, {});
  while (!machine.state().setpoint_state.newcomer && machine.state().cycle < state.cycle + 50) {
    ReplicaLog log;
    Poll poll{.obeyed = Pair{},
              .note = seal_note({.move_step = MoveStep::decide}, machine.state(), {})};
    poll.turnout.fill({.conduct = Conduct::matched});
    ASSERT_TRUE(machine.step({.cycle = machine.state().cycle + 1, .poll = poll}, log));
  }
  EXPECT_EQ(machine.state().cycle - state.cycle, 10);
}

TEST_F(AMovesNote, LeavesTheNewcomerInWhatIsSavedUntilItIsSeated) {
  StateMachine machine{{}, 10ms, {}};
  machine.start(state, {});
  const auto saved_after = [&](MoveStep step) {
    ReplicaLog log;
    const Poll poll{.note = seal_note({.move_step = step}, machine.state(), {})};
    EXPECT_TRUE(machine.step({.cycle = machine.state().cycle + 1, .poll = poll}, log));
    return DiskState{machine.state().setpoint_state};
  };
  const DiskState decided = saved_after(MoveStep::decide);
  const DiskState seated = saved_after(MoveStep::seat);
  EXPECT_EQ(decided.setpoint_state.newcomer.value().old_host, state.seated.hosts[1]);
  EXPECT_FALSE(seated.setpoint_state.newcomer);
  EXPECT_GT(seated.version(), decided.version());
}

}  // namespace
}  // namespace tidal
