// One cycle as one replica sees it: when each slot begins, and what the replica has done so far.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/schedule/tdma.hpp"

namespace tidal {

class Round {
 public:
  Round(const Timetable& timetable, Cycle cycle)
      : cycle_(cycle), start_(timetable.start_of(cycle)), slot_(timetable.timing.slot) {}

  [[nodiscard]] Cycle cycle() const { return cycle_; }
  [[nodiscard]] ArrayTime start_of(Slot slot) const {
    return start_ + slot_ * static_cast<int>(slot);
  }

  // A late sample makes the leader late through no fault of its own, so the takeover slots are
  // delayed by as much.
  void sample_arrived(ArrayTime at) { delay_ = std::max(at - start_of(Slot::proposal), 0ns); }

  // A leader counts as on time if it wakes less than two slots late. Its wake is also rounded up by
  // as much as half a slot (Timing::tick), and its proposal then has to arrive.
  [[nodiscard]] ArrayTime proposal_overdue_at() const {
    return start_of(Slot::first_takeover) + delay_ + slot_ / 2 + slot_ / 8;
  }

  // When to send the Prepare of this slot. If the replica has just promised the designated leader,
  // that one first gets time to propose.
  [[nodiscard]] ArrayTime time_of(Slot takeover) const {
    const ArrayTime due = start_of(takeover) + delay_;
    return promised_at ? std::max(due, *promised_at + 2 * slot_) : due;
  }

  bool wants_readings = false;  // the clock needs round trips, so no frame is left out
  bool health_checked = false;  // as the leader
  bool proposed = false;
  bool sent_solo_command = false;
  bool yielded = false;     // it has promised another proposer, and will send no Prepare of its own
  bool has_learnt = false;  // a decision
  bool closed = false;      // all of this cycle's work is done
  std::optional<ReplicaIndex> miscomputed;  // whose proposal's hash differed from this replica's
  std::optional<Slot> prepared_in;
  std::optional<ArrayTime> promised_at;
  std::array<bool, turbine_node_index + 1> sent_to{};  // or deliberately skipped; by node index

 private:
  Cycle cycle_;
  ArrayTime start_;
  Duration slot_;
  Duration delay_{};
};

}  // namespace tidal
