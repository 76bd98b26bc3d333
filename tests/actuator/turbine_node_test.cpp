#include <gmock/gmock.h>

#include "actuator/actuator_fixture.hpp"
#include "core/group/station.hpp"
#include "plant/simulated_turbine.hpp"
#include "rig/scripted_peer.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;

constexpr Timetable timetable{};
constexpr Cycle running_cycle{1'000};

constexpr Version durable{Cycle{2}, Revision{7}};

// A turbine, and three stand-ins for replicas whose clocks are perfect and whose links are instant.
class TurbineNodeTest : public testing::Test {
 protected:
  TurbineNodeTest() {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const LinkKey key{index};
      const std::array turbine_peer{Peer{.id = node_config.self, .key = key}};
      node_config.peers.push_back({.id = NodeId::replica(0, index), .key = key});
      replicas.emplace_back(NodeId::replica(0, index), Incarnation{1}, Hash{}, turbine_peer);
    }
    boot({});
  }

  // The stand-ins agree on nothing, so the turbine's proof already names the run that they name.
  void boot(TurbineStart start) {
    start.incarnation = Incarnation{++incarnations};
    start.retained = Proof{start.disk_state ? start.disk_state->latch : Latch{}};
    start.retained->runs.push_back(run_id());
    start.now = local();
    const std::array<StationUnit*, 1> turbines{&turbine.emplace(node_config, start)};
    station.emplace(node_config, StationStart{start.incarnation, start.now}, turbines);
    wake = local();
    samples.clear();
  }

  [[nodiscard]] RunId run_id() const {
    return run_id_of(incarnation_of(Incarnation{incarnations}, 0, 0));
  }
  [[nodiscard]] LocalTime local() const { return LocalTime{elapsed + oscillator_error}; }
  [[nodiscard]] Stamp stamp() const {
    return {timetable.start_of(running_cycle) + elapsed, ClockState::synchronized};
  }

  void send(ReplicaIndex from, const Message& message) {
    const auto sealed = replicas[from].seal(node_config.self, message, LocalTime{elapsed}, stamp());
    station->receive(sealed.bytes, local());
  }

  [[nodiscard]] Vote vote_for(Cycle cycle, Epoch epoch = Epoch{3}) const {
    const Command sent{.cycle = cycle,
                       .epoch = epoch,
                       .generation = Cycle{2},
                       .turbine_run = run_id(),
                       .is_run_saved = true};
    return {.run = log_run, .cycle = cycle, .saved = durable, .ballot = Ballot{sent, epoch + 1}};
  }

  Verdict command(Cycle cycle, Epoch epoch = Epoch{3}) {
    for (const Epoch each : {epoch, epoch + 1}) send(owner_of(each), vote_for(cycle, epoch));
    return entries_of<CommandRecord>(turbine->log_entries()).back().verdict;
  }

  // Lets the turbine oversleep by `late`, then run once.
  void tick(Duration late = 0ns) {
    elapsed += std::max(wake - local(), 0ns) + late;
    wake = station->advance(local()).at;
    if (disk_works) turbine->on_saved(turbine->disk_state().used);
    while (const auto datagram = station->transmit(local())) deliver(*datagram);
    for (const ReplicaIndex index : answering) answer(index);
  }

  void run(int ticks) {
    for (; ticks > 0; --ticks) tick();
  }

  void deliver(const Datagram& datagram) {
    ScriptedPeer& replica = replicas[datagram.to.index];
    for (const Delivery& row : replica.open(datagram.bytes, LocalTime{elapsed})) {
      const auto* sent = std::get_if<SampleFrame>(&row.message);
      if (sent == nullptr) continue;
      samples.push_back(sent->sample);
      log_run = sent->run;
    }
  }

  void answer(ReplicaIndex index) {
    while (const auto challenge = replicas[index].next_challenge(LocalTime{elapsed}, stamp())) {
      station->receive(challenge->bytes, local());
    }
    send(index, TimeOnly{});
  }

  [[nodiscard]] Cycle sampled() const { return samples.at(samples.size() - 1).cycle; }

  NodeConfig node_config{.self = NodeId::turbine(0), .timetable = timetable};
  std::vector<ScriptedPeer> replicas;
  std::vector<ReplicaIndex> answering{0, 1, 2};
  std::optional<SimulatedTurbine> turbine;
  std::optional<Station> station;
  bool disk_works = true;
  std::uint64_t incarnations = 0;
  Duration elapsed{};
  Duration oscillator_error{};
  LocalTime wake;
  std::vector<Sample> samples;
  LogRun log_run;
};

