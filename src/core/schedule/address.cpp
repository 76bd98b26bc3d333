#include "core/schedule/address.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tidal {

std::optional<std::uint32_t> parse_ip(std::string_view dotted) {
  std::uint32_t ip = 0;
  for (int dots_left = 3; dots_left >= 0; --dots_left) {
    const std::string_view part =
        dotted.substr(0, dots_left > 0 ? dotted.find('.') : dotted.size());
    std::uint8_t byte = 0;
    const auto [end, error] = std::from_chars(part.begin(), part.end(), byte);
    const bool looks_octal = part.size() > 1 && part.front() == '0';  // other tools would differ
    if (error != std::errc{} || end != part.end() || looks_octal) return std::nullopt;
    ip = ip << 8U | byte;
    dotted.remove_prefix(std::min(part.size() + 1, dotted.size()));
  }
  return ip;
}

// These two do without fmt, because the controller uses them and does not link it.
std::string format_ip(std::uint32_t ip) {
  const auto byte = [ip](unsigned shift) { return std::to_string(ip >> shift & 255U); };
  return byte(24) + '.' + byte(16) + '.' + byte(8) + '.' + byte(0);
}

std::string to_string(Address address) {
  return format_ip(address.ip) + ':' + std::to_string(address.port);
}

bool needs_tls(const GatewayConfig& gateway) { return !gateway.http_address.starts_with("127."); }

std::string http_host_of(const GatewayConfig& gateway) {
  if (!gateway.http_name.empty()) return gateway.http_name;
  return gateway.http_address == "0.0.0.0" ? gateway.ports.address : gateway.http_address;
}

std::string url_of(const GatewayConfig& gateway) {
  return fmt::format("{}://{}:{}", needs_tls(gateway) ? "https" : "http", http_host_of(gateway),
                     gateway.http_port);
}

}  // namespace tidal
