// What the turbine's side compares beside the speeds: the loop with its contract, the pitch with
// its demand, and the power with torque times speed.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "actuator/device_rig.hpp"

namespace tidal {
namespace {

using namespace standard_input;

struct LoopShares {
  Duration update;
  Duration filter;
  Duration poll;
  Duration write;
};

// In each, one part takes all that the contract leaves, or all parts are slow alike.
constexpr std::array<LoopShares, 5> corners{{{90ms, 0ms, 10ms, 10ms},
                                             {10ms, 80ms, 10ms, 10ms},
                                             {10ms, 0ms, 50ms, 10ms},
                                             {10ms, 0ms, 10ms, 50ms},
                                             {30ms, 20ms, 20ms, 20ms}}};

PlcTraits plc_with(const LoopShares& loop) {
  PlcTraits plc{.poll = loop.poll, .write_every = loop.write, .speed_filter = loop.filter};
  plc.update[rotor_speed] = loop.update;
  plc.step[rotor_speed] = 0.012;
  plc.second_update = 100ms;
  plc.second_step = 0.024;
  return plc;
}

std::string name_of(const LoopShares& loop) {
  return fmt::format("update {}, filter {}, read {}, write {}", in_ms(loop.update),
                     in_ms(loop.filter), in_ms(loop.poll), in_ms(loop.write));
}

double mean_power_w(DeviceRig& rig, Duration span) {
  double sum_w = 0;
  rig.run_until([&] { return (sum_w += rig.rotor.power_w()) < 0; }, span);
  return sum_w / static_cast<double>(span / DeviceRig::cycle + 1);
}

TEST(TheLoopsContract, HoldsAPowerLimitInEveryCorner) {
  for (const LoopShares& corner : corners) {
    for (const double flow_m_s : {2.1, 2.4, 2.7}) {
      for (const double turbulence : {0.0, 0.02, 0.05}) {
        SCOPED_TRACE(fmt::format("{} in {} m/s and {}", name_of(corner), flow_m_s, turbulence));
        DeviceRig rig{plc_with(corner), {.turbulence = turbulence, .seed = 3}};
        rig.flow_factor = flow_m_s / 2.3;
        rig.setpoints.power_limit_w = 300'000;
        rig.run_for(40s);
        for (int window = 0; window < 6; ++window) EXPECT_LT(mean_power_w(rig, 10s), 303'000);
        EXPECT_FALSE(rig.latch().is_set()) << rig.reason();
      }
    }
  }
}

TEST(TheLoopsContract, StopsATurbineOneStepBeyondAnyCorner) {
  for (LoopShares beyond : corners) {
    beyond.update += 10ms;
    DeviceRig rig{plc_with(beyond)};
    EXPECT_FALSE(rig.stops_within(9s)) << name_of(beyond);
    EXPECT_TRUE(rig.stops_within(2s)) << name_of(beyond);
    EXPECT_EQ(rig.latch().cause, StopCause::turbine_fault);
    EXPECT_EQ(rig.reason(), "the device or its driver is too slow to control the rotor");
  }
}

TEST(TheLoopsContract, PutsUpWithALostReplyEverySecond) {
  DeviceRig rig{plc_with(corners.back())};
  for (int second = 0; second < 120; ++second) {
    rig.is_link_down = true;
    rig.run_for(20ms);
    rig.is_link_down = false;
    ASSERT_FALSE(rig.stops_within(980ms)) << rig.reason();
  }
}

void start_stop_and_start_again(DeviceRig& rig) {
  for (const bool run : {true, false, true}) {
    rig.setpoints.run = run;
    EXPECT_FALSE(rig.stops_within(50s)) << rig.reason();
  }
  EXPECT_GT(rig.rotor.power_w(), 400'000);
}

TEST(APitch, IsNotBlamedForASlowDriveOrAnotherZero) {
  for (const double bandwidth_hz : {0.5, 1.0, 10.0}) {
    for (const double drive_rate : {0.6, 1.0}) {
      for (const double zero_deg : {-4.0, 0.0, 1.1, 2.0, 4.0}) {
        SCOPED_TRACE(fmt::format("{} Hz at {}, zero {}", bandwidth_hz, drive_rate, zero_deg));
        PlcTraits plc{.pitch_zero_deg = zero_deg, .drive_rate = drive_rate};
        plc.ratings.pitch_bandwidth_hz = bandwidth_hz;
        DeviceRig rig{plc};
        start_stop_and_start_again(rig);
      }
    }
  }
}

TEST(APitch, IsNotBlamedForBeingFarAlongWhenItsDemandTurnsBack) {
  PitchComparison comparison{standard_signals(reference_model)};
  double blades_deg = 0;
  comparison.is_astray(blades_deg, 0, false, 10ms);
  for (Duration since{}; since < 15s; since += 10ms) {
    const double demand_deg = since < 6s ? 90 : 0;
    blades_deg = approach(blades_deg, demand_deg, reference_model.pitch_rate_deg_s / 100);
    ASSERT_FALSE(comparison.is_astray(blades_deg, demand_deg, true, 10ms)) << in_s(since);
  }
}

TEST(APitch, IsNotBlamedForAStopAndANewStartAtAnyPointOfAStart) {
  for (const double bandwidth_hz : {0.5, 10.0}) {
    for (Duration into = 500ms; into < 12s; into += 500ms) {
      PlcTraits plc;
      plc.ratings.pitch_bandwidth_hz = bandwidth_hz;
      DeviceRig rig{plc};
      for (const bool run : {true, false, true, false, true}) {
        rig.setpoints.run = run;
        ASSERT_FALSE(rig.stops_within(into)) << rig.reason() << " after " << in_s(into);
      }
    }
  }
}

TEST(APitch, ThatMovesButStaysFarFromItsDemandIsNamedWithIt) {
  for (const double error_deg : {-9.0, 9.0}) {
    DeviceRig rig;
    rig.flow_factor = 1.15;
    rig.run_for(40s);
    rig.faults[pitch] = [&](double) { return rig.rotor.pitch_deg() + error_deg; };
    EXPECT_TRUE(rig.stops_within(5s));
    EXPECT_EQ(rig.reason(), "pitch and its demand disagree");
  }
}

// The meter's gain stands both for a faulty meter and for an efficiency that is declared wrongly.
TEST(APower, IsNamedWithTheTorqueUnlessItFitsTheDeclaredEfficiency) {
  for (const double efficiency : {0.65, 0.8, reference_model.efficiency}) {
    for (int percent = 50; percent <= 150; percent += 2) {
      SCOPED_TRACE(fmt::format("{}% at an efficiency of {}", percent, efficiency));
      PlcTraits plc{.gain = {1, 1, 1, 1, percent / 100.0}};
      plc.ratings.efficiency = efficiency;
      DeviceRig rig{plc};
      rig.setpoints.power_limit_w = 300'000;
      const bool has_stopped = rig.stops_within(90s);
      if (has_stopped) {
        EXPECT_EQ(rig.reason(), "power and torque disagree");
      }
      if (percent < 76 || percent > 118) {
        EXPECT_TRUE(has_stopped);
      } else if (percent >= 80 && percent <= 112) {
        EXPECT_FALSE(has_stopped);
      }
    }
  }
}

TEST(APower, ThatReadsAFifthHighIsShownInTheLogWithWhatToCheck) {
  DeviceRig rig{{.gain = {1, 1, 1, 1, 1.2}}};
  ASSERT_TRUE(rig.stops_within(1min));
  const Instruments& instruments = rig.control.instruments();
  EXPECT_THAT(describe(instruments.alarm().value_or(SensorAlarm{}), instruments.signals()),
              testing::MatchesRegex("power and torque disagree: the power is [0-9]+ W, but torque "
                                    "and speed make [0-9]+ W; .*`efficiency`.*"));
}

TEST(APower, MayIncludeALargeHouseLoad) {
  DeviceRig rig;
  rig.faults[power] = [&](double) { return rig.rotor.power_w() - 20'000; };
  for (const int limit_w : {0, 20'000, 80'000, 500'000, 0}) {
    rig.setpoints.power_limit_w = limit_w;
    EXPECT_FALSE(rig.stops_within(1min)) << rig.reason() << " at " << limit_w;
  }
}

TEST(TheOverspeedSwitch, StopsTheTurbineUntilItIsResetAndTheTurbineRestarted) {
  DeviceRig rig;
  rig.run_for(40s);
  rig.has_switch_tripped = true;
  ASSERT_TRUE(rig.stops_within(50ms));
  EXPECT_EQ(rig.latch().cause, StopCause::turbine_fault);
  EXPECT_EQ(rig.reason(), "overspeed_switch has tripped");
  rig.run_for(15s);
  rig.restart();
  rig.run_for(1s);
  rig.has_switch_tripped = false;
  EXPECT_FALSE(rig.run_until([&] { return !rig.is_parked(); }, 20s));
  rig.restart();
  rig.run_for(50s);
  EXPECT_GT(rig.rotor.power_w(), 450'000) << rig.reason();
}

}  // namespace
}  // namespace tidal
