#include <gtest/gtest.h>

#include "lab/drill/stall_detector.hpp"

namespace tidal::lab {
namespace {

using Spans = std::vector<TimeSpan>;

TimeSpan span(Duration from, Duration until) { return {TrueTime{from}, TrueTime{until}}; }

Spans parts_during(Duration from, Duration until, bool at_home = true) {
  return stalls_during({span(10ms, 20ms), span(30ms, 40ms)}, span(from, until), at_home, 2ms);
}

TEST(StallDetector, ANodeThatStaysIsChargedEveryStallInFull) {
  EXPECT_EQ(parts_during(0ms, 50ms), (Spans{span(10ms, 20ms), span(30ms, 40ms)}));
}

TEST(StallDetector, ANodeThatLeavesHasNoExcuseFromThenOn) {
  EXPECT_EQ(parts_during(0ms, 11ms), Spans{span(10ms, 11ms)});
  EXPECT_EQ(parts_during(20ms, 30ms), Spans{});
}

TEST(StallDetector, ANodeThatArrivesInAStallIsChargedOnlyIfTheRestWouldCountAsOne) {
  EXPECT_EQ(parts_during(38ms, 50ms), Spans{span(38ms, 40ms)});
  EXPECT_EQ(parts_during(39ms, 50ms), Spans{});
}

TEST(StallDetector, ANodeThatLeavesAStalledFallbackCoreIsChargedOnlyIfItWasHeldThere) {
  EXPECT_EQ(parts_during(0ms, 11ms, false), Spans{});
  EXPECT_EQ(parts_during(0ms, 12ms, false), Spans{span(10ms, 12ms)});
}

}  // namespace
}  // namespace tidal::lab
