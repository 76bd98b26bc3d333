#include "unit/roster.hpp"

#include <gtest/gtest.h>

namespace tidal {
namespace {

// Seat 0 has just heard both others vote in cycle 100.
class ARoster : public testing::Test {
 protected:
  ARoster() {
    roster.count_silence(last);
    for (const Seat seat : {Seat{1}, Seat{2}}) {
      roster.heard(seat, last);
      roster.heard_taking_part(seat, last, true);
    }
  }

  const Cycle last{100};
  Roster roster{0};
};

TEST_F(ARoster, CountsNoCycleTwiceWhenItsClockGoesBack) {
  for (const int cycles : {1, 9, 2, 10, 3}) roster.count_silence(last + cycles);
  EXPECT_EQ(roster.silent_cycles(1), 3);
  roster.count_silence(last - 50);
  EXPECT_EQ(roster.silent_cycles(1), 0);
}

TEST_F(ARoster, MissesAReplicaThatFellSilentWhileNoCycleWasDecided) {
  for (int cycles = 1; cycles <= 20; ++cycles) {
    roster.heard(1, last + cycles);
    roster.count_silence(last + cycles);
  }
  EXPECT_EQ(roster.present(last, last + 21), (std::array{true, true, false}));
}

TEST_F(ARoster, MissesNobodyForTheTimeThatItSleptThrough) {
  roster.count_silence(last + 20);
  EXPECT_EQ(roster.present(last, last + 21), (std::array{true, true, true}));
}

}  // namespace
}  // namespace tidal
