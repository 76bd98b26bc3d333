// Runs one machine's share of a site around the clock, as systemd's units do. It restarts what
// dies, and takes a new config and keyring on SIGHUP.
#pragma once

#include <filesystem>

#include "os/supervisor/launch.hpp"

namespace tidal {

struct ShareOptions {
  std::filesystem::path config;
  os::Share share;
  bool require_real_time = false;
};

// Returns true after SIGINT or SIGTERM, and false if a process would not start and has said why.
// Throws InputError for a fault in this machine's files or rights, and std::runtime_error if its
// peers have other keys or another schedule. Once peers have agreed with it, nothing ends it.
bool run_share(const ShareOptions& options);

}  // namespace tidal
