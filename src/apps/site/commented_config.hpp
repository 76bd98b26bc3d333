// A new site's config: deploy/array.toml, with its comments, and the site's machines for its own.
#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidal {

struct SiteSketch {
  TurbineId turbines = 0;
  std::vector<std::string> hosts;  // "ADDRESS" or "ADDRESS:ZONE"
  std::vector<std::string> plants;
  std::vector<std::string> gateways;
  std::string data = "/var/lib/tidal";
};

// Throws InputError for an address that is none.
std::string commented_config(const SiteSketch& sketch);

}  // namespace tidal
