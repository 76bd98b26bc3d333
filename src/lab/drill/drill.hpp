// Runs a scenario on real processes, sockets and disks in real time, and leaves its records in a
// folder for the checker.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "client/client.hpp"
#include "lab/scenario/scenario.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal::lab {

struct DrillOptions {
  std::filesystem::path out;
  std::filesystem::path programs = os::program_folder();

  // Called with each remark for the user, as a sentence.
  std::function<void(std::string_view)> log = [](std::string_view) {};

  // Called several times a second with the time played so far. Returning false ends the drill.
  std::function<bool(Duration played)> keep_going = [](Duration) { return true; };

  // For a caller with clients of its own. The array is up during both calls.
  std::function<void(const gateway::Access&)> on_start = [](const gateway::Access&) {};
  std::function<void()> on_end = [] {};
};

// Throws InputError for an unsuitable folder or machine, and std::runtime_error if the array never
// starts or the drill is ended early. No process outlives the call.
void run_drill(const Scenario& scenario, const DrillOptions& options);

}  // namespace tidal::lab
