// How a running unit changes its control law, its format, or the host of one replica.
//
// Each replica says in its heartbeats which next Configuration it is ready for. When all that stay
// in the unit name the same one, the leader writes it in a note. A replica comes to want a change
// on an engineer's order. It also wants to move a peer that is drained or has long been silent, if
// a spare host has a *candidate* for it: a process that runs, but is not yet assigned the replica.
// And once a drain has ended, it wants to move back the replica that was evacuated for it. A spare
// whose move does not end is passed over, if another has a candidate.
//
// A move must keep every acknowledged setpoint on two disks, whichever hosts a cold start then
// asks. So it takes three notes:
//
//   1. It begins. The candidate becomes a *learner*: it gets samples and catches up, but has no
//      vote. The old host still votes, but answers for no later revision.
//   2. It is decided, once the learner has caught up and both replicas that stay have saved all
//      that the old host answered for. Until then it is abandoned if either of them no longer wants
//      it.
//   3. The learner is seated, once two of the old three disks have that decision. Any search for a
//      base among those then finds it, and turns to the new three (base_search.hpp). Commands now
//      name the new hosts, and the turbine counts their votes after the first such pair.
//
// So the unit has three voters in every cycle of a planned move.
//
// A forced cold start can begin without the disks that knew of a move. When one of those returns,
// or a gateway remembers, its Assignment has the later date, and every node would adopt it. So the
// members of a running unit refuse it, and decide a still later date for their own.
#pragma once

#include <optional>

#include "core/unit/outlook.hpp"
#include "core/unit/state_machine.hpp"

namespace tidal {

inline constexpr int candidate_heartbeat_period_cycles = 10;

// The drained replica, if it should move to a spare.
std::optional<ReplicaIndex> replica_to_evacuate(const Outlook& replica, const Drain& drain);

using SpareList = Bounded<HostId, limits::spares>;

// Which change this replica is ready for, and whether the others are too.
class ReconfigurationPolicy {
 public:
  void on_order(const Reconfiguration& order);
  void on_forwarded_order(const Reconfiguration& order);

  // Call in each cycle in which the replica votes. Returns whether it needs a test of the disk.
  bool choose(const Outlook& replica, const Membership& membership, const AvailableLaws& laws = {});
  [[nodiscard]] const std::optional<Configuration>& wanted() const { return wanted_; }
  std::optional<Reconfiguration> take_order_to_forward();

  // Adds the next step of any change to the note that follows `state`.
  void write(Note& note, const Outlook& replica, const GroundState& state) const;

 private:
  std::optional<Configuration> move_in_turn(const Outlook& replica, const Membership& membership,
                                            const AvailableLaws& laws);
  [[nodiscard]] std::optional<Configuration> agreed_change(const Outlook& replica,
                                                           const GroundState& state) const;

  std::optional<Reconfiguration> ordered_;
  bool is_to_forward_ = false;
  std::optional<Configuration> wanted_;
  std::int64_t turn_cycles_ = 0;
  SpareList passed_over_;
};

}  // namespace tidal
