// Failures written frame by frame, on one running unit.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/base/random.hpp"
#include "unit/running_unit.hpp"

namespace tidal {
namespace {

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
      EXPECT_EQ(cycles_missed(rig, 10), 0) << int{victim} << " healed of " << cuts;
    }
  }
}

TEST(Replica, OneDeafFollowerDeposesNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  cycles_missed(rig, 10,
                [&](Rig::Frame& frame) { return frame.to.index != 1 || frame.from.is_turbine(); });
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// Its report would show the unit as able to do without either of the others.
TEST(Replica, OneThatTheTurbineDoesNotHearFollowsTheLogButIsNotReintegrated) {
  Rig rig = running_unit();
  Report last_report;
  cycles_missed(rig, 50, [&](Rig::Frame& frame) {
    if (frame.from.index == 1) last_report = frame.as<Report>().value_or(last_report);
    return frame.from.index != 1 || !frame.to.is_turbine();
  });
  EXPECT_LE(last_report.cycle - last_report.decided, 1);
  EXPECT_FALSE(last_report.reintegrated);
}

Rig with_narrow_clock_bound(int horizon_cycles = 0) {
  Rig rig{{}, horizon_cycles, Rig::shipped_laws()};
  rig.bound_clocks(250us);
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) rig.restart(index, false);
  start_up(rig);
  return rig;
}

// Heartbeats go to each peer in turn. This is one copy of the unit from each turn.
std::vector<Rig> at_each_turn(const Rig& first) {
  std::vector<Rig> rigs{first};
  while (std::ssize(rigs) < limits::heartbeat_period_cycles) {
    rigs.push_back(rigs.back());
    rigs.back().run(10ms);
  }
  return rigs;
}

TEST_P(AtEitherHorizon, AHealthyUnitSendsNineFramesACycle) {
  Rig rig = running_unit(GetParam());
  using Row = std::array<int, turbine_node_index + 1>;
  std::array<Row, turbine_node_index + 1> frames{};
  cycles_missed(rig, 80, [&](Rig::Frame& frame) {
    if (frame.to.is_gateway() || frame.to.unit != Rig::unit) return true;
    ++frames.at(frame.from.index).at(frame.to.index);
    return true;
  });
  EXPECT_EQ(frames, (std::array{Row{0, 40, 40, 80}, Row{40, 0, 40, 80}, Row{40, 40, 0, 80},
                                Row{80, 80, 80, 0}}));
}

TEST(Replica, OneThatIsCutFromTheTurbineInEitherDirectionIsAbsentWithinFourCycles) {
  const Rig healthy = running_unit();
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    for (const unsigned cuts : {0b01'0000U, 0b10'0000U}) {
      Rig rig = healthy;
      rig.keep_logs();
      EXPECT_EQ(cycles_missed(rig, 4, cutting(victim, cuts)), 0);
      EXPECT_TRUE(std::ranges::any_of(rig.logged<Event>(),
                                      [&](const Event& event) {
                                        return event.kind == EventKind::absent &&
                                               event.subject == victim;
                                      }))
          << int{victim} << " cut by " << cuts;
    }
  }
}

TEST_P(AtEitherHorizon, NoWayOfCuttingTheLeaderOffCostsACycleInEitherTurn) {
  for (const Rig& healthy : at_each_turn(running_unit(GetParam()))) {
    for (unsigned cuts = 0; cuts < 64; ++cuts) {
      Rig rig = healthy;
      EXPECT_EQ(cycles_missed(rig, 30, cutting(leader, cuts)), 0) << cuts;
    }
  }
}

