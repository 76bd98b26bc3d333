// A unit is the only authority on its locks and setpoints. But if all its disks go back to old
// copies, none of its nodes can tell that from a power cut. So each gateway is a *witness*: it
// keeps the last saved state that it saw (gateway/link/witness.hpp). The unit's Seal is what lets a
// witness tell whether the unit is behind that state. These are the unit's rules:
//
//  1. Each revision, configuration and run of the turbine raises `top`.
//  2. A cold start *holds* the unit. Its turbine stays stopped, and it takes no start, unlock or
//     higher limit. It *owes* each gateway the top that it started from, until that gateway has
//     checked it. So nothing that the unit does meanwhile can hide that it is behind.
//  3. It is released once every gateway has vouched for it. There is no timeout.
//  4. If a gateway objects, an engineer retakes what that gateway witnessed, and *confirms*. The
//     unit then stands in for the witnessed state, and owes the other gateways what that would.
//  5. An engineer may leave out a gateway that is away. The unit still owes it. If it returns and
//     objects, the unit is held again.
//
// During a hold, each vouch, confirmation and order makes `top` jump to a gateway's UTC. That only
// gives a cold start one more reason to block (cold_start.cpp). What is lost, and which order is
// the later, are told by descent (ancestry.hpp), so a wrong clock hides no loss.
// spec/witness.cpp searches every state of these rules.
#pragma once

#include "core/wire/ground_state.hpp"

namespace tidal {

// A bit for each, as in a Seal.
std::uint8_t parameters_set_by(const Change& change);

// For the request that has just become the newest revision.
void count_revision(Seal& seal, const Request& request);

// For a new configuration, or run of the turbine.
void count_change(Seal& seal);

// For a cold start.
void begin_hold(Seal& seal);

// Whether the testimony is on this round of this generation, and would change anything.
bool is_news(const Testimony& testimony, GenerationId generation, const Seal& seal);

// Does nothing unless the testimony is news.
void apply_testimony(SetpointState& state, const Testimony& testimony);

}  // namespace tidal
