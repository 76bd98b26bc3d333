// Records what one step has done, by comparing its result with what came before.
#pragma once

#include <optional>

#include "core/unit/in_force.hpp"
#include "core/unit/output.hpp"

namespace tidal {

class StepLog {
 public:
  explicit StepLog(const GroundState& before)
      : lineage_(before.lineage),
        revision_(before.setpoint_state.version.revision),
        released_stop_(orders_in_force(before).released_stop),
        law_(before.law.fingerprint),
        fault_(before.law.fault),
        allowance_(before.allowance),
        is_held_(before.is_held()),
        configuration_(before.configuration()),
        seated_(before.seated) {}

  void write(ReplicaLog& log, const GroundState& state, Hash digest,
             const Requests& requests) const;

 private:
  Hash lineage_;
  Revision revision_;
  Cycle released_stop_;
  Hash law_;
  LawFault fault_;
  std::optional<Allowance> allowance_;
  bool is_held_;
  Configuration configuration_;
  Assignment seated_;
};

// Who has become absent, present, drained or undrained.
void log_membership(ReplicaLog& log, const Membership& before, const GroundState& state);

}  // namespace tidal
