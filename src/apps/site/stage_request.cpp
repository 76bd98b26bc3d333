#include "apps/site/stage_request.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "core/base/errors.hpp"
#include "core/schedule/address.hpp"
#include "core/schedule/loopback.hpp"

namespace tidal {
namespace {

std::vector<HostConfig> hosts_up_to(std::size_t total, const ArrayConfig& config, HostRole role) {
  const std::size_t present = config.hosts_that_are(role).size();
  if (!config.hosts.front().ports.address.starts_with("127.")) {
    throw InputError("a number of hosts will do only on loopback; give the new hosts' addresses");
  }
  if (total < present) {
    throw InputError(fmt::format("there are {} already; `tidal retire` takes one away", present));
  }
  return more_loopback_hosts(config, total - present, role);
}

std::vector<HostConfig> new_hosts(const std::vector<std::string>& named, const ArrayConfig& config,
                                  HostRole role) {
  HostId total = 0;
  if (named.size() == 1 && boost::conversion::try_lexical_convert(named.front(), total)) {
    return hosts_up_to(total, config, role);
  }
  std::vector<HostConfig> hosts;
  for (const std::string& name : named) {
    const std::size_t colon = name.find(':');
    const HostConfig host{{name.substr(0, colon), config.hosts.front().ports.first_port},
                          colon == std::string::npos ? "" : name.substr(colon + 1),
                          role};
    const auto listed = std::ranges::find(config.hosts, host.ports.address,
                                          [](const HostConfig& it) { return it.ports.address; });
    if (listed == config.hosts.end()) {
      hosts.push_back(host);
    } else if (listed->role != role || listed->zone != host.zone) {
      throw InputError(fmt::format("{} is host {}, with another role or zone; give a new address",
                                   host.ports.address, listed - config.hosts.begin()));
    }
  }
  return hosts;
}

}  // namespace

std::optional<Stage> stage_for(const StageRequest& request, const ArrayConfig& config) {
  const TurbineId turbines = request.turbines.value_or(config.turbines);
  if (turbines < config.turbines) {
    throw InputError(
        fmt::format("the turbines are numbered up to {} already; `tidal retire` takes one away",
                    config.turbines - 1));
  }
  Stage stage{.new_turbines = static_cast<TurbineId>(turbines - config.turbines),
              .new_hosts = new_hosts(request.hosts, config, HostRole::active),
              .retired_turbines = request.retired_turbines,
              .retired_hosts = request.retired_hosts};
  ArrayConfig with_hosts = config;
  std::ranges::copy(stage.new_hosts, std::back_inserter(with_hosts.hosts));
  std::ranges::copy(new_hosts(request.spares, with_hosts, HostRole::spare),
                    std::back_inserter(stage.new_hosts));
  for (const std::string& address : request.plants) {
    const auto address_of = [](const PlantConfig& plant) { return plant.ports.address; };
    if (std::ranges::count(config.plants, address, address_of) > 0) continue;
    stage.new_plants.push_back({{address, config.plants.front().ports.first_port}});
  }
  std::erase_if(stage.retired_turbines, [&](TurbineId turbine) {
    return std::ranges::binary_search(config.retired_turbines, turbine);
  });
  std::erase_if(stage.retired_hosts, [&](HostId host) {
    return host < config.hosts.size() && config.hosts[host].role == HostRole::retired;
  });
  const bool asks_anew = request.worst_pair != config.worst_pair;
  if (asks_anew || !stage.is_empty()) stage.worst_pair = request.worst_pair;
  return stage.is_empty() ? std::nullopt : std::optional{stage};
}

}  // namespace tidal
