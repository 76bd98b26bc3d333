// Takes a lock to the gateways. A lock has no label, so each copy that a gateway reads applies.
#pragma once

#include "client/client.hpp"

namespace tidal::gateway {

// A copy to this path applies however late, so it must not go on from a gateway that may have it.
inline constexpr std::string_view last_copy_path = "/api/v1/lock";

// Posts the lock to `path`, as Client::post_in_turn does. With `chooses_anew`, first through the
// gateway that now hears the most units.
using PostLock = std::function<Reply(const std::string& path, bool chooses_anew)>;

// Repeats it once if its answer is lost, or if its gateway hung or got no answer from a unit.
// The first copy applies only up to `last_cycle` of its first turbine, if that is given.
Reply send_lock(const PostLock& post, std::optional<Cycle> last_cycle = {});

}  // namespace tidal::gateway
