// Who gets in, and to what.
#include <fstream>
#include <regex>

#include "client/backup_history.hpp"
#include "core/schedule/array_config.hpp"
#include "gateway/openapi_check.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class Accounts : public Site {
 protected:
  Accounts() { add_account(0, "ada", "operator"); }

  unsigned guess(const std::string& name, const std::string& word) {
    return call(0, "POST", "session", {{"name", name}, {"password", word}}, "").status;
  }

  std::shared_ptr<Answered> begin(int gateway, const std::string& method, const std::string& path,
                                  const Json& body, const std::string& token) {
    return ask(gateway,
               {method, "/api/v1/" + path, {{"Authorization", "Bearer " + token}}, body.dump()});
  }

  std::string engineers_session() {
    add_account(0, "eve", "engineer");
    return log_in(0, "eve");
  }

  Json role_of_eve(int gateway) {
    return call(gateway, "GET", "accounts").body["accounts"][1]["role"];
  }

  Answered from_page(const std::string& method, const std::string& origin,
                     const std::string& host) {
    return *ask(0, {method,
                    "/api/v1/summary",
                    {{"Origin", origin}, {"Host", host}, {"Authorization", "Bearer secret"}}});
  }
};

TEST_F(Accounts, TheOnlyEngineerCanNeitherDemoteNorRemoveHerself) {
  const std::string session = engineers_session();
  const std::string token = call(0, "POST", "tokens", {{"name", "t"}}, session).body["token"];
  for (const std::string& secret : {session, token}) {
    EXPECT_EQ(call(0, "PATCH", "accounts/eve", {{"role", "operator"}}, secret).status, 409);
    EXPECT_EQ(call(0, "DELETE", "accounts/eve", {}, secret).status, 409);
  }
  EXPECT_EQ(role_of_eve(0), "engineer");
  ASSERT_EQ(call(0, "PATCH", "accounts/ada", {{"role", "engineer"}}, session).status, 200);
  EXPECT_EQ(call(0, "PATCH", "accounts/eve", {{"role", "operator"}}, session).status, 200);
  EXPECT_EQ(call(0, "DELETE", "accounts/ada").status, 200) << "the site token can make another";
}

TEST_F(Accounts, ATokenThatIsGivenForItsIdStaysOutOfTheTrail) {
  const std::string secret = engineers_session();
  EXPECT_EQ(call(0, "DELETE", "tokens/" + secret).status, 404);
  ASSERT_TRUE(until([&] { return trail(0, "outcome=refused").size() == 1; }));
  EXPECT_EQ(trail(0, "outcome=refused")[0]["subject"], "DELETE /api/v1/tokens/{id}");
}

TEST_F(Accounts, EveryReadIsAsDescribed) {
  pass(2s);
  for (const Route& route : machines[0].api->routes()) {
    if (route.method != "GET") continue;
    const auto answered = ask(0, {"GET",
                                  std::regex_replace(route.path, std::regex{R"(\{\w+\})"}, "0"),
                                  {{"Authorization", "Bearer secret"}}});
    EXPECT_TRUE(until([&] { return answered->status != 0; })) << route.path;
  }
}

TEST(TheDescription, CatchesAResponseThatDepartsFromIt) {
  EXPECT_THAT(schema_violations("GET", "/api/v1/session", 200,
                                R"({"role":"king","expires_utc_ms":"x","y":1})"),
              testing::SizeIs(4));
}

TEST_F(Accounts, EachRouteRefusesEveryRoleBelowItsOwn) {
  add_account(0, "vic", "viewer");
  const std::map<AccessRole, std::string> tokens{{AccessRole::none, "wrong"},
                                                 {AccessRole::view, log_in(0, "vic")},
                                                 {AccessRole::operate, log_in(0, "ada")}};
  for (const Route& route : machines[0].api->routes()) {
    const bool is_personal = std::regex_match(route.path, std::regex{"/api/v1/(session|tokens).*"});
    EXPECT_TRUE(route.method == "GET" || is_personal || route.required_role >= AccessRole::operate)
        << route.path;
    for (const auto& [role, token] : tokens) {
      if (role >= route.required_role) continue;
      const HttpRequest request{
          std::string{route.method}, route.path, {{"Authorization", "Bearer " + token}}};
      EXPECT_EQ(ask(1, request)->status, role == AccessRole::none ? 401 : 403) << route.path;
    }
  }
}

