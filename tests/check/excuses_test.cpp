// Each excuse of the checker covers its own cause, and a record that only resembles it must fail.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using testing::HasSubstr;
using testing::Not;

// Two replicas are paused for long enough to latch the stop of cycle 112.
class ARenamedStop : public ScriptedUnit {
 protected:
  ARenamedStop() {
    fault(1, FaultKind::pause, 300ms);
    fault(2, FaultKind::pause, 300ms);
    idle(2);
    stop(CommandKind::safe_stop);
    idle(27);
    voting.fill(true);
  }

  // The next pair gives the stop a new name, which the samples show from the cycle after.
  std::string verdict_on_renaming() {
    const std::uint64_t renamed = cycle.value;
    latch(StopCause::no_majority);
    serve(5);
    record<SampleRecord>(renamed, turbine_node_index).latched_stop = Cycle{112};
    return broken();
  }
};

TEST_F(ARenamedStop, IsRightfulIfTheOutageHeldUpItsRestart) {
  request({.release_stop = Cycle{112}});
  EXPECT_EQ(verdict_on_renaming(), "");
}

TEST_F(ARenamedStop, BreaksP6IfNoRestartWasWaiting) { EXPECT_EQ(verdict_on_renaming(), "P6"); }

TEST_F(ARenamedStop, BreaksP6IfTheRestartWasOfAnotherStop) {
  request({.release_stop = Cycle{50}});
  EXPECT_EQ(verdict_on_renaming(), "P6");
}

TEST_F(ARenamedStop, BreaksP6IfItsRestartCameAfterTheOutage) {
  serve(30);
  request({.release_stop = Cycle{112}});
  EXPECT_THAT(verdict_on_renaming(), HasSubstr("P6"));
}

TEST_F(ARenamedStop, IsANeedlessStopWithNeitherAnOutageNorARestart) {
  serve(30);
  EXPECT_EQ(verdict_on_renaming(), "P4 P6");
}

class AUnitThatNeverDecidesAgain : public ScriptedUnit {
 protected:
  void empty_disk(ReplicaIndex index) { fault(index, FaultKind::kill, 5ms).disk = DiskFate::empty; }

  std::string complaints() {
    idle(2);
    stop(CommandKind::safe_stop);
    idle(700);
    return summarize(report());
  }
};

TEST_F(AUnitThatNeverDecidesAgain, IsExcusedByTwoDisksThatWereLostTogether) {
  empty_disk(1);
  empty_disk(2);
  EXPECT_THAT(complaints(), Not(HasSubstr("decided nothing more")));
}

TEST_F(AUnitThatNeverDecidesAgain, IsNotExcusedByADiskThatWasWholeAgain) {
  empty_disk(1);
  serve();
  start(1);
  serve();
  admit(1);
  serve(10);
  fault(1, FaultKind::kill, 5ms);
  empty_disk(2);
  EXPECT_THAT(complaints(), HasSubstr("decided nothing more"));
}

using TheChecker = ScriptedUnit;

TEST_F(TheChecker, HoldsARunInFullOnlyIfEveryPromiseWasJudged) {
  EXPECT_TRUE(report().held_in_full()) << summarize(report());
  info.kind = RunKind::service;
  EXPECT_TRUE(report().passed());
  EXPECT_FALSE(report().held_in_full());
}

// LISTED-62. The sensor was wrong for one sample, and the turbine then ran on for 2.5 s.
TEST_F(TheChecker, DISABLED_ObjectsToASensorsStopLongAfterAFaultThatStoppedNothing) {
  fault(turbine_node_index, FaultKind::sensor, 10ms);
  serve(250);
  latch(StopCause::bad_sensor);
  record<LatchChanged>(cycle.value, turbine_node_index).latch.reason.rule = SensorRule::stuck;
  serve(5);
  EXPECT_THAT(summarize(report()), HasSubstr("tripped, with no cause in the samples"));
}

// LISTED-63. No client's record has an order to drain.
TEST_F(TheChecker, DISABLED_DoesNotHoldARunInFullWithADrainThatNobodyOrdered) {
  event(1, EventKind::drained);
  serve(10);
  EXPECT_FALSE(report().held_in_full()) << summarize(report());
}

}  // namespace
}  // namespace tidal::lab
