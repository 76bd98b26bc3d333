#include "turbine/actuator.hpp"

#include <gmock/gmock.h>

#include <map>

#include "base/random.hpp"
#include "turbine/notes_of.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;

class ActuatorTest : public testing::Test {
 protected:
  ActuatorTest() { actuator.open(cycle, true); }

  void next_cycle(bool on_time = true) {
    actuator.close(notes);
    cycle = cycle + 1;
    actuator.open(cycle, on_time);
  }

  void pass(int cycles) {
    for (; cycles > 0; --cycles) next_cycle();
  }

  [[nodiscard]] Command command(std::uint64_t epoch = 3) const {
    return {cycle, Epoch{epoch}, {.pitch_mdeg = 9'000, .torque_nm = 8'000}, Revision{5}};
  }

  Verdict send(const Command& sent) { return send(sent, {owner_of(sent.epoch), cycle}); }
  Verdict send(const Command& sent, const Arrival& arrival) {
    actuator.judge(sent, arrival, notes);
    return rows().back().verdict;
  }

  void ask_for_stop(Seat from) { actuator.judge(SafeStop{cycle}, {from, cycle}, notes); }

  [[nodiscard]] std::vector<Judged> rows() const { return notes_of<Judged>(notes); }
  [[nodiscard]] std::vector<Verdict> verdicts() const {
    std::vector<Verdict> all;
    for (const Judged& row : rows()) all.push_back(row.verdict);
    return all;
  }
  [[nodiscard]] Latch latch() const { return actuator.echo().latch; }

  Actuator actuator{10ms, {}, {}};
  Cycle cycle{100};
  TurbineNotes notes;
};

TEST_F(ActuatorTest, CountsEveryCycleMissedWhileRunningAndNoOther) {
  pass(10);
  send(command());
  pass(3);
  EXPECT_EQ(actuator.echo().missed_cycles, 2U);
  EXPECT_EQ(actuator.echo().last_missed, cycle - 1);

  send(command());
  cycle = cycle + 7;  // the plant sleeps
  next_cycle();
  EXPECT_EQ(actuator.echo().missed_cycles, 9U);

  pass(50);
  EXPECT_EQ(actuator.echo().missed_cycles, 9U + limits::watchdog_cycles);
  EXPECT_EQ(actuator.echo().last_missed, latch().since);
}

TEST_F(ActuatorTest, TakesOneCommandACycle) {
  EXPECT_EQ(send(command(3)), Verdict::accepted);
  EXPECT_EQ(send(command(3)), Verdict::duplicate);
  EXPECT_EQ(send(command(4)), Verdict::duplicate);
  next_cycle();
  EXPECT_EQ(send(command(3)), Verdict::accepted);
}

TEST_F(ActuatorTest, TakesAReserveOnlyAtTheEndOfACycleThatBroughtNoCommand) {
  actuator.hold_in_reserve(command(3), {0, cycle});
  EXPECT_EQ(send(command(3)), Verdict::accepted);
  next_cycle();
  EXPECT_EQ(rows().size(), 1U);
  EXPECT_FALSE(actuator.echo().used_reserve);

  actuator.hold_in_reserve(command(3), {0, cycle});
  actuator.hold_in_reserve(command(3), {0, cycle});
  ask_for_stop(1);
  EXPECT_EQ(rows().size(), 1U);
  next_cycle();
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::accepted, Verdict::accepted, Verdict::duplicate));
  EXPECT_TRUE(rows()[1].from_reserve);
  EXPECT_TRUE(actuator.echo().used_reserve);
  EXPECT_FALSE(latch().is_set());
}

TEST_F(ActuatorTest, FencesAReserveLikeAnyCommand) {
  send(command(4));
  const Command old = command(4);
  next_cycle();
  actuator.hold_in_reserve(command(3), {0, cycle});
  actuator.hold_in_reserve(old, {1, cycle});
  actuator.hold_in_reserve(command(4), {1, cycle + 1});
  next_cycle();
  EXPECT_EQ(rows().size(), 1U);
  EXPECT_EQ(actuator.echo().empty_cycles, 1);
}

