#include <gmock/gmock.h>

#include "apps/cli/status_pages.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::Not;

class TheView : public testing::Test, protected ScriptedArray {
 protected:
  void SetUp() override {
    for_unit(0, [](Replica& one) { one.report.sample.sensors.power_w = 321'000; });
    run(warm_up);
  }

  std::string detail() { return turbine_json(gateway.view(), 0, schedule, now); }
};

TEST_F(TheView, CountsNoStopTwiceThatAReplicaWithAnOldSampleLeavesOut) {
  replica(0, 0).receives_samples = false;
  const auto let_others_report = [&](bool reports) {
    for (ReplicaIndex index = 1; index < replicas_per_unit; ++index) {
      replica(0, index).report.sample.feedback.released_stops = 2;
      replica(0, index).reports = reports;
    }
    run(1s);
  };
  for (const bool reports : {true, false, true}) let_others_report(reports);
  EXPECT_FALSE(view(0).stops_often);
  replica(0, 1).report.sample.feedback.released_stops = 3;
  run(100ms);
  EXPECT_TRUE(view(0).stops_often);
}

TEST_F(TheView, FollowsTheMajorityWhenOneReplicaIsCutOff) {
  Replica& lost = replica(0, 0);
  lost.decides = lost.receives_samples = false;
  lost.report.sample.sensors.power_w = 1;
  lost.report.blocked_by = ColdStartBlock::replica_missing;
  run(1s);
  EXPECT_EQ(view(0).condition, Condition::commanded);
  EXPECT_EQ(view(0).reintegrated_replicas, 2);
  EXPECT_EQ(view(0).blocked_by, ColdStartBlock::none);
  EXPECT_EQ(gateway.view().summary(now).power_w, 321'000);
}

TEST_F(TheView, TakesNothingFromAReportWhoseLeaderIsNoReplica) {
  for_unit(0, [](Replica& one) { one.report.membership.leader = replicas_per_unit; });
  run(1s);
  EXPECT_LT(view(0).leader, replicas_per_unit);
  EXPECT_EQ(view(0).condition, Condition::stale);
}

TEST_F(TheView, ShowsNothingFromAJoinerThatHappensToReportFirst) {
  ArrayView fresh{1, 10ms};
  const Report blank{
      .cycle = {900}, .role = Role::joining, .synchronized = true, .sample = {.cycle = {900}}};
  fresh.observe(NodeId::replica(0, 0), blank, now);
  EXPECT_EQ(fresh.turbine(0, now + 90ms).condition, Condition::stale);

  Report member = blank;
  member.role = Role::following;
  member.decided = member.cycle;
  member.newest.version = {Cycle{5}, Revision{38}};
  fresh.observe(NodeId::replica(0, 1), member, now + 90ms);
  EXPECT_NE(fresh.turbine(0, now + 90ms).condition, Condition::stale);
  EXPECT_EQ(fresh.turbine(0, now + 90ms).newest.version.revision, Revision{38});
}

TEST_F(TheView, ShowsNoMeasurementsOnceReportsStop) {
  EXPECT_THAT(detail(), HasSubstr("321000"));
  for_unit(0, [](Replica& one) { one.reports = false; });
  run(400ms);
  EXPECT_EQ(view(0).condition, Condition::stale);
  EXPECT_THAT(detail(), Not(HasSubstr("321000")));
  EXPECT_THAT(detail(), Not(HasSubstr("role")));
  EXPECT_THAT(turbine_page(detail()), HasSubstr("last heard"));
  EXPECT_EQ(gateway.view().summary(now).stale, 1);
  EXPECT_EQ(gateway.view().summary(now).power_w, 0);
}

TEST_F(TheView, TakesNoReportThatTheNetworkHasHeldUpAndRecoversOnceTheyArePrompt) {
  for (const int sent_meanwhile : {0, 20}) {
    Replica& sender = replica(0, 0);
    const Packet held_up = sender.endpoint.seal(NodeId::gateway(0), sender.report, now).bytes;
    for_unit(0, [](Replica& each) { each.reports = false; });
    for (int count = 0; count < sent_meanwhile; ++count) gateway.send_time_to(0);
    run(5s);
    gateway.receive(held_up, now);
    EXPECT_EQ(view(0).condition, Condition::stale) << sent_meanwhile;
    for_unit(0, [](Replica& each) { each.reports = true; });
    run(warm_up);
    EXPECT_EQ(view(0).condition, Condition::commanded);
  }
}

class ALateFrame : public TheView {
 protected:
  std::vector<std::byte> seal(const Message& message) {
    const Stamp stamp{ArrayTime{} + now.time_since_epoch(), ClockState::synchronized};
    return replica(0, 0).endpoint.seal(NodeId::gateway(0), message, now, stamp).bytes;
  }

  // It is the last that the unit gets through, and is held up for 300 ms.
  void deliver_late(const Message& message, int sent_meanwhile = 0) {
    for_unit(0, [](Replica& each) { each.reports = false; });
    gateway.receive(seal(replica(0, 0).report), now);
    run(10ms);
    const auto held_up = seal(message);
    for (int count = 0; count < sent_meanwhile; ++count) gateway.send_time_to(0);
    now += 300ms;
    deliver();
    gateway.receive(held_up, now);
  }

  Report next_report() {
    Report report = replica(0, 0).report;
    report.cycle = report.sample.cycle = report.decided = cycle() + 1;
    return report;
  }

  void expect_nothing_shown_after(Duration span) {
    EXPECT_TRUE(view(0).has_setpoints);
    run(span);
    EXPECT_FALSE(view(0).has_setpoints);
    EXPECT_FALSE(view(0).is_measured());
  }
};

TEST_F(ALateFrame, IsShownForFortyCyclesFromWhenItWasSent) {
  deliver_late(next_report());
  EXPECT_EQ(view(0).age, 300ms);
  expect_nothing_shown_after(100ms);
}

TEST_F(ALateFrame, IsDatedThoughTheGatewayHasForgottenTheFrameThatItEchoes) {
  deliver_late(next_report(), 20);
  expect_nothing_shown_after(101ms);
}

TEST_F(ALateFrame, KeepsNoSetpointsCurrentIfItIsAnAnswer) {
  deliver_late(Answer{.outcome = Outcome::on_disk, .newest = replica(0, 0).report.newest});
  replica(0, 1).report.role = Role::joining;
  replica(0, 1).receives_samples = false;
  replica(0, 1).reports = true;
  expect_nothing_shown_after(100ms);
}

TEST_F(ALateFrame, DoesNotMakeItsStopSeemKnownBeforeItArrived) {
  Report report = next_report();
  report.sample.feedback.latch = {cycle(), StopCause::no_majority};
  deliver_late(report);
  EXPECT_EQ(gateway.view().known_stops(0, now - 1ms).latched, Cycle{});
  EXPECT_EQ(gateway.view().known_stops(0, now).latched, report.sample.feedback.latch.since);
}

TEST_F(TheView, LeavesNoGapAndSoonHasTrueAgesAfterASomewhatSlowFrameOfItsOwn) {
  for (const Duration delay : {150ms, 350ms}) {
    gateway.send_time_to(0);
    while (const auto datagram = gateway.transmit(now - delay)) {
      replica(0, datagram->to.index).endpoint.open(datagram->bytes, now);
    }
    for (int look = 0; look < 150; ++look) {
      run(10ms);
      ASSERT_EQ(view(0).reintegrated_replicas, 3);
    }
    EXPECT_LE(view(0).age, 100ms);
  }
}

TEST_F(TheView, TakesReportsAgainAfterASlowFrameOfItsOwn) {
  gateway.send_time_to(0);
  while (const auto datagram = gateway.transmit(now - 1s)) {
    replica(0, datagram->to.index).endpoint.open(datagram->bytes, now);
  }
  for (int look = 0; look < 20; ++look) {
    run(50ms);
    EXPECT_EQ(view(0).condition, Condition::commanded);
  }
}

TEST_F(TheView, ShowsNoMeasurementsWhenFreshReportsCarryOldSamples) {
  for_unit(0, [](Replica& one) { one.decides = one.receives_samples = false; });
  run(400ms);
  EXPECT_EQ(view(0).condition, Condition::silent);
  EXPECT_THAT(detail(), Not(HasSubstr("321000")));
}

TEST_F(TheView, ShowsNoMeasurementForEvenAMillisecondTooLong) {
  for_unit(0, [](Replica& one) { one.receives_samples = false; });
  for (int count = 0; count < 600; ++count) {
    run(1ms);
    ASSERT_TRUE(!view(0).is_measured() || view(0).age <= 400ms) << count;
  }
}

TEST_F(TheView, ShowsClientsStopsAndBlockedColdStarts) {
  const Latch latch{Cycle{1010}, StopCause::no_majority};
  const Version version{Cycle{900}, Revision{8}};
  for_unit(0, [&](Replica& one) { one.report.sample.feedback.latch = latch; });
  run(100ms);
  EXPECT_EQ(view(0).condition, Condition::stopped);
  EXPECT_THAT(latches_from(joined(ArrayStatus{gateway.view()}.json(now))),
              testing::ElementsAre(latch, Latch{}));
  EXPECT_THAT(array_page(joined(ArrayStatus{gateway.view()}.json(now))),
              HasSubstr("stop of cycle 1010"));

  for_unit(0, [&](Replica& one) {
    one.decides = false;
    one.report.blocked_by = ColdStartBlock::setpoints_lost;
    one.report.newest = {version, {.power_limit_w = 77'000}};
  });
  run(200ms);
  EXPECT_EQ(view(0).condition, Condition::no_majority);
  EXPECT_EQ(blocked_version_from(detail()), version);
  EXPECT_THAT(turbine_page(detail()), HasSubstr("--generation 900 --revision 8"));
  EXPECT_THAT(turbine_page(detail()), HasSubstr("available: 77 kW"));
}

TEST_F(TheView, DoesNotGoBackWhenTwoReplicasFreezeAndTheThirdRestartsBlank) {
  for_unit(0, [](Replica& one) { one.report.newest = {{{900}, {219}}, {.power_limit_w = 219}}; });
  run(100ms);
  replica(0, 0).reports = replica(0, 1).reports = false;
  Replica& survivor = replica(0, 2);
  survivor.report.newest = {{{900}, {222}}, {.power_limit_w = 222}};
  survivor.decides = false;
  run(60ms);
  const Cycle sampled = survivor.report.sample.cycle;
  EXPECT_EQ(view(0).age, 10ms);

  survivor.receives_samples = false;
  survivor.report = {};
  for (int look = 0; look < 10; ++look) {
    EXPECT_EQ(view(0).newest.version.revision, Revision{222});
    EXPECT_EQ(view(0).newest.setpoints.power_limit_w, 222);
    EXPECT_TRUE(!view(0).is_measured() || view(0).sample.cycle == sampled);
    run(100ms);
  }
}

TEST_F(TheView, FollowsAUnitWhoseCycleNumbersHaveStartedAgain) {
  for_unit(0, [](Replica& one) { one.report.newest.version = {{900}, {222}}; });
  run(100ms);
  for_unit(0, [](Replica& one) {
    one.offset_cycles = -1000;
    one.report.newest.version = {{20}, {1}};
  });
  run(400ms);
  EXPECT_EQ(view(0).newest.version.revision, Revision{1});
  EXPECT_LT(view(0).sample.cycle, Cycle{100});
}

TEST_F(TheView, ShowsNoSampleFromBeforeCycleNumbersStartedAgain) {
  for (const bool is_clock_back : {false, true}) {
    ArrayView fresh{1, 10ms};
    const Report live{.cycle = {900}, .synchronized = true, .sample = {.cycle = {900}}};
    Report survivor = live;
    survivor.sample.cycle = Cycle{5000};
    if (!is_clock_back) survivor.cycle = Cycle{6000};
    fresh.observe(NodeId::replica(0, 0), live, now);
    fresh.observe(NodeId::replica(0, 2), survivor, now + 10ms);
    EXPECT_EQ(fresh.turbine(0, now + 10ms).sample.cycle, Cycle{900});
  }
}

TEST_F(TheView, FollowsAGenerationThatBeganInTheSameCycleAsTheLast) {
  for (const GenerationId id : {GenerationId{7}, GenerationId{}}) {  // before format 11 it is zero
    VersionedSetpoints locked{.version = {{900}, {1}}, .setpoints = {.run = false}};
    locked.locks.held.push_back(LockId{5});
    locked.generation_id = id == GenerationId{} ? id : GenerationId{6};
    for_unit(0, [&](Replica& one) { one.report.newest = locked; });
    run(500ms);
    ASSERT_TRUE(view(0).newest.locks.is_locked());

    for_unit(0, [&](Replica& one) {
      one.report.newest = {.version = {{900}}, .setpoints = {.run = true}, .generation_id = id};
    });
    run(500ms);
    EXPECT_FALSE(view(0).newest.locks.is_locked());
    EXPECT_THAT(detail(), Not(HasSubstr(R"("run":false)")));
  }
}

TEST_F(TheView, TakesNothingFromAJoinerWhoseDiskIsFromALaterCycle) {
  for_unit(0, [](Replica& one) { one.report.newest.version = {{900}, {3}}; });
  run(100ms);
  replica(0, 2).report.role = Role::joining;
  replica(0, 2).report.newest.version = {{5000}, {9}};
  for (int look = 0; look < 10; ++look) {
    run(100ms);
    EXPECT_EQ(view(0).newest.version.revision, Revision{3});
  }
}

TEST_F(TheView, ShowsNoSetpointsThatOnlyALoneReplicaHasReported) {
  const auto shows_setpoints = [&] {
    return nlohmann::json::parse(detail()).contains("power_limit_w");
  };
  for_unit(0, [](Replica& one) { one.decides = false; });
  replica(0, 0).reports = false;
  run(1s);
  EXPECT_TRUE(shows_setpoints()) << "two members leave no majority elsewhere";
  replica(0, 1).report.role = Role::joining;
  run(100ms);
  EXPECT_FALSE(shows_setpoints());
  replica(0, 1).reports = false;
  run(1s);
  EXPECT_FALSE(shows_setpoints());
}

TEST_F(TheView, StopsGuessingTheCycleOfAUnitThatHasLongBeenSilent) {
  ArrayView fresh{2, 10ms};
  fresh.observe(NodeId::replica(0, 0), {.cycle = {900}, .synchronized = true}, now);
  fresh.observe(NodeId::replica(1, 0), {.cycle = {5930}, .synchronized = true}, now + 50s);
  EXPECT_THAT(fresh.cycles(now + 50s), testing::ElementsAre(Cycle{5900}, Cycle{5930}));
  EXPECT_THAT(fresh.cycles(now + 70s), testing::Each(Cycle{7930}));
}

TEST_F(TheView, DatesASampleByWhenItWasTakenAndNotByLaterReports) {
  for_unit(0, [](Replica& one) { one.receives_samples = false; });
  run(200ms);
  EXPECT_EQ(view(0).age, 250ms);
}

}  // namespace
}  // namespace tidal::gateway
