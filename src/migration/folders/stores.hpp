// Converts the file `store` of a replica or a plant. All of these throw InputError, and the old
// store then stays.
#pragma once

#include <filesystem>

#include "core/schedule/regrouping.hpp"
#include "os/shell/programs.hpp"

namespace tidal::migration {

// What a migration would make of it. These change nothing, so the old build may still be running.
DiskState read_old_replica_store(const std::filesystem::path& folder);
std::vector<os::SavedTurbine> read_old_plant_store(const std::filesystem::path& folder);

void migrate_replica_store(const std::filesystem::path& folder);
void migrate_plant_store(const std::filesystem::path& folder,
                         const Regrouping* regrouping = nullptr);

}  // namespace tidal::migration
