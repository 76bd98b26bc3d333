// The flags with which `sim` and `campaign` show what one unit did.
#pragma once

#include <CLI/CLI.hpp>
#include <iostream>

#include "apps/cli/numbers.hpp"
#include "lab/sim/trace.hpp"

namespace tidal {

inline void add_trace_flags(CLI::App& command, lab::sim::Trace& trace) {
  const auto choose_unit = [&trace](TurbineId unit) {
    trace.out = &std::cout;
    trace.unit = unit;
  };
  auto* chosen = command.add_option_function<TurbineId>(
      "--trace", choose_unit, "Print the frames, notes and faults of this turbine's unit");
  const auto add_time = [&](const char* name, TrueTime& time, const char* help) {
    const auto set = [&time](double s) { time = TrueTime{duration_cast<Duration>(s * 1s)}; };
    command.add_option_function<double>(name, set, help)
        ->check(number_within(0, 1e9))
        ->needs(chosen);
  };
  add_time("--from", trace.from, "from this many virtual seconds after the processes start");
  add_time("--until", trace.until, "and until this many");
}

}  // namespace tidal
