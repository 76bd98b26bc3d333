// P7, for service: a returning replica is soon whole, and costs nobody a cycle. Nor does draining
// it beforehand, or undraining it afterwards, or moving its seat.
#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p7 = PromiseId::p7;

// How long after a fault a miss is still put down to it, and the longest that a unit with a
// majority goes without deciding.
constexpr std::int64_t aftermath_cycles = 5;

// A move waits for the disks of both other replicas, for as long as its seat is not filled.
bool moves_during(const UnitRun& run, const Wholeness& wholeness, ReplicaIndex index,
                  const Noted<Fault>& fault) {
  return std::ranges::any_of(run.holders.moves(), [&](const Move& move) {
    if (move.index != index || fault.until.value_or(TrueTime::max()) <= move.at) return false;
    return fault.at < move.at + recovery_allowance || wholeness.is_unfilled(move, fault.at);
  });
}

// The cycles in which the unit was deciding, and nothing stood in this replica's way.
CycleSet left_alone(const UnitRun& run, const Wholeness& wholeness, const CycleSet& deciding,
                    ReplicaIndex index) {
  CycleSet cycles = deciding;
  for (const auto& fault : run.faults) {
    switch (fault.kind) {
      case FaultKind::garbage:
      case FaultKind::sensor: continue;
      case FaultKind::machine_stall:
        if (fault.until < fault.at + aftermath_cycles * run.info.timing.cycle) continue;
        break;
      case FaultKind::slow_disk:
      case FaultKind::full_disk:
      case FaultKind::failing_disk:
        if (fault.index != index && !moves_during(run, wholeness, index, fault)) continue;
        break;
      default: break;  // it takes both of the others to admit a replica
    }
    cycles -= cycles_of(fault, run.timeline);
  }
  return cycles;
}

// Whether one save was held up for all of these cycles, but for the few that the next one takes.
bool waited_for_disk(const UnitRun& run, ReplicaIndex index, const CycleRun& cycles) {
  return std::ranges::any_of(run.evidence.held_saves, [&](const Noted<HeldSave>& save) {
    return save.index == index && run.timeline.cycle_at(save.since) <= first_of(cycles) &&
           last_of(cycles) <= run.timeline.cycle_at(save.at) + aftermath_cycles;
  });
}

// From each drain or undrain until its handover is due, which may wait for a replica to be steady.
CycleSet handing_over(const UnitRun& run) {
  constexpr std::int64_t handover_cycles = 100 + aftermath_cycles;
  CycleSet cycles;
  for (const auto& event : run.evidence.events) {
    if (event.kind != EventKind::drained && event.kind != EventKind::undrained) continue;
    cycles += through(event.cycle - 1, event.cycle + handover_cycles);
  }
  return cycles;
}

}  // namespace

std::vector<Rejoin> find_rejoins(const UnitRun& run, const Wholeness& wholeness) {
  std::vector<Rejoin> rejoins;
  for (const auto& event : run.evidence.events) {
    if (event.kind == EventKind::started && run.in_window(event.at) &&
        run.holders.is_by_holder(event)) {
      rejoins.push_back({event.at, wholeness.first_from(event.index, event.at)});
    }
  }
  for (const Move& move : run.holders.moves()) {
    if (run.in_window(move.at))
      rejoins.push_back({move.at, wholeness.first_from(move.index, move.at)});
  }
  return rejoins;
}

void check_recovery(const UnitRun& run, const History& history, const Wholeness& wholeness,
                    Findings& findings) {
  CycleGatherer decided;
  for (const Step& step : history.steps()) decided.add(step.note->cycle);
  CycleSet deciding;
  for (const CycleRun& cycles : decided.finish()) {
    deciding += CycleRun{cycles.lower(), cycles.upper() + aftermath_cycles} & run.window;
  }
  const auto allowed = static_cast<std::uint64_t>(run.cycles_in(recovery_allowance));
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    for (const CycleRun& out :
         left_alone(run, wholeness, deciding, index) - wholeness.cycles(index)) {
      findings.expect(count(out) <= allowed || waited_for_disk(run, index, out), p7, first_of(out),
                      "replica {} was left alone for {} cycles, and was not whole in any", index,
                      count(out));
    }
  }
}

void check_rejoin_cost(const UnitRun& run, const std::vector<Outage>& outages,
                       const Service& service, std::span<const Rejoin> rejoins,
                       Findings& findings) {
  findings.credit(p7, rejoins.empty() ? 0 : 1);
  if (service.missed.empty()) return;
  CycleSet explained =
      service.plant_late + beyond_promise(outages, [](const Outage&) { return true; });
  for (const Outage& outage : outages) {
    if (outage.is_move) continue;
    if (outage.is(FaultKind::machine_stall)) {
      explained += outage.lost;
      continue;
    }
    // A death costs its cycles at once. What follows is the rejoin.
    const bool dead_replica = outage.is(FaultKind::kill) && outage.index() != turbine_node_index;
    explained +=
        through(first_of(outage.lost) - 1,
                (dead_replica ? first_of(outage.lost) : last_of(outage.lost)) + aftermath_cycles);
  }
  CycleSet rejoining;
  for (const auto& [started, whole] : rejoins) {
    rejoining += run.timeline.during(
        started, std::min(whole.value_or(TrueTime::max()), started + recovery_allowance));
  }
  const CycleSet draining = handing_over(run);
  for (const CycleRun& gap : service.missed) {
    if (!intersects(rejoining, gap) && !intersects(draining, gap)) continue;
    findings.expect(intersects(explained, gap), p7, first_of(gap),
                    "missed while a replica was {}, with nothing else at fault",
                    intersects(rejoining, gap) ? "rejoining" : "drained or undrained");
  }
}

}  // namespace tidal::lab
