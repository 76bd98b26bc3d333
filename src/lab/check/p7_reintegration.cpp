// P7: the reintegration of a replica that restarts or moves.
//
// For safety, it starts from a confirmed state, takes no part until it has stepped an entry that
// was written in its lifetime, agrees with the others from then on, and is not reintegrated until
// it has saved. Only the process on the replica's present host counts, and a spare gets a replica
// only if its old host is drained, or has been silent for long enough. For service, the replica is
// soon reintegrated, and neither that nor a drain, an undrain or a move costs any unit a cycle.
#include <map>
#include <utility>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p7 = PromiseId::p7;

// ---- Admission ----

bool starts_incarnation(const Event& event) {
  return event.kind == EventKind::started || event.kind == EventKind::corrupt;
}

void check_taking_part(const AnalyzedRun& run, Findings& findings) {
  const ReplicaFlag admitted{run, EventKind::admitted, {EventKind::started, EventKind::corrupt}};
  for (const CastVote vote : run.votes.all()) {
    findings.expect(admitted.held_with_any(run.votes.behind(vote)), p7, vote.cycle,
                    "replica {} voted before it was admitted", vote.index);
  }

  std::array<int, replicas_per_unit> incarnations{};
  auto event = run.evidence.events.begin();
  for (const auto& decision : run.evidence.decisions) {
    for (; event != run.evidence.events.end() && event->order < decision.order; ++event) {
      if (starts_incarnation(*event)) ++incarnations.at(event->index);
    }
    findings.expect(admitted.held_at(decision), p7, decision.cycle,
                    "replica {} decided before it was admitted", decision.index);
    if (incarnations.at(decision.index) > 1 && run.is_on_record(decision.cycle)) {
      findings.expect(run.history.has(decision), p7, decision.cycle,
                      "replica {} came back with another state", decision.index);
    }
  }
}

// Two replicas that shared an unconfirmed state would make a pair, however wrong it was.
void check_checkpoints(const AnalyzedRun& run, Findings& findings) {
  const std::span<const HistoryStep> steps = run.history.steps();
  for (const Recorded<Stepped>* first : run.votes.from_checkpoints()) {
    const auto next = std::ranges::lower_bound(
        steps, first->cycle, {}, [](const HistoryStep& step) { return step.record->cycle; });
    const bool is_in_history =
        next != steps.begin() && std::prev(next)->record->hash == first->parent;
    if (!run.is_on_record(is_in_history ? std::prev(next)->record->cycle : first->cycle - 1))
      continue;
    const auto paired = std::find_if(is_in_history ? std::prev(next) : steps.end(), steps.end(),
                                     [](const HistoryStep& step) { return step.pair != nullptr; });
    findings.expect(
        paired != steps.end() && (!run.info.has_one_clock() || paired->pair->at <= first->at), p7,
        first->cycle, "replica {} went on from a state that was not confirmed", first->index);
  }
}

// A replica's own record of its admission is not enough. It must have stepped an entry that was
// written after its incarnation began, or it may lack what an earlier one voted for.
void check_admissions(const AnalyzedRun& run, Findings& findings) {
  const RecordList<Stepped>& steps = run.evidence.steps;
  std::map<std::pair<ReplicaIndex, HostId>, const Recorded<Event>*> starts;
  for (const auto& event : run.evidence.events) {
    const Recorded<Event>*& start = starts[{event.index, event.host}];
    if (starts_incarnation(event)) start = &event;
    if (event.kind != EventKind::admitted || start == nullptr) continue;
    if (!run.is_on_record(event.cycle) || event.cycle > last_of(run.window)) continue;
    const auto after = [&](const Recorded<Event>& each) {
      return std::ranges::upper_bound(steps, each.order, {}, &Recorded<Stepped>::order);
    };
    const bool has_stepped = std::any_of(after(*start), after(event), [&](const auto& step) {
      return step.cycle == event.cycle && is_same_writer(step, event);
    });
    const SampleRecord* sample = run.timeline.sample_of(event.cycle);
    const bool is_fresh =
        sample != nullptr && run.timeline.start_of(event.cycle) + sample->late >= start->at;
    findings.expect(has_stepped && is_fresh, p7, event.cycle,
                    "replica {} joined before it had stepped an entry of its own lifetime",
                    event.index);
  }
}

