#include "lab/drill/switchboard.hpp"

#include "os/realtime.hpp"

namespace tidal::lab {
namespace {

constexpr std::size_t cores_per_relay = 4;

}  // namespace

Switchboard::Switchboard(const Schedule& schedule, const os::LabBlock& lab,
                         const std::vector<os::Core>& spare_cores, Random random)
    : lab_(lab), nodes_(all_nodes(schedule)), flood_(schedule, spare_cores, Random{random.next()}) {
  std::vector<Address> relay_addresses;
  while (relays_.size() * cores_per_relay < os::allowed_cores().size()) {
    relay_addresses.push_back(
        relays_.emplace_back(schedule, flood_, spare_cores, Random{random.next()}).address());
  }
  for (const NodeId node : nodes_) {
    // One relay for all that a node sends, so that only the scenario reorders it.
    lab_.panel(node).relay = relay_addresses[random.below(relay_addresses.size())];
    for (const Peer& peer : peers_of(node, schedule, SiteKey{})) peers_[node].push_back(peer.id);
  }
}

void Switchboard::set_links(const LinkTable& links, Crew& crew) {
  links_ = std::make_shared<LinkTable>(links);
  for (Relay& relay : relays_) relay.set_links(links_);
  crew.for_each(nodes_, [this](NodeId node) {
    for (const NodeId peer : peers_.at(node)) reroute(node, peer);
  });
}

void Switchboard::set_garbage(NodeId victim, double per_s) {
  flood_.set_rate(victim, per_s);
  for (const NodeId peer : peers_.at(victim)) reroute(peer, victim);
}

void Switchboard::reroute(NodeId from, NodeId to) {
  const Impairment impairment = links_->between(from, to);
  os::Route route = os::Route::direct;
  if (impairment.is_cut()) {
    route = os::Route::dropped;
  } else if (impairment != Impairment{} || flood_.is_aimed_at(to)) {
    route = os::Route::relayed;
  }
  // Most routes stay as they are, and a write would evict them from their sender's cache.
  if (lab_.route(from, to) != route) lab_.route(from, to) = route;
}

}  // namespace tidal::lab
