// These judge the true rotor and what the device was last told, and never a reading.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "actuator/device_rig.hpp"

namespace tidal {
namespace {

using namespace standard_input;
using testing::StartsWith;

constexpr const char* speeds_disagree = "rotor_speed and second_speed disagree";
constexpr double trip_rad_s = reference_model.trip_speed_rad_s();

PlcTraits with_update(const char* name, std::size_t input, Duration update) {
  PlcTraits traits{name};
  traits.update.at(input) = update;
  return traits;
}

// Each is as slow as the loop's contract allows.
std::vector<PlcTraits> slow_plcs() {
  return {{.name = "slow replies", .poll = 40ms}, with_update("slow speed", rotor_speed, 90ms)};
}

bool stays_parked(DeviceRig& rig, Duration span) {
  return !rig.run_until([&] { return !rig.is_parked(); }, span);
}

// The input freezes and stops the turbine. `later`, the plant is restarted, and then the turbine.
bool starts_with_frozen(std::size_t input, Duration later) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.freeze(input);
  rig.flow_factor = 0.7;
  EXPECT_TRUE(rig.stops_within(30s));
  rig.run_for(later);
  rig.restart_plant();
  rig.restart();
  return rig.run_until([&] { return rig.written && !rig.written->brake; }, 20s);
}

enum class Failure : std::uint8_t { invalid, out_of_range, zero, frozen };
enum class Phase : std::uint8_t { start, full_power, curtailment, stop, parked };

void bring_to(DeviceRig& rig, Phase phase) {
  rig.run_for(phase == Phase::start ? 4s : 40s);
  if (phase == Phase::curtailment) rig.setpoints.power_limit_w = 100'000;
  if (phase >= Phase::stop) rig.setpoints.run = false;
  rig.run_for(phase == Phase::parked ? 15s : 500ms);
}

class EachFailure : public testing::TestWithParam<std::tuple<unsigned, Failure, Phase>> {
 protected:
  EachFailure() {
    bring_to(rig, phase);
    if (failure == Failure::frozen) {
      rig.freeze(input);
    } else {
      rig.show(input, failure == Failure::zero ? 0 : failure == Failure::invalid ? NAN : 1e8);
    }
  }
  void TearDown() override {
    EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
    EXPECT_LT(rig.top_braked_rad_s, 2 * Ratings::braking_speed_rad_s);
  }

