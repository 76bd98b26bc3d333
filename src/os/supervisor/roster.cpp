#include "os/supervisor/roster.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "os/disk_file.hpp"
#include "os/record_ring.hpp"
#include "os/shell/controller.hpp"
#include "os/shell/plant.hpp"
#include "os/socket_address.hpp"
#include "os/this_build.hpp"
#include "os/udp_socket.hpp"
#include "schedule/address.hpp"

namespace tidal::os {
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

// Empty if it needs none.
std::string certificate_of(std::uint16_t gateway, const Launch& launch) {
  return needs_tls(launch.schedule.config.gateways[gateway]) ? launch.certificate : "";
}

void require_certificate(std::uint16_t gateway, const Launch& launch) {
  const GatewayConfig& config = launch.schedule.config.gateways[gateway];
  if (!needs_tls(config) || ::access(launch.certificate.c_str(), R_OK) == 0) return;
  throw InputError(fmt::format(
      "gateway {} is to serve on {}, which needs TLS, but {} cannot be read; `tidal init` "
      "makes one",
      gateway, config.http_address, launch.certificate.string()));
}

Post plant_post(std::uint16_t plant, const Launch& launch) {
  Post post{.title = fmt::format("plant {}", plant),
            .program = launch.programs / "tidal-plant",
            .data_folder = launch.data / fmt::format("plant-{}", plant)};
  for (TurbineId turbine = 0; turbine < launch.schedule.config.turbines; ++turbine) {
    if (launch.schedule.units[turbine].plant == plant) {
      post.nodes.push_back(NodeId::turbine(turbine));
    }
  }
  return post;
}

void add_controller_posts(HostId host, const Launch& launch, std::vector<Post>& posts) {
  for (TurbineId turbine = 0; turbine < launch.schedule.config.turbines; ++turbine) {
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      if (launch.schedule.units[turbine].replicas[seat].host != host) continue;
      posts.push_back(
          {.nodes = {NodeId::replica(turbine, seat)},
           .title = fmt::format("turbine {} seat {} host {}", turbine, seat, host),
           .program = launch.programs / "tidal-controller",
           .data_folder = launch.data / fmt::format("turbine-{}-seat-{}", turbine, seat)});
    }
  }
}

// Seat by seat, so that every unit has its two disks before any has its third. A real host's
// replicas all have the first turn.
void deal_disk_turns(std::vector<Post>& posts) {
  constexpr std::size_t saves_per_turn = 50;
  std::size_t dealt = 0;
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    for (Post& post : posts) {
      if (post.nodes.front().seat != seat) continue;
      post.disk_turn = static_cast<std::uint8_t>(dealt++ / saves_per_turn % limits::disk_turns);
    }
  }
}

}  // namespace

Roster roster_of(const Launch& launch) {
  const ArrayConfig& config = launch.schedule.config;
  require_in_config("host", launch.share.hosts, config.hosts.size());
  require_in_config("plant", launch.share.plants, config.plants.size());
  require_in_config("gateway", launch.share.gateways, config.gateways.size());

  // Plants go first, as theirs is the saved time that the rest must find.
  Roster roster;
  for (const auto plant : launch.share.plants) roster.posts.push_back(plant_post(plant, launch));
  for (const HostId host : launch.share.hosts) add_controller_posts(host, launch, roster.posts);
  std::erase_if(roster.posts, [](const Post& post) { return post.nodes.empty(); });
  deal_disk_turns(roster.posts);
  for (const auto gateway : launch.share.gateways) {
    require_certificate(gateway, launch);
    roster.posts.push_back({.nodes = {NodeId::gateway(gateway)},
                            .title = fmt::format("gateway {}", gateway),
                            .program = launch.programs / "tidal-gateway",
                            .data_folder = launch.data / fmt::format("gateway-{}", gateway)});
  }
  for (Post& post : roster.posts) {
    post.records = {roster.recording.size() * RecordRing::footprint,
                    post.nodes.size() * RecordRing::footprint};
    roster.recording.insert(roster.recording.end(), post.nodes.begin(), post.nodes.end());
  }
  return roster;
}

void prepare(const Post& post, const Schedule& schedule) {
  if (::access(post.program.c_str(), X_OK) != 0) {
    fail_to("run " + post.program.string(), "build all of Tidal with `make`");
  }
  for (const NodeId node : post.nodes) UdpSocket{schedule.address_of(node)};
  if (const NodeId node = post.nodes.front(); node.is_gateway()) {
    const GatewayConfig& gateway = schedule.config.gateways[node.unit];
    reserve_tcp({parse_ip(gateway.http_address).value_or(0), gateway.http_port});
    if (gateway.modbus.port != 0) {
      reserve_tcp({parse_ip(gateway.modbus.address).value_or(0), gateway.modbus.port});
    }
    std::error_code broken;  // a gateway without a disk must still carry a stop
    std::filesystem::create_directories(post.data_folder, broken);
    return;
  }
  lock_folder(post.data_folder);
  if (post.nodes.front().is_replica()) {
    DiskFile file{post.data_folder / store_file_name, StoreOf<DiskState>::file_bytes()};
    require_readable(post.data_folder, StoreOf<DiskState>{file, these_formats()}.foreign_format());
  }
}

std::vector<std::byte> brief_for(const Post& post, const Launch& launch, const CorePlan& cores,
                                 TrueTime origin) {
  const auto node_brief = [&](NodeId node) {
    return NodeBrief{charter_of(node, launch.schedule, launch.keyring), launch.crystal_of(node),
                     origin, launch.sync, cores.core_of.at(node)};
  };
  std::vector<std::byte> bytes;
  if (const NodeId node = post.nodes.front(); node.is_replica()) {
    pack(ControllerBrief{node_brief(node), post.records, post.data_folder, post.disk_turn}, bytes);
  } else if (node.is_gateway()) {
    pack(GatewayBrief{node.unit, launch.schedule, peers_of(node, launch.schedule, launch.keyring),
                      launch.token, post.records, post.data_folder,
                      certificate_of(node.unit, launch)},
         bytes);
  } else {
    PlantBrief brief{{}, post.records, post.data_folder, launch.sea, launch.first_cycle};
    for (const NodeId turbine : post.nodes) brief.turbines.push_back(node_brief(turbine));
    pack(brief, bytes);
  }
  return bytes;
}

}  // namespace tidal::os
