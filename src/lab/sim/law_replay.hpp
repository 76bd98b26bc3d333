// Asks what another law would have done: it runs two laws on the simulated rotor, in the flow that
// a real turbine has recorded. Nothing else of the recording acts on the rotor.
#pragma once

#include <functional>

#include "core/schedule/turbine_type.hpp"
#include "lab/sim/law_trial.hpp"
#include "lab/sim/recorded_readings.hpp"

namespace tidal::lab {

// Before the recording's first row, a law has this long to start the rotor in that row's flow.
inline constexpr Duration replay_lead_in = 120s;

struct ReplayedLaw {
  std::string_view name;
  std::function<Actuation(const LawInput&)> step;  // it has not run yet
};

// It has one case. A trip is the `refusal` of its run, which goes on to the end.
LawTrial replay_flow(const RecordedReadings& recorded, const ReplayedLaw& candidate,
                     const ReplayedLaw& in_service, Duration cycle, const TurbineType& type);

}  // namespace tidal::lab
