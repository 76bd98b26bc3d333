// Runs on each spare host, and says which replicas that host should run.
//
// It decides nothing. It only starts candidates, and the two survivors of each unit then assign the
// replica to one or do not (reconfiguration.hpp). It is needed because a unit sees only its own
// three replicas, and it takes the reports of many units to tell a dead host from a dead process or
// a broken network. If no host is dead, it offers itself for one that is drained.
//
// It remembers nothing across a restart, since every frame from a replica shows its unit's
// assignment. It sends the gateways a heartbeat, because nobody else would notice that an idle
// spare had died. A shell drives it with `receive`, `advance` and `transmit`, and then runs what
// `replicas` lists.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/link/array_links.hpp"

namespace tidal {

struct MonitorNodeConfig {
  HostId host = 0;
  Hash schedule{};
  Duration cycle_length{};
  Duration spare_after{};
  std::vector<Peer> peers;
  std::vector<HostId> spares;  // in the order of the config
  std::vector<HostId> zones;   // by host
  NetworkIndex networks = 1;
};

MonitorNodeConfig monitor_node_config_of(HostId spare, const Schedule& schedule,
                                         const Keyring& keyring);

class SpareMonitor {
 public:
  // `on_disk` are the controllers that this host ran before a restart. They run again until they
  // learn that all their replicas are assigned elsewhere.
  SpareMonitor(const MonitorNodeConfig& config, Incarnation incarnation,
               std::span<const NodeId> on_disk, LocalTime now, Formats formats = {});

  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  LocalTime advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  void relink(const MonitorNodeConfig& config);

  // What its heartbeats say from now on.
  void set_report(const SpareReport& report) { report_ = report; }

  // The controllers to run: those with a replica that is assigned to this host, or for which it is
  // a candidate.
  [[nodiscard]] const std::set<NodeId>& replicas() const { return controllers_; }

 private:
  struct Received {
    MissingReplicas missing;
    LocalTime arrived;
  };

  struct HostEvidence {
    Duration delay{};               // for which this spare waits for it, if it is silent
    bool has_better_spare = false;  // by their zones
    int replicas = 0;
    int silent_replicas = 0;
    bool drained = false;
    std::vector<NodeId> overdue;  // silent to both survivors for long enough
    std::vector<NodeId> to_evacuate;

    // A drain that only a few units show is about to be refused, or has ended.
    [[nodiscard]] bool wants_spare() const { return 2 * std::ssize(to_evacuate) >= replicas; }
    [[nodiscard]] const std::vector<NodeId>& to_take() const {
      return drained ? to_evacuate : overdue;
    }
    [[nodiscard]] bool looks_dead() const { return 2 * silent_replicas >= replicas && !drained; }
  };

  [[nodiscard]] HostId host_of(NodeId replica) const;
  [[nodiscard]] HostId zone_of(HostId host) const;
  [[nodiscard]] bool is_in_used_zone(HostId spare, NodeId replica) const;
  [[nodiscard]] std::ptrdiff_t clashes_of(HostId spare, const std::vector<NodeId>& replicas) const;
  [[nodiscard]] Duration delay_for(const std::vector<NodeId>& replicas_of_host) const;
  [[nodiscard]] std::map<HostId, HostEvidence> assess_hosts() const;
  void assess(NodeId replica, HostEvidence& state) const;
  [[nodiscard]] bool is_wide_outage(const std::map<HostId, HostEvidence>& hosts) const;
  void time_silences(const std::map<HostId, HostEvidence>& hosts, LocalTime now);
  [[nodiscard]] bool is_to_be_replaced(HostId host, const HostEvidence& state, LocalTime now) const;
  void time_drains(const std::map<HostId, HostEvidence>& hosts, LocalTime now);
  [[nodiscard]] bool is_to_be_evacuated(HostId host, const HostEvidence& state,
                                        LocalTime now) const;
  [[nodiscard]] bool has_offered_in_vain(LocalTime now) const;
  [[nodiscard]] bool has_room_for(HostId host, const HostEvidence& state) const;
  [[nodiscard]] std::optional<HostId> choose(const std::map<HostId, HostEvidence>& hosts,
                                             LocalTime now) const;

  MonitorNodeConfig config_;
  ArrayLinks links_;
  std::vector<Instance> initial_instances_;  // each replica on the host that first had it
  std::map<NodeId, HostId> planned_hosts_;
  std::optional<SpareReport> report_;
  std::vector<Instance> gateways_;
  std::map<NodeId, Received> reports_;      // by sender, and only fresh ones
  std::map<NodeId, LocalTime> candidates_;  // until when
  std::set<NodeId> unheard_;                // of those on disk
  LocalTime wide_outage_seen_;  // last, or its own start, which may have been the end of one
  std::map<HostId, LocalTime> silent_since_;   // as far as reports have shown without a break
  std::map<HostId, LocalTime> drained_since_;  // likewise
  std::map<HostId, LocalTime> chosen_at_;      // when it last began to offer itself for each
  std::optional<HostId> replacing_;  // the last that it has chosen, while it runs any replica
  std::set<NodeId> replicas_;
  std::set<NodeId> controllers_;
  std::map<TurbineId, Group> groups_;  // by unit
};

}  // namespace tidal
