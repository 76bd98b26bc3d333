#include "lab/check/replay.hpp"

#include <algorithm>

namespace tidal::lab {
namespace {

struct Expected {
  Cycle cycle;
  Revision revision;
  std::optional<Actuation> actuation;  // unless the law's memory cannot be known
};

void replay_formation(const UnitRun& run, const Book& book, Law law,
                      std::vector<Expected>& expected, Findings& findings) {
  InForce in_force{book};
  LawMemory memory{};
  bool memory_known = book.founding() != nullptr;
  Cycle previous = book.first_cycle();
  for (const Step& step : book.steps) {
    const Cycle cycle = step.note->cycle;
    const Sampled* sample = run.timeline.sample_of(cycle);
    // The records of a unit and of its plant do not end at quite the same moment.
    if (run.is_on_record(cycle) && cycle <= last_of(run.window)) {
      findings.expect(sample != nullptr, PromiseId::p1, cycle, "decided without a sample");
    }
    memory_known = memory_known && sample != nullptr;
    Expected& next = expected.emplace_back(Expected{cycle, step.note->revision});
    if (!memory_known) continue;
    in_force.advance_to(*step.note);
    next.actuation = law(memory, {.sensors = sample->sensors,
                                  .setpoints = in_force.setpoints(),
                                  .stop_latched = sample->latched_stop != Cycle{},
                                  .elapsed = run.info.timing.cycle * (cycle - previous)});
    previous = cycle;
  }
}

bool is_correct(const Judged& command, const Expected& expected, Findings& findings) {
  const Actuation& got = command.actuation;
  const Actuation wanted = expected.actuation.value_or(got);
  findings.expect(command.revision == expected.revision, PromiseId::p3, command.cycle,
                  "commanded under revision {}, but {} was decided", command.revision.value,
                  expected.revision.value);
  return findings.expect(got == wanted, PromiseId::p1, command.cycle,
                         "accepted {} mdeg, {} Nm, brake {}; the replay gives {}, {}, {}",
                         got.pitch_mdeg, got.torque_nm, got.brake, wanted.pitch_mdeg,
                         wanted.torque_nm, wanted.brake);
}

}  // namespace

CycleSet replay(const UnitRun& run, std::span<const Book> books, Law law, Findings& findings) {
  std::vector<Expected> expected;
  expected.reserve(run.evidence.steps.size());
  for (const Book& book : books) replay_formation(run, book, law, expected, findings);

  CycleGatherer served;
  for (const Judged& command : run.evidence.commands) {
    if (!is_accepted_control(command)) continue;
    const auto found = std::ranges::lower_bound(expected, command.cycle, {}, &Expected::cycle);
    const bool decided = found != expected.end() && found->cycle == command.cycle;
    const bool in_hole = holds(run.holes, command.cycle);
    if (in_hole && !decided) served.add(command.cycle);
    if (in_hole ? !decided : !run.is_on_record(command.cycle)) continue;
    if (findings.expect(decided, PromiseId::p1, command.cycle,
                        "accepted a command from replica {} that was never decided",
                        command.replica) &&
        is_correct(command, *found, findings) && command.cycle == command.arrival_cycle) {
      served.add(command.cycle);
    }
  }
  return served.finish();
}

}  // namespace tidal::lab
