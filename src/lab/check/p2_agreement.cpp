// P2: replicas hold the same state in every cycle. The history has one step for a cycle, so it is
// enough that the history is unbroken and that every decision is on it.
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

// Deputies must all compute the same, so a new formation, which starts its law afresh, must wait
// until the old one can have none.
void check_deputies_agree(const UnitRun& run, const History& history, Findings& findings) {
  for (const Judged& command : run.evidence.commands) {
    if (command.verdict != Verdict::contradicted) continue;
    findings.expect(false, PromiseId::p2, command.cycle,
                    "replica {}, as a deputy, computed another command than its peer",
                    command.replica);
  }
  std::optional<Cycle> last;
  for (const Step& step : history.steps()) {
    const Cycle cycle = step.note->cycle;
    if (step.cold_start != nullptr && last) {
      findings.expect(cycle - *last > run.info.timing.horizon_cycles, PromiseId::p2, cycle,
                      "formed anew within the horizon of cycle {}", last->value);
    }
    last = cycle;
  }
}

}  // namespace

void check_agreement(const UnitRun& run, const History& history, Findings& findings) {
  for (const Step& step : history.steps()) {
    if (!run.is_on_record(step.note->cycle - 1)) continue;
    findings.expect(!step.orphan, PromiseId::p2, step.note->cycle,
                    "built on {:016x}, which is not in the history",
                    static_cast<std::uint64_t>(step.note->parent));
  }
  check_deputies_agree(run, history, findings);
  std::map<Cycle, Hash> off_record;  // where steps may be missing, replicas can still be compared
  for (const auto& decision : run.evidence.decisions) {
    if (!run.is_on_record(decision.cycle)) {
      const Hash first = off_record.try_emplace(decision.cycle, decision.hash).first->second;
      findings.expect(decision.hash == first, PromiseId::p2, decision.cycle,
                      "replica {} holds another state than its peer", decision.index);
      continue;
    }
    findings.expect(history.has(decision), PromiseId::p2, decision.cycle,
                    "replica {} holds {:016x} at revision {}, which is not the history's",
                    decision.index, static_cast<std::uint64_t>(decision.hash),
                    decision.revision.value);
  }
}

}  // namespace tidal::lab
