// P3: an acknowledged setpoint is in force from its start cycle and is never lost, and a refused
// one never applies.
//
// A request's terms are kept too: it overwrites no value that its sender had not seen, starts no
// earlier than the cycle that it names, and undoes no stop that came after it was sent. And to
// guard against two lost disks, the turbine is told which setpoints are durable, and no unit
// cold-starts from older ones unless it is forced to.
#include <algorithm>
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p3 = PromiseId::p3;

// ---- Each request applies once, as acknowledged, and is never lost ----

struct ChangeLocation {
  std::size_t generation = 0;
  std::size_t change = 0;
};
using ChangeLocations = std::multimap<RequestId, ChangeLocation>;

std::uint64_t number_of(RequestId request) { return static_cast<std::uint64_t>(request); }

ChangeLocations locate_requests(std::span<const GenerationLog> generations, Findings& findings) {
  ChangeLocations locations;
  for (std::size_t index = 0; index < generations.size(); ++index) {
    const GenerationLog& generation = generations[index];
    for (std::size_t at = generation.inherited; at < generation.changes.size(); ++at) {
      const RevisionAssigned& assigned = generation.changes[at].assigned;
      // A cold start may drop a request that was never saved, and its retry then applies it again.
      const auto [first, last] = locations.equal_range(assigned.request);
      const bool repeats = std::any_of(first, last, [&](const auto& earlier) {
        const std::size_t then = earlier.second.change;
        return then < at && generation.changes[then].assigned.request == assigned.request;
      });
      findings.expect(!repeats, p3, assigned.start, "request {} was applied twice",
                      number_of(assigned.request));
      locations.emplace(assigned.request, ChangeLocation{index, at});
      if (generation.cold_start() == nullptr) continue;
      findings.expect(assigned.revision == generation.base + static_cast<std::int64_t>(at + 1), p3,
                      assigned.start, "revision {} is out of turn", assigned.revision.value);
    }
  }
  return locations;
}

void check_in_force(const UnitRun& run, const GenerationLog& generation, Findings& findings) {
  if (run.info.is_experiment()) {  // a service may start from an earlier run's disks
    findings.expect(generation.origin_known, p3, generation.first_cycle(),
                    "cold-started from revision {}, which was never decided",
                    generation.base.value);
  }
  SetpointsInForce due{generation, at_birth(run, generation)};
  for (const HistoryStep& step : generation.steps) {
    const Stepped& record = *step.record;
    due.advance_to(record);
    findings.expect(record.revision == due.revision() && record.setpoints == due.setpoints(), p3,
                    record.cycle, "revision {} ({} W) is in force, but {} ({} W) is due",
                    record.revision.value, record.setpoints.power_limit_w, due.revision().value,
                    due.setpoints().power_limit_w);
  }
}

// An export allowance is a lease. No client records one, so only its terms can be checked.
void check_allowances(const GenerationLog& generation, Findings& findings) {
  constexpr std::int64_t longest_lease_cycles = 300;
  auto step = generation.steps.begin();
  Allowance last;
  for (const auto& [hash, allowance, from] : generation.allowances) {
    while (step->record->hash != hash) ++step;
    const Cycle granted = step->record->cycle;
    findings.expect(from == granted && allowance.until - granted <= longest_lease_cycles, p3,
                    granted, "granted an export allowance for cycles {} to {}", from.value,
                    allowance.until.value);
    const bool is_no_lower =
        std::pair{allowance.order, allowance.priority} >= std::pair{last.order, last.priority};
    findings.expect(is_no_lower || last.until < granted, p3, granted,
                    "an export allowance displaced one of a higher priority");
    last = allowance;
  }
}

// Where the request was applied with the start cycle that its client was told, or else its first
// application.
std::optional<ChangeLocation> find_location(const ChangeLocations& locations,
                                            std::span<const GenerationLog> generations,
                                            const Requested& request) {
  const auto [first, last] = locations.equal_range(request.request);
  const auto promised = std::find_if(first, last, [&](const auto& each) {
    return generations[each.second.generation].changes[each.second.change].assigned.start ==
           request.start;
  });
  if (first == last) return std::nullopt;
  return (promised == last ? first : promised)->second;
}

