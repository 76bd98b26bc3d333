#include <gtest/gtest.h>

#include "os/mailbox.hpp"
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

TEST(LatenessMeter, ReportsAPunctualWakeWhoseFramesItsLaneSentLate) {
  LatenessMeter meter{1ms};
  EXPECT_FALSE(meter.note_sending(at(4ms), at(5ms)));
  meter.finish_wake(at(5ms), at(5ms), 3);
  EXPECT_FALSE(meter.finish_wake(at(10100us), at(10ms), 3));
  EXPECT_FALSE(meter.note_sending(at(11ms), at(20ms)));
  EXPECT_EQ(meter.note_sending(at(19ms), at(20ms)).value().due, at(10ms));
  EXPECT_FALSE(meter.note_sending(TrueTime::max(), at(20ms)));
  EXPECT_FALSE(meter.note_sending(TrueTime::min(), at(20ms)));
}

TEST(LatenessMeter, ReportsAPossibleWaitWhateverIsScribbledOverTheCall) {
  const auto queued_if_rung = [](TrueTime rung_at) {
    const WakeCall call{.due = at(20ms), .rung_at = rung_at};
    LatenessMeter meter{1ms};
    meter.finish_wake(at(10ms), at(10ms), 0);
    return meter.finish_wake(at(25ms), call.due, 0, call.age(at(24ms))).value().queued;
  };
  EXPECT_EQ(queued_if_rung(at(21ms)), 3ms);
  EXPECT_EQ(queued_if_rung(TrueTime::max()), 0ms);
  EXPECT_EQ(queued_if_rung(TrueTime::min()), 5ms);
}

}  // namespace
}  // namespace tidal::os
