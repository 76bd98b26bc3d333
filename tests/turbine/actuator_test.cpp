// The rules of turbine/actuator.hpp and turbine/safe_stop.hpp, as a turbine's shell sees them.
#include <gmock/gmock.h>

#include <set>

#include "core/base/random.hpp"
#include "turbine/actuator.hpp"
#include "turbine/notes_of.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr Cycle generation{50};
constexpr double too_fast_rad_s = 1.001 * reference_model.trip_speed_rad_s();

class ActuatorTest : public testing::Test {
 protected:
  explicit ActuatorTest(const Timing& timing = {}) { boot(timing); }

  void boot(const Timing& timing, Latch saved = {}) {
    actuator = Actuator{timing, reference_model, saved, {}};
    notes.clear();
    actuator.open(cycle, true, notes);
  }

  void next_cycle(bool on_time = true) { skip(0, on_time); }

  // The plant sleeps through this many cycles.
  void skip(std::int64_t cycles, bool on_time = true) {
    actuator.close(notes);
    cycle = cycle + cycles + 1;
    actuator.open(cycle, on_time, notes);
  }

  void pass(std::int64_t cycles) {
    for (; cycles > 0; --cycles) next_cycle();
  }

  [[nodiscard]] Command command(std::uint64_t epoch = 3) const {
    return {
        cycle, Epoch{epoch}, {.pitch_mdeg = 9'000, .torque_nm = 8'000}, Revision{5}, generation};
  }

  // Gives the verdict, if there is one yet.
  std::optional<Verdict> offer(const auto& frame, const Arrival& arrival) {
    const std::size_t before = notes.size();
    actuator.judge(frame, arrival, notes);
    const auto added = notes_of<Judged>(std::span{notes}.subspan(before));
    return added.empty() ? std::nullopt : std::optional{added.back().verdict};
  }

  // From a follower, with the leader's signature.
  std::optional<Verdict> send(const Command& sent) { return send(sent, cycle); }
  std::optional<Verdict> send(const Command& sent, Cycle arrives_in) {
    return offer(MajorityCommand{sent, owner_of(sent.epoch)},
                 {owner_of(sent.epoch + 1), arrives_in});
  }

  std::optional<Verdict> send_alone(ReplicaIndex from, const Command& sent, std::int64_t lead = 1) {
    return offer(SoloCommand{sent, sent.cycle - lead}, {from, cycle});
  }

  void ask_for_stop(ReplicaIndex from) { offer(SafeStop{cycle}, {from, cycle}); }

  // A cycle that the majority serves, or tries to.
  std::optional<Verdict> serve(const Command& sent) {
    const auto verdict = send(sent);
    next_cycle();
    return verdict;
  }
  std::optional<Verdict> serve() { return serve(command()); }

  // Ends in the cycle after the stop began.
  void lose_majority() {
    ask_for_stop(0);
    next_cycle();
  }

  [[nodiscard]] std::vector<Judged> rows() const { return notes_of<Judged>(notes); }
  [[nodiscard]] std::vector<Verdict> verdicts() const {
    std::vector<Verdict> all;
    for (const Judged& row : rows()) all.push_back(row.verdict);
    return all;
  }
  [[nodiscard]] ActuatorFeedback feedback() const { return actuator.feedback(); }
  [[nodiscard]] Latch latch() const { return feedback().latch; }

  Actuator actuator{{}, {}, {}, {}};
  Cycle cycle{100};
  TurbineLogEntries notes;
};

// ---- The fence ----