// Whether a fault hit the disk of a host that its replica had left, after the replica was
// reintegrated elsewhere. Such a disk no longer matters.
bool was_replaced(const UnitRun& run, const Recorded<Fault>& fault) {
  if (run.host_history.is_from_host(fault)) return false;
  std::optional<Cycle> left;
  for (const ReplicaMove& move : run.host_history.moves()) {
    if (move.index == fault.index && move.from == fault.host && move.at <= fault.at)
      left = move.cycle;
  }
  return left && std::ranges::any_of(run.evidence.decisions, [&](const Recorded<Decided>& record) {
           return record.reintegrated && record.index == fault.index && record.cycle >= *left &&
                  record.at < fault.at;
         });
}

// A saved setpoint is on two disks, so it may be lost if two are destroyed before either replica is
// reintegrated. Losing them one after the other is no excuse. Nor is a forced cold start, for which
// the only evidence is the replica's own record.
bool two_disks_were_lost(const UnitRun& run, TrueTime since, const ColdStarted& cold_start) {
  const UnitEvidence& evidence = run.evidence;
  const TrueTime started =
      std::ranges::find(evidence.cold_starts, cold_start.hash, &ColdStarted::hash)->at;
  std::array<bool, turbine_node_index + 1> lost{};
  for (const auto& fault : evidence.faults) {
    if (!destroys(fault.disk) || fault.at < since || fault.at > started) continue;
    if (!run.host_history.has_hosted(fault.index, fault.host, started) || was_replaced(run, fault))
      continue;
    const auto reintegrates = [&](const Recorded<Decided>& record) {
      return record.reintegrated && record.index == fault.index && record.at > fault.at &&
             record.at < started;
    };
    lost.at(fault.index) |= std::ranges::none_of(evidence.decisions, reintegrates);
  }
  return std::count(lost.begin(), lost.begin() + replicas_per_unit, true) >= 2;
}

void check_saved(const AnalyzedRun& run, const Requested& request, ChangeLocation location,
                 Findings& findings) {
  const RevisionAssigned& assigned =
      run.generations[location.generation].changes[location.change].assigned;
  findings.expect(assigned.revision == request.revision && assigned.start == request.start, p3,
                  request.start, "request {} was promised revision {}, but is {} from cycle {}",
                  number_of(request.request), request.revision.value, assigned.revision.value,
                  assigned.start.value);
  for (const GenerationLog& later : std::span{run.generations}.subspan(location.generation + 1)) {
    if (later.cold_start() == nullptr) return;
    const bool kept = location.change < later.inherited &&
                      later.changes[location.change].assigned.request == request.request;
    if (!kept && two_disks_were_lost(run, request.sent, *later.cold_start())) return;
    if (!findings.expect(kept, p3, later.first_cycle(), "cold-started without saved revision {}",
                         request.revision.value)) {
      return;
    }
  }
}

// ---- Its terms are kept ----

bool set_the_same_value(const Change& one, const Change& other) {
  return (one.power_limit_w && other.power_limit_w) ||
         (one.speed_limit_urad_s && other.speed_limit_urad_s) || (one.run && other.run) ||
         (one.tuning != Tuning{} && other.tuning != Tuning{}) ||
         (one.export_share_w && other.export_share_w);
}

bool is_conditional(const Requested& request) {
  return request.seen && request.change.run.value_or(true);
}

// The newest revision of this generation that the operator has certainly seen. A number that was
// seen in another, or in an unknown one, may have meant a revision that a cold start dropped.
Revision surely_seen(const Requested& request, const GenerationLog& generation) {
  const Revision seen = request.seen.value_or(Revision{});
  const ColdStarted* start = generation.cold_start();
  if (start == nullptr || start->id == GenerationId{} || start->id == request.seen_in ||
      start->from == Version{}) {
    return seen;
  }
  return std::min(seen, start->from.revision);
}

// The changes that came after that revision.
std::span<const AppliedChange> unseen(std::span<const AppliedChange> changes, Revision seen) {
  const auto first = std::ranges::upper_bound(
      changes, seen, {}, [](const AppliedChange& each) { return each.assigned.revision; });
  return {first, changes.end()};
}

