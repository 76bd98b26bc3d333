// Crosses each kind of device with each way in which its speed can read too low, and judges the
// true rotor. The same devices must run undisturbed while they are healthy.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "actuator/device_rig.hpp"

namespace tidal {
namespace {

using namespace standard_input;

// The worst that the loop's contract allows, beside an ordinary PLC's other figures.
constexpr auto slowest_update = 90ms;
constexpr Duration slowest_poll = 40ms;
constexpr double coarsest_step = 0.012;

struct Duty {
  Duration running{};
  std::int32_t limit_w = 0;
  std::int32_t next_limit_w = 0;  // from half a second before the failure
};

constexpr std::array<Duty, 6> duties{{{6s, 500'000, 500'000},
                                      {6s, 0, 0},
                                      {30s, 500'000, 500'000},
                                      {30s, 100'000, 100'000},
                                      {30s, 0, 0},
                                      {30s, 500'000, 0}}};

class EachDevice : public testing::TestWithParam<PlcTraits> {
 protected:
  static void expect_no_runaway_after(const std::function<void(DeviceRig&)>& fail) {
    for (const double flow_factor : {0.6, 0.8, 1.15}) {
      for (const Duty& duty : duties) {
        SCOPED_TRACE(fmt::format("flow {}, {} s at {} W, then {} W", flow_factor,
                                 in_s(duty.running), duty.limit_w, duty.next_limit_w));
        DeviceRig rig{GetParam()};
        rig.flow_factor = flow_factor;
        rig.setpoints.power_limit_w = duty.limit_w;
        rig.run_for(duty.running);
        rig.setpoints.power_limit_w = duty.next_limit_w;
        ASSERT_FALSE(rig.stops_within(500ms)) << rig.reason();
        fail(rig);
        rig.run_for(20s);
        rig.restart();
        rig.run_for(20s);
        EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s());
        EXPECT_LT(rig.top_braked_rad_s, 2 * Ratings::braking_speed_rad_s);
      }
    }
  }
};

TEST_P(EachDevice, StartsNoRunawayIfItsSpeedFreezes) {
  expect_no_runaway_after([](DeviceRig& rig) { rig.freeze(rotor_speed); });
}

TEST_P(EachDevice, StartsNoRunawayIfItsSpeedFailsToALowValue) {
  for (const double reading : {0.0, 0.35, 0.8, 1.0, 1.1}) {
    SCOPED_TRACE(reading);
    expect_no_runaway_after([=](DeviceRig& rig) { rig.show(rotor_speed, reading); });
    expect_no_runaway_after([=](DeviceRig& rig) {
      rig.faults[rotor_speed] = [=](double last) {
        return last > reading + 0.004 ? reading : reading + 0.008;
      };
    });
  }
}

TEST_P(EachDevice, StartsNoRunawayIfItsSpeedLosesPulses) {
  for (const double share : {0.5, 0.8}) {
    SCOPED_TRACE(share);
    expect_no_runaway_after([=](DeviceRig& rig) {
      rig.faults[rotor_speed] = [=, &rig](double) { return share * rig.rotor.speed_rad_s(); };
    });
  }
}

TEST_P(EachDevice, IsNotStoppedWhileItIsHealthy) {
  for (const double turbulence : {0.0, 0.005, 0.05}) {
    DeviceRig rig{GetParam(), {.turbulence = turbulence}};
    for (const std::int32_t speed_limit_urad_s : {1'204'000, 430'000, 1'204'000}) {
      rig.setpoints.speed_limit_urad_s = speed_limit_urad_s;
      for (const int limit_w : {30'000, 500'000, 0, 250'000, -1, 30'000}) {
        rig.setpoints.run = limit_w >= 0;
        if (limit_w >= 0) rig.setpoints.power_limit_w = limit_w;
        ASSERT_FALSE(rig.stops_within(1min)) << rig.reason() << " at " << limit_w;
      }
    }
    EXPECT_EQ(rig.added_torque_nm, 0) << turbulence;
  }
}

TEST(ASmoothedPower, StopsNoHealthyTurbine) {
  for (const double smoothing_s : {0.2, 0.7, 2.0}) {
    DeviceRig rig;
    rig.faults[power] = [&](double last) {
      return last + (rig.rotor.power_w() - last) * 0.02 / smoothing_s;
    };
    for (const int limit_w : {500'000, 50'000, 500'000, 0, 500'000, -1, 250'000}) {
      rig.setpoints.run = limit_w >= 0;
      if (limit_w >= 0) rig.setpoints.power_limit_w = limit_w;
      EXPECT_FALSE(rig.stops_within(40s))
          << rig.reason() << " at " << limit_w << ", " << smoothing_s;
    }
    EXPECT_EQ(rig.added_torque_nm, 0) << smoothing_s;
  }
}

TEST(ASlowPowerMeter, GetsNoSpeedBlamedForAFlowThatReadsHigh) {
  for (const double gain : {1.2, 1.3}) {
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
      DeviceRig rig{{.update = {20ms, 20ms, 20ms, 20ms, 1s}, .gain = {gain, 1, 1, 1, 1}},
                    {.seed = seed}};
      EXPECT_FALSE(rig.stops_within(2min)) << rig.reason() << " at " << gain << ", seed " << seed;
    }
  }
}

TEST(APowerThatIsComputedFromTheSpeed, ExcusesNoFallOfIt) {
  for (const Duration update : {20ms, 50ms, slowest_update}) {
    for (const double share : {0.0, 0.5, 0.75}) {
      DeviceRig rig{{.update = {20ms, update, 20ms, 20ms, 20ms}}};
      rig.run_for(40s);
      double reading = rig.rotor.speed_rad_s();
      rig.faults[rotor_speed] = [&](double) { return reading = share * rig.rotor.speed_rad_s(); };
      rig.faults[power] = [&](double) {
        return reference_model.watts_per_torque_and_speed() * rig.rotor.torque_nm() * reading;
      };
      rig.run_for(30s);
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s())
          << share << " every " << in_ms(update);
    }
  }
}

TEST(AFlowMeterThatReadsAFifthLow, LetsNoFailedSpeedStartARunaway) {
  for (const double flow_factor : {0.6, 0.8, 1.0, 1.15}) {
    for (const double share : {0.35, 0.6, 0.8}) {
      DeviceRig rig{{.gain = {0.8, 1, 1, 1, 0.93}, .inertia_factor = 0.7}};
      rig.flow_factor = flow_factor;
      rig.setpoints.power_limit_w = 100'000;
      rig.run_for(40s);
      rig.faults[rotor_speed] = [&, gain = 1.0](double) mutable {
        gain = std::max(share, gain - 0.0004);
        return gain * rig.rotor.speed_rad_s();
      };
      rig.run_for(1min);
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s());
    }
  }
}

// A filter in the PLC hides the suddenness of the fall.
void lose_pulses(DeviceRig& rig, double share, double per_update) {
  rig.faults[rotor_speed] = [=, &rig, gain = 1.0](double) mutable {
    gain = std::max(share, gain - per_update);
    return gain * rig.rotor.speed_rad_s();
  };
}

void compute_power_from_speed(DeviceRig& rig) {
  rig.faults[power] = [&rig](double) {
    return reference_model.watts_per_torque_and_speed() * rig.rotor.torque_nm() *
           rig.measured(rotor_speed);
  };
}

TEST(ASmoothedPower, HidesNoRunawayUnderALimit) {
  for (const double smoothing_s : {0.3, 1.0, 3.0}) {
    for (const int limit_w : {0, 20'000, 50'000}) {
      SCOPED_TRACE(fmt::format("{} s at {} W", smoothing_s, limit_w));
      DeviceRig rig;
      rig.faults[power] = [&](double last) {
        return last + (rig.rotor.power_w() - last) * 0.02 / smoothing_s;
      };
      rig.setpoints.power_limit_w = limit_w;
      rig.run_for(40s);
      lose_pulses(rig, 0.5, 0.02);
      EXPECT_TRUE(rig.stops_within(15s));
      rig.run_for(15s);
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s());
    }
  }
}

TEST(APowerThatIsComputedFromTheSpeed, LetsNoRestartRunAwayWithHalfOfThePulses) {
  for (const bool plant_restarts : {false, true}) {
    for (const double per_update : {1.0, 0.1}) {
      SCOPED_TRACE(fmt::format("{}, {}", plant_restarts, per_update));
      DeviceRig rig;
      rig.flow_factor = 1.15;
      compute_power_from_speed(rig);
      rig.run_for(60s);
      lose_pulses(rig, 0.5, per_update);
      EXPECT_TRUE(rig.stops_within(20s));
      rig.run_for(20s);
      if (plant_restarts) rig.restart_plant();
      rig.run_for(5s);
      rig.restart();
      rig.run_for(1min);
      EXPECT_TRUE(rig.latch().is_set());
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s());
    }
  }
}

TEST(APowerThatIsComputedFromTheSpeed, LetsNoSlowDriftStartARunaway) {
  DeviceRig rig;
  compute_power_from_speed(rig);
  rig.run_for(60s);
  lose_pulses(rig, 0.75, 0.00001);
  rig.run_for(10min);
  EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s());
}

