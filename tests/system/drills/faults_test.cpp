// Each kind of fault, as a drill and in the simulator.
#include <algorithm>

#include "lab/check/unit_run.hpp"
#include "system/drills/drill_fixture.hpp"

namespace tidal::lab {
namespace {

class Faults : public Drills, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] bool is_simulated() const override { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, Faults, testing::Bool(), [](const auto& simulated) {
  return simulated.param ? "simulated" : "real";
});

// A late leader is replaced at any moment, so a fault can find a unit between two leaders.
// Killing a replica that does not lead causes no change of leader.
bool changed_leader_around(const UnitEvidence& unit, TrueTime time) {
  return std::ranges::any_of(unit.events, [&](const Recorded<Event>& event) {
    return event.kind == EventKind::leading && std::chrono::abs(event.at - time) <= 200ms;
  });
}

// The replica went on as a follower, or a stall held the unit up.
bool had_no_command_to_hold(const UnitEvidence& unit, const Recorded<Fault>& pause) {
  const auto follows = [&](const Recorded<Decided>& decision) {
    return decision.index == pause.index && owner_of(decision.epoch) != pause.index &&
           decision.at > pause.at && decision.at < pause.at + 50ms;
  };
  const auto stalls = [&](const Recorded<Fault>& fault) {
    return fault.kind == FaultKind::machine_stall && fault.at <= pause.at + 30ms &&
           fault.until >= pause.at - 10ms;
  };
  return std::ranges::any_of(unit.decisions, follows) || std::ranges::any_of(unit.faults, stalls);
}

// The watchdog counts only punctual cycles. A stall during the pause can leave it too few of those.
bool slept_through_the_pause(const UnitEvidence& unit) {
  const auto pause = std::ranges::find(unit.faults, FaultKind::pause, &Fault::kind);
  if (pause == unit.faults.end()) return false;
  const auto within = [&](TrueTime at) { return std::clamp(at, pause->at, pause->until.value()); };
  Duration stalled{};
  for (const Recorded<Fault>& fault : unit.faults) {
    if (fault.kind == FaultKind::machine_stall)
      stalled += within(fault.until.value()) - within(fault.at);
  }
  const auto was_in_vain = [&](const Recorded<SampleRecord>& sample) {
    const auto serves_it = [&](const CommandRecord& command) {
      return command.cycle == sample.cycle && is_accepted_control(command);
    };
    return sample.on_time && within(sample.at) == sample.at &&
           std::ranges::none_of(unit.commands, serves_it);
  };
  return stalled >= 20ms &&
         std::ranges::count_if(unit.samples, was_in_vain) < limits::watchdog_cycles;
}

Turbines awake_in_the_pause(const Evidence& evidence) {
  Turbines awake;
  for (TurbineId turbine = 0; const UnitEvidence& unit : evidence.units) {
    if (!slept_through_the_pause(unit)) awake.push_back(turbine);
    ++turbine;
  }
  return awake;
}

TEST_P(Faults, KilledLeadersAreReplacedAndComeBack) {
  drill(4, R"({at_s = 0.5013, do = "kill", target = "leader:all", for_ms = 300})");
  EXPECT_GT(report_.figures.leader_faults, 0U);
  if (is_simulated()) {
    EXPECT_EQ(report_.figures.leader_faults, scenario_.array.turbines);
  }
  expect_of_each_unit([](const UnitEvidence& unit, const Recorded<Fault>& kill) {
    return kill.was_leader || changed_leader_around(unit, kill.at);
  });
  EXPECT_EQ(events_of(EventKind::started), 4U * scenario_.array.turbines);
  EXPECT_GT(report_.figures.setpoints_saved, 0U);
  expect_recovery();
}

TEST_P(Faults, TwoLocksOutliveTheirLeaderAndAreRemovedOneByOne) {
  drill(2, R"({at_s = 0.3, do = "lock", holder = "ann", target = "turbine:0", for_ms = 900},
              {at_s = 0.4, do = "lock", holder = "bob", target = "turbine:0"},
              {at_s = 0.7, do = "kill", target = "leader:0", for_ms = 100})");
  const auto is_saved_lock = [](const Requested& request) {
    return !request.change.lock.empty() && request.outcome == RequestOutcome::saved;
  };
  const std::size_t held = load_evidence(out_).units.at(0).samples.back().locks.held.size();
  expect_service(count<Requested>(is_saved_lock) == 2, "both locks were saved in time", {0});
  expect_service(held == 1, "one lock is left", {0});  // P8 judges those that were saved
}

class TwoBuilds : public Faults {
  [[nodiscard]] ArraySize array_size() const override {
    ArraySize size = Faults::array_size();
    size.zones = 3;
    return size;
  }
};

INSTANTIATE_TEST_SUITE_P(, TwoBuilds, testing::Bool(), [](const auto& simulated) {
  return simulated.param ? "simulated" : "real";
});

TEST_P(TwoBuilds, ServeSideBySideUntilTheFormatIsRaised) {
  drill(10, R"({at_s = 0.5, do = "install", target = ["host:all", "gateway:all"]},
               {at_s = 0.5, do = "kill", target = "zone:0", for_ms = 100},
               {at_s = 1, do = "kill", target = "gateway:0", for_ms = 100},
               {at_s = 2.5, do = "kill", target = "zone:1", for_ms = 100},
               {at_s = 3, do = "kill", target = "gateway:1", for_ms = 100},
               {at_s = 4.5, do = "kill", target = "zone:2", for_ms = 100},
               {at_s = 2, do = "raise_format", every_s = 1, times = 7})");
  for (const UnitEvidence& unit : load_evidence(out_).units) {
    EXPECT_EQ(unit.configurations.front().configuration.format, newest_format);
    expect_service(unit.configurations.back().configuration.format == rehearsal_format,
                   "the format was raised in time");
  }
  expect_recovery();
}

TEST_P(Faults, AHostThatKeepsPausingStopsNoTurbine) {
  drill(
      4,
      R"({at_s = 0.5, do = "pause", target = "host:1", for_ms = 50, every_s = 0.4007, times = 6})");
  EXPECT_GT(events_of(EventKind::absent), 0U);
  expect_recovery();
}

TEST_P(Faults, TheCommandOfALeaderPausedBeforeItsSendArrivesAndIsRejected) {
  drill(2,
        R"({at_s = 0.5, do = "pause", before_send = true, target = "leader:all", for_ms = 100})");
  const auto is_rejected_as_old = [](const CommandRecord& command) {
    return command.verdict == Verdict::wrong_cycle && command.arrival_cycle - command.cycle > 3;
  };
  EXPECT_GE(count<CommandRecord>(is_rejected_as_old),
            is_simulated() ? scenario_.array.turbines : 1U);
  expect_of_each_unit([&](const UnitEvidence& unit, const Recorded<Fault>& pause) {
    return std::ranges::any_of(unit.commands, is_rejected_as_old) ||
           (!is_simulated() && had_no_command_to_hold(unit, pause));
  });
  expect_recovery();
}

TEST_P(Faults, TwoLostHostsStopTheUnitsTheyShareUntilAnOperatorRestartsThem) {
  drill(6, R"({at_s = 0.5, do = "kill", target = "hosts-of:0:2", for_ms = 2000},
              {at_s = 4.5, do = "restart_turbine", target = "turbine:all"})");
  const std::size_t restarts = count<Requested>([](const Requested& request) {
    return request.change.release_stop && request.outcome == RequestOutcome::saved;
  });
  EXPECT_GT(report_.figures.safe_stops, report_.figures.needless_stops);
  const std::size_t releases =
      count<LatchChanged>([](const LatchChanged& change) { return !change.latch.is_set(); });
  EXPECT_GT(restarts, 0U);
  // A stop that the machine causes may be too late for its restart, or be ridden through before it.
  const Turbines& starved = report_.starved_turbines;
  const auto is_off_by_at_most = [&](std::size_t left, std::size_t right) {
    return std::max(left, right) - std::min(left, right) <= starved.size();
  };
  for (const auto& [left, right, what] :
       {std::tuple{restarts, report_.figures.latched_stops, "each latched stop had one restart"},
        std::tuple{restarts + ride_throughs(), releases, "each restart released one stop"}}) {
    expect_service(left == right, fmt::format("{}: {} and {}", what, left, right),
                   is_off_by_at_most(left, right) ? starved : Turbines{});
  }
  if (is_simulated()) {
    EXPECT_EQ(restarts, report_.figures.safe_stops);
  }
  expect_recovery();
}

TEST_P(Faults, EveryTurbineRidesThroughAPauseOfAllHosts) {
  drill(2, R"({at_s = 0.5, do = "pause", target = "host:all", for_ms = 100})");
  const Evidence evidence = load_evidence(out_);
  Turbines others = awake_in_the_pause(evidence);
  std::erase_if(others, [&](TurbineId each) { return ride_throughs(evidence.units.at(each)) > 0; });
  expect_service(others.empty(), "every turbine rode through", others);
  expect_no_latched_stop();
  expect_recovery();
}

TEST_P(Faults, WithRideThroughOffTheSamePauseLatchesEveryTurbine) {
  drill(2, R"({at_s = 0.5, do = "pause", target = "host:all", for_ms = 100})",
        "ride_through_ms = 0");
  EXPECT_EQ(report_.figures.released_stops, 0U);
  EXPECT_TRUE(
      std::ranges::includes(report_.stopped_turbines, awake_in_the_pause(load_evidence(out_))));
}

TEST_P(Faults, TurbinesRestartByThemselvesBesideADeadHostUnlessLockedOrTripped) {
  restart_ = {.after = 1s, .stagger = 1s};
  drill(9, R"({at_s = 0.3, do = "lock", holder = "diver", target = "turbine:0"},
              {at_s = 0.3, do = "sensor", fault = "stale", target = "turbine:1", for_ms = 500},
              {at_s = 1, do = "kill", target = "host:0"},
              {at_s = 1.5, do = "pause", target = "host:all", for_ms = 2000})");
  expect_stopped({0, 1});
  expect_service(report_.figures.automatic_restarts >= array_size().turbines - 2U,
                 "every other turbine has restarted by itself");
}

TEST_P(Faults, DeputiesServeWhileOneOfTheLastTwoReplicasIsPaused) {
  drill(3, R"({at_s = 0.3, do = "kill", target = "follower:all", for_ms = 1200},
              {at_s = 0.5, do = "pause", target = "host:any", for_ms = 20, every_s = 0.0907, times = 10})",
        "horizon_cycles = 3");
  EXPECT_GT(report_.figures.deputy_commands, 0U);
  if (is_simulated()) {
    EXPECT_EQ(report_.figures.unserved, 0U);
  }
  expect_recovery();
}

