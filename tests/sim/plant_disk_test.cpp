// The plant on empty, old, corrupt, slow and failing disks.
#include "lab/check/unit_run.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr auto two_hosts_away =
    R"({at_s = 3, do = "pause", target = "hosts-of:0:2", for_ms = 700})";

// The stop that the first sample after the plant's restart shows, and the one at the end.
std::pair<Cycle, Cycle> stops_after_restart(const Run& run) {
  const UnitEvidence& unit = run.evidence.units.front();
  TrueTime restarted;
  for (const Fault& fault : unit.faults) {
    if (fault.kind == FaultKind::kill) restarted = fault.until.value();
  }
  const auto first =
      std::ranges::upper_bound(unit.samples, restarted, {}, &Recorded<SampleRecord>::at);
  EXPECT_NE(first, unit.samples.end());
  return {first == unit.samples.end() ? Cycle{} : first->latched_stop,
          unit.samples.back().latched_stop};
}

// The run between had no majority, so the unit never saw it, and it never drove the rotor.
TEST(AnOldDisk, GivesTrueProofAfterARunOnAnEmptyOneThatObeyedNothing) {
  const sim::Run run = play(
      R"({at_s = 1, do = "kill", target = "plant", disk = "empty", warning = true, for_ms = 1300},
      {at_s = 2, do = "kill", target = "hosts-of:0:2", for_ms = 1700},
      {at_s = 3.5, do = "kill", target = "plant", disk = "stale", for_ms = 120})",
      {.duration_s = 7});
  EXPECT_EQ(count(run, StopCause::unproven), 0);
  EXPECT_TRUE(run.report.recovered());
}

// Between a new run's first decision and its first obeyed command, the turbine latches no stop.
TEST(ARestartedPlant, MayLoseItsReplicasBeforeItHasObeyedThem) {
  Scenario scenario = scenario_with(R"({at_s = 2, do = "kill", target = "plant", for_ms = 100},
      {at_s = 5, do = "kill", target = "host:all", disk = "empty", for_ms = 30})",
                                    {.duration_s = 9, .setpoints_per_s = 0});
  const sim::Run trial = play(scenario);
  const TrueTime began = trial.report.run.judged_from.value();
  const auto& decisions = trial.evidence.units.front().decisions;
  const auto first = std::ranges::find_if(
      decisions, [&](const auto& decision) { return decision.at > began + 2100ms; });
  ASSERT_NE(first, decisions.end());

  scenario.events.back().at = first->at - began + 1500us;
  const sim::Run run = play(scenario);
  EXPECT_GT(run.report.figures.missed, 300);
  EXPECT_EQ(count(run, StopCause::watchdog), 0);
}

// DRAWS-2. Here the run is saved only some cycles after its first decision.
TEST(ARestartedPlant, MayLoseItsReplicasWhileTheyWaitToSaveItsRun) {
  const sim::Run run = play(R"({at_s = 1.5, do = "kill", target = "gateway:all", for_ms = 2000},
      {at_s = 2, do = "kill", target = "plant", for_ms = 100},
      {at_s = 3.2, do = "kill", target = "host:all", disk = "empty", for_ms = 30})",
                            {.duration_s = 9, .setpoints_per_s = 0});
  const auto is_unsaved = [&](const Recorded<CommandRecord>& command) {
    return command.verdict == Verdict::unsaved_run && command.at > *run.report.run.judged_from;
  };
  EXPECT_GT(count(run, &UnitEvidence::commands, is_unsaved), 4);
  EXPECT_GT(run.report.figures.missed, 300);
  EXPECT_EQ(count(run, StopCause::watchdog), 0);
}

// The replicas die again at each moment of a black start, and the turbine may go on alone.
TEST(APlantsDisk, ThatAloneKnewOfSomeCyclesIsLostAndNoneComesAgain) {
  int opened_alone = 0;
  for (int at_ms = 1400; at_ms < 1600; at_ms += 10) {
    const sim::Run run = play(fmt::format(R"(
        {{at_s = 1, do = "kill", target = ["host:all", "plant"], for_ms = 100}},
        {{at_s = {}, do = "kill", target = "host:all", disk = "unsynced_lost", for_ms = 2000}},
        {{at_s = 3, do = "kill", target = "plant", disk = "empty", for_ms = 100}})",
                                          at_ms / 1e3),
                              {.duration_s = 6});
    const auto is_alone = [&](const Recorded<SampleRecord>& sample) {
      const Duration after = sample.at - *run.report.run.judged_from;
      return after > 2s && after < 3s;
    };
    if (count(run, &UnitEvidence::samples, is_alone) > 0) ++opened_alone;
  }
  EXPECT_GT(opened_alone, 0);
  EXPECT_LT(opened_alone, 20);
}

