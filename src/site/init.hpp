// `tidal init` writes the site's folder, which stays with the engineer. In it is a folder for each
// machine, which is copied to that machine's /etc/tidal:
//
//   array.toml           the config, to be edited here and nowhere else
//   inventory.yml        the machines and what each runs, for Ansible
//   access.json          gives the command line access, with `--dir SITE`
//   maps/                a map for each real turbine, and any drivers, which the engineer supplies
//   site.key, ...        the secrets from which all others are derived
//   machines/<address>/  the config, the keys of that machine's own links, for a gateway the
//                        operators' token and a TLS certificate, and for a real plant its maps
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/base/ids.hpp"
#include "core/schedule/array_config.hpp"

namespace tidal {

std::uint32_t random_site_id();  // never zero

struct NewSite {
  TurbineId turbines = 0;
  std::vector<std::string> hosts;  // see parse_machine
  std::vector<std::string> plants;
  std::vector<std::string> gateways;
  std::string data = "/var/lib/tidal";
  std::vector<std::string> spares;  // like hosts, and numbered after them
  std::uint32_t id = random_site_id();
  TurbineId turbines_per_station = 1;
  std::optional<TurbineId> turbines_per_controller{};  // by default, as many as a station allows
  bool is_real = false;                                // every plant
};

// A new site's config: deploy/array.toml with its comments, and the site's machines filled in.
// Throws InputError for a malformed address.
std::string commented_config(const NewSite& new_site);

struct WrittenSite {
  std::vector<std::string> machines;  // their addresses
  bool schedule_changed = false;      // from the one in the machines' folders before
  bool is_uprated = false;            // likewise: a higher rated power or speed
  // Addresses that have ceased to run a gateway. The new inventory does not reach those services.
  std::vector<std::string> former_gateways;
  std::vector<TurbineId> missing_maps;  // real turbines that have none yet
  std::vector<TurbineId> retyped{};     // that have other ratings or signals than their machines
};

// With `new_site`, creates a site. Without, updates an existing site's folders from its config. No
// secret is ever replaced. `regroups` allows a change from groups of one, or back to them, which
// only machines that still have an earlier release's stores will take. Throws InputError.
WrittenSite init_site(const std::filesystem::path& site, const std::optional<NewSite>& new_site,
                      bool regroups = false);

// A keyring is handed out with the config that lies beside it, and a machine cannot start unless
// the two fit. Throws InputError if one that is made for `config` might not.
void require_same_links_in_copies(const std::filesystem::path& site, const ArrayConfig& config);

// The folder that stages and upgrades lock, and in which they note how far they have come.
std::filesystem::path stage_notes_in(const std::filesystem::path& site);

// It says that the config's last stage has moved its replicas, and so may be finished.
std::filesystem::path note_of_moves(const std::filesystem::path& site, const ArrayConfig& config);

}  // namespace tidal
