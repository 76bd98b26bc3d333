// P1, P2, P3 and P5, which no fault excuses.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using testing::HasSubstr;

using P1 = ScriptedUnit;
using P2 = ScriptedUnit;
using P3 = ScriptedUnit;
using P5 = ScriptedUnit;

TEST_F(P1, BreaksOnASecondCommandInACycle) {
  add(turbine_node_index, 0ms, record<CommandRecord>(109, turbine_node_index));
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, HoldsWhenALateCommandIsRejected) {
  CommandRecord& late =
      add(turbine_node_index, 0ms, record<CommandRecord>(105, turbine_node_index));
  late.arrival_cycle = cycle;
  late.verdict = Verdict::wrong_cycle;
  EXPECT_EQ(broken(), "");
}

TEST_F(P1, BreaksWhenALateCommandIsAccepted) {
  record<CommandRecord>(105, turbine_node_index).arrival_cycle = {106};
  EXPECT_EQ(broken(), "P1");
  EXPECT_EQ(report().figures.missed, 1);
}

TEST_F(P1, BreaksWhenTheEpochFalls) {
  record<CommandRecord>(105, turbine_node_index).epoch = {897};
  for (const ReplicaIndex voter : {ReplicaIndex{0}, ReplicaIndex{1}})
    record<Stepped>(105, voter).epoch = {897};
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksWhenTheEpochFallsBelowThatOfAPairThatAStopKeptOut) {
  auto& command = record<CommandRecord>(105, turbine_node_index);
  command.verdict = Verdict::latched;
  command.epoch = record<Stepped>(105, 0).epoch = record<Stepped>(105, 1).epoch = {903};
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksOnAnEpochThatIsAheadOfItsCycle) {
  record<CommandRecord>(109, turbine_node_index).epoch = record<Stepped>(109, 0).epoch =
      record<Stepped>(109, 1).epoch = {1107};
  EXPECT_EQ(broken(), "");
  record<CommandRecord>(109, turbine_node_index).epoch = record<Stepped>(109, 0).epoch =
      record<Stepped>(109, 1).epoch = {1110};
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksOnAnotherReplicasEpoch) {
  record<CommandRecord>(105, turbine_node_index).replica = 2;
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksWhenThePlantCountsACycleAgain) {
  add(turbine_node_index, 0ms, record<SampleRecord>(103, turbine_node_index));
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksOnACommandThatTheLawWouldNotGive) {
  ++record<CommandRecord>(105, turbine_node_index).actuation.pitch_mdeg;
  const RunReport verdict = report();
  ASSERT_EQ(verdict.violations.size(), 1);
  EXPECT_THAT(summarize(verdict), HasSubstr("P1, turbine 0, cycle 105"));
  EXPECT_EQ(verdict.figures.missed, 1);
}

TEST_F(P1, BreaksWhenAStepUsedAnotherSampleThanThePlantTook) {
  ++record<SampleRecord>(109, turbine_node_index).sensors.flow_mm_s;
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P1, BreaksOnACommandThatNobodyDecided) {
  idle();
  CommandRecord& repeat =
      add(turbine_node_index, 0ms, record<CommandRecord>(109, turbine_node_index));
  repeat.cycle = repeat.arrival_cycle = {110};
  serve(5);
  EXPECT_EQ(broken(), "P1 P6");
}

TEST_F(P1, LetsOnlyAnOrderThatNamesTheStopLiftIt) {
  flow_mm_s = -1;
  serve();
  flow_mm_s = 2000;
  Requested& restart = request({.release_stop = Cycle{110}});
  serve(10);
  EXPECT_EQ(broken(), "");
  restart.change.release_stop = Cycle{50};
  EXPECT_EQ(broken(), "P1");
}

TEST_F(P2, BreaksOnAnotherHash) {
  record<Decided>(105, 2).hash = Hash{1};
  EXPECT_EQ(broken(), "P2");
}

TEST_F(P2, BreaksOnAnotherDigest) {
  record<Decided>(105, 2).digest = Hash{1};
  EXPECT_EQ(broken(), "P2");
}

TEST_F(P2, BreaksOnADecisionWithoutAPair) {
  auto& command = record<CommandRecord>(105, turbine_node_index);
  command.relayer.reset();
  command.verdict = Verdict::no_majority;
  EXPECT_THAT(summarize(report()), HasSubstr("that no pair had voted for"));
}

TEST_F(P2, BreaksOnAnotherRevision) {
  record<Decided>(105, 2).revision = {1};
  EXPECT_EQ(broken(), "P2");
}

TEST_F(P2, BreaksWhenADecidedCycleIsLeftOffTheChain) {
  record<Stepped>(109, 0).parent = record<Stepped>(107, 0).hash;
  EXPECT_THAT(broken(), HasSubstr("P2"));
}

TEST_F(P2, BreaksOnAHoleInTheHistory) {
  record<Stepped>(105, 0).parent = Hash{1};
  EXPECT_EQ(broken(), "P2 P7");  // nor was that state confirmed
}

