// The site's one configuration file. deploy/array.toml is a commented example.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "config/site_names.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal {

inline constexpr const char* site_config_name = "array.toml";  // in the folder of `tidal init`
inline constexpr const char* up_config_name = "up.toml";  // in that of `tidal up`, which writes it

// A real turbine's map, given the folder that has the config. It goes by number, as names may
// change.
inline constexpr const char* maps_folder_name = "maps";
inline std::filesystem::path map_file_in(const std::filesystem::path& folder, TurbineId turbine) {
  return folder / maps_folder_name / (std::to_string(turbine) + ".toml");
}

// Where a machine keeps its files. These are not part of the schedule, so they may differ between
// machines.
struct SiteFiles {
  std::filesystem::path keyring = "keyring";
  std::filesystem::path gateway_token = "gateway.token";
  std::filesystem::path certificate = "gateway.pem";
  std::filesystem::path data = "data";
  double records_cap_mib = 1024;  // for each `tidal host` or `tidal up`
  std::uint32_t site_id = 0;      // marks the replicas' stores as this site's; zero for no mark
};

inline constexpr double smallest_records_cap_mib = 0.1;
inline constexpr double largest_records_cap_mib = 1e9;
inline constexpr double least_spare_after_s = 1;
inline constexpr double most_spare_after_s = 86'400;

struct SiteConfig {
  ArrayConfig array;
  SiteFiles files;
  SiteNames names;
  // For each plant. Gain: it drives devices, and not models. Off, so that no trial moves a real
  // turbine. Set it once `tidal-turbine check` has passed its maps. See journal/real-turbines.md.
  std::vector<bool> is_real{};
};

// Relative paths in the file are taken from the file's own folder. Both throw InputError.
SiteConfig read_config(const std::filesystem::path& file);
SiteConfig parse_config(std::string_view text, const std::filesystem::path& file = "config");

// The config in the folder of `tidal up` or `tidal init`. Throws InputError if there is none.
std::filesystem::path config_file_in(const std::filesystem::path& folder);

std::string to_toml(const SiteConfig& config);

// Whether a config has `turbines_per_controller`. Those of earlier releases lack it, and so one
// that does is read as having groups of one. Throws InputError.
bool states_group_size(std::string_view text);

// These three edit a config file as text, so that its comments survive.
//
// The text of a config that stated no size of group, with this one.
std::string with_group_size(std::string_view text, TurbineId size);
// The text to append to the file to begin the config's last stage.
std::string last_stage_toml(const ArrayConfig& config);
// The file's text once that stage's replicas have moved.
std::string with_stage_finished(const std::string& text);

}  // namespace tidal
