// The replicated state machine: one pure function from a ground state and a cycle's inputs to the
// next ground state.
//
// Deputies rest on one property of it. The law's inputs are the setpoints and the samples. A
// setpoint or a new law starts start_lead_cycles after its decision, and samples have one source. A
// step that is no longer than that lead runs the law on every sample on its way, and a longer one
// lands beyond it. So all states that descend from one of cycle d hold the same command for any
// cycle up to d + start_lead_cycles, whoever proposed them, and whichever cycles were decided in
// between.
//
// A faulty law fails alike at every replica, so its fault is a result like any other: the step
// trips the turbine and goes on without the law. A replica whose guard alone sees a fault merely
// computes another hash, and is outvoted.
#pragma once

#include "core/control/installed_law.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal {

// A state that was made when its unit formed, and is no cycle's value.
inline bool is_initial(const GroundState& state) { return state.parent == Hash{}; }

struct StateMachine {
  Laws laws;
  Duration cycle_length{};
  Ratings ratings;
  Guard guard = unguarded;

  [[nodiscard]] GroundState step(const GroundState& base, Hash base_hash,
                                 const Inputs& inputs) const;

  // The part of a step that needs no agreement: it runs the law up to this sample.
  [[nodiscard]] GroundState control(GroundState state, const EarlierSamples& earlier,
                                    const PlantInput& sample) const;

  // Whether the step gives two results twice over, which one flipped bit cannot explain.
  [[nodiscard]] bool is_erratic(const GroundState& base, const Inputs& inputs) const;

 private:
  void run_law(GroundState& state, const PlantInput& sample) const;
  Actuation call(LawState& state, const LawInput& input) const;
};

}  // namespace tidal
