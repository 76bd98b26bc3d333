// The skeleton measures the least that an array can cost on a machine. It has Tidal's processes,
// cores, priorities, wakes and twelve frames a turbine-cycle, but no protocol, key, clock,
// law or record.

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>
#include <vector>

#include "config/config.hpp"
#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/schedule.hpp"
#include "misses.hpp"
#include "os/clocks.hpp"
#include "os/launch_args.hpp"
#include "protocol.hpp"
#include "site/machines.hpp"
#include "site/supervisor/core_plan.hpp"

namespace tidal::bench {
namespace {

// The part of a run that is measured.
struct MeasuredSpan {
  TrueTime from;
  TrueTime until;
};

// The plant's clock is the machine's, so cycles are counted from when that began.
Cycle cycle_at(TrueTime time, Duration period) {
  return Cycle{} + time.time_since_epoch() / period;
}

// Turbines without physics: they send samples on time, and count the cycles that get two votes.
class BareStation {
 public:
  BareStation(const Schedule& schedule, TurbineId first)
      : schedule_(schedule),
        period_(schedule.config.timing.cycle),
        phase_(schedule.units[first].phase),
        port_(schedule.address_of(NodeId::turbine(first))) {}

  void add(TurbineId id, MeasuredSpan measured) {
    turbines_.emplace(
        id, BareTurbine{{cycle_at(measured.from, period_), cycle_at(measured.until, period_)}});
  }

  // Takes in the votes so far, then sends the samples of `cycle` once it begins.
  void begin(Cycle cycle, os::Inbox& inbox);

  [[nodiscard]] Duration phase() const { return phase_; }
  void add_misses_to(std::vector<Misses>& all) const {
    for (const auto& [id, turbine] : turbines_) all.push_back(turbine.misses);
  }

 private:
  struct BareTurbine {
    Misses misses;
    Cycle last_vote{};
  };

  [[nodiscard]] TrueTime start_of(Cycle cycle) const {
    return TrueTime{phase_ + period_ * (cycle - Cycle{})};
  }

  const Schedule& schedule_;
  Duration period_;
  Duration phase_;
  BarePort port_;
  std::map<TurbineId, BareTurbine> turbines_;
};

void BareStation::begin(Cycle cycle, os::Inbox& inbox) {
  if (os::true_now() < start_of(cycle)) os::sleep_until(start_of(cycle));
  port_.read(inbox, [this](const BareFrame& vote, TrueTime at) {
    const auto found = turbines_.find(vote.to.unit);
    if (found == turbines_.end() || at >= start_of(vote.cycle + 1)) return;
    auto& [misses, last_vote] = found->second;
    if (std::exchange(last_vote, vote.cycle) == vote.cycle) misses.served(vote.cycle);
  });
  if (os::true_now() >= start_of(cycle + 1)) return;  // slept through it, which counts as missed
  for (const auto& [id, turbine] : turbines_) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const BareFrame sample{cycle, NodeId::turbine(id), {id, index}};
      port_.send(schedule_.address_of(sample.to), sample);
    }
  }
}

// The body of one plant thread. Returns once the votes of all cycles before `end` are in.
void serve(std::vector<BareStation*> stations, Cycle first, Cycle end) {
  std::ranges::sort(stations, {}, &BareStation::phase);
  os::Inbox inbox;
  for (Cycle cycle = first; cycle <= end; cycle = cycle + 1) {
    for (BareStation* station : stations) station->begin(cycle, inbox);
  }
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return os::to_duration(time);
}

std::filesystem::path replica_program() {
  return std::filesystem::read_symlink("/proc/self/exe").concat("-replica");
}

