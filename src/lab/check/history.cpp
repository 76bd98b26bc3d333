#include "lab/check/history.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <utility>

namespace tidal::lab {
namespace {

template <typename T>
auto by_hash(const RecordList<T>& records) {
  boost::unordered_flat_map<Hash, const Recorded<T>*> index;
  index.reserve(records.size());
  for (const Recorded<T>& record : records) {
    const Recorded<T>*& first = index[record.hash];
    if (first == nullptr || record.at < first->at) first = &record;
  }
  return index;
}

// Finds the decided generation that `from` goes back to. A cold start that was never decided may
// still have reached a disk, so a later cold start may build on it.
Version decided_origin(Version from, const UnitEvidence& evidence,
                       std::span<const GenerationLog> earlier) {
  for (;;) {
    const auto is_named = [&](const ColdStarted* cold_start) {
      return cold_start != nullptr && cold_start->generation == from.generation;
    };
    if (std::ranges::any_of(earlier, is_named, &GenerationLog::cold_start)) return from;
    const auto undecided =
        std::ranges::find_if(evidence.cold_starts, [&](const ColdStarted& cold_start) {
          return is_named(&cold_start) && cold_start.from.revision == from.revision &&
                 cold_start.from.generation < from.generation;
        });
    if (undecided == evidence.cold_starts.end()) return from;
    from = undecided->from;
  }
}

// A cold start begins a hold, and so does a gateway that was left out and then objects.
CycleSet holds_in(std::span<const HistoryStep> steps, const UnitEvidence& evidence) {
  const ColdStarted* cold_start = steps.front().cold_start;
  CycleSet held;
  if (cold_start != nullptr && cold_start->is_held) held += CycleRange{0, end_of_time};
  for (const HistoryStep& step : steps) {
    const Hash hash = step.record->hash;
    for (const HoldBegan& each : evidence.begun_holds) {
      if (each.step == hash) held += CycleRange{number_of(each.from), end_of_time};
    }
    for (const HoldEnded& each : evidence.ended_holds) {
      if (each.step == hash) held -= CycleRange{number_of(each.from), end_of_time};
    }
  }
  return held;
}

GenerationLog open_generation(std::span<const HistoryStep> steps, const UnitEvidence& evidence,
                              std::span<const GenerationLog> earlier) {
  GenerationLog generation{.steps = steps, .held = holds_in(steps, evidence)};
  if (generation.cold_start() == nullptr) return generation;
  const Version from = decided_origin(generation.cold_start()->from, evidence, earlier);
  generation.base = from.revision;
  generation.origin_known = from.revision == Revision{};
  generation.began_unlimited = from == Version{};
  for (const GenerationLog& source : earlier) {
    if (source.cold_start() == nullptr || source.cold_start()->generation != from.generation)
      continue;
    const std::int64_t kept = from.revision - source.base;
    if (kept < 0 || kept > std::ssize(source.changes)) continue;
    generation.base = source.base;
    generation.origin_known = source.origin_known;
    generation.began_unlimited = source.began_unlimited;
    generation.changes.assign(source.changes.begin(), source.changes.begin() + kept);
  }
  generation.inherited = generation.changes.size();
  return generation;
}

// Whether the turbine's locks are from a revision that these changes lack, and have not made good.
bool has_lost(const GenerationLog& generation, const LockSet& at_turbine) {
  const Cycle start = at_turbine.changed;
  const auto covers_it = [&](const AppliedChange& each) {
    return each.assigned.start == start || (each.is_relock && each.assigned.start > start);
  };
  return generation.origin_known && !at_turbine.held.empty() &&
         std::ranges::none_of(generation.changes, covers_it);
}

// What a revision must be if no client asked for it, and its step's sample shows lost locks.
void recognize_relock(AppliedChange& applied, const GenerationLog& generation,
                      const SampleRecord* sample) {
  if (sample == nullptr || !has_lost(generation, sample->locks)) return;
  applied.change = Change{.run = false, .lock = sample->locks.held};
  applied.is_relock = true;
}

// A client that did not record which stop it named is taken to have named the right one.
bool may_release(const AppliedChange& applied, Cycle stop, Cycle cycle) {
  if (applied.assigned.start <= stop || applied.assigned.start > cycle) return false;
  if (!applied.change) return true;
  return applied.change->release_stop == stop || applied.change->release_stop == Cycle{};
}

using StepsByHash = boost::unordered_flat_map<Hash, const Recorded<Stepped>*>;

const Recorded<Stepped>* step_before(const StepsByHash& steps, Hash hash, Cycle cycle) {
  const auto found = steps.find(hash);
  return found != steps.end() && found->second->cycle < cycle ? found->second : nullptr;
}

// The latest confirmed step before that cycle, or null.
const Recorded<Stepped>* last_confirmed(const DecisionHistory& history,
                                        const UnitEvidence& evidence, const StepsByHash& steps,
                                        Cycle reached) {
  const Recorded<Stepped>* latest = nullptr;
  const auto consider = [&](Hash hash) {
    const Recorded<Stepped>* step = step_before(steps, hash, reached);
    if (step != nullptr && (latest == nullptr || step->cycle > latest->cycle)) latest = step;
  };
  for (const CommandRecord& command : evidence.commands) {
    const Stepped* step = command.relayer ? history.step_of(command) : nullptr;
    if (step != nullptr) consider(step->hash);
  }
  for (const Decided& decision : evidence.decisions) {
    if (decision.cycle < reached && (latest == nullptr || decision.cycle > latest->cycle))
      consider(decision.hash);
  }
  return latest;
}

}  // namespace

DecisionHistory::DecisionHistory(const UnitEvidence& evidence, const Stepped* last) {
  const auto steps = by_hash(evidence.steps);
  auto unused_cold_starts = by_hash(evidence.cold_starts);
  by_digest_.reserve(steps.size());
  for (const Stepped& step : evidence.steps) by_digest_.emplace(step.digest, &step);

  for (Cycle reached = last != nullptr ? last->cycle + 1 : Cycle{UINT64_MAX};;
       reached = steps_.back().record->cycle) {
    const Recorded<Stepped>* latest = last != nullptr && steps_.empty()
                                          ? step_before(steps, last->hash, reached)
                                          : last_confirmed(*this, evidence, steps, reached);
    if (latest == nullptr) break;
    for (; latest != nullptr; latest = step_before(steps, latest->parent, latest->cycle))
      steps_.push_back({latest});
    HistoryStep& first = steps_.back();
    const auto cold_start = unused_cold_starts.find(first.record->parent);
    first.orphan = cold_start == unused_cold_starts.end();
    if (first.orphan) continue;
    first.cold_start = cold_start->second;
    unused_cold_starts.erase(cold_start);
  }
  std::ranges::reverse(steps_);
  find_pairs(evidence);
}

void DecisionHistory::find_pairs(const UnitEvidence& evidence) {
  for (const Recorded<CommandRecord>& command : evidence.commands) {
    const Stepped* voted = command.relayer ? step_of(command) : nullptr;
    const HistoryStep* step = voted != nullptr ? in(command.cycle) : nullptr;
    if (step != nullptr && step->record->hash == voted->hash)
      steps_[static_cast<std::size_t>(step - steps_.data())].pair = &command;
  }
}

const HistoryStep* DecisionHistory::in(Cycle cycle) const {
  const auto found = std::ranges::lower_bound(
      steps_, cycle, {}, [](const HistoryStep& step) { return step.record->cycle; });
  return found != steps_.end() && found->record->cycle == cycle ? &*found : nullptr;
}

bool DecisionHistory::has(const Decided& decision) const {
  const HistoryStep* step = in(decision.cycle);
  return step != nullptr && step->record->hash == decision.hash &&
         step->record->revision == decision.revision &&
         (step->pair == nullptr || step->pair->digest == decision.digest);
}

const Stepped* DecisionHistory::step_of(const CommandRecord& command) const {
  const auto found = by_digest_.find(command.digest);
  return found != by_digest_.end() && found->second->cycle == command.cycle ? found->second
                                                                            : nullptr;
}

bool is_restarted(std::span<const GenerationLog> generations, Cycle stop, Cycle cycle) {
  return std::ranges::any_of(generations, [&](const GenerationLog& generation) {
    if (cycle < generation.first_cycle() || cycle > generation.last_cycle()) return false;
    return !generation.origin_known ||
           std::ranges::any_of(generation.changes, [&](const AppliedChange& change) {
             return may_release(change, stop, cycle);
           });
  });
}

std::vector<GenerationLog> rebuild_generations(const UnitEvidence& evidence,
                                               const DecisionHistory& history,
                                               const CycleTimeline& timeline) {
  std::map<RequestId, Change> requested;
  for (const Requested& request : evidence.requests) requested[request.request] = request.change;
  std::map<Hash, std::map<Revision, Recorded<RevisionAssigned>>> assigned_by_step;
  for (const auto& record : evidence.revisions) {
    auto& first = assigned_by_step[record.step].try_emplace(record.revision, record).first->second;
    first.at = std::min(first.at, record.at);
  }
  boost::unordered_flat_map<Hash, AllowanceGranted> granted_by_step;
  for (const AllowanceGranted& record : evidence.allowances) granted_by_step[record.step] = record;

  std::vector<GenerationLog> generations;
  for (std::span<const HistoryStep> rest = history.steps(); !rest.empty();) {
    const auto next = std::find_if(rest.begin() + 1, rest.end(), [](const HistoryStep& step) {
      return step.cold_start != nullptr || step.orphan;
    });
    GenerationLog generation = open_generation({rest.begin(), next}, evidence, generations);
    for (const HistoryStep& step : generation.steps) {
      const auto granted = granted_by_step.find(step.record->hash);
      if (granted != granted_by_step.end()) generation.allowances.push_back(granted->second);
      const auto revisions = assigned_by_step.find(step.record->hash);
      if (revisions == assigned_by_step.end()) continue;
      for (const auto& [revision, assigned] : revisions->second) {
        AppliedChange applied{.assigned = assigned, .at = assigned.at};
        if (requested.contains(assigned.request)) {
          applied.change = requested[assigned.request];
        } else if (revision == revisions->second.begin()->first) {
          recognize_relock(applied, generation, timeline.sample_of(step.record->cycle));
        }
        generation.changes.push_back(applied);
      }
    }
    generations.push_back(std::move(generation));
    rest = {next, rest.end()};
  }
  return generations;
}

SetpointsInForce::SetpointsInForce(const GenerationLog& generation, const Setpoints& at_birth)
    : generation_(generation), setpoints_(at_birth), known_(generation.began_unlimited) {}

void SetpointsInForce::advance_to(const Stepped& step) {
  apply_through(step.cycle);
  if (!known_) setpoints_ = step.setpoints;
  known_ = true;
}

std::optional<std::int32_t> SetpointsInForce::export_cap_w(Cycle cycle) const {
  std::optional<std::int32_t> cap_w = setpoints_.export_share_w;
  const auto& granted = generation_.allowances;
  const auto next = std::ranges::upper_bound(granted, cycle, {}, &AllowanceGranted::from);
  if (next != granted.begin()) {
    const Allowance& last = std::prev(next)->allowance;
    if (cycle <= last.until) {
      cap_w = last.power_w;
    } else if (cycle <= last.until + last.hold_cycles) {
      cap_w = std::min(last.power_w, cap_w.value_or(last.power_w));
    }
  }
  return cap_w;
}

Setpoints SetpointsInForce::for_law(Cycle cycle) const {
  const std::optional<std::int32_t> cap_w = export_cap_w(cycle);
  Setpoints capped = setpoints_;
  if (holds(generation_.held, cycle)) capped.run = false;
  if (cap_w) capped.power_limit_w = std::min(capped.power_limit_w, *cap_w);
  return capped;
}

void SetpointsInForce::apply_through(Cycle cycle) {
  for (; applied_ < generation_.changes.size(); ++applied_) {
    const std::optional<Change>& change = generation_.changes[applied_].change;
    if (generation_.changes[applied_].assigned.start > cycle) break;
    known_ = known_ && change;
    if (!change) {
      ++unrecorded_;
      continue;
    }
    // A client may not have recorded which stop it named.
    if (const auto stop = change->release_stop) {
      if (std::exchange(released_, *stop) != *stop || *stop == Cycle{}) ++restarts_;
    }
    const LawFamily family = change->tuning != Tuning{} ? change->tuned_for : setpoints_.tuned_for;
    // An engineer's confirmation of a hold only ever lowers a limit.
    const auto limit = [&](std::optional<std::int32_t> asked, std::int32_t old) {
      return change->only_in_hold ? std::min(asked.value_or(old), old) : asked.value_or(old);
    };
    setpoints_ = {limit(change->power_limit_w, setpoints_.power_limit_w),
                  limit(change->speed_limit_urad_s, setpoints_.speed_limit_urad_s),
                  change->run.value_or(setpoints_.run),
                  setpoints_.tuning_for(family),
                  family,
                  setpoints_.export_share_w};
    if (const auto share = change->export_share_w) {
      setpoints_.export_share_w = *share == no_export_share ? std::nullopt : share;
    }
    std::ranges::transform(change->tuning, setpoints_.tuning, setpoints_.tuning.begin(),
                           [](auto asked, auto old) { return asked != 0 ? asked : old; });
  }
}

}  // namespace tidal::lab
