// Judges a run against P1 to P7 from its records alone. It shares the control law with the
// replicas, and none of their protocol code, so a mistake there is not repeated here.
#pragma once

#include <filesystem>

#include "control/law.hpp"
#include "lab/check/archive.hpp"
#include "lab/check/report.hpp"

namespace tidal::lab {

// Uses several threads for a large array, and gives the same report however many.
Report check(const RunInfo& run, const Archive& archive, Law law = installed_law().step);
inline Report check(const RunInfo& run, const Evidence& evidence, Law law = installed_law().step) {
  return check(run, Archive{evidence}, law);
}

// Checks a finished run's folder, and writes report.json there. Throws InputError.
Report check_folder(const std::filesystem::path& run, const Progress& progress = {});

}  // namespace tidal::lab
