#include <gtest/gtest.h>

#include <set>

#include "core/actuator/black_box.hpp"

namespace tidal {
namespace {

class BlackBoxTest : public testing::Test {
 protected:
  // Returns the cycles that the black box sends meanwhile.
  std::set<std::uint64_t> run(int cycles) {
    std::set<std::uint64_t> sent;
    for (; cycles > 0; --cycles, cycle = cycle + 1) {
      if (const auto entry = box.next()) sent.insert(entry->cycle.value);
      box.record({.cycle = cycle, .latch = latch}, has_majority);
    }
    return sent;
  }

  void stop() { latch = {cycle, StopCause::watchdog}; }

  static std::set<std::uint64_t> span(std::uint64_t first, std::uint64_t last) {
    std::set<std::uint64_t> all;
    while (first <= last) all.insert(first++);
    return all;
  }

  BlackBox box{{.ride_through = limits::longest_ride_through}};
  Cycle cycle{1000};
  Latch latch;
  bool has_majority = true;
};

TEST_F(BlackBoxTest, RepeatsTheCyclesAroundAStopUntilSoonAfterTheRestart) {
  EXPECT_TRUE(run(500).empty());
  stop();
  EXPECT_EQ(run(202), span(1400, 1600));
  run(10'000);
  EXPECT_EQ(run(201), span(1400, 1600));
  latch = {};
  EXPECT_EQ(run(1300), span(1400, 1600));
  EXPECT_TRUE(run(500).empty());
}

TEST_F(BlackBoxTest, SendsWhatItsLastRunHandedOverAndThenHasItDropped) {
  run(500);
  stop();
  run(300);
  Recording stored;
  for (int batches = 0; batches < 5; ++batches) {
    stored.entries.reserve(stored.entries.size() + 50);
    EXPECT_FALSE(box.hand_over(stored));
  }
  box = BlackBox{{}};
  box.resume(stored, 0);
  cycle = cycle + 10'000;
  EXPECT_EQ(run(202), span(1400, 1600));
  EXPECT_FALSE(box.hand_over(stored));
  EXPECT_EQ(stored.entries.size(), 201U);
  latch = {};
  run(2'000);
  EXPECT_TRUE(box.hand_over(stored));
  EXPECT_TRUE(stored.entries.empty());
}

TEST_F(BlackBoxTest, ResumesNoRecordingOfOtherSignals) {
  box.resume({{{.cycle = Cycle{900}}}, {{.cycle = Cycle{900}}}}, 0);
  EXPECT_TRUE(run(10).empty());
}

TEST_F(BlackBoxTest, KeepsNothingOfAStopThatIsRiddenThrough) {
  run(500);
  latch = {cycle, StopCause::watchdog, true};
  EXPECT_TRUE(run(100).empty());
  latch = {};
  EXPECT_TRUE(run(500).empty());
}

TEST_F(BlackBoxTest, HasTheCyclesBeforeAStopThatLatchesAfterTheLongestRideThrough) {
  run(500);
  latch = {cycle, StopCause::watchdog, true};
  run(101);
  latch.recoverable = false;
  EXPECT_EQ(run(500), span(1400, 1600));
}

TEST_F(BlackBoxTest, RecordsATripDuringARideThroughAroundItsOwnCycle) {
  run(500);
  latch = {cycle, StopCause::watchdog, true};
  run(30);
  latch = {cycle, StopCause::overspeed};
  EXPECT_EQ(run(500), span(1430, 1630));
}

TEST_F(BlackBoxTest, LeavesOutCyclesThatTheTurbineSleptThrough) {
  run(500);
  cycle = cycle + 70;
  stop();
  std::set<std::uint64_t> expected = span(1470, 1499);
  expected.merge(span(1570, 1670));
  EXPECT_EQ(run(300), expected);
}

TEST_F(BlackBoxTest, KeepsEightStopsThatNoReplicaHasHeard) {
  has_majority = false;
  run(500);
  for (int stops = 0; stops < 8; ++stops) {
    stop();
    run(150);
    latch = {};
    run(51);
  }
  EXPECT_EQ(run(8 * 201), span(1400, 1400 + 8 * 201 - 1));
}

// Replicas are there for only five cycles after each stall, and for as long as a restart waits.
TEST_F(BlackBoxTest, HasNoRoomForARestartWhileItCouldLoseAnUnheardStop) {
  run(500);
  std::set<std::uint64_t> heard;
  std::set<std::uint64_t> recorded;
  int waits = 0;
  for (int stops = 0; stops < 30; ++stops) {
    recorded.merge(span(cycle.value - 100, cycle.value + 100));
    has_majority = false;
    stop();
    run(250);
    has_majority = true;
    heard.merge(run(5));
    for (; !box.has_room(); ++waits) heard.merge(run(1));
    latch = {};
  }
  EXPECT_GT(waits, 0);
  heard.merge(run(2500));
  EXPECT_EQ(heard, recorded);
}

TEST_F(BlackBoxTest, LosesNothingOfStopsThatComeOneUponAnother) {
  run(500);
  std::set<std::uint64_t> sent;
  for (int stops = 0; stops < 20; ++stops) {
    stop();
    sent.merge(run(20));
    latch = {};
    sent.merge(run(130));
  }
  sent.merge(run(1000));
  EXPECT_EQ(sent, span(1400, 1500 + 19 * 150 + 100));
}

}  // namespace
}  // namespace tidal
