// Checks on the flags that take a number.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

namespace tidal {

// An option that names a turbine or a host by its number.
CLI::Option* add_index_option(CLI::App& command, const std::string& flag, auto& index,
                              const std::string& help) {
  return command.add_option(flag, index, help)->type_name("N")->check(CLI::Number.description(""));
}

// For the commands that run a scenario.
void add_horizon_flag(CLI::App& command, std::optional<int>& cycles);

// Unlike CLI::Range, it refuses NaN.
CLI::Validator number_within(double low, double high);

// The sizes that an array may have.
CLI::Range count_of_turbines();
CLI::Range count_of_hosts();

}  // namespace tidal
