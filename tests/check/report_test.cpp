// The figures, what is said about missing evidence, and the files that others read.
#include <fstream>
#include <nlohmann/json.hpp>

#include "check/scripted_unit.hpp"
#include "lab/check/report.hpp"
#include "lab/report/report_files.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/simulation.hpp"
#include "os/scratch_folder.hpp"
#include "record/record_writer.hpp"

namespace tidal::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

using Measuring = ScriptedUnit;
using MissingEvidence = ScriptedUnit;
using Summary = ScriptedUnit;

TEST_F(Measuring, AFaultlessRunChecksEveryPromiseAndMissesNothing) {
  request({});
  serve(10);
  const RunReport verdict = report();
  EXPECT_TRUE(verdict.passed());
  EXPECT_TRUE(verdict.recovered());
  for (const CheckCount& tally : verdict.promises) EXPECT_GT(tally.checked, 0);
  EXPECT_EQ(verdict.figures.first_cycle.value, 101);
  EXPECT_EQ(verdict.figures.last_cycle.value, 119);
  EXPECT_EQ(verdict.figures.missed, 0);
}

TEST(Findings, KeepTheEarliestViolationsOfEachPromiseInWhateverOrderTheyAreFound) {
  Findings findings{0};
  for (const std::uint64_t cycle : {9, 8, 7, 6, 5, 4, 10, 3}) {
    findings.expect(false, PromiseId::p1, Cycle{cycle}, "");
  }
  findings.expect(false, PromiseId::p2, Cycle{11}, "");
  RunReport report;
  findings.add_to(report);
  std::vector<std::uint64_t> cycles;
  for (const Violation& violation : report.violations) cycles.push_back(violation.cycle.value);
  EXPECT_THAT(cycles, ElementsAre(3, 4, 5, 6, 7, 11));
  EXPECT_EQ(report.tally(PromiseId::p1).broken, 8);
}

TEST_F(Measuring, ChargesALeaderFaultWithTheMissesOfTenCycles) {
  fault(0, FaultKind::degrade, 1ms).was_leader = true;
  serve(9);
  idle(2);
  serve(10);
  fault(0, FaultKind::degrade, 1ms).was_leader = true;
  fault(0, FaultKind::machine_stall, 1ms).was_leader = true;
  serve(10);
  const RunFigures figures = report().figures;
  EXPECT_EQ(figures.leader_faults, 2);
  EXPECT_EQ(figures.missed_per_leader_fault, 0.5);
  EXPECT_DOUBLE_EQ(figures.missed_per_million, 2e6 / 40);
}

TEST_F(Measuring, CountsTheCyclesOfARightfulStopAsUnservedThoughNotAsMissed) {
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) fault(index, FaultKind::kill);
  idle(2);
  stop(CommandKind::safe_stop);
  idle(28);
  const RunFigures figures = report().figures;
  EXPECT_DOUBLE_EQ(figures.missed_per_million, 2e6 / 40);
  EXPECT_DOUBLE_EQ(figures.unserved_per_million, 31e6 / 40);
  EXPECT_EQ(figures.latched_stops, 1);
}

TEST_F(Measuring, CountsAStopThatWasLatchedBeforeTheWindowOpened) {
  flow_mm_s = -1;
  serve(5);
  info.judged_from = now();
  serve(10);
  EXPECT_EQ(report().figures.unserved_per_million, 1e6);
  EXPECT_EQ(report().figures.latched_stops, 1);
}

TEST_F(Measuring, TimesARequestFromWhenItWasDueUntilItsCommandArrived) {
  request({});
  serve(5);
  Requested& curtailment = request({});
  curtailment.curtailment = true;
  curtailment.due -= 100ms;
  serve(5);
  const RunFigures figures = report().figures;
  EXPECT_EQ(figures.setpoint_ack_ms_p99, 15);
  EXPECT_EQ(figures.setpoint_effect_ms_p99, 3);
  EXPECT_EQ(figures.curtail_effect_ms_max, 103);
}

