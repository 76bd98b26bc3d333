// What every part of the simulated world shares.
#pragma once

#include <functional>

#include "core/unit/branches.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/agenda.hpp"
#include "lab/sim/assignments.hpp"
#include "lab/sim/dice.hpp"
#include "lab/sim/network.hpp"
#include "lab/sim/trace.hpp"

namespace tidal::lab::sim {

using Recorder = std::function<void(const Entry&)>;

// A simulation has no secrets.
inline constexpr SiteKey site_key{};

// Machines that cannot keep up. From the cold start on, any replica may be held up at any point.
struct Overload {
  Duration longest{};        // of each hold-up
  double at_wake = 0;        // the chance of one as a process is woken
  double between_steps = 0;  // and between any two steps of its loop
  bool plant_too = false;

  [[nodiscard]] bool strikes(NodeId node) const {
    return longest > 0ns && (node.is_replica() || (plant_too && node.is_turbine()));
  }
};

struct Stage {
  const Scenario& scenario;
  Schedule& schedule;  // the newest that any machine has
  Recorder record;
  const Trace& trace;
  Random random;
  Overload overload{};
  BranchCounts branches{};  // of every replica that has ended
  Agenda agenda{scenario.array.turbines};
  Network network{*this};
  Assignments assignments{};

  [[nodiscard]] TrueTime now() const { return agenda.now(); }
};

}  // namespace tidal::lab::sim
