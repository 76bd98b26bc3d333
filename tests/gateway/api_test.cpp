#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "gateway/manual_loop.hpp"
#include "gateway/openapi_check.hpp"
#include "gateway/scripted_array.hpp"
#include "gateway/server/api.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

class TheApi : public testing::Test, protected ScriptedArray {
 protected:
  void SetUp() override {
    run(warm_up);
    ASSERT_TRUE(loop.turn_until([&] {
      api.advance();
      return call("GET", "/api/v1/accounts").status == HttpStatus::ok;
    }));
  }

  // The response, or one without a body if it is yet to come.
  const HttpResponse& call(const std::string& method, const std::string& path,
                           const std::string& body = "",
                           const std::string& authorization = "Bearer secret") {
    response = {};
    api.handle({method, path, {{"Authorization", authorization}}, body},
               [this, mine = ++calls](HttpResponse given) {
                 if (mine == calls) response = std::move(given);
               });
    pass(10ms);
    return response;
  }

  void pass(Duration span) {
    for (; span > 0s; span -= 1ms) {
      api.advance();
      run(1ms);
      loop.wait_for_workers(0);
      loop.turn();
    }
    api.advance();
  }

  Json get(const std::string& path) { return Json::parse(*call("GET", path).body); }

  void expect_described(const std::string& method, const std::string& path) const {
    EXPECT_THAT(
        schema_violations(method, path, static_cast<unsigned>(response.status), *response.body),
        testing::IsEmpty())
        << path;
  }

  ManualLoop loop{now};
  Api api{gateway, loop, {.schedule = schedule, .token = "secret", .hash_cost = HashCost::least}};
  HttpResponse response;
  int calls = 0;
};

TEST_F(TheApi, LetsOnlyEngineersDrainAndOnlyHostsThatExist) {
  for (const Route& route : api.routes()) {
    EXPECT_TRUE(!route.path.ends_with("drain") || route.required_role == AccessRole::engineer)
        << route.path;
  }
  EXPECT_EQ(call("POST", "/api/v1/hosts/3/drain").status, HttpStatus::not_found);
  EXPECT_EQ(call("POST", "/api/v1/hosts/0/drain", R"({"force":true})").status,
            HttpStatus::bad_request);
}

TEST_F(TheApi, GivesNoMaintenanceOrderThatWaitedThroughAHangOfTheGateway) {
  for (const char* path : {"hosts/0/drain", "hosts/0/undrain", "places/move"}) {
    const LocalTime arrived = now;
    run(5s);
    response = {};
    api.handle({.method = "POST",
                .target = std::string{"/api/v1/"} + path,
                .headers = {{"Authorization", "Bearer secret"}},
                .body = "{}",
                .arrived = arrived},
               [this](HttpResponse given) { response = std::move(given); });
    ASSERT_TRUE(loop.turn_until([&] {
      run(1ms);
      api.advance();
      return response.body != nullptr;
    }));
    EXPECT_THAT(*response.body, testing::HasSubstr("waited too long")) << path;
  }
}

TEST_F(TheApi, LetsOnlyEngineersMoveReplicasAndAuditsTheResult) {
  const std::string path = "/api/v1/places/move";
  EXPECT_EQ(std::ranges::find(api.routes(), path, &Route::path)->required_role,
            AccessRole::engineer);
  EXPECT_EQ(call("POST", path, R"({"host":3})").status, HttpStatus::bad_request);

  call("POST", path, R"({"host":2})");  // of units that report no configuration
  pass(4s);
  EXPECT_EQ(response.status, HttpStatus::conflict);
  expect_described("POST", path);
  Json entry;
  ASSERT_TRUE(loop.turn_until([&] {
    call("GET", "/api/v1/audit?action=places.move");
    const bool is_answered = loop.turn_until([&] {
      api.advance();
      return response.body != nullptr;
    });
    if (!is_answered) return false;
    entry = Json::parse(*response.body)["entries"][0];
    return entry["outcome"] == "unknown";
  }));
  EXPECT_EQ(entry["subject"], "host 2");
  EXPECT_EQ(entry["after"], Json({{"on_host_2", 2}}));
}