TEST_F(ActuatorTest, TakesOneCommandACycleAndObeysItAtOnce) {
  EXPECT_EQ(send(command(3)), Verdict::accepted);
  EXPECT_THAT(actuator.demand(1), FieldsAre(9, 8'000, false));
  Command other = command(4);
  other.actuation.pitch_mdeg = 1;
  EXPECT_EQ(send(other), Verdict::duplicate);
  other.epoch = Epoch{3};
  EXPECT_EQ(send(other), std::nullopt) << "the other follower's copy is not worth a row";
  EXPECT_THAT(*actuator.obeyed_in(cycle), FieldsAre(Epoch{3}, command().actuation, false));
  next_cycle();
  EXPECT_FALSE(actuator.obeyed_in(cycle));
  EXPECT_EQ(send(command(3)), Verdict::accepted);
}

TEST_F(ActuatorTest, NeedsTwoReplicasOfWhichOneOwnsTheEpoch) {
  constexpr ReplicaIndex leader = 1;
  for (ReplicaIndex from = 0; from < replicas_per_unit; ++from) {
    for (ReplicaIndex cosigner = 0; cosigner < replicas_per_unit; ++cosigner) {
      SCOPED_TRACE(testing::Message() << int{from} << " with " << int{cosigner});
      boot({});
      const bool valid = from != cosigner && (from == leader || cosigner == leader);
      EXPECT_EQ(offer(MajorityCommand{command(4), cosigner}, {from, cycle}),
                valid ? Verdict::accepted : Verdict::wrong_owner);
      EXPECT_EQ(feedback().fence, Epoch{valid ? 4U : 0U});
      if (!valid) continue;
      EXPECT_EQ(rows().back().replica, leader);
      EXPECT_EQ(rows().back().seconder, from + cosigner - leader);
    }
  }
}

TEST_F(ActuatorTest, EchoesOnlyThoseWhoSecondedTheFirstMajorityOfACycleInTime) {
  const Cycle first = cycle;
  send(command(3));
  offer(MajorityCommand{command(3), 0}, {2, cycle + 1});
  offer(MajorityCommand{command(6), 0}, {2, cycle});
  offer(MajorityCommand{command(3), 1}, {2, cycle});
  send_alone(2, command(3));
  EXPECT_THAT(feedback().relayed, FieldsAre(first, Epoch{3}, ElementsAre(false, true, false)));
  offer(MajorityCommand{command(3), 2}, {0, cycle});
  pass(2);
  EXPECT_THAT(feedback().relayed, FieldsAre(first, Epoch{3}, ElementsAre(false, true, true)));
  send(command(4));
  EXPECT_THAT(feedback().relayed, FieldsAre(cycle, Epoch{4}, ElementsAre(false, false, true)));
}

TEST_F(ActuatorTest, RejectsADeposedLeader) {
  serve(command(4));
  EXPECT_EQ(send(command(3)), Verdict::deposed);
  EXPECT_EQ(feedback().fence, Epoch{4});
  actuator.raise_fence(Epoch{6});
  actuator.raise_fence(Epoch{2});
  EXPECT_EQ(send(command(5)), Verdict::deposed);
  EXPECT_EQ(send(command(6)), Verdict::accepted);
}

TEST_F(ActuatorTest, RejectsWhatIsLateOrEarlyOrForAClosedCycle) {
  const Command old = command();
  EXPECT_EQ(send(old, cycle + 1), Verdict::wrong_cycle);
  Command early = old;
  early.cycle = cycle + 1;
  EXPECT_EQ(send(early), Verdict::wrong_cycle);
  EXPECT_EQ(send(early, early.cycle), Verdict::wrong_cycle);
  next_cycle();
  EXPECT_EQ(send(old), Verdict::wrong_cycle);
  EXPECT_EQ(send(old, old.cycle), Verdict::wrong_cycle);
  actuator.close(notes);
  EXPECT_EQ(send(command()), Verdict::wrong_cycle);
  EXPECT_EQ(send_alone(0, command()), Verdict::wrong_cycle);
  EXPECT_EQ(offer(SafeStop{cycle}, {0, cycle}), Verdict::wrong_cycle);
}

TEST_F(ActuatorTest, NoEpochFromBeyondTheNextCycleRaisesTheFence) {
  boot({.horizon_cycles = 3});
  const std::uint64_t first_impossible = epoch_floor(cycle + 2).value;
  for (const std::uint64_t epoch : {first_impossible, std::uint64_t{1} << 40U, UINT64_MAX - 1}) {
    EXPECT_EQ(send(command(epoch)), Verdict::impossible);
    EXPECT_EQ(send_alone(0, command(epoch)), Verdict::impossible);
  }
  EXPECT_EQ(send_alone(0, command(UINT64_MAX)), Verdict::impossible);
  next_cycle();
  EXPECT_EQ(feedback().fence, Epoch{});
  EXPECT_EQ(send(command(first_impossible)), Verdict::accepted);
}

TEST_F(ActuatorTest, KeepsTheNewestSecuredVersionEvenWhileStopped) {
  const auto naming = [&](std::uint64_t formed_in, std::uint64_t revision) {
    Command named = command();
    named.durable = {Cycle{formed_in}, Revision{revision}};
    return named;
  };
  serve(naming(50, 7));
  send(naming(0, 0));
  EXPECT_EQ(feedback().durable, naming(50, 7).durable);

  pass(100);
  EXPECT_EQ(serve(naming(50, 8)), Verdict::latched);
  EXPECT_EQ(feedback().durable, naming(50, 8).durable);
  EXPECT_EQ(offer(MajorityCommand{naming(70, 9), 2}, {1, cycle}), Verdict::wrong_owner);
  send_alone(0, naming(70, 9));
  serve(naming(60, 2));
  EXPECT_EQ(feedback().durable, naming(60, 2).durable);
}

// ---- The watchdog, and requests to stop ----

TEST_F(ActuatorTest, HoldsTheLastCommandThroughEmptyCyclesAndEchoesThem) {
  send(command());
  pass(3);
  EXPECT_EQ(feedback().empty_cycles, 2);
  EXPECT_EQ(feedback().cycles_without_majority, 2);
  EXPECT_EQ(actuator.demand(1).pitch_deg, 9);
  serve();
  EXPECT_EQ(feedback().empty_cycles, 0);
  EXPECT_EQ(feedback().cycles_without_majority, 0);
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
  serve();
  EXPECT_FALSE(latch().is_set());
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::accepted, Verdict::duplicate));
}

