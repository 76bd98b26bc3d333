// One cycle as one replica lives it: what it has done so far, and when its next duty falls.
//
// Nothing is elected by timeout. While a cycle is undecided each replica has a turn to claim the
// lead, in an order that the last decided membership fixed. A claim's epoch counts the cycle and
// the turn, so a later turn always outranks an earlier one and claimants never duel. A claim is
// granted only by a replica that is itself still without a value, so one deaf follower deposes
// nobody.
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

  // A late sample makes the leader late through no fault of its own, so the turns move with it.
  void sample_arrived(ArrayTime at) { delay_ = std::max(at - start_of(Slot::proposal), 0ns); }

  // A little early, so that a claim from a clock just ahead of this one need not wait for a timer.
  [[nodiscard]] ArrayTime claims_are_granted_from() const {
    return start_of(Slot::first_takeover) + delay_ - slot_ / 4;
  }

  // The turn of the replica at this place in line, unless it has been used. The leader's is the
  // proposal's own slot, and it has a last one after the others.
  [[nodiscard]] std::optional<Slot> turn(int place, bool stood_down) const {
    Slot slot = place == 1 ? Slot::first_takeover : Slot::second_takeover;
    if (place == 0)
      slot = stood_down || proposed || prepared_in ? Slot::third_takeover : Slot::proposal;
    return prepared_in >= slot ? std::nullopt : std::optional{slot};
  }

  // A rightful leader that it has promised gets the time to answer first.
  [[nodiscard]] ArrayTime time_of(Slot turn) const {
    const ArrayTime due = start_of(turn) + delay_;
    return promised_at ? std::max(due, *promised_at + 2 * slot_) : due;
  }

  [[nodiscard]] Epoch least_epoch(Slot turn) const {
    return epoch_floor(cycle_) + static_cast<int>(turn);
  }

  bool wants_readings = false;  // of the other clocks, so it leaves out no frame
  bool reviewed = false;
  bool proposed = false;
  bool commanded_alone = false;
  bool yielded = false;  // to another's turn or founding, and so has given up its own
  bool closed = false;   // all of this cycle's work is done
  std::optional<ReplicaIndex> miscomputed;  // proposed a step that comes out otherwise here
  std::optional<Slot> prepared_in;
  std::optional<ArrayTime> promised_at;
  std::array<bool, turbine_node_index + 1> spoke_to{};

 private:
  Cycle cycle_;
  ArrayTime start_;
  Duration slot_;
  Duration delay_{};
};

}  // namespace tidal