TEST(AFlowMeterThatIsWrong, AddsNoLoadToASoundRotor) {
  for (const PlcTraits& traits :
       {PlcTraits{.name = "lagging", .flow_lag = 3s}, PlcTraits{.name = "far", .other_eddies = 1},
        PlcTraits{.name = "high", .gain = {1.3, 1, 1, 1, 1}},
        PlcTraits{.name = "at other blades", .pitch_skew = -0.2, .stall = 0.3}}) {
    for (const int limit_w : {0, 20'000, 100'000}) {
      SCOPED_TRACE(fmt::format("{} at {} W", traits.name, limit_w));
      DeviceRig rig{traits, {SeaProfile::storm, 0.05}};
      rig.flow_factor = 0.7;
      rig.setpoints.power_limit_w = limit_w;
      EXPECT_FALSE(rig.stops_within(10min)) << rig.reason();
      EXPECT_EQ(rig.added_torque_nm, 0);
      EXPECT_GT(rig.rotor.power_w(), 0.9 * limit_w - 1);
    }
  }
}

TEST(AFlowMeterThatIsWrong, AddsNoLoadEvenBetweenTheUpdatesOfASlowSpeedSensor) {
  DeviceRig rig{{.update = {20ms, slowest_update, 20ms, 20ms, 20ms}, .other_eddies = 1},
                {.turbulence = 0.1}};
  rig.setpoints.power_limit_w = 20'000;
  rig.run_for(1h);
  EXPECT_EQ(rig.added_torque_nm, 0);
}

