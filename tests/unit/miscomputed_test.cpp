// A bit that flips while a replica computes leaves it with a wrong state that fits its own digest.
#include "fuzz/insider.hpp"
#include "unit/running_unit.hpp"

namespace tidal {
namespace {

class AFlippedBit : public testing::Test {
 protected:
  // Replicas with a lower index step first, so `victim` is the one whose bit flips.
  void flip_in_next_step_of(ReplicaIndex victim) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      rig.stall(index, 2ms + 100us * index);
    steps_until_flip = victim + 1;
  }

  const Rig healthy = running_unit(0, only<law_that_forgets_nothing>);
  Rig rig = healthy;
};

TEST_F(AFlippedBit, InAnyReplicasStepCostsNoCycleAndThatReplicaJoinsAgain) {
  Rig sound = healthy;
  cycles_missed(sound, 20);
  for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
    SCOPED_TRACE(int{victim});
    rig = healthy;
    flip_in_next_step_of(victim);
    EXPECT_EQ(cycles_missed(rig, 20), 0);
    EXPECT_EQ(rig.last_obeyed().actuation, sound.last_obeyed().actuation);
    EXPECT_EQ(rig.count(victim, Branch::found_state_corrupt), 1);
    EXPECT_EQ(matching_votes(rig), 3);
  }
}

TEST_F(AFlippedBit, InOneOfTheLastTwoMakesBothReplayAndCostsAtMostTwoCycles) {
  for (int age = 0; age < limits::checkpoint_period_entries; ++age) {
    for (const ReplicaIndex victim : {ReplicaIndex{0}, ReplicaIndex{1}}) {
      SCOPED_TRACE(testing::Message() << int{victim} << " after " << age);
      rig = healthy;
      rig.run(10ms * age);
      flip_in_next_step_of(victim);
      rig.stall(2, 1h);
      EXPECT_LE(cycles_missed(rig, 10), 2);
      EXPECT_EQ(rig.count(0, Branch::replayed) + rig.count(1, Branch::replayed), 2);
      EXPECT_EQ(rig.count(victim, Branch::found_state_corrupt), 0);
    }
  }
}

// A missed cycle moves the blades otherwise, so only a law that ignores its sensors must end alike.
Actuation law_that_counts(LawMemory& memory, const LawInput& input) {
  LawInput unsensed = input;
  unsensed.sensors = {};
  return law_that_forgets_nothing(memory, unsensed);
}

TEST_F(AFlippedBit, ThatIsTheSameInTwoReplicasBeforeTheirStepsMakesNoPair) {
  const Rig counting = running_unit(0, only<law_that_counts>);
  Rig sound = counting;
  cycles_missed(sound, 20);
  for (ReplicaIndex spared = 0; spared < replicas_per_unit; ++spared) {
    SCOPED_TRACE(int{spared});
    rig = counting;
    for (ReplicaIndex victim = 0; victim < replicas_per_unit; ++victim) {
      if (victim != spared) rig.flip_bit_of_law(victim, 10);
    }
    EXPECT_LE(cycles_missed(rig, 20), 2);
    EXPECT_EQ(rig.last_obeyed().actuation, sound.last_obeyed().actuation);
    EXPECT_EQ(matching_votes(rig), 3);
  }
}

// The joiner would otherwise take the wrong state, and the two would then be a pair.
TEST_F(AFlippedBit, InALoneSurvivorIsNotPassedOnToAJoiner) {
  const auto replays_after_join = [&](int steps) {
    rig = healthy;
    rig.stall(1, 1h);
    rig.stall(2, 1h);
    steps_until_flip = steps;
    rig.run(200ms);
    rig.restart(1, true);
    rig.run(200ms);
    EXPECT_EQ(matching_votes(rig), 2);
    return rig.count(leader, Branch::replayed);
  };
  EXPECT_EQ(replays_after_join(0), 0);
  EXPECT_EQ(replays_after_join(8), 1);
}

// It has no state, and flips a bit of the agreed one in the middle of a step.
struct FlippingLaw final : RunningLaw {
  LawStep step(const LawInput& /*input*/) override {
    if (victim != nullptr) *victim ^= 1024;
    return {};
  }
  [[nodiscard]] Hash digest() const override { return {}; }
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> /*room*/) const override { return {}; }
  bool restore(Bytes /*checkpoint*/) override { return true; }
  void reset() override {}

  std::int32_t* victim = nullptr;
};

