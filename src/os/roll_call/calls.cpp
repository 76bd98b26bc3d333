#include "os/roll_call/calls.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"

namespace tidal::os {
namespace {

Part part_at(std::string kind, std::uint16_t number, const PortRange& ports,
             std::vector<Instance> nodes) {
  const Address roll_call{parse_ip(ports.address).value_or(0),
                          static_cast<std::uint16_t>(ports.first_port - 1)};
  return {std::move(kind), number, roll_call, std::move(nodes)};
}

}  // namespace

std::string Part::name() const { return fmt::format("{} {}", kind, number); }

std::vector<Part> parts_of(const Schedule& schedule, const Share& share) {
  const ArrayConfig& config = schedule.config;
  std::map<HostId, std::vector<Instance>> on_host;
  for (const Instance each : Share{share.hosts}.instances(schedule)) {
    if (each.node.is_monitor() || !schedule.is_spare(each.host)) on_host[each.host].push_back(each);
  }
  std::vector<Part> parts;
  for (const std::uint16_t host : share.hosts) {
    parts.push_back(part_at("host", host, config.hosts.at(host).ports, on_host[host]));
  }
  for (const std::uint16_t plant : share.plants) {
    parts.push_back(part_at("plant", plant, config.plants.at(plant).ports,
                            Share{.plants = {plant}}.instances(schedule)));
  }
  for (const std::uint16_t gateway : share.gateways) {
    parts.push_back(part_at("gateway", gateway, config.gateways.at(gateway).ports,
                            {{NodeId::gateway(gateway)}}));
  }
  return parts;
}

PlanVersion PlanVersion::of(const Schedule& schedule) {
  return {plan(after_stages(schedule.config, 0)).fingerprint,
          static_cast<std::uint16_t>(config_version(schedule.config))};
}

bool lacks_its_port(const Part& part, const Schedule& schedule) {
  return std::ranges::any_of(
      Share::at(schedule.config, format_ip(part.roll_call.ip)).instances(schedule),
      [&](Instance node) { return schedule.address_of(node) == part.roll_call; });
}

}  // namespace tidal::os
