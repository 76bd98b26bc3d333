// A run's records as CSV, for anyone who would rather check it with tools of their own.
#pragma once

#include <filesystem>

#include "record/record_reader.hpp"

namespace tidal::lab {

// Writes the files that docs/records.md lists into the run's folder. Throws InputError.
RecordLosses export_csv(const std::filesystem::path& run, const Progress& progress = {});

}  // namespace tidal::lab
