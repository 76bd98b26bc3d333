#include <gmock/gmock.h>

#include "apps/cli/status_pages.hpp"
#include "core/unit/membership.hpp"
#include "gateway/manual_loop.hpp"
#include "gateway/openapi_check.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/scripted_array.hpp"
#include "gateway/server/api.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MonitoringApi : public testing::Test, protected ScriptedArray {
 protected:
  explicit MonitoringApi(HostId spares = 0, const SignalCatalog& signals = {},
                         TurbineId turbines = 2)
      : ScriptedArray(turbines, spares, signals) {}

  // With turbine 1 stopped.
  void SetUp() override {
    for (TurbineId turbine = 0; turbine < 2; ++turbine) {
      for_unit(turbine, [&](Replica& one) {
        one.report.membership.members.fill({.present = true});
        if (turbine == 1) one.report.sample.feedback.latch = {cycle(), StopCause::overspeed};
      });
    }
    pass(3s);
    ASSERT_TRUE(loop.turn_until([&] { return call("GET", "accounts").status == HttpStatus::ok; }));
  }

  // Time waits for the workers, since an order is not sent before its audit entry is on the disk.
  void pass(Duration span) {
    for (; span > 0ms; span -= 1ms) {
      loop.wait_for_workers(0);
      api.advance();
      run(1ms);
      loop.turn();
    }
  }

  // Virtual time would outrun the history's worker, which then drops snapshots.
  void pass_recorded(Duration span) {
    for (; span > 0s; span -= 1s) {
      pass(1s);
      ASSERT_TRUE(loop.turn_until([&] { return call("GET", "stops").status == HttpStatus::ok; }));
    }
  }

  // Time stands still while a worker has the call. Every answer is checked against
  // spec/openapi.json.
  HttpResponse call(const std::string& method, const std::string& path,
                    const std::string& body = "") {
    std::optional<HttpResponse> response;
    api.handle({method, "/api/v1/" + path, {{"Authorization", "Bearer " + token}}, body},
               [&](HttpResponse given) { response = std::move(given); });
    pass(20ms);
    if (!response && method == "POST") pass(100ms);  // it may await the next reports
    EXPECT_TRUE(loop.turn_until([&] {
      api.advance();
      return response.has_value();
    }));
    if (response.value().content_type.ends_with("json")) {
      const auto status = static_cast<unsigned>(response->status);
      EXPECT_THAT(schema_violations(method, "/api/v1/" + path, status, *response->body), IsEmpty());
    }
    return *response;
  }

  Json get(const std::string& path) { return Json::parse(*call("GET", path).body); }

  void log_in_as(const std::string& role) {
    Json account{{"name", role}, {"password", "a long enough password"}, {"role", role}};
    ASSERT_EQ(call("POST", "accounts", account.dump()).status, HttpStatus::created);
    account.erase("role");
    token = Json::parse(*call("POST", "session", account.dump()).body).at("token");
  }

  ManualLoop loop{now};
  Api api{gateway, loop, {.schedule = schedule, .token = "secret", .hash_cost = HashCost::least}};
  std::string token = "secret";
  const std::string alarm = "alarms/safe_stop-1-1000";
};

TEST_F(MonitoringApi, FollowsNewTurbinesWithoutARestart) {
  pass(450ms);  // so that one second of history has snapshots of both sizes
  take_stage({.new_turbines = 1});
  api.follow(schedule);
  pass_recorded(3s);
  EXPECT_EQ(get("summary")["turbines"], 3);
  EXPECT_EQ(get("turbines/2")["condition"], "commanded");
  EXPECT_EQ(get("schedule")["units"].size(), 3);
  EXPECT_EQ(get("cluster")["hosts"][0]["replicas"], 3);
  EXPECT_THAT(get("turbines/2/history?last_s=3")["power_w"], testing::Contains(0));
}

