// A directed test for each bug that was found. tests/mutants/mended.toml lists all those bugs,
// including the ones that a smaller test covers, with the seeds that found them. It also puts each
// bug back to show that its test fails. A seed alone reproduces a bug only until the draws or the
// timing next change.
#include "lab/sim/campaign.hpp"
#include "lab/sim/generator.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

// clang-format off
constexpr auto seeds_that_once_failed = std::to_array<std::uint64_t>({
    116, 181, 186, 279, 378, 626, 796, 806, 1066, 1095, 1233, 1269, 1571, 1990, 5014, 5023, 5045, 5075,
    5122, 5182, 5220, 5336, 5517, 5654, 5896, 6147, 6791, 6924, 10836, 12247, 21928, 21986, 23204,
    23238, 309625, 439318855822223, 504599385707495, 504599385834592, 504599385858216,
    668931379492610, 1690991558190717, 1696208653389420, 1696208653390805, 1696208653409886,
    1696208653448570, 1711890646360059, 1711890646399690, 1743261231118551, 1743261231207584,
    1743261231261831, 2046022013411796, 2216325605753721, 2256835998672154, 2256835998691943,
    2338808915340345, 2980944742974701, 3135851596875195, 3135851596875226, 3204513426048064,
    3324721166819180, 3324721166823265, 3421759335312591, 3421759335315429, 3421759335316137,
    3421759335323292, 3421759335345079, 3421759335352008, 3421759335360665, 3421759335361759,
    3421759335362227, 3421759335362637, 3421759335362713, 3421759335367168, 3421759335402677,
    3421759335405044, 3421759335407548, 3497134637720090, 5130270105102327, 6140270105030804,
    6140270105064864, 7150270105121169, 7160270105029121, 7160270105070363, 7160270106002725,
    7160270107205138, 7140270105051855, 7140270105253423, 7160270105001492, 7160270105005582,
    7160270105058489, 7160270105092596, 7160270105095190, 3582843349381208, 2943797189149132,
    7200002838, 7300000899, 7300003165, 7400000520, 7400001684, 7042784, 7046217, 7047457, 7061717, 7062333,
    7076231, 7079611, 7102369, 7108097, 7204409, 7204606, 7204722, 1228802766143546,
    7710270110503091, 1569});
// clang-format on

class ASeedThatOnceFailed : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ASeedThatOnceFailed, Passes) {
  for (Scenario scenario : draw_scenarios_without_restarts(GetParam())) {
    scenario.timing.clock_bound = narrow_bound;  // under which they failed
    const sim::Run run = run_to_recovery(scenario);
    EXPECT_TRUE(run.passed()) << replay_command(GetParam()) << '\n' << summarize(run);
  }
}

INSTANTIATE_TEST_SUITE_P(Regression, ASeedThatOnceFailed,
                         testing::ValuesIn(seeds_that_once_failed));

// The alarm has had too few good readings to clear, so the restart begins another stop.
TEST(Regression, ASensorsAlarmOutlastsAPauseOfThePlant) {
  const sim::Run run = play(R"(
      {at_s = 0.5, do = "sensor", target = "turbine:0", fault = "out_of_range", for_ms = 500},
      {at_s = 0.99, do = "pause", target = "plant", for_ms = 3500},
      {at_s = 4.5, do = "restart_turbine", target = "turbine:0", every_s = 0.01, times = 20})",
                            {.duration_s = 6, .setpoints_per_s = 0});
  EXPECT_GE(count(run, StopCause::bad_sensor), 2);
}

// A gateway's write may come just before the cold start, which then cannot take it.
TEST(Regression, AUnitThatMissedAnExportLimitIsHeldOnlyBrieflyForItsShare) {
  for (int down_ms = 4000; down_ms <= 5500; down_ms += 300) {
    const sim::Run run = play(fmt::format(R"(
        {{at_s = 0.5, do = "kill", target = "host:all", for_ms = 3500}},
        {{at_s = 0.5, do = "kill", target = "plant", warning = true, for_ms = {}}},
        {{at_s = 0.6, do = "export_limit", mw = 0.3, ramp_mw_min = 1000}})",
                                          down_ms),
                              {.duration_s = 8, .setpoints_per_s = 0});
    const UnitEvidence& unit = run.evidence.units.front();
    const Duration held = unit.ended_holds.back().at - cold_starts_of(unit).back().at;
    EXPECT_GT(held, 0s) << down_ms;
    EXPECT_LT(held, 700ms) << down_ms;
  }
}

