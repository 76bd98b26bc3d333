// Maintenance locks through two gateways: who may take and remove them, and how they are shown.
// confirmations_test.cpp has what becomes of them when disks go back.
#include <gmock/gmock.h>

#include "apps/cli/status_pages.hpp"
#include "client/backup_history.hpp"
#include "gateway/locks/witness_keeper.hpp"
#include "gateway/locks_fixture.hpp"
#include "gateway/modbus/device.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(ALockId, NeverChangesForAName) {
  EXPECT_EQ(unknown_holder(lock_id_of("olga")),
            "unknown:" + fmt::format("{:x}", XXH3_64bits("olga", 4)));
  EXPECT_EQ(short_id_of(lock_id_of("olga")), LockId{0x573985bf});
  EXPECT_EQ(lock_id_of("unknown:00c0ffee"), LockId{0xc0ffee});
}

TEST_F(MaintenanceLocks, AreShownAndAuditedWithWhoAndWhyAtEveryGateway) {
  const Answered answer = lock(olga, "oil \"change\"");
  EXPECT_EQ(answer.status, 200);
  EXPECT_EQ(answer.body["results"][0]["confirmed"], true);
  EXPECT_EQ(answer.body["record"]["outcome"], "saved");

  const Json shown = call(1, "GET", "turbines/1").body;
  EXPECT_EQ(shown["run"], false);
  EXPECT_EQ(shown["locks"][0]["holder"], "olga");
  EXPECT_THAT(turbine_page(shown.dump()),
              testing::ContainsRegex("locked by olga since 2027-.* UTC: oil \"change\"\n"));
  const Json status = call(1, "GET", "status").body;
  EXPECT_FALSE(status["turbines"][0].contains("locks"));
  EXPECT_THAT(array_page(status.dump()), HasSubstr("locked by olga"));
  const Json entry = audited("lock");
  EXPECT_EQ(entry["outcome"], "saved");
  EXPECT_EQ(entry["after"], Json({{"holder", "olga"}, {"reason", "oil \"change\""}}));
}

TEST_F(MaintenanceLocks, SayWhenTheTurbineHasNotConfirmedAndWhenOnlyOneGatewayKnowsWhy) {
  turbine_obeys = false;
  kill(1);
  const Answered answer = lock(olga, "divers");
  EXPECT_EQ(answer.status, 200);
  EXPECT_EQ(answer.body["results"][0]["confirmed"], false);
  EXPECT_EQ(answer.body["record"]["outcome"], "one_copy");
  EXPECT_THAT(lock_text(locks(0)[0]), HasSubstr("NOT CONFIRMED"));
}

TEST_F(MaintenanceLocks, ThatWereRemovedAreNotListedForATurbineThatHearsNoCommand) {
  lock(olga, "divers");
  pass(200ms);
  turbine_obeys = false;
  cut(0, 1);
  EXPECT_EQ(post(olga, "unlock", one).body["results"][0]["confirmed"], false);
  for (const int gateway : {0, 1}) EXPECT_THAT(locks(gateway), IsEmpty());
}

TEST_F(MaintenanceLocks, ThatWereRemovedAreNotListedForSuchATurbineAfterAColdStartEither) {
  lock(olga, "divers");
  pass(200ms);
  turbine_obeys = false;
  post(olga, "unlock", one);
  const auto at_turbine = unit().sample.feedback.locks;
  cut_power();
  report(1, [&](Report& it) { it.sample.feedback.locks = at_turbine; });
  serve(1s);
  for (const int gateway : {0, 1}) EXPECT_THAT(locks(gateway), IsEmpty());
}

TEST_F(MaintenanceLocks, ThatOnlyTheTurbineHasAreListedWhateverTheCyclesOfTheUnitsOldDisks) {
  lock(olga, "first");
  post(olga, "unlock", one);
  pass(200ms);
  LockSet at_turbine{machines[0].array.cycle()};
  at_turbine.held.push_back(lock_id_of("olga"));
  for (const Cycle changed : {at_turbine.changed - 5, at_turbine.changed + 5}) {
    cold_start_from({.values = {.locks = {changed}}});
    report(1, [&](Report& it) { it.sample.feedback.locks = at_turbine; });
    pass(600ms);
    EXPECT_EQ(locks(0)[0]["holder"], "olga");
  }
}

