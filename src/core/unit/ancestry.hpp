// A cold start from old disks forks a unit's history. Both branches then count the same marks, and
// no clock can be trusted to order them. So a unit's state names the generations that it comes
// from, and how far it followed each. Whatever was saved at a point that is not among those may be
// lost.
#pragma once

#include "core/wire/ground_state.hpp"

namespace tidal {

// Whether a state of this generation and ancestry has taken in all that was saved up to the point.
// False also if it has forgotten that generation.
bool descends_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry);

// Whether it has come from there by cold starts alone. A confirmation takes in only what its
// gateway knew, and a latched stop raises no mark, so the point does not show whether that gateway
// knew one.
bool descends_directly_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry);

// Whether it certainly has not taken that in.
bool has_forked_from(HistoryPoint point, GenerationId generation, const Ancestry& ancestry);

// For a cold start from that point.
void add_ancestor(SetpointState& state, HistoryPoint point);

// For a cold start that was forced from the point which has just been added.
void override_last_ancestor(Ancestry& ancestry);

// Whether a force has given up all that this generation saved later. That ends if a confirmation
// joins a later point of it, since a gateway has then shown a loss.
bool is_overridden(GenerationId generation, const Ancestry& ancestry);

// For a confirmation that has retaken what was saved there.
void join_ancestor(SetpointState& state, HistoryPoint point);

}  // namespace tidal