TEST_F(ActuatorTest, WatchdogSleepsUntilTheFirstCommandThenBitesAfterFourEmptyCycles) {
  pass(100);
  EXPECT_EQ(feedback().cycles_without_majority, 0);
  send(command());
  pass(4);
  EXPECT_FALSE(latch().is_set());
  pass(10);
  EXPECT_EQ(latch(), (Latch{Cycle{204}, StopCause::watchdog, true}));
  EXPECT_EQ(feedback().empty_cycles, 0);
  EXPECT_EQ(feedback().cycles_without_majority, 0);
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
  EXPECT_EQ(feedback().empty_cycles, 2);
  EXPECT_EQ(feedback().cycles_without_majority, 2);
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
  EXPECT_EQ(latch(), (Latch{Cycle{132}, StopCause::watchdog, true}));
}

TEST_F(ActuatorTest, CyclesThatThePlantSleepsThroughStopNothing) {
  send(command());
  for (int nap = 0; nap < 16; ++nap) skip(100, false);
  EXPECT_FALSE(latch().is_set());
}

TEST_F(ActuatorTest, AMajorityThatIsAlwaysLateDoesNotFeedTheCountOfEmptyCycles) {
  serve();
  for (int empty = 1; empty < limits::watchdog_cycles; ++empty) {
    EXPECT_EQ(send(command(4), cycle + 1), Verdict::wrong_cycle);
    next_cycle();
    EXPECT_EQ(feedback().cycles_without_majority, 0);
    EXPECT_EQ(feedback().empty_cycles, empty);
  }
  send(command(4), cycle + 1);
  next_cycle();
  EXPECT_EQ(latch().cause, StopCause::watchdog);
  EXPECT_EQ(feedback().fence, Epoch{3});
}

TEST_F(ActuatorTest, CountsEveryCycleMissedUntilAStopNeedsAPerson) {
  pass(10);
  send(command());
  pass(3);
  EXPECT_EQ(feedback().missed_cycles, 2U);
  EXPECT_EQ(feedback().last_missed, cycle - 1);

  send(command());
  skip(7);
  EXPECT_EQ(feedback().missed_cycles, 9U);

  pass(500);
  EXPECT_EQ(feedback().missed_cycles, 9U + limits::watchdog_cycles + 50);
  EXPECT_EQ(feedback().last_missed, latch().since + 50);
}

// ---- The latch and the trips ----