  unsigned input = std::get<0>(GetParam());
  Failure failure = std::get<1>(GetParam());
  Phase phase = std::get<2>(GetParam());
  DeviceRig rig;
};

TEST_P(EachFailure, EndsParkedUnderALockThatComesAtOnce) {
  rig.run_for(50ms);
  rig.lock();
  rig.run_for(15s);
  EXPECT_TRUE(stays_parked(rig, 20s));
}

TEST_P(EachFailure, SurvivesARestartEveryTwoSecondsAndThenALock) {
  rig.setpoints.run = true;
  for (int restarts = 0; restarts < 20; ++restarts) {
    rig.run_for(2s);
    rig.restart();
  }
  rig.lock();
  rig.run_for(15s);
  EXPECT_TRUE(stays_parked(rig, 20s));
}

TEST_P(EachFailure, GeneratesAgainIfItIsMendedWhileThePlantIsDown) {
  rig.run_for(40s);
  rig.faults = {};
  rig.restart_plant();
  rig.run_for(15s);
  rig.setpoints = {};
  rig.restart();
  rig.run_for(50s);
  EXPECT_GT(rig.rotor.power_w(), 450'000) << rig.reason();
}

TEST_P(EachFailure, SurvivesASwitchOfLawAndThenALock) {
  rig.run_for(50ms);
  rig.switch_law(storm_control_law);
  rig.run_for(20s);
  rig.lock();
  rig.run_for(15s);
  EXPECT_TRUE(stays_parked(rig, 20s));
}

TEST_P(EachFailure, GeneratesAgainOnceItIsMended) {
  rig.run_for(40s);
  rig.faults = {};
  rig.run_for(15s);
  rig.setpoints = {};
  rig.restart();
  rig.run_for(50s);
  EXPECT_GT(rig.rotor.power_w(), 450'000) << rig.reason();
}

INSTANTIATE_TEST_SUITE_P(
    OfEachInput, EachFailure,
    testing::Combine(testing::Range(0U, 5U),
                     testing::Values(Failure::invalid, Failure::out_of_range, Failure::zero,
                                     Failure::frozen),
                     testing::Values(Phase::start, Phase::full_power, Phase::curtailment,
                                     Phase::stop, Phase::parked)),
    ([](const auto& test) {
      constexpr std::array failures{"invalid", "out_of_range", "zero", "frozen"};
      constexpr std::array phases{"start", "full_power", "curtailment", "stop", "parked"};
      const auto [input, failure, phase] = test.param;
      return fmt::format("{}_{}_{}", standard_inputs.at(input).name,
                         failures.at(static_cast<std::size_t>(failure)),
                         phases.at(static_cast<std::size_t>(phase)));
    }));

TEST(BadReadings, NeverReleaseTheBrakeOfAParkedTurbine) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.show(flow, 50);
  rig.run_for(15s);
  rig.faults = {};
  rig.lock();
  rig.show(rotor_speed, 0.15);
  rig.show_second(0.15);
  EXPECT_TRUE(stays_parked(rig, 10s));
  EXPECT_TRUE(rig.written);
  rig.second_fault = {};
  EXPECT_TRUE(stays_parked(rig, 10s));
}

TEST(BadReadings, ABrokenSpeedWireStopsATurbineWithASlowDevice) {
  for (const PlcTraits& traits : slow_plcs()) {
    for (const double flow_factor : {0.6, 1.0}) {
      SCOPED_TRACE(fmt::format("{} at {}", traits.name, flow_factor));
      DeviceRig rig{traits};
      rig.flow_factor = flow_factor;
      rig.run_for(40s);
      rig.show(rotor_speed, 0);
      EXPECT_TRUE(rig.stops_within(2s));
      EXPECT_THAT(rig.reason(), testing::AnyOf("rotor_speed is jumping", speeds_disagree));
      rig.lock();
      rig.run_for(15s);
      EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
      EXPECT_LT(rig.top_braked_rad_s, 0.2);
    }
  }
}

TEST(BadReadings, AJumpCountsFromOneMeasurementToTheNext) {
  DeviceRig rig{slow_plcs().front()};
  rig.run_for(40s);
  rig.show(rotor_speed, 0.4);
  EXPECT_TRUE(rig.stops_within(1s));
  EXPECT_EQ(rig.reason(), "rotor_speed is jumping");
}

TEST(BadReadings, AWireThatBreaksDuringAStopBrakesNoTurningRotor) {
  for (const bool is_filtered : {false, true}) {
    DeviceRig rig{is_filtered ? PlcTraits{} : slow_plcs().back()};
    rig.run_for(40s);
    rig.show(flow, 50);
    rig.run_for(200ms);
    rig.faults[rotor_speed] = [=](double last) { return is_filtered ? last * 0.85 : 0; };
    rig.run_for(15s);
    EXPECT_TRUE(rig.is_parked());
    EXPECT_LT(rig.top_braked_rad_s, 0.2) << is_filtered;
  }
}

TEST(BadReadings, AWireThatBreaksWhileThePlantIsDownStartsNoRunaway) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.show(rotor_speed, 0);
  rig.restart_plant();
  EXPECT_TRUE(rig.stops_within(20s));
  rig.run_for(15s);
  EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
}

TEST(BadReadings, NoiseOnABrokenWireDoesNotHideIt) {
  DeviceRig rig;
  rig.faults[rotor_speed] = [](double last) { return last == 0 ? 0.002 : 0; };
  EXPECT_TRUE(rig.stops_within(20s));
  EXPECT_EQ(rig.reason(), speeds_disagree);
  rig.run_for(15s);
  EXPECT_LT(rig.top_speed_rad_s, 1);
  EXPECT_LT(rig.top_braked_rad_s, 0.2);
}

TEST(BadReadings, ARestartMovesNothingAndNothingIsBookedWhileASensorIsFrozen) {
  for (const std::size_t input : {rotor_speed, torque, power}) {
    for (const bool plant_restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("input {}, {}", input, plant_restarts));
      DeviceRig rig;
      rig.run_for(40s);
      rig.freeze(input);
      rig.flow_factor = 0.7;
      rig.run_for(30s);
      const std::string is_stuck = fmt::format("{} is stuck", standard_inputs.at(input).name);
      EXPECT_EQ(rig.reason(), input == rotor_speed ? speeds_disagree : is_stuck);
      if (plant_restarts) rig.restart_plant();
      rig.run_for(5s);
      const std::uint64_t booked_j = rig.control.energy_j();
      rig.restart();
      EXPECT_TRUE(stays_parked(rig, 20s));
      EXPECT_EQ(rig.control.energy_j(), booked_j);
      EXPECT_TRUE(rig.control.sensors().is_suspect(static_cast<unsigned>(input)));
    }
  }
}