TEST(Regression, AWildOscillatorIsNotTrustedJustBecauseItHasStepped) {
  play(R"({at_s = 0.5, do = "clock", target = "leader:0", drift_ppm = -50000})",
       {.clock_bound = narrow_bound});
}

TEST(Regression, AClockThatIsOnlyJustOutIsBackBeforeItsTurbineStops) {
  Scenario scenario =
      scenario_with(R"({at_s = 0.1, do = "kill", target = "follower:0"},
      {at_s = 0.6, do = "clock", target = "leader:0", step_us = 200})",
                    {.duration_s = 1, .setpoints_per_s = 0, .clock_bound = narrow_bound});
  scenario.network = {.delay = 96us, .jitter = 79us};
  for (scenario.seed = 0; scenario.seed < 300; ++scenario.seed) {
    EXPECT_EQ(play(scenario).report.figures.safe_stops, 0) << scenario.seed;
  }
}

TEST(Regression, ASaveThatOutlastsItsSlowDiskIsWaitedFor) {
  const auto run = play(R"({at_s = 0.3, do = "kill", target = "host:0", for_ms = 100},
      {at_s = 0.2, do = "slow_disk", target = "host:0", delay_ms = 1500, for_ms = 500},
      {at_s = 0.2, do = "slow_disk", target = "host:0", delay_ms = 1500, for_ms = 500})",
                        {.duration_s = 4});
  EXPECT_GT(run.report.figures.rejoin_ms_p99, 3000);
}

TEST(Regression, ATurbineDoesNotStepAwayFromItsOneGoodReplica) {
  Scenario scenario =
      scenario_with(R"({at_s = 0.1, do = "kill", target = "follower:0"},
      {at_s = 0.6, do = "clock", target = "follower:0", step_us = -240})",
                    {.duration_s = 1, .setpoints_per_s = 0, .clock_bound = narrow_bound});
  scenario.clocks.pattern = DriftPattern::uniform;
  scenario.network = {.delay = 96us, .jitter = 79us};
  for (scenario.seed = 0; scenario.seed < 400; ++scenario.seed) {
    scenario.events.back().at += 25us;
    play(scenario);
  }
}

TEST(Regression, ACurtailmentReachesAUnitWhoseCycleIsFarFromTheArrays) {
  const auto run =
      play(R"({at_s = 0.5, do = "clock", target = ["unit:0", "turbine:0"], step_us = 1500000},
                           {at_s = 2.5, do = "curtail", target = "turbine:all", percent = 40})",
           {.turbines = 3, .setpoints_per_s = 0});
  const auto& units = run.evidence.units;
  ASSERT_GT(units[0].samples.back().cycle - units[1].samples.back().cycle, 100);
  EXPECT_EQ(run.report.figures.setpoints_saved, 3);
}

TEST(Regression, ACurtailmentDoesNotWaitForAUnitWhoseCycleIsBehind) {
  for (const int lag_ms : {50, 150, 250, 350, 450, 1500}) {
    const auto run =
        play(fmt::format(
                 R"({{at_s = 0.5, do = "clock", target = ["unit:0", "turbine:0"], step_us = {}}},
        {{at_s = 2.5, do = "curtail", target = "turbine:all", percent = 40}})",
                 -1000 * lag_ms),
             {.turbines = 3, .setpoints_per_s = 0});
    EXPECT_EQ(run.report.figures.setpoints_saved, 3) << lag_ms;
    EXPECT_LT(run.report.figures.curtail_effect_ms_max, 250) << lag_ms;
  }
}

