#include "lab/drill/drill.hpp"

#include <fmt/format.h>

#include "lab/drill/priorities.hpp"
#include "lab/drill/process_executor.hpp"
#include "lab/drill/resource_meter.hpp"
#include "lab/drill/witness.hpp"
#include "lab/scenario/crystals.hpp"
#include "lab/scenario/director.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/loopback_lease.hpp"
#include "os/supervisor/secrets.hpp"
#include "record/run_folder.hpp"

namespace tidal::lab {
namespace {

constexpr Duration start_timeout = 30s;
constexpr Duration start_poll_period = 2ms;
constexpr Duration chore_period = 100ms;
constexpr int closing_cycles = 10;  // for the last acknowledged setpoint to reach its actuator

RunInfo claim_folder(const Scenario& scenario, std::span<const Schedule> plans,
                     const std::filesystem::path& out) {
  RunInfo info = describe_run(scenario.name, RunKind::drill, plans.front(), plans.back());
  info.seed = scenario.seed;
  info.sync_off = scenario.clocks.sync == Sync::off;
  claim_run_folder(out, info);
  return info;
}

// With all its stages.
ArrayConfig last_config(const Scenario& scenario) {
  const std::vector<ArrayConfig> stages = stage_configs(scenario);
  return stages.empty() ? array_config(scenario) : stages.back();
}

// Where each replica and turbine begins. A refuge is watched too, even if it has no tenant yet.
std::map<os::Core, Instances> tenants_of_cores(const Schedule& schedule,
                                               const os::Supervisor& supervisor) {
  const std::vector<os::Core> anywhere = os::allowed_cores();
  std::map<os::Core, Instances> tenants;
  for (const Instance each : all_instances(schedule)) {
    const NodeId node = each.node;
    if (node.is_gateway() || node.is_monitor()) continue;
    const auto pinned = supervisor.core_of(node);
    for (const os::Core core : pinned ? std::vector{*pinned} : anywhere) {
      tenants[core].push_back(each);
    }
    if (const auto refuge = supervisor.refuge_of(node)) tenants.try_emplace(*refuge);
  }
  return tenants;
}

// Keeps the director's appointments until the scenario's end, and its schedule up to date.
std::jthread direct(Director& director, Schedule& schedule, const StageRunner& stages,
                    Acknowledgements& acknowledgements, const std::vector<os::Core>& cores) {
  return std::jthread{[&, cores](const std::stop_token& stop) {
    take_place(cores, director_priority);
    for (bool over = false; !over && !stop.stop_requested();) {
      const Duration idle = director.next_due() - os::true_now();
      for (const TurbineId turbine : acknowledgements.take(stop, idle)) {
        director.acknowledged(turbine);
      }
      over = os::true_now() >= director.end();
      const Schedule& in_force = stages.plan_in_force();
      if (in_force.fingerprint != schedule.fingerprint) schedule = in_force;
      director.run_due();
    }
  }};
}

class Drill {
 public:
  Drill(const Scenario& scenario, const DrillSetting& setting)
      : scenario_(scenario), setting_(setting) {}

  void run() {
    if (supervisor_.spare_cores().empty()) {
      setting_.tell(
          "Without the right to real-time priority nothing is pinned: expect missed cycles. A "
          "stall of any core counts as a fault of every node, which makes P4 easier to keep.");
    }
    const bool played_out = play(await_first_commands());
    supervisor_.stop();
    const Stalls stalls = witness_.testify(logbook_, info_, supervisor_.moves());
    setting_.tell(
        fmt::format("Meanwhile cores stalled for {} slots or more {} times, for at most {:.1f} ms. "
                    "Replicas changed cores {} times.",
                    stall_slots, stalls.count, in_ms(stalls.longest), supervisor_.moves().size()));
    info_.records_dropped = supervisor_.records_dropped();
    write_run_info(setting_.out, info_);
    if (!played_out) {
      throw std::runtime_error(fmt::format(
          "the drill was cut short; `tidal check {}` judges what ran", setting_.out.string()));
    }
    if (!stage_trouble_.empty()) {
      throw std::runtime_error("a stage was not finished: " + stage_trouble_);
    }
  }

 private:
  [[nodiscard]] os::Launch launch() const {
    return {.schedule = schedule_,
            .share = os::Share::whole(schedule_.config),
            .keyring = keys_.keyring_for(os::Share::whole(schedule_.config), schedule_),
            .token = access_.token,
            .programs = setting_.programs,
            .data = setting_.out / "data",
            .run = setting_.out,
            .crystal_of = [this](Instance each) { return crystal_of(scenario_, each.node); },
            .sea = sea_of(scenario_),
            .first_cycle = scenario_.array.first_cycle,
            .lab = &lab_,
            .sync = scenario_.clocks.sync};
  }