// No pair may ever check this state, and yet it can become the base of the next run.
TEST(AStep, InWhichABitOfTheOrdersFlipsLosesTheState) {
  FlippingLaw law;
  const HostedLaw hosted{Hash{2}, &law};
  StateMachine machine{{.hosted = {&hosted, 1}}, 10ms, reference_model};
  GroundState base{.law = {hosted.fingerprint}};
  base.setpoint_state.configuration = {.law = hosted.fingerprint, .format = newest_format};
  machine.start(base, NoteKey{1});
  ReplicaLog log;
  ASSERT_TRUE(machine.step({.cycle = Cycle{1}}, log));
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): a flipped bit respects no interface
  auto& state = const_cast<GroundState&>(machine.state());
  law.victim = &state.setpoint_state.in_force.setpoints.power_limit_w;
  EXPECT_FALSE(machine.step({.cycle = Cycle{2}}, log));
}

// A replica that may have to be a deputy steps each entry twice.
TEST(AUnitWithDeputies, LosesNoCycleToABitThatFlipsInAnyStep) {
  const Rig healthy = running_unit(longest_horizon, only<law_that_forgets_nothing>);
  for (int step = 1; step <= 2 * replicas_per_unit; ++step) {
    Rig rig = healthy;
    steps_until_flip = step;
    EXPECT_EQ(cycles_missed(rig, 10), 0) << step;
    EXPECT_EQ(matching_votes(rig), 3) << step;
  }
}

TEST(ADeputy, WhoseBitHasFlippedSinceItsLastStepCommandsNothing) {
  Rig rig = running_unit(longest_horizon, only<law_that_forgets_nothing>);
  rig.stall(1, 1h);
  rig.stall(2, 1h);
  rig.flip_bit_of_law(leader, 10);
  rig.run(20ms);
  EXPECT_EQ(next_echo(rig).deputy_commands, 0);
}

// Nobody is there to contradict it.
TEST(ADeputy, WhoseBitFlippedWhileItSteppedCommandsNothingUntilItHasReplayed) {
  Rig rig = running_unit(longest_horizon, only<law_that_forgets_nothing>);
  Rig sound = rig;
  sound.run(25ms);
  rig.stall(leader, 2500us);
  rig.stall(1, 1h);
  rig.stall(2, 1h);
  steps_until_flip = 1;
  const Cycle last_pair = rig.last_obeyed().cycle;
  rig.run(15ms);
  EXPECT_EQ(rig.last_obeyed().cycle, last_pair);
  rig.run(10ms);
  EXPECT_EQ(rig.last_obeyed().actuation, sound.last_obeyed().actuation);
}

// The leader steps correctly, but on a copy of the sample in which a bit has flipped.
TEST(ASampleThatIsCorruptAtTheLeader, IsOutvotedAndTheTurbineGetsTheRightCommand) {
  using namespace fuzz;
  const std::array<void (*)(Sample&), 3> flips{
      [](Sample& sample) { sample.sensors.pitch_mdeg ^= 4096; },
      [](Sample& sample) { sample.feedback.latch.cause = StopCause::no_majority; },
      [](Sample& sample) { sample.feedback.run = RunId{64}; }};
  for (const auto flip : flips) {
    Insider unit = Insider::running();
    Insider sound = unit;
    SampleFrame sampled;
    unit.run(10'500us, {}, [&](Rig::Frame& frame) {
      sampled = frame.as<SampleFrame>().value_or(sampled);
      return !frame.from.is_turbine() || frame.to.index != leader;
    });
    flip(sampled.sample);
    unit.perform(Forge{.from = NodeId::turbine(Rig::unit), .to = leader, .message = sampled});
    unit.run(15ms);
    sound.run(25'500us);
    EXPECT_EQ(unit.rig().last_obeyed().cycle, sampled.sample.cycle);
    EXPECT_EQ(unit.rig().last_obeyed().digest, sound.rig().last_obeyed().digest);
    EXPECT_EQ(unit.rig().count(leader, Branch::found_state_corrupt), 1);
  }
}

}  // namespace
}  // namespace tidal