TEST_F(MaintenanceLocks, RefuseEveryStartByNameAndLetTheOtherTurbinesProceed) {
  lock(olga, "divers");
  lock(erin, "oil");
  const std::string why = "turbine 1 refused: locked by erin (oil) and by olga (divers)";
  for (const Answered& answer :
       {post(erin, "setpoints", {{"turbines", {1}}, {"run", true}}), post(erin, "restart", one)}) {
    EXPECT_EQ(answer.status, 409);
    EXPECT_EQ(answer.body["detail"], why);
    EXPECT_EQ(answer.body["results"][0]["reason"], "locked");
  }

  const Answered all = post(erin, "setpoints", {{"turbines", "all"}, {"run", true}});
  EXPECT_EQ(all.status, 200);
  EXPECT_EQ(all.body["results"][0]["outcome"], "saved");
  EXPECT_EQ(all.body["results"][1]["outcome"], "refused");
  EXPECT_EQ(audited("setpoints")["outcome"], "partial");
  EXPECT_THAT(audited("setpoints")["detail"].get<std::string>(), HasSubstr(why));
}

TEST_F(MaintenanceLocks, ThatAreOnlyAwaitedExcuseNoTurbineFromAnOrderToRun) {
  kill(1);
  cut_power();
  pass(1s);
  const Answered all = post(erin, "setpoints", {{"turbines", "all"}, {"run", true}});
  EXPECT_EQ(all.body["results"][0]["outcome"], "saved");
  EXPECT_EQ(all.status, 409);
  EXPECT_FALSE(result_from(*all.response.body).value().succeeded());
}

TEST_F(MaintenanceLocks, RefuseAModbusWriteToRunOrRestart) {
  lock(olga, "divers");
  Machine& machine = machines[0];
  modbus::Device device{machine.array.gateway.view(), std::bind_front(&Api::handle, &*machine.api),
                        "scada"};
  for (std::uint8_t address = 142; address <= 143; ++address) {
    modbus::Frame reply;
    const LocalTime now = machine.array.now;
    device.handle({0, 1, 0, 0, 0, 6, 1, 6, 0, address, 0, 1}, "192.0.2.9", now, now,
                  [&](modbus::Frame frame) { reply = std::move(frame); });
    ASSERT_TRUE(decide_until([&] { return !reply.empty(); }));
    EXPECT_EQ(reply, (modbus::Frame{0, 1, 0, 0, 0, 3, 1, 0x86, 4}));
  }
  EXPECT_THAT(audited("setpoints")["detail"].get<std::string>(), HasSubstr("locked by olga"));
}

TEST_F(MaintenanceLocks, AreRemovedByTheirHolderOrByAnEngineerWithAReason) {
  lock(olga, "divers");
  lock(erin, "oil");
  const Answered not_his = post(otto, "unlock", one);
  EXPECT_EQ(not_his.status, 409);
  EXPECT_THAT(not_his.body["detail"].get<std::string>(), HasSubstr("otto holds no lock"));
  Json hers{{"turbines", {1}}, {"holder", "olga"}};
  EXPECT_EQ(post(erin, "unlock", hers).status, 400);
  hers["reason"] = "gone home";
  EXPECT_EQ(post(otto, "unlock", hers).status, 403);
  EXPECT_EQ(locks(0).size(), 2);

  const Json removed = post(erin, "unlock", hers).body["results"][0];
  EXPECT_EQ(removed["detail"], "still locked by erin (oil)");
  EXPECT_EQ(removed["confirmed"], true);
  EXPECT_EQ(audited("unlock")["before"]["holder"], "olga");
  EXPECT_EQ(audited("unlock")["after"]["reason"], "gone home");
  EXPECT_EQ(post(erin, "unlock", one, 1).status, 200);
  EXPECT_THAT(locks(0), IsEmpty());
  EXPECT_EQ(call(0, "GET", "turbines/1").body["run"], false);
}