TEST_F(ActuatorTest, ATripFeathersUnderLoadAndThenBrakes) {
  Command tripping = command();
  tripping.actuation.trip = Trip::overspeed;
  send(tripping);
  EXPECT_EQ(latch(), (Latch{cycle, StopCause::overspeed}));
  EXPECT_THAT(actuator.demand(1), FieldsAre(90, 8'000, false));
  EXPECT_THAT(actuator.demand(0.05), FieldsAre(90, 0, true));
}

TEST_F(ActuatorTest, AStopRaisesTheTorqueOfARotorThatIsTooFast) {
  Command unloaded = command();
  unloaded.actuation.torque_nm = 1'000;
  serve(unloaded);
  const auto torque_at = [&](double share) {
    return actuator.demand(share * reference_model.speed_rad_s()).torque_nm;
  };
  EXPECT_EQ(torque_at(1.2), 1'000) << "until a stop, the law is in charge";
  lose_majority();
  EXPECT_EQ(torque_at(1.1), 1'000);
  EXPECT_NEAR(torque_at(1.15), reference_model.peak_torque_nm() / 2, 1);
  EXPECT_EQ(torque_at(2), reference_model.peak_torque_nm());
}

TEST_F(ActuatorTest, TripsOnOverspeedByItselfAndOnlyOnce) {
  send(command());
  actuator.close(notes);
  actuator.watch_speed(reference_model.trip_speed_rad_s(), cycle + 1, notes);
  EXPECT_FALSE(latch().is_set());
  actuator.watch_speed(too_fast_rad_s, cycle + 1, notes);
  next_cycle();
  const Latch tripped{cycle, StopCause::overspeed};
  for (int served = 0; served < 10; ++served) {
    EXPECT_EQ(serve(), Verdict::latched);
    actuator.watch_speed(too_fast_rad_s, cycle, notes);
  }
  EXPECT_EQ(latch(), tripped);
  EXPECT_THAT(notes_of<LatchChanged>(notes), ElementsAre(FieldsAre(tripped.since, tripped)));
}

TEST_F(ActuatorTest, OnlyACommandThatNamesTheStopReleasesIt) {
  ask_for_stop(0);
  pass(5);
  const auto naming = [&](Cycle stop) {
    Command named = command();
    named.released_stop = stop;
    return named;
  };
  for (const Cycle wrong : {Cycle{}, Cycle{99}, Cycle{101}, Cycle{}}) {
    EXPECT_EQ(serve(naming(wrong)), Verdict::latched);
  }
  EXPECT_EQ(send(naming(Cycle{100})), Verdict::accepted);
  EXPECT_FALSE(latch().is_set());
  EXPECT_THAT(notes_of<LatchChanged>(notes).back(), FieldsAre(cycle, Latch{}));
  EXPECT_EQ(feedback().released_stops, 0U) << "that counts only ride-throughs";
}

TEST_F(ActuatorTest, ATripDuringAStopVoidsTheRestartThatIsOnItsWay) {
  lose_majority();
  actuator.watch_speed(too_fast_rad_s, cycle, notes);
  Command restarting = command();
  restarting.released_stop = cycle - 1;
  EXPECT_EQ(send(restarting), Verdict::latched);
}

TEST_F(ActuatorTest, ARestartThatCarriesATripLatchesANewStop) {
  lose_majority();
  Command restarting = command();
  restarting.released_stop = latch().since;
  restarting.actuation.trip = Trip::bad_sensor;
  send(restarting);
  EXPECT_EQ(latch(), (Latch{cycle, StopCause::bad_sensor}));
}

// ---- Deputies ----

class DeputyTest : public ActuatorTest {
 protected:
  DeputyTest() : ActuatorTest({.horizon_cycles = 3}) {
    serve();
    notes.clear();
  }

  // A cycle with one solo command and no other.
  Verdict serve_alone(std::int64_t lead = 1, bool next_on_time = true) {
    notes.clear();
    send_alone(1, command(), lead);
    next_cycle(next_on_time);
    return verdicts().at(0);
  }

  [[nodiscard]] Command pitching_to(std::int32_t pitch_mdeg) const {
    Command changed = command();
    changed.actuation.pitch_mdeg = pitch_mdeg;
    return changed;
  }
};

TEST_F(DeputyTest, IsObeyedOnlyAtTheEndOfItsCycleAndOverrulesASafeStop) {
  const Command sent = pitching_to(7'000);
  ask_for_stop(0);
  EXPECT_EQ(send_alone(1, sent), std::nullopt);
  EXPECT_EQ(actuator.demand(1).pitch_deg, 9);
  next_cycle();
  EXPECT_EQ(actuator.demand(1).pitch_deg, 7);
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::accepted, Verdict::duplicate));
  EXPECT_TRUE(rows()[0].is_solo());
  EXPECT_EQ(rows()[0].replica, 1);
  EXPECT_EQ(rows()[0].decided, sent.cycle - 1);
  EXPECT_THAT(*actuator.obeyed_in(sent.cycle), FieldsAre(sent.epoch, sent.actuation, true));
  EXPECT_EQ(feedback().deputy_commands, 1U);
  EXPECT_EQ(feedback().missed_cycles, 0U);
  EXPECT_EQ(feedback().empty_cycles, 0);
  EXPECT_EQ(feedback().cycles_without_majority, 1);
}

TEST_F(DeputyTest, YieldsToTheMajorityWhicheverCameFirst) {
  send_alone(1, pitching_to(1));
  send(command());
  send_alone(2, pitching_to(1));
  next_cycle();
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::accepted));
  EXPECT_EQ(actuator.demand(1).pitch_deg, 9);
  EXPECT_EQ(feedback().deputy_commands, 0U);
  next_cycle();
  EXPECT_EQ(feedback().empty_cycles, 1) << "nothing is held over for the next cycle";
}

TEST_F(DeputyTest, IsObeyedExactlyWithinTheHorizon) {
  for (int horizon_cycles = 0; horizon_cycles <= limits::start_lead_cycles; ++horizon_cycles) {
    boot({.horizon_cycles = horizon_cycles});
    for (const std::int64_t lead : {-1'000, -1, 0, 1, 2, 3, 4, 90}) {
      serve();
      const bool within = 1 <= lead && lead <= horizon_cycles;
      EXPECT_EQ(serve_alone(lead), within ? Verdict::accepted : Verdict::no_majority)
          << lead << " cycles after a decision, at horizon " << horizon_cycles;
      EXPECT_EQ(feedback().empty_cycles, within ? 0 : 1);
    }
  }
}

TEST_F(DeputyTest, TheOneWithTheNewestDecisionIsChosenAndThenTheLowestSeat) {
  send_alone(2, command(), 1);
  send_alone(1, command(), 1);
  send_alone(0, command(), 2);
  next_cycle();
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::duplicate, Verdict::accepted, Verdict::duplicate));
  EXPECT_EQ(rows()[1].replica, 1);
  EXPECT_EQ(feedback().deputy_commands, 1U);
}

