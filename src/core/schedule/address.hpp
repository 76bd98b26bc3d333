// Addresses as people write them: IPv4 in dotted form, and a gateway's URL.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/schedule/schedule.hpp"

namespace tidal {

std::optional<std::uint32_t> parse_ip(std::string_view dotted);
std::string format_ip(std::uint32_t ip);  // "10.0.0.7"
std::string to_string(Address address);   // "10.0.0.7:20003"

// A gateway speaks only TLS, unless it listens on a loopback address.
bool needs_tls(const GatewayConfig& gateway);

std::string http_host_of(const GatewayConfig& gateway);  // the name or address in its URL
std::string url_of(const GatewayConfig& gateway);        // "https://10.0.8.1:8443"

}  // namespace tidal
