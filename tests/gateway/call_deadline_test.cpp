// Every change is dropped once its deadline is over, wherever it has waited. Only a stop is not.
#include <boost/algorithm/string/replace.hpp>

#include "gateway/locks_fixture.hpp"
#include "gateway/modbus/device.hpp"

namespace tidal::gateway {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::IsEmpty;

struct ChangingCall {
  std::string method;
  std::string route;
  std::string body;
};

const std::vector<ChangingCall> changing_calls{
    {"POST", "setpoints", R"({"turbines":[1],"power_limit_w":500000})"},
    {"POST", "setpoints", R"({"turbines":[1],"run":true,"known_stops":["0:0"]})"},
    {"POST", "curtail", R"({"turbines":"all","percent":90})"},
    {"POST", "parameters", R"({"turbines":[1],"parameters":{"power_ramp_kw_s":100}})"},
    {"POST", "restart", R"({"turbines":[1]})"},
    {"POST", "unlock", R"({"turbines":[1],"known_stops":["0:0"]})"},
    {"POST", "export-limit", R"({"limit_w":null})"},
    {"POST", "laws/switch", R"({"turbines":[1],"law":"storm_control"})"},
    {"POST", "confirm-locks", R"({"turbines":[1],"reason":"checked","if_generation":"00000001"})"},
    {"POST", "turbines/{turbine}/reform", R"({"formation":900,"revision":1})"},
    {"POST", "hosts/{host}/drain"},
    {"POST", "hosts/{host}/undrain"},
    {"POST", "places/move", R"({"host":1})"},
    {"POST", "format", nlohmann::json{{"format", newest_format}}.dump()},
    {"POST", "webhook",
     R"({"url":"https://pager.example.org/tidal","secret":"a long random secret"})"},
    {"DELETE", "webhook"},
    {"POST", "accounts", R"({"name":"ada","role":"operator","password":"correct horse battery"})"},
    {"PATCH", "accounts/{name}", R"({"role":"engineer"})"},
    {"DELETE", "accounts/{name}"},
    {"POST", "tokens", R"({"name":"prometheus","role":"viewer"})"}};

class ACallsDeadline : public MaintenanceLocks {
 protected:
  HttpRequest request_for(const ChangingCall& change) {
    std::string path = "/api/v1/" + change.route;
    for (const char* number : {"{turbine}", "{host}"}) boost::replace_all(path, number, "1");
    boost::replace_all(path, "{name}", "olga");
    return {.method = change.method,
            .target = path,
            .headers = {{"Authorization", "Bearer secret"}},
            .body = change.body,
            .arrived = machines[0].array.now,
            .has_sender_left = [left = has_left] { return *left; }};
  }

  // No disk takes an audit entry meanwhile.
  void stall_the_trail(const std::function<void()>& meanwhile) {
    kill(1);
    pass(100ms);
    machines[0].hung_workers = 1;
    Database{folder(0) / "audit.db", {}}.transaction(meanwhile);
    machines[0].hung_workers = 0;
  }

  void expect_dropped(const std::shared_ptr<Answered>& answer) {
    pass(2s);
    ASSERT_GE(answer->status, 400);
    EXPECT_THAT(answer->body.dump(), AnyOf(HasSubstr("expired"), HasSubstr("waited too long")));
    expect_nothing_sent();
  }

  void expect_nothing_sent() {
    machines[0].array.for_unit(1, [](ScriptedArray::Replica& it) {
      EXPECT_THAT(it.requests, IsEmpty());
      EXPECT_THAT(it.overrides, IsEmpty());
      EXPECT_THAT(it.drain_orders, IsEmpty());
      EXPECT_THAT(it.wanted, IsEmpty());
    });
  }

  void hang(Duration length) {
    machines[0].is_paused = true;
    pass(length);
    machines[0].is_paused = false;
  }

  // All that is sent before the sender leaves is lost.
  std::shared_ptr<Answered> abandon_once_sent(const ChangingCall& change) {
    pass(1s);
    auto answer = ask(0, request_for(change));
    pass(100ms);
    *has_left = true;
    machines[0].array.for_unit(1, [](ScriptedArray::Replica& it) {
      EXPECT_FALSE(it.requests.empty() && it.wanted.empty());
      it.requests.clear();
      it.wanted.clear();
    });
    return answer;
  }

  void hold(bool is_held) {
    report(1, [=](Report& it) { it.seal.is_held = is_held; });
    pass(110ms);
  }

  const ChangingCall limit = changing_calls[0];
  const ChangingCall run{"POST", "setpoints", R"({"turbines":[1],"run":true})"};
  std::shared_ptr<std::optional<bool>> has_left = std::make_shared<std::optional<bool>>(false);
};

// A new route must be added to one of the two lists.
TEST_F(ACallsDeadline, IsTestedForEveryRouteThatCouldUndoALaterChange) {
  std::set<std::string> listed{"POST lock",
                               "POST session",
                               "DELETE session",
                               "POST session/password",
                               "DELETE tokens/{id}",
                               "POST trust",
                               "POST ledgers/{ledger}",
                               "POST ledgers/energy/periods",
                               "POST alarms/{alarm}/acknowledge",
                               "POST alarms/{alarm}/shelve",
                               "POST logbook",
                               "POST recordings",
                               "POST webhook/test",
                               "POST demo/faults"};
  for (const ChangingCall& each : changing_calls) listed.insert(each.method + ' ' + each.route);
  for (const Route& route : machines[0].api.value().routes()) {
    if (route.method == "GET") continue;
    const std::string path = boost::replace_first_copy(route.path, "/api/v1/", " ");
    EXPECT_THAT(listed, testing::Contains(std::string{route.method} + path));
  }
}

class AChange : public ACallsDeadline, public testing::WithParamInterface<std::size_t> {
 protected:
  AChange() {
    if (change.route == "unlock") lock(site_token, "divers");
    if (change.route.ends_with("reform")) block_cold_start(true);
    if (change.route == "restart") {
      report(1, [](Report& it) { it.sample.feedback.latch = {Cycle{950}, StopCause::unproven}; });
    }
    pass(1500ms);
  }

  const ChangingCall change = changing_calls[GetParam()];
};

TEST_P(AChange, IsDroppedIfItsSenderLeftWhileTheNetworkHeldIt) {
  has_left->reset();
  const auto answer = ask(0, request_for(change));
  pass(100ms);
  *has_left = true;
  expect_dropped(answer);
}

TEST_P(AChange, IsDroppedIfItsSenderLeavesWhileItIsAudited) {
  std::shared_ptr<Answered> answer;
  stall_the_trail([&] {
    answer = ask(0, request_for(change));
    pass(100ms);
    *has_left = true;
  });
  expect_dropped(answer);
}

TEST_P(AChange, IsDroppedAfterAHangThoughItsConnectionStaysOpen) {
  const auto answer = ask(0, request_for(change));
  machines[0].api.value().advance();
  machines[0].loop.wait_for_workers(0);  // so that its audit entry is on the disk
  machines[0].is_paused = true;
  pass(3s);
  machines[0].is_paused = false;
  expect_dropped(answer);
}

TEST_P(AChange, OutlastsASlowDiskWhileItsSenderWaits) {
  std::shared_ptr<Answered> answer;
  stall_the_trail([&] {
    answer = ask(0, request_for(change));
    pass(800ms);
    expect_nothing_sent();
  });
  serve(1s);
  EXPECT_THAT(answer->body.dump(),
              testing::Not(AnyOf(HasSubstr("expired"), HasSubstr("waited too long"))));
}

INSTANTIATE_TEST_SUITE_P(OfEachKind, AChange,
                         testing::Range<std::size_t>(0, changing_calls.size()));

TEST_F(ACallsDeadline, ThatItsClientChoseIsNotPutOffButTheAnswerBlamesTheDisk) {
  const Json order{{"turbines", {1}},
                   {"power_limit_w", 1},
                   {"id", "00000000000000a1"},
                   {"expires_cycle", machines[0].array.cycle().value + 45}};
  std::shared_ptr<Answered> answer;
  stall_the_trail([&] {
    answer = begin(olga, "setpoints", order);
    pass(500ms);
  });
  ASSERT_TRUE(until([&] { return answer->status != 0; }));
  EXPECT_EQ(requests(0, 1).back().expiry.value, order["expires_cycle"]);
  EXPECT_EQ(answer->body["slow_disk"], true);
}

using AStalledTrail = ACallsDeadline;

void expect_applied_but_unknown(const auto& answer) {
  EXPECT_EQ(answer.status, 504) << answer.body;
  const auto one = answer.body.value("/results/0"_json_pointer, nlohmann::json::object());
  EXPECT_EQ(one.value("outcome", ""), "unknown");
  EXPECT_EQ(one.value("reason", ""), "unwitnessed");
  EXPECT_THAT(answer.body.value("detail", ""), HasSubstr("audit entry"));
}

TEST_F(AStalledTrail, LetsNoStopOrLockBeCalledSavedWithoutItsEntry) {
  const Json stop{{"turbines", {1}}, {"run", false}};
  const Json lock{{"turbines", {1}}, {"reason", "divers"}};
  EXPECT_EQ(post(olga, "setpoints", stop).status, 200);
  stall_the_trail([&] {
    // The last is a browser's copy of the one before.
    for (const auto& answer : {begin(olga, "setpoints", stop), begin(olga, "lock?call=1", lock),
                               begin(olga, "lock?call=1", lock)}) {
      serve(3s);
      expect_applied_but_unknown(*answer);
    }
  });
  pass(6s);
  EXPECT_EQ(post(olga, "setpoints", stop).status, 200);
}

TEST_F(AStalledTrail, LetsNoLowerLimitBeCalledSavedWithoutItsEntry) {
  stall_the_trail([&] {
    post(olga, "setpoints", {{"turbines", {1}}, {"run", false}});
    pass(6s);
    expect_applied_but_unknown(post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 1}}));
  });
}

