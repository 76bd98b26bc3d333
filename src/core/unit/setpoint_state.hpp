// How requests become revisions.
//
// A request is taken only in the last request_lifetime_cycles before its expiry, and its receipt is
// kept until after that. So a repeat always finds either its receipt or its expiry passed, and
// applies once however many gateways send it. The book has room for only the newest receipts. For
// a busy turbine the leader must find the rest in its own log (core/unit/revision_log.hpp), and
// proposes no request that it cannot rule out.
//
// Every revision starts start_lead_cycles after its decision. A request for a later cycle is not
// taken until then, so it waits outside the book and nothing can queue behind it.
//
// Requests overtake each other on the way here, so their order says nothing of which was sent
// first. One that would start the turbine must therefore name the newest stop, which its gateway
// does only if that stop was saved before the request arrived (gateway/link/known_stops.hpp). A
// stop is named after its cycle, because lost disks can take revisions back, and cycles never go
// back.
#pragma once

#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

Orders with(Orders orders, const Change& change);
bool is_within(const Ratings& ratings, const Change& change);
// Replicas may hold different laws, so a step must not ask this.
bool is_valid(const Change& change, const Ratings& ratings, Laws laws);
bool is_stop(const Change& change);
bool is_start(const Change& change);  // an order to run, or a restart

// Whether it would start the turbine without knowing of the newest stop.
bool would_undo_a_stop(const SetpointState& setpoint_state, const Request& request);

// The newest revision to set a value that the request would overwrite unseen, if there is one.
// Revisions only grow, so a conflict is for ever, and needs no receipt to refuse a repeat alike.
// Lost disks can take revisions back, so a formation takes no such request that is older than it.
std::optional<Revision> conflict_of(const SetpointState& setpoint_state, const Request& request);

// Whether another gateway may have served its idempotency key unbeknown to its own. Also for ever.
bool may_repeat_a_key(const SetpointState& setpoint_state, const Request& request);

// Whether its expiry is near enough, or past. Until then a request is neither taken nor refused.
bool is_within_reach(const Request& request, Cycle cycle);

// Whether the request is new to this book, its time has come, and nothing stands against it.
bool is_due(const SetpointState& setpoint_state, const Request& request, Cycle cycle);

// Whether the request, if it was ever taken, starts later than this. It goes by the expiry.
bool starts_after(const Request& request, Cycle start);

// Whether no earlier formation can have taken it.
bool postdates_generation(const SetpointState& setpoint_state, const Request& request);

// Puts in force what starts by `cycle`, and drops the receipts that nobody may ask about any more.
void advance_to(SetpointState& setpoint_state, Cycle cycle);

// Makes the request the next revision, if it is due.
void assign_revision(SetpointState& setpoint_state, const Request& request, Cycle cycle);

struct AssignedRevision {
  Revision revision;
  Cycle start;
};

std::optional<AssignedRevision> revision_of(const SetpointState& setpoint_state, RequestId request);

}  // namespace tidal