TEST_F(Measuring, TakesSkewAmongSynchronizedClocksOnly) {
  clock_errors = {-30us, 0us, 0us, 40us};
  serve(5);
  add(1, 0ms, ClockProbe{ArrayTime{}, ClockState::synchronized});
  add(2, 0ms, ClockProbe{ArrayTime{1s}, ClockState::unsynchronized});
  EXPECT_EQ(report().figures.skew_unit_us_p999, 70);
}

TEST_F(Measuring, CountsOnlyTheDatagramsOfTheWindow) {
  const auto totals = [&](Duration after, std::uint64_t process, std::uint64_t sent) {
    add(1, after,
        TrafficTotals{Incarnation{process},
                      {.sent = sent, .sent_for_time = sent / 2},
                      {.wakes = sent / 4, .bytes_sent = sent * 100}});
  };
  totals(-1s, 1, 5000);
  totals(0s, 1, 5800);
  totals(1s, 2, 800);
  serve(100);
  EXPECT_NEAR(report().figures.datagrams_per_turbine_cycle, 8, 0.1);
  EXPECT_NEAR(report().figures.wakes_per_turbine_cycle, 2, 0.03);
  EXPECT_NEAR(report().figures.bytes_per_turbine_cycle, 800, 10);
  EXPECT_NEAR(report().figures.sync_datagrams_per_node_s, 100, 1);
}

TEST_F(Measuring, FindsTheBusiestTenthOfASecondOfAllNodesTogetherEvenBeforeTheWindow) {
  const auto totals = [&](ReplicaIndex node, Duration after, std::uint64_t sent) {
    add(node, after, TrafficTotals{Incarnation{1}, {.sent = sent}, {.bytes_sent = sent * 100}});
  };
  for (std::uint64_t step = 0; step < 40; ++step) {
    const Duration after = static_cast<std::int64_t>(step) * clock_probe_period - 1s;
    totals(0, after, 5 * step + (step >= 3 ? 200 : 0) + (step >= 30 ? 250 : 0));
    totals(1, after, 5 * step + (step >= 4 ? 100 : 0));
  }
  serve(100);
  EXPECT_EQ(report().figures.peak_datagrams_per_turbine_cycle, 32);
  EXPECT_EQ(report().figures.peak_bytes_per_turbine_cycle, 3200);
}

TEST_F(Measuring, OwesNothingForTheNumbersThatABlackStartLeapsOver) {
  fault(turbine_node_index, FaultKind::kill, 50ms);
  sleep(5);
  const std::size_t before = entries.size();
  sleep(360'000);
  serve(10);
  for (std::size_t index = before; index < entries.size(); ++index) entries[index].at -= 1h;
  sleep(-360'000);
  EXPECT_EQ(broken(), "");
  EXPECT_NEAR(static_cast<double>(report().figures.missed), 5, 1);
}

TEST_F(Summary, SaysBothWhetherThePromisesHeldAndWhetherTheFarmKeptRunning) {
  EXPECT_THAT(summarize(report()), HasSubstr(": 0.0 unserved per million, 0 latched stops: every "
                                             "promise held; the farm kept running\n"));
  for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) fault(index, FaultKind::kill);
  idle(2);
  stop(CommandKind::safe_stop);
  idle(28);
  EXPECT_THAT(summarize(report()),
              HasSubstr(": 775000.0 unserved per million, 1 latched stop: every promise held; the "
                        "farm did NOT keep running (1 of 1 "));
}

TEST_F(Summary, TakesALongGapWithoutAStopForAFarmThatDidNotKeepRunning) {
  for (const int cycles : {50, 51}) {
    fault(turbine_node_index, FaultKind::pause, 10ms * cycles);
    sleep(cycles);
    serve(10);
    EXPECT_EQ(report().kept_running(), cycles == 50);
  }
}

TEST_F(Summary, CallsNoPromiseHeldThatWasNotJudgedInFull) {
  info.kind = RunKind::service;
  EXPECT_THAT(summarize(report()), HasSubstr("no promise broke, but 5 not judged in full"));
  EXPECT_THAT(summarize(report()), HasSubstr("P2 held, P3 partly judged, P4 not judged, P5 held"));
  EXPECT_EQ(report_json(report())["promises"]["P4"]["verdict"], "not judged");
  info.records_dropped = 1;
  EXPECT_THAT(summarize(report()), testing::Not(HasSubstr("held")));
}

TEST_F(MissingEvidence, FailsARunWithNoRecords) {
  entries.clear();
  EXPECT_FALSE(report().passed());
}

TEST_F(MissingEvidence, FailsARunThatLacksAnyNodesRecords) {
  const std::deque<Entry> all = entries;
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
    entries = all;
    std::erase_if(entries, [&](const Entry& entry) { return entry.node.index == index; });
    EXPECT_FALSE(report().passed()) << int{index};
  }
}

