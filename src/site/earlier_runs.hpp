// The checker replays records under the timing, ratings and signals that run.json names. So records
// that were made under others are kept apart, as a run of their own.
#pragma once

#include <filesystem>
#include <optional>

#include "record/run_info.hpp"

namespace tidal {

// Whether the records in `run` were made under other timing, ratings, signals or groups than `next`
// has.
bool is_other_run(const std::filesystem::path& run, const RunInfo& next);

// Call before anything is recorded for `next`. If the records in `run` do not fit it, this moves
// them and their run.json into a new folder below `run`/earlier-runs, and returns that folder.
std::optional<std::filesystem::path> set_other_run_aside(const std::filesystem::path& run,
                                                         const RunInfo& next);

}  // namespace tidal
