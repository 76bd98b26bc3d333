#include "lab/check/evidence.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <tuple>

#include "migration/records.hpp"
#include "record/file_format.hpp"
#include "record/record_writer.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

auto lists_of(UnitEvidence& unit) {
  return std::tie(unit.steps, unit.revisions, unit.cold_starts, unit.decisions, unit.events,
                  unit.configurations, unit.law_faults, unit.samples, unit.commands, unit.latches,
                  unit.probes, unit.traffic, unit.requests, unit.faults, unit.held_saves,
                  unit.faults_in_force, unit.allowances, unit.ended_holds, unit.begun_holds,
                  unit.late_wakes, unit.withheld, unit.core_changes, unit.seatings,
                  unit.measurements);
}

bool is_possible(const Entry& entry) {
  const bool is_from_replica = std::visit(
      []<typename T>(const T& /*record*/) { return std::is_constructible_v<ReplicaLogEntry, T>; },
      entry.record);
  return entry.node.unit < limits::turbines &&
         (is_from_replica ? entry.node.is_replica() : entry.node.index <= gateway_node_index);
}

// Checks that a value's times are in range and finds its highest cycle, because the rules add and
// subtract these without overflow checks.
struct RangeCheck {
  bool is_possible = true;
  Cycle last_cycle;

  void take(Cycle cycle) { last_cycle = std::max(last_cycle, cycle); }
  void take(Duration span) { is_possible &= is_within_a_run(span); }
  void take(TrueTime time) { take(time.time_since_epoch()); }
  void take(ArrayTime time) { is_possible &= is_within_max_duration(time.time_since_epoch()); }
  void take(const Locks& /*only ids*/) {}
  void take(const MeasurementsRecord& record) { take(record.cycle); }
  void take(const Change& /*what an operator asked for may be anything*/) {}

  template <typename T>
  void take(const std::optional<T>& value) {
    if (value) take(*value);
  }

  template <typename T>
  void take(const T& value) {
    if constexpr (std::is_class_v<T>) {
      for_each_field(value, [this](const auto& field) { this->take(field); });
    }
  }
};

namespace fs = std::filesystem;

constexpr std::size_t most_bundles = 512;          // each is an open file during the partition
constexpr std::size_t most_bundles_in_memory = 8;  // a smaller run is not partitioned

// A long run's bundles are larger than usual, since each has at least one turbine and their number
// is limited. Those that are read together may take an eighth of the machine's memory.
std::size_t bundles_that_fit(std::uint64_t bytes_on_disk) {
  constexpr std::uint64_t growth_in_memory = 16;
  const auto memory =
      static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::clamp<std::size_t>(memory / 8 / growth_in_memory / (bytes_on_disk + 1), 1,
                                 reading_threads());
}

fs::path make_scratch_folder(const fs::path& run) {
  std::string name = run / "sorting-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) throw unwritable(run);
  return name;
}

}  // namespace

UnitEvidence& Evidence::admit(const Entry& entry) {
  if (!is_possible(entry)) {
    throw InputError(
        fmt::format("node {} of unit {} cannot have made one of the records under its name",
                    entry.node.index, entry.node.unit));
  }
  RangeCheck range{.last_cycle = last_cycle};
  range.take(entry.at);
  std::visit([&](const auto& record) { range.take(record); }, entry.record);
  if (!range.is_possible) {
    throw InputError(fmt::format("a record of unit {} has an impossible time", entry.node.unit));
  }
  last_cycle = range.last_cycle;

  std::vector<UnitEvidence>& owners = entry.node.is_gateway() ? gateways : units;
  if (owners.size() <= entry.node.unit) owners.resize(entry.node.unit + std::size_t{1});
  return owners[entry.node.unit];
}

void Evidence::add(const Entry& entry) {
  UnitEvidence& unit = admit(entry);
  std::visit(
      [&]<typename T>(const T& record) {
        std::get<RecordList<T>&>(lists_of(unit))
            .push_back({record, entry.at, unit.count++, entry.node.index, entry.host});
      },
      entry.record);
}

Evidence load_evidence(const std::filesystem::path& run, const Progress& progress) {
  Evidence evidence;
  evidence.losses = migration::read_any_records(
      run, [&](const Entry& entry) { evidence.add(entry); }, progress);
  return evidence;
}

// Delegates to another constructor, so that the destructor deletes the bundles even if this one
// throws.
EvidenceReader::EvidenceReader(const fs::path& run, TurbineId turbines, std::uint64_t bundle_bytes,
                               const Progress& progress)
    : EvidenceReader() {
  progress_ = progress.stage("reading the records");
  const std::uint64_t bytes = bytes_on_record(run);
  const std::size_t bundles = std::min(bytes / bundle_bytes, most_bundles);
  if (bundles <= most_bundles_in_memory) {
    loaded_ = load_evidence(run, progress_);
    return;
  }
  turbines_per_bundle_ = (turbines + bundles - 1) / bundles;
  bundles_at_once_ =
      bundles_that_fit(bytes / std::max<TurbineId>(turbines, 1) * turbines_per_bundle_);
  bundles_ = make_scratch_folder(run);
  partition(run, turbines);
}

EvidenceReader::~EvidenceReader() {
  std::error_code left_behind;
  if (!bundles_.empty()) fs::remove_all(bundles_, left_behind);
}

void EvidenceReader::partition(const fs::path& run, TurbineId turbines) {
  std::deque<RecordWriter> writers;
  for (std::size_t first = 0; first < turbines; first += turbines_per_bundle_) {
    writers.emplace_back(bundles_ / std::to_string(first), "bundle");
  }
  const Lanes lanes{reading_threads(), turbines_per_bundle_};
  struct alignas(128) PaddedEvidence : Evidence {
  };  // so that no two threads write to one cache line
  std::vector<PaddedEvidence> outlines(lanes.count);
  loaded_.losses = migration::read_any_records(
      run,
      [&](const Entry& entry) {
        if (entry.node.is_gateway()) return loaded_.add(entry);
        outlines[lanes.of(entry.node)].admit(entry);
        if (entry.node.unit < turbines) {
          writers[entry.node.unit / turbines_per_bundle_].append(entry);
        }
      },
      progress_, lanes);
  for (const Evidence& outline : outlines) {
    loaded_.units.resize(std::max(loaded_.units.size(), outline.units.size()));
    loaded_.last_cycle = std::max(loaded_.last_cycle, outline.last_cycle);
  }
  for (RecordWriter& writer : writers) {
    writer.flush();
    if (writer.lost().total() > 0) throw unwritable(bundles_);
  }
}

Evidence EvidenceReader::load_bundle(std::size_t first_turbine) const {
  Evidence bundle = load_evidence(bundles_ / std::to_string(first_turbine));
  if (!bundle.losses.damage.empty()) throw InputError(bundle.losses.damage.front());
  bundle.units.resize(loaded_.units.size());
  return bundle;
}

}  // namespace tidal::lab
