#include <gtest/gtest.h>

#include "core/link/array_links.hpp"
#include "core/link/unit_links.hpp"
#include "link/linked_nodes.hpp"

namespace tidal {
namespace {

Peer link_of(Instance self, Instance other, bool is_on_spare = false) {
  Peer peer = peer_of(self, other, {});
  peer.initially_assigned = !is_on_spare;
  peer.is_on_spare = is_on_spare;
  return peer;
}

// Alice is on host 0 and Bob is on host 1. A spare on host 9 runs a candidate to replace Bob.
TEST(ACandidate, IsNeitherDeliveredNorTrustedUntilItIsAssigned) {
  const Instance at_alice{{0, 0}, 0};
  const Instance at_bob{{0, 1}, 1};
  const Instance at_spare{{0, 1}, 9};
  const Instance third{{0, 2}, 2};
  LinkedNode alice{
      at_alice,
      {link_of(at_alice, at_bob), link_of(at_alice, at_spare, true), link_of(at_alice, third)}};
  LinkedNode spare{at_spare, {link_of(at_spare, at_alice), link_of(at_spare, third)}};
  UnitLinks unit{at_alice.node, 0, Incarnation{1}, alice.peers};
  const Assignment moved{Cycle{5}, {0, 9, 2}};

  Heartbeat heartbeat;
  heartbeat.laws.push_back(Hash{7});
  LocalTime now;
  const auto is_delivered = [&] {
    now += 10ms;
    spare.post(0, heartbeat, {}, {.assignment = moved});
    bool delivered = false;
    for (Row& row : carry(spare, alice, now)) delivered |= unit.admit(row, now, *alice.links);
    carry(alice, spare, now);
    return delivered;
  };
  for (int call = 0; call < 3; ++call) EXPECT_FALSE(is_delivered());
  EXPECT_EQ(unit.node_of(at_bob.node).host, 1);
  EXPECT_EQ(unit.laws_of(at_spare), heartbeat.laws);

  unit.adopt(moved);
  EXPECT_TRUE(is_delivered());
  EXPECT_EQ(unit.node_of(at_bob.node).host, 9);
}

TEST(ANewGateway, TrustsTwoSparesThatClaimTheSameAssignment) {
  const Instance self = LinkedNodes::gateway;
  const Assignment moved{Cycle{5}, {8, 9, 2}};
  std::vector<Peer> peers;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    peers.push_back(link_of(self, {{0, index}, index}));
    for (const HostId spare : {HostId{8}, HostId{9}})
      peers.push_back(link_of(self, {{0, index}, spare}, true));
  }
  ArrayLinks gateway{self.node, Incarnation{1}, {}, LinkedNode::cycle, peers};
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    EXPECT_EQ(gateway.assignment(0).since, Cycle{});
    const Instance at_spare{{0, index}, moved.hosts[index]};
    LinkedNode spare{at_spare, {link_of(at_spare, self)}};
    for (LocalTime now; now < LocalTime{30ms}; now += 10ms) {
      spare.post(0, TimeOnly{}, {}, {.assignment = moved});
      for (const SentFrame& frame : spare.transmit(now)) {
        gateway.open(frame.bytes, now);
        while (gateway.next() != nullptr) continue;
      }
      while (const auto frame = gateway.transmit(now)) spare.receive(frame->bytes, now);
    }
  }
  EXPECT_EQ(gateway.assignment(0), moved);
}

}  // namespace
}  // namespace tidal
