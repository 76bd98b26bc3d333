#include "lab/check/check.hpp"

#include <algorithm>

#include "lab/check/measures.hpp"
#include "lab/check/promises.hpp"
#include "lab/check/replay.hpp"
#include "lab/check/service.hpp"
#include "lab/check/window.hpp"
#include "migration/records.hpp"

namespace tidal::lab {
namespace {

struct UnitVerdict {
  Findings findings;
  Measures measures;
  FinalState final_state;
  std::uint64_t unreplayed = 0;
  std::uint64_t library_commands = 0;
  std::map<Cycle, std::string> library_faults;
  bool is_wholly_excused = false;  // from P4
};

// A plant that runs records its clock, even in cycles that it does not open.
void look_for_early_end(const UnitRun& run, Findings& findings) {
  constexpr Duration longest_silence = 500ms;
  TrueTime last = *run.info.judged_from;
  for (const auto& probe : run.evidence.probes) {
    if (probe.index == turbine_node_index) last = std::max(last, probe.at);
  }
  if (!run.evidence.samples.empty()) last = std::max(last, run.evidence.samples.back().at);
  // A fault explains only the silence in its own time.
  const auto ns_of = [](TrueTime time) { return time.time_since_epoch().count(); };
  using Span = boost::icl::right_open_interval<std::int64_t>;
  const TrueTime end = *run.info.judged_until;
  boost::icl::interval_set<std::int64_t, std::less, Span> silent{Span{ns_of(last), ns_of(end)}};
  for (const auto& fault : run.faults) {
    const bool halts = fault.kind == FaultKind::kill || fault.kind == FaultKind::pause ||
                       fault.kind == FaultKind::machine_stall;
    if (fault.index != turbine_node_index || !halts) continue;
    const Duration to_start = fault.kind == FaultKind::kill ? recovery_allowance : 0s;
    silent -= Span{ns_of(fault.at), ns_of(fault.until.value_or(end) + to_start)};
  }
  if (const Duration silence{boost::icl::length(silent)}; silence > longest_silence) {
    findings.note_lost_records();
    findings.add_missing_evidence(
        fmt::format("its records end {:.1f} s before the run does", in_s(silence)));
  }
}

// No earlier run has left a stop to an experiment, so there only a lock excuses obeying nothing.
bool was_commanded(const UnitRun& run) {
  const UnitEvidence& evidence = run.evidence;
  const bool starts_locked =
      !evidence.samples.empty() && evidence.samples.front().locks.is_locked();
  if (starts_locked || !run.info.is_experiment()) return first_command(evidence) != nullptr;
  return std::ranges::any_of(evidence.commands, is_accepted_control);
}

void look_for_missing_evidence(const UnitRun& run, Findings& findings) {
  const UnitEvidence& evidence = run.evidence;
  if (run.info.is_experiment()) look_for_early_end(run, findings);
  if (boost::icl::is_empty(run.window))
    findings.add_missing_evidence("no complete cycle lies in the window");
  if (!run.begins_late && !was_commanded(run)) {
    findings.add_missing_evidence("it was never commanded");
  }
  if (evidence.samples.empty()) findings.add_missing_evidence("no samples");
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
    if (std::ranges::count(evidence.probes, index, &Recorded<ClockProbe>::index) == 0) {
      findings.note_lost_records();
      findings.add_missing_evidence(fmt::format("no clock probes from node {}", index));
    }
  }
  const bool was_asked = std::ranges::any_of(evidence.revisions, [&](const auto& assigned) {
    return assigned.at + recovery_allowance < run.info.judged_until;  // so its client had an answer
  });
  const bool may_be_shares = !run.info.export_periods.empty();  // which gateways ask for themselves
  if (was_asked && evidence.requests.empty() && run.info.is_experiment() && !may_be_shares) {
    findings.add_missing_evidence("its setpoints changed, but no client's record says so");
  }
}

UnitVerdict check_unit(TurbineId turbine, const UnitRun& unit, std::span<const Rejoin> rejoins,
                       LoneLaws laws, bool lacks_records) {
  Findings findings{turbine};
  if (lacks_records) findings.note_lost_records();
  const bool never_served =
      unit.info.retired_turbines.contains(turbine) && boost::icl::is_empty(unit.window);
  if (!never_served) look_for_missing_evidence(unit, findings);
  const AnalyzedRun run{unit, laws, findings};

  check_fence(run, findings);
  check_agreement(run, findings);
  check_setpoints(run, findings);
  check_effects(run, findings);
  check_silence(run, findings);
  check_safe_stops(run, findings);
  check_membership(run, findings);
  check_locks(run, findings);
  check_blades(run, findings);
  if (can_judge_gaps(run.info)) {
    check_continuity(run.service, run.lateness, findings);
    check_rejoining(run, rejoins, findings);
  }
  return {std::move(findings),
          Measures{run},
          judge_final_state(run, run.replayed.served, run.service, run.reintegration, run.lateness),
          run.replayed.unreplayed,
          run.replayed.library_commands,
          run.replayed.library_faults,
          can_judge_gaps(run.info) && !never_served && run.service.judged.empty()};
}

// All that the rules for one unit need to know of the others.
struct ArrayFacts {
  CycleWindows windows;
  std::vector<Rejoin> rejoins;
};

ArrayFacts gather_array_facts(const RunInfo& full_run, const EvidenceReader& reader,
                              TurbineId turbines) {
  std::vector<CycleRange> own_windows;
  std::vector<Rejoin> rejoins;
  const auto look = [&](TurbineId turbine, const UnitEvidence& evidence) {
    const std::optional<RunInfo> shorter = shorter_run(full_run, turbine, evidence);
    const RunInfo& info = shorter ? *shorter : full_run;
    const CycleTimeline timeline{evidence.samples, info.timing.cycle};
    const UnitRun run{
        info, evidence, timeline,
        info.has_one_clock() ? own_window(info, timeline) : site_window(evidence, info.timing)};
    return std::pair{run.window, find_rejoins(run, Reintegration{evidence})};
  };
  reader.read(turbines, look, [&](TurbineId /*turbine*/, const auto& seen) {
    own_windows.push_back(seen.first);
    std::ranges::copy(seen.second, std::back_inserter(rejoins));
  });
  return {cycle_windows(full_run, std::move(own_windows)), std::move(rejoins)};
}

void add_final_state(RunReport& report, TurbineId turbine, const FinalState& final_state) {
  if (final_state.stopped) report.stopped_turbines.push_back(turbine);
  if (final_state.held) report.held_turbines.push_back(turbine);
  if (!final_state.commanded) report.uncommanded_turbines.push_back(turbine);
  if (!final_state.fully_redundant) report.degraded_turbines.push_back(turbine);
  if (final_state.stalled) report.stalled_turbines.push_back(turbine);
  if (final_state.starved) report.starved_turbines.push_back(turbine);
}

// The limit is the whole farm's, so a breach is booked to the first turbine and the last cycle.
void check_export_limit(RunReport& report) {
  constexpr double tolerated_percent = 0.5;
  const std::optional<double> over_percent = report.figures.export_over_percent_max;
  if (!over_percent) return;
  Findings findings{0};
  findings.expect(*over_percent <= tolerated_percent, PromiseId::p3, report.figures.last_cycle,
                  "in this run the farm's 10 s mean was up to {:.2f}% over its export limit",
                  *over_percent);
  findings.add_to(report);
}

// Records do not show how many turbines there are, and a retired one leaves none in a later run.
// A site's machines do not record when it was retired.
bool has_every_turbine(const RunInfo& run, const Evidence& evidence) {
  const auto may_have_left_none = [&](std::size_t turbine) {
    const auto retired = run.retired_turbines.find(static_cast<TurbineId>(turbine));
    return !run.is_experiment() && retired != run.retired_turbines.end() &&
           (run.kind == RunKind::site || retired->second <= run.judged_from);
  };
  std::size_t counted = evidence.units.size();
  while (counted < run.turbines() && may_have_left_none(counted)) ++counted;
  return !evidence.units.empty() && counted == run.turbines();
}

RunReport open_report(const RunInfo& run, const Evidence& evidence) {
  RunReport report{.run = run, .missing_evidence = evidence.losses.damage};
  if (run.records_dropped > 0) {
    report.missing_evidence.push_back(fmt::format("{} records were dropped", run.records_dropped));
  }
  if (!has_every_turbine(run, evidence)) {
    report.missing_evidence.push_back(fmt::format("the run had {} turbines, and the records {}",
                                                  run.turbines(), evidence.units.size()));
  }
  using enum PromiseId;
  const auto skip = [&](std::vector<PromiseId> promises, std::string what) {
    report.not_judged.push_back({std::move(promises), std::move(what)});
  };
  if (!run.is_experiment()) {
    skip({p3, p8}, "P3 and P8 against what clients were told: they kept no records");
    skip({p4, p6, p7},
         "P4, needless stops, P6 against the faults, and P7's timing: no faults are on record");
  } else if (run.sync_off) {
    skip({p4, p7}, "P4, needless stops and P7's timing: clock sync was off");
  }
  if (!run.has_one_clock()) {
    skip({p5, p7},
         "skew, and the parts of P5 and P7 that compare two nodes' times: machines share no clock");
    skip({p1, p2, p6},
         "the history while a node was down, and the replay from any record that a power cut took "
         "until its unit's next cold start");
  }
  if (evidence.losses.complete_from) {
    skip({all_promises.begin(), all_promises.end()},
         fmt::format(
             "the run's start, and the replay until each unit's next cold start: a cap dropped "
             "the oldest {} files",
             evidence.losses.files_capped));
  }
  return report;
}

bool is_of_earlier_release(const Evidence& evidence) {
  return evidence.losses.oldest_format < first_marked_format;
}

// The rules for these promises follow how this release stops, locks and rejoins. They would blame
// an earlier release for doing that in its own way.
void withdraw_changed_promises(RunReport& report) {
  using enum PromiseId;
  const std::vector changed{p3, p4, p6, p7, p8};
  for (const PromiseId promise : changed)
    report.promises.at(static_cast<std::size_t>(promise)) = {};
  report.delays = {};
  std::erase_if(report.violations, [&](const Violation& violation) {
    return std::ranges::count(changed, violation.promise) > 0;
  });
  report.not_judged.push_back({changed,
                               "P3, P4 and P6 to P8: some records are an earlier release's, whose "
                               "own tidal can judge them"});
}

void add_unjudged(RunReport& report, std::uint64_t unreplayed, std::size_t excused_turbines) {
  for (const PromiseId promise : all_promises) {
    const std::uint64_t unjudged = report.tally(promise).unjudged;
    if (unjudged == 0) continue;
    report.not_judged.push_back(
        {{promise},
         fmt::format("{} checks of {}, which need records that may be among those lost", unjudged,
                     name_of(promise))});
  }
  if (unreplayed > 0) {
    report.not_judged.push_back(
        {{PromiseId::p1},
         fmt::format(
             "the replay of {} commands: the law's memory or a setpoint is not on record, "
             "an earlier release ran the law, or this build and the folder of libraries lack it",
             unreplayed)});
  }
  if (excused_turbines > 0) {
    report.not_judged.push_back(
        {{PromiseId::p4},
         fmt::format("P4 at {} of {} turbines: faults or rightful stops excuse the entire run",
                     excused_turbines, report.run.turbines())});
  }
}

}  // namespace

