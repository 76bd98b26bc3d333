// Changing units that answer as a test tells them to. tests/sim has real ones.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/link/array_view.hpp"
#include "gateway/maintenance/answers.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration timeout = 3s;

class AReconfiguration : public testing::Test, protected ScriptedArray {
 protected:
  void configure(TurbineId turbine, const Configuration& decided) {
    for_unit(turbine, [&](Replica& each) { each.report.law = decided.law; });
    ScriptedArray::configure(turbine, decided);
  }

  explicit AReconfiguration(TurbineId turbines = 2) : ScriptedArray(turbines, 2) {
    configure_as_planned();
    run(warm_up);
  }

  void begin(const std::vector<Goal>& goals) { gateway.reconfigurer().begin(goals, now); }
  std::optional<ReconfigurationResult> result_after(Duration span) {
    run(span);
    const auto finished = gateway.reconfigurer().take_finished();
    return finished.empty() ? std::nullopt : std::optional{finished.front()};
  }
  GoalFailure failure() { return result_after(timeout + 100ms).value().failures.at(0); }

  const Configuration& asked(TurbineId turbine) {
    const std::vector<Configuration>& wanted = replica(turbine, 2).wanted;
    return wanted.at(wanted.size() - 1);
  }
  [[nodiscard]] HostId planned(ReplicaIndex index) const {
    return schedule.planned({0, index}).host;
  }
  std::vector<Goal> plan_for(std::optional<HostId> host) {
    run(warm_up);
    return goals_of_plan(host, gateway.view(), schedule, now);
  }

  static constexpr HostId spare = 3;
  static constexpr HostId other_spare = 4;
  const Goal move_of_seat_0{.hosts = {spare}};
};

TEST_F(AReconfiguration, AsksForOneChangeAtATimeAgainstTheConfigurationThatItSaw) {
  begin({{.hosts = {spare, other_spare}, .law = Hash{7}}});
  ASSERT_FALSE(result_after(100ms));
  EXPECT_EQ(asked(0).since, view(0).configuration.since);
  EXPECT_THAT(asked(0).assignment.hosts, ElementsAre(spare, planned(1), planned(2)));
  EXPECT_EQ(asked(0).law, Hash{});

  configure(0, asked(0));
  ASSERT_FALSE(result_after(timeout - 500ms));
  EXPECT_EQ(asked(0).since, view(0).configuration.since);
  EXPECT_THAT(asked(0).assignment.hosts, ElementsAre(spare, other_spare, planned(2)));

  configure(0, asked(0));
  ASSERT_FALSE(result_after(timeout - 500ms)) << "each change has its own time";
  EXPECT_EQ(asked(0).law, Hash{7});
  configure(0, asked(0));
  EXPECT_THAT(result_after(200ms).value().reached, ElementsAre(0));
  EXPECT_THAT(replica(1, 0).wanted, IsEmpty());
}

TEST_F(AReconfiguration, SwitchesNoLawOnDisksThatMayBeOld) {
  const auto show = [&](const Seal& seal) {
    for_unit(0, [&](auto& it) { it.report.seal = seal; });
  };
  show({.owed_to = GatewaySet::first(limits::gateways), .is_held = true});
  run(warm_up);
  begin({{.law = Hash{7}}});
  ASSERT_FALSE(result_after(300ms));
  show({.top = {1}, .is_held = true, .objected = {1}});
  EXPECT_EQ(failure().kind, FailureKind::held);
  EXPECT_THAT(replica(0, 2).wanted, IsEmpty());
  begin({{.law = Hash{7}}});
  show({.top = {2}});
  ASSERT_FALSE(result_after(300ms));
  EXPECT_EQ(asked(0).law, Hash{7});
}

// A unit may act on an order for 0.6 s, and a host that came back meanwhile would get the replica.
TEST_F(AReconfiguration, FailsOnlyOnceItsLastOrderHasLapsed) {
  begin({move_of_seat_0});
  LocalTime last_order = now;
  while (!result_after(10ms)) {
    if (!std::exchange(replica(0, 2).wanted, {}).empty()) last_order = now;
  }
  EXPECT_GE(now - last_order, 700ms);
}