TEST_F(Accounts, ASessionIsGoodEverywhereUntilItIsEndedAnywhere) {
  const std::string session = log_in(0, "ada");
  EXPECT_EQ(call(1, "GET", "session", {}, session).body["role"], "operator");
  EXPECT_EQ(call(1, "DELETE", "session", {}, session).body["outcome"], "saved");
  EXPECT_EQ(status_with(0, session), 401);
}

TEST_F(Accounts, SessionsAndTokensExpire) {
  const std::string session = log_in(0, "ada");
  const std::string token =
      call(0, "POST", "tokens", {{"name", "script"}, {"days", 1}}, session).body["token"];
  for (const auto& [hours, by_session, by_token] :
       {std::tuple{11h, 200, 200}, {1h, 401, 200}, {12h, 401, 401}}) {
    leap(hours);
    ASSERT_TRUE(until([&] { return is_current(1); }));
    EXPECT_EQ(status_with(1, session), by_session);
    EXPECT_EQ(status_with(1, token), by_token);
  }
}

TEST_F(Accounts, AStepOfTheWallClockEndsNoSessionAndLosesNoEntry) {
  const std::string session = log_in(0, "ada");
  machines[0].loop.step_wall_clock(20 * 365 * 24h);
  pass(2s);
  EXPECT_EQ(status_with(0, session), 200);
  EXPECT_EQ(trail(0, "action=login").size(), 1);
}

TEST_F(Accounts, ATokenNeverHasAHigherRoleThanItsOwnerAndIsRemovedWithIt) {
  const std::string session = log_in(0, "ada");
  EXPECT_EQ(call(0, "POST", "tokens", {{"name", "t"}, {"role", "engineer"}}, session).status, 403);
  const std::string token = call(0, "POST", "tokens", {{"name", "t"}}, session).body["token"];
  EXPECT_EQ(call(0, "POST", "tokens", {{"name", "heir"}}, token).status, 403);
  EXPECT_EQ(call(0, "GET", "ledgers/accounts", {},
                 call(0, "POST", "tokens", {{"name", "sites"}}).body["token"])
                .status,
            403);

  call(1, "PATCH", "accounts/ada", {{"role", "viewer"}});
  EXPECT_EQ(call(0, "GET", "session", {}, token).body["role"], "viewer");
  call(1, "DELETE", "accounts/ada");
  add_account(1, "ada", "engineer");
  EXPECT_EQ(status_with(0, token), 401);
  EXPECT_EQ(status_with(0, session), 401);
}

TEST_F(Accounts, NobodyButAnEngineerSeesOrRevokesAnothersToken) {
  add_account(0, "bob", "operator");
  const Json token = call(0, "POST", "tokens", {{"name", "t"}}, log_in(0, "ada")).body;
  const std::string path = "tokens/" + token["id"].get<std::string>();
  const std::string bob = log_in(0, "bob");
  EXPECT_EQ(call(0, "GET", "tokens", {}, bob).body["tokens"].size(), 0);
  EXPECT_EQ(call(0, "DELETE", path, {}, bob).status, 404);
  EXPECT_EQ(call(1, "GET", "tokens").body["tokens"].size(), 1);
  EXPECT_EQ(call(1, "DELETE", path).status, 200);
  EXPECT_EQ(status_with(0, token["token"]), 401);
}

TEST_F(Accounts, ANewPasswordEndsEveryOtherSession) {
  const std::string here = log_in(0, "ada");
  const std::string elsewhere = log_in(1, "ada");
  const auto change = [&](const char* old) {
    return call(0, "POST", "session/password",
                {{"password", old}, {"new_password", "the spring tide"}}, here)
        .status;
  };
  EXPECT_EQ(change("a wrong guess"), 403);
  EXPECT_EQ(change(password), 200);
  EXPECT_EQ(status_with(1, here), 200);
  EXPECT_EQ(status_with(1, elsewhere), 401);
  EXPECT_EQ(guess("ada", password), 401);
  EXPECT_EQ(guess("ada", "the spring tide"), 201);

  call(1, "PATCH", "accounts/ada", {{"password", password}});
  EXPECT_EQ(status_with(0, here), 401);
}

