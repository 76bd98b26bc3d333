#include "lab/check/outages.hpp"

#include <algorithm>
#include <map>

namespace tidal::lab {
namespace {

// The longest that clocks which all start cold take to agree.
constexpr Duration cold_start_allowance = 4s;

constexpr std::int64_t end_of_time = INT64_MAX / 2;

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
    const bool own = event.kind == EventKind::unsure || event.kind == EventKind::corrupt;
    if (own ? event.seat == fault.seat
            : event.kind == EventKind::absent && event.subject == fault.seat) {
      hurt = event.at + 1ns;
    }
  }
  return wholeness.first_from(fault.seat, hurt, run.timeline.cycle_at(hurt));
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

// A pause that waits for a command begins when its replica has one to send. Or else when a kill or
// a plain pause halts that replica, which is then let go only when the last of them ends.
std::optional<TrueTime> own_start(const UnitRun& run, const Noted<Fault>& fault) {
  const TrueTime until = fault.until.value_or(TrueTime::max());
  std::optional<TrueTime> start;
  const auto halted_at = [&](TrueTime at) { start = std::min(at, start.value_or(at)); };
  for (const auto& note : run.evidence.decisions) {
    const bool meanwhile = note.at + run.info.timing.cycle >= fault.at && note.at <= until;
    if (meanwhile && note.seat == fault.seat && owner_of(note.epoch) == fault.seat) {
      halted_at(note.at);
      break;
    }
  }
  for (const auto& other : run.evidence.faults) {
    const bool halts =
        other.kind == FaultKind::kill || (other.kind == FaultKind::pause && !other.deferred);
    const bool meanwhile = other.at < until && other.until.value_or(TrueTime::max()) > fault.at;
    if (halts && meanwhile && other.seat == fault.seat) halted_at(other.at);
  }
  return start;
}

// Or else when another such pause, which did begin, ends and leaves the replica in its hands.
std::optional<TrueTime> deferred_start(const UnitRun& run, const Noted<Fault>& fault) {
  if (const auto start = own_start(run, fault)) return start;
  std::multimap<TrueTime, const Noted<Fault>*> ending_before;
  for (const auto& other : run.evidence.faults) {
    const bool ends_before = other.until && *other.until < fault.until.value_or(TrueTime::max());
    if (other.deferred && other.seat == fault.seat && ends_before) {
      ending_before.emplace(*other.until, &other);
    }
  }
  std::optional<TrueTime> held_until;
  for (const auto& [until, other] : ending_before) {
    if (held_until > other->at || own_start(run, *other)) held_until = until;
    if (held_until > fault.at) return held_until;
  }
  return std::nullopt;
}

// None for a pause that never began.
std::optional<Cycle> first_lost(const UnitRun& run, const Noted<Fault>& fault) {
  const Cycle struck = run.timeline.cycle_at(fault.at);
  if (fault.deferred) {
    const auto start = deferred_start(run, fault);
    if (!start) return std::nullopt;
    return std::max(struck, run.timeline.cycle_at(*start));
  }
  // A turbine whose clock jumps ahead skips cycles, which then seem to have passed before the jump.
  const Notes<Sampled>& samples = run.evidence.samples;
  const auto next = std::ranges::upper_bound(samples, fault.at, {}, &Noted<Sampled>::at);
  const bool may_skip = fault.seat == turbine_seat && fault.kind == FaultKind::clock;
  return may_skip && next != samples.begin() ? std::prev(next)->cycle : struck;
}

// A new plant must wait for its unit if two replicas failed with it: until they are back and have
// found the time, or for an engineer if two disks are gone. A fault that begins once the plant is
// overdue adds nothing, and nor does any number of faults of one replica.
std::optional<TrueTime> unit_ready(const UnitRun& run, TrueTime killed, TrueTime restarted) {
  const auto two_replicas = [](const auto& seats) { return seats[0] + seats[1] + seats[2] >= 2; };
  std::array<bool, turbine_seat + 1> hit{};
  std::array<bool, turbine_seat + 1> wiped{};
  TrueTime calm = restarted;
  TrueTime ready = restarted;
  Notes<Fault> faults = run.evidence.faults;
  std::ranges::sort(faults, {}, &Noted<Fault>::at);
  for (const auto& fault : faults) {
    if (fault.at > ready + recovery_allowance) break;
    const TrueTime until = fault.until.value_or(*run.info.judged_until);
    if (until + recovery_allowance < killed || !disables(fault, RunKind::simulation)) continue;
    hit.at(fault.seat) = true;
    wiped.at(fault.seat) |= destroys_disk(fault);
    calm = std::max(calm, until);
    if (two_replicas(hit)) ready = calm + cold_start_allowance;
  }
  return two_replicas(wiped) ? std::nullopt : std::optional{ready};
}

// The last moment at which the node can count as lost.
std::optional<TrueTime> deadline(const UnitRun& run, const Noted<Fault>& fault, TrueTime ended) {
  // A stall is seen, not chosen, so a busy machine must not add up to a standing excuse.
  if (fault.kind == FaultKind::machine_stall) {
    return ended + std::clamp(ended - fault.at, 0ns, recovery_allowance);
  }
  if (fault.seat != turbine_seat || fault.kind != FaultKind::kill) {
    return ended + recovery_allowance;
  }
  std::optional<TrueTime> resumed = unit_ready(run, fault.at, ended);
  const Cycle restart = run.timeline.cycle_at(ended);
  for (const auto& decision : run.evidence.decisions) {
    if (decision.cycle > restart) resumed = std::min(decision.at, resumed.value_or(decision.at));
  }
  return resumed ? std::optional{*resumed + recovery_allowance} : std::nullopt;
}

}  // namespace

