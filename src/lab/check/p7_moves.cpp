// P7, for a seat that moves: only its holder counts, and a spare is given it only for good reason.
#include <map>
#include <utility>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p7 = PromiseId::p7;

// A replica is still marked present for a few cycles after it was last heard.
constexpr std::int64_t cycles_present_unheard = 10;

// A command is obeyed only with two decisions behind it, or one and a deputy's right (P6). So this
// also keeps every other process from being behind a command.
void check_deciders(const UnitRun& run, Findings& findings) {
  for (const auto& decision : run.evidence.decisions) {
    const HostId holder = run.holders.in(decision.index, decision.cycle);
    if (Holders::may_be_same(decision.host, holder) || !run.is_on_record(decision.cycle)) continue;
    findings.expect(false, p7, decision.cycle,
                    "replica {} decided on host {}, but {} held its seat", decision.index,
                    decision.host, holder);
  }
  findings.credit(p7, run.holders.moves().size());
}

// A replica answers only for what it has decided. So before a client is told, the holders of two
// seats have decided the step that took its request, or a later one.
void check_acknowledgers(const UnitRun& run, Findings& findings) {
  std::map<Hash, Cycle> cycles;
  for (const Stepped& step : run.evidence.steps) cycles.emplace(step.hash, step.cycle);
  std::map<RequestId, Cycle> taken;
  for (const RevisionAssigned& note : run.evidence.enrolments) {
    Cycle& first = taken.try_emplace(note.request, cycles[note.step]).first->second;
    first = std::min(first, cycles[note.step]);
  }
  std::array<std::map<Cycle, TrueTime>, replicas_per_unit> decided;
  for (const auto& note : run.evidence.decisions) {
    if (!Holders::may_be_same(note.host, run.holders.in(note.index, note.cycle))) continue;
    decided.at(note.index).emplace(note.cycle, note.at);
  }
  for (const auto& request : run.evidence.requests) {
    if (request.outcome != RequestOutcome::saved || !taken.contains(request.request)) continue;
    const auto had_decided = [&](const std::map<Cycle, TrueTime>& index) {
      const auto first = index.lower_bound(taken.at(request.request));
      return first != index.end() && first->second <= request.at;
    };
    findings.expect(std::ranges::count_if(decided, had_decided) >= 2, p7, request.start,
                    "revision {} was acknowledged before two holders of seats had decided it",
                    request.revision.value);
  }
}

// The step that moves a seat also ends its drain, and no other order shares that step.
bool was_drained(const UnitRun& run, const Move& move) {
  return std::ranges::any_of(run.evidence.events, [&](const Noted<Event>& event) {
    return event.kind == EventKind::undrained && event.subject == move.index &&
           event.index == move.proposer && event.at == move.at;
  });
}

void check_spare(const UnitRun& run, const Wholeness& wholeness, const Move& move,
                 Findings& findings) {
  findings.expect(!was_drained(run, move), p7, move.cycle,
                  "spare {} was given seat {}, whose host was drained", move.to, move.index);
  const std::optional<Cycle> heard = wholeness.last_before(move.index, move.cycle);
  if (!heard) return;
  // Fewer cycles pass than time, if the turbine's clock goes back.
  const std::int64_t waited = std::max(
      move.cycle - *heard,
      run.info.has_one_clock() ? run.cycles_in(move.at - run.timeline.start_of(*heard)) : 0);
  findings.expect(waited + cycles_present_unheard >= run.cycles_in(run.info.spare_after), p7,
                  move.cycle, "spare {} was given seat {}, which was whole {} cycles before",
                  move.to, move.index, waited);
}

// A move excuses a gap as a lost replica does, so it must not be made while another is lost.
void check_stayers(const Wholeness& wholeness, const Move& move, Findings& findings) {
  const CycleSet decided = wholeness.cycles(0) + wholeness.cycles(1) + wholeness.cycles(2);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (index == move.index || index == move.proposer) continue;
    const Cycle whole = wholeness.last_before(index, move.cycle).value_or(Cycle{});
    const auto without = count((decided - through({}, whole)) & through({}, move.cycle - 1));
    findings.expect(std::cmp_less_equal(without, cycles_present_unheard), p7, move.cycle,
                    "seat {} was to move, though replica {} had not been whole for {} cycles",
                    move.index, index, without);
  }
}

}  // namespace

void check_moves(const UnitRun& run, const Wholeness& wholeness, Findings& findings) {
  check_deciders(run, findings);
  if (run.info.has_one_clock() && !run.holders.moves().empty()) check_acknowledgers(run, findings);
  for (const Move& move : run.holders.moves()) {
    if (run.is_to_spare(move)) check_spare(run, wholeness, move, findings);
  }
  if (!run.info.is_experiment()) return;  // a site's host may die with its last records
  for (const auto moves : {run.holders.moves(), run.holders.attempts()}) {
    for (const Move& move : moves) {
      if (!move.is_by_founding) check_stayers(wholeness, move, findings);
    }
  }
}

}  // namespace tidal::lab