TEST_P(Faults, SavedSetpointsOutliveEveryFaultOfOneDisk) {
  drill(12, R"({at_s = 0.2, do = "curtail", target = "turbine:all", percent = 60},
               {at_s = 1, do = "kill", target = "host:0", for_ms = 50, disk = "empty"},
               {at_s = 3, do = "kill", target = "host:1", for_ms = 50, disk = "corrupt"},
               {at_s = 5, do = "kill", target = "host:2", for_ms = 50, disk = "stale"},
               {at_s = 7, do = "kill", target = "leader:acknowledged", on = "acknowledgement", for_ms = 50, disk = "unsynced_lost"},
               {at_s = 9, do = "slow_disk", target = "host:3", for_ms = 400},
               {at_s = 9.6, do = "full_disk", target = "host:4", for_ms = 400},
               {at_s = 9.6, do = "failing_disk", target = "host:5", for_ms = 400},
               {at_s = 9.7, do = "curtail", target = "turbine:all", percent = 80})");
  EXPECT_GT(report_.tally(PromiseId::p3).checked, scenario_.array.turbines);
  EXPECT_GT(events_of(EventKind::disk_failed), 0U);
  expect_recovery();
}

TEST_P(Faults, ControlGoesOnThroughABadNetworkAndALostGateway) {
  drill(8, R"({at_s = 0.5, do = "cut", target = "host:0", for_ms = 300},
              {at_s = 2, do = "cut", target = "leader:1", from = "turbine:1", one_way = true, for_ms = 300},
              {at_s = 3, do = "degrade", target = "host:1", loss_percent = 10, delay_ms = 1, jitter_ms = 2, duplicate_percent = 10, reorder_percent = 10, for_ms = 500},
              {at_s = 5, do = "garbage", target = "leader:2", per_s = 10000, for_ms = 1000},
              {at_s = 6, do = "kill", target = "gateway:0", for_ms = 500})");
  EXPECT_GT(events_of(EventKind::absent), 0U);
  EXPECT_GT(count<TrafficTotals>([](const TrafficTotals& totals) {
              return totals.traffic.forged > 0 && totals.traffic.malformed > 0;
            }),
            0U);
  expect_recovery();
}