// The most recent setting of one value among `earlier`, unless that is not on record.
template <typename Value>
std::optional<Value> last_set(std::span<const AppliedChange> earlier, auto value_of) {
  for (auto each = earlier.rbegin(); each != earlier.rend() && each->change; ++each) {
    if (const std::optional<Value> value = std::invoke(value_of, *each->change)) return value;
  }
  return std::nullopt;
}

// Whether `earlier` can have left a limit at `value`. A hold's confirmation only ever lowers one.
bool leaves_limit_at(std::int32_t value, std::span<const AppliedChange> earlier,
                     std::optional<std::int32_t> Change::*limit) {
  std::int32_t lowest = INT32_MAX;
  for (auto each = earlier.rbegin(); each != earlier.rend() && each->change; ++each) {
    const Change change = each->change.value_or(Change{});
    if (!(change.*limit)) continue;
    lowest = std::min(lowest, (change.*limit).value_or(lowest));
    if (!change.only_in_hold) return value == lowest;
  }
  return value <= lowest;
}

// Whether `reported` shows each value that `named` sets as `earlier` had left it.
bool reports_correctly(const Setpoints& reported, const Change& named,
                       std::span<const AppliedChange> earlier) {
  const auto agrees = [&]<typename Value>(Value value, auto value_of) {
    return !std::invoke(value_of, named) ||
           last_set<Value>(earlier, value_of).value_or(value) == value;
  };
  for (std::size_t place = 0; place < reported.tuning.size(); ++place) {
    const auto parameter = [place](const Change& change) {
      return change.tuning[place] != 0 ? std::optional{change.tuning[place]} : std::nullopt;
    };
    if (!agrees(reported.tuning[place], parameter)) return false;
  }
  const auto share = [](const Change& change) { return change.export_share_w; };
  return agrees(reported.export_share_w.value_or(no_export_share), share) &&
         (!named.power_limit_w ||
          leaves_limit_at(reported.power_limit_w, earlier, &Change::power_limit_w)) &&
         (!named.speed_limit_urad_s ||
          leaves_limit_at(reported.speed_limit_urad_s, earlier, &Change::speed_limit_urad_s)) &&
         agrees(reported.run, &Change::run);
}

// The latest time at which a stop was certainly not yet saved: when it was sent, or when a replica
// first accepted it. The latter counts only in the simulator, where a request reaches its gateway
// the moment it is sent.
TrueTime surely_unsaved_at(const UnitRun& run, const Requested& stop) {
  const auto taken =
      std::ranges::find(run.evidence.revisions, stop.request, &RevisionAssigned::request);
  return run.info.kind == RunKind::simulation ? taken->at : stop.sent;
}

void check_restart(const UnitRun& run, const Requested& restart, Cycle start, Findings& findings) {
  for (const auto& record : run.evidence.latches) {
    if (!record.latch.is_set() || record.latch.since != restart.change.release_stop) continue;
    findings.expect(record.at <= restart.sent, p3, start,
                    "the safe stop of cycle {} was undone by a restart that was sent before it",
                    record.latch.since.value);
    return;
  }
}

// Checks the request that made the last of `changes`.
void check_terms(const Requested& request, Revision seen, std::span<const AppliedChange> changes,
                 Findings& findings) {
  const RevisionAssigned& assigned = changes.back().assigned;
  const std::span<const AppliedChange> earlier = changes.first(changes.size() - 1);
  if (request.named_start != Cycle{}) {
    findings.expect(assigned.start >= request.named_start, p3, assigned.start,
                    "revision {} started before cycle {}, which was named", assigned.revision.value,
                    request.named_start.value);
  }
  if (is_conditional(request)) {
    const bool overwrites = std::ranges::any_of(unseen(earlier, seen), [&](const auto& other) {
      return other.change && set_the_same_value(*other.change, request.change);
    });
    findings.expect(!overwrites, p3, assigned.start, "revision {} overwrote a value unseen",
                    assigned.revision.value);
  }
  if (request.before && request.start == assigned.start) {
    findings.expect(reports_correctly(*request.before, request.change, earlier), p3, assigned.start,
                    "revision {} was told other values than came before it",
                    assigned.revision.value);
  }
}