TEST_F(MonitoringApi, ShowsNamesInAlarmsAndPagesAndKeepsNumbersForTheUnnamed) {
  EXPECT_EQ(get("names").dump(), R"({"hosts":[null,null,null],"turbines":[null,null]})");
  const SiteNames names{{"", "North-pier"}, {"ctl-a"}};
  api.follow(schedule, names);
  EXPECT_EQ(get("names").dump(), R"({"hosts":["ctl-a",null,null],"turbines":[null,"North-pier"]})");
  for (const std::string word : {"north-PIER", "1"}) {
    EXPECT_EQ(get("alarms?search=" + word)["alarms"][0]["message"],
              "Turbine North-pier: safe stop (overspeed)");
  }
  EXPECT_THAT(array_page(get("status").dump(), names),
              testing::AllOf(HasSubstr("\n         0  "), HasSubstr("\nNorth-pier  safe stop")));
  EXPECT_THAT(turbine_page(get("turbines/0").dump(), names), HasSubstr("  ctl-a  "));
  EXPECT_THAT(cluster_page(get("cluster").dump(), names), HasSubstr("\nctl-a  127."));
}

TEST_F(MonitoringApi, CountsARetiredTurbineNowhereAndClearsItsAlarms) {
  api.handle({"POST",
              "/api/v1/curtail",
              {{"Authorization", "Bearer " + token}},
              R"({"turbines":[1],"percent":5})"},
             [](const HttpResponse&) {});
  ASSERT_TRUE(loop.turn_until([&] {
    loop.wait_for_workers(0);
    pass(1ms);
    return !replica(1, 0).requests.empty();  // and it is asked again, as it does not answer
  }));
  take_stage({.retired_turbines = {1}});
  api.follow(schedule);
  pass_recorded(15s);
  const Json status = get("status");
  EXPECT_EQ(status["turbines"][1]["state"], "retired");
  EXPECT_THAT(status["summary"].dump(), testing::HasSubstr(R"("stale":0)"));
  EXPECT_EQ(status["summary"]["turbines"], 1);
  const Json alarms = get("alarms")["alarms"];
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_EQ(alarms[0]["state"], "returned");
  EXPECT_EQ(get("stops?turbine=1")["stops"].size(), 1);

  const Json refused =
      Json::parse(*call("POST", "curtail", R"({"turbines":[1],"percent":5})").body);
  EXPECT_EQ(refused["results"][0]["reason"], "retired");
  EXPECT_EQ(
      parse_curtailment(R"({"turbines":"all","percent":5})", gateway.view().numbers(), {}).turbines,
      std::vector<TurbineId>{0});
}

TEST_F(MonitoringApi, WritesEachFrameOnceForAllWatchersAndSendsReplicasNothing) {
  const std::uint64_t sent = gateway.traffic().sent;
  const auto one = call("GET", "stream").events;
  const auto other = call("GET", "stream").events;
  pass(1ms);  // a call ends in a millisecond whose frame may have been written already
  int frames = 0;
  one->wake = [&] { ++frames; };
  pass(1s);
  EXPECT_EQ(frames, 10);
  EXPECT_EQ(one->unsent, other->unsent);
  EXPECT_EQ(gateway.traffic().sent, sent);

  const Json frame = Json::parse(one->unsent->substr(one->unsent->find('{')));
  EXPECT_THAT(schema_violations("GET", "/api/v1/stream", 200, frame.dump()), IsEmpty());
  EXPECT_EQ(frame["alarms"]["high"], 1);
  EXPECT_EQ(frame["stops"][0]["cause"], "overspeed");
}

TEST_F(MonitoringApi, AnswersAsDescribed) {
  for_unit(1, [&](Replica& one) { one.report.newest = {{{900}, {5}}, {}, cycle() + 3}; });
  const Cycle start = cycle() + 3;
  pass(2s);
  call("POST", alarm + "/acknowledge");
  call("POST", alarm + "/shelve", R"({"for_s": 60})");
  for (const char* path :
       {"alarms?show=all", "cluster", "schedule", "history", "stops", "stops/1-1000", "time"}) {
    EXPECT_EQ(call("GET", path).status, HttpStatus::ok) << path;
  }
  const Json history = get("turbines/1/history");
  EXPECT_EQ(history["events"].at(1)["cycle"], start.value);
}

TEST_F(MonitoringApi, ListsAUnitAsUnheardIfTooFewReplicasAreHeardToSaveAnOrder) {
  replica(0, 0).reports = replica(0, 1).reports = replica(1, 0).reports = false;
  pass(500ms);
  EXPECT_THAT(get("cycles")["unheard"], testing::ElementsAre(0));
}