TEST_F(AReconfiguration, MovesADeadReplicaBeforeAHealthyOne) {
  replica(0, 1).reports = false;
  run(1s);
  begin({{.hosts = {spare, other_spare}}});
  run(100ms);
  EXPECT_THAT(asked(0).assignment.hosts, ElementsAre(planned(0), other_spare, planned(2)));
}

TEST_F(AReconfiguration, MovesADrainedReplicaFirst) {
  for_unit(0, [&](Replica& each) { each.report.membership.drain = {1, cycle()}; });
  run(warm_up);
  begin({{.hosts = {spare, other_spare}}});
  run(100ms);
  EXPECT_THAT(asked(0).assignment.hosts, ElementsAre(planned(0), other_spare, planned(2)));
}

TEST_F(AReconfiguration, GivesUpALawThatAnotherOrderHasReplaced) {
  begin({{.law = Hash{7}}});
  run(100ms);
  Configuration configuration = asked(0);
  configure(0, configuration);
  replica(0, 0).report.configuration_saved = replica(0, 1).report.configuration_saved = false;
  ASSERT_FALSE(result_after(500ms));
  configuration.law = Hash{8};
  configure(0, configuration);
  EXPECT_EQ(result_after(200ms).value().failures.at(0).kind, FailureKind::superseded);
}

TEST_F(AReconfiguration, OrdersNothingMoreOnceItsGatewayHasHung) {
  begin({{.law = Hash{7}}});
  run(20ms);
  Configuration switched_back = asked(0);
  switched_back.law = Hash{8};
  now += 2s;
  configure(0, switched_back);
  replica(0, 2).wanted.clear();
  const auto result = result_after(500ms);
  EXPECT_THAT(replica(0, 2).wanted, IsEmpty());
  EXPECT_EQ(result.value().failures.at(0).kind, FailureKind::interrupted);
}

// After the longer hang the job is also too near its timeout to ask.
TEST_F(AReconfiguration, AsksForNoMoveOnceItsGatewayHasHung) {
  for (const Duration hang : {Duration{600ms}, Duration{2s}}) {
    begin({move_of_seat_0});
    run(20ms);
    now += hang;
    replica(0, 2).wanted.clear();
    const auto result = result_after(500ms);
    EXPECT_THAT(replica(0, 2).wanted, IsEmpty());
    ASSERT_TRUE(result);
    EXPECT_EQ(result->failures.at(0).kind, FailureKind::interrupted);
  }
}

TEST_F(AReconfiguration, OrdersNoLawAgainAfterAChangeThatItsGatewayDidNotSee) {
  begin({{.law = Hash{7}}});
  run(20ms);
  Configuration replaced = asked(0);
  replaced.law = Hash{8};
  for_unit(0, [](Replica& each) { each.reports = false; });
  run(1s);
  configure(0, replaced);
  replica(0, 2).wanted.clear();
  for_unit(0, [](Replica& each) { each.reports = true; });
  const auto result = result_after(500ms);
  EXPECT_THAT(replica(0, 2).wanted, IsEmpty());
  EXPECT_EQ(result.value().failures.at(0).kind, FailureKind::interrupted);
}

TEST_F(AReconfiguration, GivesUpALawThatWasSwitchedBackBetweenTwoReports) {
  begin({{.law = Hash{7}}});
  run(100ms);
  configure(0, view(0).configuration);
  EXPECT_EQ(result_after(200ms).value().failures.at(0).kind, FailureKind::superseded);
}

TEST_F(AReconfiguration, IsReachedOnlyOnceTwoDisksHaveIt) {
  begin({{.law = Hash{7}}});
  run(100ms);
  configure(0, asked(0));
  replica(0, 0).report.configuration_saved = replica(0, 1).report.configuration_saved = false;
  ASSERT_FALSE(result_after(500ms));
  replica(0, 1).report.configuration_saved = true;
  EXPECT_THAT(result_after(200ms).value().reached, ElementsAre(0));
}