// Times that different machines recorded cannot be compared.
bool is_after_answer(const UnitRun& run, const Recorded<Requested>& request, TrueTime time) {
  return run.info.has_one_clock() && time > request.at;
}

// Whether the request names neither this generation nor a later one.
bool names_another_generation(const Recorded<Requested>& request, const AnalyzedRun& run,
                              const GenerationLog& generation) {
  const auto is_named = [&](const GenerationLog& each) {
    return each.cold_start() != nullptr && each.cold_start()->id != GenerationId{} &&
           each.cold_start()->id == request.seen_in;
  };
  const std::span<const GenerationLog> all = run.generations;
  return std::ranges::none_of(all.subspan(&generation - all.data()), is_named);
}

// A request that was refused for a conflict must really have had one by the time of its answer.
// Unless it names the generation, its number cannot be told from a lost revision's.
void check_conflict(const Recorded<Requested>& request, const AnalyzedRun& run,
                    Findings& findings) {
  const std::span<const GenerationLog> generations = run.generations;
  const auto may_explain = [&](const AppliedChange& other) {
    if (is_after_answer(run, request, other.at)) return false;
    if (!other.change) return true;
    const bool is_unlock = other.change->unlock.has_value();
    return set_the_same_value(*other.change, request.change) || (is_unlock && request.change.run);
  };
  const Revision named = request.seen.value_or(Revision{});
  Revision unique = named;
  const auto has_conflict = [&](const GenerationLog& generation) {
    if (is_after_answer(run, request, generation.steps.front().record->at)) return false;
    const ColdStarted* start = generation.cold_start();
    if (start == nullptr || !generation.origin_known) return true;
    if (start->from != Version{} || &generation != generations.data()) {
      unique = std::min(unique, start->from.revision);
    }
    if (names_another_generation(request, run, generation)) {
      return std::ranges::any_of(generation.changes, may_explain);
    }
    const bool counts_in_full = start->id == request.seen_in;
    return std::ranges::any_of(unseen(generation.changes, counts_in_full ? named : unique),
                               may_explain);
  };
  const bool is_real = is_conditional(request) && std::ranges::any_of(generations, has_conflict);
  findings.expect(is_real, p3, run.timeline.cycle_at(request.at),
                  "a request was refused for a conflict that did not exist");
}

// No start or restart undoes a stop that came after it was sent.
void check_starts(const AnalyzedRun& run, Findings& findings) {
  const auto attempts = first_attempts(run.evidence);
  for (const GenerationLog& generation : run.generations) {
    Revision stop;
    TrueTime unsaved_at = TrueTime::min();
    for (const auto& [assigned, change, at, is_relock] : generation.changes) {
      if (!change || is_relock) continue;
      const Requested& request = *attempts.at(assigned.request);
      if (change->run == false) {
        stop = assigned.revision;
        unsaved_at = std::max(unsaved_at, surely_unsaved_at(run, request));
      } else if (change->run || change->release_stop) {
        const bool named_it =
            change->run && request.seen && surely_seen(request, generation) >= stop;
        findings.expect(
            named_it || request.sent >= unsaved_at, p3, assigned.start,
            "the stop of revision {} was undone by revision {}, which was sent before it",
            stop.value, assigned.revision.value);
        check_restart(run, request, assigned.start, findings);
      }
    }
  }
}

// ---- The turbine knows which version is durable ----

// A vote, a command and a sample take three cycles. The rest allows for lost frames.
constexpr std::int64_t cycles_to_inform = 20;

// The turbine's durable version never falls, except that a restarted plant has only what it last
// saved, which may be a second old.
void check_never_falls(const UnitRun& run, const PlantRestarts& restarts, Findings& findings) {
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const SampleRecord& last = samples[index - 1];
    const SampleRecord& next = samples[index];
    if (next.durable == last.durable || restarts.may_lie_between(last.cycle, next.cycle)) continue;
    findings.expect(next.durable > last.durable, p3, next.cycle,
                    "the turbine forgot that revision {} was durable", last.durable.revision.value);
  }
}

