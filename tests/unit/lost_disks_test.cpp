// What a unit and its turbine keep for each other, when disks come back old or empty.
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "fuzz/insider.hpp"

namespace tidal::fuzz {
namespace {

constexpr std::int32_t feathered_mdeg = 90'000;

class AUnit : public testing::Test {
 protected:
  void run(Duration span, const Rig::Network& network = Rig::delivers) {
    const auto observe = [this](const Rig::Frame& frame, const Message& message) {
      if (const auto* sent = std::get_if<SampleFrame>(&message)) sample = sent->sample;
      if (frame.to != Insider::gateway_id) return;
      if (const auto* sent = std::get_if<Report>(&message)) report = *sent;
    };
    unit.run(span, observe, network);
  }
  void order(const Change& change) {
    unit.perform(change);
    run(200ms);
  }
  void restart_replicas(bool keep_disks) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      unit.perform(Restart{index, keep_disks});
    }
  }
  // With empty disks. Only the next build has two formats to choose from.
  void install_next_build() {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      unit.rig().restart(index, false, {}, next_build);
    }
  }
  // As on migrated disks. Cycles go back if the turbine then loses its own.
  void forget_resumption() {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (std::optional<DiskState>& disk = unit.rig().disk(index)) disk->resumption = {};
    }
  }
  void cut_power(bool turbine_keeps_disk) {
    if (!turbine_keeps_disk) forget_resumption();
    restart_replicas(true);
    unit.perform(Restart{turbine_node_index, turbine_keeps_disk});
  }
  // The rig has no other units, so its clocks' first guesses are set to the time that those keep.
  void restart_among_running_clocks(TurbineDiskState disk, Cycle now) {
    const Cycle resumption = unit.rig().disk(0).value().resumption;
    restart_replicas(true);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      unit.rig().step_clock(index, -10ms * (resumption - now));
    disk.ceiling = now;
    unit.rig().restart_turbine(disk);
    run(8s);
  }
  Latch latch_a_stop() {
    for (const Duration span : {1000ms, 300ms}) {
      unit.perform(Mute{0});
      unit.perform(Mute{1});
      run(span);
    }
    EXPECT_TRUE(sample.feedback.latch.needs_restart());
    return sample.feedback.latch;
  }
  // It latches before the run's first pair. Only replica 2 hears that, and no gateway can act.
  void lose_a_trip() {
    const TurbineDiskState old_disk = unit.rig().turbine_disk(true);
    unit.perform(Mute{gateway_node_index});
    unit.rig().restart_turbine(old_disk);
    unit.rig().set_sensor_fault(SensorFault::out_of_range);
    run(5s, [](Rig::Frame& frame) { return !frame.as<SampleFrame>() || frame.to.index == 2; });
    ASSERT_EQ(sample.feedback.latch.cause, StopCause::bad_sensor);
    unit.rig().restart_turbine(old_disk);
    run(8s);
  }
  // A limit of 111 kW is on two disks. One is emptied, and the start is forced without the other.
  void force_past_the_last_copy() {
    const std::optional<DiskState> before = unit.rig().disk(1);
    const TurbineDiskState old_disk = unit.rig().turbine_disk(true);
    order({.power_limit_w = 111'000});
    unit.rig().hold_for_locks();
    unit.rig().disk(0).reset();
    unit.rig().disk(1) = before;
    unit.perform(Mute{2});
    restart_replicas(true);
    unit.rig().restart_turbine(old_disk);
    run(8s);
    unit.tell_replicas(ForceColdStart{before.value().setpoint_state.version});
    run(5s);
    ASSERT_TRUE(is_commanded());
  }
  void restart_unproven() {
    ASSERT_EQ(sample.feedback.latch.cause, StopCause::unproven);
    order({.release_stop = sample.feedback.latch.since});
  }
  [[nodiscard]] bool is_commanded() const {
    return sample.feedback.accepted_cycle + 1 == sample.cycle;
  }

  Insider unit = Insider::running();
  Sample sample;
  Report report;
};

// No clock outlives these power cuts, and no setpoint dates the replicas' disks.
TEST_F(AUnit, UsesNoCycleAgainWhenItsTurbineLosesItsDiskInAPowerCut) {
  for (ReplicaIndex emptied = 0; emptied < replicas_per_unit; ++emptied) {
    run(20s);
    const Cycle last = sample.cycle;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      unit.perform(Restart{index, index != emptied});
    }
    unit.perform(Restart{turbine_node_index, false});
    unit.run(8s, [&](const Rig::Frame&, const Message& message) {
      if (const auto* sent = std::get_if<SampleFrame>(&message)) sample = sent->sample;
      ASSERT_GE(sample.cycle, last);
    });
    restart_unproven();
    ASSERT_TRUE(is_commanded());
  }
}

// The clocks begin an hour early, as when a host that has long been away boots first.
TEST_F(AUnit, CommandsNoCycleAgainThoughItsClocksResumeBeforeItsDisksDo) {
  run(60s);
  const Cycle last = sample.cycle;
  const Cycle resumption = unit.rig().disk(0).value().resumption;
  restart_replicas(true);
  unit.perform(Restart{turbine_node_index, false});
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    unit.rig().step_clock(index, -10ms * (resumption - last) - 30s);
  run(8s);
  restart_unproven();
  ASSERT_TRUE(is_commanded());
  EXPECT_GT(sample.cycle, last);
}

TEST_F(AUnit, KeepsItsTimeIfItsTurbineAndTwoReplicasRestartOnTheirOwnDisks) {
  run(2s);
  const Cycle last = sample.cycle;
  for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}, turbine_node_index})
    unit.perform(Restart{index});
  run(8s);
  ASSERT_TRUE(is_commanded());
  EXPECT_LT(sample.cycle, last + 1'000);
}

