// Real DISCON libraries in the simulator, and their replay by the checker.
#include "lab/check/check.hpp"
#include "lab/check/unit_run.hpp"
#include "law_host/rig.hpp"
#include "law_lab/libraries.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

Scenario under(const ScenarioLaw& library, std::string_view events, const Setting& setting) {
  Scenario scenario = scenario_with(events, setting);
  scenario.law = library;
  return scenario;
}

// For each law that the unit ran in turn, whether it was a library.
std::vector<bool> kinds_of_law(const UnitEvidence& unit) {
  std::vector<bool> kinds;
  for (const Configured& record : unit.configurations) {
    const bool is_library = find_law(os::installed_laws(), record.configuration.law) == nullptr;
    if (kinds.empty() || kinds.back() != is_library) kinds.push_back(is_library);
  }
  return kinds;
}

// The least and the most that a sensor of turbine 0 read between two times of the scenario.
std::pair<int, int> range_of(const Run& run, std::int32_t Sensors::*sensor, Duration from,
                             Duration until) {
  std::vector<int> readings;
  for (const auto& sample : run.evidence.units.at(0).samples) {
    const Duration at = sample.at - run.report.run.judged_from.value_or(TrueTime{});
    if (from <= at && at < until) readings.push_back(sample.sensors.*sensor);
  }
  std::ranges::sort(readings);
  return {readings.at(0), readings.back()};
}

using ALibrary = WithEitherLibrary<testing::Test>;
INSTANTIATE_TEST_SUITE_P(, ALibrary, testing::Values("example", "rosco"));

