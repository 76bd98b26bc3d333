#include "lab/check/onset.hpp"

#include <algorithm>
#include <map>

namespace tidal::lab {
namespace {

// A pause that waits for a command begins when its replica has one to send alone: with a proposal,
// or as a deputy. The simulator says when. Or else it begins when a kill or a plain pause halts
// that replica, which is then let go only when the last of them ends.
std::optional<TrueTime> own_start(const UnitRun& run, const Noted<Fault>& fault) {
  const TrueTime until = fault.until.value_or(TrueTime::max());
  std::optional<TrueTime> start;
  const auto halted_at = [&](TrueTime at) { start = std::min(at, start.value_or(at)); };
  const auto commands = [&](ReplicaIndex index, TrueTime at) {
    if (index == fault.index && at + run.info.timing.cycle >= fault.at && at <= until)
      halted_at(at);
  };
  for (const auto& held : run.evidence.held_commands) {
    if (held.at >= fault.at) commands(held.index, held.at);
  }
  if (run.info.kind != RunKind::simulation) {
    for (const auto& step : run.evidence.steps) commands(step.index, step.at);
    for (const Judged& command : run.evidence.commands) {
      if (command.is_solo()) commands(command.replica, run.timeline.start_of(command.cycle));
    }
  }
  for (const auto& other : run.faults) {
    const bool halts =
        other.kind == FaultKind::kill || (other.kind == FaultKind::pause && !other.deferred);
    const bool meanwhile = other.at < until && other.until.value_or(TrueTime::max()) > fault.at;
    if (halts && meanwhile && other.index == fault.index) halted_at(other.at);
  }
  return start;
}

// Or when another such pause, which did begin, ends and leaves the replica in its hands.
std::optional<TrueTime> deferred_start(const UnitRun& run, const Noted<Fault>& fault) {
  const std::optional<TrueTime> own = own_start(run, fault);
  std::multimap<TrueTime, const Noted<Fault>*> ending_before;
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
    const auto ran_meanwhile = [&](const Noted<Decided>& note) {
      return note.index == fault.index && note.at > held_until && note.at < own;
    };
    const bool is_own =
        own && (own < held_until || std::ranges::any_of(run.evidence.decisions, ran_meanwhile));
    return is_own ? own : held_until;
  }
  return own;
}

}  // namespace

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
  const bool may_skip = fault.index == turbine_node_index && fault.kind == FaultKind::clock;
  return may_skip && next != samples.begin() ? std::prev(next)->cycle : struck;
}

}  // namespace tidal::lab
