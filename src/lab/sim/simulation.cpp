#include "lab/sim/simulation.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "core/base/errors.hpp"
#include "core/schedule/plan.hpp"
#include "lab/check/check.hpp"
#include "lab/scenario/library.hpp"
#include "lab/scenario/runner.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/simulated_array.hpp"
#include "record/first_service.hpp"
#include "record/record_writer.hpp"
#include "record/run_info.hpp"

namespace tidal::lab::sim {
namespace {

constexpr std::int64_t longest_start_cycles = 2000;
constexpr std::int64_t trailing_cycles = 5;  // for the records of the last judged cycles

// Each step touches another process's memory, so with small pages nearly every step misses the TLB.
// This grows the heap by a little more than the array needs, asks for huge pages there, and has
// malloc keep that memory. Without huge pages the run is only slower.
void prepare_huge_pages(std::size_t turbines) {
  constexpr std::size_t fewest_turbines = 32;
  constexpr std::size_t page_bytes = 4096;
  if (turbines < fewest_turbines) return;
  const std::size_t bytes = turbines * 5 * sizeof(Replica) / page_bytes * page_bytes;
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  const std::unique_ptr<void, void (*)(void*)> block{std::aligned_alloc(page_bytes, bytes),
                                                     std::free};
  if (block) ::madvise(block.get(), bytes, MADV_HUGEPAGE);
}

// The record checker takes cycles to be unique, and every order to be on a client's record. Neither
// holds once old disks are put back, and an engineer's confirmation retakes what they lost.
bool destroys_a_units_disk(const Evidence& evidence) {
  return std::ranges::any_of(evidence.units.front().faults,
                             [](const Recorded<Fault>& fault) { return destroys(fault.disk); });
}

std::vector<RunLibrary> libraries_of(const Scenario& scenario) {
  std::vector<RunLibrary> libraries;
  if (auto files = gather_library(scenario)) {
    libraries.push_back({std::move(*files), host_options_of(scenario)});
  }
  return libraries;
}

std::optional<Tracer> tracer_for(const Scenario& scenario, const Trace& trace) {
  if (trace.out == nullptr) return std::nullopt;
  return Tracer{trace, plan(last_config(scenario)).units[trace.unit].group};
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, RunLibraries libraries, const Trace& trace,
             const Recorder& observer, const Overload& overload = {})
      : observer_(observer),
        libraries_(libraries),
        schedule_(plan(array_config(scenario))),
        env_{scenario,
             schedule_,
             [this](const Entry& entry) { record(entry); },
             tracer_for(scenario, trace),
             Random{scenario.seed}.stream(0x51),
             overload},
        array_(env_) {
    for (const RunLibrary& library : libraries) {
      env_.library = library.fingerprint;
      for (auto& host : env_.library_hosts) {
        host = std::make_unique<law::HostedLibrary>(library.files, library.host);
      }
    }
  }

  Run run() && {
    RunInfo info = describe_run(env_.scenario.name, RunKind::simulation, schedule_,
                                array_.stages().plans().back());
    info.seed = env_.scenario.seed;
    info.law = first_law(env_.scenario);
    info.sync_off = env_.scenario.clocks.sync == Sync::off;
    record_overload();
    try {
      start_up();
      info.judged_from = env_.now();
      const Duration core_time = array_.core_time();
      play();
      info.judged_until = env_.now();
      run_.busy_cores = in_s(array_.core_time() - core_time) / in_s(env_.now() - *info.judged_from);
      if (!array_.stages().is_finished()) run_.failures.emplace_back("a stage was not finished");
      env_.queue.run_until(env_.now() + trailing_cycles * cycle());
    } catch (const BusyLoopError& error) {
      run_.failures.emplace_back(error.what());
    }
    if (runner_) runner_->finish();
    array_.finish();
    info.retired_turbines = array_.stages().retired();
    info.export_periods = array_.export_periods();
    run_.branches = env_.branches;
    run_.simulated = env_.now().time_since_epoch();
    judge(info);
    return std::move(run_);
  }

 private:
  void judge(const RunInfo& info) {
    const Oracle* oracle = array_.oracle();
    const bool is_beyond_records = oracle != nullptr && destroys_a_units_disk(run_.evidence);
    run_.report = is_beyond_records ? oracle->history.report_alone(info)
                                    : check(info, run_.evidence, os::installed_laws(), libraries_);
    if (oracle == nullptr) return;
    oracle->history.add_findings_to(run_.report);
    run_.oracle_counts = oracle->history.counts();
  }

