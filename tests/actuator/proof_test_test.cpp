// A person follows the proof test's steps at turbines that are wired rightly and wrongly.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "actuator/device_rig.hpp"

namespace tidal {
namespace {

using namespace standard_input;
using Reading = std::function<double(double)>;
using enum ProofStep;

// What a speed reads with its sensor unplugged.
const std::vector<Reading> dead_readings{
    [](double) { return 0.0; }, [](double) { return NAN; }, [](double) { return 32.767; },
    [](double last) { return last; }, [](double last) { return last * 0.98; }};

class UntestedTurbine {
 public:
  explicit UntestedTurbine(const PlcTraits& plc = {}, double flow_m_s = 1.5)
      : rig(plc, {.turbulence = 0.05}) {
    rig.flow_factor = flow_m_s / 2.3;
    rig.control.set_tested(false);
    rig.run_for(1s);
  }

  [[nodiscard]] ProofProgress progress() const { return rig.control.test().value().progress(); }

  // The person takes a while over each step. Returns once the test is over, or at `last`.
  ProofProgress follow_steps(ProofStep last = passed) {
    rig.control.begin_test();
    while (!progress().is_over() && progress().step != last) {
      const ProofStep step = progress().step;
      const auto has_gone_on = [&] { return progress().is_over() || progress().step != step; };
      if (rig.run_until(has_gone_on, hesitation)) continue;
      if (step == unplug_first || step == plug_first) plug_in_first(step == plug_first);
      if (step == unplug_second || step == plug_second) plug_in_second(step == plug_second);
      if (step == trip_switch) rig.has_switch_tripped = true;
      EXPECT_TRUE(rig.run_until(has_gone_on, 31min));
    }
    return progress();
  }

  void expect_the_device_to_park_it() {
    rig.run_for(20ms);
    EXPECT_FALSE(rig.written);
    rig.run_for(15s);
    EXPECT_FALSE(rig.run_until([&] { return !rig.is_parked(); }, 10s));
    EXPECT_LT(rig.top_braked_rad_s, 2 * Ratings::braking_speed_rad_s);
  }

