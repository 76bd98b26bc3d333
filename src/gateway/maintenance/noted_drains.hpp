// A unit keeps the drain of a host only if it has, or evacuated, a replica there. So no unit can
// keep that of an idle spare, or of a host that a spare has taken over from. The gateways note
// those in their ledger, and keep replicas and further drains away from such a host.
#pragma once

#include "gateway/link/drainer.hpp"
#include "gateway/link/reconfigurer.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class NotedDrains {
 public:
  explicit NotedDrains(Ledger& ledger);

  // None if no drain of the host is noted.
  [[nodiscard]] std::optional<DrainOwner> owner_of(HostId host) const;

  // Without an owner, it ends the drain.
  void note(HostId host, std::optional<DrainOwner> owner, Ledger::Settled settled = {});

  // What forbids a drain of the host, though its units would agree: one of them has a replica on
  // another host, of whose drain only the gateways or other units know.
  [[nodiscard]] std::vector<DrainObstacle> obstacles_to(HostId host,
                                                        const Snapshot& snapshot) const;

  // None unless a goal would move a replica to a host with a noted drain. Then no goal is tried.
  [[nodiscard]] std::optional<ReconfigurationResult> refusal_of(
      const std::vector<Goal>& goals) const;

 private:
  struct LatestNote {
    LamportStamp stamp;
    std::optional<DrainOwner> owner;
  };

  Ledger& ledger_;
  std::map<HostId, LatestNote> notes_;
};

// Whether the host's drain needs a note, if the units of these replicas keep it.
bool needs_note(HostId host, const std::vector<NodeId>& kept_by, const Schedule& schedule);

}  // namespace tidal::gateway
