// One unit's part of a run: what every rule starts from.
#pragma once

#include "lab/check/holders.hpp"
#include "lab/check/timeline.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

// How long a replica may take to be whole again, once it is left alone.
inline constexpr Duration recovery_allowance = 2s;

// A writer goes round its nodes ten times a second, and may be killed halfway.
inline constexpr Duration ragged_end = 200ms;

struct UnitRun {
  const RunInfo& info;  // with its window closed
  const UnitEvidence& evidence;
  const Timeline& timeline;
  CycleRun window;
  bool begins_late = false;  // a cap dropped the oldest records
  CycleSet holes;            // in a site's records
  Holders holders{evidence};
  Notes<Fault> faults = holders.suffered(evidence.faults);

  [[nodiscard]] bool in_window(Cycle cycle) const {
    return boost::icl::contains(window, number_of(cycle));
  }
  [[nodiscard]] bool in_window(TrueTime time) const {
    return time >= info.judged_from && time <= info.judged_until;
  }

  // Whether every node's notes on this cycle should be at hand. A service may have been killed
  // when it had written some nodes' last notes and not others'.
  [[nodiscard]] bool is_on_record(Cycle cycle) const {
    if (!info.is_experiment() && cycle > last_of(window)) return false;
    if (holds(holes, cycle)) return false;
    return !begins_late || cycle >= first_of(window);
  }

  // No engineer orders a seat to a spare.
  [[nodiscard]] bool is_to_spare(const Move& move) const {
    return !move.is_by_founding && std::ranges::count(info.spares, move.to) > 0;
  }

  [[nodiscard]] std::int64_t cycles_in(Duration span) const { return span / info.timing.cycle; }
};

inline bool is_accepted(const Judged& command) { return command.verdict == Verdict::accepted; }
inline bool is_accepted_control(const Judged& command) {
  return is_accepted(command) && command.kind == CommandKind::control;
}
inline bool is_obeyed_deputy(const Judged& command) {
  return is_accepted(command) && command.is_solo();
}

// It came in time with two replicas behind it, so only a stop can have kept it from being obeyed.
inline bool is_timely_majority(const Judged& command) {
  return command.seconder && command.cycle == command.arrival_cycle &&
         (is_accepted(command) || command.verdict == Verdict::latched);
}

}  // namespace tidal::lab
