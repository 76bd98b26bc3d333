#include "lab/check/restart_proof.hpp"

#include <algorithm>
#include <compare>
#include <set>

#include "lab/check/outages.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p6 = PromiseId::p6;

using Kills = std::vector<const Recorded<Fault>*>;

// The kills of the plant that ended in this span.
Kills kills_between(const UnitRun& run, TrueTime from, TrueTime until) {
  Kills kills;
  for (const Recorded<Fault>& fault : run.faults) {
    const bool is_kill = fault.index == turbine_node_index && fault.kind == FaultKind::kill;
    if (is_kill && fault.until > from && fault.until <= until) kills.push_back(&fault);
  }
  return kills;
}

bool keeps_memory(const Recorded<Fault>* kill) { return kill->disk == DiskFate::keep; }

bool surely_has_proof(const UnitRun& run, const Kills& kills) {
  const CycleSet unsaveable = plant_cannot_save(run);
  const auto leaves_record = [&](const Recorded<Fault>* kill) {
    return kill->warning && !destroys(kill->disk) &&
           !intersects(unsaveable, cycles_of(*kill, run.timeline));
  };
  return std::ranges::all_of(kills, keeps_memory) || std::ranges::all_of(kills, leaves_record);
}

// When the plant was started after this kill. It stays dead while any kill or pause applies to it.
TrueTime next_start(const UnitRun& run, const Fault& kill) {
  TrueTime start = kill.until.value_or(TrueTime::max());
  for (;;) {
    const auto next = std::ranges::find_if(run.faults, [&](const Recorded<Fault>& fault) {
      const bool halts = fault.kind == FaultKind::kill || fault.kind == FaultKind::pause;
      return halts && fault.index == turbine_node_index && fault.at <= start &&
             start < fault.until.value_or(TrueTime::max());
    });
    if (next == run.faults.end()) return start;
    start = next->until.value_or(TrueTime::max());
  }
}

// A copy that is put back later may hold the record that an emptied disk lost. And of the kills
// before one start, only the last in DiskFate's order acts on the disk. `until_obeyed` also has the
// kills that followed, before the turbine obeyed anything.
bool surely_lacks_proof(const UnitRun& run, const Kills& kills, const Kills& until_obeyed) {
  const auto is_emptied_for_good = [&](const Recorded<Fault>* kill) {
    return kill->disk == DiskFate::empty &&
           std::ranges::none_of(until_obeyed, [&](const auto* other) {
             const auto order = next_start(run, *other) <=> next_start(run, *kill);
             return (other->disk == DiskFate::stale && std::is_gteq(order)) ||
                    (other->disk == DiskFate::corrupt && std::is_eq(order));
           });
  };
  const bool is_warned = std::ranges::any_of(kills, &Fault::warning);
  return std::ranges::any_of(kills, is_emptied_for_good) ||
         (!is_warned && !std::ranges::all_of(kills, keeps_memory));
}

// A unit saves each run on two disks, so it forgets one only if it loses two, or if it loses one
// and an engineer forces a cold start without the other.
bool may_have_forgotten_runs(const UnitRun& run, TrueTime by) {
  std::set<ReplicaIndex> wiped;
  for (const Recorded<Fault>& fault : run.evidence.faults) {
    if (fault.index != turbine_node_index && destroys(fault.disk) && fault.at <= by) {
      wiped.insert(fault.index);
    }
  }
  const bool was_forced = std::ranges::any_of(run.evidence.cold_starts, &ColdStarted::forced);
  return wiped.size() >= (was_forced ? 1U : 2U);
}

// Whether the turbine's run, which ended with `last`, had been saved by its unit.
bool was_admitted(const UnitRun& run, const Recorded<SampleRecord>& last) {
  TrueTime started = TrueTime::min();
  for (const auto* kill : kills_between(run, started, last.at)) {
    started = std::max(started, kill->until.value_or(started));
  }
  return std::ranges::any_of(run.evidence.commands, [&](const Recorded<CommandRecord>& command) {
    return command.at > started && command.cycle <= last.cycle && is_timely_majority(command);
  });
}

