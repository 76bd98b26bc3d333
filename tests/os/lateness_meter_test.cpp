#include <gtest/gtest.h>

#include "os/shell/lateness_meter.hpp"

namespace tidal::os {
namespace {

constexpr TrueTime no_datagram = TrueTime::max();

TrueTime at(Duration since_start) { return TrueTime{since_start}; }

TEST(LatenessMeter, ReportsOnlyAWakeThatEndsOverASlotLateWithTheCoreThatItSleptOn) {
  LatenessMeter meter{1ms};
  EXPECT_FALSE(meter.finish_wake(at(5ms), no_datagram, {at(10ms)}, 3));
  EXPECT_FALSE(meter.finish_wake(at(11ms), at(6ms), {at(20ms)}, 3));
  const auto late = meter.finish_wake(at(24ms), no_datagram, {at(30ms)}, 4);
  ASSERT_TRUE(late);
  EXPECT_EQ(late->due, at(20ms));
  EXPECT_EQ(late->core, 3);
}

TEST(LatenessMeter, CountsFromADatagramThatWasAwaitedButNotFromBeforeTheSleep) {
  LatenessMeter meter{1ms};
  meter.finish_wake(at(5ms), no_datagram, {at(15ms), true}, 0);
  EXPECT_EQ(meter.finish_wake(at(9ms), at(6ms), {at(15ms), true}, 0).value().due, at(6ms));
  EXPECT_FALSE(meter.finish_wake(at(9500us), at(7ms), {at(15ms), true}, 0));
}

}  // namespace
}  // namespace tidal::os
