#include "lab/sim/campaign.hpp"

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "lab/scenario/workload.hpp"
#include "lab/sim/drawn_scenario.hpp"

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

void demand_recovery(Run& run) {
  std::vector<std::size_t> unsaved;
  for (std::size_t turbine = 0; turbine < run.evidence.units.size(); ++turbine) {
    if (run.report.run.retired_turbines.contains(static_cast<TurbineId>(turbine))) continue;
    if (!saved_closing_setpoint(run.evidence.units[turbine])) unsaved.push_back(turbine);
  }
  const auto demand_none = [&run](const auto& turbines, std::string_view what) {
    if (turbines.empty()) return;
    run.failures.push_back(
        fmt::format("no recovery: {} at turbine {}", what, fmt::join(turbines, ", ")));
  };
  demand_none(run.report.uncommanded_turbines, "no commands");
  demand_none(run.report.unwhole_turbines, "a replica is not whole");
  demand_none(unsaved, "the closing setpoint was not saved");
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

}  // namespace

double CampaignTotals::unserved_per_million() const {
  return 1e6 * static_cast<double>(unserved) / std::max(static_cast<double>(turbine_cycles), 1.0);
}

std::vector<Run> run_seed(std::uint64_t seed, const Trace& trace) {
  replay_of_this_thread = replay_command(seed);
  std::vector<Run> runs;
  for (const Scenario& scenario : draw_scenarios(seed)) {
    demand_recovery(runs.emplace_back(simulate(scenario, trace)));
  }
  return runs;
}

CampaignTotals run_campaign(std::uint64_t first_seed, std::uint64_t count, unsigned jobs,
                            const std::function<void(const Run&)>& on_failure,
                            const Progress& progress) {
  CampaignTotals totals;
  std::mutex mutex;
  std::atomic<std::uint64_t> taken = 0;
  const auto work = [&] {
    for (std::uint64_t nth = taken++; nth < count; nth = taken++) {
      const std::vector<Run> runs = run_seed(first_seed + nth);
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

std::string first_complaint(const Run& run) {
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
    const Tally& tally = totals.promises.at(static_cast<std::size_t>(promise));
    text += fmt::format("  {:<42}{:>14}{:>10}  {}\n", name_of(promise), tally.checked, tally.broken,
                        verdict_on(tally));
  }
  return text + fmt::format(
                    "{}, under faults that are meant to stop turbines: {} seeds, {:.1f} unit-hours "
                    "of virtual time, {} failed\n",
                    describe_service(totals.unserved_per_million(), totals.latched_stops),
                    totals.seeds, in_s(totals.unit_time) / 3600, totals.failed);
}

}  // namespace tidal::lab::sim