// Three cycles are counted from the node's next frame, since it may have just sent one.
TEST(Replica, AnyNodeOfASteadyUnitNoticesAJumpOfItsClockWithinThreeCycles) {
  for (const Rig& healthy : at_each_turn(with_narrow_clock_bound())) {
    for (ReplicaIndex victim = 0; victim <= turbine_node_index; ++victim) {
      for (const Duration jump : {600us, -600us, 3'000us, -3'000us, 14'000us}) {
        Rig rig = healthy;
        rig.step_clock(victim, jump);
        std::optional<TrueTime> first;
        TrueTime noticed = TrueTime::max();
        rig.run(200ms, [&](Rig::Frame& frame) {
          if (frame.from.index != victim) return true;
          first = first.value_or(rig.now());
          if (frame.header().stamp.state != ClockState::synchronized)
            noticed = std::min(noticed, rig.now());
          return true;
        });
        EXPECT_LE((noticed - first.value()) / 1ms, 30)
            << int{victim} << " by " << jump / 1us << " in " << healthy.last_obeyed().cycle.value;
      }
    }
  }
}

TEST(Replica, TheSuccessorCommandsInTheVeryCycleOfTheLeadersDeathAndMissesOnlyThatReplica) {
  for (Rig& rig : at_each_turn(running_unit())) {
    const CommandRecord last = rig.last_obeyed();
    rig.keep_logs();
    rig.stall(leader, 1h);
    EXPECT_EQ(cycles_missed(rig, 1), 0);
    EXPECT_EQ(rig.last_obeyed().replica, 1);
    EXPECT_GT(rig.last_obeyed().epoch, last.epoch);
    rig.run(100ms);
    EXPECT_LT(rig.last_obeyed().arrival, 2ms);
    std::vector<ReplicaIndex> absent;
    for (const Event& event : rig.logged<Event>()) {
      if (event.kind == EventKind::absent) absent.push_back(event.subject);
    }
    EXPECT_EQ(absent, std::vector{leader});
  }
}

TEST(Replica, ALeaderThatHearsNoPeerStandsDownAtNoCost) {
  Rig rig = running_unit();
  EXPECT_EQ(cycles_missed(rig, 10, cutting(leader, 0b00'0101U)), 0);
  EXPECT_EQ(rig.count(leader, Branch::stood_down), 1);
  EXPECT_EQ(rig.last_obeyed().replica, 1);
}

TEST(Replica, AJoinerThatIsCutOffFromTheLeaderJoinsThroughTheOther) {
  Rig rig = running_unit();
  const auto cut = [](Rig::Frame& frame) {
    return frame.to.is_gateway() ||
           std::set{frame.from.index, frame.to.index} != std::set<ReplicaIndex>{leader, 2};
  };
  rig.restart(2, true);
  EXPECT_EQ(cycles_missed(rig, 80, cut), 0);
  rig.stall(leader, 1h);
  EXPECT_EQ(cycles_missed(rig, 10), 0);
}

TEST(Replica, AJoinerThatNeverJoinsNeverMovesTheLead) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.restart(2, true);
  const auto gets_no_state = [](Rig::Frame& frame) { return !frame.as<CheckpointPart>(); };
  EXPECT_EQ(cycles_missed(rig, 5'500, gets_no_state), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

TEST(Replica, AJoinerWithAnotherLawIsNotAdmittedAndDisturbsNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.restart(2, true, Rig::shipped_laws().last(1));
  int votes = 0;
  const auto count_votes = [&](Rig::Frame& frame) {
    if (frame.from.index == 2 && frame.as<Vote>().value_or(Vote{}).ballot) ++votes;
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 300, count_votes), 0);
  EXPECT_EQ(votes, 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// Seen in a drill, on a core that was 5 ms behind.
TEST(Replica, ALateLeaderOfTheLastTwoThatFallsBehindAgainCostsNoCycle) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  rig.stall(leader, 5500us);
  const auto falls_behind_again = [&](Rig::Frame& frame) {
    if (frame.from.index == leader) rig.stall(leader, 5ms);
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, 10, falls_behind_again), 0);
}

// Its last slot is already its turbine's next cycle, so a wake then reads that cycle's sample.
TEST(Replica, OneOfTheLastTwoWhoseClockIsBehindMissesOnlyTheCycleOfALostSample) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  rig.run(1s);
  rig.step_clock(1, -3ms);
  std::optional<Cycle> lost;
  const auto loses_a_sample = [&](Rig::Frame& frame) {
    const auto sampled = frame.as<SampleFrame>();
    if (sampled && !lost) lost = sampled->sample.cycle;
    return !sampled || frame.to.index != 1 || sampled->sample.cycle != lost;
  };
  EXPECT_EQ(cycles_missed(rig, 10, loses_a_sample), 1);
}

TEST(Replica, ALeaderThatVotesLateInItsCycleIsNotDeposed) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.stall(leader, 9500us);
  EXPECT_EQ(cycles_missed(rig, 3), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

TEST(Replica, AnotherReplicaMayBeUnheardInEveryCycle) {
  Rig rig = running_unit();
  const auto loses_one_vote = [](Rig::Frame& frame) {
    const std::optional<Vote> vote = frame.as<Vote>();
    return !vote || Random{vote->cycle.value}.below(replicas_per_unit) != frame.from.index;
  };
  EXPECT_EQ(cycles_missed(rig, 500, loses_one_vote), 0);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    EXPECT_GT(rig.count(index, Branch::succeeded_leader), 0);
}

TEST(Replica, ALoneSurvivorAsksForTheStopInTheThirdEmptyCycle) {
  Rig rig = running_unit();
  const Cycle last_served = rig.last_obeyed().cycle;
  rig.stall(leader, 1h);
  rig.stall(1, 1h);
  rig.run(100ms);
  EXPECT_EQ(rig.last_obeyed().kind, CommandKind::safe_stop);
  EXPECT_EQ(rig.last_obeyed().cycle, last_served + 3);
}

TEST(Replica, ALoneSurvivorAsksForTheStopOnceForEachSample) {
  Rig rig = running_unit();
  rig.stall(leader, 1h);
  rig.stall(1, 1h);
  int requests = 0;
  rig.run(200ms, [&](Rig::Frame& frame) {
    if (frame.as<SafeStop>()) ++requests;
    return requests == 0;
  });
  EXPECT_EQ(requests, 1);
}

Rig::Network losing_the_next_vote_of(ReplicaIndex index) {
  return [index, lost = false](Rig::Frame& frame) mutable {
    return frame.from.index != index || !frame.as<Vote>() || std::exchange(lost, true);
  };
}

TEST_P(AtEitherHorizon, NoStallOfOneReplicaAtAnyMomentCostsACycle) {
  const Rig healthy = running_unit(GetParam());
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    for (Duration span = 500us; span < 25ms; span += 35us) {
      Rig rig = healthy;
      rig.stall(victim, span);
      rig.run(200ms);
      ASSERT_EQ(next_echo(rig).missed_cycles, 0) << int{victim} << " for " << span / 1us << " us";
    }
  }
}

// Does its harm to one node, and returns the network for as long as that lasts.
using Mishap = std::function<Rig::Network(Rig&, ReplicaIndex)>;

Mishap at_once(auto harm) {
  return [=](Rig& rig, ReplicaIndex victim) {
    harm(rig, victim);
    return Rig::delivers;
  };
}

// `harm` is also told whether the victim has sent the frame.
Mishap on_its_links(auto harm) {
  return [=](Rig& /*rig*/, ReplicaIndex victim) {
    return [harm = harm, victim](Rig::Frame& frame) mutable {
      const bool outgoing = frame.from.index == victim;
      return (!outgoing && frame.to.index != victim) || harm(frame, outgoing);
    };
  };
}

std::map<std::string, Mishap> mishaps() {
  std::map<std::string, Mishap> all{
      {"killed", at_once([](Rig& rig, ReplicaIndex victim) { rig.stall(victim, 1h); })},
      {"paused", at_once([](Rig& rig, ReplicaIndex victim) { rig.stall(victim, 137ms); })},
      {"restarted", at_once([](Rig& rig, ReplicaIndex victim) { rig.restart(victim, true); })},
      {"emptied", at_once([](Rig& rig, ReplicaIndex victim) { rig.restart(victim, false); })},
      {"deaf", on_its_links([](Rig::Frame& /*frame*/, bool outgoing) { return outgoing; })},
      {"mute", on_its_links([](Rig::Frame& /*frame*/, bool outgoing) { return !outgoing; })},
      {"lossy",
       on_its_links([random = Random{1}](Rig::Frame& /*frame*/, bool /*outgoing*/) mutable {
         return random.chance(0.7);
       })}};
  for (const int ms : {3, 9, 12, 25}) {
    all["slow by " + std::to_string(ms)] = on_its_links([=](Rig::Frame& frame, bool /*outgoing*/) {
      frame.delay += 1ms * ms;
      return true;
    });
  }
  for (const int ms : {-14, -3, 3, 14}) {
    all["clock stepped by " + std::to_string(ms)] =
        at_once([=](Rig& rig, ReplicaIndex victim) { rig.step_clock(victim, 1ms * ms); });
  }
  return all;
}

TEST_P(AtEitherHorizon, NoFaultOfOneReplicaAtAnyInstantCostsACycleOrAltersACommand) {
  Rig healthy = running_unit(GetParam(), only<law_that_forgets_nothing>);
  std::map<std::string, Mishap> all = mishaps();
  all["corrupt"] = at_once([](Rig& rig, ReplicaIndex victim) { rig.flip_bit_of_law(victim, 5); });
  // Every frame of a cycle is under way in its first 1.5 ms.
  for (Duration into{}; into < 20ms;) {
    Rig undisturbed = healthy;
    undisturbed.run(300ms);
    for (const auto& [name, mishap] : all) {
      for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
        SCOPED_TRACE(testing::Message() << int{victim} << ' ' << name << " at " << into / 1us);
        Rig rig = healthy;
        const Rig::Network network = mishap(rig, victim);
        const TrueTime end = rig.now() + 400ms;
        while (rig.last_obeyed().cycle < undisturbed.last_obeyed().cycle && rig.now() < end)
          rig.run(5ms, network);
        ASSERT_EQ(rig.last_obeyed().actuation, undisturbed.last_obeyed().actuation);
        const ActuatorFeedback feedback = next_echo(rig);
        ASSERT_EQ(feedback.missed_cycles + feedback.deputy_commands, 0);
      }
    }
    const Duration step = into % 10ms < 1'500us ? Rig::trip : 1'700us;
    healthy.run(step);
    into += step;
  }
}

// In the second that begins this long after any mishap to any one or two nodes.
void expect_wakes(const Rig& healthy, Duration after, int most) {
  for (const auto& [name, mishap] : mishaps()) {
    for (ReplicaIndex one = 0; one <= turbine_node_index; ++one) {
      for (ReplicaIndex other = one; other <= turbine_node_index; ++other) {
        Rig rig = healthy;
        const Rig::Network first = mishap(rig, one);
        const Rig::Network second = other == one ? Rig::delivers : mishap(rig, other);
        const auto both = [&](Rig::Frame& frame) { return first(frame) && second(frame); };
        rig.run(after, both);
        const Rig before = rig;
        rig.run(1s, both);
        for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
          EXPECT_LE(rig.wakes(index) - before.wakes(index), most)
              << int{index} << ", with " << int{one} << " and " << int{other} << ' ' << name;
        }
      }
    }
  }
}

// One more for the edge of the second, and at first a few until a replica stops awaiting samples.
TEST(Replica, EveryNodeWakesOnceACycleWhateverHappensToAnyOneOrTwoOfThem) {
  expect_wakes(with_narrow_clock_bound(), 0s, 101 + limits::watchdog_cycles);
  expect_wakes(running_unit(), 0s, 102 + limits::watchdog_cycles);
  expect_wakes(running_unit(), 300ms, 101);
}

TEST(Replica, TheLastTwoMissNoCycleThoughTheFirstCopyOfEverySampleAndVoteIsLost) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  rig.stall(2, 1h);
  rig.run(200ms);
  Packet last;
  const auto loses_first_copies = [&](Rig::Frame& frame) {
    return (!frame.from.is_turbine() && !frame.to.is_turbine()) ||
           std::exchange(last, frame.bytes) == frame.bytes;
  };
  EXPECT_EQ(cycles_missed(rig, 100, loses_first_copies), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

// A clock that has only a slow or one-way link to go by stays synchronized for about 20 cycles.
constexpr int cycles_on_old_readings = 15;

// Nothing is sent twice yet in the very cycle of a death.
TEST(Replica, ADeathAndALostVoteInOneCycleCostThatCycleOnly) {
  Rig rig = running_unit();
  rig.stall(2, 1h);
  EXPECT_EQ(cycles_missed(rig, 5, losing_the_next_vote_of(1)), 1);
}

TEST(Replica, ADeputyServesTheCycleOfADeathAndALostVote) {
  Rig rig = running_unit(1);
  rig.stall(2, 1h);
  EXPECT_EQ(cycles_missed(rig, 5, losing_the_next_vote_of(1)), 0);
  EXPECT_EQ(next_echo(rig).deputy_commands, 1);
}

TEST_P(AtEitherHorizon, TheLastTwoKeepTheirEpochOnASlowLink) {
  const Rig healthy = with_narrow_clock_bound(GetParam());
  for (const ReplicaIndex dead : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    for (Duration delay = 2ms; delay <= 3ms; delay += 100us) {
      Rig rig = healthy;
      rig.stall(dead, 1h);
      const auto slow = [&](Rig::Frame& frame) {
        if (frame.from.is_replica() && frame.to.is_replica()) frame.delay = delay;
        return true;
      };
      for (int spell = 0; spell < 10; ++spell) {
        rig.run(10ms * cycles_on_old_readings, slow);
        rig.run(30ms);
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
      rig.run(100ms);
      const ActuatorFeedback feedback = next_echo(rig);
      const Cycle decided = healthy.last_obeyed().cycle;
      EXPECT_EQ(feedback.deputy_commands, horizon) << int{survivor};
      EXPECT_EQ(feedback.accepted_cycle, decided + horizon) << int{survivor};
      EXPECT_EQ(feedback.latch.since, decided + (horizon == 0 ? 3 : 4)) << int{survivor};
    }
  }
}

TEST(Replica, EntriesThatComeACycleLateAreStillSteppedWhileADeputyServes) {
  Rig rig = running_unit(longest_horizon);
  rig.stall(2, 1h);
  rig.run(30ms, [](Rig::Frame& frame) {
    if (frame.from.is_turbine() && frame.to.index == 1) frame.delay = 10ms;
    return true;
  });
  rig.run(100ms);
  const ActuatorFeedback feedback = next_echo(rig);
  EXPECT_EQ(feedback.deputy_commands, longest_horizon);
  EXPECT_EQ(feedback.missed_cycles, 0);
}

TEST(Replica, HeartbeatsThatComeACycleLateDeposeNobody) {
  Rig rig = running_unit();
  const Epoch epoch = rig.last_obeyed().epoch;
  const auto late = [](Rig::Frame& frame) {
    if (frame.as<Heartbeat>()) frame.delay = 10ms;
    return true;
  };
  EXPECT_EQ(cycles_missed(rig, cycles_on_old_readings, late), 0);
  EXPECT_EQ(rig.last_obeyed().epoch, epoch);
}

Actuation trips_once(LawMemory& memory, const LawInput& /*input*/) {
  return Actuation{.trip = ++memory[0] == 650 ? Trip::overspeed : Trip::none};
}

TEST_P(AtEitherHorizon, ATripOfOneCycleLatchesThoughItsCommandsAreLost) {
  const Rig healthy = running_unit(GetParam(), only<trips_once>);
  for (const Duration cut : {5ms, 100ms}) {
    Rig rig = healthy;
    std::optional<TrueTime> tripped;
    rig.run(5s, [&](Rig::Frame& frame) {
      const std::optional<Ballot> ballot = frame.as<Vote>().value_or(Vote{}).ballot;
      if (!tripped && ballot && ballot->command.actuation.trip != Trip::none) tripped = rig.now();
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
    if (const auto ballot = frame.as<Vote>().value_or(Vote{}).ballot) compare(ballot->command);
  }

 private:
  void compare(const Command& command) {
    const Command& first = commands_.emplace(command.cycle, command).first->second;
    EXPECT_EQ(command.actuation, first.actuation) << "cycle " << command.cycle.value;
    EXPECT_EQ(command.generation, first.generation) << "cycle " << command.cycle.value;
  }

  std::map<Cycle, Command> commands_;
};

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
      rig.run(1ms * random.below(700));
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
    rig.run(2s);
    const ActuatorFeedback feedback = next_echo(rig);
    EXPECT_EQ(feedback.cycles_without_majority, 0);
    deputy_commands += feedback.deputy_commands;
  }
  EXPECT_GT(deputy_commands, 500);
}

TEST(Replica, SendsNoReportThatAPauseHasHeldBack) {
  const auto reports_after = [](Duration pause) {
    Controller replica =
        Rig::lone_controller(node_config_of(NodeId{Rig::unit, 0}, Rig::schedule(), Rig::site_key));
    int reports = 0;
    for (LocalTime now; now < LocalTime{10s}; now += pause + 10ms) {
      replica.advance(now);
      while (const auto frame = replica.transmit(now + pause))
        reports +=
            Rig::Frame{.bytes = {frame->bytes.begin(), frame->bytes.end()}}.as<Report>() ? 1 : 0;
    }
    return reports;
  };
  EXPECT_GT(reports_after(0ms), 0);
  EXPECT_EQ(reports_after(300ms), 0);
}

}  // namespace
}  // namespace tidal