TEST_F(Accounts, GuessesAreThrottledWithoutLockingTheOwnerOut) {
  for (int attempt = 0; attempt < 5; ++attempt) EXPECT_EQ(guess("ada", "wrong"), 401);
  const Answered sixth = call(0, "POST", "session", {{"name", "ada"}, {"password", password}}, "");
  EXPECT_EQ(sixth.status, 429);
  EXPECT_NE(header_in(sixth.response.headers, "Retry-After"), "");

  std::multiset<unsigned> statuses;
  for (int name = 0; name < 40; ++name) statuses.insert(guess("u" + std::to_string(name), "wrong"));
  EXPECT_GT(statuses.count(429), 0);

  client_address = "192.0.2.8";
  for (int login = 0; login < 8; ++login) EXPECT_EQ(guess("ada", password), 201);
}

class AccountsBehindAProxy : public Accounts {
 protected:
  Answered log_in_from(const std::string& client, const std::string& word,
                       const std::string& name = "ada", const std::string& known_client = "") {
    const Headers headers{{"X-Forwarded-For", client}, {"Authorization", "Bearer " + known_client}};
    const Json body{{"name", name}, {"password", word}};
    const auto answered = ask(0, {"POST", "/api/v1/session", headers, body.dump()});
    EXPECT_TRUE(until([&] { return answered->status != 0; }));
    return *answered;
  }
};

TEST_F(AccountsBehindAProxy, OneGuesserLeavesTriesForTheOthersWhateverItForges) {
  for (int attempt = 0; attempt < 40; ++attempt) {
    const std::string client = fmt::format("10.0.0.{0}, 10.1.0.1:{0}", attempt);
    log_in_from(client, "wrong");
    log_in_from(client, "wrong", "u" + std::to_string(attempt));
  }
  EXPECT_EQ(log_in_from("10.1.0.1", password).status, 429);
  EXPECT_EQ(log_in_from("10.1.0.2", password).status, 201);
}

TEST_F(AccountsBehindAProxy, ThatIsTrustedGivesEachClientItsOwnTriesAndAForgerNoMore) {
  machines[0].array.schedule.config.gateways.front().trusted_proxies = {client_address, "10.9.0.1"};
  kill(0);
  start(0);
  const auto guesses_with = [&](const char* chain) {
    int guesses = 0;
    for (int host = 0; host < 8; ++host)
      guesses += log_in_from(fmt::format(fmt::runtime(chain), host), "wrong").status == 401;
    return guesses;
  };
  EXPECT_EQ(guesses_with("10.0.0.{}"), 8);
  EXPECT_EQ(guesses_with("10.0.1.{}, 10.9.0.1"), 8);
  EXPECT_EQ(guesses_with("10.0.2.{0}, 10.1.0.1:{0}"), 5);
  EXPECT_EQ(guesses_with("10.0.3.{}, 10.9.0.1, 10.1.0.3"), 3);
  EXPECT_EQ(log_in_from("10.1.0.2", password).status, 201);
  client_address = "192.0.2.8";
  EXPECT_EQ(guesses_with("10.0.4.{}"), 5);
}

TEST_F(AccountsBehindAProxy, AClientMayOpenSeveralSessionsAtOnce) {
  const Json body{{"name", "ada"}, {"password", password}};
  std::vector<std::shared_ptr<Answered>> logins(5);
  for (auto& login : logins) {
    login = ask(0, {"POST", "/api/v1/session", {{"X-Forwarded-For", "10.1.0.1"}}, body.dump()});
  }
  for (const auto& login : logins) {
    ASSERT_TRUE(until([&] { return login->status != 0; }));
    EXPECT_EQ(login->status, 201);
  }
}

TEST_F(AccountsBehindAProxy, ManyGuessersKeepOutNoClientThatHasLoggedInBefore) {
  add_account(0, "eve", "viewer");
  const std::string adas = log_in_from("10.1.0.2", password).body.value("known_client", "");
  const std::string eves = log_in_from("10.1.0.3", password, "eve").body.value("known_client", "");
  EXPECT_EQ(status_with(0, adas), 401);
  int guesses = 0;
  for (int host = 0; host < 40; ++host) {
    guesses += log_in_from(fmt::format("10.0.0.{}", host), "wrong", "ada", eves).status == 401;
  }
  EXPECT_EQ(guesses, 5);
  EXPECT_EQ(log_in_from("10.1.0.2", password, "ada", adas).status, 201);

  call(0, "PATCH", "accounts/ada", {{"password", password}});
  EXPECT_EQ(log_in_from("10.1.0.2", password, "ada", adas).status, 429);
}