TEST_F(ACallsDeadline, EndsADrainOrAnUndrainWhoseSenderHasLeft) {
  for (const char* route : {"hosts/{host}/drain", "hosts/{host}/undrain"}) {
    *has_left = false;
    const auto answer = ask(0, request_for({"POST", route}));
    pass(200ms);
    *has_left = true;
    pass(5ms);
    machines[0].array.for_unit(1, [](ScriptedArray::Replica& it) {
      EXPECT_FALSE(std::exchange(it.drain_orders, {}).empty());
    });
    pass(4s);
    expect_nothing_sent();
    EXPECT_EQ(answer->status, 504);
  }
}

// LISTED-34. A client that has timed out asks again, so this work feeds an overload.
TEST_F(ACallsDeadline, SparesTheWorkOfAReadWhoseClientHasLeft) {
  *has_left = true;
  const auto answer = ask(0, request_for({"GET", "status"}));
  pass(1s);
  EXPECT_NE(answer->status, 200);
}

// The network has held this request up, and its sender's close is lost.
TEST_F(ACallsDeadline, CountsFromWhenAPlainOrdersConnectionOpened) {
  HttpRequest request = request_for(limit);
  request.connection = machines[0].api.value().open_connection(machines[0].array.now);
  const Revision at_opening = unit().newest.version.revision;
  post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 50'000}});
  pass(10s);
  request.arrived = machines[0].array.now;
  ask(0, request);
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
  EXPECT_EQ(requests(0, 1).back().seen, at_opening);
  EXPECT_EQ(requests(0, 1).back().seen_in, unit().newest.generation_id);
}