TEST_F(AUnit, CommandsNoCycleAgainThoughItsTurbineHasAnOldDiskOfItsGeneration) {
  run(2s);
  const TurbineDiskState old_disk = unit.rig().turbine_disk(false);
  run(60s);
  const Cycle last = sample.cycle;
  restart_among_running_clocks(old_disk, last - 4'500);
  restart_unproven();
  ASSERT_TRUE(is_commanded());
  EXPECT_GT(sample.cycle, last);
}

TEST_F(AUnit, KeepsTheTimeOfOtherUnitsIfAllOfItRestartsInGoodOrder) {
  unit.rig().hold_for_locks();
  run(2s);
  const Cycle last = sample.cycle;
  restart_among_running_clocks(unit.rig().turbine_disk(true), last);
  ASSERT_TRUE(is_commanded());
  EXPECT_LT(sample.cycle, last + 2'000);
}

TEST_F(AUnit, CommandsNoCycleAgainIfOnlyAGatewayKeepsItsDisk) {
  run(20s);
  const Cycle last = sample.cycle;
  const gateway::Witness& witness = unit.gateway().witness();
  const gateway::WitnessEntries entries{witness.entry(Rig::unit)};
  const gateway::WitnessNotes notes{witness.copy_of(Rig::unit).note};
  unit.gateway().witness() = {0, 1};
  unit.gateway().witness().load(entries, notes);
  unit.rig().hold_for_locks();
  restart_replicas(false);
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  ASSERT_TRUE(is_commanded());
  EXPECT_GT(sample.cycle, last);
}

TEST_F(AUnit, CommandsNoCycleAgainOnCopiesFromAnOrderlyStopThatAGatewayKnowsToBeOld) {
  unit.rig().hold_for_locks();
  const std::array copies{unit.rig().disk(0), unit.rig().disk(1), unit.rig().disk(2)};
  const TurbineDiskState turbine = unit.rig().turbine_disk(true);
  Cycle last;
  for (const Duration span : {20s, 8s}) {
    last = sample.cycle;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      unit.rig().disk(index) = copies.at(index);
    restart_replicas(true);
    unit.rig().restart_turbine(turbine);
    run(span);
  }
  ASSERT_TRUE(is_commanded());
  EXPECT_GT(sample.cycle, last);
}

TEST_F(AUnit, KeepsItsTimeIfItsReplicasRestartUnderATurbineThatIsLatchedSinceItsStart) {
  unit.rig().hold_for_locks();
  latch_a_stop();
  unit.rig().restart_turbine(unit.rig().turbine_disk(true));
  run(5s);
  const Cycle last = sample.cycle;
  restart_replicas(true);
  run(5s);
  EXPECT_GT(report.decided, last);
  EXPECT_LT(sample.cycle, last + 1'000);
}

TEST_F(AUnit, DISABLED_CommandsNoCycleAgainThoughEveryDiskIsLost) {
  run(20s);
  const Cycle last = sample.cycle;
  unit.gateway().witness() = {0, 1};
  unit.gateway().witness().load({});
  restart_replicas(false);
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  EXPECT_GT(sample.cycle, last);
}

// Its gateway is of the next build, and its replicas come back as that, so they could choose the
// next format.
class AUnitInTheOlderFormat : public AUnit {
 protected:
  AUnitInTheOlderFormat() {
    unit = Insider{};
    const auto config = gateway::gateway_node_config_of(Insider::gateway_id.unit, Rig::schedule(),
                                                        Rig::site_key, Rig::shipped_laws());
    unit.gateway() = {config, Incarnation{1}, next_build};
    unit.gateway().witness() = {0, 1};
    unit.gateway().witness().load({});
    run(6s);
    EXPECT_EQ(report.configuration.format, newest_format);
    unit.rig().hold_for_locks();
  }
};

TEST_F(AUnitInTheOlderFormat, StaysInItOnEmptyDisksSinceAGatewayRemembersIt) {
  unit.perform(Mute{gateway_node_index});
  install_next_build();
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  unit.perform(Mute{gateway_node_index});
  run(3s);
  ASSERT_TRUE(is_commanded());
  EXPECT_EQ(report.configuration.format, newest_format);
}

TEST_F(AUnit, CommandsNoCycleAgainThoughTheReplicaThatOffersTheBaseHasNoResumption) {
  unit.rig().hold_for_locks();
  run(60s);
  const Cycle last = sample.cycle;
  const Cycle resumption = unit.rig().disk(1).value().resumption;
  unit.perform(Mute{gateway_node_index});
  unit.rig().disk(0).reset();
  restart_replicas(true);
  unit.perform(Restart{turbine_node_index, false});
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}})
    unit.rig().step_clock(index, -10ms * (resumption - last) - 30s);
  run(8s);
  ASSERT_NE(sample.feedback.run, RunId{});
  EXPECT_GT(sample.cycle, last);
}

// The one replica that has run on was suspended with its clock, and the others begin earlier still.
TEST_F(AUnit, CommandsNoCycleAgainThoughAReplicaThatWasAwayHasKeptAnEarlierTime) {
  unit.stall(0, 60s);
  unit.rig().step_clock(0, -60s);
  run(60s);
  const Cycle last = sample.cycle;
  const Cycle resumption = unit.rig().disk(1).value().resumption;
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
    unit.perform(Restart{index, true});
    unit.rig().step_clock(index, -10ms * (resumption - last) - 60s);
  }
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  ASSERT_NE(sample.feedback.run, RunId{});
  EXPECT_GT(sample.cycle, last);
}

TEST_F(AUnitInTheOlderFormat, StaysInItOnEmptyDisksThoughAStageHasAddedIt) {
  unit.rig().count_as_added();
  install_next_build();
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  ASSERT_TRUE(is_commanded());
  EXPECT_EQ(report.configuration.format, newest_format);
}

