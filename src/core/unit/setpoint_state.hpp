// How operators' requests become revisions of a turbine's setpoints, each exactly once.
//
// A request is taken only in the last request_lifetime_cycles before its expiry, and its receipt is
// kept until after that. So a repeat always finds either its receipt or its expiry passed, however
// many gateways send it. The replicated state has room for only the newest receipts. For a busy
// turbine the leader looks up the rest in its own log (revision_log.hpp), and notes no request
// that it cannot rule out as a repeat.
//
// A revision takes effect a fixed time after the entry that holds it (in_force.hpp). A request for
// a later cycle is not taken until then, so it waits outside the state, and nothing can queue
// behind it.
//
// Requests can overtake each other, so their order of arrival does not show which was sent first. A
// request that would start the turbine must therefore name the newest stop, which its gateway does
// only if that stop was saved before the request reached it. A stop is named after its cycle and
// not its revision, because lost disks can take revision numbers back, and cycles never go back.
//
// A stop must get through where the limits beside it must not: in a hold, or once they are overdue.
// Two gateways may judge that differently, so both send the whole request, and the unit decides.
// Its receipt says what it has left out, so that every repeat gets the same answer.
#pragma once

#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

Orders with(Orders orders, const Change& change);
bool is_within(const Ratings& ratings, const Change& change);
// Limits that were saved under other ratings may lie beyond these. The ratings then hold.
Setpoints bounded_by(const Ratings& ratings, Setpoints setpoints);
// This depends on the laws in the build, which may differ between replicas, so no step may call it.
bool is_valid(const Change& change, const Ratings& ratings, Laws laws);
// Whether it sets parameters that this law does not take. No step may call this either.
bool is_for_other_law(const Change& change, Hash law, Laws laws);
bool is_stop(const Change& change);
bool is_bare_stop(const Change& change);  // one that sets no value besides
bool is_start(const Change& change);      // an order to run, a restart, or an unlock

// Whether it would start the turbine without knowing of the newest stop.
bool would_undo_a_stop(const SetpointState& state, const Request& request);

// For a conditional request: the newest revision that has set one of its values since the revision
// that it saw. Revisions only grow, so a repeat meets the same conflict, and needs no receipt. Lost
// disks can take revisions back, so a generation takes no conditional request that is older than
// it, and a number counts in full only if it is named with its generation. A share of the export
// limit conflicts in the same way with that of a higher order.
std::optional<Revision> conflict_of(const SetpointState& state, const Request& request);

// Whether another gateway may have served its idempotency key without its own gateway knowing. Once
// true, this also stays true.
bool may_repeat_a_key(const SetpointState& state, const Request& request);

// Whether its expiry is near enough, or past. Until then a request is neither taken nor refused.
bool is_within_reach(const Request& request, Cycle cycle);

// Whether the request has no receipt, its time has come, and none of the checks above refuses it.
bool is_due(const SetpointState& state, const Request& request, Cycle cycle);

// Whether the request, if it was ever taken, starts later than this. It goes by the expiry.
bool starts_after(const Request& request, Cycle start);

// Whether no earlier generation can have taken it.
bool postdates_generation(const SetpointState& state, const Request& request);

// Drops the receipts that nobody may ask about any more.
void drop_old_receipts(SetpointState& state, Cycle cycle);

// Refutes the turbine's run. Each node that saw the stop asks for this, and only the first counts.
void latch_again(SetpointState& state, StopId lost);

// Makes the request the next revision, if it is due.
void assign_revision(SetpointState& state, const Request& request, Cycle cycle);

struct AssignedRevision {
  Revision revision;
  Cycle start;
  Omission omission = Omission::none;
};

// What a receipt holds. It covers the change and the expiry, so an id that is
// used again never gets the answer to another request. An older receipt holds the request's own id.
RequestId receipt_id_of(const Request& request);

RequestId with_omission(RequestId receipt, Omission omission);
// Nothing unless `kept` was made from `receipt` in that way.
std::optional<Omission> omission_in(RequestId kept, RequestId receipt);
// As much of the change as a unit takes.
Change without(Change change, Omission omission);

// Null if it is none of these.
const Request* request_of(const Receipt& receipt, const Requests& requests);

std::optional<AssignedRevision> revision_of(const SetpointState& state, const Request& request);

// Visits the revisions that last set the values which `change` names.
void for_each_named(auto& last_set, const Change& change, auto visit) {
  if (change.power_limit_w) visit(last_set.power_limit);
  if (change.speed_limit_urad_s) visit(last_set.speed_limit);
  if (change.run) visit(last_set.run);
  if (change.tuning != Tuning{}) visit(last_set.tuning);
  if (change.export_share_w) visit(last_set.export_share);
}

}  // namespace tidal
