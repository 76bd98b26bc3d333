// The status, the console's stream, the command line, Modbus and /metrics, shown one array that has
// a turbine in every state. Whatever two of them show must be the same in both.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "apps/cli/status_pages.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/modbus/register_map.hpp"
#include "gateway/monitoring/metrics.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/scripted_array.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using testing::ContainsRegex;
using testing::HasSubstr;

// In the order of docs/modbus.md. Turbine N is put in state N.
const std::vector<std::string> states{
    "unheard",        "no_samples", "held",          "safe_stop",  "not_commanded",
    "switched_off",   "parked",     "starting",      "generating", "stopping",
    "riding_through", "retired",    "awaiting_locks"};
const std::vector<std::string> modes{"parked", "starting", "generating", "stopping"};

class EveryScreen : public testing::Test, protected ScriptedArray {
 protected:
  EveryScreen() : ScriptedArray(static_cast<TurbineId>(states.size())) {
    for (TurbineId id = 0; id < states.size(); ++id) {
      for_unit(id, [&](Replica& one) { put_in(states[id], one); });
    }
    take_stage({.retired_turbines = {11}});
    run(1s);
  }

  static void put_in(const std::string& state, Replica& one) {
    Report& report = one.report;
    report.membership.members.fill({.present = true});
    report.newest = {{{900}, {1}}, {.power_limit_w = 300'000, .run = state != "switched_off"}};
    report.sample.sensors.power_w = state == "generating" ? 211'000 : 0;
    one.reports = state != "unheard";
    one.receives_samples = state != "no_samples";
    one.decides = state != "held" && state != "not_commanded";
    report.seal.is_held = state == "awaiting_locks";
    if (state == "held") report.blocked_by = ColdStartBlock::replica_missing;
    if (state == "safe_stop") report.sample.feedback.latch = {{1000}, StopCause::watchdog};
    if (state == "riding_through")
      report.sample.feedback.latch = {{1000}, StopCause::watchdog, true};
    report.sample.feedback.released_stops = state == "generating" ? 2 : 1;
    report.sample.feedback.deputy_commands = state == "generating" ? 70 : 0;
    // The law knows nothing of a safe stop, and goes on trying to start the rotor.
    if (state == "starting" || state == "safe_stop") report.actuation.mode = Mode::starting;
    if (state == "generating") report.actuation.mode = Mode::generating;
    if (state == "stopping") report.actuation.mode = Mode::stopping;
  }

  [[nodiscard]] Snapshot snapshot() const {
    return take_snapshot(gateway.view(), schedule, now, {});
  }
  [[nodiscard]] Json status() const {
    return Json::parse(joined(ArrayStatus{gateway.view()}.json(now)));
  }
  [[nodiscard]] Json frame() const { return Json::parse(frame_json(snapshot(), "null")); }
  [[nodiscard]] Json cluster() const {
    return Json::parse(ClusterView{schedule}.json(snapshot(), {}));
  }
  [[nodiscard]] std::string page() const { return array_page(status().dump()); }
  [[nodiscard]] modbus::Block totals() const {
    return modbus::array_block(gateway.view(), false, now);
  }

  // -1 if there is no such series.
  [[nodiscard]] std::int64_t metric(const std::string& series) const {
    Exposition out;
    add_snapshot_metrics(out, snapshot());
    const std::string text = std::move(out).text();
    const std::string start = "\ntidal_" + series + ' ';
    const std::size_t at = text.find(start);
    return at == std::string::npos ? -1 : std::stoll(text.substr(at + start.size()));
  }
};

TEST_F(EveryScreen, GivesATurbineTheSameState) {
  for (TurbineId id = 0; id < states.size(); ++id) {
    SCOPED_TRACE(states[id]);
    EXPECT_EQ(status()["turbines"][id]["state"], states[id]);
    EXPECT_EQ(frame()["turbines"]["state"][id], states[id]);
    EXPECT_EQ(modbus::turbine_block(view(id))[14], id);
    EXPECT_THAT(page(), HasSubstr(fmt::format("{}  {} ", id, plain({{"it", states[id]}}, "it"))));
    EXPECT_EQ(status()["summary"]["states"][states[id]], 1);
    EXPECT_EQ(metric(fmt::format(R"(turbine_states{{state="{}"}})", states[id])), 1);
  }
  EXPECT_EQ(status()["summary"]["states"].size(), states.size()) << "put a turbine in the new one";
}

TEST_F(EveryScreen, TellsWhichTurbinesAwaitTheirLocks) {
  EXPECT_EQ(status()["turbines"][12]["awaits_locks"], true);
  EXPECT_EQ(frame()["awaiting_locks"], Json::array({12}));
}

TEST_F(EveryScreen, CountsAHostAsDownIfItsUnitsGoOnWithoutItThoughItReports) {
  Snapshot seen = snapshot();
  HostSnapshot& host = seen.hosts[0];
  host.state = HostHealth::degraded;
  const auto is_up_with = [&](ReplicaHealth one, ReplicaHealth other) {
    host.replicas = {one, other};
    Exposition out;
    add_snapshot_metrics(out, seen);
    return std::move(out).text().find("\ntidal_host_up{host=\"0\"} 1") != std::string::npos;
  };
  EXPECT_FALSE(is_up_with(ReplicaHealth::unsynchronized, ReplicaHealth::unsynchronized));
  EXPECT_TRUE(is_up_with(ReplicaHealth::unsynchronized, ReplicaHealth::serving));
  EXPECT_TRUE(is_up_with(ReplicaHealth::waiting, ReplicaHealth::waiting));
}

TEST_F(EveryScreen, GivesAModeOnlyToATurbineThatObeysItsUnit) {
  for (TurbineId id = 0; id < states.size(); ++id) {
    SCOPED_TRACE(states[id]);
    const std::uint16_t word = modbus::turbine_block(view(id))[3];
    const Json mode = word == modbus::no_value ? Json{} : Json(modes.at(word));
    EXPECT_EQ(status()["turbines"][id]["mode"], mode);
    EXPECT_EQ(frame()["turbines"]["mode"][id], mode);
    EXPECT_EQ(mode.is_null(), status()["turbines"][id]["condition"] != "commanded");
  }
}

TEST_F(EveryScreen, ShowsAStopOnlyIfItNeedsARestart) {
  EXPECT_FALSE(status()["turbines"][10].contains("stop"));
  EXPECT_EQ(status()["turbines"][10]["condition"], "waiting");
  EXPECT_EQ(modbus::turbine_block(view(10))[9], 0);
  EXPECT_EQ(metric(R"(turbine_safe_stop{turbine="10"})"), 0);
  EXPECT_EQ(metric(R"(turbine_safe_stop{turbine="3"})"), 1);
  EXPECT_EQ(status()["summary"]["stopped"], 1);
  EXPECT_EQ(frame()["stops"].size(), 1U);
  EXPECT_EQ(totals()[3], 1);
}

TEST_F(EveryScreen, CountsTheSameReleasedStopsAndDeputyCommands) {
  EXPECT_EQ(status()["turbines"][8]["released_stops"], 2);
  EXPECT_EQ(status()["turbines"][8]["deputy_commands"], 70);
  EXPECT_EQ(metric(R"(turbine_released_stops_total{turbine="8"})"), 2);
  EXPECT_EQ(metric(R"(turbine_deputy_commands_total{turbine="8"})"), 70);
  EXPECT_EQ(modbus::turbine_block(view(8))[19], 2);
  EXPECT_EQ(modbus::turbine_block(view(8))[24], 70);
  EXPECT_EQ(frame()["summary"]["released_stops"], 11);
  EXPECT_EQ(totals()[19], 11);
  EXPECT_EQ(totals()[24], 70);
  EXPECT_THAT(page(), HasSubstr("11 stops ridden through   70 deputy commands"));
}

// Ten turbines are measured, and one of them is switched off.
TEST_F(EveryScreen, GivesTheSamePowerAndLimit) {
  EXPECT_EQ(status()["summary"]["power_limit_w"], 2'700'000);
  EXPECT_EQ(frame()["power_limit_w"], 2'700'000);
  EXPECT_EQ(metric("power_limit_watts"), 2'700'000);
  EXPECT_EQ(totals()[7], 2700);
  EXPECT_EQ(totals()[15], 6000) << "a writable register reads back what was set";

  EXPECT_EQ(frame()["summary"]["power_w"], 211'000);
  EXPECT_EQ(metric("power_watts"), 211'000);
  EXPECT_EQ(totals()[5], 211);
  EXPECT_THAT(page(), HasSubstr("0.21 MW, limit 2.70"));
}

TEST_F(EveryScreen, CountsTheSameReintegratedReplicas) {
  std::int64_t on_hosts = 0;
  for (const HostFacts& host : fleet_of(snapshot(), schedule, 0).hosts) {
    EXPECT_EQ(cluster()["hosts"][host.host]["whole_replicas"], host.whole);
    EXPECT_EQ(metric(fmt::format(R"(host_whole_replicas{{host="{}"}})", host.host)), host.whole);
    on_hosts += host.whole;
  }
  EXPECT_EQ(status()["summary"]["whole_replicas"], on_hosts);
  EXPECT_EQ(metric("whole_replicas"), on_hosts);
  EXPECT_EQ(totals()[10], on_hosts);
  for (int reintegrated = 0; reintegrated <= replicas_per_unit; ++reintegrated) {
    EXPECT_EQ(cluster()["units_by_whole_replicas"][reintegrated],
              metric(fmt::format(R"(units{{whole_replicas="{}"}})", reintegrated)));
  }
}

// Nine units decide. One of their leaders is known only through its followers.
TEST_F(EveryScreen, CountsTheSameLeaders) {
  replica(8, 0).reports = false;
  run(1s);
  int leaders = 0;
  for (const HostFacts& host : fleet_of(snapshot(), schedule, 0).hosts) {
    EXPECT_EQ(cluster()["hosts"][host.host]["leaders"], host.leading);
    EXPECT_EQ(metric(fmt::format(R"(host_leaders{{host="{}"}})", host.host)), host.leading);
    leaders += host.leading;
  }
  EXPECT_EQ(leaders, 9);
}

TEST_F(EveryScreen, SaysSoWhenTheWholeFarmIsSwitchedOff) {
  for (TurbineId id = 0; id < states.size(); ++id) {
    for_unit(id, [](Replica& one) {
      one.report = {.role = Role::following, .synchronized = true, .reintegrated = true};
      put_in("switched_off", one);
      one.report.newest.version.revision = {2};
    });
  }
  run(1s);
  EXPECT_EQ(frame()["summary"]["states"]["switched_off"], states.size() - 1);
  EXPECT_EQ(metric(R"(turbine_states{state="switched_off"})"), states.size() - 1);
  EXPECT_EQ(totals()[11], states.size() - 1);
  EXPECT_EQ(totals()[14], 0);
  EXPECT_THAT(page(), ContainsRegex("0 generating +12 switched off"));
}

}  // namespace
}  // namespace tidal::gateway