TEST_F(TurbineNodeTest, OpensNoCycleThatItsReplicasMayNotHaveReserved) {
  run(50);
  const Cycle told = sampled();
  answering.clear();
  tick(longest_alone - 1s);
  run(200);
  EXPECT_EQ(sampled(), told + longest_alone / timetable.timing.cycle);
  answering = {0};
  run(20);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
}

TEST_F(TurbineNodeTest, SendsOnlyTimeWhileItsClockIsCold) {
  answering.clear();
  run(500);
  EXPECT_EQ(elapsed, 499 * 10ms);
  EXPECT_EQ(station->traffic().sent_for_time, 1'500U);
  EXPECT_TRUE(turbine->log_entries().empty());
}

TEST_F(TurbineNodeTest, WakesOnceACycleAndSamplesForAllThree) {
  run(10);
  const Cycle before = sampled();
  samples.clear();
  run(100);
  EXPECT_EQ(samples.size(), 300U);
  EXPECT_EQ(sampled(), before + 100);
  EXPECT_EQ(stamp().time, timetable.start_of(sampled()));

  elapsed += 9ms;
  const Wake again = station->advance(local());
  EXPECT_EQ(again.at, wake);
  EXPECT_FALSE(again.on_datagram);
  EXPECT_FALSE(station->transmit(local()));
}

TEST_F(TurbineNodeTest, JudgesACommandByItsArrivalThoughItsCycleIsStillOpen) {
  run(10);
  elapsed += 9'999us;
  EXPECT_EQ(command(sampled()), Verdict::accepted);
  tick();
  elapsed += 10'001us;
  EXPECT_EQ(command(sampled()), Verdict::wrong_cycle);
  const CommandRecord record = entries_of<CommandRecord>(turbine->log_entries()).back();
  EXPECT_EQ(record.arrival_cycle, sampled() + 1);
  EXPECT_EQ(record.arrival, 1us);
}

TEST_F(TurbineNodeTest, CountsOnlyVotesOfItsPresentRun) {
  run(10);
  send(0, vote_for(sampled()));
  for (const LogRun other : {LogRun{log_run.number + 1, log_run.turbine}, LogRun{log_run.number}}) {
    Vote stale = vote_for(sampled());
    stale.run = other;
    send(1, stale);
  }
  EXPECT_TRUE(entries_of<CommandRecord>(turbine->log_entries()).empty());
  send(1, vote_for(sampled()));
  EXPECT_EQ(entries_of<CommandRecord>(turbine->log_entries()).at(0).verdict, Verdict::accepted);
}

TEST_F(TurbineNodeTest, KeepsTheNewestDurableVersionEvenWhileStopped) {
  const auto durable_after = [&](Version first, Version second) {
    Vote vote = vote_for(sampled());
    vote.saved = first;
    send(0, vote);
    vote.saved = second;
    send(1, vote);
    tick();
    return samples.back().feedback.durable;
  };
  constexpr Version newer{durable.generation, durable.revision + 1};
  run(10);
  EXPECT_EQ(durable_after(durable, durable), durable);
  EXPECT_EQ(durable_after({}, {}), durable);
  run(100);
  ASSERT_TRUE(samples.back().feedback.latch.needs_restart());
  EXPECT_EQ(durable_after(newer, durable), durable);
  EXPECT_EQ(durable_after(newer, newer), newer);
}

TEST_F(TurbineNodeTest, ObeysADeputyOnlyIfItsConfigGivesAHorizon) {
  for (const int horizon_cycles : {0, 3}) {
    node_config.timetable.timing.horizon_cycles = horizon_cycles;
    boot({});
    run(10);
    command(sampled());
    tick();
    send(1, vote_for(sampled()));
    tick();
    EXPECT_EQ(samples.back().feedback.accepted_cycle, sampled() - (horizon_cycles > 0 ? 1 : 2));
  }
}

TEST_F(TurbineNodeTest, StopsARunawayThoughCommandsKeepComingAndSoonerIfASpeedIsStuck) {
  node_config.signals.faults = 1;  // behind a PLC, which is slower to find a stuck sensor
  node_config.ratings.pitch_rate_deg_s = 90;
  node_config.ratings.inertia_kg_m2 /= 4;
  for (const SensorFault fault : {SensorFault::none, SensorFault::stuck}) {
    boot({});
    run(10);
    turbine->set_sensor_fault(fault);
    for (int cycle = 0; cycle < 2'000 && !samples.back().feedback.latch.is_set(); ++cycle) {
      const Verdict verdict = command(sampled());  // fine pitch and no load
      ASSERT_TRUE(verdict == Verdict::accepted || fault == SensorFault::stuck);
      tick();
    }
    const Latch latch = samples.back().feedback.latch;
    if (fault == SensorFault::none) {
      EXPECT_EQ(latch, (Latch{sampled(), StopCause::overspeed}));
    } else {
      EXPECT_EQ(latch.reason, (StopReason{SensorRule::disagrees, standard_input::rotor_speed}));
      EXPECT_LT(turbine->object().speed_rad_s(), node_config.ratings.speed_rad_s());
    }
    EXPECT_EQ(command(sampled()), Verdict::latched);
  }
}

TEST_F(TurbineNodeTest, AStalledPlantSamplesLateAndStopsNothing) {
  run(10);
  command(sampled());
  const Cycle before = sampled();
  turbine->clear_log_entries();
  for (int stall = 0; stall < 10; ++stall) tick(45ms);
  EXPECT_EQ(sampled(), before + 50);
  const auto records = entries_of<SampleRecord>(turbine->log_entries());
  EXPECT_EQ(records.size(), 10U);
  EXPECT_EQ(records.back().late, 5ms);
  EXPECT_FALSE(records.back().on_time);
  EXPECT_FALSE(turbine->disk_state().latch.is_set());
}

TEST_F(TurbineNodeTest, ReportsWhichReplicasItReceivesFrom) {
  run(10);
  answering = {0, 2};
  run(3);
  EXPECT_THAT(samples.back().feedback.hears, ElementsAre(true, false, true));
}

TEST_F(TurbineNodeTest, NeverOpensACycleTwiceWhateverItsOscillatorDoes) {
  run(10);
  for (const Duration jump : {300ms, -300ms, -25ms, 4ms}) {
    oscillator_error += jump;
    wake += jump;  // the shell's timer does not jump
    run(100);
    EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time + 1ms)) << jump.count();
  }
  Cycle last;
  for (const SampleRecord& record : entries_of<SampleRecord>(turbine->log_entries())) {
    ASSERT_GT(record.cycle, last);
    last = record.cycle;
  }
}

