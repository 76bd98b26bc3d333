// Adds or retires turbines and hosts while the array runs, as one stage (core/schedule/stage.hpp):
//
//   1. plan the stage, verify it and print it; lock the turbines that it retires, until they rest
//   2. append it to the config as `in_progress`, and have every machine reload that
//   3. move replicas, through a gateway, until their reports match the plan
//   4. remove `in_progress`, and have every machine reload again, which drops the old keys
//   5. order the new turbines to run, unless the farm is stopped (first_order.hpp)
//
// The procedure's state is the config, and the notes in stage.lock of what it has done for each
// turbine. Machines that are one step apart work together. So it may be interrupted anywhere, and
// is then simply run again.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/schedule/stage.hpp"

namespace tidal {

// What an engineer asks of `tidal grow` or `tidal retire`. It names the end state and not the
// steps, so a request that has been met already changes nothing.
struct StageRequest {
  std::optional<TurbineId> turbines;  // in all, including the retired ones
  // Each is "ADDRESS" or "ADDRESS:ZONE". On loopback, one number may say how many there are to be.
  std::vector<std::string> hosts;
  std::vector<std::string> spares;
  std::vector<std::string> plants;  // addresses only
  std::vector<TurbineId> retired_turbines;
  std::vector<HostId> retired_hosts;
  int worst_pair = 0;
};

// What is still to be done, if anything. New machines use the same ports as the first of their
// kind. Throws InputError.
std::optional<Stage> stage_for(const StageRequest& request, const ArrayConfig& config);

// The machines that the config's last stage concerns, in groups that reload one after another.
std::vector<std::vector<std::string>> reload_order(const ArrayConfig& config,
                                                   bool retires_unlocked = false);

// Throws std::runtime_error if the status shows a new turbine in an older format than another.
void require_one_format_from(std::string_view status, TurbineId first_new);

struct StageOptions {
  std::filesystem::path folder;  // of `tidal init` or `tidal up`
  bool only_check = false;
  // The shell command that gives one machine its folder and reloads it. `tidal up` needs none,
  // because it watches its own config.
  std::optional<std::string> reload;
  Duration timeout = 60s;  // for a step that shows no progress
};

// Prints its progress, and returns whether it finished. It stops at the first failure, with the
// array running. Throws InputError, and then has changed nothing.
bool roll_out_stage(const StageRequest& request, const StageOptions& options);

}  // namespace tidal
