#include <gtest/gtest.h>

#include "core/link/station_schedule.hpp"

namespace tidal {
namespace {

// Of a station that has worked for `busy`, `wakes` times in every cycle.
StationSchedule after_working(Duration busy, int wakes = 1) {
  StationSchedule schedule{Timing{}};
  for (int wake = 0; wake < 200 * wakes; ++wake) schedule.note_wake(busy, Timing{}.cycle / wakes);
  return schedule;
}

bool waits_for(const StationSchedule& schedule, Duration lag) {
  return schedule.next_wake(std::array{LocalTime{lag}, LocalTime{}}) == LocalTime{lag};
}

TEST(AStation, WakesTogetherTheTurbinesThatAreWithinASlotAndAHalf) {
  EXPECT_TRUE(waits_for(after_working(200us), 1500us));
  EXPECT_FALSE(waits_for(after_working(0us), 1501us));
}

TEST(AStation, WaitsForNoTurbineSoLongThatItsWorkWouldMakeOthersLate) {
  for (const StationSchedule& schedule : {after_working(800us), after_working(400us, 2)}) {
    EXPECT_TRUE(waits_for(schedule, 900us));
    EXPECT_FALSE(waits_for(schedule, 1000us));
  }
}

TEST(AStation, WaitsHalfASlotHoweverBusyItIs) { EXPECT_TRUE(waits_for(after_working(5ms), 500us)); }

TEST(AStation, CountsOnlyTheWorkOfTheTurbinesThatItWouldWake) {
  std::vector<LocalTime> scattered(50);
  for (int each = 0; each < 50; ++each) scattered[each] = LocalTime{each * 200us};
  EXPECT_EQ(after_working(2ms).next_wake(scattered), LocalTime{1400us});
}

TEST(AStation, KeepsItsTurbinesTogetherAfterAStall) {
  StationSchedule schedule = after_working(100us);
  schedule.note_wake(1s, 10ms);
  EXPECT_TRUE(waits_for(schedule, 1500us));
}

}  // namespace
}  // namespace tidal