TEST_F(MaintenanceLocks, ChangeNothingWithBadInputOrTooLowARole) {
  add_account(0, "vic", "viewer");
  EXPECT_EQ(lock(log_in(0, "vic"), "divers").status, 403);
  for (const std::string& reason :
       {std::string{}, std::string{"  "}, std::string{"\x1b[2J"}, std::string(201, 'x')}) {
    EXPECT_EQ(lock(olga, reason).status, 400);
  }
  EXPECT_EQ(post(olga, "lock", one).status, 400);
  EXPECT_EQ(post(olga, "lock", {{"turbines", {2}}, {"reason", "x"}}).status, 400);
  EXPECT_EQ(post(olga, "lock", {{"turbines", {1}}, {"reason", "x"}, {"holder", "otto"}}).status,
            403);
  EXPECT_EQ(call(0, "GET", "turbines/1").body["revision"], 1);
}

TEST_F(MaintenanceLocks, OfABackupAreRestoredThoughOnlyAnOlderBuildTookTheirText) {
  const std::string dash = "\xC2\x96";
  const Json old{
      {"turbine", 1}, {"holder", "a" + dash + "b"}, {"reason", "permit " + dash + " 17"}};
  ASSERT_EQ(post(erin, "lock", request_to_restore(old)).status, 200);
  EXPECT_TRUE(holds(old["holder"]));
  EXPECT_EQ(locks(0)[0]["reason"], "permit ? 17");
}

TEST_F(MaintenanceLocks, AreRemovedByTheListedNameThoughOnlyAnOlderBuildTookIt) {
  const std::string holder = "O\xC2\x92Neil";
  const std::string by_hash = unknown_holder(lock_id_of(holder));
  Json body{{"turbines", {1}}, {"holder", holder}, {"reason", "divers"}};
  EXPECT_EQ(post(erin, "lock", body).status, 400);
  EXPECT_EQ(post(erin, "unlock", body).status, 400);
  const Json old{{"holder", holder}, {"reason", "divers"}, {"turbines", {1}}, {"cycle", 950}};
  const LedgerRow row{1, 1, 1, INT64_C(1) << 45U, "lock", old.dump()};
  ASSERT_EQ(call(0, "POST", "ledgers/accounts", LogSegment{7, 0, 1, {row}}).status, 200);
  ASSERT_EQ(post(erin, "lock", request_to_restore({{"turbine", 1}, {"holder", holder}})).status,
            200);
  ASSERT_TRUE(holds(holder));
  ASSERT_EQ(locks(0)[0]["holder"], holder);
  EXPECT_THAT(lock_text(locks(0)[0]), HasSubstr("--holder " + by_hash));
  EXPECT_EQ(post(olga, "unlock", body).status, 403);
  EXPECT_EQ(post(erin, "unlock", body).status, 200);
  EXPECT_FALSE(holds(holder));
}

TEST_F(MaintenanceLocks, AreRefusedByAUnitWithNoRoom) {
  Json body{{"turbines", {1}}, {"reason", "divers"}};
  for (std::size_t count = 0; count <= limits::locks; ++count) {
    body["holder"] = fmt::format("diver {}", count);
    EXPECT_EQ(post(erin, "lock", body).body["results"][0].value("reason", ""),
              count < limits::locks ? "" : "too_many_locks");
  }
  EXPECT_EQ(locks(0).size(), limits::locks);
}

TEST_F(MaintenanceLocks, AreSentAtOnceAndAnsweredOnceTheyAreWitnessedOnDisk) {
  machines[1].is_paused = true;
  const auto answer = begin(olga, "lock", {{"turbines", {1}}, {"reason", "divers"}});
  pass(5ms);
  ASSERT_EQ(requests(0, 1).size(), 1);
  machines[1].is_paused = false;
  ASSERT_TRUE(decide_until([&] { return answer->status == 200; }));
  EXPECT_TRUE(WitnessFile{folder(0)}.load().at(1).entry.values.locks.holds(lock_id_of("olga")));
}

TEST_F(MaintenanceLocks, OfAllDoNotSucceedWithoutATurbineThatWasAddedMeanwhile) {
  const auto order = begin(olga, "lock", {{"turbines", "all"}, {"reason", "divers"}});
  ASSERT_TRUE(until([&] { return !requests(0, 0).empty() && !requests(0, 1).empty(); }));
  machines[0].array.take_stage({.new_turbines = 1});
  for (const TurbineId turbine : every_turbine(2)) decide(0, turbine);
  ASSERT_TRUE(until([&] { return order->status != 0; }));
  EXPECT_EQ(order->status, 409);
  ASSERT_EQ(order->body["results"].size(), 3);
  EXPECT_EQ(order->body["results"][1]["outcome"], "saved");
  EXPECT_EQ(order->body["results"][2]["outcome"], "refused");
}

