// Records of a correct unit that the checker once reported as violations.
#include "check/scripted_unit.hpp"

namespace tidal::lab {
namespace {

using NoFalseAlarm = ScriptedUnit;

TEST_F(NoFalseAlarm, ForPausesThatWaitForAVoteAndNeverBegin) {
  for (const ReplicaIndex follower : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    fault(follower, FaultKind::pause, 100ms).deferred = true;
    voting.at(follower) = true;
  }
  serve(20);
  EXPECT_EQ(broken(), "");
}

TEST_F(NoFalseAlarm, ForAGapSoonAfterTwoClocksJumpedTogetherAndSoStillAgreed) {
  fault(1, FaultKind::clock, 1ms);
  fault(2, FaultKind::clock, 1ms);
  serve();
  idle(3);
  serve(10);
  EXPECT_EQ(broken(), "");
}

// The next sample is late by that clock, so its cycle seems to have begun before the jump.
TEST_F(NoFalseAlarm, ForCyclesThatATurbinesClockJumpedOver) {
  sleep(5);
  fault(turbine_node_index, FaultKind::clock, 1ms);
  const std::size_t sample = entries.size();
  serve(10);
  entries[sample].at += 1ms;
  std::get<SampleRecord>(entries[sample].record).late = 1ms;
  EXPECT_EQ(broken(), "");
}

// The turbine waits 10 s for its clock to reach the next cycle. That wait extends no excuse.
TEST_F(NoFalseAlarm, ButNoExcuseForATurbineThatWaitsOutItsClock) {
  serve();
  fault(turbine_node_index, FaultKind::clock, 1ms);
  serve();
  turbine_ahead = -10s;
  idle(8);
  serve(20);
  EXPECT_EQ(report().tally(PromiseId::p4).broken, 1U);
}

TEST_F(NoFalseAlarm, ForARetryOfARequestThatAColdStartHadDropped) {
  const Version before = version;
  Requested& dropped = request({});
  dropped.outcome = RequestOutcome::unknown;
  serve(5);
  cold_start(before);
  serve(5);
  request({}).request = dropped.request;
  serve(5);
  for (Entry& entry : entries) {
    if (auto* assigned = std::get_if<RevisionAssigned>(&entry.record))
      assigned->request = dropped.request;
  }
  EXPECT_EQ(broken(), "");
}

TEST_F(NoFalseAlarm, ForALawThatOverranAtOneReplicaWhichWasOutvoted) {
  info.kind = RunKind::drill;
  serve();
  Stepped& alone = add(2, -5ms, record<Stepped>(110, 0));
  add(2, -5ms, LawFailed{alone.hash, LawFault::overran});
  serve(10);
  EXPECT_GT(report().tally(PromiseId::p1).broken, 0) << "with the pair's digest, it must trip";
  alone.digest = Hash{1};
  EXPECT_EQ(report().tally(PromiseId::p1).broken, 0);
  std::erase_if(entries, [](const Entry& entry) {
    const auto* command = std::get_if<CommandRecord>(&entry.record);
    return command != nullptr && command->cycle == Cycle{110};
  });
  EXPECT_EQ(report().tally(PromiseId::p1).broken, 0) << "in a cycle without a pair";
}

// A turbine whose clock is wrong may date a vote before the step that it comes from.
TEST_F(NoFalseAlarm, ForAVoteOfAReplicaThatHasJustSynchronizedHoweverTheTurbineDatesIt) {
  add(0, -1ms, Event{cycle, EventKind::unsynchronized});
  Event& synchronized = add(0, 1ms, Event{cycle, EventKind::synchronized});
  serve();
  auto& command = record<CommandRecord>(110, turbine_node_index);
  command.arrival_cycle = Cycle{109};
  command.verdict = Verdict::wrong_cycle;
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 0);
  synchronized.kind = EventKind::leading;
  EXPECT_EQ(report().tally(PromiseId::p5).broken, 1);
}

TEST_F(NoFalseAlarm, ButOneForAColdStartsAdmissionAfterItsFirstVote) {
  const auto admission = std::ranges::find_if(entries, [](const Entry& entry) {
    const Event* event = std::get_if<Event>(&entry.record);
    return event != nullptr && event->kind == EventKind::admitted && entry.node.index == 0;
  });
  admission->at += 10ms;
  EXPECT_EQ(broken(), "P7");
}

TEST_F(NoFalseAlarm, ForLimitsThatAnEarlierRunSavedUnderOtherRatings) {
  info.kind = RunKind::service;
  info.ratings.power_w *= 2;
  EXPECT_THAT(broken(), testing::HasSubstr("P3"));
  for (Entry& entry : entries) {
    if (auto* start = std::get_if<ColdStarted>(&entry.record)) start->from.generation = Cycle{7};
  }
  EXPECT_EQ(broken(), "");
}

TEST_F(NoFalseAlarm, ForATurbineThatIsRetiredAsTheRunBegins) {
  info.retired_turbines[0] = *info.judged_from + 3ms;
  EXPECT_TRUE(report().passed()) << summarize(report());
}

TEST_F(NoFalseAlarm, ButNoExcuseForARetiredTurbineWhoseRecordsAreMissing) {
  serve(700);
  info.retired_turbines[0] = now();
  std::erase_if(entries, [](const Entry& entry) {
    return !std::holds_alternative<ClockProbe>(entry.record);
  });
  EXPECT_THAT(report().missing_evidence, testing::Contains("turbine 0: no samples"));
  info.added_turbines = 1;
  EXPECT_THAT(report().missing_evidence, testing::Contains("turbine 0: no samples"));
}

TEST_F(NoFalseAlarm, ForATurbineThatIsAddedAndRetiredBeforeItsFirstCommand) {
  entries.clear();
  info.added_turbines = 1;
  idle(20);
  info.retired_turbines[0] = now();
  EXPECT_TRUE(report().passed()) << summarize(report());
  idle(700);
  info.retired_turbines[0] = now();
  EXPECT_FALSE(report().passed());
}

}  // namespace
}  // namespace tidal::lab
