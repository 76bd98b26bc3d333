// How a unit starts from its disks: the first time, and whenever two replicas have restarted, so
// that no quorum of members is left to admit them.
//
// A cold start is a takeover whose promises carry each replica's saved setpoints. The proposer
// builds an initial state from the newest, and that begins a new *generation* of the unit.
//
// An acknowledged revision is on two disks, and any disk may be old or empty without knowing it. So
// a unit cold-starts by itself only with promises from all three replicas. If one is missing, or
// the turbine has seen a durable revision that no disk now holds, the unit is *blocked* until an
// engineer has looked at the setpoints and forces the cold start.
#pragma once

#include <array>
#include <optional>

#include "core/unit/context.hpp"
#include "core/unit/learner.hpp"

namespace tidal {

// The promises that one attempt has collected.
class ColdStartTally {
 public:
  void add(ReplicaIndex from, Incarnation incarnation, const ColdStartPromise& promise);

  [[nodiscard]] int promises() const;
  [[nodiscard]] Version best() const { return best_.version; }
  [[nodiscard]] const Configuration& best_configuration() const { return best_.configuration; }

  // The saved format, unless a replica no longer speaks it. A new unit takes the newest that all
  // three speak. A turbine that has been locked shows that its unit was raised to format 10, which
  // the unit needs in order to take the locks back.
  [[nodiscard]] Format format(const LockSet& at_turbine = {}) const;

  // Why the promises so far are not enough, if they are not.
  [[nodiscard]] ColdStartBlock blocked_by(Version durable) const;

  // No earlier generation can have decided a cycle after this state's. `senders` are the
  // hosts that the promises came from. A replica that `configuration` moves from there is left out.
  [[nodiscard]] GroundState initial_state(ReplicaIndex leader,
                                          const Configuration& configuration = {},
                                          const UnitHosts& senders = {}) const;

 private:
  Incarnations incarnations_{};
  Format oldest_common_ = first_format;
  Format newest_common_ = newest_format;
  Cycle latest_;
  SetpointState best_;
  Drain drain_;  // the newest that any replica remembers; it is not saved
};

ColdStartPromise cold_start_promise(const ReplicaContext& replica, const Learner& learner,
                                    Epoch epoch);

class ColdStart {
 public:
  [[nodiscard]] bool is_needed(const ReplicaContext& replica) const;
  [[nodiscard]] ColdStartBlock blocked_by(const ReplicaContext& replica) const;

  // ---- As the proposer ----

  [[nodiscard]] std::optional<Slot> slot(const ReplicaContext& replica) const;
  void begin_attempt() { tally_ = {}; }
  void on_promise(ReplicaContext& replica, const Delivery& frame, const ColdStartPromise& promise,
                  Cycle now);

  // Returns whether this replica now leads a new generation.
  bool try_to_complete(ReplicaContext& replica, const Learner& learner, const Endpoint& endpoint);

  // ---- As an acceptor ----

  [[nodiscard]] bool may_promise(const ReplicaContext& replica, const Prepare& prepare) const;
  void end_cycle(const ReplicaContext& replica, const std::optional<Prepare>& pending);

  // ---- Events ----

  void on_force(const ReplicaContext& replica, const ForceColdStart& order, Cycle now);
  void on_decision();
  void on_new_assignment(ReplicaContext& replica);

  void add_regions(Regions& regions, bool is_preparing) {
    add_region(regions, forced_, is_leaving_);
    if (is_preparing) add_region(regions, tally_);
  }

 private:
  struct Forced {
    Version seen;  // the setpoints that the engineer has looked at
    Cycle until;
  };

  [[nodiscard]] bool is_forced(Cycle now) const { return forced_ && now <= forced_->until; }

  std::optional<Forced> forced_;
  int declined_cycles_ = 0;  // in which it has refused to help cold-start from two disks
  bool setpoints_lost_ = false;
  bool is_leaving_ = false;  // some disk says that this replica is to move, so it proposes nothing
  ColdStartTally tally_;
};

}  // namespace tidal
