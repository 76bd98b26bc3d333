#include "lab/check/outages.hpp"

#include <algorithm>
#include <functional>

#include "lab/check/onset.hpp"

namespace tidal::lab {
namespace {

// The longest that clocks which all start cold take to agree.
constexpr Duration cold_start_allowance = 4s;

// The records have them in the order in which they ended.
using FaultsByStart = std::vector<std::reference_wrapper<const Noted<Fault>>>;

bool disables(const Fault& fault, RunKind run) {
  switch (fault.kind) {
    case FaultKind::garbage:
    case FaultKind::slow_disk:
    case FaultKind::full_disk:
    case FaultKind::failing_disk:
    case FaultKind::sensor: return false;
    case FaultKind::machine_stall: return run != RunKind::simulation;
    default: return true;
  }
}

std::optional<TrueTime> replica_back(const UnitRun& run, const Wholeness& wholeness,
                                     const Noted<Fault>& fault, TrueTime ended) {
  const TrueTime found_out_by = ended + discovery_cycles * run.info.timing.cycle;
  // Nobody can tell at once that a clock is wrong, so acting on it proves nothing for a while.
  TrueTime hurt =
      ended + (fault.kind == FaultKind::clock ? cycles_to_notice * run.info.timing.cycle : 0ns);
  for (const auto& event : run.evidence.events) {
    if (event.at < hurt || event.at > found_out_by) continue;
    const bool own = event.kind == EventKind::unsynchronized || event.kind == EventKind::corrupt;
    if (own ? event.index == fault.index
            : event.kind == EventKind::absent && event.subject == fault.index) {
      hurt = event.at + 1ns;
    }
  }
  return wholeness.first_from(fault.index, hurt, run.timeline.cycle_at(hurt));
}

std::optional<TrueTime> turbine_back(const UnitRun& run, const CycleSet& served, FaultKind kind,
                                     TrueTime ended) {
  // A clock that was stepped drags the unit about for a while before anything is missed.
  const Cycle from =
      run.timeline.cycle_at(ended) + (kind == FaultKind::clock ? discovery_cycles : 1);
  const auto next = served.lower_bound(only(from));
  if (next == served.end()) return std::nullopt;
  return run.timeline.start_of(std::max(first_of(*next), from));
}

// A new plant must wait for its unit if two replicas failed with it: until they are back and have
// found the time, or for an engineer if two disks are gone. A fault that begins once the plant is
// overdue adds nothing, and nor does any number of faults of one replica. A seat that has moved
// cannot be filled without samples, so it counts as failed if the plant dies first.
std::optional<TrueTime> unit_ready(const UnitRun& run, const Wholeness& wholeness,
                                   const FaultsByStart& faults, TrueTime killed,
                                   TrueTime restarted) {
  const auto two_replicas = [](const auto& seats) { return seats[0] + seats[1] + seats[2] >= 2; };
  std::array<bool, turbine_node_index + 1> hit{};
  std::array<bool, turbine_node_index + 1> wiped{};
  for (const Move& move : run.holders.moves())
    hit.at(move.index) |= wholeness.is_unfilled(move, killed);
  TrueTime calm = restarted;
  TrueTime ready = restarted;
  for (const Noted<Fault>& fault : faults) {
    if (fault.at > ready + recovery_allowance) break;
    const TrueTime until = fault.until.value_or(*run.info.judged_until);
    if (until + recovery_allowance < killed || !disables(fault, RunKind::simulation)) continue;
    if (fault.light_loss) continue;
    hit.at(fault.index) = true;
    wiped.at(fault.index) |= destroys(fault.disk);
    calm = std::max(calm, until);
    if (two_replicas(hit)) ready = calm + cold_start_allowance;
  }
  return two_replicas(wiped) ? std::nullopt : std::optional{ready};
}

// The last moment at which the node can count as lost.
std::optional<TrueTime> deadline(const UnitRun& run, const Wholeness& wholeness,
                                 const FaultsByStart& faults, const Noted<Fault>& fault,
                                 TrueTime ended) {
  if (fault.index == turbine_node_index && fault.kind == FaultKind::clock) {
    // A turbine whose clock went back opens no cycle until that clock has caught up. If that
    // outlasts the allowance, its unit still needs a few samples to resume.
    const TrueTime next_cycle = run.timeline.start_of(run.timeline.cycle_at(ended) + 1);
    return std::max(ended + recovery_allowance,
                    next_cycle + discovery_cycles * run.info.timing.cycle);
  }
  if (fault.index != turbine_node_index || fault.kind != FaultKind::kill) {
    return ended + recovery_allowance;
  }
  std::optional<TrueTime> resumed = unit_ready(run, wholeness, faults, fault.at, ended);
  const Cycle restart = run.timeline.cycle_at(ended);
  for (const auto& decision : run.evidence.decisions) {
    if (decision.cycle > restart) resumed = std::min(decision.at, resumed.value_or(decision.at));
  }
  return resumed ? std::optional{*resumed + recovery_allowance} : std::nullopt;
}

// A stall is seen, not chosen, so a busy machine must not add up to a standing excuse. It costs the
// cycles that it overlaps and one after, and a plant only those of them that it did not sample on
// time.
CycleSet lost_to_stall(const Noted<Fault>& stall, CycleRun active, const CycleSet& on_time) {
  const CycleSet cycles{CycleRun{active.lower(), active.upper() + 1}};
  return stall.index == turbine_node_index ? cycles - on_time : cycles;
}

// The seat is filled only once both others have saved the move, so their disks can hold it up.
Outage missing(const UnitRun& run, const Wholeness& wholeness, const FaultsByStart& faults,
               const Move& move) {
  TrueTime unhindered = move.at;
  for (const Noted<Fault>& fault : faults) {
    if (!is_of_disk(fault) || fault.at > unhindered + recovery_allowance) continue;
    unhindered = std::max(unhindered, fault.until.value_or(*run.info.judged_until));
  }
  const auto back = wholeness.first_from(move.index, move.at, move.cycle);
  const TrueTime end = std::min(back.value_or(TrueTime::max()), unhindered + recovery_allowance);
  return {&move.restart, only(move.cycle), back, through(move.cycle, run.timeline.cycle_at(end)),
          true};
}

}  // namespace

bool is_of_disk(const Fault& fault) {
  using enum FaultKind;
  return fault.kind == slow_disk || fault.kind == full_disk || fault.kind == failing_disk;
}

Wholeness::Wholeness(const UnitEvidence& evidence) {
  std::array<CycleGatherer, replicas_per_unit> cycles;
  for (const auto& decision : evidence.decisions) {
    if (!decision.reintegrated) continue;
    notes_.at(decision.index).push_back(&decision);
    cycles.at(decision.index).add(decision.cycle);
  }
  for (auto& notes : notes_) std::ranges::stable_sort(notes, {}, &Noted<Decided>::at);
  std::ranges::transform(cycles, cycles_.begin(), &CycleGatherer::finish);
}

std::optional<TrueTime> Wholeness::first_from(ReplicaIndex index, TrueTime time,
                                              Cycle cycle) const {
  const auto& notes = notes_.at(index);
  auto note = std::ranges::lower_bound(notes, time, {}, &Noted<Decided>::at);
  while (note != notes.end() && (*note)->cycle < cycle) ++note;
  return note == notes.end() ? std::nullopt : std::optional{(*note)->at};
}

std::optional<Cycle> Wholeness::last_before(ReplicaIndex index, Cycle cycle) const {
  const CycleSet before = cycles_.at(index) & through({}, cycle - 1);
  return before.empty() ? std::nullopt : std::optional{last_of(*before.rbegin())};
}

bool Wholeness::is_unfilled(const Move& move, TrueTime time) const {
  return move.at <= time &&
         time < first_from(move.index, move.at, move.cycle).value_or(TrueTime::max());
}

PlantRestarts::PlantRestarts(const UnitRun& run, const std::vector<Outage>& outages)
    : on_record_(run.info.is_experiment()) {
  for (const Outage& outage : outages) {
    if (outage.index() == turbine_node_index && outage.is(FaultKind::kill)) dead_ += outage.active;
  }
}

// A new plant must first find the time, so one that skips only a few cycles was merely late.
bool PlantRestarts::may_lie_between(Cycle last, Cycle next) const {
  constexpr std::int64_t quickest_restart_cycles = 4;
  return on_record_ ? intersects(dead_, through(last, next))
                    : next - last > quickest_restart_cycles;
}

CycleRun cycles_of(const Noted<Fault>& fault, const Timeline& timeline) {
  return fault.until ? timeline.during(fault.at, *fault.until)
                     : CycleRun{number_of(timeline.cycle_at(fault.at)), end_of_time};
}

std::vector<Outage> find_outages(const UnitRun& run, const Wholeness& wholeness,
                                 const CycleSet& served) {
  FaultsByStart by_start{run.faults.begin(), run.faults.end()};
  std::ranges::sort(by_start, {}, &Noted<Fault>::at);
  const CycleSet on_time = cycles_where(run.evidence.samples, &Sampled::on_time);
  std::vector<Outage> outages;
  for (const auto& fault : run.faults) {
    const auto first = first_lost(run, fault);
    if (!first || !disables(fault, run.info.kind)) continue;
    const CycleRun active = cycles_of(fault, run.timeline);
    if (fault.kind == FaultKind::machine_stall) {
      for (const CycleRun& lost : lost_to_stall(fault, active, on_time)) {
        outages.push_back({&fault, active, {}, lost});
      }
      continue;
    }
    Outage& outage =
        outages.emplace_back(Outage{&fault, active, {}, {number_of(*first), end_of_time}});
    if (!fault.until) continue;
    outage.back = fault.index == turbine_node_index
                      ? turbine_back(run, served, fault.kind, *fault.until)
                      : replica_back(run, wholeness, fault, *fault.until);
    for (const auto end : {outage.back, deadline(run, wholeness, by_start, fault, *fault.until)}) {
      if (end) outage.lost = outage.lost & through(*first, run.timeline.cycle_at(*end));
    }
  }
  for (const auto moves : {run.holders.moves(), run.holders.attempts()}) {
    for (const Move& move : moves) outages.push_back(missing(run, wholeness, by_start, move));
  }
  return outages;
}

CycleSet beyond_promise(const std::vector<Outage>& outages, bool (*counts)(const Outage&)) {
  std::array<CycleSet, replicas_per_unit> replicas;
  CycleSet turbine;
  for (const Outage& outage : outages) {
    if (!counts(outage) || outage.fault->light_loss) continue;
    (outage.index() == turbine_node_index ? turbine : replicas.at(outage.index())) += outage.lost;
  }
  return in_any_two(replicas) + turbine;
}

}  // namespace tidal::lab