TEST_F(MaintenanceLocks, WhoseEntriesAreLostShowTheirHoldersAndCanBeRemoved) {
  report(1, [](Report& it) {
    it.newest.version.revision = {2};
    it.newest.locks.held.push_back(LockId{1});
    it.newest.locks.held.push_back(lock_id_of("otto"));
  });
  pass(200ms);
  EXPECT_EQ(locks(0)[0]["holder"], "unknown:00000001");
  EXPECT_EQ(locks(0)[1], Json({{"turbine", 1}, {"holder", "otto"}, {"confirmed", false}}));
  post(otto, "unlock", one);
  post(erin, "unlock", {{"turbines", {1}}, {"holder", "unknown:00000001"}, {"reason", "checked"}});
  EXPECT_THAT(locks(0), IsEmpty());
}

TEST_F(MaintenanceLocks, AreNotForgottenForAnUnlockThatDidNotKnowOfThem) {
  lock(olga, "first");
  cut(0, 1);
  const auto slow_unlock = begin(olga, "unlock", one);
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
  begin(olga, "lock", {{"turbines", {1}}, {"reason", "second"}}, 1);
  pass(10ms);
  ASSERT_TRUE(decide_until([&] { return slow_unlock->status == 200; }));
  ASSERT_TRUE(decide_until([&] { return !locks(1).empty(); }, 1));
  heal();
  EXPECT_TRUE(until([&] { return locks(0)[0]["reason"] == "second"; }));
}

TEST_F(MaintenanceLocks, AreSaidToBeUnknownInTheStatusUntilAColdStartIsConfirmed) {
  const auto row = [&] { return call(0, "GET", "status").body["turbines"][1]; };
  EXPECT_FALSE(row().contains("locks_unknown"));
  kill(1);
  cut_power();
  pass(500ms);
  EXPECT_EQ(row()["locks_unknown"], true);
  EXPECT_EQ(call(0, "GET", "turbines/1").body["locks_unknown"], true);
  start(1, /*waits=*/false);
  serve(1s);
  EXPECT_FALSE(row().contains("locks_unknown"));
}

TEST_F(MaintenanceLocks, KeepTheirReasonThoughAGatewayThatWasApartHasRecordedThemToo) {
  cut(0, 1);
  lock(olga, "divers");
  pass(6s);
  heal();
  pass(3s);
  for (const int gateway : {0, 1}) EXPECT_EQ(locks(gateway)[0]["reason"], "divers");
}

TEST_F(MaintenanceLocks, AreNotRemovedByAnUnlockThatNamesNoStop) {
  lock(olga, "divers");
  pass(200ms);
  const auto answer =
      ask(0, {"POST", "/api/v1/unlock", {{"Authorization", "Bearer " + olga}}, one.dump()});
  ASSERT_TRUE(decide_until([&] { return answer->status != 0; }));
  EXPECT_EQ(answer->status, 400);
  EXPECT_THAT(answer->body.value("detail", ""), HasSubstr("known_stops"));
  EXPECT_TRUE(holds("olga"));
}

class AbandonedOrders : public MaintenanceLocks {
 protected:
  // That its sender has left shows only 100 ms after the gateway has read it.
  Json result_of(const std::string& path, const Json& body) {
    HttpRequest order{"POST", "/api/v1/" + path, {{"Authorization", "Bearer secret"}}, body.dump()};
    const auto has_left = std::make_shared<std::optional<bool>>();
    order.has_sender_left = [has_left] { return *has_left; };
    const auto answer = ask(0, order);
    serve(100ms);
    *has_left = true;
    EXPECT_TRUE(decide_until([&] { return answer->status != 0; }));
    return answer->status == 400 ? Json{{"outcome", "refused"}} : answer->body["results"][0];
  }

  Json known_stops() { return Json::array({call(0, "GET", "cycles").body["known_stops"][1]}); }
};

TEST_F(AbandonedOrders, TakeALockButRemoveNone) {
  EXPECT_EQ(result_of("lock", {{"turbines", {1}}, {"reason", "divers"}})["outcome"], "saved");
  pass(200ms);
  EXPECT_EQ(result_of("unlock", one)["outcome"], "refused");
  EXPECT_EQ(locks(0).size(), 1);
  EXPECT_EQ(result_of("unlock", {{"turbines", {1}}, {"known_stops", known_stops()}})["outcome"],
            "refused");
}

