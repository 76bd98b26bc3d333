// The answers of one unit's replicas to one request, and what they prove.
#pragma once

#include <array>
#include <optional>

#include "gateway/core/submission.hpp"

namespace tidal::gateway {

class Tally {
 public:
  void count(ReplicaIndex index, const Answer& answer) { answers_[index] = answer; }

  // Whether asking this replica again could still help.
  [[nodiscard]] bool awaits(ReplicaIndex index) const;

  // Whether further answers cannot improve on `result`.
  [[nodiscard]] bool is_final() const;

  // What may be promised from the answers so far. The turbine is left for the caller to fill in.
  [[nodiscard]] TurbineResult result() const;

 private:
  [[nodiscard]] const Answer* on_two_disks() const;
  [[nodiscard]] VersionedSetpoints newest() const;
  [[nodiscard]] int said(Outcome outcome) const;

  std::array<std::optional<Answer>, replicas_per_unit> answers_;
};

}  // namespace tidal::gateway
