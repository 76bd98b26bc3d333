#include "core/sensors/sensor_monitor.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>

#include "core/sensors/instruments.hpp"

namespace tidal {
namespace {

using namespace standard_input;
using namespace standard_output;
using testing::StartsWith;
using enum MeasurementQuality;

// A turbine at rated power, whose device gives whatever a test sets.
class Monitor : public testing::Test {
 protected:
  static constexpr std::size_t oil = 5;
  static constexpr std::size_t leak = 6;
  static constexpr std::size_t second_speed = 7;
  static constexpr std::size_t overspeed_switch = 8;

  static SignalSet declared() {
    SignalSet all = standard_signals(reference_model);
    all.inputs.push_back({{"oil", "degC", 1e3, -5, 120}, 1s, 3s});
    all.faults.push_back({"leak"});
    return all;
  }

  Monitor() {
    std::size_t channel = 0;
    for (const double value : {2.5, 1.204, 9.0, 8300.0, 500e3, 40.0, 0.0, 1.204, 1.0}) {
      set(channel++, value);
    }
    run(1s);
  }

  void set(std::size_t channel, double value) { device.channels.at(channel) = {value, 5ms}; }
  void set_speeds(double value) {
    for (const std::size_t speed : {std::size_t{rotor_speed}, second_speed}) set(speed, value);
  }

  // Returns the first alarm, and stops there.
  std::string run(
      Duration span, const std::function<void(double)>& each_cycle = [](double) {}) {
    for (ran = 10ms; ran <= span; ran += 10ms) {
      each_cycle(in_s(ran));
      sample = monitor.examine(device, demands, 10ms);
      if (sample.alarm) return describe(*sample.alarm, signals);
    }
    return "";
  }

  // A one-mass rotor in a gusty flow, held at rated speed by pitch, and measured every 20 ms with
  // the speed in steps of 1 mrad/s.
  void turn_rotor(double time_s, double gust, bool speed_is_frozen) {
    const double flow_m_s = 2.6 + gust * (std::sin(time_s / 3) + std::sin(time_s * 1.3) / 2);
    const double drive = 1.5 * (1 - pitch_deg / 90) * flow_m_s * flow_m_s;
    const double drag = (0.5 + 0.06 * pitch_deg + 0.003 * pitch_deg * pitch_deg) * 2.04;
    speed_rad_s += 0.01 * (0.212 * (drive - drag * speed_rad_s * speed_rad_s) - 0.988);
    const double error = *device.channels[rotor_speed].value - 1.204;
    integral_deg = std::clamp(integral_deg + 0.3 * error, 0.0, 90.0);
    pitch_deg += std::clamp(integral_deg + 20 * error - pitch_deg, -0.1, 0.1);
    demands[pitch_demand] = static_cast<std::int32_t>(pitch_deg * 1e3);
    if (ran % 20ms != 0ms) return;
    if (!speed_is_frozen) set(rotor_speed, std::round(speed_rad_s * 1e3) / 1e3);
    set(second_speed, std::round(speed_rad_s * 1e3) / 1e3);
    set(flow, -std::round(flow_m_s * 100) / 100);
    set(pitch, std::round(pitch_deg * 10) / 10);
    set(power, std::round(415.3 * speed_rad_s) * 1e3);
  }

