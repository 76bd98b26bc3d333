// What a replica knows in one wake, besides its state. Its parts read this, and cannot change it.
#pragma once

#include <algorithm>

#include "core/link/unit_links.hpp"
#include "core/unit/heard_peers.hpp"
#include "core/unit/setpoint_persister.hpp"
#include "core/unit/topology.hpp"

namespace tidal {

struct Outlook {
  [[nodiscard]] ReplicaIndex index() const { return topology.self.index; }
  [[nodiscard]] const Assignment& assignment() const { return persister.assignment(); }
  // As of the last confirmed state. It is blank in a unit that has never run.
  [[nodiscard]] const Configuration& configuration() const {
    return persister.state().configuration;
  }

  [[nodiscard]] Instance instance_of(ReplicaIndex peer) const {
    return {{topology.self.unit, peer}, assignment().hosts[peer]};
  }

  // These two are the Endpoint's, for a part of this unit or a gateway.
  [[nodiscard]] bool speaks(Instance peer, Format format) const;
  [[nodiscard]] std::array<Tag, 2> secrets(Instance peer, Hash nonce) const;

  // Whether the current schedule allows the unit to run on these hosts.
  [[nodiscard]] bool is_scheduled(const UnitHosts& hosts) const {
    return links.has_links_for(hosts) &&
           std::ranges::count(topology.instances, hosts[index()], &Instance::host) > 0;
  }

  // Whether a build with `laws` would step as this one does. Two that both lack the law do: they
  // agree that it is missing, and can then be given another.
  [[nodiscard]] bool computes_alike(Hash law, const LawFingerprints& laws) const {
    return contains(laws, law) == contains(build.laws, law);
  }

  // A peer counts only on the host that `seated` names. This replica may have heard of later ones.
  [[nodiscard]] int count_disks(const Assignment& seated, const auto& has_it) const {
    int disks = has_it(persister.on_disk()) ? 1 : 0;
    for (const ReplicaIndex peer : topology.peers) {
      if (assignment().hosts[peer] == seated.hosts[peer] && has_it(heard.from(peer).saved)) ++disks;
    }
    return disks;
  }

  const Topology& topology;
  const Build& build;
  const Endpoint& endpoint;
  const UnitLinks& links;
  const HeardPeers& heard;
  const SetpointPersister& persister;
  const Sample& sample;  // the latest from the turbine
  LocalTime now;
  Cycle cycle;
  ClockState clock_state;
  bool is_healthy;  // see Heartbeat
};

}  // namespace tidal
