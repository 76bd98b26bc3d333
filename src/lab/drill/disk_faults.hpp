// Applies a disk fate to the real file of a killed replica or plant, before it starts again.
//
// One machine cannot cut its own power, and the kernel keeps whatever a killed process wrote. So
// the loss of unsynced writes is emulated: a process publishes which slot of its store it has
// written but not synced, and that slot is wiped. A disk that lies about syncing is not emulated.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "lab/scenario/scenario.hpp"
#include "site/supervisor/supervisor.hpp"

namespace tidal::lab {

class DiskFaults {
 public:
  DiskFaults(const Scenario& scenario, const os::LabMemory& lab);

  // Call often, from an ordinary thread. Keeps old copies if the scenario will want stale disks.
  void keep_copies(const Supervisor& supervisor);

  // Call once the process has gone. A plant is named by its first turbine.
  void apply(Instance node, const std::filesystem::path& file, DiskFate fate, TrueTime killed_at);

 private:
  using Image = std::string;

  Image image_before(Instance node, TrueTime time, std::size_t file_bytes);

  const os::LabMemory& lab_;
  TrueTime next_copy_;
  std::mutex mutex_;                                      // guards copies_
  std::map<Instance, std::map<TrueTime, Image>> copies_;  // each node's first, and its last few
};

}  // namespace tidal::lab