  SignalSet signals = declared();
  SensorMonitor monitor{signals};
  DeviceValues device;
  OutputCounts demands{9'000, 8'300, 0};
  SignalSample sample;
  Duration ran{};
  double speed_rad_s = 1.204;
  double pitch_deg = 9;
  double integral_deg = 9;
};

TEST_F(Monitor, PassesAQuantizedSlowTurbineOnTheEbb) {
  for (const double gust : {0.2, 0.02, 0.0}) {
    const auto cycle = [&](double time_s) {
      turn_rotor(time_s, gust, false);
      for (std::size_t input = 0; input <= oil; ++input) {
        ASSERT_EQ(sample.inputs.at(input).quality, good) << input << " at " << time_s;
      }
    };
    EXPECT_EQ(run(200s, cycle), "") << gust;
  }
  EXPECT_EQ(sample.inputs[flow], (Measurement{-2'600, 5, good}));
}

TEST_F(Monitor, PassesAParkedTurbineThatDrawsItsHouseLoad) {
  monitor = SensorMonitor{signals};
  demands = {90'000, 0, 1};
  set_speeds(0.001);
  set(torque, 0);
  set(power, -2'000);
  const auto tide_and_feathering = [&](double time_s) {
    set(flow, 2.5 * std::cos(time_s / 50));
    set(pitch, std::min(90.0, 10 * time_s));
  };
  EXPECT_EQ(run(200s, tide_and_feathering), "");
  EXPECT_EQ(sample.inputs[power], (Measurement{-2'000, 5, good}));
}

TEST_F(Monitor, PassesAPowerRampAtExactlyOneSpeed) {
  const auto ramp = [&](double time_s) {
    demands = {static_cast<std::int32_t>(9'000 + 4'000 * time_s),
               static_cast<std::int32_t>(8'300 - 2'490 * time_s), 0};
    set(pitch, demands[pitch_demand] / 1e3);
    set(torque, demands[torque_demand]);
    set(power, 500e3 - 150e3 * time_s);
  };
  EXPECT_EQ(run(3s, ramp), "");
}

TEST_F(Monitor, FindsEitherSpeedFrozenOnceTheOtherHasLeftIt) {
  for (const std::size_t sound : {std::size_t{rotor_speed}, second_speed}) {
    monitor = SensorMonitor{signals};
    set_speeds(1.204);
    EXPECT_THAT(run(5s, [&](double time_s) { set(sound, 1.204 + time_s / 50); }),
                StartsWith("rotor_speed and second_speed disagree: 1.2"));
    EXPECT_EQ(ran, 2'500ms);
    EXPECT_EQ(sample.inputs[rotor_speed].quality, invalid);
  }
}

TEST_F(Monitor, GivesTheLawTheHigherSpeedMeanwhileButNoTrip) {
  const auto speed_beside = [&](double second_rad_s) {
    set(second_speed, second_rad_s);
    return Instruments{signals}.read(device).rotor_speed_urad_s / 1e6;
  };
  EXPECT_EQ(speed_beside(1.24), 1.204);
  EXPECT_EQ(speed_beside(1.3), 1.3);
  EXPECT_EQ(speed_beside(0.5), 1.204);
  EXPECT_NEAR(speed_beside(3), reference_model.overspeed_rad_s() - 0.001, 1e-6);
}

TEST_F(Monitor, NamesASecondSpeedOrASwitchThatCannotBeRead) {
  device.channels[overspeed_switch].age = 1s;
  EXPECT_THAT(run(1s), StartsWith("overspeed_switch is stale"));
  set(second_speed, 30);
  for (int cycle = 0; cycle < 10; ++cycle) run(10ms);
  EXPECT_THAT(run(1s), StartsWith("second_speed is out of range: 30 rad/s"));
}

TEST_F(Monitor, ShowsNoNumberForAValueBeyondItsCounts) {
  set(flow, 1e7);
  EXPECT_EQ(run(1s), "flow is out of range: it is far outside -9 to 9 m/s");
}

TEST_F(Monitor, FindsAFrozenSpeedBeforeTheRotorOverspeeds) {
  EXPECT_THAT(run(60s,
                  [&](double time_s) {
                    turn_rotor(time_s, 0.2, time_s > 20);
                    ASSERT_LT(speed_rad_s, reference_model.overspeed_rad_s());
                  }),
              StartsWith("rotor_speed and second_speed disagree"));
  EXPECT_GT(ran, 20s);
  EXPECT_EQ(sample.inputs[rotor_speed].quality, invalid);
}

TEST_F(Monitor, FindsTwoSpeedsThatStayZeroThroughAStart) {
  monitor = SensorMonitor{signals};
  set_speeds(0);
  set(power, 0);
  EXPECT_EQ(run(9s, [&](double time_s) { set(pitch, 90 - 10 * time_s); }),
            "rotor_speed is stuck at 0 rad/s");
  EXPECT_LT(ran, 6s);
}

TEST_F(Monitor, FindsAPitchThatIgnoresItsDemandUntilItMoves) {
  demands[pitch_demand] = 90'000;
  EXPECT_EQ(run(5s), "pitch is stuck at 9 deg");
  EXPECT_EQ(ran, 1s);
  EXPECT_EQ(run(2s, [&](double time_s) { set(pitch, 9 + 10 * time_s); }), "");
}

TEST_F(Monitor, FindsAStuckTorque) {
  demands[torque_demand] = 4'000;
  EXPECT_EQ(run(5s), "torque is stuck at 8300 Nm");
}

TEST_F(Monitor, BlamesNoSensorForALimitInTheMap) {
  signals.outputs[torque_demand].max = 7'000;
  set(torque, 7'000);
  set(power, 422e3);
  Instruments instruments{signals};
  for (int cycle = 0; cycle < 300; ++cycle) {
    instruments.advance(10ms, {9, 8'300, false});
    instruments.read(device);
  }
  EXPECT_EQ(instruments.alarm(), std::nullopt);
}

TEST_F(Monitor, FindsAStuckPower) {
  demands[torque_demand] = 4'000;
  set(torque, 4'000);
  EXPECT_EQ(run(5s), "power is stuck at 500000 W");
}

TEST_F(Monitor, PassesAPowerThatAlwaysCatchesASwingingLoadAtItsPeak) {
  const auto swing = [&](double) {
    demands[torque_demand] = ran % 500ms < 100ms ? 8'300 : 7'300;
    set(torque, demands[torque_demand]);
  };
  EXPECT_EQ(run(20s, swing), "");
}

TEST_F(Monitor, FindsAStuckCounterByTimeAlone) {
  signals.inputs[oil].stuck_after = 4s;
  monitor = SensorMonitor{signals};
  EXPECT_EQ(run(20s, [&](double time_s) { set(oil, std::floor(time_s / 3)); }), "");
  set(oil, 50);
  EXPECT_EQ(run(20s), "oil is stuck at 50 degC");
  EXPECT_EQ(ran, 4s);
}

TEST_F(Monitor, RecallsAStuckSignalOfTheOwnersUntilItMoves) {
  signals.inputs[oil].cross_checks = {{.other = rotor_speed, .counts = 500'000}};
  signals.inputs[oil].stuck_after = 4s;
  monitor = SensorMonitor{signals};
  monitor.recall({SensorRule::stuck, oil});
  demands = {90'000, 0, 1};
  std::size_t channel = rotor_speed;
  for (const double value : {0, 90, 0, 0}) set(channel++, value);
  set_speeds(0);
  for (int cycle = 0; cycle < 1'500; ++cycle) run(10ms);
  EXPECT_EQ(run(10ms), "oil is stuck at 40 degC");
  set(oil, 39);
  EXPECT_EQ(run(1s), "");
}

TEST_F(Monitor, RecallsAStuckSignalThatTheLatchDoesNotName) {
  signals.inputs[oil].cross_checks = {{.other = rotor_speed, .counts = 500'000}};
  signals.inputs[oil].stuck_after = 4s;
  monitor = SensorMonitor{signals};
  run(10ms);
  demands = {90'000, 0, 1};
  std::size_t channel = rotor_speed;
  for (const double value : {0, 90, 0, 0}) set(channel++, value);
  set_speeds(0);
  for (int cycle = 0; cycle < 1'500; ++cycle) run(10ms);
  const StuckValues stuck = monitor.stuck_values();

  const auto after_a_restart_at = [&](double oil_deg_c) {
    monitor = SensorMonitor{signals};
    monitor.recall({SensorRule::reported, leak});
    monitor.recall_stuck(stuck);
    EXPECT_EQ(monitor.stuck_values(), stuck);
    set(oil, oil_deg_c);
    for (int cycle = 0; cycle < 1'500; ++cycle) run(10ms);
    return run(10ms);
  };
  EXPECT_EQ(after_a_restart_at(40), "oil is stuck at 40 degC");
  EXPECT_EQ(after_a_restart_at(12), "");
  EXPECT_EQ(monitor.stuck_values(), StuckValues{});
}

TEST_F(Monitor, BlamesABrokenSensorAndNotTheOneThatItChecks) {
  set(power, 3e6);
  EXPECT_EQ(run(1s), "power is out of range: 3000000 W is not within -125000 to 2000000 W");
  EXPECT_EQ(ran, 100ms);
  for (int cycle = 0; cycle < 300; ++cycle) run(10ms);
  EXPECT_EQ(sample.inputs[rotor_speed].quality, good);
}

TEST_F(Monitor, NamesAStaleSensorAndClearsOnceItIsBack) {
  EXPECT_EQ(run(1s, [&](double) { device.channels[torque].age += 10ms; }),
            "torque is stale: the device has not given it for over 100 ms");
  EXPECT_EQ(sample.inputs[torque], (Measurement{8'300, 195, stale}));
  set(torque, 8'300);
  EXPECT_NE(run(10ms), "");
  for (int cycle = 0; cycle < 30; ++cycle) run(10ms);
  EXPECT_EQ(run(1s), "");
}

TEST_F(Monitor, NamesASensorThatWasNeverReadOrIsInvalid) {
  device.channels[flow] = {};
  EXPECT_THAT(run(1s), StartsWith("flow is stale"));
  EXPECT_EQ(sample.inputs[flow].quality, missing);
  set(flow, NAN);
  EXPECT_EQ(run(1s), "flow is invalid, says the device");
  EXPECT_EQ(sample.inputs[flow], (Measurement{0, 5, invalid}));
}

TEST_F(Monitor, SaturatesAHugeValueAndAge) {
  set(flow, -1e300);
  device.channels[pitch].age = 24h;
  run(10ms);
  EXPECT_EQ(sample.inputs[flow], (Measurement{INT32_MIN, 5, out_of_range}));
  EXPECT_EQ(sample.inputs[pitch], (Measurement{9'000, 65'535, stale}));
}

TEST_F(Monitor, MarksASpikeButStopsOnlyForMany) {
  set(rotor_speed, 3);
  EXPECT_EQ(run(10ms), "");
  EXPECT_EQ(sample.inputs[rotor_speed].quality, jumped);
  EXPECT_EQ(run(10s, [&](double) { set(rotor_speed, ran % 50ms == 0ms ? 3 : 1.204); }), "");
  EXPECT_EQ(run(10s, [&](double) { set(rotor_speed, ran % 20ms == 0ms ? 3 : 1.204); }),
            "rotor_speed is jumping: it went to 3 rad/s faster than 10 rad/s in a second");
}

TEST_F(Monitor, StopsForASpeedThatJumpsAndStaysThere) {
  set_speeds(0.7);
  EXPECT_THAT(run(100ms), StartsWith("rotor_speed is jumping: it went to 0.7 rad/s"));
  set_speeds(0.1);
  set(power, 41.5e3);
  for (int cycle = 0; cycle < 31; ++cycle) run(10ms);
  EXPECT_EQ(run(1s), "");
}

TEST_F(Monitor, TakesWhatChangedDuringASlowReplyForNoJump) {
  EXPECT_EQ(run(80ms, [&](double) { device.channels[rotor_speed].age += 10ms; }), "");
  device.channels[rotor_speed] = {0.7, 85ms};
  run(10ms);
  EXPECT_EQ(sample.inputs[rotor_speed].quality, good);
}

TEST_F(Monitor, PutsUpWithOneBadValueOfASlowSensor) {
  set(oil, 850);
  EXPECT_EQ(run(1s), "");
  EXPECT_THAT(run(3s), StartsWith("oil is out of range"));
}

TEST_F(Monitor, PutsUpWithOneOldValueAfterAPause) {
  device.channels[torque].age = 10s;
  EXPECT_EQ(monitor.examine(device, demands, 10s).alarm, std::nullopt);
}

TEST_F(Monitor, NamesTheTurbinesOwnFaultAtOnceAndFirst) {
  set(flow, 50);
  EXPECT_THAT(run(1s), StartsWith("flow"));
  set(leak, 1);
  EXPECT_EQ(run(10ms), "the turbine reports the fault leak");
  EXPECT_EQ(sample.faults, 1);
}

TEST_F(Monitor, DoesNotTakeAnUnreadableFaultForAClearOne) {
  device.channels[leak].age = 1s;
  EXPECT_THAT(run(1s), StartsWith("leak is stale"));
}

TEST_F(Monitor, StopsForADeviceThatRefusesItsOutputs) {
  device.write_failed = true;
  EXPECT_EQ(run(100ms), "");
  EXPECT_EQ(run(1s), "the device does not take its outputs");
}

}  // namespace
}  // namespace tidal