// A replica in a process of its own, which ends with this object or with this program.
class BareController {
 public:
  explicit BareController(const BareArgs& args) {
    std::vector<std::byte> bytes;
    os::pack(args, bytes);
    os::SharedArgs shared_args{0};
    shared_args.publish(bytes, {});
    const os::Descriptor program{::open(replica_program().c_str(), O_RDONLY | O_CLOEXEC)};
    const auto started = os::spawn({.program = replica_program(),
                                    .executable = program.number(),
                                    .args = shared_args.descriptor()});
    if (!started) os::fail_to("start a controller", os::raise_limits);
    process_ = *started;
    ::clock_getcpuclockid(process_, &cpu_clock_);
  }
  BareController(const BareController&) = delete;
  BareController& operator=(const BareController&) = delete;
  ~BareController() {
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, 0);
  }

  [[nodiscard]] Duration cpu_time() const {
    siginfo_t ended{};
    ::waitid(P_PID, process_, &ended, WEXITED | WNOHANG | WNOWAIT);
    if (ended.si_pid != 0) throw InputError("a replica has ended, so the figures would be wrong");
    return read_clock(cpu_clock_);
  }

 private:
  pid_t process_ = 0;
  clockid_t cpu_clock_{};
};

void start_controllers(std::deque<BareController>& controllers, const Schedule& schedule,
                       const std::vector<Instance>& nodes, const CorePlan& cores) {
  for (const Instance each : nodes) {
    if (!each.node.is_replica()) continue;
    BareArgs args{
        each.node, {}, schedule.config.timing, cores.core_of.at(schedule.address_of(each))};
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      args.unit.at(index) = schedule.address_of(NodeId{each.node.unit, index});
    }
    controllers.emplace_back(args);
  }
}

struct CpuTimes {
  TrueTime by;
  Duration plant{};
  Duration controllers{};
};

CpuTimes cpu_times_at(TrueTime time, const std::deque<BareController>& controllers) {
  os::sleep_until(time);
  CpuTimes times{.by = os::true_now(), .plant = read_clock(CLOCK_PROCESS_CPUTIME_ID)};
  for (const BareController& controller : controllers) times.controllers += controller.cpu_time();
  return times;
}

std::vector<std::jthread> start_plant(
    const std::map<os::Core, std::vector<BareStation*>>& stations_by_core, Cycle first, Cycle end) {
  std::vector<std::jthread> threads;
  threads.reserve(stations_by_core.size());
  for (const auto& group : stations_by_core) {
    threads.emplace_back([&group, first, end] {
      os::become_cycle_thread(group.first, os::plant_priority);
      serve(group.second, first, end);
    });
  }
  return threads;
}

nlohmann::ordered_json service_of(const std::vector<Misses>& turbines, std::int64_t cycles) {
  std::int64_t missed = 0;
  std::int64_t worst_gap = 0;
  for (const Misses& turbine : turbines) {
    missed += turbine.missed();
    worst_gap = std::max(worst_gap, turbine.worst_gap());
  }
  const std::int64_t due = cycles * std::ssize(turbines);
  return {{"turbine_cycles", due},
          {"missed_per_million", 1e6 * static_cast<double>(missed) / static_cast<double>(due)},
          {"worst_gap", worst_gap}};
}

// Runs `nodes` on this machine, and gives their figures over `duration` after `warm_up`.
nlohmann::ordered_json run_skeleton(const Schedule& schedule, const std::vector<Instance>& nodes,
                                    Duration warm_up, Duration duration) {
  const CorePlan cores = plan_cores(schedule, nodes, os::allowed_cores());
  os::load_in_huge_pages(replica_program());
  std::deque<BareController> controllers;
  start_controllers(controllers, schedule, nodes, cores);

  const Duration period = schedule.config.timing.cycle;
  const MeasuredSpan measured{os::true_now() + warm_up, os::true_now() + warm_up + duration};
  std::map<Address, BareStation> stations;
  std::map<os::Core, std::vector<BareStation*>> stations_by_core;
  for (const Instance each : nodes) {
    if (!each.node.is_turbine()) continue;
    const Address address = schedule.address_of(each);
    const auto [station, is_new] = stations.try_emplace(address, schedule, each.node.unit);
    station->second.add(each.node.unit, measured);
    if (is_new) stations_by_core[cores.core_of.at(address)].push_back(&station->second);
  }
  const Cycle end = cycle_at(measured.until, period);
  auto plant = start_plant(stations_by_core, cycle_at(os::true_now(), period), end);

  const CpuTimes before = cpu_times_at(measured.from, controllers);
  const CpuTimes after = cpu_times_at(measured.until, controllers);
  plant.clear();
  std::vector<Misses> turbines;
  for (const auto& [address, station] : stations) station.add_misses_to(turbines);
  // A plant on another machine may have been started a little later than this host.
  if (turbines.empty()) os::sleep_until(measured.until + warm_up);

  const double elapsed_s = in_s(after.by - before.by);
  nlohmann::ordered_json figures{
      {"turbines", turbines.size()},
      {"controller_processes", controllers.size()},
      {"cycle_us", period / 1us},
      {"real_time", os::may_run_in_real_time()},
      {"controller_cores", in_s(after.controllers - before.controllers) / elapsed_s},
      {"plant_cores", in_s(after.plant - before.plant) / elapsed_s}};
  if (!turbines.empty()) {
    figures.update(service_of(turbines, end - cycle_at(measured.from, period)));
  }
  return figures;
}