TEST_F(AbandonedOrders, StopATurbineButChangeNothingElse) {
  EXPECT_EQ(result_of("setpoints", {{"turbines", {1}}, {"run", false}})["outcome"], "saved");
  pass(200ms);
  Json start{{"turbines", {1}}, {"run", true}};
  EXPECT_EQ(result_of("setpoints", start)["outcome"], "refused");
  EXPECT_EQ(result_of("setpoints", {{"turbines", {1}}, {"power_limit_w", 9}})["outcome"],
            "refused");
  start["known_stops"] = known_stops();
  EXPECT_EQ(result_of("setpoints", start)["outcome"], "refused");
}

TEST_F(MaintenanceLocks, AreNotTakenFromACopyThatWasSentOnAndIsPastItsLastCycle) {
  const Json order{{"turbines", {1}}, {"reason", "divers"}};
  const std::int64_t now = call(0, "GET", "cycles").body["cycles"][1];
  const auto status_of = [&](const std::string& query, std::int64_t last) {
    return post(olga, fmt::format("lock?{}last_cycle={}", query, last), order).status;
  };
  EXPECT_EQ(status_of("unless_hung=1&", now - 1), 409);
  EXPECT_TRUE(locks(0).empty());
  EXPECT_EQ(status_of("unless_hung=1&", now + 500), 200);
  EXPECT_EQ(status_of("", now - 1), 200);
}

TEST_F(MaintenanceLocks, AreNotTakenFromSuchACopyByAGatewayThatHasNotHeardItsFirstTurbine) {
  const std::int64_t now = call(0, "GET", "cycles").body["cycles"][1];
  for (const int gateway : {0, 1}) kill(gateway);
  for (Machine& machine : machines) {
    machine.array.take_stage({.new_turbines = 1});
    machine.array.for_unit(2, [](ScriptedArray::Replica& it) { it.reports = false; });
  }
  for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
  pass(1s);
  const std::string path = fmt::format("lock?unless_hung=1&last_cycle={}", now - 1);
  EXPECT_EQ(post(site_token, path, {{"turbines", {2, 1}}, {"reason", "divers"}}).status, 409);
  EXPECT_FALSE(holds("site token"));
}

TEST_F(MaintenanceLocks, MeetNoColdStartThatWasForcedByAnOrderWhichWaitedInAGatewayThatHung) {
  block_cold_start(true);
  HttpRequest order{"POST",
                    "/api/v1/turbines/1/reform",
                    {{"Authorization", "Bearer secret"}},
                    Json{{"formation", 900}, {"revision", 1}}.dump()};
  order.arrived = machines[0].array.now;
  machines[0].is_paused = true;
  pass(5s);
  machines[0].is_paused = false;
  serve(300ms);
  const auto answer = ask(0, order);
  serve(1s);
  EXPECT_THAT(answer->body.value("detail", ""), HasSubstr("waited too long"));
  EXPECT_THAT(machines[0].array.replica(1, 0).overrides, IsEmpty());
}

TEST_F(MaintenanceLocks, MeetNoColdStartThatWasForcedByAGatewayThatHungWhileItAuditedTheOrder) {
  block_cold_start(true);
  for (const bool has_entry : {false, true}) {
    const auto answer = begin(erin, "turbines/1/reform", {{"formation", 900}, {"revision", 1}});
    if (has_entry) {
      machines[0].api->advance();
      machines[0].loop.wait_for_workers(0);
      machines[0].loop.turn();
    }
    machines[0].is_paused = true;
    pass(5s);
    machines[0].is_paused = false;
    serve(1s);
    EXPECT_THAT(answer->body.value("detail", ""),
                HasSubstr(has_entry ? "waited too long" : "changed nothing"));
    EXPECT_THAT(machines[0].array.replica(1, 0).overrides, IsEmpty());
  }
}

TEST_F(MaintenanceLocks, ThatOnlyAWitnessHasAreInTheStream) {
  lock(olga, "divers");
  cold_start_from({});
  pass(500ms);
  const auto stream = call(0, "GET", "stream").response.events;
  ASSERT_TRUE(until([&] { return stream->unsent != nullptr; }));
  const Json frame = Json::parse(stream->unsent->substr(stream->unsent->find('{')));
  EXPECT_EQ(frame["locked"], Json({1}));
}