TEST_F(MonitoringApi, RefusesBadCallsAndChangesNothing) {
  for (const char* path :
       {"alarms?show=some", "alarms?limit=0", "history?points=x", "time?cycle=-1",
        "history?from_utc_ms=2&to_utc_ms=1", "stops/1-1000?format=xml"}) {
    EXPECT_EQ(call("GET", path).status, HttpStatus::bad_request) << path;
  }
  for (const char* path : {"turbines/2/history", "stops/1-1001", "stops/1", "stops/1-1000x"}) {
    EXPECT_EQ(call("GET", path).status, HttpStatus::not_found) << path;
  }
  for (const char* body : {"", "{}", R"({"for_s": 86401})", R"({"for_s": 1, "reason": 7})"}) {
    EXPECT_EQ(call("POST", alarm + "/shelve", body).status, HttpStatus::bad_request) << body;
  }
  EXPECT_EQ(call("GET", "history?from_utc_ms=0&to_utc_ms=9999999999999").status, HttpStatus::ok);
  EXPECT_EQ(call("POST", alarm + "0/acknowledge").status, HttpStatus::not_found);
  log_in_as("viewer");
  EXPECT_EQ(call("POST", alarm + "/acknowledge").status, HttpStatus::forbidden);
  EXPECT_EQ(get("alarms")["alarms"].at(0)["state"], "unacknowledged");
}

TEST_F(MonitoringApi, StepsOfTheWallClockEndNoSessionAndNoShelving) {
  log_in_as("operator");
  call("POST", alarm + "/shelve", R"({"for_s": 10})");
  for (const auto step : {24h * 400, -24h * 800}) {
    loop.step_wall_clock(step);
    pass(3s);
    EXPECT_EQ(get("alarms")["counts"]["shelved"], 1);
    const std::int64_t expected = milliseconds_of(loop.utc());
    EXPECT_NEAR(get("time").value("utc_ms", 0.0), static_cast<double>(expected), 20);
    EXPECT_THAT(get("history?last_s=6")["power_w"], testing::Each(0));
  }
  pass(4s);
  EXPECT_EQ(get("alarms")["counts"]["unacknowledged"], 1);

  now += 25h;
  pass(3s);
  EXPECT_EQ(call("GET", "alarms").status, HttpStatus::unauthorized);
}

// Host 3 is the spare.
class MonitoringOfSignals : public MonitoringApi {
 protected:
  MonitoringOfSignals() : MonitoringApi(0, {{{"gear_oil", "degC", 10}}, {{"pump", "%", 1}}}) {}

  void send_oil(std::int32_t counts, MeasurementQuality quality) {
    SignalReport signals{{cycle()}};
    while (signals.latest.inputs.count() < 5)
      signals.latest.inputs.push_back({0, 0, MeasurementQuality::good});
    signals.latest.inputs.push_back({counts, 30, quality});
    signals.latest.outputs.set(0, 80);
    say(replica(0, 1), signals);
  }
};

TEST_F(MonitoringOfSignals, HasNoFlowWhileItIsBadThoughTheSampleKeepsTheLastGoodOne) {
  for (const MeasurementQuality quality : {MeasurementQuality::stale, MeasurementQuality::good}) {
    SignalReport signals{{cycle()}};
    while (signals.latest.inputs.count() < 6) signals.latest.inputs.push_back({415, 30, quality});
    say(replica(0, 1), signals);
    EXPECT_EQ(gateway.view().turbine(0, now).reading(standard_input::flow).has_value(),
              quality == MeasurementQuality::good);
  }
}

TEST_F(MonitoringOfSignals, GivesTheDeclaredOnesToProgramsWithTheirQualityAndOnlyWhileCurrent) {
  const auto metrics = [&] {
    std::string text;
    api.handle({"GET", "/metrics", {{"Authorization", "Bearer " + token}}},
               [&](const HttpResponse& response) { text = *response.body; });
    pass(5ms);
    return text;
  };
  send_oil(415, MeasurementQuality::good);
  EXPECT_EQ(
      get("signals").at("turbines"),
      Json::parse(
          R"([{"turbine": 0, "type": 0, "values": [41.5, 80], "not_good": {}}, {"turbine": 1, "type": 0}])"));
  EXPECT_THAT(metrics(),
              HasSubstr(R"(tidal_turbine_signal{turbine="0",signal="gear_oil",unit="degC"} 41.5)"));
  pass(200ms);
  send_oil(415, MeasurementQuality::stuck);
  EXPECT_EQ(get("signals").at("turbines").at(0).at("not_good"), Json::parse(R"({"0": "stuck"})"));
  EXPECT_THAT(metrics(),
              testing::AllOf(HasSubstr(R"(signal="gear_oil",unit="degC",quality="stuck"} 1)"),
                             testing::Not(HasSubstr("41.5"))));
  pass(1s);
  EXPECT_FALSE(get("signals").at("turbines").at(0).contains("values"));
  EXPECT_THAT(metrics(), testing::Not(HasSubstr("gear_oil")));
}

