// Joins the turbine's record of each vote to the voter's own record of the step behind it.
#pragma once

#include <span>
#include <vector>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

struct CastVote {
  Cycle cycle;
  ReplicaIndex index = 0;

  friend auto operator<=>(const CastVote&, const CastVote&) = default;
};

// A replica does not record its votes. It votes for the state that it holds as a wake ends, so it
// can have voted for a wake's last step in that wake, or in any other before it stepped again.
struct HeldState {
  const Recorded<Stepped>* step = nullptr;
  const Recorded<Stepped>* next = nullptr;  // by the same writer, if any
  CastVote vote{step->cycle, step->index};  // a copy, so that a search need not visit the steps
};

// Cycles that are not on record get the benefit of the doubt.
class Votes {
 public:
  explicit Votes(const UnitRun& run);

  // All that reached the turbine, whatever it made of them, in cycles that are on record.
  [[nodiscard]] std::span<const CastVote> all() const { return cast_; }

  // The states for which a vote can have been. A replica that replays the log may have several.
  [[nodiscard]] std::span<const HeldState> behind(CastVote vote) const;

  // Whether that replica, on its host of that cycle, computed the command's digest and leader.
  [[nodiscard]] bool has_computed(ReplicaIndex index, const CommandRecord& command) const;

  // Whether the command names two replicas, of which both did.
  [[nodiscard]] bool confirm(const CommandRecord& command) const;

  // The cycles that had such a command, even if a stop kept it from being followed.
  [[nodiscard]] const CycleSet& paired() const { return paired_; }

  // The steps that built neither on their writer's step before, nor on a run's base.
  [[nodiscard]] std::span<const Recorded<Stepped>* const> from_checkpoints() const {
    return from_checkpoints_;
  }

 private:
  void find_held_states();
  void find_cast_votes();

  const UnitRun& run_;
  std::vector<HeldState> held_;  // by cycle and replica
  std::vector<CastVote> cast_;
  std::vector<const Recorded<Stepped>*> from_checkpoints_;
  CycleSet paired_;
};

}  // namespace tidal::lab
