// Draining a host against units that answer as a test tells them to. tests/sim has real ones.
#include <gtest/gtest.h>

#include "gateway/maintenance/answers.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

// Two turbines on three hosts, so that host 0 has a replica of each.
class ADrain : public testing::Test, protected ScriptedArray {
 protected:
  void SetUp() override {
    decide(0, {}, 0);
    decide(1, {}, 0);
    run(warm_up);
  }

  void decide(TurbineId turbine, std::optional<ReplicaIndex> drained, ReplicaIndex leader) {
    for_unit(turbine, [&](Replica& each) {
      each.report.membership = {.leader = leader, .drain = {drained, cycle()}};
    });
  }
  [[nodiscard]] ReplicaIndex own(TurbineId turbine) const {
    return schedule.replicas_on(0).at(turbine).index;
  }
  [[nodiscard]] ReplicaIndex other(TurbineId turbine) const {
    return static_cast<ReplicaIndex>((own(turbine) + 1) % replicas_per_unit);
  }

  void move_own_replica(Format format) {
    for_unit(0, [&](Replica& each) {
      Configuration& configuration = each.report.configuration;
      configuration.format = format;
      configuration.since = configuration.assignment.since = cycle();
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        configuration.assignment.hosts[index] = schedule.initial_instance({0, index}).host;
      }
      std::swap(configuration.assignment.hosts[own(0)], configuration.assignment.hosts[other(0)]);
    });
  }

  void evacuate(TurbineId turbine) {
    for_unit(turbine, [&](Replica& each) {
      each.report.membership = {.leader = own(turbine),
                                .drain = {.since = cycle(), .host = 0, .evacuated = own(turbine)}};
      each.report.configuration.assignment = {cycle(), {1, 2, 3}};
    });
  }

  void begin() { gateway.drainer().begin(schedule.replicas_on(0), true, now, {}, HostId{0}); }
  std::optional<DrainResult> result_after(Duration span) {
    run(span);
    const auto finished = gateway.drainer().take_finished();
    return finished.empty() ? std::nullopt : std::optional{finished.front()};
  }
};

TEST_F(ADrain, IsDoneOnlyWhenNoUnitIsLedFromTheHost) {
  begin();
  run(50ms);
  EXPECT_EQ(replica(1, 0).drain_orders.back().replica, own(1));
  decide(0, own(0), other(0));
  decide(1, own(1), own(1));
  EXPECT_FALSE(result_after(500ms));
  decide(1, own(1), other(1));
  EXPECT_EQ(result_after(200ms).value().outcome, DrainOutcome::done);
}

TEST_F(ADrain, WaitsOnlyAWhileForASpareAndSaysHowManyReplicasHaveYetToMove) {
  gateway.drainer().begin(schedule.replicas_on(0), true, now, {.awaits_moves = true}, HostId{0});
  run(50ms);
  decide(0, own(0), other(0));
  evacuate(1);
  EXPECT_FALSE(result_after(1s));
  const DrainResult result = result_after(1s).value();
  EXPECT_EQ(result.outcome, DrainOutcome::done);
  EXPECT_EQ(result.evacuated, 1);
  EXPECT_EQ(result.moving, 1);
}

TEST_F(ADrain, OfAnEvacuatedHostIsDoneThoughAnotherHostIsDead) {
  evacuate(0);
  evacuate(1);
  replica(0, other(0)).reports = false;
  run(1s);
  begin();
  EXPECT_EQ(result_after(200ms).value().outcome, DrainOutcome::done);
}

TEST_F(ADrain, DoesNotSayThatADeadSpareRunsTheReplicas) {
  evacuate(0);
  evacuate(1);
  replica(0, own(0)).reports = false;
  run(1s);
  begin();
  const std::string detail = answer_for(result_after(2s).value(), 0, true, {}, {}).detail;
  EXPECT_NE(detail.find("1 of its replicas have failed on their spare"), std::string::npos)
      << detail;
}

TEST_F(ADrain, BlamesOnlyTheUnitThatDoesNotAnswer) {
  for_unit(1, [](Replica& each) { each.reports = false; });
  run(1s);
  begin();
  const std::vector<DrainObstacle> obstacles = result_after(3s).value().obstacles;
  ASSERT_EQ(obstacles.size(), 1);
  EXPECT_EQ(obstacles.front().turbine, 1);
}

