// P3, judged by its effects. Nothing changes that nobody asked for. And what was saved takes
// effect: a restart releases its stop, and a unit does not wait for ever for setpoints that it has
// lost. These rules need the records of clients and faults.
#include <algorithm>
#include <set>

#include "gateway/link/successor.hpp"
#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p3 = PromiseId::p3;

// A request whose answer was lost may be on record under another id than the unit saw.
bool was_asked_for(const UnitRun& run, auto matches) {
  return std::ranges::any_of(run.evidence.requests, [&](const Requested& request) {
    return request.outcome == RequestOutcome::unknown && matches(request.change);
  });
}

// Compares two steps, between which `changes` came into force. Gateways set export shares,
// restore locks, and send a stop again if its key is in doubt, and no client records that.
void check_changes(const UnitRun& run, const Setpoints& before, const Stepped& step,
                   std::span<const AppliedChange> changes, Findings& findings) {
  const Setpoints& after = step.setpoints;
  const auto expect = [&](bool is_explained, std::string_view what, auto matches) {
    const auto recorded = [&](const AppliedChange& each) {
      return each.change && matches(*each.change);
    };
    findings.expect(
        is_explained || std::ranges::any_of(changes, recorded) || was_asked_for(run, matches), p3,
        step.cycle, "revision {} changed {}, which nobody had asked for", step.revision.value,
        what);
  };
  const bool was_stopped = std::ranges::any_of(run.evidence.requests, [](const Requested& request) {
    return request.change.run == false || !request.change.lock.empty();
  });
  expect(after.power_limit_w == before.power_limit_w, "the power limit",
         [&](const Change& change) { return change.power_limit_w == after.power_limit_w; });
  expect(
      after.speed_limit_urad_s == before.speed_limit_urad_s, "the speed limit",
      [&](const Change& change) { return change.speed_limit_urad_s == after.speed_limit_urad_s; });
  expect(after.run == before.run || (was_stopped && !after.run), "whether to run",
         [&](const Change& change) { return change.run == after.run; });
  expect(after.tuning == before.tuning, "the law's parameters",
         [](const Change& change) { return change.tuning != Tuning{}; });
  expect(after.export_share_w == before.export_share_w || !run.info.export_periods.empty(),
         "the export share",
         [](const Change& change) { return change.export_share_w.has_value(); });
}

// The replay takes the values of a revision on trust if no client recorded it.
void check_unrecorded_revisions(const UnitRun& run, const GenerationLog& generation,
                                Findings& findings) {
  const auto revision_of = [](const AppliedChange& each) { return each.assigned.revision; };
  for (std::size_t index = 1; index < generation.steps.size(); ++index) {
    const Stepped& last = *generation.steps[index - 1].record;
    const Stepped& next = *generation.steps[index].record;
    if (next.revision <= last.revision) continue;
    const std::span changes{
        std::ranges::upper_bound(generation.changes, last.revision, {}, revision_of),
        std::ranges::upper_bound(generation.changes, next.revision, {}, revision_of)};
    if (std::ranges::all_of(changes, [](const auto& each) { return each.change.has_value(); }))
      continue;
    check_changes(run, last.setpoints, next, changes, findings);
  }
}

// A stop that has expired is issued again, under an id that follows from its own. Only one of them
// may apply. A client records the last id, so an earlier one would be on nobody's record.
void check_reissues(const GenerationLog& generation, Findings& findings) {
  constexpr int most_reissues = 16;  // far more than the longest ride-through takes
  std::set<RequestId> applied;
  for (const AppliedChange& each : generation.changes) applied.insert(each.assigned.request);
  for (const AppliedChange& each : generation.changes) {
    if (each.change && each.change->run != false) continue;
    bool applied_again = false;
    RequestId id = each.assigned.request;
    for (int reissue = 0; reissue < most_reissues; ++reissue) {
      id = gateway::id_after(id, gateway::Successor::reissue);
      applied_again |= applied.contains(id);
    }
    findings.expect(!applied_again, p3, each.assigned.start,
                    "the stop of revision {} was also applied under a later id",
                    each.assigned.revision.value);
  }
}