// The stop that was in force when the plant was killed, which may be newer than its last sample.
Cycle stop_after(const UnitRun& run, const Recorded<SampleRecord>& last, TrueTime restarted) {
  Cycle stop = last.latched_stop;
  for (const Recorded<LatchChanged>& change : run.evidence.latches) {
    if (change.order > last.order && change.at < restarted) stop = change.latch.since;
  }
  return stop;
}

// Whether the plant had the time, and a working disk, to save the stop that `last` shows.
bool has_saved_stop(const UnitRun& run, const Recorded<SampleRecord>& last) {
  TrueTime began = TrueTime::min();
  for (const Recorded<LatchChanged>& change : run.evidence.latches) {
    if (change.order < last.order && change.latch.since != last.latched_stop) began = change.at;
  }
  const CycleSet unsaveable = plant_cannot_save(run);
  const auto held = [&](const Recorded<SampleRecord>& sample) {
    return sample.at >= began && sample.cycle <= last.cycle &&
           sample.latched_stop == last.latched_stop && !holds(unsaveable, sample.cycle);
  };
  return std::ranges::count_if(run.evidence.samples, held) >= run.cycles_in(plant_time_to_save);
}

void check_restart(const UnitRun& run, const Recorded<SampleRecord>& last,
                   const Recorded<SampleRecord>& next, Findings& findings) {
  const Kills kills = kills_between(run, last.at, next.at);
  const Cycle stop = stop_after(run, last, kills.front()->until.value_or(next.at));
  const bool loses_disk =
      std::ranges::any_of(kills, [](const auto* kill) { return destroys(kill->disk); });
  const bool is_on_disk = !loses_disk && stop == last.latched_stop && has_saved_stop(run, last);
  if (stop != Cycle{} && (is_on_disk || surely_has_proof(run, kills))) {
    findings.expect(next.latched_stop == stop, p6, next.cycle,
                    "the stop of cycle {} did not outlive its plant", stop.value);
  }

  const RecordList<CommandRecord>& commands = run.evidence.commands;
  const auto obeyed = std::ranges::find_if(commands, [&](const CommandRecord& command) {
    return command.cycle >= next.cycle && is_accepted_control(command);
  });
  if (obeyed == commands.end()) return;
  if (stop == Cycle{} && !surely_lacks_proof(run, kills, kills_between(run, last.at, obeyed->at)))
    return;
  // An empty or old disk may hold a proof of its own, which only the unit can refuse.
  if (loses_disk && (!was_admitted(run, last) || may_have_forgotten_runs(run, obeyed->at))) return;

  // So its first command must be one that releases a stop, which P1 then judges.
  const SampleRecord* sample = run.timeline.sample_of(obeyed->cycle);
  findings.expect(sample == nullptr || sample->latched_stop != Cycle{}, p6, obeyed->cycle,
                  "ran by itself after a restart, {}",
                  stop == Cycle{} ? "with no proof that it had no latched stop"
                                  : fmt::format("and lost the stop of cycle {}", stop.value));
}

}  // namespace

// A turbine carries its doubt through further restarts, until a majority's command settles it.
bool may_lack_proof(const UnitRun& run, Cycle stop) {
  if (!run.info.is_experiment()) return true;
  TrueTime settled = TrueTime::min();
  for (const Recorded<CommandRecord>& command : run.evidence.commands) {
    if (command.cycle < stop && has_reached_latch(command)) settled = command.at;
  }
  const TrueTime latched = run.timeline.start_of(stop + 1);
  return !surely_has_proof(run, kills_between(run, settled, latched)) ||
         may_have_forgotten_runs(run, latched) ||
         (has_proof_from_disk(run, latched - run.info.timing.cycle) &&
          end_of_gateways_silence(run, latched - patience_with_gateways) + recovery_allowance >=
              latched);
}

void check_plant_restarts(const UnitRun& run, Findings& findings) {
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  std::set<RecordList<SampleRecord>::const_iterator> firsts;
  for (const auto* kill : kills_between(run, TrueTime::min(), TrueTime::max())) {
    firsts.insert(std::ranges::lower_bound(samples, kill->until.value_or(TrueTime::max()), {},
                                           &Recorded<SampleRecord>::at));
  }
  for (const auto next : firsts) {
    if (next != samples.begin() && next != samples.end()) {
      check_restart(run, *std::prev(next), *next, findings);
    }
  }
}

}  // namespace tidal::lab
