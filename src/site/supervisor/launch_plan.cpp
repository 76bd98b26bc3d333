#include "site/supervisor/launch_plan.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>

#include "core/schedule/array_config.hpp"
#include "law/installed_libraries.hpp"
#include "os/group_store.hpp"
#include "os/shell/programs.hpp"
#include "os/sockets.hpp"
#include "os/store.hpp"
#include "os/this_build.hpp"

namespace tidal {
namespace {

void require_in_config(std::string_view kind, const std::vector<std::uint16_t>& indexes,
                       std::size_t count) {
  for (const std::uint16_t index : indexes) {
    if (std::ranges::count(indexes, index) > 1) {
      throw InputError(fmt::format("{} {} is named twice; name it once", kind, index));
    }
    if (index < count) continue;
    throw InputError(fmt::format("there is no {} {}: the config has {}, and they count from 0",
                                 kind, index, count));
  }
}

// Empty if the gateway needs no TLS.
std::string certificate_of(std::uint16_t gateway, const LaunchPlan& launch) {
  return needs_tls(launch.schedule.config.gateways[gateway]) ? launch.certificate : "";
}

void require_certificate(std::uint16_t gateway, const LaunchPlan& launch) {
  const GatewayConfig& config = launch.schedule.config.gateways[gateway];
  if (!needs_tls(config) || ::access(launch.certificate.c_str(), R_OK) == 0) return;
  throw InputError(fmt::format(
      "gateway {} is to serve on {}, which needs TLS, but {} cannot be read; `tidal init` "
      "makes one",
      gateway, config.http_address, launch.certificate.string()));
}

// Turbines wait for every gateway's witness, so a gateway must run while its clients' network is
// down.
void require_free_if_present(const std::string& address, std::uint16_t port) try {
  os::reserve_tcp({parse_ip(address).value_or(0), port});
} catch (const os::AddressMissing&) {
  os::warn(
      fmt::format("the gateway serves nobody at {}:{} until this machine has that address; bring "
                  "its network up, or correct the config",
                  address, port));
}

std::string gateway_folder_name(std::size_t gateway) { return fmt::format("gateway-{}", gateway); }

constexpr const char* site_file = "site";

// The id of the other site that has marked this folder, or zero.
std::uint32_t other_site_of(const std::filesystem::path& folder, std::uint32_t site_id) {
  std::uint32_t found = 0;
  std::uint32_t again = 0;  // it is written twice, so that damage does not look like another site
  std::ifstream{folder / site_file} >> found >> again;
  return site_id != 0 && found == again && found != site_id ? found : 0;
}

// The file is not synced, so a power cut could empty one that had been written again.
void mark_with_site(const std::filesystem::path& folder, std::uint32_t site_id) {
  const std::string mark = fmt::format("{0} {0}", site_id);
  std::string found;
  std::getline(std::ifstream{folder / site_file}, found);
  if (site_id != 0 && found != mark) std::ofstream{folder / site_file} << mark << '\n';
}

// Another site's ledgers would spread to the other gateways, with their accounts and locks. This
// site's own may have been set aside in the same way, while the config had a wrong site_id.
void set_aside_if_foreign(const std::filesystem::path& folder, std::uint32_t site_id) {
  const auto aside_for = [&](std::uint32_t site) {
    return fmt::format("{}.site-{}", folder.string(), site);
  };
  if (const std::uint32_t other = other_site_of(folder, site_id)) {
    if (std::rename(folder.c_str(), aside_for(other).c_str()) != 0) {
      os::fail_to("set aside " + folder.string() + ", which is another site's", "move it away");
    }
    os::warn(
        fmt::format("{} was another site's, and is now {}", folder.string(), aside_for(other)));
  }
  // This fails unless the gateway's folder is missing or empty.
  if (std::rename(aside_for(site_id).c_str(), folder.c_str()) == 0) {
    os::warn(
        fmt::format("{} is this site's, and is now {} again", aside_for(site_id), folder.string()));
  }
}

// The units would take over another site's locks and stops. But the folder is not set aside: if it
// is the config's site_id that is wrong, every other disk counts as empty, and only this one keeps
// the turbines stopped.
void claim_plant_folder(const std::filesystem::path& folder, std::uint32_t site_id) {
  if (const std::uint32_t other = other_site_of(folder, site_id)) {
    throw InputError(
        fmt::format("{} holds the turbines' locks and stops of site {}; if that is this site, set "
                    "site_id in the config to it, or else move the folder away",
                    folder.string(), other));
  }
  mark_with_site(folder, site_id);
}

constexpr const char* owner_file = "address";

std::string owner_of(const std::filesystem::path& folder) {
  std::string address;
  std::ifstream{folder / owner_file} >> address;
  return address;
}

// A gateway without a disk must still relay a stop order, so no failure here is an error.
void claim_gateway_folder(const ProcessSpec& spec, const Schedule& schedule) {
  const std::filesystem::path& folder = spec.data_folder;
  const std::string address = to_string(schedule.gateways[spec.first().unit]);
  if (std::error_code broken; !exists(folder, broken)) {
    if (const auto other = renumbered_folder_of(spec, schedule)) rename(*other, folder, broken);
  }
  set_aside_if_foreign(folder, spec.site_id);
  os::make_process_folder(folder);
  mark_with_site(folder, spec.site_id);
  // The file is not synced, so a power cut could empty one that had been written again.
  if (owner_of(folder) != address) std::ofstream{folder / owner_file} << address << '\n';
}

// A plant's turbines, retired or not, by the stage that added them.
std::map<std::size_t, std::vector<TurbineId>> turbines_by_stage(std::uint16_t plant,
                                                                const Schedule& schedule) {
  const std::vector<EarlierStage>& earlier = schedule.config.earlier_stages;
  std::map<std::size_t, std::vector<TurbineId>> stages;
  for (TurbineId turbine = 0; turbine < schedule.config.turbines; ++turbine) {
    if (schedule.units[turbine].plant != plant) continue;
    const auto first_with = std::ranges::upper_bound(earlier, turbine, {}, &EarlierStage::turbines);
    stages[first_with - earlier.begin()].push_back(turbine);
  }
  return stages;
}

void add_plant_specs(std::uint16_t plant, const LaunchPlan& launch,
                     std::vector<ProcessSpec>& specs) {
  for (const auto& [stage, turbines] : turbines_by_stage(plant, launch.schedule)) {
    ProcessSpec spec{.title = fmt::format("plant {}", plant),
                     .program = launch.programs / "tidal-plant",
                     .data_folder = launch.data / fmt::format("plant-{}", plant),
                     .first_count = turbines.size(),
                     .site_id = launch.site_id};
    if (plant < launch.is_real.size() && launch.is_real[plant]) {
      spec.program = launch.programs / "tidal-turbine";
      spec.data_folder += "-real";  // what a model saved proves nothing about a device
    }
    if (stage > 0) {
      spec.title += fmt::format(" stage {}", stage);
      spec.data_folder += fmt::format("-stage-{}", stage);
    }
    for (const Group& group : launch.schedule.groups()) {
      if (!std::ranges::binary_search(turbines, group.first)) continue;
      spec.nodes.push_back({NodeId::turbine(group.first)});
      std::ranges::copy(group.units(), std::back_inserter(spec.units));
    }
    specs.push_back(std::move(spec));
  }
}

// Of a controller's folder. A name with a dot is that of somebody's copy.
std::optional<TurbineId> first_unit_in(const std::filesystem::path& folder) {
  constexpr std::string_view prefix = "turbine-";
  const std::string name = folder.filename();
  if (!name.starts_with(prefix) || folder.has_extension()) return std::nullopt;
  TurbineId unit = 0;
  const auto parsed = std::from_chars(&name[prefix.size()], name.data() + name.size(), unit);
  return parsed.ec == std::errc{} ? std::optional{unit} : std::nullopt;
}

// A law that is missing must keep no unit that has run from starting again.
std::vector<Hash> first_laws_of(const ProcessSpec& spec, const LaunchPlan& launch) {
  std::map<std::string, Hash> by_name{{"", launch.first_law}};
  std::vector<Hash> laws;
  for (const TurbineId unit : spec.units) {
    const std::string& name = launch.schedule.config.types.of(unit).law;
    if (!by_name.contains(name))
      by_name[name] = law::fingerprint_named(name, launch.laws).value_or(launch.first_law);
    laws.push_back(by_name[name]);
  }
  return laws;
}

}  // namespace

void require_in_config(const Share& share, const ArrayConfig& config) {
  require_in_config("host", share.hosts, config.hosts.size());
  require_in_config("plant", share.plants, config.plants.size());
  require_in_config("gateway", share.gateways, config.gateways.size());
}

std::vector<ProcessSpec> planned_processes(const LaunchPlan& launch) {
  require_in_config(launch.share, launch.schedule.config);

  // Plants start first, because the other nodes must adopt the time that the plants have saved.
  std::vector<ProcessSpec> specs;
  for (const auto plant : launch.share.plants) add_plant_specs(plant, launch, specs);
  for (const Instance each : launch.share.instances(launch.schedule)) {
    if (!each.node.is_replica() || launch.schedule.is_spare(each.host)) continue;
    specs.push_back(controller_spec(each, launch));
  }
  std::erase_if(specs, [](const ProcessSpec& spec) { return spec.nodes.empty(); });
  for (const auto gateway : launch.share.gateways) {
    require_certificate(gateway, launch);
    specs.push_back({.nodes = {{NodeId::gateway(gateway)}},
                     .title = fmt::format("gateway {}", gateway),
                     .program = launch.programs / "tidal-gateway",
                     .data_folder = launch.data / gateway_folder_name(gateway),
                     .site_id = launch.site_id});
  }
  return specs;
}

// These names are part of the disk format. The host appears only if the replica has moved away from
// its first host.
std::string controller_folder_name(Instance replica, const Schedule& schedule) {
  const auto [node, host] = replica;
  const std::string name = fmt::format("turbine-{}-seat-{}", node.unit, node.index);
  const bool is_first = node.unit < schedule.units.size() &&
                        host == schedule.units[node.unit].replicas[node.index].first_host;
  return is_first ? name : fmt::format("{}-host-{}", name, host);
}

ProcessSpec controller_spec(Instance controller, const LaunchPlan& launch) {
  const auto [node, host] = controller;
  const Group& group = launch.schedule.units[node.unit].group;
  const std::string turbines =
      group.size == 1 ? fmt::format("turbine {}", group.first)
                      : fmt::format("turbines {}-{}", group.first, group.first + group.size - 1);
  const auto units = group.units();
  return {.nodes = {controller},
          .title = fmt::format("{} seat {} host {}", turbines, node.index, host),
          .program = launch.programs / "tidal-controller",
          .data_folder = launch.data / controller_folder_name(controller, launch.schedule),
          .units = {units.begin(), units.end()}};
}

ProcessSpec plant_spec(TurbineId turbine, const LaunchPlan& launch) {
  const std::uint16_t plant = launch.schedule.units[turbine].plant;
  std::vector<ProcessSpec> specs;
  add_plant_specs(plant, launch, specs);
  auto spec = specs.begin();
  for (const auto& [stage, turbines] : turbines_by_stage(plant, launch.schedule)) {
    if (std::ranges::count(turbines, turbine) > 0) break;
    ++spec;
  }
  return *spec;
}

std::optional<std::filesystem::path> renumbered_folder_of(const ProcessSpec& gateway,
                                                          const Schedule& schedule) {
  const std::string address = to_string(schedule.gateways[gateway.first().unit]);
  for (std::size_t number = 0; number < limits::gateways; ++number) {
    const auto other = gateway.data_folder.parent_path() / gateway_folder_name(number);
    std::error_code broken;
    const bool is_left_over = number >= schedule.gateways.size() && exists(other, broken);
    if (owner_of(other) == address || is_left_over) return other;
  }
  return std::nullopt;
}

void prepare(const ProcessSpec& spec, const Schedule& schedule) {
  if (::access(spec.program.c_str(), X_OK) != 0) {
    os::fail_to("run " + spec.program.string(), "build all of Tidal with `make`");
  }
  for (const Instance node : spec.nodes) os::require_free(os::PortAddress::of(node, schedule));
  if (const NodeId node = spec.first(); node.is_gateway()) {
    const GatewayConfig& gateway = schedule.config.gateways[node.unit];
    require_free_if_present(gateway.http_address, gateway.http_port);
    if (gateway.modbus.port != 0)
      require_free_if_present(gateway.modbus.address, gateway.modbus.port);
    return claim_gateway_folder(spec, schedule);
  }
  if (!os::make_process_folder(spec.data_folder)) {
    os::fail_to("use the folder " + spec.data_folder.string(),
                "mount its disk, or choose one that this user may write to");
  }
  os::lock_folder(spec.data_folder);
  if (spec.first().is_turbine()) claim_plant_folder(spec.data_folder, spec.site_id);
  if (spec.first().is_replica()) {
    const Group& group = schedule.units[spec.first().unit].group;
    os::DiskFile file{spec.data_folder / os::store_file_name, os::GroupStore::file_bytes(group)};
    os::require_readable(spec.data_folder,
                         os::GroupStore{file, group, 0, os::these_formats()}.foreign_format());
  }
}

std::vector<std::filesystem::path> controller_folders_in(const std::filesystem::path& data) {
  std::vector<std::filesystem::path> folders;
  for (const auto& parent : {data, data / released_folder_name}) {
    std::error_code absent;
    std::ranges::copy_if(std::filesystem::directory_iterator{parent, absent},
                         std::back_inserter(folders),
                         [](const auto& entry) { return first_unit_in(entry).has_value(); });
  }
  return folders;
}

// If the folder's unit begins no group now, any state in it names the wrong unit.
void require_same_group(const std::filesystem::path& folder, const LaunchPlan& launch) {
  const std::optional<TurbineId> first = first_unit_in(folder);
  if (!first || *first >= launch.schedule.units.size()) return;
  const Group& group = launch.schedule.units[*first].group;
  os::DiskFile file{folder / os::store_file_name, os::GroupStore::file_bytes(group)};
  os::GroupStore{file, group, launch.site_id}.require_same_group(folder);
}

void require_same_groups(const LaunchPlan& launch) {
  if (launch.share.hosts.empty()) return;
  for (const auto& folder : controller_folders_in(launch.data)) require_same_group(folder, launch);
}

void publish_args(os::SharedArgs& shared_args, const ProcessSpec& spec, const LaunchPlan& launch,
                  TrueTime origin, const std::function<NodeResources(Instance)>& resources_of,
                  const PinnedFiles& map_files) {
  std::vector<NodeConfig> node_configs;
  const auto node_args = [&](Instance self) {
    const NodeResources resources = resources_of(self);
    std::vector<NodeConfig> units = unit_configs_of(self, launch.schedule, launch.keyring);
    node_configs.insert(node_configs.end(), units.begin(), units.end());
    return os::NodeArgs{std::move(units), launch.crystal_of(self), origin,
                        launch.sync,      resources.core,          resources.records};
  };
  std::vector<std::byte> bytes;
  if (const Instance self = spec.nodes.front(); self.node.is_replica()) {
    os::pack(os::ControllerArgs{node_args(self), spec.data_folder, launch.site_id,
                                resources_of(self).status, resources_of(self).pressure,
                                resources_of(self).cores, launch.laws, first_laws_of(spec, launch)},
             bytes);
  } else if (self.node.is_gateway()) {
    Keyring keys;
    std::ranges::copy_if(
        launch.keyring.links, std::back_inserter(keys.links),
        [&](const LinkKeys& link) { return link.self == self && link.peer.node.is_monitor(); });
    os::pack(
        os::GatewayArgs{self.node.unit, launch.schedule,
                        peers_of(self, launch.schedule, launch.keyring), launch.token,
                        resources_of(self).records, spec.data_folder,
                        certificate_of(self.node.unit, launch), launch.names, launch.laws, keys},
        bytes);
  } else {
    os::PlantArgs args{{},
                       spec.data_folder,
                       launch.sea,
                       launch.first_cycle,
                       spec.first_count,
                       launch.config_folder,
                       launch.schedule.config.types,
                       map_files};
    for (const Instance station : spec.nodes) args.stations.push_back(node_args(station));
    os::pack(args, bytes);
  }
  shared_args.publish(bytes, node_configs);
}

}  // namespace tidal
