// Runs on each spare host, and says which replicas that host should run.
//
// It decides nothing. It only starts candidates, and the two survivors of each unit then give them
// the seat or do not (core/unit/reconfiguration.hpp). But a unit sees only its own three seats, and
// it takes the reports of many to tell a dead host from a dead process or a broken network.
//
// It remembers nothing across a restart, as the replicas keep telling it who holds their seats.
// It sends the gateways a heartbeat, since nobody else would miss an idle spare.
// A shell drives it as it would a gateway: receive, advance, transmit, and then look at `places`.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/wire/endpoint.hpp"

namespace tidal {

struct MonitorNodeConfig {
  HostId host = 0;
  Hash schedule{};
  Duration cycle_length{};
  Duration spare_after{};  // a little more for each spare, so that the first usually wins
  std::vector<Peer> peers;
};

MonitorNodeConfig monitor_node_config_of(HostId spare, const Schedule& schedule,
                                         const Keyring& keyring);

class SpareMonitor {
 public:
  // `on_disk` are the places that it ran before a restart. They run until they know better.
  SpareMonitor(const MonitorNodeConfig& node_config, Incarnation incarnation,
               std::span<const NodeId> on_disk, LocalTime now, Formats formats = {});

  void receive(Bytes bytes, LocalTime arrived);
  LocalTime advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  void relink(const MonitorNodeConfig& node_config);

  // Those that this host holds, and those for which it is a candidate.
  [[nodiscard]] const std::set<NodeId>& places() const { return places_; }

 private:
  struct Heard {
    MissingReplicas missing;
    LocalTime arrived;
  };

  struct HostState {
    int places = 0;
    int silent_places = 0;
    bool drained = false;
    std::vector<NodeId> overdue;  // silent to both survivors for long enough
  };

  [[nodiscard]] HostId holder_of(NodeId place) const;
  [[nodiscard]] std::map<HostId, HostState> survey() const;
  void assess(NodeId place, HostState& state) const;
  [[nodiscard]] std::optional<HostId> choose(const std::map<HostId, HostState>& hosts) const;

  MonitorNodeConfig node_config_;
  Endpoint endpoint_;
  std::vector<Instance> seats_;  // each with its first holder
  std::vector<NodeId> gateways_;
  std::vector<NodeId> heartbeats_;          // those of them to which one is due
  std::map<NodeId, Heard> reports_;         // by sender, and only fresh ones
  std::map<NodeId, LocalTime> candidates_;  // until when
  std::set<NodeId> unheard_;                // of those on disk
  std::optional<HostId> replacing_;
  std::set<NodeId> places_;
};

}  // namespace tidal
