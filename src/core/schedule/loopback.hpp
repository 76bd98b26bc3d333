// A whole array on one machine: every host, plant and gateway has a loopback address of its own.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/schedule/schedule.hpp"

namespace tidal {

// All addresses lie in 127.`network`.0.0/16, so arrays on different networks can run side by side.
// Host h is in zone h % `zones`, if there are any. Throws InputError for an impossible size.
ArrayConfig loopback_config(std::size_t turbines, std::size_t hosts, std::size_t zones = 0,
                            std::size_t gateways = 2, std::uint8_t network = 1);

// The next `count` hosts for such a config, on its network and in its zones.
std::vector<HostConfig> more_loopback_hosts(const ArrayConfig& config, std::size_t count,
                                            HostRole role = HostRole::active);

// Adds that many spares, numbered after the other hosts.
ArrayConfig with_loopback_spares(ArrayConfig config, std::size_t spares);

}  // namespace tidal
