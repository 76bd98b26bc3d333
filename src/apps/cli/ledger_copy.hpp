// Reads the gateways' ledgers for a backup.
//
// A gateway that is cut off from the others still takes orders, and only its own ledgers then have
// them. So a copy is the union of every gateway's, and is whole only if each was read, or is in
// touch with one that was.
#pragma once

#include <functional>

#include "apps/cli/backup_calls.hpp"
#include "gateway/store/log.hpp"

namespace tidal {

inline constexpr std::array backed_up_ledgers{"accounts", "audit"};

using SegmentSink = std::function<void(const gateway::LogSegment&)>;

std::string ledger_path(std::string_view name);

// Gives `take` what the gateway has beyond `copied`, and adds that to it.
void copy_ledger(gateway::Client& client, const char* ledger, gateway::VersionVector& copied,
                 const SegmentSink& take);

// Those of the named gateways that can be read now. Notes in `counts` if they may lack entries.
std::vector<gateway::Access> ledger_sources(gateway::Client& client, const gateway::Access& access,
                                            BackupCounts& counts);

// Gives each lock with an unknown holder the name and reason that one of the sources has for it.
void name_holders(nlohmann::json& locks, const std::vector<gateway::Access>& sources);

}  // namespace tidal
