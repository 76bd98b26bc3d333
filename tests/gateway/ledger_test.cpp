// What gateways remember together, while they die, pause, part and come back with bad disks.
#include <gtest/gtest.h>

#include <fstream>

#include "core/base/random.hpp"
#include "gateway/manual_loop.hpp"
#include "gateway/openapi_check.hpp"
#include "gateway/site.hpp"
#include "gateway/store/ledger.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

class TwoGateways : public Site {
 protected:
  explicit TwoGateways(std::uint16_t gateways = 2) : Site(gateways) {
    add_account(0, "ada", "operator");
    token = call(0, "POST", "tokens", {{"name", "script"}}, log_in(0, "ada")).body;
  }

  Json revoke_at(int gateway) {
    return call(gateway, "DELETE", "tokens/" + token["id"].get<std::string>()).body;
  }

  // Watches it catch up, if it has to.
  void expect_never_honoured_at(int gateway) {
    unsigned status = 0;
    EXPECT_TRUE(until([&] { return (status = status_with(gateway, token["token"])) != 503; }));
    EXPECT_EQ(status, 401);
  }

  void overwrite(const fs::path& file, std::string_view old, std::string_view fresh) {
    std::ostringstream text;
    text << std::ifstream{file}.rdbuf();
    const std::size_t place = text.str().find(old);
    ASSERT_NE(place, std::string::npos);
    std::fstream{file}.seekp(static_cast<std::streamoff>(place)) << fresh;
  }

  // Until `make_readable`, a gateway that starts cannot open its accounts.
  void make_unreadable(int gateway) {
    fs::rename(folder(gateway) / "accounts.db", folder(gateway) / "hidden");
    fs::create_directory(folder(gateway) / "accounts.db");
  }
  void make_readable(int gateway) {
    fs::remove(folder(gateway) / "accounts.db");
    fs::rename(folder(gateway) / "hidden", folder(gateway) / "accounts.db");
  }

  void restart_with_wall_clock_stepped(int gateway, UtcTime::duration step) {
    kill(gateway);
    machines[gateway].loop.step_wall_clock(step);
    start(gateway);
  }

  void pause_briefly(int gateway) {
    machines[gateway].is_paused = true;
    pass(700ms);
    machines[gateway].is_paused = false;
  }

  // Gives how many requests turbine 1 has been sent, after a millisecond.
  std::size_t order(int gateway, const Json& body) {
    ask(gateway, {"POST", "/api/v1/setpoints", {{"Authorization", "Bearer secret"}}, body.dump()});
    pass(1ms);
    return requests_through(gateway);
  }
  std::size_t requests_through(int gateway) {
    return machines[gateway].array.replica(1, 0).requests.size();
  }

  Json token;
};

TEST_F(TwoGateways, SaySavedOnlyOfWhatSurvivesTheLossOfEither) {
  EXPECT_EQ(revoke_at(0), (Json{{"outcome", "saved"}, {"copies", 2}}));
  kill(0);
  kill(1);
  fs::remove_all(folder(0));
  start(0, /*waits=*/false);
  start(1);
  expect_never_honoured_at(0);
  log_in(0, "ada");
  EXPECT_TRUE(until([&] { return trail(0, "action=token.revoke").size() == 1; }));
}

TEST_F(TwoGateways, KeepWhatOneWroteWhileItsWallClockWasYearsBehind) {
  const std::string session = log_in(0, "ada");
  machines[0].loop.step_wall_clock(-10 * 365 * 24h);
  EXPECT_EQ(call(0, "DELETE", "session", {}, session).body["outcome"], "saved");
  pass(2s);
  EXPECT_EQ(trail(1, "action=logout").size(), 1);
  kill(1);
  start(1);
  EXPECT_EQ(status_with(1, session), 401);
}

TEST_F(TwoGateways, KeepTheTrailThroughAStartWithTheWallClockYearsAhead) {
  kill(1);
  machines[1].loop.step_wall_clock(10 * 365 * 24h);
  start(1);
  pass(2s);
  EXPECT_EQ(trail(1, "action=account.add").size(), 1);
}

TEST_F(TwoGateways, ListTheTrailInItsTrueOrderThoughWallClocksAreSteppedBack) {
  const auto step_back = [&] {
    for (Machine& machine : machines) machine.loop.step_wall_clock(-1h);
  };
  step_back();
  add_account(0, "bea", "viewer");
  for (const int gateway : {0, 1}) kill(gateway);
  step_back();
  start(0, /*waits=*/false);
  start(1);
  add_account(1, "cal", "viewer");

  const Json added = trail(1, "action=account.add");
  ASSERT_EQ(added.size(), 3);
  EXPECT_THAT(added[0].dump(), testing::HasSubstr("cal"));
  EXPECT_THAT(added[1].dump(), testing::HasSubstr("bea"));
  const std::string date = added[1]["utc_ms"].dump();
  EXPECT_EQ(trail(1, "action=account.add&from_utc_ms=" + date), Json({added[1], added[2]}));
  EXPECT_EQ(trail(1, "action=account.add&until_utc_ms=" + date), Json({added[0], added[1]}));
}

TEST_F(TwoGateways, KeepTokensThroughStartsWithTheWallClockYearsAhead) {
  for (const auto step : {10 * 365 * 24h, -10 * 365 * 24h}) {
    kill(1);
    machines[1].loop.step_wall_clock(step);
    start(1);
    pass(2s);
  }
  EXPECT_EQ(status_with(1, token["token"]), 200);
}

TEST_F(TwoGateways, RefuseAnExpiredSessionOnceAClockThatStartedBehindIsSet) {
  const std::string session = log_in(0, "ada");
  kill(1);
  leap(session_lifetime + 1h);
  machines[1].loop.step_wall_clock(-55h);
  start(1);
  machines[1].loop.step_wall_clock(55h);
  EXPECT_EQ(status_with(1, session), 401);
  EXPECT_EQ(status_with(1, token["token"]), 200);
}

TEST_F(TwoGateways, DropAnExpiredSessionAfterRunningForAWeek) {
  leap(8 * 24h);
  pass(2s);
  LedgerFile file{folder(0) / "accounts.db"};
  EXPECT_TRUE(until([&] {
    int credentials = 0;
    file.read_all([&](const LogSegment& segment) {
      for (const LedgerRow& row : segment.rows) credentials += row.kind == "credential" ? 1 : 0;
    });
    return credentials == 1;  // the token
  }));
}

TEST_F(TwoGateways, GoOnAloneAndSaySo) {
  kill(1);
  EXPECT_EQ(revoke_at(0), (Json{{"outcome", "one_copy"}, {"copies", 1}}));
  const std::string session = log_in(0, "ada");
  start(1, /*waits=*/false);
  expect_never_honoured_at(1);
  EXPECT_EQ(status_with(1, session), 200);
}

