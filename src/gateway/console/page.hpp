// The operators' console, as built from console/: one page that holds its script, style and font.
#pragma once

#include <span>
#include <string>

namespace tidal::gateway {

std::string console_page();

// Its Content-Security-Policy: it runs only its own script, loads nothing, cannot be framed, and
// speaks only to the gateway that served it and those at these URLs.
std::string console_policy(std::span<const std::string> gateway_urls);

}  // namespace tidal::gateway
