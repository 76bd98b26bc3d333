// Moves a running array to another build, one machine at a time: drain, restart, wait until whole,
// undrain. Gateways follow the hosts.
//
// It keeps no state. What is left to do is read off the array, so after an interruption it is
// simply run again, and to roll back is to run the old build's. How a machine gets the build and
// restarts is the site's affair, and is given as a shell command.
#pragma once

#include "gateway/maintenance/candidate.hpp"
#include "gateway/maintenance/engineer.hpp"

namespace tidal::gateway {

struct RolloutOptions {
  std::optional<std::string> restart;  // with none, the build is only checked
  bool even_if_current = false;
  Duration patience = 60s;  // with each machine
};

// Prints its progress, and says whether it finished. It stops at the first trouble, and leaves that
// host drained. Throws as an Engineer does.
bool roll_out(const Candidate& candidate, const RolloutOptions& options, const Access& access,
              Output output);

}  // namespace tidal::gateway
