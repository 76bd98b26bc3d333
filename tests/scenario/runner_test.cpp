#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numbers>
#include <numeric>
#include <set>

#include "core/schedule/plan.hpp"
#include "lab/scenario/runner.hpp"
#include "lab/scenario/scenario.hpp"

namespace tidal::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId leader = NodeId::replica(2, 1);
constexpr NodeId follower = NodeId::replica(2, 0);
constexpr NodeId turbine = NodeId::turbine(2);

// Plays events on 12 turbines and 6 hosts, where replica 1 always leads. Logs lines like "1000 kill
// 6": the millisecond, what was done, and to how many nodes or by how much.
class Play : Executor, OperatorActions {
 public:
  explicit Play(const std::string& events, const std::string& keys = "", int spares = 0)
      : scenario(parse_scenario(
            fmt::format("{}\narray = {{ turbines = 12, hosts = 6, spares = {} }}\nevent = [{}]",
                        keys, spares, events),
            "play")),
        schedule(plan(array_config(scenario))),
        runner(scenario, schedule, *this) {}

  Play& until(Duration time) {
    while (runner.next_due() <= TrueTime{time} && now_ < runner.end()) {
      now_ = runner.next_due();
      runner.run_due();
    }
    now_ = TrueTime{time};
    return *this;
  }

  [[nodiscard]] const Fault& fault(std::size_t nth) const {
    return std::get<Fault>(faults.at(nth).record);
  }

  [[nodiscard]] Instance instance_of(NodeId node) const {
    return moved && moved->node == node ? *moved : schedule.planned(node);
  }
  [[nodiscard]] Impairment link(NodeId from, NodeId to) const {
    return links.between(instance_of(from), instance_of(to));
  }

 private:
  TrueTime now() override { return now_; }
  std::optional<ReplicaIndex> leader_of(TurbineId /*turbine*/) override { return leader.index; }
  UnitHosts hosts_of_unit(TurbineId id) override {
    UnitHosts hosts{};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      hosts[index] = instance_of({id, index}).host;
    return hosts;
  }
  void record(const Entry& entry) override {
    if (std::holds_alternative<Fault>(entry.record)) return faults.push_back(entry);
    in_force_at.push_back(entry.at);
  }
  void kill(const Instances& nodes, bool warning) override {
    hit(warning ? "warn" : "kill", nodes);
  }
  void start(const Instances& nodes, DiskFate disk) override {
    hit(disk == DiskFate::empty ? "start empty" : "start", nodes);
  }
  void pause(const Instances& nodes) override { hit("pause", nodes); }
  void pause_before_send(const Instances& nodes) override { hit("arm", nodes); }
  void resume(const Instances& nodes) override { hit("resume", nodes); }
  void set_build(Instance node, Formats /*build*/) override { hit("install", {node}); }
  void set_export_limit(std::optional<std::int64_t> /*limit_w*/,
                        std::optional<std::int64_t> /*ramp_w_s*/) override {
    add_to_log("export limit", 0);
  }
  void raise_format() override { add_to_log("raise", 0); }
  void flip_state_bit(Instance node, TurbineId unit, std::size_t /*bit*/,
                      bool /*anywhere*/) override {
    hit("flip", {{{unit, node.node.index}, node.host}});
  }
  void set_links(const LinkTable& table) override { links = table; }
  void step_clock(Instance /*node*/, Duration step) override { add_to_log("step", in_us(step)); }
  void set_drift(Instance /*node*/, double ppm) override { add_to_log("drift", ppm); }
  void set_disk(Instance /*node*/, const DiskTrouble& disk) override {
    add_to_log("disk", in_ms(disk.delay));
  }
  void set_sensor(TurbineId id, SensorFault /*fault*/) override { add_to_log("sensor", id); }
  void set_hog(Instance /*node*/, std::optional<verb::CpuHog> hog) override {
    add_to_log("hog", hog.has_value());
  }
  void set_garbage(Instance /*node*/, GarbageRates per_s) override {
    add_to_log("garbage", per_s[0]);
  }
  OperatorActions& operators() override { return *this; }
  void request(OperatorRequest asked) override { add_to_log("limit", *asked.change.power_limit_w); }
  void restart_turbine(TurbineId id) override { add_to_log("restart", id); }
  void force_cold_start(TurbineId id) override { add_to_log("reform", id); }
  void set_law(const std::vector<TurbineId>& turbines, std::string_view law) override {
    add_to_log(std::string{law}, turbines.front());
  }
  void set_drained(HostId id, bool drained, bool /*in_place*/) override {
    add_to_log(drained ? "drain" : "undrain", id);
  }
  void hand_back(const std::vector<HostId>& hosts) override {
    add_to_log("hand back", hosts.at(0));
  }
  void begin_stage() override { add_to_log("stage", 1); }

