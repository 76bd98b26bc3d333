// Which of a unit's rows are read: those of its assigned instances, in their present lives.
#include "core/link/unit_links.hpp"

#include <gtest/gtest.h>

#include <set>

#include "rig/scripted_peer.hpp"

namespace tidal {
namespace {

constexpr NodeId alice_id = NodeId::replica(0, 0);
constexpr NodeId bob_id = NodeId::replica(0, 1);
constexpr NodeId carol_id = NodeId::replica(0, 2);

constexpr HostId spare_host = 9;
constexpr Assignment bob_on_the_spare{Cycle{5}, {0, spare_host, 2}};

// Each replica is planned for the host of its index. A spare may run a candidate to replace Bob.
class AUnitsLinks : public testing::Test {
 protected:
  static ScriptedPeer start(NodeId self, HostId own_host, std::uint64_t process = 1) {
    std::vector<Peer> peers;
    for (const auto& [peer, host] : {Instance{alice_id, 0}, Instance{bob_id, 1},
                                     Instance{bob_id, spare_host}, Instance{carol_id, 2}}) {
      if (peer.index == self.index) continue;
      peers.push_back({.id = peer,
                       .key = {static_cast<std::uint8_t>(host + own_host)},
                       .host = host,
                       .own_host = own_host,
                       .initially_assigned = host != spare_host,
                       .is_on_spare = host == spare_host,
                       .group = {0, 2}});
    }
    return {self, Incarnation{process}, {}, peers};
  }

  Packet to_alice(ScriptedPeer& sender, const Message& message = Heartbeat{}) {
    now += 10ms;
    return sender.seal(alice_id, message, now).bytes;
  }

  bool alice_reads(const Packet& frame) { return !alice.open(frame, now).empty(); }

  // Alice's links then answer as they see fit.
  std::vector<Delivery> call(ScriptedPeer& sender, const Message& message = Heartbeat{}) {
    std::vector<Delivery> read = alice.open(to_alice(sender, message), now);
    while (const auto answer = alice.next_challenge(now)) sender.open(answer->bytes, now);
    while (const auto answer = sender.next_challenge(now)) alice.open(answer->bytes, now);
    return read;
  }

  void connect(ScriptedPeer& sender) {
    for (int round = 0; round < 3; ++round) call(sender);
  }

  static void begin_life(ScriptedPeer& replica, std::uint64_t life) {
    replica.links().reincarnate(life, replica.endpoint());
  }

