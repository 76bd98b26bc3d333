// A run's folder, and the file run.json in it, which holds what the checker needs to know besides
// the records: the kind of run, its timing, and the window in which service is judged.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/control/law.hpp"
#include "core/schedule/schedule.hpp"
#include "record/records.hpp"

namespace tidal {

enum class RunKind : std::uint8_t {
  simulation,  // judged exactly
  drill,       // real processes, with records of its clients, its faults and the machine's stalls
  service,     // real processes, without those records
  site,        // a service on several machines, whose true times cannot be compared
};

struct ResourceUse {
  double controller_cores = 0;
  double plant_cores = 0;
  double gateway_cores = 0;
  double controller_pss_kib = 0;  // the mean per replica
  std::optional<double> steal_s;  // withheld by the hypervisor, summed over the machine's cores
};

// The time from one order of the farm's export limit until the next.
struct ExportPeriod {
  TrueTime ordered;
  TrueTime ramped;                      // when its ramp was to end
  std::optional<std::int64_t> limit_w;  // none if it was lifted, or the order may have failed
};

struct RunInfo {
  std::string name;
  std::string commit = "unknown";  // of the program that made the run
  std::uint64_t seed = 0;
  RunKind kind = RunKind::service;
  HostId hosts = 0;
  std::vector<HostId> spares;
  Duration spare_after{};
  Timing timing;
  std::vector<Duration> phases;  // one for each turbine
  TurbineId added_turbines = 0;  // the last ones; each is judged from its first command
  TurbineId born_stopped = 0;    // the last ones, which any stage added, even before this run
  std::map<TurbineId, TrueTime> retired_turbines;  // each is judged until this time
  bool sync_off = false;
  std::string law{linked_laws().front().name};  // the control law that the units started with
  Ratings ratings;                              // with `signals`, the site's own type
  std::vector<ExportPeriod> export_periods;     // oldest first

  // Service is judged in this window, and safety wherever there are records. By default the window
  // runs from when every turbine was first commanded until the first plant's records end. Set its
  // end before stopping any process, or the shutdown is judged as an outage.
  std::optional<TrueTime> judged_from;
  std::optional<TrueTime> judged_until;

  std::uint64_t records_dropped = 0;  // before they reached a writer
  std::optional<ResourceUse> resources;
  std::optional<double> steal_percent;  // of the window, on the cores of replicas and turbines
  SignalCatalog signals{};
  std::vector<TurbineId> group_sizes{};  // in order. Empty if the run is from before groups
  // Every other type that a turbine may have had. Each sample names its own, by the tag.
  std::vector<TurbineType> other_types{};

  [[nodiscard]] bool is_experiment() const {
    return kind == RunKind::simulation || kind == RunKind::drill;
  }
  [[nodiscard]] bool has_one_clock() const { return kind != RunKind::site; }
  [[nodiscard]] TurbineId turbines() const { return static_cast<TurbineId>(phases.size()); }
  [[nodiscard]] std::size_t groups() const {
    return group_sizes.empty() ? phases.size() : group_sizes.size();
  }
};

// The types of a run, by their tags.
class RunTypes {
 public:
  explicit RunTypes(const RunInfo& info);

  // Records from before there were tags are of the site's own type.
  [[nodiscard]] const TurbineType& of(TypeTag tag) const {
    const auto found = by_tag_.find(tag);
    return found != by_tag_.end() ? found->second : by_tag_.at(own_);
  }
  [[nodiscard]] const std::map<TypeTag, TurbineType>& all() const { return by_tag_; }

 private:
  TypeTag own_{};
  std::map<TypeTag, TurbineType> by_tag_;
};

// Adds the types that the run in this folder has had so far, since its records may be of those.
void keep_earlier_types(RunInfo& info, const std::filesystem::path& run);

// The range of true times and durations that a run may contain: 18 years either way, so that a
// reader can add several without overflow.
constexpr bool is_within_a_run(Duration span) {
  return -max_duration / 4 < span && span < max_duration / 4;
}

// The commit that this program was built from, with "-dirty" if the tree had changes. Programs
// other than `tidal` return "unknown": see cmake/commit.cmake.
const char* this_commit();

// Fills in the commit, and all that follows from the schedule.
RunInfo describe_run(std::string name, RunKind kind, const Schedule& schedule);
// The same for a run whose schedule changes.
RunInfo describe_run(std::string name, RunKind kind, const Schedule& first, const Schedule& last);

// Completes a run.json that names no format. Only migration/records.hpp has one.
using RunInfoUpgrade = void (*)(nlohmann::json& old, const nlohmann::json& defaults);

// Both throw InputError.
void write_run_info(const std::filesystem::path& run, const RunInfo& info);
RunInfo read_run_info(const std::filesystem::path& run, RunInfoUpgrade upgrade = nullptr);

// Replaces a file in a run's folder. Throws InputError.
void write_text(const std::filesystem::path& path, std::string_view text);
InputError unwritable(const std::filesystem::path& path);

// Prepares the output folder of a simulation or drill, and writes its run.json. The files of an
// earlier simulation or drill are deleted, so that two runs' records never mix. Throws InputError,
// with nothing deleted, if files of the same names came from anything else, such as a running
// array.
void claim_run_folder(const std::filesystem::path& run, const RunInfo& info);
// For a file that a run would overwrite.
void refuse_if_present(const std::filesystem::path& path);

}  // namespace tidal
