// Steps through several samples, and the commands that one replica gives alone.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using testing::HasSubstr;

class Steps : public ScriptedUnit {
 protected:
  CommandRecord& command(std::uint64_t about) {
    return record<CommandRecord>(about, turbine_node_index);
  }
};

TEST_F(Steps, OfThreeCyclesRunTheLawOnEverySampleWithItsOwnSetpoints) {
  request({.power_limit_w = 7});
  serve(3);
  idle(2);
  serve();
  EXPECT_EQ(broken(), "");
  record<SampleRecord>(113, turbine_node_index).sensors.flow_mm_s += 1;
  EXPECT_EQ(broken(), "P1 P4");
}

TEST_F(Steps, OfFourCyclesJump) {
  fault(turbine_node_index, FaultKind::cut, 30ms);
  idle(3);
  serve();
  record<SampleRecord>(112, turbine_node_index).sensors.flow_mm_s += 1;
  EXPECT_EQ(broken(), "");
}

TEST_F(Steps, KeepATripUntilASampleShowsIt) {
  flow_mm_s = -1;
  idle();
  flow_mm_s = 2000;
  serve(3);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(command(111).actuation.trip, Trip::bad_sensor);
  command(111).actuation.trip = Trip::none;
  EXPECT_EQ(broken(), "P1");
}

class Deputies : public Steps {
 protected:
  void SetUp() override { info.timing.horizon_cycles = 3; }
};

TEST_F(Deputies, ServeWithinTheHorizonAndAreCounted) {
  deputise(3, 1);
  serve(5);
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_EQ(verdict.figures.deputy_commands, 3);
  EXPECT_EQ(verdict.figures.unserved, 0);
}

TEST_F(Deputies, BreakP6BeyondTheHorizonAndAtAHorizonOfZero) {
  deputise(2);
  serve(5);
  for (const int horizon : {2, 1, 0}) {
    info.timing.horizon_cycles = horizon;
    EXPECT_EQ(report().tally(PromiseId::p6).broken, 2 - horizon);
  }
}

TEST_F(Deputies, AreReplayedBeyondTheEndOfTheHistory) {
  deputise(3);
  EXPECT_EQ(broken(), "");
  command(112).actuation.pitch_mdeg += 1;
  EXPECT_EQ(broken(), "P1");
}

TEST_F(Deputies, AreNotBelievedInACycleThatHasNoSample) {
  deputise();
  serve(5);
  std::erase_if(entries, [](const Entry& entry) {
    const auto* sample = std::get_if<SampleRecord>(&entry.record);
    return sample != nullptr && sample->cycle == Cycle{110};
  });
  EXPECT_THAT(summarize(report()), HasSubstr("obeyed a deputy without a sample"));
}

// Revision 1 is in force only in cycle 113, which no step shows, and no client says what it was.
TEST_F(Deputies, ThatCannotBeReplayedAreShownAsNotJudged) {
  for (const int limit_w : {7, 8}) {
    request({.power_limit_w = limit_w});
    serve();
  }
  serve();
  deputise();
  serve(40);
  command(113).actuation.pitch_mdeg += 1;
  EXPECT_THAT(broken(), HasSubstr("P1"));
  std::erase_if(entries,
                [](const Entry& entry) { return std::holds_alternative<Requested>(entry.record); });
  info.kind = RunKind::service;
  EXPECT_THAT(summarize(report()), HasSubstr("the replay of 41 commands"));
}

TEST_F(Deputies, MustHaveTheRevisionThatIsDue) {
  request({.power_limit_w = 7});
  serve();
  deputise(3);
  EXPECT_EQ(broken(), "");
  command(113).revision = {};
  EXPECT_EQ(broken(), "P3");
}

TEST_F(Deputies, MustNameACycleThatAFollowerVotedFor) {
  voting = {true, false, false};
  serve();
  command(110).verdict = Verdict::wrong_cycle;
  deputise();
  EXPECT_EQ(broken(), "P6");
  command(111).decided = Cycle{109};
  EXPECT_EQ(broken(), "");
}

TEST_F(Deputies, MustBeSynchronized) {
  serve();
  event(1, EventKind::unsynchronized);
  voting[1] = false;
  serve();
  deputise(1, 1);
  EXPECT_EQ(broken(), "P5");
}

TEST_F(Deputies, MayBecomeSynchronizedInTheWakeInWhichTheyCommand) {
  event(1, EventKind::unsynchronized);
  voting[1] = false;
  serve();
  add(1, 3100us,
      Event{cycle, EventKind::synchronized, 1});  // by the turbine's clock, it came at 3 ms
  deputise(1, 1);
  idle();
  EXPECT_EQ(broken(), "");
  command(111).arrival = 2800us;
  EXPECT_EQ(broken(), "P5");
}

TEST_F(Deputies, MustHaveBeenAdmitted) {
  start(1);
  serve();
  deputise(1, 1);
  EXPECT_EQ(broken(), "P7");
}

TEST_F(Deputies, ThatContradictEachOtherBreakP2) {
  deputise();
  command(110).verdict = Verdict::contradicted;
  EXPECT_EQ(broken(), "P2");
}

TEST_F(Deputies, RuleOutANewGenerationWithinTheHorizon) {
  idle(2);
  cold_start({});
  serve(3);
  EXPECT_EQ(broken(), "P2");
  info.timing.horizon_cycles = 2;
  EXPECT_EQ(broken(), "");
}

TEST_F(Deputies, DoNotPutOffTheStop) {
  fault(1, FaultKind::kill);
  fault(2, FaultKind::kill);
  deputise(3);
  idle(3);
  EXPECT_THAT(summarize(report()), HasSubstr("still running after 5 cycles without a majority"));
}

TEST_F(Deputies, CountTowardsTheTimeThatTheStopTook) {
  fault(1, FaultKind::kill);
  fault(2, FaultKind::kill);
  deputise(3);
  stop(CommandKind::safe_stop);
  idle(5);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(report().figures.safe_stop_cycles_max, 3);
}

TEST_F(Deputies, ReleaseNoStopEvenOnAnOperatorsRestart) {
  flow_mm_s = -1;
  serve();
  flow_mm_s = 2000;
  request({.release_stop = Cycle{110}});
  serve(5);
  EXPECT_EQ(broken(), "");
  command(114).relayer.reset();
  command(114).decided = Cycle{113};
  EXPECT_THAT(summarize(report()), HasSubstr("a deputy released"));
}

}  // namespace
}  // namespace tidal::lab
