// The shipped laws with a pitch drive that lags, and with readings that must not move its demand.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>

#include "plant/closed_loop.hpp"

namespace tidal {
namespace {

// A law and a rotor in a flow that the test sets, with the worst that was seen.
struct LaggingTurbine {
  explicit LaggingTurbine(double bandwidth_hz, std::int32_t limit_w = reference_model.power_w)
      : rotor({.pitch_bandwidth_hz = bandwidth_hz}),
        input{.setpoints = {limit_w}, .elapsed = 10ms, .ratings = rotor.ratings()} {}

  // The flow changes steadily to `to_m_s`.
  void run(double to_m_s, Duration span) {
    const double change_m_s = (to_m_s - flow_m_s) * 0.01 / in_s(span);
    travel_deg_s = 0;
    for (Duration left = span; left > 0ns; left -= 10ms) {
      const double before_deg = rotor.pitch_deg();
      flow_m_s += change_m_s;
      step();
      travel_deg_s += std::fabs(rotor.pitch_deg() - before_deg) / in_s(span);
    }
  }

  void settle(double in_m_s) {
    flow_m_s = in_m_s;
    run(in_m_s, 40s);
  }

  void step() {
    speeds_urad_s.push_back(speed_step_urad_s *
                            rounded(rotor.speed_rad_s() * 1e6 / speed_step_urad_s));
    if (std::ssize(speeds_urad_s) > 1 + delay / 10ms) speeds_urad_s.pop_front();
    input.sensors = {rounded(flow_m_s * 1e3), speeds_urad_s.front(),
                     rounded(rotor.pitch_deg() * 1e3), rounded(rotor.torque_nm()),
                     rounded(rotor.power_w())};
    if (spoil) spoil(input.sensors);
    actuation = pitch_and_brake_law(memory, input);
    has_tripped = has_tripped || actuation.trip != Trip::none;
    rotor.advance(0.01, flow_m_s);
    rotor.obey({actuation.pitch_mdeg / 1e3, 1.0 * actuation.torque_nm, actuation.brake});
    powers_w.push_back(rotor.power_w());
    mean_w += (powers_w.back() - powers_w.front()) / 1'000;
    powers_w.pop_front();
    highest_mean_w = std::max(highest_mean_w, mean_w);
  }

  Rotor rotor;
  LawInput input;
  std::function<void(Sensors&)> spoil;
  Duration delay{};
  std::int32_t speed_step_urad_s = 1'000;

