// Which nodes have links to each other, the keys of those links, and the NodeConfig that gives one
// node its share of both.
//
// Each link has its own key, derived from the site key. The site key stays with the site's
// engineer: a machine gets a keyring, and a node gets only the keys of its own links. A link's key
// also depends on the host at each end, so a replica on one host cannot impersonate the same
// replica on another.
//
// Keys are rotated in three steps: every node accepts the new key, then every node sends with it,
// then every node drops the old one. Nodes that are one step apart understand each other, so
// nothing has to happen simultaneously and nothing is negotiated.
#pragma once

#include <array>
#include <concepts>
#include <optional>
#include <span>
#include <vector>

#include "core/base/codec.hpp"
#include "core/base/ids.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

using SiteKey = std::array<std::uint8_t, 32>;
using LinkKey = std::array<std::uint8_t, 16>;
using Tag = std::array<std::uint8_t, 16>;  // a message authentication code (MAC)

Tag authenticate(const LinkKey& key, Bytes bytes);
bool is_authentic(const LinkKey& key, Bytes bytes, const Tag& tag);

// One end of a link.
struct LinkKeys {
  Instance self;
  Instance peer;
  LinkKey key{};
  std::optional<LinkKey> alternate_key;  // also accepted, during a rotation
};

struct Keyring {
  std::vector<LinkKeys> links;  // sorted by `self`, then `peer`

  // Returns null if the keyring lacks that link.
  [[nodiscard]] const LinkKeys* find(Instance self, Instance peer) const;
};

// Every instance to which `self` has a link. Of each node's instances, the planned one is first.
std::vector<Instance> partners_of(Instance self, const Schedule& schedule);

// The keys of all the links of `instances`.
Keyring keyring_of(std::span<const Instance> instances, const Schedule& schedule,
                   const SiteKey& site_key,
                   const std::optional<SiteKey>& alternate_site_key = std::nullopt);

// The other end of a link.
struct Peer {
  NodeId id;
  Address address;
  LinkKey key{};
  std::optional<LinkKey> alternate_key;
  HostId host = no_host;
  HostId own_host = no_host;       // of this end
  bool initially_assigned = true;  // until an Assignment says otherwise
  bool is_on_spare = false;
  bool shares_zone = false;     // with this end
  HostId zone = no_host;        // see number_zones
  std::uint32_t second_ip = 0;  // zero if it is not on network 1
  // The units whose rows the link carries. A distant peer has none. Between a gateway and a
  // monitor, all rows count as unit 0's.
  Group group{};
  LinkBudget budget{};  // of what this end sends
  // For tests that lose, delay or forge one kind of message. This end then sends every row whole,
  // in a frame of its own, and has no budget.
  bool sends_rows_singly = false;

  [[nodiscard]] Instance instance() const { return {id, host}; }
  [[nodiscard]] bool has_sealed(Bytes bytes, const Tag& tag) const {
    return is_authentic(key, bytes, tag) ||
           (alternate_key && is_authentic(*alternate_key, bytes, tag));
  }
};

// Everything that a replica or a turbine needs from the schedule and the keyring. Its `peers` are
// those of its node, so they are the same for all the units of a group.
struct NodeConfig {
  NodeId self;
  Address address;
  Hash schedule{};  // Schedule::timing_fingerprint
  Timetable timetable;
  Bounded<Peer, limits::links> peers;
  HostId host = no_host;
  bool initially_assigned = true;
  bool was_added = false;                                  // its unit was, by a stage
  Bounded<Instance, limits::hosts_per_replica> instances;  // of this node; the planned one is first
  Duration spare_after{};
  Ratings ratings;
  std::uint32_t second_ip = 0;  // as in Peer
  SignalTable signals{};
  TypeTag type{};  // of the ratings and the signals
  Group group{self.unit};

  [[nodiscard]] NodeId node() const { return group.node_of(self); }
  [[nodiscard]] NetworkIndex networks() const { return second_ip != 0 ? 2 : 1; }
};

// The keyring must hold all of the node's links.
std::vector<Peer> peers_of(Instance self, const Schedule& schedule, const Keyring& keyring);
NodeConfig node_config_of(Instance self, const Schedule& schedule, const Keyring& keyring);
// For each unit in service of a group's node, in order.
std::vector<NodeConfig> unit_configs_of(Instance node, const Schedule& schedule,
                                        const Keyring& keyring);
std::vector<NodeConfig> unit_configs_of(Instance node, const Schedule& schedule,
                                        const SiteKey& site_key);

// For the node's planned instance.
std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const Keyring& keyring);
NodeConfig node_config_of(NodeId node, const Schedule& schedule, const Keyring& keyring);
std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const SiteKey& site_key);
NodeConfig node_config_of(NodeId node, const Schedule& schedule, const SiteKey& site_key);

// For tests and the simulator, which derive the keys from the site key. These are templates only so
// that `{unit, index}` cannot be mistaken for an Instance.
std::vector<Peer> peers_of(std::same_as<Instance> auto self, const Schedule& schedule,
                           const SiteKey& site_key) {
  return peers_of(self, schedule, keyring_of({&self, 1}, schedule, site_key));
}
NodeConfig node_config_of(std::same_as<Instance> auto self, const Schedule& schedule,
                          const SiteKey& site_key) {
  return node_config_of(self, schedule, keyring_of({&self, 1}, schedule, site_key));
}

}  // namespace tidal
