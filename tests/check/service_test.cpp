// P4, P6 and P7, whose verdicts depend on which faults were in force.
#include "check/story.hpp"

namespace tidal::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class P4 : public Story {
 protected:
  void miss(int cycles) {
    idle(cycles);
    serve(10);
  }
};

TEST_F(P4, AllowsTwoMissedCyclesAndNotThree) {
  fault(2, FaultKind::kill);
  miss(2);
  EXPECT_EQ(broken(), "");
  miss(3);
  EXPECT_EQ(broken(), "P4");
  EXPECT_EQ(report().figures.missed, 5);
  EXPECT_EQ(report().figures.worst_gap, 3);
}

TEST_F(P4, ExcusesAGapWithTwoReplicasLost) {
  fault(1, FaultKind::degrade, 25ms);
  fault(2, FaultKind::degrade, 25ms);
  miss(3);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.missed, 3);
}

TEST_F(P4, ExcusesNothingForDisksOrGarbage) {
  for (Seat seat = 1; seat < replicas_per_unit; ++seat) {
    fault(seat, FaultKind::failing_disk);
    fault(seat, FaultKind::garbage);
  }
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, CountsAReplicaAsLostOnlyUntilItIsWholeAgain) {
  fault(1, FaultKind::pause, 20ms);
  serve(10);
  fault(2, FaultKind::degrade);
  idle(3);
  voting[1] = true;
  serve(10);
  EXPECT_EQ(broken(), "");
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, CountsAReplicaAsLostForAtMostTwoSecondsAfterItsFault) {
  fault(1, FaultKind::pause, 20ms);
  serve(190);
  fault(2, FaultKind::degrade);
  miss(3);
  EXPECT_EQ(broken(), "");
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, GivesAReplicaRestartedUnderASilentTurbineNoMoreThanTwoSeconds) {
  fault(turbine_seat, FaultKind::pause, 3s);
  fault(1, FaultKind::kill, 20ms);
  sleep(300);
  serve(2);
  fault(2, FaultKind::degrade);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, CountsTheCyclesThatThePlantSleptThrough) {
  fault(turbine_seat, FaultKind::pause, 50ms);
  sleep(5);
  serve(10);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.missed, 5);
  EXPECT_EQ(report().figures.plant_late_cycles, 5);
}

TEST_F(P4, ExcusesNothingForAPauseThatNeverBegan) {
  fault(1, FaultKind::degrade);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});  // a follower sends no command
  serve(5);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, ExcusesAWaitingPauseThatKeepsAHaltedReplicaDown) {
  fault(1, FaultKind::degrade);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});
  fault(2, FaultKind::pause, 10ms);
  serve(300);
  miss(3);
  EXPECT_EQ(broken(), "");
}

TEST_F(P4, DoesNotBeginAWaitingPauseWithAnEarlierHaltOrThatOfAnother) {
  fault(2, FaultKind::pause, 10ms);
  serve(2);
  voting[2] = true;
  serve(5);
  fault(1, FaultKind::pause);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});
  serve(300);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, GivesANewPlantTwoSecondsUnlessItsUnitFailedToo) {
  fault(turbine_seat, FaultKind::kill, 100ms);
  sleep(300);
  serve(10);
  EXPECT_EQ(broken(), "P4");
  for (const Seat seat : {Seat{1}, Seat{2}}) {
    add(seat, -3100ms, Fault{.kind = FaultKind::pause, .until = now() - 3s});
  }
  EXPECT_EQ(report().tally(PromiseId::p4).broken, 0);
}

TEST_F(P4, DoesNotExcuseANewPlantByFaultsThatBeginOnceItIsOverdue) {
  fault(turbine_seat, FaultKind::kill, 100ms);
  sleep(250);
  for (const Seat seat : {Seat{1}, Seat{2}}) {
    add(seat, 0ms, Fault{.kind = FaultKind::pause, .until = now() + 10ms});
  }
  sleep(100);
  serve(10);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, ExcusesAMachineStallOnlyInADrillAndKeepsItsFigures) {
  fault(1, FaultKind::kill);
  fault(2, FaultKind::machine_stall, 25ms);
  miss(3);
  EXPECT_EQ(broken(), "P4");
  info.kind = RunKind::drill;
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.machine_stall_gaps, 1);
  EXPECT_EQ(report().figures.missed, 3);
}

TEST_F(P4, LetsAShortStallExcuseNoLongGap) {
  info.kind = RunKind::drill;
  fault(turbine_seat, FaultKind::machine_stall, 1ms);
  sleep(8);
  serve(10);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, ChargesEveryCycleOfANeedlessStop) {
  fault(2, FaultKind::kill);
  idle(2);
  stop(CommandKind::safe_stop);
  serve(20);
  EXPECT_EQ(broken(), "P4");
  EXPECT_EQ(report().figures.needless_stops, 1);
  EXPECT_EQ(report().figures.missed, 23);
}

