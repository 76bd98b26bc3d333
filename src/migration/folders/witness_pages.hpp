// Converts the pages on which a gateway's witness keeps what it has seen of each unit.
#pragma once

#include <filesystem>
#include <vector>

namespace tidal::migration {

// Each is a store; see stores.hpp.
std::vector<std::filesystem::path> witness_pages_in(const std::filesystem::path& folder);

// As for a gateway's other files, a failure is only a warning. The gateway cannot read that page,
// so it vouches for no cold start, and its next start tries again.
void migrate_witness(const std::filesystem::path& folder);

}  // namespace tidal::migration
