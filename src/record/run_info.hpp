// What the records of a run cannot say about it themselves. Kept in its folder as run.json.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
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
  service,     // real processes, with none of those
  site,        // a service on several machines, whose true times have nothing in common
};

struct ResourceUse {
  double controller_cores = 0;
  double plant_cores = 0;
  double gateway_cores = 0;
  double controller_pss_kib = 0;  // the mean per process
  std::optional<double> steal_s;  // withheld by the hypervisor, summed over the machine's cores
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
  TurbineId added_turbines = 0;  // the last so many, which are judged from their first commands
  std::map<TurbineId, TrueTime> retired_turbines;  // and these only until then
  bool sync_off = false;
  std::string law{linked_laws().front().name};  // that its units began with
  Ratings ratings;

  // Service is judged in this window; safety, wherever there are records. Left open, it runs from
  // when every turbine was first commanded until the first plant's records end. Close it before
  // stopping any process, or the shutdown is judged as an outage.
  std::optional<TrueTime> judged_from;
  std::optional<TrueTime> judged_until;

  std::uint64_t records_dropped = 0;  // before they reached a writer
  std::optional<ResourceUse> resources;

  [[nodiscard]] bool is_experiment() const {
    return kind == RunKind::simulation || kind == RunKind::drill;
  }
  [[nodiscard]] bool has_one_clock() const { return kind != RunKind::site; }
  [[nodiscard]] TurbineId turbines() const { return static_cast<TurbineId>(phases.size()); }
};

// For true times and spans: 18 years, which leaves whoever reads a run room to sum several.
constexpr bool is_within_a_run(Duration span) {
  return -max_duration / 4 < span && span < max_duration / 4;
}

// With "-dirty" after it if the tree had changes. Only `tidal` knows: see cmake/commit.cmake.
const char* this_commit();

// With commit, hosts, spares, timing and phases filled in.
RunInfo describe_run(std::string name, RunKind kind, const Schedule& schedule);
// For a run that goes through stages.
RunInfo describe_run(std::string name, RunKind kind, const Schedule& first, const Schedule& last);

// Both throw InputError.
void write_run_info(const std::filesystem::path& run, const RunInfo& info);
RunInfo read_run_info(const std::filesystem::path& run);

// Replaces a file in a run's folder. Throws InputError.
void write_text(const std::filesystem::path& path, std::string_view text);
InputError unwritable(const std::filesystem::path& path);

// The folder that a simulation or a drill writes to. It must not mix two runs' records, and nothing
// in it that a run did not write may be lost.

// Creates the folder or clears an earlier experiment out of it, and marks it as this run's. Throws
// InputError, having deleted nothing, if it holds a running array's files or someone else's by the
// same names.
void claim_run_folder(const std::filesystem::path& run, const RunInfo& info);

}  // namespace tidal