TEST(APlantsDisk, IsLostAfterABlackStartThatNoReplicaCouldSaveAndNoCycleComesAgain) {
  play(R"({at_s = 0.9, do = "slow_disk", target = "host:all", delay_ms = 600, for_ms = 1000},
      {at_s = 1, do = "kill", target = ["host:all", "plant"], for_ms = 100},
      {at_s = 1.65, do = "kill", target = "host:all", disk = "unsynced_lost", for_ms = 2000},
      {at_s = 3, do = "kill", target = "plant", disk = "empty", for_ms = 100})",
       {.duration_s = 6});
}

TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhoseTurbineStaysStopped) {
  for (const std::string_view fate : {"keep", "empty", "stale"}) {
    const auto events = fmt::format(
        R"({}, {{at_s = 4.5, do = "kill", target = "plant", disk = "{}", for_ms = 100}})",
        two_hosts_away, fate);
    const auto [first, last] = stops_after_restart(play(events, {.duration_s = 8}));
    EXPECT_NE(last, Cycle{}) << fate;
    EXPECT_EQ(first, fate == "keep" ? last : Cycle{}) << fate;
  }
}

TEST(APlantsDisk, ThatIsCorruptSometimesLosesAStopWhoseTurbineStaysStopped) {
  Scenario scenario = scenario_with(
      fmt::format(
          R"({}, {{at_s = 4.5, do = "kill", target = "plant", disk = "corrupt", for_ms = 100}})",
          two_hosts_away),
      {.duration_s = 8});
  int lost = 0;
  for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed) {  // a slot may be spared
    const auto [first, last] = stops_after_restart(play(scenario));
    EXPECT_NE(last, Cycle{});
    lost += first == Cycle{} ? 1 : 0;
  }
  EXPECT_GT(lost, 0);
}

TEST(APlantsDisk, ThatIsDestroyedBeforeTheMajorityIsBackLeavesTheTurbineStopped) {
  for (const std::string_view fault : {"kill", "pause"}) {
    const auto events =
        fmt::format(R"({{at_s = 1, do = "{}", target = "hosts-of:0:2", for_ms = 2500}},
        {{at_s = 2.5, do = "kill", target = "plant", disk = "empty", for_ms = 100}})",
                    fault);
    const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
    EXPECT_NE(run.evidence.units.front().samples.back().latched_stop, Cycle{}) << fault;
  }
}

bool is_commanded_after(const Run& run, double seconds) {
  const UnitEvidence& unit = run.evidence.units.front();
  const TrueTime from = std::ranges::min(unit.faults, {}, &Recorded<Fault>::at).at +
                        std::chrono::round<Duration>(1s * seconds);
  return std::ranges::any_of(unit.commands, [&](const Recorded<CommandRecord>& command) {
    return command.at > from && is_accepted_control(command);
  });
}

void expect_it_never_ran_again(const UnitEvidence& unit) {
  const Cycle stop = unit.latches.front().latch.since;
  EXPECT_FALSE(std::ranges::any_of(unit.commands, [&](const CommandRecord& command) {
    return command.cycle > stop && is_accepted_control(command);
  }));
  EXPECT_NE(unit.samples.back().latched_stop, Cycle{});
}

constexpr auto loses_its_disk =
    R"({at_s = 2.5, do = "kill", target = "plant", disk = "empty", for_ms = 100})";

TEST(APlantsDisk, ThatIsDestroyedWhileAMajoritySleepsLeavesTheTurbineStopped) {
  for (const std::string_view sleepers : {"hosts-of:0:2", "host:all"}) {
    for (const int for_ms : {1520, 1600, 1640, 1700, 2500}) {
      const auto events =
          fmt::format(R"({{at_s = 1, do = "pause", target = "{}", for_ms = {}}}, {})", sleepers,
                      for_ms, loses_its_disk);
      const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
      EXPECT_FALSE(is_commanded_after(run, 0.1)) << events;
      EXPECT_NE(run.evidence.units.front().samples.back().latched_stop, Cycle{}) << events;
    }
  }
}