TEST_F(TwoGateways, HonourOnlyTheSiteTokenUntilCaughtUpOrTrusted) {
  kill(1);
  fs::copy(folder(1), folders / "old");
  start(1);
  ASSERT_EQ(revoke_at(0)["outcome"], "saved");
  kill(0);
  kill(1);
  fs::remove_all(folder(1));
  fs::rename(folders / "old", folder(1));
  start(1, /*waits=*/false);
  pass(3s);
  EXPECT_EQ(call(1, "GET", "audit").status, 503);
  EXPECT_EQ(status_with(1, token["token"]), 503);
  EXPECT_EQ(call(1, "POST", "session", {{"name", "ada"}, {"password", password}}, "").status, 503);
  EXPECT_GT(order(1, {{"turbines", {1}}, {"run", false}}), 0);

  EXPECT_EQ(call(1, "POST", "trust", {}, token["token"]).status, 503);
  EXPECT_EQ(call(1, "POST", "trust").status, 200);
  EXPECT_EQ(status_with(1, token["token"]), 200);
  ASSERT_TRUE(until([&] { return is_current(1); }));
  EXPECT_EQ(trail(1, "action=token.add").size(), 1);
  EXPECT_EQ(trail(1, "action=trust&outcome=done").size(), 1);
  start(0);
  EXPECT_TRUE(until([&] { return status_with(1, token["token"]) == 401; }));
}

TEST_F(TwoGateways, AnswerForNoAlarmUntilCaughtUpOrAlone) {
  kill(1);
  fs::remove_all(folder(1));
  machines[0].is_paused = true;
  start(1, /*waits=*/false);
  EXPECT_EQ(call(1, "GET", "alarms").status, 503);
  EXPECT_EQ(call(1, "POST", "alarms/host_lost-1-1000/acknowledge").status, 503);
  EXPECT_EQ(call(1, "POST", "alarms/host_lost-1-1000/shelve", {{"for_s", 1}}).status, 503);
  EXPECT_TRUE(until([&] { return call(1, "GET", "alarms").status == 200; }));
}

TEST_F(TwoGateways, CountNoAlarmsUntilCaughtUp) {
  kill(1);
  fs::remove_all(folder(1));
  machines[0].is_paused = true;
  start(1, /*waits=*/false);
  const auto stream = call(1, "GET", "stream").response.events;
  const auto streamed_counts = [&] {
    pass(100ms);
    const std::string frame = stream->unsent->substr(stream->unsent->find('{'));
    EXPECT_THAT(schema_violations("GET", "/api/v1/stream", 200, frame), testing::IsEmpty());
    return Json::parse(frame).at("alarms");
  };
  const auto metrics = [&] {
    const Headers headers{{"Authorization", std::string{"Bearer "} + site_token}};
    return *ask(1, {"GET", "/metrics", headers})->response.body;
  };
  EXPECT_EQ(streamed_counts(), nullptr);
  EXPECT_EQ(metrics().find("\ntidal_alarms"), std::string::npos);

  machines[0].is_paused = false;
  ASSERT_TRUE(until([&] { return is_current(1); }));
  EXPECT_EQ(streamed_counts()["shelved"], 0);
  EXPECT_THAT(metrics(), testing::HasSubstr("\ntidal_alarms_shelved 0"));
}

TEST_F(TwoGateways, TrustADiskOnlyWithTheSiteToken) {
  add_account(0, "eve", "engineer");
  EXPECT_EQ(call(0, "POST", "trust", {}, log_in(0, "eve")).status, 403);
}

TEST_F(TwoGateways, SetADamagedFileAsideAndFetchItAgain) {
  revoke_at(0);
  for (const auto& [old, fresh] : {std::pair{"revocation", "revocatiom"}, {"SQLite", "Junk!!"}}) {
    ASSERT_EQ(call(1, "GET", "ledgers/accounts").status, 200);
    kill(1);
    overwrite(folder(1) / "accounts.db", old, fresh);
    start(1, /*waits=*/false);
    expect_never_honoured_at(1);
    EXPECT_TRUE(fs::remove(folder(1) / "accounts.db.damaged"));
    log_in(1, "ada");
  }
}

TEST_F(TwoGateways, DoNotHonourWhatWasRevokedDuringAPause) {
  machines[1].is_paused = true;
  const auto revoked = ask(0, {"DELETE",
                               "/api/v1/tokens/" + token["id"].get<std::string>(),
                               {{"Authorization", "Bearer secret"}}});
  pass(900ms);
  EXPECT_EQ(revoked->status, 0);
  ASSERT_TRUE(until([&] { return revoked->status != 0; }));
  EXPECT_EQ(revoked->body["outcome"], "one_copy");
  machines[1].is_paused = false;
  expect_never_honoured_at(1);
}

TEST_F(TwoGateways, MakeOneTokenOfARequestThatIsRepeatedThoughTheyAreApart) {
  const Json request{{"name", "again"}, {"nonce", std::string(32, 'n')}};
  const std::string session = log_in(0, "ada");
  cut(0, 1);
  pass(1500ms);
  const Json unheard = call(0, "POST", "tokens", request, session).body;
  machines[1].loop.step_wall_clock(1s);
  token = call(1, "POST", "tokens", request, session).body;
  EXPECT_EQ(token["token"], unheard["token"]);
  heal();
  pass(2s);
  const auto tokens_at = [&](int gateway) { return call(gateway, "GET", "tokens").body["tokens"]; };
  EXPECT_TRUE(until([&] { return tokens_at(0) == tokens_at(1); }));
  EXPECT_EQ(tokens_at(0).size(), 2) << "with the one that every test begins with";

  EXPECT_NE(call(0, "POST", "tokens", request).body["token"], token["token"])
      << "for another caller";
  revoke_at(0);
  EXPECT_EQ(call(1, "POST", "tokens", request, session).status, 409);
  expect_never_honoured_at(1);
  EXPECT_EQ(call(1, "POST", "tokens", {{"name", "weak"}, {"nonce", "1"}}).status, 400);
}

TEST_F(TwoGateways, LetARemovalWinOverWhatCameAfterItElsewhere) {
  cut(0, 1);
  pass(1500ms);
  call(0, "DELETE", "accounts/ada");
  call(1, "PATCH", "accounts/ada", {{"role", "engineer"}});
  const std::string session = log_in(1, "ada");
  add_account(0, "bob", "engineer");
  add_account(1, "bob", "viewer");
  heal();
  pass(2s);
  for (const int gateway : {0, 1}) {
    EXPECT_TRUE(until([&] { return status_with(gateway, session) == 401; }));
    EXPECT_TRUE(until([&] {
      const Json accounts = call(gateway, "GET", "accounts").body["accounts"];
      return accounts.size() == 1 && accounts[0]["role"] == "viewer";
    }));
  }
}