TEST(BadReadings, ARestartJustAfterThePlantsMovesNothingWhileASensorIsFrozen) {
  for (const std::size_t input : {rotor_speed, torque, power}) {
    EXPECT_FALSE(starts_with_frozen(input, 30s)) << input;
  }
}

TEST(BadReadings, AFrozenSensorIsRememberedThoughThePlantRestartsDuringItsStop) {
  for (const std::size_t input : {rotor_speed, pitch, torque, power}) {
    for (const Duration later : {0s, 1s, 3s}) {
      EXPECT_FALSE(starts_with_frozen(input, later)) << input << " after " << in_s(later);
    }
  }
}

TEST(BadReadings, AFrozenSpeedTakesOverNoRotorThoughAnotherSensorStoppedIt) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.freeze(rotor_speed);
  rig.show(flow, 50);
  EXPECT_TRUE(rig.stops_within(1s));
  rig.faults[flow] = {};
  rig.restart_plant();
  rig.restart();
  EXPECT_FALSE(rig.run_until([&] { return rig.written && !rig.written->brake; }, 20s));
  EXPECT_EQ(rig.reason(), speeds_disagree);
}

TEST(BadReadings, APowerThatFreezesWithTheSpeedIsBadOnceTheTurbineIsParked) {
  DeviceRig rig;
  rig.run_for(40s);
  for (const std::size_t input : {rotor_speed, torque, power}) rig.freeze(input);
  rig.lock();
  rig.run_for(15s);
  EXPECT_TRUE(rig.control.sensors().is_suspect(power));
}

TEST(BadReadings, ASpeedThatFallsToAnyLowValueStartsNoRunaway) {
  for (const double reading : {0.12, 0.25, 0.35, 0.5}) {
    for (const double flow_factor : {0.6, 1.0}) {
      SCOPED_TRACE(fmt::format("{} at {}", reading, flow_factor));
      DeviceRig rig{slow_plcs().back()};
      rig.flow_factor = flow_factor;
      rig.run_for(40s);
      rig.show(rotor_speed, reading);
      EXPECT_TRUE(rig.stops_within(5s));
      rig.run_for(15s);
      EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
    }
  }
}

TEST(BadReadings, ASlowSpeedSensorThatFailsALittleLowStartsNoRunaway) {
  DeviceRig rig{slow_plcs().back()};
  rig.run_for(40s);
  rig.show(rotor_speed, 0.8);
  rig.run_for(15s);
  EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
}

TEST(BadReadings, ASpeedThatStaysJustAboveRestAtAStartIsFoundThoughItIsNoisy) {
  DeviceRig rig;
  rig.flow_factor = 0.45;
  rig.run_for(2s);
  rig.faults[rotor_speed] = [](double last) { return last > 0.121 ? 0.12 : 0.122; };
  EXPECT_TRUE(rig.stops_within(30s));
  EXPECT_EQ(rig.reason(), speeds_disagree);
  EXPECT_LT(rig.top_speed_rad_s, trip_rad_s);
}

TEST(OrdinaryReadings, IncludeOneHighValueOfASlowSpeedSensor) {
  DeviceRig rig{slow_plcs().back()};
  rig.flow_factor = 0.5;
  rig.run_for(60s);
  rig.show(rotor_speed, rig.rotor.speed_rad_s() + 0.6);
  rig.run_for(slow_plcs().back().update[rotor_speed]);
  rig.faults[rotor_speed] = {};
  EXPECT_FALSE(rig.stops_within(10s)) << rig.reason();
}