// The sleepers find no sample of the stop in their sockets.
TEST(APlantsDisk, ThatIsDestroyedAfterAStopThatNoSleeperCanSeeLeavesTheTurbineStopped) {
  const auto events = fmt::format(R"({{at_s = 1, do = "pause", target = "host:all", for_ms = 2500}},
      {{at_s = 1, do = "cut", target = "plant", for_ms = 1550}}, {})",
                                  loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  EXPECT_FALSE(is_commanded_after(run, 0.1));
  EXPECT_NE(run.evidence.units.front().samples.back().latched_stop, Cycle{});
}

TEST(APlantsDisk, ThatIsDestroyedAfterAStopThatOneReplicaSawLeavesTheTurbineStopped) {
  const auto events = fmt::format(
      R"({{at_s = 1, do = "cut", target = ["host:1", "host:2"], from = ["host:0", "plant"], for_ms = 1550}}, {})",
      loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  expect_it_never_ran_again(unit);
}

TEST(APlantsDisk, ThatIsFullAtAPowerCutLeavesTheTurbineStopped) {
  for (const std::string_view first_to_die : {R"("host:0", "host:1")", R"("host:1", "host:2")"}) {
    const auto events = fmt::format(R"(
        {{at_s = 0.9, do = "full_disk", target = "plant", for_ms = 2150}},
        {{at_s = 1, do = "kill", target = [{}], for_ms = 2500}},
        {{at_s = 3, do = "kill", target = ["host:all", "plant"], for_ms = 500}})",
                                    first_to_die);
    const sim::Run run = play(events, {.duration_s = 8, .setpoints_per_s = 0});
    const UnitEvidence& unit = run.evidence.units.front();
    EXPECT_FALSE(is_commanded_after(run, 0.2)) << events;
    expect_it_never_ran_again(unit);
  }
}

// With some seeds no clock outlives the blackout.
TEST(APlantsDisk, ThatIsDestroyedAlongWithAReplicasLeavesTheTurbineStopped) {
  Scenario scenario = scenario_with(R"(
      {at_s = 1, do = "kill", target = "host:0", disk = "empty", for_ms = 1000},
      {at_s = 1, do = "kill", target = ["host:1", "host:2"], for_ms = 2500},
      {at_s = 3, do = "kill", target = "host:0", for_ms = 500},
      {at_s = 3, do = "kill", target = "plant", disk = "empty", for_ms = 500})",
                                    {.duration_s = 10, .setpoints_per_s = 0});
  for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed) {
    const sim::Run run = play(scenario);
    const UnitEvidence& unit = run.evidence.units.front();
    EXPECT_FALSE(is_commanded_after(run, 0.2)) << scenario.seed;
    expect_it_never_ran_again(unit);
  }
}

TEST(APlantsDisk, ThatIsDestroyedAfterAStopThatOnlyADeadReplicaSawLeavesTheTurbineStopped) {
  const auto events = fmt::format(
      R"({{at_s = 1, do = "cut", target = ["host:1", "host:2"], for_ms = 1550}},
         {{at_s = 2.3, do = "kill", target = "host:0", for_ms = 2000}}, {})",
      loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  expect_it_never_ran_again(unit);
}

TEST(APlantsDisk, ThatIsDestroyedWhileReplicasFailInTurnLeavesTheTurbineStopped) {
  const auto events = fmt::format(R"({{at_s = 1, do = "pause", target = "host:1", for_ms = 700}},
      {{at_s = 1, do = "pause", target = "host:2", for_ms = 1600}},
      {{at_s = 1, do = "cut", target = "host:2", for_ms = 1550}},
      {{at_s = 2.4, do = "kill", target = "host:0", disk = "empty", for_ms = 100}}, {})",
                                  loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  expect_it_never_ran_again(unit);
}

// Host 0 dies during a stop, which is then released. It is back when the plant is.
TEST(APlantsDisk, ThatIsDestroyedWhileAMajoritySleepsIsNotStartedByAReleasedStop) {
  const sim::Run run =
      play(R"({at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = 700},
      {at_s = 1.65, do = "kill", target = "host:0", for_ms = 2380},
      {at_s = 2.2, do = "restart_turbine", target = "turbine:0"},
      {at_s = 3, do = "pause", target = ["host:1", "host:2"], for_ms = 1050},
      {at_s = 3, do = "cut", target = "plant", for_ms = 1020},
      {at_s = 4, do = "kill", target = "plant", disk = "empty", for_ms = 100})",
           {.duration_s = 6, .setpoints_per_s = 0});
  EXPECT_TRUE(is_commanded_after(run, 1.2));
  EXPECT_FALSE(is_commanded_after(run, 2.1));
  EXPECT_NE(run.evidence.units.front().samples.back().latched_stop, Cycle{});
}

