#include "lab/drill/witness.hpp"

#include <gtest/gtest.h>

namespace tidal::lab {
namespace {

using Spans = std::vector<Span>;

Span span(Duration from, Duration until) { return {TrueTime{from}, TrueTime{until}}; }

Spans felt_during(Duration from, Duration until, bool at_home = true) {
  return stalls_felt({span(10ms, 20ms), span(30ms, 40ms)}, span(from, until), at_home, 2ms);
}

TEST(Witness, ANodeThatStaysIsChargedEveryStallInFull) {
  EXPECT_EQ(felt_during(0ms, 50ms), (Spans{span(10ms, 20ms), span(30ms, 40ms)}));
}

TEST(Witness, ANodeThatLeavesHasNoExcuseFromThenOn) {
  EXPECT_EQ(felt_during(0ms, 11ms), Spans{span(10ms, 11ms)});
  EXPECT_EQ(felt_during(20ms, 30ms), Spans{});
}

TEST(Witness, ANodeThatArrivesInAStallIsChargedOnlyIfTheRestWouldCountAsOne) {
  EXPECT_EQ(felt_during(38ms, 50ms), Spans{span(38ms, 40ms)});
  EXPECT_EQ(felt_during(39ms, 50ms), Spans{});
}

TEST(Witness, ANodeThatLeavesAStalledRefugeIsChargedOnlyIfItWasHeldThere) {
  EXPECT_EQ(felt_during(0ms, 11ms, false), Spans{});
  EXPECT_EQ(felt_during(0ms, 12ms, false), Spans{span(10ms, 12ms)});
}

}  // namespace
}  // namespace tidal::lab
