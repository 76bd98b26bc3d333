// The few kinds of fault, and of target, that one seed confines itself to.
#pragma once

#include "lab/scenario/scenario.hpp"
#include "lab/sim/dice.hpp"

namespace tidal::lab::sim {

using Targets = std::vector<Selector>;

// For selectors that suit an array of any size.
Targets named(std::initializer_list<std::string_view> names);

class FaultMix {
 public:
  // Each fault fails at most one replica of any unit, and never a turbine.
  static FaultMix tolerated(Dice& dice);
  static FaultMix anything(Dice& dice);

  // A fault that begins at `at`, and ends.
  ScenarioEvent draw(Dice& dice, Duration at) const;

 private:
  [[nodiscard]] Verb draw_verb(Dice& dice) const;

  std::vector<FaultKind> kinds_;
  std::vector<Targets> targets_;
  std::vector<DiskFate> fates_;
  Duration longest_{};
  bool plant_too_ = false;
};

bool hits_one_per_unit(const Targets& targets);

}  // namespace tidal::lab::sim