TEST_F(AUnit, TakesARestartOnceOneOfTwoDeadReplicasIsBackHoweverLongThatTakes) {
  run(100ms);
  const GenerationId generation = report.newest.generation_id;
  unit.perform(Mute{0});
  unit.perform(Mute{1});
  run(10s);
  unit.perform(Restart{1, false});
  unit.perform(Mute{1});
  run(3s);
  order({.release_stop = sample.feedback.latch.since});
  EXPECT_TRUE(is_commanded());
  EXPECT_EQ(report.newest.generation_id, generation);
  EXPECT_EQ(report.newest.setpoints.power_limit_w, 400'000);
}

// SURVIVOR-5. A survivor takes no part until it has saved its hosts, unless an engineer forces it
// to.
TEST_F(AUnit, TakesAForcedStartThoughItsSurvivorCannotSaveTheLastMove) {
  run(203ms);
  Configuration moved = report.configuration;
  moved.assignment.since = sample.cycle;
  unit.rig().break_disk(2);
  unit.perform(Note{.reconfiguration = moved});
  run(500ms);
  ASSERT_EQ(report.configuration.assignment, moved.assignment);
  unit.perform(Mute{0});
  unit.perform(Mute{1});
  run(5s);
  unit.perform(Restart{1});
  unit.perform(Mute{1});
  run(3s);
  const gateway::TurbineView view = unit.gateway().view().turbine(Rig::unit, unit.now());
  ASSERT_EQ(view.blocked_by, ColdStartBlock::replica_missing);
  ASSERT_TRUE(unit.gateway().force_cold_start(Rig::unit, view.best_available.version, unit.now()));
  run(2s);
  EXPECT_GT(report.decided, view.sample.cycle);
}

// No stop or lock can be taken during the outage, so the operator has no way to take it back.
TEST_F(AUnit, LeavesItsTurbineStoppedIfAnOutageHasHeldUpTheRestart) {
  const Latch latch = latch_a_stop();
  bool is_logged = false;
  const auto until_logged = [&](Rig::Frame& frame) {
    is_logged |= !frame.as<SampleFrame>().value_or(SampleFrame{}).poll.note.empty();
    return !is_logged || frame.from.is_turbine() || frame.from.index == 2;
  };
  unit.perform(Change{.release_stop = latch.since});
  run(10s, until_logged);
  ASSERT_EQ(sample.feedback.latch, latch);
  unit.perform(Restart{1});
  run(3s);
  EXPECT_EQ(sample.feedback.latch.cause, latch.cause);
  order({.release_stop = sample.feedback.latch.since});
  EXPECT_TRUE(is_commanded());
}

TEST_F(AUnit, DoesNotGoOnFromOneSurvivorThatHasMissedAPair) {
  const auto spares_two = [](Rig::Frame& frame) { return frame.to.index != 2; };
  unit.perform(Change{.power_limit_w = 111'000});
  run(200ms, spares_two);
  unit.perform(Mute{0});
  unit.perform(Mute{1});
  run(5s, spares_two);
  unit.perform(Restart{1, false});
  unit.perform(Mute{1});
  run(3s);
  EXPECT_EQ(unit.gateway().view().turbine(Rig::unit, unit.now()).blocked_by,
            ColdStartBlock::replica_missing);
}

TEST_F(AUnit, ObeysNothingAfterAnOldDiskHasLostATripThatOnlyOneReplicaSaw) {
  lose_a_trip();
  EXPECT_EQ(sample.feedback.accepted_cycle, Cycle{});
  unit.perform(Mute{gateway_node_index});
  run(200ms);
  restart_unproven();
  EXPECT_TRUE(is_commanded());
}

class AUnitWithAWitness : public AUnit {
 protected:
  void SetUp() override {
    unit.rig().hold_for_locks();
    unit.rig().have_one_gateway();
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      unit.perform(Restart{index});
      run(3s);
    }
    ASSERT_TRUE(is_commanded());
  }
  // Returns how long after the run's first pair the turbine obeyed a command, or `limit`. With
  // no disk given, only its process has crashed.
  Duration restart_turbine(
      const std::optional<TurbineDiskState>& disk, Duration limit,
      const std::function<void()>& in_each_cycle = [] {}) {
    const RunId before = sample.feedback.run;
    disk ? unit.rig().restart_turbine(*disk) : unit.perform(Restart{turbine_node_index});
    for (int left = 1000; left > 0; --left) {
      run(10ms);
      if (sample.feedback.run != RunId{} && sample.feedback.run != before) break;
    }
    Duration waited{};
    for (; waited < limit && sample.feedback.accepted_cycle == Cycle{}; waited += 10ms) {
      in_each_cycle();
      run(10ms);
    }
    return waited;
  }
};

// UNIT-1. Replica 2 reports the trip and then restarts, and the other two go on without a hold.
TEST_F(AUnitWithAWitness, ObeysNothingAfterAnOldDiskHasLostATripThatOnlyAGatewayRemembers) {
  const TurbineDiskState old_disk = unit.rig().turbine_disk(true);
  const GenerationId generation = report.newest.generation_id;
  const auto only_to_two = [](Rig::Frame& frame) {
    return !frame.as<SampleFrame>() || frame.to.index == 2;
  };
  unit.rig().restart_turbine(old_disk);
  unit.rig().set_sensor_fault(SensorFault::out_of_range);
  run(5s, only_to_two);
  const Latch trip = sample.feedback.latch;
  ASSERT_EQ(unit.gateway().witness().latch(Rig::unit).cause(), StopCause::bad_sensor);
  unit.perform(Restart{2});
  EXPECT_EQ(restart_turbine(old_disk, 8s), 8s);
  ASSERT_EQ(report.newest.generation_id, generation);

  ASSERT_TRUE(unit.gateway().witness().runs_without_its_latch(Rig::unit));
  unit.gateway().submit(
      {.turbines = {Rig::unit}, .change = {.run = false}, .lost_latch = stop_id_of(trip.since)},
      unit.now());
  run(1s);
  EXPECT_EQ(sample.feedback.accepted_cycle, Cycle{});
  restart_unproven();
  EXPECT_TRUE(is_commanded());
}

TEST_F(AUnitWithAWitness, ObeysNothingWhileOnlyAFollowerHearsOfALostTrip) {
  unit.perform(Mute{gateway_node_index});
  const auto dispute = [&] {
    unit.perform(Forge{.from = Insider::gateway_id,
                       .to = static_cast<ReplicaIndex>((report.membership.leader + 1) % 3),
                       .message = RunCheck{sample.feedback.run, true}});
  };
  EXPECT_EQ(restart_turbine(unit.rig().turbine_disk(true), 500ms, dispute), 500ms);
  run(6s);
  EXPECT_EQ(sample.feedback.accepted_cycle, Cycle{});
  unit.perform(Mute{gateway_node_index});
  run(200ms);
  restart_unproven();
  EXPECT_TRUE(is_commanded());
}

// After a crash the leader does not wait for a silent gateway, so only its peer's word stops it.
TEST_F(AUnitWithAWitness, ObeysNothingAfterACrashWhileOnlyAFollowerHearsOfALostTrip) {
  unit.perform(Mute{gateway_node_index});
  const auto dispute = [&] {
    unit.perform(Forge{.from = Insider::gateway_id,
                       .to = static_cast<ReplicaIndex>((report.membership.leader + 1) % 3),
                       .message = RunCheck{sample.feedback.run, true}});
  };
  EXPECT_EQ(restart_turbine(std::nullopt, 2s, dispute), 2s);
  run(6s);
  EXPECT_TRUE(is_commanded());  // once the dispute has lapsed
}

TEST_F(AUnitWithAWitness, NeedsNoGatewayAfterACrashOfItsTurbinesProcess) {
  unit.perform(Mute{gateway_node_index});
  EXPECT_LE(restart_turbine(std::nullopt, 1s), 350ms);
}

TEST_F(AUnitWithAWitness, StartsAfterAnOrderlyRestartOnceItsGatewayAnswers) {
  EXPECT_LE(restart_turbine(unit.rig().turbine_disk(true), 1s), 350ms);
  unit.perform(Mute{gateway_node_index});
  EXPECT_EQ(restart_turbine(unit.rig().turbine_disk(true), 4s), 4s);
  unit.perform(Mute{gateway_node_index});
  run(350ms);
  EXPECT_TRUE(is_commanded());
}

TEST_F(AUnitWithAWitness, StartsAfterAnOrderlyRestartThoughOnlyOneReplicaHearsTheGateway) {
  const RunId before = sample.feedback.run;
  const auto hearer = static_cast<ReplicaIndex>((report.membership.leader + 1) % 3);
  unit.perform(Mute{gateway_node_index});
  const auto clear = [&] {
    ASSERT_NE(sample.feedback.run, before);
    unit.perform(
        Forge{.from = Insider::gateway_id, .to = hearer, .message = RunCheck{sample.feedback.run}});
  };
  EXPECT_LE(restart_turbine(unit.rig().turbine_disk(true), 1s, clear), 350ms);
}

// UNIT-1. Only the gateway has seen the trip. It is silent for a while or for good, and meanwhile
// the turbine's process may crash, and any replica may restart.
struct Silence {
  Duration span;
  bool turbine_crashes = false;
  std::optional<ReplicaIndex> restarted{};
};

class AUnitWithASilentWitness : public AUnitWithAWitness,
                                public testing::WithParamInterface<Silence> {};

TEST_P(AUnitWithASilentWitness, ObeysNothingAfterAnOldDiskHasLostATrip) {
  const auto [span, turbine_crashes, restarted] = GetParam();
  const TurbineDiskState old_disk = unit.rig().turbine_disk(true);
  unit.rig().restart_turbine(old_disk);
  unit.rig().set_sensor_fault(SensorFault::out_of_range);
  run(5s, [](Rig::Frame& frame) { return !frame.as<SampleFrame>() || frame.to.index == 2; });
  ASSERT_EQ(unit.gateway().witness().latch(Rig::unit).cause(), StopCause::bad_sensor);
  unit.perform(Restart{2});
  unit.perform(Mute{gateway_node_index});

  ASSERT_EQ(restart_turbine(old_disk, span / 2), span / 2);
  if (restarted) unit.perform(Restart{*restarted});
  if (turbine_crashes) unit.perform(Restart{turbine_node_index});
  run(span / 2);
  ASSERT_EQ(sample.feedback.accepted_cycle, Cycle{});
  EXPECT_EQ(sample.feedback.latch.cause == StopCause::unproven, span > 10s);
  unit.perform(Mute{gateway_node_index});
  run(8s);
  EXPECT_EQ(sample.feedback.accepted_cycle, Cycle{});
}

INSTANTIATE_TEST_SUITE_P(, AUnitWithASilentWitness,
                         testing::Values(Silence{200ms}, Silence{4s}, Silence{20s},
                                         Silence{4s, true}, Silence{20s, true},
                                         Silence{4s, false, 0}, Silence{20s, false, 0},
                                         Silence{20s, false, 1}, Silence{20s, true, 2}));

TEST_F(AUnit, MakesItsTurbineLatchALostStopOnceHoweverManyGatewaysAsk) {
  const auto ask = [&] {
    unit.gateway().submit(
        {.turbines = {Rig::unit}, .change = {.run = false}, .lost_latch = StopId{7}}, unit.now());
    run(300ms);
  };
  ask();
  EXPECT_EQ(report.relatched.value, StopId{7});
  restart_unproven();
  ask();
  EXPECT_TRUE(is_commanded());
}

TEST(AWatchedLatch, IsSettledOnlyByTheStopThatItsUnitHasLatchedAgain) {
  for (const Cycle relatched : {Cycle{89}, Cycle{90}}) {
    gateway::WatchedLatch latch;
    latch.observe(
        {.sample = {.cycle = {100}, .feedback = {.latch = {{90}, StopCause::bad_sensor}}}},
        {.is_same_history = true});
    latch.observe({.sample = {.cycle = {9'000}, .feedback = {.run = RunId{5}}},
                   .relatched = {stop_id_of(relatched)}},
                  {.is_deciding = true, .is_same_history = true});
    EXPECT_EQ(latch.may_be_lost(/*is_same_history=*/true), relatched != Cycle{90});
  }
}

// SEED-3. The replica that resumes from a pause still has the sample of a run that is long over.
TEST(AWatchedLatch, IsNotBroughtBackByTheOldSampleOfAReplicaThatWasPaused) {
  const gateway::ReportStanding deciding{.is_deciding = true, .is_same_history = true};
  for (const bool have_cycles_gone_back : {false, true}) {
    gateway::WatchedLatch latch;
    Report report{.cycle = {900}, .sample = {.cycle = {900}, .feedback = {.run = RunId{5}}}};
    latch.observe(report, deciding);
    report.cycle = have_cycles_gone_back ? Cycle{100} : Cycle{901};
    report.sample = {.cycle = {100},
                     .feedback = {.latch = {{90}, StopCause::bad_sensor}, .run = RunId{4}}};
    latch.observe(report, deciding);
    EXPECT_EQ(latch.cause(), have_cycles_gone_back ? StopCause::bad_sensor : StopCause::none);
  }
}

// A gateway sees a trip before the first pair, and is then away while the turbine loses that latch
// and a later one. Each is latched again, and lifted by an operator. No gateway that saw that is in
// reach.
TEST(AWatchedLatch, DISABLED_IsSettledForAGatewayThatWasAwayForTwoThatWereLatchedAgain) {
  gateway::WatchedLatch latch;
  Report report{.sample = {.cycle = {100}, .feedback = {.latch = {{90}, StopCause::bad_sensor}}},
                .restarts = 0};
  latch.observe(report, {.is_same_history = true});
  report.sample = {.cycle = {9'000}, .feedback = {.run = RunId{5}}};
  report.restarts = 2;
  report.relatched = {stop_id_of({5'000})};
  report.released = {stop_id_of({6'000})};
  latch.observe(report, {.is_deciding = true, .is_same_history = true});
  EXPECT_FALSE(latch.may_be_lost(/*is_same_history=*/true));
}

TEST(ADisk, NeedsNoNewSyncForAnAssignmentThatWasSyncedBeforeTheRestart) {
  const Assignment moved{Cycle{5}, {3, 1, 2}};
  SetpointPersister persister{{.configuration = {.format = newest_format}}};
  persister.persist(moved);
  for (const bool was_synced : {false, true}) {
    const DiskState* written = persister.next_save();
    ASSERT_NE(written, nullptr);
    SetpointPersister restarted{written->setpoint_state};
    restarted.recall(*written);
    restarted.persist(moved);
    EXPECT_EQ(restarted.has_saved_assignment(), was_synced);
    persister.save_finished(true);
  }
  EXPECT_EQ(persister.next_save(), nullptr);
}

// Its clocks start 40 s before its disks, as when it takes its time from units that booted first.
TEST_F(AUnit, LeapsPastItsDisksSoThatASavedStopIsInForce) {
  run(60s);
  order({.run = false});
  const Cycle stopped_from = report.newest.start;
  cut_power(false);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    unit.rig().step_clock(index, -40s);
  }
  run(8s);
  EXPECT_GT(sample.cycle, stopped_from);
  restart_unproven();
  ASSERT_TRUE(is_commanded());
  EXPECT_EQ(unit.rig().last_obeyed().revision, Revision{3});
  EXPECT_EQ(sample.sensors.pitch_mdeg, feathered_mdeg);
}

// A gateway sends the order to force only once.
TEST_F(AUnit, KeepsTheOrderToForceItsColdStartThroughALeap) {
  run(60s);
  order({.run = false});
  const VersionedSetpoints stopped = report.newest;
  unit.perform(Mute{2});
  cut_power(false);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    unit.rig().step_clock(index, -40s);
  }
  run(8s, [](Rig::Frame& frame) { return !frame.as<DiskReport>(); });  // or they would leap now
  ASSERT_LT(sample.cycle, stopped.start);
  unit.tell_replicas(ForceColdStart{stopped.version});
  run(1s);
  EXPECT_GT(sample.cycle, stopped.start);
  restart_unproven();
  EXPECT_TRUE(is_commanded());
}

TEST_F(AUnit, IsBlockedByOneDiskFromAHistoryThatWasGivenUpUntilThatIsEmptied) {
  std::optional<DiskState> given_up = unit.rig().disk(1);
  given_up.value().setpoint_state.version.generation = sample.cycle + 1'000'000;
  restart_replicas(false);
  unit.perform(Restart{turbine_node_index, false});
  run(8s);
  order({.run = false});
  run(2s);
  ASSERT_FALSE(report.newest.setpoints.run);
  unit.rig().disk(1) = given_up;
  cut_power(true);
  run(8s);
  EXPECT_FALSE(is_commanded());
  EXPECT_EQ(unit.gateway().view().turbine(Rig::unit, unit.now()).blocked_by,
            ColdStartBlock::disks_disagree);
  unit.perform(Restart{1, false});
  run(5s);
  EXPECT_TRUE(is_commanded());
  EXPECT_FALSE(report.newest.setpoints.run);
}

// The unit cannot tell whether that disk has the last copy of an order that was acknowledged.
TEST_F(AUnit, NeedsASecondForceIfADiskThatTheFirstPassedOverReturnsInAPowerCut) {
  const std::array before{unit.rig().disk(0), unit.rig().disk(1)};
  order({.power_limit_w = 111'000});
  unit.rig().disk(0) = before[0];
  unit.rig().disk(1) = before[1];
  unit.perform(Mute{2});
  cut_power(true);
  run(8s);
  unit.tell_replicas(ForceColdStart{report.newest.version});
  run(2s, [](Rig::Frame& frame) { return frame.to.index != 2; });
  ASSERT_TRUE(is_commanded());
  const Version forced = report.newest.version;
  unit.perform(Mute{2});
  cut_power(true);
  run(8s);
  EXPECT_EQ(unit.gateway().view().turbine(Rig::unit, unit.now()).blocked_by,
            ColdStartBlock::disks_disagree);
  unit.tell_replicas(ForceColdStart{forced});
  run(2s);
  EXPECT_TRUE(is_commanded());
}

TEST_F(AUnit, DISABLED_KeepsASavedOrderThroughAForceAndAnEmptiedDisk) {
  force_past_the_last_copy();
  EXPECT_EQ(report.newest.setpoints.power_limit_w, 111'000);
}

TEST_F(AUnit, HoldsItsTurbineIfAForceAndAnEmptiedDiskHaveLostASavedOrder) {
  force_past_the_last_copy();
  EXPECT_TRUE(report.seal.is_held);
  EXPECT_TRUE(unit.gateway().witness().objects(Rig::unit));
  EXPECT_EQ(unit.gateway().witness().retaking(Rig::unit).value().power_limit_w, 111'000);
  EXPECT_EQ(sample.sensors.pitch_mdeg, feathered_mdeg);
}

TEST_F(AUnit, ColdStartsFromTheOnlyDiskThatSavedItsLastGeneration) {
  const std::array before{unit.rig().disk(0), unit.rig().disk(2)};
  cut_power(true);
  run(5s);
  order({.run = false});
  unit.rig().disk(0) = before[0];
  unit.rig().disk(2) = before[1];
  cut_power(false);
  run(8s);
  restart_unproven();
  EXPECT_TRUE(is_commanded());
  EXPECT_FALSE(report.newest.setpoints.run);
}

TEST_F(AUnit, ColdStartsFromSuchADiskThoughItsReplicaMissedTheGenerationBefore) {
  for (ReplicaIndex only = 0; only < replicas_per_unit; ++only) {
    unit = Insider::running();
    const std::optional<DiskState> long_ago = unit.rig().disk(only);
    cut_power(true);
    run(5s);
    const std::array before{unit.rig().disk(0), unit.rig().disk(1), unit.rig().disk(2)};
    unit.rig().disk(only) = long_ago;
    cut_power(true);
    run(5s);
    order({.run = false});
    for (ReplicaIndex other = 0; other < replicas_per_unit; ++other) {
      if (other != only) unit.rig().disk(other) = before.at(other);
    }
    cut_power(false);
    run(8s);
    restart_unproven();
    EXPECT_TRUE(is_commanded()) << int{only};
    EXPECT_FALSE(report.newest.setpoints.run) << int{only};
  }
}

// Replica 2 runs on through a power cut, out of reach, and the others start again 40 s earlier.
class ASurvivor : public AUnit {
 protected:
  void SetUp() override {
    run(60s);
    unit.perform(Mute{2});
    forget_resumption();
    for (const ReplicaIndex index : {ReplicaIndex{0}, ReplicaIndex{1}, turbine_node_index}) {
      unit.perform(Restart{index, index != turbine_node_index});
    }
    run(8s);
    ASSERT_LT(sample.cycle, Cycle{5000});
  }
  void force_cold_start() {
    unit.tell_replicas(ForceColdStart{report.newest.version});
    run(2s);
    restart_unproven();
    ASSERT_TRUE(is_commanded());
  }
};

TEST_F(ASurvivor, TakesPartInTheColdStartThoughCyclesHaveGoneBack) {
  unit.perform(Mute{2});
  run(3s);
  restart_unproven();
  EXPECT_TRUE(is_commanded());
}

TEST_F(ASurvivor, IsReintegratedIfTheColdStartWasForcedWithoutIt) {
  force_cold_start();
  unit.perform(Mute{2});
  run(3s);
  order({.power_limit_w = 111'000});
  EXPECT_EQ(unit.gateway().view().turbine(Rig::unit, unit.now()).reintegrated_replicas, 3);
  EXPECT_EQ(unit.rig().disk(2).value().setpoint_state.in_force.setpoints.power_limit_w, 111'000);
}

TEST_F(ASurvivor, RefusesNoOrderByWhatItDecidedBefore) {
  force_cold_start();
  unit.perform(Mute{2});
  unit.perform(Mute{turbine_node_index});
  run(3s);
  unit.tell_replicas(Request{RequestId{77}, sample.cycle + 330, {.power_limit_w = 111'000}});
  unit.run(200ms, [](const Rig::Frame&, const Message& message) {
    EXPECT_FALSE(std::holds_alternative<Answer>(message));
  });
}

TEST_F(AUnit, TakesNoLeapWhileItDecides) {
  run(10ms);
  const Cycle before = sample.cycle;
  const Leap leap{before, before + 100'000};
  for (const ReplicaIndex to : {ReplicaIndex{1}, ReplicaIndex{2}, turbine_node_index}) {
    unit.perform(Forge{.from = {Rig::unit, 0}, .to = to, .message = leap});
  }
  run(200ms);
  EXPECT_LE(sample.cycle, before + 21);
  EXPECT_EQ(sample.feedback.missed_cycles, 0);
}

TEST_F(AUnit, NamesTwoGenerationsApartThatBeginInOneCycleFromTheSameDisks) {
  const Insider image = unit;
  std::vector<VersionedSetpoints> starts;
  for (const bool other_incarnations : {false, true}) {
    unit = image;
    if (other_incarnations) restart_replicas(true);
    cut_power(true);
    run(6s);
    starts.push_back(report.newest);
  }
  ASSERT_EQ(starts[0].version, starts[1].version);
  EXPECT_NE(starts[0].generation_id, starts[1].generation_id);
}

TEST_F(AUnit, HoldsItsTurbineAfterAColdStartUntilThatGenerationsLocksAreConfirmed) {
  run(100ms);
  const GenerationId earlier = report.newest.generation_id;
  unit.rig().hold_for_locks();
  cut_power(true);
  run(1s);
  unit.perform(Mute{gateway_node_index});
  run(20s);
  unit.tell_replicas(Testimony{earlier, report.seal.round, 0, 1});
  unit.tell_replicas(Request{RequestId{77}, sample.cycle + 45, {.run = true}});
  run(5s);
  ASSERT_TRUE(is_commanded());
  EXPECT_TRUE(report.seal.is_held);
  EXPECT_EQ(sample.sensors.pitch_mdeg, feathered_mdeg);

  unit.perform(Mute{gateway_node_index});
  run(3s);
  EXPECT_FALSE(report.seal.is_held);
  EXPECT_LT(sample.sensors.pitch_mdeg, feathered_mdeg);
  EXPECT_EQ(report.newest.version.revision, Revision{1});
}

class ARestartedTurbine : public AUnit {
 protected:
  // The whole site loses its power, and the turbine comes back with this disk.
  void cut_power(const TurbineDiskState& disk) {
    restart_replicas(true);
    unit.rig().restart_turbine(disk);
    run(8s);
  }
  TurbineDiskState record() { return unit.rig().turbine_disk(true); }

  void expect_stopped_until_one_restart(StopCause cause) {
    EXPECT_EQ(sample.feedback.accepted_cycle, Cycle{});
    EXPECT_EQ(sample.sensors.pitch_mdeg, feathered_mdeg);
    ASSERT_EQ(sample.feedback.latch.cause, cause);
    order({.release_stop = sample.feedback.latch.since});
    EXPECT_TRUE(is_commanded());
  }
};

TEST_F(ARestartedTurbine, RunsByItselfAfterACrashOrAPowerCutWithWarning) {
  for (int round = 0; round < 6; ++round) {
    unit.perform(Restart{turbine_node_index});
    run(3s);
    EXPECT_TRUE(is_commanded());
    cut_power(record());
    EXPECT_TRUE(is_commanded());
  }
}

TEST_F(ARestartedTurbine, IsUnprovenAfterAPowerCutWithNoWarning) {
  cut_power(unit.rig().turbine_disk(false));
  expect_stopped_until_one_restart(StopCause::unproven);
}

TEST_F(ARestartedTurbine, GainsNoProofByShuttingDownBeforeItsUnitIsBack) {
  unit.rig().restart_turbine(unit.rig().turbine_disk(false));
  cut_power(record());
  expect_stopped_until_one_restart(StopCause::unproven);
}

TEST_F(ARestartedTurbine, IsUnprovenEachTimeThatItLosesItsDisk) {
  latch_a_stop();
  for (const bool unit_restarts : {false, true, false}) {
    if (unit_restarts) restart_replicas(true);
    unit.perform(Restart{turbine_node_index, false});
    run(8s);
    expect_stopped_until_one_restart(StopCause::unproven);
  }
}

TEST_F(ARestartedTurbine, KeepsTheNameAndCauseOfASavedStopWithOrWithoutProof) {
  const Latch latch = latch_a_stop();
  for (const bool with_warning : {true, false}) {
    cut_power(unit.rig().turbine_disk(with_warning));
    EXPECT_EQ(sample.feedback.latch, latch);
  }
  expect_stopped_until_one_restart(latch.cause);
}

TEST_F(ARestartedTurbine, IsNotStartedByTheOldRestartOfAStopOnAnOldDisk) {
  const Latch latch = latch_a_stop();
  const TurbineDiskState old_disk = record();
  cut_power(old_disk);
  order({.release_stop = latch.since});
  latch_a_stop();
  cut_power(old_disk);
  expect_stopped_until_one_restart(StopCause::unproven);
}

TEST_F(ARestartedTurbine, ProvesNothingByTheRecordOfAnEarlierRun) {
  const TurbineDiskState old_disk = record();
  cut_power(old_disk);
  ASSERT_TRUE(is_commanded());
  cut_power(old_disk);
  expect_stopped_until_one_restart(StopCause::unproven);
}

// The site went back to old disks, and now the turbine has one from the history that was given up.
TEST_F(ARestartedTurbine, ProvesNothingByARecordOfAnotherHistoryHoweverLong) {
  const Insider fork = unit;
  unit.perform(Restart{0});  // or both histories would draw the same run
  for (int runs = 0; runs < 3; ++runs) {
    unit.rig().restart_turbine(record());
    run(3s);
  }
  const TurbineDiskState given_up = record();
  unit = fork;
  unit.rig().restart_turbine(record());
  run(3s);
  latch_a_stop();
  cut_power(given_up);
  expect_stopped_until_one_restart(StopCause::unproven);
}

TEST_F(ARestartedTurbine, IsRecognizedByAUnitWhoseDisksHaveMissedItsLastRun) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) unit.rig().break_disk(index);
  unit.perform(Restart{turbine_node_index});
  run(3s);
  cut_power(record());
  EXPECT_TRUE(is_commanded());
}

// Or a power cut could take the run from the unit, which would then accept an older record.
TEST_F(ARestartedTurbine, ObeysNothingUntilTwoDisksHaveItsRun) {
  for (const ReplicaIndex broken : {ReplicaIndex{0}, ReplicaIndex{1}}) {
    unit.rig().break_disk(broken);
    unit.perform(Restart{turbine_node_index});
    run(3s);
    EXPECT_EQ(is_commanded(), broken == 0);
  }
  unit.perform(Restart{1});
  run(1s);
  EXPECT_TRUE(is_commanded());
}

// The turbine's disk would have it resume an hour after its last save, but it may have run longer.
TEST_F(AUnit, KeepsACeilingForATurbineWhoseSavesFail) {
  unit.rig().fail_turbine_saves();
  run(10s);
  ASSERT_TRUE(sample.feedback.disk_failing);
  const Cycle last = sample.cycle;
  unit.rig().fail_turbine_saves(false);
  cut_power(false);
  run(8s);
  EXPECT_GT(sample.cycle, last + 30min / 10ms);
}

constexpr ClaimId claim{5};

Request keyed(const Change& change, Cycle expiry) {
  return {.id = RequestId{77},
          .expiry = expiry,
          .change = change,
          .key = KeyCheck{.gateway = 1, .claim = claim}};
}

TEST_F(AUnit, KeepsTheLastUseOfAKeyThroughAPowerCut) {
  run(1s);
  unit.tell_replicas(keyed({.power_limit_w = 1000}, sample.cycle + 40));
  run(1s);
  const KeyUse use = report.isolated_use;
  ASSERT_EQ(use.gateway, 1);
  ASSERT_EQ(use.claims[1], claim);
  cut_power(true);
  run(8s);
  ASSERT_TRUE(is_commanded());
  EXPECT_EQ(report.isolated_use, use);
}

// Its cycles have passed that use by now, as they do when the turbine has a disk of that history.
TEST_F(AUnit, DropsALaterUseOfAKeyOnADiskFromAnotherHistory) {
  run(1s);
  unit.tell_replicas(keyed({.power_limit_w = 1000}, sample.cycle + 40));
  run(1s);
  const KeyUse use = report.isolated_use;
  ASSERT_EQ(use.claims[1], claim);
  DiskState& other = unit.rig().disk(0).value();
  other.setpoint_state.generation_id = GenerationId{7};
  other.used_keys.last_use = {1, sample.cycle - 10, {ClaimId{}, ClaimId{claim.value + 1}}};
  unit.perform(Restart{0, true});
  run(1s);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    EXPECT_EQ(unit.rig().disk(index).value().used_keys.last_use, use) << +index;
  }
}

// It names no stop, so at a turbine that has had one it waits until it expires.
Request keyed_and_never_due(Cycle expiry) {
  Request request = keyed({.run = true}, expiry);
  request.key->shared_until = expiry - 40;
  return request;
}

TEST_F(AUnit, RefusesAKeyedChangeOnlyOnceItHasSavedThatUseOfAKey) {
  order({.run = false});
  run(2s);
  unit.rig().break_disk(0);
  const Cycle expiry = sample.cycle + 40;
  unit.tell_replicas(keyed_and_never_due(expiry));
  std::set<ReplicaIndex> refusers;
  unit.run(1s, [&](const Rig::Frame& frame, const Message& message) {
    const auto* answer = std::get_if<Answer>(&message);
    if (answer != nullptr && answer->outcome == Outcome::stopped_since) {
      refusers.insert(frame.from.index);
    }
  });
  EXPECT_EQ(refusers, (std::set<ReplicaIndex>{1, 2}));
  cut_power(true);
  run(8s);
  EXPECT_EQ(unit.rig().disk(1).value().used_keys.last_use, (KeyUse{1, expiry, {ClaimId{}, claim}}));
}

TEST_F(AUnit, KeepsTheLastUseOfAKeyThoughEachReplicaHasHadANewDisk) {
  run(1s);
  unit.tell_replicas(keyed({.power_limit_w = 1000}, sample.cycle + 40));
  run(1s);
  const KeyUse use = report.isolated_use;
  ASSERT_EQ(use.gateway, 1);
  ASSERT_EQ(use.claims[1], claim);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    unit.perform(Restart{index, false});
    run(1s);
  }
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    EXPECT_EQ(unit.rig().disk(index).value().used_keys.last_use, use);
  }
}

TEST_F(AUnit, SavesTheUseOfAKeyThatIsDecidedOnlyAlongWithALaterCycle) {
  run(1s);
  unit.tell_replicas(keyed({.power_limit_w = 1000}, sample.cycle + 40));
  for (const Duration span : {10ms, 1000ms}) {
    unit.perform(Mute{1});
    unit.perform(Mute{2});
    run(span);
  }
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    EXPECT_EQ(unit.rig().disk(index).value().used_keys.last_use.gateway, 1);
  }
}

TEST_F(AUnit, RemembersAKeyedStopThoughEachReplicaHasRestarted) {
  run(1s);
  const Request stop = keyed({.run = false}, sample.cycle + 40);
  unit.tell_replicas(stop);
  run(5s);
  const Revision first = report.newest.version.revision;
  order({.run = true});
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    unit.perform(Restart{index});
    run(1s);
  }
  unit.tell_replicas(stop);
  std::vector<Revision> answers;
  unit.run(100ms, [&](const Rig::Frame& /*frame*/, const Message& message) {
    if (const auto* answer = std::get_if<Answer>(&message)) answers.push_back(answer->revision);
  });
  EXPECT_EQ(answers, std::vector(replicas_per_unit, first));
}

TEST_F(AUnit, ForcedFromTwoEmptyDisksKeepsTheFormatThatItsTurbineRemembers) {
  install_next_build();
  unit.perform(Restart{turbine_node_index, false});
  run(6s);
  ASSERT_EQ(report.configuration.format, rehearsal_format);
  order({.power_limit_w = 1'000});
  unit.perform(Mute{2});
  install_next_build();
  run(1s);
  unit.tell_replicas(ForceColdStart{});
  run(500ms);
  EXPECT_EQ(report.configuration.format, rehearsal_format);
}

TEST_F(AUnit, ForcedFromEmptyDisksEverywhereTakesTheFormatOfTheArray) {
  unit.perform(Mute{2});
  for (const Format of_array : {newest_format, rehearsal_format}) {
    install_next_build();
    unit.perform(Restart{turbine_node_index, false});
    run(6s);
    unit.tell_replicas(ForceColdStart{.format = of_array});
    run(500ms);
    EXPECT_EQ(report.configuration.format, of_array);
  }
}

TEST_F(AUnit, SaysFromWhichRevisionOnAColdStartMayHaveUsedNumbersAgain) {
  run(100ms);
  EXPECT_EQ(report.newest.has_restarted, false);
  for (const int limit_w : {1'000, 2'000}) {
    cut_power(true);
    run(6s);
    order({.power_limit_w = limit_w});
    EXPECT_EQ(report.newest.has_restarted, true);
  }
  EXPECT_EQ(report.newest.version.revision, Revision{3});
}

}  // namespace
}  // namespace tidal::fuzz