TEST_F(ACallsDeadline, NeedsNoConditionOnAConnectionThatHasJustOpened) {
  HttpRequest request = request_for(limit);
  request.connection = machines[0].api.value().open_connection(machines[0].array.now);
  const auto answer = ask(0, request);
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
  EXPECT_FALSE(requests(0, 1).back().seen);
  serve(1s);
  EXPECT_TRUE(answer->response.ends_connection);
}

TEST_F(ACallsDeadline, CountsAHangDuringTheWaitForTheAuditTrail) {
  std::shared_ptr<Answered> answer;
  stall_the_trail([&] {
    answer = ask(0, request_for(limit));
    hang(500ms);
    pass(100ms);
  });
  expect_dropped(answer);
}

TEST_F(ACallsDeadline, IsPutOffByTheWaitForTheAuditTrailAndNoMore) {
  Cycle last;
  stall_the_trail([&] {
    HttpRequest request = request_for(limit);
    request.arrived_by = request.arrived;
    pass(200ms);
    ask(0, request);
    pass(600ms);
    last = machines[0].array.cycle() + (lifetime_cycles - 20);
  });
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
  EXPECT_LE(std::abs(requests(0, 1).back().expiry - last), 1);
}

TEST_F(ACallsDeadline, EndsTheResendsOfAChangeWhoseSenderHasLeft) {
  abandon_once_sent(limit);
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); })) << "it must ask for the outcome";
  EXPECT_GT(machines[0].array.cycle(), requests(0, 1).back().expiry);
}

