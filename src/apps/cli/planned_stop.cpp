#include "apps/cli/planned_stop.hpp"

#include <fmt/format.h>

#include "client/upgrade.hpp"
#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/orders/setpoints.hpp"
#include "law/installed_libraries.hpp"
#include "migration/folders/migrate.hpp"
#include "migration/folders/regroup.hpp"
#include "migration/to_live.hpp"
#include "os/system.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {
namespace {

class PlannedStopCheck {
 public:
  explicit PlannedStopCheck(const std::filesystem::path& config)
      : folder_(absolute(config).parent_path()),
        site_(read_config(config)),
        build_(gateway::target_build_in(os::program_folder(), plan(site_.array))),
        laws_(build_.controller.laws) {}

  std::vector<std::string> run(const std::optional<gateway::Fleet>& fleet) {
    for (std::size_t plant = 0; plant < site_.is_real.size(); ++plant) {
      if (site_.is_real[plant]) check_maps(plant);
    }
    check_libraries();
    attempt([&] { check_data(); });
    attempt([&] {
      migration::require_ready_for_groups(
          {.schedule = build_.schedule, .data = site_.files.data, .site_id = site_.files.site_id});
    });
    for (const std::string& law : fleet.value_or(gateway::Fleet{}).laws) {
      check_law(migration::successor_of_law(std::stoull(law, nullptr, 16)), "the array");
    }
    return obstacles_;
  }

 private:
  void attempt(const std::function<void()>& check) {
    try {
      check();
    } catch (const InputError& error) {
      obstacles_.emplace_back(error.what());
    }
  }

  // A turbine without a map here is another machine's, or is not running now either.
  void check_maps(std::size_t plant) {
    const ArrayConfig& array = site_.array;
    std::vector<TurbineId> turbines = array.turbines_in_service();
    std::erase_if(turbines, [&](TurbineId turbine) {
      return build_.schedule.units[turbine].plant != plant ||
             !exists(map_file_in(folder_, turbine));
    });
    const PinnedMaps pinned = pin_maps(folder_, turbines, array.types);
    const PlantMaps maps = read_pinned_maps(pinned.files, folder_, turbines, array.types);
    for (const auto& refusal : maps.refused) obstacles_.push_back(refusal.second);
    for (const auto& sound : maps.sound) attempt([&] { make_driver(sound.second); });
  }

  void check_libraries() {
    for (const auto& library : law::installed_libraries(folder_ / law::laws_folder_name)) {
      laws_.insert(gateway::text_of(library.fingerprint));
      attempt([&] { std::ignore = library.files(); });
    }
  }

  // Each store is written anew beside the old one.
  void check_data() {
    constexpr std::uintmax_t room_mib = 16;
    const std::filesystem::path& data = site_.files.data;
    std::error_code no_folder;
    if (space(data, no_folder).available < room_mib << 20U) {
      obstacles_.push_back(
          fmt::format("{} needs {} MiB of free space to be converted", data.string(), room_mib));
    }
    for (const auto& [folder, law] : migration::laws_after_migration(data)) {
      check_law(law, folder.string());
    }
  }

  // Each law is named once.
  void check_law(Hash law, std::string_view user) {
    if (!laws_.insert(gateway::text_of(law)).second) return;
    obstacles_.push_back(
        fmt::format("{} runs the control law {}, which this build and {} lack; switch its turbines "
                    "to a shipped "
                    "law or a library before the stop",
                    user, gateway::text_of(law), (folder_ / law::laws_folder_name).string()));
  }

  std::filesystem::path folder_;
  SiteConfig site_;
  gateway::TargetBuild build_;
  std::set<std::string> laws_;
  std::vector<std::string> obstacles_;
};

}  // namespace

std::vector<std::string> obstacles_to_planned_stop(const std::filesystem::path& config,
                                                   const std::optional<gateway::Fleet>& fleet) {
  return PlannedStopCheck{config}.run(fleet);
}

}  // namespace tidal
