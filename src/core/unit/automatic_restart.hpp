// How a unit ends a harmless stop by itself. The turbine says which stops are harmless
// (core/actuator/safe_stop.hpp), and the step decides when, so no gateway is needed.
//
// The unit waits until all has been *quiet* for the policy's time: pairs have come steadily, no
// sensor is bad, and nobody has stopped, locked or held the turbine. It then counts the restart
// against the last 24 hours, and waits until two disks have that count. Only then does its command
// grant the restart. The grant is no order: it lapses in the first cycle that is not quiet, and the
// turbine checks its own side again. With the day's restarts used up, the command refuses instead,
// and the stop needs a person from then on.
//
// Each unit waits a little longer by a time of its own, so that a farm does not start all at once.
#pragma once

#include "core/wire/frames.hpp"

namespace tidal {

// The part of a step that follows the entry's stop. `previous` is the cycle of the entry before.
// Returns whether the setpoint state has changed in a way that must go to two disks.
[[nodiscard]] bool follow_harmless_stop(GroundState& state, const LogEntry& entry, Cycle previous,
                                        const RestartRules& policy, Duration cycle_length);

// For the command. A law that has a trip to make, or may be hiding one, holds a grant back.
RestartVerdict restart_verdict(const GroundState& state);

// For disks that may have forgotten restarts: none is left until a day after `now`.
void spend_restarts(SetpointState& state, Cycle now);

// A cold start may skip cycles or repeat them, so the recent restarts count as made `now`.
void redate_restarts(SetpointState& state, Cycle now, Duration cycle_length);

}  // namespace tidal