TEST_F(TheApi, LetsOnlyEngineersRaiseTheFormatAndOnlyToItsOwn) {
  for (const Route& route : api.routes()) {
    EXPECT_TRUE(!route.path.ends_with("/format") || route.required_role == AccessRole::engineer);
  }
  EXPECT_EQ(call("POST", "/api/v1/format", "{}").status, HttpStatus::bad_request);
  const HttpResponse refusal = call("POST", "/api/v1/format", R"({"format":255})");
  EXPECT_EQ(refusal.status, HttpStatus::conflict);
  EXPECT_NE(refusal.body->find("this gateway does not speak format 255"), std::string::npos);
}

TEST_F(TheApi, HasExactlyTheRoutesThatItDescribes) {
  std::set<std::string> served;
  for (const Route& route : api.routes()) {
    served.insert(fmt::format("{} {} open={}", route.method, route.path,
                              route.required_role == AccessRole::none));
  }
  std::set<std::string> described;
  const Json paths = get("/openapi.json")["paths"];
  for (const auto& [path, item] : paths.items()) {
    for (const auto& [method, operation] : item.items()) {
      if (method == "parameters") continue;
      described.insert(fmt::format("{} {} open={}", boost::to_upper_copy(method), path,
                                   operation.contains("security")));
      if (!operation.contains("requestBody")) continue;
      const Json example = operation["requestBody"]["content"]["application/json"]["example"];
      call(boost::to_upper_copy(method), boost::replace_all_copy(path, "{turbine}", "0"),
           example.dump());
      EXPECT_NE(response.status, HttpStatus::bad_request) << path;
    }
  }
  EXPECT_EQ(served, described);
}

TEST_F(TheApi, AnswersOnlyWithFieldsThatItDescribes) {
  for (const char* path : {"/api/v1/turbines/1", "/api/v1/status", "/api/v1/hosts", "/nowhere"}) {
    call("GET", path);
    expect_described("GET", path);
  }
}

TEST_F(TheApi, AnswersASetpointOnceItIsSaved) {
  EXPECT_EQ(call("POST", "/api/v1/setpoints", R"({"turbines":[1],"run":false})").body, nullptr);
  answer({1, 0}, Outcome::on_disk);
  answer({1, 2}, Outcome::on_disk);
  pass(3ms);  // for the stop's entry in the trail
  ASSERT_NE(response.body, nullptr);
  EXPECT_EQ(response.status, HttpStatus::ok);
  const Json body = Json::parse(*response.body);
  EXPECT_EQ(body["results"][0]["start_cycle"], 1100);
  expect_described("POST", "/api/v1/setpoints");
  EXPECT_THAT(*call("GET", "/metrics").body,
              HasSubstr("tidal_gateway_requests_total{outcome=\"saved\"} 1\n"));
}

TEST_F(TheApi, SendsNothingForBadCallsOrForReaders) {
  const std::uint64_t sent = gateway.traffic().sent;
  const char* stop = R"({"turbines":"all","run":false})";
  for (const char* wrong : {"", "Bearer ", "Bearer secre", "Bearer secret2", "Bearer Secret",
                            "Basics secret", "secret"}) {
    EXPECT_EQ(call("POST", "/api/v1/setpoints", stop, wrong).status, HttpStatus::unauthorized);
    EXPECT_EQ(call("GET", "/api/v1/status", "", wrong).status, HttpStatus::unauthorized);
  }
  EXPECT_EQ(header_in(call("GET", "/api/v1/setpoints", stop).headers, "Allow"), "POST");
  EXPECT_EQ(call("POST", "/api/v1/curtail", stop).content_type, "application/problem+json");
  for (const char* turbine : {"2", "65536", "-1", "", "1x", "99999999999999999999999"}) {
    EXPECT_EQ(call("GET", fmt::format("/api/v1/turbines/{}", turbine)).status,
              HttpStatus::not_found);
  }
  EXPECT_EQ(call("GET", "/healthz", "", "").status, HttpStatus::ok);
  EXPECT_EQ(call("GET", "/api/v1/status").status, HttpStatus::ok);
  EXPECT_EQ(gateway.traffic().sent, sent);
}

