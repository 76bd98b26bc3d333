// One Idempotency-Key at two gateways, at the worst moments; and repeats at a turbine that is busy.
#include <fmt/format.h>

#include <thread>

#include "core/unit/keyed_stop.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class IdempotencyKeys : public Site {
 protected:
  using Pending = std::shared_ptr<Answered>;

  IdempotencyKeys() { pass(600ms); }  // for each to catch up with the other's keys

  Pending post(int gateway, const Json& body, const std::string& action = "setpoints") {
    return ask(gateway, {"POST",
                         "/api/v1/" + action,
                         {{"Authorization", "Bearer secret"}, {"Idempotency-Key", "once"}},
                         body.dump()});
  }

  Answered await(const Pending& pending) {
    EXPECT_TRUE(until([&] { return pending->status != 0; }));
    return *pending;
  }

  // The other's claims come from its disk, in real time.
  bool eventually_answers(int gateway, const Json& body, unsigned status) {
    for (int tries = 0; tries < 100; ++tries) {
      if (await(post(gateway, body)).status == status) return true;
      std::this_thread::sleep_for(10ms);
      pass(100ms);
    }
    return false;
  }

  // The trail is read from a real disk.
  bool eventually_audits(int gateway, const std::string& detail, Json& entry) {
    for (int tries = 0; tries < 500; ++tries) {
      const Json entries = call(gateway, "GET", "audit?action=setpoints").body["entries"];
      for (const Json& each : entries) {
        entry = each;
        if (each.value("detail", "").starts_with(detail)) return true;
      }
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }

  const std::vector<Request>& sent(int gateway, TurbineId turbine) {
    return machines[gateway].array.replica(turbine, 0).requests;
  }

  // A claim waits a virtual 150 ms for a real disk, so time must pass slowly meanwhile.
  bool comes_to_send(int gateway, TurbineId turbine) {
    for (int steps = 0; steps < 300 && sent(gateway, turbine).empty(); ++steps) {
      std::this_thread::sleep_for(steps * 1ms);
      pass(1ms);
    }
    return !sent(gateway, turbine).empty();
  }

  void answer(int gateway, TurbineId turbine, Outcome outcome, Cycle start = {}) {
    ASSERT_TRUE(comes_to_send(gateway, turbine));
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      machines[gateway].array.answer({turbine, index}, outcome, Revision{5}, start);
    }
  }

  // The arbiter saves the claim of a gateway that is alone.
  void admit(int gateway) {
    answer(gateway, 0, Outcome::on_disk);
    machines[gateway].array.for_unit(0, [](auto& each) { each.requests.clear(); });
  }

  void forget_stops(int gateway) {
    machines[gateway].array.for_unit(0, [](auto& each) { each.has_forgotten_stops = true; });
  }

  const Json first{{"turbines", {0}}, {"power_limit_w", 300'000}};
  const Json second{{"turbines", {1}}, {"power_limit_w", 200'000}};
};

TEST_F(IdempotencyKeys, ThatAreReplayedLeaveNoLowerRevisionInTheStatus) {
  const auto report_revision = [&](int gateway, Revision revision) {
    machines[gateway].array.for_unit(
        0, [=](auto& it) { it.report.newest.version.revision = revision; });
    pass(200ms);
  };
  const auto shown = [&] { return call(1, "GET", "status").body["turbines"][0]["revision"]; };
  const Pending saved = post(0, first);
  answer(0, 0, Outcome::on_disk, Cycle{1100});
  ASSERT_EQ(await(saved).status, 200);
  report_revision(1, Revision{4});
  ASSERT_EQ(shown(), 4);
  ASSERT_TRUE(eventually_answers(1, first, 200));
  EXPECT_TRUE(shown().is_null());
  report_revision(1, Revision{5});
  EXPECT_EQ(shown(), 5);
}

// TALLY-4.
TEST_F(IdempotencyKeys, ThatReplayAConflictLeaveNoLowerRevisionInTheStatus) {
  const auto report_revision = [&](int gateway, Revision revision) {
    machines[gateway].array.for_unit(
        0, [=](auto& it) { it.report.newest.version.revision = revision; });
    pass(200ms);
  };
  const auto shown = [&] { return call(1, "GET", "status").body["turbines"][0]["revision"]; };
  report_revision(0, Revision{5});
  report_revision(1, Revision{4});
  const Pending refused = post(0, first);
  answer(0, 0, Outcome::conflict);
  ASSERT_EQ(await(refused).body["results"][0]["current"]["revision"], 5);
  ASSERT_TRUE(eventually_answers(1, first, 409));
  EXPECT_TRUE(shown().is_null());
  report_revision(1, Revision{5});
  EXPECT_EQ(shown(), 5);
}

TEST_F(IdempotencyKeys, KeepTheSettledPartOfAnAnswerWithAnUnknownOutcome) {
  const Json both{{"turbines", {0, 1}}, {"power_limit_w", 300'000}};
  const Pending half = post(0, both);
  answer(0, 0, Outcome::on_disk, Cycle{1100});
  answer(0, 1, Outcome::forgotten);
  const Json results = await(half).body["results"];
  ASSERT_EQ(results[0]["outcome"], "saved");
  pass(3s);
  const Pending repeat = post(1, both);
  for (const TurbineId turbine : every_turbine(2)) answer(1, turbine, Outcome::forgotten);
  EXPECT_EQ(await(repeat).body["results"], results);
}

// Turbine 0 answers nothing, and gateway 0 has sent it all that it will.
class ABusyTurbine : public IdempotencyKeys {
 protected:
  ABusyTurbine() {
    for (std::size_t count = 0; count < limits::waiting_requests / 2; ++count) post_plain(first);
    pass(30ms);
  }

  Pending post_plain(const Json& body) {
    return ask(0, {"POST", "/api/v1/setpoints", {{"Authorization", "Bearer secret"}}, body.dump()});
  }

  Pending post_retry(std::size_t id) {
    Json body = first;
    body["id"] = fmt::format("{:016x}", id);
    body["expires_cycle"] = machines[0].array.cycle().value + 40;
    return post_plain(body);
  }

  static void expect_busy(const Answered& answered, unsigned status, const char* outcome) {
    ASSERT_EQ(answered.status, status);
    EXPECT_EQ(header_in(answered.response.headers, "Retry-After"), "1");
    EXPECT_EQ(answered.body["results"][0]["outcome"], outcome);
    EXPECT_EQ(answered.body["results"][0]["reason"], "busy");
  }
};

TEST_F(ABusyTurbine, HasANewRequestRefusedAtOnce) {
  expect_busy(*post_plain(first), 429, "refused");
}

TEST_F(ABusyTurbine, HoldsUpNoStopAndNoOtherTurbine) {
  post_plain({{"turbines", {0}}, {"run", false}});
  const Pending both = post_plain({{"turbines", {0, 1}}, {"power_limit_w", 100'000}});
  answer(0, 1, Outcome::on_disk, Cycle{1200});
  EXPECT_THAT(sent(0, 0),
              testing::Contains(testing::Field(&Request::change, Change{.run = false})));
  expect_busy(await(both), 409, "refused");
  EXPECT_EQ(both->body["results"][1]["outcome"], "saved");
}

TEST_F(ABusyTurbine, HasRoomForSomeRetriesAndDeniesNoneOfTheRest) {
  const Pending early = post_retry(1);
  for (std::size_t id = 2; id < limits::waiting_requests / 2; ++id) post_retry(id);
  expect_busy(await(post_retry(999)), 503, "unknown");
  EXPECT_EQ(early->status, 0);
  EXPECT_THAT(sent(0, 0), testing::Contains(testing::Field(&Request::id, RequestId{1})));
}

TEST_F(ABusyTurbine, LeavesAKeyGoodForALaterAttempt) {
  expect_busy(*post(0, first), 503, "unknown");
  pass(1s);
  machines[0].array.replica(0, 0).requests.clear();
  const Pending later = post(0, first);
  ASSERT_TRUE(comes_to_send(0, 0));
  EXPECT_GT(sent(0, 0).back().expiry, machines[0].array.cycle());
  answer(0, 0, Outcome::on_disk);
  EXPECT_EQ(await(later).status, 200);
}

// A call that waited in the socket of a gateway that hung.
class AHeldCall : public IdempotencyKeys {
 protected:
  Pending hold(const Json& body, bool is_keyed = false, const std::string& action = "setpoints") {
    HttpRequest request{
        "POST", "/api/v1/" + action, {{"Authorization", "Bearer secret"}}, body.dump()};
    if (is_keyed) request.headers.emplace_back("Idempotency-Key", "once");
    request.arrived = machines[0].array.now;
    machines[0].is_paused = hangs;
    pass(2s);
    machines[0].is_paused = false;
    return ask(0, request);
  }

  bool hangs = true;
};

TEST_F(AHeldCall, IsNotSentWhenTheGatewayWakes) {
  EXPECT_EQ(await(hold(first)).status, 409);
  EXPECT_EQ(await(hold(first, /*is_keyed=*/true)).status, 504);
  EXPECT_THAT(sent(0, 0), testing::IsEmpty());
}

TEST_F(AHeldCall, StillStopsTheTurbineButSetsNothingElse) {
  const Pending stop = hold({{"turbines", {0}}, {"run", false}, {"power_limit_w", 5}});
  answer(0, 0, Outcome::on_disk);
  EXPECT_EQ(await(stop).status, 409);
  EXPECT_EQ(stop->body["results"][0]["outcome"], "saved");
  EXPECT_THAT(sent(0, 0), testing::Each(testing::Field(&Request::change, Change{.run = false})));
}

TEST_F(AHeldCall, ThatKeepsNoExpiryIsRefusedBeforeItsRouteSeesIt) {
  for (const char* action : {"alarms/any/shelve", "webhook", "accounts", "logbook"}) {
    const Answered answered = await(hold({{"for_s", 60}}, /*is_keyed=*/false, action));
    EXPECT_EQ(answered.status, 503) << action;
    EXPECT_THAT(answered.body.value("detail", ""), testing::HasSubstr("waited too long"));
  }
}

// Calls that come in a row are dated by the one before them, which may be long ago.
TEST_F(AHeldCall, ThatOnlySeemsOldIsSent) {
  hangs = false;
  hold(first);
  EXPECT_TRUE(comes_to_send(0, 0));
}

using AUnitThatOnlyReports = IdempotencyKeys;

TEST_F(AUnitThatOnlyReports, IsListedAsUnheardFromItsFirstSilenceUntilItAnswers) {
  const auto unheard = [&] {
    return call(0, "GET", "cycles").body.value("unheard", Json::array());
  };
  EXPECT_EQ(unheard(), Json::array());
  ASSERT_EQ(await(post(0, first)).status, 504);
  machines[0].array.replica(0, 0).requests.clear();
  EXPECT_EQ(unheard(), Json::array({0}));
  answer(0, 0, Outcome::forgotten);
  EXPECT_EQ(sent(0, 0).at(0).expiry, only_ask);
  EXPECT_EQ(unheard(), Json::array());
}

using AResentCall = IdempotencyKeys;

TEST_F(AResentCall, GetsTheFirstOnesAnswerAndIsNotServed) {
  const auto send = [&](const std::string& name) {
    return ask(0, {"POST",
                   "/api/v1/setpoints?call=" + name,
                   {{"Authorization", "Bearer secret"}},
                   first.dump()});
  };
  const Pending original = send("one");
  const Pending early_copy = send("one");
  answer(0, 0, Outcome::on_disk);
  ASSERT_EQ(await(original).status, 200);
  EXPECT_EQ(await(early_copy).body, original->body);
  EXPECT_EQ(await(send("one")).body, original->body);
  EXPECT_NE(await(send("two")).body["id"], original->body["id"]);
}

TEST_F(IdempotencyKeys, TheRepeatOfARefusedOrderIsAuditedAsRefused) {
  const Pending order = post(0, first);
  answer(0, 0, Outcome::conflict);
  ASSERT_EQ(await(order).status, 409);
  ASSERT_EQ(await(post(0, first)).status, 409);
  Json newest;
  ASSERT_TRUE(eventually_audits(0, "a repeat", newest));
  EXPECT_EQ(newest["outcome"], "refused");
}

TEST_F(IdempotencyKeys, AreRefusedByAChangeThatWouldApplyAgain) {
  const std::map<std::string, Json> changes{
      {"lock", {{"turbines", {0}}, {"reason", "divers"}}},
      {"logbook", {{"text", "once"}}},
      {"accounts", {{"name", "sam"}, {"role", "viewer"}, {"password", "slack water at noon"}}}};
  for (const auto& [action, body] : changes) {
    const Answered answered = await(post(0, body, action));
    EXPECT_EQ(answered.status, 400) << action;
    EXPECT_THAT(answered.body.value("detail", ""), testing::HasSubstr("Idempotency-Key"));
  }
  EXPECT_THAT(sent(0, 0), testing::IsEmpty());
}

TEST_F(IdempotencyKeys, AnOrderToRunThatNamesNoStopIsToldWhatToSend) {
  const Pending run = post(0, {{"turbines", {0}}, {"run", true}});
  answer(0, 0, Outcome::stopped_since);
  EXPECT_THAT(await(run).body["detail"].get<std::string>(), testing::HasSubstr("known_stops"));
  const Answered restart = await(post(0, {{"turbines", {0}}}, "restart"));
  EXPECT_EQ(restart.status, 400);
  EXPECT_THAT(restart.body["detail"].get<std::string>(), testing::HasSubstr("known_stops"));
}

TEST_F(IdempotencyKeys, AnUnlockThatNamesItsStopsIsHeldToThem) {
  machines[0].array.configure(1, {.format = newest_format});
  machines[0].array.for_unit(1, [](auto& one) {
    one.report.newest.version = {Cycle{900}};
    one.report.newest.locks.held.push_back(lock_id_of("olga"));
    one.report.saved_stop = {StopId{9}};
  });
  pass(200ms);
  post(0,
       {{"turbines", {0, 1}},
        {"holder", "olga"},
        {"reason", "gone"},
        {"known_stops", {"9:0", "8:0"}}},
       "unlock");
  ASSERT_TRUE(comes_to_send(0, 1));
  EXPECT_EQ(sent(0, 1).at(0).known_stop, StopId{8});
}

TEST_F(IdempotencyKeys, AGatewayThatCannotCheckAKeySendsABareStopAndNoOther) {
  cut(0, 1);
  kill(0);
  start(0, /*waits=*/false);
  const Answered with_limit =
      await(post(0, {{"turbines", {0}}, {"run", false}, {"power_limit_w", 5}}));
  EXPECT_EQ(with_limit.body["results"][0]["reason"], "key_unchecked");
  EXPECT_THAT(sent(0, 0), testing::IsEmpty());
  const Pending bare = post(0, {{"turbines", {0}}, {"run", false}});
  answer(0, 0, Outcome::on_disk);
  EXPECT_EQ(await(bare).status, 200);
}

TEST_F(IdempotencyKeys, AnUncheckedStopIsMadeOnlyWhereItsUnitDoesNotRememberItAndSaysSo) {
  cut(0, 1);
  kill(0);
  start(0, /*waits=*/false);
  pass(300ms);
  const Pending stop = post(0, {{"turbines", {0, 1}}, {"run", false}});
  answer(0, 0, Outcome::on_disk);
  pass(40ms);  // turbine 1 does not answer the question
  const Cycle now = machines[0].array.cycle();
  for (const Request& each : sent(0, 0)) EXPECT_LT(each.expiry, now);
  ASSERT_THAT(sent(0, 1), testing::Not(testing::IsEmpty()));
  EXPECT_GT(sent(0, 1).back().expiry, now);
  answer(0, 1, Outcome::on_disk);
  const Answered answered = await(stop);
  EXPECT_EQ(answered.status, 200);
  EXPECT_FALSE(answered.body["results"][0].contains("detail"));
  EXPECT_THAT(answered.body["results"][1].value("detail", ""), testing::HasSubstr("the second"));
}

TEST_F(IdempotencyKeys, AGatewayThatIsApartAsksTheUnitAboutAStopThatAnotherMadeUnchecked) {
  const Json body{{"turbines", {0}}, {"run", false}};
  machines[1].array.configure(0, {.format = newest_format});
  cut(0, 1);
  kill(0);
  start(0, /*waits=*/false);
  pass(300ms);
  const Pending made = post(0, body);
  pass(40ms);
  answer(0, 0, Outcome::on_disk);
  ASSERT_EQ(await(made).status, 200);

  const Pending repeat = post(1, body);
  answer(1, 0, Outcome::on_disk);
  EXPECT_EQ(await(repeat).status, 200);
  for (const Request& each : sent(1, 0)) {
    EXPECT_EQ(each.expiry, only_ask);
    EXPECT_EQ(key_part_of(each.id), key_part_of(sent(0, 0).back().id));
  }
}

TEST_F(IdempotencyKeys, AStopSaysThatItMayBeTheSecondWhileAnotherGatewayIsAway) {
  forget_stops(0);
  machines[0].array.configure(0, {.format = newest_format});
  pass(200ms);
  machines[1].is_paused = true;
  const Pending stop = post(0, {{"turbines", {0}}, {"run", false}});
  answer(0, 0, Outcome::on_disk);
  EXPECT_THAT(await(stop).body["results"][0].value("detail", ""), testing::HasSubstr("the second"));
}

TEST_F(IdempotencyKeys, AStopSaysThatItMayBeTheSecondAfterAnUncheckedOneThatHadNoAnswer) {
  forget_stops(1);
  const Json body{{"turbines", {0}}, {"run", false}};
  cut(0, 1);
  kill(0);
  start(0, /*waits=*/false);
  pass(300ms);
  ASSERT_EQ(await(post(0, body)).status, 504);
  heal();
  pass(1500ms);
  ASSERT_TRUE(until([&] { return is_current(0) && is_current(1); }));
  const Pending stop = post(1, body);
  answer(1, 0, Outcome::on_disk);
  EXPECT_THAT(await(stop).body["results"][0].value("detail", ""), testing::HasSubstr("the second"));
}

// The gateways cannot know that they have not all gone back to older disks.
TEST_F(IdempotencyKeys, AStopMayRepeatWhereItsUnitSaysSoHoweverOldTheLedgerIs) {
  leap(key_lifetime);
  pass(600ms);
  forget_stops(0);
  const Pending stop = post(0, {{"turbines", {0, 1}}, {"run", false}});
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) answer(0, turbine, Outcome::on_disk);
  const Json results = await(stop).body["results"];
  EXPECT_EQ(results[0].value("may_repeat", false), true);
  EXPECT_THAT(results[0].value("detail", ""), testing::HasSubstr("the second"));
  EXPECT_FALSE(results[1].contains("may_repeat") || results[1].contains("detail"));
}

TEST_F(IdempotencyKeys, AStopIsHeldToItsKnownStopsOnlyIfItsKeyIsUnchecked) {
  const Json body{{"turbines", {0}}, {"run", false}, {"known_stops", {"7:0"}}};
  post(1, body);
  ASSERT_TRUE(comes_to_send(1, 0));
  EXPECT_FALSE(sent(1, 0).back().key.value().needs_known_stop);

  cut(0, 1);
  kill(0);
  std::filesystem::remove_all(folder(0));
  start(0, /*waits=*/false);
  pass(300ms);
  const Pending repeat = post(0, body);
  pass(40ms);
  answer(0, 0, Outcome::stopped_since);
  EXPECT_TRUE(sent(0, 0).back().key.value().needs_known_stop);
  EXPECT_EQ(sent(0, 0).back().known_stop, StopId{7});
  EXPECT_EQ(await(repeat).body["results"][0]["outcome"], "unknown");
  EXPECT_EQ(repeat->body["results"][0]["reason"], "key_unchecked");
}

// Disks that have all gone back look like a blackout that no gateway has outlived.
class AKeyAfterABlackout : public IdempotencyKeys {
 protected:
  AKeyAfterABlackout() {
    machines[0].array.for_unit(0, [cycle = machines[0].array.cycle()](auto& each) {
      each.report.newest = {.version = {cycle}, .generation_id = GenerationId{0xab}};
      each.report.newest.has_restarted = true;
    });
    pass(600ms);
  }

  void restart_gateways() {
    for (const int gateway : {0, 1}) kill(gateway);
    start(0, /*waits=*/false);
    start(1);
    pass(600ms);
  }

  Json outcome_of(const Json& body, Outcome outcome) {
    const Pending order = post(0, body);
    answer(0, 0, outcome);
    return await(order).body["results"][0]["outcome"];
  }

  const Json run{{"turbines", {0}}, {"run", true}, {"known_stops", {"7:0"}}};
};

TEST_F(AKeyAfterABlackout, IsNotCalledRefusedByAGatewayThatHasStartedSince) {
  restart_gateways();
  EXPECT_EQ(outcome_of(run, Outcome::stopped_since), "unknown");
}

// Its first attempt waited for no disk, so its key may look new to every gateway.
TEST_F(AKeyAfterABlackout, HoldsAStopToItsKnownStopsThoughItWasChecked) {
  restart_gateways();
  const Json stop{{"turbines", {0}}, {"run", false}, {"known_stops", {"7:0"}}};
  EXPECT_EQ(outcome_of(stop, Outcome::stopped_since), "unknown");
  const KeyCheck check = sent(0, 0).back().key.value_or(KeyCheck{});
  EXPECT_FALSE(check.alone);
  EXPECT_TRUE(check.needs_known_stop);
}

TEST_F(AKeyAfterABlackout, IsRefusedByAGatewayThatOutlivedIt) {
  EXPECT_EQ(outcome_of(run, Outcome::stopped_since), "refused");
}

TEST_F(AKeyAfterABlackout, IsRefusedOnceItIsOlderThanAnyKey) {
  restart_gateways();
  leap(key_lifetime);
  pass(600ms);
  EXPECT_EQ(outcome_of(run, Outcome::stopped_since), "refused");
}

TEST_F(AKeyAfterABlackout, IsRefusedIfItsOrderNamesTheNewGeneration) {
  restart_gateways();
  Json edit = first;
  edit.update({{"if_revision", 4}, {"if_generation", "000000ab"}});
  EXPECT_EQ(outcome_of(edit, Outcome::conflict), "refused");
}

TEST_F(IdempotencyKeys, ABareStopDoesNotWaitForAGatewayThatIsAway) {
  machines[1].is_paused = true;
  post(0, {{"turbines", {0}}, {"run", false}});
  pass(40ms);
  EXPECT_THAT(sent(0, 0), testing::Not(testing::IsEmpty()));
}

TEST_F(IdempotencyKeys, AStopThatExpiresIsIssuedAgainAndInTheEndRefused) {
  const Pending stop = post(0, {{"turbines", {0}}, {"run", false}});
  int issued = 0;
  for (; stop->status == 0 && issued < 10; ++issued) {
    answer(0, 0, Outcome::expired);
    pass(450ms);
  }
  EXPECT_GE(issued, 3);
  EXPECT_EQ(stop->status, 409);
}

TEST_F(IdempotencyKeys, ARepeatForAllGetsTheFirstAnswerThoughATurbineWasRetired) {
  const Json all{{"turbines", "all"}, {"power_limit_w", 5}, {"if_revision", {1, 2}}};
  const Pending order = post(0, all);
  answer(0, 0, Outcome::on_disk);
  answer(0, 1, Outcome::on_disk);
  ASSERT_EQ(await(order).status, 200);
  ScriptedArray& array = machines[0].array;
  GatewayNodeConfig smaller =
      gateway_node_config_of(0, array.schedule, SiteKey{1, 2, 3}, os::installed_laws());
  smaller.retired_turbines = {1};
  array.gateway.relink(smaller);
  EXPECT_EQ(await(post(0, all)).body, order->body);
}

TEST_F(IdempotencyKeys, ARepeatIsNotRefusedByAGatewayThatHasYetToLearnOfNewTurbines) {
  machines[0].array.take_stage({.new_turbines = 1});
  pass(600ms);
  const Json all{{"turbines", "all"}, {"power_limit_w", 5}};
  const Pending order = post(0, all);
  for (TurbineId turbine = 0; turbine < 3; ++turbine) answer(0, turbine, Outcome::on_disk);
  ASSERT_EQ(await(order).status, 200);
  pass(100ms);
  EXPECT_EQ(await(post(1, all)).status, 503);
}

TEST_F(IdempotencyKeys, AStopOfAllDoesNotSucceedWithoutATurbineThatWasAddedMeanwhile) {
  const Json all{{"turbines", "all"}, {"run", false}};
  const Pending order = post(0, all);
  ASSERT_TRUE(comes_to_send(0, 1));
  machines[0].array.take_stage({.new_turbines = 1});
  for (TurbineId turbine = 0; turbine < 2; ++turbine) answer(0, turbine, Outcome::on_disk);
  const Json results = await(order).body["results"];
  EXPECT_EQ(order->status, 409);
  ASSERT_EQ(results.size(), 3);
  EXPECT_EQ(results[0]["outcome"], "saved");
  EXPECT_EQ(results[2]["outcome"], "refused");
  EXPECT_EQ(await(post(0, all)).body, order->body);
}

TEST_F(IdempotencyKeys, AClaimThatHasExpiredIsNotTakenForALostOneAfterAPowerCut) {
  const Cycle used = machines[0].array.cycle();
  const Pending order = post(0, first);
  answer(0, 0, Outcome::on_disk);
  ASSERT_EQ(await(order).status, 200);
  const KeyUse use = KeyUse::of(sent(0, 0).at(0).key.value(), used);
  machines[0].array.for_unit(0, [&](auto& one) { one.report.isolated_use = use; });
  pass(200ms);
  for (int hour = 0; hour < 3; ++hour) {
    leap(1h);
    pass(2s);
  }
  machines[0].array.for_unit(0, [&](auto& one) {
    one.report.newest.version.generation = machines[0].array.cycle();
    one.requests.clear();
  });
  kill(0);
  start(0);
  pass(600ms);
  post(0, first);
  EXPECT_TRUE(comes_to_send(0, 0));
}

TEST_F(IdempotencyKeys, ARevisionGoesToTheUnitWithItsGenerationWhichTheAnswerGives) {
  machines[0].array.for_unit(0, [](auto& one) {
    one.report.newest = {.version = {Cycle{900}}, .generation_id = GenerationId{0xab}};
  });
  Json edit = first;
  edit.update({{"if_revision", 4}, {"if_generation", "000000cd"}});
  const Pending order = post(0, edit);
  answer(0, 0, Outcome::conflict);
  EXPECT_EQ(sent(0, 0).at(0).seen_in, GenerationId{0xcd});
  EXPECT_EQ(await(order).body["results"][0]["current"]["generation"], "000000ab");
}

TEST_F(IdempotencyKeys, AnIsolatedGatewayKnowsOfNoKeysInCyclesThatHaveComeAgain) {
  cut(0, 1);
  pass(1s);
  machines[0].array.for_unit(0, [](auto& one) {
    one.report.newest.version.generation = Cycle{2};
    one.report.newest.generation_id = GenerationId{77};
  });
  pass(500ms);
  post(0, {{"turbines", {0, 1}}, {"power_limit_w", 300'000}});
  ASSERT_TRUE(comes_to_send(0, 0));
  EXPECT_EQ(sent(0, 0).front().key.value().shared_until, Cycle{});
  admit(0);
  ASSERT_TRUE(comes_to_send(0, 0) && comes_to_send(0, 1));
  EXPECT_EQ(sent(0, 0).front().key.value().shared_until, Cycle{});
  EXPECT_GT(sent(0, 1).front().key.value().shared_until, Cycle{2});
}

// The first attempt has had no answer, and may have applied in a history that the unit then loses.
class AKeyWhoseCyclesComeAgain : public IdempotencyKeys {
 protected:
  // Returns the expiry with which the other gateway then sends a repeat.
  Cycle repeat_after_cold_start_in(Cycle generation, const Json& body) {
    post(0, body);
    EXPECT_TRUE(comes_to_send(0, 0));
    claimed = sent(0, 0).back().expiry;
    kill(0);
    machines[1].array.for_unit(0, [&](auto& one) {
      one.report.newest.version.generation = generation;
      one.report.newest.generation_id = GenerationId{77};
    });
    pass(150ms);
    post(1, body);
    EXPECT_TRUE(comes_to_send(1, 0));
    return sent(1, 0).front().expiry;
  }

  Cycle claimed;
};

TEST_F(AKeyWhoseCyclesComeAgain, CannotApplyInThem) {
  EXPECT_LT(repeat_after_cold_start_in(Cycle{2}, first), Cycle{2});
}

// MOOR-3. The cycles have gone on, and only the claim's gateway has missed the cold start.
TEST_F(IdempotencyKeys, ThatWereClaimedAfterAColdStartThatOneGatewayMissedApplyAtTheOther) {
  machines[1].array.for_unit(0, [&](auto& one) {
    one.report.newest.version.generation = machines[1].array.cycle();
    one.report.newest.generation_id = GenerationId{77};
  });
  pass(2s);
  post(0, first);
  ASSERT_TRUE(comes_to_send(0, 0));
  pass(150ms);
  post(1, first);
  ASSERT_TRUE(comes_to_send(1, 0));
  EXPECT_EQ(sent(1, 0).front().expiry, sent(0, 0).front().expiry);
}

TEST_F(AKeyWhoseCyclesComeAgain, StillStopsTheTurbineAsAStopThatIsUnchecked) {
  EXPECT_EQ(repeat_after_cold_start_in(Cycle{2}, {{"turbines", {0}}, {"run", false}}), only_ask);
  pass(100ms);
  EXPECT_NE(sent(1, 0).back().id, sent(0, 0).back().id);
  EXPECT_GT(sent(1, 0).back().expiry, claimed);
}

TEST_F(IdempotencyKeys, AForcedColdStartIsInItsTurbinesTrailWithTheValuesThatWereAccepted) {
  machines[0].array.for_unit(1, [](auto& one) {
    one.decides = false;
    one.report.blocked_by = ColdStartBlock::setpoints_lost;
    one.report.newest = {{Cycle{900}, Revision{3}}, {.power_limit_w = 400'000}};
  });
  pass(1s);
  ASSERT_EQ(call(0, "POST", "turbines/1/reform", {{"formation", 900}, {"revision", 3}}).status,
            202);
  Json entries;
  ASSERT_TRUE(until([&] { return !(entries = trail(0, "turbine=1")).empty(); }));
  EXPECT_EQ(entries[0]["after"]["power_limit_w"], 400'000);
  EXPECT_EQ(entries[0]["after"]["revision"], 3);
}

TEST_F(IdempotencyKeys, OfOneTokenThatTheSiteTokenMadeAreNotThoseOfAnother) {
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) {
    const Json made{{"name", "program"}, {"role", "operator"}};
    const std::string token = call(0, "POST", "tokens", made).body["token"];
    ask(0, {"POST",
            "/api/v1/setpoints",
            {{"Authorization", "Bearer " + token}, {"Idempotency-Key", "1"}},
            (turbine == 0 ? first : second).dump()});
    EXPECT_TRUE(comes_to_send(0, turbine));
  }
}

TEST_F(IdempotencyKeys, OfARemovedAccountAreNotThoseOfANewOneWithItsName) {
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) {
    add_account(0, "scada", "operator");
    ask(0, {"POST",
            "/api/v1/setpoints",
            {{"Authorization", "Bearer " + log_in(0, "scada")}, {"Idempotency-Key", "1"}},
            (turbine == 0 ? first : second).dump()});
    EXPECT_TRUE(comes_to_send(0, turbine));
    ASSERT_EQ(call(0, "DELETE", "accounts/scada").status, 200);
  }
}

TEST_F(IdempotencyKeys, AreSentByAGatewayThatIsAloneOnlyOnceTheArbiterHasSavedTheClaim) {
  cut(0, 1);
  pass(1s);
  const Pending admitted = post(0, second);
  ASSERT_TRUE(comes_to_send(0, 0));
  EXPECT_EQ(sent(0, 0).back().change, Change{});
  EXPECT_TRUE(sent(0, 0).back().key.value().alone);
  EXPECT_TRUE(sent(0, 1).empty());
  answer(0, 0, Outcome::on_disk, Cycle{1100});
  answer(0, 1, Outcome::on_disk, Cycle{1100});
  EXPECT_EQ(await(admitted).status, 200);

  const Pending turned_away = post(1, {{"turbines", {1}}, {"power_limit_w", 1}});
  answer(1, 0, Outcome::unchecked);
  answer(1, 1, Outcome::forgotten);
  EXPECT_EQ(sent(1, 1).back().expiry, only_ask);
  EXPECT_EQ(await(turned_away).body["results"][0]["reason"], "key_unchecked");
}

TEST_F(IdempotencyKeys, TwoBodiesAtOnceAreNotBothSent) {
  const Pending one = post(0, first);
  const Pending other = post(1, second);
  await(one);
  await(other);
  EXPECT_TRUE(sent(0, 0).empty() || sent(1, 1).empty());
}

TEST_F(IdempotencyKeys, TwoBodiesThatWereSentWhileCutOffAreNotDeniedAfterwards) {
  cut(0, 1);
  pass(1500ms);
  const Pending unanswered = post(0, first);
  const Pending saved = post(1, second);
  ASSERT_TRUE(comes_to_send(0, 0));
  admit(1);
  answer(1, 1, Outcome::on_disk, Cycle{1200});
  ASSERT_EQ(await(saved).status, 200);
  ASSERT_EQ(await(unanswered).status, 504);
  heal();
  ASSERT_TRUE(eventually_answers(0, second, 200));
  EXPECT_TRUE(eventually_answers(1, first, 504));
  EXPECT_THAT(sent(1, 0), testing::IsEmpty());
}

TEST_F(IdempotencyKeys, NoGatewayRefusesLocallyWhatAnotherMayGetSaved) {
  machines[0].array.for_unit(0, [](auto& replica) { replica.decides = false; });
  pass(1s);
  const Json both{{"turbines", {0, 1}}, {"power_limit_w", 5}};
  const Pending doubter = post(0, both);
  ASSERT_TRUE(comes_to_send(0, 1));
  const Pending repeat = post(1, both);
  answer(1, 0, Outcome::on_disk, Cycle{1300});
  EXPECT_EQ(await(repeat).body["results"][0]["outcome"], "saved");
  EXPECT_EQ(await(doubter).body["results"][0]["outcome"], "unknown");
}

TEST_F(IdempotencyKeys, AUnitsRefusalStandsWhereNoOtherGatewayClaimedTheKey) {
  const Pending only = post(0, first);
  answer(0, 0, Outcome::expired);
  EXPECT_EQ(await(only).status, 409);
}

TEST_F(IdempotencyKeys, ATurbineThatARestartSkippedIsSkippedByEveryRepeat) {
  const Json both{{"turbines", {0, 1}}, {"known_stops", {"0:1010", "0:1010"}}};
  const auto stop = [&](TurbineId turbine) {
    for (Machine& machine : machines) {
      machine.array.for_unit(turbine, [](auto& replica) {
        replica.report.sample.feedback.latch = {Cycle{1010}, StopCause::watchdog};
      });
    }
    pass(100ms);
  };
  stop(0);
  const Pending unanswered = post(0, both, "restart");
  ASSERT_TRUE(comes_to_send(0, 0));
  stop(1);
  const Pending repeat = post(1, both, "restart");
  answer(1, 0, Outcome::on_disk, Cycle{1200});
  EXPECT_EQ(await(repeat).status, 200);
  EXPECT_EQ(await(unanswered).body["results"][1]["outcome"], "refused");
  EXPECT_THAT(sent(1, 1), testing::IsEmpty());
}

TEST_F(IdempotencyKeys, ARepeatElsewhereNamesTheStopsThatTheFirstAttemptKnewAndNoLaterOne) {
  const Json both{{"turbines", {0, 1}}, {"run", true}, {"known_stops", {"7:0", "0:0"}}};
  const auto save_stop = [&](TurbineId turbine, StopId stop) {
    for (Machine& machine : machines) {
      machine.array.for_unit(turbine, [&](auto& replica) { replica.report.saved_stop = {stop}; });
    }
    pass(101ms);
  };
  save_stop(0, StopId{7});
  post(0, both);
  ASSERT_TRUE(comes_to_send(0, 1));
  save_stop(1, StopId{8});
  post(1, both);
  ASSERT_TRUE(comes_to_send(1, 1));
  EXPECT_EQ(sent(1, 0).at(0).known_stop, StopId{7});
  EXPECT_EQ(sent(1, 1).at(0).known_stop, StopId{});
}

TEST_F(IdempotencyKeys, ARepeatAtADisconnectedGatewayNamesNoCycleLaterThanTheChangeBegan) {
  cut(0, 1);
  pass(1500ms);
  const Cycle began = machines[1].array.cycle();
  const Pending repeat = post(1, {{"turbines", "all"}, {"power_limit_w", 5}});
  admit(1);
  answer(1, 0, Outcome::on_disk, began);
  answer(1, 1, Outcome::on_disk, began + 1);
  Json answer_body = await(repeat).body;
  EXPECT_EQ(answer_body["start_cycle"], began.value);
  EXPECT_EQ(answer_body["results"][1].value("late", false), true);
}

TEST_F(IdempotencyKeys, ARepeatAtAGatewayThatWasPausedNamesNoCycleLaterThanTheChangeBegan) {
  cut(0, 1);
  const Cycle began = machines[0].array.cycle() + 10;
  const Pending order = post(0, {{"turbines", {0, 1}}, {"power_limit_w", 300'000}});
  machines[0].is_paused = true;
  pass(380ms);
  machines[0].is_paused = false;
  pass(160ms);  // in which its claim reaches no other gateway
  for (const TurbineId turbine : every_turbine(2)) answer(0, turbine, Outcome::on_disk, began);
  EXPECT_EQ(await(order).body["start_cycle"], began.value);
}

TEST_F(IdempotencyKeys, ARepeatAfterAPartialAnswerNamesNoCycleLaterThanTheChangeBegan) {
  cut(0, 1);
  const Cycle began = machines[0].array.cycle() + 2;
  for (const Outcome at_first_turbine : {Outcome::on_disk, Outcome::forgotten}) {
    const Pending order = post(0, {{"turbines", {0, 1}}, {"power_limit_w", 300'000}});
    pass(160ms);  // in which its claim reaches no other gateway
    admit(0);
    answer(0, 0, at_first_turbine, began);
    answer(0, 1, Outcome::forgotten);
    const Json body = await(order).body;
    EXPECT_EQ(body["results"][0]["outcome"], "saved");
    EXPECT_EQ(body["start_cycle"], began.value);
    for (const TurbineId turbine : every_turbine(2))
      machines[0].array.for_unit(turbine, [](auto& each) { each.requests.clear(); });
  }
}

TEST_F(IdempotencyKeys, TheTrailDoesNotGuessAPreviousValueThatTheUnitNoLongerKnows) {
  const Pending order = post(0, first);
  answer(0, 0, Outcome::on_disk, Cycle{1200});
  ASSERT_FALSE(await(order).body["results"][0].contains("previous"));
  Json entry;
  ASSERT_TRUE(
      until([&] { return (entry = trail(0, "action=setpoints")[0])["outcome"] == "saved"; }));
  EXPECT_EQ(entry["before"], Json::array({nullptr}));
}

TEST_F(IdempotencyKeys, ARepeatIsAnsweredOnlyOnceADiskThatIsKnownToBeSlowHasItsOutcome) {
  const Pending order = post(0, first);
  answer(0, 0, Outcome::on_disk);
  ASSERT_EQ(await(order).status, 200);
  kill(1);
  pass(100ms);
  Pending repeat;
  machines[0].hung_workers = 1;
  Database{folder(0) / "audit.db", {}}.transaction([&] {
    repeat = post(0, first);
    pass(110ms);
  });
  machines[0].hung_workers = 0;
  ASSERT_EQ(await(repeat).status, 200);
  EXPECT_TRUE(machines[0].api->has_synced_own_entries());
}

TEST(AGatewayJustStarted, NamesTheStartCycleOnceTheArrayHasReported) {
  ScriptedArray array;
  array.gateway.submit({.turbines = {0, 1}, .change = curtailment(50, reference_model)}, array.now);
  array.run(ScriptedArray::warm_up);
  const Cycle start = array.replica(0, 0).requests.at(0).start;
  EXPECT_NE(start, Cycle{});
  EXPECT_EQ(array.replica(1, 0).requests.at(0).start, start);
}

}  // namespace
}  // namespace tidal::gateway
