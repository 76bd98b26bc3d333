// Sound turbines whose devices are only as exact or as quick as the manual demands.
#include <gtest/gtest.h>

#include "actuator/device_rig.hpp"

namespace tidal {
namespace {

constexpr double limit_w = 300'000;

// Starts under a limit in a strong flow, and goes on into a weak one that needs fine pitch.
void expect_it_keeps_to_its_limit(const PlcTraits& traits) {
  DeviceRig rig{traits};
  rig.setpoints.power_limit_w = static_cast<std::int32_t>(limit_w);
  const auto is_over = [&] { return rig.rotor.power_w() > 1.03 * limit_w; };
  EXPECT_FALSE(rig.run_until(is_over, 60s)) << rig.rotor.power_w();
  EXPECT_GT(rig.rotor.power_w(), 0.98 * limit_w);
  for (int second = 0; second < 60; ++second) {
    rig.flow_factor = std::max(1 - 0.01 * second, 0.7);
    rig.run_for(1s);
  }
  EXPECT_FALSE(rig.latch().is_set()) << rig.reason();
  EXPECT_GT(rig.rotor.power_w(), limit_w / 3);
}

PlcTraits with_speed_every(Duration update) {
  PlcTraits traits;
  traits.update[standard_input::rotor_speed] = update;
  return traits;
}

TEST(APitchWithAnotherZeroThanItsDrive, LetsTheLawTurnTheBladesBothWays) {
  for (const double zero_deg : {-4.5, -2.5, -1.2, 1.2, 2.5, 4.5}) {
    SCOPED_TRACE(zero_deg);
    expect_it_keeps_to_its_limit({.pitch_zero_deg = zero_deg});
  }
}

TEST(APitchWithAnotherZeroThanItsDrive, IsStillSentToFullFeatherInAStop) {
  for (const double zero_deg : {-4.5, 4.5}) {
    DeviceRig rig{{.pitch_zero_deg = zero_deg}};
    rig.run_for(40s);
    ASSERT_GT(rig.rotor.power_w(), limit_w);
    rig.lock();
    EXPECT_TRUE(rig.run_until([&] { return rig.is_parked(); }, 15s)) << zero_deg;
  }
}

TEST(APitchDriveWithADeadBand, StartsItsTurbine) {
  expect_it_keeps_to_its_limit({.dead_band_deg = 1.2});
}

TEST(ASlowSpeedSensor, SwingsNoTurbineAboveItsLimit) {
  for (const Duration update : {50ms, 90ms}) {
    for (const double step : {0.001, 0.012}) {
      SCOPED_TRACE(in_ms(update));
      PlcTraits traits = with_speed_every(update);
      traits.step[standard_input::rotor_speed] = step;
      expect_it_keeps_to_its_limit(traits);
    }
  }
}

TEST(BladesThatStopShortOfFeather, AreParkedInAStorm) {
  DeviceRig rig{{.end_stop_deg = 86}};
  rig.flow_factor = 1.5;
  rig.run_for(30s);
  EXPECT_TRUE(!rig.latch().is_set() && rig.written && rig.written->brake);
}

// Returns the most that the power then exceeds a limit of 300 kW by.
double excess_after_a_wild_pitch_w(Duration running, double wild_deg, Duration update = 20ms) {
  DeviceRig rig{{.update = {20ms, 20ms, update, 20ms, 20ms}}};
  rig.setpoints.power_limit_w = 300'000;
  rig.run_for(running);
  rig.faults[standard_input::pitch] = [&](double) { return rig.rotor.pitch_deg() + wild_deg; };
  rig.run_for(2 * update);
  rig.faults[standard_input::pitch] = {};
  double most_w = 0;
  for (int cycle = 0; cycle < 1'000; ++cycle) {
    rig.run_for(DeviceRig::cycle);
    most_w = std::max(most_w, rig.rotor.power_w());
  }
  return most_w - 300'000;
}

TEST(AWildPitchReading, BreaksNoPowerLimit) {
  for (const Duration running : {15s, 60s}) {
    for (const double wild_deg : {3.0, 20.0, 80.0}) {
      EXPECT_LT(excess_after_a_wild_pitch_w(running, wild_deg), 15'000)
          << wild_deg << " after " << in_s(running);
    }
  }
}

TEST(AWildPitchReading, BreaksNoPowerLimitThoughItsSensorIsSlowAndTheStartRecent) {
  EXPECT_LT(excess_after_a_wild_pitch_w(25s, 4, 200ms), 15'000);
}

}  // namespace
}  // namespace tidal
