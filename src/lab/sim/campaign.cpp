#include "lab/sim/campaign.hpp"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "lab/check/history.hpp"
#include "lab/check/host_history.hpp"
#include "lab/scenario/workload.hpp"
#include "lab/sim/generator.hpp"
#include "lab/sim/simulation.hpp"
#include "record/names.hpp"

namespace tidal::lab::sim {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): a signal handler reads it
thread_local std::string replay_of_this_thread;

bool saved_closing_setpoint(const UnitEvidence& unit) {
  const Change closing = curtailment({}, {}, closing_percent, reference_model).change;
  return std::any_of(unit.requests.begin(), unit.requests.end(), [&](const Requested& request) {
    return request.change == closing && request.outcome == RequestOutcome::saved;
  });
}

// By the turbine's last sample.
bool is_locked_at(const UnitEvidence& unit, TrueTime time) {
  const auto next = std::ranges::upper_bound(unit.samples, time, {}, &Recorded<SampleRecord>::at);
  return next != unit.samples.begin() && std::prev(next)->locks.is_locked();
}

void demand_recovery(const Scenario& scenario, Run& run) {
  std::vector<std::size_t> unsaved;
  std::vector<std::size_t> locked;
  for (std::size_t turbine = 0; turbine < run.evidence.units.size(); ++turbine) {
    if (run.report.run.retired_turbines.contains(static_cast<TurbineId>(turbine))) continue;
    if (!saved_closing_setpoint(run.evidence.units[turbine])) unsaved.push_back(turbine);
    if (is_locked_at(run.evidence.units[turbine], TrueTime::max())) locked.push_back(turbine);
  }
  const auto demand_none = [&run](const auto& turbines, std::string_view what) {
    if (turbines.empty()) return;
    run.failures.push_back(
        fmt::format("no recovery: {} at turbine {}", what, fmt::join(turbines, ", ")));
  };
  demand_none(run.report.uncommanded_turbines, "no commands");
  if (!ends_under_a_fault(scenario)) {
    demand_none(run.report.degraded_turbines, "a replica is not reintegrated");
  }
  demand_none(unsaved, "the closing setpoint was not saved");
  demand_none(locked, "a lock was not removed");
}

void add(CampaignTotals& totals, const std::vector<Run>& runs, const Coverage& coverage) {
  ++totals.seeds;
  for (const Run& run : runs) {
    totals.unit_time += run.simulated * run.report.run.turbines();
    totals.turbine_cycles += run.report.figures.turbine_cycles;
    totals.unserved += run.report.figures.unserved;
    totals.latched_stops += run.report.figures.latched_stops;
    add_tallies(totals.promises, run.report.promises);
  }
  for (const auto& [branch, reached] : coverage) {
    totals.coverage[branch].times += reached.times;
    totals.coverage[branch].seeds += reached.seeds;
  }
}

template <typename Enum>
using Counts = std::array<std::uint64_t, static_cast<std::size_t>(Enum::last) + 1>;

void count(Coverage& coverage, std::string branch, std::uint64_t times) {
  Reached& reached = coverage[std::move(branch)];
  reached.times += times;
  reached.seeds = reached.times > 0 ? 1 : 0;
}

template <typename Enum>
void count_each(Coverage& coverage, std::string_view group, const Counts<Enum>& counts) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    count(coverage, fmt::format("{}: {}", group, name_of(static_cast<Enum>(index))),
          counts.at(index));
  }
}

// Counts one kind of record, over all units, by the enum that `kind_of` extracts from it.
template <typename T>
void count_records(Coverage& coverage, std::string_view group, const Evidence& evidence,
                   RecordList<T> UnitEvidence::*records, auto kind_of) {
  using Enum = std::remove_cvref_t<std::invoke_result_t<decltype(kind_of), const T&>>;
  Counts<Enum> counts{};
  for (const UnitEvidence& unit : evidence.units) {
    for (const T& record : unit.*records) {
      ++counts.at(static_cast<std::size_t>(std::invoke(kind_of, record)));
    }
  }
  count_each<Enum>(coverage, group, counts);
}

void count_cold_starts(Coverage& coverage, const Run& run) {
  std::uint64_t unaided = 0;
  std::uint64_t forced = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const Recorded<ColdStarted>& cold_started : unit.cold_starts) {
      if (cold_started.at > run.report.run.judged_from) ++(cold_started.forced ? forced : unaided);
    }
  }
  count(coverage, "cold start: by itself", unaided);
  count(coverage, "cold start: forced", forced);
}