TEST_F(MissingEvidence, FailsARunThatLacksATurbine) {
  info.phases.push_back(1ms);
  EXPECT_FALSE(report().passed());
}

TEST_F(MissingEvidence, FailsARunThatDroppedRecords) {
  info.records_dropped = 1;
  EXPECT_THAT(summarize(report()), HasSubstr("FAILED"));
}

TEST_F(MissingEvidence, LeavesUnjudgedWhatALostRecordMayExplain) {
  serve(100);
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.node.is_replica() && entry.at > now() - 700ms && entry.at < now() - 300ms;
  });
  EXPECT_THAT(broken(), HasSubstr("P1 P2"));
  info.records_dropped = 1;
  EXPECT_EQ(broken(), "");
  EXPECT_FALSE(report().passed());
  EXPECT_EQ(report().figures.unserved, 0);
  EXPECT_THAT(summarize(report()), HasSubstr("P1 not judged, P2 not judged"));
  EXPECT_THAT(summarize(report()), testing::Not(HasSubstr("BROKEN")));
}

TEST_F(MissingEvidence, DoesNotExcuseWhatTheRemainingRecordsProve) {
  serve(100);
  info.records_dropped = 1;
  record<Decided>(150, 1).hash = Hash{1};
  EXPECT_EQ(broken(), "P2");
  const CommandRecord again = record<CommandRecord>((cycle - 1).value, turbine_node_index);
  add(turbine_node_index, 0ms, again);
  EXPECT_EQ(broken(), "P1 P2");
}

TEST_F(MissingEvidence, FailsADrillWhoseClientsLeftNoRecordsButNotAService) {
  request({.power_limit_w = 1000});
  entries.pop_back();
  serve(250);
  EXPECT_THAT(report().missing_evidence, ElementsAre(HasSubstr("no client")));
  info.kind = RunKind::service;
  EXPECT_TRUE(report().passed());
  EXPECT_THAT(summarize(report()), HasSubstr("Not judged: P3"));
}

TEST_F(MissingEvidence, IsExpectedOnlyAtTheVeryEndOfAKilledService) {
  serve(100);
  const auto passes_without_step = [&](std::int64_t from_the_end) {
    Evidence evidence;
    for (const Entry& entry : entries) {
      const auto* step = std::get_if<Stepped>(&entry.record);
      if (step == nullptr || cycle - step->cycle > from_the_end) evidence.add(entry);
    }
    RunInfo killed = info;
    killed.kind = RunKind::service;
    killed.judged_until.reset();
    return check(killed, evidence, summing).passed();
  };
  EXPECT_TRUE(passes_without_step(10));
  EXPECT_FALSE(passes_without_step(30));
}

TEST_F(MissingEvidence, DoesNotExcuseReplicasThatDisagreeAtTheVeryEnd) {
  serve(100);
  record<Decided>((cycle - 2).value, 1).hash = Hash{1};
  info.kind = RunKind::service;
  info.judged_until.reset();
  Evidence evidence;
  for (const Entry& entry : entries) evidence.add(entry);
  EXPECT_GT(check(info, evidence, summing).tally(PromiseId::p2).broken, 0);
}

