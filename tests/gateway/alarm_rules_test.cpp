// Two gateways that watch 400 scripted turbines, and share their alarm events.
#include <gmock/gmock.h>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/monitoring/alarm_list.hpp"
#include "gateway/monitoring/alarm_rules.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/stamped_events.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;

const Schedule& full_schedule() {
  static const Schedule planned = [] {
    ArrayConfig config = loopback_config(400, 40);
    for (std::size_t host = 0; host < config.hosts.size(); ++host) {
      config.hosts[host].zone = std::array{"north", "mid", "south"}.at(host % 3);
    }
    return plan(config);
  }();
  return planned;
}

class Alarms : public testing::Test {
 protected:
  struct Post {
    explicit Post(const AlarmTable& table) : debouncer(full_schedule(), table) {}

    ArrayView view{400, 10ms};
    AlarmDebouncer debouncer;
    bool is_up = true;
    bool is_catching_up = false;
    std::set<HostId> deaf_to;
  };

  void SetUp() override { run(1s); }

  [[nodiscard]] Cycle cycle() const { return Cycle{1000} + now.time_since_epoch() / 10ms; }
  [[nodiscard]] HostId host_of(NodeId id) const {
    return schedule.units[id.unit].replicas[id.index].host;
  }
  [[nodiscard]] bool is_alive(NodeId id) const {
    return !dead_hosts.contains(host_of(id)) && !dead_replicas.contains(id);
  }
  [[nodiscard]] Snapshot snapshot() const {
    return take_snapshot(posts[0].view, schedule, now, {});
  }

  [[nodiscard]] Report report_of(TurbineId turbine) const {
    Report report{.cycle = cycle(), .role = Role::following, .synchronized = true};
    int alive = 0;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      report.membership.members[index].present = is_alive({turbine, index});
      alive += is_alive({turbine, index}) ? 1 : 0;
      if (host_of({turbine, index}) == drained) report.membership.drain.replica = index;
    }
    report.sample.cycle = report.sample.feedback.accepted_cycle = plant_died.value_or(cycle());
    report.sample.feedback.latch = latches[turbine];
    report.sample.feedback.released_stops = released[turbine];
    report.sample.feedback.disk_failing = is_plant_disk_failing;
    report.reintegrated = alive >= 2 && !plant_died;
    if (report.reintegrated) report.decided = cycle();
    return report;
  }

  void survey_from(Post& post, std::uint16_t index) {
    for (TurbineId turbine = 0; turbine < 400; ++turbine) {
      const Report report = report_of(turbine);
      for (NodeId id{turbine}; id.is_replica(); ++id.index) {
        if (!is_alive(id) || post.deaf_to.contains(host_of(id))) continue;
        post.view.observe(id, report, now);
        if (latches[turbine].is_set()) post.debouncer.observe_stop(turbine, latches[turbine]);
      }
    }
    const GatewayStates gateways{.self = index,
                                 .is_up = {posts[0].is_up, posts[1].is_up},
                                 .is_catching_up = post.is_catching_up};
    write_entry(table,
                post.debouncer.review(take_snapshot(post.view, schedule, now, {}), gateways, false),
                stamp_at(cycle(), index));
  }

  // As gateway 1 writes it now.
  [[nodiscard]] AlarmEvent raise_of(const AlarmPoint& point) const {
    return {.point = point,
            .cycle = cycle(),
            .gateway = 1,
            .from = cycle(),
            .cycle_length = 10ms,
            .stamp = stamp_at(cycle(), 1)};
  }

  void acknowledge(const Occurrence& occurrence) {
    const AlarmEvent event =
        occurrence.answer(AlarmEvent::Action::acknowledge, 0, snapshot().clocks);
    write_entry(table, std::array{event}, stamp_at(cycle(), 2));
  }

  void shelve_last(Duration span) {
    const Occurrence& last = table.alarms().back().occurrences.back();
    write_entry(table, table.shelves().shelve(last, span, "eve", "", snapshot().clocks),
                stamp_at(cycle(), 2));
  }

  void run(Duration span) {
    for (const LocalTime end = now + span; now < end; now += 100ms) {
      for (std::uint16_t index = 0; index < 2; ++index) {
        if (posts.at(index).is_up) survey_from(posts.at(index), index);
      }
    }
  }

  std::vector<std::string> shown(std::string search = "") {
    const Json json = AlarmList{table, schedule.config, {}}.list(
        {AlarmQuery::Show::current, std::move(search), 1000}, snapshot().clocks);
    std::vector<std::string> lines;
    for (const Json& alarm : json["alarms"]) {
      lines.push_back(alarm.value("message", "") + ", " + alarm.value("state", ""));
    }
    return lines;
  }

  const Schedule& schedule = full_schedule();
  LocalTime now;
  AlarmTable table;
  std::array<Post, 2> posts{Post{table}, Post{table}};
  std::set<HostId> dead_hosts;
  std::set<NodeId> dead_replicas;
  std::optional<HostId> drained;
  std::optional<Cycle> plant_died;
  bool is_plant_disk_failing = false;
  std::vector<Latch> latches{400};
  std::array<std::uint32_t, 400> released{};
};

