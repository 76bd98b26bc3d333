#include <gtest/gtest.h>

#include "core/base/fields.hpp"
#include "core/control/arithmetic.hpp"
#include "plant/closed_loop.hpp"

namespace tidal {
namespace {

constexpr SeaState calm_flood{SeaProfile::flood, 0};

ClosedLoop at_full_load() {
  ClosedLoop loop{calm_flood};
  loop.run_for(20s);
  return loop;
}

// The law and a rotor in a flume, for flows that are steadier than any sea.
struct Flume {
  void run(double flow_m_s, Duration span) {
    for (; span > 0ns; span -= 10ms) {
      const auto jitter = static_cast<std::int32_t>(noise.below(100));
      const Sensors sensors{rounded(flow_m_s * 1e3), rounded(rotor.speed_rad_s() * 1e6) + jitter,
                            rounded(rotor.pitch_deg() * 1e3), rounded(rotor.torque_nm()),
                            rounded(rotor.power_w())};
      actuation = pitch_and_brake_law(memory, {.sensors = sensors, .elapsed = 10ms});
      ASSERT_EQ(actuation.trip, Trip::none);
      rotor.advance(0.01, flow_m_s);
      rotor.obey({actuation.pitch_mdeg / 1e3, 1.0 * actuation.torque_nm, actuation.brake});
    }
  }

