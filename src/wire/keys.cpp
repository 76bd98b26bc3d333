#include "wire/keys.hpp"

#include <sodium.h>

#include <algorithm>

namespace tidal {
namespace {

static_assert(sizeof(SiteKey) == crypto_kdf_KEYBYTES);
static_assert(sizeof(LinkKey) == crypto_shorthash_siphashx24_KEYBYTES);
static_assert(sizeof(Tag) == crypto_shorthash_siphashx24_BYTES);

LinkKey key_between(NodeId a, NodeId b, const SiteKey& site_key) {
  const auto number = [](NodeId node) { return std::uint64_t{node.unit} << 8U | node.seat; };
  const std::uint64_t link = number(std::min(a, b)) << 32U | number(std::max(a, b));
  LinkKey key;
  crypto_kdf_derive_from_key(key.data(), key.size(), link, "tidalink", site_key.data());
  return key;
}

auto ends_of(const LinkKeys& link) { return std::pair{link.self, link.peer}; }

}  // namespace

// SipHash with a 128-bit result: a keyed function made for short inputs, which needs no nonce.
Tag authenticate(const LinkKey& key, Bytes bytes) {
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size(), key.data());
  return tag;
}

bool is_authentic(const LinkKey& key, Bytes bytes, const Tag& tag) {
  return crypto_verify_16(authenticate(key, bytes).data(), tag.data()) == 0;
}

const LinkKeys* Keyring::find(NodeId self, NodeId peer) const {
  const auto found = std::ranges::lower_bound(links, std::pair{self, peer}, {}, ends_of);
  return found != links.end() && ends_of(*found) == std::pair{self, peer} ? &*found : nullptr;
}

std::vector<NodeId> partners_of(NodeId node, const Schedule& schedule) {
  std::vector<NodeId> partners;
  if (node.is_gateway()) {
    for (std::size_t unit = 0; unit < schedule.units.size(); ++unit) {
      for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
        partners.push_back(NodeId::replica(static_cast<TurbineId>(unit), seat));
      }
    }
    return partners;
  }
  for (Seat seat = 0; seat <= turbine_seat; ++seat) {
    if (seat != node.seat) partners.push_back({node.unit, seat});
  }
  if (node.is_turbine()) return partners;
  const auto& distant = schedule.units[node.unit].replicas[node.seat].distant_peers;
  partners.insert(partners.end(), distant.begin(), distant.end());
  for (std::size_t gateway = 0; gateway < schedule.gateways.size(); ++gateway) {
    partners.push_back(NodeId::gateway(static_cast<std::uint16_t>(gateway)));
  }
  return partners;
}

Keyring keyring_of(std::span<const NodeId> nodes, const Schedule& schedule, const SiteKey& site_key,
                   const std::optional<SiteKey>& spare_site_key) {
  Keyring keyring;
  for (const NodeId node : nodes) {
    for (const NodeId partner : partners_of(node, schedule)) {
      LinkKeys link{node, partner, key_between(node, partner, site_key)};
      if (spare_site_key) link.spare_key = key_between(node, partner, *spare_site_key);
      keyring.links.push_back(link);
    }
  }
  std::ranges::sort(keyring.links, {}, ends_of);
  return keyring;
}

std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const Keyring& keyring) {
  std::vector<Peer> peers;
  for (const NodeId partner : partners_of(node, schedule)) {
    const LinkKeys* link = keyring.find(node, partner);
    ensure(link != nullptr, "a node was started without the keys of its links");
    peers.push_back({partner, schedule.address_of(partner), link->key, link->spare_key});
  }
  return peers;
}

Charter charter_of(NodeId node, const Schedule& schedule, const Keyring& keyring) {
  Charter charter{.self = node,
                  .address = schedule.address_of(node),
                  .schedule = schedule.fingerprint,
                  .timetable = schedule.timetable(node.unit),
.ratings = schedule.config.ratings};
  for (const Peer& peer : peers_of(node, schedule, keyring)) charter.peers.push_back(peer);
  return charter;
}

std::vector<Peer> peers_of(NodeId node, const Schedule& schedule, const SiteKey& site_key) {
  return peers_of(node, schedule, keyring_of({&node, 1}, schedule, site_key));
}

Charter charter_of(NodeId node, const Schedule& schedule, const SiteKey& site_key) {
  return charter_of(node, schedule, keyring_of({&node, 1}, schedule, site_key));
}

}  // namespace tidal
