#include <gtest/gtest.h>

#include <sstream>

#include "lab/drill/stall_detector.hpp"
#include "lab/drill/steal.hpp"

namespace tidal::lab {
namespace {

using Spans = std::vector<TimeSpan>;

TimeSpan span(Duration from, Duration until) { return {TrueTime{from}, TrueTime{until}}; }

Spans stalls_that_delayed(Duration due, Duration done) {
  const Spans stalls{span(10ms, 20ms), span(40ms, 50ms)};
  const auto found =
      spans_that_delayed(stalls, {.due = TrueTime{due}, .done = TrueTime{done}}, 10ms);
  return {found.begin(), found.end()};
}

TEST(StallDetector, AControllerIsChargedEachStallThatItWaitedThrough) {
  EXPECT_EQ(stalls_that_delayed(12ms, 21ms), Spans{span(10ms, 20ms)});
  EXPECT_EQ(stalls_that_delayed(0ms, 60ms), (Spans{span(10ms, 20ms), span(40ms, 50ms)}));
}

TEST(StallDetector, AControllerThatWaitedBehindAStallsBacklogIsChargedThatStall) {
  EXPECT_EQ(stalls_that_delayed(21ms, 24ms), Spans{span(10ms, 20ms)});
}

TEST(StallDetector, AControllerThatWasLateBeforeAStallOrACycleAfterItHasNoExcuse) {
  EXPECT_EQ(stalls_that_delayed(5ms, 10ms), Spans{});
  EXPECT_EQ(stalls_that_delayed(30ms, 40ms), Spans{});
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