  Rotor rotor{reference_model};
  LawMemory memory{};
  Actuation actuation;
  Random noise{1};
};

TEST(Law, HoldsTheBestTipSpeedRatioBelowRatedFlow) {
  Flume flume;
  flume.run(1.5, 60s);
  EXPECT_NEAR(flume.rotor.power_w(), 211'000, 1'000);
  EXPECT_NEAR(flume.rotor.speed_rad_s(), 1.05, 0.005);
  EXPECT_EQ(flume.rotor.pitch_deg(), 0);
}

TEST(Law, HoldsRatedPowerAndSpeedByPitchAboveRatedFlow) {
  Flume flume;
  flume.run(2.5, 60s);
  EXPECT_NEAR(flume.rotor.power_w(), 500'000, 500);
  EXPECT_NEAR(flume.rotor.speed_rad_s(), 1.204, 0.001);
  EXPECT_NEAR(flume.rotor.pitch_deg(), 9, 0.2);
}

TEST(Law, CutsInAndOutWithHysteresisAndNoTrip) {
  Flume flume;
  const std::pair<double, Mode> tide[] = {
      {0.47, Mode::parked},  {0.55, Mode::generating}, {0.47, Mode::generating},
      {0.4, Mode::parked},   {1, Mode::generating},    {1.5, Mode::generating},
      {2, Mode::generating}, {2.4, Mode::generating},  {2.8, Mode::generating},
      {3.1, Mode::parked},   {2.8, Mode::parked},      {2.6, Mode::generating}};
  for (const auto& [flow_m_s, mode] : tide) {
    flume.run(flow_m_s, 60s);
    EXPECT_EQ(flume.actuation.mode, mode) << flow_m_s << " m/s";
  }
}

TEST(Law, WindsNothingUpWhileAtFinePitch) {
  Flume flume;
  flume.run(1.9, 600s);
  flume.run(2.3, 500ms);
  EXPECT_GT(flume.rotor.pitch_deg(), 3);
}

TEST(Law, StartsEveryTurbineOfAFloodWithinFifteenSeconds) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    ClosedLoop loop{{SeaProfile::flood, 0.1, seed}};
    loop.run_for(15s);
    EXPECT_GT(loop.rotor().power_w(), 200'000) << "seed " << seed;
  }
}

TEST(Law, MeetsAnyPowerLimitWithinFiveSecondsAndWithoutRacing) {
  for (const std::int32_t limit_w : {0, 50'000, 100'000, 400'000}) {
    ClosedLoop loop = at_full_load();
    loop.setpoints.power_limit_w = limit_w;
    loop.run_for(5s);
    EXPECT_NEAR(loop.rotor().power_w(), limit_w, 500);
    EXPECT_LT(loop.top_speed_rad_s, 1.04 * reference_model.speed_rad_s());
  }
}

TEST(Law, MeetsTheLowestSpeedLimitWithOrWithoutLoad) {
  for (const std::int32_t limit_w : {0, reference_model.power_w}) {
    ClosedLoop loop = at_full_load();
    loop.setpoints = {limit_w, reference_model.lowest_speed_urad_s};
    loop.run_for(20s);
    EXPECT_NEAR(loop.rotor().speed_rad_s(), 0.4, 0.002);
    EXPECT_LE(loop.rotor().power_w(), limit_w);
  }
}

TEST(Law, StopsByFeatheringAndBrakesOnlyASlowRotor) {
  ClosedLoop loop = at_full_load();
  loop.setpoints.run = false;
  for (int step = 0; step < 1'500 && !loop.actuation.brake; ++step) loop.step();
  EXPECT_EQ(loop.actuation.mode, Mode::parked);
  EXPECT_LT(loop.rotor().speed_rad_s(), Ratings::braking_speed_rad_s);
  loop.run_for(1s);
  EXPECT_EQ(loop.actuation, (Actuation{90'000, 0, true, Mode::parked}));
  EXPECT_EQ(loop.rotor().speed_rad_s(), 0);
  EXPECT_FALSE(loop.latch().is_set());
}

// The pitch demand leads by the drive's lag. It is otherwise never ahead of a ramp at the rated
// rate.
TEST(Law, KeepsToItsRateLimits) {
  const double lead_mdeg = 1'150 * reference_model.pitch_lag_s() * reference_model.pitch_rate_deg_s;
  ClosedLoop loop = at_full_load();
  double least_mdeg = loop.actuation.pitch_mdeg;
  double most_mdeg = least_mdeg;
  for (int step = 0; step < 6'000; ++step) {
    if (step % 700 == 0) loop.setpoints.run = !loop.setpoints.run;
    if (step % 500 == 0) loop.setpoints.speed_limit_urad_s = step % 1'000 == 0 ? 0 : 2'000'000;
    const Actuation before = loop.actuation;
    loop.step();
    least_mdeg = std::max<double>(least_mdeg, before.pitch_mdeg) - 101;
    most_mdeg = std::min<double>(most_mdeg, before.pitch_mdeg) + 101;
    ASSERT_GE(loop.actuation.pitch_mdeg, least_mdeg - 2 * lead_mdeg);
    ASSERT_LE(loop.actuation.pitch_mdeg, most_mdeg + 2 * lead_mdeg);
    ASSERT_NEAR(loop.actuation.torque_nm, before.torque_nm, 401);
  }
}

// The next second's commands stay where the last one was.
void expect_no_bump(ClosedLoop& loop) {
  const Actuation before = loop.actuation;
  for (int step = 0; step < 100; ++step) {
    loop.step();
    ASSERT_NEAR(loop.actuation.pitch_mdeg, before.pitch_mdeg, 50);
    ASSERT_NEAR(loop.actuation.torque_nm, before.torque_nm, 10);
  }
}

TEST(Law, MakesNoBumpAfterAGap) {
  ClosedLoop loop = at_full_load();
  loop.miss();
  loop.miss();
  expect_no_bump(loop);
}

TEST(Law, MakesNoBumpFromBlankMemoryOnASpinningRotor) {
  ClosedLoop loop = at_full_load();
  loop.memory = {};
  expect_no_bump(loop);
}

// Each parameter at one end of its range, as the bits of `corner` say.
Tuning corner_of_the_ranges(unsigned corner) {
  Tuning tuning{};
  std::size_t place = 0;
  for (const Parameter& parameter : pitch_and_brake.parameters) {
    tuning.at(place) = (corner >> place & 1U) != 0 ? parameter.maximum : parameter.minimum;
    ++place;
  }
  return tuning;
}

constexpr unsigned corners_of_gains_and_ramps = 1U << 5U;
constexpr unsigned at_highest_cut_out = 1U << 6U;

TEST(Law, MakesNoBumpWhenItsParametersChange) {
  ClosedLoop loop = at_full_load();
  for (unsigned corner = 0; corner < corners_of_gains_and_ramps; ++corner) {
    loop.setpoints.tuning = corner_of_the_ranges(corner | at_highest_cut_out);
    expect_no_bump(loop);
  }
}

TEST(Law, NeitherOverspeedsNorOscillatesAtAnyCornerOfItsParameters) {
  for (unsigned corner = 0; corner < corners_of_gains_and_ramps; ++corner) {
    SCOPED_TRACE(corner);
    ClosedLoop loop = at_full_load();
    loop.setpoints.tuning = corner_of_the_ranges(corner | at_highest_cut_out);
    for (const std::int32_t limit_w : {0, reference_model.power_w}) {
      loop.setpoints.power_limit_w = limit_w;
      loop.run_for(60s);
      EXPECT_NEAR(loop.rotor().power_w(), limit_w, 500);
      expect_no_bump(loop);
    }
    EXPECT_LT(loop.top_speed_rad_s, 1.1 * reference_model.speed_rad_s());
  }
}

TEST(Law, ParksWhenItsCutOutIsLoweredBelowTheFlow) {
  ClosedLoop loop = at_full_load();
  loop.setpoints.tuning = corner_of_the_ranges(0);
  loop.run_for(20s);
  EXPECT_EQ(loop.actuation.mode, Mode::parked);
  EXPECT_FALSE(loop.latch().is_set());
}

TEST(Law, ResumesFromWhereASafeStopLeftTheBlades) {
  ClosedLoop loop = at_full_load();
  loop.stop_safely();
  loop.run_for(1s);
  const double pitch_deg = loop.rotor().pitch_deg();
  loop.release_stop();
  loop.step();
  EXPECT_FALSE(loop.latch().is_set());
  EXPECT_NEAR(loop.actuation.pitch_mdeg, pitch_deg * 1e3, 101);
  loop.run_for(10s);
  EXPECT_NEAR(loop.rotor().power_w(), reference_model.power_w, 1'000);
}

TEST(Law, RestartsATurbineThatIsSuddenlyParked) {
  ClosedLoop loop = at_full_load();
  loop.model = TurbineModel{calm_flood, 0, reference_model};
  loop.run_for(15s);
  EXPECT_FALSE(loop.latch().is_set());
  EXPECT_NEAR(loop.rotor().power_w(), reference_model.power_w, 1'000);
}

TEST(Protection, TripsOnOverspeedAtOnce) {
  const auto trip_at = [](std::int32_t speed_urad_s) {
    LawMemory memory{};
    return pitch_and_brake_law(memory, {.sensors = {2'500, speed_urad_s}}).trip;
  };
  EXPECT_EQ(trip_at(1'444'000), Trip::none);
  EXPECT_EQ(trip_at(1'445'000), Trip::overspeed);
}

TEST(Protection, StopsSafelyOnADeadSensorAndRestartsOnlyOnceItIsMended) {
  for (const SensorFault fault : {SensorFault::stuck, SensorFault::out_of_range}) {
    ClosedLoop loop = at_full_load();
    loop.model.set_sensor_fault(fault);
    loop.run_for(100ms);
    EXPECT_EQ(loop.latch().cause, StopCause::bad_sensor);
    loop.release_stop();
    loop.run_for(15s);
    EXPECT_EQ(loop.rotor().speed_rad_s(), 0);
    EXPECT_LT(loop.top_speed_rad_s, 1.04 * reference_model.speed_rad_s());

    loop.model.set_sensor_fault(SensorFault::none);
    loop.run_for(1s);
    loop.release_stop();
    loop.run_for(15s);
    EXPECT_NEAR(loop.rotor().power_w(), reference_model.power_w, 1'000);
  }
}

TEST(Protection, RidesThroughSpikes) {
  ClosedLoop loop = at_full_load();
  loop.model.set_sensor_fault(SensorFault::spikes);
  for (int second = 0; second < 10; ++second) expect_no_bump(loop);
  EXPECT_FALSE(loop.latch().is_set());
}

// Memory and input come off the wire. Under the sanitizers this also shows that nothing overflows.
TEST(Law, AnswersWithinRangeWhateverItsMemoryAndInput) {
  Random random{1};
  const auto any_bits = [&] {
    const std::uint64_t bits = random.next();
    const std::uint64_t of_any_size = bits >> random.below(64);
    return random.chance(0.5) ? of_any_size : ~of_any_size;
  };
  const auto maybe_spoil = [&]<typename T>(T& value) {
    if (random.chance(0.1)) value = static_cast<T>(any_bits());
  };
  ClosedLoop loop = at_full_load();
  const Sensors healthy = loop.model.read_sensors();
  for (int round = 0; round < 500'000; ++round) {
    LawMemory memory = loop.memory;
    for (std::uint64_t& word : memory) maybe_spoil(word);
    LawInput input{healthy, {}, random.chance(0.5), 10ms};
    for_each_field(input.sensors, maybe_spoil);
    maybe_spoil(input.setpoints.power_limit_w);
    maybe_spoil(input.setpoints.speed_limit_urad_s);
    maybe_spoil(input.setpoints.run);
    for (std::uint16_t& parameter : input.setpoints.tuning) maybe_spoil(parameter);
    if (random.chance(0.1)) input.elapsed = Duration{static_cast<std::int64_t>(any_bits())};

    const Actuation actuation = pitch_and_brake_law(memory, input);
    ASSERT_TRUE(is_between(actuation.pitch_mdeg, 0, 90'000)) << "round " << round;
    ASSERT_TRUE(is_between(actuation.torque_nm, 0, reference_model.peak_torque_nm()))
        << "round " << round;
    ASSERT_LE(actuation.mode, Mode::last) << "round " << round;
  }
}

}  // namespace
}  // namespace tidal