TEST(OrdinaryReadings, IncludeAMendedTorqueThatHasAnOffsetAtRest) {
  DeviceRig rig;
  const auto with_offset = [&](double) { return rig.rotor.torque_nm() + 100; };
  rig.faults[torque] = with_offset;
  rig.run_for(40s);
  rig.show(torque, 100);
  EXPECT_TRUE(rig.stops_within(5s));
  rig.run_for(15s);
  rig.faults[torque] = with_offset;
  rig.restart();
  rig.run_for(50s);
  EXPECT_GT(rig.rotor.power_w(), 450'000) << rig.reason();
}

TEST(OrdinaryReadings, IncludeARotorThatItsDeviceStoppedDuringAnOutage) {
  for (Duration outage = 500ms; outage < 6s; outage += 250ms) {
    DeviceRig rig{{.stale_after = 6s}};
    rig.flow_factor = 0.85;
    rig.run_for(40s);
    rig.is_link_down = true;
    rig.run_for(outage);
    rig.is_link_down = false;
    EXPECT_FALSE(rig.stops_within(30s)) << in_s(outage) << " s: " << rig.reason();
  }
}

// As in the program, a wake reads first, and then makes up for the cycles that it slept through.
TEST(OrdinaryReadings, IncludeThoseThatGrewOldWhileThePlantStoodStill) {
  for (const Duration stall : {60ms, 190ms, 900ms}) {
    DeviceControl control{standard_signals(reference_model)};
    DeviceValues values{{{{2.0}, {0.0}, {90.0}, {0.0}, {0.0}, {0.0}, {1.0}}}};
    const auto has_alarm_after = [&](Duration slept) {
      for (ChannelValue& channel : values.channels) channel.age += slept;
      if (slept > 200ms) control.on_long_pause(slept);
      control.observe(values);
      for (slept = std::min<Duration>(slept, 200ms); slept > 0ms; slept -= 10ms) {
        control.advance(10ms, {});
      }
      return control.instruments().alarm().has_value();
    };
    EXPECT_FALSE(has_alarm_after(10ms) || has_alarm_after(stall));
    Duration awake{};
    while (awake < 1s && !has_alarm_after(10ms)) awake += 10ms;
    EXPECT_GE(awake / 1ms, 150) << in_ms(stall);
    EXPECT_LE(awake / 1ms, 400) << "a dead device must still be found";
  }
}

TEST(BadReadings, AFrozenPitchIsFoundAtAStartAndInAFallingTide) {
  for (const Duration running : {10ms, 40'000ms}) {
    DeviceRig rig;
    rig.flow_factor = 1.15;
    rig.run_for(running);
    rig.freeze(pitch);
    rig.flow_factor = 0.7;
    EXPECT_TRUE(rig.stops_within(10s));
    EXPECT_EQ(rig.reason(), "pitch is stuck");
  }
}

TEST(OrdinaryReadings, IncludeBladesThatStopShortOfEitherEnd) {
  DeviceRig rig;
  rig.faults[pitch] = [&](double) { return std::clamp(rig.rotor.pitch_deg(), 2.0, 88.0); };
  for (const double flow_factor : {0.6, 0.1}) {
    rig.flow_factor = flow_factor;
    EXPECT_FALSE(rig.stops_within(2min)) << rig.reason();
  }
}

TEST(BadReadings, AFrozenSpeedIsFoundWithNoLoadInACalmRisingTide) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    DeviceRig rig{{}, {.turbulence = 0.005, .seed = seed}};
    rig.setpoints.power_limit_w = 0;
    rig.run_for(60s);
    rig.freeze(rotor_speed);
    for (int second = 0; second < 25; ++second) {
      rig.flow_factor += 0.004;
      rig.run_for(1s);
    }
    EXPECT_TRUE(rig.stops_within(35s)) << seed;
    EXPECT_THAT(rig.reason(), StartsWith("rotor_speed"));
  }
}

TEST(BadReadings, AFrozenSpeedIsFoundBeforeAGustOverspeedsAnUnloadedRotor) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    DeviceRig rig{{}, {.turbulence = 0.1, .seed = seed}};
    rig.setpoints.power_limit_w = 0;
    rig.run_for(60s);
    rig.freeze(rotor_speed);
    EXPECT_TRUE(rig.stops_within(10min)) << seed;
    EXPECT_LT(rig.top_speed_rad_s, reference_model.overspeed_rad_s()) << seed;
  }
}

TEST(OrdinaryReadings, StopNothingAndLeaveNoStopToTheDevice) {
  std::vector<PlcTraits> plcs = slow_plcs();
  plcs.push_back({.name = "a noisy ebb", .flow_sign = -1, .flow_noise_m_s = 0.05});
  plcs.push_back({.name = "coarse", .step = {0.1, 0.001, 0.1, 10, 1'000}});
  plcs.push_back(with_update("slow pitch", pitch, 500ms));
  for (const PlcTraits& traits : plcs) {
    for (const double flow_factor : {0.25, 0.4, 1.0}) {
      SCOPED_TRACE(fmt::format("{} at {}", traits.name, flow_factor));
      DeviceRig rig{traits, {.turbulence = 0.005}};
      rig.flow_factor = flow_factor;
      rig.run_for(1s);
      for (const int limit_w : {500'000, 0, 250'000, -1, 500'000, -1}) {
        rig.setpoints.run = limit_w >= 0;
        if (limit_w >= 0) rig.setpoints.power_limit_w = limit_w;
        EXPECT_FALSE(rig.run_until([&] { return rig.latch().is_set() || !rig.written; }, 2min))
            << rig.reason();
      }
    }
  }
}

}  // namespace
}  // namespace tidal