void count_law_switches(Coverage& coverage, const Evidence& evidence) {
  std::uint64_t switches = 0;
  for (const UnitEvidence& unit : evidence.units) {
    for (std::size_t each = 1; each < unit.configurations.size(); ++each) {
      if (unit.configurations[each].configuration.law !=
          unit.configurations[each - 1].configuration.law)
        ++switches;
    }
  }
  count(coverage, "law: switch noted", switches);
}

void count_raises(Coverage& coverage, const Run& run) {
  std::uint64_t raises = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    const auto format_of = [](const Configured& each) { return each.configuration.format; };
    if (unit.configurations.empty()) continue;
    const auto [lowest, highest] = std::ranges::minmax(unit.configurations, {}, format_of);
    if (format_of(lowest) != format_of(highest)) ++raises;
  }
  count(coverage, "format: raised", raises);
}

void count_terms(Coverage& coverage, const Evidence& evidence) {
  const auto count_if = [&](std::string_view what, auto is_one) {
    std::uint64_t times = 0;
    for (const UnitEvidence& unit : evidence.units) {
      times += std::ranges::count_if(unit.requests, is_one);
    }
    count(coverage, fmt::format("request: {}", what), times);
  };
  count_if("conflict", [](const Requested& one) { return one.conflict; });
  count_if("parameters", [](const Requested& one) { return one.change.tuning != Tuning{}; });
  count_if("answered with the old values",
           [](const Requested& one) { return one.before.has_value(); });
  count_if("started as named", [](const Requested& one) {
    return one.named_start != Cycle{} && one.start == one.named_start;
  });
  count_if("started late", [](const Requested& one) {
    return one.named_start != Cycle{} && one.start > one.named_start;
  });
}

void count_service(Coverage& coverage, const RunFigures& figures) {
  count(coverage, "command: a deputy's obeyed", figures.deputy_commands);
  count(coverage, "ride-through: released", figures.released_stops);
  count(coverage, "automatic restart", figures.automatic_restarts);
  for (const RideThroughObstacle reason :
       {RideThroughObstacle::trip, RideThroughObstacle::new_plant,
        RideThroughObstacle::new_generation, RideThroughObstacle::budget,
        RideThroughObstacle::age}) {
    count(coverage, fmt::format("ride-through: ended by {}", name_of(reason)),
          figures.ride_throughs_ended.at(static_cast<std::size_t>(reason)));
  }
}

void count_moves(Coverage& coverage, const Run& run) {
  std::array<std::uint64_t, 3> moves{};
  auto& [to_spare, ordered, undone] = moves;
  for (const UnitEvidence& unit : run.evidence.units) {
    const HostHistory host_history{unit};
    for (const ReplicaMove& move : host_history.moves()) {
      const bool is_spare = std::ranges::count(run.report.run.spares, move.to) > 0;
      ++(move.is_by_cold_start ? undone : is_spare ? to_spare : ordered);
    }
  }
  count(coverage, "move: to a spare", to_spare);
  count(coverage, "move: ordered", ordered);
  count(coverage, "move: undone by a cold start", undone);
}

void count_locks(Coverage& coverage, const Evidence& evidence) {
  const auto while_locked = [&](std::string_view what, auto records, auto is_one) {
    std::uint64_t times = 0;
    for (const UnitEvidence& unit : evidence.units) {
      times += std::ranges::count_if(unit.*records, [&](const auto& record) {
        return std::invoke(is_one, record) && is_locked_at(unit, record.at);
      });
    }
    count(coverage, fmt::format("locked: {}", what), times);
  };
  const auto refused = [&](std::string_view what, auto is_one) {
    while_locked(what, &UnitEvidence::requests, [&](const Requested& one) {
      return one.outcome == RequestOutcome::refused && is_one(one.change);
    });
  };
  refused("start refused", [](const Change& one) { return one.run == true; });
  refused("restart refused", [](const Change& one) { return one.release_stop.has_value(); });
  refused("unlock refused", [](const Change& one) { return one.unlock.has_value(); });
  while_locked("cycles with several holders", &UnitEvidence::samples,
               [](const SampleRecord& one) { return one.locks.held.size() > 1; });
  while_locked("stop ridden through", &UnitEvidence::latches,
               [](const LatchChanged& one) { return !one.latch.is_set(); });
  while_locked("replica moved", &UnitEvidence::events,
               [](const Event& one) { return one.kind == EventKind::assigned_here; });
  while_locked("plant killed", &UnitEvidence::faults, [](const Recorded<Fault>& one) {
    return one.kind == FaultKind::kill && one.index == turbine_node_index;
  });
  while_locked("disk destroyed", &UnitEvidence::faults,
               [](const Fault& one) { return destroys(one.disk); });
  while_locked("cold start by itself", &UnitEvidence::cold_starts,
               [](const ColdStarted& one) { return !one.forced; });
  while_locked("cold start forced", &UnitEvidence::cold_starts, &ColdStarted::forced);
}

