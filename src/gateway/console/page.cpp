#include "gateway/console/page.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <string_view>

namespace tidal::gateway {
namespace {

#include "page.inc"

}  // namespace

std::string console_page() { return {std::begin(page), std::end(page)}; }

std::string console_policy(std::span<const std::string> gateway_urls) {
  return fmt::format(
      "default-src 'none'; script-src {}; style-src {}; font-src data:; img-src data:; "
      "connect-src 'self' {}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
      script_hash, style_hash, fmt::join(gateway_urls, " "));
}

}  // namespace tidal::gateway