TEST_F(ActuatorTest, RejectsADeposedLeaderAndABorrowedEpoch) {
  send(command(4));
  next_cycle();
  EXPECT_EQ(send(command(3)), Verdict::deposed);
  EXPECT_EQ(send(command(5), {0, cycle}), Verdict::wrong_owner);
  EXPECT_EQ(actuator.echo().fence, Epoch{4});
}

TEST_F(ActuatorTest, RejectsWhatIsLateOrEarlyOrForAClosedCycle) {
  const Command old = command();
  EXPECT_EQ(send(old, {0, cycle + 1}), Verdict::wrong_cycle);
  Command early = old;
  early.cycle = cycle + 1;
  EXPECT_EQ(send(early), Verdict::wrong_cycle);
  next_cycle();
  EXPECT_EQ(send(old), Verdict::wrong_cycle);
  EXPECT_EQ(send(old, {0, old.cycle}), Verdict::wrong_cycle);
}

TEST_F(ActuatorTest, HoldsTheLastCommandThroughEmptyCyclesAndEchoesThem) {
  send(command());
  pass(3);
  EXPECT_EQ(actuator.echo().empty_cycles, 2);
  EXPECT_EQ(actuator.demand(1).pitch_deg, 9);
  send(command());
  EXPECT_EQ(actuator.echo().empty_cycles, 0);
}

TEST_F(ActuatorTest, HonoursOneSafeStopAtTheEndOfItsCycle) {
  ask_for_stop(1);
  ask_for_stop(2);
  EXPECT_FALSE(latch().is_set());
  next_cycle();
  EXPECT_EQ(latch(), (Latch{Cycle{100}, StopCause::no_majority}));
  ask_for_stop(1);
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::duplicate, Verdict::accepted, Verdict::latched));
}

TEST_F(ActuatorTest, LetsACommandOverruleASafeStop) {
  ask_for_stop(1);
  send(command());
  next_cycle();
  EXPECT_FALSE(latch().is_set());
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::accepted, Verdict::duplicate));
}