TEST_F(DeputyTest, NoneIsObeyedIfAnyOneDiffersInActuationOrRevision) {
  for (ReplicaIndex odd = 0; odd < replicas_per_unit; ++odd) {
    for (const bool in_revision : {false, true}) {
      serve();
      notes.clear();
      Command different = pitching_to(in_revision ? 9'000 : 9'001);
      if (in_revision) different.revision = Revision{6};
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        send_alone(index, index == odd ? different : command(), index == 1 ? 1 : 2);
      }
      next_cycle();
      EXPECT_EQ(verdicts(), std::vector(3, Verdict::contradicted));
      EXPECT_EQ(feedback().empty_cycles, 1);
    }
  }
}

TEST_F(DeputyTest, OneThatMayNotBeObeyedContradictsNobody) {
  Command deposed = pitching_to(1);
  deposed.epoch = Epoch{2};
  EXPECT_EQ(send_alone(0, deposed), Verdict::deposed);
  send_alone(1, pitching_to(2), 4);
  send_alone(2, command(), 3);
  next_cycle();
  EXPECT_THAT(verdicts(), ElementsAre(Verdict::deposed, Verdict::no_majority, Verdict::accepted));
}

TEST_F(DeputyTest, MustBeOnTime) {
  const Command old = command();
  EXPECT_EQ(offer(SoloCommand{old, cycle - 1}, {1, cycle + 1}), Verdict::wrong_cycle);
  next_cycle();
  EXPECT_EQ(send_alone(1, old), Verdict::wrong_cycle);
  next_cycle();
  EXPECT_EQ(feedback().empty_cycles, 2);
}

TEST_F(DeputyTest, RaisesTheFenceOnlyIfItIsObeyed) {
  send_alone(1, command(7), 4);
  next_cycle();
  EXPECT_EQ(feedback().fence, Epoch{3});
  send_alone(1, command(6));
  next_cycle();
  EXPECT_EQ(feedback().fence, Epoch{6});
}

TEST_F(DeputyTest, CannotPutOffTheStopWhateverItSaysWasDecided) {
  for (int served = 0; served < 3; ++served) EXPECT_EQ(serve_alone(), Verdict::accepted);
  EXPECT_EQ(serve_alone(), Verdict::no_majority);
  EXPECT_EQ(latch(), (Latch{Cycle{104}, StopCause::watchdog, true}));
}

TEST_F(DeputyTest, CannotPutOffTheStopOfALatePlantEither) {
  send(command());
  next_cycle(false);
  for (int served = 0; served < 15; ++served) EXPECT_EQ(serve_alone(1, false), Verdict::accepted);
  EXPECT_EQ(serve_alone(1, false), Verdict::no_majority);
  EXPECT_EQ(latch().cause, StopCause::watchdog);
}