// A replica's own record that it is reintegrated is not enough either. That takes a save, so it
// cannot be true while every save has failed.
void check_saved_first(const AnalyzedRun& run, Findings& findings) {
  for (const auto& fault : run.faults) {
    if (fault.kind != FaultKind::full_disk && fault.kind != FaultKind::failing_disk) continue;
    for (const auto& event : run.evidence.events) {
      if (event.kind != EventKind::started || !is_same_writer(event, fault) ||
          event.at < fault.at) {
        continue;
      }
      const auto reintegrated = run.reintegration.first_on_host_after(event);
      findings.expect(
          !reintegrated || *reintegrated >= fault.until.value_or(*run.info.judged_until), p7,
          run.timeline.cycle_at(reintegrated.value_or(event.at)),
          "replica {} was reintegrated before it could save anything", event.index);
    }
  }
}

// ---- Moves ----

// A replica is still marked present for a few cycles after its last frame.
constexpr std::int64_t cycles_present_while_silent = 10;

// Only the process on a replica's present host decides. P6 demands the same of a command's voters.
void check_deciders(const UnitRun& run, Findings& findings) {
  for (const auto& decision : run.evidence.decisions) {
    const HostId host = run.host_history.in(decision.index, decision.cycle);
    if (HostHistory::may_be_same(decision.host, host) || !run.is_on_record(decision.cycle))
      continue;
    findings.expect(false, p7, decision.cycle, "replica {} decided on host {}, but its host was {}",
                    decision.index, decision.host, host);
  }
  findings.credit(p7, run.host_history.moves().size());
}

// A replica acknowledges only what it has decided. So before a client gets its answer, two
// replicas, on their present hosts, have decided the step that accepted the request, or a later
// one. A host that the unit had decided to leave is not one of the two.
void check_acknowledgers(const UnitRun& run, Findings& findings) {
  boost::unordered_flat_map<Hash, Cycle> cycles;
  for (const Stepped& step : run.evidence.steps) cycles.emplace(step.hash, step.cycle);
  std::map<RequestId, Cycle> taken;
  for (const RevisionAssigned& record : run.evidence.revisions) {
    Cycle& first = taken.try_emplace(record.request, cycles[record.step]).first->second;
    first = std::min(first, cycles[record.step]);
  }
  std::array<std::map<Cycle, TrueTime>, replicas_per_unit> decided;
  for (const auto& record : run.evidence.decisions) {
    if (!HostHistory::may_be_same(record.host, run.host_history.in(record.index, record.cycle)))
      continue;
    decided.at(record.index).emplace(record.cycle, record.at);
  }
  for (const auto& request : run.evidence.requests) {
    if (request.outcome != RequestOutcome::saved || !taken.contains(request.request)) continue;
    const Cycle start = taken.at(request.request);
    const auto had_decided = [&](ReplicaIndex index) {
      Cycle from = start;
      for (const ReplicaMove& move : run.host_history.moves()) {
        if (move.index == index && move.decided <= start) from = std::max(from, move.cycle);
      }
      const auto first = decided.at(index).lower_bound(from);
      return first != decided.at(index).end() && first->second <= request.at;
    };
    findings.expect(
        std::ranges::count_if(std::array<ReplicaIndex, replicas_per_unit>{0, 1, 2}, had_decided) >=
            2,
        p7, request.start,
        "revision {} was acknowledged before two replicas had decided it on their hosts",
        request.revision.value);
  }
}

// The cycles that the replica caught up on only when the note that decided its move had been sent,
// or when it was cut off.
CycleSet caught_up_too_late(const UnitRun& run, const ReplicaMove& move, const CycleSet& cut_off) {
  CycleSet cycles;
  for (const Recorded<Decided>& record : run.evidence.decisions) {
    if (record.index != move.index || record.cycle >= move.decided) continue;
    if (record.at < run.timeline.start_of(record.cycle + 2)) continue;
    if (record.at >= run.timeline.start_of(move.decided - 1) ||
        holds(cut_off, run.timeline.cycle_at(record.at)))
      cycles += only(record.cycle);
  }
  return cycles;
}