  // Overload is recorded as a permanent CPU hog, so the checker demands safety but not service.
  void record_overload() {
    for (TurbineId unit = 0; unit < array_.stages().plans().back().config.turbines; ++unit) {
      for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
        const NodeId node{unit, index};
        if (env_.overload.affects(node)) {
          record({TrueTime{}, node, Fault{.kind = FaultKind::cpu_hog}});
        }
      }
    }
  }

  // Runs until every turbine is commanded, and on to the start of the last one's next cycle. A
  // scenario's times then determine where in that turbine's cycle its events fall.
  void start_up() {
    const TrueTime limit{longest_start_cycles * cycle()};
    while (commanded_.size() < schedule_.units.size()) {
      if (env_.queue.run_next(limit)) continue;
      run_.failures.emplace_back("some turbines were never commanded after the cold start");
      return;
    }
    env_.queue.run_until(next_cycle_starts_);
  }

  void play() {
    env_.queue.run_until(env_.now() + lead_in(env_.scenario));
    ScenarioRunner& runner = runner_.emplace(env_.scenario, schedule_, array_);
    while (env_.now() < runner.end()) {
      while (env_.queue.run_next(runner.next_due())) {
      }
      runner.run_due();
    }
  }

  void record(const Entry& entry) {
    run_.evidence.add(entry);
    if (env_.tracer) env_.tracer->record(env_.now(), entry);
    if (observer_) observer_(entry);
    if (Oracle* oracle = array_.oracle()) oracle->observe(entry);

    if (runner_) {
      const auto* request = std::get_if<Requested>(&entry.record);
      const bool saved = request != nullptr && request->outcome == RequestOutcome::saved;
      if (saved) runner_->acknowledged(entry.node.unit);
      return;
    }
    if (first_service_.observe(entry) == FirstService::FirstFate::served)
      commanded_.insert(entry.node.unit);
    if (const auto* sampled = std::get_if<SampleRecord>(&entry.record)) {
      next_cycle_starts_ = entry.at - sampled->late + cycle();
    }
  }

  [[nodiscard]] Duration cycle() const { return env_.scenario.timing.cycle; }

  const Recorder& observer_;
  RunLibraries libraries_;
  Schedule schedule_;
  Environment env_;
  SimulatedArray array_;
  std::optional<ScenarioRunner> runner_;
  FirstService first_service_;
  std::set<TurbineId> commanded_;
  TrueTime next_cycle_starts_;
  Run run_;
};

void require_traced_unit(const Scenario& scenario, const Trace& trace) {
  const TurbineId turbines = full_size(scenario).turbines;
  if (trace.unit < turbines) return;
  throw InputError{fmt::format("--trace: there is no turbine {}; the last of this run is {}",
                               trace.unit, turbines - 1)};
}

}  // namespace

Run simulate(const Scenario& scenario, const Trace& trace, const Recorder& observer) {
  require_traced_unit(scenario, trace);
  return Simulation{scenario, libraries_of(scenario), trace, observer}.run();
}

Run simulate_overloaded(const Scenario& scenario, const Overload& overload) {
  return Simulation{scenario, libraries_of(scenario), {}, {}, overload}.run();
}

Run simulate_into(const std::filesystem::path& folder, const Scenario& scenario, const Trace& trace,
                  const Progress& progress) {
  // Bad input is refused before an earlier run's records are removed.
  require_traced_unit(scenario, trace);
  require_known_figures(scenario, report_json(RunReport{}));
  const std::vector<RunLibrary> libraries = libraries_of(scenario);
  claim_run_folder(folder,
                   describe_run(scenario.name, RunKind::simulation, plan(array_config(scenario))));
  for (const RunLibrary& library : libraries) keep_library(folder, library.files);
  prepare_huge_pages(full_size(scenario).turbines);
  RecordWriter writer{folder, "sim"};
  const Recorder keep = [&](const Entry& entry) {
    writer.append(entry);
    if (std::holds_alternative<SampleRecord>(entry.record)) {
      progress(in_s(entry.at.time_since_epoch()), in_s(scenario.duration));
    }
  };
  Run run = Simulation{scenario, libraries, trace, keep}.run();
  write_run_info(folder, run.report.run);
  write_report(folder, run.report);
  const auto report = nlohmann::json::parse(std::ifstream{folder / "report.json"});
  for (const std::string& miss : missed_expectations(scenario, report)) {
    run.failures.push_back(miss);
  }
  return run;
}

std::string summarize(const Run& run) {
  std::string text = lab::summarize(run.report);
  for (const std::string& failure : run.failures) text += fmt::format("FAILED: {}\n", failure);
  return text;
}

}  // namespace tidal::lab::sim