// The move has voided its order, so that drain is a later one, of the new host.
TEST_F(ADrain, LeavesTheDrainOfAReplicaThatHasLeftTheHost) {
  begin();
  run(50ms);
  move_own_replica(newest_format);
  decide(0, own(0), other(0));
  decide(1, own(1), other(1));
  ASSERT_FALSE(result_after(300ms));
  decide(1, {}, 0);
  EXPECT_EQ(result_after(200ms).value().outcome, DrainOutcome::refused);
  for (const DrainOrder& order : replica(0, other(0)).drain_orders) EXPECT_TRUE(order.replica);
}

// Meanwhile the engineer has repeated it at another gateway, and switched the host off.
TEST_F(ADrain, IsNotRolledBackByAGatewayThatHasHungSinceItOrderedIt) {
  begin();
  run(50ms);
  now += 10s;
  gateway.advance(now);
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) {
    decide(turbine, own(turbine), other(turbine));
    replica(turbine, other(turbine)).drain_orders.clear();
  }
  EXPECT_EQ(result_after(2s).value().outcome, DrainOutcome::unknown);
  EXPECT_TRUE(replica(0, other(0)).drain_orders.empty());
}

// A repeat at another gateway may have left no trace yet in a unit that is drained already.
TEST_F(ADrain, IsNotRolledBackAfterAHangEvenWhereTheGatewayHadSeenItDecided) {
  begin();
  run(50ms);
  decide(0, own(0), other(0));
  run(200ms);
  now += 10s;
  gateway.advance(now);
  EXPECT_EQ(result_after(2s).value().outcome, DrainOutcome::unknown);
  for (const DrainOrder& order : replica(0, 0).drain_orders) EXPECT_TRUE(order.replica);
}

TEST_F(ADrain, IsNotRolledBackWhereItWasDecidedOutOfTheGatewaysSight) {
  begin();
  run(50ms);
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) {
    for_unit(turbine, [](Replica& each) { each.reports = false; });
  }
  run(1s);
  decide(0, own(0), other(0));
  run(1'200ms);
  for_unit(0, [](Replica& each) { each.reports = true; });
  EXPECT_EQ(result_after(2s).value().outcome, DrainOutcome::unknown);
  for (const DrainOrder& order : replica(0, 0).drain_orders) {
    EXPECT_NE(order.seen, view(0).drain.since);
  }
}

TEST_F(ADrain, IsNotRolledBackWhereItHasBeenRepeatedSince) {
  begin();
  run(50ms);
  decide(0, own(0), other(0));
  run(500ms);
  decide(0, own(0), other(0));
  EXPECT_EQ(result_after(3s).value().outcome, DrainOutcome::unknown);
  for (const DrainOrder& order : replica(0, 0).drain_orders) EXPECT_TRUE(order.replica);
}

// A gateway's view may be out of date, and a unit that is drained already is not asked.
class ARepeatedDrain : public ADrain {
 protected:
  void SetUp() override {
    decide(0, own(0), other(0));
    decide(1, own(1), other(1));
    run(warm_up);
  }
};

TEST_F(ARepeatedDrain, WaitsIfTheHostTookTheLeadSinceTheLastReports) {
  decide(1, own(1), own(1));
  begin();
  ASSERT_FALSE(result_after(500ms));
  decide(1, own(1), other(1));
  EXPECT_EQ(result_after(300ms).value().outcome, DrainOutcome::done);
}

TEST_F(ARepeatedDrain, IsRefusedIfAnotherReplicaDiedSinceTheLastReports) {
  replica(1, other(1)).reports = false;
  begin();
  EXPECT_EQ(result_after(3s).value().outcome, DrainOutcome::refused);
}

TEST_F(ARepeatedDrain, NeedsNoReportFromTheHostItself) {
  replica(0, own(0)).reports = replica(1, own(1)).reports = false;
  begin();
  EXPECT_EQ(result_after(200ms).value().outcome, DrainOutcome::done);
}

