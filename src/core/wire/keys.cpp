#include "core/wire/keys.hpp"

#include <sodium.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/schedule/link_budget.hpp"
#include "core/schedule/placement.hpp"

namespace tidal {
namespace {

static_assert(sizeof(SiteKey) == crypto_kdf_KEYBYTES);
static_assert(sizeof(LinkKey) == crypto_shorthash_siphashx24_KEYBYTES);
static_assert(sizeof(Tag) == crypto_shorthash_siphashx24_BYTES);

// A group has the name of its first unit. So that no key of that unit alone, or of a group of
// another size, can speak for it, the sizes of both ends are part of the derivation.
std::array<char, crypto_kdf_CONTEXTBYTES> context_of(Instance low, Instance high,
                                                     const Schedule& schedule) {
  const auto size_of = [&](Instance end) {
    return static_cast<char>(end.node.is_in_unit() ? schedule.units[end.node.unit].group.size : 1);
  };
  if (size_of(low) == 1 && size_of(high) == 1) return {'t', 'i', 'd', 'a', 'l', 'i', 'n', 'k'};
  return {'g', 'r', 'o', 'u', 'p', 's', size_of(low), size_of(high)};
}

LinkKey key_between(Instance a, Instance b, const Schedule& schedule, const SiteKey& site_key) {
  constexpr HostId host_mask = 0xfff;
  static_assert(limits::hosts < host_mask && monitor_node_index < 16);
  const auto number = [](Instance end) {
    return std::uint64_t{end.node.unit} << 16U | std::uint64_t{end.node.index} << 12U |
           (end.host & host_mask);
  };
  const std::uint64_t link = number(std::min(a, b)) << 32U | number(std::max(a, b));
  LinkKey key;
  crypto_kdf_derive_from_key(key.data(), key.size(), link,
                             context_of(std::min(a, b), std::max(a, b), schedule).data(),
                             site_key.data());
  return key;
}

constexpr auto ends_of = [](const LinkKeys& link) { return std::pair{link.self, link.peer}; };

// Finding a host's controllers takes a pass over all units, so the answers are kept.
using ControllersByHost = std::map<HostId, std::vector<NodeId>>;

// A group's four nodes have links to each other. Gateways and spare monitors have links to every
// controller, and between the two kinds.
std::vector<NodeId> linked_nodes(NodeId node, const Schedule& schedule) {
  std::vector<NodeId> nodes;
  if (node.is_gateway() || node.is_monitor()) {
    for (const Group& group : schedule.groups()) {
      for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
        nodes.push_back(NodeId::replica(group.first, index));
      }
    }
  } else {
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
      if (index != node.index) nodes.push_back({node.unit, index});
    }
  }
  if (node.is_turbine()) return nodes;
  for (std::size_t gateway = 0; gateway < schedule.gateways.size(); ++gateway) {
    if (!node.is_gateway()) nodes.push_back(NodeId::gateway(static_cast<std::uint16_t>(gateway)));
  }
  for (const Location& spare : schedule.spares) {
    if (!node.is_monitor()) nodes.push_back(NodeId::monitor(spare.host));
  }
  return nodes;
}

// A spare runs the controllers of one dead host, and those read each other's clocks.
// Otherwise a small array that has lost two hosts would have no link left between its groups. They
// form a de Bruijn graph, in which each has at most four peers and is a few links from every other.
std::set<NodeId> distant_peers_on_spare(NodeId self, const Schedule& schedule,
                                        ControllersByHost& known) {
  static_assert(limits::distant_peers >= 4);
  const HostId host = schedule.planned(self).host;
  std::vector<NodeId>& all = known[host];
  if (all.empty()) all = schedule.controllers_on(host);
  const auto own = static_cast<std::size_t>(std::ranges::find(all, self) - all.begin());
  std::set<NodeId> peers;
  for (const std::size_t other : {2 * own, 2 * own + 1, own / 2, (own + all.size()) / 2}) {
    peers.insert(all[other % all.size()]);
  }
  peers.erase(self);
  return peers;
}

// See Peer::group.
Group group_between(NodeId self, NodeId peer, const Schedule& schedule) {
  if (!self.is_in_unit()) return peer.is_in_unit() ? schedule.units[peer.unit].group : Group{};
  const Group& own = schedule.units[self.unit].group;
  return peer.is_in_unit() && peer.unit != own.first ? Group{own.first, 0} : own;
}

// Distant clocks are read only between planned instances, and between the instances on one spare.
std::vector<Instance> find_partners(Instance self, const Schedule& schedule,
                                    ControllersByHost& known) {
  self = schedule.node_of(self);
  std::vector<Instance> partners;
  for (const NodeId node : linked_nodes(self.node, schedule)) {
    const auto instances = schedule.instances_of(node);
    partners.insert(partners.end(), instances.begin(), instances.end());
  }
  if (!self.node.is_replica()) return partners;
  if (schedule.is_spare(self.host)) {
    for (const NodeId distant : distant_peers_on_spare(self.node, schedule, known)) {
      partners.push_back({distant, self.host});
    }
  }
  if (self != schedule.planned(self.node)) return partners;
  for (const NodeId distant :
       schedule.units[self.node.unit].replicas[self.node.index].distant_peers) {
    partners.push_back(schedule.planned(distant));
  }
  return partners;
}

}  // namespace