TEST_F(MissingEvidence, LeavesWhatACapKeptToBeJudged) {
  serve(200);
  Evidence evidence{.losses = {.complete_from = TrueTime{1500ms}}};
  record<Decided>(300, 1).hash = Hash{1};
  for (const Entry& entry : entries) {
    if (entry.at > TrueTime{1400ms} + 20ms * entry.node.index) evidence.add(entry);
  }
  const RunReport verdict = check(info, evidence, summing);
  ASSERT_EQ(verdict.violations.size(), 1);
  EXPECT_EQ(verdict.violations[0].cycle.value, 300);
  EXPECT_THAT(verdict.not_judged, Contains(testing::Field(&NotJudged::what, HasSubstr("cap"))));
}

class RunFolder : public ScriptedUnit {
 protected:
  void SetUp() override {
    fault(2, FaultKind::kill, 25ms).was_leader = true;
    fault(turbine_node_index, FaultKind::sensor).event = 1;
    request({.power_limit_w = 1000});
    serve(3);
    start(2);
    serve(2);
    write_run_info(folder.path(), info);
    RecordWriter writer{folder.path(), "script"};
    for (const Entry& entry : entries) writer.append(entry);
  }

  [[nodiscard]] std::vector<std::string> lines(const char* name) const {
    std::vector<std::string> found;
    std::ifstream file{folder.path() / name};
    for (std::string line; std::getline(file, line);) found.push_back(line);
    return found;
  }

  ScratchFolder folder;
};

TEST_F(RunFolder, IsExportedWithThePublishedColumns) {
  export_csv(folder.path());
  EXPECT_EQ(
      lines("commands.csv").at(0),
      "turbine,cycle,arrival_cycle,epoch,replica,kind,accepted,reason,pitch_deg,brake,revision");
  EXPECT_EQ(lines("commands.csv").at(2), "0,101,101,900,0,control,1,accepted,4.01,0,0");
  EXPECT_EQ(lines("hashes.csv").at(0), "turbine,cycle,replica,hash,revision");
  EXPECT_THAT(lines("hashes.csv").back(), testing::MatchesRegex("0,114,1,[0-9a-f]{16},1"));
  EXPECT_THAT(lines("setpoints.csv"),
              ElementsAre("request,turbine,outcome,revision,start_cycle,sent_us,answered_us",
                          "1,0,saved,1,110,1100000,1115000"));
  EXPECT_EQ(lines("events.csv").at(0), "turbine,cycle,replica,event");
  EXPECT_THAT(lines("events.csv"), Contains("0,113,2,started"));
  EXPECT_THAT(lines("faults.csv"),
              ElementsAre("event,do,turbine,replica,was_leader,from_cycle,to_cycle",
                          "0,kill,0,2,1,110,112"));
  EXPECT_THAT(lines("plant_faults.csv"), Contains("1,sensor,0,110,114"));
  EXPECT_EQ(lines("clocks.csv").at(0), "turbine,replica,machine_us,array_us");
  EXPECT_THAT(lines("clocks.csv"), Contains("0,3,1000000,1000000"));
}

TEST_F(RunFolder, IsExportedWithEachGapAndWhetherThePlantWasLate) {
  entries.clear();
  idle(2);
  serve();
  sleep(1);
  serve();
  idle(3);
  {
    RecordWriter writer{folder.path(), "script-sequel"};
    for (const Entry& entry : entries) writer.append(entry);
  }
  export_csv(folder.path());
  EXPECT_THAT(lines("gaps.csv"),
              ElementsAre("turbine,from_cycle,to_cycle,from_us,until_us,plant_late",
                          "0,115,116,1150000,1170000,0", "0,118,118,1180000,1190000,1",
                          "0,120,121,1200000,1220000,0"));
  EXPECT_THAT(lines("late_samples.csv"), ElementsAre("turbine,from_cycle,to_cycle", "0,118,118"));
}

