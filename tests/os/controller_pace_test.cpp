#include <gtest/gtest.h>

#include "core/group/controller_pace.hpp"

namespace tidal {
namespace {

LocalTime at(Duration since_start) { return LocalTime{since_start}; }

// Its last wake asked for the next at 11 ms, or at 19 ms if no sample has come by then.
class AControllersPace : public testing::Test {
 protected:
  AControllersPace() { pace.finish_wake({.at = at(11ms), .latest = at(19ms)}, at(1ms)); }

  // One wake that was due at this time, and ended this much later.
  void wake(Duration due, Duration taken) {
    pace.note_sample(at(due - 1ms));
    const Duration next = due + (taken / 10ms + 1) * 10ms;
    pace.finish_wake({.at = at(next), .latest = at(next + 8ms)}, at(due + taken));
  }

  ControllerPace pace{Timing{}, 7, at(1ms)};
};

TEST_F(AControllersPace, WakesItOnceIfItsSampleIsPunctual) {
  const ControllerPace::Rest rest = pace.plan_rest(at(1ms), false);
  EXPECT_EQ(rest.until, at(11ms));
  EXPECT_FALSE(rest.ends_at_datagram);
  pace.note_sample(at(10ms));
  EXPECT_EQ(pace.due(), at(11ms));
}

TEST_F(AControllersPace, WaitsForALateSampleButNotBeyondTheLatestTime) {
  const ControllerPace::Rest rest = pace.plan_rest(at(11ms), false);
  EXPECT_EQ(rest.until, at(19ms));
  EXPECT_TRUE(rest.ends_at_datagram);
  EXPECT_EQ(pace.due(), at(19ms));
  pace.note_sample(at(14ms));
  EXPECT_EQ(pace.due(), at(14ms));
}

TEST_F(AControllersPace, LetsOnlyAFewDatagramsWakeItWhileItWaits) {
  int wakes = 0;
  while (wakes < 100 && pace.plan_rest(at(11ms), false).ends_at_datagram) ++wakes;
  EXPECT_EQ(wakes, 4);
  EXPECT_EQ(pace.plan_rest(at(11ms), false).until, at(11500us));
}

TEST_F(AControllersPace, HasAFloodReadOnceATickBelowTheOtherControllers) {
  for (const Duration now : {2ms, 12ms}) {
    const ControllerPace::Rest rest = pace.plan_rest(at(now), true);
    EXPECT_EQ(rest.until, at(now + 500us));
    EXPECT_FALSE(rest.ends_at_datagram);
    EXPECT_TRUE(pace.is_behind());
  }
}

TEST_F(AControllersPace, GivesABabblerThreeWakesAndItsQuotaOfBytesInEachCycle) {
  int wakes = 0;
  std::size_t bytes = 0;
  for (LocalTime now = at(11ms); now < at(1011ms); now = pace.due(), ++wakes) {
    while (pace.may_send(1000, now)) bytes += 1000;
    pace.finish_wake({LocalTime::min()}, now);
  }
  EXPECT_NEAR(wakes, 300, 4);
  EXPECT_NEAR(static_cast<double>(bytes) / ControllerPace::bytes_per_cycle, 100, 1.5);
}

TEST_F(AControllersPace, WakesOneThatAsksToSleepForEver) {
  pace.finish_wake({.at = LocalTime::max(), .latest = LocalTime::max()}, at(11ms));
  EXPECT_EQ(pace.due(), at(31ms));
}

TEST_F(AControllersPace, CallsItLateForASecondAfterOneLateWake) {
  wake(11ms, 2ms);
  EXPECT_FALSE(pace.is_late(at(12ms)));
  wake(21ms, 3ms);
  EXPECT_TRUE(pace.is_late(at(1023ms)));
  EXPECT_FALSE(pace.is_late(at(1024ms)));
}

TEST_F(AControllersPace, PutsItBehindForOneWakeAfterAPauseAndShedsNothing) {
  pace.note_rest_ended(at(11ms), at(25ms));
  EXPECT_FALSE(pace.is_behind());
  pace.note_rest_ended(at(11ms), at(611ms));
  EXPECT_TRUE(pace.is_behind());
  wake(11ms, 600ms);
  EXPECT_FALSE(pace.is_behind());
  EXPECT_EQ(pace.load().shed_units, 0);
  EXPECT_LT(pace.load().busy_percent, 5);
}

TEST_F(AControllersPace, ShowsItsUnitsAsShedWhileItKeepsMissingCycles) {
  for (Duration due = 11ms; due < 600ms; due += 10ms) wake(due, 9ms);
  EXPECT_NEAR(pace.load().busy_percent, 90, 2);
  EXPECT_EQ(pace.load().shed_units, 0);
  for (Duration due = 611ms; due < 1200ms; due += 20ms) wake(due, 11ms);
  EXPECT_EQ(pace.load().shed_units, 7);
  for (Duration due = 1211ms; due < 2400ms; due += 10ms) wake(due, 1ms);
  EXPECT_EQ(pace.load().shed_units, 0);
}

}  // namespace
}  // namespace tidal