// A turbine undoes a jump back, so a unit stays behind only if the others jump ahead.
TEST(Regression, ACurtailmentDoesNotWaitForAUnitThatTheOthersHaveLeftBehind) {
  for (const int lag_ms : {250, 350, 450}) {
    const auto run = play(fmt::format(R"({{at_s = 0.5, do = "clock", step_us = {}, target = [
          "unit:1", "turbine:1", "unit:2", "turbine:2"]}},
        {{at_s = 2.5, do = "curtail", target = "turbine:all", percent = 40}})",
                                      1000 * lag_ms),
                          {.turbines = 3, .setpoints_per_s = 0});
    const auto& units = run.evidence.units;
    ASSERT_GT(units[1].samples.back().cycle - units[0].samples.back().cycle, 20) << lag_ms;
    EXPECT_EQ(run.report.figures.setpoints_saved, 3) << lag_ms;
    EXPECT_LT(run.report.figures.curtail_effect_ms_max, 250) << lag_ms;
  }
}

TEST(Regression, TheArrayStaysTogetherWithAThirdOfItsReplicasDead) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "leader:all"})",
                        {.turbines = 40, .hosts = 10, .duration_s = 6, .setpoints_per_s = 0});
  EXPECT_LT(run.report.figures.skew_array_us_p999, 500);
}

TEST(Regression, TheLeadStaysPutAtATurbineThatStoppedJustAfterADeputy) {
  const auto run = play(R"({at_s = 0.5, do = "pause", target = "hosts-of:0:2", for_ms = 25},
      {at_s = 0.52, do = "pause", target = "unit:0", for_ms = 100})",
                        {.horizon_cycles = 3, .ride_through_ms = 0});
  ASSERT_EQ(run.report.figures.latched_stops, 1);
  ASSERT_GT(run.report.figures.deputy_commands, 0);
  EXPECT_LT(count(run, EventKind::leading), 6);
}

// The replicas keep their clocks, so a new run begins as soon as it can. P2 demands that this is
// beyond the horizon.
TEST(Regression, ReplicasThatForgetAtOnceBeginNoRunWhileADeputyMayServe) {
  for (const auto* hosts : {R"(["host:0", "host:1"])", R"("host:all")"}) {
    const auto run = play(
        fmt::format(
            R"({{at_s = 0.5, do = "corrupt_state", target = {}, every_s = 0.5007, times = 20}})",
            hosts),
        {.turbines = 2, .duration_s = 12, .horizon_cycles = 3});
    EXPECT_GT(count(run, EventKind::corrupt), 20) << hosts;
  }
}

// The member still believes in its generation, and may believe that it leads.
TEST(Regression, AMemberThatAForcedColdStartLeftBehindDoesNotBlockItsUnit) {
  constexpr auto script = R"({{at_s = 0.5, do = "pause", target = "host:{}", for_ms = 1500}},
      {{at_s = 0.5, do = "kill", target = ["host:{}", "host:{}"], for_ms = 10}},
      {{at_s = 1.2, do = "reform", target = "turbine:0"}},
      {{at_s = 1.8, do = "{}", target = "host:{}", for_ms = 400}},
      {{at_s = 2.5, do = "restart_turbine", target = "turbine:0"}})";
  for (const std::string_view fault : {"pause", "kill"}) {
    for (const int away : {0, 1, 2}) {
      const auto run =
          play(fmt::format(script, away, (away + 1) % 3, (away + 2) % 3, fault, (away + 2) % 3));
      ASSERT_EQ(
          std::ranges::count_if(cold_starts_of(run.evidence.units.at(0)), &ColdStarted::forced), 1);
      EXPECT_TRUE(run.report.recovered()) << fault << away;
    }
  }
}

// Host 0 wakes at 2 s, still a member of the generation that the other two have given up.
void expect_member_left_behind_to_rejoin(std::string_view fault) {
  const auto run =
      play(fmt::format(R"({{at_s = 0.5, do = "pause", target = "host:0", for_ms = 1500}},
      {{at_s = 0.5, do = "kill", target = ["host:1", "host:2"], for_ms = 10}},
      {{at_s = 1.2, do = "reform", target = "turbine:0"}}, {})",
                       fault));
  ASSERT_EQ(std::ranges::count_if(cold_starts_of(run.evidence.units.at(0)), &ColdStarted::forced),
            1);
  const auto is_back = [&](const Recorded<Decided>& decision) {
    return decision.host == 0 && decision.reintegrated &&
           decision.at > *run.report.run.judged_from + 2s;
  };
  EXPECT_GE(count(run, &UnitEvidence::decisions, is_back), 90);
}

