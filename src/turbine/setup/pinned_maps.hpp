// A new map may be deployed long before its device is ready for it, and is put in force by a
// restart of the service. So the supervisor reads a plant's maps and drivers once, and hands those
// copies to each process that it starts. A crash then changes nothing that a device is told.
#pragma once

#include <map>
#include <memory>

#include "core/schedule/turbine_type.hpp"
#include "turbine/setup/turbine_map.hpp"

namespace tidal {

// By its path, the text of each map, and the path of each library's copy.
using PinnedFiles = std::map<std::string, std::string>;

// The copies find each other and all else by the same relative paths as the originals. They are
// made with the pin, so that a process that is started again needs no room on any disk.
class LibraryCopies;

struct PinnedMaps {
  PinnedFiles files;
  bool are_sound = false;  // or else no turbine has run on them, so they may be read again
  std::vector<std::shared_ptr<const LibraryCopies>> copies;
  // With no room for temporary files, libraries are still loaded, but from no folder.
  std::optional<std::string> warning;
};

// Leaves it to `read_pinned_maps` to say what is wrong with them.
PinnedMaps pin_maps(const std::filesystem::path& folder, std::span<const TurbineId> turbines,
                    const TurbineTypes& types);

// Reads these turbines' maps anew, as their types have changed. A library that is pinned stays so,
// since other turbines may be running on it.
void pin_again(PinnedMaps& pinned, const std::filesystem::path& folder,
               std::span<const TurbineId> turbines, const TurbineTypes& types);

// A bad map keeps only its own turbine stopped. Of two that name one device, either may be wrong.
struct PlantMaps {
  std::map<TurbineId, TurbineMap> sound;
  std::map<TurbineId, std::string> refused;  // with the reason
};

// A sound map is there with its library, fits the site, and names a device of its own.
PlantMaps read_pinned_maps(const PinnedFiles& files, const std::filesystem::path& folder,
                           std::span<const TurbineId> turbines, const TurbineTypes& types);

// A driver may be started again at any time. So this points the maps to the copies of the
// libraries.
void restore_pinned_libraries(const PinnedFiles& files, PlantMaps& maps);

}  // namespace tidal
