// The two real-time programs, and the launch arguments that their supervisor gives them.
//
// tidal-controller runs one group's controller.
// tidal-plant runs many stations of simulated turbines on a few threads, each station with its own
// oscillator. A running plant can lose turbines but never gain any: those that a stage adds get a
// new process.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/actuator/turbine_node.hpp"
#include "core/clock/array_clock.hpp"
#include "os/clocks.hpp"
#include "os/launch_args.hpp"
#include "os/port.hpp"
#include "os/realtime.hpp"
#include "plant/sea.hpp"

namespace tidal::os {

// For one node of a group: a controller or a station.
struct NodeArgs {
  std::vector<NodeConfig> units;  // those in service, in order. There is at least one
  Crystal crystal;
  TrueTime origin;  // of its oscillator, which keeps running through restarts
  Sync sync = Sync::on;
  Core core = 0;
  MemoryWindow records;

  [[nodiscard]] Instance self() const { return {units.front().node(), units.front().host}; }
  [[nodiscard]] const Timing& timing() const { return units.front().timetable.timing; }
};

struct ControllerArgs {
  NodeArgs node;
  std::string data_folder;
  std::uint32_t site_id = 0;
  MemoryWindow status;
  MemoryWindow pressure;         // one HostPressure for all of a supervisor's controllers
  std::vector<Core> cores;       // over which it roams while it is late
  std::string laws_folder;       // as in a LaunchPlan
  std::vector<Hash> first_laws;  // of each of the units, if it has never run
};

struct PlantArgs {
  std::vector<NodeArgs> stations;  // one for each group. Those with the same core share a thread
  std::string data_folder;
  SeaState sea;
  Cycle first_cycle;
  std::size_t first_count = 0;  // of turbines, before any was retired; it fixes the store's size
  std::string config_folder;    // from which a real plant's maps were read
  TurbineTypes types;
  std::map<std::string, std::string> map_files;  // see turbine/setup/pinned_maps.hpp
};

// A data folder's store. It is a GroupStore, or for a plant holds a list of SavedTurbine.
inline constexpr const char* store_file_name = "store";

struct SavedTurbine {
  TurbineId turbine = 0;
  TurbineDiskState state;
};

// The room in each slot of a plant's store. It includes slack, so that a new format can add fields
// without moving the slots.
constexpr std::size_t plant_store_bytes(std::size_t turbines) {
  constexpr std::size_t bytes_per_turbine = 192;
  static_assert(max_encoded_bytes<SavedTurbine>() <= bytes_per_turbine);
  return sizeof(std::size_t) + turbines * bytes_per_turbine;
}

// For a plant that has died and will not be started again: saves the proofs that it would have
// saved as it shut down. Throws InputError if it cannot, as while the plant still has its folder.
void save_retained_proofs(const std::filesystem::path& folder, std::size_t first_count,
                          const RetainedMemory& retained);

// These return after SIGTERM. They throw InputError, but only while starting.
void run_controller(const ChildContext& context);
void run_plant(const ChildContext& context);

}  // namespace tidal::os
