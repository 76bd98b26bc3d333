// Remembers the hosts on which each unit last ran, once any of its replicas has moved.
//
// A cold start reads the disks of the hosts that it takes for the unit's. If every disk that knew
// of a move is lost, those are former hosts, and a saved stop may be on none of them. The unit
// cannot tell. So the ledger has one more copy of its assignment, and the gateways do not end the
// hold of a unit that has gone back from that.
#pragma once

#include "gateway/link/array_view.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class LastHosts {
 public:
  explicit LastHosts(Ledger& ledger);
  LastHosts(const LastHosts&) = delete;
  LastHosts& operator=(const LastHosts&) = delete;

  // Saves the assignments of the units that are not held, where those have changed.
  void record(const ArrayView& array, LocalTime now);

  // Whether a unit that has cold-started with this assignment may lack what its last hosts saved.
  [[nodiscard]] bool are_left_out(TurbineId turbine, const Assignment& assignment) const;

  // From now on `are_left_out` holds for any assignment, until the unit has been let run. A later
  // move would otherwise hide the loss, though it brings no setpoints back.
  void record_as_left_out(TurbineId turbine);

 private:
  struct KnownAssignment {
    LamportStamp stamp;
    Assignment assignment;
  };

  void append(const nlohmann::json& units);

  Ledger& ledger_;
  std::map<TurbineId, KnownAssignment> known_;
};

}  // namespace tidal::gateway
