// Judges a run against P1 to P7 from its records alone. It shares the control law with the
// replicas, and none of their protocol code, so a mistake there is not repeated here.
#pragma once

#include <filesystem>

#include "lab/check/archive.hpp"
#include "lab/check/report.hpp"
#include "os/law_guard.hpp"

namespace tidal::lab {

// Uses several threads for a large array, and gives the same report however many.
Report check(const RunInfo& run, const Archive& archive, Laws laws = os::installed_laws());
inline Report check(const RunInfo& run, const Evidence& evidence,
                    Laws laws = os::installed_laws()) {
  return check(run, Archive{evidence}, laws);
}

// Checks a finished run's folder, and writes report.json there. Throws InputError.
Report check_folder(const std::filesystem::path& run, const Progress& progress = {});

}  // namespace tidal::lab
