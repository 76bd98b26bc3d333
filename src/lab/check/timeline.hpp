// Converts between true time, in which faults and clients are recorded, and cycles, which the
// promises are about. A turbine's samples carry both.
#pragma once

#include "lab/check/cycle_set.hpp"
#include "lab/check/evidence.hpp"

namespace tidal::lab {

class CycleTimeline {
 public:
  CycleTimeline(const RecordList<SampleRecord>& samples, Duration cycle_length);

  // The cycle in progress. Where the turbine took no samples, it is extrapolated from the nearest.
  [[nodiscard]] Cycle cycle_at(TrueTime time) const;
  [[nodiscard]] TrueTime start_of(Cycle cycle) const;
  [[nodiscard]] CycleRange during(TrueTime from, TrueTime until) const {
    return through(cycle_at(from), cycle_at(until));
  }

  // The record's own time will not do: the turbine may read a command a cycle after it arrives.
  [[nodiscard]] TrueTime arrival_of(const CommandRecord& command) const {
    return start_of(command.arrival_cycle) + command.arrival;
  }

  // Null if the plant slept through that cycle.
  [[nodiscard]] const SampleRecord* sample_of(Cycle cycle) const;

  // The numbers in `range` that were real cycles. After a black start the cycle number leaps far
  // ahead, and the numbers in between stand for no time.
  [[nodiscard]] CycleSet real_cycles(CycleRange run) const { return CycleSet{run} - leaps_; }

 private:
  struct CycleStart {
    Cycle cycle;
    TrueTime start;
    const SampleRecord* sample = nullptr;
  };

  [[nodiscard]] const CycleStart& mark_near(Cycle cycle) const;

  Duration cycle_length_;
  std::vector<CycleStart> marks_;  // never empty; rising in both cycle and start
  CycleSet leaps_;
};

}  // namespace tidal::lab