TEST_F(TwoGateways, WorkWithFullDisksAndWriteItAllLater) {
  testing::internal::CaptureStderr();  // into a file, so that the log is on the full disk too
  std::optional<FullDisk> full_disk{std::in_place};
  const auto revoked = ask(0, {"DELETE",
                               "/api/v1/tokens/" + token["id"].get<std::string>(),
                               {{"Authorization", "Bearer secret"}}});
  const std::size_t stops = order(0, {{"turbines", {1}}, {"run", false}});
  pass(3s);
  const bool says_so = until([&] { return call(0, "GET", "gateways").body["disk"] == "failing"; });
  const unsigned trail_status = call(0, "GET", "audit").status;
  full_disk.reset();
  testing::internal::GetCapturedStderr();

  EXPECT_GT(stops, 0);
  EXPECT_TRUE(says_so);
  EXPECT_EQ(trail_status, 503);
  EXPECT_EQ(revoked->body["outcome"], "memory_only");
  EXPECT_EQ(status_with(1, token["token"]), 401);
  pass(1s);
  EXPECT_TRUE(until([&] { return call(0, "GET", "gateways").body["disk"] == "ok"; }));
  EXPECT_EQ(trail(0, "action=token.revoke").size(), 1);
}

TEST_F(TwoGateways, GiveNoBackupFromAFileThatLacksWhatItsDiskDidNotTake) {
  testing::internal::CaptureStderr();
  std::optional<FullDisk> full_disk{std::in_place};
  ask(0, {"DELETE",
          "/api/v1/tokens/" + token["id"].get<std::string>(),
          {{"Authorization", "Bearer secret"}}});
  pass(3s);
  until([&] { return call(0, "GET", "gateways").body["disk"] == "failing"; });
  const unsigned status = call(0, "GET", "ledgers/accounts").status;
  full_disk.reset();
  testing::internal::GetCapturedStderr();

  EXPECT_EQ(status, 503);
  pass(1s);
  EXPECT_TRUE(until([&] { return call(0, "GET", "ledgers/accounts").status == 200; }));
}

TEST_F(TwoGateways, SendAStopAtOnceButNoOtherOrderThatNoDiskHasAnEntryFor) {
  kill(1);
  pass(100ms);
  machines[0].hung_workers = 1;
  Database{folder(0) / "audit.db", {}}.transaction([&] {
    const auto limit = ask(0, {"POST",
                               "/api/v1/setpoints",
                               {{"Authorization", "Bearer secret"}},
                               R"({"turbines": [1], "power_limit_w": 1})"});
    EXPECT_EQ(order(0, {{"turbines", {1}}, {"run", false}}), 1);
    pass(1100ms);
    EXPECT_EQ(limit->status, 503);
  });
  machines[0].hung_workers = 0;
  pass(100ms);
  EXPECT_THAT(machines[0].array.replica(1, 0).requests,
              testing::Each(testing::Field(&Request::change, Change{.run = false})));
  EXPECT_EQ(trail(0, "action=setpoints&outcome=refused").size(), 1);
}

