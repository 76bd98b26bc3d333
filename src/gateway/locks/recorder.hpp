// Writes into the ledger each lock that this gateway sees and has no entry for, as when the
// gateways have lost their disks, or the one that took the lock is cut off. It does so at once,
// because the unit may lose the lock at any moment, and any gateway may then confirm its cold
// start.
#pragma once

#include "gateway/locks/lock_table.hpp"

namespace tidal::gateway {

class LockRecorder {
 public:
  LockRecorder(const ArrayView& array, LockTable& table) : array_(array), table_(table) {}

  void record(LocalTime now);

  // Whether any unit's setpoints have changed since the last `record`.
  [[nodiscard]] bool is_behind() const { return updates_ != array_.setpoint_updates(); }

 private:
  // One state of a turbine's locks.
  struct Sighting {
    Generation generation;
    Cycle changed;
    bool may_be_old = false;

    friend bool operator==(const Sighting&, const Sighting&) = default;
  };

  struct Unwritten {
    LockDetails details;
    std::vector<LockPosition> positions;
  };

  void note(const LockSet& locks, const LockPosition& position, bool may_be_old);

  const ArrayView& array_;
  LockTable& table_;
  std::uint64_t updates_ = 0;
  // A gateway with later news may end such an entry, and it must then not be written again.
  std::map<std::pair<TurbineId, LockId>, Sighting> recorded_;
  std::vector<Unwritten> unwritten_;
};

}  // namespace tidal::gateway