TEST_F(ActuatorTest, WatchdogSleepsUntilTheFirstCommandThenBitesAfterFourEmptyCycles) {
  pass(100);
  send(command());
  pass(4);
  EXPECT_FALSE(latch().is_set());
  pass(10);
  EXPECT_EQ(latch(), (Latch{Cycle{204}, StopCause::watchdog}));
  const Judged row = rows().back();
  EXPECT_EQ(row.kind, CommandKind::watchdog);
  EXPECT_EQ(row.cycle, Cycle{204});
  EXPECT_EQ(row.actuation, (Actuation{90'000, 0, true, Mode::stopping}));
  EXPECT_EQ(row.revision, Revision{5});
}

TEST_F(ActuatorTest, ALateCycleNeitherAddsToTheEmptyCyclesNorResetsThem) {
  send(command());
  pass(2);
  for (int late = 0; late < 10; ++late) next_cycle(false);
  next_cycle();
  EXPECT_EQ(actuator.echo().empty_cycles, 2);
  pass(2);
  EXPECT_EQ(latch().cause, StopCause::watchdog);
}

TEST_F(ActuatorTest, WatchdogBitesAfterSixteenLateCyclesInARow) {
  for (int round = 0; round < 2; ++round) {
    send(command());
    for (int late = 0; late < 16; ++late) next_cycle(false);
  }
  EXPECT_FALSE(latch().is_set());
  next_cycle(false);
  EXPECT_EQ(latch(), (Latch{Cycle{132}, StopCause::watchdog}));
}

TEST_F(ActuatorTest, CyclesThatThePlantSleepsThroughStopNothing) {
  send(command());
  for (int nap = 0; nap < 16; ++nap) {
    cycle = cycle + 100;
    next_cycle(false);
  }
  EXPECT_FALSE(latch().is_set());
}

TEST_F(ActuatorTest, NoEpochFromBeyondTheNextCycleRaisesTheFence) {
  const std::uint64_t first_impossible = epoch_floor(cycle + 2).value;
  for (const std::uint64_t epoch : {first_impossible, std::uint64_t{1} << 40U, UINT64_MAX}) {
    EXPECT_EQ(send(command(epoch)), Verdict::impossible);
    actuator.hold_in_reserve(command(epoch), {owner_of(Epoch{epoch}), cycle});
  }
  actuator.close(notes);
  EXPECT_EQ(actuator.echo().fence, Epoch{});
  actuator.open(cycle = cycle + 1, true);
  EXPECT_EQ(send(command(first_impossible)), Verdict::accepted);
}

TEST_F(ActuatorTest, KeepsTheNewestSecuredVersionEvenWhileStopped) {
  const auto naming = [&](std::uint64_t formation, std::uint64_t revision) {
    Command named = command();
    named.secured = {Cycle{formation}, Revision{revision}};
    return named;
  };
  send(naming(50, 7));
  next_cycle();
  send(naming(0, 0));
  EXPECT_EQ(actuator.echo().secured, naming(50, 7).secured);

  pass(10);
  EXPECT_EQ(send(naming(50, 8)), Verdict::latched);
  EXPECT_EQ(actuator.echo().secured, naming(50, 8).secured);
  actuator.hold_in_reserve(naming(60, 2), {0, cycle});
  EXPECT_EQ(send(naming(70, 9), {1, cycle}), Verdict::wrong_owner);
  EXPECT_EQ(actuator.echo().secured, naming(60, 2).secured);
}

TEST_F(ActuatorTest, ATripFeathersUnderLoadAndThenBrakes) {
  Command tripping = command();
  tripping.actuation.trip = Trip::overspeed;
  send(tripping);
  EXPECT_EQ(latch(), (Latch{cycle, StopCause::overspeed}));
  EXPECT_THAT(actuator.demand(1), testing::FieldsAre(90, 8'000, false));
  EXPECT_THAT(actuator.demand(0.05), testing::FieldsAre(90, 0, true));
}

TEST_F(ActuatorTest, OnlyACommandThatNamesTheStopReleasesIt) {
  ask_for_stop(0);
  pass(5);
  Command releasing = command();
  EXPECT_EQ(send(releasing), Verdict::latched);
  releasing.released_stop = Cycle{99};
  EXPECT_EQ(send(releasing), Verdict::latched);
  releasing.released_stop = Cycle{100};
  EXPECT_EQ(send(releasing), Verdict::accepted);
  EXPECT_FALSE(latch().is_set());
  EXPECT_THAT(notes_of<LatchChanged>(notes).back(), testing::FieldsAre(cycle, Latch{}));
}

TEST_F(ActuatorTest, JudgesEverythingOnceAndAcceptsAtMostOneRowACycle) {
  Random random{1};
  std::size_t sent = 0;
  for (std::uint64_t round = 0; round < 50'000; ++round) {
    const Arrival arrival{static_cast<Seat>(random.below(3)), cycle};
    Command drawn = command(round / 20 + random.below(6));
    if (random.chance(0.1)) drawn.cycle = cycle - 1;
    if (random.chance(0.3)) drawn.released_stop = latch().since;
    if (random.chance(0.05)) drawn.actuation.trip = Trip::bad_sensor;
    if (random.chance(0.05)) {
      actuator.judge(SafeStop{drawn.cycle}, arrival, notes);
    } else {
      actuator.judge(drawn, arrival, notes);
    }
    ++sent;
    while (random.chance(0.4)) next_cycle();
  }
  next_cycle();

  std::map<CommandKind, std::size_t> accepted;
  Cycle last_accepted;
  for (const Judged& row : rows()) {
    if (row.verdict != Verdict::accepted) continue;
    ASSERT_GT(row.cycle, last_accepted);
    last_accepted = row.cycle;
    ++accepted[row.kind];
  }
  EXPECT_EQ(accepted.size(), 3U) << "every kind of row should have come up";
  EXPECT_EQ(rows().size(), sent + accepted[CommandKind::watchdog]);
}

}  // namespace
}  // namespace tidal
