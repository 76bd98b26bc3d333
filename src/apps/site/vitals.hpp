// What `tidal doctor` measures on a machine. It may be a machine in service, so nothing here runs
// above a controller's priority, or touches a controller's ports or files.
#pragma once

#include <filesystem>

#include "gateway/core/array_view.hpp"
#include "os/roll_call/caller.hpp"

namespace tidal {

struct Spread {
  Duration median{};
  Duration p99{};
  Duration worst{};

  static Spread of(std::vector<Duration> samples);
};

struct Vitals {
  bool real_time = false;  // whether this user has the right
  Spread lateness;         // of a sleeping thread on each core
  Spread disk_sync;
  double slew_ppm = 0;  // how hard a time daemon is steering the machine's clock
  std::vector<os::Hearing> hearings;
  std::optional<std::chrono::days> certificate_left;  // of a gateway that has one
  std::vector<Address> taken_ports;                   // by something other than Tidal
  // As a gateway on this machine showed the array when the measuring began, and when it ended.
  std::optional<gateway::Summary> array_before;
  std::optional<gateway::Summary> array_after;
};

// Takes `span`, and answers its peers' doctors meanwhile. Throws InputError if the machine lacks
// the share's address, or if `data` cannot be written to.
Vitals take_vitals(const Schedule& schedule, const os::Share& share, const Keyring& keyring,
                   const std::filesystem::path& data, Duration span);

}  // namespace tidal