  LocalTime now;
  ScriptedPeer alice = start(alice_id, 0);
  ScriptedPeer bob = start(bob_id, 1);
  ScriptedPeer spare = start(bob_id, spare_host);
};

TEST_F(AUnitsLinks, NeitherReadNorTrustACandidateUntilItIsAssigned) {
  spare.links().adopt(bob_on_the_spare);
  Heartbeat heartbeat;
  heartbeat.laws.push_back(Hash{7});
  for (int round = 0; round < 3; ++round) EXPECT_TRUE(call(spare, heartbeat).empty());
  EXPECT_EQ(alice.seal(bob_id, TimeOnly{}, now).host, 1);
  EXPECT_EQ(alice.links().laws_of({bob_id, spare_host}), heartbeat.laws);

  alice.links().adopt(bob_on_the_spare);
  EXPECT_FALSE(call(spare, heartbeat).empty());
  EXPECT_EQ(alice.seal(bob_id, TimeOnly{}, now).host, spare_host);
}

TEST_F(AUnitsLinks, ReadALearnerAndSayThatItIsOne) {
  connect(spare);
  alice.links().set_learner(Instance{bob_id, spare_host});
  EXPECT_TRUE(call(spare).at(0).is_from_learner);
  alice.links().set_learner(std::nullopt);
  EXPECT_TRUE(call(spare).empty());
}

TEST_F(AUnitsLinks, TellAHostThatItHasBeenReplaced) {
  connect(bob);
  alice.links().adopt(bob_on_the_spare);
  EXPECT_TRUE(call(bob).empty());
  EXPECT_EQ(bob.links().assignment(), bob_on_the_spare);
}

TEST_F(AUnitsLinks, GoByTheirOwnUnitsAssignmentThoughTheNodesAreShared) {
  constexpr NodeId next_alice = NodeId::replica(1, 0);
  ScriptedPeer next = start(next_alice, 0);
  next.links().adopt(bob_on_the_spare);
  const ScriptedPeer::Sealed sent = next.seal(NodeId::replica(1, 1), TimeOnly{}, now);
  EXPECT_EQ((Instance{sent.to, sent.host}), (Instance{bob_id, spare_host}));
  next.links().set_learner(Instance{bob_id, 1});
  EXPECT_FALSE(next.links().learner()) << "that is a replica of another unit";
}

TEST_F(AUnitsLinks, NeverReturnToTheSendersEarlierLife) {
  connect(bob);
  const Incarnation first = call(bob).at(0).incarnation;
  const Packet withheld = to_alice(bob);
  begin_life(bob, 1);
  const Incarnation second = call(bob).at(0).incarnation;
  EXPECT_EQ(second, bob.links().incarnation());
  EXPECT_NE(second, first);
  EXPECT_FALSE(alice_reads(withheld));
  EXPECT_TRUE(alice_reads(to_alice(bob)));
}

TEST_F(AUnitsLinks, ReadTheFirstLifeOfTheSendersNextProcess) {
  begin_life(bob, 7);
  connect(bob);
  bob = start(bob_id, 1, 2);
  connect(bob);
  EXPECT_EQ(call(bob).at(0).incarnation, bob.links().incarnation());
}

TEST_F(AUnitsLinks, ReadNoRowThatMayBeFromBeforeTheReceiversLifeAndRecoverInOneExchange) {
  connect(bob);
  const Packet withheld = to_alice(bob);
  begin_life(alice, 1);
  EXPECT_TRUE(call(bob).empty());
  EXPECT_FALSE(call(bob).empty());
  EXPECT_FALSE(alice_reads(withheld));
}

TEST_F(AUnitsLinks, SayWhichRowsWereOvertaken) {
  connect(bob);
  const Packet first = to_alice(bob);
  EXPECT_FALSE(call(bob).at(0).overtaken);
  EXPECT_TRUE(alice.open(first, now).at(0).overtaken);
}

TEST_F(AUnitsLinks, DateARowByItsUnitsTime) {
  connect(bob);
  bob.links().set_lead(1h);
  const Packet frame = bob.seal(alice_id, TimeOnly{}, now, {ArrayTime{5s}}).bytes;
  EXPECT_EQ(alice.open(frame, now).at(0).stamp.time, ArrayTime{1h + 5s});
}

TEST_F(AUnitsLinks, ReadNoRowWhoseLeadIsNotWholeCycles) {
  connect(bob);
  bob.links().set_lead(1h + 1ms);
  EXPECT_TRUE(call(bob).empty());
}

TEST(AnIncarnation, DiffersWithTheProcessTheUnitAndTheLife) {
  std::set<Incarnation> all;
  for (std::uint64_t each = 0; each < 1000; ++each) {
    const auto unit = static_cast<TurbineId>(each / 10 % 10);
    all.insert(incarnation_of(Incarnation{1 + each / 100}, unit, each % 10));
  }
  EXPECT_EQ(all.size(), 1000U);
}

TEST(ANewGateway, TrustsTwoSparesThatClaimTheSameAssignment) {
  const NodeId self = NodeId::gateway(0);
  const Assignment moved{Cycle{5}, {8, 9, 2}};
  std::vector<Peer> peers;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    peers.push_back({.id = {0, index}, .host = index});
    for (const HostId spare : {HostId{8}, HostId{9}}) {
      peers.push_back(
          {.id = {0, index}, .host = spare, .initially_assigned = false, .is_on_spare = true});
    }
  }
  ScriptedPeer gateway{self, Incarnation{1}, {}, peers};
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    EXPECT_EQ(gateway.links().assignment().since, Cycle{});
    std::vector<Peer> spare_links{{.id = self, .own_host = moved.hosts[index]}};
    for (ReplicaIndex other = 0; other < replicas_per_unit; ++other) {
      if (other != index) spare_links.push_back({.id = {0, other}, .host = moved.hosts[other]});
    }
    ScriptedPeer spare{{0, index}, Incarnation{2}, {}, spare_links};
    spare.links().adopt(moved);
    for (LocalTime now; now < LocalTime{30ms}; now += 10ms) {
      gateway.open(spare.seal(self, TimeOnly{}, now).bytes, now);
      while (const auto challenge = gateway.next_challenge(now)) spare.open(challenge->bytes, now);
    }
  }
  EXPECT_EQ(gateway.links().assignment(), moved);
}

}  // namespace
}  // namespace tidal