TEST_F(ACallsDeadline, EndsASwitchOfLawWhoseSenderHasLeft) {
  const auto answer =
      abandon_once_sent({"POST", "laws/switch", R"({"turbines":[1],"law":"storm_control"})"});
  pass(1s);
  expect_nothing_sent();
  EXPECT_GE(answer->status, 400);
}

TEST_F(ACallsDeadline, EndsTheResendsOfTheValuesBesideAStop) {
  abandon_once_sent({"POST", "setpoints", R"({"turbines":[1],"run":false,"power_limit_w":7})"});
  serve(1s);
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_NE(unit().newest.setpoints.power_limit_w, 7);
}

TEST_F(ACallsDeadline, DoesNotEndTheResendsOfAStop) {
  abandon_once_sent({"POST", "setpoints", R"({"turbines":[1],"run":false})"});
  pass(100ms);
  EXPECT_FALSE(requests(0, 1).empty());
}

TEST_F(ACallsDeadline, IsTheExpiryThatTheUnitGets) {
  pass(1s);
  for (const bool has_key : {false, true}) {
    HttpRequest request = request_for(limit);
    if (has_key) request.headers.emplace_back("Idempotency-Key", "once");
    request.arrived_by = request.arrived;
    const Cycle last = machines[0].array.cycle() + lifetime_cycles;
    pass(200ms);
    ask(0, request);
    ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
    EXPECT_LE(std::abs(requests(0, 1).back().expiry - last), 1) << has_key;
    serve(200ms);
  }
}

TEST_F(ACallsDeadline, EndsAStartThatWaitsForAHold) {
  hold(true);
  const auto answer = ask(0, request_for(run));
  pass(600ms);
  hold(false);
  pass(1s);
  EXPECT_EQ(answer->body["results"][0]["reason"], "locked");
  expect_nothing_sent();
}

TEST_F(ACallsDeadline, EndsAStartWhoseSenderLeavesDuringAHold) {
  hold(true);
  const auto answer = ask(0, request_for(run));
  pass(100ms);
  *has_left = true;
  hold(false);
  pass(1s);
  EXPECT_EQ(answer->status, 409);
  expect_nothing_sent();
}

TEST_F(ACallsDeadline, IsOutlastedByAStopButNotByTheValuesBesideIt) {
  has_left->reset();
  ask(0, request_for({"POST", "setpoints", R"({"turbines":[1],"run":false,"power_limit_w":7})"}));
  serve(3ms);
  *has_left = true;
  serve(1s);
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_NE(unit().newest.setpoints.power_limit_w, 7);
}

TEST_F(ACallsDeadline, IsNotOutlastedByTheValuesBesideAKeyedStop) {
  pass(1s);
  *has_left = true;
  HttpRequest request =
      request_for({"POST", "setpoints", R"({"turbines":[1],"run":false,"power_limit_w":7})"});
  request.headers.emplace_back("Idempotency-Key", "once");
  ask(0, request);
  serve(1s);
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_NE(unit().newest.setpoints.power_limit_w, 7);
}

TEST_F(ACallsDeadline, HoldsForAModbusWrite) {
  const auto api = [&](const HttpRequest& request, const Respond& /*respond*/) { ask(0, request); };
  modbus::Device device{machines[0].array.gateway.view(), api, "scada"};
  const modbus::Frame limit_of_turbine_1{0, 1, 0, 0, 0, 6, 1, 6, 0, 140, 0, 100};
  const auto write_limit = [&](Duration waited) {
    const LocalTime now = machines[0].array.now;
    device.handle(
        limit_of_turbine_1, client_address, now - waited, now,
        [](const modbus::Frame& /*reply*/) {}, [left = has_left] { return *left; });
    pass(100ms);
  };
  pass(1s);
  hang(600ms);
  write_limit(600ms);
  *has_left = true;
  write_limit(0ms);
  expect_nothing_sent();
  *has_left = false;
  pass(1s);
  write_limit(600ms);  // behind earlier writes
  EXPECT_FALSE(requests(0, 1).empty());
}

}  // namespace
}  // namespace tidal::gateway
