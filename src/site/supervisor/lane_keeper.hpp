// The supervisor's side of its hosts' lanes. It owns their shared memory, which therefore outlives
// the processes on either side, and has each lane and replica watched.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "os/shared_memory.hpp"
#include "site/supervisor/hang_watch.hpp"
#include "site/supervisor/lane_guardian.hpp"

namespace tidal {

// Only one thread at a time may use it. Nothing that it hands out is ever freed.
class LaneKeeper {
 public:
  struct ReplicaWindows {
    os::MemoryWindow mailbox;
    os::MemoryWindow lane_status;
  };

  LaneKeeper(const std::vector<os::Core>& own_cores, const std::vector<os::Core>& relief_cores,
             const Timing& timing, bool keep_moves, std::function<void(Instance)> kill_as_hung)
      : guardian_(own_cores, timing, keep_moves, relief_cores),
        hangs_(own_cores, std::move(kill_as_hung)) {}

  // Call once for each controller. The windows refer to the memory that `descriptor` names.
  ReplicaWindows add(Instance replica, std::size_t units, Address lane, const CorePlan& cores);

  // Where the monitor of a replica or of a communication controller is to put its pid.
  SharedPid& pid_of(Instance process) { return pids_[process]; }

  // Of a controller that has been added.
  [[nodiscard]] os::Mailbox& mailbox_at(os::MemoryWindow window) const {
    return *mailboxes_.at(window.offset);
  }

  void finish() {
    guardian_.finish();
    hangs_.finish();
  }

  [[nodiscard]] int descriptor() const { return memory_.number(); }
  [[nodiscard]] std::set<Address> addresses() const;
  [[nodiscard]] const std::deque<CoreMove>& moves() const { return guardian_.log(); }

 private:
  std::pair<os::MemoryWindow, std::span<std::byte>> allocate(std::size_t bytes);

  os::Descriptor memory_ = os::create_memory(0, "lanes");
  std::size_t used_bytes_ = 0;
  std::deque<os::Mapping> mappings_;
  std::map<Address, os::MemoryWindow> statuses_;
  std::map<std::size_t, os::Mailbox*> mailboxes_;  // by offset
  std::map<Instance, SharedPid> pids_;
  LaneGuardian guardian_;
  HangWatch hangs_;
};

}  // namespace tidal