// The entries that it has yet to get may have that alarm already.
TEST_F(Alarms, AreNotRaisedByAGatewayThatHasJustStartedUntilItHasCaughtUp) {
  dead_hosts = {7};
  Post started{table};
  for (const bool is_catching_up : {true, false}) {
    started.is_catching_up = is_catching_up;
    for (const LocalTime end = now + 8s; now < end; now += 100ms) survey_from(started, 0);
    EXPECT_EQ(table.active().empty(), is_catching_up);
  }
}

TEST_F(Alarms, ALostHostIsOneAlarmThatStaysUntilAcknowledged) {
  dead_hosts = {7};
  run(10s);
  EXPECT_THAT(shown(), ElementsAre("Host 7: lost, unacknowledged"));
  const Json cluster = Json::parse(ClusterView{schedule}.json(snapshot(), {0, {true, true}}));
  EXPECT_EQ(cluster["hosts"][7]["state"], "lost");
  EXPECT_EQ(cluster["units_by_whole_replicas"][2], cluster["hosts"][7]["replicas"]);
  dead_hosts = {};
  run(6s);
  EXPECT_THAT(shown(), ElementsAre("Host 7: lost, returned"));
}

TEST_F(Alarms, APlantsFailingDiskIsOneAlarm) {
  is_plant_disk_failing = true;
  run(2s);
  const std::string message = "Plant 0: its disk cannot save stops, locks and cycles";
  EXPECT_THAT(shown(), ElementsAre(message + ", unacknowledged"));
  is_plant_disk_failing = false;
  run(6s);
  EXPECT_THAT(shown(), ElementsAre(message + ", returned"));
}

TEST_F(Alarms, ABriefStallIsNoneAndAFlappingHostIsOne) {
  const auto flap = [&](Duration down) {
    for (int times = 0; times < 4; ++times) {
      dead_hosts = {7};
      run(down);
      dead_hosts = {};
      run(2s);
    }
  };
  flap(500ms);
  EXPECT_THAT(shown(), IsEmpty());
  flap(2s);
  EXPECT_THAT(shown(), ElementsAre("Host 7: lost, unacknowledged"));
}

TEST_F(Alarms, ADrainedHostMayBeDown) {
  drained = 7;
  dead_hosts = {7};
  run(5s);
  EXPECT_THAT(shown(), IsEmpty());
}

TEST_F(Alarms, ALostZoneIsOneAlarm) {
  for (HostId host = 2; host < 40; host += 3) dead_hosts.insert(host);
  run(10s);
  EXPECT_THAT(shown(), ElementsAre("Zone south: every host lost, unacknowledged"));
}

TEST_F(Alarms, ALostPlantIsOneAlarm) {
  plant_died = cycle();
  run(10s);
  EXPECT_THAT(shown(), ElementsAre("Plant 0: no samples from any turbine, unacknowledged"));
}

TEST_F(Alarms, AGatewayThatIsCutOffBlamesOnlyItself) {
  posts[1].deaf_to = {7};
  run(5s);
  EXPECT_THAT(shown(), IsEmpty());
  for (HostId host = 0; host < 40; ++host) posts[1].deaf_to.insert(host);
  run(10s);
  EXPECT_THAT(shown(), ElementsAre("Gateway 1: cut off from the array, unacknowledged"));
}

TEST_F(Alarms, AGatewayThatIsCutOffWithOneHostDoesNotBlameThePlant) {
  posts[0].is_up = false;
  for (HostId host = 1; host < 40; ++host) posts[1].deaf_to.insert(host);
  plant_died = cycle();  // as that host sees it
  run(10s);
  EXPECT_THAT(shown("samples"), IsEmpty());
  EXPECT_THAT(shown("cut off"), ElementsAre("Gateway 1: cut off from the array, unacknowledged"));
}

