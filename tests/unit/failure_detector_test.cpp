#include <gtest/gtest.h>

#include "core/unit/failure_detector.hpp"

namespace tidal {
namespace {

// Replica 0 has just heard both others vote in cycle 100.
class AFailureDetector : public testing::Test {
 protected:
  AFailureDetector() {
    detector.count_silence(last);
    for (const ReplicaIndex index : {ReplicaIndex{1}, ReplicaIndex{2}}) {
      detector.on_frame(index, last);
      detector.on_participation(index, last, true);
    }
  }

  const Cycle last{100};
  FailureDetector detector{0};
};

TEST_F(AFailureDetector, CountsNoCycleTwiceWhenItsClockGoesBack) {
  for (const int cycles : {1, 9, 2, 10, 3}) detector.count_silence(last + cycles);
  EXPECT_EQ(detector.silent_cycles(1), 3);
  detector.count_silence(last - 50);
  EXPECT_EQ(detector.silent_cycles(1), 0);
}

TEST_F(AFailureDetector, MissesAReplicaThatFellSilentWhileNoCycleWasDecided) {
  for (int cycles = 1; cycles <= 20; ++cycles) {
    detector.on_frame(1, last + cycles);
    detector.count_silence(last + cycles);
  }
  EXPECT_EQ(detector.present(last, last + 21), (std::array{true, true, false}));
}

TEST_F(AFailureDetector, MissesNobodyForTheTimeThatItSleptThrough) {
  detector.count_silence(last + 20);
  EXPECT_EQ(detector.present(last, last + 21), (std::array{true, true, true}));
}

}  // namespace
}  // namespace tidal