TEST_F(Accounts, ACallThatWaitedDoesNotOutliveItsCallersRights) {
  const std::string eve = engineers_session();
  const Json door{{"name", "door"}, {"role", "engineer"}, {"password", password}};
  const auto added = begin(0, "POST", "accounts", door, eve);
  const auto reset = begin(0, "PATCH", "accounts/ada", {{"password", "eve knows this one"}}, eve);
  call(0, "PATCH", "accounts/eve", {{"role", "viewer"}});
  pass(1s);
  EXPECT_EQ(added->status, 403);
  EXPECT_EQ(reset->status, 403);
  EXPECT_EQ(guess("ada", password), 201);

  call(0, "PATCH", "accounts/eve", {{"role", "engineer"}});
  const auto added_late = begin(0, "POST", "accounts", door, eve);
  call(0, "DELETE", "accounts/eve");
  pass(1s);
  EXPECT_EQ(added_late->status, 401);
  EXPECT_EQ(call(0, "GET", "accounts").body["accounts"].size(), 1);
}

TEST_F(Accounts, ACallThatWaitedDoesNotRaiseARoleThatWasLoweredMeanwhile) {
  const std::string eve = engineers_session();
  const auto waited =
      begin(0, "PATCH", "accounts/ada", {{"role", "operator"}, {"password", password}}, eve);
  call(0, "PATCH", "accounts/ada", {{"role", "viewer"}});
  pass(1s);
  EXPECT_EQ(waited->status, 409);
  EXPECT_EQ(call(0, "GET", "accounts").body["accounts"][0]["role"], "viewer");
}

// Its sender has given up, and may have ordered the opposite since. A site's only gateway is
// current as soon as it wakes, so nothing else refuses these.
// The backup has a reset that the gateways have lost, with a tick from a clock that was ahead.
TEST_F(Accounts, APasswordThatWasSetSinceABackupOutlastsItsRestore) {
  ASSERT_TRUE(until([&] { return call(0, "GET", "ledgers/accounts").status == 200; }));
  LatestEntries at_gateways;
  std::string id;
  const Json logs = call(0, "GET", "ledgers/accounts").body["by_life"];
  for (const Json& log : logs) {
    const LogSegment segment = call(0, "GET", "ledgers/accounts?life=" + log[0].dump()).body;
    at_gateways.add(segment);
    for (const LedgerRow& row : segment.rows) {
      if (row.kind == "account") id = Json::parse(row.body)["id"];
    }
  }
  const Json reset{{"id", id}, {"password_hash", "leaked"}};
  const LogSegment backup{7, 0, 1, {{1, 1LL << 52U, 1, 1LL << 42U, "account", reset.dump()}}};
  BackupHistory history;
  history.add(backup);
  for (const LogSegment& segment : {history.repeats_of(at_gateways, {}), backup}) {
    ASSERT_EQ(call(0, "POST", "ledgers/accounts", segment).status, 200);
  }
  EXPECT_EQ(call(0, "POST", "session", {{"name", "ada"}, {"password", password}}).status, 201);
}

