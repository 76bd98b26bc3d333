// Keeps each turbine's recordings of its stops through a restart of the plant, since no gateway may
// have heard them yet. Each turbine that has any has a file.
//
// It has a thread of its own, so that it never delays the saving of a latch or a lock. Nothing
// depends on it: a file that is damaged is ignored, and a failed write is tried again.
#pragma once

#include <filesystem>
#include <thread>

#include "os/shell/hosted_turbine.hpp"

namespace tidal::os {

class RecordingStore {
 public:
  // Gives the turbines what it finds. They must outlive it, and not have woken yet.
  RecordingStore(const std::filesystem::path& data_folder,
                 std::span<const std::unique_ptr<HostedTurbine>> turbines);
  RecordingStore(const RecordingStore&) = delete;
  RecordingStore& operator=(const RecordingStore&) = delete;
  ~RecordingStore();  // saves once more

 private:
  struct StoredTurbine {
    HostedTurbine* turbine = nullptr;
    std::filesystem::path file;
    Recording recording;
    bool is_unsaved = false;
  };

  void save_changes();

  std::vector<StoredTurbine> turbines_;
  std::jthread thread_;
};

}  // namespace tidal::os
