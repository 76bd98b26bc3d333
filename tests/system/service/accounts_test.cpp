// Accounts, backups and TLS, from the command line and on real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <regex>
#include <thread>

#include "config/config.hpp"
#include "core/schedule/array_config.hpp"
#include "gateway/http/server.hpp"
#include "site/machines.hpp"
#include "site/secrets.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

// Stands in for a gateway. `serve` runs on another thread.
class GatewayProxy {
 public:
  explicit GatewayProxy(const std::function<gateway::Reply(const gateway::HttpRequest&)>& serve)
      : server_{io_, "127.0.0.1", 0, [serve](const auto& request, const auto& respond) {
                  const gateway::Reply reply = serve(request);
                  respond(gateway::json_response(reply.body, gateway::HttpStatus{reply.status}));
                }} {}

  [[nodiscard]] std::string url() const {
    return "http://127.0.0.1:" + std::to_string(server_.port());
  }

 private:
  boost::asio::io_context io_;
  gateway::HttpServer server_;
  std::jthread serving_{[this](const std::stop_token& stop) {
    const std::stop_callback end{stop, [this] { io_.stop(); }};
    io_.run();
  }};
};

class Accounts : public LocalArray {
 protected:
  Accounts() {
    ::setenv("XDG_STATE_HOME", folder_.path().c_str(), 1);
    write_private_file(password_file, "correct horse battery\n");
  }

  [[nodiscard]] gateway::Reply ask(int gateway, const std::string& token, const char* path) const {
    return gateway::Client{{{access_.gateways.at(gateway)}, token}}.get(path);
  }

  [[nodiscard]] gateway::Reply pass_on(int gateway, const gateway::HttpRequest& request) const {
    return gateway::Client{access_.only(access_.gateways.at(gateway))}.send(
        request.method, request.target, request.body);
  }

  [[nodiscard]] Arguments through(const std::vector<std::string>& urls, Arguments arguments) const {
    for (const std::string& url : urls) arguments.insert(arguments.end(), {"--gateway", url});
    arguments.insert(arguments.end(), {"--token-file", run_ / "gateway.token"});
    return arguments;
  }

  const std::string password_file = folder_ / "password";
};

TEST_F(Accounts, TheLoginThatUpPrintsWorksAlsoAfterARestart) {
  start(folder_ / "run");
  const Json login = Json::parse(std::ifstream{run_ / "access.json"})["login"];
  EXPECT_TRUE(
      eventually([&] { return array_->output().find(login["password"]) != std::string::npos; }));
  const std::string session = Json::parse(
      gateway::Client{access_}.send("POST", "/api/v1/session", login.dump()).body)["token"];

  array_.reset();
  start(folder_ / "run");
  EXPECT_EQ(Json::parse(std::ifstream{run_ / "access.json"})["login"], login);
  EXPECT_TRUE(eventually([&] { return ask(1, session, "/api/v1/session").status == 200; }));

  // Once it has been removed, no start brings it back.
  ASSERT_EQ(gateway::Client{access_}.send("DELETE", "/api/v1/accounts/demo", "").status, 200);
  array_.reset();
  start(folder_ / "run");
  EXPECT_FALSE(Json::parse(std::ifstream{run_ / "access.json"}).contains("login"));
  EXPECT_EQ(gateway::Client{access_}.send("POST", "/api/v1/session", login.dump()).status, 401);
}

TEST_F(Accounts, AUserActsUnderTheirOwnNameAndWithinTheirRole) {
  start(folder_ / "run");
  tidal({"account", "add", "ada", "--role", "operator", "--password-file", password_file});
  EXPECT_THAT(tidal({"login", "ada", "--password-file", password_file}), HasSubstr("(operator)"));
  tidal({"set", "--turbine", "1", "--power-kw", "7"});
  tidal({"account", "list"}, 2);
  EXPECT_TRUE(has_audited({{"who", "ada"}, {"action", "setpoints"}, {"outcome", "saved"}}));
  EXPECT_TRUE(eventually([&] {
    return std::regex_search(tidal({"audit", "--who", "ada", "--turbine", "1"}),
                             std::regex{"before .*500000.*\n.*after .*7000"});
  }));
  EXPECT_EQ(RunningTidal{{"logout"}}.end_with(0), 0);
  EXPECT_THAT(tidal({"account", "list"}), HasSubstr("ada"));
}

