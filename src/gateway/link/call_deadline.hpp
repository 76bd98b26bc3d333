// How long a change is still wanted. Whoever gives up on an order goes to another gateway, and may
// order the opposite there. So each call gets one deadline when it arrives, and every stage that
// makes it wait passes that on: a key's claim, a hold, and the unit's queue. The deadline stands
// still only while the call awaits its turn: behind earlier Modbus writes, for reports, or for its
// audit entry. Each of those waits has a bound of its own, and a hang of the gateway always counts.
//
// A call that the network has held up is older than its arrival, and only its closed connection
// shows that. So the deadline also ends when the sender leaves.
//
// No stage asks whether the change loosens anything, since a limit that is the lower one now may be
// the higher one a second later. Only a stop or a lock outlasts its deadline.
#pragma once

#include <functional>
#include <optional>

#include "core/base/time.hpp"

namespace tidal::gateway {

// Whether a client has closed its connection. It gives nothing for a while after it is first asked.
using SenderCheck = std::function<std::optional<bool>()>;

struct CallDeadline {
  LocalTime at = LocalTime::max();
  SenderCheck has_sender_left;  // empty if the call came through no socket

  // Wait for this before you trust the two below.
  [[nodiscard]] bool is_sender_known() const {
    return !has_sender_left || has_sender_left().has_value();
  }
  [[nodiscard]] bool is_abandoned() const {
    return has_sender_left && has_sender_left().value_or(false);
  }
  [[nodiscard]] bool is_over(LocalTime now) const { return now > at || is_abandoned(); }
};

}  // namespace tidal::gateway
