// P2: replicas hold the same state in every cycle. The history has one step for a cycle, so it is
// enough that the history is unbroken and that every decision is on it.
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {

void check_agreement(const UnitRun& run, const History& history, Findings& findings) {
  for (const Step& step : history.steps()) {
    if (!run.is_on_record(step.note->cycle - 1)) continue;
    findings.expect(!step.orphan, PromiseId::p2, step.note->cycle,
                    "built on {:016x}, which is not in the history",
                    static_cast<std::uint64_t>(step.note->parent));
  }
  std::map<Cycle, Hash> off_record;  // where steps may be missing, replicas can still be compared
  for (const auto& decision : run.evidence.decisions) {
    if (!run.is_on_record(decision.cycle)) {
      const Hash first = off_record.try_emplace(decision.cycle, decision.hash).first->second;
      findings.expect(decision.hash == first, PromiseId::p2, decision.cycle,
                      "replica {} holds another state than its peer", decision.seat);
      continue;
    }
    findings.expect(history.has(decision), PromiseId::p2, decision.cycle,
                    "replica {} holds {:016x} at revision {}, which is not the history's",
                    decision.seat, static_cast<std::uint64_t>(decision.hash),
                    decision.revision.value);
  }
}

}  // namespace tidal::lab