TEST(Regression, AMemberThatAForcedColdStartLeftBehindRejoinsFromOnePeer) {
  expect_member_left_behind_to_rejoin(R"({at_s = 1.8, do = "kill", target = "host:2"})");
}

TEST(Regression, AMemberLeftBehindRejoinsThoughItIsCutOffFromTheNewLeader) {
  expect_member_left_behind_to_rejoin(
      R"({at_s = 1.8, do = "cut", target = "leader:0", from = "host:0"})");
}

TEST(Regression, AForcedColdStartLeavesOutNoReplicaThatOneOfTheOthersHears) {
  constexpr auto script = R"({{at_s = 0.5, do = "cut", target = "host:{0}", from = "host:{1}"}},
      {{at_s = 0.5, do = "kill", target = "host:{0}", for_ms = 10}},
      {{at_s = 0.5, do = "kill", target = "host:{2}", for_ms = 1000}},
      {{at_s = 1.2, do = "reform", target = "turbine:0", every_s = 0.1, times = 5}})";
  std::array hosts{0, 1, 2};
  do {
    const auto run = play(fmt::format(script, hosts[0], hosts[1], hosts[2]));
    EXPECT_EQ(run.branches.at(static_cast<std::size_t>(Branch::forced_cold_start)), 0);
    EXPECT_GT(count(run, EventKind::admitted), 0);
  } while (std::ranges::next_permutation(hosts).found);
}

TEST(Regression, AForcedColdStartGoesAheadWithoutAReplicaThatIsHeardButHasNoSamples) {
  constexpr auto script =
      R"({{at_s = 0.5, do = "cut", target = "host:{0}", from = ["host:{1}", "plant"]}},
      {{at_s = 0.5, do = "kill", target = "host:all", for_ms = 10}},
      {{at_s = 1.2, do = "reform", target = "turbine:0"}})";
  std::array hosts{0, 1, 2};
  do {
    const auto run = play(fmt::format(script, hosts[0], hosts[1]));
    EXPECT_EQ(run.branches.at(static_cast<std::size_t>(Branch::forced_cold_start)), 1);
  } while (std::ranges::next_permutation(hosts).found);
}

// One replica has lost its state, and one belongs to an old generation and does not know it. The
// plant restarts too, or the third replica would bring both back from the log.
TEST(Regression, AUnitColdStartsIfItsLastTwoMembersAreOfDifferentGenerations) {
  constexpr auto script = R"({{at_s = 0.5, do = "pause", target = "host:{0}", for_ms = 1500}},
      {{at_s = 0.5, do = "kill", target = ["host:{1}", "host:{2}"], for_ms = 10}},
      {{at_s = 1.2, do = "reform", target = "turbine:0"}},
      {{at_s = 1.8, do = "kill", target = ["host:{1}", "plant"], for_ms = 10}},
      {{at_s = 3.5, do = "restart_turbine", target = "turbine:0"}})";
  // Without the samples that wait in its socket, the old member cannot learn of the new generation.
  constexpr auto no_samples =
      R"(, {{at_s = 0.5, do = "cut", target = "plant", from = "host:{}", one_way = true, for_ms = 1500}})";
  const auto is_unforced = [](const ColdStarted& start) { return !start.forced; };
  for (const int away : {0, 1, 2}) {
    for (const int restarted : {(away + 1) % 3, (away + 2) % 3}) {
      const std::string events = fmt::format(script, away, restarted, 3 - away - restarted);
      EXPECT_TRUE(play(events, {.duration_s = 4}).report.recovered());
      const auto run = play(events + fmt::format(no_samples, away), {.duration_s = 4});
      EXPECT_TRUE(run.report.recovered());
      EXPECT_EQ(std::ranges::count_if(cold_starts_of(run.evidence.units.at(0)), is_unforced), 2)
          << away << restarted;
    }
  }
}

