// Faults and clients keep true time, and promises are about cycles. A turbine's samples carry both.
#pragma once

#include "lab/check/cycle_set.hpp"
#include "lab/check/evidence.hpp"

namespace tidal::lab {

class Timeline {
 public:
  Timeline(const Notes<Sampled>& samples, Duration cycle_length);

  // The cycle in progress. Where the turbine took no samples, it counts on from the nearest.
  [[nodiscard]] Cycle cycle_at(TrueTime time) const;
  [[nodiscard]] TrueTime start_of(Cycle cycle) const;
  [[nodiscard]] CycleRun during(TrueTime from, TrueTime until) const {
    return through(cycle_at(from), cycle_at(until));
  }

  // The turbine notes a command when it reads it, which may be a cycle later.
  [[nodiscard]] TrueTime arrival_of(const Judged& command) const {
    return start_of(command.arrival_cycle) + command.arrival;
  }

  // Null if the plant slept through that cycle.
  [[nodiscard]] const Sampled* sample_of(Cycle cycle) const;

  // The numbers in `run` that were cycles. After a black start the count leaps far ahead, and the
  // numbers that it leaps over stand for no time.
  [[nodiscard]] CycleSet lived(CycleRun run) const { return CycleSet{run} - leaps_; }
  [[nodiscard]] bool leaps_before(Cycle cycle) const { return holds(leaps_, cycle - 1); }

 private:
  struct Mark {
    Cycle cycle;
    TrueTime start;
    const Sampled* sample = nullptr;
  };

  [[nodiscard]] const Mark& mark_near(Cycle cycle) const;

  Duration cycle_length_;
  std::vector<Mark> marks_;  // never empty; rising in both cycle and start
  CycleSet leaps_;
};

}  // namespace tidal::lab
