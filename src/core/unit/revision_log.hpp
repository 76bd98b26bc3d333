// One replica's own record of the latest decided revisions: the request that each came from, and
// the setpoints that resulted.
//
// The agreed state has room for few receipts, and a busy turbine needs hundreds. But a decided
// receipt never changes, so it need not be sent again: each replica copies the new ones out of
// every decided state. A replica that was away while some receipts came and went has a gap in its
// log, which is never filled. It cannot tell whether a request that is old enough to lie in the gap
// is a repeat. As leader it takes such a request only from a follower that has ruled that out.
//
// A stop is made even if no gateway can check its idempotency key. So the log keeps the last keyed
// stops of its generation for much longer, and a gateway asks about those first. Nor does a
// leader take one of them again. The log also keeps the last use of any key, through cold starts
// too. Both go to disk with the revisions that made them. A refusal is a use as well, and a
// replica that has missed a use learns of it from the peers that are in its generation.
#pragma once

#include <optional>
#include <vector>

#include "core/base/hash.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {

class RevisionLog {
 public:
  explicit RevisionLog(const SetpointState& state, const UsedKeys& keys = {});

  // `requests` are the inputs of the step that made this decided state, if they are at hand.
  void extend(const SetpointState& state, const Requests& requests);
  void note_key(const Request& request, AssignedRevision assigned, std::int64_t delay_cycles = 0);
  void note_use(const KeyUse& use);
  void on_new_generation(HistoryPoint own, const SetpointState& decided);
  void start_over(const SetpointState& state);
  void forget_old(Cycle now);
  void forget_keyed_stops(Cycle now, Duration cycle_length);

  [[nodiscard]] std::optional<AssignedRevision> revision_of(const Request& request) const;
  [[nodiscard]] std::optional<AssignedRevision> keyed_stop_of(const Request& request) const;

  // For a decided request: whether it is a bare keyed stop whose key may have made an earlier one.
  [[nodiscard]] bool may_repeat_a_stop(const Request& request) const;

  // The last use of a key that this replica has seen, or else the last isolated one.
  // A gateway that has no claim for it knows that it has lost some keys.
  [[nodiscard]] KeyUse last_key_use(const SetpointState& state) const {
    return keys_.last_use.merged_with({state.isolated_use.gateway, state.isolated_use.latest});
  }
  [[nodiscard]] const UsedKeys& keys() const { return keys_; }

  // Whether it has every revision that the request can have become, so far as they are decided.
  [[nodiscard]] bool covers(const Request& request) const {
    return starts_after(request, dropped_start_);
  }

  // Whether the request is none of the revisions whose receipts `state` has dropped. The
  // state must descend from the last one that the log was given.
  [[nodiscard]] bool rules_out(const Request& request, const SetpointState& state) const;

  // As that revision left them, if this replica saw it.
  [[nodiscard]] std::optional<Setpoints> setpoints_of(Revision revision) const;

  [[nodiscard]] Version version() const { return version_; }

  void add_regions(Regions& regions);

 private:
  struct LoggedRevision {
    RequestId request{};
    Cycle start;
    std::optional<Setpoints> setpoints;
  };

  void drop_oldest(std::size_t count);
  [[nodiscard]] Revision last_dropped() const { return version_.revision - std::ssize(entries_); }

  Version version_;                             // of the newest entry
  Cycle dropped_start_;                         // of the revision just before the oldest entry
  std::optional<Setpoints> dropped_setpoints_;  // likewise
  std::vector<LoggedRevision>
      entries_;  // reserved, so that a quiet turbine touches none of the memory
  UsedKeys keys_;
  StopId last_stop_{};  // as of the newest entry
  // The last cycle in which a stop may have started that `keys_` lacks, or zero. It is not saved,
  // so a replica that restarts takes every earlier stop for one that it has missed.
  Cycle missed_stop_;
  bool has_just_missed_stop_ = false;
  Cycle aged_in_;  // by the last `forget_keyed_stops`
};

}  // namespace tidal
