#include <gtest/gtest.h>

#include <vector>

#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

using Packet = std::vector<std::byte>;

constexpr NodeId alice_id = NodeId::replica(0, 0);
constexpr NodeId bob_id = NodeId::replica(0, 1);

Endpoint start(NodeId self, std::uint64_t incarnation, Hash schedule = Hash{1}, LinkKey key = {1}) {
  const Peer peer{.id = self == alice_id ? bob_id : alice_id, .key = key};
  return {self, Incarnation{incarnation}, schedule, std::span{&peer, 1}};
}

constexpr std::array payload{std::byte{1}, std::byte{2}, std::byte{3}};

Datagram seal(Endpoint& sender, NodeId to, LocalTime now) {
  return sender.seal(sender.link_to({to}).value(), payload, now);
}

class Link : public testing::Test {
 protected:
  Packet from(Endpoint& sender, NodeId to) {
    now += 10ms;
    const Bytes bytes = seal(sender, to, now).bytes;
    return {bytes.begin(), bytes.end()};
  }
  Packet to_bob() { return from(alice, bob_id); }
  bool bob_takes(const Packet& packet) { return bob.open(packet, now) != nullptr; }

  void handshake() {
    bob_takes(to_bob());
    for (int round = 0; round < 2; ++round) {
      while (const auto challenge = bob.next_challenge(now)) alice.open(challenge->bytes, now);
      while (const auto challenge = alice.next_challenge(now)) bob.open(challenge->bytes, now);
    }
  }

  LocalTime now;
  Endpoint alice = start(alice_id, 11);
  Endpoint bob = start(bob_id, 22);
};

TEST_F(Link, DeliversOnlyAfterOneExchangeOfChallenges) {
  EXPECT_FALSE(bob_takes(to_bob()));
  handshake();
  EXPECT_TRUE(bob_takes(to_bob()));
  EXPECT_NE(alice.open(from(bob, alice_id), now), nullptr);
  EXPECT_FALSE(alice.next_challenge(now));
  EXPECT_FALSE(bob.next_challenge(now));
}

TEST_F(Link, DeliversThePayloadAndSaysWhichFramesAreChallenges) {
  bob_takes(to_bob());
  const Endpoint::Opened* challenge = alice.open(bob.next_challenge(now).value().bytes, now);
  EXPECT_TRUE(std::holds_alternative<Challenge>(challenge->delivery.message));
  EXPECT_TRUE(challenge->payload.empty());
  const Packet packet = to_bob();
  const Endpoint::Opened* frame = bob.open(packet, now);
  EXPECT_TRUE(std::holds_alternative<TimeOnly>(frame->delivery.message));
  EXPECT_TRUE(std::ranges::equal(frame->payload, payload));
  EXPECT_EQ(frame->delivery.sequence, alice.sent_to({bob_id}));
}

TEST_F(Link, LosesNoFrameWhileItsKeyIsChanged) {
  constexpr LinkKey old_key{1};
  constexpr LinkKey new_key{2};
  handshake();
  const Packet under_old_key = to_bob();
  for (Peer step : {Peer{.key = old_key, .alternate_key = new_key},
                    Peer{.key = new_key, .alternate_key = old_key}, Peer{.key = new_key}}) {
    for (Endpoint* end : {&alice, &bob}) {
      step.id = end == &alice ? bob_id : alice_id;
      end->relink({&step, 1});
      EXPECT_TRUE(bob_takes(to_bob()));
      EXPECT_NE(alice.open(from(bob, alice_id), now), nullptr);
      const Tag secret = alice.secrets({bob_id}, Hash{7})[0];
      EXPECT_GT(std::ranges::count(bob.secrets({alice_id}, Hash{7}), secret), 0);
    }
  }
  EXPECT_FALSE(bob_takes(under_old_key));
  EXPECT_EQ(bob.traffic().forged, 1U);
}

TEST_F(Link, DoesNotTakeTheStaleFramesOfAHandshakeForLost) {
  alice.open(from(bob, alice_id), now);
  ASSERT_NE(bob.open(alice.next_challenge(now).value().bytes, now), nullptr);
  EXPECT_FALSE(bob_takes(to_bob()));
  while (const auto challenge = bob.next_challenge(now)) alice.open(challenge->bytes, now);
  const Endpoint::Opened* frame = bob.open(to_bob(), now);
  ASSERT_NE(frame, nullptr);
  EXPECT_FALSE(frame->delivery.follows_gap);
}