TEST_F(Alarms, APlantIsLostThoughSomeUnitsHaveOnlyOneReplicaToSaySo) {
  dead_replicas = {{5, 0}, {5, 1}};
  plant_died = cycle();
  run(10s);
  EXPECT_THAT(shown("turbine"),
              ElementsAre("Plant 0: no samples from any turbine, unacknowledged"));
}

TEST_F(Alarms, WhatALostGatewayRaisedIsClearedByAnother) {
  dead_hosts = {7};
  run(2s);
  posts[1].is_up = false;
  dead_hosts = {};
  run(6s);
  EXPECT_THAT(shown("host"), ElementsAre("Host 7: lost, returned"));
  EXPECT_THAT(shown("GATEWAY 1"), ElementsAre(testing::StartsWith("Gateway 1: disconnected")));
}

TEST_F(Alarms, ARaiseThatArrivesLateJoinsNoTwoOccurrences) {
  const AlarmPoint point{AlarmKind::host_lost, 7};
  posts[1].is_up = false;
  dead_hosts = {7};
  run(2s);
  const AlarmEvent late = raise_of(point);
  acknowledge(table.active().find(point)->second);
  dead_hosts = {};
  run(5500ms);
  dead_hosts = {7};
  run(2s);
  table.add(late);
  table.refresh();
  EXPECT_THAT(shown("host"), ElementsAre("Host 7: lost, unacknowledged"));
}

TEST_F(Alarms, AnAcknowledgementThatArrivesLateCoversNoOccurrenceAfterAllWasWell) {
  const AlarmPoint point{AlarmKind::host_lost, 7};
  const AlarmEvent unseen = raise_of(point);
  posts[1].is_up = false;
  run(6s);
  dead_hosts = {7};
  run(2s);
  table.add(unseen);
  acknowledge({{unseen}});
  EXPECT_THAT(shown("host"), testing::Contains("Host 7: lost, unacknowledged"));
  run(100ms);
  EXPECT_THAT(shown("host"), ElementsAre("Host 7: lost, unacknowledged"));
}

TEST_F(Alarms, AStopThatComesBackFromAnOldDiskIsANewAlarm) {
  const Latch old{cycle(), StopCause::overspeed};
  latches[1] = old;
  run(1s);
  acknowledge(table.active().begin()->second);
  latches[1] = {};
  run(1s);
  latches[1] = old;
  run(500ms);
  EXPECT_THAT(shown(), IsEmpty()) << "so far, the reports may only be late";
  run(5s);
  EXPECT_THAT(shown(), ElementsAre("Turbine 1: safe stop (overspeed), unacknowledged"));
}

TEST_F(Alarms, AShelvingThatHasRunOutStaysSoWhenCyclesGoBack) {
  latches[1] = {cycle(), StopCause::overspeed};
  run(100ms);
  const ClockReadings within = snapshot().clocks;
  shelve_last(2s);
  run(1s);
  ASSERT_NE(table.shelf_of(table.alarms().back(), within), nullptr);
  run(2s);
  EXPECT_EQ(table.shelf_of(table.alarms().back(), within), nullptr);
}

TEST_F(Alarms, AShelvingThatRanOutWhileEveryGatewayWasDownDoesNotResume) {
  latches[1] = {cycle(), StopCause::overspeed};
  run(100ms);
  const UtcTime made = snapshot().clocks.utc;
  shelve_last(1h);
  const auto until_after_start = [&](UtcTime utc) {
    Snapshot seen = snapshot();
    seen.clocks.utc = utc;
    std::vector<Cycle> untils;
    for (const AlarmEvent& event :
         AlarmDebouncer{schedule, table}.review(seen, {0, {true, true}}, false)) {
      untils.push_back(event.until);
    }
    return untils;
  };
  EXPECT_THAT(until_after_start(made + 30s), IsEmpty());
  EXPECT_THAT(until_after_start(made + 59min), ElementsAre(cycle() + 1min / 10ms));
  EXPECT_THAT(until_after_start(made + 2h), ElementsAre(Cycle{}));
}

