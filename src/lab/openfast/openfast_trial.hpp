// Tries a law on a rotor that Tidal's authors did not model. The law, the actuator, the checks of
// the sensors and the handover to the device are those of a real turbine's side. The run is in
// virtual time, so it gives the same figures on a busy machine. docs/openfast.md is the guide.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/control/law.hpp"
#include "lab/openfast/openfast_turbine.hpp"

namespace tidal::lab {

// One step of the law under trial. It throws if the law fails.
using LawStepper = std::function<Actuation(const LawInput&)>;

struct OpenFastStep {
  RotorState rotor;
  Demand demand;
  Mode mode = Mode::parked;
};

struct OpenFastRun {
  Ratings ratings;
  std::vector<OpenFastStep> steps;
  std::optional<std::string> trip;  // the run ends with its recording
  std::string recording{};          // of that, as CSV
};

// Starts the turbine, takes it through steady flows, a gust and a cut-out, and then stops it.
// From `control_lost_s` on, no command reaches it.
OpenFastRun run_in_openfast(const LawStepper& law, const Ratings& ratings,
                            const OpenFastFolders& folders, std::optional<double> control_lost_s);

// A measure of a run, and the range that it must be in.
struct OpenFastFigure {
  std::string_view name;
  double value = 0;
  double least = 0;
  double most = 0;

  [[nodiscard]] bool is_met() const { return least <= value && value <= most; }
};

// There are none for a run that tripped.
std::vector<OpenFastFigure> figures_of(const OpenFastRun& run);
bool has_passed(const OpenFastRun& run);

std::string summary_of(const OpenFastRun& run);
std::string csv_of(const OpenFastRun& run);

}  // namespace tidal::lab
