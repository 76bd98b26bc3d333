// What to run on this machine, and how.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/clock/array_clock.hpp"
#include "core/wire/keys.hpp"
#include "os/demo_block.hpp"
#include "os/lab_block.hpp"
#include "os/oscillator.hpp"
#include "plant/sea.hpp"

namespace tidal::os {

// A share of an array, by the indexes of its config.
struct Share {
  std::vector<HostId> hosts;
  std::vector<std::uint16_t> plants;
  std::vector<std::uint16_t> gateways;

  static Share whole(const ArrayConfig& config);
  static Share at(const ArrayConfig& config, std::string_view address);

  [[nodiscard]] bool keeps_a_timetable() const { return !hosts.empty() || !plants.empty(); }
  [[nodiscard]] std::vector<NodeId> nodes(const Schedule& schedule) const;  // planned here
  // All that may come to run here, and so needs keys.
  [[nodiscard]] std::vector<Instance> instances(const Schedule& schedule) const;
};

// The folder of the running program.
std::filesystem::path own_folder();

struct Launch {
  Schedule schedule;
  Share share;
  Keyring keyring;  // with every link of the share
  std::string token;
  std::filesystem::path certificate;  // for gateways that are not on loopback

  std::filesystem::path programs = own_folder();
  std::filesystem::path data;  // gets a folder for each controller and plant
  std::filesystem::path run;   // gets records/
  std::optional<std::uint64_t> records_cap_bytes;

  // Of each replica and turbine, and the same each time it is asked. All count from when the
  // supervisor was made.
  std::function<Crystal(Instance)> crystal_of = [](Instance) { return Crystal{}; };

  SeaState sea;
  Cycle first_cycle;  // where a plant with nothing saved begins

  bool restart_dead = false;

  const DemoBlock* demo = nullptr;  // for `tidal up` only

  // For drills only.
  const LabBlock* lab = nullptr;
  Sync sync = Sync::on;
};

}  // namespace tidal::os