TEST_F(Link, NoticesALostFrameAndDeliversOnlyTheFirstOfTwoCopies) {
  handshake();
  for (const bool loses_one : {false, true, false}) {
    if (loses_one) to_bob();
    const Packet packet = to_bob();
    const Endpoint::Opened* frame = bob.open(packet, now);
    ASSERT_NE(frame, nullptr);
    EXPECT_EQ(frame->delivery.follows_gap, loses_one);
    EXPECT_FALSE(bob_takes(packet));
  }
}

TEST_F(Link, GoesToTheAddressOfANewConfigOnlyOnceItsPeerIsSilent) {
  constexpr NodeId carol_id = NodeId::replica(0, 2);
  std::vector<Peer> peers{{.id = alice_id, .key = {1}}, {.id = carol_id, .key = {1}}};
  bob.relink(peers);
  handshake();
  const auto port_after_reload = [&](std::size_t peer, std::uint16_t port) {
    peers[peer].address.port = port;
    bob.relink(peers);
    return seal(bob, peers[peer].id, now).address.port;
  };
  EXPECT_EQ(port_after_reload(1, 7), 7) << "Carol was never heard";
  EXPECT_EQ(port_after_reload(0, 8), 0) << "Alice has just been heard";

  now += 1s;
  const Peer to_bob{.id = bob_id, .key = {1}};
  alice = Endpoint{carol_id, Incarnation{33}, Hash{1}, std::span{&to_bob, 1}};
  handshake();
  EXPECT_EQ(port_after_reload(0, 9), 9) << "only Carol has been heard for a second";
}

// Only Bob is given the plan that lacks the link.
TEST_F(Link, ThatAPlanDropsAndTheNextBringsBackWorksAtOnceAndTakesNoOldFrame) {
  handshake();
  for (int frame = 0; frame < 100; ++frame) alice.open(from(bob, alice_id), now);
  const Packet old = to_bob();
  ASSERT_TRUE(bob_takes(old));
  const Peer peer{.id = alice_id, .key = {1}};
  bob.relink({});
  bob.relink({&peer, 1});

  EXPECT_FALSE(bob_takes(old));
  handshake();
  EXPECT_TRUE(bob_takes(to_bob()));
  EXPECT_NE(alice.open(from(bob, alice_id), now), nullptr);
}

TEST_F(Link, GoesToTheNewAddressOfAGatewayAtOnce) {
  Peer gateway{.id = NodeId::gateway(0), .key = {1}};
  bob.relink({&gateway, 1});
  alice = start(gateway.id, 33);
  const Peer to_bob{.id = bob_id, .key = {1}};
  alice.relink({&to_bob, 1});
  handshake();
  ASSERT_TRUE(bob_takes(from(alice, bob_id)));
  gateway.address.port = 7;
  bob.relink({&gateway, 1});
  EXPECT_EQ(seal(bob, gateway.id, now).address.port, 7);
}