LogSegment password_at(std::int64_t utc_ms) {
  const nlohmann::json reset{{"id", "ada"}, {"password_hash", std::to_string(utc_ms)}};
  LogSegment segment{LocalLog{}.id(), 0, 1, {{1, utc_ms * 1'000, utc_ms, 1LL << 42U, "account"}}};
  segment.rows[0].body = reset.dump();
  return segment;
}

void restore_into(LatestEntries& at_gateways, const LogSegment& backup) {
  BackupHistory history;
  history.add(backup);
  LogSegment record{LocalLog{}.id()};
  history.add_record_of_restore(at_gateways, record);
  at_gateways.add(record);
  at_gateways.add(backup);
}

TEST(ABackup, OutranksNoEntryThatTheGatewaysSavedUnderAClockThatWasBehind) {
  BackupHistory history;
  history.add(password_at(30'000));
  const LogSegment saved_since = password_at(5'000);
  LatestEntries at_gateways;
  at_gateways.add(saved_since);
  EXPECT_EQ(history.repeats_of(at_gateways, UtcTime{40s}).rows.size(), 1);
  restore_into(at_gateways, saved_since);  // which brings nothing
  EXPECT_EQ(history.repeats_of(at_gateways, UtcTime{40s}).rows.size(), 1);
}

TEST(ABackup, OutranksNoEntryFromAfterItWasTakenWhateverDatesItsOwnHave) {
  BackupHistory history;
  history.add(password_at(30'000));
  history.set_taken_at(UtcTime{10s});
  for (const std::int64_t utc_ms : {5'000, 20'000}) {
    LatestEntries at_gateways;
    restore_into(at_gateways, password_at(utc_ms));
    EXPECT_EQ(history.repeats_of(at_gateways, UtcTime{40s}).rows.size(), utc_ms > 10'000 ? 1 : 0);
  }
}

TEST(ABackup, DoubtsTheExportLimitOfAnUnrelatedBackupWhateverItsDate) {
  LogSegment other = password_at(90'000);
  other.rows[0].kind = "export_limit";
  other.rows[0].body =
      R"({"limit_w":1,"ramp_w_s":1,"from_w":1,"in_service":1,"numbered":1,"ordinal":2})";
  LatestEntries at_gateways;
  restore_into(at_gateways, other);
  BackupHistory history;
  history.add(password_at(30'000));
  EXPECT_EQ(history.export_orders_of_other_backups(at_gateways).size(), 1);
  history.add(other);
  EXPECT_EQ(history.export_orders_of_other_backups(at_gateways).size(), 0);
}

class AChangeUnderWay : public Site {
 protected:
  AChangeUnderWay() : Site(1) {}

  unsigned status_after_a_hang(const std::string& path, const Json& body) {
    const auto held =
        ask(0, {"POST", "/api/v1/" + path, {{"Authorization", "Bearer secret"}}, body.dump()});
    leap(5s);
    until([&] { return held->status != 0; });
    return held->status;
  }
};

TEST_F(AChangeUnderWay, IsRefusedIfItsGatewayHasHungSince) {
  const Json account{{"name", "sam"}, {"role", "engineer"}, {"password", password}};
  EXPECT_EQ(status_after_a_hang("accounts", account), 503);
  EXPECT_EQ(status_after_a_hang("webhook", {{"url", "http://127.0.0.1:9/"}}), 503);
  EXPECT_EQ(call(0, "POST", "accounts", account).status, 201);
}

TEST_F(Accounts, NobodyUndoesHerDemotionOrResetAtAGatewayThatHasYetToHearOfIt) {
  const std::string eve = engineers_session();
  cut(0, 1);
  pass(1500ms);
  call(0, "PATCH", "accounts/eve", {{"role", "viewer"}, {"password", "set after a break-in"}});
  const Json stolen{{"password", password}, {"new_password", "the thief's own one"}};
  EXPECT_EQ(call(1, "POST", "session/password", stolen, eve).status, 200);
  const Json both{{"role", "engineer"}, {"password", "the thief's own one"}};
  EXPECT_EQ(call(1, "PATCH", "accounts/eve", both, eve).status, 200);
  heal();
  pass(2s);
  for (const int gateway : {0, 1}) EXPECT_EQ(role_of_eve(gateway), "viewer");
  EXPECT_EQ(guess("eve", "the thief's own one"), 401);
  EXPECT_EQ(guess("eve", "set after a break-in"), 201);
}

TEST_F(Accounts, NobodySoftensHerDemotionAtAGatewayThatHasYetToHearOfIt) {
  const std::string eve = engineers_session();
  add_account(0, "zoe", "engineer");
  cut(0, 1);
  pass(1500ms);
  call(0, "PATCH", "accounts/eve", {{"role", "viewer"}});
  EXPECT_EQ(call(1, "PATCH", "accounts/eve", {{"role", "operator"}}, eve).status, 200);
  heal();
  pass(2s);
  for (const int gateway : {0, 1}) EXPECT_EQ(role_of_eve(gateway), "viewer");
}

TEST_F(Accounts, ADemotionWinsThoughAWallClockIsSteppedWhileTheGatewaysAreApart) {
  engineers_session();
  cut(0, 1);
  pass(1500ms);
  machines[0].loop.step_wall_clock(1h);
  for (const char* role : {"operator", "engineer"}) {
    call(0, "PATCH", "accounts/eve", {{"role", role}});
  }
  pass(1s);
  call(1, "PATCH", "accounts/eve", {{"role", "viewer"}});
  heal();
  pass(2s);
  for (const int gateway : {0, 1}) EXPECT_EQ(role_of_eve(gateway), "viewer");

  // A change that has seen both replaces both, in whichever order a file gives them.
  call(1, "PATCH", "accounts/eve", {{"role", "engineer"}});
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(role_of_eve(gateway), "engineer");
    kill(gateway);
    start(gateway);
    EXPECT_EQ(role_of_eve(gateway), "engineer");
  }
}

TEST_F(Accounts, StrangersWhoFillTheQueueKeepNobodyElseOut) {
  const auto guess_from_many_addresses = [&] {
    for (int stranger = 0; stranger < 200; ++stranger) {
      client_address = "198.51.100." + std::to_string(stranger % 40);
      begin(0, "POST", "session", {{"name", "u" + std::to_string(stranger)}, {"password", "x"}},
            "");
    }
    client_address = "192.0.2.7";
  };
  guess_from_many_addresses();
  pass(2ms);
  guess_from_many_addresses();
  const auto login = begin(0, "POST", "session", {{"name", "ada"}, {"password", password}}, "");
  const auto reset =
      begin(0, "POST", "accounts", {{"name", "bob"}, {"role", "viewer"}, {"password", password}},
            site_token);
  guess_from_many_addresses();
  pass(1s);
  EXPECT_EQ(login->status, 201);
  EXPECT_EQ(reset->status, 201);
}

TEST_F(Accounts, APasswordsLengthIsInCharactersAndNotInBytes) {
  const auto set = [&](int characters) {
    std::string word;
    while (characters-- > 0) word += "潮";
    return call(0, "PATCH", "accounts/ada", {{"password", word}}).status;
  };
  EXPECT_EQ(set(11), 400);
  EXPECT_EQ(set(12), 200);
  EXPECT_EQ(set(200), 200);
  EXPECT_EQ(set(201), 400);
}

TEST_F(Accounts, ALocksReasonCannotSteerATerminal) {
  const Json lock{{"turbines", {1}},
                  {"reason",
                   "x\xc2\x9b"
                   "2J"}};
  EXPECT_EQ(call(0, "POST", "lock", lock).status, 400);
}

TEST_F(Accounts, ABodyOfManyObjectsIsRefusedBeforeItIsAllParsed) {
  // A parser that reached the end of this would say that it is not JSON.
  std::string body = R"({"turbines":[)";
  for (int item = 0; item < 1'000; ++item) body += "{},";
  const auto answered =
      ask(0, {"POST", "/api/v1/setpoints", {{"Authorization", "Bearer secret"}}, body});
  EXPECT_THAT(answered->body.dump(), testing::HasSubstr("too many objects"));
}

TEST_F(Accounts, ARefusalWhileCatchingUpIsRecordedUnderItsCallersName) {
  const std::string session = log_in(0, "ada");
  kill(1);
  start(0, /*waits=*/false);
  pass(1s);
  const Json stop{{"turbines", {0}}, {"run", false}};
  EXPECT_EQ(call(0, "POST", "setpoints", stop, session).status, 503);
  start(1, /*waits=*/false);
  pass(3s);
  EXPECT_EQ(call(0, "GET", "audit?action=setpoints").body["entries"][0]["who"], "ada");
}

TEST_F(Accounts, BadRequestsChangeNothing) {
  for (const Json& body : std::vector<Json>{
           {{"name", "bob"}, {"role", "viewer"}, {"password", "short"}},
           {{"name", "bob"}, {"role", "anyone"}, {"password", password}},
           {{"name", "site token"}, {"role", "viewer"}, {"password", password}},
           {{"name", "bob"}, {"role", "viewer"}, {"password", password}, {"admin", true}},
           {{"name", "bob"}, {"password", password}},
           {{"name", 7}}}) {
    EXPECT_EQ(call(0, "POST", "accounts", body).status, 400) << body;
  }
  const Json again{{"name", "ada"}, {"role", "engineer"}, {"password", password}};
  EXPECT_EQ(call(1, "POST", "accounts", again).status, 409);
  EXPECT_EQ(call(0, "DELETE", "accounts/site%20token").status, 404);
  EXPECT_EQ(guess("ada", std::string(5'000, 'x')), 413);
  const Json accounts = call(0, "GET", "accounts").body["accounts"];
  ASSERT_EQ(accounts.size(), 1);
  EXPECT_EQ(accounts[0]["role"], "operator");
}

TEST_F(Accounts, NoSecretReachesADisk) {
  const std::string session = log_in(0, "ada");
  guess("my-password-by-mistake", "ada");
  trail(0, "");
  std::ostringstream disk;
  for (const auto& file : std::filesystem::directory_iterator{folder(0)}) {
    disk << std::ifstream{file.path()}.rdbuf();
    disk.clear();
  }
  EXPECT_TRUE(disk.str().find("$argon2id$") != std::string::npos);
  for (const std::string& secret : {session, std::string{password}, std::string{"by-mistake"}}) {
    EXPECT_EQ(disk.str().find(secret), std::string::npos) << secret;
  }
}

TEST_F(Accounts, AStreamEndsWithItsSession) {
  const std::string session = log_in(0, "ada");
  const auto events = call(1, "GET", "stream", {}, session).response.events;
  const auto others = call(1, "GET", "stream").response.events;
  EXPECT_TRUE(until([&] { return events->unsent != nullptr; }));
  call(0, "DELETE", "session", {}, session);
  pass(1ms);
  EXPECT_TRUE(events->ended);
  EXPECT_FALSE(others->ended);
}

TEST_F(Accounts, OnlyTheGatewaysOwnPagesMayCall) {
  const GatewayConfig& other = machines[0].array.schedule.config.gateways.at(1);
  const std::string sibling = url_of(other);
  const auto allowed = [](const Answered& answered) {
    return std::string{header_in(answered.response.headers, "Access-Control-Allow-Origin")};
  };
  EXPECT_EQ(allowed(from_page("GET", sibling, "127.0.0.1:8080")), sibling);
  EXPECT_EQ(allowed(from_page("OPTIONS", sibling, "127.0.0.1:8080")), sibling);
  EXPECT_EQ(from_page("GET", "http://localhost:9", "localhost:9").status, 200) << "a tunnel";
  for (const char* origin : {"https://evil.example", "null", "http://127.0.0.1:9"}) {
    for (const char* method : {"GET", "OPTIONS"}) {
      const Answered answered = from_page(method, origin, "127.0.0.1:8080");
      EXPECT_EQ(answered.status, 403) << origin;
      EXPECT_EQ(allowed(answered), "");
    }
  }
  EXPECT_EQ(from_page("GET", "http://evil.example:8080", "evil.example:8080").status, 421);
  EXPECT_EQ(from_page("GET", "", "127.0.0.1.evil.example").status, 421);
}

TEST(Origins, AProxyMayEndTlsUnderAGatewaysName) {
  const Origins origins{{{.http_address = "127.0.0.1", .http_port = 8080, .http_name = "gw.test"}},
                        0};
  const auto admit = [&](const char* origin, const char* host) {
    origins.admit({"POST", "/", {{"Origin", origin}, {"Host", host}}});
  };
  EXPECT_NO_THROW(admit("https://gw.test", "gw.test"));
  EXPECT_NO_THROW(admit("https://gw.test", "127.0.0.1:8080"));
  EXPECT_NO_THROW(admit("https://gw.test:8443", "gw.test:8443"));
  EXPECT_THROW(admit("https://gw.test:8443", "gw.test"), HttpError);
  EXPECT_THROW(admit("https://other.test", "127.0.0.1:8080"), HttpError);
  EXPECT_THROW(admit("https://other.test", "other.test"), HttpError);
}

TEST(Origins, AGatewaysNameIsTheSameInAnyCase) {
  std::vector<GatewayConfig> gateways(2);
  gateways[0].http_name = "GW0.Plant.example";
  gateways[1].http_name = "GW1.Plant.example";
  for (const auto& [address, scheme] : {std::pair{"127.0.0.1", "http"}, {"10.0.8.1", "https"}}) {
    for (GatewayConfig& gateway : gateways) {
      gateway.http_address = address;
      gateway.http_port = 8080;
    }
    const Origins origins{gateways, 0};
    const std::string sibling = std::string{scheme} + "://gw1.plant.example:8080";
    const HttpRequest from_browser{
        "OPTIONS", "/", {{"Origin", sibling}, {"Host", "gw0.plant.example:8080"}}};
    EXPECT_NO_THROW(origins.admit(from_browser));
    EXPECT_EQ(header_in(origins.headers_for(from_browser), "Access-Control-Allow-Origin"), sibling);
    EXPECT_NO_THROW(origins.admit({"GET", "/", {{"Host", "GW0.Plant.example:8080"}}}));
  }
}

}  // namespace
}  // namespace tidal::gateway
