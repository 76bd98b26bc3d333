// What a supervisor is asked to run, the list of processes that this takes, and the launch
// arguments of each.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/clock/array_clock.hpp"
#include "core/wire/keys.hpp"
#include "os/clocks.hpp"
#include "os/demo_mailbox.hpp"
#include "os/fault_injection.hpp"
#include "os/launch_args.hpp"
#include "os/shell/programs.hpp"
#include "plant/sea.hpp"
#include "site/machines.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {

struct LaunchPlan {
  Schedule schedule;
  Share share;
  Keyring keyring;  // with every link of the share
  std::string token;
  SiteNames names;
  std::filesystem::path certificate;  // for gateways that are not on loopback

  std::filesystem::path programs = os::program_folder();
  std::filesystem::path data;  // gets a folder for each controller and plant
  // A demo or a drill needs no `tidal init-disk`. See data_folder.hpp.
  bool initializes_data = true;
  std::filesystem::path run;   // gets records/
  std::filesystem::path laws;  // see law/installed_libraries.hpp
  Hash first_law{};            // of units that have never run; by default the build's first
  // Only `tidal host` sets these two, so no demo or drill can reach a device.
  std::vector<bool> is_real;            // as in SiteConfig
  std::filesystem::path config_folder;  // which has the maps
  std::uint32_t site_id = 0;
  std::optional<std::uint64_t> records_cap_bytes;

  // The oscillator errors of a replica or turbine. Must return the same each time for one instance.
  // All oscillators count from when the supervisor was constructed.
  std::function<os::Crystal(Instance)> crystal_of = [](Instance) { return os::Crystal{}; };

  SeaState sea;
  Cycle first_cycle;  // where a plant with nothing saved begins

  bool restart_dead = false;
  // Gets a process's data folder before each of its starts, and may throw InputError.
  void (*migrate)(const std::filesystem::path& folder) = nullptr;

  const os::DemoMailbox* demo = nullptr;  // for `tidal up` only

  // For drills only.
  const os::LabMemory* lab = nullptr;
  Sync sync = Sync::on;
};

struct ProcessSpec {
  std::vector<Instance> nodes;  // one controller, one gateway, or a plant's stations
  std::string title;            // unique
  std::filesystem::path program;
  std::filesystem::path data_folder;
  std::size_t first_count = 0;     // of a plant: see PlantArgs
  std::uint32_t site_id = 0;       // of a gateway or a plant
  std::vector<TurbineId> units{};  // in service, of all its nodes

  [[nodiscard]] NodeId first() const { return nodes.front().node; }
};

// Throws InputError if the share names a part twice, or one that the config lacks.
void require_in_config(const Share& share, const ArrayConfig& config);

// All processes except the replicas on spares, which the spares' monitors choose. Throws InputError
// if the share names a part that the config lacks.
std::vector<ProcessSpec> planned_processes(const LaunchPlan& launch);

std::string controller_folder_name(Instance replica, const Schedule& schedule);
ProcessSpec controller_spec(Instance controller, const LaunchPlan& launch);
ProcessSpec plant_spec(TurbineId turbine, const LaunchPlan& launch);  // of the one that runs it

// A gateway's folder is named by its number, which changes when the config loses or gains an
// earlier gateway. So the folder says whose it is. This finds the gateway's own under any number,
// or else one under a number that the config no longer has.
std::optional<std::filesystem::path> renumbered_folder_of(const ProcessSpec& gateway,
                                                          const Schedule& schedule);

// Creates the process's data folder, and throws InputError for anything that would keep it from
// starting. So the user reads one message, not one from each of a thousand children.
void prepare(const ProcessSpec& spec, const Schedule& schedule);

// Throws InputError if any controller's folder on the machine was saved with other groups than the
// config makes. The new groups' folders have other names, and would pass for empty disks.
void require_same_groups(const LaunchPlan& launch);
void require_same_group(const std::filesystem::path& folder, const LaunchPlan& launch);

// Whatever their groups, and including those that a spare has given up.
std::vector<std::filesystem::path> controller_folders_in(const std::filesystem::path& data);

// In the data folder. It keeps the folders of controllers that a spare has given up.
inline constexpr const char* released_folder_name = "released";

// A node's memory and core. It keeps these through every change of plan.
struct NodeResources {
  os::MemoryWindow records;
  os::Core core = 0;
  os::MemoryWindow status{};  // of a controller
  os::MemoryWindow pressure{};
  std::vector<os::Core> cores{};  // over which it may roam
};

// `origin` is the hardware time from which all oscillators count.
void publish_args(os::SharedArgs& shared_args, const ProcessSpec& spec, const LaunchPlan& launch,
                  TrueTime origin, const std::function<NodeResources(Instance)>& resources_of,
                  const PinnedFiles& map_files);

}  // namespace tidal
