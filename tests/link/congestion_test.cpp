#include "core/link/congestion.hpp"

#include <gtest/gtest.h>

#include "core/base/random.hpp"

namespace tidal {
namespace {

constexpr Duration cycle = 10ms;

class ALinksCongestion : public testing::Test {
 protected:
  ALinksCongestion() { measure(100, 200us); }

  void measure(int cycles, Duration round_trip, bool is_copying = false) {
    for (int count = 0; count < cycles; ++count)
      congestion.on_round_trip(round_trip, now += cycle, is_copying);
  }

  int cycles_without_copies() {
    int cycles = 0;
    for (; !congestion.allows_copies(now); ++cycles) measure(1, 200us);
    return cycles;
  }

  Congestion congestion{cycle};
  LocalTime now;
};

TEST_F(ALinksCongestion, ShowsInAStandingQueueAndEndsWithIt) {
  measure(1, 20ms);
  measure(1, 200us);
  EXPECT_EQ(congestion.share(now), 1);
  measure(10, 20ms);
  EXPECT_LT(congestion.share(now), 0.1);
  EXPECT_FALSE(congestion.allows_copies(now));
  measure(130, 200us);
  EXPECT_EQ(congestion.share(now), 1);
  EXPECT_TRUE(congestion.allows_copies(now));
}

TEST_F(ALinksCongestion, IsNotSeenInJitter) {
  Random random{1};
  const auto one_way = [&] { return static_cast<int>(random.below(3000)) * 1us; };
  for (int count = 0; count < 200; ++count) measure(1, one_way() + one_way());
  int clear_cycles = 0;
  for (int count = 0; count < 3000; ++count) {
    measure(1, one_way() + one_way(), true);
    clear_cycles += congestion.allows_copies(now) ? 1 : 0;
  }
  EXPECT_GT(clear_cycles, 2850);
}

TEST_F(ALinksCongestion, IsNotSeenForEverInAPathThatHasBecomeLonger) {
  measure(700, 6ms);
  EXPECT_EQ(congestion.share(now), 1);
}

TEST_F(ALinksCongestion, StopsCopiesForLongerEachTimeThatTheyFillTheNetwork) {
  for (const int pause : {50, 100, 200}) {
    measure(2, 20ms, true);
    EXPECT_NEAR(cycles_without_copies(), pause, 1);
  }
}

TEST_F(ALinksCongestion, ShowsInLossesThatCopiesDoNotEnd) {
  for (int loss = 0; loss < 20; ++loss) congestion.on_loss_despite_copies(now += 25 * cycle);
  EXPECT_TRUE(congestion.allows_copies(now));
  for (int loss = 0; loss < 4; ++loss) congestion.on_loss_despite_copies(now += 2 * cycle);
  EXPECT_FALSE(congestion.allows_copies(now));
}

}  // namespace
}  // namespace tidal
