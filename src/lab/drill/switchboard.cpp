#include "lab/drill/switchboard.hpp"

namespace tidal::lab {

Switchboard::Switchboard(const Schedule& schedule, const os::LabBlock& lab,
                         const std::vector<os::Core>& spare_cores, Random random)
    : schedule_(schedule),
      lab_(lab),
      nodes_(all_nodes(schedule)),
      flood_(schedule, spare_cores, Random{random.next()}) {
  for (const NodeId node : nodes_) {
    lab_.panel(node).forger = flood_.address();
    lab_.panel(node).link_random = Random{random.next()};
    for (const Peer& peer : peers_of(node, schedule, SiteKey{})) peers_[node].push_back(peer.id);
  }
}

void Switchboard::set_links(const LinkTable& links, Crew& crew) {
  links_ = links;
  crew.for_each(nodes_, [this](NodeId node) {
    for (const NodeId peer : peers_.at(node)) reroute(node, peer);
  });
}

void Switchboard::set_garbage(NodeId victim, double per_s) {
  flood_.set_rate(victim, per_s);
  for (const NodeId peer : peers_.at(victim)) reroute(peer, victim);
}

void Switchboard::reroute(NodeId from, NodeId to) {
  const os::Route route{number_of(links_.between(schedule_.planned(from), schedule_.planned(to))),
                        flood_.is_aimed_at(to)};
  // Most routes stay as they are, and a write would evict them from their sender's cache.
  if (lab_.route(from, to).load() != route) lab_.route(from, to) = route;
}

// Adds it to the block if it is new. The whole crew asks at once, nearly always for a known one.
std::uint16_t Switchboard::number_of(const Impairment& impairment) {
  std::uint16_t number = 0;
  const auto find = [&] {
    for (; number < impairments_; ++number) {
      if (lab_.impairment(number) == impairment) return true;
    }
    return false;
  };
  if (find()) return number;
  const std::scoped_lock lock{adding_impairment_};
  if (find()) return number;
  ensure(number < os::LabBlock::most_impairments, "a drill has too many kinds of bad link");
  lab_.impairment(number) = impairment;
  ++impairments_;
  return number;
}

}  // namespace tidal::lab
