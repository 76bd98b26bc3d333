// P1: an actuator accepts at most one command in a cycle, and none from a deposed leader.
#include <algorithm>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p1 = PromiseId::p1;

// A client that did not record which stop it named is taken to have named the right one.
bool may_release(const Amendment& amendment, Cycle stop, Cycle cycle) {
  if (amendment.enrolled.start <= stop || amendment.enrolled.start > cycle) return false;
  if (!amendment.change) return true;
  return amendment.change->release_stop == stop || amendment.change->release_stop == Cycle{};
}

bool is_released(std::span<const Book> books, Cycle stop, Cycle cycle) {
  return std::ranges::any_of(books, [&](const Book& book) {
    if (cycle < book.first_cycle() || cycle > book.last_cycle()) return false;
    return !book.origin_known || std::ranges::any_of(book.amendments, [&](const Amendment& order) {
      return may_release(order, stop, cycle);
    });
  });
}

void check_control(const UnitRun& run, std::span<const Book> books, const Judged& command,
                   Epoch fence, Findings& findings) {
  const Cycle cycle = command.cycle;
  findings.expect(command.epoch >= fence, p1, cycle, "accepted epoch {} after epoch {}",
                  command.epoch.value, fence.value);
  findings.expect(owner_of(command.epoch) == command.replica, p1, cycle,
                  "accepted epoch {} from replica {}, which does not own it", command.epoch.value,
                  command.replica);
  // Nobody claims an epoch more than a cycle ahead. One that is would shut out every other leader.
  findings.expect(claimed_in(command.epoch) <= cycle + 1, p1, cycle,
                  "accepted epoch {}, which is ahead of its cycle", command.epoch.value);
  const Sampled* sample = run.timeline.sample_of(cycle);
  if (sample != nullptr && sample->latched_stop != Cycle{} && run.is_on_record(cycle)) {
    findings.expect(is_released(books, sample->latched_stop, cycle), p1, cycle,
                    "accepted a command though nobody had released the stop of cycle {}",
                    sample->latched_stop.value);
  }
}

}  // namespace

void check_fence(const UnitRun& run, std::span<const Book> books, Findings& findings) {
  Cycle sampled;
  for (const Sampled& sample : run.evidence.samples) {
    findings.expect(sample.cycle > sampled, p1, sample.cycle, "sampled after cycle {}",
                    sampled.value);
    sampled = sample.cycle;
  }

  Cycle accepted;
  Epoch fence;
  for (const Judged& command : run.evidence.commands) {
    if (!is_accepted(command)) continue;
    findings.expect(command.cycle > accepted, p1, command.cycle,
                    "accepted a command after one for cycle {}", accepted.value);
    findings.expect(
        command.cycle == command.arrival_cycle && command.arrival <= run.info.timing.cycle, p1,
        command.cycle, "accepted a command that arrived {:.0f} us into cycle {}",
        in_us(command.arrival), command.arrival_cycle.value);
    accepted = command.cycle;
    if (command.kind != CommandKind::control) continue;
    check_control(run, books, command, fence, findings);
    fence = std::max(fence, command.epoch);
  }
}

}  // namespace tidal::lab
