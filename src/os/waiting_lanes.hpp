// Where the lanes of one host tell each other of the replicas that they have left waiting, so that
// those on one core shed in one order, and rest together (core/link/lane_schedule.hpp). Any thread
// may use it, and none waits for another. A notice that is torn or out of date only puts one batch
// out of order.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>

#include "core/link/lane_schedule.hpp"
#include "os/realtime.hpp"

namespace tidal::os {

class WaitingLanes {
 public:
  using Rank = LaneSchedule::Rank;

  // A host's lanes have consecutive ports. The notice lapses at `until`, since its lane may stall.
  // A lane that sleeps may post one that holds only `from` when it is to wake.
  void post(std::uint16_t port, Core core, Rank first_waiting, TrueTime until, TrueTime from = {}) {
    Notice& notice = notices_.at(port % notices_.size());
    if (first_waiting == Rank::none && notice.rank == Rank::none) return;
    notice.core = core;
    notice.from = from;
    notice.until = until;
    if (notice.rank.exchange(first_waiting) == Rank::none) ++posted_;
    if (first_waiting == Rank::none) --posted_;
  }

  [[nodiscard]] Rank best_beside(std::uint16_t port, Core core, TrueTime now) const {
    Rank best = Rank::none;
    if (posted_ == 0) return best;
    for (const Notice& notice : notices_) {
      const bool is_own = &notice == &notices_.at(port % notices_.size());
      if (!is_own && notice.core == core && notice.from.load() <= now && now < notice.until.load())
        best = std::min(best, notice.rank.load());
    }
    return best;
  }

  void call_for_rest(Core core, TrueTime until) { rests_until_.at(core % CPU_SETSIZE) = until; }
  [[nodiscard]] bool is_to_rest(Core core, TrueTime now) const {
    return now < rests_until_.at(core % CPU_SETSIZE).load();
  }

 private:
  struct Notice {
    std::atomic<Rank> rank = Rank::none;
    std::atomic<Core> core = 0;
    std::atomic<TrueTime> from;
    std::atomic<TrueTime> until;
  };

  std::atomic<int> posted_ = 0;  // without groups, usually none
  std::array<Notice, limits::turbines / replicas_per_lane> notices_;
  std::array<std::atomic<TrueTime>, CPU_SETSIZE> rests_until_;  // by core
};

}  // namespace tidal::os
