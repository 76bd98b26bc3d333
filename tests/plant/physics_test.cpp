#include <gtest/gtest.h>

#include <cmath>

#include "plant/closed_loop.hpp"

namespace tidal {
namespace {

TEST(Rotor, PeaksAtThePowerCoefficientOfTheDataSheet) {
  const auto coefficient = [](double tip_speed_ratio) {
    const double speed_rad_s = tip_speed_ratio / 10;
    return water_torque_nm(reference_model, 1, speed_rad_s, 0) * speed_rad_s /
           (0.5 * 1'025 * 314.159);
  };
  EXPECT_NEAR(coefficient(7), 0.447, 1e-4);
  EXPECT_LT(coefficient(6.9), coefficient(7));
  EXPECT_LT(coefficient(7.1), coefficient(7));
}

TEST(Rotor, OverspeedsWithinHalfASecondOfLosingItsLoad) {
  ClosedLoop loop{{SeaProfile::flood, 0}};
  loop.run_for(20s);
  Rotor rotor = loop.rotor();
  rotor.obey({rotor.pitch_deg(), 0, false});
  for (int step = 0; step < 50; ++step) rotor.advance(0.01, 2.3);
  EXPECT_GT(rotor.speed_rad_s(), reference_model.overspeed_rad_s());
}

TEST(Rotor, PitchesAtTenDegreesASecondAndOnlyWithinItsRange) {
  Rotor rotor{reference_model};
  rotor.obey({-1e6, 1e9, false});
  for (int step = 0; step < 100; ++step) rotor.advance(0.01, 2);
  EXPECT_NEAR(rotor.pitch_deg(), 80, 1e-6);
  for (int step = 0; step < 1'000; ++step) rotor.advance(0.01, 2);
  EXPECT_EQ(rotor.pitch_deg(), 0);
  EXPECT_EQ(rotor.torque_nm(), reference_model.peak_torque_nm());
}

TEST(SafeStop, ParksTheRotorFromAnyMomentOfAStormWithoutOverspeed) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ClosedLoop loop{{SeaProfile::storm, 0.2, seed}};
    loop.setpoints.power_limit_w =
        static_cast<std::int32_t>(seed % 3) * reference_model.power_w / 2;
    loop.run_for((seed + 1) * 100ms);
    loop.stop_safely();
    for (int cycle = 0; cycle < 1'200; ++cycle) loop.miss();
    EXPECT_LT(loop.top_speed_rad_s, 1.1 * reference_model.speed_rad_s()) << "seed " << seed;
    EXPECT_EQ(loop.rotor().speed_rad_s(), 0) << "seed " << seed;
    EXPECT_EQ(loop.rotor().pitch_deg(), 90) << "seed " << seed;
  }
}

double flow_after(Sea& sea, Duration span) {
  for (; span > 0ns; span -= 10ms) sea.advance(0.01);
  return sea.flow_m_s();
}

TEST(Sea, FollowsTheTideThroughFloodAndEbb) {
  constexpr Duration quarter_period = 11'178s;
  Sea sea{{SeaProfile::slack, 0}, 0};
  EXPECT_EQ(sea.flow_m_s(), 0);
  for (const double expected_m_s : {2.3, 0.0, 2.3}) {
    EXPECT_NEAR(flow_after(sea, quarter_period), expected_m_s, 1e-3);
  }
}

TEST(Sea, IsAsTurbulentAsAskedAndDiffersFromTurbineToTurbine) {
  constexpr TurbineId turbines = 1'000;
  double sum_of_squares = 0;
  double sum = 0;
  for (TurbineId turbine = 0; turbine < turbines; ++turbine) {
    Sea sea{{SeaProfile::flood, 0.15, 7}, turbine};
    const double deviation = flow_after(sea, 40s) / 2.3 - 1;
    sum += deviation;
    sum_of_squares += deviation * deviation;
  }
  EXPECT_NEAR(sum / turbines, 0, 0.015);
  EXPECT_NEAR(std::sqrt(sum_of_squares / turbines), 0.15, 0.01);
}

}  // namespace
}  // namespace tidal
