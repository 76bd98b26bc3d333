// report.html: a run's verdict, figures, faults and failovers, in one file that fetches nothing.
// This side gathers the data. page.html and page.js draw it.
#pragma once

#include "lab/check/report.hpp"
#include "record/progress.hpp"

namespace tidal::lab {

// Reads the run's records, and writes the page beside them. Throws InputError.
void write_page(const std::filesystem::path& run, const Report& report,
                const Progress& progress = {});

}  // namespace tidal::lab