TEST(Regression, AClockThatJumpsToBeforeTheFirstCycleComesBack) {
  const auto run = play(R"({at_s = 0.5, do = "clock", target = "leader:0", step_us = -10000000})");
  EXPECT_TRUE(run.report.recovered());
}

TEST(Regression, ADeferredPauseCountsFromItsHandOverThoughAPlainOneComesLater) {
  const auto run = play(R"({at_s = 0.5, do = "pause", target = "host:1", for_ms = 100},
      {at_s = 0.55, do = "pause", target = "host:1", for_ms = 200, before_send = true},
      {at_s = 0.7, do = "pause", target = "host:1", for_ms = 2900, before_send = true},
      {at_s = 3.2, do = "pause", target = "host:2", for_ms = 100},
      {at_s = 3.5, do = "pause", target = "host:1", for_ms = 10},
      {at_s = 3.8, do = "restart_turbine", target = "turbine:0"})",
                        {.duration_s = 4.2, .ride_through_ms = 0});
  EXPECT_EQ(run.report.figures.safe_stops, 1);
}

TEST(Regression, ADeferredPauseCountsWhileItKeepsAHaltedReplicaDown) {
  const auto run = play(R"({at_s = 0.5, do = "pause", target = "host:1", for_ms = 100},
      {at_s = 0.55, do = "pause", target = "host:1", for_ms = 200, before_send = true},
      {at_s = 0.7, do = "pause", target = "host:1", for_ms = 2700, before_send = true},
      {at_s = 3.2, do = "pause", target = "host:2", for_ms = 100},
      {at_s = 3.6, do = "restart_turbine", target = "turbine:0"})",
                        {.duration_s = 4, .ride_through_ms = 0});
  EXPECT_EQ(run.report.figures.safe_stops, 1);
}

// The leader fails in the first cycle after the silence, before the joining replica has had a vote.
TEST(Regression, AReplicaRestartedUnderASilentTurbineServesFromItsFirstCommand) {
  constexpr auto script = R"({{at_s = 0.5, do = "pause", target = "plant", for_ms = 3000}},
      {{at_s = 0.6, do = "kill", target = "host:{}", for_ms = 100}},
      {{at_s = 1, do = "pause", target = "host:{}", before_send = true, for_ms = 2800}})";
  for (const int killed : {0, 1, 2}) {
    for (const int paused : {(killed + 1) % 3, (killed + 2) % 3}) {
      const auto run = play(fmt::format(script, killed, paused), {.duration_s = 4.6});
      EXPECT_EQ(run.report.figures.safe_stops, 0) << killed << ' ' << paused;
    }
  }
}

TEST(Regression, ALatePlantStopsItsTurbinesWhenNoControllerIsAlive) {
  const auto run = play(
      R"({at_s = 0.5, do = "pause", target = "plant", for_ms = 7, every_s = 0.01, times = 200},
         {at_s = 0.5, do = "kill", target = "host:all"})",
      {.turbines = 8, .hosts = 4, .duration_s = 1});
  EXPECT_EQ(count(run, StopCause::watchdog), 8);
  EXPECT_GE(run.report.figures.safe_stop_cycles_max, 15) << "some samples should have left late";
}

// The plant is dead throughout, so its disk is corrupted and never emptied.
TEST(Regression, OnlyTheWorstOfChainedKillsActsOnThePlantsDisk) {
  Scenario scenario =
      load_scenario(TIDAL_SOURCE_DIR "/tests/sim/scenarios/three-chained-kills-of-the-plant.toml");
  // Only about one seed in three shows the difference, since the corruption is drawn at random.
  for (scenario.seed = 1; scenario.seed <= 48; ++scenario.seed) play(scenario);
}

TEST(Regression, AFormerHostsOldDecisionsDoNotReintegrateASpareThatCannotSave) {
  const auto run =
      play(R"({at_s = 0.398991, do = "pause", target = "host:2", for_ms = 2240},
      {at_s = 1.9, do = "failing_disk", target = "spare:any", for_ms = 3000},
      {at_s = 1.92, do = "kill", target = "spare:any", for_ms = 13})",
           {.duration_s = 7, .setpoints_per_s = 0, .spares = 1, .spare_after_s = 0.75});
  EXPECT_EQ(moves_to(3, run), 1);
}

