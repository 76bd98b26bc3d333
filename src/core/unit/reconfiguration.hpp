// How a running unit changes its control law, its format, or the host of one seat.
//
// Each replica says in its vote which next Configuration it is ready for. When all that stay in the
// unit name the same one, the leader makes it an input, and it is decided like any other. An
// engineer's order can make a replica want one, and so can a long silence when a spare stands by.
//
// To move a seat, the step leaves it vacant. For the agreement that is a restart of its holder,
// which only the other two can decide (core/unit/agreement.hpp). What is new is that the old
// holder's disk stays behind, and may still be offered at a cold start. Acknowledged setpoints must
// survive one lost disk, whichever of the two hosts is then asked. So the move goes in this order:
//
//   1. Both others save the step, and with it all that the old holder has helped to acknowledge.
//   2. Only then is the Assignment announced, and all links turn to the new host.
//   3. Both others save that Assignment, so no cold start can listen to the old host again.
//   4. Only then is the new host's process admitted, like any that has restarted.
//
// A cold start that finds a move half done carries it on, so an Assignment is never taken back.
// The model in spec/ loses a setpoint if any of these steps is left out.
#pragma once

#include <optional>

#include "core/wire/ground_state.hpp"

namespace tidal {

// The first seat whose host differs.
std::optional<ReplicaIndex> moved_replica(const Configuration& from, const Configuration& to);

// Whether `to` was made from this very configuration, and alters one thing.
bool is_one_change(const Configuration& from, const Configuration& to);

// A proposer whose own seat is to move only hands over the lead.
void reconfigure(GroundState& state, const Configuration& wanted, ReplicaIndex proposer);

}  // namespace tidal
