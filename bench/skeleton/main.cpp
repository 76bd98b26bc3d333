#include <CLI/CLI.hpp>
#include <iostream>
#include <optional>

#include "config/config.hpp"
#include "core/base/errors.hpp"
#include "core/schedule/loopback.hpp"
#include "core/schedule/plan.hpp"
#include "os/supervisor/loopback_lease.hpp"
#include "skeleton.hpp"

namespace tidal::bench {
namespace {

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
  const bool whole = flags.own_hosts.empty() && flags.own_plants.empty();
  std::vector<NodeId> nodes;
  for (TurbineId id = 0; id < schedule.config.turbines; ++id) {
    const UnitPlan& unit = schedule.units[id];
    if (whole || std::ranges::count(flags.own_plants, unit.plant) > 0) {
      nodes.push_back(NodeId::turbine(id));
    }
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (whole || std::ranges::count(flags.own_hosts, unit.replicas[index].host) > 0) {
        nodes.push_back(NodeId::replica(id, index));
      }
    }
  }
  if (nodes.empty()) throw InputError{"the config has no such host or plant; they count from 0"};
  return nodes;
}

void run(const Flags& flags) {
  os::allow_many_descriptors();
  std::optional<os::LoopbackLease> lease;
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