// Each of these once lost a saved limit: the first under its own seed, and the second under some.
TEST(Regression, ASavedLimitOutlivesOldDisksAndChangesOfTheExportLimit) {
  const auto expect_pass = [](const Scenario& scenario) {
    const sim::Run run = run_to_recovery(scenario);
    EXPECT_TRUE(run.passed()) << scenario.seed << '\n' << summarize(run);
  };
  expect_pass(load_scenario(TIDAL_SOURCE_DIR "/tests/sim/scenarios/limit-lost-7702602.toml"));
  Scenario second = load_scenario(TIDAL_SOURCE_DIR "/tests/sim/scenarios/limit-lost-7700177.toml");
  for (const std::uint64_t seed : {7700177U, 17U, 19U, 26U}) {
    second.seed = seed;
    expect_pass(second);
  }
}

TEST(Regression, ADiskThatAForcePassedOverDoesNotBlockTheNextColdStart) {
  const std::string folder = TIDAL_SOURCE_DIR "/tests/sim/scenarios/";
  // Only the first was drawn by the campaign, and so ends with its closing setpoint.
  for (const sim::Run& run :
       {run_to_recovery(load_scenario(folder + "replica-returns-after-a-forced-start.toml")),
        simulate(load_scenario(folder + "disk-returns-after-a-forced-start.toml"))}) {
    EXPECT_TRUE(run.passed()) << summarize(run);
    EXPECT_TRUE(run.report.uncommanded_turbines.empty()) << summarize(run);
  }
}

// Host 2 never saves the curtailment that is among `events`. The other two do, and then lose it.
void expect_held_when_two_disks_roll_back(std::string_view events) {
  const auto run = play(fmt::format(R"({{at_s = 0, do = "full_disk", target = "host:2"}}, {},
      {{at_s = 5, do = "kill", target = ["host:0", "host:1"], disk = "stale", for_ms = 100}},
      {{at_s = 5, do = "kill", target = "host:2", for_ms = 100}})",
                                    events),
                        {.duration_s = 7, .setpoints_per_s = 0, .ride_through_ms = 0});
  const UnitEvidence& unit = run.evidence.units.at(0);
  EXPECT_EQ(unit.requests.at(0).outcome, RequestOutcome::saved);
  EXPECT_LE(unit.decisions.back().at,
            std::ranges::find(unit.faults, DiskFate::stale, &Fault::disk)->at);
  EXPECT_GT(run.branches.at(static_cast<std::size_t>(Branch::blocked_by_lost_setpoints)), 0);
}

TEST(Regression, SetpointsSavedDuringAStopAreGuardedAgainstTwoLostDisks) {
  expect_held_when_two_disks_roll_back(R"({at_s = 1, do = "pause", target = "unit:0", for_ms = 200},
      {at_s = 4, do = "curtail", target = "turbine:0", percent = 40})");
}

// The unit cold-starts and its turbine is restarted, but no disk saves the new generation.
TEST(Regression, SetpointsSavedBeforeAColdStartAreGuardedAgainstTwoLostDisks) {
  expect_held_when_two_disks_roll_back(
      R"({at_s = 3.2, do = "curtail", target = "turbine:0", percent = 40},
      {at_s = 3.5, do = "full_disk", target = "unit:0"},
      {at_s = 3.6, do = "kill", target = "unit:0", for_ms = 50},
      {at_s = 4.5, do = "restart_turbine", target = "turbine:0"})");
}

TEST(Regression, SetpointsSavedJustAfterAColdStartAreGuardedAgainstTwoLostDisks) {
  expect_held_when_two_disks_roll_back(R"({at_s = 3.6, do = "kill", target = "unit:0", for_ms = 50},
      {at_s = 4.5, do = "curtail", target = "turbine:0", percent = 40})");
}

}  // namespace
}  // namespace tidal::lab::sim
