// Finds out whether the sender of a request over TCP still awaits the answer. A sender that closed
// while the network held its request cannot tell us until we have acknowledged that request, which
// the kernel would put off until the answer. So this acknowledges it, and waits for a round trip.
#pragma once

#include <optional>

#include "core/base/time.hpp"

namespace tidal::os {

// Also if it has closed only its sending half, which looks the same.
bool has_peer_closed(int socket);

// For one request.
class SenderWatch {
 public:
  // Nothing until a round trip has passed since the first call, unless the sender has left.
  std::optional<bool> has_left(int socket);

 private:
  std::optional<TrueTime> known_at_;
};

}  // namespace tidal::os
