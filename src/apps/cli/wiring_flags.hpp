// The flags with which `tidal plan` and `tidal up` wire an array that has no config file.
#pragma once

#include "apps/cli/flags.hpp"
#include "core/schedule/plan.hpp"

namespace tidal {

inline CLI::Option* add_station_option(CLI::App& command, TurbineId& turbines_per_station) {
  return command
      .add_option("--turbines-per-station", turbines_per_station,
                  "With this many turbines at each I/O station; by default, 1")
      ->check(count_of_turbines());
}

inline CLI::Option* add_controller_option(CLI::App& command,
                                          std::optional<TurbineId>& turbines_per_controller) {
  return command
      .add_option(
          "--turbines-per-controller", turbines_per_controller,
          "With this many of a station's turbines in each controller; by default, all, up to 50")
      ->check(CLI::Range(1, int{limits::units_per_group}));
}

struct WiringFlags {
  int networks = 1;
  TurbineId turbines_per_station = 1;
  std::optional<TurbineId> turbines_per_controller;

  void add_to(CLI::App& command, CLI::Option* config) {
    command.add_option("--networks", networks, "On this many networks; by default, 1")
        ->check(CLI::Range(1, int{most_networks}))
        ->excludes(config);
    add_station_option(command, turbines_per_station)->excludes(config);
    add_controller_option(command, turbines_per_controller)->excludes(config);
  }

  [[nodiscard]] ArrayConfig applied_to(ArrayConfig loopback) const {
    loopback.turbines_per_station = turbines_per_station;
    loopback.turbines_per_controller =
        turbines_per_controller.value_or(default_group_size(turbines_per_station));
    return networks > 1 ? with_second_loopback_network(std::move(loopback)) : loopback;
  }
};

}  // namespace tidal
