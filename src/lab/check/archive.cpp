#include "lab/check/archive.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "record/file_format.hpp"
#include "record/record_writer.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_bundles = 512;      // each is an open file while they are dealt
constexpr std::size_t bundles_held_whole = 8;  // a run of no more is not dealt out

fs::path make_scratch_folder(const fs::path& run) {
  std::string name = run / "sorting-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr) throw unwritable(run);
  return name;
}

}  // namespace

// It delegates, so that the bundles are deleted even if it throws.
Archive::Archive(const fs::path& run, TurbineId turbines, std::uint64_t bundle_bytes,
                 const Progress& progress)
    : Archive() {
  progress_ = progress.stage("reading the records");
  const std::size_t bundles = std::min(bytes_on_record(run) / bundle_bytes, most_bundles);
  if (bundles <= bundles_held_whole) {
    loaded_ = load_evidence(run, progress_);
    return;
  }
  turbines_per_bundle_ = (turbines + bundles - 1) / bundles;
  bundles_ = make_scratch_folder(run);
  deal_out(run, turbines);
}

Archive::~Archive() {
  std::error_code left_behind;
  if (!bundles_.empty()) fs::remove_all(bundles_, left_behind);
}

void Archive::deal_out(const fs::path& run, TurbineId turbines) {
  std::deque<RecordWriter> writers;
  for (std::size_t first = 0; first < turbines; first += turbines_per_bundle_) {
    writers.emplace_back(bundles_ / std::to_string(first), "bundle");
  }
  const Lanes lanes{reading_threads(), turbines_per_bundle_};
  struct alignas(128) Outline : Evidence {};  // so that no two threads write to one cache line
  std::vector<Outline> outlines(lanes.count);
  loaded_.losses = read_records(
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

Evidence Archive::load_bundle(std::size_t first_turbine) const {
  Evidence bundle = load_evidence(bundles_ / std::to_string(first_turbine));
  if (!bundle.losses.damage.empty()) throw InputError(bundle.losses.damage.front());
  bundle.units.resize(loaded_.units.size());
  return bundle;
}

}  // namespace tidal::lab
