// Works out when each node of a unit counts as lost, which decides what the unit is excused. A node
// is lost from the start of a fault until it is back, but for no longer than the recovery allowance
// after the fault ends. A stall of the machine gets no such allowance.
#pragma once

#include <optional>
#include <vector>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// For this long after a fault, a replica may still discover that its clock or state is damaged, or
// be marked absent. Decisions that it records before such an event do not show that it is back.
inline constexpr std::int64_t discovery_cycles = 10;

// To notice a wrong clock takes a round trip with each of the others, and the next correction.
inline constexpr std::int64_t cycles_to_notice = 3;

// When each replica recorded a decision as a reintegrated member.
class Reintegration {
 public:
  explicit Reintegration(const UnitEvidence& evidence);

  // The time of the first such decision at or after `time`, and for `cycle` or a later one.
  [[nodiscard]] std::optional<TrueTime> first_from(ReplicaIndex index, TrueTime time,
                                                   Cycle cycle = {}) const;
  // The same, but only on the host of that start. A former host may still record old decisions.
  [[nodiscard]] std::optional<TrueTime> first_on_host_after(const Recorded<Event>& start) const;
  [[nodiscard]] std::optional<Cycle> last_before(ReplicaIndex index, Cycle cycle) const;

  // Whether the replica had moved by `time`, and had not yet been reintegrated.
  [[nodiscard]] bool is_incomplete(const ReplicaMove& move, TrueTime time) const;
  [[nodiscard]] const CycleSet& cycles(ReplicaIndex index) const { return cycles_.at(index); }

 private:
  std::array<std::vector<const Recorded<Decided>*>, replicas_per_unit> decisions_;
  std::array<CycleSet, replicas_per_unit> cycles_;
};

struct Outage {
  const Recorded<Fault>* fault = nullptr;
  CycleRange active;             // while the fault itself lasted
  std::optional<TrueTime> back;  // when the node was working again, if ever
  CycleRange lost;
  bool is_move = false;  // no fault, but the replica is out as if it had restarted

  [[nodiscard]] bool is(FaultKind kind) const { return fault->kind == kind; }
  [[nodiscard]] ReplicaIndex index() const { return fault->index; }
};

bool is_of_disk(const Fault& fault);

// The cycles in which the turbine's oscillator jumped, or ran at a wrong rate.
CycleSet turbine_clock_faults(const UnitRun& run);

// The cycles in which the plant's disk was bad, or may still have been busy with a slow save.
CycleSet plant_cannot_save(const UnitRun& run);

// A turbine whose proof lay on a disk obeys nothing until every gateway has answered its unit, and
// latches `unproven` if one is silent for this long.
inline constexpr Duration patience_with_gateways = 5s;

// Whether the plant has lost its memory since it was last admitted before `time`.
bool has_proof_from_disk(const UnitRun& run, TrueTime time);

// Until when some gateway may have been out of the unit's reach, without a break since `from`.
TrueTime end_of_gateways_silence(const UnitRun& run, TrueTime from);

// Disk faults, sensor faults and garbage cause no outage: control must continue through them.
std::vector<Outage> find_outages(const UnitRun& run, const Reintegration& reintegration,
                                 const CycleSet& served);

// Where the plant may have restarted.
class PlantRestarts {
 public:
  PlantRestarts(const UnitRun& run, const std::vector<Outage>& outages);

  // The arguments are the cycles of two consecutive samples.
  [[nodiscard]] bool may_lie_between(Cycle last, Cycle next) const;

 private:
  bool on_record_;
  CycleSet dead_;
};

// A fault that was never undone lasts until `end_of_time`.
CycleRange cycles_of(const Recorded<Fault>& fault, const CycleTimeline& timeline);

// A drill dates a fault from before it begins to apply it, until it has finished undoing it. All of
// that time excuses. This is the part that may also accuse: the time in between.
Recorded<Fault> certain_part_of(const UnitRun& run, Recorded<Fault> fault);

// The cycles in which two replicas, or the turbine, were lost to the outages that `counts` selects.
// Light loss never counts: it may explain one missing datagram, but it fails no node.
CycleSet beyond_promise(const std::vector<Outage>& outages, bool (*counts)(const Outage&));

}  // namespace tidal::lab
