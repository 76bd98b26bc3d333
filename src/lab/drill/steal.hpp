// The CPU time that a hypervisor has withheld from this machine, by the kernel's account.
#pragma once

#include <istream>
#include <map>
#include <optional>

#include "os/realtime.hpp"

namespace tidal::lab {

// Since boot, rounded down to `steal_tick`.
struct StealTotals {
  std::optional<Duration> of_machine;
  std::map<os::Core, Duration> by_core;
};

Duration steal_tick();

StealTotals parse_steal(std::istream& proc_stat);
StealTotals read_steal();

}  // namespace tidal::lab
