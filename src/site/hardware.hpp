// What this machine has, for `tidal doctor` to compare with what the plan needs.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "core/schedule/host_needs.hpp"

namespace tidal {

struct Hardware {
  Capacity capacity;                          // counting only the cores that this process may use
  std::map<std::string, double> link_mbit_s;  // by interface. A virtual one may state no rate
};

Hardware hardware_of(const std::set<std::string>& interfaces,
                     const std::filesystem::path& root = "/sys/class/net");

}  // namespace tidal