TEST_F(Alarms, AZoneWhoseHostsAreAllRetiredIsNotLost) {
  Snapshot seen = snapshot();
  const GatewayStates gateways{0, {true, true}};
  const auto south = [&] {
    return AlarmRules{schedule, seen, gateways, false}.evaluate({AlarmKind::zone_lost, 2});
  };
  for (HostId host = 2; host < 40; host += 3) seen.hosts[host].state = HostHealth::unknown;
  EXPECT_EQ(south(), Evaluation::unknown);
  for (HostId host = 2; host < 40; host += 3) {
    seen.hosts[host].replicas.clear();
    seen.hosts[host].role = HostRole::retired;
  }
  EXPECT_EQ(south(), Evaluation::normal);
}

TEST_F(Alarms, APlantWhoseTurbinesAreAllRetiredIsNotLost) {
  Snapshot seen = snapshot();
  const GatewayStates gateways{0, {true, true}};
  const auto lost = [&] {
    return AlarmRules{schedule, seen, gateways, false}.evaluate({AlarmKind::plant_lost, 0});
  };
  std::ranges::fill(seen.turbines, TurbineView{});
  EXPECT_EQ(lost(), Evaluation::unknown);
  std::ranges::fill(seen.turbines, TurbineView{.state = TurbineState::retired});
  EXPECT_EQ(lost(), Evaluation::normal);
}

TEST_F(Alarms, AZoneWhoseHostsAreAllDrainedMayBeDown) {
  Snapshot seen = snapshot();
  const GatewayStates gateways{0, {true, true}};
  const auto south = [&] {
    return AlarmRules{schedule, seen, gateways, false}.evaluate({AlarmKind::zone_lost, 2});
  };
  for (HostId host = 2; host < 40; host += 3) {
    seen.hosts[host].state = HostHealth::lost;
    seen.hosts[host].drained_replicas = static_cast<int>(seen.hosts[host].replicas.size());
  }
  EXPECT_EQ(south(), Evaluation::unknown);
  seen.hosts[5].drained_replicas = 0;
  EXPECT_EQ(south(), Evaluation::abnormal);
}

TEST_F(Alarms, EachStopIsAnAlarmButAllAtOnceAreOne) {
  dead_replicas = {{12, 0}};
  latches[1] = {cycle(), StopCause::overspeed};
  run(4s);
  latches.assign(400, {cycle(), StopCause::watchdog});
  run(1s);
  EXPECT_THAT(shown(), ElementsAre("400 turbines: safe stop (watchdog), unacknowledged",
                                   "Turbine 1: safe stop (overspeed), returned",
                                   "Turbine 12: a replica is down, unacknowledged"));
  EXPECT_THAT(shown("replica 1"), IsEmpty());
  EXPECT_EQ(shown("stop 399").size(), 1U);
}

TEST_F(Alarms, FrequentStopsAreOneAlarmHoweverTheyAreSpread) {
  released.fill(2);
  run(10s);
  EXPECT_THAT(shown(), IsEmpty());
  for (std::size_t turbine = 0; turbine < 5; ++turbine) {
    ++released.at(turbine);
    run(3s);
  }
  EXPECT_THAT(shown(), ElementsAre("Array: turbines keep riding through stops, unacknowledged"));
  EXPECT_EQ(Json::parse(frame_json(snapshot(), "0"))["stops_often"], Json({0, 1, 2, 3, 4}));
  now += 10min;
  run(6s);
  EXPECT_THAT(shown(), ElementsAre("Array: turbines keep riding through stops, returned"));
}

TEST_F(Alarms, FrequentStopsStayOneAlarmThroughARestartOfTheGateways) {
  released[0] += 3;
  run(1s);
  for (Post& post : posts) {
    std::destroy_at(&post);
    std::construct_at(&post, table);
  }
  run(12s);
  EXPECT_THAT(shown(), ElementsAre("Array: turbines keep riding through stops, unacknowledged"));
  released[0] += 3;
  run(1s);
  now += 10min;
  run(6s);
  EXPECT_THAT(shown(), ElementsAre("Array: turbines keep riding through stops, returned"));
}

TEST_F(Alarms, AFrameShowsNoValueThatIsHalfASecondOld) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) dead_replicas.insert({5, index});
  run(400ms);
  const Json frame =
      Json::parse(frame_json(take_snapshot(posts[0].view, schedule, now - 100ms, {}), "0"));
  const Json& columns = frame["turbines"];
  EXPECT_EQ(columns["condition"][5], "stale");
  EXPECT_EQ(columns["power_w"][5], nullptr);
  EXPECT_EQ(columns["power_w"][6], 0);
  EXPECT_EQ(frame["power_limit_w"], 399 * reference_model.power_w);
}

}  // namespace
}  // namespace tidal::gateway
