// Where operators' requests wait: to be written in a note, and then to be answered.
//
// Gateways send each request to all three replicas, so a change of leader loses none. Each replica
// answers for its own disk, and the gateway acknowledges once two have.
#pragma once

#include <optional>
#include <vector>

#include "core/unit/output.hpp"
#include "core/unit/setpoint_persister.hpp"

namespace tidal {

class RequestQueue {
 public:
  explicit RequestQueue(Laws laws = {}) : laws_(laws) {
    waiting_.reserve(limits::waiting_requests);
  }

  // In a full queue, a request that only waits for this replica's disk gives way. Failing that the
  // new one is dropped, unless it is a stop, which pushes out the oldest. The gateway sends again
  // until it has its answers. A follower that forwards a request has found it in no revision
  // decided up to `checked_through`, which helps a leader with a gap in its log.
  void receive(const Request& request, NodeId from, Cycle now, Cycle checked_through = {});

  // The requests for a note that follows `state` and has this much room left. Stops go first,
  // then those that name their start cycle, and each kind in the order of its arrival.
  [[nodiscard]] Requests due(const SetpointState& state, const RevisionLog& log, Cycle cycle,
                             std::size_t room_bytes) const;

  // Requests that the leader has had time to log, and has not. Perhaps it cannot hear that gateway,
  // or cannot rule out a repeat. Stops go first, and then those that have not been forwarded yet.
  // `state` is that of `cycle`.
  Requests take_to_forward(const SetpointState& state, const RevisionLog& log, Cycle cycle);

  [[nodiscard]] bool is_empty() const { return waiting_.empty(); }

  // Answers one wake's quota of the requests whose outcome is settled. Call only while the
  // persister's state is current. Up to `deputies_until`, a deputy may have been obeyed in a state
  // that the unit has since dropped.
  void answer(SetpointPersister& persister, Outbox& outbox, Cycle deputies_until = {});

  // The same for the requests that the write under way will save.
  void answer_with_save(const SetpointPersister& persister, Outbox& outbox);
  void on_save_finished(bool synced);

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
    bool is_answered_with_save = false;
    bool awaits_disk = false;
    Cycle forwarded_in;
  };

  [[nodiscard]] bool has_taken_its_key(const Request& request, const SetpointState& state,
                                       const Requests& chosen) const;

  Laws laws_;
  std::vector<Waiting> waiting_;
};

}  // namespace tidal
