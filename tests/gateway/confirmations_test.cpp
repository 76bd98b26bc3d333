// What two gateways, with their files and routes, make of a unit's cold start. witness_test.cpp
// has the rule itself.
#include <gmock/gmock.h>

#include "apps/cli/status_pages.hpp"
#include "gateway/locks/witness_keeper.hpp"
#include "gateway/locks_fixture.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/store/database.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class AColdStart : public MaintenanceLocks {
 protected:
  Json shown(int gateway = 0) { return call(gateway, "GET", "turbines/1").body; }

  Json order(Json more = Json::object()) {
    more.update({{"turbines", {1}}, {"reason", "permits checked"}});
    more["if_generation"] = shown(machines[0].api ? 0 : 1)["generation"];
    return more;
  }

  Json order_without_1() { return order({{"without_gateways", {1}}}); }

  void retune(const Tuning& tuning, const InstalledLaw& law = os::installed_laws().front()) {
    report(1, [&](Report& it) {
      it.newest.version.revision = it.newest.version.revision + 1;
      it.newest.setpoints.tuning = tuning;
      it.newest.setpoints.tuned_for = law.family();
      count_change(it.seal);
    });
    serve(500ms);
  }

  void show(const Latch& latch, std::uint32_t run) {
    report(1, [&](Report& it) {
      it.sample.feedback.latch = latch;
      it.sample.feedback.run = RunId{run};
      it.restarts = it.restarts.value_or(0);
    });
  }

  Json restart_unproven(const std::vector<int>& left_out = {}) {
    Json order{{"turbines", {1}}, {"cause", "unproven"}};
    if (!left_out.empty()) order["without_gateways"] = left_out;
    return post(olga, "restart", order).body["results"][0];
  }

  Answered confirm(const Json& body, int gateway = 0, const std::string& token = site_token) {
    const auto answer = begin(token, "confirm-locks", body, gateway);
    while (answer->status == 0) serve(10ms);
    return *answer;
  }

  // All that is sent before its sender leaves is lost.
  void abandon_a_confirmation(const Json& body) {
    const auto has_left = std::make_shared<bool>(false);
    ask(0, {.method = "POST",
            .target = "/api/v1/confirm-locks",
            .headers = {{"Authorization", "Bearer " + erin}},
            .body = body.dump(),
            .has_sender_left = [has_left] { return *has_left; }});
    pass(300ms);
    *has_left = true;
    pass(20ms);
    machines[0].array.for_unit(1, [](ScriptedArray::Replica& it) {
      EXPECT_FALSE(it.wanted.empty() && it.testimonies.empty());
      it.wanted.clear();
      it.testimonies.clear();
    });
    serve(3s);
  }

  // What follows is witnessed by gateway 1 alone.
  void hide_from_gateway_0(const std::function<void()>& act) {
    kill(0);
    act();
    pass(300ms);
  }

  void restart_both(const std::function<void()>& meanwhile) {
    pass(300ms);
    for (const int gateway : {0, 1}) kill(gateway);
    meanwhile();
    for (const int gateway : {0, 1}) start(gateway, /*waits=*/false);
    serve(1500ms);
  }

  const SealedState first_disks = disks();
};

TEST_F(AColdStart, FromItsOwnDisksNeedsNobodyAndKeepsItsLock) {
  lock(olga, "divers");
  restart_both([&] { cut_power(); });
  EXPECT_FALSE(is_held());
  EXPECT_TRUE(holds("olga"));
}

TEST_F(AColdStart, ThatLacksALockWhichWasListedButNeverSavedGetsItBack) {
  report(1, [](Report& it) {
    it.newest.version.revision = it.newest.version.revision + 1;
    it.newest.locks.held.push_back(lock_id_of("olga"));
    it.sample.feedback.locks = it.newest.locks;
    count_change(it.seal);
    it.is_seal_saved = false;
  });
  restart_both([&] {
    report(1, [](Report& it) { it.is_seal_saved = true; });
    cold_start_from(first_disks);
  });
  ASSERT_TRUE(is_held());
  EXPECT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_TRUE(holds("olga"));
}

