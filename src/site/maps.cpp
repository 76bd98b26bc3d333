#include "site/maps.hpp"

#include <map>

#include "config/config.hpp"
#include "site/keys.hpp"
#include "turbine/setup/turbine_map.hpp"

namespace tidal {

namespace fs = std::filesystem;

void require_sound_maps(const fs::path& folder, const Schedule& schedule,
                        const std::vector<bool>& is_real, const Share& share, MissingMaps missing) {
  const ArrayConfig& config = schedule.config;
  for (const std::uint16_t plant : share.plants) {
    if (!is_real[plant]) continue;
    std::vector<TurbineMap> maps;
    for (const TurbineId turbine : config.turbines_in_service()) {
      if (schedule.units[turbine].plant != plant) continue;
      if (missing == MissingMaps::allowed && !exists(map_file_in(folder, turbine))) continue;
      const TurbineType& type = config.types.of(turbine);
      maps.push_back(read_fitting_map(folder, turbine, type.ratings, type.signals));
    }
    require_separate_devices(maps);
  }
}

std::vector<TurbineId> write_maps(const fs::path& site, const Schedule& schedule,
                                  const std::vector<bool>& is_real) {
  std::error_code absent;
  std::vector<fs::path> drivers;
  for (const auto& entry : fs::directory_iterator{site / maps_folder_name, absent}) {
    if (entry.is_regular_file() && entry.path().extension() != ".toml") drivers.push_back(entry);
  }
  std::vector<TurbineId> missing;
  std::map<std::string, std::vector<fs::path>> files_at;
  for (const TurbineId turbine : schedule.config.turbines_in_service()) {
    const PlantConfig& plant = schedule.config.plants[schedule.units[turbine].plant];
    if (!is_real[schedule.units[turbine].plant]) continue;
    if (const fs::path map = map_file_in(site, turbine); is_regular_file(map, absent)) {
      files_at.try_emplace(plant.ports.address, drivers).first->second.push_back(map);
    } else {
      missing.push_back(turbine);
    }
  }
  for (const auto& [address, files] : files_at) {
    const fs::path folder = machine_folder(site, address) / maps_folder_name;
    fs::create_directories(folder);
    for (const fs::path& file : files) {
      // To overwrite a library in place would crash a program that has loaded it from here.
      fs::remove(folder / file.filename());
      fs::copy_file(file, folder / file.filename());
    }
  }
  return missing;
}

}  // namespace tidal