TEST_F(MaintenanceLocks, AreNotSaidToBeNoneWhereTheGatewayCannotTell) {
  const auto silence = [&](TurbineId turbine) {
    machines[0].array.for_unit(turbine, [](ScriptedArray::Replica& it) { it.reports = false; });
    pass(1s);
    return call(0, "GET", "locks");
  };
  EXPECT_EQ(silence(1).body["unknown"], Json({1}));
  EXPECT_EQ(silence(0).status, 503);
}

TEST_F(MaintenanceLocks, AreNotSharedByNamesWithTheSameHash) {
  ASSERT_EQ(short_id_of(lock_id_of("finn.gray22")), short_id_of(lock_id_of("luke.watson98")));
  for (const char* name : {"finn.gray22", "luke.watson98"}) add_account(0, name, "operator");
  const std::string luke = log_in(0, "luke.watson98");
  lock(log_in(0, "finn.gray22"), "divers");
  lock(luke, "paperwork");
  EXPECT_EQ(post(luke, "unlock", one).status, 200);
  const Json by_name{{"turbines", {1}}, {"holder", "luke.watson98"}, {"reason", "gone"}};
  EXPECT_EQ(post(erin, "unlock", by_name).status, 409);
  EXPECT_EQ(locks(0)[0]["reason"], "divers");
}

TEST_F(MaintenanceLocks, AreNotSharedByNamesWithTheSameHashThatWereGivenWhileGatewaysWereApart) {
  cut(0, 1);
  pass(1500ms);
  add_account(0, "finn.gray22", "operator");
  add_account(1, "luke.watson98", "operator");
  lock(log_in(0, "finn.gray22"), "divers");
  EXPECT_EQ(post(log_in(1, "luke.watson98"), "unlock", one, 1).status, 409);
  EXPECT_EQ(locks(0).size(), 1);
}

TEST_F(MaintenanceLocks, AreNotSharedByNamesWithTheSameHashThatWereGivenAsGatewaysWereCutApart) {
  cut(0, 1);
  const auto first = begin_account(0, "finn.gray22");
  const auto second = begin_account(1, "luke.watson98");
  ASSERT_TRUE(until([&] { return first->status == 201 && second->status == 201; }));
  lock(log_in(0, "finn.gray22"), "divers");
  EXPECT_EQ(post(log_in(1, "luke.watson98"), "unlock", one, 1).status, 409);
  EXPECT_EQ(locks(0).size(), 1);
}

// Both gateways make an account of one name, and in each round the cut comes a millisecond later.
TEST_F(MaintenanceLocks, HaveHoldersThatDifferAndNeverChangeWheneverTheGatewaysAreCutApart) {
  for (int round = 0; round < 16; ++round) {
    const std::string name = fmt::format("sam{}", round);
    const auto first = begin_account(0, name);
    const auto second = begin_account(1, name);
    pass(round * 1ms);
    cut(0, 1);
    ASSERT_TRUE(until([&] { return first->status != 0 && second->status != 0; }));
    std::set<std::string> holders;
    for (const int gateway : {0, 1}) {
      holders.insert(call(gateway, "GET", "session", {}, log_in(gateway, name)).body["holder"]);
    }
    EXPECT_TRUE(holders.size() == 2 || !holders.contains(name)) << round;
    heal();
    wait_until_caught_up();
    EXPECT_TRUE(holders.contains(call(0, "GET", "session", {}, log_in(0, name)).body["holder"]));
  }
}

TEST_F(MaintenanceLocks, AreNotSharedByGivenNamesWithTheSameHashWhileGatewaysAreApart) {
  cut(0, 1);
  const auto order = [](const char* holder) {
    return Json{{"turbines", {1}}, {"holder", holder}, {"reason", "divers"}};
  };
  ASSERT_EQ(post(site_token, "lock", order("finn.gray22"), 0).status, 200);
  ASSERT_EQ(post(site_token, "lock", order("luke.watson98"), 1).status, 200);
  ASSERT_EQ(post(site_token, "unlock", order("luke.watson98"), 1).status, 200);
  EXPECT_TRUE(holds("finn.gray22"));
  EXPECT_FALSE(holds("luke.watson98"));
}

