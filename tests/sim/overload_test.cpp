// The campaign gives each process a core of its own. Here its scenarios are played again on
// machines that are always behind, where takeovers and foundings overlap as they never do on time.
#include <gtest/gtest.h>

#include "lab/sim/campaign.hpp"
#include "lab/sim/dice.hpp"
#include "lab/sim/drawn_scenario.hpp"

namespace tidal::lab::sim {
namespace {

// A mild seed may lose no cycle, so where there are few seeds they stay in one shard.
constexpr std::uint64_t seeds = TIDAL_SEEDS / 4;
constexpr std::uint64_t shards = (seeds + 49) / 50;
constexpr std::uint64_t seeds_per_shard = seeds / shards;

Overload draw_overload(std::uint64_t seed) {
  Dice dice{~seed};
  return {.longest = dice.one_of({1ms, 2ms, 3ms, 5ms, 8ms, 12ms, 12ms, 30ms}),
          .at_wake = dice.one_of({0.03, 0.1, 0.3, 1.0, 1.0}),
          .between_steps = dice.one_of({0.0, 0.0, 0.003, 0.02, 0.1}),
          .plant_too = dice.chance(0.4)};
}

class FixedSeedsOverloaded : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeedsOverloaded, LoseCyclesButBreakNoPromise) {
  std::uint64_t missed = 0;
  std::uint64_t saved = 0;
  for (std::uint64_t nth = 0; nth < seeds_per_shard; ++nth) {
    const std::uint64_t seed = 1 + GetParam() + nth * shards;
    for (const Scenario& scenario : draw_scenarios(seed)) {
      const sim::Run run = simulate_overloaded(scenario, draw_overload(seed));
      EXPECT_TRUE(run.report.violations.empty()) << scenario.name << ": " << first_complaint(run);
      missed += run.report.figures.missed;
      saved += run.report.figures.setpoints_saved;
    }
  }
  EXPECT_GT(missed, 0);
  EXPECT_GT(saved, 0);
}

INSTANTIATE_TEST_SUITE_P(Campaign, FixedSeedsOverloaded, testing::Range(std::uint64_t{0}, shards));

}  // namespace
}  // namespace tidal::lab::sim
