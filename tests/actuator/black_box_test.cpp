#include <gtest/gtest.h>

#include <algorithm>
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
      box.record({.cycle = cycle, .sensors = sensors, .latch = latch}, has_majority);
    }
    return sent;
  }

  void stop() { latch = {cycle, StopCause::watchdog}; }

  static std::set<std::uint64_t> span(std::uint64_t first, std::uint64_t last) {
    std::set<std::uint64_t> all;
    while (first <= last) all.insert(first++);
    return all;
  }

  // With the lead-in of a stop in cycle 1500 or soon after, for a turbine that began in cycle 1000.
  static std::set<std::uint64_t> led_into(std::set<std::uint64_t> cycles) {
    for (std::uint64_t second = 1000; second < 1500; second += 100) cycles.insert(second);
    return cycles;
  }

  Sensors sensors;
  BlackBox box{{.ride_through = limits::longest_ride_through}};
  Cycle cycle{1000};
  Latch latch;
  bool has_majority = true;
};

TEST_F(BlackBoxTest, RepeatsTheCyclesAroundAStopUntilSoonAfterTheRestart) {
  EXPECT_TRUE(run(500).empty());
  stop();
  EXPECT_EQ(run(206), led_into(span(1400, 1600)));
  run(10'000);
  EXPECT_EQ(run(205), led_into(span(1400, 1600)));
  latch = {};
  EXPECT_EQ(run(1300), led_into(span(1400, 1600)));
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
  EXPECT_EQ(run(206), led_into(span(1400, 1600)));
  EXPECT_FALSE(box.hand_over(stored));
  EXPECT_EQ(stored.entries.size(), 205U);
  latch = {};
  run(2'000);
  EXPECT_TRUE(box.hand_over(stored));
  EXPECT_TRUE(stored.entries.empty());
}

// DRIVE-5.
TEST_F(BlackBoxTest, HasEachSecondFromLongBeforeAStopUntilTheRotorRests) {
  sensors.rotor_speed_urad_s = 1'200'000;
  run(9'050);
  latch = {cycle, StopCause::watchdog, true};
  run(101);
  latch.recoverable = false;
  run(820);
  sensors.rotor_speed_urad_s = 0;
  run(2'000);
  std::set<std::uint64_t> expected = span(9'950, 10'150);
  for (std::uint64_t second = 6'000; second <= 11'000; second += 100) expected.insert(second);
  EXPECT_EQ(run(300), expected);
}

TEST_F(BlackBoxTest, FollowsARotorThatNeverRestsForAMinuteOrUntilTheRestart) {
  sensors.rotor_speed_urad_s = 1'200'000;
  stop();
  EXPECT_EQ(*run(10'000).rbegin(), 7'100);
  latch = {};
  run(2'000);
  stop();
  run(450);
  latch = {};
  EXPECT_EQ(*run(1'000).rbegin(), 13'400);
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
  std::set<std::uint64_t> expected = led_into(span(1400, 1600));
  expected.insert(1700);  // the first that it records as it comes, and so finds the rotor at rest
  EXPECT_EQ(run(500), expected);
}

TEST_F(BlackBoxTest, RecordsATripDuringARideThroughAroundItsOwnCycle) {
  run(500);
  latch = {cycle, StopCause::watchdog, true};
  run(30);
  latch = {cycle, StopCause::overspeed};
  EXPECT_EQ(run(500), led_into(span(1430, 1630)));
}

TEST_F(BlackBoxTest, LeavesOutCyclesThatTheTurbineSleptThrough) {
  run(500);
  cycle = cycle + 70;
  stop();
  std::set<std::uint64_t> expected = span(1470, 1499);
  expected.merge(span(1570, 1670));
  EXPECT_EQ(run(300), led_into(expected));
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
  EXPECT_EQ(run(8 * 201 + 4), led_into(span(1400, 1400 + 8 * 201 - 1)));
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
  const auto is_of_the_slow_lead_in = [&](std::uint64_t each) {
    return each % 100 == 0 && !recorded.contains(each);
  };
  std::erase_if(heard, is_of_the_slow_lead_in);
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
  EXPECT_EQ(sent, led_into(span(1400, 1500 + 19 * 150 + 100)));
}

}  // namespace
}  // namespace tidal