struct Flags {
  std::size_t turbines = 400;
  std::size_t hosts = 40;
  TurbineId turbines_per_station = 1;
  std::string config;
  std::vector<HostId> own_hosts;
  std::vector<std::uint16_t> own_plants;
  std::optional<int> cycle_ms;
  int warm_up_s = 1;
  int duration_s = 10;
};

void add_flags(CLI::App& app, Flags& flags) {
  app.option_defaults()->always_capture_default();
  auto* config = app.add_option("--config", flags.config, "A Tidal config file");
  app.add_option("--turbines", flags.turbines)->excludes(config);
  app.add_option("--hosts", flags.hosts)->excludes(config);
  app.add_option("--turbines-per-station", flags.turbines_per_station)->excludes(config);
  app.add_option("--host", flags.own_hosts, "Run only these hosts' share")->needs(config);
  app.add_option("--plant", flags.own_plants, "Run only these plants' share")->needs(config);
  app.add_option("--cycle-ms", flags.cycle_ms, "Another cycle, of ten slots")
      ->check(CLI::PositiveNumber);
  app.add_option("--warm-up", flags.warm_up_s, "Seconds. Start all shares within half of this")
      ->check(CLI::PositiveNumber);
  app.add_option("--duration", flags.duration_s, "Seconds measured")->check(CLI::PositiveNumber);
}

std::vector<Instance> share_of(const Schedule& schedule, const Flags& flags) {
  const bool runs_all = flags.own_hosts.empty() && flags.own_plants.empty();
  std::vector<Instance> nodes;
  for (TurbineId id = 0; id < schedule.config.turbines; ++id) {
    const UnitPlan& unit = schedule.units[id];
    if (runs_all || std::ranges::count(flags.own_plants, unit.plant) > 0) {
      nodes.push_back({NodeId::turbine(id)});
    }
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (runs_all || std::ranges::count(flags.own_hosts, unit.replicas[index].host) > 0) {
        nodes.push_back(schedule.planned({id, index}));
      }
    }
  }
  if (nodes.empty()) throw InputError{"the config has no such host or plant; they count from 0"};
  return nodes;
}

void run(const Flags& flags) {
  os::allow_many_descriptors();
  std::optional<LoopbackLease> lease;
  if (flags.config.empty()) lease.emplace(loopback_config(flags.turbines, flags.hosts));
  ArrayConfig config = lease ? lease->config() : read_config(flags.config).array;
  if (lease) config.turbines_per_station = flags.turbines_per_station;
  if (flags.cycle_ms) {
    config.timing.cycle = *flags.cycle_ms * 1ms;
    config.timing.slot = config.timing.cycle / static_cast<int>(Slot::count);
  }
  const Schedule schedule = plan(config);
  std::cout << run_skeleton(schedule, share_of(schedule, flags), flags.warm_up_s * 1s,
                            flags.duration_s * 1s)
            << '\n';
}

}  // namespace
}  // namespace tidal::bench

int main(int argc, char** argv) {
  try {
    CLI::App app{"The least that an array can cost on these machines.", "tidal-skeleton"};
    tidal::bench::Flags flags;
    tidal::bench::add_flags(app, flags);
    CLI11_PARSE(app, argc, argv);
    tidal::bench::run(flags);
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "tidal-skeleton: " << error.what() << '\n';
    return 2;
  }
}
