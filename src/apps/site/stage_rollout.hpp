// Takes a running array through one stage (core/schedule/stage.hpp):
//
//   1. plan it, verify it and print it; stop the turbines that it retires
//   2. append it to the config as `in_progress`, and have every machine reload that
//   3. move seats, through a gateway, until the reports show the plan
//   4. strike out `in_progress`, and have every machine reload again, which drops the old keys
//
// The config is its only state, and machines one step apart work together. So it may be cut short
// anywhere, and is then simply run again. How a machine gets its folder and reloads is the site's
// affair, and is given as a shell command. `tidal up` needs none, as it watches its own config.
#pragma once

#include <filesystem>

#include "apps/site/stage_request.hpp"
#include "gateway/client/access.hpp"

namespace tidal {

struct StageOptions {
  std::filesystem::path folder;  // of `tidal init` or `tidal up`
  bool only_check = false;
  std::optional<std::string> reload;
  Duration patience = 60s;  // with each step that shows no progress
};

// Prints its progress, and says whether it finished. It stops at the first trouble, with the array
// running. Throws InputError, and then has changed nothing.
bool roll_out_stage(const StageRequest& request, const StageOptions& options);

}  // namespace tidal
