#include <gtest/gtest.h>

#include "core/schedule/plan.hpp"
#include "core/schedule/precedence.hpp"

namespace tidal {
namespace {

TEST(Precedence, FallsWithTheGroupAndUsesAsManyLevelsAsThereAre) {
  for (const int turbines : {1, 20, 32, 33, 400}) {
    const Schedule schedule = plan(loopback_config(turbines, 3));
    EXPECT_EQ(precedence_of(schedule, 0), 0);
    for (TurbineId unit = 1; unit < turbines; ++unit) {
      const int step = precedence_of(schedule, unit) - precedence_of(schedule, unit - 1);
      ASSERT_TRUE(step == 0 || step == 1);
    }
    EXPECT_EQ(precedence_of(schedule, static_cast<TurbineId>(turbines - 1)),
              std::min(turbines, precedence_levels) - 1);
  }
}

}  // namespace
}  // namespace tidal
