// What the checker says of late nodes in a drill, and which failures are put down to the machine.
#include <gtest/gtest-spi.h>

#include "check/scripted_unit.hpp"
#include "system/harness/starvation.hpp"

namespace tidal::lab {
namespace {

using testing::HasSubstr;
using testing::Not;

class LateNodes : public ScriptedUnit {
 protected:
  LateNodes() {
    info.kind = RunKind::drill;
    info.steal_percent = 0.5;
    fault(2, FaultKind::kill);
  }

  // Misses cycles, in each of which a replica is 6 ms late, and this much of its core is withheld.
  void miss(int cycles, ReplicaIndex late, Duration withheld) {
    for (; cycles > 0; --cycles) {
      add(late, 7ms, LateWake{now() + 1ms, 5, 4ms});
      if (withheld > 0ns) add(late, 0ms, CpuWithheld{now() + 7ms, withheld, 5});
      idle();
    }
    serve(10);
  }

  void disagree() { record<Decided>(105, 1).hash = Hash{1}; }
};

TEST_F(LateNodes, AreNamedWithTheirBacklogAndExcuseNothing) {
  miss(3, 1, 0ms);
  EXPECT_EQ(broken(), "P4");
  EXPECT_THAT(summarize(report()),
              HasSubstr("while replica 1 was 6.0 ms late (up to 4.0 ms on the run queue)"));
  EXPECT_THAT(summarize(report()), Not(HasSubstr("at most one replica lost")));
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, OnAWithheldCoreStillBreakP4ButArePutDownToTheMachine) {
  miss(3, 1, 4ms);
  EXPECT_EQ(broken(), "P4");
  EXPECT_FALSE(report().passed());
  EXPECT_THAT(summarize(report()), HasSubstr("the machine withheld"));
  EXPECT_TRUE(report().failed_by_starvation());
  EXPECT_EQ(report().starved_turbines, Turbines{0});
}

TEST_F(LateNodes, AreNotPutDownToAMachineThatWithheldLittle) {
  miss(3, 1, 1ms);
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, ThatAreLostAnywayExplainNothing) {
  miss(3, 2, 4ms);
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, AreNeededBesideAWithheldCore) {
  add(1, 0ms, CpuWithheld{now() + 30ms, 20ms, 5});
  idle(3);
  serve(10);
  EXPECT_THAT(summarize(report()), HasSubstr("with at most one replica lost"));
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, ExplainNoOtherGap) {
  miss(3, 1, 4ms);
  miss(3, 1, 0ms);
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, ExplainAStopThatTheyLedTo) {
  add(1, 0ms, CpuWithheld{now() + 30ms, 20ms, 5, true});
  add(1, 25ms, LateWake{now() + 1ms, 5});
  idle(2);
  stop(CommandKind::safe_stop);
  serve(10);
  EXPECT_EQ(broken(), "P4");
  EXPECT_TRUE(report().failed_by_starvation());
}

TEST_F(LateNodes, AreNotPutDownToStealThatMissedTheirCoresOrTheirCycles) {
  info.steal_percent = 13;
  add(1, 0ms, CpuWithheld{now() + 7ms, 4ms, 5});
  serve(60);
  idle(3);
  serve(10);
  miss(3, 1, 0ms);
  EXPECT_EQ(report().delays.starved, 0);
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, NeedOnlyOverlapWithheldTimeUnderHeavySteal) {
  miss(3, 1, 1ms);
  serve(120);
  info.steal_percent = 13;
  EXPECT_TRUE(report().failed_by_starvation());
  EXPECT_FALSE(report().is_too_starved_to_judge());
}

TEST_F(LateNodes, LeaveARunUnjudgedIfServiceFellShortAndMostWereWithheld) {
  info.steal_percent = 13;
  add(1, 0ms, CpuWithheld{now() + 1s, 200ms, 5, true});
  idle(2);
  serve(50);
  EXPECT_TRUE(report().passed());
  idle(3);
  serve(10);
  EXPECT_FALSE(report().passed());
  EXPECT_TRUE(report().is_too_starved_to_judge());
  EXPECT_THAT(summarize(report()), HasSubstr("NOT JUDGED"));
  EXPECT_THAT(summarize(report()), HasSubstr("P4 BROKEN x1, P5 held, P6 held, P7 not judged"));
  disagree();
  EXPECT_THAT(summarize(report()), HasSubstr("FAILED, P2"));
}

TEST_F(LateNodes, ExplainNothingInASimulation) {
  miss(3, 1, 4ms);
  info.steal_percent = 30;
  info.kind = RunKind::simulation;
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, NeverExplainABreachOfSafetyAFalseTripOrMissingEvidence) {
  info.steal_percent = 30;
  miss(3, 1, 4ms);
  info.records_dropped = 1;
  EXPECT_FALSE(report().failed_by_starvation());
  info.records_dropped = 0;
  const auto sound = entries;
  disagree();
  EXPECT_FALSE(report().failed_by_starvation());
  entries = sound;
  latch(StopCause::overspeed);
  serve(10);
  EXPECT_THAT(summarize(report()), HasSubstr("tripped, with no cause"));
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, NeverExplainAStopThatWasHeldThoughItsMajorityWasBack) {
  info.steal_percent = 30;
  info.timing.ride_through = 500ms;
  idle(2);
  stop(CommandKind::safe_stop);
  serve(10);
  EXPECT_THAT(summarize(report()), HasSubstr("stayed stopped"));
  EXPECT_FALSE(report().failed_by_starvation());
}

TEST_F(LateNodes, FailADrillsTestOnAQuietMachine) {
  miss(3, 1, 0ms);
  EXPECT_NONFATAL_FAILURE(Starvation{}.expect_pass(report(), "it failed"), "it failed");
  EXPECT_NONFATAL_FAILURE(Starvation{}.expect_service(report(), false, "it ran", {0}), "it ran");
}

TEST_F(LateNodes, FailADrillsTestOnAStarvedMachineOnlyForSafetyOrOtherTurbines) {
  miss(3, 1, 4ms);
  Starvation starvation;
  starvation.expect_pass(report(), "it failed");
  starvation.expect_service(report(), false, "it ran", {0});
  EXPECT_NONFATAL_FAILURE(starvation.expect_service(report(), false, "it ran", {0, 1}), "it ran");
  EXPECT_NONFATAL_FAILURE(starvation.expect_service(report(), false, "it ran", {}), "it ran");
  disagree();
  info.steal_percent = 30;
  EXPECT_NONFATAL_FAILURE(starvation.expect_pass(report(), "it failed"), "it failed");
}

// LISTED-58. The turbine that fell short is another than the one whose core was withheld.
TEST_F(LateNodes, DISABLED_FailADrillsDemandOnATurbineThatHeavyStealMissed) {
  info.steal_percent = 13;
  miss(3, 1, 4ms);
  EXPECT_NONFATAL_FAILURE(Starvation{}.expect_service(report(), false, "it ran", {1}), "it ran");
}

}  // namespace
}  // namespace tidal::lab
