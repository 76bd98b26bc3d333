// Follows each safe stop from its beginning to its end, and holds it against the conditions of
// ride-through. The turbine's own word that a stop is recoverable is never enough.
#pragma once

#include <string>

#include "lab/check/outages.hpp"
#include "lab/check/replay.hpp"

namespace tidal::lab {

// What the replicas noted of their part in each cycle. Off the record, they are believed.
class Votes {
 public:
  explicit Votes(const UnitRun& run);

  // A follower accepted a value of this cycle.
  [[nodiscard]] bool is_decided(Cycle cycle) const;

  // Its leader proposed in that cycle, and the follower that it names decided it in that epoch, or
  // in an earlier one if the leader has only just taken over. The leader may never hear so.
  [[nodiscard]] bool bear_out(const Judged& command) const;

 private:
  const UnitRun& run_;
  std::array<CycleSet, replicas_per_unit> stepped_;
  std::array<CycleSet, replicas_per_unit> took_over_;
  std::array<std::vector<std::pair<Cycle, Epoch>>, replicas_per_unit> decided_;  // sorted
  CycleSet relayed_;
};

struct Stop {
  Latch latch;              // as it began
  CycleRun cycles;          // in which it was in force
  bool inherited = false;   // a plant came up with it, or the records begin with it
  bool takes_over = false;  // from the stop before, which was still in force

  std::optional<Cycle> latched;   // from then on it needed a person
  std::optional<Cycle> released;  // by a person or not
  std::string objection;          // to that release as a ride-through, if there is one

  std::optional<Obstacle> ended_by;  // if it began as recoverable, and ceased to be
  bool latched_late = false;         // it was called recoverable when it was too old, or a trip
  bool held_needlessly = false;      // it latched or stayed, though ride-through allowed better
};

// Oldest first, of the whole record.
std::vector<Stop> follow_stops(const UnitRun& run, std::span<const Book> books,
                               const Replay& replay, const Votes& votes,
                               const std::vector<Outage>& outages);

}  // namespace tidal::lab
