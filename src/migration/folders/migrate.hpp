// Brings what formats 2 to 13 left on a machine's disk into today's format, before any process
// opens it. No other code reads those formats. docs/operations.md tells users what to expect.
//
// There is no flag for a whole machine. Each file says which format it is in, changes in one atomic
// step, and is converted from nothing but itself. So a power cut leaves each file old or new, and
// the next start carries on. Machines need not agree on when to do it, and an old disk that is put
// back years later is converted like any other.
//
// A site that takes groups at the same time needs regroup.hpp first.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "core/base/ids.hpp"

namespace tidal::migration {

// These two change nothing, so the old build may still be running. Both throw InputError if a store
// in `data` is from a newer build, and the second if one cannot be converted.
bool has_old_stores(const std::filesystem::path& data);

// The law that each replica with an old store will run, by its folder.
std::map<std::filesystem::path, Hash> laws_after_migration(const std::filesystem::path& data);

// Converts the folder of each replica, plant and gateway in `data`. Throws InputError, with nothing
// changed, if one is from a newer build. It also throws if a store cannot be written.
void migrate_machine(const std::filesystem::path& data);

// The same for one of those folders, whose process must not be running.
void migrate_folder(const std::filesystem::path& folder);

// For a site with groups, where only regroup.hpp may convert the store of a replica or a plant.
void migrate_if_gateway(const std::filesystem::path& folder);
std::set<std::filesystem::path> old_plant_folders(const std::filesystem::path& data);

}  // namespace tidal::migration
