// What a unit decided: at most one step for each cycle, found by following hashes back from the
// last decision to a founding, and from the last decision before that founding to the one before
// it. Whatever was decided and is not on this line is a disagreement, which P2 reports.
#pragma once

#include <span>
#include <vector>

#include "lab/check/evidence.hpp"

namespace tidal::lab {

struct Step {
  const Stepped* note = nullptr;
  const ColdStarted* cold_start = nullptr;  // if it is the first of a formation
  bool orphan = false;                      // its parent is on no record
};

class History {
 public:
  explicit History(const UnitEvidence& evidence);

  [[nodiscard]] std::span<const Step> steps() const { return steps_; }  // oldest first
  [[nodiscard]] bool has(const Decided& decision) const;

 private:
  std::vector<Step> steps_;
};

}  // namespace tidal::lab
