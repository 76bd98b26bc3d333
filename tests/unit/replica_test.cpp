// Failures written frame by frame, on one running unit.
#include <gtest/gtest.h>

#include <set>

#include "rig/rig.hpp"

namespace tidal {
namespace {

constexpr Seat leader = 0;

Message message_in(const Rig::Frame& frame) {
  Decoder decoder{frame.bytes};
  Header header;
  Message message;
  EXPECT_TRUE(decoder.get(header) && decoder.get(message));
  return message;
}

template <typename Kind>
bool carries(const Rig::Frame& frame) {
  return std::holds_alternative<Kind>(message_in(frame));
}

bool delivers(Rig::Frame& /*frame*/) { return true; }

// Stopped just after a sample has left, with leadership at home.
Rig running_unit() {
  Rig rig;
  rig.run(6s, delivers);
  for (bool sampled = false; !sampled;) {
    rig.run(100us, [&](Rig::Frame& frame) {
      sampled = sampled || carries<Sample>(frame);
      return true;
    });
  }
  EXPECT_EQ(rig.last_obeyed().replica, leader);
  return rig;
}

// The turbine's cycles are counted, since over a minute they slide against true time.
int cycles_missed(Rig& rig, int cycles, const Rig::Network& network) {
  rig.run(500us, network);
  int sampled = 0;
  std::optional<Cycle> latest;
  int obeyed = 0;
  for (int half = 0; half < 2 * cycles; ++half) {
    const Cycle before = rig.last_obeyed().cycle;
    rig.run(5ms, [&](Rig::Frame& frame) {
      if (frame.from.is_turbine() && frame.to.seat == leader && carries<Sample>(frame)) {
        const Cycle cycle = std::get<Sample>(message_in(frame)).cycle;
        EXPECT_EQ(cycle, latest.value_or(cycle - 1) + 1) << "the turbine skipped a cycle";
        latest = cycle;
        ++sampled;
      }
      return network(frame);
    });
    const Judged& last = rig.last_obeyed();
    if (last.cycle != before && last.kind == CommandKind::control) ++obeyed;
  }
  EXPECT_NEAR(sampled, cycles, cycles < 1000 ? 0 : 1);
  return sampled - obeyed;
}

// A replica has three links in its unit, each with two directions: 64 ways to be cut off.
TEST(Replica, NoWayOfCuttingOneReplicaOffCostsACycle) {
  const Rig healthy = running_unit();
  for (Seat victim = 0; victim < replicas_per_unit; ++victim) {
    for (unsigned cuts = 0; cuts < 64; ++cuts) {
      const auto network = [&](Rig::Frame& frame) {
        const bool outgoing = frame.from.seat == victim;
        if (frame.to.is_gateway() || (!outgoing && frame.to.seat != victim)) return true;
        const Seat other = outgoing ? frame.to.seat : frame.from.seat;
        const unsigned link = other - (other > victim ? 1U : 0U);
        return (cuts >> (2 * link + (outgoing ? 1 : 0)) & 1U) == 0;
      };
      Rig rig = healthy;
      EXPECT_EQ(cycles_missed(rig, 60, network), 0) << int{victim} << " cut by " << cuts;
      EXPECT_EQ(cycles_missed(rig, 10, delivers), 0) << int{victim} << " healed of " << cuts;
    }
  }
}

TEST(Replica, OneDeafFollowerDeposesNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  int claims = 0;
  cycles_missed(rig, 10, [&](Rig::Frame& frame) {
    claims += carries<Claim>(frame) ? 1 : 0;
    return frame.to.seat != 1 || frame.from.is_turbine();
  });
  EXPECT_GT(claims, 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

TEST(Replica, FollowersTakeTurnsToHearEachOther) {
  Rig rig = running_unit();
  std::vector<Seat> senders;
  cycles_missed(rig, 6, [&](Rig::Frame& frame) {
    const auto follows = [](NodeId node) {
      return node.is_replica() && node.unit == Rig::unit && node.seat != leader;
    };
    if (follows(frame.from) && follows(frame.to)) senders.push_back(frame.from.seat);
    return true;
  });
  EXPECT_EQ(senders.size(), 6);
  EXPECT_EQ(std::adjacent_find(senders.begin(), senders.end()), senders.end());
}

TEST(Replica, ANewLeaderFindsTheOtherFollowerPresentWhoseverTurnItWas) {
  Rig healthy = running_unit();
  for (int cycle = 0; cycle < 6; ++cycle) {
    healthy.run(10ms, delivers);
    Rig rig = healthy;
    rig.stall(leader, 1h);
    std::vector<bool> present;
    cycles_missed(rig, 3, [&](Rig::Frame& frame) {
      if (frame.to.seat == 2 && carries<Proposal>(frame)) {
        present.push_back(std::get<Proposal>(message_in(frame)).inputs.value().present[2]);
      }
      return true;
    });
    EXPECT_EQ(present, std::vector(3, true)) << cycle;
  }
}

TEST(Replica, ALeaderThatIsCutOffFromANewcomerMakesWayForOneThatIsNot) {
  Rig rig = running_unit();
  const auto cut = [](Rig::Frame& frame) {
    return frame.to.is_gateway() ||
           std::set{frame.from.seat, frame.to.seat} != std::set<Seat>{leader, 2};
  };
  rig.restart(2, true);
  EXPECT_EQ(cycles_missed(rig, 80, cut), 0);
  rig.stall(leader, 1h);
  EXPECT_EQ(cycles_missed(rig, 10, delivers), 0);
}

TEST(Replica, ANewcomerThatNeverJoinsSoonStopsMovingTheLead) {
  Rig rig = running_unit();
  std::set<Epoch> reigns;
  const auto hears_no_proposal = [&](Rig::Frame& frame) {
    if (carries<Proposal>(frame)) reigns.insert(std::get<Proposal>(message_in(frame)).epoch);
    return frame.to.seat != 2 || !carries<Proposal>(frame);
  };
  rig.restart(2, true);
  EXPECT_EQ(cycles_missed(rig, 4'500, hears_no_proposal), 0);
  reigns.clear();
  EXPECT_EQ(cycles_missed(rig, 1'000, hears_no_proposal), 0);
  EXPECT_LE(reigns.size(), 3);
}

TEST(Replica, ANewcomerWithAnotherLawIsNotAdmittedAndDisturbsNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.restart(2, true, Build{.law = Hash{1}});
  int votes = 0;
  const auto count_votes = [&](Rig::Frame& frame) {
    if (frame.from.seat == 2 && carries<Vote>(frame)) ++votes;
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 300, count_votes), 0);
  EXPECT_EQ(votes, 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

TEST(Replica, TheLastTwoOutliveALostProposal) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  bool lost = false;
  const auto loses_one = [&](Rig::Frame& frame) {
    return frame.to.seat != 1 || !carries<Proposal>(frame) || std::exchange(lost, true);
  };
  EXPECT_EQ(cycles_missed(rig, 5, loses_one), 0);
  EXPECT_TRUE(lost);
}

// Seen in a drill, on a core that was 5 ms behind: the leader proposed, then granted the claim that
// had been waiting, and so made its follower refuse the one proposal that there was time for.
TEST(Replica, ALateLeaderAnswersAClaimWithItsProposal) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  rig.stall(leader, 5500us);
  const auto falls_behind_again = [&](Rig::Frame& frame) {
    if (carries<Proposal>(frame) && frame.from.seat == leader) rig.stall(leader, 5ms);
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 1, falls_behind_again), 0);
}

TEST(Replica, ALoneSurvivorAsksForTheStopInTheThirdEmptyCycle) {
  Rig rig = running_unit();
  const Cycle last_served = rig.last_obeyed().cycle;
  rig.stall(leader, 1h);
  rig.stall(1, 1h);
  rig.run(100ms, delivers);
  EXPECT_EQ(rig.last_obeyed().kind, CommandKind::safe_stop);
  EXPECT_EQ(rig.last_obeyed().cycle, last_served + 3);
}

}  // namespace
}  // namespace tidal