  void add_to_log(std::string_view what, auto amount) {
    log.push_back(fmt::format("{} {} {}", in_ms(now_.time_since_epoch()), what, amount));
  }
  void hit(std::string_view what, const Instances& nodes) {
    add_to_log(what, nodes.size());
    hits.push_back(nodes);
    now_ += time_to_hit;
  }

  TrueTime now_;

 public:
  Scenario scenario;
  Schedule schedule;
  ScenarioRunner runner;
  std::vector<std::string> log;
  std::vector<Instances> hits;
  std::vector<Entry> faults;
  std::vector<TrueTime> in_force_at;
  Duration time_to_hit{};
  LinkTable links;
  std::optional<Instance> moved;
};

TEST(ScenarioRunner, RepeatsAnEventAndUndoesItOnTheSameNodes) {
  Play play{
      "{ at_s = 1.0013, do = 'pause', target = 'host:any', for_ms = 50, every_s = 1, times = 2 }"};
  EXPECT_THAT(play.until(10s).log, ElementsAre("1001.3 pause 6", "1051.3 resume 6",
                                               "2001.3 pause 6", "2051.3 resume 6"));
  EXPECT_EQ(play.hits.at(0), play.hits.at(1));
  EXPECT_EQ(play.faults.at(0).at, TrueTime{1'001'300us});
  EXPECT_EQ(play.fault(0).until, TrueTime{1'051'300us});
  EXPECT_THAT(play.in_force_at, IsEmpty());
}

TEST(ScenarioRunner, SlowSignalsShortenNoPauseAndGoOnRecord) {
  Play play{"{ at_s = 1, do = 'pause', target = 'leader:2', for_ms = 100 }"};
  play.time_to_hit = 120ms;
  EXPECT_THAT(play.until(10s).log, ElementsAre("1000 pause 1", "1220 resume 1"));
  EXPECT_EQ(play.faults.at(0).at, TrueTime{1s});
  EXPECT_THAT(play.in_force_at, ElementsAre(TrueTime{1120ms}, TrueTime{1220ms}));
  EXPECT_EQ(play.fault(0).until, TrueTime{1340ms});
}

TEST(ScenarioRunner, AnyIsDrawnAnewEachTimeAndNeverTwiceInAList) {
  Play play{
      "{ at_s = 0, do = 'kill', target = ['host:0', 'host:any', 'host:any'], for_ms = 1, every_s = "
      "0.1, times = 30 }"};
  EXPECT_THAT(play.until(10s).hits, testing::Each(SizeIs(18)));
  EXPECT_GT(std::set(play.hits.begin(), play.hits.end()).size(), 3U);
}

TEST(ScenarioRunner, ANodeComesBackOnceWhenItsLastFaultEndsWithTheWorseDisk) {
  Play play{R"({ at_s = 1, do = 'pause', target = 'unit:2', for_ms = 5000 },
               { at_s = 2, do = 'kill', target = 'leader:2', for_ms = 1000, disk = 'empty' },
               { at_s = 2.5, do = 'kill', target = 'leader:2', for_ms = 1000 },
               { at_s = 4, do = 'corrupt_state', target = 'leader:2' },
               { at_s = 7, do = 'kill', target = 'leader:2', for_ms = 1000 })"};
  EXPECT_THAT(play.until(10s).log,
              ElementsAre("1000 pause 3", "2000 kill 1", "6000 resume 2", "6000 start empty 1",
                          "7000 kill 1", "8000 start 1"));
}

// When each of the node's recorded faults began, and how long it lasted.
std::map<TrueTime, Duration> faults_of(NodeId node, const Play& play) {
  std::map<TrueTime, Duration> found;
  for (const Entry& entry : play.faults) {
    if (entry.node == node) found[entry.at] = *std::get<Fault>(entry.record).until - entry.at;
  }
  return found;
}

