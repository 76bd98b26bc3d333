// The page that one controller shares with its supervisor, which owns it, so that it outlives the
// controller's process. A faulty controller may write anything here. It can so harm only itself,
// since the supervisor measures its CPU time in the kernel, and writes its own part at every poll.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>

#include "core/base/time.hpp"
#include "core/wire/link_health.hpp"

namespace tidal::os {

// What the supervisor allows a controller, given the load of the whole machine.
struct alignas(4) CpuGrant {
  std::uint8_t priority = 0;   // zero for one that is shed, and runs as an ordinary thread
  std::uint8_t must_roam = 0;  // not zero if its home core is full
  CpuLoad load;
};

struct alignas(4096) ControllerStatus {
  static ControllerStatus& in(std::span<std::byte> memory) {
    return *reinterpret_cast<ControllerStatus*>(memory.data());
  }

  // Written by the controller.
  std::atomic<std::uint64_t> wakes;
  std::atomic<TrueTime> sleeps_until;  // zero while it is awake

  std::atomic<CpuGrant> grant;

  // The controller writes the first while it uses a replica. If it then crashes or hangs, the
  // supervisor adds that to the second, which the next process starts without. Bit n is for the
  // group's first unit plus n.
  std::atomic<std::uint64_t> running_unit;
  std::atomic<std::uint64_t> units_left_out;
};

static_assert(std::atomic<CpuGrant>::is_always_lock_free);

}  // namespace tidal::os
