// Copies the energy log into a backup, and back. Gateways fill each other's gaps, so a backup reads
// one of them. A restore gives the log to them all, so that each has it on disk when that ends.
#pragma once

#include <functional>

#include "apps/cli/backup_calls.hpp"

namespace tidal {

// The one of these to read, if any. Notes in `counts` if the backup will lack some of the log.
std::optional<gateway::Access> energy_source(const std::vector<gateway::Access>& sources,
                                             BackupCounts& counts);

// Gives `take` each batch.
void copy_energy(const gateway::Access& source,
                 const std::function<void(const nlohmann::json&)>& take);

class EnergyRestore {
 public:
  EnergyRestore(const gateway::Access& access, BackupCounts& counts);

  // A gateway that fails is noted in `counts`, and gets no more.
  void send(const nlohmann::json& batch);

 private:
  void add_unnamed_gateways();

  gateway::Access access_;
  bool has_begun_ = false;
  std::map<std::string, gateway::Client> gateways_;  // by URL
  BackupCounts& counts_;
};

}  // namespace tidal