TEST_F(Accounts, ALoginOutlastsARestartOfUp) {
  start(folder_ / "run");
  tidal({"account", "add", "vic", "--role", "viewer", "--password-file", password_file});
  tidal({"login", "vic", "--password-file", password_file});
  array_.reset();
  start(folder_ / "run");
  EXPECT_THAT(tidal({"set", "--turbine", "1", "--stop"}, 1), HasSubstr("does not have the role"));
  EXPECT_EQ(RunningTidal{{"logout"}}.end_with(0), 0);
}

TEST_F(Accounts, ARevocationHoldsThoughEachGatewayLosesItsDisk) {
  start(folder_ / "run");
  const Json kept = Json::parse(tidal({"token", "add", "kept", "--json"}));
  const Json revoked = Json::parse(tidal({"token", "add", "revoked", "--json"}));
  tidal({"token", "revoke", revoked["id"]});
  for (const int gateway : {0, 1}) {
    const pid_t process = array_->children().at(fmt::format("gateway {}", gateway));
    ::kill(process, SIGSTOP);
    for (const auto& file :
         std::filesystem::directory_iterator{run_ / fmt::format("data/gateway-{}", gateway)}) {
      remove(file.path());
    }
    ::kill(process, SIGKILL);
    EXPECT_TRUE(eventually([&] {
      EXPECT_NE(ask(gateway, revoked["token"], "/api/v1/summary").status, 200);
      return ask(gateway, kept["token"], "/api/v1/audit").body.find("token.revoke") !=
             std::string::npos;
    }));
  }
}

TEST_F(Accounts, ABackupWaitsUntilItsGatewayHasCaughtUp) {
  start(folder_ / "run");
  const auto gateways = array_->children();
  ::kill(gateways.at("gateway 1"), SIGSTOP);
  ::kill(gateways.at("gateway 0"), SIGKILL);
  EXPECT_TRUE(eventually([&] {
    return ask(0, access_.token, "/api/v1/audit").status == 503 &&
           ask(0, access_.token, "/api/v1/summary").body.find(R"("stale":0)") != std::string::npos;
  }));
  RunningTidal backup{{"backup", folder_ / "backup", "--gateway", access_.gateways[0],
                       "--token-file", run_ / "gateway.token"}};
  std::this_thread::sleep_for(500ms);
  ::kill(gateways.at("gateway 1"), SIGCONT);
  EXPECT_EQ(backup.end_with(0), 0) << backup.output();
}