// The cycles that follow `cycles_to_inform` in a row in which all three replicas were deciding and
// no node was lost.
CycleSet informed_cycles(const AnalyzedRun& run) {
  CycleSet steady = cycles_where(run.evidence.samples, &SampleRecord::on_time);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    steady &= run.reintegration.cycles(index);
  for (const Outage& outage : run.outages) steady -= outage.lost + CycleSet{outage.active};
  CycleSet informed;
  for (const CycleRange& cycles : steady) {
    informed += CycleRange{cycles.lower() + cycles_to_inform, cycles.upper()};
  }
  return informed;
}

void check_keeps_up(const AnalyzedRun& run, const CycleSet& informed, Findings& findings) {
  std::map<std::pair<RequestId, Revision>, Cycle> first_generation;
  for (const GenerationLog& generation : run.generations) {
    if (generation.cold_start() == nullptr) continue;
    for (const AppliedChange& each : generation.changes) {
      first_generation.try_emplace({each.assigned.request, each.assigned.revision},
                                   generation.cold_start()->generation);
    }
  }
  for (const auto& request : run.evidence.requests) {
    const auto generation = first_generation.find({request.request, request.revision});
    if (request.outcome != RequestOutcome::saved || generation == first_generation.end()) continue;
    const Cycle earliest = run.timeline.cycle_at(request.at) + cycles_to_inform;
    const auto cycles = informed.lower_bound(only(earliest));
    if (cycles == informed.end()) continue;
    const SampleRecord* sample = run.timeline.sample_of(std::max(earliest, first_of(*cycles)));
    if (sample == nullptr) continue;
    findings.expect(sample->durable >= Version{generation->second, request.revision}, p3,
                    sample->cycle, "the turbine has not been told that revision {} is saved",
                    request.revision.value);
  }
}

void check_cold_starts(const UnitRun& run, Findings& findings) {
  for (const ColdStarted& cold_start : run.evidence.cold_starts) {
    const SampleRecord* sample = run.timeline.sample_of(cold_start.generation);
    if (cold_start.forced || sample == nullptr) continue;
    findings.expect(cold_start.from >= sample->durable, p3, cold_start.generation,
                    "cold-started by itself from revision {}, though {} was durable",
                    cold_start.from.revision.value, sample->durable.revision.value);
  }
}

}  // namespace

std::map<RequestId, const Requested*> first_attempts(const UnitEvidence& evidence) {
  std::map<RequestId, const Requested*> first;
  for (const Requested& request : evidence.requests) {
    const Requested*& known = first[request.request];
    if (known == nullptr || request.sent < known->sent) known = &request;
  }
  return first;
}

void check_setpoints(const AnalyzedRun& run, Findings& findings) {
  for (const GenerationLog& generation : run.generations) {
    if (generation.cold_start() != nullptr) check_in_force(run, generation, findings);
    check_allowances(generation, findings);
  }
  check_starts(run, findings);
  const ChangeLocations locations = locate_requests(run.generations, findings);
  for (const auto& request : run.evidence.requests) {
    const auto location = find_location(locations, run.generations, request);
    const bool applied = location.has_value();
    if (applied) {
      const GenerationLog& generation = run.generations[location->generation];
      check_terms(request, surely_seen(request, generation),
                  std::span{generation.changes}.first(location->change + 1), findings);
    }
    if (request.conflict) check_conflict(request, run, findings);
    if (request.outcome == RequestOutcome::refused) {
      findings.expect(!applied, p3, run.timeline.cycle_at(request.at),
                      "request {} was refused, and yet applied", number_of(request.request));
    } else if (request.outcome == RequestOutcome::saved &&
               findings.expect(applied, p3, request.start, "saved request {} is not in the history",
                               number_of(request.request))) {
      check_saved(run, request, *location, findings);
    }
  }

  check_never_falls(run, PlantRestarts{run, run.outages}, findings);
  check_keeps_up(run, informed_cycles(run), findings);
  check_cold_starts(run, findings);
}

}  // namespace tidal::lab