TEST(AFlowMeterThatIsWrong, AddsNoLoadToASlowSpeedSensorInAnySea) {
  for (const std::uint64_t seed : {12U, 30U, 37U}) {
    DeviceRig rig{{.update = {20ms, slowest_update, 20ms, 20ms, 20ms}, .other_eddies = 1},
                  {.turbulence = 0.1, .seed = seed}};
    rig.setpoints.power_limit_w = 20'000;
    rig.run_for(1h);
    EXPECT_EQ(rig.added_torque_nm, 0) << seed;
  }
}

constexpr double flood_m_s = 2.3;

// Its flow follows a swell of 10 s.
double mean_power_w(DeviceRig& rig, Duration span, double flow_m_s, double swell_m_s = 0) {
  double energy_j = 0;
  for (Duration since{}; since < span; since += DeviceRig::cycle) {
    const double phase = 2 * std::numbers::pi * in_s(since) / 10;
    rig.flow_factor = (flow_m_s + swell_m_s * std::sin(phase)) / flood_m_s;
    rig.run_for(DeviceRig::cycle);
    energy_j += rig.rotor.power_w() * in_s(DeviceRig::cycle);
  }
  return energy_j / in_s(span);
}

TEST(BladesThatNeedMorePitch, CostASoundTurbineNoPower) {
  for (const Duration power_update : {20ms, 1'000ms}) {
    for (const double turbulence : {0.0, 0.02}) {
      for (const int limit_w : {250'000, 445'000, 500'000}) {
        DeviceRig rig{{.update = {20ms, 20ms, 20ms, 20ms, power_update}, .pitch_effect = 0.5},
                      {.turbulence = turbulence}};
        rig.setpoints.power_limit_w = limit_w;
        mean_power_w(rig, 30s, 2.4);
        EXPECT_GT(mean_power_w(rig, 60s, 2.4), 0.98 * limit_w)
            << turbulence << ", every " << in_ms(power_update);
      }
    }
  }
}

TEST(BladesThatNeedMorePitch, CostNoPowerNearTheRatedFlowBesideASlowPowerMeter) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    const auto power_w = [=](double pitch_effect) {
      DeviceRig rig{{.update = {20ms, 20ms, 20ms, 20ms, 1s}, .pitch_effect = pitch_effect},
                    {.turbulence = 0.02, .seed = seed}};
      mean_power_w(rig, 30s, 2.0);
      return mean_power_w(rig, 2min, 2.0);
    };
    EXPECT_GT(power_w(0.5), 0.98 * power_w(1)) << seed;
  }
}

