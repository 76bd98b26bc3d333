#include <gtest/gtest.h>

#include "os/shell/lateness_meter.hpp"

namespace tidal::os {
namespace {

TrueTime at(Duration since_start) { return TrueTime{since_start}; }

TEST(LatenessMeter, ReportsOnlyAWakeThatEndsOverASlotLateWithTheCoreThatItSleptOn) {
  LatenessMeter meter{1ms};
  EXPECT_FALSE(meter.finish_wake(at(5ms), at(0ms), 3));
  EXPECT_FALSE(meter.finish_wake(at(11ms), at(10ms), 3));
  const auto late = meter.finish_wake(at(24ms), at(20ms), 4);
  ASSERT_TRUE(late);
  EXPECT_EQ(late->due, at(20ms));
  EXPECT_EQ(late->core, 3);
}

TEST(LatenessMeter, CountsFromADatagramThatWasAwaitedButNotFromBeforeTheSleep) {
  LatenessMeter meter{1ms};
  meter.finish_wake(at(5ms), at(5ms), 0);
  EXPECT_EQ(meter.finish_wake(at(9ms), at(6ms), 0).value().due, at(6ms));
  EXPECT_FALSE(meter.finish_wake(at(9500us), at(7ms), 0));
}

TEST(LatenessMeter, ReportsNoLongerAWaitForACoreThanTheWakeWasLate) {
  const auto reported = [](Duration queued) {
    LatenessMeter meter{1ms};
    meter.finish_wake(at(10ms), at(10ms), 0);
    return meter.finish_wake(at(25ms), at(20ms), 0, queued).value().queued;
  };
  EXPECT_EQ(reported(3ms), 3ms);
  EXPECT_EQ(reported(1h), 5ms);
}

}  // namespace
}  // namespace tidal::os
