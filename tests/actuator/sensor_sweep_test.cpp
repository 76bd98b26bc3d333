// Devices are drawn at random from all that the loop's contract allows, with wrong flow meters,
// unlike blades, turbulence and swell. No failure of either speed may overspeed the true rotor, and
// no sound device may be stopped. TIDAL_SWEEP_SEED and TIDAL_SWEEP_TIMES draw others, and more.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "actuator/device_rig.hpp"
#include "core/sensors/loop_contract.hpp"

namespace tidal {
namespace {

using namespace standard_input;
using Reading = std::function<double(double)>;

constexpr double flood_m_s = 2.3;

template <typename T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

void draw_water(Random& random, PlcTraits& plc) {
  const auto between = [&](double least, double most) { return random.between(least, most); };
  switch (one_of(random, {0, 1, 2, 3, 4, 5, 6})) {
    case 1: plc.gain[flow] = between(0.6, 0.9); break;
    case 2: plc.gain[flow] = between(1.1, 1.3); break;
    case 3:
      plc.pitch_skew = between(-0.2, 0.2);
      plc.stall = between(0, 0.3);
      break;
    case 4: plc.pitch_effect = between(0.5, 1.3); break;
    case 5:
      plc.flow_lag = one_of(random, {1s, 2s, 3s});
      plc.other_eddies = between(0, 1);
      break;
    case 6: plc.flow_lag = one_of(random, {3s, 10s}); break;
    default: break;
  }
}

Duration loop_of(const PlcTraits& plc) {
  InputSignal speed;
  speed.update = plc.update[rotor_speed];
  speed.filter = plc.speed_filter;
  return loop_contract::loop_time(speed, plc.poll, plc.write_every);
}

PlcTraits draw_plc(Random& random) {
  PlcTraits plc;
  plc.inertia_factor = random.between(0.7, 2.0);
  draw_water(random, plc);
  do {
    plc.update[rotor_speed] = one_of(random, {10ms, 20ms, 20ms, 50ms, 90ms});
    plc.speed_filter = one_of(random, {0ms, 0ms, 30ms, 70ms});
    plc.poll = one_of(random, {10ms, 20ms, 40ms});
    plc.write_every = one_of(random, {10ms, 10ms, 20ms, 40ms});
  } while (loop_of(plc) > loop_contract::longest_loop);
  plc.step[rotor_speed] = one_of(random, {0.001, 0.005, 0.012});
  plc.speed_noise_rad_s = one_of(random, {0.0, 0.002});
  plc.second_update = one_of(random, {20ms, 50ms, 100ms});
  plc.second_filter = one_of<Duration>(random, {0ms, 100ms - plc.second_update});
  plc.second_step = one_of(random, {0.001, 0.01, 0.024});
  plc.second_gain = random.between(0.99, 1.01);
  plc.second_ripple = random.between(0.0, 0.015);
  plc.gain[power] = random.between(0.93, 1.05);
  plc.update[power] = one_of(random, {20ms, 20ms, 20ms, 1'000ms});
  plc.update[pitch] = one_of(random, {20ms, 20ms, 200ms});
  plc.pitch_zero_deg = one_of(random, {0.0, 0.0, random.between(-2.0, 2.0)});
  plc.ratings.pitch_bandwidth_hz = one_of(random, {0.5, 1.0, 2.0, 10.0});
  return plc;
}

class DrawnTurbine {
 public:
  explicit DrawnTurbine(Random& random)
      : plc(draw_plc(random)),
        rig(plc, {.turbulence = one_of(random, {0.0, 0.02, 0.05, 0.1}), .seed = random.next()}),
        flow_m_s_(random.between(1.2, 2.7)),
        swell_m_s_(std::min(one_of(random, {0.0, 0.0, 0.1, 0.2}) * flow_m_s_, 2.9 - flow_m_s_)) {
    const double smoothing_s = random.between(0.2, 3.0);
    const Reading smoothed = [this, smoothing_s](double last) {
      return last + (plc.gain[power] * rig.rotor.power_w() - last) * 0.02 / smoothing_s;
    };
    const Reading computed = [this](double) {
      return plc.ratings.watts_per_torque_and_speed() * rig.rotor.torque_nm() *
             rig.measured(rotor_speed);
    };
    const auto meter = one_of<Reading>(random, {{}, {}, smoothed, computed});
    if (plc.update[power] == 20ms) rig.faults[power] = meter;
  }
  DrawnTurbine(const DrawnTurbine&) = delete;
  DrawnTurbine& operator=(const DrawnTurbine&) = delete;
  ~DrawnTurbine() = default;

  void run_for(Duration span) {
    for (; span > 0ns; span -= DeviceRig::cycle) {
      const double phase = 2 * std::numbers::pi * time_s / 10;
      rig.flow_factor = (flow_m_s_ + swell_m_s_ * std::sin(phase)) / flood_m_s;
      rig.run_for(DeviceRig::cycle);
      time_s += in_s(DeviceRig::cycle);
    }
  }

  PlcTraits plc;
  DeviceRig rig;
  double time_s = 0;

 private:
  double flow_m_s_;
  double swell_m_s_;
};

// It freezes, falls to a low value with noise or without, loses pulses at once or slowly, comes and
// goes, or drifts high.
Reading draw_failure(Random& random, const DrawnTurbine& turbine, double now_rad_s) {
  const double share = random.between(0.3, 0.85);
  const double low = random.between(0.0, 1.0) * now_rad_s;
  const double per_s = std::pow(10, random.between(-2.3, 0.0));
  const auto truth = [&turbine] { return turbine.rig.rotor.speed_rad_s(); };
  const auto since_s = [&turbine, from_s = turbine.time_s] { return turbine.time_s - from_s; };
  const double period_s = 0.1 + share;
  return one_of<Reading>(
      random,
      {[=](double) { return now_rad_s; }, [=](double) { return low; },
       [=](double last) { return last > low + 0.006 ? low : low + 0.012; },
       [=](double) { return share * truth(); },
       [=](double) { return std::max(share, 1 - per_s * since_s()) * truth(); },
       [=](double) { return std::fmod(since_s(), period_s) < period_s / 2 ? low : truth(); },
       [=](double) { return std::min(2 - share, 1 + per_s * since_s()) * truth(); }});
}

void for_each_draw(int count, const std::function<void(Random&)>& trial) {
  const auto setting = [](const char* name) {
    const char* text = ::secure_getenv(name);
    return text != nullptr ? std::stoi(text) : 1;
  };
  const Random all{static_cast<std::uint64_t>(setting("TIDAL_SWEEP_SEED"))};
  for (int draw = 0; draw < count * setting("TIDAL_SWEEP_TIMES"); ++draw) {
    SCOPED_TRACE(fmt::format("draw {}", draw));
    Random random = all.stream(draw);
    trial(random);
  }
}

void fail_one_speed(Random& random, bool is_second) {
  DrawnTurbine turbine{random};
  DeviceRig& rig = turbine.rig;
  const auto reading = [&] {
    return is_second ? rig.measured_second() : rig.measured(rotor_speed);
  };
  rig.setpoints.power_limit_w = one_of(random, {0, 20'000, 100'000, 300'000, 500'000, 500'000});
  turbine.run_for(one_of(random, {6s, 15s, 40s, 60s}));
  if (random.chance(0.2)) rig.setpoints.power_limit_w = 0;
  turbine.run_for(500ms);
  ASSERT_FALSE(rig.latch().is_set()) << rig.reason();

  (is_second ? rig.second_fault : rig.faults[rotor_speed]) =
      draw_failure(random, turbine, reading());
  turbine.run_for(70s);
  if (!rig.latch().is_set()) {
    EXPECT_NEAR(reading(), rig.rotor.speed_rad_s(), 0.1);
  }
  rig.restart();
  turbine.run_for(30s);
  EXPECT_LT(rig.top_speed_rad_s, reference_model.trip_speed_rad_s()) << rig.reason();
  EXPECT_LT(rig.top_braked_rad_s, 2 * Ratings::braking_speed_rad_s) << rig.reason();
}

TEST(AnyDeviceWithinTheContract, IsNotOverspedByAFailureOfItsFirstSpeed) {
  for_each_draw(600, [](Random& random) { fail_one_speed(random, false); });
}

TEST(AnyDeviceWithinTheContract, IsNotOverspedByAFailureOfItsSecondSpeed) {
  for_each_draw(600, [](Random& random) { fail_one_speed(random, true); });
}

void run_through_orders(Random& random, const std::function<void(DrawnTurbine&)>& disturb) {
  DrawnTurbine turbine{random};
  Setpoints& setpoints = turbine.rig.setpoints;
  for (int order = 0; order < 5; ++order) {
    setpoints.power_limit_w = one_of(random, {0, 20'000, 100'000, 300'000, 445'000, 500'000});
    setpoints.speed_limit_urad_s =
        one_of(random, {1'204'000, 1'204'000, 1'204'000, 800'000, 430'000});
    setpoints.run = random.chance(0.9);
    const Duration first_part = 10s + 10ms * static_cast<int>(random.below(5'000));
    turbine.run_for(first_part);
    disturb(turbine);
    turbine.run_for(70s - first_part);
    ASSERT_FALSE(turbine.rig.latch().is_set()) << turbine.rig.reason() << ", order " << order;
  }
}

TEST(AnyDeviceWithinTheContract, IsNeverStoppedWhileItIsSound) {
  for_each_draw(200, [](Random& random) { run_through_orders(random, [](DrawnTurbine&) {}); });
}

TEST(AnyDeviceWithinTheContract, IsNotStoppedByOneWildValueOfItsSecondSpeed) {
  for_each_draw(100, [](Random& random) {
    run_through_orders(random, [&](DrawnTurbine& turbine) {
      const double wild_rad_s = turbine.rig.rotor.speed_rad_s() + random.between(-1.0, 1.0);
      turbine.rig.show_second(one_of<double>(random, {NAN, wild_rad_s, wild_rad_s}));
      turbine.run_for(turbine.plc.second_update);
      turbine.rig.second_fault = {};
    });
  });
}

TEST(ASpeed, MayComeBackFromAWildValueThatWasJustTooSmallToBeAJump) {
  for (const bool is_second : {false, true}) {
    for (int drop_mrad_s = 200; drop_mrad_s < 500; drop_mrad_s += 2) {
      DeviceRig rig;
      rig.run_for(7s);
      Reading& fault = is_second ? rig.second_fault : rig.faults[rotor_speed];
      fault = [&](double last) { return last - drop_mrad_s / 1e3; };
      rig.run_for(20ms);
      fault = {};
      EXPECT_FALSE(rig.stops_within(1s)) << rig.reason() << " after " << drop_mrad_s;
    }
  }
}

}  // namespace
}  // namespace tidal