TEST_F(AReconfiguration, OfALawIsReachedOnlyOnceThatRuns) {
  begin({{.law = Hash{7}}});
  run(100ms);
  ScriptedArray::configure(0, asked(0));
  ASSERT_FALSE(result_after(500ms));
  for_unit(0, [](Replica& each) { each.report.law = Hash{7}; });
  EXPECT_THAT(result_after(200ms).value().reached, ElementsAre(0));
}

TEST_F(AReconfiguration, OfAHostIsReachedOnlyOnceTheMovedReplicaIsReintegrated) {
  begin({move_of_seat_0});
  move({0, 0}, spare);
  replica(0, 0).report.reintegrated = false;
  const GoalFailure found = result_after(timeout + 300ms).value().failures.at(0);
  EXPECT_EQ(found.kind, FailureKind::unhealthy);
  EXPECT_EQ(found.host, spare);
}

TEST_F(AReconfiguration, ThatIsReachedAlreadySendsNothing) {
  begin({{.hosts = {planned(0)}}});
  EXPECT_THAT(result_after(1ms).value().reached, ElementsAre(0));
  EXPECT_THAT(replica(0, 0).wanted, IsEmpty());
}

TEST_F(AReconfiguration, BlamesTheNewHostAndNotTheDeadOne) {
  replica(0, 0).reports = false;
  begin({move_of_seat_0});
  const GoalFailure found = failure();
  EXPECT_EQ(found.kind, FailureKind::unreachable);
  EXPECT_EQ(found.host, spare);
}

TEST_F(AReconfiguration, NamesAHostThatMustStayAndIsNotReintegrated) {
  replica(0, 2).report.disk_failing = true;
  begin({move_of_seat_0});
  const GoalFailure found = failure();
  EXPECT_EQ(found.kind, FailureKind::unhealthy);
  EXPECT_EQ(found.host, planned(2));
}

TEST_F(AReconfiguration, NamesAHostThatMustStayAndIsDrained) {
  for_unit(0, [&](Replica& each) { each.report.membership.drain = {1, cycle()}; });
  begin({move_of_seat_0});
  const GoalFailure found = failure();
  EXPECT_EQ(found.kind, FailureKind::drained);
  EXPECT_EQ(found.host, planned(1));
}

TEST_F(AReconfiguration, ReportsEachFailureInTheWordsOfItsGoal) {
  for_unit(1, [](Replica& each) { each.reports = false; });
  begin({{.turbine = 0, .law = Hash{7}}, {.turbine = 1, .law = Hash{7}}});
  const MaintenanceAnswer answer =
      answer_for(result_after(timeout + 100ms).value(), {"run the law", "a replica lacks it"});
  EXPECT_EQ(answer.status, HttpStatus::gateway_timeout) << "turbine 1 may have got its order";
  EXPECT_EQ(answer.detail, "0 of 2 turbines run the law; not turbine 0, as a replica lacks it");
  EXPECT_THAT(reconfiguration_page(answer.json), HasSubstr("turbine 1: its unit is not deciding"));
}

TEST_F(AReconfiguration, BlamesNoBuildForALawThatEveryReplicaHas) {
  for_unit(0, [](Replica& each) { each.report.build.laws.push_back(Hash{7}); });
  run(warm_up);
  begin({{.law = Hash{7}}});
  const MaintenanceAnswer answer =
      answer_for(result_after(timeout + 100ms).value(), {"run the law", "a replica lacks it"});
  EXPECT_EQ(answer.status, HttpStatus::conflict);
  EXPECT_THAT(answer.detail, HasSubstr("did not take the order in time"));
}

TEST_F(AReconfiguration, BlamesNoNewHostForAMoveThatAPausedReplicaHeldUp) {
  replica(0, 2).reports = false;
  begin({move_of_seat_0});
  run(2500ms);
  replica(0, 2).reports = true;
  EXPECT_NE(failure().kind, FailureKind::unreachable);
}