TEST_P(Faults, DelayAndJitterOnEveryLinkStopNoTurbine) {
  drill(
      3,
      R"({at_s = 0.5, do = "degrade", target = "host:all", delay_ms = 0.5, jitter_ms = 0.5, for_ms = 2000})");
  if (is_simulated()) {
    EXPECT_EQ(report_.figures.unserved, 0);
  }
  expect_no_latched_stop();
  expect_recovery();
}

TEST_P(Faults, AReplicaWithABadClockOrStateStopsTakingPart) {
  drill(5, R"({at_s = 0.5, do = "clock", target = "leader:0", step_us = 3000},
              {at_s = 0.5, do = "clock", target = "leader:1", drift_ppm = 5000, for_ms = 1000},
              {at_s = 0.5, do = "corrupt_state", target = ["leader:2", "follower:3"]},
              {at_s = 0.5, do = "cpu_hog", target = "leader:4", for_ms = 1000})",
        "clock_bound_us = 250");
  EXPECT_GT(events_of(EventKind::unsynchronized), 0U);
  EXPECT_GT(events_of(EventKind::corrupt), 0U);
  expect_recovery();
}

TEST_F(Drills, AControllerWhoseMemoryChangesStartsAgainFromItsDisk) {
  drill(3, R"({at_s = 0.5013, do = "corrupt_state", anywhere = true, target = "leader:all"})");
  EXPECT_EQ(events_of(EventKind::corrupt), scenario_.array.turbines);
  EXPECT_EQ(events_of(EventKind::started), 4U * scenario_.array.turbines);
  expect_recovery(/*stalls_may_stop=*/true);
}