// Host 0 is cut off, and sees what looks like a crash. The sleepers hear it before their turbine.
TEST(APlantsDisk, ThatIsDestroyedIsNotStartedBySleepersThatHaveNoSampleYet) {
  const auto events = fmt::format(R"({{at_s = 0.9, do = "cut", target = "host:0", for_ms = 1650}},
      {{at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = 2000}},
      {{at_s = 1, do = "cut", target = "plant", from = ["host:1", "host:2"], one_way = true, for_ms = 2500}}, {})",
                                  loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  EXPECT_FALSE(is_commanded_after(run, 0.2));
  EXPECT_NE(run.evidence.units.front().samples.back().latched_stop, Cycle{});
}

// The plant's disk keeps a stop that is then released, and misses the next. One replica sees that
// one, or none does.
TEST(APlantsDisk, ThatHasAReleasedStopInPlaceOfALaterOneLeavesTheTurbineStopped) {
  for (const std::string_view away : {R"("host:1", "host:2")", R"("host:all")"}) {
    for (const std::string_view fate : {"keep", "unsynced_lost"}) {
      const auto events =
          fmt::format(R"({{at_s = 1, do = "pause", target = "hosts-of:0:2", for_ms = 700}},
        {{at_s = 2.1, do = "full_disk", target = "plant", for_ms = 1950}},
        {{at_s = 2.2, do = "restart_turbine", target = "turbine:0"}},
        {{at_s = 3, do = "pause", target = [{0}], for_ms = 1050}},
        {{at_s = 3, do = "cut", target = [{0}], for_ms = 1020}},
        {{at_s = 4, do = "kill", target = "plant", disk = "{1}", for_ms = 100}})",
                      away, fate);
      const sim::Run run = play(events, {.duration_s = 8, .setpoints_per_s = 0});
      const Cycle released = run.evidence.units.front().latches.front().latch.since;
      const auto [first, last] = stops_after_restart(run);
      EXPECT_EQ(first, fate == "keep" ? last : released) << events;
      EXPECT_GT(last, released) << events;
      EXPECT_FALSE(is_commanded_after(run, 2.1)) << events;
    }
  }
}

// Nobody sees the stop, and no disk has it.
TEST(APlantsDisk, ThatFailsWhileEveryReplicaIsDeadLosesNoStop) {
  for (const std::string_view how :
       {R"("keep")", R"("unsynced_lost")", R"("unsynced_lost", warning = true)"}) {
    const auto events =
        fmt::format(R"({{at_s = 0.5, do = "full_disk", target = "plant", for_ms = 2050}},
        {{at_s = 1, do = "kill", target = "host:all", for_ms = 2000}},
        {{at_s = 2.5, do = "kill", target = "plant", disk = {}, for_ms = 100}})",
                    how);
    expect_it_never_ran_again(play(events, {.duration_s = 9}).evidence.units.front());
  }
}

TEST(APlantsDisk, ThatHasTheRecordOfAnEarlierPowerFailureProvesNothing) {
  const sim::Run run = play(R"(
      {at_s = 1, do = "kill", target = "plant", disk = "unsynced_lost", warning = true, for_ms = 1000},
      {at_s = 3.2, do = "kill", target = "host:all", for_ms = 1000},
      {at_s = 3.9, do = "kill", target = "plant", disk = "stale", for_ms = 100})",
                            {.duration_s = 10});
  EXPECT_TRUE(is_commanded_after(run, 2));
  EXPECT_EQ(run.evidence.units.front().samples.back().stop_cause, StopCause::unproven);
  expect_it_never_ran_again(run.evidence.units.front());
}

TEST(APowerCut, NeedsNobodyWithWarningAndOneRestartWithout) {
  for (const bool warning : {true, false}) {
    auto events = fmt::format(
        R"({{at_s = 1, do = "kill", disk = "unsynced_lost", warning = {}, target = ["host:all", "plant", "gateway:all"], for_ms = 500}})",
        warning);
    if (!warning) events += R"(, {at_s = 8, do = "restart_turbine", target = "turbine:all"})";
    const sim::Run run = play(events, {.turbines = 4, .duration_s = 9});
    EXPECT_EQ(count(run, StopCause::unproven), warning ? 0 : 4);
    EXPECT_EQ(run.report.figures.latched_stops, warning ? 0 : 4);
    EXPECT_TRUE(run.report.recovered());
  }
}

