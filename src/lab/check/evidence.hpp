// The checker's only input: a run's records, sorted by turbine and by kind.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <future>
#include <vector>

#include "record/record_reader.hpp"
#include "record/records.hpp"

namespace tidal::lab {

// A record together with its time and its writer's replica index and host.
template <typename T>
struct Recorded : T {
  TrueTime at;
  std::uint32_t order = 0;  // rises within a unit, and so orders a node's records
  ReplicaIndex index = 0;
  HostId host = no_host;
};

template <typename T>
using RecordList = std::vector<Recorded<T>>;

// The records of one turbine and its replicas. Each node's are in the order in which it wrote them.
struct UnitEvidence {
  RecordList<Stepped> steps;
  RecordList<RevisionAssigned> revisions;
  RecordList<ColdStarted> cold_starts;
  RecordList<Decided> decisions;
  RecordList<Event> events;
  RecordList<Configured> configurations;
  RecordList<SampleRecord> samples;
  RecordList<CommandRecord> commands;
  RecordList<LatchChanged> latches;
  RecordList<ClockProbe> probes;
  RecordList<TrafficTotals> traffic;
  RecordList<Requested> requests;
  RecordList<Fault> faults;
  RecordList<SlowSaveFinished> held_saves;
  RecordList<FaultInForce> faults_in_force;
  RecordList<LawFailed> law_faults;
  RecordList<AllowanceGranted> allowances;
  RecordList<HoldEnded> ended_holds;
  RecordList<HoldBegan> begun_holds;  // other than by a cold start
  RecordList<LateWake> late_wakes;
  RecordList<CpuWithheld> withheld;
  RecordList<CoreChanged> core_changes;
  RecordList<Seated> seatings;
  RecordList<MeasurementsRecord> measurements;
  std::uint32_t count = 0;
};

struct Evidence {
  std::vector<UnitEvidence> units;     // by turbine
  std::vector<UnitEvidence> gateways;  // by index; they have only traffic and faults
  RecordLosses losses;
  Cycle last_cycle;  // the highest that any record names

  // Throws InputError for an entry that no run can have made.
  void add(const Entry& entry);

  // Checks the entry and makes room for its unit, without storing it.
  UnitEvidence& admit(const Entry& entry);
};

// From the record files in a run's folder. Throws InputError.
Evidence load_evidence(const std::filesystem::path& run, const Progress& progress = {});

// A bundle's size on disk. In memory it takes about sixteen times as much.
inline constexpr std::uint64_t usual_bundle_bytes = std::uint64_t{8} << 20U;

// Hands out a run's evidence a few units at a time. An hour of 400 turbines would take 66 GiB of
// memory. But the rules judge each unit separately, so a long run's records are first partitioned
// into bundles on disk, and only the bundles being read are in memory.
class EvidenceReader {
 public:
  // For evidence that is already in memory, and outlives the reader.
  explicit EvidenceReader(const Evidence& evidence) : evidence_(&evidence) {}

  // For the record files in a run's folder. If they exceed a few bundles, the reader needs as much
  // space again in that folder while it exists. Throws InputError.
  EvidenceReader(const std::filesystem::path& run, TurbineId turbines,
                 std::uint64_t bundle_bytes = usual_bundle_bytes, const Progress& progress = {});
  EvidenceReader(const EvidenceReader&) = delete;
  EvidenceReader& operator=(const EvidenceReader&) = delete;
  ~EvidenceReader();

  // The evidence about the run in general. The units' own records may be left out.
  [[nodiscard]] const Evidence& outline() const { return *evidence_; }

  // Calls `take(turbine, make(turbine, its evidence))` for each of the first `turbines`. `make`
  // runs on several threads. `take` runs on the caller's, in the order of the turbines.
  template <typename Make, typename Take>
  void read(TurbineId turbines, const Make& make, const Take& take) const;

 private:
  EvidenceReader() = default;

  void partition(const std::filesystem::path& run, TurbineId turbines);
  [[nodiscard]] Evidence load_bundle(std::size_t first_turbine) const;

  Progress progress_;
  Evidence loaded_;
  const Evidence* evidence_ = &loaded_;
  std::size_t turbines_per_bundle_ = 32;
  std::size_t bundles_at_once_ = reading_threads();
  std::filesystem::path bundles_;  // empty if all is in memory
};

template <typename Make, typename Take>
void EvidenceReader::read(TurbineId turbines, const Make& make, const Take& take) const {
  const auto make_bundle = [&](std::size_t first) {
    const Evidence bundle = bundles_.empty() ? Evidence{} : load_bundle(first);
    const std::vector<UnitEvidence>& units = bundles_.empty() ? evidence_->units : bundle.units;
    std::vector<decltype(make(TurbineId{}, units.front()))> made;
    for (auto id = first; id < std::min<std::size_t>(first + turbines_per_bundle_, turbines);
         ++id) {
      made.push_back(make(static_cast<TurbineId>(id), units[id]));
    }
    return made;
  };
  const auto policy = turbines > turbines_per_bundle_ ? std::launch::async : std::launch::deferred;
  std::deque<std::future<decltype(make_bundle(0))>> making;
  std::size_t begun = 0;
  for (TurbineId taken = 0; taken < turbines; making.pop_front()) {
    for (; begun < turbines && making.size() < bundles_at_once_; begun += turbines_per_bundle_) {
      making.push_back(std::async(policy, make_bundle, begun));
    }
    for (auto& made : making.front().get()) take(taken++, std::move(made));
    progress_.stage("going through the units")(taken, turbines);
  }
}

}  // namespace tidal::lab
