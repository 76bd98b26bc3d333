// What a plant's turbines must remember through a restart, all in one store.
#pragma once

#include <filesystem>
#include <vector>

#include "core/actuator/turbine_node.hpp"
#include "os/disk_file.hpp"

namespace tidal::os {

struct Remembered {
  TurbineId turbine = 0;
  TurbineDiskState memory;
};

class PlantMemory {
 public:
  // Throws InputError if another process has the folder.
  PlantMemory(const std::filesystem::path& folder, std::size_t turbines);

  [[nodiscard]] std::optional<TurbineDiskState> found(TurbineId turbine) const;
  bool save(const std::vector<Remembered>& memories);

 private:
  Descriptor lock_;
  DiskFile file_;
  Store store_;
  std::vector<Remembered> found_;
};

}  // namespace tidal::os
