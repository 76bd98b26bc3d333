// Dating a datagram that arrived 2 ms into the 10 ms between two reads of its socket.
#include "os/wall_lead.hpp"

#include <gtest/gtest.h>

namespace tidal::os {
namespace {

constexpr Duration lead = 1000h;
constexpr TrueTime last_read{5s};
constexpr TrueTime arrival = last_read + 2ms;
constexpr TrueTime now = last_read + 10ms;

// `stamped` is how far the wall clock had been stepped at the arrival, and `step` how far by now.
Duration error_after(Duration step, Duration stamped) {
  return true_time_of(arrival.time_since_epoch() + lead + stamped, {lead, lead, last_read},
                      {lead + step, lead + step, now}) -
         arrival;
}

TEST(AStamp, IsNeverDatedEarlyNorLateByMoreThanAStepOfTheWallClock) {
  for (Duration size = 1us; size < 100h; size *= 2) {
    for (const Duration step : {size, -size}) {
      for (const Duration stamped : {0ns, step}) {
        EXPECT_GE(error_after(step, stamped), 0ns);
        EXPECT_LE(error_after(step, stamped), size <= now - arrival ? size : 0ns);
      }
    }
  }
}

TEST(AStamp, FromBetweenTwoStepsIsDatedNow) { EXPECT_EQ(error_after(2h, 1h), now - arrival); }

TEST(AStamp, IsLateByNoMoreThanTheClocksTookToRead) {
  const Duration stamp = arrival.time_since_epoch() + lead;
  EXPECT_EQ(
      true_time_of(stamp, {lead - 2us, lead + 2us, last_read}, {lead - 30us, lead + 2us, now}),
      arrival + 30us);
  EXPECT_EQ(
      true_time_of(stamp, {lead - 2us, lead + 30us, last_read}, {lead - 2us, lead + 2us, now}),
      arrival + 2us);
}

}  // namespace
}  // namespace tidal::os