  double flow_m_s = 0;
  LawMemory memory{};
  Actuation actuation;
  std::deque<std::int32_t> speeds_urad_s;
  std::deque<double> powers_w = std::deque<double>(1'000);
  double mean_w = 0;  // over 10 s
  double highest_mean_w = 0;
  double travel_deg_s = 0;  // in the last run
  bool has_tripped = false;
};

class WithEachDrive : public testing::TestWithParam<double> {};

TEST_P(WithEachDrive, TheBladesTrailARampByTheRatedLagAndReachBothEnds) {
  const Ratings rated{.pitch_bandwidth_hz = GetParam()};
  PitchDrive drive;
  double demand_deg = Ratings::feathered_deg;
  for (int step = 0; step < 500; ++step) drive.advance(0.01, demand_deg -= 0.05, rated);
  EXPECT_NEAR(drive.pitch_deg() - demand_deg, 5 * 1.414 / (6.283 * GetParam()), 0.01);
  for (const double end_deg : {0.0, Ratings::feathered_deg}) {
    for (int step = 0; step < 1'100; ++step) {
      const double before_deg = drive.pitch_deg();
      drive.advance(0.01, end_deg, rated);
      ASSERT_NEAR(drive.pitch_deg(), before_deg, 0.1001);
    }
    EXPECT_EQ(drive.pitch_deg(), end_deg);
  }
}

TEST_P(WithEachDrive, TheBladesComeToRestInAnySteadyFlow) {
  for (const double flow_m_s : {1.8, 2.05, 2.5, 2.9}) {
    for (const std::int32_t limit_w : {0, 300'000, reference_model.power_w}) {
      LaggingTurbine turbine{GetParam(), limit_w};
      turbine.delay = 30ms;
      turbine.settle(flow_m_s);
      turbine.run(flow_m_s, 20s);
      EXPECT_LT(turbine.travel_deg_s, 0.3) << flow_m_s << " m/s, " << limit_w << " W";
    }
  }
}

TEST_P(WithEachDrive, AGustBreaksNoLimit) {
  for (const std::int32_t limit_w : {100'000, 300'000, reference_model.power_w}) {
    LaggingTurbine turbine{GetParam(), limit_w};
    turbine.settle(2.0);
    turbine.run(2.9, 2s);
    turbine.run(2.9, 20s);
    EXPECT_FALSE(turbine.has_tripped) << limit_w;
    EXPECT_NEAR(turbine.highest_mean_w, limit_w, 0.01 * limit_w);
  }
}

// The slowest and coarsest speed that a turbine's map may declare, and a drive short of its rating.
TEST_P(WithEachDrive, AGustTripsNoTurbineThatIsWorseThanItsRatings) {
  for (const bool is_drive_worse : {false, true}) {
    LaggingTurbine turbine{GetParam()};
    if (is_drive_worse) {
      turbine.rotor = Rotor{{.pitch_bandwidth_hz = 0.7 * GetParam()}};
    } else {
      turbine.delay = 120ms;
      turbine.speed_step_urad_s = reference_model.speed_urad_s / 100;
    }
    turbine.settle(2.0);
    turbine.run(2.9, 2s);
    turbine.run(2.9, 20s);
    EXPECT_FALSE(turbine.has_tripped) << is_drive_worse;
    EXPECT_NEAR(turbine.mean_w, reference_model.power_w, 0.02 * reference_model.power_w);
  }
}

TEST_P(WithEachDrive, ACutOutFeathersAtTheFullRate) {
  LaggingTurbine turbine{GetParam()};
  turbine.settle(2.9);
  turbine.flow_m_s = 3.2;
  for (int step = 0; step < 2'000 && turbine.actuation.mode == Mode::generating; ++step)
    turbine.step();
  turbine.run(3.2, 5s);
  EXPECT_GT(turbine.travel_deg_s, 0.95 * reference_model.pitch_rate_deg_s);
  turbine.run(3.2, 4s);
  EXPECT_EQ(turbine.actuation.mode, Mode::parked);
  EXPECT_FALSE(turbine.has_tripped);
}

TEST_P(WithEachDrive, NoCornerOfTheGainsTripsInAStormOrSwingsInSteadyFlow) {
  for (unsigned corner = 0; corner < 8; ++corner) {
    Tuning tuning{};
    for (unsigned gain = 0; gain < 3; ++gain) {
      const Parameter& range = shipped_parameters.at(gain);
      tuning.at(gain) = (corner >> gain & 1U) != 0 ? range.maximum : range.minimum;
    }
    ClosedLoop loop{
        {SeaProfile::storm, 0.1, corner}, 10ms, 0ns, {.pitch_bandwidth_hz = GetParam()}};
    loop.setpoints.tuning = tuning;
    loop.run_for(300s);
    EXPECT_FALSE(loop.latch().is_set()) << corner;

    LaggingTurbine turbine{GetParam()};
    turbine.input.setpoints.tuning = tuning;
    turbine.settle(2.5);
    turbine.run(2.5, 20s);
    EXPECT_LT(turbine.travel_deg_s, 0.3) << corner;
  }
}

TEST_P(WithEachDrive, APitchWithAnotherZeroLetsTheTurbineStartStopAndStartAgain) {
  for (const std::int32_t zero_mdeg : {-4'500, -1'200, 1'100, 2'000, 4'500}) {
    LaggingTurbine turbine{GetParam(), 300'000};
    turbine.spoil = [=](Sensors& sensors) { sensors.pitch_mdeg += zero_mdeg; };
    for (const bool runs : {true, false, true}) {
      turbine.input.setpoints.run = runs;
      turbine.settle(2.4);
      EXPECT_EQ(turbine.actuation.mode, runs ? Mode::generating : Mode::parked) << zero_mdeg;
      EXPECT_NEAR(turbine.mean_w, runs ? 300'000 : 0, 1'000) << zero_mdeg;
    }
    EXPECT_LT(turbine.highest_mean_w, 301'000) << zero_mdeg;
    EXPECT_FALSE(turbine.has_tripped) << zero_mdeg;
  }
}

// In a gust, so that a law which held its last command would be caught too.
TEST_P(WithEachDrive, NoWildReadingButTheSpeedsChangesACommand) {
  using namespace standard_input;
  const std::array<std::pair<unsigned, std::int32_t Sensors::*>, 3> readings{
      {{pitch, &Sensors::pitch_mdeg}, {torque, &Sensors::torque_nm}, {power, &Sensors::power_w}}};
  LaggingTurbine before{GetParam(), 300'000};
  before.settle(2.2);
  before.input.setpoints.power_limit_w = 200'000;
  LaggingTurbine sound = before;
  sound.run(2.5, 500ms);
  for (const auto& reading : readings) {
    for (const double factor : {0.0, 0.7, 1.3, 8.0}) {
      for (const bool is_noticed : {false, true}) {
        LaggingTurbine turbine = before;
        turbine.spoil = [&](Sensors& sensors) {
          sensors.*reading.second = rounded(factor * sensors.*reading.second);
          if (is_noticed) sensors.suspect = static_cast<std::uint8_t>(1U << reading.first);
        };
        turbine.run(2.5, 500ms);
        EXPECT_EQ(turbine.actuation, sound.actuation) << reading.first << " times " << factor;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Hertz, WithEachDrive, testing::Values(0.5, 1, 2, 10));

}  // namespace
}  // namespace tidal
