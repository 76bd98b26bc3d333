// P4: which gaps and stops the faults in force excuse.
#include "check/scripted_unit.hpp"
#include "lab/sim/simulation.hpp"

namespace tidal::lab {
namespace {

using testing::ElementsAre;

class P4 : public ScriptedUnit {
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

TEST_F(P4, CountsNoCheckInCyclesThatAreExcused) {
  fault(1, FaultKind::degrade);
  fault(2, FaultKind::degrade);
  miss(3);
  const std::uint64_t checked = report().tally(PromiseId::p4).checked;
  miss(3);
  EXPECT_EQ(report().tally(PromiseId::p4).checked, checked);
}

std::string summary_with_slow_links_at(std::string_view target) {
  constexpr const char* scenario = R"(
    duration_s = 1
    [array]
    turbines = 2
    hosts = 6
    [[event]]
    at_s = 0
    do = "degrade"
    target = "{}"
    delay_ms = 20)";
  return summarize(sim::simulate(parse_scenario(fmt::format(scenario, target), "slow")).report);
}

TEST(P4sVerdict, IsNotHeldWhereFaultsExcuseAnEntireRun) {
  using testing::HasSubstr;
  EXPECT_THAT(summary_with_slow_links_at("host:all"), HasSubstr("P4 not judged"));
  EXPECT_THAT(summary_with_slow_links_at("unit:0"), HasSubstr("P4 partly judged"));
  EXPECT_THAT(summary_with_slow_links_at("unit:0"), HasSubstr("P4 at 1 of 2 turbines"));
  EXPECT_THAT(summary_with_slow_links_at("host:0"), HasSubstr("P4 held"));
}

TEST_F(P4, ExcusesNothingForDisksOrGarbage) {
  for (ReplicaIndex index = 1; index < replicas_per_unit; ++index) {
    fault(index, FaultKind::failing_disk);
    fault(index, FaultKind::garbage);
  }
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, CallsAStopThatLightLossCausedNeedless) {
  fault(1, FaultKind::kill);
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
    fault(index, FaultKind::degrade).light_loss = true;
  miss(2);
  EXPECT_EQ(broken(), "");
  idle(2);
  stop(CommandKind::safe_stop);
  serve(10);
  EXPECT_EQ(broken(), "P4");
  EXPECT_EQ(report().figures.needless_stops, 1);
}

TEST_F(P4, CountsAReplicaAsLostOnlyUntilItIsReintegratedAgain) {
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
  fault(turbine_node_index, FaultKind::pause, 3s);
  fault(1, FaultKind::kill, 20ms);
  sleep(300);
  serve(2);
  fault(2, FaultKind::degrade);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, LetsAReplicaUnderANewPlantWaitOnlyUntilTheOtherThatWasKilledIsBack) {
  fault(turbine_node_index, FaultKind::kill, 20ms);
  sleep(3);
  fault(1, FaultKind::kill, 100ms);
  fault(2, FaultKind::kill, 20s);
  serve(2);
  sleep(2'100);
  serve(2);
  EXPECT_EQ(report().tally(PromiseId::p4).broken, 0);
  sleep(300);
  serve(2);
  EXPECT_GT(report().tally(PromiseId::p4).broken, 0);
}

TEST_F(P4, CountsTheCyclesThatThePlantSleptThrough) {
  fault(turbine_node_index, FaultKind::pause, 50ms);
  sleep(5);
  serve(10);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.missed, 5);
  EXPECT_EQ(report().figures.plant_late_cycles, 5);
}

TEST_F(P4, ExcusesNothingForAPauseThatNeverBegan) {
  fault(1, FaultKind::degrade);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});
  serve(5);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4, ExcusesADeferredPauseOnceItHasHeldACommand) {
  fault(1, FaultKind::degrade);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});
  serve(5);
  add(2, 2ms, FaultInForce{});
  miss(3);
  EXPECT_EQ(broken(), "");
}

TEST_F(P4, ExcusesADeferredPauseThatKeepsAHaltedReplicaDown) {
  fault(1, FaultKind::degrade);
  add(2, 0ms, Fault{.kind = FaultKind::pause, .deferred = true});
  fault(2, FaultKind::pause, 10ms);
  serve(300);
  miss(3);
  EXPECT_EQ(broken(), "");
}

