#include <gtest/gtest.h>

#include "core/base/random.hpp"
#include "os/clocks.hpp"

namespace tidal::os {
namespace {

constexpr TrueTime origin{1000s};

double rate_ppm(const Oscillator& oscillator, TrueTime at) {
  return in_us(oscillator.read(at + 10ms) - oscillator.read(at) - 10ms) * 100;
}

TEST(Oscillator, StartsAtItsOffsetAndGainsByItsDrift) {
  const Oscillator oscillator{{.offset = 700ms, .drift_ppm = -200}, origin};
  EXPECT_EQ(oscillator.read(origin), LocalTime{700ms});
  EXPECT_NEAR(in_us(oscillator.read(origin + 10s) - LocalTime{10'700ms}), -2000, 0.002);
}

TEST(Oscillator, AStepMovesTheReadingButNotTheRate) {
  Oscillator oscillator{{.drift_ppm = 150}, origin};
  const LocalTime before = oscillator.read(origin + 1s);
  oscillator.step(-3ms);
  EXPECT_EQ(oscillator.read(origin + 1s), before - 3ms);
  EXPECT_NEAR(rate_ppm(oscillator, origin + 2s), 150, 0.2);
}

TEST(Oscillator, ANewDriftMovesTheRateButNotTheReading) {
  Oscillator oscillator{{.drift_ppm = 150, .wander_ppm = 20}, origin};
  const LocalTime before = oscillator.read(origin + 7s);
  oscillator.set_drift(origin + 7s, 5000);
  EXPECT_EQ(oscillator.read(origin + 7s), before);
  EXPECT_NEAR(rate_ppm(oscillator, origin + 8s), 5000, 20);
}

TEST(Oscillator, WanderSweepsTheRateToBothBoundsAndNoFurther) {
  const Oscillator oscillator{{.wander_ppm = 200, .wander_phase = 0.3}, origin};
  double lowest = 0;
  double highest = 0;
  for (TrueTime at = origin; at < origin + 1min; at += 10ms) {
    lowest = std::min(lowest, rate_ppm(oscillator, at));
    highest = std::max(highest, rate_ppm(oscillator, at));
  }
  EXPECT_NEAR(lowest, -200, 0.5);
  EXPECT_NEAR(highest, 200, 0.5);
}

TEST(Oscillator, WhenIsTheFirstInstantOfAReadingEvenYearsOn) {
  Random random{1};
  for (int round = 0; round < 20'000; ++round) {
    const Oscillator oscillator{{.offset = Duration{random.below(1'000'000'000)},
                                 .drift_ppm = random.between(-5000, 5000),
                                 .wander_ppm = round % 2 * 200.0,
                                 .wander_phase = random.fraction()},
                                origin};
    const LocalTime reading{Duration{random.below(std::uint64_t{1} << (30 + round % 28))}};
    const TrueTime instant = oscillator.when(reading);
    ASSERT_GE(oscillator.read(instant), reading);
    ASSERT_LT(oscillator.read(instant - 1ns), reading);
  }
}

}  // namespace
}  // namespace tidal::os
