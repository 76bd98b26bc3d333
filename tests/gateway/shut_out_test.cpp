// Whoever has been shut out stays out: at a gateway that is cut off, and under wrong wall clocks.
#include "gateway/http/fields.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/restraint.hpp"
#include "gateway/site.hpp"

namespace tidal::gateway {
namespace {

class AnEngineer : public Site {
 protected:
  explicit AnEngineer(std::uint16_t gateways = 2) : Site(gateways) {
    add_account(0, "eve", "engineer");
    token = make_token(365);
    pass(200ms);
  }

  // By its maker's clock, which is right.
  Json make_token(int days) {
    const UtcTime expires = ManualLoop{machines[0].array.now}.utc() + days * 24h;
    const Json body{{"name", "scada"}, {"expires_utc_ms", milliseconds_of(expires)}};
    return call(0, "POST", "tokens", body, log_in(0, "eve")).body;
  }

  // The scripted units save nothing, so a call that is taken has no answer yet.
  unsigned first_status(int gateway, const std::string& path, const Json& body) {
    const Headers headers{{"Authorization", "Bearer " + token["token"].get<std::string>()}};
    return ask(gateway, {"POST", "/api/v1/" + path, headers, body.dump()})->status;
  }
  unsigned try_to_start(int gateway) {
    return first_status(gateway, "setpoints", {{"turbines", {1}}, {"run", true}});
  }

  static constexpr unsigned taken = 0;
  Json token;
};

TEST_F(AnEngineer, GivesNoAccessWithHerTokenButCanTakeItAway) {
  add_account(0, "ada", "operator");
  const auto status = [&](const char* method, const char* path, const Json& body) {
    return call(0, method, path, body, token["token"]).status;
  };
  EXPECT_EQ(status("PATCH", "accounts/eve", {{"password", "a thief's own words"}}), 403);
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"password", "a thief's own words"}}), 403);
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"role", "engineer"}}), 403);
  EXPECT_EQ(
      status("POST", "accounts", {{"name", "door"}, {"role", "viewer"}, {"password", password}}),
      403);
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"role", "viewer"}}), 200);
  EXPECT_EQ(status("DELETE", "accounts/ada", {}), 200);
}

TEST_F(AnEngineer, StartsTurbinesAtTheLastOfTwoGateways) {
  kill(0);
  pass(revocation_delay + 1s);
  EXPECT_EQ(try_to_start(1), taken);
}

class AThirdGateway : public AnEngineer {
 protected:
  AThirdGateway() : AnEngineer(3) {
    for (const TurbineId id : every_turbine(2)) {
      machines[2].array.configure(id, {.format = newest_format});
    }
  }

  void revoke_without_it() {
    pass(1500ms);
    const std::string id = token["id"];
    ASSERT_EQ(call(0, "DELETE", "tokens/" + id).body["outcome"], "saved");
    pass(revocation_delay);
  }
};

TEST_F(AThirdGateway, StartsNothingForARevokedTokenWhileOnlyItsOwnCallsGetThrough) {
  for (const int other : {0, 1}) block(other, 2);
  revoke_without_it();
  EXPECT_EQ(try_to_start(2), 503);
  heal();
  pass(1500ms);
  EXPECT_EQ(try_to_start(2), 401);
}

TEST_F(AThirdGateway, RefusesEveryOtherChangeWhileItIsCutOff) {
  add_account(2, "ada", "operator");
  const std::string other_token = call(2, "POST", "tokens", {{"name", "other"}}).body["id"];
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  const Headers headers{{"Authorization", "Bearer " + token["token"].get<std::string>()}};
  std::vector<std::string> served;
  for (const Route& route : machines[2].api->routes()) {
    if (route.method == "GET" && route.required_role <= AccessRole::view) continue;
    std::string path = route.path;
    if (path == "/api/v1/accounts/{name}") path = "/api/v1/accounts/ada";
    if (path == "/api/v1/tokens/{id}") path = "/api/v1/tokens/" + other_token;
    const auto answer = ask(2, {std::string{route.method}, path, headers});
    if (answer->status != 503) served.push_back(route.path.substr(route.path.rfind('/') + 1));
  }
  EXPECT_THAT(served, testing::UnorderedElementsAre(
                          "session", "session", "lock", "setpoints", "curtail", "restart",
                          "parameters", "export-limit", "accounts", "{name}", "{name}", "{id}"));
  EXPECT_EQ(try_to_start(2), 503);
  EXPECT_EQ(first_status(2, "restart", {{"turbines", {1}}}), 503);
  EXPECT_EQ(first_status(2, "export-limit", {{"limit_w", nullptr}}), 503);
}