TEST_F(Link, RefusesAFrameWithAnyBitChanged) {
  handshake();
  const Packet genuine = to_bob();
  for (std::size_t bit = 0; bit < genuine.size() * 8; ++bit) {
    Packet altered = genuine;
    altered[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_FALSE(bob_takes(altered)) << bit;
  }
  EXPECT_EQ(bob.traffic().malformed + bob.traffic().forged, genuine.size() * 8);
  EXPECT_TRUE(bob_takes(genuine));
}

TEST_F(Link, RefusesEveryTruncation) {
  handshake();
  for (Packet packet = to_bob(); !packet.empty();) {
    packet.pop_back();
    ASSERT_FALSE(bob_takes(packet));
  }
}

TEST_F(Link, RefusesTheWrongKeyWithoutAnswering) {
  alice = start(alice_id, 11, Hash{1}, LinkKey{2});
  EXPECT_FALSE(bob_takes(to_bob()));
  EXPECT_EQ(bob.traffic().forged, 1);
  EXPECT_FALSE(bob.next_challenge(now));
}

TEST_F(Link, RefusesANodeWithAnotherSchedule) {
  alice = start(alice_id, 11, Hash{2});
  handshake();
  EXPECT_FALSE(bob_takes(to_bob()));
  EXPECT_EQ(bob.traffic().other_schedule, 2);
}

TEST_F(Link, RefusesItsOwnFrameReflected) {
  handshake();
  EXPECT_FALSE(bob_takes(from(bob, alice_id)));
}

TEST_F(Link, DeliversReorderedFramesOnceEach) {
  handshake();
  const Packet first = to_bob();
  const Packet second = to_bob();
  EXPECT_TRUE(bob_takes(second));
  EXPECT_TRUE(bob_takes(first));
  EXPECT_FALSE(bob_takes(first));
  EXPECT_FALSE(bob_takes(second));
  for (int later = 0; later < 100; ++later) bob_takes(to_bob());
  EXPECT_FALSE(bob_takes(second));
}

TEST_F(Link, SaysWhichFramesWereOvertaken) {
  handshake();
  const Packet first = to_bob();
  EXPECT_FALSE(bob.open(to_bob(), now)->delivery.overtaken);
  EXPECT_TRUE(bob.open(first, now)->delivery.overtaken);
}

TEST_F(Link, RefusesFramesMeantForItsEarlierIncarnation) {
  handshake();
  const Packet withheld = to_bob();
  bob = start(bob_id, 23);
  EXPECT_FALSE(bob_takes(withheld));
  handshake();
  EXPECT_FALSE(bob_takes(withheld));
  EXPECT_TRUE(bob_takes(to_bob()));
}

TEST_F(Link, NeverReturnsToTheSendersEarlierIncarnation) {
  handshake();
  alice.open(from(bob, alice_id), now);
  const Packet withheld = to_bob();
  alice = start(alice_id, 12);
  handshake();
  EXPECT_FALSE(bob_takes(withheld));
  EXPECT_TRUE(bob_takes(to_bob()));
}

class AddressChange : public Link {
 protected:
  static constexpr Address old_address{1, 1};
  static constexpr Address new_address{2, 2};

  void start_alice(std::uint64_t incarnation, Address address) {
    const Peer bob_peer{.id = bob_id, .key = {1}};
    alice = {alice_id, Incarnation{incarnation}, Hash{1}, std::span{&bob_peer, 1}, address};
  }
  Address where_bob_sends() { return seal(bob, alice_id, now).address; }
};

TEST_F(AddressChange, IsFollowedOnceTheNewMachineHasProvedItselfAndNoReplayUndoesIt) {
  start_alice(11, old_address);
  handshake();
  const Packet old = to_bob();
  now += 1s;
  start_alice(12, new_address);
  EXPECT_FALSE(bob_takes(to_bob()));
  EXPECT_EQ(bob.next_challenge(now)->address, new_address);
  EXPECT_EQ(where_bob_sends(), old_address);
  handshake();
  EXPECT_EQ(where_bob_sends(), new_address);
  now += 1s;
  EXPECT_FALSE(bob_takes(old));
  EXPECT_EQ(where_bob_sends(), new_address);
}

TEST_F(AddressChange, IsIgnoredWhileTheOldMachineIsHeard) {
  start_alice(11, old_address);
  handshake();
  start_alice(12, new_address);
  handshake();
  EXPECT_FALSE(bob_takes(to_bob()));
  EXPECT_EQ(where_bob_sends(), old_address);
}

TEST_F(Link, DoesNotPassOnAFloodOfOldFrames) {
  std::vector<Packet> old(1000);
  for (Packet& each : old) each = to_bob();
  const auto challenges_for_all = [&] {
    int challenges = 0;
    for (const Packet& each : old) {
      now += 10us;
      bob_takes(each);
      while (bob.next_challenge(now)) ++challenges;
    }
    return challenges;
  };
  EXPECT_EQ(challenges_for_all(), 5);
  EXPECT_EQ(challenges_for_all(), 0);
}

TEST_F(Link, LeavesTheTimeHeldOutOfTheRoundTrip) {
  handshake();
  constexpr Duration bob_ahead = 1h;
  const LocalTime sent = now + 1s;
  bob.open(seal(alice, bob_id, sent).bytes, sent + 30us + bob_ahead);
  const Bytes reply = seal(bob, alice_id, sent + 5ms + bob_ahead).bytes;
  EXPECT_EQ(alice.open(reply, sent + 5ms + 50us)->delivery.round_trip, 80us);
}

TEST(ALinkOfAGroup, MeasuresARoundTripAcrossTheManyFramesOfItsCycles) {
  const Peer to_bob{.id = bob_id, .key = {1}, .group = {0, 50}};
  Endpoint alice{alice_id, Incarnation{11}, Hash{1}, std::span{&to_bob, 1}};
  Endpoint bob = start(bob_id, 22);
  const LocalTime sent{1s};
  bob.open(seal(alice, bob_id, {}).bytes, {});
  alice.open(bob.next_challenge({}).value().bytes, {});
  ASSERT_NE(bob.open(seal(alice, bob_id, sent).bytes, sent + 30us), nullptr);
  for (int frame = 0; frame < 200; ++frame) seal(alice, bob_id, sent + 1ms);
  const auto* reply = alice.open(seal(bob, alice_id, sent + 5ms).bytes, sent + 5ms + 50us);
  EXPECT_EQ(reply->delivery.round_trip, 80us);
  EXPECT_EQ(reply->delivery.echoed_sequence, alice.sent_to({bob_id}) - 200);
  EXPECT_EQ(alice.sent_to({NodeId::gateway(0)}), 0);
}

}  // namespace
}  // namespace tidal