TEST_F(TurbineNodeTest, OpensNoFutureCycleAfterAForwardJump) {
  run(10);
  oscillator_error += 1h;
  wake += 1h;
  run(10);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time + 1ms));
}

TEST_F(TurbineNodeTest, GoesOnToTheNextCycleWhenItsOscillatorJumpsBack) {
  run(10);
  answering.clear();                               // so that no replica can correct it
  for (const Duration jump : {1s, 60s, 3'600s}) {  // the last two are to before cycle 0
    const Cycle last = sampled();
    oscillator_error -= jump;
    wake -= jump;
    run(5);
    EXPECT_EQ(sampled(), last + 5);
    EXPECT_LE(wake - local(), 10ms);
    EXPECT_THAT(samples.back().feedback.hears, ElementsAre(false, false, false));
  }
}

// The turbine is running, and has followed its replicas back to cycles that it has already used.
class AWaitingTurbine : public TurbineNodeTest {
 protected:
  void begin_to_wait(Duration span) {
    elapsed -= span;
    oscillator_error += span;
    for (Cycle last; std::exchange(last, sampled()) != sampled(); tick()) command(sampled());
    waited_from = sampled();
  }

  [[nodiscard]] Latch latch() const { return turbine->disk_state().latch; }

  Cycle waited_from;
};

TEST_F(AWaitingTurbine, KeepsSendingTime) {
  run(200);
  begin_to_wait(900ms);
  const std::uint64_t sent_before = station->traffic().sent_for_time;
  tick();
  EXPECT_LE(wake - local(), 10ms);
  EXPECT_EQ(station->traffic().sent_for_time, sent_before + 3);
}

TEST_F(AWaitingTurbine, IsStoppedByItsWatchdogAndTurnsItsBladesOut) {
  run(200);
  begin_to_wait(900ms);
  run(limits::late_watchdog_cycles);
  EXPECT_EQ(latch(), (Latch{waited_from + 1, StopCause::watchdog, true}));
  const double pitch_deg = turbine->object().rotor().pitch_deg();
  run(40);
  EXPECT_GT(turbine->object().rotor().pitch_deg(), pitch_deg);
  EXPECT_EQ(sampled(), waited_from);
}

TEST_F(AWaitingTurbine, CannotRideThroughAStopThatGrewOldMeanwhile) {
  run(200);
  begin_to_wait(900ms);
  run(limits::late_watchdog_cycles + 51);
  EXPECT_EQ(latch(), (Latch{waited_from + 1, StopCause::watchdog, false}));
  EXPECT_EQ(sampled(), waited_from);
}

TEST_F(AWaitingTurbine, CannotRideThroughAStopThatGrewOldWhileItSlept) {
  run(200);
  begin_to_wait(900ms);
  run(limits::late_watchdog_cycles);
  ASSERT_TRUE(latch().recoverable);
  tick(600ms);
  EXPECT_EQ(sampled(), waited_from);
  EXPECT_TRUE(latch().needs_restart());
}

// Its oscillator steps forward during a stop, so it opens cycles early and then waits for them.
class ASteppedTurbine : public TurbineNodeTest {
 protected:
  using Cycles = std::chrono::duration<std::int64_t, std::centi>;

  // Whether a majority releases the stop, if its third cycle ends this long after the stop began.
  bool rides_through(Duration length, Duration step) {
    node_config.timetable.timing.clock_bound = 250us;
    boot({});
    run(200);
    command(sampled());
    while (!turbine->disk_state().latch.is_set()) tick();
    const Duration began = elapsed;
    elapsed += wake - local();
    oscillator_error += step;
    while (elapsed < began + length - 35ms) tick();
    for (int cycle = 0; cycle < limits::cycles_to_release; ++cycle, tick()) command(sampled());
    EXPECT_LT(abs(elapsed - began - length), 10us);  // the clock is still settling
    return !turbine->disk_state().latch.is_set();
  }
};

TEST_F(ASteppedTurbine, NeverRidesThroughLongerAndLosesNoMoreThanItsStep) {
  for (const Duration step : {0ms, 32ms, 37ms, 92ms}) {
    EXPECT_TRUE(rides_through(500ms - std::chrono::ceil<Cycles>(step), step)) << step / 1ms;
    EXPECT_FALSE(rides_through(510ms, step)) << step / 1ms;
  }
}

// To the turbine, that step is the same as a pause in which its replicas' time went back.
TEST_F(ASteppedTurbine, DoesNotRideThroughAStopThatIsTooOldByItsOscillator) {
  EXPECT_FALSE(rides_through(300ms, 250ms));
}

TEST_F(AWaitingTurbine, TripsOnOverspeed) {
  run(200);
  while (turbine->object().speed_rad_s() < 0.96 * node_config.ratings.trip_speed_rad_s()) {
    ASSERT_EQ(command(sampled()), Verdict::accepted);  // fine pitch and no load
    tick();
  }
  begin_to_wait(900ms);
  ASSERT_FALSE(latch().is_set());
  run(80);
  EXPECT_EQ(latch(), (Latch{waited_from + 1, StopCause::overspeed}));
  EXPECT_EQ(sampled(), waited_from);
}

TEST_F(TurbineNodeTest, RejoinsARunningUnitParkedAndWithItsFenceAboveEveryOldEpoch) {
  run(10);
  const Epoch old_epoch = epoch_floor(sampled());
  ASSERT_EQ(command(sampled(), old_epoch), Verdict::accepted);
  tick();
  boot({.disk_state = turbine->disk_state()});
  run(170);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
  const Sample& sample = samples.back();
  EXPECT_EQ(sample.sensors.pitch_mdeg, 90'000);
  EXPECT_FALSE(sample.feedback.latch.is_set());
  EXPECT_EQ(sample.feedback.durable, durable);
  EXPECT_EQ(command(sampled(), old_epoch), Verdict::deposed);
  EXPECT_EQ(command(sampled(), sample.feedback.fence), Verdict::accepted);
}

TEST_F(TurbineNodeTest, ReusesNoCycleThoughItsSaveIsOldAndTheReplicasTimeHasGoneBack) {
  run(10);
  const TurbineDiskState saved = turbine->disk_state();
  run(100);
  const Cycle last = sampled();
  elapsed -= 500ms;
  boot({.disk_state = saved});
  run(200);
  EXPECT_GT(samples.at(0).cycle, last);
}

TEST_F(TurbineNodeTest, DoesNotFollowItsReplicasBackToWhereItWouldWaitLong) {
  run(300);
  const Cycle last = sampled();
  elapsed -= 2s;
  oscillator_error += 2s;
  run(50);
  EXPECT_EQ(sampled(), last + 50);
}

TEST_F(TurbineNodeTest, RunsOnWithoutItsDiskEvenAfterAStall) {
  run(10);
  disk_works = false;
  run(500);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
  for (const Duration stall : {60ms, 10'000ms, 7'200'000ms}) {
    tick(stall);
    run(2);
    EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
    EXPECT_TRUE(turbine->awaits_save());
  }
}

TEST_F(TurbineNodeTest, ReportsADiskThatHasFinishedNoSaveForThreeSeconds) {
  run(10);
  disk_works = false;
  run(200);
  EXPECT_FALSE(samples.back().feedback.disk_failing);
  run(100);
  EXPECT_TRUE(samples.back().feedback.disk_failing);
  disk_works = true;
  run(2);
  EXPECT_FALSE(samples.back().feedback.disk_failing);
}

TEST(TurbineDiskState, MustBeSavedAtOnceUnlessItHasOnlyAdvanced) {
  const auto is_urgent = [](TurbineDiskState after) { return after.differs_urgently_from({}); };
  EXPECT_FALSE(is_urgent({.used = Cycle{1}, .ceiling = Cycle{2}, .durable = durable}));
  EXPECT_TRUE(is_urgent({.latch = {Cycle{1}, StopCause::watchdog}}));
  EXPECT_TRUE(is_urgent({.assignment = {.since = Cycle{1}}}));
  EXPECT_TRUE(is_urgent({.locks = {.changed = Cycle{1}}}));
  EXPECT_TRUE(is_urgent({.unit_format = newest_format}));
}

TEST_F(TurbineNodeTest, GivesItsDiskAFewCyclesToSaveAGap) {
  run(10);
  disk_works = false;
  run(120);
  const Cycle last = sampled();
  tick(100ms);
  run(2);
  EXPECT_EQ(sampled(), last);
  run(2);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
}

TEST_F(TurbineNodeTest, SkipsNoCyclesUnsavedUnlessItsReplicasConfirmTheTime) {
  run(10);
  disk_works = false;
  run(500);
  const Cycle last = sampled();
  answering.clear();
  tick(10s);
  run(20);
  EXPECT_EQ(sampled(), last);
  disk_works = true;
  run(2);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time));
}

TEST_F(TurbineNodeTest, FollowsALeapOfItsReplicasOnlyOnceThatIsSaved) {
  run(10);
  disk_works = false;
  run(500);
  const Cycle before = sampled();
  elapsed += 2h;
  oscillator_error -= 2h;
  run(50);
  EXPECT_LT(sampled(), before + 10);
  EXPECT_TRUE(turbine->awaits_save());
  disk_works = true;
  run(2);
  EXPECT_EQ(sampled(), timetable.cycle_at(stamp().time + 1ms));
}

TEST_F(TurbineNodeTest, StaysLatchedAcrossARestartAndThenNeedsAPerson) {
  run(10);
  command(sampled());
  run(10);
  const TurbineDiskState saved = turbine->disk_state();
  ASSERT_EQ(saved.latch.cause, StopCause::watchdog);
  ASSERT_TRUE(saved.latch.recoverable);
  boot({.disk_state = saved});
  run(160);
  EXPECT_EQ(samples.at(0).feedback.latch, (Latch{saved.latch.since, StopCause::watchdog}));
}

TEST_F(TurbineNodeTest, GuessesItsSavedCeilingAndHasAHigherOneToSave) {
  run(10);
  const TurbineDiskState saved = turbine->disk_state();
  EXPECT_EQ(saved.used, sampled());
  EXPECT_EQ(saved.ceiling, saved.used + 360'000);
  boot({.disk_state = saved});
  EXPECT_EQ(station->clock().estimate(local()), timetable.start_of(saved.ceiling));
  EXPECT_EQ(turbine->disk_state().ceiling, saved.ceiling + 360'000);
}

TEST_F(TurbineNodeTest, WithNothingSavedGuessesTheFirstCycleThatItIsGiven) {
  constexpr Cycle first{(1ULL << 32U) - 100};
  oscillator_error = 300ms;
  boot({.first_cycle = first});
  EXPECT_EQ(station->clock().estimate(local()), timetable.start_of(first) + 300ms);
}

}  // namespace
}  // namespace tidal
