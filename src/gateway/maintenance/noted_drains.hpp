// A unit keeps the drain of a host only if it has, or evacuated, a replica there. So no unit can
// keep that of an idle spare, or of a host that a spare has taken over from. The gateways note
// those in their ledger, and keep replicas and further drains away from such a host.
//
// A gateway that lacks a note cannot end it, but it audits whatever it does. So a note also ends
// with a later undrain of its host, or hand-back to it by name, that the audit trail shows.
#pragma once

#include "gateway/link/drainer.hpp"
#include "gateway/link/reconfigurer.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/store/audit_trail.hpp"

namespace tidal::gateway {

inline constexpr const char* noted_drain_kind = "noted_drain";

struct NotedDrain {
  DrainOwner owner{};
  std::string holder;  // the owner's account, whatever the place
  Cycle since;
};

class NotedDrains {
 public:
  NotedDrains(Ledger& ledger, Ledger& trail);

  // Looks in the trail for the ends of the drains that are noted.
  void advance(const EventLoop& loop);

  // None if no drain of the host is noted.
  [[nodiscard]] std::optional<DrainOwner> owner_of(HostId host) const;

  [[nodiscard]] bool is_held_by(HostId host, const std::string& holder) const;

  // Without a drain, it ends the host's.
  void note(HostId host, const std::optional<NotedDrain>& drain, Ledger::Settled settled = {});

  // One that the host's replicas might be evacuated to. Units choose among all that they hear.
  [[nodiscard]] std::optional<HostId> drained_spare_for(HostId host,
                                                        const Snapshot& snapshot) const;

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
    std::int64_t utc_ms = 0;
    std::optional<NotedDrain> drain;
  };

  void search(const AuditQuery& query);

  Ledger& ledger_;
  Ledger& trail_;
  std::map<HostId, LatestNote> notes_;
  std::int64_t searched_until_utc_ms_ = 0;
  nlohmann::json gaps_in_trail_;  // at the last search
  LocalTime next_search_;
  bool is_searching_ = false;
};

// Whether the host's drain needs a note, if the units of these replicas keep it.
bool needs_note(HostId host, const std::vector<NodeId>& kept_by, const Schedule& schedule);

}  // namespace tidal::gateway
