// One replica's own record of the latest decided revisions: the request that each came from, and
// the setpoints that it left.
//
// A proposal has room for few receipts, and a busy turbine needs hundreds. But a decided receipt
// never changes, so it need not travel again. Each replica copies the new ones out of every decided
// book. One that has been away while some came and went has a gap. Nobody fills it: that replica
// cannot vouch for a request that is old enough to lie in the gap, and newer ones never can.
// As leader it takes such a request only from a follower that has ruled it out.
#pragma once

#include <optional>
#include <vector>

#include "core/base/hash.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {

class RevisionLog {
 public:
  explicit RevisionLog(const SetpointState& setpoint_state);

  // `requests` are the inputs of the step that made this decided book, if they are at hand.
  void extend(const SetpointState& setpoint_state, const Requests& requests);
  void forget_old(Cycle now);

  [[nodiscard]] std::optional<AssignedRevision> revision_of(const Request& request) const;

  // Whether it has every revision that the request can have become, so far as they are decided.
  [[nodiscard]] bool covers(const Request& request) const {
    return starts_after(request, lost_start_);
  }

  // Whether the request is none of the revisions whose receipts `setpoint_state` has dropped. The
  // book must descend from the last one that the log was given.
  [[nodiscard]] bool rules_out(const Request& request, const SetpointState& setpoint_state) const;

  // As that revision left them, if this replica saw it.
  [[nodiscard]] std::optional<Setpoints> setpoints_of(Revision revision) const;

  [[nodiscard]] Version version() const { return version_; }

  void add_regions(Regions& regions);

 private:
  struct Entry {
    RequestId request{};
    Cycle start;
    std::optional<Setpoints> setpoints;
  };

  void start_over(const SetpointState& setpoint_state);
  void drop_oldest(std::size_t count);
  [[nodiscard]] Revision last_lost() const { return version_.revision - std::ssize(entries_); }

  Version version_;                          // of the newest entry
  Cycle lost_start_;                         // of the revision just before the oldest entry
  std::optional<Setpoints> lost_setpoints_;  // likewise
  std::vector<Entry> entries_;  // reserved, so that a quiet turbine pays for none of the room
};

}  // namespace tidal
