// Alarms at gateways with real ledgers, some of which reach each other only by way of others.
#include "client/backup_history.hpp"
#include "gateway/site.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class AlarmsOfFourGateways : public Site {
 protected:
  AlarmsOfFourGateways() : Site(4) {
    for (Machine& machine : machines) {
      for (const TurbineId id : every_turbine(2)) {
        machine.array.for_unit(
            id, [](auto& one) { one.report.membership.members.fill({.present = true}); });
      }
    }
    pass(1s);
  }

  void set_heard(int gateway, TurbineId id, bool is_heard) {
    machines[gateway].array.for_unit(id, [=](auto& one) { one.reports = is_heard; });
  }

  Json alarms(int gateway, const std::string& search) {
    return call(gateway, "GET", "alarms?show=all&search=" + search).body["alarms"];
  }

  std::vector<std::string> states(const std::string& search) {
    std::vector<std::string> found;
    for (const Json& alarm : alarms(0, search)) found.push_back(alarm["state"]);
    return found;
  }
};

TEST_F(AlarmsOfFourGateways, AFaultIsOneAlarmThoughTheyReachEachOtherOnlyInAChain) {
  for (const auto& [one, other] : {std::pair{0, 2}, {0, 3}, {1, 3}}) cut(one, other);
  set_heard(3, 1, false);
  pass(12s);
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("unacknowledged"));
  EXPECT_THAT(states("gateway_lost"), ElementsAre("unacknowledged"));

  kill(3);
  pass(7s);
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("returned"));
}

TEST_F(AlarmsOfFourGateways, OneThatIsCutOffFromTheArrayKeepsItsAlarmAboutAnotherGateway) {
  for (const TurbineId id : every_turbine(2)) set_heard(1, id, false);
  cut(1, 2);
  pass(12s);
  EXPECT_THAT(states("gateway_lost"), ElementsAre("unacknowledged", "unacknowledged"));
}

// The fault has been acknowledged, and ends once gateway 3 has lost sight of its unit.
class AnAlarmThatOneGatewayCannotClear : public AlarmsOfFourGateways {
 protected:
  void set_sampled(int gateway, bool is_sampled) {
    machines[gateway].array.for_unit(1, [=](auto& one) { one.receives_samples = is_sampled; });
  }

  void come_and_go_at(const std::vector<int>& gateways) {
    for (const int gateway : gateways) set_sampled(gateway, false);
    pass(4s);
    const std::string id = alarms(0, "turbine_silent").at(0)["id"];
    ASSERT_EQ(call(0, "POST", "alarms/" + id + "/acknowledge").status, 200);
    set_heard(3, 1, false);
    pass(1s);
    for (const int gateway : gateways) set_sampled(gateway, true);
    pass(6s);
  }

  void expect_a_later_fault_to_be_a_new_alarm() {
    for (const int gateway : {0, 1, 2, 3}) set_sampled(gateway, false);
    pass(12s);
    EXPECT_THAT(states("turbine_silent"), UnorderedElementsAre("cleared", "unacknowledged"));
    set_heard(3, 1, true);
    pass(8s);
    EXPECT_THAT(states("turbine_silent"), UnorderedElementsAre("cleared", "unacknowledged"));
  }
};

TEST_F(AnAlarmThatOneGatewayCannotClear, CoversNoLaterFault) {
  come_and_go_at({0, 1, 2, 3});
  expect_a_later_fault_to_be_a_new_alarm();
}

TEST_F(AnAlarmThatOneGatewayCannotClear, CoversNoLaterFaultThoughNoOtherHadRaisedIt) {
  come_and_go_at({3});
  expect_a_later_fault_to_be_a_new_alarm();
}

TEST_F(AnAlarmThatOneGatewayCannotClear, CoversNoLaterFaultThoughTheOthersHaveRestarted) {
  come_and_go_at({0, 1, 2, 3});
  for (const int gateway : {0, 1, 2}) {
    kill(gateway);
    start(gateway);
  }
  expect_a_later_fault_to_be_a_new_alarm();
}

