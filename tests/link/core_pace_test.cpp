#include "core/link/core_pace.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

struct ACore : testing::Test {
  void spend(int slots, bool has_late_lane, int wakes_per_slot) {
    for (; slots > 0; --slots) pace.note(now += Timing{}.slot, has_late_lane, wakes_per_slot);
  }
  void be_late(int slots, int wakes_per_slot) { spend(slots, true, wakes_per_slot); }
  void be_on_time(int slots) { spend(slots, false, 0); }

  LocalTime now{1h};
  CorePace pace{Timing{}};
};

TEST_F(ACore, IsNeitherSlowNorFullIfItWorksThroughACrowdedPhaseInEachCycle) {
  for (int cycle = 0; cycle < 100; ++cycle) {
    be_late(7, 7);
    ASSERT_FALSE(pace.is_slow() || pace.is_full());
    be_on_time(3);
  }
}

TEST_F(ACore, IsSlowAfterTwoSlotsWithoutAWakeHoweverMuchItDidBefore) {
  be_late(5, 25);
  be_late(1, 0);
  EXPECT_FALSE(pace.is_slow());
  be_late(1, 0);
  EXPECT_TRUE(pace.is_slow());
}

TEST_F(ACore, IsSlowIfAThiefLeavesItATenthAndSoundSoonAfterTheThiefHasGone) {
  be_late(4, 2);
  EXPECT_TRUE(pace.is_slow());
  be_late(200, 2);
  be_on_time(3);
  EXPECT_FALSE(pace.is_slow() || pace.is_full() || pace.is_counting());
}

TEST_F(ACore, IsFullAfterTwoCyclesBehindAndGetsTwoMoreOnceALaneHasLeft) {
  be_late(21, 10);
  EXPECT_TRUE(pace.is_full());
  EXPECT_FALSE(pace.is_slow());
  pace.note_departure(now);
  be_late(19, 10);
  EXPECT_FALSE(pace.is_full());
  be_late(1, 10);
  EXPECT_TRUE(pace.is_full());
}

}  // namespace
}  // namespace tidal
