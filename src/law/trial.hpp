// Tests a DISCON library in closed loop with the simulated rotor. One copy of it controls the
// rotor. Three more, each in its own process, get the same readings and must give the same bits: a
// plain one, one that is shown another processor, and one that joins late from checkpoints.
#pragma once

#include <functional>

#include "law/hosted_library.hpp"

namespace tidal::law {

struct LibraryCase {
  std::string_view name;
  double energy_kwh = 0;
  double shipped_energy_kwh = 0;  // in the same sea
  double top_speed_percent = 0;   // of rated
  double pitch_percent = 0;       // of the generating time, in which the library had the pitch
  Hash digest{};                  // of every step's state
};

struct LibraryTrial {
  std::string law;  // its fingerprint; empty if it did not start
  std::vector<std::string> inputs;
  std::vector<std::string> system_libraries;
  std::vector<std::string> missing_inputs;  // that it asked for in vain
  std::vector<LibraryCase> cases;
  Duration step_limit{};
  Duration longest_step{};
  std::size_t largest_checkpoint_bytes = 0;
  CallCost last_cost;
  bool other_processor_tried = false;
  std::optional<std::string> refusal;
};

struct LibraryTrialOptions {
  HostOptions host;
  Duration step_limit = 50us;
  Duration case_length = 120s;
};

using FileSource = std::function<LawFiles(const HostOptions&)>;

// Both throw an InputError if a file cannot be read.
LibraryTrial try_library(const FileSource& source, const LibraryTrialOptions& options);
LibraryTrial try_library(const std::filesystem::path& library, const std::filesystem::path& input,
                         const LibraryTrialOptions& options);

std::string trial_text(std::string_view library, const LibraryTrial& trial);

}  // namespace tidal::law