TEST_F(DeputyTest, CannotStartATurbineThatHasLongSeenNoMajority) {
  boot({.horizon_cycles = 3});
  pass(3);
  for (int served = 0; served < 1'000; ++served) ASSERT_EQ(serve_alone(), Verdict::no_majority);
}

TEST_F(DeputyTest, GoesOnForAsLongAsTheMajorityIsSeenHoweverLate) {
  std::vector<Command> under_way;
  for (std::size_t served = 0; served < 100; ++served) {
    under_way.push_back(command());
    if (served >= 3) send(under_way[served - 3]);
    ASSERT_EQ(serve_alone(3), Verdict::accepted);
  }
  EXPECT_EQ(feedback().cycles_without_majority, 3);
  send(under_way[0]);
  EXPECT_EQ(serve_alone(3), Verdict::no_majority);
}

TEST_F(DeputyTest, AnOldMajorityCommandDoesNotUndoANewerOne) {
  const Command old = command();
  pass(2);
  send(command());
  send(old);
  next_cycle();
  EXPECT_EQ(feedback().cycles_without_majority, 0);
}

TEST_F(DeputyTest, NeitherAFutureCycleNorOneReplicaSigningTwiceShowsAMajority) {
  Command early = command();
  early.cycle = cycle + 1;
  send(early);
  offer(MajorityCommand{command(), 0}, {0, cycle});
  next_cycle();
  EXPECT_EQ(feedback().cycles_without_majority, 1);
}

TEST_F(DeputyTest, MayTrip) {
  Command tripping = command();
  tripping.actuation.trip = Trip::bad_sensor;
  send_alone(1, tripping);
  next_cycle();
  EXPECT_EQ(latch(), (Latch{tripping.cycle, StopCause::bad_sensor}));
}

TEST_F(DeputyTest, NeverReleasesAStopThoughItNamesItAndTheMajorityIsSeen) {
  lose_majority();
  const Latch stop = latch();
  for (int served = 0; served < 10; ++served) {
    Command releasing = command();
    releasing.released_stop = stop.since;
    send(releasing, cycle + 1);
    send_alone(1, releasing);
    next_cycle();
    EXPECT_EQ(verdicts().back(), Verdict::latched);
  }
  EXPECT_EQ(latch(), stop);
}

// ---- Ride-through ----

class RideThroughTest : public ActuatorTest {
 protected:
  RideThroughTest() { serve(); }

  // Whether a stop is released by a majority whose third cycle comes this long after it began.
  bool rides_through(Duration length) {
    lose_majority();
    pass(length / 10ms - limits::cycles_to_release);
    return majority_returns();
  }

  bool majority_returns() {
    EXPECT_EQ(serve(), Verdict::latched);
    EXPECT_EQ(serve(), Verdict::latched);
    return serve() == Verdict::accepted;
  }

  int count_ride_throughs(Duration length, std::int64_t cycles_between, int most) {
    int count = 0;
    for (; count < most && rides_through(length); ++count) serve_for(cycles_between);
    return count;
  }

  void serve_for(std::int64_t cycles) {
    for (; cycles > 0; --cycles) serve();
  }

  void expect_to_need_a_person() {
    EXPECT_TRUE(latch().needs_restart());
    serve_for(10'000);
    EXPECT_TRUE(latch().needs_restart());
    Command restarting = command();
    restarting.released_stop = latch().since;
    EXPECT_EQ(serve(restarting), Verdict::accepted);
  }
};

TEST_F(RideThroughTest, TheThirdCycleInARowWithAMajorityReleasesEitherKindOfStop) {
  lose_majority();
  EXPECT_EQ(actuator.demand(1).pitch_deg, 90);
  EXPECT_TRUE(majority_returns());
  EXPECT_EQ(actuator.demand(1).pitch_deg, 9);
  pass(limits::watchdog_cycles);
  EXPECT_TRUE(majority_returns());
  EXPECT_THAT(notes_of<LatchChanged>(notes),
              ElementsAre(FieldsAre(Cycle{101}, Latch{Cycle{101}, StopCause::no_majority, true}),
                          FieldsAre(Cycle{104}, Latch{}),
                          FieldsAre(Cycle{108}, Latch{Cycle{108}, StopCause::watchdog, true}),
                          FieldsAre(Cycle{111}, Latch{})));
  EXPECT_EQ(feedback().released_stops, 2U);
  EXPECT_EQ(feedback().missed_cycles, 3U + 6U);
}

TEST_F(RideThroughTest, ACycleWithNoTimelyMajorityStartsTheCountAgain) {
  lose_majority();
  for (int round = 0; round < 5; ++round) {
    serve_for(2);
    send(command(), cycle + 1);
    send(command(2));
    next_cycle();
  }
  EXPECT_TRUE(majority_returns());
}

TEST_F(RideThroughTest, ACycleCountsOnceHoweverManyCommandsItBrings) {
  lose_majority();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(send(command(3)), Verdict::latched);
    EXPECT_EQ(send(command(3)), std::nullopt);
    EXPECT_EQ(serve(command(4)), Verdict::duplicate);
  }
  EXPECT_EQ(serve(command(5)), Verdict::accepted) << "the leader may change meanwhile";
}

TEST_F(RideThroughTest, LastsAsLongAsTheSiteHasChosenAndNoLonger) {
  for (const Duration longest : {30ms, 500ms, 1'000ms}) {
    boot({.ride_through = longest});
    serve();
    EXPECT_TRUE(rides_through(longest));
    const Cycle since = cycle;
    EXPECT_FALSE(rides_through(longest + 10ms));
    EXPECT_THAT(notes_of<LatchChanged>(notes).back(),
                FieldsAre(since + longest / 10ms + 1, Latch{since, StopCause::no_majority}));
    expect_to_need_a_person();
  }
}

TEST_F(RideThroughTest, CyclesThatThePlantSleptThroughAgeAStopToo) {
  lose_majority();
  serve_for(1);
  send(command());
  skip(50);
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, WhenItIsSwitchedOffEveryStopLatchesAtOnce) {
  boot({.ride_through = 0ns});
  serve();
  ask_for_stop(0);
  actuator.close(notes);
  EXPECT_TRUE(latch().needs_restart());
  next_cycle();
  expect_to_need_a_person();
  pass(500);
  EXPECT_EQ(feedback().missed_cycles, 1U + limits::watchdog_cycles);
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, ATripByTheLawEndsItEvenInTheCommandThatWouldRelease) {
  for (int served = 0; served < limits::cycles_to_release; ++served) {
    lose_majority();
    serve_for(served);
    Command tripping = command();
    tripping.actuation.trip = Trip::bad_sensor;
    EXPECT_EQ(serve(tripping), Verdict::latched);
    EXPECT_EQ(latch(), (Latch{tripping.cycle, StopCause::bad_sensor}));
    expect_to_need_a_person();
  }
}

TEST_F(RideThroughTest, TheOverspeedTripEndsIt) {
  lose_majority();
  serve_for(2);
  actuator.watch_speed(too_fast_rad_s, cycle, notes);
  EXPECT_EQ(latch(), (Latch{cycle, StopCause::overspeed}));
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, ALossOfTheMajorityAfterATripDoesNotBeginIt) {
  ask_for_stop(0);
  actuator.watch_speed(too_fast_rad_s, cycle, notes);
  pass(10);
  EXPECT_EQ(latch().cause, StopCause::overspeed);
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, AUnitThatHasFormedAnewEndsIt) {
  for (int served = 0; served < limits::cycles_to_release; ++served) {
    const Cycle since = cycle;
    lose_majority();
    serve_for(served);
    Command forgetful = command();
    forgetful.generation = cycle;
    EXPECT_EQ(serve(forgetful), Verdict::latched);
    EXPECT_EQ(latch(), (Latch{since, StopCause::no_majority}));
    expect_to_need_a_person();
  }
}

TEST_F(RideThroughTest, TheFormationThatCountsIsThatOfTheLastMajorityObeyed) {
  boot({.horizon_cycles = 3});
  Command earlier = command();
  earlier.generation = generation - 1;
  serve(earlier);
  serve();
  earlier.cycle = cycle;
  send_alone(1, earlier);
  next_cycle();
  EXPECT_TRUE(rides_through(30ms));
}

TEST_F(RideThroughTest, ARestartOfTheTurbineEndsIt) {
  lose_majority();
  ASSERT_TRUE(latch().recoverable);
  boot({}, latch());
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, ATurbineThatHasObeyedNoMajoritySinceItStartedHasNone) {
  boot({});
  lose_majority();
  expect_to_need_a_person();
}

// A stop of 500 ms costs 700, and a sixth of the 510 that it takes is earned back.
TEST_F(RideThroughTest, TheBudgetPaysForSixteenLongOnesInARowHoweverLongItWasSaved) {
  serve_for(1h / 10ms);
  EXPECT_EQ(count_ride_throughs(500ms, 0, 100), 16);
  expect_to_need_a_person();
  EXPECT_EQ(count_ride_throughs(500ms, 0, 100), 16) << "it is whole again after a minute";
}

TEST_F(RideThroughTest, TheBudgetPaysForFortyFourShortOnesInARow) {
  EXPECT_EQ(count_ride_throughs(30ms, 0, 100), 44);
  expect_to_need_a_person();
}

TEST_F(RideThroughTest, TheBudgetGrowsWhileThePlantSleeps) {
  EXPECT_EQ(count_ride_throughs(500ms, 0, 16), 16);
  send(command());
  skip(1min / 10ms);
  EXPECT_EQ(count_ride_throughs(500ms, 0, 100), 16);
}

TEST_F(RideThroughTest, TheBudgetEarnsOneLongStopInFourSecondsAndABit) {
  EXPECT_EQ(count_ride_throughs(500ms, 370, 1'000), 1'000);
  EXPECT_LT(count_ride_throughs(500ms, 360, 1'000), 1'000);
}

// ---- Anything at all ----

class RandomFramesTest : public ActuatorTest, public testing::WithParamInterface<int> {
 protected:
  RandomFramesTest() : ActuatorTest({.horizon_cycles = GetParam(), .ride_through = 100ms}) {}

  ReplicaIndex any_seat() { return static_cast<ReplicaIndex>(random.below(replicas_per_unit)); }

  void send_anything() {
    Command drawn = command(cycle.value / 10 + random.below(6));
    if (random.chance(0.1)) drawn.cycle = cycle - 1;
    if (random.chance(0.05)) drawn.released_stop = latch().since;
    if (random.chance(0.01)) drawn.actuation.trip = Trip::bad_sensor;
    if (random.chance(0.1)) drawn.actuation.pitch_mdeg = 1;
    if (random.chance(0.002)) drawn.epoch = epoch_ceiling(cycle);
    if (random.chance(0.05)) {
      offer(SafeStop{drawn.cycle}, {any_seat(), cycle});
      ++stops_asked;
    } else if (random.chance(0.4)) {
      send_alone(any_seat(), drawn, static_cast<std::int64_t>(random.below(5)));
    } else if (const ReplicaIndex from = any_seat();
               !offer(MajorityCommand{drawn, any_seat()}, {from, cycle})) {
      EXPECT_EQ(rows_with_majority_in(cycle), 1) << "only a copy may go without a row";
    }
  }

  [[nodiscard]] std::ptrdiff_t rows_with_majority_in(Cycle wanted) const {
    const auto recent = notes_of<Judged>(std::span{notes}.last(std::min(notes.size(), 100UL)));
    return std::ranges::count_if(recent, [&](const Judged& row) {
      return row.cycle == wanted && row.seconder &&
             (row.verdict == Verdict::accepted || row.verdict == Verdict::latched);
    });
  }

  void SetUp() override {
    for (int round = 0; round < 200'000; ++round) {
      send_anything();
      while (random.chance(0.2)) next_cycle();
    }
    next_cycle();
  }

  Random random{1};
  std::ptrdiff_t stops_asked = 0;
};

TEST_P(RandomFramesTest, AcceptsAtMostOneRowACycleAndNoEpochBelowAnEarlierOne) {
  std::set<CommandKind> accepted;
  std::set<Verdict> seen;
  Cycle last_cycle;
  Epoch last_epoch;
  for (const Judged& row : rows()) {
    seen.insert(row.verdict);
    if (row.verdict != Verdict::accepted) continue;
    ASSERT_GT(row.cycle, std::exchange(last_cycle, row.cycle));
    ASSERT_EQ(row.cycle, row.arrival_cycle);
    accepted.insert(row.kind);
    if (row.kind != CommandKind::control) continue;
    ASSERT_GE(row.epoch, std::exchange(last_epoch, row.epoch));
  }
  EXPECT_EQ(accepted.size(), 3U) << "every kind of row should have come up";
  EXPECT_EQ(seen.size(), GetParam() > 0 ? 9U : 8U) << "and every verdict";
  EXPECT_EQ(feedback().deputy_commands > 0, GetParam() > 0);
  EXPECT_EQ(std::ranges::count(rows(), CommandKind::safe_stop, &Judged::kind), stops_asked);
}

TEST_P(RandomFramesTest, NeverRunsForFiveCyclesWithoutAMajorityNorObeysDuringAStop) {
  Latch stop;
  Cycle majority;
  for (const TurbineLogEntry& note : notes) {
    if (const auto* change = std::get_if<LatchChanged>(&note)) {
      ASSERT_FALSE(change->latch.recoverable && (stop.is_set() || is_trip(change->latch.cause)));
      if (!stop.is_set() && majority != Cycle{}) {
        ASSERT_LE(change->cycle - majority, limits::watchdog_cycles);
      }
      stop = change->latch;
      continue;
    }
    const auto& row = std::get<Judged>(note);
    if (row.seconder && row.verdict != Verdict::wrong_owner) {
      majority = std::max(majority, row.cycle);
    }
    if (row.verdict != Verdict::accepted) continue;
    ASSERT_FALSE(stop.is_set());
    if (row.is_solo() && majority != Cycle{}) {
      ASSERT_LT(row.cycle - majority, limits::watchdog_cycles);
    }
  }
  EXPECT_GT(feedback().released_stops, 20U);
}

INSTANTIATE_TEST_SUITE_P(Horizons, RandomFramesTest, testing::Values(0, 3));

}  // namespace
}  // namespace tidal