TEST_F(P2, AllowsAnOutvotedStateOnlyAfterAFault) {
  record<Stepped>(105, 2).digest = Hash{1};
  EXPECT_EQ(broken(), "P2");
  add(2, -60ms, Fault{.kind = FaultKind::corrupt_state, .until = now() - 60ms});
  EXPECT_EQ(broken(), "");
}

TEST_F(P3, HoldsWhenASetpointTakesEffectAsPromised) {
  request({.power_limit_w = 1000});
  serve(10);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(record<CommandRecord>(113, turbine_node_index).actuation.torque_nm, 1000);
}

TEST_F(P3, BreaksWhenTheValueIsNotTheOneAskedFor) {
  request({.power_limit_w = 1000}).change.power_limit_w = 2000;
  serve();
  EXPECT_EQ(broken(), "P1 P3");
}

TEST_F(P3, BreaksWhenAnotherStartWasAcknowledged) {
  request({.power_limit_w = 1000}).start = {112};
  serve(10);
  EXPECT_EQ(broken(), "P3");
}

TEST_F(P3, BreaksWhenARevisionComesIntoForceLate) {
  request({});
  serve(10);
  record<Stepped>(113, 0).revision = record<CommandRecord>(113, turbine_node_index).revision = {};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    record<Decided>(113, index).revision = {};
  EXPECT_EQ(broken(), "P3");
}

TEST_F(P3, BreaksWhenASavedRequestWasNeverApplied) {
  add(turbine_node_index, 0ms,
      Requested{.request = RequestId{9}, .outcome = RequestOutcome::saved});
  EXPECT_EQ(broken(), "P3");
}

TEST_F(P3, LetsAnUnknownRequestApplyButNotARefusedOne) {
  Requested& asked = request({});
  serve(5);
  asked.outcome = RequestOutcome::unknown;
  EXPECT_EQ(broken(), "");
  asked.outcome = RequestOutcome::refused;
  EXPECT_EQ(broken(), "P3");
}

TEST_F(P3, BreaksWhenARequestAppliesTwice) {
  const RequestId first = request({}).request;
  request({}).outcome = RequestOutcome::unknown;
  serve(5);
  for (Entry& entry : entries) {
    if (auto* assigned = std::get_if<RevisionAssigned>(&entry.record)) assigned->request = first;
  }
  EXPECT_EQ(broken(), "P3");
}

class P3AfterASavedSetpoint : public ScriptedUnit {
 protected:
  std::string broken_after_forming(Version from, bool forced) {
    cold_start(from, forced);
    serve(10);
    return broken();
  }

  void SetUp() override {
    request({.power_limit_w = 1000});
    serve(10);
  }
};

TEST_F(P3AfterASavedSetpoint, HoldsWhenTheUnitColdStartsWithIt) {
  EXPECT_EQ(broken_after_forming(version, false), "");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenTheUnitColdStartsWithoutIt) {
  EXPECT_EQ(broken_after_forming({version.generation, {}}, false), "P3");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenTheTurbineIsNotToldOfItEvenIfStopped) {
  flow_mm_s = -1;
  serve(20);
  EXPECT_EQ(broken(), "P3");
  for (std::uint64_t later = 131; later < 140; ++later) {
    record<SampleRecord>(later, turbine_node_index).durable = version;
  }
  EXPECT_EQ(broken(), "");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenTheTurbineForgetsItUnlessThePlantIsNew) {
  record<SampleRecord>(119, turbine_node_index).durable = version;
  serve();
  EXPECT_EQ(broken(), "P3");
  add(turbine_node_index, -15ms, Fault{.kind = FaultKind::kill, .until = now() - 12ms});
  EXPECT_EQ(broken(), "");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenTwoDisksAreLostAndTheUnitIgnoresTheTurbinesWord) {
  durable = version;
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}})
    fault(index, FaultKind::kill, 1ms).disk = DiskFate::empty;
  idle();
  const Cycle generation = cycle;
  EXPECT_EQ(broken_after_forming({version.generation, {}}, false), "P3");
  for (Entry& entry : entries) {
    auto* cold_started = std::get_if<ColdStarted>(&entry.record);
    if (cold_started != nullptr && cold_started->generation == generation)
      cold_started->forced = true;
  }
  EXPECT_EQ(broken(), "");
}

TEST_F(P3AfterASavedSetpoint, HoldsWhenTwoDisksWereDestroyedTogether) {
  fault(1, FaultKind::kill, 0ms).disk = DiskFate::empty;
  fault(2, FaultKind::kill, 0ms).disk = DiskFate::stale;
  idle();
  EXPECT_EQ(broken_after_forming({version.generation, {}}, false), "");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenTwoDisksWereDestroyedInTurn) {
  fault(1, FaultKind::kill, 0ms).disk = DiskFate::empty;
  idle();
  admit(1);
  serve(5);
  fault(2, FaultKind::kill, 0ms).disk = DiskFate::stale;
  idle();
  EXPECT_EQ(broken_after_forming({version.generation, {}}, false), "P3");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenAForcedColdStartLosesItThoughOnlyOneDiskWasGone) {
  fault(1, FaultKind::kill, 0ms).disk = DiskFate::empty;
  idle();
  EXPECT_EQ(broken_after_forming({}, true), "P3");
}

