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

TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhichTheUnitGivesBack) {
  for (const std::string_view fate : {"keep", "empty", "stale"}) {
    const auto events = fmt::format(
        R"({}, {{at_s = 4.5, do = "kill", target = "plant", disk = "{}", for_ms = 100}})",
        two_hosts_away, fate);
    const auto [first, last] = stops_after_restart(play(events, {.duration_s = 8}));
    EXPECT_NE(last, Cycle{}) << fate;
    EXPECT_EQ(first, fate == "keep" ? last : Cycle{}) << fate;
  }
}

TEST(APlantsDisk, ThatIsCorruptSometimesLosesAStopWhichTheUnitGivesBack) {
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

TEST(APlantsDisk, ThatIsDestroyedBeforeTheMajorityIsBackLosesAStopWhichTheSurvivorAsksForAgain) {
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

TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhichOneReplicaGivesBackAgainstTheOtherTwo) {
  const auto events = fmt::format(
      R"({{at_s = 1, do = "cut", target = ["host:1", "host:2"], from = ["host:0", "plant"], for_ms = 1550}}, {})",
      loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  EXPECT_EQ(unit.samples.back().latched_stop, unit.latches.front().latch.since);
}

// The unit decides nothing between the stop and the power cut, so it has no copy.
TEST(APlantsDisk, ThatIsFullAtAPowerCutLosesAStopWhichTheLastReplicaHasSaved) {
  for (const std::string_view first_to_die : {R"("host:0", "host:1")", R"("host:1", "host:2")"}) {
    const auto events = fmt::format(R"(
        {{at_s = 0.9, do = "full_disk", target = "plant", for_ms = 2150}},
        {{at_s = 1, do = "kill", target = [{}], for_ms = 2500}},
        {{at_s = 3, do = "kill", target = ["host:all", "plant"], for_ms = 500}})",
                                    first_to_die);
    const sim::Run run = play(events, {.duration_s = 8, .setpoints_per_s = 0});
    const UnitEvidence& unit = run.evidence.units.front();
    EXPECT_FALSE(is_commanded_after(run, 0.2)) << events;
    EXPECT_EQ(unit.samples.back().latched_stop, unit.latches.front().latch.since) << events;
  }
}

TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhichAReplicaWithANewDiskHasSaved) {
  const sim::Run run = play(R"(
      {at_s = 1, do = "kill", target = "host:0", disk = "empty", for_ms = 1000},
      {at_s = 1, do = "kill", target = ["host:1", "host:2"], for_ms = 2500},
      {at_s = 3, do = "kill", target = "host:0", for_ms = 500},
      {at_s = 3, do = "kill", target = "plant", disk = "empty", for_ms = 500})",
                            {.duration_s = 10, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  EXPECT_FALSE(is_commanded_after(run, 0.2));
  EXPECT_EQ(unit.samples.back().latched_stop, unit.latches.front().latch.since);
}

// The other two have seen no stop, and run the turbine meanwhile.
TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhichADeadReplicaGivesBackWhenItReturns) {
  const auto events = fmt::format(
      R"({{at_s = 1, do = "cut", target = ["host:1", "host:2"], for_ms = 1550}},
         {{at_s = 2.3, do = "kill", target = "host:0", for_ms = 2000}}, {})",
      loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  EXPECT_EQ(unit.samples.back().latched_stop, unit.latches.front().latch.since);
}

// Host 2 sees no sample of the stop, so it abstains, and host 1 alone has the unit's copy.
TEST(APlantsDisk, ThatIsDestroyedLosesAStopWhoseCopyOneMemberGivesBack) {
  const auto events = fmt::format(R"({{at_s = 1, do = "pause", target = "host:1", for_ms = 700}},
      {{at_s = 1, do = "pause", target = "host:2", for_ms = 1600}},
      {{at_s = 1, do = "cut", target = "host:2", for_ms = 1550}},
      {{at_s = 2.4, do = "kill", target = "host:0", disk = "empty", for_ms = 100}}, {})",
                                  loses_its_disk);
  const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
  const UnitEvidence& unit = run.evidence.units.front();
  EXPECT_EQ(unit.samples.back().latched_stop, unit.latches.front().latch.since);
}

// Host 0 dies with a stop on its disk, which is then released. It is back when the plant is.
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
    const auto events =
        fmt::format(R"({{at_s = 1, do = "pause", target = "hosts-of:0:2", for_ms = 700}},
        {{at_s = 2.1, do = "full_disk", target = "plant", for_ms = 1950}},
        {{at_s = 2.2, do = "restart_turbine", target = "turbine:0"}},
        {{at_s = 3, do = "pause", target = [{0}], for_ms = 1050}},
        {{at_s = 3, do = "cut", target = [{0}], for_ms = 1020}},
        {{at_s = 4, do = "kill", target = "plant", for_ms = 100}})",
                    away);
    const sim::Run run = play(events, {.duration_s = 8, .setpoints_per_s = 0});
    const auto [first, last] = stops_after_restart(run);
    EXPECT_EQ(first, run.evidence.units.front().latches.front().latch.since) << away;
    EXPECT_GT(last, first) << away;
    EXPECT_FALSE(is_commanded_after(run, 2.1)) << away;
  }
}

// Host 0 dies with a stop on its disk. That one and the next are released, and the power is cut.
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

TEST(APlant, ThatRestartsWhileOneReplicaSleepsRunsAgain) {
  for (const std::string_view sleeper : {"leader:0", "follower:0"}) {
    for (const int for_ms : {1550, 1700, 2500}) {
      const auto events =
          fmt::format(R"({{at_s = 1, do = "pause", target = "{}", for_ms = {}}}, {})", sleeper,
                      for_ms, loses_its_disk);
      const sim::Run run = play(events, {.duration_s = 6, .setpoints_per_s = 0});
      EXPECT_EQ(run.report.figures.safe_stops, 0) << events;
      EXPECT_TRUE(is_commanded_after(run, 4)) << events;
    }
  }
}

constexpr std::array troubles{R"("full_disk")", R"("failing_disk")",
                              R"("slow_disk", delay_ms = 2000)"};

TEST(APlantsDisk, ThatCannotSaveLosesAStopWhichTheUnitGivesBack) {
  for (const auto* trouble : troubles) {
    const auto events = fmt::format(R"({}, {{at_s = 2.5, do = {}, target = "plant", for_ms = 1950}},
        {{at_s = 4.4, do = "kill", target = "plant", for_ms = 100}})",
                                    two_hosts_away, trouble);
    Scenario scenario = scenario_with(events, {.duration_s = 8});
    int lost = 0;
    for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed) {  // a write may still be read
      const auto [first, last] = stops_after_restart(play(scenario));
      EXPECT_NE(last, Cycle{}) << trouble;
      lost += first == Cycle{} ? 1 : 0;
    }
    EXPECT_GT(lost, 0) << trouble;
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