TEST_F(MonitoringOfSignals, KeepsTheMeansOfTheGoodValuesAndTheQualityOfTheOthers) {
  const auto send_for = [&](Duration span, std::int32_t counts, MeasurementQuality quality) {
    for (; span > 0s; span -= 100ms, pass(100ms)) send_oil(counts, quality);
  };
  send_for(25s, 415, MeasurementQuality::good);
  send_for(2s, 9'999, MeasurementQuality::jumped);
  send_for(25s, 415, MeasurementQuality::good);
  send_for(25s, 415, MeasurementQuality::stuck);
  pass_recorded(25s);
  const Json oil = get("turbines/0/signals/history?last_s=120").at("signals").at(0);
  std::vector<std::string> points;
  for (std::size_t point = 0; point < oil.at("values").size(); ++point)
    points.push_back(oil["values"][point].dump() + ' ' + oil["qualities"][point].dump());
  points.erase(std::unique(points.begin(), points.end()), points.end());
  std::erase(points, R"(41.5 "stuck")");  // a step in which it got stuck
  EXPECT_THAT(points, ElementsAre("null null", R"(41.5 "good")", R"(41.5 "jumped")",
                                  R"(41.5 "good")", R"(null "stuck")", "null null"));
}

TEST_F(MonitoringOfSignals, ShowsSignalsWhileTheyAreCurrentAndNamesTheOneThatStoppedTheTurbine) {
  SignalReport signals{{cycle()}};
  while (signals.latest.inputs.count() < 6)
    signals.latest.inputs.push_back({415, 30, MeasurementQuality::stuck});
  signals.latest.outputs.set(0, 80);
  say(replica(0, 1), signals);
  const Json running = get("turbines/0");
  EXPECT_EQ(running.at("inputs").at(5),
            Json::parse(R"({"name": "gear_oil", "unit": "degC", "value": 41.5,
                                                        "quality": "stuck", "age_ms": 30})"));
  EXPECT_EQ(running.at("outputs").at(0).at("value"), 80);
  EXPECT_THAT(turbine_page(running.dump()), HasSubstr(" 41.5 degC     stuck"));

  const Latch latch{cycle(), StopCause::bad_sensor, false, {SensorRule::stuck, 5}};
  for_unit(0, [&](Replica& one) { one.report.sample.feedback.latch = latch; });
  pass(1s);
  EXPECT_FALSE(get("turbines/0").contains("inputs"));
  EXPECT_THAT(turbine_page(get("turbines/0").dump()), HasSubstr("bad sensor: gear_oil is stuck"));
  EXPECT_THAT(get("alarms").dump(), HasSubstr("bad sensor: gear_oil is stuck"));
}

TEST_F(MonitoringOfSignals, KeepsTheSignalsWhenASlowReplicaSendsOldOnes) {
  for (const std::int64_t age_cycles : {0, 35}) {
    SignalReport signals{{cycle() + -age_cycles}};
    while (signals.latest.inputs.count() < 6) signals.latest.inputs.push_back({415, 30});
    say(replica(0, age_cycles == 0 ? 1 : 2), signals);
  }
  EXPECT_TRUE(get("turbines/0").contains("inputs"));
}

class AFloodOfStops : public MonitoringApi {
 protected:
  AFloodOfStops() : MonitoringApi(0, {}, 5) {}

  void set_latch(TurbineId turbine, Latch latch) {
    for_unit(turbine, [&](Replica& one) { one.report.sample.feedback.latch = latch; });
  }

  Json current(const std::string& cause) { return get("alarms?search=" + cause)["alarms"]; }
};

TEST_F(AFloodOfStops, NamesAndShelvesOnlyTheTurbinesThatAreStillStopped) {
  for (TurbineId id = 2; id < 5; ++id) set_latch(id, {cycle(), StopCause::unproven});
  pass(1s);
  for (TurbineId id = 2; id < 4; ++id) set_latch(id, {});
  pass(6s);
  const Json flood = current("unproven").at(0);
  EXPECT_EQ(flood["message"], "Turbine 4: safe stop (unproven); over at 2 more");
  call("POST", "alarms/" + flood["id"].get<std::string>() + "/shelve", R"({"for_s":3600})");
  EXPECT_THAT(current("unproven"), IsEmpty());

  set_latch(2, {cycle(), StopCause::unproven});
  pass(1s);
  EXPECT_EQ(current("unproven").size(), 1U);
}

class MonitoringOfASpare : public MonitoringApi {
 protected:
  MonitoringOfASpare() : MonitoringApi(1) { configure_as_planned(); }

  void replace_host_1() {
    for (const NodeId place : schedule.replicas_on(1)) move(place, 3);
    pass_recorded(1s);
  }

  std::vector<std::string> active_host_alarms() {
    std::vector<std::string> messages;
    const Json alarms = get("alarms")["alarms"];
    for (const Json& each : alarms) {
      if (each["active"] == true && !each["hosts"].empty()) messages.push_back(each["message"]);
    }
    return messages;
  }

  const ReplicaIndex index = schedule.replicas_on(1).at(0).index;  // in turbine 0
};

TEST_F(MonitoringOfASpare, ShowsItIdleAndNoticesItsDeath) {
  EXPECT_EQ(get("cluster")["hosts"][3]["state"], "up");
  EXPECT_THAT(cluster_page(get("cluster").dump()), HasSubstr("spare, idle"));
  replica(3, NodeId::monitor(3).index).reports = false;
  pass(20s);
  EXPECT_EQ(get("hosts")["hosts"][3]["lost"], true);
  EXPECT_THAT(active_host_alarms(), ElementsAre("Host 3: an idle spare is lost"));
}

TEST_F(MonitoringOfASpare, DoesNotShowItIdleIfItsBuildLacksTheUnitsFormat) {
  for_unit(0, [](Replica& each) { each.report.configuration.format = newest_format + 1; });
  pass(20s);
  EXPECT_EQ(get("cluster")["hosts"][3]["state"], "degraded");
  EXPECT_THAT(cluster_page(get("cluster").dump()), HasSubstr("spare, cannot stand in"));
  EXPECT_EQ(get("hosts")["hosts"][3]["lacks_format"], true);
  EXPECT_EQ(get("hosts")["hosts"][3]["lost"], false) << "an upgrade would skip it";
  EXPECT_THAT(active_host_alarms(), ElementsAre("Host 3: an idle spare is lost"));
}

TEST_F(MonitoringOfASpare, DoesNotBlameItWhenThisGatewayIsCutOff) {
  replica(3, NodeId::monitor(3).index).reports = false;
  for (TurbineId id = 0; id < 2; ++id) for_unit(id, [](Replica& each) { each.reports = false; });
  pass(1s);
  EXPECT_EQ(get("cluster")["hosts"][3]["state"], "unknown");
}

TEST_F(MonitoringOfASpare, ShowsItsTakeoverEverywhereUntilTheReplicasAreMovedBack) {
  pass_recorded(10s);
  replace_host_1();
  const Json hosts = get("cluster")["hosts"];
  EXPECT_EQ(hosts[3]["turbines"], Json({0, 1}));
  EXPECT_EQ(hosts[3]["standing_in_for"], Json({1}));
  EXPECT_EQ(hosts[1]["replicas"], 0);
  EXPECT_EQ(hosts[1]["replaced_by"], Json({3}));
  EXPECT_EQ(get("turbines/0")["replicas"][index]["host"], 3);
  EXPECT_THAT(active_host_alarms(), ElementsAre("Host 1: replaced by a spare"));

  for (const NodeId place : schedule.replicas_on(1)) move(place, 1);
  pass_recorded(6s);
  EXPECT_THAT(active_host_alarms(), IsEmpty());
  const std::string history = history_page(get("turbines/0/history?last_s=60").dump());
  EXPECT_THAT(history, HasSubstr("moved from host 1 to host 3"));
  EXPECT_THAT(history, HasSubstr("moved from host 3 to host 1"));
}

TEST(HistoryPage, ShowsAPowerWhoseLimitIsUnknown) {
  EXPECT_THAT(
      history_page(
          R"({"step_ms": 1000, "utc_ms": [0], "power_w": [7000], "power_limit_w": [null]})"),
      testing::EndsWith(" 7          -\n"));
}

TEST_F(MonitoringOfASpare, TakesNoHostForReplacedWhoseReplicasAreReturningFromAnEarlierDrain) {
  pass_recorded(10s);
  for (const NodeId place : schedule.replicas_on(1)) {
    for_unit(place.unit, [&](Replica& each) {
      each.report.membership.drain = {
          .since = cycle(), .evacuated_earlier = {static_cast<std::uint8_t>(1U << place.index)}};
    });
  }
  replace_host_1();
  pass_recorded(10s);
  EXPECT_THAT(active_host_alarms(), testing::Not(testing::Contains(HasSubstr("replaced"))));
}

TEST_F(MonitoringOfASpare, KeepsAReplacedHostLostUntilItSendsAgain) {
  replace_host_1();
  const auto evaluation_if_reporting = [&](bool is_reporting) {
    const Snapshot snapshot =
        take_snapshot(gateway.view(), schedule, now, {}, [&](Instance) { return is_reporting; });
    return AlarmRules{schedule, snapshot, {}, false}.evaluate({AlarmKind::host_lost, 1});
  };
  EXPECT_EQ(evaluation_if_reporting(false), Evaluation::abnormal);
  EXPECT_EQ(evaluation_if_reporting(true), Evaluation::normal);
}

// Its units decide drains as real ones do.
class ADrainOfAnUnusedHost : public MonitoringOfASpare {
 protected:
  ADrainOfAnUnusedHost() {
    for (TurbineId id = 0; id < 2; ++id)
      for_unit(id, [](Replica& each) { each.report.configuration.format = newest_format; });
  }

  // Unlike `call`, this lets time pass until the answer comes.
  std::string order(const std::string& path, const std::string& body = "") {
    std::optional<HttpResponse> response;
    api.handle({"POST", "/api/v1/" + path, {{"Authorization", "Bearer " + token}}, body},
               [&](HttpResponse given) { response = std::move(given); });
    while (!response) {
      pass(1ms);
      for (TurbineId id = 0; id < 2; ++id) decide_drains(id);
    }
    pass(200ms);
    return *response->body;
  }

  void decide_drains(TurbineId id) {
    for (const DrainOrder& asked : std::exchange(replica(id, 0).drain_orders, {})) {
      for_unit(id, [&](Replica& each) {
        Report& unit = each.report;
        if (!may_drain(unit.membership, asked, {true, true, true})) return;
        apply_drain(unit.membership.drain, asked, unit.configuration.assignment.hosts, cycle());
        unit.membership.leader = asked.replica == 0 ? 1 : 0;
      });
    }
  }

  const Drain& kept() { return replica(0, 0).report.membership.drain; }
};

TEST_F(ADrainOfAnUnusedHost, BarsAHandBackUntilItsOwnerEndsIt) {
  replace_host_1();
  EXPECT_THAT(order("hosts/1/drain"), HasSubstr("may be stopped"));
  EXPECT_EQ(kept().host, 1);
  EXPECT_EQ(get("hosts")["hosts"][1]["drain_noted"], true);
  EXPECT_THAT(order("places/move", "{}"), HasSubstr("host 1 is drained"));
  EXPECT_THAT(order("places/move?place=other", R"({"host":1})"), HasSubstr("host 1 stays drained"));
  EXPECT_THAT(order("hosts/1/undrain?place=other"), HasSubstr("somebody else has drained it"));
  EXPECT_THAT(replica(0, 0).wanted, IsEmpty());

  order("hosts/1/undrain");
  order("places/move", "{}");
  EXPECT_THAT(replica(0, 0).wanted, testing::Not(IsEmpty()));
}

TEST_F(ADrainOfAnUnusedHost, EndsWithAHandBackOfTheSameAccountThatNamesNoPlace) {
  replace_host_1();
  order("hosts/1/drain?place=desk");
  log_in_as("engineer");
  EXPECT_THAT(order("places/move", R"({"host":1})"), HasSubstr("host 1 stays drained"));
  token = "secret";
  EXPECT_THAT(order("places/move", R"({"host":1})"), HasSubstr("host 1 is undrained"));
  EXPECT_EQ(get("hosts")["hosts"][1]["drain_noted"], false);
}

TEST_F(ADrainOfAnUnusedHost, BarsAnyOtherDrainAndOutlastsItsUndrain) {
  EXPECT_THAT(order("hosts/3/drain"), HasSubstr("may be stopped"));
  EXPECT_THAT(order("hosts/0/drain"), HasSubstr("as host 3 is drained"));
  order("hosts/0/undrain?force=1");
  replace_host_1();
  EXPECT_THAT(order("hosts/0/drain?in_place=1"), HasSubstr("as host 3 is drained"));
  EXPECT_EQ(kept().host, 3);
}

TEST_F(ADrainOfAnUnusedHost, LetsItStopWithoutAnAlarm) {
  order("hosts/3/drain");
  replica(3, NodeId::monitor(3).index).reports = false;
  pass(20s);
  EXPECT_THAT(active_host_alarms(), IsEmpty());
}

TEST_F(ADrainOfAnUnusedHost, ShowsAsPartialIfAUnitLacksIt) {
  order("hosts/3/drain");
  EXPECT_EQ(get("hosts")["hosts"][3]["drain_missed"], false);
  for_unit(0, [](Replica& each) { each.report.membership.drain.host.reset(); });
  pass(200ms);
  EXPECT_EQ(get("hosts")["hosts"][3]["drain_missed"], true);
}

TEST_F(ADrainOfAnUnusedHost, IsRefusedWhileAnothersReplicasMayMoveThere) {
  EXPECT_THAT(order("hosts/0/drain"), HasSubstr("have not yet moved"));
  EXPECT_THAT(order("hosts/3/drain"), HasSubstr("as host 0 is drained"));
  order("hosts/3/undrain");
  EXPECT_EQ(kept().host, 0);
}

TEST_F(ADrainOfAnUnusedHost, IsNotEndedByAnOwnerWhoSharesSixteenBits) {
  order("hosts/3/drain");
  for_unit(0, [](Replica& each) { each.report.membership.drain.owner_rest.value ^= 1U; });
  EXPECT_THAT(order("hosts/3/undrain"), HasSubstr("somebody else has drained it"));
}

using APartialDrain = ADrainOfAnUnusedHost;

// Hosts 0 and 1 share only turbine 1, whose unit does not know of the drain.
TEST_F(APartialDrain, BarsASecondDrainInTheUnitsThatLackIt) {
  move({0, index}, 3);
  const ReplicaIndex drained = schedule.replicas_on(0).at(0).index;
  for_unit(0,
           [&](Replica& each) { each.report.membership.drain = {.replica = drained, .host = 0}; });
  pass(1s);
  EXPECT_THAT(order("hosts/1/drain"), HasSubstr("as host 0 is drained"));
}

TEST_F(MonitoringOfASpare, DrainsTheReplicasThatAHostRunsAndNotThoseOfThePlan) {
  replace_host_1();
  EXPECT_THAT(*call("POST", "hosts/1/drain").body, HasSubstr("holds no replica"));
  EXPECT_THAT(replica(0, 0).drain_orders, IsEmpty());

  api.handle({"POST", "/api/v1/hosts/3/drain", {{"Authorization", "Bearer " + token}}},
             [](const HttpResponse&) {});
  for (int beat = 0; beat < 200; ++beat) {
    loop.wait_for_workers(0);  // the order waits for reports, and its audit entry
    pass(1ms);
  }
  EXPECT_EQ(replica(0, 0).drain_orders.at(0).replica, index);
}

TEST_F(MonitoringOfASpare, DoesNotCallItFreeToStopWhileAUnitIsSilent) {
  EXPECT_EQ(call("POST", "hosts/3/drain").status, HttpStatus::ok);
  for_unit(1, [](Replica& each) { each.reports = false; });
  pass(1s);
  EXPECT_EQ(call("POST", "hosts/3/drain").status, HttpStatus::service_unavailable);
}

}  // namespace
}  // namespace tidal::gateway