TEST_F(AnAlarmThatOneGatewayCannotClear, CoversNoLaterFaultThoughThoseThatNeverRaisedItRestart) {
  come_and_go_at({3});
  for (const int gateway : {0, 1, 2}) {
    kill(gateway);
    start(gateway);
  }
  expect_a_later_fault_to_be_a_new_alarm();
}

TEST_F(AlarmsOfFourGateways, OneThatCannotSeeAFaultMakesNoOtherRaiseItTwice) {
  kill(2);
  for (const int gateway : {2, 3}) set_heard(gateway, 1, false);
  pass(8s);
  const std::string id = alarms(0, "turbine_unheard").at(0)["id"];
  ASSERT_EQ(call(0, "POST", "alarms/" + id + "/acknowledge").status, 200);
  start(2);
  pass(12s);
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("acknowledged"));
}

TEST_F(AlarmsOfFourGateways, OneThatStartsKnowingNothingMakesNoSecondAlarmOfAStandingFault) {
  for (const int gateway : {0, 1, 2, 3}) set_heard(gateway, 1, false);
  pass(4s);
  const std::string id = alarms(0, "turbine_unheard").at(0)["id"];
  ASSERT_EQ(call(0, "POST", "alarms/" + id + "/acknowledge").status, 200);
  kill(3);
  std::filesystem::remove_all(folder(3));
  for (const int other : {0, 1, 2}) cut(3, other);
  pass(1s);
  start(3, /*waits=*/false);
  pass(12s);
  heal();
  pass(4s);
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("acknowledged"));
}

TEST_F(AlarmsOfFourGateways, OneThatIsSlowToReadItsDiskMakesNoSecondAlarmOfAStandingFault) {
  kill(3);
  for (Machine& machine : machines) {
    machine.array.replica(1, 2).reports = false;
    machine.array.for_unit(1, [](auto& one) { one.report.membership.members[2].present = false; });
  }
  pass(5s);
  const std::string id = alarms(0, "replica_down").at(0)["id"];
  ASSERT_EQ(call(0, "POST", "alarms/" + id + "/acknowledge").status, 200);
  std::filesystem::remove_all(folder(3));  // as only a new file waits for the lock
  create_directories(folder(3));
  machines[3].hung_workers = 1;
  Database{folder(3) / "accounts.db", {}}.transaction([&] {
    start(3, /*waits=*/false);
    pass(4s);
  });
  machines[3].hung_workers = 0;
  pass(4s);
  EXPECT_THAT(states("replica_down"), ElementsAre("acknowledged"));
}

TEST_F(AlarmsOfFourGateways, OneThatWakesRaisesNoSecondAlarmForAFaultThatBeganInItsPause) {
  pass(8s);
  machines[1].is_paused = true;
  kill(2);
  pass(15s);
  machines[1].is_paused = false;
  pass(12s);
  const Json lost = alarms(0, "gateway_lost");
  const auto is_of_2 = [](const Json& it) {
    return it.value("id", "").starts_with("gateway_lost-2");
  };
  EXPECT_EQ(std::count_if(lost.begin(), lost.end(), is_of_2), 1) << lost;
}

TEST_F(AlarmsOfFourGateways, OneThatWakesRaisesNoAlarmForAFaultThatEndedInItsPause) {
  pass(12s);
  kill(2);
  pass(700ms);
  machines[1].is_paused = true;
  start(2, /*waits=*/false);
  pass(6s);
  machines[1].is_paused = false;
  pass(4s);
  EXPECT_THAT(states("gateway_lost-2"), testing::IsEmpty());
}

TEST_F(AlarmsOfFourGateways, AnOldAcknowledgementCoversNoFaultThatRestartedGatewaysFind) {
  for (const int other : {0, 1, 2}) cut(3, other);
  set_heard(3, 1, false);
  pass(4s);
  const std::string id = alarms(3, "turbine_unheard").at(0)["id"];
  ASSERT_EQ(call(3, "POST", "alarms/" + id + "/acknowledge").status, 200);
  for (const int gateway : {0, 1, 2, 3}) kill(gateway);
  heal();
  pass(1s);
  for (const int gateway : {0, 1, 2}) {
    set_heard(gateway, 1, false);
    start(gateway, /*waits=*/false);
  }
  pass(12s);
  start(3);
  pass(1s);
  EXPECT_THAT(states("turbine_unheard"), UnorderedElementsAre("cleared", "unacknowledged"));
}

