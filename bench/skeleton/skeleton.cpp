// The skeleton measures the least that an array can cost on a machine. It has Tidal's processes,
// cores, priorities, wake-ups and eight datagrams a turbine-cycle, but no protocol, clock, law or
// record.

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

// A turbine without physics: it sends samples on time, and counts the commands that come back.
class BareTurbine {
 public:
  BareTurbine(const Schedule& schedule, TurbineId id, MeasuredSpan measured);

  // Takes in the commands so far, then sends the sample of `cycle` once it begins.
  void begin(Cycle cycle, os::Inbox& inbox);

  [[nodiscard]] Duration phase() const { return unit_.phase; }
  [[nodiscard]] const Misses& misses() const { return misses_; }

 private:
  [[nodiscard]] TrueTime start_of(Cycle cycle) const;

  Duration period_;
  UnitPlan unit_;
  os::UdpSocket socket_;
  Misses misses_;
};

// The plant's clock is the machine's, so cycles are counted from when that began.
Cycle cycle_at(TrueTime time, Duration period) {
  return Cycle{} + time.time_since_epoch() / period;
}

BareTurbine::BareTurbine(const Schedule& schedule, TurbineId id, MeasuredSpan measured)
    : period_(schedule.config.timing.cycle),
      unit_(schedule.units[id]),
      socket_(unit_.turbine_address),
      misses_(cycle_at(measured.from, period_), cycle_at(measured.until, period_)) {}

void BareTurbine::begin(Cycle cycle, os::Inbox& inbox) {
  if (os::true_now() < start_of(cycle)) os::sleep_until(start_of(cycle));
  for (const os::ReceivedDatagram& arrival : socket_.receive(inbox)) {
    const auto command = frame_in(arrival);
    if (command && arrival.at < start_of(command->cycle + 1)) misses_.served(command->cycle);
  }
  if (os::true_now() >= start_of(cycle + 1)) return;  // slept through it, which counts as missed
  for (const ReplicaPlan& replica : unit_.replicas) {
    send(socket_, replica.address, {cycle, Slot::sample});
  }
}

TrueTime BareTurbine::start_of(Cycle cycle) const {
  return TrueTime{unit_.phase + period_ * (cycle - Cycle{})};
}

// The body of one plant thread. Returns once the commands of all cycles before `end` are in.
void serve(std::vector<BareTurbine*> turbines, Cycle first, Cycle end) {
  std::ranges::sort(turbines, {}, &BareTurbine::phase);
  os::Inbox inbox;
  for (Cycle cycle = first; cycle <= end; cycle = cycle + 1) {
    for (BareTurbine* turbine : turbines) turbine->begin(cycle, inbox);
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
  BareController(const Schedule& schedule, NodeId node, os::Core core) {
    const BareArgs args{schedule.config.timing, schedule.units[node.unit], node.index, core};
    os::SharedArgs shared_args{0};
    shared_args.publish(Encoded{args}.bytes(), {});
    const os::Descriptor program{::open(replica_program().c_str(), O_RDONLY | O_CLOEXEC)};
    const auto started =
        os::spawn({replica_program(), "", program.number(), shared_args.descriptor()});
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
    const std::map<os::Core, std::vector<BareTurbine*>>& turbines_by_core, Cycle first, Cycle end) {
  std::vector<std::jthread> threads;
  threads.reserve(turbines_by_core.size());
  for (const auto& group : turbines_by_core) {
    threads.emplace_back([&group, first, end] {
      os::become_cycle_thread(group.first, os::plant_priority);
      serve(group.second, first, end);
    });
  }
  return threads;
}

nlohmann::ordered_json service_of(const std::deque<BareTurbine>& turbines, std::int64_t cycles) {
  std::int64_t missed = 0;
  std::int64_t worst_gap = 0;
  for (const BareTurbine& turbine : turbines) {
    missed += turbine.misses().missed();
    worst_gap = std::max(worst_gap, turbine.misses().worst_gap());
  }
  const std::int64_t due = cycles * std::ssize(turbines);
  return {{"turbine_cycles", due},
          {"missed_per_million", 1e6 * static_cast<double>(missed) / static_cast<double>(due)},
          {"worst_gap", worst_gap}};
}

// Runs `nodes` on this machine, and gives their figures over `duration` after `warm_up`.
nlohmann::ordered_json run_skeleton(const Schedule& schedule, const std::vector<NodeId>& nodes,
                                    Duration warm_up, Duration duration) {
  const CorePlan cores = plan_cores(schedule, nodes, os::allowed_cores());
  os::load_in_huge_pages(replica_program());
  std::deque<BareController> controllers;
  for (const auto& [node, core] : cores.core_of) {
    if (node.is_replica()) controllers.emplace_back(schedule, node, core);
  }

  const Duration period = schedule.config.timing.cycle;
  const MeasuredSpan measured{os::true_now() + warm_up, os::true_now() + warm_up + duration};
  std::deque<BareTurbine> turbines;
  std::map<os::Core, std::vector<BareTurbine*>> turbines_by_core;
  for (const auto& [node, core] : cores.core_of) {
    if (!node.is_turbine()) continue;
    turbines_by_core[core].push_back(&turbines.emplace_back(schedule, node.unit, measured));
  }
  const Cycle end = cycle_at(measured.until, period);
  auto plant = start_plant(turbines_by_core, cycle_at(os::true_now(), period), end);

  const CpuTimes before = cpu_times_at(measured.from, controllers);
  const CpuTimes after = cpu_times_at(measured.until, controllers);
  plant.clear();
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
  app.add_option("--host", flags.own_hosts, "Run only these hosts' share")->needs(config);
  app.add_option("--plant", flags.own_plants, "Run only these plants' share")->needs(config);
  app.add_option("--cycle-ms", flags.cycle_ms, "Another cycle, of ten slots")
      ->check(CLI::PositiveNumber);
  app.add_option("--warm-up", flags.warm_up_s, "Seconds. Start all shares within half of this")
      ->check(CLI::PositiveNumber);
  app.add_option("--duration", flags.duration_s, "Seconds measured")->check(CLI::PositiveNumber);
}

std::vector<NodeId> share_of(const Schedule& schedule, const Flags& flags) {
  const bool runs_all = flags.own_hosts.empty() && flags.own_plants.empty();
  std::vector<NodeId> nodes;
  for (TurbineId id = 0; id < schedule.config.turbines; ++id) {
    const UnitPlan& unit = schedule.units[id];
    if (runs_all || std::ranges::count(flags.own_plants, unit.plant) > 0) {
      nodes.push_back(NodeId::turbine(id));
    }
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (runs_all || std::ranges::count(flags.own_hosts, unit.replicas[index].host) > 0) {
        nodes.push_back(NodeId::replica(id, index));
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