TEST_P(EachDevice, GivesThePowerOfItsLimitWhileItIsHealthy) {
  for (const double swell_m_s : {0.0, 0.3}) {
    for (const int limit_w : {100'000, 250'000, 445'000}) {
      DeviceRig rig{GetParam()};
      rig.setpoints.power_limit_w = limit_w;
      mean_power_w(rig, 40s, 2.4, swell_m_s);
      EXPECT_GT(mean_power_w(rig, 60s, 2.4, swell_m_s) * std::max(GetParam().gain[power], 1.0),
                0.98 * limit_w)
          << swell_m_s;
    }
  }
}

TEST(AFlowMeterThatAverages, CostsNoPowerInSwell) {
  for (const Duration lag : {3s, 10s}) {
    for (const int limit_w : {250'000, 445'000}) {
      DeviceRig rig{{.flow_lag = lag}, {.turbulence = 0}};
      rig.setpoints.power_limit_w = limit_w;
      mean_power_w(rig, 30s, 2.6, 0.4);
      EXPECT_GT(mean_power_w(rig, 60s, 2.6, 0.4), 0.98 * limit_w) << in_s(lag);
    }
  }
}

TEST(AFlowMeterThatAverages, CostsNoPowerInSwellBesideASlowPowerMeter) {
  const auto power_w = [](Duration flow_lag) {
    DeviceRig rig{{.update = {20ms, 20ms, 20ms, 20ms, 1s}, .flow_lag = flow_lag}};
    mean_power_w(rig, 40s, 2.4, 0.5);
    return mean_power_w(rig, 2min, 2.4, 0.5);
  };
  EXPECT_GT(power_w(10s), 0.98 * power_w(0s));
}

TEST(AFlowMeterThatAverages, CostsNoPowerInSwellBesideASmoothedPower) {
  for (const double smoothing_s : {1.0, 3.0}) {
    const auto power_w = [=](Duration flow_lag) {
      DeviceRig rig{{.flow_lag = flow_lag}};
      rig.faults[power] = [&](double last) {
        return last + (rig.rotor.power_w() - last) * 0.02 / smoothing_s;
      };
      mean_power_w(rig, 40s, 2.4, 0.5);
      return mean_power_w(rig, 2min, 2.4, 0.5);
    };
    EXPECT_GT(power_w(10s), 0.98 * power_w(0s)) << smoothing_s;
  }
}

TEST(AFlowMeterThatAverages, LetsNoFailedSpeedStartARunawayInSwell) {
  for (const Duration lag : {3s, 10s}) {
    DeviceRig rig{{.flow_lag = lag}};
    rig.setpoints.power_limit_w = 30'000;
    mean_power_w(rig, 60s, 2.0, 0.3);
    lose_pulses(rig, 0.7, 0.0004);
    mean_power_w(rig, 60s, 2.0, 0.3);
    EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s()) << in_s(lag);
  }
}

TEST(AFlowMeterThatReadsLow, LetsNoSpeedThatFailsInTheFirstStartRunAway) {
  for (const double flow_factor : {0.6, 0.8, 1.0}) {
    for (const double share : {0.5, 0.75}) {
      DeviceRig rig{{.gain = {0.7, 1, 1, 1, 1}, .inertia_factor = 1.5}};
      rig.flow_factor = flow_factor;
      rig.setpoints.power_limit_w = 0;
      rig.run_for(6s);
      lose_pulses(rig, share, 1);
      rig.run_for(1min);
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s())
          << flow_factor << ", " << share;
    }
  }
}

