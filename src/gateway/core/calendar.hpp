// The array counts cycles; people ask what time it was. Only a gateway knows both.
//
// The wall clock can be stepped either way at any moment, so UTC is only ever a label. Whatever
// must be ordered, or must run out, goes by `local` within a gateway and by `cycle` between them.
#pragma once

#include <chrono>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"

namespace tidal::gateway {

// A gateway's three clocks, read together. It maps cycles to UTC to within about one cycle.
struct Calendar {
  LocalTime local;  // never steps, but means nothing to another gateway or after a reboot
  UtcTime utc;
  Cycle cycle;  // the same at every gateway; zero until the array has been heard
  Duration cycle_length{};

  // Holds back to the last time that the whole site was down, when cycles leapt ahead.
  [[nodiscard]] UtcTime utc_of(Cycle other) const {
    if (cycle == Cycle{}) return utc;
    return utc + std::chrono::round<UtcTime::duration>(cycle_length * (other - cycle));
  }
};

}  // namespace tidal::gateway