TEST_F(ADrain, ThatLosesOneUnitGivesBackTheOthersAndNamesTheWinner) {
  begin();
  run(50ms);
  decide(0, own(0), other(0));
  decide(1, other(1), own(1));
  EXPECT_FALSE(result_after(200ms));
  EXPECT_EQ(replica(0, 0).drain_orders.back().replica, std::nullopt);
  EXPECT_EQ(replica(1, 0).drain_orders.back().replica, own(1));
  decide(0, {}, other(0));

  const MaintenanceAnswer answer =
      answer_for(result_after(200ms).value(), 0, true,
                 take_snapshot(gateway.view(), schedule, now, {}).replica_hosts);
  EXPECT_EQ(answer.status, HttpStatus::conflict);
  const HostId winner = schedule.units[1].replicas[other(1)].host;
  EXPECT_NE(answer.detail.find("host " + std::to_string(winner) + " is drained"),
            std::string::npos);
}

TEST_F(ADrain, IsRefusedUnsentWhileAnotherReplicasDiskFails) {
  replica(1, other(1)).report.disk_failing = true;
  run(warm_up);
  begin();
  const DrainResult result = result_after(3s).value();
  EXPECT_EQ(result.outcome, DrainOutcome::refused);
  ASSERT_EQ(result.obstacles.size(), 1);
  EXPECT_EQ(result.obstacles[0].kind, ObstacleKind::other_unhealthy);
  EXPECT_TRUE(replica(0, 0).drain_orders.empty());
}

TEST_F(ADrain, ThatWaitsIsEndedByAnUndrainAtAnyGateway) {
  replica(1, other(1)).report.disk_failing = true;
  run(warm_up);
  begin();
  run(50ms);
  gateway.drainer().begin(schedule.replicas_on(0), false, now);
  ASSERT_FALSE(result_after(50ms)) << "the undrain must be decided";
  decide(0, {}, 0);
  decide(1, {}, 0);
  replica(1, other(1)).report.disk_failing = false;
  run(3s);
  EXPECT_EQ(gateway.drainer().take_finished().size(), 2);
  for (const DrainOrder& order : replica(0, 0).drain_orders) EXPECT_FALSE(order.replica);
}

TEST_F(ARepeatedDrain, IsNotEndedByAnUndrainThatHasOutlivedItsTime) {
  gateway.drainer().begin(schedule.replicas_on(0), false, now - 5s);
  EXPECT_EQ(result_after(100ms).value().outcome, DrainOutcome::unknown);
  EXPECT_TRUE(replica(0, own(0)).drain_orders.empty());
}

TEST_F(ARepeatedDrain, IsNotEndedByAnUndrainThatBeganBeforeIt) {
  gateway.drainer().begin(schedule.replicas_on(0), false, now);
  run(200ms);
  decide(0, own(0), other(0));
  decide(1, {}, other(1));
  const DrainResult result = result_after(2s).value();
  EXPECT_EQ(result.outcome, DrainOutcome::refused);
  EXPECT_EQ(result.obstacles.at(0).kind, ObstacleKind::superseded);
  for (const DrainOrder& order : replica(0, 0).drain_orders) {
    EXPECT_NE(order.seen, view(0).drain.since);
  }
}

TEST(ADrainsAnswer, CallsHostsByTheirNames) {
  const SiteNames names{.hosts = {"ctl-01", "ctl-02", "ctl-03"}};
  const std::vector<UnitHosts> hosts{{0, 1, 2}};
  EXPECT_EQ(answer_for(DrainResult{}, 2, true, hosts, names).detail,
            "host ctl-03 is drained, and may be stopped");
  const DrainResult refused{{}, DrainOutcome::refused, {{0, ObstacleKind::other_drained, 2}}};
  EXPECT_EQ(answer_for(refused, 1, true, hosts, names).detail,
            "host ctl-02 must not be stopped: turbine 0 would be left with one replica, as host "
            "ctl-03 is drained; undrain that first");
}

TEST_F(ADrain, IsUnknownIfAUnitNeitherObeysItNorItsUndoing) {
  begin();
  EXPECT_EQ(result_after(4s).value().outcome, DrainOutcome::unknown);
}

TEST_F(ADrain, IsNotCalledOverByAGatewayThatHasLostSightOfAUnit) {
  for_unit(1, [](Replica& each) { each.reports = false; });
  decide(1, own(1), other(1));  // through another gateway
  run(1s);
  gateway.drainer().begin(schedule.replicas_on(0), false, now);
  EXPECT_EQ(result_after(2s).value().outcome, DrainOutcome::unknown);
}

}  // namespace
}  // namespace tidal::gateway
