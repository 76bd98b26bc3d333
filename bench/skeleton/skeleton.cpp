#include "skeleton.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <thread>

#include "bare_plant.hpp"
#include "bare_replica.hpp"
#include "os/brief.hpp"
#include "os/supervisor/core_plan.hpp"
#include "os/supervisor/spawn.hpp"
#include "os/true_clock.hpp"

namespace tidal::bench {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return os::to_duration(time);
}

std::filesystem::path replica_program() {
  return std::filesystem::read_symlink("/proc/self/exe").concat("-replica");
}

// A replica in a process of its own, which ends with this object or with this program.
class Controller {
 public:
  Controller(const Schedule& schedule, NodeId node, os::Core core) {
    const BareBrief brief{schedule.config.timing, schedule.units[node.unit], node.index, core};
    os::BriefBoard board{0};
    board.post(Encoded{brief}.bytes(), {});
    const os::Descriptor program{::open(replica_program().c_str(), O_RDONLY | O_CLOEXEC)};
    const auto started = os::spawn({replica_program(), "", program.number(), board.descriptor()});
    if (!started) os::fail_to("start a controller", os::raise_limits);
    process_ = *started;
    ::clock_getcpuclockid(process_, &cpu_clock_);
  }
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;
  ~Controller() {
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

struct Spent {
  TrueTime by;
  Duration plant{};
  Duration controllers{};
};

Spent spent_at(TrueTime time, const std::deque<Controller>& controllers) {
  os::sleep_until(time);
  Spent spent{.by = os::true_now(), .plant = read_clock(CLOCK_PROCESS_CPUTIME_ID)};
  for (const Controller& controller : controllers) spent.controllers += controller.cpu_time();
  return spent;
}

std::vector<std::jthread> start_plant(const std::map<os::Core, std::vector<BareTurbine*>>& crews,
                                      Cycle first, Cycle end) {
  std::vector<std::jthread> threads;
  threads.reserve(crews.size());
  for (const auto& crew : crews) {
    threads.emplace_back([&crew, first, end] {
      os::become_cycle_thread(crew.first, os::plant_priority);
      serve(crew.second, first, end);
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

}  // namespace

nlohmann::ordered_json run_skeleton(const Schedule& schedule, const std::vector<NodeId>& nodes,
                                    Duration warm_up, Duration duration) {
  const os::CorePlan cores = os::plan_cores(schedule, nodes, os::allowed_cores());
  os::load_in_huge_pages(replica_program());
  std::deque<Controller> controllers;
  for (const auto& [node, core] : cores.core_of) {
    if (node.is_replica()) controllers.emplace_back(schedule, node, core);
  }

  const Duration period = schedule.config.timing.cycle;
  const Stretch measured{os::true_now() + warm_up, os::true_now() + warm_up + duration};
  std::deque<BareTurbine> turbines;
  std::map<os::Core, std::vector<BareTurbine*>> crews;
  for (const auto& [node, core] : cores.core_of) {
    if (!node.is_turbine()) continue;
    crews[core].push_back(&turbines.emplace_back(schedule, node.unit, measured));
  }
  const Cycle end = cycle_at(measured.until, period);
  auto plant = start_plant(crews, cycle_at(os::true_now(), period), end);

  const Spent before = spent_at(measured.from, controllers);
  const Spent after = spent_at(measured.until, controllers);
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

}  // namespace tidal::bench