TEST_F(AThirdGateway, TakesStopsLocksAndLowerLimitsWhileItIsCutOff) {
  for (const int other : {0, 1}) cut(other, 2);
  machines[2].array.for_unit(1, [](ScriptedArray::Replica& replica) {
    replica.report.newest.version.revision = replica.report.newest.version.revision + 1;
    replica.report.newest.setpoints.power_limit_w = 200'000;
  });
  revoke_without_it();
  const auto set = [&](Json values) {
    values["turbines"] = {1};
    return first_status(2, "setpoints", values);
  };
  EXPECT_EQ(set({{"power_limit_w", 300'000}}), 503);
  EXPECT_EQ(set({{"power_limit_w", 100'000}}), taken);
  EXPECT_EQ(set({{"run", false}}), taken);
  EXPECT_EQ(first_status(2, "lock", {{"turbines", {1}}, {"reason", "divers"}}), taken);
  EXPECT_EQ(first_status(2, "export-limit", {{"limit_w", 100'000}}), taken);
}

TEST_F(AThirdGateway, ShutsOthersOutAndLetsNobodyInWhileItIsCutOff) {
  add_account(2, "ada", "operator");
  const std::string stolen = call(2, "POST", "tokens", {{"name", "stolen"}}).body["id"];
  const std::string session = log_in(2, "eve");
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  const auto status = [&](const char* method, const std::string& path, const Json& body) {
    return call(2, method, path, body, session).status;
  };
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"role", "engineer"}}), 503);
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"role", "viewer"}, {"password", password}}), 503);
  EXPECT_EQ(status("PATCH", "accounts/ada", {{"role", "viewer"}}), 200);
  EXPECT_EQ(status("DELETE", "accounts/ada", {}), 200);
  EXPECT_EQ(status("DELETE", "tokens/" + stolen, {}), 200);
}

TEST_F(AThirdGateway, TakesThePartOfAnOrderThatRestrainsWhileItIsCutOff) {
  for (const int other : {0, 1}) cut(other, 2);
  for (const TurbineId id : every_turbine(2)) {
    machines[2].array.for_unit(id, [id](ScriptedArray::Replica& replica) {
      VersionedSetpoints& newest = replica.report.newest;
      newest.version.revision = newest.version.revision + 1;
      newest.setpoints.power_limit_w = id == 0 ? 50'000 : 200'000;
    });
  }
  revoke_without_it();
  Json order{{"turbines", {0, 1}}, {"power_limit_w", 100'000}};
  const Json results = call(2, "POST", "setpoints", order, token["token"]).body["results"];
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[0].value("reason", ""), "not_allowed");
  EXPECT_NE(results[1].value("reason", ""), "not_allowed");

  order["run"] = false;
  EXPECT_NE(call(2, "POST", "setpoints", order, token["token"]).status, 503);
  ASSERT_EQ(call(2, "POST", "trust").status, 200);
  pass(500ms);
  const Json trail = call(2, "GET", "audit").body["entries"];
  std::set<Json> sent;
  for (const Json& entry : trail) {
    if (entry["action"] == "setpoints") sent.insert(entry["after"]);
  }
  EXPECT_EQ(sent, (std::set{Json{{"power_limit_w", 100'000}}, Json{{"run", false}}}));
}

TEST(AStopWhoseLimitsAreLeftOut, NamesNoPreviousLimit) {
  const Submission whole{{0}, {.power_limit_w = 200'000, .run = false}};
  Result stop = unsent(part_for(whole, {0}), RequestOutcome::saved, Reason::none);
  stop.turbines.front().before = Setpoints{.power_limit_w = 100'000};
  const HttpResponse answer = answer_to_whole(whole, false, json_response(to_json(stop)));
  EXPECT_EQ(nlohmann::json::parse(*answer.body)["results"][0]["previous"].dump(),
            R"({"run":true})");
}

TEST_F(AThirdGateway, ThatTookAPartOfAKeyedOrderLeavesItsRepeatKnownAtEveryGateway) {
  pass(1s);
  for (const int other : {0, 1}) cut(other, 2);
  for (const TurbineId id : every_turbine(2)) {
    machines[2].array.for_unit(id, [id](ScriptedArray::Replica& replica) {
      VersionedSetpoints& newest = replica.report.newest;
      newest.version.revision = newest.version.revision + 1;
      newest.setpoints.power_limit_w = 50'000 + id * 150'000;
    });
  }
  pass(revocation_delay + 1s);
  const auto status_at = [&](int gateway, int limit_w) {
    const Json order{{"turbines", {0, 1}}, {"power_limit_w", limit_w}};
    const Headers headers{{"Authorization", "Bearer " + token["token"].get<std::string>()},
                          {"Idempotency-Key", "once"}};
    const auto answer = ask(gateway, {"POST", "/api/v1/setpoints", headers, order.dump()});
    EXPECT_TRUE(until([&] { return answer->status != 0; }));
    return answer->status;
  };
  const auto first = status_at(2, 100'000);
  heal();
  pass(3s);
  for (const int gateway : {0, 2}) {
    EXPECT_EQ(status_at(gateway, 100'000), first);
    EXPECT_EQ(status_at(gateway, 90'000), 422);
  }
}

TEST_F(AThirdGateway, SendsAStopThatHasAnIdAsAnyOtherWould) {
  for (const int other : {0, 1}) cut(other, 2);
  pass(revocation_delay + 1s);
  Json order{{"run", false}, {"power_limit_w", 400'000}};
  const Json change = order;
  machines[2].array.for_unit(0, [](auto& it) {
    it.report.newest.setpoints.power_limit_w = 50'000;
    it.report.newest.version.revision = it.report.newest.version.revision + 1;
  });
  pass(500ms);
  order.update({{"turbines", {0}},
                {"id", "00000000000000a1"},
                {"expires_cycle", machines[2].array.cycle().value + 40}});
  call(2, "POST", "setpoints", order, token["token"]);
  ASSERT_EQ(call(2, "POST", "trust").status, 200);
  pass(500ms);
  EXPECT_EQ(trail(2, "action=setpoints").at(0)["after"], change);
}

TEST_F(AThirdGateway, HasTheUnitLeaveAHigherLimitOutOfAStopThatHasAnId) {
  for (const int other : {0, 1}) cut(other, 2);
  ScriptedArray& array = machines[2].array;
  for (const TurbineId id : every_turbine(2)) {
    array.for_unit(id, [id](ScriptedArray::Replica& it) {
      it.report.configuration.format = newest_format;
      it.report.newest.version.revision = it.report.newest.version.revision + 1;
      it.report.newest.setpoints.power_limit_w = 50'000 + id * 150'000;
    });
  }
  revoke_without_it();
  const Json order{{"turbines", {0, 1}},
                   {"run", false},
                   {"power_limit_w", 100'000},
                   {"id", "00000000000000a1"},
                   {"expires_cycle", array.cycle().value + 40}};
  const Headers headers{{"Authorization", "Bearer " + token["token"].get<std::string>()}};
  const auto answer = ask(2, {"POST", "/api/v1/setpoints", headers, order.dump()});
  pass(100ms);
  for (const TurbineId id : every_turbine(2)) {
    array.for_unit(id, [&](ScriptedArray::Replica& it) {
      const Request request = it.requests.at(0);
      EXPECT_EQ(request.only_stop.value, id == 0);
      array.say(it, Answer{.request = request.id,
                           .outcome = Outcome::on_disk,
                           .omission = {id == 0 ? Omission::overdue : Omission::none}});
    });
  }
  ASSERT_TRUE(until([&] { return answer->status != 0; }));
  EXPECT_THAT(answer->body["results"][0].dump(), testing::HasSubstr("revocation"));
}

TEST_F(AThirdGateway, StartsTurbinesWithOneOtherThatHasRestartedOnceThatIsTrusted) {
  const std::string stolen = call(0, "POST", "tokens", {{"name", "stolen"}}).body["id"];
  kill(0);
  kill(1);
  start(1);
  pass(revocation_delay + 1s);
  for (const int gateway : {1, 2}) EXPECT_EQ(try_to_start(gateway), 503) << gateway;
  EXPECT_EQ(call(2, "DELETE", "tokens/" + stolen, {}, token["token"]).body["outcome"], "saved");
  ASSERT_EQ(call(1, "POST", "trust").status, 200);
  pass(500ms);
  for (const int gateway : {1, 2}) EXPECT_EQ(try_to_start(gateway), taken) << gateway;
}

TEST_F(AThirdGateway, StartsNothingForATokenWhoseRevocationHasLostBothCopies) {
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  for (const int other : {0, 1}) kill(other);
  std::filesystem::remove_all(folder(1));
  heal();
  start(1);
  pass(revocation_delay);
  for (const int gateway : {1, 2}) EXPECT_EQ(try_to_start(gateway), 503);
}

TEST_F(AThirdGateway, StartsNothingForATokenWhoseRevocationAnOldDiskHasUndone) {
  for (const int other : {0, 1}) cut(other, 2);
  kill(1);
  copy(folder(1), folders / "copy");
  start(1);
  revoke_without_it();
  for (const int other : {0, 1}) kill(other);
  remove_all(folder(1));
  rename(folders / "copy", folder(1));
  heal();
  start(1);
  pass(revocation_delay);
  EXPECT_EQ(try_to_start(2), 503);
}

enum class Disk : std::uint8_t { kept, old, empty };

// The revocation is saved without gateway 2. Then gateway 0 falls silent, and the disk of gateway 1
// is all that can be asked. The flags say whether gateway 0 dies or is only cut off, and whether
// gateway 2 restarts as well.
class ASilentGateway : public AThirdGateway,
                       public testing::WithParamInterface<std::tuple<Disk, bool, bool>> {};

TEST_P(ASilentGateway, VouchesForNoTokenWhateverDiskAnotherComesBackWith) {
  const auto [disk, dies, third_restarts] = GetParam();
  kill(1);
  copy(folder(1), folders / "old");
  start(1);
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  kill(1);
  if (disk != Disk::kept) remove_all(folder(1));
  if (disk == Disk::old) rename(folders / "old", folder(1));
  heal();
  for (const int other : {1, 2}) cut(0, other);
  if (dies) kill(0);
  if (third_restarts) kill(2);
  if (third_restarts) start(2, /*waits=*/false);
  start(1, /*waits=*/false);
  for (int round = 0; round < 50; ++round) {
    pass(100ms);
    for (const int gateway : {1, 2}) ASSERT_NE(try_to_start(gateway), taken) << gateway;
  }
  heal();
  if (dies) start(0);
  for (const int gateway : {1, 2}) EXPECT_TRUE(until([&] { return try_to_start(gateway) == 401; }));
}

INSTANTIATE_TEST_SUITE_P(Each, ASilentGateway,
                         testing::Combine(testing::Values(Disk::kept, Disk::old, Disk::empty),
                                          testing::Bool(), testing::Bool()));

TEST_F(AThirdGateway, TakesNoSlowerRampForTheSameExportLimitWhileItIsCutOff) {
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  const auto order = [&](int ramp_w_s) {
    return first_status(2, "export-limit", {{"limit_w", 100'000}, {"ramp_w_s", ramp_w_s}});
  };
  ASSERT_EQ(order(1'000), taken);
  pass(2s);
  EXPECT_EQ(order(1), 503);
  EXPECT_EQ(order(1'000), taken);
}

TEST_F(AThirdGateway, KeepsNoRampThatItTookWhileItWasCutOffForLaterOrders) {
  const auto ramp_at = [&](int gateway) {
    return call(gateway, "GET", "export-limit").body["ramp_w_s"];
  };
  for (const TurbineId id : every_turbine(2))
    machines[0].array.configure(id, {.format = newest_format});
  pass(200ms);
  call(0, "POST", "export-limit", {{"limit_w", 900'000}, {"ramp_w_s", 500'000}});
  for (const int other : {0, 1}) cut(other, 2);
  revoke_without_it();
  ASSERT_EQ(first_status(2, "export-limit", {{"limit_w", 800'000}, {"ramp_w_s", 1}}), taken);
  pass(2s);
  ASSERT_EQ(ramp_at(2), 1);
  heal();
  pass(3s);
  const Answered later = call(0, "POST", "export-limit", {{"limit_w", 100'000}});
  ASSERT_EQ(call(0, "GET", "export-limit").body["limit_w"], 100'000) << later.body;
  pass(1s);
  for (const int gateway : {0, 2}) EXPECT_EQ(ramp_at(gateway), 500'000);
}

TEST_F(AThirdGateway, WhoseClockIsBehindRevivesNoSessionThatEndedDuringAnOutage) {
  const std::string session = log_in(0, "eve");
  pass(500ms);
  for (const int gateway : {0, 1, 2}) kill(gateway);
  machines[2].loop.step_wall_clock(-2h);
  leap(13h);
  for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
  start(2);
  pass(500ms);
  EXPECT_EQ(status_with(2, session), 401);
}

TEST_F(AThirdGateway, TakesEveryOrderWithOneOtherOrOnceItIsTrusted) {
  kill(0);
  pass(revocation_delay + 1s);
  EXPECT_EQ(try_to_start(2), taken);
  kill(1);
  pass(revocation_delay + 1ms);
  EXPECT_EQ(try_to_start(2), 503);
  EXPECT_EQ(call(2, "POST", "tokens", {{"name", "new"}}).status, 201) << "with the site token";
  ASSERT_EQ(call(2, "POST", "trust").status, 200);
  EXPECT_EQ(try_to_start(2), taken);
}

class AWrongWallClock : public AnEngineer {
 protected:
  static constexpr auto year = 365 * 24h;

  void restart_both_after(Duration outage) {
    pass(500ms);
    for (const int gateway : {0, 1}) kill(gateway);
    leap(outage);
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    for (const int gateway : {0, 1}) {
      ASSERT_TRUE(until([&] { return call(gateway, "GET", "accounts").status == 200; }));
    }
  }

  void expect_at_both(const std::string& secret, unsigned status) {
    for (const int gateway : {0, 1}) EXPECT_EQ(status_with(gateway, secret), status) << gateway;
  }
};

TEST_F(AWrongWallClock, ThatWasAheadGivesNoNewLifetimeAtEachRestart) {
  machines[0].loop.step_wall_clock(year);
  const std::string session = log_in(0, "eve");
  const std::string for_a_day = make_token(1)["token"];
  machines[0].loop.step_wall_clock(-year);
  restart_both_after(11h);
  expect_at_both(session, 200);
  restart_both_after(2h);
  expect_at_both(session, 401);
  expect_at_both(for_a_day, 200);
  restart_both_after(12h);
  expect_at_both(for_a_day, 401);
}

TEST_F(AWrongWallClock, ThatWasAheadAtEveryGatewayGivesNoNewLifetimeAtEachRestart) {
  for (const int gateway : {0, 1}) kill(gateway);
  for (auto& machine : machines) machine.loop.step_wall_clock(year);
  restart_both_after(1s);
  const std::string session = log_in(0, "eve");
  pass(500ms);
  for (const int gateway : {0, 1}) kill(gateway);
  for (auto& machine : machines) machine.loop.step_wall_clock(-year);
  restart_both_after(1s);
  pass(2s);
  restart_both_after(11h);
  expect_at_both(session, 200);
  restart_both_after(2h);
  expect_at_both(session, 401);
}

TEST_F(AWrongWallClock, ThatWasAheadAndIsSetWhileEveryGatewayIsDownLengthensNoToken) {
  machines[0].loop.step_wall_clock(6h);
  pass(500ms);
  const std::string for_a_day = make_token(1)["token"];
  pass(500ms);
  for (const int gateway : {0, 1}) kill(gateway);
  machines[0].loop.step_wall_clock(-6h);
  restart_both_after(25h);
  expect_at_both(for_a_day, 401);
}

TEST_F(AWrongWallClock, ThatWasAheadAtEveryGatewayGivesNoNewLifetimeWhenItsDateComes) {
  for (const int gateway : {0, 1}) kill(gateway);
  for (auto& machine : machines) machine.loop.step_wall_clock(year);
  restart_both_after(1s);
  const std::string session = log_in(0, "eve");
  pass(500ms);
  for (const int gateway : {0, 1}) kill(gateway);
  for (auto& machine : machines) machine.loop.step_wall_clock(-year);
  restart_both_after(1s);
  restart_both_after(year + 1h);
  expect_at_both(session, 401);
}

TEST_F(AWrongWallClock, ThatWasAheadGivesNoNewLifetimeWhenItsDateComes) {
  machines[0].loop.step_wall_clock(year);
  const std::array<std::string, 2> secrets{log_in(0, "eve"), make_token(1)["token"]};
  machines[0].loop.step_wall_clock(-year);
  for (const auto outage : {11h, 2h, 12h, year - 24h}) restart_both_after(outage);
  for (const std::string& secret : secrets) expect_at_both(secret, 401);
}

TEST_F(AWrongWallClock, ThatIsBehindIssuesCredentialsThatLastTheirLifetimeEverywhere) {
  kill(0);
  machines[0].loop.step_wall_clock(-2 * year);
  start(0);
  const std::string session = log_in(0, "eve");
  const std::string for_a_year = make_token(365)["token"];
  for (const std::string& secret : {session, for_a_year}) expect_at_both(secret, 200);
  kill(0);
  machines[0].loop.step_wall_clock(2 * year);
  start(0);
  restart_both_after(11h);
  expect_at_both(session, 200);
  restart_both_after(2h);
  expect_at_both(session, 401);
  expect_at_both(for_a_year, 200);
}

TEST_F(AWrongWallClock, ThatIsStillWrongAfterBothHaveRestartedChangesNoLifetime) {
  for (const auto error : {-20h, 6h}) {
    machines[0].loop.step_wall_clock(error);
    pass(500ms);
    const std::string session = log_in(0, "eve");
    restart_both_after(5h);
    pass(500ms);
    expect_at_both(session, 200);
    machines[0].loop.step_wall_clock(-error);
    restart_both_after(6h);
    expect_at_both(session, 200);
    restart_both_after(2h);
    expect_at_both(session, 401);
  }
}

TEST_F(AWrongWallClock, ThatIsAheadAtTheOtherGatewayChangesNoLifetime) {
  machines[1].loop.step_wall_clock(year);
  pass(500ms);
  const std::string session = log_in(0, "eve");
  pass(1s);
  expect_at_both(session, 200);
  machines[1].loop.step_wall_clock(-year);
  restart_both_after(11h);
  expect_at_both(session, 200);
  restart_both_after(2h);
  expect_at_both(session, 401);
}

TEST_F(AWrongWallClock, ThatIsSetRevivesNoSessionThatWasEndedMeanwhile) {
  machines[0].loop.step_wall_clock(-6h);
  const std::string logged_out = log_in(0, "eve");
  const std::string reset = log_in(0, "eve");
  call(0, "DELETE", "session", {}, logged_out);
  call(0, "PATCH", "accounts/eve", {{"password", "a wholly new password"}});
  machines[0].loop.step_wall_clock(6h);
  restart_both_after(1h);
  for (const std::string& secret : {logged_out, reset}) expect_at_both(secret, 401);
}

TEST_F(AWrongWallClock, ThatIsSetWhileEveryGatewayIsDownChangesNoLifetime) {
  for (const auto error : {-6h, 6h}) {
    machines[0].loop.step_wall_clock(error);
    pass(500ms);
    const std::string session = log_in(0, "eve");
    for (const int gateway : {0, 1}) kill(gateway);
    machines[0].loop.step_wall_clock(-error);
    restart_both_after(11h);
    expect_at_both(session, 200);
    restart_both_after(2h);
    expect_at_both(session, 401);
  }
}

TEST_F(AWrongWallClock, ThatWasAheadAndIsSetWhileEveryGatewayIsDownLengthensNoSession) {
  for (const auto error : {6h, year}) {
    machines[0].loop.step_wall_clock(error);
    pass(500ms);
    const std::string session = log_in(0, "eve");
    pass(500ms);
    for (const int gateway : {0, 1}) kill(gateway);
    machines[0].loop.step_wall_clock(-error);
    restart_both_after(11h);
    expect_at_both(session, 200);
    restart_both_after(2h);
    expect_at_both(session, 401);
    restart_both_after(error - 5h);  // its own date has come
    expect_at_both(session, 401);
  }
}

TEST_F(AWrongWallClock, ThatIsBehindAtTheOtherGatewayEndsNoTokenWhileItsAgeCanBeKnown) {
  machines[1].loop.step_wall_clock(-10 * year);
  pass(500ms);
  const std::string for_a_day = make_token(1)["token"];
  restart_both_after(1h);
  pass(500ms);
  expect_at_both(for_a_day, 200);
  kill(1);
  machines[1].loop.step_wall_clock(10 * year);
  start(1);
  pass(1s);
  restart_both_after(22h);
  expect_at_both(for_a_day, 200);
  restart_both_after(2h);
  expect_at_both(for_a_day, 401);
}

class AClockWithADeadBattery : public AWrongWallClock {
 protected:
  AClockWithADeadBattery() {
    machines[1].loop.step_wall_clock(-400 * 24h);
    pass(500ms);
  }

  unsigned status_after_restarts_in_turn(const std::string& secret) {
    pass(500ms);
    kill(1);
    machines[1].loop.step_wall_clock(-1h);
    start(1);
    pass(3s);
    kill(0);
    start(0);
    pass(500ms);
    return status_with(0, secret);
  }
};

TEST_F(AClockWithADeadBattery, EndsNoTokenOfTheOtherGateway) {
  EXPECT_EQ(status_after_restarts_in_turn(make_token(30)["token"]), 200);
}

TEST_F(AClockWithADeadBattery, EndsNoSessionOfTheOtherGateway) {
  EXPECT_EQ(status_after_restarts_in_turn(log_in(0, "eve")), 200);
}

TEST_F(AWrongWallClock, ThatWasBehindByTwoAmountsEndsNoToken) {
  for (const auto step : {-10 * year, 10 * year - 48h, 48h}) {
    machines[1].loop.step_wall_clock(step);
    pass(1s);
  }
  restart_both_after(1h);
  expect_at_both(token["token"], 200);
}

TEST_F(AWrongWallClock, ThatWasBehindEverywhereByLessThanItsLifetimeEndsNoOldToken) {
  restart_both_after(100 * 24h);
  for (const auto step : {-400 * 24h, 400 * 24h}) {
    for (Machine& machine : machines) machine.loop.step_wall_clock(step);
    restart_both_after(1h);
  }
  expect_at_both(token["token"], 200);
}

TEST_F(AWrongWallClock, ThatWasHoursAheadLengthensNoSession) {
  machines[0].loop.step_wall_clock(6h);
  const std::string session = log_in(0, "eve");
  machines[0].loop.step_wall_clock(-6h);
  restart_both_after(13h);
  expect_at_both(session, 401);
}

TEST_F(AWrongWallClock, ThatWasBehindEverywhereEndsNoToken) {
  for (Machine& machine : machines) machine.loop.step_wall_clock(-50 * year);
  restart_both_after(1h);
  expect_at_both(token["token"], 200);
  pass(500ms);
  for (Machine& machine : machines) machine.loop.step_wall_clock(50 * year);
  restart_both_after(1h);
  expect_at_both(token["token"], 200);
}

TEST_F(AWrongWallClock, ThatIsBehindRevivesNoSessionThatAnotherGatewaySawEnd) {
  const std::string session = log_in(0, "eve");
  kill(1);
  leap(13h);
  pass(1500ms);
  machines[1].loop.step_wall_clock(-55h);
  start(1);
  expect_at_both(session, 401);
}

TEST_F(AWrongWallClock, ThatIsBehindRevivesNoSessionThatEndedDuringAnOutage) {
  const std::string session = log_in(0, "eve");
  machines[1].loop.step_wall_clock(-2h);
  kill(1);
  kill(0);
  leap(13h);
  start(0, /*waits=*/false);
  start(1);
  pass(500ms);
  expect_at_both(session, 401);
}

}  // namespace
}  // namespace tidal::gateway