  void reload(const Schedule& next) {
    const os::Share share = os::Share::whole(next.config);
    supervisor_.reload(next, share, keys_.keyring_for(share, next));
    witness_.add(tenants_of_cores(next, supervisor_));
  }

  void note(const StageRunner::Outcome& stages) {
    info_.retired_turbines = stages.retired;
    stage_trouble_ = stages.trouble;
    for (const Duration took : stages.took) {
      setting_.tell(fmt::format("A stage was finished in {:.1f} s.", in_s(took)));
    }
  }

  TrueTime await_first_commands() {
    const TrueTime began = os::true_now();
    for (; os::true_now() < began + start_timeout; std::this_thread::sleep_for(start_poll_period)) {
      if (!setting_.carry_on(0s)) throw std::runtime_error("the drill was ended before it began");
      if (const auto commanded = supervisor_.all_commanded_at()) {
        setting_.tell(fmt::format("All {} turbines were commanded after {:.1f} s.",
                                  scenario_.array.turbines, in_s(*commanded - began)));
        return *commanded;
      }
    }
    throw std::runtime_error(fmt::format(
        "some turbines had no command after {} s; this machine may be too small or too busy for {} "
        "of them, so try fewer with --turbines and --hosts",
        in_s(start_timeout), scenario_.array.turbines));
  }

  // Says whether the scenario was played to its end.
  bool play(TrueTime first_commanded) {
    os::sleep_until(first_commanded + lead_in(scenario_));
    disks_.keep_copies(supervisor_);
    Acknowledgements acknowledgements;
    ControlRoom control_room{scenario_, access_, logbook_, acknowledgements};
    StageRunner stages{plans_, access_, control_room, std::bind_front(&Drill::reload, this)};
    ProcessExecutor executor{{plans_.back(), everyone_, lab_, supervisor_, switchboard_, disks_,
                              control_room, stages, logbook_}};
    setting_.began(access_);
    const ResourceMeter meter{supervisor_};
    Director director{scenario_, schedule_, executor};

    const TrueTime end = director.end();
    std::jthread directing =
        direct(director, schedule_, stages, acknowledgements, supervisor_.spare_cores());
    const bool played_out = do_chores_until(end);
    if (!played_out) directing.request_stop();
    directing.join();
    director.finish();
    info_.judged_from = first_commanded;
    info_.judged_until = std::min(end, os::true_now());
    info_.resources = meter.read();
    setting_.ended();
    note(stages.finish());

    if (const Views views = control_room.finish(); views.asked > 0) {
      setting_.tell(
          fmt::format("Operators got {} of the {} views of the array that they asked for.",
                      views.served, views.asked));
    }
    std::this_thread::sleep_for(closing_cycles * scenario_.timing.cycle);
    return played_out;
  }

  // All that may block is done here, on the one thread that has no deadline.
  bool do_chores_until(TrueTime end) {
    for (TrueTime now = os::true_now(); now < end; now = os::true_now()) {
      if (!setting_.carry_on(scenario_.duration - (end - now))) return false;
      logbook_.flush();
      disks_.keep_copies(supervisor_);
      os::sleep_until(std::min(end, now + chore_period));
    }
    return true;
  }

  const Scenario& scenario_;
  const DrillSetting& setting_;
  os::LoopbackLease lease_{last_config(scenario_)};
  const std::vector<Schedule> plans_ = plans_up_to(lease_.config());
  Schedule schedule_ = plans_.front();  // the director's, once it runs
  const Instances everyone_ = all_instances(scenario_, schedule_);
  const os::SiteKeys keys_ = os::SiteKeys::drawn();
  std::string stage_trouble_;
  gateway::Access access_{os::gateway_urls(schedule_.config), os::random_secret()};
  RunInfo info_ = claim_folder(scenario_, plans_, setting_.out);
  Logbook logbook_{setting_.out};
  os::LabBlock lab_{everyone_, scenario_.array.older_build};
  Disks disks_{scenario_, lab_};
  os::Supervisor supervisor_{launch()};  // after all that its processes use
  Switchboard switchboard_{plans_, lab_, supervisor_.spare_cores(), Random{scenario_.seed}};
  Witness witness_{tenants_of_cores(schedule_, supervisor_), scenario_.timing.slot};
};

}  // namespace

void run_drill(const Scenario& scenario, const DrillSetting& setting) {
  Drill{scenario, setting}.run();
}

}  // namespace tidal::lab