TEST_F(Accounts, ABackupIsRestoredIntoAnEmptySite) {
  const std::string backup = folder_ / "backup";
  start(folder_ / "old");
  tidal({"account", "add", "ada", "--role", "viewer", "--password-file", password_file});
  tidal({"set", "--turbine", "1", "--power-kw", "7", "--stop"});
  const Json parameter = get("/api/v1/parameters")["parameters"][0];
  const std::string name = parameter["name"];
  tidal({"parameters", "set", "--turbine", "0", name + '=' + parameter["minimum"].dump()});
  ASSERT_TRUE(eventually([&] {
    return ask(1, access_.token, "/api/v1/status").body.find("7000,") != std::string::npos;
  }));
  tidal({"backup", backup});
  array_.reset();

  start(folder_ / "new");
  std::filesystem::copy(backup, folder_ / "short");
  resize_file(folder_ / "short", std::filesystem::file_size(backup) - 10);
  tidal({"restore", folder_ / "short", "--setpoints"}, 2);
  EXPECT_EQ(get("/api/v1/turbines/1")["power_limit_w"], 500'000);

  tidal({"restore", backup, "--setpoints", "--ledgers"});
  for (const int gateway : {0, 1}) {
    EXPECT_NE(ask(gateway, access_.token, "/api/v1/accounts").body.find("\"ada\""),
              std::string::npos);
  }
  EXPECT_TRUE(eventually([&] {
    const Json turbine = get("/api/v1/turbines/1");
    return turbine["power_limit_w"] == 7'000 && turbine["run"] == false &&
           get("/api/v1/parameters")["turbines"][0]["parameters"][name] == parameter["minimum"];
  }));
  // Its setpoints were already as in the backup. That they are saved takes an order to prove.
  EXPECT_TRUE(eventually([&] { return get("/api/v1/turbines/0")["revision"] == 2; }));
  EXPECT_TRUE(has_audited({{"action", "account.add"}, {"subject", "ada"}}));
  tidal({"login", "ada", "--password-file", password_file});
}

TEST_F(Accounts, ABackupIsRestoredWithItsLawItsLongEntriesAndLowerRatings) {
  const std::string backup = folder_ / "backup";
  start(folder_ / "old");
  tidal({"law", "rollout", "storm_control", "--all", "--untested"});
  tidal({"parameters", "set", "cut_out_mm_s=2200", "--all"});
  tidal({"lock", "--turbine", "1", "--reason", "divers"});
  // As an older build may have left it on a disk.
  const Json entry{{"action", "long"}, {"detail", std::string(70'000, '"')}};
  const Json row{{"number", 1},          {"tick", 1},
                 {"utc_ms", 1},          {"kind", "deed"},
                 {"body", entry.dump()}, {"expires_utc_ms", 1LL << 42U}};
  const std::string text = Json{{"life", 7}, {"after", 0}, {"through", 1}, {"rows", {row}}}.dump();
  for (std::size_t offset = 0; offset < text.size(); offset += 100'000) {
    const std::string path = fmt::format("ledgers/audit?total={}&offset={}", text.size(), offset);
    const std::string piece = Json(text.substr(offset, 100'000)).dump();
    ASSERT_EQ(gateway::Client{access_}.send("POST", "/api/v1/" + path, piece).status, 200);
  }
  const auto has_long_entry = [&] {
    return ask(0, access_.token, "/api/v1/audit?action=long").body.size() > 140'000;
  };
  ASSERT_TRUE(eventually(has_long_entry));
  const TurbineId turbines = get("/api/v1/summary")["turbines"];
  tidal({"backup", backup});
  array_.reset();

  const LoopbackLease lease{loopback_config(turbines, 3)};
  SiteConfig site{lease.config()};
  site.array.types.own().ratings.power_w = 470'000;
  write_private_file(folder_ / "array.toml", to_toml(site));
  start(folder_ / "new", {"--config", folder_ / "array.toml"});
  tidal({"restore", backup, "--setpoints", "--ledgers"});
  EXPECT_TRUE(eventually([&] {
    const Json turbine = get("/api/v1/parameters")["turbines"][0];
    return turbine["law"] == "storm_control" && turbine["parameters"]["cut_out_mm_s"] == 2200 &&
           get("/api/v1/turbines/1").contains("locks") && has_long_entry();
  }));
  EXPECT_EQ(get("/api/v1/turbines/1")["power_limit_w"], 470'000);
}

// The backup's order has an ordinal as from a site whose cycles had run for much longer.
TEST_F(Accounts, ARestoreBringsBackAnExportLimitOnlyIfNoneWasSetSince) {
  const std::string backup = folder_ / "backup";
  const auto post = [&](const std::string& path, const Json& body) {
    return gateway::Client{access_}.send("POST", "/api/v1/" + path, body.dump()).status;
  };
  const auto is_limit = [&](int limit_w) {
    return get("/api/v1/export-limit")["limit_w"] == limit_w;
  };
  start(folder_ / "old");
  const Json order{{"ordinal", 1LL << 52U}, {"limit_w", 700'000}, {"ramp_w_s", 0}, {"from_w", 0},
                   {"from_cycle", 0},       {"in_service", 2},    {"numbered", 2}};
  const Json row{{"number", 1},          {"tick", 1},
                 {"utc_ms", 1},          {"kind", "export_limit"},
                 {"body", order.dump()}, {"expires_utc_ms", 1LL << 42U}};
  ASSERT_EQ(post("ledgers/accounts", {{"life", 7}, {"after", 0}, {"through", 1}, {"rows", {row}}}),
            200);
  for (const int gateway : {0, 1}) {
    ASSERT_TRUE(eventually([&] {
      const gateway::Reply reply = ask(gateway, access_.token, "/api/v1/ledgers/accounts?life=7");
      return reply.body.find("export_limit") != std::string::npos;
    }));
  }
  tidal({"backup", backup});
  array_.reset();

  start(folder_ / "unlimited");
  tidal({"restore", backup, "--ledgers"});
  EXPECT_TRUE(eventually([&] { return is_limit(700'000); }));
  array_.reset();

  start(folder_ / "limited");
  ASSERT_TRUE(eventually([&] { return post("export-limit", {{"limit_w", 300'000}}) == 200; }));
  ASSERT_TRUE(eventually([&] { return is_limit(300'000); }));
  tidal({"restore", backup, "--ledgers"});
  EXPECT_TRUE(is_limit(300'000));
}

// The gateways act on each segment as it comes, and a restore may break off after any of them.
TEST_F(Accounts, ARestoreSendsNoExportOrderThatWasReplaced) {
  const auto row = [](int number, const char* kind, const Json& body) {
    return Json{{"number", number}, {"tick", number},      {"utc_ms", 1},
                {"kind", kind},     {"body", body.dump()}, {"expires_utc_ms", 1LL << 42U}};
  };
  const auto order = [](int ordinal) {
    return Json{{"ordinal", ordinal}, {"limit_w", nullptr}, {"ramp_w_s", 0}, {"from_w", 0},
                {"from_cycle", 0},    {"in_service", 2},    {"numbered", 2}};
  };
  const Json lock{{"holder", "olga"}, {"reason", "divers"}, {"turbines", {1, 900}}};
  const Json ending = row(4, "lock_ended", {{"entries", {{1, 2, 7}}}});
  const Json rows{row(1, "export_limit", order(1)), row(2, "lock", lock),
                  row(3, "export_limit", order(2)), ending};
  const auto restored_rows = [&] {
    const gateway::Reply reply = gateway::Client{access_}.get("/api/v1/ledgers/accounts?life=7");
    return reply.status == 200 ? Json::parse(reply.body)["rows"] : Json::array();
  };
  start(folder_ / "old");
  const Json segment{{"life", 7}, {"after", 0}, {"through", 4}, {"rows", rows}};
  ASSERT_EQ(
      gateway::Client{access_}.send("POST", "/api/v1/ledgers/accounts", segment.dump()).status,
      200);
  for (const int gateway : {0, 1}) {
    ASSERT_TRUE(eventually([&] {
      const gateway::Reply reply = ask(gateway, access_.token, "/api/v1/ledgers/accounts?life=7");
      return reply.body.find("lock_ended") != std::string::npos;
    }));
  }
  tidal({"backup", folder_ / "backup"});
  array_.reset();

  start(folder_ / "new");
  tidal({"restore", folder_ / "backup", "--ledgers"});
  Json restored;
  ASSERT_TRUE(eventually([&] { return !(restored = restored_rows()).empty(); }));
  EXPECT_EQ(restored, (Json{row(2, "lock", lock), rows[2], ending}));
}

// The backup's entries have ticks as after a wall clock that was once decades ahead.
TEST_F(Accounts, ARestoreKeepsAnAccountAndAWebhookThatWereMadeSinceWhateverItsTicks) {
  const auto row = [](int number, const char* kind, const Json& body) {
    return Json{{"number", number},    {"tick", (1LL << 52U) + number},
                {"utc_ms", 1},         {"kind", kind},
                {"body", body.dump()}, {"expires_utc_ms", 1LL << 42U}};
  };
  const Json account{{"id", "old"}, {"name", "ada"}, {"role", "engineer"}};
  const Json webhook{{"url", "http://127.0.0.1:9/old"},
                     {"secret", ""},
                     {"priority", 0},
                     {"since_utc_ms", 1},
                     {"gateway", 0}};
  const Json rows{row(1, "account", account), row(2, "webhook", webhook)};
  const Json segment{{"life", 7}, {"after", 0}, {"through", 2}, {"rows", rows}};
  const auto both_have_them = [&] {
    return std::ranges::all_of(std::array{0, 1}, [&](int gateway) {
      const gateway::Reply reply = ask(gateway, access_.token, "/api/v1/ledgers/accounts?life=7");
      return reply.body.find("webhook") != std::string::npos;
    });
  };
  start(folder_ / "old");
  gateway::Client{access_}.send("POST", "/api/v1/ledgers/accounts", segment.dump());
  ASSERT_TRUE(eventually(both_have_them));
  ASSERT_THAT(get("/api/v1/webhook").dump(), HasSubstr("/old"));
  tidal({"backup", folder_ / "backup"});
  array_.reset();

  start(folder_ / "new");
  tidal({"account", "add", "ada", "--role", "viewer", "--password-file", password_file});
  tidal({"webhook", "set", "http://127.0.0.1:9/new"});
  tidal({"restore", folder_ / "backup", "--ledgers"});
  ASSERT_TRUE(eventually(both_have_them));
  EXPECT_TRUE(eventually([&] {
    return get("/api/v1/accounts")["accounts"][0]["role"] == "viewer" &&
           get("/api/v1/webhook").dump().find("/new") != std::string::npos;
  }));
}

TEST_F(Accounts, ARestoreThatItsCallerMayNotFinishChangesNothing) {
  start(folder_ / "run");
  tidal({"account", "add", "ada", "--role", "engineer", "--password-file", password_file});
  tidal({"backup", folder_ / "backup"});
  tidal({"set", "--turbine", "1", "--stop"});
  ASSERT_TRUE(eventually([&] { return get("/api/v1/turbines/1")["run"] == false; }));
  tidal({"login", "ada", "--password-file", password_file});
  tidal({"restore", folder_ / "backup", "--setpoints", "--ledgers"}, 2);
  EXPECT_EQ(get("/api/v1/turbines/1")["run"], false);
}

TEST_F(Accounts, OnlyTlsIsServedOffLoopback) {
  const LoopbackLease lease{loopback_config(1, 3)};
  SiteConfig site{lease.config()};
  for (GatewayConfig& gateway : site.array.gateways) gateway.http_address = "0.0.0.0";
  write_private_file(folder_ / "array.toml", to_toml(site));
  start(folder_ / "run", {"--config", folder_ / "array.toml"});
  ASSERT_THAT(access_.gateways[0], testing::StartsWith("https://"));
  tidal({"status"});
  EXPECT_EQ(gateway::Client({{"http" + access_.gateways[0].substr(5)}, "x"}).get("/healthz").status,
            0);
  array_.reset();

  const std::string config = run_ / "array.toml";
  std::filesystem::copy(folder_ / "array.toml", config);
  ASSERT_EQ(RunningTidal({"init", run_}).end_with(0), 0);
  const auto machine = run_ / "machines" / site.array.gateways[0].ports.address;
  remove(machine / "gateway.pem");
  RunningTidal bare{host_command(machine / "array.toml", "--gateway", 0)};
  EXPECT_EQ(bare.end_with(0), 2);
  EXPECT_THAT(bare.output(), HasSubstr("needs TLS"));
}

// The order comes between the restore's reading and its first change, as one does that another
// gateway has only just saved.
TEST_F(Accounts, ARestoreDoesNotSucceedOverAChangeThatItHadNotSeen) {
  const std::string backup = folder_ / "backup";
  start(folder_ / "run");
  tidal({"set", "--turbine", "1", "--stop"});
  tidal({"backup", backup});
  bool has_started = false;
  const GatewayProxy proxy{[&](const gateway::HttpRequest& request) {
    if (request.method == "POST" && !std::exchange(has_started, true)) {
      gateway::Client client{access_.only(access_.gateways.front())};
      EXPECT_TRUE(client.submit({{1}, {.run = true}}).succeeded());
    }
    return pass_on(0, request);
  }};
  const Arguments restore = through({proxy.url()}, {"restore", backup, "--setpoints"});
  EXPECT_THAT(run_tidal(restore, 1), HasSubstr("Left out: turbines 1."));
  run_tidal(restore);
  EXPECT_EQ(get("/api/v1/turbines/1")["run"], false);
}

// The proxy says of the second gateway's disk that it has nothing, the first three times.
TEST_F(Accounts, ARestoreWaitsForTheDiskOfEveryGatewayWhetherNamedOrNot) {
  const std::string backup = folder_ / "backup";
  start(folder_ / "run");
  tidal({"backup", backup});
  for (const bool is_named : {true, false}) {
    std::atomic<int> asked = 0;
    const GatewayProxy proxy{[&](const gateway::HttpRequest& request) {
      gateway::Reply reply = pass_on(is_named ? 1 : 0, request);
      const char* query = is_named ? "ledgers/audit" : "ledgers/audit?everywhere=1";
      if (request.method == "GET" && request.target.ends_with(query) && ++asked <= 3)
        reply.body = R"({"by_life":[]})";
      // So that the restore itself goes through the first gateway.
      if (is_named && request.target.find("ledgers/") == std::string::npos) reply.status = 503;
      return reply;
    }};
    std::vector urls{proxy.url()};
    if (is_named) urls.insert(urls.begin(), access_.gateways[0]);
    run_tidal(through(urls, {"restore", backup, "--ledgers"}));
    EXPECT_GT(asked, 3) << is_named;
  }
}

// The proxy shows the status from before the stop for as long as a gateway may.
TEST_F(Accounts, ABackupHasAChangeThatItsGatewayHadYetToHearOf) {
  const std::string backup = folder_ / "backup";
  start(folder_ / "run");
  const gateway::Reply before = ask(0, access_.token, "/api/v1/status");
  tidal({"set", "--turbine", "1", "--stop"});
  std::optional<std::chrono::steady_clock::time_point> began;
  const GatewayProxy proxy{[&](const gateway::HttpRequest& request) {
    const auto now = std::chrono::steady_clock::now();
    began = began.value_or(now);
    return request.target == "/api/v1/status" && now < *began + 790ms ? before
                                                                      : pass_on(0, request);
  }};
  run_tidal(through({proxy.url()}, {"backup", backup}));
  Json values;
  std::ifstream{backup} >> values;
  EXPECT_EQ(values["turbines"][1]["setpoints"]["run"], false);
}

}  // namespace
}  // namespace tidal
