// Failures written frame by frame, on one running unit.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/base/hash.hpp"
#include "core/base/random.hpp"
#include "rig/rig.hpp"

namespace tidal {
namespace {

constexpr ReplicaIndex leader = 0;
constexpr int longest_horizon = limits::lead_time_cycles;

Message message_in(const Rig::Frame& frame) {
  Decoder decoder{frame.bytes};
  Header header;
  Message message;
  EXPECT_TRUE(decoder.get(header));
  decoder.set_format(header.format);
  EXPECT_TRUE(decoder.get(message));
  return message;
}

template <typename Kind>
bool carries(const Rig::Frame& frame) {
  return std::holds_alternative<Kind>(message_in(frame));
}

bool delivers(Rig::Frame& /*frame*/) { return true; }

// Stopped just after a sample has left, with replica 0 leading.
Rig running_unit(int horizon_cycles = 0, Laws laws = Rig::shipped_laws()) {
  Rig rig{{}, horizon_cycles, laws};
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
      if (frame.from.is_turbine() && frame.to.index == leader && carries<Sample>(frame)) {
        const Cycle cycle = std::get<Sample>(message_in(frame)).cycle;
        EXPECT_EQ(cycle, latest.value_or(cycle - 1) + 1) << "the turbine skipped a cycle";
        latest = cycle;
        ++sampled;
      }
      return network(frame);
    });
    const CommandRecord& last = rig.last_obeyed();
    if (last.cycle != before && last.kind == CommandKind::control) ++obeyed;
  }
  EXPECT_NEAR(sampled, cycles, cycles < 1000 ? 0 : 1);
  return sampled - obeyed;
}

class AtEitherHorizon : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Replica, AtEitherHorizon, testing::Values(0, longest_horizon));

// A replica has three links in its unit, each with two directions: 64 ways to be cut off.
Rig::Network cutting(ReplicaIndex victim, unsigned cuts) {
  return [=](Rig::Frame& frame) {
    const bool outgoing = frame.from.index == victim;
    if (frame.to.is_gateway() || (!outgoing && frame.to.index != victim)) return true;
    const ReplicaIndex other = outgoing ? frame.to.index : frame.from.index;
    const unsigned link = other - (other > victim ? 1U : 0U);
    return (cuts >> (2 * link + (outgoing ? 1 : 0)) & 1U) == 0;
  };
}

TEST_P(AtEitherHorizon, NoWayOfCuttingOneReplicaOffCostsACycle) {
  const Rig healthy = running_unit(GetParam());
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    for (unsigned cuts = 0; cuts < 64; ++cuts) {
      const Rig::Network network = cutting(victim, cuts);
      Rig rig = healthy;
      EXPECT_EQ(cycles_missed(rig, 60, network), 0) << int{victim} << " cut by " << cuts;
      EXPECT_EQ(cycles_missed(rig, 10, delivers), 0) << int{victim} << " healed of " << cuts;
    }
  }
}

TEST(Replica, OneDeafFollowerDeposesNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  int prepares = 0;
  cycles_missed(rig, 10, [&](Rig::Frame& frame) {
    prepares += carries<Prepare>(frame) ? 1 : 0;
    return frame.to.index != 1 || frame.from.is_turbine();
  });
  EXPECT_GT(prepares, 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// Its vote would show the unit as able to do without the follower in between.
TEST(Replica, AFollowerThatIsCutFromTheLeaderLearnsFromTheOtherButDoesNotVote) {
  Rig rig = running_unit();
  Report last_report;
  cycles_missed(rig, 50, [&](Rig::Frame& frame) {
    if (frame.from.index == 1) {
      EXPECT_FALSE(carries<Vote>(frame) || carries<MajorityCommand>(frame));
      if (carries<Report>(frame)) last_report = std::get<Report>(message_in(frame));
    }
    return frame.from.index != leader || frame.to != NodeId{Rig::unit, 1};
  });
  EXPECT_LE(last_report.cycle - last_report.decided, 1);
  EXPECT_FALSE(last_report.reintegrated);
}

// A steady unit repeats itself every eight cycles. This is one copy of it from each.
std::vector<Rig> at_each_steady_phase(int horizon_cycles = 0) {
  std::vector<Rig> rigs{running_unit(horizon_cycles)};
  while (std::ssize(rigs) < limits::steady_copy_period_cycles) {
    rigs.push_back(rigs.back());
    rigs.back().run(10ms, delivers);
  }
  return rigs;
}

TEST_P(AtEitherHorizon, ASteadyUnitSendsFramesWithoutNewsOnlyNowAndThen) {
  Rig rig = running_unit(GetParam());
  using Row = std::array<int, turbine_node_index + 1>;
  std::array<Row, turbine_node_index + 1> frames{};
  std::vector<ReplicaIndex> copiers;
  cycles_missed(rig, 80, [&](Rig::Frame& frame) {
    if (frame.to.is_gateway() || frame.to.unit != Rig::unit) return true;
    ++frames.at(frame.from.index).at(frame.to.index);
    if (frame.to.index != leader && carries<Vote>(frame)) copiers.push_back(frame.from.index);
    return true;
  });
  const int solo_commands = GetParam() == 0 ? 40 : 80;
  EXPECT_EQ(frames, (std::array{Row{0, 80, 80, solo_commands}, Row{20, 0, 10, 80},
                                Row{20, 10, 0, 80}, Row{80, 80, 80, 0}}));
  EXPECT_EQ(std::adjacent_find(copiers.begin(), copiers.end()), copiers.end());
}

// Until a proposal is not steady. The cut follows a sample at once, so its first cycle counts as 0.
int steady_cycles_after_cut(Rig rig, ReplicaIndex from, ReplicaIndex to) {
  const Cycle first = rig.last_obeyed().cycle + 1;
  std::int64_t steady = 40;
  const auto network = [&](Rig::Frame& frame) {
    const Message message = message_in(frame);
    const auto* proposal = std::get_if<Proposal>(&message);
    if (proposal != nullptr && !proposal->steady)
      steady = std::min(steady, cycle_of(*proposal) - first);
    return frame.from.index != from || frame.to != NodeId{Rig::unit, to};
  };
  EXPECT_EQ(cycles_missed(rig, 40, network), 0);
  return static_cast<int>(steady);
}

// Nobody acts on a cut between the followers, so it leaves the unit steady for all 40 cycles.
TEST(Replica, EachOneWayCutEndsTheSteadyStateWithinFiveCycles) {
  using Row = std::array<int, turbine_node_index + 1>;
  std::array<Row, turbine_node_index + 1> slowest{};
  for (const Rig& healthy : at_each_steady_phase()) {
    for (ReplicaIndex from = 0; from <= turbine_node_index; ++from) {
      for (ReplicaIndex to = 0; to <= turbine_node_index; ++to) {
        if (from == to) continue;
        slowest[from][to] = std::max(slowest[from][to], steady_cycles_after_cut(healthy, from, to));
      }
    }
  }
  EXPECT_EQ(slowest,
            (std::array{Row{0, 1, 1, 2}, Row{4, 0, 40, 2}, Row{4, 40, 0, 2}, Row{1, 2, 2, 0}}));
}

TEST_P(AtEitherHorizon, NoWayOfCuttingTheLeaderOffCostsACycleInAnyPhaseOfTheSteadyState) {
  for (const Rig& healthy : at_each_steady_phase(GetParam())) {
    for (unsigned cuts = 0; cuts < 64; ++cuts) {
      Rig rig = healthy;
      EXPECT_EQ(cycles_missed(rig, 30, cutting(leader, cuts)), 0) << cuts;
    }
  }
}

ClockState clock_state_in(const Rig::Frame& frame) {
  Decoder decoder{frame.bytes};
  Header header;
  EXPECT_TRUE(decoder.get(header));
  return header.stamp.state;
}

// Three cycles are counted from the node's next frame, since it may have just sent one.
TEST(Replica, AnyNodeOfASteadyUnitNoticesAJumpOfItsClockWithinThreeCycles) {
  for (const Rig& healthy : at_each_steady_phase()) {
    for (ReplicaIndex victim = 0; victim <= turbine_node_index; ++victim) {
      for (const Duration jump : {600us, -600us, 3'000us, -3'000us, 14'000us}) {
        Rig rig = healthy;
        rig.step_clock(victim, jump);
        std::optional<TrueTime> first;
        TrueTime noticed = TrueTime::max();
        rig.run(200ms, [&](Rig::Frame& frame) {
          if (frame.from.index != victim) return true;
          first = first.value_or(rig.now());
          if (clock_state_in(frame) != ClockState::synchronized)
            noticed = std::min(noticed, rig.now());
          return true;
        });
        EXPECT_LE((noticed - first.value()) / 1ms, 30)
            << int{victim} << " by " << jump / 1us << " in " << healthy.last_obeyed().cycle.value;
      }
    }
  }
}

TEST(Replica, ANewLeaderFindsTheOtherFollowerPresentWhoseverTurnItWas) {
  Rig healthy = running_unit();
  for (int cycle = 0; cycle < limits::steady_copy_period_cycles; ++cycle) {
    healthy.run(10ms, delivers);
    Rig rig = healthy;
    rig.stall(leader, 1h);
    std::vector<bool> present;
    cycles_missed(rig, 3, [&](Rig::Frame& frame) {
      if (frame.to.index == 2 && carries<Proposal>(frame)) {
        present.push_back(std::get<Proposal>(message_in(frame)).inputs.value().present[2]);
      }
      return true;
    });
    EXPECT_EQ(present, std::vector(3, true)) << cycle;
  }
}

TEST(Replica, ALeaderThatIsCutOffFromAJoinerMakesWayForOneThatIsNot) {
  Rig rig = running_unit();
  const auto cut = [](Rig::Frame& frame) {
    return frame.to.is_gateway() ||
           std::set{frame.from.index, frame.to.index} != std::set<ReplicaIndex>{leader, 2};
  };
  rig.restart(2, true);
  EXPECT_EQ(cycles_missed(rig, 80, cut), 0);
  rig.stall(leader, 1h);
  EXPECT_EQ(cycles_missed(rig, 10, delivers), 0);
}

TEST(Replica, AJoinerThatNeverJoinsSoonStopsMovingTheLead) {
  Rig rig = running_unit();
  std::set<Epoch> reigns;
  const auto hears_no_proposal = [&](Rig::Frame& frame) {
    if (carries<Proposal>(frame)) reigns.insert(std::get<Proposal>(message_in(frame)).epoch);
    return frame.to.index != 2 || !carries<Proposal>(frame);
  };
  rig.restart(2, true);
  EXPECT_EQ(cycles_missed(rig, 4'500, hears_no_proposal), 0);
  reigns.clear();
  EXPECT_EQ(cycles_missed(rig, 1'000, hears_no_proposal), 0);
  EXPECT_LE(reigns.size(), 3);
}

TEST(Replica, AJoinerWithAnotherLawIsNotAdmittedAndDisturbsNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.restart(2, true, Rig::shipped_laws().last(1));
  int votes = 0;
  const auto count_votes = [&](Rig::Frame& frame) {
    if (frame.from.index == 2 && carries<Vote>(frame)) ++votes;
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 300, count_votes), 0);
  EXPECT_EQ(votes, 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// Seen in a drill, on a core that was 5 ms behind: the leader proposed, then promised the Prepare
// that had been waiting, and so made its follower refuse the one proposal that there was time for.
TEST(Replica, ALateLeaderAnswersAPrepareWithItsProposal) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  rig.stall(leader, 5500us);
  const auto falls_behind_again = [&](Rig::Frame& frame) {
    if (carries<Proposal>(frame) && frame.from.index == leader) rig.stall(leader, 5ms);
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 1, falls_behind_again), 0);
}

// It is 1.9 ms late for a wake that was rounded up by half a slot.
TEST(Replica, ALeaderThatIsUnderTwoSlotsLateIsNotDeposed) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.stall(leader, 3400us);
  EXPECT_EQ(cycles_missed(rig, 3, delivers), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// The first successor is always in time with its Prepare, and never with its proposal.
TEST(Replica, APromiseThatGoesUnusedCostsItsReceiverItsTurn) {
  Rig rig = running_unit();
  rig.stall(leader, 1h);
  const auto never_elected = [](Rig::Frame& frame) {
    return frame.to.index != 1 || !carries<Promise>(frame);
  };
  EXPECT_EQ(cycles_missed(rig, 10, never_elected), 1);
  EXPECT_EQ(rig.last_obeyed().replica, 2);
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

bool joins_replicas(const Rig::Frame& frame) {
  return frame.from.is_replica() && frame.to.is_replica();
}

Rig::Network losing_the_next_proposal_to(ReplicaIndex index) {
  return [index, lost = false](Rig::Frame& frame) mutable {
    return frame.to.index != index || !carries<Proposal>(frame) || std::exchange(lost, true);
  };
}

ActuatorFeedback next_echo(Rig& rig) {
  ActuatorFeedback feedback;
  rig.run(10ms, [&](Rig::Frame& frame) {
    if (carries<Sample>(frame)) feedback = std::get<Sample>(message_in(frame)).feedback;
    return true;
  });
  return feedback;
}

TEST_P(AtEitherHorizon, NoStallOfOneReplicaAtAnyMomentCostsACycle) {
  const Rig healthy = running_unit(GetParam());
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    for (Duration span = 500us; span < 25ms; span += 35us) {
      Rig rig = healthy;
      rig.stall(victim, span);
      rig.run(200ms, delivers);
      ASSERT_EQ(next_echo(rig).missed_cycles, 0) << int{victim} << " for " << span / 1us << " us";
    }
  }
}

TEST(Replica, ALeaderWakesOnceInTheSteadyStateAndTwiceForAWhileAfterTrouble) {
  Rig rig = running_unit();
  const auto wakes_in = [&](int cycles) {
    const std::array before{rig.wakes(0), rig.wakes(1), rig.wakes(2)};
    rig.run(10ms * cycles, delivers);
    return std::array{rig.wakes(0) - before[0], rig.wakes(1) - before[1], rig.wakes(2) - before[2]};
  };
  EXPECT_EQ(wakes_in(20), (std::array{20, 20, 20}));
  rig.run(10ms, losing_the_next_proposal_to(2));
  EXPECT_EQ(wakes_in(50), (std::array{100, 50, 50}));
  EXPECT_EQ(wakes_in(20), (std::array{20, 20, 20}));
}

TEST(Replica, ALeaderThatHasMissedAVoteRepeatsALostProposal) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.stall(2, 1h);
  rig.run(10ms, delivers);
  EXPECT_EQ(cycles_missed(rig, 5, losing_the_next_proposal_to(1)), 0);
  EXPECT_EQ(rig.count(leader, Branch::repeated_proposal), 1);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// A clock that has only a slow or one-way link to go by stays synchronized for about 20 cycles.
constexpr int cycles_on_old_readings = 15;

TEST(Replica, ALeaderThatHasMissedAVoteRepeatsALostCommand) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  rig.run(10ms, delivers);
  const auto cut = [](Rig::Frame& frame) {
    return frame.from.index != 1 || !frame.to.is_turbine();
  };
  EXPECT_EQ(cycles_missed(rig, cycles_on_old_readings, cut), 0);
}

// The price of the leader's sleep: it cannot repeat a proposal in the very cycle of a death.
TEST(Replica, ADeathAndALostProposalInOneSteadyCycleCostThatCycleOnly) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  EXPECT_EQ(cycles_missed(rig, 5, losing_the_next_proposal_to(1)), 1);
}

TEST(Replica, ADeputyServesTheCycleThatASleepingLeaderLoses) {
  Rig rig = running_unit(1);
  rig.stall(2, 1h);
  EXPECT_EQ(cycles_missed(rig, 5, losing_the_next_proposal_to(1)), 0);
  EXPECT_EQ(next_echo(rig).deputy_commands, 1);
}

TEST_P(AtEitherHorizon, TheLastTwoKeepTheirEpochOnASlowLink) {
  const Rig healthy = running_unit(GetParam());
  for (const ReplicaIndex dead : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    for (Duration delay = 2ms; delay <= 3ms; delay += 100us) {
      Rig rig = healthy;
      rig.stall(dead, 1h);
      const auto slow = [&](Rig::Frame& frame) {
        if (joins_replicas(frame)) frame.delay = delay;
        return true;
      };
      for (int spell = 0; spell < 10; ++spell) {
        rig.run(10ms * cycles_on_old_readings, slow);
        rig.run(30ms, delivers);
      }
      const ActuatorFeedback feedback = next_echo(rig);
      EXPECT_EQ(feedback.missed_cycles + feedback.deputy_commands, 0) << delay / 1us;
      EXPECT_EQ(rig.last_obeyed().epoch, healthy.last_obeyed().epoch) << delay / 1us;
    }
  }
}

TEST(Replica, ALoneSurvivorServesItsHorizonAndNoMore) {
  for (int horizon = 0; horizon <= longest_horizon; ++horizon) {
    const Rig healthy = running_unit(horizon);
    for (ReplicaIndex survivor = 0; survivor < replicas_per_unit; ++survivor) {
      Rig rig = healthy;
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        if (index != survivor) rig.stall(index, 1h);
      }
      rig.run(100ms, delivers);
      const ActuatorFeedback feedback = next_echo(rig);
      const Cycle decided = healthy.last_obeyed().cycle;
      EXPECT_EQ(feedback.deputy_commands, horizon) << int{survivor};
      EXPECT_EQ(feedback.accepted_cycle, decided + horizon) << int{survivor};
      EXPECT_EQ(feedback.latch.since, decided + (horizon == 0 ? 3 : 4)) << int{survivor};
    }
  }
}

// For five cycles no majority is in time, so only the late decisions keep the horizon moving.
TEST(Replica, ProposalsThatComeACycleLateStillDecide) {
  Rig rig = running_unit(longest_horizon);
  rig.stall(2, 1h);
  const auto late = [](Rig::Frame& frame) {
    if (frame.from.index == leader && joins_replicas(frame)) frame.delay = 10ms;
    return true;
  };
  rig.run(50ms, late);
  rig.run(100ms, delivers);
  const ActuatorFeedback feedback = next_echo(rig);
  EXPECT_GT(rig.count(1, Branch::accepted_late), 0);
  EXPECT_GT(feedback.deputy_commands, longest_horizon);
  EXPECT_EQ(feedback.missed_cycles, 0);
}

TEST(Replica, VotesThatComeACycleLateDeposeNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  const auto late = [](Rig::Frame& frame) {
    if (carries<Vote>(frame)) frame.delay = 10ms;
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, cycles_on_old_readings, late), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

template <Law step>
constexpr std::array only{InstalledLaw{{.step = step}}};

Actuation trips_once(LawMemory& memory, const LawInput& /*input*/) {
  return Actuation{.trip = ++memory[0] == 650 ? Trip::overspeed : Trip::none};
}

TEST_P(AtEitherHorizon, ATripOfOneCycleLatchesThoughItsCommandsAreLost) {
  const Rig healthy = running_unit(GetParam(), only<trips_once>);
  for (const Duration cut : {5ms, 100ms}) {
    Rig rig = healthy;
    std::optional<TrueTime> tripped;
    rig.run(5s, [&](Rig::Frame& frame) {
      const Message message = message_in(frame);
      const auto* solo = std::get_if<SoloCommand>(&message);
      if (!tripped && solo != nullptr && solo->command.actuation.trip != Trip::none) {
        tripped = rig.now();
      }
      return !tripped || rig.now() > *tripped + cut || !frame.to.is_turbine();
    });
    const ActuatorFeedback feedback = next_echo(rig);
    EXPECT_GT(feedback.missed_cycles, 0);
    EXPECT_EQ(feedback.latch.cause, StopCause::overspeed);
    EXPECT_TRUE(feedback.latch.needs_restart());
  }
}

// Watches all that the turbine might obey, whether or not it arrives.
class CommandWatch {
 public:
  void see(const Rig::Frame& frame) {
    const Message message = message_in(frame);
    if (const auto* majority = std::get_if<MajorityCommand>(&message)) {
      const ReplicaIndex owner = owner_of(majority->command.epoch);
      EXPECT_NE(frame.from.index == owner, majority->cosigner == owner);
      compare(majority->command);
    } else if (const auto* solo = std::get_if<SoloCommand>(&message)) {
      if (solo->command.cycle <= solo->decided + longest_horizon) compare(solo->command);
    }
  }

 private:
  void compare(const Command& command) {
    const Command& first = commands_.emplace(command.cycle, command).first->second;
    EXPECT_EQ(command.actuation, first.actuation) << "cycle " << command.cycle.value;
    EXPECT_EQ(command.generation, first.generation) << "cycle " << command.cycle.value;
  }

  std::map<Cycle, Command> commands_;
};

int steps_until_flip = 0;  // a law is a plain function, so this is the only way in

Actuation law_that_forgets_nothing(LawMemory& memory, const LawInput& input) {
  if (steps_until_flip > 0 && --steps_until_flip == 0) memory[0] ^= 1024U;
  memory[0] = memory[0] * 31 + static_cast<std::uint64_t>(hash_of(input));
  return {.pitch_mdeg = static_cast<std::int32_t>(memory[0] % 90'000)};
}

// The first of its two steps gives the command that it signs, and the second the hash.
TEST_P(AtEitherHorizon, ABitThatFlipsInEitherOfTheLeadersStepsCostsNoCycle) {
  const Rig healthy = running_unit(GetParam(), only<law_that_forgets_nothing>);
  for (const int step : {1, 2}) {
    Rig rig = healthy;
    steps_until_flip = step;
    EXPECT_EQ(cycles_missed(rig, 10, delivers), 0) << step;
    EXPECT_EQ(rig.count(leader, Branch::found_state_corrupt), 1) << step;
  }
}

// It proposes so late that it is at once time to stand in, and nobody is there to contradict it.
TEST(Replica, ALateLeaderWhoseBitFlippedWhileItSteppedIsNoDeputy) {
  Rig rig = running_unit(longest_horizon, only<law_that_forgets_nothing>);
  rig.stall(leader, 2500us);
  rig.stall(1, 1h);
  rig.stall(2, 1h);
  steps_until_flip = 1;
  rig.run(20ms, delivers);
  EXPECT_EQ(next_echo(rig).deputy_commands, 0);
}

// Only one replica has trouble, but of every kind, and it comes and goes at any moment.
TEST_P(AtEitherHorizon, NoMixOfLossStallsAndRestartsOfOneReplicaCostsACycle) {
  const Rig healthy = running_unit(GetParam());
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Rig rig = healthy;
    Random random{seed};
    const auto victim = static_cast<ReplicaIndex>(seed % replicas_per_unit);
    for (int spell = 0; spell < 5; ++spell) {
      if (random.chance(0.3)) rig.stall(victim, 1us * random.below(12'000));
      if (random.chance(0.1)) rig.restart(victim, true);
      rig.run(1us * random.below(50'000), [&](Rig::Frame& frame) {
        return (frame.from.index != victim && frame.to.index != victim) || random.chance(0.6);
      });
      rig.run(1ms * random.below(700), delivers);
    }
    EXPECT_EQ(next_echo(rig).missed_cycles, 0) << seed;
  }
}

TEST(Replica, DeputiesAndMajoritiesAgreeUnderLossDelayStallsAndRestarts) {
  const Rig healthy = running_unit(longest_horizon, only<law_that_forgets_nothing>);
  std::uint32_t deputy_commands = 0;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Rig rig = healthy;
    Random random{seed};
    CommandWatch watch;
    const double trouble = 0.01 * static_cast<double>(seed % 20);
    const auto network = [&](Rig::Frame& frame) {
      watch.see(frame);
      if (random.chance(trouble)) frame.delay = 1us * random.below(25'000);
      return !random.chance(trouble);
    };
    for (int step = 0; step < 300; ++step) {
      const auto index = static_cast<ReplicaIndex>(random.below(turbine_node_index + 1));
      if (random.chance(0.2)) rig.stall(index, 1us * random.below(30'000));
      if (random.chance(0.005)) rig.restart(index, true);
      rig.run(1us * random.below(10'000), network);
    }
    rig.run(2s, delivers);
    const ActuatorFeedback feedback = next_echo(rig);
    EXPECT_EQ(feedback.cycles_without_majority, 0);
    deputy_commands += feedback.deputy_commands;
  }
  EXPECT_GT(deputy_commands, 500);
}

}  // namespace
}  // namespace tidal