// The open bug LISTED-66. The power fails before any disk has the lock.
TEST_F(AColdStart, DISABLED_ThatLacksALockWhichWasListedForAMomentGetsItBack) {
  report(1, [&](Report& it) {
    it.newest.version.revision = it.newest.version.revision + 1;
    it.newest.locks.held.push_back(lock_id_of("olga"));
    it.newest.locks.changed = machines[0].array.cycle();
    it.sample.feedback.locks = it.newest.locks;
    count_change(it.seal);
    it.is_seal_saved = false;
  });
  restart_both([&] {
    report(1, [](Report& it) { it.is_seal_saved = true; });
    cold_start_from(first_disks);
  });
  EXPECT_TRUE(is_held() || holds("olga"));
}

// HOLD-4.
TEST_F(AColdStart, IsNotHeldByAVeryOldDiskOfAGatewayIfAnotherHasSeenWhatCameSince) {
  lock(olga, "divers");
  pass(300ms);
  kill(0);
  copy(folder(0), folders / "copy");
  start(0);
  post(olga, "unlock", one);
  for (std::size_t count = 0; count < limits::ancestors + 3; ++count) {
    cut_power();
    serve(700ms);
    ASSERT_FALSE(is_held());
  }
  restart_both([&] {
    remove_all(folder(0));
    rename(folders / "copy", folder(0));
    cut_power();
  });
  EXPECT_FALSE(is_held());
  EXPECT_FALSE(holds("olga"));
}

TEST_F(AColdStart, BringsNoRemovedLockBackWhateverTheGatewaysMissedOrLost) {
  lock(olga, "divers");
  pass(300ms);
  kill(1);
  ASSERT_EQ(post(olga, "unlock", one).status, 200);
  restart_both([&] {
    remove_all(folder(0));
    cut_power();
  });
  EXPECT_FALSE(is_held());
  EXPECT_FALSE(holds("olga"));
  for (const int gateway : {0, 1}) EXPECT_THAT(locks(gateway), IsEmpty());
}

