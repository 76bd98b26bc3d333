#include "core/unit/topology.hpp"

namespace tidal {

Topology::Topology(const NodeConfig& config)
    : self(config.self),
      peers{static_cast<ReplicaIndex>((self.index + 1) % replicas_per_unit),
            static_cast<ReplicaIndex>((self.index + 2) % replicas_per_unit)},
      timetable(config.timetable),
      host(config.host),
      initially_assigned(config.initially_assigned),
      was_added(config.was_added),
      is_in_group(config.group.size > 1),
      instances(config.instances),
      spare_after(config.spare_after),
      type(config.type) {
  for (const ReplicaIndex peer : peers) both_peers.push_back({self.unit, peer});
  planned_hosts[self.index] = instances[0].host;
  for (const Peer& peer : config.peers) {
    if (peer.id.is_gateway()) gateways.push_back(peer.id);
    if (peer.id.is_monitor()) monitors.push_back(peer.id);
    if (!peer.id.is_replica()) continue;
    // The planned instance is listed first.
    if (peer.id.unit == config.group.first && planned_hosts[peer.id.index] == no_host)
      planned_hosts[peer.id.index] = peer.host;
  }
}

}  // namespace tidal
