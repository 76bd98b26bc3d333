// Copies what cannot be made again out of a running array, and back into one: each turbine's saved
// setpoints and parameters, the accounts, and the audit trail.
//
// A backup is lines of JSON, of which the last is a hash of the others. Setpoints go back as any
// change would, so they are saved, audited and get new revisions. A ledger's entries go back as
// they would come from another gateway, so nothing that the site has learnt since is undone.
#pragma once

#include <filesystem>

#include "gateway/terminal/terminal.hpp"

namespace tidal::gateway {

struct RestoreParts {
  bool setpoints = false;
  bool ledgers = false;
};

// These print what came of it, and throw as a Terminal does. False if a part was left out.
bool back_up(const Access& access, std::filesystem::path file, Output output);
bool restore(const Access& access, const std::filesystem::path& file, RestoreParts parts,
             Output output);

}  // namespace tidal::gateway