TEST_F(AReconfiguration, OfALawIsUnknownIfItsUnitHasDecidedOnItOrFallenSilent) {
  begin({{.turbine = 0, .law = Hash{7}}, {.turbine = 1, .law = Hash{7}}});
  run(100ms);
  ScriptedArray::configure(0, asked(0));
  for_unit(1, [](Replica& each) { each.reports = false; });
  const MaintenanceAnswer answer = answer_for(result_after(2 * timeout).value(), {"run the law"});
  EXPECT_EQ(answer.status, HttpStatus::gateway_timeout);
  const nlohmann::json setbacks = nlohmann::json::parse(answer.json).at("setbacks");
  for (const int each : {0, 1}) EXPECT_EQ(setbacks.at(each).value("outcome", ""), "unknown");
}

TEST_F(AReconfiguration, OfALawIsReachedThoughNoTwoReportsOfThatAreFreshAtOnce) {
  begin({{.law = Hash{7}}});
  run(100ms);
  for_unit(0, [](Replica& each) { each.reports = false; });
  configure(0, asked(0));
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    ASSERT_FALSE(result_after(500ms));
    replica(0, index).reports = true;
    run(200ms);
    replica(0, index).reports = false;
  }
  EXPECT_THAT(result_after(timeout).value().reached, ElementsAre(0));
}

TEST_F(AReconfiguration, ToThePlanNamesOnlyReplicasThatAHostRunsOrShouldRun) {
  EXPECT_THAT(plan_for({}), IsEmpty());
  move({0, 1}, spare);
  move({1, 2}, other_spare);
  EXPECT_EQ(plan_for({}).size(), 2);
  EXPECT_THAT(plan_for(spare).at(0).hosts, ElementsAre(std::nullopt, planned(1), std::nullopt));
  EXPECT_EQ(plan_for(spare).size(), 1);
  EXPECT_EQ(plan_for(planned(1)).at(0).hosts, plan_for(spare).at(0).hosts);
}

TEST_F(AReconfiguration, WithinAStageLeavesOtherReplicasOnTheirSpares) {
  move({0, 1}, spare);
  move({1, 1}, spare);
  schedule.units[0].replicas[2].previous = Location{};
  const std::vector<Goal> goals = within_stage(plan_for({}), schedule);
  ASSERT_EQ(goals.size(), 1);
  EXPECT_THAT(goals[0].hosts, ElementsAre(std::nullopt, std::nullopt, planned(2)));
}

TEST_F(AReconfiguration, ToThePlanDoesNotAssumeThatASilentUnitIsDone) {
  const ArrayView unheard{2, 10ms};
  EXPECT_EQ(goals_of_plan(0, unheard, schedule, now).size(), 2);
}

TEST_F(AReconfiguration, TrustsNoHostsThatOnlyACutOffReplicaNames) {
  EXPECT_EQ(unit_possibly_on(spare, gateway.view(), schedule, now), std::nullopt);
  for_unit(0, [](Replica& each) { each.reports = false; });
  replica(0, 1).reports = true;
  replica(0, 1).decides = false;
  run(1s);
  EXPECT_EQ(plan_for(planned(1)).size(), 1);
  EXPECT_EQ(unit_possibly_on(spare, gateway.view(), schedule, now), 0);
}

class ALargeReconfiguration : public AReconfiguration {
 protected:
  ALargeReconfiguration() : AReconfiguration(80) {}
};

TEST_F(ALargeReconfiguration, ChangesFewUnitsAtOnceAndEndsAfterAsManyFailures) {
  std::vector<Goal> goals;
  for (TurbineId id = 0; id < 80; ++id) goals.push_back({.turbine = id, .law = Hash{7}});
  begin(goals);
  run(100ms);
  EXPECT_THAT(replica(32, 0).wanted, IsEmpty());
  const ReconfigurationResult result = result_after(timeout).value();
  EXPECT_EQ(result.failures.size(), 32);
  EXPECT_EQ(result.untried.size(), 48);
  EXPECT_THAT(replica(32, 0).wanted, IsEmpty());
}

}  // namespace
}  // namespace tidal::gateway