TEST_F(P4, DoesNotBeginADeferredPauseWithAnEarlierHaltOrThatOfAnother) {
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
  fault(turbine_node_index, FaultKind::kill, 100ms);
  sleep(300);
  serve(10);
  EXPECT_EQ(broken(), "P4");
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    add(index, -3100ms, Fault{.kind = FaultKind::pause, .until = now() - 3s});
  }
  EXPECT_EQ(report().tally(PromiseId::p4).broken, 0);
}

TEST_F(P4, DoesNotExcuseANewPlantByFaultsThatBeginOnceItIsOverdue) {
  fault(turbine_node_index, FaultKind::kill, 100ms);
  sleep(250);
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    add(index, 0ms, Fault{.kind = FaultKind::pause, .until = now() + 10ms});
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
  fault(turbine_node_index, FaultKind::machine_stall, 1ms);
  sleep(8);
  serve(10);
  EXPECT_EQ(broken(), "P4");
}

// One replica is dead, so any stall of another is a second failure.
class P4InADrill : public P4 {
 protected:
  P4InADrill() {
    info.kind = RunKind::drill;
    fault(1, FaultKind::kill);
    serve(5);
  }

  void stop_after(int empty_cycles) {
    idle(empty_cycles);
    stop(CommandKind::safe_stop);
    serve(10);
  }

  void idle_late(int cycles) {
    idle(cycles);
    for (int back = 1; back <= cycles; ++back) {
      record<SampleRecord>((cycle - back).value, turbine_node_index).on_time = false;
    }
  }
};

TEST_F(P4InADrill, AStallExcusesTheCyclesThatItOverlapsAndOneAfter) {
  for (const int cycles : {7, 8}) {  // four overlapped, one after, and the two that P4 allows
    fault(2, FaultKind::machine_stall, 39ms);
    miss(cycles);
    EXPECT_EQ(report().tally(PromiseId::p4).broken, cycles - 7);
  }
}

TEST_F(P4InADrill, AStallExcusesAStopIfItExcusesEachEmptyCycle) {
  fault(2, FaultKind::machine_stall, 11ms);
  stop_after(2);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.machine_stall_gaps, 1);
}

TEST_F(P4InADrill, AStallThatEndsTooEarlyExcusesNoStop) {
  fault(2, FaultKind::machine_stall, 3ms);
  stop_after(2);
  EXPECT_EQ(broken(), "P4");
  EXPECT_EQ(report().figures.needless_stops, 1);
}

TEST_F(P4InADrill, AStallThatBeginsTooLateExcusesNoStop) {
  idle(1);
  fault(2, FaultKind::machine_stall, 50ms);
  stop_after(1);
  EXPECT_EQ(broken(), "P4");
  EXPECT_EQ(report().figures.needless_stops, 1);
}

