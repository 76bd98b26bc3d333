#include "core/schedule/stage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/base/errors.hpp"
#include "core/schedule/placement.hpp"

namespace tidal {
namespace {

void require_in_service(bool in_service, std::string_view kind, std::size_t number) {
  if (in_service) return;
  throw InputError{fmt::format("{} {} is not in service, so it cannot be retired", kind, number)};
}

// What decides where the replicas and turbines run. Comparing this is much faster than planning
// both configs.
auto placed_from(const ArrayConfig& config) {
  return std::tuple{config.turbines,
                    config.retired_turbines,
                    config.worst_pair,
                    config.earlier_stages,
                    number_zones(config.hosts),
                    config.hosts_that_are(HostRole::active),
                    config.hosts_that_are(HostRole::spare),
                    config.plants.size(),
                    config.turbines_per_controller,
                    config.turbines_per_controller > 1 ? config.turbines_per_station : 0};
}

}  // namespace

ArrayConfig with_stage(ArrayConfig config, const Stage& stage) {
  if (stage.is_empty()) throw InputError{"a stage must add or retire turbines or hosts"};
  if (stage.new_plants.size() > stage.new_turbines) {
    throw InputError{"each new plant needs a new turbine to run"};
  }
  require_count("turbines", std::size_t{config.turbines} + stage.new_turbines, 1, limits::turbines);

  EarlierStage& earlier = config.earlier_stages.emplace_back();
  earlier = {.turbines = config.turbines,
             .retired_turbines = config.retired_turbines,
             .plants = config.plants.size(),
             .worst_pair = std::exchange(config.worst_pair, stage.worst_pair)};
  for (const HostConfig& host : config.hosts) earlier.roles.push_back(host.role);

  for (const TurbineId turbine : stage.retired_turbines) {
    require_in_service(config.in_service(turbine), "turbine", turbine);
    config.retired_turbines.insert(std::ranges::upper_bound(config.retired_turbines, turbine),
                                   turbine);
  }
  for (const HostId host : stage.retired_hosts) {
    require_in_service(host < config.hosts.size() && config.hosts[host].role != HostRole::retired,
                       "host", host);
    config.hosts[host].role = HostRole::retired;
  }
  config.turbines += stage.new_turbines;
  std::ranges::copy(stage.new_hosts, std::back_inserter(config.hosts));
  std::ranges::copy(stage.new_plants, std::back_inserter(config.plants));
  config.stage_in_progress = true;
  return config;
}

ArrayConfig before_last_stage(ArrayConfig config) {
  const EarlierStage earlier = std::move(config.earlier_stages.back());
  config.earlier_stages.pop_back();
  config.turbines = earlier.turbines;
  config.retired_turbines = earlier.retired_turbines;
  config.hosts.resize(earlier.roles.size());
  for (std::size_t host = 0; host < config.hosts.size(); ++host) {
    config.hosts[host].role = earlier.roles[host];
  }
  config.plants.resize(earlier.plants);
  config.worst_pair = earlier.worst_pair;
  config.stage_in_progress = false;
  return config;
}

Stage last_stage(const ArrayConfig& config) {
  const EarlierStage& earlier = config.earlier_stages.back();
  const auto after = [](const auto& machines, std::size_t count) {
    return std::vector(machines.begin() + static_cast<std::ptrdiff_t>(count), machines.end());
  };
  Stage stage{.new_turbines = static_cast<TurbineId>(config.turbines - earlier.turbines),
              .new_hosts = after(config.hosts, earlier.roles.size()),
              .new_plants = after(config.plants, earlier.plants),
              .worst_pair = config.worst_pair};
  std::ranges::set_difference(config.retired_turbines, earlier.retired_turbines,
                              std::back_inserter(stage.retired_turbines));
  for (std::size_t host = 0; host < earlier.roles.size(); ++host) {
    if (config.hosts[host].role == earlier.roles[host]) continue;
    stage.retired_hosts.push_back(static_cast<HostId>(host));
  }
  return stage;
}

ArrayConfig after_stages(ArrayConfig config, std::size_t stages) {
  while (config.earlier_stages.size() > stages) config = before_last_stage(std::move(config));
  config.stage_in_progress = false;
  return config;
}

std::size_t config_version(const ArrayConfig& config) {
  return 2 * config.earlier_stages.size() - (config.stage_in_progress ? 1 : 0);
}

bool keeps_placement(const ArrayConfig& now, const ArrayConfig& next) {
  return placed_from(after_stages(next, now.earlier_stages.size())) == placed_from(now);
}

void require_same_groups(const ArrayConfig& now, const ArrayConfig& next) {
  const auto require_same = [&](std::string_view key, TurbineId ArrayConfig::*size) {
    if (next.*size == now.*size) return;
    throw InputError{fmt::format(
        "{0} was {1} and is now {2}, which would part turbines from their saved "
        "setpoints and stops: "
        "set it back to {1}, or begin a new site in another folder. A site of an earlier "
        "release may change it at its planned stop, with `tidal init --regroup`",
        key, now.*size, next.*size)};
  };
  require_same("turbines_per_controller", &ArrayConfig::turbines_per_controller);
  if (now.turbines_per_controller == 1) return;
  require_same("turbines_per_station", &ArrayConfig::turbines_per_station);
}

void require_successor(const ArrayConfig& now, const ArrayConfig& next) {
  if (config_version(next) < config_version(now)) {
    throw InputError{"the config is older than the one in force, and no stage can be taken back"};
  }
  require_same_groups(now, next);
  if (!keeps_placement(now, next) || next.timing != now.timing ||
      next.turbines_per_station != now.turbines_per_station ||
      next.gateways.size() != now.gateways.size()) {
    throw InputError{
        "the config changes the timing, the stations, the gateways or "
        "an earlier stage, which takes a stop of the whole array"};
  }
}

}  // namespace tidal
