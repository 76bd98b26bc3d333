// One gateway that watches a scripted array on two networks.
#include "gateway/monitoring/network_health.hpp"

#include <gmock/gmock.h>

#include "core/schedule/plan.hpp"
#include "gateway/monitoring/alarm_list.hpp"
#include "gateway/monitoring/alarm_rules.hpp"
#include "gateway/monitoring/metrics.hpp"
#include "gateway/stamped_events.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TwoNetworks : public testing::Test {
 protected:
  void SetUp() override { run(1s); }

  [[nodiscard]] SilentNetworks silent_between(NodeId one, NodeId other) {
    return lost | unplugged[format_ip(schedule.address_of(one).ip)] |
           unplugged[format_ip(schedule.address_of(other).ip)];
  }

  void report_from(NodeId replica) {
    const HostId host = schedule.planned(replica).host;
    const Cycle cycle = Cycle{1000} + now.time_since_epoch() / 10ms;
    Report report{.cycle = cycle,
                  .role = Role::following,
                  .synchronized = true,
                  .reintegrated = true,
                  .decided = cycle};
    report.sample.cycle = report.sample.feedback.accepted_cycle = cycle;
    report.links.cpu = loads[host];
    for (NodeId other{replica.unit}; other.index <= turbine_node_index; ++other.index) {
      if (schedule.planned(other).host == dead_host) continue;
      if (other.is_replica()) report.membership.members[other.index].present = true;
      if (other != replica)
        report.links.silent_networks[other.index] = silent_between(replica, other);
    }
    view.observe(replica, report, now);
    view.observe_path(host, silent_between(replica, NodeId::gateway(0)), now);
  }

  [[nodiscard]] Snapshot snapshot() const {
    Snapshot taken = take_snapshot(view, schedule, now, {});
    taken.networks = network_health(view, schedule, taken.replica_hosts, 0, now);
    return taken;
  }

  void run(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 100ms) {
      for (HostId host = 0; host < 6; ++host) {
        if (host == dead_host) continue;
        for (const NodeId replica : schedule.replicas_on(host)) report_from(replica);
      }
      const Snapshot seen = snapshot();
      write_entry(table, debouncer.review(seen, {0, {true, true}}, false),
                  stamp_at(seen.clocks.cycle));
    }
  }

  std::vector<std::string> active_alarms() {
    const nlohmann::json json = AlarmList{table, schedule.config, {}}.list(
        {AlarmQuery::Show::current, "", 1000}, snapshot().clocks);
    std::vector<std::string> messages;
    for (const nlohmann::json& alarm : json["alarms"]) {
      if (alarm["active"] == true) messages.push_back(alarm["message"]);
    }
    return messages;
  }

  [[nodiscard]] std::string metrics() const {
    Exposition out;
    add_snapshot_metrics(out, snapshot());
    return std::move(out).text();
  }

  const Schedule schedule = plan(with_second_loopback_network(loopback_config(30, 6)));
  ArrayView view{30, 10ms};
  AlarmTable table;
  AlarmDebouncer debouncer{schedule, table};
  LocalTime now;
  SilentNetworks lost = 0;
  std::map<std::string, SilentNetworks> unplugged;  // by the machine's first address
  std::optional<HostId> dead_host;
  std::map<HostId, CpuLoad> loads;
};

TEST_F(TwoNetworks, ALostOneIsOneAlarmUntilItIsBack) {
  lost = 0b10;
  run(1100ms);
  EXPECT_THAT(active_alarms(), ElementsAre("Network 1: has failed (everywhere)"));
  EXPECT_THAT(metrics(),
              HasSubstr("tidal_network_up{network=\"0\"} 1\ntidal_network_up{network=\"1\"} 0"));
  lost = 0;
  run(6s);
  EXPECT_THAT(active_alarms(), IsEmpty());
}

// After a stall, busy links show the loss at once. A gateway's own links need half a second more,
// and the next report.
TEST_F(TwoNetworks, ALostOneIsNotBlamedOnTheLinksThatShowedItFirst) {
  unplugged = {{"127.1.0.3", 0b10}, {"127.1.100.1", 0b10}};
  run(700ms);
  lost = 0b10;
  run(700ms);
  EXPECT_THAT(active_alarms(), ElementsAre("Network 1: has failed (everywhere)"));
}

TEST_F(TwoNetworks, FailedLinksAreOneAlarmAndEachIsNamed) {
  unplugged = {{"127.1.0.3", 0b10}, {"127.1.100.1", 0b10}, {"127.1.200.1", 0b10}};
  run(1100ms);
  EXPECT_THAT(active_alarms(),
              ElementsAre("Network 1: has failed (first at 127.1.50.3 and 2 more)"));
  EXPECT_EQ(networks_json(snapshot().networks)[1].dump(),
            R"({"network":1,"state":"degraded","suspect_addresses":)"
            R"(["127.1.50.3","127.1.150.1","127.1.250.1"],"suspect_hosts":[2]})");
}

TEST_F(TwoNetworks, ADeadHostIsNoEvidenceAgainstEither) {
  unplugged["127.1.0.3"] = 0b01;
  run(1100ms);
  dead_host = 2;
  run(7s);
  EXPECT_THAT(active_alarms(), ElementsAre("Host 2: lost"));
}

TEST_F(TwoNetworks, AGatewayThatHearsNothingCallsNeitherUp) {
  now += 1s;
  EXPECT_EQ(snapshot().networks.at(0).state, NetworkState::unknown);
  EXPECT_THAT(metrics(), testing::Not(HasSubstr("tidal_network_up{")));
}

using Headroom = TwoNetworks;

TEST_F(Headroom, AHostThatStaysBusyRaisesOneAlarmAndABriefPeakNone) {
  loads = {{1, {.busy_percent = 79}}, {4, {.busy_percent = 100}}};
  run(600ms);
  loads[4] = {};
  run(2s);
  EXPECT_THAT(active_alarms(), IsEmpty());
  loads[4] = {.busy_percent = 80};
  run(1200ms);
  EXPECT_THAT(active_alarms(), ElementsAre("Host 4: running out of CPU"));
  EXPECT_THAT(metrics(), HasSubstr("tidal_host_busy_ratio{host=\"4\"} 0.8"));
}

// PANEL-4. Its lanes report one period that holds the stall, and one in which they catch up.
TEST_F(Headroom, AHostThatResumesFromAStallRaisesNoneUnlessItStaysBusy) {
  for (const Duration busy : {1300ms, 3300ms}) {
    run(3s);
    dead_host = 4;
    run(700ms);
    dead_host.reset();
    loads[4] = {.busy_percent = 100, .shed_units = 3};
    run(busy);
    EXPECT_EQ(active_alarms().size(), busy > 3s ? 1 : 0);
    loads[4] = {};
  }
}

}  // namespace
}  // namespace tidal::gateway
