#include "lab/drill/drill.hpp"

#include <fmt/format.h>

#include "client/terminal.hpp"
#include "lab/drill/process_executor.hpp"
#include "lab/drill/resource_meter.hpp"
#include "lab/drill/stall_detector.hpp"
#include "lab/drill/threads.hpp"
#include "lab/scenario/library.hpp"
#include "lab/scenario/runner.hpp"
#include "lab/scenario/scenario.hpp"
#include "law/installed_libraries.hpp"
#include "record/run_info.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/secrets.hpp"

namespace tidal::lab {
namespace {

constexpr Duration start_timeout = 30s;
constexpr Duration start_poll_period = 2ms;
constexpr Duration housekeeping_period = 100ms;
constexpr int closing_cycles = 10;  // for the last acknowledged setpoint to reach its actuator

RunInfo claim_folder(const Scenario& scenario, std::span<const Schedule> plans,
                     const std::optional<law::LawFiles>& library,
                     const std::filesystem::path& out) {
  RunInfo info = describe_run(scenario.name, RunKind::drill, plans.front(), plans.back());
  info.seed = scenario.seed;
  info.sync_off = scenario.clocks.sync == Sync::off;
  info.law = first_law(scenario);
  claim_run_folder(out, info);
  if (library) keep_library(out, *library);
  return info;
}

// The nodes whose home is each core. Those to which controllers may roam are included even if they
// are empty.
std::map<os::Core, Instances> nodes_by_core(const Schedule& schedule,
                                            const Supervisor& supervisor) {
  const std::vector<os::Core> anywhere = os::allowed_cores();
  std::map<os::Core, Instances> present;
  for (const Instance each : all_instances(schedule)) {
    if (each.node.is_gateway() || each.node.is_monitor()) continue;
    const auto pinned = supervisor.core_of(each);
    for (const os::Core core : pinned ? std::vector{*pinned} : anywhere) {
      present[core].push_back(each);
    }
  }
  for (const os::Core core : supervisor.roaming_cores()) present.try_emplace(core);
  return present;
}

// Starts the thread that runs the scenario's events on time, and keeps the runner's schedule
// current.
std::jthread start_runner_thread(ScenarioRunner& runner, Schedule& schedule,
                                 const StageRunner& stages, AcknowledgementQueue& acknowledgements,
                                 const std::vector<os::Core>& cores) {
  return std::jthread{[&, cores](const std::stop_token& stop) {
    pin_and_prioritize(cores, runner_priority);
    for (bool over = false; !over && !stop.stop_requested();) {
      const Duration idle = runner.next_due() - os::true_now();
      for (const TurbineId turbine : acknowledgements.take(stop, idle)) {
        runner.acknowledged(turbine);
      }
      over = os::true_now() >= runner.end();
      const Schedule& in_force = stages.plan_in_force();
      if (in_force.fingerprint != schedule.fingerprint) schedule = in_force;
      runner.run_due();
    }
  }};
}

class Drill {
 public:
  Drill(const Scenario& scenario, const DrillOptions& options)
      : scenario_(scenario), options_(options) {
    if (const auto mbit_s = scenario.network.link_mbit_s) {
      link_faults_.limit_rates(*mbit_s, plans_.back());
    }
  }

  void run() {
    if (supervisor_.housekeeping_cores().empty()) {
      options_.log(
          "Without the right to real-time priority nothing is pinned: expect missed cycles. A "
          "stall of any core counts as a fault of every node, which makes P4 easier to keep.");
    }
    const bool played_out = play(await_first_commands());
    supervisor_.stop();
    const bool is_pinned = !supervisor_.housekeeping_cores().empty();
    const StallSummary stalls =
        stall_detector_.finish(records_, info_, GroupTable{plans_.back()},
                               is_pinned ? std::optional{lab_.late_visits()} : std::nullopt);
    options_.log(
        fmt::format("Meanwhile cores stalled for {} slots or more {} times, for at most {:.1f} ms.",
                    stall_slots, stalls.count, in_ms(stalls.longest)));
    info_.steal_percent = stalls.steal_percent;
    info_.records_dropped = supervisor_.records_dropped();
    write_run_info(options_.out, info_);
    if (!played_out) {
      throw std::runtime_error(
          fmt::format("the drill was cut short; `tidal check {}` judges what ran",
                      shell_word(options_.out.string())));
    }
    if (!stage_error_.empty()) {
      throw std::runtime_error("a stage was not finished: " + stage_error_);
    }
  }

 private:
  [[nodiscard]] LaunchPlan launch() const {
    return {.schedule = schedule_,
            .share = Share::entire(schedule_.config),
            .keyring = keys_.keyring_for(Share::entire(schedule_.config), schedule_),
            .token = access_.token,
            .programs = options_.programs,
            .data = options_.out / "data",
            .run = options_.out,
            .laws = options_.out / law::laws_folder_name,
            .first_law = library_ ? library_->fingerprint() : Hash{},
            .crystal_of = [this](Instance each) { return clock_error_of(scenario_, each.node); },
            .sea = sea_of(scenario_),
            .first_cycle = scenario_.array.first_cycle,
            .lab = &lab_,
            .sync = scenario_.clocks.sync};
  }

