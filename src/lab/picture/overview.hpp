// What a run looks like from afar, and close up at each of its failovers. It is read from the
// records as they stream by, so its memory grows with the failovers and hardly with the run.
#pragma once

#include <map>

#include "record/record_reader.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

// A few cycles of one unit, around a fault at its leader, a change of leader, a deputy's command or
// a safe stop.
struct Failover {
  static constexpr std::int64_t cycles_before = 3;
  static constexpr std::int64_t cycles = 16;

  // Of one replica in one cycle. Each outranks those before it.
  enum class Part : char { none = '.', proposed = 'P', followed = 'f', led = 'l' };

  struct Column {
    std::array<Part, replicas_per_unit> parts{Part::none, Part::none, Part::none};
    bool sampled = false;
    bool stopped = false;
  };

  struct Hit {
    ReplicaIndex index = 0;
    FaultKind kind = FaultKind::kill;
    double from = 0;  // both in cycles from the first
    double until = 0;
  };

  // A stop that was released before it latched.
  struct RideThrough {
    Cycle since;
    Cycle released;
  };

  TurbineId turbine = 0;
  Cycle first;
  TrueTime begins;
  std::array<Column, cycles> columns{};
  std::vector<Judged> commands;  // all that reached the actuator
  std::vector<Hit> hits;
  std::vector<RideThrough> ride_throughs;  // that reach into these cycles

  [[nodiscard]] bool covers(Cycle cycle) const { return first <= cycle && cycle < first + cycles; }
};

// How many nodes something was true of, in each of some equal slices of the judged window.
using Strip = std::array<std::uint32_t, 400>;

struct Overview {
  std::map<FaultKind, Strip> faults;
  Strip uncommanded{};
  std::vector<Failover> failovers;  // by turbine, then by time
};

// `info` has its window closed. Throws InputError.
Overview overview_of(const std::filesystem::path& run, const RunInfo& info,
                     const Progress& progress);

}  // namespace tidal::lab
