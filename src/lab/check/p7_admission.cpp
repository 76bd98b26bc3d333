// P7, for safety: a returning replica takes no part until the other two have admitted it, agrees
// with them from then on, and is not whole until it has saved.
#include <map>

#include "lab/check/promises.hpp"
#include "lab/check/spells.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p7 = PromiseId::p7;

bool is_birth(const Event& event) {
  return event.kind == EventKind::started || event.kind == EventKind::corrupt;
}

// A founder is made a member by the offers that it drew, before anything is decided.
bool founded_in_this_life(const UnitEvidence& evidence, const Noted<Stepped>& step) {
  return std::ranges::any_of(evidence.cold_starts, [&](const Noted<ColdStarted>& cold_start) {
    const auto reborn = [&](const Noted<Event>& event) {
      return is_birth(event) && is_same_writer(event, step) && event.order > cold_start.order &&
             event.order < step.order;
    };
    return is_same_writer(cold_start, step) && cold_start.order < step.order &&
           std::ranges::none_of(evidence.events, reborn);
  });
}

void check_taking_part(const UnitRun& run, const History& history, Findings& findings) {
  const Spells admitted{run, EventKind::admitted, {EventKind::started, EventKind::corrupt}};
  for (const auto& step : run.evidence.steps) {
    findings.expect(admitted.held_at(step) || founded_in_this_life(run.evidence, step), p7,
                    step.cycle, "replica {} proposed before it was admitted", step.index);
  }

  std::array<int, replicas_per_unit> lives{};
  auto event = run.evidence.events.begin();
  for (const auto& decision : run.evidence.decisions) {
    for (; event != run.evidence.events.end() && event->order < decision.order; ++event) {
      if (is_birth(*event)) ++lives.at(event->index);
    }
    findings.expect(admitted.held_at(decision), p7, decision.cycle,
                    "replica {} voted before it was admitted", decision.index);
    if (lives.at(decision.index) > 1 && run.is_on_record(decision.cycle)) {
      findings.expect(history.has(decision), p7, decision.cycle,
                      "replica {} came back with another state", decision.index);
    }
  }
}

// A founder that has heard only late votes may be a deputy before it notes any decision.
void check_deputies_admitted(const UnitRun& run, Findings& findings) {
  const Spells admitted{run, EventKind::admitted, {EventKind::started, EventKind::corrupt}};
  for (const auto& command : run.evidence.commands) {
    if (!is_obeyed_deputy(command) || command.replica >= replicas_per_unit) continue;
    const auto is_founders_step = [&](const Noted<Stepped>& step) {
      return step.index == command.replica && step.cycle >= command.decided &&
             step.cycle <= command.cycle && founded_in_this_life(run.evidence, step);
    };
    findings.expect(admitted.held_sometime(command, run.timeline.start_of(command.cycle),
                                           latest_sending(run, command)) ||
                        std::ranges::any_of(run.evidence.steps, is_founders_step),
                    p7, command.cycle, "replica {} was a deputy before it was admitted",
                    command.replica);
  }
}

template <typename T>
bool took_part(const Notes<T>& notes, ReplicaIndex index, TrueTime since, Cycle before) {
  return std::ranges::any_of(notes, [&](const Noted<T>& note) {
    return note.index == index && note.at >= since && note.cycle < before;
  });
}

// One that takes over and proposes the last leader's value again makes no step, and may never hear
// the vote. Its part shows in the voter's decision, under its epoch.
bool proposed_again(const UnitEvidence& evidence, ReplicaIndex index, TrueTime since,
                    Cycle before) {
  return std::ranges::any_of(evidence.events, [&](const Noted<Event>& event) {
    const auto is_its_value = [&](const Noted<Decided>& decision) {
      return decision.cycle == event.cycle && decision.at >= event.at &&
             owner_of(decision.epoch) == index;
    };
    return event.kind == EventKind::leading && event.index == index && event.at >= since &&
           event.cycle < before && std::ranges::any_of(evidence.decisions, is_its_value);
  });
}

// That a replica believes itself admitted is not enough. Since its birth, either both of the others
// have had a hand in some earlier cycle, or the unit has formed anew.
void check_sponsors(const UnitRun& run, Findings& findings) {
  const UnitEvidence& evidence = run.evidence;
  std::map<std::pair<ReplicaIndex, HostId>, TrueTime> born;
  for (const auto& event : evidence.events) {
    const std::pair writer{event.index, event.host};
    if (is_birth(event) || event.kind == EventKind::assigned_here) born[writer] = event.at;
    if (event.kind != EventKind::admitted || !born.contains(writer)) continue;
    const TrueTime birth = born.at(writer);
    const auto sponsored = [&](int places_on) {
      const auto other = static_cast<ReplicaIndex>((event.index + places_on) % replicas_per_unit);
      return took_part(evidence.steps, other, birth, event.cycle) ||
             took_part(evidence.decisions, other, birth, event.cycle) ||
             proposed_again(evidence, other, birth, event.cycle);
    };
    const bool cold_started =
        std::ranges::any_of(evidence.cold_starts, [&](const auto& cold_start) {
          return cold_start.at >= birth && cold_start.at <= event.at;
        });
    findings.expect(cold_started || (sponsored(1) && sponsored(2)) ||
                        !run.is_on_record(run.timeline.cycle_at(birth)),
                    p7, event.cycle, "replica {} joined before the other two had admitted it",
                    event.index);
  }
}

// Nor is its word that it is whole. That takes a save, so it cannot be while every save has failed.
void check_wholeness(const UnitRun& run, const Wholeness& wholeness, Findings& findings) {
  for (const auto& fault : run.faults) {
    if (fault.kind != FaultKind::full_disk && fault.kind != FaultKind::failing_disk) continue;
    for (const auto& event : run.evidence.events) {
      if (event.kind != EventKind::started || !is_same_writer(event, fault) ||
          event.at < fault.at) {
        continue;
      }
      const auto whole = wholeness.first_from(event.index, event.at);
      findings.expect(!whole || *whole >= fault.until.value_or(*run.info.judged_until), p7,
                      run.timeline.cycle_at(whole.value_or(event.at)),
                      "replica {} was whole before it could save anything", event.index);
    }
  }
}

}  // namespace

void check_admission(const UnitRun& run, const History& history, const Wholeness& wholeness,
                     Findings& findings) {
  check_taking_part(run, history, findings);
  if (run.info.has_one_clock()) {
    check_sponsors(run, findings);
    check_deputies_admitted(run, findings);
  }
  check_wholeness(run, wholeness, findings);
}

}  // namespace tidal::lab
