// The export limit through the HTTP interface, with real ledgers and scripted units.
#include "apps/cli/status_pages.hpp"
#include "core/unit/export_allowance.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"
#include "gateway/export_limit/routes.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

class ExportRoutesTest : public Site {
 protected:
  ExportRoutesTest() {
    for (Machine& machine : machines) {
      for (const TurbineId id : every_turbine(2))
        machine.array.configure(id, {.format = newest_format});
    }
    pass(200ms);
  }

  std::shared_ptr<Answered> order(const Json& body) {
    return ask(0,
               {"POST", "/api/v1/export-limit", {{"Authorization", "Bearer secret"}}, body.dump()});
  }

  std::vector<Request>& requests(TurbineId id) { return machines[0].array.replica(id, 0).requests; }

  // The unit saves the share that gateway 0 asks for, and reports it to both gateways.
  void save_share(TurbineId id) {
    ASSERT_TRUE(until([&] { return !requests(id).empty(); }));
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](ScriptedArray::Replica& replica) {
        VersionedSetpoints& newest = replica.report.newest;
        newest.version.revision = newest.version.revision + 1;
        newest.setpoints = with({newest.setpoints}, requests(id).back().change).setpoints;
        newest.export_order = requests(id).back().change.export_order.value_or(ExportOrder{});
      });
    }
    for (ReplicaIndex index = 0; index < 2; ++index)
      machines[0].array.answer({id, index}, Outcome::on_disk);
  }

  void limit_to_half() {
    const auto answer = order({{"limit_w", 500'000}, {"ramp_w_s", 1'000'000}});
    save_share(0);
    save_share(1);
    ASSERT_TRUE(until([&] { return answer->status == 200; }));
  }

  // Returns what the disks had before the raise.
  VersionedSetpoints limit_to_half_and_raise() {
    limit_to_half();
    const VersionedSetpoints old = on_disk();
    pass(1s);
    forget_requests();
    order({{"limit_w", 800'000}});
    save_share(0);
    save_share(1);
    return old;
  }

  void produce(std::int32_t each_w) {
    for (const TurbineId id : every_turbine(2)) {
      machines[0].array.for_unit(id, [=](auto& it) { it.report.sample.sensors.power_w = each_w; });
    }
  }

  void for_replicas(int gateway, auto change) {
    for (const TurbineId id : every_turbine(2)) machines[gateway].array.for_unit(id, change);
  }

  void forget_requests() {
    for (const int gateway : {0, 1}) for_replicas(gateway, [](auto& it) { it.requests.clear(); });
  }

  // Every unit cold-starts with these setpoints, and is held.
  void cold_start_from(VersionedSetpoints on_disk) {
    on_disk.version.generation = {900};
    for (const int gateway : {0, 1}) {
      for_replicas(gateway, [&](auto& it) {
        it.report.newest = on_disk;
        it.report.seal.is_held = true;
      });
    }
    forget_requests();
  }

  VersionedSetpoints on_disk() { return machines[0].array.replica(0, 0).report.newest; }

  bool may_vouch(int gateway, TurbineId id) {
    ScriptedArray& array = machines[gateway].array;
    return array.gateway.export_controller().may_vouch(array.gateway.view(), id, array.now);
  }

  void begin_slow_rise() {
    produce(240'000);
    limit_to_half();
    pass(2s);
    for_replicas(0, [](auto& it) { it.requests.clear(); });
    order({{"limit_w", 900'000}, {"ramp_w_s", 1'000}});
    save_share(0);
    save_share(1);
    pass(1s);
  }

  // Through gateway 1, which waited for so long before it read the order.
  std::shared_ptr<Answered> order_at_other(const Json& body, Duration waited = 0s) {
    return ask(1, {.method = "POST",
                   .target = "/api/v1/export-limit",
                   .headers = {{"Authorization", "Bearer secret"}},
                   .body = body.dump(),
                   .arrived = machines[1].array.now - waited});
  }

  void expect_half_in_conflict_with(const Json& limit_w) {
    for (const int gateway : {0, 1}) {
      EXPECT_EQ(status(gateway)["limit_w"], 500'000);
      EXPECT_EQ(status(gateway)["conflicting_limits_w"], Json::array({limit_w}));
      EXPECT_EQ(status(gateway)["in_force"], true);
      EXPECT_TRUE(may_vouch(gateway, 0));
    }
  }

  Json status(int gateway) { return call(gateway, "GET", "export-limit").body; }
  std::string alarms(int gateway) { return call(gateway, "GET", "alarms").body["alarms"].dump(); }
};

TEST_F(ExportRoutesTest, AnswersOnlyOnceEveryShareIsSavedAndAuditsTheOrderOnce) {
  const auto answer = order({{"limit_w", 500'000}});
  save_share(0);
  pass(300ms);
  EXPECT_EQ(answer->status, 0);
  save_share(1);
  ASSERT_TRUE(until([&] { return answer->status != 0; }));
  EXPECT_EQ(answer->body["outcome"], "saved");
  pass(2s);
  EXPECT_EQ(status(1)["limit_w"], 500'000);
  EXPECT_EQ(status(1)["in_force"], true);
  EXPECT_EQ(call(1, "GET", "turbines/1").body["export_share_w"], 248'750);
  EXPECT_EQ(call(1, "GET", "turbines/1").body["power_limit_w"], 500'000);
  const Json entries = trail(1, "action=export_limit");
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0]["outcome"], "saved");
  EXPECT_EQ(entries[0]["after"]["export_limit_w"], 500'000);
}

TEST_F(ExportRoutesTest, TakesALowerLimitButNoHigherOneWhileEveryDiskIsFull) {
  testing::internal::CaptureStderr();
  std::optional<FullDisk> full_disk{std::in_place};
  limit_to_half();
  pass(500ms);
  const auto higher = order({{"limit_w", 900'000}});
  pass(1200ms);
  full_disk.reset();
  testing::internal::GetCapturedStderr();
  EXPECT_EQ(higher->status, 503);
  EXPECT_EQ(status(0)["limit_w"], 500'000);
}

TEST_F(ExportRoutesTest, RefusesAnOrderThatNamesAnotherThanTheNewest) {
  const Json before = status(0)["order"];
  limit_to_half();
  const auto lift_if = [&](const Json& seen) {
    return order_at_other({{"limit_w", nullptr}, {"if_order", seen}});
  };
  EXPECT_EQ(lift_if(before)->status, 409);
  EXPECT_EQ(lift_if(7)->status, 400);
  EXPECT_EQ(status(1)["limit_w"], 500'000);
  lift_if(status(0)["order"]);
  EXPECT_TRUE(until([&] { return status(1)["limit_w"].is_null(); }));
}

// The second arrives while the first waits for its entry in the audit trail.
TEST_F(ExportRoutesTest, TakesOnlyOneOfTwoOrdersThatNameTheSameOne) {
  const Json seen = status(0)["order"];
  order({{"limit_w", 300'000}, {"if_order", seen}});
  const auto second = order({{"limit_w", 900'000}, {"if_order", seen}});
  pass(300ms);
  EXPECT_EQ(second->status, 409);
  EXPECT_EQ(status(0)["limit_w"], 300'000);
}

TEST_F(ExportRoutesTest, DoesNotCallAnOrderRefusedThatWasReplacedWhileItWasBeingSaved) {
  const auto first = order({{"limit_w", 400'000}, {"ramp_w_s", 1'000}});
  save_share(0);
  order({{"limit_w", 900'000}});
  ASSERT_TRUE(until([&] { return first->status != 0; }));
  EXPECT_EQ(first->status, 504);
  EXPECT_THAT(first->body.value("detail", ""), HasSubstr("replaced"));
}

TEST_F(ExportRoutesTest, TakesNoOrderUnderAKeyThatNamesNoOrder) {
  limit_to_half();
  const auto answer = ask(0, {"POST",
                              "/api/v1/export-limit",
                              {{"Authorization", "Bearer secret"}, {"Idempotency-Key", "once"}},
                              R"({"limit_w":null})"});
  pass(300ms);
  EXPECT_EQ(answer->status, 400);
  EXPECT_EQ(status(0)["limit_w"], 500'000);
}

TEST_F(ExportRoutesTest, RefusesALateOrderThoughOnlyTheUnitsShowThatAnotherCameFirst) {
  cut(0, 1);
  const Json before = status(1)["order"];
  limit_to_half();
  pass(200ms);
  const auto late = order_at_other({{"limit_w", nullptr}, {"if_order", before}});
  EXPECT_EQ(late->status, 409);
  order_at_other({{"limit_w", 400'000}, {"if_order", status(1)["order"]}});
  EXPECT_TRUE(until([&] { return status(1)["limit_w"] == 400'000; }));
}

TEST_F(ExportRoutesTest, RefusesBadOrdersAndViewersAndChangesNothing) {
  for (const char* body :
       {"{}", R"({"limit_w":-1})", R"({"limit_w":1000001})", R"({"limit_w":"off"})",
        R"({"limit_w":0.5})", R"({"limit_w":1,"ramp_w_s":0})", R"({"limit_w":1,"mw":1})"}) {
    EXPECT_EQ(call(0, "POST", "export-limit", Json::parse(body)).status, 400) << body;
  }
  add_account(0, "vic", "viewer");
  EXPECT_EQ(call(0, "POST", "export-limit", {{"limit_w", 1}}, log_in(0, "vic")).status, 403);
  EXPECT_EQ(status(0)["state"], "off");
  EXPECT_TRUE(requests(0).empty());
}

TEST_F(ExportRoutesTest, SaysWhichTurbineLacksItsShareAndRaisesAnAlarm) {
  const auto answer = order({{"limit_w", 500'000}});
  save_share(0);
  pass(12s);
  EXPECT_EQ(answer->status, 504);
  EXPECT_EQ(status(1)["lacking"], Json::array({1}));
  EXPECT_THAT(alarms(1), HasSubstr("export_not_in_force"));
}

TEST_F(ExportRoutesTest, RaisesAnAlarmOnlyWhileTheOutputIsOverTheLimit) {
  produce(251'000);
  limit_to_half();
  pass(17s);
  EXPECT_THAT(alarms(0), testing::Not(HasSubstr("export")));
  produce(254'000);
  pass(10s);
  EXPECT_THAT(alarms(0), HasSubstr("export_exceeded"));
  const auto metrics = ask(0, {"GET", "/metrics", {{"Authorization", "Bearer secret"}}});
  EXPECT_THAT(*metrics->response.body, HasSubstr("\ntidal_export_limit_watts 500000\n"));
  EXPECT_THAT(*metrics->response.body, HasSubstr("\ntidal_export_exceeded 1\n"));
}

// LOGBOOK-5.
TEST_F(ExportRoutesTest, ClearsThatAlarmAfterAPauseOnlyOnceTheOutputIsUnderTheLimit) {
  const auto stands = [&] {
    const Json all = call(0, "GET", "alarms?show=all&search=export_exceeded").body["alarms"];
    return all.size() == 1 && all[0]["active"] == true;
  };
  produce(400'000);
  limit_to_half();
  kill(1);
  pass(25s);
  ASSERT_TRUE(stands());
  // So that it wakes to fresh reports, as it would find them in its socket.
  ASSERT_TRUE(until([&] { return machines[0].array.now.time_since_epoch() % 100ms == 0ms; }));
  leap(16s);
  pass(13s);
  EXPECT_TRUE(stands());
  produce(100'000);
  pass(20s);
  EXPECT_FALSE(stands());
}

TEST_F(ExportRoutesTest, NeitherRaisesNorHidesThatAlarmForABadPowerReading) {
  const auto read_badly = [&](std::int32_t power_w) {
    machines[0].array.for_unit(1, [=](auto& it) {
      it.report.sample.sensors.power_w = power_w;
      it.report.sample.sensors.suspect = 1U << standard_input::power;
    });
  };
  produce(240'000);
  limit_to_half();
  read_badly(32'767'000);
  pass(17s);
  EXPECT_EQ(status(0)["output_w"], 240'000);
  EXPECT_EQ(status(0)["silent"], 1);
  EXPECT_EQ(status(0)["exceeded"], false);
  produce(510'000);
  read_badly(-32'768'000);
  pass(12s);
  EXPECT_EQ(status(0)["exceeded"], true);
}

TEST_F(ExportRoutesTest, CountsATurbineWithABadPowerReadingAtItsShare) {
  produce(240'000);
  limit_to_half();
  for (const std::int32_t bad_w : {32'767'000, 0, -32'768'000}) {
    machines[0].array.for_unit(1, [=](auto& it) {
      it.report.sample.sensors.power_w = bad_w;
      it.report.sample.sensors.suspect = 1U << standard_input::power;
    });
    for (int round = 0; round < 100; ++round) {
      pass(100ms);
      machines[0].array.for_unit(0, [](auto& it) {
        it.report.allowance = it.granted;
        it.report.sample.sensors.power_w = it.granted.value_or(Allowance{}).power_w;
      });
    }
    EXPECT_NEAR(call(0, "GET", "turbines/0").body.value("export_cap_w", 0), 250'000, 12'000)
        << bad_w;
  }
}

TEST_F(ExportRoutesTest, RaisesThatAlarmAtAGatewayThatLacksTheOrder) {
  for_replicas(0, [](auto& it) {
    it.report.newest.version.revision = {1};
    it.report.newest.setpoints.export_share_w = 100'000;
  });
  produce(100'000);
  pass(12s);
  EXPECT_EQ(status(0)["state"], "unknown");
  EXPECT_THAT(alarms(0), testing::Not(HasSubstr("export_exceeded")));
  produce(200'000);
  pass(12s);
  EXPECT_THAT(alarms(0), HasSubstr("export_exceeded"));
}

TEST_F(ExportRoutesTest, RefusesAnOrderThatWaitedTooLongOrWhileANewerWasGiven) {
  pass(3s);
  EXPECT_EQ(order_at_other({{"limit_w", 900'000}}, 2'500ms)->status, 409);
  limit_to_half();
  pass(200ms);
  EXPECT_EQ(order_at_other({{"limit_w", nullptr}}, 1'500ms)->status, 409);
  pass(1s);
  for (const int gateway : {0, 1}) EXPECT_EQ(status(gateway)["limit_w"], 500'000);
}

TEST_F(ExportRoutesTest, KeepsTheLaterOrderWhenGatewaysReconnectWhateverTheirClocksSay) {
  cut(0, 1);
  machines[1].loop.step_wall_clock(60s);
  order_at_other({{"limit_w", 900'000}});
  pass(6s);
  limit_to_half();
  heal();
  pass(4s);
  for (const int gateway : {0, 1}) EXPECT_EQ(status(gateway)["limit_w"], 500'000);
}

// Neither order names the other, and the power fails before the later one has reached a unit.
TEST_F(ExportRoutesTest, EndsTheHoldAfterOrdersAtGatewaysThatWereCutApart) {
  cut(0, 1);
  const VersionedSetpoints before = on_disk();
  order({{"limit_w", 500'000}});
  save_share(0);
  save_share(1);
  for_replicas(1, [&](auto& it) { it.report.newest = before; });
  const VersionedSetpoints lower = on_disk();
  kill(1);
  pass(1s);
  start(1, /*waits=*/false);
  pass(2s);
  order_at_other({{"limit_w", 900'000}});
  pass(6s);
  cold_start_from(lower);
  heal();
  save_share(0);
  save_share(1);
  pass(1s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(status(gateway)["limit_w"], 900'000);
    EXPECT_TRUE(may_vouch(gateway, 0));
  }
}

TEST_F(ExportRoutesTest, EndsTheHoldThoughGatewaysThatWereCutApartTookOrdersInIt) {
  cut(0, 1);
  cold_start_from(on_disk());
  pass(1s);
  order({{"limit_w", 500'000}});
  pass(73ms);
  order_at_other({{"limit_w", 900'000}});
  for (const TurbineId id : every_turbine(2)) save_share(id);
  VersionedSetpoints lower = on_disk();
  lower.generation_id = GenerationId{2};
  cold_start_from(lower);
  heal();
  pass(6s);
  forget_requests();
  pass(2s);
  for (const TurbineId id : every_turbine(2)) {
    if (!requests(id).empty()) save_share(id);
  }
  pass(1s);
  expect_half_in_conflict_with(900'000);
  EXPECT_GT(on_disk().export_order, lower.export_order);
}

TEST_F(ExportRoutesTest, ShowsNoEarlierLimitAtAGatewayThatMissedALowerOneOnOldDisks) {
  pass(30s);
  cut(0, 1);
  order_at_other({{"limit_w", 900'000}, {"ramp_w_s", 1'000'000}});
  pass(5s);
  const Change higher = machines[1].array.replica(0, 0).requests.at(0).change;
  VersionedSetpoints right_disks = on_disk();
  right_disks.setpoints.export_share_w = higher.export_share_w;
  right_disks.export_order = higher.export_order.value_or(ExportOrder{});
  right_disks.version.revision = {9};
  right_disks.generation_id = GenerationId{2};

  kill(1);
  cold_start_from(on_disk());
  for_replicas(0, [](auto& it) { it.offset_cycles = -3'400; });
  pass(2s);
  limit_to_half();

  cold_start_from(right_disks);
  heal();
  start(1);
  pass(4s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(status(gateway)["limit_w"], 500'000);
    EXPECT_FALSE(may_vouch(gateway, 0));
  }
  for (const TurbineId id : every_turbine(2)) save_share(id);
  EXPECT_EQ(on_disk().export_order, right_disks.export_order);
  pass(1s);
  expect_half_in_conflict_with(900'000);
}

// WEAKER-1. Gateway 1's ledger ends at the higher limit, as if it had come from an old backup.
TEST_F(ExportRoutesTest, ShowsNoReplacedLimitFromTheMomentThatAUnitReportsALaterOne) {
  limit_to_half_and_raise();
  pass(2s);
  ASSERT_EQ(status(1)["limit_w"], 800'000);
  kill(0);
  forget_requests();
  ScriptedArray& array = machines[1].array;
  for_replicas(1, [&](auto& it) {
    VersionedSetpoints& newest = it.report.newest;
    newest.version.revision = newest.version.revision + 1;
    newest.setpoints.export_share_w = 248'750;
    newest.export_order = ordinal_for(array.cycle(), 0.5, 0);
    it.granted.reset();
    array.say(it, it.report);  // between two rounds of the gateway's loop
  });
  for (Duration passed{}; passed < 4s; passed += 10ms) {
    ASSERT_EQ(array.gateway.export_controller().status(array.gateway.view(), array.now).state,
              ExportState::unknown)
        << passed / 1ms << " ms";
    pass(10ms);
  }
  for_replicas(1, [](auto& it) {
    EXPECT_TRUE(it.requests.empty());
    EXPECT_FALSE(it.granted);
  });
}

TEST_F(ExportRoutesTest, DoesNotCallAnOrderSavedThatALowerOneConflictsWith) {
  cold_start_from(on_disk());
  pass(1s);
  cut(0, 1);
  order({{"limit_w", 500'000}});
  pass(73ms);
  const auto higher = order_at_other({{"limit_w", 900'000}});
  heal();
  pass(6s);
  EXPECT_EQ(higher->status, 504);
  EXPECT_THAT(higher->body.value("detail", ""), HasSubstr("conflicts"));
}

// Another gateway knows of a conflicting order, which this one lacks.
TEST_F(ExportRoutesTest, ShowsNoLimitOnceAUnitHasALowerShareUnderItsOrdinal) {
  limit_to_half();
  for_replicas(0, [](auto& it) {
    it.report.newest.version.revision = it.report.newest.version.revision + 1;
    it.report.newest.setpoints.export_share_w = 100'000;
  });
  pass(1s);
  EXPECT_EQ(status(0)["state"], "unknown");
}

// A ledger catches up one log at a time. The first and third orders are in one log, and the second,
// which shows that the first is over, is in another. The units have the third.
class ALedgerThatLacksAnExportOrder : public ExportRoutesTest {
 protected:
  ALedgerThatLacksAnExportOrder() {
    for (const int gateway : {0, 1}) {
      for_replicas(gateway, [](auto& it) {
        it.report.newest.version.revision = {3};
        it.report.newest.export_order = {3};
        it.report.newest.setpoints.export_share_w = 447'750;
      });
    }
    cut(0, 1);
    pass(200ms);
    receive(/*log=*/7, /*number=*/1, /*ordinal=*/1, /*replaced=*/0, 500'000);
    receive(/*log=*/7, /*number=*/2, /*ordinal=*/3, /*replaced=*/2, 900'000);
  }

  void receive(int log, int number, int ordinal, int replaced, int limit_w) {
    const Json body{
        {"ordinal", ordinal}, {"limit_w", limit_w}, {"replaces", Json::array({replaced})},
        {"ramp_w_s", 0},      {"from_w", 0},        {"in_service", 2},
        {"numbered", 2}};
    const LogSegment segment{
        log, number - 1, number, {{number, ordinal, 1, 1LL << 42U, "export_limit", body.dump()}}};
    ASSERT_EQ(call(0, "POST", "ledgers/accounts", segment).status, 200);
  }
};

TEST_F(ALedgerThatLacksAnExportOrder, BringsBackNoLimitThatItMayHaveReplaced) {
  EXPECT_FALSE(until([&] { return status(0)["state"] != "unknown"; }));
  EXPECT_THAT(requests(0), testing::IsEmpty());
  receive(/*log=*/8, /*number=*/1, /*ordinal=*/2, /*replaced=*/1, 700'000);
  pass(1s);
  EXPECT_EQ(status(0)["limit_w"], 900'000);
  EXPECT_EQ(status(0)["in_force"], true);
}

TEST_F(ALedgerThatLacksAnExportOrder, KeepsToTheLowerLimitIfItComesAndHasNotReplacedThat) {
  receive(/*log=*/8, /*number=*/1, /*ordinal=*/2, /*replaced=*/0, 700'000);
  pass(1s);
  EXPECT_EQ(status(0)["limit_w"], 500'000);
}

TEST_F(ALedgerThatLacksAnExportOrder, KeepsToTheLowerLimitIfNoGatewayHasIt) {
  heal();
  pass(2s);
  for (const TurbineId id : every_turbine(2)) save_share(id);
  pass(1s);
  expect_half_in_conflict_with(900'000);
}

// Gateway 1 has an order with a higher ordinal, which is older all the same.
class AnOrderFromBeforeTheCyclesWentBack : public ExportRoutesTest {
 protected:
  AnOrderFromBeforeTheCyclesWentBack() {
    pass(30s);
    cut(0, 1);
    order_at_other({{"limit_w", nullptr}});
    pass(5s);
    kill(1);
    cold_start_from(on_disk());
    for (const int gateway : {0, 1})
      for_replicas(gateway, [](auto& it) { it.offset_cycles = -3'400; });
    pass(2s);
  }

  void expect_no_lift_on_its_return() {
    limit_to_half();
    machines[1].array.run(3s);  // a scripted gateway's link outlives it, with its last request
    forget_requests();
    heal();
    start(1);
    pass(10s);
    for (Machine& machine : machines) {
      for (const Request& request : machine.array.replica(0, 0).requests) {
        EXPECT_EQ(request.change.export_share_w, 248'750);
      }
    }
    for (const TurbineId id : every_turbine(2)) save_share(id);
    pass(1s);
    expect_half_in_conflict_with(nullptr);

    forget_requests();
    order({{"limit_w", 700'000}});
    for (const TurbineId id : every_turbine(2)) save_share(id);
    pass(1s);
    for (const int gateway : {0, 1}) {
      EXPECT_EQ(status(gateway)["limit_w"], 700'000);
      EXPECT_FALSE(status(gateway).contains("conflicting_limits_w"));
      EXPECT_TRUE(may_vouch(gateway, 0));
    }
  }
};

TEST_F(AnOrderFromBeforeTheCyclesWentBack, LiftsNoLimitThatWasSetWhileTheUnitsWereHeld) {
  expect_no_lift_on_its_return();
}

TEST_F(AnOrderFromBeforeTheCyclesWentBack, LiftsNoLimitThatWasSetWhileItsGatewayWasLeftOut) {
  for (const int gateway : {0, 1}) {
    for_replicas(gateway, [](auto& it) { it.report.seal = {.owed_to = {0b10}}; });
  }
  expect_no_lift_on_its_return();
}

// Gateway 1 had vouched from another disk, so the new order took itself to outrank all others.
TEST_F(AnOrderFromBeforeTheCyclesWentBack, LiftsNoLimitWhenItsDiskComesBackAfterTheHold) {
  for (const int gateway : {0, 1}) {
    for_replicas(gateway, [](auto& it) {
      it.report.seal = {};
      it.report.newest.version.generation = {901};
      it.report.newest.generation_id = GenerationId{2};
    });
  }
  pass(1s);
  expect_no_lift_on_its_return();
}

// Gateway 1 sees the later limit only as the units' shares.
TEST_F(AnOrderFromBeforeTheCyclesWentBack, LiftsNoLimitThatItsLedgerLacks) {
  limit_to_half();
  machines[1].array.run(3s);
  start(1, /*waits=*/false);
  for (const bool is_held : {true, false}) {
    for_replicas(1, [=](auto& it) {
      it.report.seal.is_held = is_held;
      if (is_held) return;
      it.report.newest.version.generation = {901};
      it.report.newest.generation_id = GenerationId{2};
    });
    forget_requests();
    pass(6s);
    EXPECT_THAT(machines[1].array.replica(0, 0).requests, testing::IsEmpty());
    EXPECT_EQ(status(1)["state"], "unknown");
    EXPECT_FALSE(may_vouch(1, 0));
  }
}

TEST_F(AnOrderFromBeforeTheCyclesWentBack, RaisesAnAlarmThoughEveryTurbineHasTheLowerLimit) {
  limit_to_half();
  forget_requests();
  heal();
  start(1);
  for (const TurbineId id : every_turbine(2)) save_share(id);
  pass(12s);
  expect_half_in_conflict_with(nullptr);
  EXPECT_THAT(alarms(0), HasSubstr("export_not_in_force"));
}

TEST_F(AnOrderFromBeforeTheCyclesWentBack, LendsItsRampToNoOtherLimit) {
  limit_to_half();
  heal();
  start(1);
  pass(10s);
  for (const TurbineId id : every_turbine(2)) save_share(id);
  for_replicas(0, [&](auto& it) {
    it.report.allowance = Allowance{.until = machines[0].array.cycle() + 200,
                                    .priority = 1'001,
                                    .order = it.report.newest.export_order,
                                    .ramp_left_kw = -300};
  });
  pass(500ms);
  EXPECT_EQ(status(0)["target_w"], 500'000);
}

// The gateways' disks may be old too, and only the unheard unit may have a later, lower order.
TEST_F(ExportRoutesTest, RaisesNoShareAtAUnitWithOldDisksUntilEveryUnitIsHeard) {
  const VersionedSetpoints old = limit_to_half_and_raise();
  const auto hear_other_unit = [&](bool is_heard) {
    for (Machine& each : machines) each.array.for_unit(1, [=](auto& it) { it.reports = is_heard; });
  };
  hear_other_unit(false);
  pass(4s);
  cold_start_from(old);
  pass(4s);
  for (const int gateway : {0, 1}) {
    EXPECT_THAT(machines[gateway].array.replica(0, 0).requests, testing::IsEmpty());
    EXPECT_FALSE(may_vouch(gateway, 0));
  }
  hear_other_unit(true);
  save_share(0);
  pass(1s);
  EXPECT_TRUE(may_vouch(0, 0));
}

// Units 0 and 1 run on. Units 2 and 3 fail, and so miss a raise of the limit.
class ExportLimitWithUnitsAway : public ExportRoutesTest {
 public:
  enum class UnitFault : std::uint8_t { none, unheard, undeciding, held };

 protected:
  static constexpr TurbineId units = 4;

  ExportLimitWithUnitsAway() {
    for (Machine& machine : machines) machine.array.take_stage({.new_turbines = 2});
    for (const TurbineId id : every_turbine(units)) {
      change(id, [=](auto& it) {
        it.report.configuration.format = newest_format;
        it.report.newest.generation_id = GenerationId{10U + id};
      });
    }
    pass(1s);
    EXPECT_EQ(serve_order({{"limit_w", 400'000}, {"ramp_w_s", 1'000'000}})->status, 200);
  }

  void change(TurbineId id, const std::function<void(ScriptedArray::Replica&)>& edit) {
    for (Machine& machine : machines) machine.array.for_unit(id, edit);
  }

  const ScriptedArray::Replica& unit(TurbineId id) { return machines[0].array.replica(id, 0); }
  bool decides(TurbineId id) { return unit(id).reports && unit(id).decides; }

  void set_fault(TurbineId id, UnitFault fault) {
    change(id, [=](auto& it) {
      it.reports = fault != UnitFault::unheard;
      it.decides = fault != UnitFault::undeciding;
      it.report.seal.is_held = fault == UnitFault::held;
      if (fault != UnitFault::held) return;
      it.report.newest.version.generation = {900};
      it.report.newest.generation_id = GenerationId{20U + id};
    });
  }

  void decide(ScriptedArray& array, TurbineId id) {
    const std::vector<Request>& asked = array.replica(id, 0).requests;
    if (!asked.empty() && decides(id) &&
        asked.back().change.export_order >= unit(id).report.newest.export_order) {
      change(id, [wanted = asked.back().change](auto& it) {
        VersionedSetpoints& newest = it.report.newest;
        newest.version.revision = newest.version.revision + 1;
        newest.setpoints = with({newest.setpoints}, wanted).setpoints;
        newest.export_order = wanted.export_order.value_or(ExportOrder{});
      });
      for (ReplicaIndex index = 0; index < 2; ++index) array.answer({id, index}, Outcome::on_disk);
    }
    array.for_unit(id, [](auto& it) { it.requests.clear(); });
  }

  void serve(Duration span) {
    for (; span > 0s; span -= 10ms) {
      pass(10ms);
      for (Machine& machine : machines) {
        for (const TurbineId id : every_turbine(units)) decide(machine.array, id);
      }
    }
  }

  // The other gateway stalls, so that the shares are reviewed while the order is being saved.
  std::shared_ptr<Answered> serve_order(const Json& body) {
    machines[1].is_paused = true;
    const auto answer = order(body);
    serve(300ms);
    machines[1].is_paused = false;
    serve(2700ms);
    return answer;
  }

  void raise_without(UnitFault third, UnitFault fourth) {
    if (third != UnitFault::none) set_fault(2, UnitFault::unheard);
    if (fourth != UnitFault::none) set_fault(3, UnitFault::unheard);
    serve(1s);
    serve_order({{"limit_w", 1'600'000}});
    serve(1s);
    set_fault(2, third);
    set_fault(3, fourth);
    serve(3s);
  }
};

using UnitFault = ExportLimitWithUnitsAway::UnitFault;

class ALowerExportLimit : public ExportLimitWithUnitsAway,
                          public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ALowerExportLimit, ReachesEveryDecidingUnitWithinThreeSeconds) {
  const auto [third, fourth] = GetParam();
  raise_without(static_cast<UnitFault>(third), static_cast<UnitFault>(fourth));
  const auto answer = serve_order({{"limit_w", 800'000}});
  for (const TurbineId id : every_turbine(units)) {
    if (!decides(id)) continue;
    EXPECT_EQ(unit(id).report.newest.setpoints.export_share_w, 199'000) << id;
  }
  serve(1s);
  ASSERT_NE(answer->status, 0);
  EXPECT_THAT(answer->body.value("detail", ""), testing::Not(HasSubstr("replaced")));
}

INSTANTIATE_TEST_SUITE_P(WithAnyUnitsAway, ALowerExportLimit,
                         testing::Combine(testing::Range(0, 4), testing::Range(0, 4)));

TEST_F(ExportLimitWithUnitsAway, ReleasesAUnitThatMissedARaiseThoughAnotherIsDead) {
  raise_without(UnitFault::held, UnitFault::unheard);
  for (const int gateway : {0, 1}) {
    EXPECT_TRUE(may_vouch(gateway, 2));
    EXPECT_EQ(status(gateway)["limit_w"], 1'600'000);
  }
}

// Unit 2 comes back with a share of an order that no ledger has, and unit 1 with an older one.
TEST_F(ExportLimitWithUnitsAway, LowersAShareButRaisesNoneWhileAnotherOrderMayBeLater) {
  raise_without(UnitFault::unheard, UnitFault::unheard);
  set_fault(1, UnitFault::unheard);
  serve_order({{"limit_w", 800'000}});
  serve(2s);
  change(2, [](auto& it) { ++it.report.newest.export_order.value; });
  set_fault(2, UnitFault::held);
  serve(1s);
  for (const TurbineId id : {TurbineId{1}, TurbineId{3}}) set_fault(id, UnitFault::none);
  serve(3s);
  EXPECT_EQ(status(0)["state"], "unknown");
  EXPECT_EQ(unit(1).report.newest.setpoints.export_share_w, 199'000);
  for (const TurbineId id : {TurbineId{2}, TurbineId{3}})
    EXPECT_EQ(unit(id).report.newest.setpoints.export_share_w, 99'500);
}

TEST_F(ALedgerThatLacksAnExportOrder, StillWritesTheLowerShareOfItsNewestOrder) {
  receive(/*log=*/7, /*number=*/3, /*ordinal=*/4, /*replaced=*/3, 700'000);
  save_share(0);
  EXPECT_EQ(on_disk().setpoints.export_share_w, 348'250);
  EXPECT_EQ(status(0)["state"], "unknown");
}

TEST_F(ALedgerThatLacksAnExportOrder, TakesALowerLimitButNoHigherOneWhileEveryDiskIsFull) {
  testing::internal::CaptureStderr();
  std::optional<FullDisk> full_disk{std::in_place};
  const auto higher = order({{"limit_w", 950'000}, {"ramp_w_s", 1'000}});
  pass(1200ms);
  order({{"limit_w", 300'000}});
  pass(2s);
  full_disk.reset();
  testing::internal::GetCapturedStderr();
  EXPECT_EQ(higher->status, 503);
  ASSERT_THAT(requests(0), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(requests(0).back().change.export_share_w, 149'250);
}

class AGatewayThatMissedARamp : public ExportRoutesTest {
 protected:
  AGatewayThatMissedARamp() {
    cut(0, 1);
    order({{"limit_w", 500'000}, {"ramp_w_s", 5'000}});
    for (const TurbineId id : every_turbine(2)) save_share(id);
    pass(2s);
  }
};

TEST_F(AGatewayThatMissedARamp, RaisesTheLimitOnlyWithARampOfItsOwn) {
  for (const Json& limit_w : {Json(900'000), Json{}}) {
    EXPECT_EQ(order_at_other({{"limit_w", limit_w}})->status, 409);
  }
  order_at_other({{"limit_w", 900'000}, {"ramp_w_s", 7'000}});
  EXPECT_TRUE(until([&] { return status(1)["limit_w"] == 900'000; }));
}

TEST_F(AGatewayThatMissedARamp, LowersTheLimitAndKeepsThatRampOnceItLearnsOfIt) {
  order_at_other({{"limit_w", 400'000}});
  ASSERT_TRUE(until([&] { return status(1)["limit_w"] == 400'000; }));
  EXPECT_EQ(order_at_other({{"limit_w", 450'000}})->status, 409);
  heal();
  pass(4s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(status(gateway)["limit_w"], 400'000);
    EXPECT_EQ(status(gateway)["ramp_w_s"], 5'000);
  }
}

// Each of the four turbines gives all that its cap allows, until it is stopped.
class AFarmAtItsExportLimit : public ExportLimitWithUnitsAway {
 protected:
  static constexpr std::uint8_t every_input = 0b11111;

  AFarmAtItsExportLimit() { generate(5s); }

  std::int32_t power_w(TurbineId id) {
    const TurbineView turbine = machines[0].array.view(id);
    return turbine.sample.feedback.latch.is_set() ? 0 : export_cap_of(turbine).value_or(500'000);
  }

  // Returns the farm's output at the end.
  double generate(Duration span) {
    for (; span > 0s; span -= 50ms) {
      serve(50ms);
      for (const TurbineId id : every_turbine(units)) follow_allowance(id);
    }
    return power_w(0) + power_w(1) + power_w(2) + power_w(3);
  }

  void follow_allowance(TurbineId id) {
    std::optional<Allowance> allowance = unit(id).report.allowance;
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](auto& it) {
        if (it.granted && rank_of(*it.granted) >= rank_of(allowance.value_or(Allowance{})))
          allowance = it.granted;
        it.granted.reset();
      });
    }
    change(id, [&](auto& it) {
      it.report.allowance = allowance;
      it.report.sample.sensors.power_w = power_w(id);
    });
  }

  void stop_for_bad(std::uint8_t inputs, TurbineId id) {
    change(id, [&](auto& it) {
      it.report.sample.sensors.suspect = inputs;
      it.report.sample.feedback.latch.since = machines[0].array.cycle();
    });
  }

  void begin_ramp_that_gateway_1_misses(std::int64_t limit_w) {
    cut(0, 1);
    order({{"limit_w", limit_w}, {"ramp_w_s", 5'000}});
    generate(4s);
  }
};

TEST_F(AFarmAtItsExportLimit, UsesTheRoomOfADeadDeviceOnceItHasHadTimeToStop) {
  stop_for_bad(every_input, 0);
  EXPECT_NEAR(generate(8s), 300'000, 8'000);
  EXPECT_NEAR(generate(12s), 397'000, 5'000);
}

TEST_F(AFarmAtItsExportLimit, CountsAStoppedTurbineWithABadPowerSensorByItsTorqueAndSpeed) {
  stop_for_bad(1U << standard_input::power, 0);
  EXPECT_NEAR(generate(5s), 397'000, 5'000);
  change(0, [](auto& it) {
    it.report.sample.sensors.torque_nm = 1'000;
    it.report.sample.sensors.rotor_speed_urad_s = 1'000'000;
  });
  EXPECT_NEAR(generate(20s), 344'000, 5'000);
}

TEST_F(AFarmAtItsExportLimit, FollowsTheRampOfALiftWithOneDeadDevice) {
  stop_for_bad(every_input, 0);
  generate(15s);
  order({{"limit_w", nullptr}, {"ramp_w_s", 2'000}});
  EXPECT_NEAR(generate(15s), 427'000, 8'000);
}

TEST_F(AFarmAtItsExportLimit, FollowsTheRampOfALiftWithMostDevicesDead) {
  for (const TurbineId id : every_turbine(3)) stop_for_bad(every_input, id);
  generate(15s);
  order({{"limit_w", nullptr}, {"ramp_w_s", 2'000}});
  EXPECT_NEAR(generate(15s), 427'000, 8'000);
}

TEST_F(AFarmAtItsExportLimit, GoesOnWithARisingRampAtAGatewayThatMissedIt) {
  begin_ramp_that_gateway_1_misses(1'800'000);
  order_at_other({{"limit_w", 1'600'000}, {"ramp_w_s", 5'000}});
  EXPECT_NEAR(generate(10s), 460'000, 15'000);
}

TEST_F(AFarmAtItsExportLimit, GoesOnWithAFallingRampAtAGatewayThatMissedIt) {
  begin_ramp_that_gateway_1_misses(100'000);
  order_at_other({{"limit_w", 50'000}, {"ramp_w_s", 5'000}});
  EXPECT_NEAR(generate(10s), 335'000, 15'000);
}

TEST_F(AFarmAtItsExportLimit, DoesNotRiseUntilItsGatewayKnowsTheRate) {
  begin_ramp_that_gateway_1_misses(1'800'000);
  order_at_other({{"limit_w", 1'600'000}});
  const double paused_w = generate(20s);
  EXPECT_NEAR(paused_w, 415'000, 15'000);
  heal();
  EXPECT_NEAR(generate(10s) - paused_w, 40'000, 12'000);
}

TEST_F(AFarmAtItsExportLimit, StoresTheRateThatAnOrderKeepsAfterOneWasAbandoned) {
  ask(0, {.method = "POST",
          .target = "/api/v1/export-limit",
          .headers = {{"Authorization", "Bearer secret"}},
          .body = R"({"limit_w": 900000})",
          .has_sender_left = [] { return true; }});
  generate(1s);
  ASSERT_EQ(status(0)["limit_w"], 400'000);
  order({{"limit_w", 800'000}});
  generate(1s);
  const LimitOrder& stored = machines[1].array.gateway.export_controller().history().last();
  EXPECT_EQ(stored.limit_w, 800'000);
  EXPECT_EQ(stored.ramp_w_s, 1'000'000);
}

TEST_F(AFarmAtItsExportLimit, StoresNoRateWhileItLacksAnOrder) {
  cut(0, 1);
  ask(1, {"POST",
          "/api/v1/export-limit",
          {{"Authorization", "Bearer secret"}},
          R"({"limit_w": 900000, "ramp_w_s": 5000})"});
  generate(3s);
  order({{"limit_w", 300'000}});
  generate(3s);
  Json stored;
  const VersionVector logs = call(0, "GET", "ledgers/accounts").body;
  for (const auto& [log, through] : logs.by_log) {
    const LogSegment segment = call(0, "GET", "ledgers/accounts?life=" + std::to_string(log)).body;
    for (const LedgerRow& row : segment.rows) {
      const Json body = Json::parse(row.body);
      if (row.kind == "export_limit" && body["limit_w"] == 300'000) stored = body;
    }
  }
  EXPECT_EQ(stored["ramp_w_s"], 0);
}

TEST_F(AFarmAtItsExportLimit, StoresTheRateThatAnOrderKeepsFromOneThatOverlapsIt) {
  order({{"limit_w", 900'000}, {"ramp_w_s", 5'000}});
  order({{"limit_w", 800'000}});
  generate(1s);
  const LimitOrder& stored = machines[1].array.gateway.export_controller().history().last();
  EXPECT_EQ(stored.limit_w, 800'000);
  EXPECT_EQ(stored.ramp_w_s, 5'000);
}

// The lower limit was set on old disks, whose cycles had gone back.
TEST_F(ExportRoutesTest, VouchesForNoUnitThatHasLostALowerShareOfALowerOrdinal) {
  limit_to_half();
  pass(1s);
  WitnessEntry entry{.seal = {.top = {9}}, .values = on_disk()};
  entry.values.export_order = {entry.values.export_order.value - 1};
  entry.values.setpoints.export_share_w = 1'000;
  machines[0].array.gateway.witness().load({entry, entry});
  VersionedSetpoints right_disks = on_disk();
  right_disks.generation_id = GenerationId{77};
  cold_start_from(right_disks);
  pass(2s);
  EXPECT_FALSE(machines[0].array.gateway.confirm(0, GenerationId{77}, {},
                                                 machines[0].array.now + 2s, Keep::present));
  EXPECT_FALSE(may_vouch(0, 0));
  EXPECT_EQ(status(0)["state"], "unknown");
  limit_to_half();
  pass(1s);
  EXPECT_TRUE(may_vouch(0, 0));
}

// As after a restart, only the gateway's entry shows the order.
TEST_F(ExportRoutesTest, VouchesForNoUnitThatLacksAnOrderWhichTheGatewayHasWitnessed) {
  limit_to_half();
  pass(1s);
  WitnessEntry entry{.seal = {.top = {9}}, .values = on_disk()};
  entry.values.export_order = {entry.values.export_order.value + 1};
  machines[0].array.gateway.witness().load({entry, entry});
  cold_start_from(on_disk());
  pass(1s);
  EXPECT_EQ(status(0)["state"], "unknown");
  EXPECT_FALSE(may_vouch(0, 0));
}

TEST_F(ExportRoutesTest, WritesTheNewestOrderAgainAfterOlderDisksAndVouchesOnlyThen) {
  limit_to_half();
  const VersionedSetpoints old = on_disk();
  for (const int limit_w : {600'000, 800'000}) {
    pass(1s);
    forget_requests();
    order({{"limit_w", limit_w}});
    save_share(0);
    save_share(1);
  }
  pass(1s);
  cold_start_from(old);
  pass(1s);
  for (const int gateway : {0, 1}) EXPECT_FALSE(may_vouch(gateway, 0));
  save_share(0);
  save_share(1);
  pass(1s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(status(gateway)["limit_w"], 800'000);
    EXPECT_EQ(status(gateway)["in_force"], true);
    EXPECT_TRUE(may_vouch(gateway, 0));
  }
}

// No ordinal from a hold can be trusted, so only the order in between shows which is the later.
TEST_F(ExportRoutesTest, EndsTheHoldOfAUnitThatMissedTwoOrdersSinceOneFromAnEarlierHold) {
  cold_start_from(on_disk());
  pass(1s);
  limit_to_half();
  const VersionedSetpoints old = on_disk();
  for (const int limit_w : {600'000, 800'000}) {
    pass(1s);
    forget_requests();
    order({{"limit_w", limit_w}});
    save_share(0);
    save_share(1);
  }
  pass(1s);
  VersionedSetpoints again = old;
  again.generation_id = GenerationId{2};
  cold_start_from(again);
  pass(1s);
  save_share(0);
  save_share(1);
  pass(1s);
  for (const int gateway : {0, 1}) {
    EXPECT_TRUE(may_vouch(gateway, 0));
    EXPECT_EQ(status(gateway)["limit_w"], 800'000);
  }
}

// Gateway 0 lacks the newest order, and saw it only at the units, which have lost it.
TEST_F(ExportRoutesTest, RaisesNoShareThatOlderDisksHaveBroughtBack) {
  const VersionedSetpoints old = limit_to_half_and_raise();
  pass(1s);
  kill(1);
  for_replicas(0, [](auto& it) {
    it.report.newest.version.revision = it.report.newest.version.revision + 1;
    it.report.newest.export_order = {it.report.newest.export_order.value + 1'000'000};
    it.report.newest.setpoints.export_share_w = 100'000;
  });
  pass(1s);
  cold_start_from(old);
  pass(4s);
  EXPECT_EQ(status(0)["state"], "unknown");
  EXPECT_FALSE(may_vouch(0, 0));
  ASSERT_THAT(requests(0), testing::Not(testing::IsEmpty()));
  for (const Request& request : requests(0)) EXPECT_EQ(request.change.export_share_w, 100'000);
}

// Only one unit is left that knows of the newest order. Gateway 0 has a higher one from before it.
TEST_F(ExportRoutesTest, RaisesNothingIfANewerWasLostWithTheOtherGatewaysDisk) {
  limit_to_half();
  const VersionedSetpoints old = on_disk();
  pass(2s);
  order({{"limit_w", 800'000}});
  pass(8s);
  for (const int gateway : {0, 1}) kill(gateway);
  remove_all(folder(1));
  cold_start_from(old);
  for (Machine& machine : machines) {
    machine.array.for_unit(
        1, [](auto& it) { it.report.newest.export_order = ordinal_for(Cycle{3'000}, 0.5, 1); });
    machine.array.run(3s);  // a scripted gateway's link outlives it, with its last request
  }
  forget_requests();
  for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
  pass(6s);
  for (const int gateway : {0, 1}) {
    for (const Request& request : machines[gateway].array.replica(0, 0).requests) {
      EXPECT_EQ(request.change.export_share_w, 248'750);
    }
    EXPECT_EQ(status(gateway)["state"], "unknown");
    EXPECT_FALSE(may_vouch(gateway, 0));
  }
}

TEST_F(ExportRoutesTest, BringsAHigherOrderFromBeforeAColdStartIntoForce) {
  limit_to_half();
  pass(2s);
  const auto answer = order({{"limit_w", 800'000}});
  pass(8s);
  EXPECT_EQ(answer->status, 504);
  cold_start_from(on_disk());
  save_share(0);
  save_share(1);
  pass(1s);
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(status(gateway)["limit_w"], 800'000);
    EXPECT_EQ(status(gateway)["in_force"], true);
  }
}

TEST_F(ExportRoutesTest, PlaysNoRampAgainThatOlderDisksHaveForgotten) {
  const VersionedSetpoints old = on_disk();
  produce(500'000);
  pass(200ms);
  order({{"limit_w", 500'000}, {"ramp_w_s", 100'000}});
  save_share(0);
  save_share(1);
  pass(6s);
  kill(0);
  cold_start_from(old);
  machines[0].array.run(1s);
  start(0);
  pass(500ms);
  EXPECT_EQ(status(0)["target_w"], 500'000);
}

TEST_F(ExportRoutesTest, DoesNotPlayARampAgainWhenItsCyclesComeRound) {
  produce(500'000);
  pass(200ms);
  const auto answer = order({{"limit_w", 500'000}, {"ramp_w_s", 100'000}});
  save_share(0);
  save_share(1);
  pass(1s);
  EXPECT_EQ(status(0)["state"], "ramping");
  pass(5s);
  kill(0);
  for_replicas(0, [](auto& it) {
    it.offset_cycles = -600;
    it.report.newest.version.generation = {900};
  });
  machines[0].array.run(1s);
  start(0);
  pass(500ms);
  EXPECT_EQ(status(0)["target_w"], 500'000);
}

// Unit 0 has cold-started, and so has lost its allowance.
TEST_F(ExportRoutesTest, TakesUpARampAtARestartFromAnyUnitThatStillHasItsAllowance) {
  begin_slow_rise();
  kill(0);
  machines[0].array.for_unit(1, [&](auto& it) {
    it.reports = false;
    it.report.allowance = Allowance{.until = machines[0].array.cycle() + 200,
                                    .order = it.report.newest.export_order,
                                    .hold_cycles = 1'200,
                                    .ramp_left_kw = 300};
  });
  machines[0].array.run(1s);
  start(0, /*waits=*/false);
  ASSERT_TRUE(until([&] { return call(0, "GET", "audit").status == 200; }));
  machines[0].array.for_unit(1, [](auto& it) { it.reports = true; });
  pass(3s);
  EXPECT_NEAR(status(0)["target_w"].get<double>(), 604'000, 1'500);
}

// Units can be an hour apart, and then the cycle depends on which of them a gateway hears first.
TEST_F(ExportRoutesTest, DoesNotEndARampForGoodOnAPassingViewOfTheCycle) {
  begin_slow_rise();
  for (const int offset_cycles : {360'000, 0}) {
    for_replicas(0, [=](auto& it) { it.offset_cycles = offset_cycles; });
    pass(500ms);
  }
  EXPECT_EQ(status(0)["state"], "ramping");
}

TEST_F(ExportRoutesTest, ShowsNoLimitAndNoOutputOnceItHearsNoTurbine) {
  produce(240'000);
  limit_to_half();
  pass(2s);
  for_replicas(0, [](auto& it) { it.reports = false; });
  pass(2s);
  const Json shown = status(0);
  EXPECT_EQ(shown["state"], "unknown");
  EXPECT_EQ(shown["in_force"], false);
  for (const char* name : {"limit_w", "output_w", "mean_w"}) EXPECT_TRUE(shown[name].is_null());
  const auto metrics = ask(0, {"GET", "/metrics", {{"Authorization", "Bearer secret"}}});
  EXPECT_THAT(*metrics->response.body, testing::Not(HasSubstr("\ntidal_export_exceeded")));
}

TEST_F(ExportRoutesTest, ShowsNoLimitWhileItHearsOnlyReplicasThatAreCutFromTheirUnits) {
  limit_to_half();
  pass(2s);
  ASSERT_EQ(status(0)["in_force"], true);
  for_replicas(0, [](auto& it) { it.reports = it.decides = false; });
  for (const TurbineId id : every_turbine(2)) machines[0].array.replica(id, 0).reports = true;
  pass(2s);
  EXPECT_EQ(status(0)["state"], "unknown");
  EXPECT_EQ(status(0)["in_force"], false);
}

class ExportLimitOfAGrowingFarm : public ExportRoutesTest {
 protected:
  // Turbine 2 awaits its locks, in its first cold start unless it is told otherwise.
  void grow(bool has_restarted = false) {
    for (Machine& machine : machines) grow_at(machine, has_restarted);
  }

  static void grow_at(Machine& machine, bool has_restarted = false) {
    machine.array.take_stage({.new_turbines = 1});
    machine.array.for_unit(2, [&](ScriptedArray::Replica& it) {
      it.report.configuration.format = newest_format;
      it.report.newest = {.version = {Cycle{900}, {}},
                          .generation_id = GenerationId{9},
                          .has_restarted = has_restarted};
      it.report.newest.setpoints.run = true;
      it.report.seal.is_held = true;
    });
  }

  void report_share(TurbineId id, std::int32_t share_w, ExportOrder order) {
    for (Machine& machine : machines) {
      machine.array.for_unit(id, [&](ScriptedArray::Replica& it) {
        it.report.newest.version.revision = it.report.newest.version.revision + 1;
        it.report.newest.setpoints.run = true;
        it.report.newest.setpoints.export_share_w = share_w;
        it.report.newest.export_order = order;
      });
    }
  }

  void set_reporting(bool reports) {
    for (const int gateway : {0, 1}) for_replicas(gateway, [=](auto& it) { it.reports = reports; });
  }

  bool is_let_start() {
    return std::ranges::any_of(
        machines, [](Machine& each) { return !each.array.replica(2, 0).confirmations.empty(); });
  }

  void restart_around(const std::function<void()>& change) {
    for (const int gateway : {0, 1}) kill(gateway);
    change();
    for (Machine& machine : machines) machine.array.run(3s);
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
  }
};

using AGrowingFarm = ExportLimitOfAGrowingFarm;

// Gateway 0 cannot vouch for a turbine that its plan lacks.
TEST_F(AGrowingFarm, KeepsANewTurbineStoppedUntilEveryGatewaysPlanHasIt) {
  GroundState unit{.setpoint_state = {.generation_id = GenerationId{9}}};
  unit.setpoint_state.seal.is_held = true;
  const auto hear = [&](GatewayIndex gateway) {
    ScriptedArray& array = machines[gateway].array;
    Testimony testimony = array.gateway.witness().testimony(2, array.now).value();
    testimony.gateway = gateway;  // a scripted array's gateway is always the first of its plan
    testimony.gateways = 2;
    apply_testimony(unit.setpoint_state, testimony);
  };
  restart_around([&] { grow_at(machines[1]); });
  pass(3s);
  hear(1);
  EXPECT_TRUE(unit.is_held());
  restart_around([&] { grow_at(machines[0]); });
  pass(3s);
  hear(0);
  EXPECT_FALSE(unit.is_held());
}

TEST_F(AGrowingFarm, DeniesNoLockOfATurbineThatOnlyAnotherGatewaysPlanHas) {
  restart_around([&] { grow_at(machines[1]); });
  pass(1s);
  EXPECT_EQ(call(0, "GET", "locks").body["unknown"], Json::array({2}));
}

TEST_F(ExportLimitOfAGrowingFarm, GivesANewTurbineItsShareOnlyOnceEveryOtherHasItsLowerOne) {
  limit_to_half();
  const ExportOrder order = requests(0).back().change.export_order.value_or(ExportOrder{});
  restart_around([&] {
    grow();
    report_share(0, 165'833, order);
  });
  for (const bool reports : {true, false}) {
    for (Machine& machine : machines)
      machine.array.for_unit(1, [=](auto& it) { it.reports = reports; });
    pass(4s);
    for (Machine& machine : machines)
      EXPECT_THAT(machine.array.replica(2, 0).requests, testing::IsEmpty());
    EXPECT_FALSE(is_let_start());
  }
  set_reporting(true);
  report_share(1, 165'833, order);
  save_share(2);
  EXPECT_EQ(requests(2).back().change.export_share_w, 165'833);
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

// The operator sets the same limit again, and that order counts the new turbine.
TEST_F(ExportLimitOfAGrowingFarm, GivesANewTurbineNoShareOfALaterOrderUntilTheOthersHaveMadeRoom) {
  limit_to_half();
  restart_around([&] {
    grow();
    for (Machine& machine : machines) {
      machine.array.for_unit(2, [](auto& it) { it.report.newest.setpoints.run = false; });
      machine.array.for_unit(1, [](auto& it) { it.reports = false; });
    }
  });
  pass(2s);
  const auto answer = order({{"limit_w", 500'000}});
  pass(100ms);
  forget_requests();
  pass(4s);
  save_share(0);
  pass(4s);
  EXPECT_EQ(answer->status, 504);
  EXPECT_THAT(requests(2), testing::IsEmpty());
  set_reporting(true);
  save_share(1);
  save_share(2);
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

// Its share proves that the others had made room.
TEST_F(ExportLimitOfAGrowingFarm, HoldsNoAddedTurbineThatHasItsShareForAnUnheardOne) {
  limit_to_half();
  const ExportOrder order = requests(0).back().change.export_order.value_or(ExportOrder{});
  restart_around([&] {
    grow(/*has_restarted=*/true);
    report_share(0, 165'833, order);
    report_share(2, 165'833, order);
    for (Machine& machine : machines) {
      machine.array.for_unit(1, [](auto& it) { it.reports = false; });
    }
  });
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

// A black start, in which the new turbine is the first to report.
TEST_F(ExportLimitOfAGrowingFarm, KeepsANewTurbineStoppedWhileOnlyUnheardUnitsKnowTheLimit) {
  restart_around([&] {
    for (const TurbineId id : every_turbine(2)) report_share(id, 248'750, ExportOrder{77});
    set_reporting(false);
    grow(/*has_restarted=*/true);
  });
  pass(3s);
  EXPECT_FALSE(is_let_start());
  set_reporting(true);
  pass(3s);
  EXPECT_FALSE(is_let_start());
  EXPECT_EQ(status(0)["state"], "unknown");
}

// It has been vouched for before, and no limit has ever been set.
TEST_F(ExportLimitOfAGrowingFarm, HoldsNoAddedTurbineThatHasRunWhileTheFirstOnesAreDown) {
  restart_around([&] {
    set_reporting(false);
    grow(/*has_restarted=*/true);
    for (Machine& machine : machines) {
      machine.array.for_unit(2, [](auto& it) { it.report.newest.version.revision = {1}; });
    }
  });
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

// Every order has counted a turbine of the first stage, so the others' share is its own.
TEST_F(ExportLimitOfAGrowingFarm, GivesAnOldTurbineTheOthersShareThoughNoGatewayHasTheOrder) {
  restart_around([&] {
    report_share(0, 248'750, ExportOrder{77});
    for (Machine& machine : machines) {
      machine.array.for_unit(1, [](auto& it) { it.report.seal.is_held = true; });
    }
  });
  ASSERT_TRUE(until([&] { return !requests(1).empty(); }));
  EXPECT_EQ(requests(1).back().change.export_share_w, 248'750);
  EXPECT_THAT(machines[0].array.replica(1, 0).confirmations, testing::IsEmpty());
  report_share(1, 248'750, ExportOrder{77});
  EXPECT_TRUE(until([&] { return !machines[0].array.replica(1, 0).confirmations.empty(); }));
}

TEST_F(ExportLimitOfAGrowingFarm, IsNamedAsTheReasonWhyANewTurbineWaits) {
  restart_around([&] {
    for (const TurbineId id : every_turbine(2)) report_share(id, 248'750, ExportOrder{77});
    grow();
  });
  pass(3s);
  EXPECT_THAT(requests(2), testing::IsEmpty());
  const Json turbine = call(0, "GET", "turbines/2").body;
  EXPECT_EQ(turbine.value("awaits_export_limit", false), true);
  EXPECT_THAT(turbine_page(turbine.dump(), {}), testing::HasSubstr("set the limit again"));
  report_share(2, 165'833, ExportOrder{78});
  for (const TurbineId id : every_turbine(2)) report_share(id, 165'833, ExportOrder{78});
  EXPECT_TRUE(until([&] { return is_let_start(); }));
  EXPECT_FALSE(call(0, "GET", "turbines/2").body.contains("awaits_export_limit"));
}

TEST_F(ExportLimitOfAGrowingFarm, GivesANewTurbineNoOthersShareWhileItsUnitDoesNotDecide) {
  restart_around([&] {
    for (const TurbineId id : every_turbine(2)) report_share(id, 248'750, ExportOrder{77});
    grow();
  });
  pass(3s);
  for (Machine& machine : machines) machine.array.for_unit(2, [](auto& it) { it.decides = false; });
  pass(300ms);
  EXPECT_THAT(requests(2), testing::IsEmpty());
}

TEST_F(ExportLimitOfAGrowingFarm, KeepsANewTurbineStoppedThoughTheLostOrderWasAnOlderBuilds) {
  restart_around([&] {
    for (const TurbineId id : every_turbine(2)) report_share(id, 248'750, ExportOrder{});
    grow();
  });
  pass(3s);
  EXPECT_FALSE(is_let_start());
  report_share(2, 165'833, ExportOrder{78});
  for (const TurbineId id : every_turbine(2)) report_share(id, 165'833, ExportOrder{78});
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

// An old ledger has given it a share, which may be higher or lower than the others'.
TEST_F(ExportLimitOfAGrowingFarm, KeepsANewTurbineStoppedThatOnlyAReplacedOrderHasCounted) {
  restart_around([&] {
    for (const TurbineId id : every_turbine(2)) report_share(id, 248'750, ExportOrder{77});
    grow();
    report_share(2, 300'000, ExportOrder{76});
  });
  pass(3s);
  EXPECT_THAT(requests(2), testing::IsEmpty());
  report_share(2, 200'000, ExportOrder{76});
  pass(3s);
  EXPECT_FALSE(is_let_start());
  for (const TurbineId id : every_turbine(3)) report_share(id, 165'833, ExportOrder{78});
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

TEST_F(ExportLimitOfAGrowingFarm, HoldsNoTurbineBackWhereThereIsNone) {
  restart_around([&] {
    for (Machine& machine : machines) {
      machine.array.for_unit(0, [](auto& it) { it.reports = false; });
    }
    grow(/*has_restarted=*/true);
  });
  EXPECT_TRUE(until([&] { return is_let_start(); }));
}

TEST(ExportOrdinal, PutsTheLowerOfTwoSimultaneousLimitsFirstAndIsUnique) {
  EXPECT_GT(ordinal_for(Cycle{7}, 0.2, 0), ordinal_for(Cycle{7}, 0.3, 3));
  EXPECT_GT(ordinal_for(Cycle{8}, 1, 0), ordinal_for(Cycle{7}, 0, 3));
  EXPECT_NE(ordinal_for(Cycle{7}, 0.2, 0), ordinal_for(Cycle{7}, 0.2, 1));
}

TEST(OrderHistory, GivesOneAnswerInWhateverSequenceTheOrdersCome) {
  const auto order = [](std::uint64_t ordinal, std::int64_t limit_w, std::uint64_t replaced) {
    return LimitOrder{
        .ordinal = {ordinal}, .limit_w = limit_w, .replaces = {ExportOrder{replaced}}};
  };
  std::array orders{order(1, 10, 0), order(2, 20, 1), order(3, 40, 2), order(4, 30, 1),
                    order(5, 50, 4)};
  do {
    OrderHistory history;
    for (const LimitOrder& each : orders) history.add(each);
    EXPECT_EQ(history.lowest().limit_w, 40);
    EXPECT_THAT(history.conflicting_limits_w(), testing::ElementsAre(50));
    EXPECT_EQ(history.to_replace({}), (std::vector{ExportOrder{3}, ExportOrder{5}}));
  } while (std::ranges::next_permutation(orders, {}, &LimitOrder::ordinal).found);
}

TEST(OrderHistory, BringsBackNoLimitThatAnEarlierReleaseHadReplaced) {
  OrderHistory history;
  history.add({.ordinal = {1}, .limit_w = 0});
  history.add({.ordinal = {2}, .limit_w = 50});
  EXPECT_EQ(history.lowest().limit_w, 50);
}

TEST(ExportOrdersOfABackup, KeepAConflictAndReplaceTheOlderOrderAtTheGateways) {
  using Json = nlohmann::json;
  LogSegment segment{.log = 7};
  for (const auto& [ordinal, replaced] : {std::pair{1, 0}, {2, 1}, {3, 2}, {4, 2}}) {
    const Json body{
        {"ordinal", ordinal}, {"limit_w", ordinal}, {"replaces", Json::array({replaced})},
        {"ramp_w_s", 0},      {"from_w", 0},        {"in_service", 2},
        {"numbered", 2}};
    segment.rows.push_back({.tick = ordinal, .kind = "export_limit", .body = body.dump()});
  }
  KnownExportOrders orders;
  orders.add(segment);
  orders.drop_replaced(segment);
  orders.replace_followed(segment, {{"order", "1-7"}});
  ASSERT_EQ(segment.rows.size(), 2);
  EXPECT_EQ(Json::parse(segment.rows[0].body)["replaces"], Json::array({2, 1}));
}

// An older gateway's orders have no ordinal, so a unit that has been raised would refuse them.
TEST_F(ExportRoutesTest, KeepsTheFormatFromBeingRaisedUntilEveryGatewayIsKnownToSpeakIt) {
  install_next_build();
  for_replicas(0, [](auto& it) {
    it.report.build.formats = next_build;
    it.report.configuration.format = newest_format;
  });
  const auto refusal = [&] {
    const auto answer = ask(0, {"POST",
                                "/api/v1/format",
                                {{"Authorization", "Bearer secret"}},
                                Json{{"format", rehearsal_format}}.dump()});
    until([&] { return answer->status != 0 || !machines[0].array.replica(0, 0).wanted.empty(); });
    return answer->status == 409 ? answer->body["detail"].get<std::string>() : "";
  };
  pass(1500ms);
  machines[1].names_its_format = false;  // as if it had been rolled back this instant
  EXPECT_THAT(refusal(), testing::HasSubstr("gateway 1 does not speak"));
  machines[1].names_its_format = true;
  machines[1].is_paused = true;
  EXPECT_THAT(refusal(), testing::HasSubstr("not every gateway is in touch"));
  machines[1].is_paused = false;
  EXPECT_EQ(refusal(), "");
}

TEST_F(ExportRoutesTest, KeepsTheOrderOnEachGatewaysDisk) {
  limit_to_half();
  kill(0);
  kill(1);
  machines[1].array.gateway.export_controller() = ExportController{0};
  start(1, /*waits=*/false);
  EXPECT_TRUE(until([&] { return status(1)["limit_w"] == 500'000; }));
  EXPECT_EQ(status(1)["ramp_w_s"], 1'000'000);
}

}  // namespace
}  // namespace tidal::gateway