RunReport check(const RunInfo& run, const EvidenceReader& reader, Laws laws,
                RunLibraries libraries) {
  const Evidence& evidence = reader.outline();
  if (Timetable{run.timing}.sanitized(evidence.last_cycle) != evidence.last_cycle) {
    throw InputError(
        fmt::format("a record has the impossible cycle {}", evidence.last_cycle.value));
  }
  const auto turbines =
      static_cast<TurbineId>(std::min<std::size_t>(run.turbines(), evidence.units.size()));
  RunReport report = open_report(close_window(run, reader, turbines), evidence);
  const RunInfo& info = report.run;
  if (turbines == 0) return report;

  const ArrayFacts array = gather_array_facts(info, reader, turbines);
  const bool lacks_records = info.records_dropped > 0 || !evidence.losses.damage.empty();
  const auto judge = [&](TurbineId id, const UnitEvidence& unit) {
    const CycleTimeline timeline{unit.samples, info.timing.cycle};
    const bool begins_late = evidence.losses.complete_from.has_value();
    const std::optional<RunInfo> shorter = shorter_run(info, id, unit);
    UnitRun unit_run{shorter ? *shorter : info, unit, timeline, array.windows.by_unit[id],
                     begins_late};
    unit_run.was_added = id + info.born_stopped >= info.turbines();
    unit_run.is_of_earlier_release = is_of_earlier_release(evidence);
    unit_run.gateways = evidence.gateways;
    if (!info.has_one_clock()) unit_run.holes = find_holes(unit, info.timing, begins_late);
    return check_unit(id, unit_run, array.rejoins, {laws, libraries}, lacks_records);
  };
  Measures measures;
  std::uint64_t unreplayed = 0;
  std::size_t excused_turbines = 0;
  reader.read(turbines, judge, [&](TurbineId id, const UnitVerdict& verdict) {
    verdict.findings.add_to(report);
    measures.merge(verdict.measures);
    if (!info.retired_turbines.contains(id)) add_final_state(report, id, verdict.final_state);
    unreplayed += verdict.unreplayed;
    report.library_commands += verdict.library_commands;
    for (const auto& [cycle, cause] : verdict.library_faults) {
      report.library_faults.push_back({id, cycle, cause});
    }
    excused_turbines += verdict.is_wholly_excused ? 1 : 0;
  });
  add_unjudged(report, unreplayed, excused_turbines);
  for (const UnitEvidence& gateway : evidence.gateways) {
    if (info.has_one_clock()) measures.add_traffic(info, gateway);
  }
  if (info.kind == RunKind::service) {  // experiments time each from the end of its fault
    for (const auto& [started, reintegrated] : array.rejoins) {
      measures.add_rejoin(reintegrated.value_or(*info.judged_until) - started);
    }
  }
  report.figures = measures.figures(info);
  report.figures.first_cycle = first_of(array.windows.common);
  report.figures.last_cycle = last_of(array.windows.common);
  check_export_limit(report);
  if (is_of_earlier_release(evidence)) withdraw_changed_promises(report);
  return report;
}

RunReport check_folder(const std::filesystem::path& run, const Progress& progress,
                       const LibraryFolders& folders) {
  const RunInfo info = migration::read_any_run_info(run);
  const std::vector<RunLibrary> libraries = open_libraries(run, info, folders);
  RunReport report = check(info, EvidenceReader{run, info.turbines(), usual_bundle_bytes, progress},
                           os::installed_laws(), libraries);
  write_report(run, report);
  return report;
}

}  // namespace tidal::lab
