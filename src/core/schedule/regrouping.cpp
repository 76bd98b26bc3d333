#include "core/schedule/regrouping.hpp"

#include <fmt/format.h>

#include "core/base/errors.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"

namespace tidal {
namespace {

// Groups of one take more ports and faster links than the site may have, and neither decides where
// a replica is placed.
ArrayConfig with_groups_of_one(ArrayConfig config) {
  config.turbines_per_controller = 1;
  config.link_mbit_s.reset();
  config.gateways.clear();
  std::uint32_t ip = 0x7f010000;
  const auto next_ports = [&] { return PortRange{format_ip(++ip), 1024}; };
  for (HostConfig& host : config.hosts) host.ports = next_ports();
  for (PlantConfig& plant : config.plants) plant.ports = next_ports();
  return config;
}

}  // namespace

Regrouping::Regrouping(const Schedule& grouped)
    : ungrouped_(plan(with_groups_of_one(grouped.config))),
      seats_(grouped.units.size(), {0, 1, 2}) {
  if (grouped.config.stage_in_progress) {
    throw InputError{
        "a site cannot be regrouped while a stage moves its replicas: set turbines_per_controller "
        "to 1, and finish the stage first"};
  }
  for (const TurbineId unit : grouped.config.turbines_in_service()) {
    const auto& replicas = grouped.units[unit].replicas;
    for (ReplicaIndex seat = 0; seat < replicas_per_unit; ++seat) {
      const HostId host = ungrouped_.units[unit].replicas[seat].host;
      const auto* const found = std::ranges::find(replicas, host, &ReplicaPlan::host);
      if (found == replicas.end()) {
        throw InputError{fmt::format(
            "this site cannot be regrouped, since turbine {} has a store on host {}, where its "
            "group would not run: set turbines_per_controller to 1, or restore a backup into a "
            "new site",
            unit, host)};
      }
      seats_[unit][seat] = static_cast<ReplicaIndex>(found - replicas.begin());
    }
  }
}

UnitHosts Regrouping::reseated(TurbineId unit, const UnitHosts& hosts) const {
  UnitHosts by_new_seat{};
  for (ReplicaIndex seat = 0; seat < replicas_per_unit; ++seat) {
    by_new_seat[seat_of({unit, seat})] = hosts[seat];
  }
  return by_new_seat;
}

void require_regrouping(const ArrayConfig& one, const ArrayConfig& other) {
  const bool is_first = one.turbines_per_controller == 1;
  const ArrayConfig& before = is_first ? one : other;
  const Regrouping regrouping{plan(is_first ? other : one)};
  const ArrayConfig& implied = regrouping.ungrouped().config;
  if (before.turbines_per_controller == 1 && keeps_placement(before, implied) &&
      config_version(before) == config_version(implied)) {
    return;
  }
  throw InputError{
      "regrouping takes a site from groups of one to larger ones, with the same turbines, hosts, "
      "zones, plants and stages: undo every other edit"};
}

}  // namespace tidal
