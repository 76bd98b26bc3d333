// What a killed replica finds in its store when it starts again, done to the real file.
//
// One machine cannot cut its own power, and the kernel keeps whatever a killed process wrote. So
// the loss of unsynced writes is acted out: a replica says which slot it has written and not yet
// synced, and that slot is wiped. A disk that lies about syncing is beyond this.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <string>

#include "lab/scenario/scenario.hpp"
#include "os/supervisor/supervisor.hpp"

namespace tidal::lab {

class Disks {
 public:
  Disks(const Scenario& scenario, const os::LabBlock& lab);

  // Call often, from an ordinary thread. Keeps old copies if the scenario will want stale disks.
  void keep_copies(const os::Supervisor& supervisor);

  // Call once the replica's process has gone.
  void spoil(Instance replica, const std::filesystem::path& file, DiskFate fate,
             TrueTime killed_at);

 private:
  using Image = std::string;

  Image image_before(Instance replica, TrueTime time);

  const os::LabBlock& lab_;
  TrueTime next_copy_;
  std::mutex mutex_;                                      // of copies_
  std::map<Instance, std::map<TrueTime, Image>> copies_;  // each replica's first, and its last few
};

}  // namespace tidal::lab