TEST(ScenarioRunner, AStallTakesItsShareOfTheTimeWhereverItsLengthsAreCapped) {
  for (const int max_ms : {10, 25, 1000}) {
    Play play{fmt::format("{{ at_s = 0, do = 'stall', target = 'leader:2', share_percent = 20, "
                          "median_ms = 8, max_ms = {} }}",
                          max_ms),
              "duration_s = 2000"};
    std::vector<Duration> lengths;
    for (const auto& [at, length] : faults_of(leader, play.until(2000s))) lengths.push_back(length);
    std::ranges::sort(lengths);
    EXPECT_NEAR(in_s(std::reduce(lengths.begin(), lengths.end())), 400, 10) << max_ms;
    EXPECT_NEAR(in_ms(lengths.at(lengths.size() / 2)), 8, 0.2);
    EXPECT_NEAR(in_ms(lengths.at(lengths.size() * 1587 / 10'000)), 8 / std::numbers::e,
                0.1);  // -1σ
    EXPECT_LE(lengths.back(), max_ms * 1ms);
  }
}

const std::string stall_all =
    "{ at_s = 1, do = 'stall', target = ['host:all', 'plant'], share_percent = 50, median_ms = 8, "
    "for_ms = 2000 }";

TEST(ScenarioRunner, EachMachineStallsAsOneAndByItselfUntilTheEventEnds) {
  Play play{stall_all};
  play.until(10s);
  std::set<std::map<TrueTime, Duration>> series;
  for (const NodeId node : all_nodes(play.schedule)) {
    if (!node.is_gateway()) series.insert(faults_of(node, play));
  }
  ASSERT_THAT(series, SizeIs(7));
  for (const auto& pauses : series) {
    ASSERT_GT(pauses.size(), 30U);
    EXPECT_GT(pauses.begin()->first, TrueTime{1s});
    EXPECT_LE(pauses.rbegin()->first + pauses.rbegin()->second, TrueTime{3s});
  }
  EXPECT_EQ(play.fault(0).kind, FaultKind::pause);
  EXPECT_EQ(play.log, Play{stall_all}.until(10s).log);
  EXPECT_NE(play.log, Play(stall_all, "seed = 2").until(10s).log);
}

TEST(ScenarioRunner, AStallNeitherWakesAPausedNodeNorStartsADeadOne) {
  Play play{R"({ at_s = 1, do = 'pause', target = 'host:0', for_ms = 3000 },
               { at_s = 1, do = 'kill', target = 'host:1', for_ms = 4000 },
               { at_s = 2, do = 'stall', target = ['host:0', 'host:1'], for_ms = 1000, share_percent = 50, median_ms = 8 })"};
  EXPECT_THAT(play.until(10s).log,
              ElementsAre("1000 pause 6", "1000 kill 6", "4000 resume 6", "5000 start 6"));
  EXPECT_GT(play.faults.size(), 100U);
}

TEST(ScenarioRunner, OverlappingAmountsAddUp) {
  Play play{R"({ at_s = 1, do = 'slow_disk', target = 'leader:2', delay_ms = 10, for_ms = 2000 },
               { at_s = 2, do = 'slow_disk', target = 'leader:2', delay_ms = 5, for_ms = 2000 },
               { at_s = 5, do = 'garbage', target = ['plant', 'unit:all'], per_s = 480 })"};
  EXPECT_THAT(play.until(4s).log,
              ElementsAre("1000 disk 10", "2000 disk 15", "3000 disk 5", "4000 disk 0"));
  EXPECT_EQ(play.until(5s).log.back(), "5000 garbage 10");
}

TEST(ScenarioRunner, ADriftIsUndoneToTheClocksOwnButAStepStays) {
  Play play{
      "{ at_s = 1, do = 'clock', target = 'leader:2', step_us = -7, drift_ppm = 5000, for_ms = "
      "1000 }"};
  EXPECT_THAT(
      play.until(10s).log,
      ElementsAre("1000 drift 5000", "1000 step -7",
                  fmt::format("2000 drift {}", clock_error_of(play.scenario, leader).drift_ppm)));
}

TEST(ScenarioRunner, ACutFromEverythingElseLeavesTheTargetConnectedWithin) {
  Play play{"{ at_s = 1, do = 'cut', target = 'unit:2', one_way = true, for_ms = 10 }"};
  EXPECT_TRUE(play.until(1s).link(leader, turbine).is_cut());
  EXPECT_FALSE(play.link(turbine, leader).is_cut());
  EXPECT_FALSE(play.link(leader, follower).is_cut());
  EXPECT_TRUE(play.until(2s).links.empty());
  EXPECT_TRUE(play.fault(0).silenced);
}

TEST(ScenarioRunner, ADegradedTargetsLinksAreAllDegradedOnce) {
  Play play{"{ at_s = 1, do = 'degrade', target = 'unit:2', delay_ms = 3 }"};
  EXPECT_EQ(play.until(1s).link(leader, follower).delay, 3ms);
  EXPECT_EQ(play.link(turbine, follower).delay, 3ms);
}

TEST(ScenarioRunner, RecordsWhetherADegradeIsNothingButLightLoss) {
  const auto is_light = [](const std::string& keys) {
    Play play{"{ at_s = 1, do = 'degrade', target = 'unit:2', for_ms = 10, " + keys + " }"};
    return play.until(2s).fault(0).light_loss;
  };
  EXPECT_TRUE(is_light("loss_percent = 1"));
  EXPECT_FALSE(is_light("loss_percent = 1.1"));
  EXPECT_FALSE(is_light("loss_percent = 1, delay_ms = 3"));
  EXPECT_TRUE(is_light("delay_ms = 0.04, jitter_ms = 0.04"));  // and the healthy 70 us make 150
  EXPECT_FALSE(is_light("delay_ms = 0.04, jitter_ms = 0.041"));
}

TEST(ScenarioRunner, ATurbineCutFromAnyLeaderLosesItsOwnWhichIsCharged) {
  Play play{"{ at_s = 1, do = 'cut', target = 'turbine:any', from = 'leader:any' }"};
  EXPECT_THAT(play.until(10s).faults, IsEmpty());
  play.runner.finish();
  ASSERT_THAT(play.faults, SizeIs(1));
  const NodeId charged = play.faults[0].node;
  EXPECT_TRUE(play.link(charged, NodeId::turbine(charged.unit)).is_cut());
  EXPECT_TRUE(play.fault(0).was_leader);
  EXPECT_FALSE(play.fault(0).silenced);
  EXPECT_FALSE(play.fault(0).until);
}

TEST(ScenarioRunner, AnEventCanWaitForAnAcknowledgement) {
  Play play{"{ on = 'acknowledgement', at_s = 1, do = 'kill', target = 'leader:acknowledged' }"};
  play.until(500ms).runner.acknowledged(1);
  play.until(1500ms).runner.acknowledged(2);
  play.until(2500ms).runner.acknowledged(3);
  EXPECT_THAT(play.log, ElementsAre("1500 kill 1"));
  EXPECT_THAT(play.hits, ElementsAre(Instances{play.instance_of(leader)}));
}

TEST(ScenarioRunner, AFaultOfASpareHoldsAllThatItMayComeToRun) {
  Play play{
      "{ at_s = 1, do = 'kill', target = 'host:6' }, { at_s = 2, do = 'pause', target = 'spare:1' "
      "}",
      "", 2};
  play.until(10s).runner.finish();
  EXPECT_THAT(play.log, ElementsAre("1000 kill 37", "2000 pause 37"));  // with its monitor
  EXPECT_THAT(hosts_of(play.hits.at(1)), ElementsAre(7));
  ASSERT_THAT(play.faults, SizeIs(72));
  EXPECT_EQ(play.faults.front().host, 6);
  EXPECT_FALSE(play.fault(1).was_leader);
}

TEST(ScenarioRunner, AReplicaMeansItsInstanceOnItsPresentHost) {
  Play play{"{ at_s = 1, do = 'pause', target = 'leader:2' }", "", 1};
  play.moved = {leader, 6};
  EXPECT_THAT(play.until(10s).hits, ElementsAre(Instances{{leader, 6}}));
}

TEST(ScenarioRunner, AnyHostIsASpareOnlyWhileThatRunsAReplica) {
  const auto hits_the_spare = [](std::optional<Instance> moved) {
    Play play{
        "{ at_s = 0, do = 'kill', target = 'host:any', for_ms = 1, every_s = 0.1, times = 60 }", "",
        1};
    play.moved = moved;
    return std::ranges::any_of(play.until(10s).hits,
                               [](const Instances& hit) { return hit.front().host == 6; });
  };
  EXPECT_FALSE(hits_the_spare(std::nullopt));
  EXPECT_TRUE(hits_the_spare(Instance{leader, 6}));
}

TEST(ScenarioRunner, AnUndrainOrAHandBackNamesEachHostOnce) {
  Play play{
      "{ at_s = 1, do = 'undrain', target = 'host:2' }, { at_s = 2, do = 'hand_back', target = "
      "'host:3' }"};
  EXPECT_THAT(play.until(10s).log, ElementsAre("1000 undrain 2", "2000 hand back 3"));
}

TEST(ScenarioRunner, WhatOperatorsDoIsNoFault) {
  Play play{R"({ at_s = 1, do = 'curtail', target = 'turbine:all', percent = 60, for_ms = 1000 },
               { at_s = 3, do = 'restart_turbine', target = 'unit:2' })"};
  play.until(10s).runner.finish();
  EXPECT_THAT(play.log, ElementsAre("1000 limit 300000", "2000 limit 500000", "3000 restart 2"));
  EXPECT_THAT(play.faults, IsEmpty());
}

}  // namespace
}  // namespace tidal::lab
