// Forming a unit from what its disks hold, at the first start and whenever two replicas forgot.
//
// An acknowledged revision is on two disks, and any disk may be old or empty without knowing it. So
// a unit forms by itself only from all three offers, taking the newest. Only an engineer who has
// seen the values may let it form from two, or from less than the turbine knows was saved.
#pragma once

#include <array>
#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

class ColdStart {
 public:
  void add(ReplicaIndex index, Incarnation incarnation, const ColdStartPromise& offer);

  [[nodiscard]] int offers() const;
  [[nodiscard]] Version best() const { return best_.version; }
  [[nodiscard]] const Configuration& best_configuration() const { return best_.configuration; }

  // The saved one, unless a replica no longer speaks it. A new unit takes the newest that all three
  // do.
  [[nodiscard]] Format format() const;

  // Why the offers so far are not enough, if they are not.
  [[nodiscard]] ColdStartBlock blocked_by(Version durable) const;

  // It lies after every cycle that any earlier formation can have decided. `offerers` are the hosts
  // that the offers came from, and a seat that `configuration` moves from there is left vacant.
  [[nodiscard]] GroundState state(ReplicaIndex initiator, const Configuration& configuration = {},
                                  const UnitHosts& offerers = {}) const;

 private:
  std::array<Incarnation, replicas_per_unit> incarnations_{};
  Format oldest_common_ = first_format;
  Format newest_common_ = newest_format;
  Cycle latest_;
  SetpointState best_;
  Drain drain_;  // the newest that anyone remembers; it is not saved
};

}  // namespace tidal
