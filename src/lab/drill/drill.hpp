// Runs a scenario on real processes, sockets and disks in real time, and leaves its records in a
// folder for the checker.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "client/client.hpp"
#include "lab/scenario/scenario.hpp"
#include "os/supervisor/launch.hpp"

namespace tidal::lab {

struct DrillSetting {
  std::filesystem::path out;
  std::filesystem::path programs = os::own_folder();

  // Hears each remark for a person, as a sentence.
  std::function<void(std::string_view)> tell = [](std::string_view) {};

  // Hears several times a second how much has been played. Returning false ends the drill.
  std::function<bool(Duration played)> carry_on = [](Duration) { return true; };

  // For a caller with clients of its own. The array is up during both calls.
  std::function<void(const gateway::Access&)> began = [](const gateway::Access&) {};
  std::function<void()> ended = [] {};
};

// Throws InputError for a folder or a machine that will not do, and std::runtime_error if the array
// never starts or the drill is ended early. However it ends, no process outlives it.
void run_drill(const Scenario& scenario, const DrillSetting& setting);

}  // namespace tidal::lab
