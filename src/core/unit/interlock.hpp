// Maintenance locks: the software's part of lockout-tagout. While anyone holds a lock on a turbine,
// nothing starts it.
//
// A lock is a stop that also adds its holder to the unit's LockSet, which is replicated and saved
// with the setpoints. While that set is not empty, the unit takes no request that would start the
// turbine. An unlock only removes a holder. Like a start it must name the newest stop, and every
// lock is one, so an unlock that was delayed cannot remove a lock that was taken after it was sent.
//
// Disks can be lost, and a control law can be wrong. So each command carries the set to the
// turbine, whose actuator saves it, and holds the turbine stopped whatever is commanded. If the
// unit then cold-starts from disks that are older than the turbine's set, its next step takes those
// locks again.
//
// If the turbine's disk is old too, only a gateway can tell; see core/unit/seal.hpp.
#pragma once

#include <optional>

#include "core/wire/ground_state.hpp"

namespace tidal {

// Old disks can bring back holders who have long unlocked, so a lost lock may find no room. Nothing
// shows who is still at work. This lock then stands for the oldest, until an engineer removes it.
inline constexpr LockId displaced_holders{UINT64_MAX};

// Adds them all. If they do not fit, the oldest others give way to `displaced_holders`.
void add_holders(Locks& locks, const Locks& added);

inline bool is_lock(const Change& change) { return !change.lock.empty(); }
inline bool is_unlock(const Change& change) { return change.unlock.has_value(); }
inline bool would_start(const Change& change) {
  return change.run.value_or(false) || change.release_stop.has_value();
}

// Whether the change would start a locked turbine, or add more locks than there is room for.
bool is_barred_by_locks(const LockSet& locks, const Change& change);

bool raises_a_limit(const Setpoints& present, const Change& change);

// Whether locks bar it, or the unit is held and it is a start, an unlock or a higher limit, or the
// hold that it was for is over.
bool is_barred(const SetpointState& state, const Change& change);

// For a change that is not barred, and is decided in `cycle`.
void apply_to_locks(LockSet& locks, const Change& change, Cycle cycle);

// The request with which a step restores the locks that the turbine knows and `state` has lost.
std::optional<Request> relock_request(const SetpointState& state, const LockSet& at_turbine,
                                      Cycle cycle);

}  // namespace tidal
