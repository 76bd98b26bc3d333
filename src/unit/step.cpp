#include "unit/step.hpp"

#include <algorithm>
#include <limits>

#include "unit/membership.hpp"
#include "unit/order_book.hpp"
#include "unit/reconfiguration.hpp"

namespace tidal {

GroundState StateMachine::step(const GroundState& base, Hash base_hash,
                               const Inputs& inputs) const {
  GroundState next = control(base, inputs.earlier, inputs.sample);
  next.parent = base_hash;
  next.membership = next_membership(base.membership, inputs);
  if (inputs.reconfiguration) reconfigure(next, *inputs.reconfiguration, inputs.proposer);
  for (const Request& request : inputs.requests) enrol(next.book, request, next.cycle);
  return next;
}

GroundState StateMachine::control(GroundState state, const EarlierSamples& earlier,
                                  const PlantInput& sample) const {
  if (!is_founding(state) && sample.cycle - state.cycle <= limits::start_lead_cycles) {
    for (const PlantInput& missed : earlier) {
      if (state.cycle < missed.cycle && missed.cycle < sample.cycle) run_law(state, missed);
    }
  }
  run_law(state, sample);
  return state;
}

// The command that carries a trip may never arrive, so the trip stays until a sample shows it.
void StateMachine::run_law(GroundState& state, const PlantInput& sample) const {
  const std::int64_t cycles = std::clamp<std::int64_t>(sample.cycle - state.cycle, 0,
                                                       std::numeric_limits<std::int32_t>::max());
  const Trip unlatched = is_trip(sample.stop) ? Trip::none : state.actuation.trip;
  state.cycle = sample.cycle;
  turn_to(state.book, sample.cycle);
  state.actuation = law(state.law, {.sensors = sample.sensors,
                                    .setpoints = state.book.in_force.setpoints,
                                    .stop_latched = sample.stop != StopCause::none,
                                    .elapsed = is_founding(state) ? 0ns : cycles * cycle_length});
  if (unlatched != Trip::none) state.actuation.trip = unlatched;
}

}  // namespace tidal