TEST_F(MaintenanceLocks, OfAnUnheardTurbineAreOnlyLastKnown) {
  lock(olga, "divers");
  machines[0].array.for_unit(1, [](ScriptedArray::Replica& it) { it.reports = false; });
  cut(0, 1);
  ASSERT_EQ(post(olga, "unlock", one, 1).status, 200);
  pass(1s);
  const Json shown = call(0, "GET", "turbines/1").body;
  ASSERT_FALSE(shown.contains("locks"));
  EXPECT_EQ(shown["locks_unknown"], true);
  EXPECT_EQ(shown["last_known_locks"][0]["reason"], "divers");
  EXPECT_THAT(turbine_page(shown.dump()), HasSubstr("when last heard, locked by olga"));
  EXPECT_THAT(locks(0), IsEmpty());
  EXPECT_EQ(call(0, "GET", "locks").body["last_known_locks"][0]["turbine"], 1);
}

TEST_F(MaintenanceLocks, AreNotSharedWithAnAccountOfTheSameHashThatABackupBrings) {
  add_account(0, "finn.gray22", "operator");
  const Json backup = lose_the_accounts();
  add_account(0, "luke.watson98", "operator");
  for (const Json& log : backup) ASSERT_EQ(call(0, "POST", "ledgers/accounts", log).status, 200);
  lock(log_in(0, "finn.gray22"), "divers");
  EXPECT_EQ(post(log_in(0, "luke.watson98"), "unlock", one).status, 409);
  EXPECT_EQ(locks(0).size(), 1);
}

TEST_F(MaintenanceLocks, StayTheirHoldersThoughABackupBringsAnEarlierAccountOfThatName) {
  const Json backup = lose_the_accounts();
  ASSERT_THAT(backup.dump(), HasSubstr("olga"));
  add_account(0, "olga", "operator");
  olga = log_in(0, "olga");
  ASSERT_EQ(lock(olga, "divers").body["holder"], "olga");
  for (const Json& log : backup) ASSERT_EQ(call(0, "POST", "ledgers/accounts", log).status, 200);
  EXPECT_EQ(post(olga, "unlock", one).status, 200);
}

TEST_F(MaintenanceLocks, AreNotSharedByProgramsWhoseTokensHaveTheSameName) {
  const Json scada{{"name", "scada"}, {"role", "operator"}};
  lock(call(0, "POST", "tokens", scada).body["token"], "divers");
  EXPECT_EQ(post(call(0, "POST", "tokens", scada).body["token"], "unlock", one).status, 409);
}

TEST_F(MaintenanceLocks, AreNotInheritedByANewAccountOrAProgramsToken) {
  lock(erin, "divers");
  lock(site_token, "oil");
  call(0, "DELETE", "accounts/erin");
  add_account(0, "erin", "operator");
  const Answered token = call(0, "POST", "tokens", {{"name", "scada"}, {"role", "operator"}});
  for (const std::string& caller : {log_in(0, "erin"), token.body.value("token", "")}) {
    EXPECT_EQ(post(caller, "unlock", one).status, 409);
    EXPECT_EQ(lock(caller, "own").body["holder"],
              call(0, "GET", "session", {}, caller).body["holder"]);
    EXPECT_EQ(post(caller, "unlock", one).status, 200);
  }
  EXPECT_EQ(locks(0).size(), 2);
}

TEST_F(MaintenanceLocks, LeaveNoLongRowInTheLedgerHoweverOftenTheyAreRepeated) {
  for (int count = 0; count < 20; ++count) lock(olga, "divers");
  post(olga, "unlock", one);
  wait_until_caught_up();
  int endings = 0;
  const Json logs = call(0, "GET", "ledgers/accounts").body["by_life"];
  for (const Json& log : logs) {
    const Json segment = call(0, "GET", "ledgers/accounts?life=" + log[0].dump()).body;
    for (const Json& row : segment["rows"]) {
      if (row["kind"] != "lock_ended") continue;
      ++endings;
      EXPECT_EQ(Json::parse(row["body"].get<std::string>())["entries"].size(), 1);
    }
  }
  EXPECT_GT(endings, 0);
}

}  // namespace
}  // namespace tidal::gateway
