// A new site's config: deploy/array.toml, comments and all, with the site's machines filled in.
#pragma once

#include <string>
#include <vector>

#include "core/base/ids.hpp"

namespace tidal {

struct SiteSketch {
  TurbineId turbines = 0;
  std::vector<std::string> hosts;  // "ADDRESS" or "ADDRESS:ZONE"
  std::vector<std::string> plants;
  std::vector<std::string> gateways;
  std::string data = "/var/lib/tidal";
  std::vector<std::string> spares;  // like hosts, and numbered after them
};

// Throws InputError for a malformed address.
std::string commented_config(const SiteSketch& sketch);

}  // namespace tidal