// The last cycle before the decision in which a peer must have heard the replica. One that is cut
// off from both can still vote, since no command waits for a peer's frame.
std::optional<Cycle> last_heard(const AnalyzedRun& run, const ReplicaMove& move) {
  // If either end restarted during a cut, the first heartbeat after it is refused as not fresh. It
  // leaves within two cycles, and a challenge and a fresh heartbeat then take one each.
  constexpr std::int64_t cycles_to_be_heard = limits::heartbeat_period_cycles + 2;
  std::array<CycleSet, turbine_node_index + 1> cut;
  for (const Outage& outage : run.outages) {
    const bool is_of_links = outage.is(FaultKind::cut) || outage.is(FaultKind::degrade);
    if (!is_of_links || outage.fault->light_loss) continue;
    cut.at(outage.index()) +=
        through(first_of(outage.active),
                std::min(last_of(outage.active), move.decided) + cycles_to_be_heard);
  }
  const CycleSet cut_off = cut.at(move.index) + in_any_two({cut[0], cut[1], cut[2]});
  const CycleSet heard = (run.reintegration.cycles(move.index) & through({}, move.decided - 1)) -
                         caught_up_too_late(run, move, cut_off) - cut_off;
  return heard.empty() ? std::nullopt : std::optional{last_of(*heard.rbegin())};
}

void check_spare(const AnalyzedRun& run, const ReplicaMove& move, Findings& findings) {
  if (move.drain.replica == move.index) {
    findings.expect(!move.drain.in_place, p7, move.cycle,
                    "spare {} was given replica {}, whose host was drained in place", move.to,
                    move.index);
    return;
  }
  const std::optional<Cycle> last_seen = last_heard(run, move);
  if (!last_seen) return;
  // If the turbine's clock goes back, the cycle count understates the time that has passed.
  const std::int64_t waited = std::max(
      move.decided - *last_seen,
      run.info.has_one_clock()
          ? run.cycles_in(run.timeline.start_of(move.decided) - run.timeline.start_of(*last_seen))
          : 0);
  findings.expect(waited + cycles_present_while_silent >= run.cycles_in(run.info.spare_after), p7,
                  move.cycle,
                  "spare {} was given replica {}, which was reintegrated {} cycles before", move.to,
                  move.index, waited);
}

// Or the move itself would take a replica from the unit.
void check_learner(const UnitRun& run, const ReplicaMove& move, Findings& findings) {
  const bool has_learnt = std::ranges::any_of(run.evidence.steps, [&](const auto& step) {
    return step.index == move.index && step.host == move.to && step.cycle < move.decided &&
           step.at <= move.at && run.host_history.in(move.index, step.cycle) != move.to;
  });
  findings.expect(has_learnt, p7, move.cycle,
                  "replica {} was to move to host {}, which did not follow the log", move.index,
                  move.to);
}

// A move excuses a gap as a lost replica does, so it must not be decided while another is lost.
void check_remaining_replicas(const Reintegration& reintegration, const ReplicaMove& move,
                              Findings& findings) {
  const CycleSet decided =
      reintegration.cycles(0) + reintegration.cycles(1) + reintegration.cycles(2);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index == move.index) continue;
    const Cycle reintegrated = reintegration.last_before(index, move.decided).value_or(Cycle{});
    const auto without =
        count((decided - through({}, reintegrated)) & through({}, move.decided - 1));
    findings.expect(
        std::cmp_less_equal(without, cycles_present_while_silent), p7, move.cycle,
        "replica {} was to move, though replica {} had not been reintegrated for {} cycles",
        move.index, index, without);
  }
}

// ---- How long reintegration takes, and what it costs ----

// How long after a fault a missed cycle is still attributed to it. Also the longest that a unit
// with a majority goes without deciding.
constexpr std::int64_t aftermath_cycles = 5;

// The cycles in which the unit was deciding, and nothing stood in this replica's way.
CycleSet left_alone(const AnalyzedRun& run, const CycleSet& deciding, ReplicaIndex index) {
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
        if (fault.index != index) continue;
        break;
      default: break;  // a joiner needs the turbine, and whichever peer it fetches from
    }
    cycles -= cycles_of(fault, run.timeline);
  }
  return cycles;
}

