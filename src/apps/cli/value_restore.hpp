// Gives each turbine the locks, law, parameters and setpoints of a backup.
//
// They are restored like any other change, so they are saved, audited and get new revisions. Locks
// are only ever added, and come first. What one turbine cannot take keeps only that turbine from
// starting. A turbine counts as restored only once its unit has shown each of the backup's values,
// in an answer or in a later reading.
#pragma once

#include <functional>

#include "apps/cli/backup_calls.hpp"

namespace tidal {

// Carries the restore out. It calls `may_start` once, when all but the starts is done.
using CheckedRestore = std::function<void(const std::function<bool()>& may_start)>;

// For the backup's first line. Changes nothing. Throws InputError if it is not for this array.
CheckedRestore check_values(gateway::Client& client, const nlohmann::json& line,
                            BackupCounts& counts);

}  // namespace tidal