TEST_F(TwoGateways, SendALowerLimitButNoHigherOneWhileEveryDiskIsFull) {
  machines[0].array.for_unit(1, [](auto& it) {
    it.report.newest.version.revision = Revision{9};
    it.report.newest.setpoints.power_limit_w = 200'000;
  });
  pass(200ms);
  testing::internal::CaptureStderr();
  {
    const FullDisk full_disk;
    order(0, {{"turbines", {1}}, {"power_limit_w", 300'000}});
    order(0, {{"turbines", {1}}, {"power_limit_w", 50'000}, {"run", true}});
    order(0, {{"turbines", {1}}, {"power_limit_w", 100'000}});
    pass(1200ms);
  }
  testing::internal::GetCapturedStderr();
  const std::vector<Request>& sent = machines[0].array.replica(1, 0).requests;
  EXPECT_FALSE(sent.empty());
  EXPECT_THAT(sent, testing::Each(testing::Field(&Request::change, Change{100'000})));
  pass(2s);
  EXPECT_EQ(trail(0, "action=setpoints").size(), 3);
}

TEST_F(TwoGateways, SendAnOrderOnceTheOthersDiskHasItsEntryThoughTheirOwnHangs) {
  pass(100ms);
  machines[0].hung_workers = 1;
  Database{folder(0) / "audit.db", {}}.transaction([&] {
    order(0, {{"turbines", {1}}, {"power_limit_w", 12'345}});
    ASSERT_TRUE(until([&] { return requests_through(0) > 0; }));
    LedgerFile others{folder(1) / "audit.db"};
    EXPECT_EQ(search_trail(others, {.turbine = 1}).entries.size(), 1);
  });
}

TEST_F(TwoGateways, AnswerAnOrderOnlyOnceADiskThatIsKnownToBeSlowHasItsOutcome) {
  const auto send = [&](const Json& body, TurbineId turbine, std::optional<Caller> caller = {}) {
    HttpRequest request{"POST", "/api/v1/setpoints", {{"Authorization", "Bearer secret"}}};
    Json whole = body;
    whole["turbines"] = {turbine};
    request.body = whole.dump();
    request.caller = std::move(caller);
    const auto answered = ask(0, request);
    pass(10ms);
    return answered;
  };
  const auto decide = [&](TurbineId turbine) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      machines[0].array.answer({turbine, index}, Outcome::on_disk, Revision{5});
    }
    pass(3ms);
  };
  const Json limit{{"power_limit_w", 1}};
  kill(1);
  pass(100ms);
  const auto by_modbus =
      send(limit, 0, Caller{.name = "scada (Modbus)", .role = AccessRole::operate});
  const auto held = send(limit, 1);
  machines[0].hung_workers = 1;
  Database{folder(0) / "audit.db", {}}.transaction([&] {
    call(0, "POST", "curtail", {}, "wrong");  // so that a write is under way
    pass(110ms);
    for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) decide(turbine);
    EXPECT_EQ(by_modbus->status, 200);
    const auto stop = send({{"run", false}}, 1);
    decide(1);
    pass(900ms);
    for (const auto& answer : {held, stop}) EXPECT_EQ(answer->status, 0);
    pass(200ms);
    EXPECT_EQ(held->status, 200);
    EXPECT_EQ(stop->body["results"][0]["reason"], "unwitnessed");  // as no disk has its entry
  });

  // The answer is released as soon as the disk is back.
  machines[0].hung_workers = 0;
  pass(100ms);
  const auto released = send(limit, 1);
  machines[0].hung_workers = 1;
  Database{folder(0) / "audit.db", {}}.transaction([&] {
    call(0, "POST", "curtail", {}, "wrong");
    pass(110ms);
    decide(1);
    EXPECT_EQ(released->status, 0);
  });
  machines[0].hung_workers = 0;
  pass(30ms);
  EXPECT_EQ(released->status, 200);
}

TEST_F(TwoGateways, SayWhatEveryDiskHasOnlyOnceItHas) {
  const auto is_everywhere = [&] {
    return call(0, "GET", "ledgers/accounts?everywhere=1").body ==
           call(0, "GET", "ledgers/accounts").body;
  };
  EXPECT_TRUE(until(is_everywhere));
  block(0, 1);
  ask(0, {"POST", "/api/v1/logbook", {{"Authorization", "Bearer secret"}}, R"({"text":"a"})"});
  pass(100ms);
  EXPECT_FALSE(is_everywhere());
  heal();
  EXPECT_TRUE(until(is_everywhere));
}

TEST_F(TwoGateways, KeepTheTraceOfAnOrderWhoseGatewayIsLostAsItSendsIt) {
  order(0, {{"turbines", {1}}, {"power_limit_w", 12'345}});
  ASSERT_TRUE(until([&] { return requests_through(0) > 0; }));
  kill(0);
  const Json entries = trail(1, "turbine=1");
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0]["outcome"], "begun");
  EXPECT_EQ(entries[0]["who"], "site token");
  EXPECT_EQ(entries[0]["after"]["power_limit_w"], 12'345);
}

TEST_F(TwoGateways, AuditRefusalsButCannotBeFloodedWithThem) {
  for (int attempt = 0; attempt < 100; ++attempt) call(0, "POST", "curtail", {}, "wrong");
  pass(1s);
  call(0, "POST", "curtail", {}, "wrong");
  const Json entries = trail(0, "action=curtail&outcome=refused&who=a+stranger");
  EXPECT_EQ(entries.size(), 21);
  EXPECT_EQ(entries[0]["from"], client_address);
  EXPECT_THAT(entries[0].value("detail", ""), testing::HasSubstr("80 refusals before"));
}

TEST_F(TwoGateways, AuditACallThatIsTooLargeOrWronglyEncoded) {
  HttpRequest large{"POST",
                    "/api/v1/accounts",
                    {{"Authorization", std::string{"Bearer "} + site_token}},
                    R"({"name": "sam", "role": "viewer", "password": "slack water at noon"})"};
  large.too_large = "a body may have 9 bytes";
  EXPECT_EQ(ask(0, large)->status, 413);
  EXPECT_EQ(call(0, "DELETE", "accounts/sam%").status, 400);
  const Json entries = trail(0, "action=accounts");
  ASSERT_EQ(entries.size(), 2);
  for (const Json& entry : entries) EXPECT_EQ(entry["outcome"], "refused");
  EXPECT_EQ(entries[1]["detail"], large.too_large);
}

TEST_F(TwoGateways, CountTheEndOfABurstOfRefusalsAgainstItsOwnCaller) {
  for (int attempt = 0; attempt < 100; ++attempt) call(0, "POST", "curtail", {}, "wrong");
  const std::string flooder = std::exchange(client_address, "192.0.2.8");
  call(0, "POST", "curtail", {}, "wrong");
  pass(3s);
  const Json entries = trail(0, "action=curtail&outcome=refused");
  ASSERT_EQ(entries.size(), 22);
  EXPECT_EQ(entries[0]["from"], flooder);
  EXPECT_THAT(entries[0].value("detail", ""), testing::HasSubstr("79 refusals before"));
  EXPECT_THAT(entries[1].value("detail", ""), testing::Not(testing::HasSubstr("refusals")));
}

TEST_F(TwoGateways, PageThroughALongTrailAndCopyItToAnEmptyDisk) {
  constexpr std::size_t changes = 1'500;
  for (std::size_t change = 0; change < changes; ++change) {
    ask(0, {"PATCH",
            "/api/v1/accounts/ada",
            {{"Authorization", "Bearer secret"}},
            R"({"role":"viewer"})"});
    if (change % 7 == 0) ask(0, {"POST", "/api/v1/trust", {{"Authorization", "Bearer secret"}}});
    if (change % 10 == 0) pass(1ms);
  }
  kill(1);
  fs::remove_all(folder(1));
  pass(3s);
  start(1);
  EXPECT_TRUE(until([&] {
    std::multiset<std::string> ids;
    for (std::string before;;) {
      const Json page = call(1, "GET", "audit?action=account.change&limit=333" + before).body;
      for (const Json& entry : page["entries"]) {
        if (entry["outcome"] != "begun") ids.insert(entry.value("id", ""));
      }
      if (!page.contains("next")) break;
      before = "&before=" + page.value("next", "");
    }
    return ids.size() == changes && std::ranges::adjacent_find(ids) == ids.end();
  }));
}

TEST_F(TwoGateways, DoNotCatchUpFromOneThatHasNotReadItsDisk) {
  kill(1);
  fs::copy(folder(1), folders / "old");
  start(1);
  ASSERT_EQ(revoke_at(0)["outcome"], "saved");
  for (const int gateway : {0, 1}) kill(gateway);
  fs::remove_all(folder(1));
  fs::rename(folders / "old", folder(1));
  make_unreadable(0);
  for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
  pass(3s);
  for (const int gateway : {0, 1}) EXPECT_EQ(status_with(gateway, token["token"]), 503);
  EXPECT_EQ(call(1, "GET", "gateways").body["gateways"][0]["in_touch"], false);
  EXPECT_GT(order(0, {{"turbines", {1}}, {"run", false}}), 0);

  make_readable(0);
  for (const int gateway : {0, 1}) expect_never_honoured_at(gateway);
}

TEST_F(TwoGateways, HonourNoTokenUntilTheyHaveReadTheirOwnDiskOrAreTrusted) {
  kill(0);
  make_unreadable(0);
  start(0, /*waits=*/false);
  pass(3s);
  EXPECT_EQ(status_with(0, token["token"]), 503) << "its disk may hold a revocation";
  EXPECT_EQ(status_with(1, token["token"]), 200);
  EXPECT_EQ(call(0, "POST", "trust").status, 200);
  EXPECT_EQ(status_with(0, token["token"]), 200);
  revoke_at(1);
  EXPECT_EQ(status_with(0, token["token"]), 401);
}

TEST_F(TwoGateways, DoNotSayCurrentWhileTheOthersEntriesCannotReachThem) {
  block(1, 0);
  add_account(1, "bea", "viewer");
  pass(2s);
  EXPECT_FALSE(is_current(0));
  heal();
  ASSERT_TRUE(until([&] { return is_current(0); }));
  EXPECT_EQ(trail(0, "action=account.add").size(), 2);
}

TEST_F(TwoGateways, GoOnAfterAPauseThoughTheOtherDiedWithAnEntryUnsent) {
  block(1, 0);
  add_account(1, "bea", "viewer");
  pass(600ms);
  kill(1);
  pass(1s);
  pause_briefly(0);
  EXPECT_TRUE(until([&] { return status_with(0, token["token"]) == 200; }));
}

TEST_F(TwoGateways, LetTheLaterChangeWinThoughAWallClockWasOnceAhead) {
  restart_with_wall_clock_stepped(0, 365 * 24h);
  add_account(0, "bea", "viewer");
  pass(10s);
  restart_with_wall_clock_stepped(0, -365 * 24h);
  for (const auto& [first, second] : {std::pair{0, 1}, {1, 0}}) {
    cut(0, 1);
    pass(1500ms);
    for (int entry = 0; entry < 10; ++entry) call(first, "POST", "tokens", {{"name", "t"}});
    call(first, "PATCH", "accounts/ada", {{"role", "engineer"}});
    pass(1s);
    call(second, "PATCH", "accounts/ada", {{"role", "viewer"}});
    heal();
    pass(2s);
    for (const int gateway : {0, 1}) {
      EXPECT_EQ(call(gateway, "GET", "accounts").body["accounts"][0]["role"], "viewer");
    }
  }
}

TEST_F(TwoGateways, KeepTheTrailAndTheAccountsThoughAWallClockIsACenturyAhead) {
  restart_with_wall_clock_stepped(1, 100 * 365 * 24h);
  leap(8 * 24h);
  pass(3s);
  EXPECT_EQ(trail(1, "action=account.add").size(), 1);
  restart_with_wall_clock_stepped(1, -100 * 365 * 24h);
  EXPECT_EQ(call(1, "GET", "accounts").body["accounts"].size(), 1);
}

TEST_F(TwoGateways, SetAsideAFileWhoseTablesAreDamaged) {
  kill(1);
  overwrite(folder(1) / "audit.db", "through INTEGER", "uhrough INTEGER");
  start(1);
  EXPECT_TRUE(fs::exists(folder(1) / "audit.db.damaged"));
  EXPECT_EQ(trail(1, "action=account.add").size(), 1);
}

// SQLite only reads a file whose header names a later format for writing.
TEST_F(TwoGateways, SetAsideAFileWhoseHeaderForbidsWriting) {
  kill(1);
  std::fstream{folder(1) / "audit.db"}.seekp(18) << '\3';
  start(1, /*waits=*/false);
  EXPECT_TRUE(until([&] { return is_current(1); }));
  EXPECT_TRUE(fs::exists(folder(1) / "audit.db.damaged"));
}

TEST_F(TwoGateways, KeepTheOutcomeOfACallDuringWhichTheTrailWasReplaced) {
  kill(1);
  overwrite(folder(1) / "audit.db", "account.add", "account.adc");
  start(1, /*waits=*/false);
  order(1, {{"turbines", {1}}, {"run", false}});
  pass(5s);
  ASSERT_TRUE(fs::exists(folder(1) / "audit.db.damaged"));
  for (const int gateway : {0, 1}) {
    const Json entries = trail(gateway, "turbine=1");
    ASSERT_EQ(entries.size(), 1);
    EXPECT_NE(entries[0]["outcome"], "begun");
  }
}

class OneGateway : public TwoGateways {
 protected:
  OneGateway() : TwoGateways(1) {}
};

TEST_F(OneGateway, NoticesThatItsWriteAheadLogHasLostARevocation) {
  ASSERT_EQ(revoke_at(0)["outcome"], "saved");
  pass(1ms);
  fs::copy(folder(0), folders / "crashed");  // as closing the file would empty the log
  kill(0);
  fs::remove_all(folder(0));
  fs::rename(folders / "crashed", folder(0));
  overwrite(folder(0) / "accounts.db-wal", "is_logout", "hs_logout");
  start(0);
  EXPECT_EQ(status_with(0, token["token"]), 401);
  EXPECT_TRUE(fs::exists(folder(0) / "accounts.db.damaged"));
}

class ThreeGateways : public TwoGateways {
 protected:
  ThreeGateways() : TwoGateways(3) {}
};

TEST_F(ThreeGateways, CatchUpFromOneThatHasBeenUpAllAlong) {
  kill(2);
  fs::remove_all(folder(2));
  ASSERT_EQ(revoke_at(0)["outcome"], "saved");
  kill(0);
  start(2, /*waits=*/false);
  expect_never_honoured_at(2);
}

TEST_F(ThreeGateways, DoNotCatchUpFromEachOtherWhenBothWereDown) {
  kill(1);
  kill(2);
  revoke_at(0);
  kill(0);
  start(1, /*waits=*/false);
  start(2, /*waits=*/false);
  ASSERT_TRUE(until([&] { return call(1, "GET", "gateways").body["gateways"][2]["in_touch"]; }));
  pass(3s);
  EXPECT_EQ(status_with(1, token["token"]), 503);
  start(0);
  expect_never_honoured_at(2);
}

TEST_F(ThreeGateways, DoNotDenyWhatTheOtherTwoMayHaveSaved) {
  ASSERT_EQ(revoke_at(0)["outcome"], "saved");
  for (const int other : {0, 1}) cut(other, 2);
  const Json made = call(0, "POST", "tokens", {{"name", "new"}}).body;
  ASSERT_EQ(made["outcome"], "saved");
  add_account(0, "bob", "operator");
  EXPECT_EQ(status_with(2, made["token"]), 503);
  EXPECT_EQ(call(2, "GET", "logbook").status, 503);
  EXPECT_EQ(call(2, "POST", "session", {{"name", "bob"}, {"password", password}}, "").status, 503);
  EXPECT_EQ(call(2, "DELETE", "tokens/" + made["id"].get<std::string>()).status, 503);
  EXPECT_EQ(call(2, "DELETE", "accounts/bob").status, 503);
  EXPECT_EQ(call(2, "DELETE", "accounts/bob?call=1").status, 503) << "as the console names it";
  EXPECT_EQ(status_with(2, token["token"]), 401) << "it knows of the revocation";
  EXPECT_EQ(status_with(2, log_in(2, "ada")), 200);
  EXPECT_EQ(status_with(0, "a guess"), 401);
}

TEST_F(ThreeGateways, GiveNoBackupAndNoTrailThatLacksWhatTheOtherTwoHaveSaved) {
  for (const int other : {0, 1}) cut(other, 2);
  pass(1500ms);
  add_account(0, "bob", "operator");
  for (const char* path : {"ledgers/accounts", "ledgers/audit", "audit"}) {
    EXPECT_EQ(call(2, "GET", path).status, 503) << path;
    EXPECT_EQ(call(0, "GET", path).status, 200) << path;
  }
}

TEST_F(ThreeGateways, ForbidNoEngineersUnlockOrTokenByAnOlderRole) {
  add_account(0, "bob", "operator");
  const std::string session = log_in(0, "bob");
  for (const int other : {0, 1}) cut(other, 2);
  pass(1500ms);
  ASSERT_EQ(call(0, "PATCH", "accounts/bob", {{"role", "engineer"}}).body["outcome"], "saved");
  const Json unlock{
      {"turbines", {1}}, {"holder", "ada"}, {"reason", "she has left"}, {"known_stops", {"0:0"}}};
  EXPECT_EQ(call(2, "POST", "unlock", unlock, session).status, 503);
  EXPECT_EQ(call(2, "POST", "tokens", {{"name", "x"}, {"role", "engineer"}}, session).status, 503);
}

TEST_F(ThreeGateways, HideNoTokensByAnOlderRole) {
  add_account(0, "bob", "operator");
  const std::string session = log_in(0, "bob");
  EXPECT_EQ(call(2, "GET", "tokens", {}, session).status, 200);
  for (const int other : {0, 1}) cut(other, 2);
  pass(1500ms);
  ASSERT_EQ(call(0, "PATCH", "accounts/bob", {{"role", "engineer"}}).body["outcome"], "saved");
  EXPECT_EQ(call(2, "GET", "tokens", {}, session).status, 503);
  EXPECT_EQ(call(2, "GET", "tokens").status, 200) << "an engineer must be able to revoke there";
}

TEST_F(ThreeGateways, ForbidNothingByARoleThatTheOtherTwoMayHaveRaised) {
  add_account(0, "bob", "viewer");
  const std::string session = log_in(0, "bob");
  const auto write_at_third = [&] {
    return call(2, "POST", "logbook", {{"text", "divers at noon"}}, session).status;
  };
  EXPECT_EQ(write_at_third(), 403);
  for (const int other : {0, 1}) cut(other, 2);
  pass(1500ms);
  ASSERT_EQ(call(0, "PATCH", "accounts/bob", {{"role", "operator"}}).body["outcome"], "saved");
  EXPECT_EQ(write_at_third(), 503);
  heal();
  pass(1500ms);
  EXPECT_EQ(write_at_third(), 201);
}

TEST_F(ThreeGateways, FetchWhatWasSavedWithoutThemBeforeTheyAnswer) {
  cut(0, 2);
  pass(1500ms);
  EXPECT_EQ(status_with(2, call(0, "POST", "tokens", {{"name", "new"}}).body["token"]), 200);
  ASSERT_EQ(call(0, "POST", "logbook", {{"text", "divers at noon"}}).body["outcome"], "saved");
  EXPECT_EQ(call(2, "GET", "logbook").body["entries"].size(), 1);
}

TEST_F(ThreeGateways, DoNotTakeTheWordOfOneThatMayHaveLostItsCopy) {
  for (const int other : {0, 1}) cut(other, 2);
  const Json made = call(0, "POST", "tokens", {{"name", "new"}}).body;
  ASSERT_EQ(made["outcome"], "saved");
  for (const int other : {0, 1}) kill(other);
  fs::remove_all(folder(1));
  heal();
  start(1);
  for (const int gateway : {1, 2}) EXPECT_EQ(status_with(gateway, made["token"]), 503);
  start(0);
  for (const int gateway : {1, 2}) EXPECT_EQ(status_with(gateway, made["token"]), 200);
}

TEST_F(ThreeGateways, AnswerAloneOnceTrustedButOnlyUntilTheOthersHaveBeenBack) {
  for (const int other : {0, 1}) kill(other);
  EXPECT_EQ(call(2, "GET", "logbook").status, 503);
  ASSERT_EQ(call(2, "POST", "trust").status, 200);
  EXPECT_EQ(call(2, "GET", "logbook").status, 200);
  EXPECT_EQ(status_with(2, "a guess"), 401);
  for (const int other : {0, 1}) start(other);
  pass(500ms);
  for (const int other : {0, 1}) kill(other);
  EXPECT_EQ(status_with(2, "a guess"), 503);
}

// One fault at a time: a gateway dies, perhaps with its disk, while tokens are made and revoked.
TEST_F(ThreeGateways, NeverHonourATokenWhoseRevocationWasSaved) {
  Random random{7};
  std::vector<std::string> revoked;
  for (int round = 0; round < 12; ++round) {
    const int victim = static_cast<int>(random.below(3));
    const int survivor = (victim + 1 + static_cast<int>(random.below(2))) % 3;
    token = call(victim, "POST", "tokens", {{"name", "t"}}).body;
    const bool dies_first = random.below(2) == 0;
    if (dies_first) kill(victim);
    ASSERT_EQ(revoke_at(dies_first ? survivor : victim)["outcome"], "saved");
    revoked.push_back(token["token"]);
    if (!dies_first) kill(victim);
    if (random.below(2) == 0) fs::remove_all(folder(victim));
    start(victim, /*waits=*/false);
    expect_never_honoured_at(victim);
    for (const std::string& old : revoked) EXPECT_EQ(status_with(victim, old), 401);
  }
}

class FourGateways : public TwoGateways {
 protected:
  FourGateways() : TwoGateways(4) {}
};

TEST_F(FourGateways, SaySavedOnlyOfWhatAMajorityHas) {
  const Json note{{"text", "Divers are out"}, {"key", "k"}};
  for (const int one : {0, 1}) {
    for (const int other : {2, 3}) cut(one, other);
  }
  pass(1500ms);
  const Json first = call(0, "POST", "logbook", note).body;
  const Json repeat = call(2, "POST", "logbook", note).body;
  EXPECT_EQ(first["copies"], 2);
  EXPECT_EQ(first["outcome"], "one_copy");
  EXPECT_EQ(repeat["outcome"], "one_copy");
  EXPECT_EQ(repeat["id"], first["id"]);
  heal();
  kill(3);
  pass(2s);
  EXPECT_EQ(revoke_at(0), (Json{{"outcome", "saved"}, {"copies", 3}}));
  EXPECT_EQ(call(2, "GET", "logbook").body["entries"].size(), 1);
}

TEST(ALedgersFile, DropsWhatHasExpiredAndThenTheOldestButRemembersHowFarItCame) {
  LedgerFile file{{}};
  LogSegment segment{.log = 7, .through = 3'000};
  for (std::int64_t number = 1; number <= segment.through; ++number) {
    segment.rows.push_back({number, number, number, number <= 10 ? 50 : 9'000, "kind", "{}"});
  }
  file.write({segment});
  file.drop_expired(100, file.versions());
  file.drop_oldest(INT64_MAX);
  EXPECT_EQ(file.read(7, 0).rows.front().number, 11);
  file.drop_oldest(1'000);
  EXPECT_GT(file.read(7, 0).rows.front().number, 1'000);
  file.drop_expired(10'000, file.versions());
  EXPECT_TRUE(file.read(7, 0).rows.empty());
  EXPECT_EQ(file.read(7, 0).through, 3'000);
}

TEST(ALedger, StartsANewLogAfterDroppingWhatItsDiskWouldNotTake) {
  const ScratchFolder folder;
  LocalTime now;
  ManualLoop loop{now};
  Ledger ledger{loop, {.file = folder / "absent" / "ledger.db"}};
  for (int entry = 0; entry < 70; ++entry) ledger.append("bulk", std::string(1 << 20, 'x'), 1h);
  EXPECT_EQ(ledger.persister().take_dropped(), 64);

  create_directory(folder / "absent");
  const auto until = [&](const std::function<bool()>& condition) {
    return loop.turn_until([&] {
      now += 1ms;
      ledger.advance();
      return condition();
    });
  };
  ASSERT_TRUE(until([&] { return ledger.status().is_current(); }));
  const Ledger::EntryRef ref = ledger.append("kind", {}, 1h);
  EXPECT_TRUE(until([&] { return ledger.survives_crash(ref); }));
}

// Ledgers alone, whose messages are answered at once.
class BareLedgers : public testing::Test {
 protected:
  Ledger& start(std::uint16_t gateway, const fs::path& file, std::uint16_t gateways = 2) {
    const auto transport = [this](std::uint16_t to, const std::string& message, auto replied) {
      loop.post([=, this] { replied(ledgers.at(to) ? ledgers.at(to)->answer(message) : ""); });
    };
    Ledger& ledger =
        ledgers.at(gateway).emplace(loop, LedgerSetup{folder / file, retention, gateway, gateways,
                                                      transport, newest_format, commit_delay});
    ledger.subscribe("note", [this, gateway](const LedgerEntry&) { ++notes.at(gateway); });
    return ledger;
  }

  void pass(Duration span, int hung_workers = 0) {
    for (const LocalTime end = now + span; now < end; now += 1ms) {
      loop.wait_for_workers(hung_workers);
      loop.turn();
      for (std::optional<Ledger>& ledger : ledgers) {
        if (ledger) ledger->advance();
      }
    }
  }

  // More than a gateway keeps at hand for the others.
  void expect_many_notes_to_reach_a_newcomer(int hung_workers) {
    for (int note = 0; note < 1'100; ++note) ledgers[0]->append("note", note, 1h);
    pass(6s, hung_workers);
    start(1, "1.db");
    pass(1s, hung_workers);
    EXPECT_EQ(notes[1], 1'100);
  }

  ScratchFolder folder;
  LocalTime now;
  ManualLoop loop{now};
  Retention retention{.grace = 1h};
  Duration commit_delay{};
  std::array<int, 2> notes{};
  std::array<std::optional<Ledger>, 2> ledgers;
};

TEST_F(BareLedgers, HaveNotCaughtUpWithOneThatCannotReadItsFile) {
  Ledger& sound = start(0, "0.db");
  Ledger& unread = start(1, "absent/1.db");
  pass(2s);
  EXPECT_EQ(sound.status().caught_up_at(), std::nullopt);
  EXPECT_EQ(unread.status().caught_up_at(), std::nullopt);
  const LocalTime mended = now;
  create_directory(folder / "absent");
  pass(2s);
  EXPECT_GT(sound.status().caught_up_at(), mended);
}

TEST_F(BareLedgers, DoNotWaitForALongFileToBeScrubbedAgainWithinADay) {
  retention.long_file_bytes = 0;
  const auto is_complete_once_read = [&] {
    ledgers[0].reset();
    Ledger& ledger = start(0, "0.db", 1);
    while (!ledger.status().has_read_file()) pass(1ms);
    const bool is_complete = ledger.status().is_complete();
    ledger.append("note", 1, forever);
    pass(100ms);
    return is_complete;
  };
  EXPECT_FALSE(is_complete_once_read());
  EXPECT_TRUE(is_complete_once_read());
  now += 26h;
  EXPECT_FALSE(is_complete_once_read());
}

TEST_F(BareLedgers, TakeNoGatewayOfAnEarlierFormatForAPeer) {
  Ledger& ledger = start(0, "0.db");
  ledgers[1].emplace(
      loop,
      LedgerSetup{
          .gateway = 1, .gateways = 2, .transport = [](auto...) {}, .format = oldest_format - 1});
  pass(1s);
  EXPECT_FALSE(ledger.is_connected(1));
}

// Up to format 13 a push named no format.
TEST_F(BareLedgers, TakeNoEntryThatAGatewayOfAnEarlierFormatPushes) {
  Ledger& ledger = start(0, "0.db");
  pass(1s);
  LedgerPush push{.from = 1, .segments = {{7, 0, 1, {{1, 1, 1, 1LL << 42U, "note", "1"}}}}};
  EXPECT_EQ(ledger.answer(nlohmann::json(push).dump()), "");
  EXPECT_EQ(notes[0], 0);
  EXPECT_FALSE(ledger.is_connected(1));
  push.format = newest_format;
  EXPECT_NE(ledger.answer(nlohmann::json(push).dump()), "");
  EXPECT_EQ(notes[0], 1);
}

TEST_F(BareLedgers, PassOnWhatAFailedDiskHasNotTaken) {
  start(0, "absent/0.db");
  expect_many_notes_to_reach_a_newcomer(0);
}

TEST_F(BareLedgers, PassOnWhatAHungDiskHasNotTaken) {
  start(0, "0.db");
  pass(100ms);
  Database{folder / "0.db", {}}.transaction([&] { expect_many_notes_to_reach_a_newcomer(1); });
}

TEST_F(BareLedgers, PassOnWhatTheyWriteBeforeTheyHaveReadTheirFiles) {
  Ledger& sound = start(1, "1.db");
  pass(100ms);
  Database{folder / "0.db", {}}.transaction([&] {
    Ledger& starting = start(0, "0.db");
    const Ledger::EntryRef note = starting.append("note", 1, 1h);
    for (int turn = 0; turn < 5; ++turn) {
      pass(1ms, /*hung_workers=*/1);
      EXPECT_FALSE(sound.is_connected(0));
    }
    EXPECT_FALSE(starting.status().has_read_file());
    EXPECT_TRUE(starting.survives_crash(note));
    EXPECT_EQ(notes[1], 1);
  });
  pass(100ms);
  EXPECT_TRUE(ledgers[0]->status().is_complete());
}

TEST_F(BareLedgers, KeepAnEntryForItsLifetimeThoughItsWritersClockWasBehind) {
  Ledger& ledger = start(0, "0.db", 1);
  const auto rows_on_disk = [&] { return LedgerFile{folder / "0.db"}.read(7, 0).rows.size(); };
  now += 2h;
  pass(10ms);
  const std::int64_t written = milliseconds_of(loop.utc() - 65min);
  ledger.take({7, 0, 1, {{1, 1, written, written + 3'600'000, "note", "1"}}});
  pass(2s);
  now += 59min;
  pass(2s);
  EXPECT_EQ(rows_on_disk(), 1);
  now += 1min;
  pass(2s);
  EXPECT_EQ(rows_on_disk(), 0);
}

TEST_F(BareLedgers, KeepTheTrailsEntryThatSaysThatOthersWereDropped) {
  Ledger& ledger = start(0, "absent/0.db", 1);
  AuditTrail trail{loop, ledger, 0, [] { return Cycle{}; }, 0s};
  const auto record = [&](const AuditEvent& event) {
    trail.record(event, {AuditOutcome::done});
    ledger.advance();
    trail.advance();
  };
  for (int entry = 0; entry < 1'700; ++entry) {
    record({.action = "bulk", .subject = std::string(40'000, 'x')});
  }
  record({.action = "afterwards"});
  create_directory(folder / "absent");
  pass(3s);
  LedgerFile file{folder / "absent" / "0.db"};
  for (const char* action : {"audit.overflow", "afterwards"}) {
    EXPECT_EQ(search_trail(file, {.exactly = {{"action", action}}}).entries.size(), 1) << action;
  }
}

TEST_F(BareLedgers, CountAllThatWasDroppedThoughTheEntryThatSaidSoWasDroppedToo) {
  Ledger& ledger = start(0, "absent/0.db", 1);
  AuditTrail trail{loop, ledger, 0, [] { return Cycle{}; }, 0s};
  for (int entry = 0; entry < 128; ++entry) {
    ledger.append("bulk", std::string(1 << 20, 'x'), 1h);
    ledger.advance();
    trail.advance();
  }
  create_directory(folder / "absent");
  pass(3s);
  LedgerFile file{folder / "absent" / "0.db"};
  const auto found = search_trail(file, {.exactly = {{"action", "audit.overflow"}}}).entries;
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(found[0].dump(), testing::HasSubstr("130 entries"));
}

TEST_F(BareLedgers, PutOffTheCommitOfAnothersEntryOnlyIfNobodyWaitsForIt) {
  commit_delay = 100ms;
  Ledger& writer = start(0, "0.db");
  Ledger& other = start(1, "1.db");
  const auto is_synced = [&](Ledger::EntryRef ref) {
    return other.persister().synced().includes(ref.stamp.log, ref.number);
  };
  pass(1s);
  const Ledger::EntryRef unawaited = writer.append("note", 1, 1h);
  pass(20ms);
  EXPECT_EQ(notes[1], 1);
  EXPECT_FALSE(is_synced(unawaited));
  pass(100ms);
  EXPECT_TRUE(is_synced(unawaited));

  const Ledger::EntryRef awaited = writer.append("note", 2, 1h, [](LedgerReceipt) {});
  pass(20ms);
  EXPECT_TRUE(is_synced(awaited));
}

TEST_F(BareLedgers, CommitAtOnceWhatComesFromAGatewayWithoutADisk) {
  commit_delay = 100ms;
  Ledger& writer = start(0, "absent/0.db");
  Ledger& other = start(1, "1.db");
  pass(2s);
  const Ledger::EntryRef ref = writer.append("note", 1, 1h);
  pass(20ms);
  EXPECT_TRUE(other.persister().synced().includes(ref.stamp.log, ref.number));
}

TEST_F(BareLedgers, FindAnEntryOfTheTrailByAnyPieceOfItAsItIsShown) {
  Ledger& ledger = start(0, "0.db", 1);
  AuditTrail trail{loop, ledger, 0, [] { return Cycle{77}; }, 0s};
  pass(1s);
  const auto succeed = [](const AuditLog::Conclude& conclude) {
    conclude({AuditOutcome::saved, "Fine"});
  };
  for (const char* who : {"Ada", "Straße", R"(a "guest")"}) {
    trail.perform({.action = "setpoints", .turbines = {3, 17, 40}, .who = who}, succeed);
  }
  pass(1s);
  LedgerFile file{folder / "0.db"};
  const auto count = [&](const AuditQuery& query) {
    return search_trail(file, query).entries.size();
  };
  for (const int turbine : {3, 17, 40}) EXPECT_EQ(count({.turbine = turbine}), 3);
  EXPECT_EQ(count({.turbine = 7}), 0);
  for (const char* who : {"ADA", "strasse", R"(a "guest")"}) {
    const auto found = search_trail(file, {.exactly = {{"who", who}}}).entries;
    ASSERT_EQ(found.size(), 1) << who;
    const std::string shown = found[0].dump();
    if (shown.find("ß") != std::string::npos) continue;  // a piece might have half of it
    for (std::size_t at = 0; at < shown.size(); ++at) {
      EXPECT_GE(count({.text = shown.substr(at, 12)}), 1) << shown.substr(at, 12);
    }
  }
}

TEST(LedgerMessages, KeepTheKeysThatOlderBuildsAndBackupsUse) {
  const auto push = nlohmann::json::parse(R"({"from": 1, "is_survey": true, "stretches": [
      {"life": 7, "after": 2, "through": 3, "rows": [
          {"number": 3, "tick": 4, "utc_ms": 5, "expires_utc_ms": 6, "kind": "k", "body": "{}"}]}]})");
  const auto progress = nlohmann::json::parse(R"({"held": {"by_life": [[7, 3]]},
      "synced": {"by_life": []}, "is_current": true, "is_behind": false})");
  EXPECT_EQ(nlohmann::json(push.get<LedgerPush>()), push);
  EXPECT_EQ(nlohmann::json(progress.get<LedgerProgress>()), progress);
}

}  // namespace

}  // namespace tidal::gateway