// Whether one save was delayed through all of these cycles, except for the few that the next save
// takes.
bool waited_for_disk(const UnitRun& run, ReplicaIndex index, const CycleRange& cycles) {
  return std::ranges::any_of(run.evidence.held_saves, [&](const Recorded<SlowSaveFinished>& save) {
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

void check_recovery(const AnalyzedRun& run, Findings& findings) {
  CycleSet deciding;
  for (const CycleRange& cycles : run.votes.paired()) {
    deciding += CycleRange{cycles.lower(), cycles.upper() + aftermath_cycles} & run.window;
  }
  const auto allowed = static_cast<std::uint64_t>(run.cycles_in(recovery_allowance));
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    for (const CycleRange& out :
         left_alone(run, deciding, index) - run.reintegration.cycles(index)) {
      if (!findings.expect(
              count(out) <= allowed || waited_for_disk(run, index, out), p7, first_of(out),
              "replica {} was unhindered for {} cycles, and was not reintegrated in any", index,
              count(out))) {
        findings.count_as_delay(false);  // no one late wake explains so long a wait
      }
    }
  }
}

// The cycles in which the turbine latched a stop again that it had lost, and that nobody had
// released. The replica that had saved it may give it back just as it rejoins.
CycleSet stops_given_back(const UnitEvidence& evidence) {
  CycleSet cycles;
  Latch last;
  for (const Recorded<LatchChanged>& change : evidence.latches) {
    if (last.needs_restart() && change.latch == last) cycles += through(change.cycle, change.cycle);
    last = change.latch;
  }
  return cycles;
}

void check_rejoin_cost(const AnalyzedRun& run, std::span<const Rejoin> rejoins,
                       Findings& findings) {
  findings.credit(p7, rejoins.empty() ? 0 : 1);
  if (run.service.missed.empty()) return;
  CycleSet explained =
      run.service.plant_late + beyond_promise(run.outages, [](const Outage&) { return true; });
  explained += stops_given_back(run.evidence);
  for (const Outage& outage : run.outages) {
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
  for (const auto& [started, reintegrated] : rejoins) {
    rejoining += run.timeline.during(
        started, std::min(reintegrated.value_or(TrueTime::max()), started + recovery_allowance));
  }
  const CycleSet draining = handing_over(run);
  for (const CycleRange& gap : run.service.missed) {
    if (!intersects(rejoining, gap) && !intersects(draining, gap)) continue;
    if (!findings.expect(intersects(explained, gap), p7, first_of(gap),
                         "missed while a replica was {}, {}",
                         intersects(rejoining, gap) ? "rejoining" : "drained or undrained",
                         run.lateness.describe(gap, "with nothing else at fault"))) {
      findings.count_as_delay(run.lateness.starved_any_in_service(gap));
    }
  }
}

}  // namespace

void check_membership(const AnalyzedRun& run, Findings& findings) {
  check_taking_part(run, findings);
  check_checkpoints(run, findings);
  if (run.info.has_one_clock()) check_admissions(run, findings);
  check_saved_first(run, findings);

  check_deciders(run, findings);
  if (run.info.has_one_clock() && !run.evidence.requests.empty())
    check_acknowledgers(run, findings);
  for (const ReplicaMove& move : run.host_history.moves()) {
    if (run.is_to_spare(move)) check_spare(run, move, findings);
  }
  if (!run.info.is_experiment()) return;  // a site's host may lose its last records
  for (const ReplicaMove& move : run.host_history.moves()) {
    if (move.is_by_cold_start) continue;
    check_learner(run, move, findings);
    check_remaining_replicas(run.reintegration, move, findings);
  }
}

std::vector<Rejoin> find_rejoins(const UnitRun& run, const Reintegration& reintegration) {
  std::vector<Rejoin> rejoins;
  for (const auto& event : run.evidence.events) {
    if (event.kind == EventKind::started && run.in_window(event.at) &&
        run.host_history.is_from_host(event)) {
      rejoins.push_back({event.at, reintegration.first_from(event.index, event.at,
                                                            run.timeline.cycle_at(event.at))});
    }
  }
  for (const ReplicaMove& move : run.host_history.moves()) {
    if (run.in_window(move.at))
      rejoins.push_back({move.at, reintegration.first_from(move.index, move.at, move.cycle)});
  }
  return rejoins;
}

void check_rejoining(const AnalyzedRun& run, std::span<const Rejoin> rejoins, Findings& findings) {
  check_recovery(run, findings);
  check_rejoin_cost(run, rejoins, findings);
}

}  // namespace tidal::lab
