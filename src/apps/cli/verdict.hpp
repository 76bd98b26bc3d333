// How the subcommands that judge a run come to their end.
#pragma once

#include <CLI/CLI.hpp>

#include "lab/check/report.hpp"

namespace tidal {

void add_verdict_flags(CLI::App& command, bool& json, const std::string& example);

// Writes report.html, prints the verdict, and exits with 1 unless the run passed. `failures` are
// those that break no promise.
void give_verdict(const std::filesystem::path& run, const lab::Report& report,
                  const std::vector<std::string>& failures, bool json);

}  // namespace tidal