TEST_F(P4, ChargesNothingForTheLawsOwnTrip) {
  flow_mm_s = -1;
  serve(20);
  const Report verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_EQ(verdict.figures.safe_stops, 1);
  EXPECT_EQ(verdict.figures.missed, 0);
  EXPECT_THAT(verdict.stopped_turbines, ElementsAre(0));
  EXPECT_FALSE(verdict.recovered());
}

class P6WithTwoDead : public Story {
 protected:
  void SetUp() override {
    fault(1, FaultKind::kill);
    fault(2, FaultKind::kill);
  }
};

TEST_F(P6WithTwoDead, HoldsWhenTheSurvivorAsksForTheStop) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(20);
  const Report verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_EQ(verdict.figures.needless_stops, 0);
  EXPECT_EQ(verdict.figures.missed, 2);
  EXPECT_EQ(verdict.figures.safe_stop_cycles_max, 2);
}

TEST_F(P6WithTwoDead, BreaksWhenTheSurvivorCommandsAlone) {
  serve();
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, BreaksWhenNoStopComes) {
  idle(10);
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, LeavesTheStopToTheWatchdogOnlyIfNobodyIsLeft) {
  idle(3);
  stop(CommandKind::watchdog);
  idle(5);
  EXPECT_EQ(broken(), "P6");
  add(0, -90ms, Fault{.kind = FaultKind::kill});
  EXPECT_EQ(broken(), "");
}

TEST_F(P6WithTwoDead, BreaksWhenTheStopComesLoose) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(3);
  note<Sampled>(115, turbine_seat).latched_stop = {};
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6WithTwoDead, BreaksWhenANewPlantForgetsTheStop) {
  idle(2);
  stop(CommandKind::safe_stop);
  idle(60);
  fault(turbine_seat, FaultKind::kill, 45ms);
  sleep(5);
  idle();
  EXPECT_EQ(broken(), "");
  note<Sampled>(178, turbine_seat).latched_stop = {};
  EXPECT_EQ(broken(), "P6");
}

using P6 = Story;

TEST_F(P6, TakesAFollowersDecisionAsTheMajorityOnlyForAReserve) {
  voting = {false, true, false};
  serve();
  EXPECT_EQ(broken(), "P6");
  note<Judged>(110, turbine_seat).from_reserve = true;
  EXPECT_EQ(broken(), "");

  voting = {true, false, false};
  serve();
  note<Judged>(111, turbine_seat).from_reserve = true;
  EXPECT_EQ(broken(), "P6");
}

TEST_F(P6, BreaksOnACommandWhileTwoAreCutOffWhateverTheyNoted) {
  fault(1, FaultKind::cut).silenced = true;
  Fault& second = fault(2, FaultKind::cut);
  serve(3);
  EXPECT_EQ(broken(), "");
  second.silenced = true;
  EXPECT_EQ(broken(), "P6");
}

class P7AfterARestart : public Story {
 protected:
  void SetUp() override {
    fault(2, FaultKind::kill, 100ms);
    serve(10);
    start(2);
  }

  void rejoin_after(int cycles) {
    serve(cycles);
    admit(2);
    serve(10);
  }
};

TEST_F(P7AfterARestart, HoldsWhenTheReplicaWaitsToBeAdmitted) {
  rejoin_after(5);
  const Report verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_TRUE(verdict.recovered());
  EXPECT_EQ(verdict.figures.rejoin_ms_p99, 52);
}

TEST_F(P7AfterARestart, BreaksOnAVoteBeforeAdmission) {
  voting[2] = true;
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenTheReplicaAdmitsItself) {
  rejoin_after(0);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenItComesBackWithAnotherState) {
  rejoin_after(5);
  note<Decided>(125, 2).hash = Hash{1};
  EXPECT_EQ(broken(), "P2 P7");
}

TEST_F(P7AfterARestart, BreaksWhenItIsNotWholeInTwoSeconds) {
  serve(200);
  EXPECT_EQ(broken(), "");
  EXPECT_THAT(report().unwhole_turbines, ElementsAre(0));
  serve(2);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, WaitsLongerForAReplicaWhoseDiskFails) {
  fault(2, FaultKind::failing_disk);
  serve(300);
  EXPECT_EQ(broken(), "");
}

TEST_F(P7AfterARestart, BreaksWhenItIsWholeThoughItsDiskTakesNothing) {
  add(2, -10ms, Fault{.kind = FaultKind::full_disk});
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, BreaksWhenTheRejoinCostsACycle) {
  idle();
  rejoin_after(5);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(P7AfterARestart, PutsAMissDownToAnyOtherFault) {
  info.kind = RunKind::drill;
  fault(0, FaultKind::machine_stall, 5ms);
  idle();
  rejoin_after(5);
  EXPECT_EQ(broken(), "");
}

using P7 = Story;

TEST_F(P7, BreaksWhenAReplicaDropsOutForNoReason) {
  voting[2] = false;
  serve(250);
  EXPECT_THAT(summarize(report()), HasSubstr("P7, turbine 0, cycle 110"));
}

TEST_F(P7, BreaksWhenACorruptReplicaVotesOn) {
  event(1, EventKind::corrupt);
  serve();
  EXPECT_EQ(broken(), "P7");
}

}  // namespace
}  // namespace tidal::lab