TEST(AFlowMeterThatReadsHigh, CostsNoPowerOnceAFirstStartWithoutLoadIsOver) {
  for (const double power_gain : {0.88, 1.0, 1.07}) {
    DeviceRig rig{{.gain = {1.3, 1, 1, 1, power_gain}}};
    rig.setpoints.power_limit_w = 0;
    mean_power_w(rig, 5min, 2.2);
    rig.setpoints.power_limit_w = 400'000;
    mean_power_w(rig, 30s, 2.2);
    EXPECT_GT(mean_power_w(rig, 30s, 2.2) * std::max(power_gain, 1.0), 0.98 * 400'000)
        << power_gain << rig.reason();
  }
}

void expect_full_power_once_the_flow_meter_is_right(double share, int first_limit_w) {
  for (const double per_update : {0.0015, 1.0}) {
    SCOPED_TRACE(fmt::format("{} by {} at {} W", share, per_update, first_limit_w));
    DeviceRig rig;
    double gain = share;
    double goal = share;
    rig.faults[flow] = [&](double) { return 2.4 * (gain = std::min(goal, gain + per_update)); };
    rig.setpoints.power_limit_w = first_limit_w;
    mean_power_w(rig, 85s, 2.4);
    goal = 1;
    mean_power_w(rig, 10s, 2.4);
    rig.setpoints.power_limit_w = 445'000;
    mean_power_w(rig, 20s, 2.4);
    EXPECT_GT(mean_power_w(rig, 10s, 2.4), 0.98 * 445'000) << rig.reason();
  }
}

TEST(AFlowMeterThatComesRight, NeitherStarvesNorStopsTheTurbine) {
  for (const double share : {0.7, 0.55, 0.5}) {
    expect_full_power_once_the_flow_meter_is_right(share, 445'000);
  }
  expect_full_power_once_the_flow_meter_is_right(0.7, 0);
}

TEST(AFlowMeterThatComesRight, StopsNoUnloadedTurbineThoughItReadHalf) {
  for (const double share : {0.55, 0.5}) expect_full_power_once_the_flow_meter_is_right(share, 0);
}

void expect_a_curtailed_turbine_to_stop(double lost_per_update) {
  for (const int limit_w : {0, 20'000}) {
    DeviceRig rig;
    rig.setpoints.power_limit_w = limit_w;
    mean_power_w(rig, 40s, 2.7);
    lose_pulses(rig, 0.7, lost_per_update);
    EXPECT_TRUE(rig.stops_within(30s)) << limit_w;
  }
}

TEST(ASpeedThatFallsThroughAFilter, StopsACurtailedTurbine) {
  expect_a_curtailed_turbine_to_stop(0.02);
}

TEST(ASpeedThatFallsThroughAFilter, StopsACurtailedTurbineThoughItTakesSeconds) {
  expect_a_curtailed_turbine_to_stop(0.002);
}

TEST(BladesThatNeedMorePitch, LetNoFrozenSpeedStartARunawayUnderANewLimit) {
  for (const double flow_m_s : {2.4, 2.7, 2.9}) {
    for (const double turbulence : {0.0, 0.02}) {
      DeviceRig rig{{.pitch_effect = 0.5}, {.turbulence = turbulence}};
      mean_power_w(rig, 40s, flow_m_s);
      rig.freeze(rotor_speed);
      rig.setpoints.power_limit_w = 0;
      EXPECT_TRUE(rig.stops_within(1min));
      rig.run_for(15s);
      EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s()) << flow_m_s;
    }
  }
}

TEST(BladesThatNeedMorePitch, LetNoSpeedThatOnlyJittersStartARunawayUnderANewLimit) {
  for (const double flow_m_s : {2.4, 2.7, 2.9}) {
    DeviceRig rig{{.pitch_effect = 0.5}};
    mean_power_w(rig, 40s, flow_m_s);
    rig.faults[rotor_speed] = [stuck = rig.measured(rotor_speed)](double last) {
      return last > stuck + 0.002 ? stuck : stuck + 0.004;
    };
    rig.setpoints.power_limit_w = 0;
    rig.run_for(30s);
    EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s()) << flow_m_s;
  }
}

TEST(BladesThatNeedMorePitch, LetNoCoarseFrozenSpeedStartARunaway) {
  for (const double flow_m_s : {2.0, 2.4, 2.7, 2.9}) {
    for (const double turbulence : {0.0, 0.005, 0.02, 0.05}) {
      for (const Duration running : {15s, 25s, 40s, 70s}) {
        DeviceRig rig{{.step = {0.001, coarsest_step, 0.01, 1, 10}, .pitch_effect = 0.5},
                      {.turbulence = turbulence}};
        mean_power_w(rig, running, flow_m_s);
        rig.freeze(rotor_speed);
        rig.setpoints.power_limit_w = 0;
        rig.run_for(30s);
        EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s()) << flow_m_s;
      }
    }
  }
}

TEST(ACoarseSpeed, StopsNoHeavyRotorThatIsSlowToCrossAStep) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    DeviceRig rig{{.step = {0.001, coarsest_step, 0.01, 1, 10},
                   .gain = {1.15, 1, 1, 1, 1},
                   .inertia_factor = 2,
                   .stall = 0.3},
                  {SeaProfile::storm, 0.1, seed}};
    rig.flow_factor = 0.5;
    for (const std::int32_t speed_limit_urad_s : {800'000, 430'000, 1'204'000}) {
      rig.setpoints.speed_limit_urad_s = speed_limit_urad_s;
      EXPECT_FALSE(rig.stops_within(2min)) << rig.reason() << ", seed " << seed;
    }
  }
}

