// A trip stops a turbine until an operator comes. Nothing that operators, the cluster or the sea
// can do to a healthy one may cause it.
#include <gtest/gtest.h>

#include "core/base/hash.hpp"
#include "plant/closed_loop.hpp"

namespace tidal {
namespace {

// Draws setpoints, gaps, plant stalls, safe stops, restarts and losses of the law's memory.
class Abuse {
 public:
  explicit Abuse(std::uint64_t seed) : random_(seed) {}

  void disturb(ClosedLoop& loop) {
    // Alternates between bursts of setpoints and quiet periods, in which the turbine reaches full
    // load.
    if (random_.chance(0.0005)) in_burst_ = !in_burst_;
    if (in_burst_ && random_.chance(0.4)) draw_limits(loop.setpoints);
    if (random_.chance(0.002)) loop.setpoints = Setpoints{};
    if (random_.chance(0.001)) loop.setpoints.power_limit_w = draw(0, reference_model.power_w / 5);
    if (random_.chance(0.0005)) loop.setpoints.run = !loop.setpoints.run;

    if (random_.chance(0.02)) {
      loop.miss();
      loop.miss();
    } else if (random_.chance(0.001)) {
      loop.sleep(200ms);
    } else if (random_.chance(0.0003)) {
      loop.stop_safely();
      if (random_.chance(0.5)) loop.memory = {};
    }
    if (random_.chance(0.02)) loop.release_stop();
  }

 private:
  std::int32_t draw(std::int32_t low, std::int32_t high) {
    return low +
           static_cast<std::int32_t>(random_.below(static_cast<std::uint64_t>(high - low) + 1));
  }

  void draw_limits(Setpoints& setpoints) {
    setpoints.power_limit_w = draw(0, reference_model.power_w);
    if (random_.chance(0.5)) {
      setpoints.speed_limit_urad_s =
          draw(reference_model.lowest_speed_urad_s, reference_model.speed_urad_s);
    }
  }

  Random random_;
  bool in_burst_ = false;
};

using Conditions = std::tuple<SeaProfile, double, int>;  // turbulence, cycle in ms
class UnderAbuse : public testing::TestWithParam<Conditions> {};

TEST_P(UnderAbuse, TheLawNeverTripsAndKeepsAMarginToOverspeed) {
  const auto [profile, turbulence, cycle_ms] = GetParam();
  constexpr int seeds = 40;
  constexpr int steps = 30'000;
  int generating = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    ClosedLoop loop{{profile, turbulence, seed}, cycle_ms * 1ms};
    Abuse abuse{seed};
    for (int step = 0; step < steps; ++step) {
      loop.step();
      ASSERT_EQ(loop.actuation.trip, Trip::none) << "seed " << seed << ", step " << step;
      ASSERT_FALSE(is_trip(loop.latch().cause)) << "seed " << seed << ", step " << step;
      generating += loop.actuation.mode == Mode::generating ? 1 : 0;
      abuse.disturb(loop);
    }
    EXPECT_LT(loop.top_speed_rad_s, 1.15 * reference_model.speed_rad_s()) << "seed " << seed;
  }
  EXPECT_GT(generating, seeds * steps / 3) << "a parked turbine proves nothing";
}

INSTANTIATE_TEST_SUITE_P(Law, UnderAbuse,
                         testing::Combine(testing::Values(SeaProfile::flood, SeaProfile::storm),
                                          testing::Values(0.1, 0.2), testing::Values(10, 50)));

// Replicas built by different compilers must agree. If the law or the physics is changed on
// purpose, take the new hash only once g++ and clang++ give it, both optimized and not.
TEST(Determinism, AnHourOfAbuseGivesTheSameBitsInEveryBuild) {
  ClosedLoop loop{{SeaProfile::storm, 0.2, 1}};
  Abuse abuse{1};
  struct {
    Hash before{};
    std::array<std::byte, pitch_and_brake_bytes> memory{};
    StandardOutputs outputs;
    Trip trip{};
  } link;
  for (int step = 0; step < 1h / 10ms; ++step) {
    loop.step();
    link = {hash_of(link), load<decltype(link.memory)>(loop.memory), loop.actuation.standard(),
            loop.actuation.trip};
    abuse.disturb(loop);
  }
  EXPECT_EQ(static_cast<std::uint64_t>(hash_of(link)), 0xa8ccb3bb71337455U);
}

}  // namespace
}  // namespace tidal
