// The site's folder, which stays with its engineer, and in it a folder for each machine:
//
//   array.toml           the config, to be edited here and nowhere else
//   inventory.yml        the machines and what each runs, for Ansible
//   access.json          lets the command line in, as `--dir SITE`
//   site.key, ...        the secrets that all others are cut from
//   machines/<address>/  the config, the keys of that machine's own links, and for a gateway the
//                        operators' token and its certificate: its /etc/tidal
#pragma once

#include <filesystem>
#include <optional>

#include "apps/site/commented_config.hpp"

namespace tidal {

struct WrittenSite {
  std::vector<std::string> machines;  // their addresses
  bool schedule_changed = false;      // from the one that their folders had
};

// With a sketch, begins a new site. Without, brings an existing one's folders into line with its
// config. No secret is ever replaced. Throws InputError.
WrittenSite init_site(const std::filesystem::path& site, const std::optional<SiteSketch>& sketch);

}  // namespace tidal