TEST_F(AlarmsOfFourGateways, OneThatDoesNotHearTheArrayNeitherEndsNorTimesAShelving) {
  for (const TurbineId id : every_turbine(2)) set_heard(3, id, false);
  pass(3s);
  const std::string path =
      "alarms/" + alarms(0, "gateway_cut_off").at(0).value("id", "") + "/shelve";
  EXPECT_EQ(call(3, "POST", path, {{"for_s", 600}}).status, 503);

  // As another makes it once the cycles have leapt an hour.
  const Cycle leapt = machines[0].array.cycle() + 360'000;
  AlarmTable table;
  table.add({.point = {AlarmKind::gateway_cut_off, 3},
             .cycle = leapt,
             .action = AlarmEvent::Action::shelve,
             .until = leapt + 60'000,
             .from = leapt});
  table.refresh();
  const Machine& cut_off = machines[3];
  const Snapshot seen =
      take_snapshot(cut_off.array.gateway.view(), cut_off.array.schedule, cut_off.array.now, {});
  EXPECT_THAT(AlarmDebouncer(cut_off.array.schedule, table).review(seen, {0, {true}}, false),
              testing::IsEmpty());
}

class AnAcknowledgedAlarmInABackup : public AlarmsOfFourGateways {
 protected:
  AnAcknowledgedAlarmInABackup() {
    set_heard_by_all(false);
    pass(4s);
    const std::string id = alarms(0, "turbine_unheard").at(0)["id"];
    EXPECT_EQ(call(0, "POST", "alarms/" + id + "/acknowledge").status, 200);
    backup_ = ledger();
  }

  void set_heard_by_all(bool is_heard) {
    for (const int gateway : {0, 1, 2, 3}) set_heard(gateway, 1, is_heard);
  }

  // As `tidal restore` does.
  void restore() {
    BackupHistory history;
    LatestEntries at_gateways;
    for (const LogSegment& segment : backup_) history.add(segment);
    for (const LogSegment& segment : ledger()) at_gateways.add(segment);
    const ClockReadings now{{}, machines[0].loop.utc(), machines[0].array.cycle(), 10ms};
    call(0, "POST", "ledgers/accounts",
         ends_of_restored_alarms(history.alarms(), at_gateways.alarms, now));
    for (const LogSegment& segment : backup_) call(0, "POST", "ledgers/accounts", segment);
    pass(2s);
  }

 private:
  std::vector<LogSegment> ledger() {
    std::vector<LogSegment> segments;
    const Json logs = call(0, "GET", "ledgers/accounts").body["by_life"];
    for (const Json& log : logs) {
      segments.push_back(call(0, "GET", "ledgers/accounts?life=" + log[0].dump()).body);
    }
    return segments;
  }

  std::vector<LogSegment> backup_;
};

TEST_F(AnAcknowledgedAlarmInABackup, CoversNoFaultThatGatewaysFoundAfterLosingTheirDisks) {
  for (const int gateway : {0, 1, 2, 3}) {
    kill(gateway);
    std::filesystem::remove_all(folder(gateway));
  }
  set_heard_by_all(true);
  for (const int gateway : {0, 1, 2, 3}) start(gateway, /*waits=*/false);
  pass(12s);
  set_heard_by_all(false);
  pass(4s);
  restore();
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("unacknowledged", "cleared"));
}

TEST_F(AnAcknowledgedAlarmInABackup, StaysAsItIsAtGatewaysThatHaveIt) {
  restore();
  EXPECT_THAT(states("turbine_unheard"), ElementsAre("acknowledged"));
}

}  // namespace
}  // namespace tidal::gateway