TEST_F(AColdStart, FromOldDisksIsHeldAndShownUntilAnEngineerRetakesWhatWasLost) {
  post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 100'000}});
  lock(olga, "divers");
  restart_both([&] { cold_start_from(first_disks); });
  serve(11s);
  ASSERT_TRUE(is_held());
  EXPECT_FALSE(holds("olga")) << "no gateway restores anything by itself";
  const Json held = shown();
  EXPECT_EQ(held["state"], "awaiting_locks");
  EXPECT_EQ(held["objecting_gateways"], Json({0, 1}));
  EXPECT_EQ(held["behind"]["power_limit_w"], 100'000);
  EXPECT_EQ(held["behind"]["run"], false);
  EXPECT_EQ(held["locks"][0]["reason"], "divers");
  EXPECT_THAT(turbine_page(held.dump()), HasSubstr("revision 3: 100 kW"));
  EXPECT_THAT(call(0, "GET", "alarms").body.dump(), HasSubstr("locks_unconfirmed"));
  EXPECT_EQ(post(erin, "setpoints", {{"turbines", {1}}, {"run", true}}).status, 409);
  EXPECT_EQ(post(olga, "unlock", one).status, 409);

  const Answered answer = confirm(order(), 0, erin);
  EXPECT_EQ(answer.body["confirmed"], Json({1}));
  EXPECT_THAT(answer.body["without_gateways"], IsEmpty());
  EXPECT_TRUE(holds("olga"));
  EXPECT_EQ(unit().newest.setpoints.power_limit_w, 100'000);
  EXPECT_EQ(audited("lock.confirm")["who"], "erin");
  EXPECT_EQ(audited("lock&who=erin")["after"]["retaken"], "locked by olga (divers)");
  EXPECT_EQ(locks(1)[0]["reason"], "divers");
}

TEST_F(AColdStart, FromOldDisksGetsItsStopBackButNoHigherLimit) {
  post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 100'000}});
  const SealedState limited = disks();
  post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 300'000}, {"run", false}});
  cold_start_from(limited);
  serve(1s);
  ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_EQ(unit().newest.setpoints.power_limit_w, 100'000);
}

TEST_F(AColdStart, WaitsForTheOnlyGatewayThatKnowsEvenIfTheOtherIsConfirmed) {
  hide_from_gateway_0([&] { lock(olga, "divers", 1); });
  cold_start_from(first_disks);
  start(0, /*waits=*/false);
  serve(2s);
  EXPECT_EQ(shown()["awaits_gateways"], Json({1}));
  cut(0, 1);
  serve(2s);
  EXPECT_EQ(confirm(order()).body["unknown"], Json({1}));
  EXPECT_EQ(confirm(order(), 1).body["confirmed"], Json({1}));
  EXPECT_TRUE(holds("olga"));
}

TEST_F(AColdStart, IsHeldAgainWhenAGatewayThatWasLeftOutReturnsWithALock) {
  hide_from_gateway_0([&] { lock(olga, "divers", 1); });
  kill(1);
  cold_start_from(first_disks);
  start(0, /*waits=*/false);
  serve(3s);
  ASSERT_TRUE(is_held());
  EXPECT_EQ(confirm(order_without_1()).body["without_gateways"], Json({1}));
  ASSERT_FALSE(is_held());

  start(1, /*waits=*/false);
  serve(1s);
  ASSERT_TRUE(is_held());
  EXPECT_EQ(confirm(order(), 1).body["confirmed"], Json({1}));
  EXPECT_TRUE(holds("olga"));
}

TEST_F(AColdStart, RunsOnWhenAGatewayThatWasLeftOutReturnsWithNothing) {
  kill(1);
  cut_power();
  serve(2s);
  EXPECT_EQ(confirm(order({{"without_gateways", Json::array()}})).body["unknown"], Json({1}));
  ASSERT_EQ(confirm(order_without_1()).body["confirmed"], Json({1}));
  start(1, /*waits=*/false);
  serve(1s);
  EXPECT_FALSE(is_held());
  EXPECT_FALSE(unit().seal.owes_any());
}

TEST_F(AColdStart, WaitsForAGatewayThatCannotReadItsDiskUntilThatIsLeftOutByName) {
  lock(olga, "divers");
  restart_both([&] {
    std::filesystem::rename(folder(0) / "witness", folder(0) / "kept");
    create_directory(folder(0) / "witness");
    remove_all(folder(1));
    cold_start_from(first_disks);
  });
  EXPECT_EQ(confirm(order()).status, 503);
  EXPECT_EQ(confirm(order(), 1).body["unknown"], Json({1}));
  ASSERT_EQ(confirm(order({{"without_gateways", {0}}})).body["confirmed"], Json({1}));

  std::filesystem::remove(folder(0) / "witness");
  std::filesystem::rename(folder(0) / "kept", folder(0) / "witness");
  serve(1500ms);
  EXPECT_TRUE(is_held());
}

TEST_F(AColdStart, WaitsForAGatewayWhoseOldLedgerCouldNotBeConverted) {
  restart_both([&] {
    std::filesystem::remove(folder(1) / "witness");
    Database::open_as_it_is(folder(1) / "accounts.db").execute("PRAGMA application_id = 0");
    cut_power();
  });
  serve(3s);
  begin(site_token, "trust", Json::object(), 1);  // after which the export limit holds nothing back
  serve(3s);
  EXPECT_EQ(shown()["awaits_gateways"], Json({1}));
}

TEST_F(AColdStart, WithMoreHoldersThanFitStaysLockedUntilAnEngineerHasCheckedThem) {
  const auto holding = [](const std::string& holder) {
    return Json{{"turbines", {1}}, {"holder", holder}, {"reason", "divers"}};
  };
  for (const char* holder : {"a", "b", "c", "d", "e", "f"}) post(erin, "lock", holding(holder));
  restart_both([&] { cold_start_from(first_disks); });
  ASSERT_EQ(lock(olga, "divers").status, 200);
  ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_THAT(shown()["locks"].dump(), HasSubstr("unknown:displaced"));
  EXPECT_EQ(post(olga, "unlock", holding("unknown:displaced")).status, 403);
  EXPECT_EQ(post(erin, "unlock", holding("unknown:displaced")).status, 200);
  EXPECT_FALSE(holds("unknown:displaced"));
}

TEST_F(AColdStart, WaitsForAGatewayThatIsAwayUnlessTheConfirmationNamesIt) {
  hide_from_gateway_0([&] { lock(olga, "divers", 1); });
  kill(1);
  cold_start_from(first_disks);
  start(0, /*waits=*/false);
  serve(3s);
  const Json answer = confirm(order()).body;
  EXPECT_EQ(answer["unknown"], Json({1}));
  EXPECT_EQ(answer["awaits_gateways"], Json({1}));
  EXPECT_TRUE(is_held());
}

TEST_F(AColdStart, IsSentNoConfirmationThatItCouldTakeAfterTheAnswer) {
  kill(1);
  cut_power();
  serve(2s);
  const auto answer = begin(erin, "confirm-locks", order_without_1());
  Duration since_last{};
  while (answer->status == 0) {
    pass(10ms);
    since_last += 10ms;
    if (!std::exchange(machines[0].array.replica(1, 0).testimonies, {}).empty()) since_last = {};
  }
  EXPECT_EQ(answer->body["unknown"], Json({1}));
  EXPECT_GE(since_last, 700ms);
  machines[0].array.for_unit(1, [](auto& it) { it.testimonies.clear(); });
  serve(3s);
  EXPECT_TRUE(is_held());
}

TEST_F(AColdStart, FromOldDisksGetsItsParametersBackWhicheverLawRuns) {
  const InstalledLaw& law = *find_law(os::installed_laws(), "storm_control");
  Tuning tuning{law.parameters.front().maximum};
  tuning.at(law.parameters.size() - 1) = law.parameters.back().maximum;
  for (const Hash running : {law.fingerprint, os::installed_laws().front().fingerprint, Hash{7}}) {
    retune(tuning, law);
    cold_start_from(first_disks);
    report(1, [&](Report& it) { it.law = running; });
    serve(1s);
    ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
    EXPECT_EQ(unit().newest.setpoints.tuning, tuning);
    EXPECT_TRUE(unit().newest.setpoints.run);
  }
}

TEST_F(AColdStart, FromDisksOfItsOwnPastGetsItsLaterParameterBackWithNoQuestion) {
  const Parameter& parameter = os::installed_laws().front().parameters.front();
  retune({parameter.minimum});
  const SealedState copy = disks();
  cut_power();
  serve(2s);
  retune({parameter.maximum});
  restart_both([&] { cold_start_from(copy); });
  ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_EQ(unit().newest.setpoints.tuning, Tuning{parameter.maximum});
}

TEST_F(AColdStart, FromAnotherHistoryStaysHeldUntilTheEngineerChoosesItsParameter) {
  const Parameter& parameter = os::installed_laws().front().parameters.front();
  for (const std::string keep : {"witnessed", "present"}) {
    const SealedState fork = disks();
    retune({parameter.minimum});
    const SealedState other_history = disks();
    restart_both([&] {
      for (const int gateway : {0, 1}) remove(folder(gateway) / "witness");
      cold_start_from(fork);
    });
    retune({parameter.maximum});
    cold_start_from(other_history);
    serve(1s);
    const Json differences = confirm(order()).body["differences"];
    ASSERT_TRUE(is_held());
    EXPECT_EQ(differences.at(0)["witnessed"]["parameters"][parameter.name], parameter.maximum);
    EXPECT_EQ(differences.at(0)["present"]["parameters"][parameter.name], parameter.minimum);
    ASSERT_EQ(confirm(order({{"keep", keep}})).body["confirmed"], Json({1}));
    EXPECT_EQ(unit().newest.setpoints.tuning[0],
              keep == "present" ? parameter.minimum : parameter.maximum);
    serve(500ms);
    EXPECT_EQ(audited("lock.confirm")["after"]["keep"], keep);
  }
}

TEST_F(AColdStart, FromOldDisksGetsItsLawBackOrStaysHeld) {
  const Hash older = os::installed_laws().front().fingerprint;
  const Hash newer = os::installed_laws().back().fingerprint;
  for (const bool is_able : {true, false}) {
    switches_laws = is_able;
    switch_law(newer, machines[0].array.cycle());
    serve(500ms);
    cold_start_from(first_disks);
    switch_law(older, Cycle{});
    serve(1s);
    EXPECT_THAT(turbine_page(shown().dump()), HasSubstr("  the law "));
    const Json answer = confirm(order(), 0, erin).body;
    ASSERT_EQ(answer[is_able ? "confirmed" : "unknown"], Json({1}));
    EXPECT_EQ(answer["differences"].empty(), is_able);
    EXPECT_EQ(unit().law, is_able ? newer : older);
    EXPECT_NE(is_held(), is_able);
    serve(500ms);
    EXPECT_EQ(audited("law&who=erin")["outcome"], is_able ? "done" : "unknown");
  }
  EXPECT_EQ(confirm(order({{"keep", "present"}})).body["confirmed"], Json({1}));
}

TEST_F(AColdStart, GetsNoLawBackOnceTheConfirmationsSenderHasLeft) {
  const Hash older = os::installed_laws().front().fingerprint;
  switch_law(os::installed_laws().back().fingerprint, machines[0].array.cycle());
  serve(500ms);
  cold_start_from(first_disks);
  switch_law(older, Cycle{});
  serve(1s);
  abandon_a_confirmation(order());
  EXPECT_EQ(unit().law, older);
}

TEST_F(AColdStart, FromOldDisksGetsItsFormatBackBeforeItIsConfirmed) {
  const auto show_format = [&](Format format) {
    report(1, [=](Report& it) {
      it.configuration.format = format;
      it.configuration_saved = true;
      it.build.formats = next_build;
      if (it.build.laws.empty()) it.build.laws.push_back(it.configuration.law);
    });
  };
  show_format(rehearsal_format);
  lock(olga, "divers");
  restart_both([&] {
    cold_start_from(first_disks);
    show_format(newest_format);
  });
  const std::vector<Configuration>& wanted = machines[0].array.replica(1, 0).wanted;
  pass(200ms);
  EXPECT_THAT(wanted, IsEmpty());
  begin(site_token, "confirm-locks", order());
  serve(1s);
  pass(200ms);
  ASSERT_TRUE(is_held());
  show_format(wanted.at(0).format);
  serve(1s);
  EXPECT_FALSE(is_held());
}

// The first format is never noted as a raise, so the empty disks begin in the next build's.
TEST_F(AColdStart, FromEmptyDisksThatNobodyConfirmsCountsAsNoRaise) {
  lock(olga, "divers");
  pass(300ms);
  cold_start_from({});
  report(1, [](Report& it) {
    it.configuration.format = next_build.newest;
    it.configuration_saved = true;
  });
  serve(1s);
  ASSERT_TRUE(is_held());
  EXPECT_EQ(machines[0].array.gateway.witness().highest_format(1), 0);
}

TEST_F(AColdStart, ThatIsHeldSaysThatItTookOnlyTheStop) {
  kill(1);
  cut_power();
  serve(500ms);
  const Json both{{"turbines", {1}}, {"run", false}, {"power_limit_w", 2'000}};
  const auto answered = begin(olga, "setpoints", both);
  ASSERT_TRUE(until([&] { return !requests(0, 1).empty(); }));
  const Answer answer{.request = requests(0, 1).back().id,
                      .outcome = Outcome::on_disk,
                      .omission = {Omission::held}};
  ScriptedArray& array = machines[0].array;
  array.for_unit(1, [&](ScriptedArray::Replica& it) { array.say(it, answer); });
  ASSERT_TRUE(until([&] { return answered->status != 0; }));
  EXPECT_THAT(answered->body["results"][0].dump(), HasSubstr("only the stop"));
  EXPECT_THAT(audited("setpoints")["detail"].dump(), HasSubstr("only the stop"));
}

TEST_F(AColdStart, IsNotConfirmedOnceTheSenderHasLeft) {
  kill(1);
  cut_power();
  serve(1s);
  abandon_a_confirmation(order_without_1());
  EXPECT_TRUE(is_held());
}

using ALatch = AColdStart;

constexpr Latch leak{Cycle{950}, StopCause::turbine_fault};
constexpr Latch unproven{Cycle{990}, StopCause::unproven};

TEST_F(ALatch, FromBeforeTheFirstPairHoldsTheUnitIfTheTurbinesDiskLosesIt) {
  show(leak, 0);
  restart_both([&] {
    show({}, 2);
    cut_power();
  });
  ASSERT_TRUE(is_held());
  EXPECT_EQ(shown()["behind"]["latched"], "turbine_fault");
  ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_EQ(shown()["earlier_cause"], "turbine_fault");
}

TEST_F(ALatch, ThatARestartLiftedWhileTheGatewaysWereAwayHoldsNothing) {
  show(leak, 0);
  restart_both([&] {
    report(1, [](Report& it) { it.restarts = 1; });
    show({}, 2);
    cut_power();
  });
  EXPECT_TRUE(!is_held() && unit().newest.setpoints.run);
}

TEST_F(ALatch, ThatIsLostWithNoColdStartIsLatchedAgain) {
  show(leak, 0);
  serve(500ms);
  show({}, 2);
  serve(2s);
  EXPECT_TRUE(unit().sample.feedback.latch.needs_restart());
  EXPECT_FALSE(unit().newest.setpoints.run);
  EXPECT_EQ(shown()["earlier_cause"], "turbine_fault");
  EXPECT_THAT(audited("setpoints")["detail"].dump(), HasSubstr("turbine_fault"));
}

TEST_F(ALatch, ThatWasLatchedAgainAndLiftedIsSettledForAGatewayThatReturns) {
  show(leak, 0);
  serve(500ms);
  kill(1);
  show({}, 2);
  serve(500ms);
  ASSERT_FALSE(unit().newest.setpoints.run);
  report(1, [](Report& it) { it.sample.feedback.latch = {}; });
  post(olga, "setpoints", {{"turbines", {1}}, {"run", true}});
  start(1, /*waits=*/false);
  serve(2s);
  EXPECT_TRUE(unit().newest.setpoints.run);
}

// LATCH-4. The unit names only the second stop, and the ledger has the first.
TEST_F(ALatch, IsSettledForAGatewayThatWasAwayForTwoThatWereLatchedAgain) {
  show(leak, 0);
  serve(500ms);
  kill(1);
  for (const std::uint32_t run : {2U, 3U}) {
    show({}, run);
    serve(3s);
    ASSERT_FALSE(unit().newest.setpoints.run);
    report(1, [](Report& it) { it.sample.feedback.latch = {}; });
    post(olga, "setpoints", {{"turbines", {1}}, {"run", true}});
    if (run == 2) show({leak.since + 1'000, leak.cause}, 0);
    serve(1s);
  }
  cut(0, 1);  // so it hears the unit first
  start(1, /*waits=*/false);
  serve(700ms);
  heal();
  serve(5s);
  EXPECT_TRUE(unit().newest.setpoints.run);
}

// CUTS-2. The unit had not saved the run, as far as gateway 1 saw.
TEST_F(ALatch, ThatWasLiftedBeforeAnotherIsSettledForAGatewayThatReturns) {
  report(1, [](Report& it) { it.restarts.reset(); });
  report(1, [&](Report& it) { it.sample.feedback = {.latch = leak}; });
  serve(500ms);
  kill(1);
  for (const Cycle lifted : {leak.since, leak.since + 1'000}) {
    report(1, [&](Report& it) { it.released = {stop_id_of(lifted)}; });
    show({}, 2);
    serve(1s);
  }
  start(1, /*waits=*/false);
  serve(5s);
  EXPECT_TRUE(unit().newest.setpoints.run);
}

TEST_F(ALatch, ThatOnlyTheOtherGatewaySawIsNotRestartedAsUnproven) {
  hide_from_gateway_0([&] { show(leak, 1); });
  show(unproven, 2);
  pass(300ms);
  kill(1);
  start(0, /*waits=*/false);
  serve(1s);
  const Json order{{"turbines", {1}}, {"cause", "unproven"}};
  EXPECT_EQ(post(site_token, "restart", order).body["results"][0]["reason"], "unheard");
  start(1, /*waits=*/false);
  wait_until_caught_up();
  EXPECT_EQ(shown()["earlier_cause"], "turbine_fault");
  EXPECT_EQ(restart_unproven()["reason"], "other_cause");
}

TEST_F(ALatch, ThatARestartSkipsForItsCauseIsNotSaidToNeedNoRestart) {
  show(leak, 1);
  pass(300ms);
  const Json skipped = restart_unproven();
  EXPECT_EQ(skipped["reason"], "other_cause");
  EXPECT_THAT(skipped.value("detail", ""), testing::HasSubstr("stays stopped for turbine_fault"));
  const std::string audited = call(0, "GET", "audit?action=restart").body["entries"][0]["detail"];
  EXPECT_THAT(audited, testing::HasSubstr("stays stopped"));
  EXPECT_THAT(audited, testing::Not(testing::HasSubstr("no restart")));
}

TEST_F(ALatch, ThatIsUnprovenIsRestartedBesideAGatewayOfTheLastReleaseOnceThatIsNamed) {
  machines[1].names_its_format = false;
  restart_both([&] { show(unproven, 2); });
  const Json refusal = restart_unproven();
  EXPECT_EQ(refusal["reason"], "unheard");
  EXPECT_THAT(refusal.value("detail", ""), HasSubstr("--without-gateway 1"));
  EXPECT_EQ(restart_unproven({1})["outcome"], "saved");
  EXPECT_EQ(audited("restart")["after"]["without_gateways"], Json({1}));
}

TEST_F(ALatch, ThatIsUnprovenIsRestartedWithoutADeadGatewayOnlyIfThatOneIsNamed) {
  restart_both([] {});
  kill(1);
  kill(0);
  show(unproven, 2);
  start(0, /*waits=*/false);
  serve(1s);
  const auto restart_without = [&](int gateway) {
    const Json order{{"turbines", {1}}, {"cause", "unproven"}, {"without_gateways", {gateway}}};
    return post(site_token, "restart", order).body["results"][0];
  };
  EXPECT_EQ(restart_without(0)["reason"], "unheard");
  EXPECT_EQ(restart_without(1)["outcome"], "saved");
}

TEST_F(ALatch, WhoseCauseIsKnownIsSkippedThoughItsWitnessIsLeftOut) {
  hide_from_gateway_0([&] { show(leak, 1); });
  show(unproven, 2);
  start(0, /*waits=*/false);
  wait_until_caught_up();
  EXPECT_EQ(restart_unproven({1})["reason"], "other_cause");
}

// CONSOLE-2. The console's dialog has only the frame to go by.
TEST_F(ALatch, ThatCameBackAsUnprovenHasItsCauseInTheConsolesFrame) {
  show(leak, 1);
  serve(500ms);
  show(unproven, 2);
  serve(500ms);
  const ScriptedArray& array = machines[0].array;
  const Snapshot seen = take_snapshot(array.gateway.view(), array.schedule, array.now, {});
  EXPECT_EQ(Json::parse(frame_json(seen, "0"))["stops"][0]["earlier_cause"], "turbine_fault");
}

TEST_F(ALatch, ThatIsOnlyUnprovenNeedsNoOtherGatewayIfThisOneMissedNothing) {
  kill(1);
  show({}, 1);
  serve(500ms);
  show(unproven, 2);
  serve(500ms);
  EXPECT_EQ(restart_unproven()["outcome"], "saved");
}

TEST_F(AColdStart, FromOldDisksTakesNoOtherLawUntilItIsConfirmed) {
  lock(olga, "divers");
  cold_start_from(first_disks);
  serve(1s);
  const Answered answer = post(erin, "laws/switch", {{"turbines", {1}}, {"law", "storm_control"}});
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.body.dump(), HasSubstr("confirm-locks"));
}

TEST_F(AColdStart, FromOldDisksIsSwitchedOffForAStopThatLatchedWhileItHadNoMajority) {
  const auto let_decide = [&](bool decides) {
    for (Machine& machine : machines)
      machine.array.for_unit(1, [&](auto& it) { it.decides = decides; });
  };
  post(olga, "setpoints", {{"turbines", {1}}, {"power_limit_w", 100'000}});
  let_decide(false);
  pass(1s);
  report(1, [](Report& it) { it.sample.feedback.latch = {Cycle{950}, StopCause::no_majority}; });
  pass(500ms);
  report(1, [](Report& it) { it.sample.feedback.latch = {}; });
  cold_start_from(first_disks);
  let_decide(true);
  serve(1s);
  ASSERT_EQ(confirm(order()).body["confirmed"], Json({1}));
  EXPECT_FALSE(unit().newest.setpoints.run);
}

TEST_F(AColdStart, ThatIsForcedRetakesWhatWasLostInTheEngineersName) {
  lock(olga, "divers");
  block_cold_start(true);
  ASSERT_EQ(force_cold_start(1), 202);
  cold_start_from(first_disks);
  report(1, [](Report& it) { it.blocked_by = ColdStartBlock::none; });
  for (Machine& machine : machines) machine.array.for_unit(1, [](auto& it) { it.decides = true; });
  serve(2s);
  EXPECT_FALSE(is_held());
  EXPECT_TRUE(holds("olga"));
  EXPECT_EQ(audited("lock&who=site%20token")["outcome"], "saved");
}

TEST_F(AColdStart, IsNotConfirmedWithBadInputOrTooLowARole) {
  kill(1);
  cut_power();
  serve(1s);
  EXPECT_EQ(confirm(order(), 0, olga).status, 403);
  for (const char* needed : {"reason", "if_generation"}) {
    Json partial = order();
    partial.erase(needed);
    EXPECT_THAT(confirm(partial).body.value("detail", ""), HasSubstr(needed));
  }
  for (const Json& bad : {Json({2}), Json({-1}), Json(1), Json({"1"})}) {
    EXPECT_EQ(confirm(order({{"without_gateways", bad}})).status, 400) << bad;
  }
  EXPECT_EQ(confirm(order({{"keep", "both"}})).status, 400);
  EXPECT_TRUE(is_held());
}

TEST_F(AColdStart, IsNotConfirmedByAnOrderForAnEarlierOneOrItsRepeat) {
  kill(1);
  cut_power();
  serve(2s);
  const Json first = order_without_1();
  ASSERT_EQ(confirm(first).body["confirmed"], Json({1}));
  cut_power();
  serve(1s);
  EXPECT_EQ(confirm(first).body["unknown"], Json({1}));
  serve(1s);
  EXPECT_TRUE(is_held());
}

TEST_F(AColdStart, IsNotConfirmedByAnOrderThatWaitedInAGatewayThatHung) {
  kill(1);
  cut_power();
  serve(1s);
  HttpRequest late{"POST",
                   "/api/v1/confirm-locks",
                   {{"Authorization", "Bearer secret"}},
                   order_without_1().dump()};
  late.arrived = machines[0].array.now;
  machines[0].is_paused = true;
  pass(5s);
  machines[0].is_paused = false;
  const auto answer = ask(0, late);
  serve(3s);
  EXPECT_EQ(answer->status, 503);
  EXPECT_TRUE(is_held());
}

class AColdStartAtThreeGateways : public MaintenanceLocks {
 protected:
  AColdStartAtThreeGateways() : MaintenanceLocks(3) {}
};

TEST_F(AColdStartAtThreeGateways, WaitsForTheThirdThoughTwoHaveVouched) {
  kill(2);
  cut_power();
  serve(3s);
  EXPECT_EQ(call(0, "GET", "turbines/1").body["awaits_gateways"], Json({2}));
  start(2, /*waits=*/false);
  serve(2s);
  EXPECT_FALSE(is_held());
}

TEST(AWitnessFile, KeepsEveryTurbineOfAFarmThatGrows) {
  const ScratchFolder folder;
  std::filesystem::create_directory(folder / "gateway");
  WitnessFile file{folder / "gateway", 2};
  ASSERT_THAT(file.load(), IsEmpty());
  WitnessEntries entries(600);
  const auto save = [&](TurbineId turbine) { return file.save({{turbine, {entries[turbine]}}}); };
  entries[0].seal.top = {3};
  entries[599].added.push_back(LockId{7});
  ASSERT_TRUE(save(0) && save(599));
  for (TurbineId turbine = 1; turbine < 599; turbine += 7) {
    entries[turbine].seal.top = {turbine};
    ASSERT_TRUE(save(turbine));
  }
  EXPECT_TRUE(
      std::ranges::equal(WitnessFile{folder / "gateway"}.load(), entries, {}, &WitnessCopy::entry));
}

}  // namespace
}  // namespace tidal::gateway