TEST(BladesThatStall, GetNoSpeedBlamedUnderTheLowestSpeedLimit) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    DeviceRig rig{{.gain = {1.12, 1, 1, 1, 1}, .pitch_skew = 0.2, .stall = 0.3},
                  {.turbulence = 0.1, .seed = seed}};
    rig.run_for(1min);
    rig.setpoints.speed_limit_urad_s = 430'000;
    EXPECT_FALSE(rig.stops_within(5min)) << rig.reason() << ", seed " << seed;
  }
}

TEST(ASlowSpeedSensor, IsNotBlamedInSwellBesideAFlowMeterThatLags) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    DeviceRig rig{{.update = {20ms, slowest_update, 20ms, 20ms, 20ms},
                   .inertia_factor = 0.7,
                   .flow_lag = 10s,
                   .other_eddies = 0.4},
                  {.turbulence = 0.05, .seed = seed}};
    rig.setpoints.speed_limit_urad_s = 430'000;
    for (const int limit_w : {50'000, 500'000}) {
      rig.setpoints.power_limit_w = limit_w;
      mean_power_w(rig, 1min, 1.4, 0.28);
    }
    EXPECT_FALSE(rig.latch().is_set()) << rig.reason() << ", seed " << seed;
  }
}

TEST(ASlowSpeedSensor, IsNotBlamedForTheSwingsOfALightRotor) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    DeviceRig rig{{.update = {20ms, slowest_update, 20ms, 20ms, 20ms}, .inertia_factor = 0.7},
                  {SeaProfile::storm, 0.05, seed}};
    rig.flow_factor = 0.4;
    for (const std::int32_t speed_limit_urad_s : {1'204'000, 430'000, 1'204'000, 430'000}) {
      rig.setpoints.speed_limit_urad_s = speed_limit_urad_s;
      for (const int limit_w : {50'000, 500'000}) {
        rig.setpoints.power_limit_w = limit_w;
        rig.run_for(40s);
      }
    }
    EXPECT_FALSE(rig.latch().is_set()) << rig.reason() << ", seed " << seed;
  }
}

TEST(ASpeedThatReadTooHigh, IsNotBlamedForComingRightAfterOneWildValue) {
  for (const int wild_at : {9, 10, 11, 12}) {
    DeviceRig rig;
    rig.run_for(30s);
    rig.faults[rotor_speed] = [&, count = 0](double) mutable {
      const int climbed = std::max(10 - std::abs(++count - 10), 0);
      const bool is_wild = count >= wild_at && count < wild_at + 4;
      return is_wild ? 9.0 : rig.rotor.speed_rad_s() + 0.06 * climbed;
    };
    const auto is_blamed = [&] { return rig.control.instruments().alarm().has_value(); };
    rig.run_for(1s);
    rig.restart();
    EXPECT_FALSE(rig.run_until(is_blamed, 20s)) << wild_at;
  }
}