// P1 lets any revision that no client recorded pass for a restart.
void check_releases_were_ordered(const AnalyzedRun& run, Findings& findings) {
  for (const StopEpisode& stop : run.stops) {
    if (!stop.released || stop.objection.empty() ||
        !is_restarted(run.generations, stop.latch.since, *stop.released)) {
      continue;
    }
    const auto restarts = [&](const Requested& request) {
      const std::optional<Cycle> named = request.change.release_stop;
      return request.outcome != RequestOutcome::refused &&
             (named == stop.latch.since || named == Cycle{});
    };
    findings.expect(std::ranges::any_of(run.evidence.requests, restarts), p3, *stop.released,
                    "the stop of cycle {} was lifted by a restart that nobody had ordered, and {}",
                    stop.latch.since.value, stop.objection);
  }
}

// Every command under a restart's revision names its stop, so the first that arrives in time must
// release it.
void check_restarts_release(const AnalyzedRun& run, const GenerationLog& generation,
                            Findings& findings) {
  const auto is_restart = [](const AppliedChange& each) {
    return !each.change || each.change->release_stop;
  };
  const std::vector<AppliedChange>& changes = generation.changes;
  for (auto restart = std::ranges::find_if(changes, is_restart); restart != changes.end();) {
    const auto next = std::find_if(std::next(restart), changes.end(), is_restart);
    const Cycle stop = restart->change ? *restart->change->release_stop : Cycle{};
    const Revision from = std::exchange(restart, next)->assigned.revision;
    if (stop == Cycle{}) continue;
    const auto is_refused = [&](const CommandRecord& command) {
      if (command.verdict != Verdict::latched || !is_timely_majority(command)) return false;
      const SampleRecord* after = run.timeline.sample_of(command.cycle + 1);
      return command.cycle >= generation.first_cycle() &&
             command.cycle <= generation.last_cycle() && command.revision >= from &&
             (next == changes.end() || command.revision < next->assigned.revision) &&
             after != nullptr && after->latched_stop == stop;
    };
    const auto refused = std::ranges::find_if(run.evidence.commands, is_refused);
    const bool is_released = refused == run.evidence.commands.end();
    findings.expect(is_released, p3, is_released ? stop : refused->cycle,
                    "revision {} did not release the stop of cycle {}", from.value, stop.value);
  }
}

// A disk is whole again once its replica has been reintegrated on it.
bool has_lost_two_disks(const UnitEvidence& evidence) {
  std::array<bool, turbine_node_index + 1> lost{};
  for (const auto& fault : evidence.faults) {
    if (!destroys(fault.disk)) continue;
    lost.at(fault.index) |= std::ranges::none_of(evidence.decisions, [&](const auto& decision) {
      return decision.reintegrated && is_same_writer(decision, fault) && fault.until &&
             decision.at > *fault.until;
    });
  }
  return std::count(lost.begin(), lost.begin() + replicas_per_unit, true) >= 2;
}

// A unit that has lost its setpoints never cold-starts, so no later generation shows the loss. It
// may wait for an engineer only if two disks are lost together.
void check_decides_again(const AnalyzedRun& run, Findings& findings) {
  if (run.generations.empty() || boost::icl::is_empty(run.window) || run.info.sync_off) return;
  const Cycle last = run.generations.back().last_cycle();
  TrueTime unhindered = run.timeline.start_of(last);
  if (has_lost_two_disks(run.evidence)) return;
  for (const auto& fault : run.faults) {
    const bool is_harmless =
        fault.light_loss || fault.kind == FaultKind::garbage || fault.kind == FaultKind::sensor;
    if (!is_harmless) unhindered = std::max(unhindered, fault.until.value_or(TrueTime::max()));
  }
  const TrueTime end = *run.info.judged_until;
  if (unhindered >= end) return;
  findings.expect(end - unhindered <= cold_start_allowance + recovery_allowance, p3, last + 1,
                  "decided nothing more, though no two disks were lost together and its last fault "
                  "was over for {:.1f} s",
                  in_s(end - unhindered));
}

}  // namespace

void check_effects(const AnalyzedRun& run, Findings& findings) {
  if (!run.info.is_experiment()) return;
  for (const GenerationLog& generation : run.generations) {
    check_unrecorded_revisions(run, generation, findings);
    check_reissues(generation, findings);
    check_restarts_release(run, generation, findings);
  }
  check_releases_were_ordered(run, findings);
  check_decides_again(run, findings);
}

}  // namespace tidal::lab