TEST_F(RunFolder, IsExportedWithTheFollowerWhoseVoteMadeEachPair) {
  entries.clear();
  voting[1] = false;
  serve();
  deputise();
  {
    RecordWriter writer{folder.path(), "script-sequel"};
    for (const Entry& entry : entries) writer.append(entry);
  }
  export_csv(folder.path());
  EXPECT_THAT(lines("seconders.csv"), Contains("0,100,1"));
  EXPECT_EQ(lines("seconders.csv").back(), "0,115,2");
}

TEST_F(RunFolder, IsExportedWithTheReplicaThatAnEventIsAbout) {
  entries.clear();
  add(0, 0ms, Event{Cycle{115}, EventKind::drained, 2});
  RecordWriter{folder.path(), "script-sequel"}.append(entries.at(0));
  export_csv(folder.path());
  EXPECT_THAT(lines("events.csv"), Contains("0,115,2,drained"));
}

TEST_F(RunFolder, IsExportedWithEachStopThatIsNoCommand) {
  entries.clear();
  add(turbine_node_index, 0ms, LatchChanged{Cycle{115}, {Cycle{115}, StopCause::watchdog}});
  add(turbine_node_index, 0ms, LatchChanged{Cycle{116}, {Cycle{116}, StopCause::bad_sensor}});
  {
    RecordWriter writer{folder.path(), "script-sequel"};
    for (const Entry& entry : entries) writer.append(entry);
  }
  export_csv(folder.path());
  EXPECT_THAT(lines("events.csv"), Contains("0,116,3,bad_sensor"));
  EXPECT_THAT(lines("events.csv"), testing::Not(Contains("0,115,3,watchdog")));
}

TEST_F(RunFolder, GetsAReportWithThePublishedKeys) {
  check_folder(folder.path());
  const auto json = nlohmann::json::parse(std::ifstream{folder.path() / "report.json"});
  std::istringstream keys{
      "promises turbines controller_processes cycle_us first_cycle last_cycle missed_per_million "
      "worst_gap plant_late_cycles leader_faults missed_per_leader_fault safe_stops needless_stops "
      "safe_stop_cycles_max rejoin_ms_p99 skew_unit_us_p999 skew_array_us_p999 setpoint_ack_ms_p99 "
      "setpoint_effect_ms_p99 setpoints_refused curtail_effect_ms_max datagrams_per_turbine_cycle "
      "sync_datagrams_per_node_s controller_cores plant_cores gateway_cores controller_pss_kib "
      "machine_stall_gaps unserved_per_million latched_stops commit steal_s "
      "peak_bytes_per_turbine_cycle peak_datagrams_per_turbine_cycle"};
  for (std::string key; keys >> key;) EXPECT_TRUE(json.contains(key)) << key;
  // These commands are not the real law's.
  EXPECT_GT(json["promises"]["P1"]["broken"], 0);
  EXPECT_EQ(json["promises"]["P2"]["broken"], 0);
}

TEST(LongRun, GetsTheSameReportWhenItIsCheckedInBundles) {
  const ScratchFolder folder;
  const Scenario scenario = parse_scenario(R"(
    name = "two hosts lost, and back"
    duration_s = 2
    array = { turbines = 11, hosts = 4 }
    operators = { count = 2, setpoints_per_s = 50 }
    event = [{ at_s = 0.5, do = "kill", target = "hosts-of:0:2", for_ms = 300 }])",
                                           "the test");
  const RunReport in_memory = sim::simulate_into(folder.path(), scenario, {}).report;
  const auto files = [&] {
    return std::distance(std::filesystem::directory_iterator{folder.path()}, {});
  };
  const auto files_before = files();
  {
    const EvidenceReader bundles{folder.path(), in_memory.run.turbines(), 1000};
    EXPECT_THAT(bundles.outline().units, testing::Each(testing::Field(&UnitEvidence::count, 0)));
    EXPECT_EQ(report_json(check(in_memory.run, bundles)), report_json(in_memory));
  }
  EXPECT_EQ(files(), files_before);
}

}  // namespace
}  // namespace tidal::lab
