// What the shell of a replica or of a turbine is told by its supervisor.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "core/actuator/turbine_node.hpp"
#include "core/clock/array_clock.hpp"
#include "core/wire/ground_state.hpp"
#include "os/clocks.hpp"
#include "os/launch_args.hpp"
#include "os/realtime.hpp"
#include "os/shared_memory.hpp"
#include "os/store.hpp"
#include "plant/sea.hpp"

namespace tidal::os {

struct NodeArgs {
  NodeConfig node_config;
  Crystal crystal;
  TrueTime origin;  // of its oscillator, which runs on through restarts
  Sync sync = Sync::on;
  Core core = 0;
  MemoryWindow records;
};

// The one file in a data folder.
inline constexpr const char* store_file_name = "store";

// The process tidal-controller: one replica, its socket and its data folder.

struct ControllerArgs {
  NodeArgs node;
  std::string data_folder;
  std::uint8_t disk_turn = 0;
};

// Returns after SIGTERM. Throws InputError, and only while starting.
void run_controller(const ChildContext& context);

// The process tidal-plant: many simulated turbines, each with a socket and an oscillator of its
// own, on a few threads. It can lose a turbine while it runs, but never gains one: those that a
// stage adds to a plant get a process of their own.

struct PlantArgs {
  std::vector<NodeArgs> turbines;  // those with the same core share a thread
  std::string data_folder;
  SeaState sea;
  Cycle first_cycle;
  std::size_t first_count = 0;  // of turbines, before any was retired; it fixes the store's size
};

// Returns after SIGTERM. Throws InputError, and only while starting.
void run_plant(const ChildContext& context);

// What a plant's turbines must remember through a restart, all in one store.

struct SavedTurbine {
  TurbineId turbine = 0;
  TurbineDiskState memory;
};

class PlantStore {
 public:
  // Throws InputError if another process has the folder.
  PlantStore(const std::filesystem::path& folder, std::size_t turbines);

  [[nodiscard]] std::optional<TurbineDiskState> found(TurbineId turbine) const;
  bool save(const std::vector<SavedTurbine>& memories);

 private:
  Descriptor lock_;
  DiskFile file_;
  Store store_;
  std::vector<SavedTurbine> found_;
};

// Saves a replica's order books on a thread of its own, so that the cycle never waits for the disk.

class SaveThread {
 public:
  SaveThread(StoreOf<DiskState>& store, const std::vector<Core>& cores);
  ~SaveThread();

  // Call again only after `take_outcome` has given one.
  void save(const DiskState& state);

  // Whether the book was synced, once that is known.
  std::optional<bool> take_outcome();

 private:
  enum class SaveState : std::uint8_t { idle, saving, synced, failed };

  void serve(const std::vector<Core>& cores);

  StoreOf<DiskState>& store_;
  DiskState state_;  // belongs to the saving thread while the stage is `saving`
  std::atomic<SaveState> save_state_ = SaveState::idle;
  std::atomic<bool> closing_ = false;
  Semaphore wake_;
  std::thread thread_;
};

}  // namespace tidal::os
