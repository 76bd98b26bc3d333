#include <gtest/gtest.h>

#include <sstream>

#include "lab/drill/stall_detector.hpp"
#include "lab/drill/steal.hpp"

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

TEST(StallDetector, AddsUpPiecesTooShortToBeStallsButNotJitter) {
  std::vector<Withholding> pieces;
  for (const TimeSpan late :
       {span(1ms, 2ms), span(3ms, 3200us), span(5ms, 6500us), span(20ms, 21ms)}) {
    add_piece(pieces, late, 1ms);
  }
  ASSERT_EQ(pieces.size(), 2U);
  EXPECT_EQ(TimeSpan{pieces[0]}, span(1ms, 6500us));
  EXPECT_EQ(pieces[0].amount, 2500us);
}

TEST(StallDetector, CountsOnlyTheStealThatTheKernelsRoundedTotalsProve) {
  std::vector<Withholding> steals;
  add_steal(steals, span(0ms, 100ms), 10ms, 10ms);
  add_steal(steals, span(100ms, 200ms), 30ms, 10ms);
  ASSERT_EQ(steals.size(), 1U);
  EXPECT_EQ(steals[0].amount, 20ms);
}

TEST(Steal, IsReadForTheMachineAndForEachCore) {
  std::istringstream text{
      "cpu  1 2 3 4 5 6 7 30 9 10\ncpu0 1 2 3 4 5 6 7 10 9 10\n"
      "cpu12 1 2 3 4 5 6 7 20 9 10\nintr 1 2 3 4 5 6 7 8 9\n"};
  const StealTotals totals = parse_steal(text);
  EXPECT_EQ(totals.of_machine, 30 * steal_tick());
  EXPECT_EQ(totals.by_core,
            (std::map<os::Core, Duration>{{0, 10 * steal_tick()}, {12, 20 * steal_tick()}}));
}

}  // namespace
}  // namespace tidal::lab