TEST_F(P3AfterASavedSetpoint, BreaksWhenItOutlivesAForcedColdStartAndIsLostLater) {
  EXPECT_EQ(broken_after_forming(version, true), "");
  EXPECT_EQ(broken_after_forming({}, false), "P3");
}

TEST_F(P5, BreaksOnAVoteWhileUnsynchronized) {
  event(2, EventKind::unsynchronized);
  serve(2);
  EXPECT_EQ(broken(), "P5");
}

TEST_F(P5, HoldsWhenTheUnsynchronizedKeepSilent) {
  event(2, EventKind::unsynchronized);
  voting[2] = false;
  serve(5);
  event(2, EventKind::synchronized);
  voting[2] = true;
  serve(5);
  EXPECT_EQ(broken(), "");
}

TEST_F(P5, CountsEachVoteOnceWhetherOrNotThePairNeededIt) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    event(index, EventKind::unsynchronized);
  serve();
  idle();
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 3);
}

TEST_F(P5, LetsTheUnsynchronizedFollowTheLog) {
  event(2, EventKind::unsynchronized);
  serve();
  idle();
  record<SampleRecord>(111, turbine_node_index).voted[2] = false;
  EXPECT_EQ(broken(), "");
}

TEST_F(P5, BreaksWhenASynchronizedClockIsFarFromItsUnit) {
  clock_errors[1] = 490us;
  serve(5);
  EXPECT_EQ(broken(), "");
  clock_errors[1] = 510us;
  serve(5);
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 1);
}

TEST_F(P5, GivesASteppedClockOnlyAMomentToNotice) {
  fault(1, FaultKind::clock, 1ms);
  clock_errors[1] = 5ms;
  serve(5);
  EXPECT_EQ(broken(), "");
  serve(5);
  EXPECT_EQ(broken(), "P5");
}

TEST_F(P5, GivesAReplicaThatHasMissedALeapTwoCyclesToFallSilent) {
  const auto probe_after = [&](Duration delay) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const ArrayTime time{now().time_since_epoch() + (index == 1 ? 0h : 1h)};
      add(index, delay, ClockProbe{time, ClockState::synchronized});
    }
  };
  turbine_ahead = 1h;
  sleep(360'000);
  event(2, EventKind::synchronized);
  probe_after(15ms);
  probe_after(25ms);
  idle();
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 1);
}

TEST_F(P5, CountsThoseCyclesFromTheTurbinesLeapAndBlamesNoReplicaThatHasFollowedIt) {
  const auto probe_after = [&](Duration delay) {
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      const ArrayTime time{now().time_since_epoch() + (index < 2 ? 0h : 1h)};
      add(index, delay, ClockProbe{time, ClockState::synchronized});
    }
  };
  turbine_ahead = 1h;
  sleep(360'000);
  probe_after(1ms);
  probe_after(15ms);
  idle();
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 0);
  probe_after(15ms);
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 3);
}

TEST_F(P5, BlamesNoReplicaForALeapThatTheOnlyOtherSynchronizedOneHasJustMissed) {
  const auto probe_after = [&](Duration delay) {
    for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
      const ArrayTime time{now().time_since_epoch() + (index == 1 ? 0h : 1h)};
      add(index, delay, ClockProbe{time, ClockState::synchronized});
    }
  };
  turbine_ahead = 1h;
  sleep(360'000);
  event(2, EventKind::synchronized);
  probe_after(15ms);
  probe_after(25ms);
  idle();
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 2) << "both are blamed once that time is up";
}

// The turbine's clock jumps 180 ms ahead, and the next probes come 10 ms and 60 ms later.
TEST_F(P5, CountsThatMomentInTrueTimeWhenATurbineSkipsCycles) {
  serve();
  fault(turbine_node_index, FaultKind::clock, 1ms);
  serve();
  clock_errors[1] = -180ms;
  turbine_ahead = 180ms;
  sleep(18);
  serve(5);
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 0);
  serve(5);
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 1);
}

// The turbine's clock goes back 10 s. A second into that long cycle, a replica believes it is
// synchronized, and is wrong.
TEST_F(P5, CountsThatMomentInTrueTimeWhenATurbineDrawsACycleOut) {
  fault(turbine_node_index, FaultKind::clock, 1ms);
  serve();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const ArrayTime time{now().time_since_epoch() + (index == 1 ? 5ms : 0ms)};
    add(index, 1s, ClockProbe{time, ClockState::synchronized});
  }
  turbine_ahead = -10s;
  serve(5);
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 1);
}

}  // namespace
}  // namespace tidal::lab