  void reload(const Schedule& next) {
    const Share share = Share::entire(next.config);
    supervisor_.reload(next, share, keys_.keyring_for(share, next));
    stall_detector_.add(nodes_by_core(next, supervisor_));
  }

  void add_stage_results(const StageRunner::StageResults& stages) {
    info_.retired_turbines = stages.retired;
    stage_error_ = stages.error;
    for (const Duration took : stages.took) {
      options_.log(fmt::format("A stage was finished in {:.1f} s.", in_s(took)));
    }
  }

  TrueTime await_first_commands() {
    const TrueTime began = os::true_now();
    for (; os::true_now() < began + start_timeout; std::this_thread::sleep_for(start_poll_period)) {
      if (!options_.keep_going(0s)) throw std::runtime_error("the drill was ended before it began");
      if (const auto commanded = supervisor_.all_commanded_at()) {
        options_.log(fmt::format("All {} turbines were commanded after {:.1f} s.",
                                 scenario_.array.turbines, in_s(*commanded - began)));
        return *commanded;
      }
    }
    throw std::runtime_error(fmt::format(
        "some turbines had no command after {} s; this machine may be too small or too busy for {} "
        "of them, so try fewer with --turbines and --hosts",
        in_s(start_timeout), scenario_.array.turbines));
  }

  // Returns whether the scenario was played to its end.
  bool play(TrueTime first_commanded) {
    os::sleep_until(first_commanded + lead_in(scenario_));
    disks_.keep_copies(supervisor_);
    AcknowledgementQueue acknowledgements;
    HttpOperators operators{scenario_, access_, records_, acknowledgements};
    StageRunner stages{plans_, access_, operators, std::bind_front(&Drill::reload, this)};
    ProcessExecutor executor{{plans_.back(), everyone_, lab_, supervisor_, link_faults_, disks_,
                              operators, stages, records_}};
    options_.on_start(access_);
    ResourceMeter meter{supervisor_};
    ScenarioRunner runner{scenario_, schedule_, executor};

    const TrueTime end = runner.end();
    std::jthread runner_thread = start_runner_thread(runner, schedule_, stages, acknowledgements,
                                                     supervisor_.housekeeping_cores());
    const bool played_out = do_housekeeping_until(end, meter);
    if (!played_out) runner_thread.request_stop();
    runner_thread.join();
    runner.finish();
    info_.judged_from = first_commanded;
    info_.judged_until = std::min(end, os::true_now());
    info_.resources = meter.read(stages.plan_in_force());
    options_.on_end();
    add_stage_results(stages.finish());

    if (const StatusPolls polls = operators.finish(); polls.asked > 0) {
      options_.log(fmt::format("Operators got {} of the {} views of the array that they asked for.",
                               polls.served, polls.asked));
    }
    info_.export_periods = operators.export_periods();
    std::this_thread::sleep_for(closing_cycles * scenario_.timing.cycle);
    return played_out;
  }

  // Everything that may block is done here, on the one thread that has no deadline.
  bool do_housekeeping_until(TrueTime end, ResourceMeter& meter) {
    for (TrueTime now = os::true_now(); now < end; now = os::true_now()) {
      if (!options_.keep_going(scenario_.duration - (end - now))) return false;
      records_.flush();
      disks_.keep_copies(supervisor_);
      os::sleep_until(std::min(end, now + housekeeping_period));
      if (library_) meter.sample_libraries();
    }
    return true;
  }

  const Scenario& scenario_;
  const DrillOptions& options_;
  LoopbackLease lease_{last_config(scenario_)};
  const std::vector<Schedule> plans_ = plans_up_to(lease_.config());
  Schedule schedule_ = plans_.front();  // belongs to the runner's thread once that starts
  const Instances everyone_ = all_instances(scenario_, schedule_);
  const SiteKeys keys_ = SiteKeys::generate();
  std::string stage_error_;
  gateway::Access access_{gateway_urls(schedule_.config), random_secret()};
  const std::optional<law::LawFiles> library_ = gather_library(scenario_);
  RunInfo info_ = claim_folder(scenario_, plans_, library_, options_.out);
  RecordBuffer records_{options_.out};
  os::LabMemory lab_{everyone_};
  DiskFaults disks_{scenario_, lab_};
  Supervisor supervisor_{launch()};  // declared after all that its processes use
  LinkFaults link_faults_{plans_, lab_, supervisor_.housekeeping_cores(), Random{scenario_.seed}};
  StallDetector stall_detector_{nodes_by_core(schedule_, supervisor_), scenario_.timing.slot};
};

}  // namespace

void run_drill(const Scenario& scenario, const DrillOptions& options) {
  if (scenario.array.whole_gateways) {
    throw InputError("whole_gateways is for the simulator: run this scenario with `tidal sim`");
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (!std::holds_alternative<verb::LoseRows>(event.verb)) continue;
    throw InputError("lose_rows is for the simulator: run this scenario with `tidal sim`");
  }
  Drill{scenario, options}.run();
}

}  // namespace tidal::lab