void count_relocks(Coverage& coverage, const Run& run) {
  std::uint64_t relocks = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    const auto is_locked = [&](const auto& cold_start) {
      return is_locked_at(unit, cold_start.at);
    };
    if (std::ranges::none_of(unit.cold_starts, is_locked)) continue;
    const DecisionHistory history{unit};
    const CycleTimeline timeline{unit.samples, run.report.run.timing.cycle};
    for (const GenerationLog& generation : rebuild_generations(unit, history, timeline)) {
      relocks += std::ranges::count_if(std::span{generation.changes}.subspan(generation.inherited),
                                       &AppliedChange::is_relock);
    }
  }
  count(coverage, "locked: taken back from the turbine", relocks);
}

void count_run(Coverage& coverage, const Run& run) {
  for (const auto& [what, times] : run.oracle_counts) {
    count(coverage, fmt::format("oracle: {}", what), times);
  }
  if (!run.oracle_counts.empty()) return;  // the rest reads the records by their cycles
  const Evidence& evidence = run.evidence;
  count_records(coverage, "command", evidence, &UnitEvidence::commands, &CommandRecord::verdict);
  count_records(coverage, "event", evidence, &UnitEvidence::events, &Event::kind);
  count_records(coverage, "fault", evidence, &UnitEvidence::faults, &Fault::kind);
  count_records(coverage, "request", evidence, &UnitEvidence::requests, &Requested::outcome);
  count_records(coverage, "latch", evidence, &UnitEvidence::latches,
                [](const LatchChanged& changed) { return changed.latch.cause; });
  for (std::size_t index = 0; index < branch_names.size(); ++index) {
    count(coverage, fmt::format("replica: {}", branch_names.at(index)), run.branches.at(index));
  }
  count_cold_starts(coverage, run);
  count_moves(coverage, run);
  count_raises(coverage, run);
  count_terms(coverage, evidence);
  count_locks(coverage, evidence);
  count_relocks(coverage, run);
  count_law_switches(coverage, evidence);
  count_service(coverage, run.report.figures);
  count(coverage, "checker: left a part not judged", run.report.not_judged.size());
  count(coverage, "fault: on a leader", run.report.figures.leader_faults);
}

}  // namespace

double CampaignTotals::unserved_per_million() const {
  return 1e6 * static_cast<double>(unserved) / std::max(static_cast<double>(turbine_cycles), 1.0);
}

Run run_to_recovery(const Scenario& scenario, const Trace& trace) {
  Run run = simulate(scenario, trace);
  demand_recovery(scenario, run);
  return run;
}

std::vector<Run> run_seed(std::uint64_t seed, const Trace& trace, std::string_view only) {
  replay_of_this_thread = replay_command(seed);
  std::vector<Run> runs;
  for (const Scenario& scenario : draw_scenarios(seed)) {
    if (scenario.name.find(only) == std::string::npos) continue;
    runs.push_back(run_to_recovery(scenario, trace));
  }
  return runs;
}

