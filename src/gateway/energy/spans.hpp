// The facts that gateways keep and exchange about energy: spans of time that one of them observed.
//
// A span is identified by its turbine, that turbine's run, and its cycles. Cycles never go back
// within a run, and a run's id is random, so no wrong clock, old disk or rebuilt site can make two
// different times look alike, or one time look like two. A span's dates only say in which periods
// it is reported.
//
// A log holds each cycle of a run in at most one span. So it may be given any spans, in any order
// and any number of times, and counts nothing twice.
#pragma once

#include <span>
#include <vector>

#include "gateway/energy/accounting.hpp"

namespace tidal::gateway {

// A turbine's time from one start of its program to the next. Its meter may go back between runs.
struct MeterRun {
  // The turbine's RunId, or one of those below.
  std::int64_t id = 0;
  std::optional<std::uint64_t> start_j;  // what the meter showed at the start
  Duration cycle_length{};
  // Orders a turbine's runs. It is the date of the first reading in milliseconds, but above the
  // rank of every run that a gateway knew of while it was reading this one.
  std::int64_t rank = 0;

  // It stands for all that was recorded before format 14, and has only the last reading of that.
  static constexpr std::int64_t dated_id = 0;

  // A turbine shows no id until it has checked its proof, and makes nothing meanwhile. That time is
  // filed under the meter's value, and has no energy.
  static std::int64_t unchecked_id(std::uint64_t start_j) {
    return -1 - static_cast<std::int64_t>(start_j % INT64_MAX);
  }
  [[nodiscard]] bool is_unchecked() const { return id < 0; }
};

// No span has more cycles, unless it has been folded.
inline constexpr std::int64_t most_span_cycles = std::int64_t{1} << 18U;

// The turbine did much the same throughout, so any part of it has its share of the times and
// losses. A span whose ends are in the same cycle is a single reading.
struct EnergySpan {
  TurbineId turbine = 0;
  MeterRun run;
  MeterReading from;
  MeterReading to;
  EnergyTotals totals;
  Cycle watched_since;            // when its gateway began to watch the turbine
  std::int64_t whole_cycles = 0;  // its length before other spans took parts of it
  bool is_folded = false;         // it has been joined with others of its day, and lost its detail

  [[nodiscard]] std::int64_t cycles() const { return to.cycle - from.cycle; }
  // Its energy is the difference of its readings, and was not integrated from the power.
  [[nodiscard]] bool is_by_meter() const {
    return totals.energy_j == static_cast<std::int64_t>(to.meter_j - from.meter_j);
  }
  [[nodiscard]] UtcTime date_of(Cycle cycle) const;
  [[nodiscard]] EnergySpan redated(UtcTime::duration by) const;
  // It takes the cycles and meters of these readings, and keeps its own dates.
  [[nodiscard]] EnergySpan part(MeterReading first, MeterReading last) const;
};

// How the spans that a log holds change as it is given another.
struct SpanChanges {
  std::vector<EnergySpan> removed;
  std::vector<EnergySpan> added;
  std::vector<EnergySpan> newly_covered;  // the cycles of `added` that no held span had
};

// `held` are the spans of the same run that overlap or touch `given`, in order. They stay, since a
// report may have shown them, and `given` adds only the cycles that they lack. It replaces only
// folded spans, and those of a gateway that began to watch too late to know what had stopped the
// turbine. A gateway keeps its own dates if the other's clock differs.
SpanChanges overlay(std::span<const EnergySpan> held, const EnergySpan& given, bool is_own);

// Joins those that follow each other within a day. They must be in order of turbine, run and cycle.
std::vector<EnergySpan> folded(std::span<const EnergySpan> spans);

}  // namespace tidal::gateway
