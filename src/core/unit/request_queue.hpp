// Where operators' requests wait: to be proposed, if this replica leads, and then to be answered.
//
// Gateways send each request to all three replicas, so a change of leader loses none. Each replica
// answers for its own disk, and the gateway counts to two.
#pragma once

#include <optional>
#include <vector>

#include "core/unit/outbox.hpp"
#include "core/unit/setpoint_persister.hpp"

namespace tidal {

class RequestQueue {
 public:
  RequestQueue() { waiting_.reserve(limits::waiting_requests); }

  // Drops what is invalid or finds no room, but a stop pushes out the oldest. The gateway sends
  // again until it has its answers. A follower that forwards one has found it in no revision that
  // was decided up to `checked_through`, which a leader with a gap in its log cannot tell.
  void receive(const Request& request, NodeId from, Cycle now, Cycle checked_through = {});

  // For a proposal that builds on `setpoint_state` and has so much room left. Stops go first, then
  // those that name their cycle, and each kind in the order of its arrival.
  [[nodiscard]] Requests due(const SetpointState& setpoint_state, const RevisionLog& log,
                             Cycle cycle, std::size_t room_bytes) const;

  // One that the leader has had time to propose and has not: perhaps it cannot hear that gateway,
  // or cannot rule out a repeat. Stops go first. None unless the keeper's book is that of `cycle`.
  [[nodiscard]] std::optional<Request> overlooked(const SetpointPersister& persister,
                                                  Cycle cycle) const;

  // The earliest cycle that is named, if all that wait name theirs.
  [[nodiscard]] std::optional<Cycle> earliest_named_start() const;
  [[nodiscard]] bool is_empty() const { return waiting_.empty(); }

  // Answers a few that the keeper's book settles, and says whether there may be more. Call only
  // while that book is current.
  bool answer(const SetpointPersister& persister, Outbox& outbox);

  void discard_stale(Cycle now);

  void add_regions(Regions& regions) {
    if (!waiting_.empty()) add_region(regions, waiting_.front(), waiting_.back());
  }

 private:
  struct Waiting {
    Request request;
    Cycle since;
    Cycle checked_through;
    Recipients gateways;
  };

  std::vector<Waiting> waiting_;
};

}  // namespace tidal
