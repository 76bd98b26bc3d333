// A new site's config: deploy/array.toml, comments and all, with the site's machines filled in.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/base/ids.hpp"

namespace tidal {

struct NewSite {
  TurbineId turbines = 0;
  std::vector<std::string> hosts;  // "ADDRESS" or "ADDRESS:ZONE"
  std::vector<std::string> plants;
  std::vector<std::string> gateways;
  std::string data = "/var/lib/tidal";
  std::vector<std::string> spares;  // like hosts, and numbered after them
};

// Throws InputError for a malformed address.
std::string commented_config(const NewSite& new_site);

// The site's folder, which stays with its engineer, and in it a folder for each machine:
//
//   array.toml           the config, to be edited here and nowhere else
//   inventory.yml        the machines and what each runs, for Ansible
//   access.json          lets the command line in, as `--dir SITE`
//   site.key, ...        the secrets that all others are cut from
//   machines/<address>/  the config, the keys of that machine's own links, and for a gateway the
//                        operators' token and its certificate: its /etc/tidal

struct WrittenSite {
  std::vector<std::string> machines;  // their addresses
  bool schedule_changed = false;      // from the one that their folders had
};

// With a sketch, begins a new site. Without, brings an existing one's folders into line with its
// config. No secret is ever replaced. Throws InputError.
WrittenSite init_site(const std::filesystem::path& site, const std::optional<NewSite>& new_site);

}  // namespace tidal
