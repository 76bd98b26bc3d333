// How orders reach the log, and when they must not.
#include "core/unit/waiting_orders.hpp"

#include <gtest/gtest.h>

#include "fuzz/insider.hpp"
#include "unit/scripted_log.hpp"

namespace tidal::fuzz {
namespace {

class AWaitingOrder : public testing::Test {
 protected:
  [[nodiscard]] gateway::TurbineView view() const {
    return unit.gateway().view().turbine(Rig::unit, unit.now());
  }

  bool switches_law_by_a_frame_that_took(Duration delay) {
    Configuration wanted = view().configuration;
    wanted.law = Rig::shipped_laws().back().fingerprint;
    Forge frame{.from = Insider::gateway_id, .message = Reconfiguration{wanted}};
    frame.held_longer = -delay;
    for (frame.to = 0; frame.to < replicas_per_unit; ++frame.to) unit.perform(frame);
    unit.run(200ms);
    return view().law == wanted.law;
  }

  Insider unit = Insider::running();
  Cycle now = unit.rig().last_obeyed().cycle;
};

TEST_F(AWaitingOrder, IsSentOnlyOnceToAHealthyUnit) {
  int requests = 0;
  const auto count = [&](const Rig::Frame& frame, const Message& /*message*/) {
    requests += frame.as<Request>() ? 1 : 0;
  };
  for (int order = 0; order < 10; ++order) {
    unit.perform(Change{.power_limit_w = order}, count);
    unit.run(101ms, count);
  }
  EXPECT_EQ(unit.rig().last_obeyed().revision, Revision{11});
  EXPECT_EQ(requests, 10 * replicas_per_unit);
}

TEST_F(AWaitingOrder, ReachesALeaderThatIsCutOffFromTheGateway) {
  unit.rig().keep_logs();
  const Allowance allowance{100'000, now + 100};
  for (int cycle = 0; cycle < 20; cycle += 4) {
    for (const Message& order :
         {Message{Request{RequestId{7}, now + 40, {.power_limit_w = 5}}},
          Message{ExportAllowance{allowance}}, Message{DrainOrder{0, view().drain.since}}}) {
      for (const ReplicaIndex to : {ReplicaIndex{1}, ReplicaIndex{2}})
        unit.perform(Forge{.from = Insider::gateway_id, .to = to, .message = order});
    }
    unit.run(40ms);
  }
  EXPECT_EQ(unit.rig().last_step(0).setpoints.power_limit_w, 5);
  EXPECT_EQ(unit.rig().logged<AllowanceGranted>().at(0).allowance, allowance);
  EXPECT_EQ(view().drain.replica, 0);
}

TEST_F(AWaitingOrder, ThatIsForwardedBringsBackNoAllowanceThatTheLeaderHasReplaced) {
  unit.rig().keep_logs();
  const Allowance older{100'000, now + 100, 4};
  const Allowance newer{200'000, now + 120, 4};
  for (const Allowance& each : {newer, older}) {
    unit.perform(Forge{.from = {Rig::unit, 1}, .to = 0, .message = ExportAllowance{each}});
    unit.run(50ms);
  }
  const auto granted = unit.rig().logged<AllowanceGranted>();
  ASSERT_EQ(granted.size(), replicas_per_unit);
  EXPECT_EQ(granted.back().allowance, newer);
}

TEST_F(AWaitingOrder, ToChangeTheLawIsWantedOnlyWhileAllThreeArePresent) {
  for (const bool all_present : {true, false}) {
    unit = Insider::running();
    if (!all_present) unit.stall(2, 1h);
    unit.run(50ms);
    Configuration wanted = view().configuration;
    wanted.law = Rig::shipped_laws().back().fingerprint;
    unit.tell_replicas(Reconfiguration{wanted});
    bool is_wanted = false;
    unit.run(200ms, [&](const Rig::Frame& frame, const Message& /*message*/) {
      is_wanted |= frame.as<Heartbeat>().value_or(Heartbeat{}).wanted == wanted;
    });
    EXPECT_EQ(is_wanted, all_present);
    EXPECT_EQ(view().law == wanted.law, all_present);
  }
}

TEST_F(AWaitingOrder, ToChangeTheLawIsNotTakenFromAFrameThatWasHeldUp) {
  EXPECT_FALSE(switches_law_by_a_frame_that_took(600ms));
  EXPECT_TRUE(switches_law_by_a_frame_that_took(0ms));
}

TEST_F(AWaitingOrder, ToChangeTheLawLapsesOnItsWay) {
  Configuration wanted = view().configuration;
  wanted.law = Rig::shipped_laws().back().fingerprint;
  Forge frame{
      .from = Insider::gateway_id, .held_longer = -400ms, .message = Reconfiguration{wanted}};
  for (frame.to = 0; frame.to < 2; ++frame.to) unit.perform(frame);
  unit.run(130ms);
  frame.held_longer = {};
  unit.perform(frame);
  unit.run(200ms);
  EXPECT_NE(view().law, wanted.law);
}

TEST_F(AWaitingOrder, ToChangeTheLawGetsThroughWhereARequestDoes) {
  EXPECT_TRUE(switches_law_by_a_frame_that_took(400ms));
}

TEST_F(AWaitingOrder, TakesItsExpiryAlongToTheLeader) {
  Configuration wanted = view().configuration;
  wanted.law = Rig::shipped_laws().back().fingerprint;
  Forge frame{.from = Insider::gateway_id, .to = 1, .message = Reconfiguration{wanted}};
  frame.held_longer = -200ms;
  unit.perform(frame);
  Cycle last_wanted;
  unit.run(1s, [&](const Rig::Frame& sent, const Message& /*message*/) {
    if (sent.from.index == 0 && sent.as<Heartbeat>().value_or(Heartbeat{}).wanted)
      last_wanted = unit.rig().last_step(0).cycle;
  });
  EXPECT_LE(std::abs(last_wanted - (now + 30)), 1);
}

TEST(ANotedOrder, IsSkippedByTheStepOnceItHasLapsed) {
  for (const bool is_late : {false, true}) {
    GroundState base;
    begin_hold(base.setpoint_state.seal);
    ScriptedLog log{base};
    const OrderExpiry expiry{log.state().cycle + 10};
    LogEntry entry =
        log.next_entry({.drain = DrainOrder{.replica = 1, .expiry = expiry},
                        .reconfiguration = Configuration{.law = Hash{7}, .format = newest_format},
                        .testimony = Testimony{.round = base.setpoint_state.seal.round,
                                               .gateways = 1,
                                               .confirmation = Confirmation{.expiry = expiry}},
                        .reconfiguration_expiry = expiry});
    entry.cycle = log.state().cycle + (is_late ? 11 : 10);
    const GroundState& state = log.step(entry);
    EXPECT_NE(state.membership.drain.replica == 1, is_late);
    EXPECT_NE(state.configuration().law == Hash{7}, is_late);
    EXPECT_EQ(state.setpoint_state.seal.owes(0), is_late);
  }
}

TEST_F(AWaitingOrder, ToRetakeALawCountsOnlyUntilTheNextConfirmation) {
  Reconfiguration order{view().configuration};
  order.wanted.law = Rig::shipped_laws().back().fingerprint;
  for (const int rounds_ago : {1, 0}) {
    order.only_in_round = {static_cast<std::uint8_t>(view().seal.round - rounds_ago)};
    unit.tell_replicas(order);
    unit.run(500ms);
    EXPECT_EQ(view().law == order.wanted.law, rounds_ago == 0);
  }
}

TEST_F(AWaitingOrder, ThatMayBeARepeatSetsNoParameterOfAnotherLaw) {
  const InstalledLaw& other = Rig::shipped_laws().back();
  Change change{.tuned_for = other.family_id};
  change.tuning.at(other.parameters.size() - 1) = other.parameters.back().minimum;
  unit.gateway().submit({{Rig::unit}, change, gateway::RequestLabel{RequestId{7}, {now + 40}}},
                        unit.now());
  unit.run(1s);
  EXPECT_EQ(view().newest.setpoints.tuning, Tuning{});
  const auto result = unit.gateway().take_finished().back().result.turbines.at(0);
  EXPECT_EQ(result.outcome, RequestOutcome::refused);
  EXPECT_EQ(result.reason, gateway::Reason::other_law);
}

TEST_F(AWaitingOrder, ToMoveThatThePeersChoseBeforeADrainOfAnotherReplicaIsNotNotedAfterIt) {
  const NodeId self{Rig::unit, 0};
  const Topology topology{node_config_of(self, Rig::schedule(), Rig::site_key)};
  const Build build;
  const ScriptedPeer node = Rig::scripted(self);
  const Configuration wanted = view().configuration;
  GroundState state{.setpoint_state = {.configuration = wanted}};
  state.setpoint_state.configuration.assignment.hosts[0] = 99;
  state.seated = state.configuration().assignment;
  const SetpointPersister persister{state.setpoint_state};
  HeardPeers heard;
  for (const ReplicaIndex peer : topology.peers)
    heard.on_heartbeat(peer, {.healthy = true, .wanted = wanted});
  const Sample sample{now};
  const Outlook replica{
      topology, build, node.endpoint(),          node.links(), heard, persister, sample,
      {},       now,   ClockState::synchronized, true};
  ReconfigurationPolicy policy;
  policy.on_order({wanted});

  const auto noted = [&] {
    policy.choose(replica, state.membership);
    Note note;
    policy.write(note, replica, state);
    return note.reconfiguration;
  };
  EXPECT_EQ(noted(), wanted);
  state.membership.drain.replica = 1;
  EXPECT_EQ(noted(), std::nullopt);
}

class AnOrderWithNoExpiry : public testing::Test {
 protected:
  AnOrderWithNoExpiry() { begin_hold(state.setpoint_state.seal); }

  void receive_both(bool is_forwarded) {
    const Testimony confirmed{
        .round = state.setpoint_state.seal.round, .gateways = 1, .confirmation = Confirmation{}};
    orders.receive(confirmed, is_forwarded, arrived);
    orders.receive(DrainOrder{.replica = 1}, is_forwarded, arrived);
  }

  // In three wakes, of which the first is this long after the arrival.
  int forwarded_after(std::int64_t cycles) {
    int count = 0;
    for (int wake = 0; wake < 3; ++wake) {
      Outbox outbox;
      orders.discard_stale(arrived + cycles + wake);
      orders.forward(NodeId::replica(0, 0), state, outbox);
      orders.grow_older();
      for (const Outbox::Queued& each : outbox.all()) count += static_cast<int>(each.to.size());
      outbox.clear();
    }
    return count;
  }

  static constexpr Cycle arrived{5000};
  GroundState state;
  WaitingOrders orders;
};

TEST_F(AnOrderWithNoExpiry, IsForwardedOnceAndByOneReplica) {
  for (const bool is_forwarded : {false, true}) {
    receive_both(is_forwarded);
    EXPECT_EQ(forwarded_after(0), is_forwarded ? 0 : 2);
    EXPECT_TRUE(orders.due_testimony(state.setpoint_state));
  }
}

TEST_F(AnOrderWithNoExpiry, IsDroppedAfterAPauseOrIfTheCyclesGoBack) {
  for (const std::int64_t cycles : {2000, -2000}) {
    receive_both(/*is_forwarded=*/false);
    EXPECT_EQ(forwarded_after(cycles), 0);
    EXPECT_FALSE(orders.due_testimony(state.setpoint_state));
  }
}

}  // namespace
}  // namespace tidal::fuzz
