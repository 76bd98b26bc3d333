// One unit's part of a run: what every rule starts from.
#pragma once

#include <map>
#include <span>

#include "lab/check/host_history.hpp"
#include "lab/check/timeline.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

inline RecordList<Fault> without_masked(RecordList<Fault> faults) {
  std::erase_if(faults, [](const Fault& fault) { return fault.masked; });
  return faults;
}

// How long a replica may take to be reintegrated, once no fault hinders it.
inline constexpr Duration recovery_allowance = 2s;

// The longest that clocks which all start cold take to agree.
inline constexpr Duration cold_start_allowance = 4s;

// How long the plant may take to save a stop or a lock.
inline constexpr Duration plant_time_to_save = 500ms;

// A writer collects its nodes' records ten times a second, and may be killed partway through.
inline constexpr Duration ragged_end = 200ms;

struct UnitRun {
  const RunInfo& info;  // with its window closed
  const UnitEvidence& evidence;
  const CycleTimeline& timeline;
  CycleRange window;
  bool begins_late = false;            // a size cap deleted the oldest records
  CycleSet holes;                      // in a site's records
  bool was_added = false;              // by a stage, and so was born stopped
  bool is_of_earlier_release = false;  // which had other steps, and laws with other inputs
  std::span<const UnitEvidence> gateways{};
  RunTypes types{info};
  HostHistory host_history{evidence};
  RecordList<Fault> faults = without_masked(host_history.effective_faults(evidence.faults));

  [[nodiscard]] const TurbineType& type_in(Cycle cycle) const {
    const SampleRecord* sample = timeline.sample_of(cycle);
    if (sample == nullptr && !evidence.samples.empty()) sample = &evidence.samples.back();
    return types.of(sample != nullptr ? sample->type : TypeTag{});
  }

  [[nodiscard]] bool in_window(Cycle cycle) const {
    return boost::icl::contains(window, number_of(cycle));
  }
  [[nodiscard]] bool in_window(TrueTime time) const {
    return time >= info.judged_from && time <= info.judged_until;
  }

  // Whether every node's records of this cycle should be present. A service may have been killed
  // when it had written some nodes' last records and not others'.
  [[nodiscard]] bool is_on_record(Cycle cycle) const {
    if (!info.is_experiment() && cycle > last_of(window)) return false;
    if (holds(holes, cycle)) return false;
    return !begins_late || cycle >= first_of(window);
  }

  // Engineers never order a move to a spare, so any such move is the spare's own takeover.
  [[nodiscard]] bool is_to_spare(const ReplicaMove& move) const {
    return !move.is_by_cold_start && std::ranges::count(info.spares, move.to) > 0;
  }

  [[nodiscard]] std::int64_t cycles_in(Duration span) const { return span / info.timing.cycle; }
};

inline bool is_accepted(const CommandRecord& command) {
  return command.verdict == Verdict::accepted;
}
inline bool is_accepted_control(const CommandRecord& command) {
  return is_accepted(command) && command.kind == CommandKind::control;
}
inline bool is_obeyed_deputy(const CommandRecord& command) {
  return is_accepted(command) && command.is_solo();
}

// Whether the command arrived in time with two replicas behind it, so that only a stop can have
// kept it from being obeyed.
inline bool is_timely_majority(const CommandRecord& command) {
  return command.relayer && command.cycle == command.arrival_cycle &&
         (is_accepted(command) || command.verdict == Verdict::latched);
}

// That, or a pair in a run that the unit has yet to save.
inline bool has_reached_latch(const CommandRecord& command) {
  return is_timely_majority(command) ||
         (command.relayer && command.verdict == Verdict::unsaved_run);
}

struct ProbedClock {
  ReplicaIndex index = 0;
  ArrayTime time;
};

using ProbedClocks = Bounded<ProbedClock, turbine_node_index + 1>;

// The unit's synchronized clocks, grouped by the instant at which they were probed.
inline std::map<TrueTime, ProbedClocks> synchronized_clocks(const UnitRun& run) {
  std::map<TrueTime, ProbedClocks> instants;
  for (const auto& probe : run.evidence.probes) {
    if (probe.state != ClockState::synchronized || !run.host_history.is_from_host(probe)) continue;
    ProbedClocks& clocks = instants[probe.at];
    if (!clocks.full()) clocks.push_back({probe.index, probe.time});
  }
  return instants;
}

}  // namespace tidal::lab
