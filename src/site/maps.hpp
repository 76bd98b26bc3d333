// The maps of a site's real turbines. One bad map keeps its whole plant from starting, perhaps
// months later, so `tidal init` hands out no such map and `tidal doctor` looks for one.
#pragma once

#include <filesystem>
#include <vector>

#include "core/schedule/plan.hpp"
#include "site/machines.hpp"

namespace tidal {

enum class MissingMaps : std::uint8_t { allowed, refused };

// Reads the maps in `folder` as the share's real plants would at their start, and throws the same
// InputError. It loads no driver and reaches no device. `is_real` is as in SiteConfig.
void require_sound_maps(const std::filesystem::path& folder, const Schedule& schedule,
                        const std::vector<bool>& is_real, const Share& share, MissingMaps missing);

// A real plant gets its own turbines' maps, and each file beside them that is no map, such as a
// driver. Returns the real turbines that have no map.
std::vector<TurbineId> write_maps(const std::filesystem::path& site, const Schedule& schedule,
                                  const std::vector<bool>& is_real);

}  // namespace tidal
