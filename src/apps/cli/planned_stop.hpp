// A site of an earlier format reaches this build by a planned stop. Whatever would then keep a
// machine or a turbine from starting must be found while the old build still runs. So this reads
// what the new services will read, in the way that they will, and changes nothing.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "gateway/maintenance/fleet.hpp"

namespace tidal {

// `config` is in a site's folder, a machine's or that of `tidal up`. The maps, libraries and data
// that go with it are checked, and so are the laws in service if there is a `fleet`. Throws
// InputError if the config itself is refused.
std::vector<std::string> obstacles_to_planned_stop(const std::filesystem::path& config,
                                                   const std::optional<gateway::Fleet>& fleet);

}  // namespace tidal