// Host 0 dies during a stop. That one and the next are released, and the power is cut.
TEST(APlant, ThatRestartsTakesNoReleasedStopBackFromAnOldDisk) {
  const sim::Run run =
      play(R"({at_s = 1, do = "pause", target = ["host:1", "host:2"], for_ms = 700},
      {at_s = 1.65, do = "kill", target = "host:0", for_ms = 3450},
      {at_s = 2.2, do = "restart_turbine", target = "turbine:0"},
      {at_s = 3, do = "pause", target = "host:2", for_ms = 700},
      {at_s = 4.2, do = "restart_turbine", target = "turbine:0"},
      {at_s = 5, do = "kill", target = ["host:1", "host:2", "plant"], for_ms = 100})",
           {.duration_s = 10, .setpoints_per_s = 0});
  EXPECT_EQ(run.report.figures.safe_stops, 2);
  EXPECT_EQ(run.evidence.units.front().samples.back().latched_stop, Cycle{});
  EXPECT_TRUE(is_commanded_after(run, 8));
}

// The restart is decided before the turbine's first command, and must not be taken for an old one.
TEST(APlant, ThatRestartsWithItsStopIsReleasedByOneRestart) {
  const auto events =
      fmt::format(R"({}, {{at_s = 4.5, do = "kill", target = "plant", for_ms = 100}},
      {{at_s = 7, do = "restart_turbine", target = "turbine:0"}})",
                  two_hosts_away);
  const sim::Run run = play(events, {.duration_s = 8, .setpoints_per_s = 0});
  EXPECT_EQ(run.report.figures.safe_stops, 1);
  EXPECT_TRUE(run.report.recovered());
}

TEST(APlant, ThatRestartsWhileOneReplicaSleepsRunsAgainByItselfOnlyWithProof) {
  constexpr auto is_warned =
      R"({at_s = 2.5, do = "kill", target = "plant", disk = "unsynced_lost", warning = true, for_ms = 100})";
  const std::string is_restarted =
      loses_its_disk +
      std::string{R"(, {at_s = 4.5, do = "restart_turbine", target = "turbine:0"})"};
  for (const std::string_view sleeper : {"leader:0", "follower:0"}) {
    for (const int for_ms : {1550, 1700, 2500}) {
      for (const bool has_proof : {true, false}) {
        const auto events =
            fmt::format(R"({{at_s = 1, do = "pause", target = "{}", for_ms = {}}}, {})", sleeper,
                        for_ms, has_proof ? is_warned : is_restarted);
        const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
        EXPECT_EQ(run.report.figures.safe_stops, has_proof ? 0 : 1) << events;
        EXPECT_EQ(count(run, StopCause::unproven), has_proof ? 0 : 1) << events;
        EXPECT_TRUE(is_commanded_after(run, 4)) << events;
      }
    }
  }
}

constexpr std::array troubles{R"("full_disk")", R"("failing_disk")",
                              R"("slow_disk", delay_ms = 2000)"};

TEST(APlantsDisk, ThatCannotSaveLosesAStopOnlyWithItsPowerAndTheTurbineStaysStopped) {
  for (const auto* trouble : troubles) {
    for (const std::string_view fate : {"keep", "unsynced_lost"}) {
      const auto events =
          fmt::format(R"({}, {{at_s = 2.5, do = {}, target = "plant", for_ms = 1950}},
          {{at_s = 4.4, do = "kill", target = "plant", disk = "{}", for_ms = 100}})",
                      two_hosts_away, trouble, fate);
      Scenario scenario = scenario_with(events, {.duration_s = 8});
      int lost = 0;
      // A write that fails may still be read, so it may take many seeds to lose one.
      const auto seeds = [&] { return lost == 0 && fate != "keep" ? 100U : 12U; };
      for (scenario.seed = 1; scenario.seed <= seeds(); ++scenario.seed) {
        const auto [first, last] = stops_after_restart(play(scenario));
        EXPECT_NE(last, Cycle{}) << events;
        lost += first == Cycle{} ? 1 : 0;
      }
      EXPECT_EQ(lost > 0, fate != "keep") << events;
    }
  }
}

TEST(APlantsDisk, ThatCannotSaveCostsAStallNoFurtherCycles) {
  for (const auto* trouble : troubles) {
    const auto events = fmt::format(R"({{at_s = 0, do = {}, target = "plant"}},
        {{at_s = 1.8, do = "pause", target = "plant", for_ms = 100}})",
                                    trouble);
    const sim::Run run = play(events, {.duration_s = 4});
    EXPECT_LE(run.report.figures.missed, 12) << trouble;
    EXPECT_EQ(run.report.figures.latched_stops, 0) << trouble;
  }
}

}  // namespace
}  // namespace tidal::lab::sim
