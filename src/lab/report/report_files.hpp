// What is made from a run's records for people and for other tools: a web page, and CSV files. Both
// go into the run's folder.
#pragma once

#include <filesystem>

#include "lab/check/report.hpp"
#include "record/record_reader.hpp"

namespace tidal::lab {

// Writes report.html: the verdict, figures, faults and failovers, in one file that fetches nothing.
// Throws InputError.
void write_page(const std::filesystem::path& run, const RunReport& report,
                const Progress& progress = {});

// Writes the CSV files that docs/records.md lists, for checking a run with other tools. Throws
// InputError.
RecordLosses export_csv(const std::filesystem::path& run, const Progress& progress = {});

}  // namespace tidal::lab
