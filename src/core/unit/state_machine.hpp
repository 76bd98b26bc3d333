// The replicated state machine: one pure function from a ground state and a cycle's inputs to the
// next ground state.
//
// Deputies rest on one property of it. The control law's only inputs are the setpoints and the
// samples. A setpoint or a new law takes effect lead_time_cycles after its decision, and the
// samples have one source. A step that spans no more cycles than that runs the law on every sample
// on its way, and a longer step ends beyond those cycles. So all states that descend from a state
// of cycle d hold the same command for any cycle up to d + lead_time_cycles, whoever proposed
// them, and whichever cycles were decided in between.
//
// A faulty law fails alike at every replica, so its fault is a result like any other: the step
// trips the turbine and goes on without the law. If only one replica's guard sees a fault, that
// replica computes a different hash, and the other two decide without it.
#pragma once

#include <optional>

#include "core/control/installed_law.hpp"
#include "core/wire/ground_state.hpp"

namespace tidal {

// Whether the state was built by a cold start. It has no command, and is no cycle's value.
inline bool is_initial(const GroundState& state) { return state.parent == Hash{}; }

// The first replica whose host differs.
std::optional<ReplicaIndex> moved_replica(const Configuration& from, const Configuration& to);

// Whether `to` was made from this very configuration, and alters exactly one thing.
bool is_one_change(const Configuration& from, const Configuration& to);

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

  // Whether two pairs of runs of the step both disagree, which one flipped bit cannot explain.
  [[nodiscard]] bool is_nondeterministic(const GroundState& base, const Inputs& inputs) const;

 private:
  void run_law(GroundState& state, const PlantInput& sample) const;
  Actuation call(LawState& state, const LawInput& input) const;
};

}  // namespace tidal
