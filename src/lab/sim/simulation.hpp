// Runs a scenario in virtual time on the production protocol code, and has the checker judge it.
// The result depends on the scenario and its seed, and on nothing else.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/check/evidence.hpp"
#include "lab/check/report.hpp"
#include "lab/sim/environment.hpp"

namespace tidal::lab::sim {

struct Run {
  Evidence evidence;
  RunReport report;
  BranchCounts branches{};
  Duration simulated{};   // including the cold start
  double busy_cores = 0;  // of the shared ones, on average while the scenario played
  std::map<std::string_view, std::uint64_t> oracle_counts;  // see TrueHistory::counts
  std::vector<std::string> failures;  // those that break no promise, such as no cold start

  [[nodiscard]] bool passed() const { return report.passed() && failures.empty(); }
};

// Passes every record to `observer`, if there is one. Throws InputError.
Run simulate(const Scenario& scenario, const Trace& trace = {}, const Recorder& observer = {});

// The same, leaving the records, run.json and report.json in `folder`. A figure over the limit
// that the scenario states for it is a failure.
Run simulate_into(const std::filesystem::path& folder, const Scenario& scenario,
                  const Trace& trace = {}, const Progress& progress = {});

// An overloaded array may never start, so judge this run only by its report's violations.
Run simulate_overloaded(const Scenario& scenario, const Overload& overload);

// The links change to this rate a second into the scenario, so that the array starts on faster
// ones.
Run simulate_with_slowing_links(const Scenario& scenario, double mbit_s);

// A few lines for a person, each ending in a newline.
std::string summarize(const Run& run);

}  // namespace tidal::lab::sim
