// Runs a scenario in virtual time on the production protocol code, and has the checker judge it.
// The result depends on the scenario and its seed, and on nothing else.
#pragma once

#include <string>
#include <vector>

#include "lab/check/evidence.hpp"
#include "lab/check/report.hpp"
#include "lab/sim/stage.hpp"

namespace tidal::lab::sim {

struct Run {
  Evidence evidence;
  Report report;
  BranchCounts branches{};
  Duration simulated{};               // with the cold start
  std::vector<std::string> failures;  // that break no promise, such as an array that never starts

  [[nodiscard]] bool passed() const { return report.passed() && failures.empty(); }
};

// Also shows `witness` every record, if there is one. Throws InputError.
Run simulate(const Scenario& scenario, const Trace& trace = {}, const Recorder& witness = {});

// The same, leaving the records, run.json and report.json in `folder`. A figure over the limit
// that the scenario states for it is a failure.
Run simulate_into(const std::filesystem::path& folder, const Scenario& scenario,
                  const Trace& trace = {}, const Progress& progress = {});

// Such an array may never start, so only the report's violations count against it.
Run simulate_overloaded(const Scenario& scenario, const Overload& overload);

// A few lines for a person, each ending in a newline.
std::string summarize(const Run& run);

}  // namespace tidal::lab::sim