TEST_F(P4InADrill, AStalledPlantIsDownOnlyWhereItsSampleWasLateOrAbsent) {
  fault(turbine_node_index, FaultKind::machine_stall, 59ms);
  sleep(3);
  idle_late(3);
  serve(10);
  EXPECT_EQ(broken(), "");
  fault(turbine_node_index, FaultKind::machine_stall, 39ms);
  idle_late(1);
  miss(3);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(P4InADrill, ALatePlantIsNoExcuseWithoutAStall) {
  idle_late(3);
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
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_EQ(verdict.figures.safe_stops, 1);
  EXPECT_EQ(verdict.figures.missed, 0);
  EXPECT_THAT(verdict.stopped_turbines, ElementsAre(0));
  EXPECT_FALSE(verdict.recovered());
}

// The turbine's clock jumps while its links are bad, and those recover as cycle 130 begins.
class P4AfterBadLinks : public ScriptedUnit {
 protected:
  std::string broken_by_gap(Duration turbine_error, int cycles_later) {
    fault(turbine_node_index, FaultKind::degrade, 200ms);
    fault(turbine_node_index, FaultKind::clock, 1ms);
    clock_errors[turbine_node_index] = turbine_error;
    serve(20 + cycles_later);
    idle(3);
    serve(10);
    return broken();
  }
};

TEST_F(P4AfterBadLinks, GivesAClockThatIsStillWrongTimeToBeCorrected) {
  EXPECT_EQ(broken_by_gap(260us, 3), "");
}

TEST_F(P4AfterBadLinks, ExcusesNothingForAClockThatIsWithinItsBound) {
  EXPECT_EQ(broken_by_gap(240us, 3), "P4");
}

TEST_F(P4AfterBadLinks, ExcusesNothingForAClockThatStaysWrong) {
  EXPECT_EQ(broken_by_gap(260us, 11), "P4");
}

class P4AfterTwoClocksJump : public ScriptedUnit {
 protected:
  std::string broken_by_gap(bool are_synchronized_first) {
    const std::array<ReplicaIndex, 2> jumped{1, 2};
    const auto synchronize = [&] {
      for (const ReplicaIndex index : jumped) event(index, EventKind::synchronized);
    };
    for (const ReplicaIndex index : jumped) fault(index, FaultKind::clock, 0ms);
    serve(1);
    for (const ReplicaIndex index : jumped) event(index, EventKind::unsynchronized);
    idle(2);
    if (are_synchronized_first) synchronize();
    serve(3);
    idle(3);
    if (!are_synchronized_first) synchronize();
    serve(20);
    return broken();
  }
};

// The script has them vote meanwhile, which is another matter.
TEST_F(P4AfterTwoClocksJump, CountsThemAsLostUntilTheyAreSynchronized) {
  EXPECT_EQ(broken_by_gap(false), "P5");
}

TEST_F(P4AfterTwoClocksJump, ExcusesNothingAfterThat) { EXPECT_EQ(broken_by_gap(true), "P4"); }

// The majority is back long before the plant crashes, and loses the stop with its disk.
class P4AfterALostStop : public ScriptedUnit {
 protected:
  bool is_new_stop_needless(int cycles_later, bool is_kept = false) {
    for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
      fault(index, FaultKind::pause, 29ms);
    idle(2);
    stop(CommandKind::safe_stop);
    voting = {true, true, true};
    serve(250);
    fault(turbine_node_index, FaultKind::kill, 45ms).disk = DiskFate::empty;
    sleep(5);
    const std::size_t restarted = entries.size();
    idle(cycles_later);
    stop(CommandKind::safe_stop);
    for (std::size_t index = restarted; index < entries.size() && !is_kept; ++index) {
      if (auto* sample = std::get_if<SampleRecord>(&entries[index].record))
        sample->latched_stop = {};
    }
    idle(5);
    return report().figures.needless_stops > 0;
  }
};

TEST_F(P4AfterALostStop, ExcusesANewOneWhileThePlantIsNotYetBack) {
  EXPECT_FALSE(is_new_stop_needless(20));
}

TEST_F(P4AfterALostStop, ExcusesNoNewOneOnceThePlantIsOverdue) {
  EXPECT_TRUE(is_new_stop_needless(250));
}

// The plant keeps its stop, but a replica that slept cannot tell that it is the newest.
TEST_F(P4AfterALostStop, ExcusesOneThatReplacesAKeptStopWhileThePlantIsNotYetBack) {
  EXPECT_FALSE(is_new_stop_needless(20, /*is_kept=*/true));
}

TEST_F(P4AfterALostStop, ExcusesNoneThatReplacesAKeptStopOnceThePlantIsOverdue) {
  EXPECT_TRUE(is_new_stop_needless(250, /*is_kept=*/true));
}

// The moment without a majority does not excuse the idle cycles before it.
TEST_F(P4AfterALostStop, ExcusesNothingByAnOlderStopThatOnlyComesBackAfterwards) {
  const Cycle older = cycle - 5;
  idle(30);
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
    fault(index, FaultKind::pause, 29ms);
  idle(2);
  stop(CommandKind::safe_stop);
  idle(5);
  ASSERT_EQ(report().figures.needless_stops, 1);
  record<SampleRecord>(cycle.value - 1, turbine_node_index).latched_stop = older;
  EXPECT_EQ(report().figures.needless_stops, 1);
}

}  // namespace
}  // namespace tidal::lab