TEST_F(TheApi, SaysWhyAReplicaOfAnotherLawStaysOutAndSendsNoParametersToSuchAUnit) {
  for_unit(1, [](Replica& one) { one.report.law = Hash{1}; });
  replica(1, 2).report.build.laws.push_back(Hash{2});
  replica(1, 2).report.role = Role::joining;
  run(warm_up);
  const Json replicas = get("/api/v1/turbines/1")["replicas"];
  EXPECT_FALSE(replicas[0].contains("refused"));
  EXPECT_EQ(replicas[2]["refused"], "other_law");
  call("POST", "/api/v1/parameters", R"({"turbines":[1],"parameters":{"cut_in_mm_s":600}})");
  EXPECT_THAT(*response.body, HasSubstr("other_law"));
}

TEST_F(TheApi, TakesParametersOnlyFromAnEngineerAndOnlyWithinTheirRanges) {
  const std::uint64_t sent = gateway.traffic().sent;
  api.handle({.method = "POST",
              .target = "/api/v1/parameters",
              .body = R"({"turbines":[1],"parameters":{"cut_in_mm_s":600}})",
              .caller = Caller{"olga", AccessRole::operate}},
             [this](HttpResponse given) { response = std::move(given); });
  EXPECT_EQ(response.status, HttpStatus::forbidden);
  for (const char* wrong : {"{}", "7", R"({"cut_in_mm_s":499})", R"({"cut_in_mm_s":66136})",
                            R"({"cut_in_mm_s":600.5})", R"({"cut_in_mm_s":600,"cut_in":600})"}) {
    const std::string body = fmt::format(R"({{"turbines":[1],"parameters":{}}})", wrong);
    EXPECT_EQ(call("POST", "/api/v1/parameters", body).status, HttpStatus::bad_request) << wrong;
  }
  EXPECT_EQ(gateway.traffic().sent, sent);
}

TEST_F(TheApi, SharesOneStatusAmongWatchersButNotForLong) {
  const auto first = call("GET", "/api/v1/status").body;
  EXPECT_EQ(call("GET", "/api/v1/status").body, first);
  run(50ms);
  EXPECT_NE(*call("GET", "/api/v1/status").body, *first);
}

TEST_F(TheApi, ShowsWhatItHasAcknowledgedWithoutWaitingForAReport) {
  EXPECT_EQ(get("/api/v1/status")["turbines"][1]["revision"], 0);
  call("POST", "/api/v1/setpoints", R"({"turbines":[1],"run":false})");
  for_unit(1, [](Replica& one) { one.report.newest = {{{900}, {5}}, {.run = false}}; });
  answer({1, 0}, Outcome::on_disk);
  answer({1, 2}, Outcome::on_disk);
  api.advance();
  const Json turbine = get("/api/v1/status")["turbines"][1];
  EXPECT_EQ(turbine["revision"], 5);
  EXPECT_EQ(turbine["run"], false);
}

TEST_F(TheApi, UpdatesTheTotalsWithALineOfTheStatusAndLeavesAReadersCopyAlone) {
  const auto being_sent = call("GET", "/api/v1/status").body;
  const Json before = Json::parse(*being_sent);
  say(replica(1, 0), SavedSeal{{.values = {{.revision = {5}}, {.power_limit_w = 1'000}}}});
  const Json after = get("/api/v1/status");
  EXPECT_EQ(after["turbines"][1]["power_limit_w"], 1'000);
  Json afresh = get("/api/v1/summary");
  afresh["cycle"] = after["summary"]["cycle"];  // each call takes a cycle
  EXPECT_EQ(after["summary"], afresh);
  EXPECT_EQ(Json::parse(*being_sent), before);
}

TEST_F(TheApi, ShowsAnAnonymousCallerWhereToBegin) {
  EXPECT_EQ(call("GET", "/", "", "").status, HttpStatus::ok);
  EXPECT_THAT(*response.body, testing::AllOf(HasSubstr("/openapi.json"), HasSubstr("/healthz")));
}

}  // namespace
}  // namespace tidal::gateway
