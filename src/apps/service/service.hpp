// Runs a whole array on this machine. It restarts what dies, returns after SIGINT or SIGTERM, and
// throws InputError only while starting.
#pragma once

#include <filesystem>
#include <optional>

#include "os/supervisor/launch.hpp"

namespace tidal {

struct UpOptions {
  std::filesystem::path folder;  // for secrets, data, records and access.json
  std::optional<std::filesystem::path> config;
  std::optional<double> records_cap_mib;
  std::optional<std::string> modbus_writes_as;
  std::optional<int> horizon_cycles;
  std::optional<int> ride_through_ms;
  std::optional<double> spare_after_s;
  // Without a config. What is left out is fitted to the machine.
  std::optional<TurbineId> turbines;
  std::optional<HostId> hosts;
  HostId spares = 0;
};

void run_array(const UpOptions& options);

}  // namespace tidal
