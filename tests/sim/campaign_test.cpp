// The first seeds of the campaign, on healthy machines and on overloaded ones.
#include <gtest/gtest.h>

#include "lab/sim/campaign.hpp"
#include "lab/sim/generator.hpp"

namespace tidal::lab::sim {
namespace {

constexpr std::uint64_t shards = 20;
constexpr std::uint64_t seeds_per_shard = TIDAL_SEEDS / shards;

class FixedSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeeds, KeepEveryPromiseAndRecover) {
  const auto fail = [](const sim::Run& run) {
    ADD_FAILURE() << replay_command(run.report.run.seed) << "  # " << first_failure(run);
  };
  const auto totals = run_campaign(1 + GetParam() * seeds_per_shard, seeds_per_shard, 1, fail);
  for (const CheckCount& tally : totals.promises) EXPECT_GT(tally.checked, 0);
}

INSTANTIATE_TEST_SUITE_P(Campaign, FixedSeeds, testing::Range(std::uint64_t{0}, shards));

TEST(APlantThatLosesItsDisk, WhileItsReplicasAreDownUsesNoCycleAgain) {
  for (const sim::Run& run : run_seed(7'031'408)) EXPECT_TRUE(run.passed()) << first_failure(run);
}

// A mild seed may lose no cycle, so where there are few seeds they stay in one shard.
constexpr std::uint64_t overloaded_seeds = TIDAL_SEEDS / 4;
constexpr std::uint64_t overloaded_shards = (overloaded_seeds + 49) / 50;
constexpr std::uint64_t seeds_per_overloaded_shard = overloaded_seeds / overloaded_shards;

// The campaign gives each process a core of its own. Here its scenarios are played again on
// machines that are always behind, where rejoins and cold starts overlap as they never do
// otherwise.
Overload draw_overload(std::uint64_t seed) {
  ScenarioRng rng{~seed};
  return {.longest = rng.one_of({1ms, 2ms, 3ms, 5ms, 8ms, 12ms, 12ms, 30ms}),
          .at_wake = rng.one_of({0.03, 0.1, 0.3, 1.0, 1.0}),
          .between_steps = rng.one_of({0.0, 0.0, 0.003, 0.02, 0.1}),
          .plant_too = rng.chance(0.4)};
}

class FixedSeedsOverloaded : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeedsOverloaded, LoseCyclesButBreakNoPromise) {
  std::uint64_t missed = 0;
  std::uint64_t saved = 0;
  for (std::uint64_t nth = 0; nth < seeds_per_overloaded_shard; ++nth) {
    const std::uint64_t seed = 1 + GetParam() + nth * overloaded_shards;
    for (const Scenario& scenario : draw_scenarios(seed)) {
      const sim::Run run = simulate_overloaded(scenario, draw_overload(seed));
      EXPECT_TRUE(run.report.violations.empty()) << scenario.name << ": " << first_failure(run);
      missed += run.report.figures.missed;
      saved += run.report.figures.setpoints_saved;
    }
  }
  EXPECT_GT(missed, 0);
  EXPECT_GT(saved, 0);
}

INSTANTIATE_TEST_SUITE_P(Campaign, FixedSeedsOverloaded,
                         testing::Range(std::uint64_t{0}, overloaded_shards));

}  // namespace

}  // namespace tidal::lab::sim
