// When each node of a unit counts as lost: from a fault's start until it is back, but for no longer
// than the recovery allowance after the fault ends. A stall of the machine gets no
// such allowance. This decides what a unit is excused.
#pragma once

#include <optional>
#include <vector>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

// A replica may find out this long after a fault that its clock or state was hurt, or be marked
// absent for it. Decisions that it notes until then do not show that it is back.
inline constexpr std::int64_t discovery_cycles = 10;

// To notice a wrong clock takes a round trip with each of the others, and the next correction.
inline constexpr std::int64_t cycles_to_notice = 3;

// When each replica noted a decision as a whole member.
class Wholeness {
 public:
  explicit Wholeness(const UnitEvidence& evidence);

  // The first such note from `time` on that is not about a cycle before `cycle`.
  [[nodiscard]] std::optional<TrueTime> first_from(ReplicaIndex index, TrueTime time,
                                                   Cycle cycle = {}) const;
  [[nodiscard]] std::optional<Cycle> last_before(ReplicaIndex index, Cycle cycle) const;

  // Whether the seat had moved by then, and had not been whole since.
  [[nodiscard]] bool is_unfilled(const Move& move, TrueTime time) const;
  [[nodiscard]] const CycleSet& cycles(ReplicaIndex index) const { return cycles_.at(index); }

 private:
  std::array<std::vector<const Noted<Decided>*>, replicas_per_unit> notes_;
  std::array<CycleSet, replicas_per_unit> cycles_;
};

struct Outage {
  const Noted<Fault>* fault = nullptr;
  CycleRun active;               // while the fault itself lasted
  std::optional<TrueTime> back;  // when the node was of use again, if ever
  CycleRun lost;
  bool is_move = false;  // no fault, but the seat is as empty as if its holder had restarted

  [[nodiscard]] bool is(FaultKind kind) const { return fault->kind == kind; }
  [[nodiscard]] ReplicaIndex index() const { return fault->index; }
};

bool is_of_disk(const Fault& fault);

// Faults of disks and sensors, and garbage, make no outage: control must go on through them.
std::vector<Outage> find_outages(const UnitRun& run, const Wholeness& wholeness,
                                 const CycleSet& served);

// Where one life of the plant may have ended and the next begun.
class PlantRestarts {
 public:
  PlantRestarts(const UnitRun& run, const std::vector<Outage>& outages);

  // Of the cycles of two samples in a row.
  [[nodiscard]] bool may_lie_between(Cycle last, Cycle next) const;

 private:
  bool on_record_;
  CycleSet dead_;
};

// Where it lasted to the end, the end of time.
CycleRun cycles_of(const Noted<Fault>& fault, const Timeline& timeline);

// The cycles in which two replicas, or the turbine, were lost to the outages that count. Light loss
// never counts: it may explain one missing datagram, but it fails no node.
CycleSet beyond_promise(const std::vector<Outage>& outages, bool (*counts)(const Outage&));

}  // namespace tidal::lab
