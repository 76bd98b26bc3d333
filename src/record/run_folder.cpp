#include "record/run_folder.hpp"

#include <fmt/format.h>

#include <array>

namespace tidal {
namespace {

constexpr std::array files_of_a_run = {"records",          "data",         "report.json",
                                       "report.html",      "commands.csv", "hashes.csv",
                                       "setpoints.csv",    "events.csv",   "faults.csv",
                                       "plant_faults.csv", "gaps.csv",     "late_samples.csv"};

void clear_earlier_run(const std::filesystem::path& run) {
  const bool is_an_experiments = exists(run / "run.json") && read_run_info(run).is_experiment();
  for (const char* name : files_of_a_run) {
    if (is_an_experiments) {
      remove_all(run / name);
    } else if (exists(run / name)) {
      throw InputError(
          fmt::format("{}: no simulation or drill left this; move it, or choose another --out",
                      (run / name).string()));
    }
  }
}

}  // namespace

void claim_run_folder(const std::filesystem::path& run, const RunInfo& info) {
  try {
    create_directories(run);
    clear_earlier_run(run);
  } catch (const std::filesystem::filesystem_error& error) {
    throw InputError(fmt::format("{}: {}; choose another --out", error.path1().string(),
                                 error.code().message()));
  }
  write_run_info(run, info);
}

}  // namespace tidal