TEST_P(ALibrary, CommandsAsALoneCopyThroughKillsSwitchesAndAPowerCut) {
  Scenario scenario = load_scenario(TIDAL_SOURCE_DIR "/scenarios/own-library.toml");
  scenario.law = library();
  const sim::Run run = play(resized(scenario, {.turbines = 3, .hosts = 3}));
  for (const UnitEvidence& unit : run.evidence.units) {
    EXPECT_THAT(kinds_of_law(unit), ElementsAre(true, false, true));
    EXPECT_EQ(cold_starts_of(unit).size(), 2U);
    EXPECT_THAT(unit.law_faults,
                testing::Each(testing::Field(&LawFailed::fault, LawFault::state_lost)));
    EXPECT_GT(unit.samples.back().sensors.power_w, 0);
  }
  EXPECT_EQ(run.report.figures.latched_stops, 3U);  // one each, for the power cut
  EXPECT_TRUE(run.report.recovered());
  EXPECT_THAT(run.report.not_judged, IsEmpty());
  EXPECT_EQ(count(run, EventKind::corrupt), 0);
  EXPECT_GT(run.report.library_commands, 3U * 2'500);
}

TEST_P(ALibrary, MissesNoCycleForALeaderAnEmptyDiskOrASwitch) {
  Scenario scenario = load_scenario(TIDAL_SOURCE_DIR "/bench/scenarios/rosco-faults.toml");
  scenario.law = library();
  const sim::Run run = play(resized(scenario, {.turbines = 2, .hosts = 3}));
  EXPECT_THAT(kinds_of_law(run.evidence.units.at(0)), ElementsAre(true, false, true));
  EXPECT_GE(run.report.figures.leader_faults, 4U);
  EXPECT_EQ(run.report.figures.unserved, 0U);
}

TEST_P(ALibrary, KeepsToTheExportLimitOnASlowDriveInAStorm) {
  Scenario scenario =
      load_scenario(TIDAL_SOURCE_DIR "/tests/law_lab/library-on-a-slow-drive-in-a-storm.toml");
  scenario.law = library();
  EXPECT_LE(play(scenario).report.figures.export_over_percent_max.value_or(100), 0.5);
}

TEST_P(ALibrary, KeepsTheFullLoadThroughASwitchEitherWay) {
  Scenario scenario = under(
      library(),
      R"({ at_s = 60, do = "set_law", law = "pitch_and_brake", target = "turbine:0", for_ms = 10000 })",
      {.duration_s = 130, .setpoints_per_s = 0});
  scenario.sea.turbulence = 0;
  const sim::Run run = play(scenario);
  ASSERT_THAT(kinds_of_law(run.evidence.units.at(0)), ElementsAre(true, false, true));
  const auto [least_w, most_w] = range_of(run, &Sensors::power_w, 50s, 130s);
  EXPECT_GT(least_w, 440'000);
  EXPECT_LT(most_w, 510'000);

  // Tidal's limiter alone would hold 110%, so this is the library's own regulation.
  const auto [slowest, fastest] = range_of(run, &Sensors::rotor_speed_urad_s, 120s, 130s);
  EXPECT_GT(slowest, 0.99 * scenario.ratings.speed_urad_s);
  EXPECT_LT(fastest, 1.01 * scenario.ratings.speed_urad_s);
}

struct Libraries : testing::Test {
  [[nodiscard]] ScenarioLaw quirky(const std::string& quirk) const {
    return {law::quirky_library, folder.with_quirk(quirk), "test", law::programs};
  }
  [[nodiscard]] RunReport check_out() const {
    return check_folder(out, {}, {.programs = law::programs});
  }

  law::InputFolder folder;
  fs::path out = folder.path / "run";
};

TEST_F(Libraries, CannotOverrideALimitALockOrATrip) {
  const sim::Run run = play(under(quirky("wants_everything"), R"(
      { at_s = 15, do = "curtail", percent = 40, target = "turbine:0", for_ms = 10000 },
      { at_s = 30, do = "export_limit", mw = 0.5 },
      { at_s = 60, do = "lock", holder = "diver", target = "turbine:0" },
      { at_s = 70, do = "sensor", fault = "out_of_range", target = "turbine:1" })",
                                  {.turbines = 2, .duration_s = 80, .setpoints_per_s = 0}));
  EXPECT_NEAR(range_of(run, &Sensors::power_w, 0s, 15s).second, 500'000, 10'000);
  EXPECT_NEAR(range_of(run, &Sensors::power_w, 18s, 25s).second, 200'000, 4'000);
  EXPECT_LE(run.report.figures.export_over_percent_max.value_or(100), 0.5);
  EXPECT_LT(range_of(run, &Sensors::rotor_speed_urad_s, 75s, 80s).second, 10'000);
  EXPECT_EQ(count(run, StopCause::bad_sensor), 1);
  EXPECT_THAT(run.report.stopped_turbines, ElementsAre(1));
}

// Turbine 1 leaves the library before it fails. Turbine 0 is restarted, and fails again.
TEST_F(Libraries, ThatFailStopOnlyTheirOwnTurbineAndTheReportSaysWhy) {
  const std::map<std::string, std::string> causes{{"crashes", "bad address"},
                                                  {"hangs", "did not return"},
                                                  {"returns_nan", "NaN"},
                                                  {"leaks", "heap"}};
  for (const auto& [quirk, cause] : causes) {
    SCOPED_TRACE(quirk);
    const sim::Run run = play(under(quirky(quirk), R"(
        { at_s = 1, do = "set_law", law = "pitch_and_brake", target = "turbine:1" },
        { at_s = 7, do = "restart_turbine", target = "turbine:0" })",
                                    {.turbines = 2, .duration_s = 15, .setpoints_per_s = 0}));
    EXPECT_THAT(run.report.stopped_turbines, ElementsAre(0));
    EXPECT_EQ(count(run, StopCause::faulty_law), 2);
    EXPECT_EQ(run.report.figures.missed, 0U);
    EXPECT_THAT(summarize(run),
                AllOf(HasSubstr("faults 2, the first at turbine 0"), HasSubstr(cause)));
  }
}

// Each of these begins a new run of the unit's log at 20 s. After the last two, no replica has the
// library's state.
struct NewRun {
  std::string events;
  bool loses_state = false;
};
const std::vector<NewRun> new_runs{
    {R"({ at_s = 20, do = "kill", target = "plant", for_ms = 300 })"},
    {R"({ at_s = 20, do = "kill", target = "plant", disk = "unsynced_lost", warning = true, for_ms = 8000 })"},
    {R"({ at_s = 20, do = "kill", target = "plant", for_ms = 300, every_s = 1.5, times = 3 })"},
    {R"({ at_s = 19, do = "kill", target = "host:0" },
        { at_s = 20, do = "kill", target = "plant", for_ms = 300 })"},
    {R"({ at_s = 19.98, do = "cut", target = ["host:0", "host:1"], from = "plant", for_ms = 100 },
        { at_s = 20, do = "kill", target = "plant", for_ms = 300 })"},
    {R"({ at_s = 20, do = "pause", target = ["host:0", "host:1"], for_ms = 3000 },
        { at_s = 25, do = "restart_turbine", target = "turbine:0" })"},
    {R"({ at_s = 20, do = "kill", target = ["host:all", "plant"], for_ms = 500 })", true},
    {R"({ at_s = 20, do = "kill", target = ["host:all", "plant", "gateway:all"], disk = "unsynced_lost", warning = true, for_ms = 500 })",
     true}};

LawFault last_fault_of(const Run& run) {
  const auto& faults = run.evidence.units.at(0).law_faults;
  return faults.empty() ? LawFault::none : faults.back().fault;
}

TEST_F(Libraries, ThatHaveBegunToShutDownStayDownThroughAnyNewRun) {
  for (const auto& [events, loses_state] : new_runs) {
    SCOPED_TRACE(events);
    const sim::Run run = play(
        under(quirky("shuts_down_slowly 1400"), events, {.duration_s = 100, .setpoints_per_s = 0}));
    EXPECT_GT(range_of(run, &Sensors::power_w, 19s, 20s).first, 100'000);
    EXPECT_EQ(range_of(run, &Sensors::power_w, 35s, 100s).second, 0);
    EXPECT_THAT(run.report.stopped_turbines, ElementsAre(0));
    EXPECT_EQ(last_fault_of(run), loses_state ? LawFault::state_lost : LawFault::shut_down);
  }
}

TEST_P(ALibrary, ThatIsSoundNeedsAPersonAfterANewRunOnlyIfItsStateIsLost) {
  const std::string restart = R"(, { at_s = 26, do = "restart_turbine", target = "turbine:0" })";
  for (const auto& [events, loses_state] : new_runs) {
    SCOPED_TRACE(events);
    const sim::Run run = play(under(library(), events + (loses_state ? restart : ""),
                                    {.duration_s = 70, .setpoints_per_s = 0}));
    EXPECT_GT(range_of(run, &Sensors::power_w, 68s, 70s).first, 100'000);
    EXPECT_EQ(last_fault_of(run), loses_state ? LawFault::state_lost : LawFault::none);
  }
}

TEST_F(Libraries, AreRestartedByTheirUnitsOnlyIfTheyWereNotShuttingDown) {
  for (const bool shuts_down : {false, true}) {
    Scenario scenario =
        under(quirky(shuts_down ? "shuts_down_slowly 1400" : "none"),
              R"({ at_s = 20, do = "pause", target = ["host:0", "host:1"], for_ms = 2000 })",
              {.duration_s = 90, .setpoints_per_s = 0});
    scenario.timing.restart = {1s, 0s};
    const sim::Run run = play(scenario);
    EXPECT_EQ(run.report.figures.automatic_restarts, shuts_down ? 0U : 1U);
    EXPECT_EQ(last_fault_of(run), shuts_down ? LawFault::shut_down : LawFault::none);
    EXPECT_EQ(range_of(run, &Sensors::power_w, 35s, 90s).second > 0, !shuts_down);
  }
}

TEST_P(ALibrary, OfAParkedTurbineLosesNothingInAPowerCut) {
  Scenario scenario = under(library(), new_runs.back().events, {.duration_s = 25});
  scenario.sea.profile = SeaProfile::slack;
  EXPECT_THAT(play(scenario).report.stopped_turbines, IsEmpty());
}

TEST_F(Libraries, ThatKeepAddressesRejoinFromAnotherProcess) {
  const sim::Run run = play(under(
      quirky("keeps_addresses"),
      R"({ at_s = 4, do = "kill", target = "leader:0", for_ms = 100, every_s = 1, times = 3 })",
      {.duration_s = 8}));
  EXPECT_EQ(run.report.figures.rejoins, 3U);
  EXPECT_EQ(run.report.figures.unserved, 0U);
}

TEST_F(Libraries, ThatAreNotDeterministicFailTheSimulation) {
  const sim::Run run = simulate(under(quirky("reads_the_tsc"), "", {.duration_s = 5}));
  EXPECT_FALSE(run.passed());
  EXPECT_THAT(summarize(run), HasSubstr("given up as diverged"));
  EXPECT_THAT(run.report.stopped_turbines, ElementsAre(0));
}

TEST_F(Libraries, AreReplayedFromTheRunsFolderAlone) {
  ScenarioLaw library = quirky("none");
  fs::copy_file(library.library, folder.path / "copy.so");
  library.library = folder.path / "copy.so";
  simulate_into(out, under(library_named("example"), "", {.duration_s = 1}));  // to be replaced
  const sim::Run run = simulate_into(out, under(library, "", {.duration_s = 6}));
  fs::remove(library.library);
  fs::remove(library.input);

  const RunReport later = check_out();
  EXPECT_TRUE(later.passed()) << summarize(later);
  EXPECT_EQ(later.library_commands, run.report.figures.turbine_cycles);

  fs::remove_all(out / "laws");
  EXPECT_THAT([&] { (void)check_out(); }, ThrowsMessage<InputError>(HasSubstr("laws lacks")));
}

struct TheReplayOfALibrary : Libraries {
  RunReport verdict() { return check(info, run.evidence, os::installed_laws(), libraries); }

  sim::Run run = simulate_into(out, under(quirky("none"), "", {.duration_s = 12}));
  RunInfo info = run.report.run;
  std::vector<RunLibrary> libraries = open_libraries(out, info, {.programs = law::programs});
};

TEST_F(TheReplayOfALibrary, FindsOneCommandThatIsOffByOneNewtonMetre) {
  ASSERT_TRUE(verdict().passed());
  auto& commands = run.evidence.units.at(0).commands;
  const auto wrong = std::find_if(commands.end() - 100, commands.end(), is_accepted_control);
  ++wrong->actuation.torque_nm;
  const RunReport report = verdict();
  EXPECT_EQ(report.tally(PromiseId::p1).broken, 1U);
  EXPECT_EQ(report.violations.at(0).cycle, wrong->cycle);
  EXPECT_EQ(report.library_commands, run.report.library_commands - 1);
}

// As if all three replicas had agreed on the results of some other library.
TEST_F(TheReplayOfALibrary, FindsCommandsThatTheLibraryWouldNotHaveGiven) {
  libraries.at(0).files = law::gather_files(
      law::quirky_library, folder.with_quirk("wants_everything"), law::host_options);
  EXPECT_THAT(summarize(verdict()), AllOf(HasSubstr("P1 BROKEN"), HasSubstr("the replay gives")));
}

TEST_F(Libraries, AreFoundFromTheScenariosFolderOrRefusedBeforeAnyRun) {
  const auto run_with = [&](const std::string& keys) {
    return [&, keys] {
      Scenario scenario = load_scenario(folder.write(
          "in/it.toml", "duration_s = 1\narray = { turbines = 1, hosts = 3 }\n[law]\n" + keys));
      scenario.law.value().programs = law::programs;
      simulate_into(out, scenario);
    };
  };
  const auto refusal = [](const std::string& text) {
    return ThrowsMessage<InputError>(AllOf(HasSubstr("it.toml:3: "), HasSubstr(text)));
  };
  fs::copy_file(quirky("none").library, folder.path / "it.so");
  EXPECT_THAT(run_with("library = '../it.so'"), refusal("`law.input` is missing"));
  EXPECT_THAT(run_with("library = 'it.so'\ninput = '../settings.txt'"),
              refusal("in/it.so: No such file"));
  EXPECT_THAT(run_with("library = '../it.so'\ninput = '..'"), refusal("`input` leads to"));
  EXPECT_THAT(run_with("library = 'it.toml'\ninput = 'it.toml'"), refusal("cannot run"));
  EXPECT_FALSE(fs::exists(out));
  EXPECT_NO_THROW(run_with("library = '../it.so'\ninput = '../settings.txt'")());
}

TEST(ASwitchToALibrary, NeedsALawTable) {
  EXPECT_THAT(
      [] { scenario_with(R"({ at_s = 1, do = "set_law", law = "library", target = "unit:0" })"); },
      ThrowsMessage<InputError>(HasSubstr("add a [law] table")));
}

}  // namespace
}  // namespace tidal::lab::sim