// SipHash with a 128-bit result: a MAC designed for short inputs, which needs no nonce.
Tag authenticate(const LinkKey& key, Bytes bytes) {
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size(), key.data());
  return tag;
}

bool is_authentic(const LinkKey& key, Bytes bytes, const Tag& tag) {
  return crypto_verify_16(authenticate(key, bytes).data(), tag.data()) == 0;
}

const LinkKeys* Keyring::find(Instance self, Instance peer) const {
  const auto found = std::ranges::lower_bound(links, std::pair{self, peer}, {}, ends_of);
  return found != links.end() && ends_of(*found) == std::pair{self, peer} ? &*found : nullptr;
}

std::vector<Instance> partners_of(Instance self, const Schedule& schedule) {
  ControllersByHost known;
  return find_partners(self, schedule, known);
}

Keyring keyring_of(std::span<const Instance> instances, const Schedule& schedule,
                   const SiteKey& site_key, const std::optional<SiteKey>& alternate_site_key) {
  Keyring keyring;
  std::set<Instance> nodes;
  for (const Instance part : instances) nodes.insert(schedule.node_of(part));
  ControllersByHost known;
  for (const Instance self : nodes) {
    std::vector<Instance> partners = find_partners(self, schedule, known);
    std::ranges::sort(partners);
    for (const Instance partner : partners) {
      LinkKeys link{self, partner, key_between(self, partner, schedule, site_key)};
      if (alternate_site_key)
        link.alternate_key = key_between(self, partner, schedule, *alternate_site_key);
      keyring.links.push_back(link);
    }
  }
  return keyring;
}

std::vector<Peer> peers_of(Instance self, const Schedule& schedule, const Keyring& keyring) {
  self = schedule.node_of(self);
  const std::vector<HostId> zones = number_zones(schedule.config.hosts);
  const auto zone_of = [&](Instance end) {
    return end.host < zones.size() ? zones[end.host] : no_host;
  };
  std::vector<Peer> peers;
  for (const Instance partner : partners_of(self, schedule)) {
    const LinkKeys* link = keyring.find(self, partner);
    ensure(link != nullptr, "a node was started without the keys of its links");
    const Group group = group_between(self.node, partner.node, schedule);
    peers.push_back({.id = partner.node,
                     .address = schedule.address_of(partner),
                     .key = link->key,
                     .alternate_key = link->alternate_key,
                     .host = partner.host,
                     .own_host = self.host,
                     .initially_assigned = partner == schedule.initial_instance(partner.node),
                     .is_on_spare = schedule.is_spare(partner.host),
                     .shares_zone = zone_of(partner) == zone_of(self),
                     .zone = zone_of(partner),
                     .second_ip = schedule.second_ip_of(schedule.address_of(partner)),
                     .group = group,
                     .budget = link_budget(schedule.config, group.size, self.node, partner.node)});
  }
  return peers;
}

NodeConfig node_config_of(Instance self, const Schedule& schedule, const Keyring& keyring) {
  const std::vector<EarlierStage>& stages = schedule.config.earlier_stages;
  const TurbineType& type = schedule.config.types.of(self.node.unit);
  NodeConfig node_config{.self = self.node,
                         .address = schedule.address_of(self),
                         .schedule = schedule.timing_fingerprint,
                         .timetable = schedule.timetable(self.node.unit),
                         .host = self.host,
                         .initially_assigned = self == schedule.initial_instance(self.node),
                         .was_added = !stages.empty() && self.node.unit >= stages.front().turbines,
                         .instances = schedule.instances_of(self.node),
                         .spare_after = schedule.config.spare_after,
                         .ratings = type.ratings,
                         .second_ip = schedule.second_ip_of(schedule.address_of(self)),
                         .signals = table_of(type.signals),
                         .type = type.tag(),
                         .group = schedule.units[self.node.unit].group};
  for (const Peer& peer : peers_of(self, schedule, keyring)) node_config.peers.push_back(peer);
  return node_config;
}

std::vector<NodeConfig> unit_configs_of(Instance node, const Schedule& schedule,
                                        const Keyring& keyring) {
  std::vector<NodeConfig> configs;
  for (const TurbineId unit : schedule.units[node.node.unit].group.units()) {
    configs.push_back(
        node_config_of(Instance{{unit, node.node.index}, node.host}, schedule, keyring));
  }
  return configs;
}

std::vector<NodeConfig> unit_configs_of(Instance node, const Schedule& schedule,
                                        const SiteKey& site_key) {
  return unit_configs_of(node, schedule, keyring_of({&node, 1}, schedule, site_key));
}

std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const Keyring& keyring) {
  return peers_of(schedule.planned(node), schedule, keyring);
}

NodeConfig node_config_of(NodeId node, const Schedule& schedule, const Keyring& keyring) {
  return node_config_of(schedule.planned(node), schedule, keyring);
}

std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const SiteKey& site_key) {
  return peers_of(schedule.planned(node), schedule, site_key);
}

NodeConfig node_config_of(NodeId node, const Schedule& schedule, const SiteKey& site_key) {
  return node_config_of(schedule.planned(node), schedule, site_key);
}

}  // namespace tidal