TEST(BladesWithDemandsOfTheirOwn, AreLeftToTheDeviceOnceTheSpeedsDisagree) {
  SignalSet signals = standard_signals(reference_model);
  signals.outputs.push_back({{"pitch_demand_1", "deg", 1e3, 0, 90}});
  DeviceControl control{signals};
  Demand demand{.pitch_deg = 7, .brake = false};
  demand.further.set(0, 9'000);
  const auto is_written_with = [&](double second_rad_s) {
    control.observe({{{{2.6}, {0.8}, {7.0}, {0.0}, {0.0}, {second_rad_s}, {1.0}}}});
    return control.advance(10ms, demand).has_value();
  };
  for (int cycle = 0; cycle < 50; ++cycle) ASSERT_TRUE(is_written_with(0.8));
  for (int cycle = 1; cycle < 50; ++cycle) EXPECT_EQ(is_written_with(0.9), cycle < 10) << cycle;
}

// A reading that is right does no harm. It must be found as soon as the rotor leaves it.
TEST(AFrozenSpeed, IsNeverWrongForLongAndIsFoundOnceTheRotorLeavesIt) {
  for (const double step : {0.001, coarsest_step}) {
    for (const double flow_factor : {0.5, 0.7, 1.0}) {
      for (const int limit_w : {0, 100'000, 500'000}) {
        SCOPED_TRACE(fmt::format("steps of {}, flow {} at {} W", step, flow_factor, limit_w));
        DeviceRig rig{{.step = {0.001, step, 0.01, 1, 10}}, {.turbulence = 0}};
        rig.flow_factor = flow_factor;
        rig.setpoints.power_limit_w = limit_w;
        ASSERT_FALSE(rig.stops_within(5min)) << rig.reason();
        rig.freeze(rotor_speed);
        const auto is_wrong = [&] {
          return std::fabs(rig.measured(rotor_speed) - rig.rotor.speed_rad_s()) > 0.07;
        };
        if (!rig.run_until(is_wrong, 1min)) rig.flow_factor *= 0.8;
        EXPECT_TRUE(rig.run_until(is_wrong, 10s));
        EXPECT_TRUE(rig.stops_within(200ms));
        EXPECT_THAT(rig.reason(), testing::StartsWith("rotor_speed"));
      }
    }
  }
}

TEST(ACoarseSpeed, StopsNoHeavyRotorThatIsSlowToAnswerALoad) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    DeviceRig rig{{.step = {0.001, coarsest_step, 0.01, 1, 10},
                   .gain = {0.87, 1, 1, 1, 1},
                   .inertia_factor = 1.8,
                   .pitch_effect = 0.55},
                  {.turbulence = 0.05, .seed = seed}};
    rig.flow_factor = 0.6;
    for (const int limit_w : {445'000, 0, 445'000, 0}) {
      rig.setpoints.speed_limit_urad_s = limit_w > 0 ? 800'000 : 1'204'000;
      rig.setpoints.power_limit_w = limit_w;
      EXPECT_FALSE(rig.stops_within(40s)) << rig.reason() << ", seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    ThatIs, EachDevice,
    testing::Values(
        PlcTraits{}, PlcTraits{.name = "slow_to_reply", .poll = slowest_poll},
        PlcTraits{.name = "slow_in_second_speed", .second_update = 100ms},
        PlcTraits{.name = "slow_in_speed", .update = {20ms, slowest_update, 20ms, 20ms, 20ms}},
        PlcTraits{.name = "slow_in_pitch", .update = {20ms, 20ms, 500ms, 20ms, 20ms}},
        PlcTraits{.name = "slow_in_torque", .update = {20ms, 20ms, 20ms, 1s, 20ms}},
        PlcTraits{.name = "slow_in_power", .update = {20ms, 20ms, 20ms, 20ms, 1s}},
        PlcTraits{.name = "noisy_on_the_ebb", .flow_sign = -1, .flow_noise_m_s = 0.1},
        PlcTraits{.name = "coarse", .step = {0.1, 0.010472, 0.1, 10, 1'000}},
        PlcTraits{.name = "coarse_in_speed", .step = {0.001, coarsest_step, 0.01, 1, 10}},
        PlcTraits{
            .name = "slower_than_the_model", .gain = {1.2, 1, 1, 1, 1.05}, .inertia_factor = 2},
        PlcTraits{
            .name = "faster_than_the_model", .gain = {0.9, 1, 1, 1, 1}, .inertia_factor = 0.9}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace tidal