CampaignTotals run_campaign(std::uint64_t first_seed, std::uint64_t count, unsigned jobs,
                            const std::function<void(const Run&)>& on_failure,
                            const Progress& progress, std::string_view only) {
  CampaignTotals totals;
  std::mutex mutex;
  std::atomic<std::uint64_t> taken = 0;
  const auto work = [&] {
    for (std::uint64_t nth = taken++; nth < count; nth = taken++) {
      const std::vector<Run> runs = run_seed(first_seed + nth, {}, only);
      const Coverage coverage = coverage_of(runs);
      const auto failed = std::ranges::find_if_not(runs, &Run::passed);
      const std::lock_guard lock{mutex};
      add(totals, runs, coverage);
      if (failed != runs.end()) {
        ++totals.failed;
        on_failure(*failed);
      }
      progress(totals.seeds, count);
    }
  };
  std::vector<std::jthread> workers(jobs);
  for (std::jthread& worker : workers) worker = std::jthread{work};
  workers.clear();
  return totals;
}

std::string_view current_replay_command() { return replay_of_this_thread; }

std::string replay_command(std::uint64_t seed) {
  return fmt::format("tidal campaign --seeds {}", seed);
}

std::string first_failure(const Run& run) {
  if (!run.report.violations.empty()) {
    const Violation& first = run.report.violations.front();
    return fmt::format("{} at turbine {}, cycle {}: {}", name_of(first.promise), first.turbine,
                       first.cycle.value, first.what);
  }
  return run.failures.empty() ? run.report.missing_evidence.at(0) : run.failures.front();
}

std::string summarize(const CampaignTotals& totals) {
  std::string text = fmt::format("{:<44}{:>14}{:>10}\n", "Reached", "times", "seeds");
  for (const auto& [branch, reached] : totals.coverage) {
    text += fmt::format("  {:<42}{:>14}{:>10}\n", branch, reached.times, reached.seeds);
  }
  text += fmt::format("{:<44}{:>14}{:>10}\n", "Promises", "checked", "broken");
  for (const PromiseId promise : all_promises) {
    const CheckCount& tally = totals.promises.at(static_cast<std::size_t>(promise));
    text += fmt::format("  {:<42}{:>14}{:>10}  {}\n", name_of(promise), tally.checked, tally.broken,
                        verdict_on(tally));
  }
  return text + fmt::format(
                    "{}, under faults that are meant to stop turbines: {} seeds, {:.1f} unit-hours "
                    "of virtual time, {} failed\n",
                    describe_service(totals.unserved_per_million(), totals.latched_stops),
                    totals.seeds, in_s(totals.unit_time) / 3600, totals.failed);
}

Coverage coverage_of(const std::vector<Run>& runs) {
  Coverage coverage;
  for (const Run& run : runs) count_run(coverage, run);
  return coverage;
}

std::vector<SweepPoint> sweep_leader_fault(const Verb& fault, std::uint64_t seed,
                                           int horizon_cycles) {
  constexpr Duration step = 50us;
  constexpr Duration settled = 200ms;
  Scenario scenario{.name = "leader fault", .seed = seed, .duration = 2 * settled};
  scenario.timing.horizon_cycles = horizon_cycles;
  scenario.array.turbines = 1;
  scenario.array.hosts = replicas_per_unit;
  scenario.events = {
      {.verb = fault, .target = {parse_selector("leader:0", scenario.array)}, .lasts = 50ms}};

  std::vector<SweepPoint> points;
  for (Duration phase{}; phase < scenario.timing.cycle; phase += step) {
    scenario.events.front().at = settled + phase;
    const Run run = simulate(scenario);
    const RunFigures& figures = run.report.figures;
    ensure(figures.leader_faults == 1 || !run.passed(), "the sweep missed the leader");
    points.push_back({phase, figures.missed, run.passed() && figures.safe_stops == 0});
  }
  return points;
}

std::string summarize(const std::vector<SweepPoint>& points) {
  std::string stretches;
  std::uint64_t missed = 0;
  for (auto first = points.begin(); first != points.end();) {
    const auto end = std::find_if(first, points.end(), [&](const SweepPoint& point) {
      return point.missed != first->missed || point.kept_promises != first->kept_promises;
    });
    stretches += fmt::format("  {:.2f} to {:.2f} ms into the cycle: {} missed{}\n",
                             in_ms(first->phase), in_ms(std::prev(end)->phase), first->missed,
                             first->kept_promises ? "" : ", and FAILED");
    missed += first->missed * (end - first);
    first = end;
  }
  return fmt::format("{:.3f} cycles missed per leader fault, over {} faults in virtual time\n{}",
                     static_cast<double>(missed) / static_cast<double>(points.size()),
                     points.size(), stretches);
}

}  // namespace tidal::lab::sim
