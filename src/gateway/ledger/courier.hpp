// How a ledger reaches its copies at the other gateways: over TLS on a site, and by hand in a test.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "core/base/time.hpp"

namespace tidal::gateway {

// Takes a message to another gateway's Ledger::answer. Later, and within `courier_patience`, it
// brings the reply, or an empty one.
using Courier = std::function<void(std::uint16_t gateway, std::string message,
                                   std::function<void(const std::string&)> replied)>;

inline constexpr Duration courier_patience = 1s;

}  // namespace tidal::gateway
