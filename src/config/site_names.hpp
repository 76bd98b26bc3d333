// What people call the turbines and hosts. Names are only shown and typed. They are no part of the
// schedule, so a running array can be renamed, and everything stored or sent has numbers.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace tidal {

struct SiteNames {
  // By number. One that is empty, or beyond the end, has no name.
  std::vector<std::string> turbines;
  std::vector<std::string> hosts;

  // The name, or else the number.
  [[nodiscard]] std::string turbine(std::size_t id) const { return name_in(turbines, id); }
  [[nodiscard]] std::string host(std::size_t id) const { return name_in(hosts, id); }

  friend bool operator==(const SiteNames&, const SiteNames&) = default;

 private:
  static std::string name_in(const std::vector<std::string>& names, std::size_t id) {
    return id < names.size() && !names[id].empty() ? names[id] : std::to_string(id);
  }
};

class TomlTable;

// Reads a config's [names], for an array of this size. Throws InputError.
SiteNames read_names(TomlTable table, std::size_t turbines, std::size_t hosts);

// For `tidal up`: turbines in rows of twenty, A01 to A20 and then B01, and hosts from ctl-01.
SiteNames demo_names(std::size_t turbines, std::size_t hosts);

}  // namespace tidal