  DeviceRig rig;
  Duration hesitation = 7s;
  Reading dead = dead_readings.front();
  std::function<void(bool)> plug_in_first = [this](bool is_in) {
    rig.faults[rotor_speed] = is_in ? Reading{} : dead;
  };
  std::function<void(bool)> plug_in_second = [this](bool is_in) {
    rig.second_fault = is_in ? Reading{} : dead;
  };
};

TEST(AnUntestedTurbine, NeverMovesHoweverOftenItIsRestartedAndSaysWhy) {
  UntestedTurbine turbine;
  for (int restarts = 0; restarts < 20; ++restarts) {
    turbine.rig.restart();
    ASSERT_FALSE(turbine.rig.run_until([&] { return turbine.rig.written.has_value(); }, 2s));
    EXPECT_EQ(turbine.rig.latch().cause, StopCause::untested);
  }
  EXPECT_THAT(turbine.rig.reason(), testing::HasSubstr("tidal-turbine test"));
}

TEST(TheProofTest, PassesEverySoundTurbineSlowlyAndItThenRuns) {
  const std::vector<PlcTraits> plcs{{},
                                    {.name = "light", .inertia_factor = 0.5},
                                    {.name = "heavy", .inertia_factor = 3, .pitch_zero_deg = -3},
                                    {.name = "slow and coarse",
                                     .step = {0.001, 0.012, 0.01, 1, 10},
                                     .update = {20ms, 90ms, 200ms, 20ms, 20ms},
                                     .second_update = 100ms,
                                     .second_step = 0.024}};
  for (const PlcTraits& plc : plcs) {
    for (const double flow_m_s : {1.0, 2.0, 2.9}) {
      for (std::size_t dead = 0; dead < dead_readings.size(); ++dead) {
        SCOPED_TRACE(fmt::format("{} in {} m/s, dead reading {}", plc.name, flow_m_s, dead));
        UntestedTurbine turbine{plc, flow_m_s};
        DeviceRig& rig = turbine.rig;
        turbine.dead = dead_readings[dead];
        const ProofProgress end = turbine.follow_steps();
        ASSERT_EQ(end.step, passed) << describe(end, rig.control.instruments().signals());
        EXPECT_LT(rig.top_speed_rad_s, reference_model.speed_rad_s() / 3);

        rig.control.set_tested(true);
        rig.run_for(1s);
        rig.has_switch_tripped = false;
        EXPECT_FALSE(rig.run_until([&] { return rig.rotor.speed_rad_s() > 0.1; }, 20s));
        rig.flow_factor = 1;
        rig.restart();
        rig.run_for(1min);
        EXPECT_GT(rig.rotor.power_w(), 350'000) << rig.reason();
      }
    }
  }
}

TEST(TheProofTest, LeavesNoAlarmBehindHoweverSoonTheTurbineIsRestarted) {
  for (const double inertia_factor : {0.5, 1.0, 3.0}) {
    for (const double flow_m_s : {1.0, 2.0, 2.9}) {
      for (const Duration wait : {100ms, 1'000ms, 2'000ms}) {
        SCOPED_TRACE(fmt::format("{} in {} m/s, after {} s", inertia_factor, flow_m_s, in_s(wait)));
        UntestedTurbine turbine{{.inertia_factor = inertia_factor}, flow_m_s};
        DeviceRig& rig = turbine.rig;
        ASSERT_EQ(turbine.follow_steps().step, passed);
        rig.control.set_tested(true);
        rig.has_switch_tripped = false;
        rig.run_for(wait);
        rig.restart();
        rig.run_for(10s);
        EXPECT_FALSE(rig.latch().is_set()) << rig.reason();
      }
    }
  }
}

TEST(TheProofTest, ThatHasBegunVoidsEveryEarlierPassOnAnOldDisk) {
  for (const TestNumber on_disk : {TestNumber{}, TestNumber{6}, TestNumber{7}}) {
    UntestedTurbine turbine;
    DeviceRig& rig = turbine.rig;
    rig.control.set_tested(false, TestNumber{7});
    turbine.follow_steps(turn);
    rig.restart_plant();
    rig.control.set_tested(true, on_disk);
    for (int restarts = 0; restarts < 3; ++restarts) {
      rig.run_for(5s);
      rig.restart();
    }
    const bool is_void = on_disk < TestNumber{7};
    EXPECT_EQ(rig.latch().cause, is_void ? StopCause::untested : StopCause::none);
    EXPECT_EQ(rig.run_until([&] { return rig.rotor.power_w() > 0; }, 1min), !is_void);
  }
}

TEST(TheProofTest, TurnsNoRotorUntilTheUnitHasSavedThatItHasBegun) {
  UntestedTurbine turbine;
  DeviceRig& rig = turbine.rig;
  rig.do_disks_work = false;
  rig.control.set_tested(false, TestNumber{1});
  rig.control.begin_test();
  EXPECT_FALSE(rig.run_until([&] { return rig.written.has_value(); }, 15s));
  EXPECT_EQ(turbine.progress().failure, ProofFailure::unsaved);
}

using Copy = std::function<double(double source, double last)>;

// The person finds only one plug, whichever step asks for it.
void wire_to_one_sensor(UntestedTurbine& turbine, const Copy& copy, bool is_first_the_copy) {
  DeviceRig& rig = turbine.rig;
  if (is_first_the_copy) {
    rig.faults[rotor_speed] = [&](double last) { return copy(rig.measured_second(), last); };
    turbine.plug_in_first = turbine.plug_in_second;
  } else {
    rig.second_fault = [&](double last) { return copy(rig.measured(rotor_speed), last); };
    turbine.plug_in_second = turbine.plug_in_first;
  }
}

// The PLC makes one speed from the other: as it is, through a filter, or from its last good value.
TEST(TheProofTest, PassesNoTurbineWithOneSensorAndRunsNoneAway) {
  const std::vector<Copy> copies{
      [](double source, double) { return source; },
      [](double source, double last) { return last + (source - last) / 3; },
      [](double source, double last) { return source > 0.01 && source < 3 ? source : last; }};
  for (const bool is_first_the_copy : {false, true}) {
    for (std::size_t copy = 0; copy < copies.size(); ++copy) {
      for (std::size_t dead = 0; dead < dead_readings.size(); ++dead) {
        SCOPED_TRACE(fmt::format("{}, copy {}, dead reading {}", is_first_the_copy, copy, dead));
        UntestedTurbine turbine{{}, 2.9};
        turbine.dead = dead_readings[dead];
        wire_to_one_sensor(turbine, copies[copy], is_first_the_copy);
        EXPECT_EQ(turbine.follow_steps().step, unplug_first);
        EXPECT_LT(turbine.rig.top_speed_rad_s, reference_model.speed_rad_s() / 2);
        turbine.expect_the_device_to_park_it();
      }
    }
  }
}

TEST(TheProofTest, FailsIfOnlyTheSecondSensorTakesTheOtherWithIt) {
  UntestedTurbine turbine;
  turbine.plug_in_second = [&](bool) {
    turbine.rig.show_second(0);
    turbine.rig.show(rotor_speed, 0);
  };
  const ProofProgress end = turbine.follow_steps();
  EXPECT_THAT(describe(end, {}), testing::StartsWith("Failed: rotor_speed stopped following"));
}

TEST(TheProofTest, FailsIfAnotherInputFailsWithASpeed) {
  UntestedTurbine turbine;
  turbine.plug_in_first = [&](bool) {
    for (const std::size_t input : {rotor_speed, torque}) turbine.rig.show(input, NAN);
  };
  const ProofProgress end = turbine.follow_steps();
  EXPECT_EQ(describe(end, turbine.rig.control.instruments().signals()),
            "Failed: torque is invalid, says the device");
}

TEST(TheProofTest, TakesNoWildValuesForAnUnpluggedSensor) {
  UntestedTurbine turbine;
  turbine.plug_in_first = [&](bool) {
    turbine.rig.faults[rotor_speed] = [&, count = 0](double) mutable {
      return ++count % 997 == 0 ? 0 : turbine.rig.rotor.speed_rad_s();
    };
  };
  const ProofProgress end = turbine.follow_steps();
  EXPECT_EQ(end.step, unplug_first);
  EXPECT_EQ(end.failure, ProofFailure::took_too_long);
  turbine.expect_the_device_to_park_it();
}

TEST(TheProofTest, FailsASecondSpeedWithAnotherScale) {
  for (const double gain : {0.0, 0.5, 53.0}) {
    UntestedTurbine turbine{{.second_gain = gain}};
    const ProofProgress end = turbine.follow_steps();
    EXPECT_EQ(end.step, turn) << gain;
    EXPECT_EQ(end.failure, ProofFailure::alarm) << gain;
  }
}

TEST(TheProofTest, RunsNoRotorAwayWhoseSensorsAreBothDead) {
  UntestedTurbine turbine{{.pitch_effect = 0.7}, reference_model.cut_out_m_s};
  turbine.rig.faults[rotor_speed] = [](double last) { return 0.001 - last; };
  turbine.rig.show_second(0);
  EXPECT_EQ(turbine.follow_steps().failure, ProofFailure::witness_stands_still);
  EXPECT_LT(turbine.rig.top_speed_rad_s, reference_model.overspeed_rad_s());
}

TEST(TheProofTest, FailsASwitchThatOnlyTellsTidal) {
  for (const double flow_m_s : {1.0, 2.9}) {
    for (Duration hesitation = 1s; hesitation < 15s; hesitation += 1s) {
      UntestedTurbine turbine{{}, flow_m_s};
      turbine.hesitation = hesitation;
      turbine.rig.does_switch_stop_the_rotor = false;
      EXPECT_EQ(turbine.follow_steps().failure, ProofFailure::device_does_not_stop);
    }
  }
}

TEST(TheProofTest, KeepsItsSpeedLimitWhileItWaitsForTheDeviceToStop) {
  UntestedTurbine turbine{{}, 1.0};
  turbine.rig.does_switch_stop_the_rotor = false;
  ASSERT_EQ(turbine.follow_steps(trip_switch).step, trip_switch);
  DeviceRig& rig = turbine.rig;
  const auto is_slow = [&] {
    return rig.rotor.speed_rad_s() < 0.11 * reference_model.speed_rad_s();
  };
  const auto is_fast = [&] {
    return rig.rotor.speed_rad_s() > 0.19 * reference_model.speed_rad_s();
  };
  ASSERT_TRUE(rig.run_until(is_slow, 1min) && rig.run_until(is_fast, 1min));
  rig.has_switch_tripped = true;
  rig.flow_factor = 2.9 / 2.3;
  ASSERT_TRUE(rig.run_until([&] { return turbine.progress().is_over(); }, 2min));
  EXPECT_EQ(turbine.progress().step, await_own_stop);
  EXPECT_EQ(turbine.progress().failure, ProofFailure::too_fast);
  turbine.expect_the_device_to_park_it();
  EXPECT_LT(rig.top_speed_rad_s, 0.6 * reference_model.speed_rad_s());
}

TEST(TheProofTest, FailsASwitchThatDoesNotLatch) {
  UntestedTurbine turbine;
  turbine.follow_steps(await_own_stop);
  turbine.rig.run_for(200ms);
  turbine.rig.has_switch_tripped = false;
  turbine.rig.run_for(50ms);
  EXPECT_EQ(turbine.progress().failure, ProofFailure::switch_does_not_latch);
  turbine.expect_the_device_to_park_it();
}

TEST(TheProofTest, EndsAtOnceInAnyStepUnderALockOrAnOrderToStop) {
  for (const ProofStep step : {come_to_rest, turn, unplug_first, plug_second, trip_switch}) {
    for (const bool is_locked : {false, true}) {
      UntestedTurbine turbine;
      turbine.follow_steps(step);
      if (is_locked) turbine.rig.lock();
      turbine.rig.setpoints.run = is_locked;  // so that the lock must do it alone
      turbine.expect_the_device_to_park_it();
      EXPECT_EQ(turbine.progress().failure, ProofFailure::withheld);
    }
  }
}

TEST(TheProofTest, OfATurbineInServiceStopsItFirst) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.control.set_tested(false);
  rig.control.begin_test();
  const auto is_at = [&](ProofStep step) {
    return [&rig, step] { return rig.control.test().value().progress().step == step; };
  };
  ASSERT_TRUE(rig.run_until(is_at(turn), 15s));
  EXPECT_EQ(rig.latch().cause, StopCause::untested);
  EXPECT_LT(rig.rotor.speed_rad_s(), Ratings::braking_speed_rad_s);
  EXPECT_TRUE(rig.run_until(is_at(unplug_first), 1min));
  EXPECT_LT(rig.top_speed_rad_s, reference_model.overspeed_rad_s());
}

}  // namespace
}  // namespace tidal
