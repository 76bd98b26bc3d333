// Each pair of nodes that talk shares a key of its own, derived from the site's. The site's key
// stays with its engineer: a machine is given a keyring, and a node only the keys of its own links.
// A key also depends on the host at each end, so a replica on one host cannot pass for the same
// replica on another.
//
// A key is changed in three steps: everyone accepts the new one, then everyone seals with it, then
// everyone drops the old. Nodes that are one step apart understand each other, so nothing has to
// happen at the same moment, and nothing is negotiated.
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
using Tag = std::array<std::uint8_t, 16>;

Tag authenticate(const LinkKey& key, Bytes bytes);
bool is_authentic(const LinkKey& key, Bytes bytes, const Tag& tag);

// One end of a link.
struct LinkKeys {
  Instance self;
  Instance peer;
  LinkKey key{};
  std::optional<LinkKey> spare_key;  // also accepted, while the key is being changed
};

struct Keyring {
  std::vector<LinkKeys> links;  // sorted by `self`, then `peer`

  // Null if it is not on this ring.
  [[nodiscard]] const LinkKeys* find(Instance self, Instance peer) const;
};

// Everyone that `self` may talk to. Of each node's instances the planned one is first.
std::vector<Instance> partners_of(Instance self, const Schedule& schedule);

// The keys of all the links of `instances`.
Keyring keyring_of(std::span<const Instance> instances, const Schedule& schedule,
                   const SiteKey& site_key,
                   const std::optional<SiteKey>& spare_site_key = std::nullopt);

// The other end of a link.
struct Peer {
  NodeId id;
  Address address;
  LinkKey key{};
  std::optional<LinkKey> spare_key;
  HostId host = no_host;
  HostId own_host = no_host;       // of this end
  bool initially_assigned = true;  // until an Assignment says otherwise
  bool is_on_spare = false;

  [[nodiscard]] Instance instance() const { return {id, host}; }
  [[nodiscard]] bool has_sealed(Bytes bytes, const Tag& tag) const {
    return is_authentic(key, bytes, tag) || (spare_key && is_authentic(*spare_key, bytes, tag));
  }
};

// All that a replica or a turbine needs to know of the schedule and the keys.
struct NodeConfig {
  NodeId self;
  Address address;
  Hash schedule{};
  Timetable timetable;
  Bounded<Peer, limits::links> peers;
  HostId host = no_host;
  bool initially_assigned = true;
  Bounded<Instance, limits::hosts_per_replica> instances;  // of this node; the planned one is first
  Duration spare_after{};
  Ratings ratings;
};

// The ring must hold all the node's links.
std::vector<Peer> peers_of(Instance self, const Schedule& schedule, const Keyring& keyring);
NodeConfig node_config_of(Instance self, const Schedule& schedule, const Keyring& keyring);

// For the node's planned instance.
std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const Keyring& keyring);
NodeConfig node_config_of(NodeId node, const Schedule& schedule, const Keyring& keyring);
std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const SiteKey& site_key);
NodeConfig node_config_of(NodeId node, const Schedule& schedule, const SiteKey& site_key);

// These are templates only so that `{unit, index}` cannot be taken for an Instance.
std::vector<Peer> peers_of(std::same_as<Instance> auto self, const Schedule& schedule,
                           const SiteKey& site_key) {
  return peers_of(self, schedule, keyring_of({&self, 1}, schedule, site_key));
}
NodeConfig node_config_of(std::same_as<Instance> auto self, const Schedule& schedule,
                          const SiteKey& site_key) {
  return node_config_of(self, schedule, keyring_of({&self, 1}, schedule, site_key));
}

}  // namespace tidal
