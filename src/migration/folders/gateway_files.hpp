// Converts a gateway's SQLite files. The trail may be gigabytes, so each file is changed in place,
// in one synced transaction that also marks it with today's format.
#pragma once

#include <filesystem>
#include <set>

namespace tidal::migration {

// Files from before format 12 have no mark, and only those need converting.
inline constexpr int unmarked_format = 11;

std::set<int> database_formats(const std::filesystem::path& folder);

// A gateway without a disk must still relay a stop order, so a failure is only a warning. The
// gateway then treats the file as a failing disk, and its next start tries again.
void migrate_databases(const std::filesystem::path& folder);

}  // namespace tidal::migration