bool destroys_disk(const Fault& fault) {
  return fault.disk != DiskFate::keep && fault.disk != DiskFate::unsynced_lost;
}

Wholeness::Wholeness(const UnitEvidence& evidence) {
  std::array<CycleGatherer, replicas_per_unit> cycles;
  for (const auto& decision : evidence.decisions) {
    if (!decision.whole) continue;
    notes_.at(decision.seat).push_back(&decision);
    cycles.at(decision.seat).add(decision.cycle);
  }
  std::ranges::transform(cycles, cycles_.begin(), &CycleGatherer::finish);
}

std::optional<TrueTime> Wholeness::first_from(Seat seat, TrueTime time, Cycle cycle) const {
  const auto& notes = notes_.at(seat);
  auto note = std::ranges::lower_bound(notes, time, {}, &Noted<Decided>::at);
  while (note != notes.end() && (*note)->cycle < cycle) ++note;
  return note == notes.end() ? std::nullopt : std::optional{(*note)->at};
}

CycleRun cycles_of(const Noted<Fault>& fault, const Timeline& timeline) {
  return fault.until ? timeline.during(fault.at, *fault.until)
                     : CycleRun{number_of(timeline.cycle_at(fault.at)), end_of_time};
}

std::vector<Outage> find_outages(const UnitRun& run, const Wholeness& wholeness,
                                 const CycleSet& served) {
  std::vector<Outage> outages;
  for (const auto& fault : run.evidence.faults) {
    const auto first = first_lost(run, fault);
    if (!first || !disables(fault, run.info.kind)) continue;
    const CycleRun active = cycles_of(fault, run.timeline);
    Outage& outage =
        outages.emplace_back(Outage{&fault, active, {}, {number_of(*first), end_of_time}});
    if (!fault.until) continue;
    outage.back = fault.seat == turbine_seat ? turbine_back(run, served, fault.kind, *fault.until)
                                             : replica_back(run, wholeness, fault, *fault.until);
    for (const auto end : {outage.back, deadline(run, fault, *fault.until)}) {
      if (end) outage.lost = outage.lost & through(*first, run.timeline.cycle_at(*end));
    }
  }
  return outages;
}

CycleSet beyond_promise(const std::vector<Outage>& outages, bool (*counts)(const Outage&)) {
  std::array<CycleSet, replicas_per_unit> replicas;
  CycleSet turbine;
  for (const Outage& outage : outages) {
    if (!counts(outage)) continue;
    (outage.seat() == turbine_seat ? turbine : replicas.at(outage.seat())) += outage.lost;
  }
  return in_any_two(replicas) + turbine;
}

}  // namespace tidal::lab
