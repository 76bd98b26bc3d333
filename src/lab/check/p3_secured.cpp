// P3's guard against two lost disks: the turbine knows which setpoints are saved, stopped or not,
// and no unit forms by itself from older ones.
#include <algorithm>
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p3 = PromiseId::p3;

// A vote, a command and a sample take three cycles. The rest is for lost frames and takeovers.
constexpr std::int64_t cycles_to_secure = 20;

// A new plant has only what the last one saved, which may be a second old.
void check_never_falls(const UnitRun& run, const PlantRestarts& restarts, Findings& findings) {
  const Notes<Sampled>& samples = run.evidence.samples;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const Sampled& last = samples[index - 1];
    const Sampled& next = samples[index];
    if (next.durable == last.durable || restarts.may_lie_between(last.cycle, next.cycle)) continue;
    findings.expect(next.durable > last.durable, p3, next.cycle,
                    "the turbine forgot that revision {} was secured", last.durable.revision.value);
  }
}

// The cycles that end a run of `cycles_to_secure` in which the whole unit was deciding, and nothing
// kept it from its turbine.
CycleSet informed_cycles(const UnitRun& run, const Wholeness& wholeness,
                         const std::vector<Outage>& outages) {
  CycleSet calm = cycles_where(run.evidence.samples, &Sampled::on_time);
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) calm &= wholeness.cycles(index);
  for (const Outage& outage : outages) calm -= outage.lost + CycleSet{outage.active};
  CycleSet informed;
  for (const CycleRun& cycles : calm) {
    informed += CycleRun{cycles.lower() + cycles_to_secure, cycles.upper()};
  }
  return informed;
}

void check_keeps_up(const UnitRun& run, std::span<const Book> books, const CycleSet& informed,
                    Findings& findings) {
  std::map<std::pair<RequestId, Revision>, Cycle> first_formation;
  for (const Book& setpoint_state : books) {
    if (setpoint_state.cold_start() == nullptr) continue;
    for (const auto& [enrolled, change] : setpoint_state.amendments) {
      first_formation.try_emplace({enrolled.request, enrolled.revision},
                                  setpoint_state.cold_start()->generation);
    }
  }
  for (const auto& request : run.evidence.requests) {
    const auto generation = first_formation.find({request.request, request.revision});
    if (request.outcome != RequestOutcome::saved || generation == first_formation.end()) continue;
    const Cycle earliest = run.timeline.cycle_at(request.at) + cycles_to_secure;
    const auto cycles = informed.lower_bound(only(earliest));
    if (cycles == informed.end()) continue;
    const Sampled* sample = run.timeline.sample_of(std::max(earliest, first_of(*cycles)));
    if (sample == nullptr) continue;
    findings.expect(sample->durable >= Version{generation->second, request.revision}, p3,
                    sample->cycle, "the turbine has not been told that revision {} is saved",
                    request.revision.value);
  }
}

void check_foundings(const UnitRun& run, Findings& findings) {
  for (const ColdStarted& cold_start : run.evidence.cold_starts) {
    const Sampled* sample = run.timeline.sample_of(cold_start.generation);
    if (cold_start.forced || sample == nullptr) continue;
    findings.expect(cold_start.from >= sample->durable, p3, cold_start.generation,
                    "formed by itself from revision {}, though {} was secured",
                    cold_start.from.revision.value, sample->durable.revision.value);
  }
}

}  // namespace

void check_secured(const UnitRun& run, std::span<const Book> books, const Wholeness& wholeness,
                   const std::vector<Outage>& outages, Findings& findings) {
  check_never_falls(run, PlantRestarts{run, outages}, findings);
  check_keeps_up(run, books, informed_cycles(run, wholeness, outages), findings);
  check_foundings(run, findings);
}

}  // namespace tidal::lab