// The stall detector cannot see this hog, so only the replica that it targets is excused.
TEST_F(Drills, TheLastTwoReplicasMigrateFromAStolenCore) {
  if (!os::may_run_in_real_time() || os::allowed_cores().size() < 8) {
    GTEST_SKIP() << "it takes real-time priority, and cores to move to";
  }
  drill(2, R"({at_s = 0.3, do = "kill", target = "follower:all", for_ms = 1000},
              {at_s = 0.6, do = "cpu_hog", target = "leader:0", steal_percent = 100, for_ms = 300})");
  expect_recovery();
}

TEST_P(Faults, ABrokenSensorStopsItsTurbine) {
  drill(2, R"({at_s = 0.5, do = "sensor", target = "turbine:3", fault = "out_of_range"})");
  expect_stopped({3});
}

class OneTurbine : public Drills {
  [[nodiscard]] ArraySize array_size() const override { return {.turbines = 1, .hosts = 3}; }
};

TEST_F(OneTurbine, KeepsItsStopThroughEveryFaultOfThePlantsDisk) {
  drill(14,
        R"({at_s = 1.8, do = "sensor", target = "turbine:0", fault = "out_of_range", for_ms = 1000},
               {at_s = 3.4, do = "kill", target = "plant", for_ms = 100, disk = "stale"},
               {at_s = 6, do = "kill", target = "plant", for_ms = 100, disk = "empty"},
               {at_s = 8, do = "kill", target = "plant", for_ms = 100, disk = "corrupt"},
               {at_s = 10, do = "failing_disk", target = "plant", for_ms = 2500},
               {at_s = 10.2, do = "kill", target = "plant", for_ms = 100})");
  const Evidence evidence = load_evidence(out_);
  const UnitEvidence& unit = evidence.units.front();
  for (const Fault& kill : unit.faults) {
    if (kill.kind != FaultKind::kill) continue;
    const auto first =
        std::ranges::upper_bound(unit.samples, kill.until.value(), {}, &Recorded<SampleRecord>::at);
    ASSERT_NE(first, unit.samples.end());
    if (destroys(kill.disk)) {
      EXPECT_FALSE(is_trip(first->stop_cause)) << "the disk of event " << kill.event << " was kept";
    } else {
      const auto failing = std::ranges::find(unit.faults, FaultKind::failing_disk, &Fault::kind);
      EXPECT_GT(first->at + 100ms, failing->until.value()) << "it started on a failing disk";
    }
  }
  expect_stopped({0});
}

TEST_F(OneTurbine, IsUnprovenOnlyAfterAPowerCutWithNoWarning) {
  drill(
      9,
      R"({at_s = 0.5, do = "kill", target = "plant", for_ms = 100, disk = "unsynced_lost", warning = true},
              {at_s = 3, do = "kill", target = "plant", for_ms = 100},
              {at_s = 5.5, do = "kill", target = "plant", for_ms = 100, disk = "unsynced_lost"})");
  const Evidence evidence = load_evidence(out_);
  const UnitEvidence& unit = evidence.units.front();
  const auto last_kill = std::ranges::find(unit.faults, 2U, &Fault::event);
  for (const auto& change : unit.latches) {
    if (change.latch.cause != StopCause::unproven) continue;
    EXPECT_GT(change.at, last_kill->at);
  }
  expect_stopped({0});
}

TEST_P(Faults, TheArrayOutlivesItsPlant) {
  drill(9, R"({at_s = 0.5, do = "pause", target = "plant", for_ms = 200},
              {at_s = 2, do = "kill", target = "plant", for_ms = 200},
              {at_s = 7.5, do = "restart_turbine", target = "turbine:all"})");
  EXPECT_GT(report_.figures.plant_late_cycles, 0U);
  expect_recovery();
}

}  // namespace
}  // namespace tidal::lab
