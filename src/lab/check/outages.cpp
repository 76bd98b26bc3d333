#include "lab/check/outages.hpp"

#include <algorithm>
#include <functional>
#include <map>

namespace tidal::lab {
namespace {

// Faults are recorded as they end, so they need sorting by start.
using FaultsByStart = std::vector<std::reference_wrapper<const Recorded<Fault>>>;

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

std::optional<TrueTime> replica_back(const UnitRun& run, const Reintegration& reintegration,
                                     const Recorded<Fault>& fault, TrueTime ended) {
  const TrueTime found_out_by = ended + discovery_cycles * run.info.timing.cycle;
  // A wrong clock takes time to detect, so the replica's first decisions after a clock fault do not
  // show that it is back.
  TrueTime recovering_from =
      ended + (fault.kind == FaultKind::clock ? cycles_to_notice * run.info.timing.cycle : 0ns);
  for (const auto& event : run.evidence.events) {
    if (event.at < recovering_from || event.at > found_out_by) continue;
    // One that is not synchronized follows the log, and may still call itself reintegrated.
    const bool own = event.kind == EventKind::unsynchronized ||
                     event.kind == EventKind::synchronized || event.kind == EventKind::corrupt;
    if (own ? event.index == fault.index
            : event.kind == EventKind::absent && event.subject == fault.index) {
      recovering_from = event.at + 1ns;
    }
  }
  return reintegration.first_from(fault.index, recovering_from,
                                  run.timeline.cycle_at(recovering_from));
}

// Whether the last probe up to `time` shows the turbine's clock beyond the bound of two replicas'.
bool is_turbine_out_of_bound(const UnitRun& run, TrueTime time) {
  const Recorded<ClockProbe>* turbine = nullptr;
  for (const auto& probe : run.evidence.probes) {
    if (probe.index == turbine_node_index && probe.at <= time) turbine = &probe;
  }
  const auto is_far = [&](const Recorded<ClockProbe>& probe) {
    return probe.at == turbine->at && probe.state == ClockState::synchronized &&
           run.host_history.is_from_host(probe) &&
           abs(probe.time - turbine->time) > run.info.timing.clock_bound;
  };
  return turbine != nullptr && std::ranges::count_if(run.evidence.probes, is_far) >= 2;
}

// A turbine cannot correct its clock while its links are bad. If the clock is still wrong when they
// recover, it is as if it had jumped then.
TrueTime clock_correctable_from(const UnitRun& run, TrueTime ended) {
  TrueTime from = ended;
  for (const Recorded<Fault>& fault : run.faults) {
    const bool is_of_links = fault.kind == FaultKind::cut || fault.kind == FaultKind::degrade;
    if (fault.index != turbine_node_index || !is_of_links || fault.light_loss) continue;
    if (fault.at <= ended && fault.until > from && is_turbine_out_of_bound(run, *fault.until))
      from = *fault.until;
  }
  return from;
}

std::optional<TrueTime> turbine_back(const UnitRun& run, const CycleSet& served, FaultKind kind,
                                     TrueTime ended) {
  // A stepped clock pulls the unit's time for a while before any cycle is missed.
  const Cycle from =
      kind == FaultKind::clock
          ? run.timeline.cycle_at(clock_correctable_from(run, ended)) + discovery_cycles
          : run.timeline.cycle_at(ended) + 1;
  const auto next = served.lower_bound(only(from));
  if (next == served.end()) return std::nullopt;
  return run.timeline.start_of(std::max(first_of(*next), from));
}

// When the unit should be ready for a restarted plant. If two replicas failed along with the plant,
// that is when they are back and synchronized; if two disks were destroyed there is no such time,
// as the unit needs an engineer. A fault that begins once the unit is overdue extends nothing, and
// nor does any number of faults of one replica. A replica that has just moved cannot be
// reintegrated without samples, so it counts as failed if the plant dies first.
std::optional<TrueTime> unit_ready(const UnitRun& run, const Reintegration& reintegration,
                                   const FaultsByStart& faults, TrueTime killed,
                                   TrueTime restarted) {
  const auto two_replicas = [](const auto& nodes) { return nodes[0] + nodes[1] + nodes[2] >= 2; };
  std::array<bool, turbine_node_index + 1> hit{};
  std::array<bool, turbine_node_index + 1> wiped{};
  for (const ReplicaMove& move : run.host_history.moves())
    hit.at(move.index) |= reintegration.is_incomplete(move, killed);
  TrueTime faults_end = restarted;
  TrueTime ready = restarted;
  for (const Recorded<Fault>& fault : faults) {
    if (fault.at > ready + recovery_allowance) break;
    const TrueTime until = fault.until.value_or(*run.info.judged_until);
    if (until + recovery_allowance < killed || !disables(fault, RunKind::simulation)) continue;
    if (fault.light_loss) continue;
    hit.at(fault.index) = true;
    wiped.at(fault.index) |= destroys(fault.disk);
    faults_end = std::max(faults_end, until);
    if (two_replicas(hit)) ready = faults_end + cold_start_allowance;
  }
  return two_replicas(wiped) ? std::nullopt : std::optional{ready};
}

// A save that began on a slow disk may outlast that fault.
TrueTime end_of_disk_fault(const UnitRun& run, const Fault& fault) {
  const Duration last_save = fault.kind == FaultKind::slow_disk ? recovery_allowance : 0ns;
  return fault.until.value_or(*run.info.judged_until) + last_save;
}

// A plant must save before it opens its first cycle, so it is not back until its disk is.
TrueTime plant_can_start(const UnitRun& run, const FaultsByStart& faults, TrueTime restarted) {
  for (const Recorded<Fault>& fault : faults) {
    if (fault.index != turbine_node_index || !is_of_disk(fault)) continue;
    if (fault.at > restarted + recovery_allowance) break;
    restarted = std::max(restarted, end_of_disk_fault(run, fault));
  }
  return restarted;
}

// And it obeys nothing until two replicas have saved its run.
TrueTime unit_can_save(const UnitRun& run, const FaultsByStart& faults, TrueTime ready) {
  std::array<TrueTime, replicas_per_unit> able{ready, ready, ready};
  bool has_disk_fault = false;
  for (const Recorded<Fault>& fault : faults) {
    if (fault.index == turbine_node_index || fault.light_loss) continue;
    if (!is_of_disk(fault) && !disables(fault, RunKind::simulation)) continue;
    std::array<TrueTime, replicas_per_unit> sorted = able;
    std::ranges::sort(sorted);
    if (fault.at > sorted[1] + recovery_allowance) break;
    const TrueTime until = end_of_disk_fault(run, fault);
    has_disk_fault |= is_of_disk(fault) && until > ready;
    able.at(fault.index) = std::max(able.at(fault.index), until);
  }
  std::ranges::sort(able);
  return has_disk_fault ? able[1] : ready;
}

// A turbine that has only just restarted may have obeyed nothing, and then latches no stop when two
// replicas are killed. The one that returns first cannot be admitted until the other is back.
TrueTime can_be_admitted(const UnitRun& run, const FaultsByStart& faults,
                         const Recorded<Fault>& fault, TrueTime ended) {
  bool has_plant_restarted = false;
  TrueTime admitted = ended;
  for (const Recorded<Fault>& other : faults) {
    if (fault.kind != FaultKind::kill || other.kind != FaultKind::kill || other.at > ended)
      continue;
    const TrueTime until = other.until.value_or(*run.info.judged_until);
    if (other.index == turbine_node_index) {
      has_plant_restarted |= until <= ended && fault.at <= until + recovery_allowance;
    } else if (other.index != fault.index) {
      admitted = std::max(admitted, until);
    }
  }
  return has_plant_restarted ? admitted : ended;
}

// Whether two replicas were killed after a run's first decision, while the turbine still waited to
// hear that the run is saved. It has then obeyed nothing, and so latches no stop.
bool dies_before_saving(const UnitRun& run, const FaultsByStart& faults, TrueTime decided) {
  TrueTime waited_until = decided + recovery_allowance;
  for (const auto& command : run.evidence.commands) {
    if (command.at >= decided && is_timely_majority(command))
      waited_until = std::min(waited_until, command.at);
  }
  std::array<bool, turbine_node_index + 1> killed{};
  for (const Recorded<Fault>& fault : faults) {
    killed.at(fault.index) |=
        fault.kind == FaultKind::kill && fault.at > decided && fault.at <= waited_until;
  }
  return std::count(killed.begin(), killed.begin() + replicas_per_unit, true) >= 2;
}

// The last moment at which the node can count as lost.
std::optional<TrueTime> deadline(const UnitRun& run, const Reintegration& reintegration,
                                 const FaultsByStart& faults, const Recorded<Fault>& fault,
                                 TrueTime ended) {
  if (fault.index != turbine_node_index || fault.kind != FaultKind::kill) {
    return can_be_admitted(run, faults, fault, ended) + recovery_allowance;
  }
  std::optional<TrueTime> resumed =
      unit_ready(run, reintegration, faults, fault.at, plant_can_start(run, faults, ended));
  const Cycle restart = run.timeline.cycle_at(ended);
  std::optional<TrueTime> decided;
  for (const auto& decision : run.evidence.decisions) {
    if (decision.cycle > restart) decided = std::min(decision.at, decided.value_or(decision.at));
  }
  if (decided && !dies_before_saving(run, faults, *decided))
    resumed = std::min(*decided, resumed.value_or(*decided));
  if (!resumed) return std::nullopt;
  TrueTime admitted = unit_can_save(run, faults, *resumed);
  if (has_proof_from_disk(run, ended)) {
    admitted = std::min(end_of_gateways_silence(run, admitted), admitted + patience_with_gateways);
  }
  return admitted + recovery_allowance;
}

// Stalls are observed, not injected, so a busy machine must not become a permanent excuse. A stall
// excuses the cycles that it overlaps and one more. For the plant, it excuses only those of them
// that were not sampled on time.
CycleSet lost_to_stall(const Recorded<Fault>& stall, CycleRange active, const CycleSet& on_time) {
  const CycleSet cycles{CycleRange{active.lower(), active.upper() + 1}};
  return stall.index == turbine_node_index ? cycles - on_time : cycles;
}

// Whether the learner took over from a sound host, so that the unit had three voters throughout.
bool is_seamless(const UnitRun& run, const ReplicaMove& move) {
  const TrueTime settled = move.at + discovery_cycles * run.info.timing.cycle;
  const auto disturbs = [&](const Recorded<Fault>& fault) {
    return (fault.index == move.index || fault.index == turbine_node_index) &&
           fault.at <= settled && fault.until.value_or(settled) + recovery_allowance >= move.at;
  };
  return !move.is_by_cold_start && std::ranges::none_of(run.evidence.faults, disturbs);
}

// After any other move, the replica is lost until it is reintegrated, for which its new disk must
// work.
Outage outage_of_move(const UnitRun& run, const Reintegration& reintegration,
                      const FaultsByStart& faults, const ReplicaMove& move) {
  TrueTime unhindered = move.at;
  for (const Recorded<Fault>& fault : faults) {
    if (fault.index != move.index) continue;
    if (!is_of_disk(fault) || fault.at > unhindered + recovery_allowance) continue;
    unhindered = std::max(unhindered, fault.until.value_or(*run.info.judged_until));
  }
  const auto back = reintegration.first_from(move.index, move.at, move.cycle);
  const TrueTime end = std::min(back.value_or(TrueTime::max()), unhindered + recovery_allowance);
  return {&move.restart, only(move.cycle), back, through(move.cycle, run.timeline.cycle_at(end)),
          true};
}

// A deferred pause (`before_send`) begins when its replica has a vote to send. The simulator
// records that moment; in a drill it is inferred. The pause also begins if a kill or a plain pause
// halts the replica, which then stays halted until the last of these faults ends.
std::optional<TrueTime> own_start(const UnitRun& run, const Recorded<Fault>& fault) {
  const TrueTime until = fault.until.value_or(TrueTime::max());
  std::optional<TrueTime> start;
  const auto halted_at = [&](TrueTime at) { start = std::min(at, start.value_or(at)); };
  const auto commands = [&](ReplicaIndex index, TrueTime at) {
    if (index == fault.index && at + run.info.timing.cycle >= fault.at && at <= until)
      halted_at(at);
  };
  if (run.info.kind == RunKind::simulation) {
    for (const auto& held : run.evidence.faults_in_force) {
      if (held.at >= fault.at) commands(held.index, held.at);
    }
  } else {
    for (const auto& step : run.evidence.steps) commands(step.index, step.at);
  }
  for (const auto& other : run.faults) {
    const bool halts =
        other.kind == FaultKind::kill || (other.kind == FaultKind::pause && !other.deferred);
    const bool meanwhile = other.at < until && other.until.value_or(TrueTime::max()) > fault.at;
    if (halts && meanwhile && other.index == fault.index) halted_at(other.at);
  }
  return start;
}

// A deferred pause also begins when another deferred pause, which did halt the replica, ends during
// it.
std::optional<TrueTime> deferred_start(const UnitRun& run, const Recorded<Fault>& fault) {
  const std::optional<TrueTime> own = own_start(run, fault);
  std::multimap<TrueTime, const Recorded<Fault>*> ending_before;
  for (const auto& other : run.faults) {
    const bool ends_before = other.until && *other.until < fault.until.value_or(TrueTime::max());
    if (other.deferred && other.index == fault.index && ends_before) {
      ending_before.emplace(*other.until, &other);
    }
  }
  std::optional<TrueTime> held_until;
  for (const auto& [until, other] : ending_before) {
    if (held_until > other->at || own_start(run, *other)) held_until = until;
    if (held_until <= fault.at) continue;
    const auto ran_meanwhile = [&](const Recorded<Decided>& record) {
      return record.index == fault.index && record.at > held_until && record.at < own;
    };
    const bool is_own =
        own && (own < held_until || std::ranges::any_of(run.evidence.decisions, ran_meanwhile));
    return is_own ? own : held_until;
  }
  return own;
}

// The first cycle that a fault costs its node, which is usually the one in which it is injected.
// None for a deferred pause whose replica never had a command to send.
std::optional<Cycle> first_lost(const UnitRun& run, const Recorded<Fault>& fault) {
  const Cycle struck = run.timeline.cycle_at(fault.at);
  if (fault.deferred) {
    const auto start = deferred_start(run, fault);
    if (!start) return std::nullopt;
    return std::max(struck, run.timeline.cycle_at(*start));
  }
  // A turbine whose clock jumps ahead skips cycles, which then seem to have passed before the jump.
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  const auto next = std::ranges::upper_bound(samples, fault.at, {}, &Recorded<SampleRecord>::at);
  const bool may_skip = fault.index == turbine_node_index && fault.kind == FaultKind::clock;
  return may_skip && next != samples.begin() ? std::prev(next)->cycle : struck;
}

}  // namespace

bool is_of_disk(const Fault& fault) {
  using enum FaultKind;
  return fault.kind == slow_disk || fault.kind == full_disk || fault.kind == failing_disk;
}

CycleSet turbine_clock_faults(const UnitRun& run) {
  CycleSet cycles;
  for (const Recorded<Fault>& fault : run.faults) {
    if (fault.index == turbine_node_index && fault.kind == FaultKind::clock)
      cycles += cycles_of(fault, run.timeline);
  }
  return cycles;
}

CycleSet plant_cannot_save(const UnitRun& run) {
  CycleSet cycles;
  for (const Recorded<Fault>& fault : run.faults) {
    if (fault.index != turbine_node_index || !is_of_disk(fault)) continue;
    cycles += run.timeline.during(fault.at, end_of_disk_fault(run, fault));
  }
  return cycles;
}

Reintegration::Reintegration(const UnitEvidence& evidence) {
  std::array<CycleSetBuilder, replicas_per_unit> cycles;
  for (const auto& decision : evidence.decisions) {
    if (!decision.reintegrated) continue;
    decisions_.at(decision.index).push_back(&decision);
    cycles.at(decision.index).add(decision.cycle);
  }
  for (auto& records : decisions_) std::ranges::stable_sort(records, {}, &Recorded<Decided>::at);
  std::ranges::transform(cycles, cycles_.begin(), &CycleSetBuilder::finish);
}

std::optional<TrueTime> Reintegration::first_from(ReplicaIndex index, TrueTime time,
                                                  Cycle cycle) const {
  const auto& records = decisions_.at(index);
  auto record = std::ranges::lower_bound(records, time, {}, &Recorded<Decided>::at);
  while (record != records.end() && (*record)->cycle < cycle) ++record;
  return record == records.end() ? std::nullopt : std::optional{(*record)->at};
}

std::optional<TrueTime> Reintegration::first_on_host_after(const Recorded<Event>& start) const {
  const auto& records = decisions_.at(start.index);
  auto record = std::ranges::lower_bound(records, start.at, {}, &Recorded<Decided>::at);
  while (record != records.end() && !is_same_writer(**record, start)) ++record;
  return record == records.end() ? std::nullopt : std::optional{(*record)->at};
}

std::optional<Cycle> Reintegration::last_before(ReplicaIndex index, Cycle cycle) const {
  const CycleSet before = cycles_.at(index) & through({}, cycle - 1);
  return before.empty() ? std::nullopt : std::optional{last_of(*before.rbegin())};
}

bool Reintegration::is_incomplete(const ReplicaMove& move, TrueTime time) const {
  return move.at <= time &&
         time < first_from(move.index, move.at, move.cycle).value_or(TrueTime::max());
}

PlantRestarts::PlantRestarts(const UnitRun& run, const std::vector<Outage>& outages)
    : on_record_(run.info.is_experiment()) {
  for (const Outage& outage : outages) {
    if (outage.index() == turbine_node_index && outage.is(FaultKind::kill)) dead_ += outage.active;
  }
}

// Without fault records, a restart is inferred from skipped cycles. A restarted plant must first
// synchronize, so one that skips only a few was merely late.
bool PlantRestarts::may_lie_between(Cycle last, Cycle next) const {
  constexpr std::int64_t quickest_restart_cycles = 4;
  return on_record_ ? intersects(dead_, through(last, next))
                    : next - last > quickest_restart_cycles;
}

CycleRange cycles_of(const Recorded<Fault>& fault, const CycleTimeline& timeline) {
  return fault.until ? timeline.during(fault.at, *fault.until)
                     : CycleRange{number_of(timeline.cycle_at(fault.at)), end_of_time};
}

Recorded<Fault> certain_part_of(const UnitRun& run, Recorded<Fault> fault) {
  if (run.info.kind == RunKind::simulation) return fault;
  // A move may have cut `fault` out of a longer one.
  const auto whole = std::ranges::find_if(run.evidence.faults, [&](const Recorded<Fault>& each) {
    return is_same_writer(each, fault) && each.event == fault.event && each.kind == fault.kind &&
           (each.at == fault.at || each.until == fault.until);
  });
  if (whole == run.evidence.faults.end()) return fault;
  TrueTime first = TrueTime::max();
  TrueTime last = TrueTime::min();
  for (const auto& mark : run.evidence.faults_in_force) {
    const bool is_within = whole->at <= mark.at && mark.at <= whole->until.value_or(mark.at);
    if (!is_within || !is_same_writer(mark, fault)) continue;
    first = std::min(first, mark.at);
    last = std::max(last, mark.at);
  }
  if (first > last) return fault;
  fault.at = std::max(fault.at, first);
  if (whole->until) fault.until = std::max(fault.at, std::min(fault.until.value_or(last), last));
  return fault;
}

bool has_proof_from_disk(const UnitRun& run, TrueTime time) {
  TrueTime admitted = TrueTime::min();
  for (const Recorded<CommandRecord>& command : run.evidence.commands) {
    if (command.at < time && is_timely_majority(command)) admitted = command.at;
  }
  return std::ranges::any_of(run.faults, [&](const Recorded<Fault>& fault) {
    return fault.index == turbine_node_index && fault.kind == FaultKind::kill &&
           fault.disk != DiskFate::keep && fault.until > admitted && fault.until <= time;
  });
}

// A cut is recorded only at its target. A replica passes on what it hears, so its own cut can hide
// a gateway only while another replica has a fault too.
TrueTime end_of_gateways_silence(const UnitRun& run, TrueTime from) {
  std::vector<std::pair<TrueTime, TrueTime>> silences;
  const auto end_of = [&](const Fault& it) { return it.until.value_or(*run.info.judged_until); };
  const auto hinders = [](const Fault& it) {
    return !it.masked && !it.light_loss && it.kind != FaultKind::garbage;
  };
  for (const UnitEvidence& gateway : run.gateways) {
    for (const Recorded<Fault>& fault : gateway.faults) {
      if (hinders(fault)) silences.emplace_back(fault.at, end_of(fault));
    }
  }
  for (const Recorded<Fault>& cut : run.faults) {
    const bool is_of_links = cut.kind == FaultKind::cut || cut.kind == FaultKind::degrade;
    if (!is_of_links || !hinders(cut) || cut.index == turbine_node_index) continue;
    for (const Recorded<Fault>& other : run.faults) {
      if (!hinders(other) || other.index == cut.index || other.index == turbine_node_index)
        continue;
      const std::pair both{std::max(cut.at, other.at), std::min(end_of(cut), end_of(other))};
      if (both.first < both.second) silences.push_back(both);
    }
  }
  std::ranges::sort(silences);
  for (const auto& [begin, end] : silences) {
    if (begin <= from + recovery_allowance) from = std::max(from, end);
  }
  return from;
}

std::vector<Outage> find_outages(const UnitRun& run, const Reintegration& reintegration,
                                 const CycleSet& served) {
  FaultsByStart by_start{run.faults.begin(), run.faults.end()};
  std::ranges::sort(by_start, {}, &Recorded<Fault>::at);
  const CycleSet on_time = cycles_where(run.evidence.samples, &SampleRecord::on_time);
  std::vector<Outage> outages;
  for (const auto& fault : run.faults) {
    const auto first = first_lost(run, fault);
    if (!first || !disables(fault, run.info.kind)) continue;
    const CycleRange active = cycles_of(fault, run.timeline);
    if (fault.kind == FaultKind::machine_stall) {
      for (const CycleRange& lost : lost_to_stall(fault, active, on_time)) {
        outages.push_back({&fault, active, {}, lost});
      }
      continue;
    }
    Outage& outage =
        outages.emplace_back(Outage{&fault, active, {}, {number_of(*first), end_of_time}});
    if (!fault.until) continue;
    outage.back = fault.index == turbine_node_index
                      ? turbine_back(run, served, fault.kind, *fault.until)
                      : replica_back(run, reintegration, fault, *fault.until);
    for (const auto end :
         {outage.back, deadline(run, reintegration, by_start, fault, *fault.until)}) {
      if (end) outage.lost = outage.lost & through(*first, run.timeline.cycle_at(*end));
    }
  }
  for (const ReplicaMove& move : run.host_history.moves()) {
    if (!is_seamless(run, move))
      outages.push_back(outage_of_move(run, reintegration, by_start, move));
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
