// What ride-through and the overspeed trip do to the rotor: the shipped law steers the simulated
// turbine through the real actuator. journal/ride-through.md has the figures that these print.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "plant/closed_loop.hpp"

namespace tidal {
namespace {

constexpr std::uint64_t seeds = 40;
constexpr Duration cycle = Timing{}.cycle;
constexpr Duration default_stop = Timing{}.ride_through;
constexpr Duration shortest_stop = cycle * limits::cycles_to_release;

struct Conditions {
  std::string_view name;
  SeaProfile profile = SeaProfile::flood;
  double turbulence = 0.2;
  Setpoints setpoints;
  Duration parked_for{};  // while the tide rises
};

void PrintTo(const Conditions& conditions, std::ostream* out) { *out << conditions.name; }

// Each run begins parked, so its first stops meet the start-up.
constexpr auto all_conditions = std::to_array<Conditions>({
    {"flood", SeaProfile::flood, 0.1},
    {"rough_flood", SeaProfile::flood},
    {"storm", SeaProfile::storm},
    {"curtailed", SeaProfile::storm, 0.2, {.power_limit_w = reference_model.power_w / 5}},
    {"unloaded", SeaProfile::storm, 0.2, {.power_limit_w = 0}},
    {"slowed", SeaProfile::storm, 0.2, {.speed_limit_urad_s = reference_model.lowest_speed_urad_s}},
    {"low_flow", SeaProfile::slack, 0.2, {}, 40min},
});

// What the machine went through, in any number of runs.
struct Loads {
  Duration time{};
  int stops = 0;
  int latched = 0;
  double top_speed = 0;  // these two as shares of rated
  double top_torque = 0;
  double travel_deg = 0;
  int reversals = 0;  // of the pitch drive, by over a tenth of a degree
  double energy_j = 0;
  // From the machine's pitch and torque to those of the command that released a stop.
  double pitch_bump_deg = 0;
  double torque_bump_nm = 0;

  [[nodiscard]] double per_minute(double total) const { return total * 60 / in_s(time); }
  [[nodiscard]] double mean_kw() const { return energy_j / in_s(time) / 1e3; }
};

// One turbine whose majority comes and goes. It keeps its own account of the budget.
class Trial {
 public:
  Trial(const Conditions& conditions, std::uint64_t seed, Duration ride_through, Loads& loads)
      : loop({conditions.profile, conditions.turbulence, seed}, cycle, ride_through),
        random(seed),
        loads_(loads) {
    loop.setpoints = conditions.setpoints;
    loop.model.advance(conditions.parked_for, {});
    run_for(cycle + up_to(10s));
  }

  Duration up_to(Duration most) { return cycle * (most / cycle * random.below(1'001) / 1'000); }

  void run_for(Duration span) {
    for (; span > 0ns; span -= cycle) pass(true);
  }

  // A stop that is released `length` after it began, as soon as the budget can pay for that.
  void ride_through(Duration length) {
    while (left_ < SafeStopLatch::reversal_cost + length) pass(true);
    while (!loop.latch().is_set()) pass(false);
    for (Duration gone = shortest_stop; gone < length; gone += cycle) pass(false);
    run_for(shortest_stop - cycle);
    const Rotor before = loop.rotor();
    pass(true);
    left_ -= SafeStopLatch::reversal_cost + length;
    ++loads_.stops;
    loads_.latched += loop.latch().is_set() ? 1 : 0;
    raise(loads_.pitch_bump_deg, std::abs(loop.actuation.pitch_mdeg / 1e3 - before.pitch_deg()));
    raise(loads_.torque_bump_nm, std::abs(loop.actuation.torque_nm - before.torque_nm()));
  }

  ClosedLoop loop;
  Random random;

 private:
  static void raise(double& most, double value) { most = std::max(most, value); }

  void pass(bool with_majority) {
    const double before_deg = loop.rotor().pitch_deg();
    with_majority ? loop.step() : loop.miss();
    left_ = std::min(left_ + cycle / (SafeStopLatch::refill_time / SafeStopLatch::budget),
                     SafeStopLatch::budget);
    const Rotor& rotor = loop.rotor();
    loads_.time += cycle;
    loads_.energy_j += rotor.power_w() * in_s(cycle);
    loads_.travel_deg += std::abs(rotor.pitch_deg() - before_deg);
    raise(loads_.top_speed, rotor.speed_rad_s() / reference_model.speed_rad_s());
    raise(loads_.top_torque, rotor.torque_nm() / reference_model.torque_nm);
    const double onward_deg = (rotor.pitch_deg() - furthest_deg_) * direction_;
    if (onward_deg > 0 || onward_deg < -0.1) furthest_deg_ = rotor.pitch_deg();
    if (onward_deg < -0.1) {
      direction_ = -direction_;
      ++loads_.reversals;
    }
  }

  Loads& loads_;
  Duration left_ = SafeStopLatch::budget;
  double furthest_deg_ = Ratings::feathered_deg;
  double direction_ = -1;
};

struct Outages {
  std::string_view name;
  Duration ride_through = default_stop;
  void (*repeat)(Trial&) = nullptr;
  double top_speed = 1.1;
  double least_energy = 0;  // as a share of that with no stops
};

constexpr Outages no_outages{"none", default_stop, [](Trial& trial) { trial.run_for(1s); }};

// All but the first spend the whole budget at once, and then all that it earns.
constexpr auto all_outages = std::to_array<Outages>({
    {"25 short stops a minute", default_stop,
     [](Trial& trial) {
       trial.run_for(trial.up_to(4'600ms));
       trial.ride_through(shortest_stop + trial.up_to(40ms));
     },
     1.1, 0.97},
    {"500 ms", default_stop, [](Trial& trial) { trial.ride_through(default_stop); }, 1.1, 0.75},
    {"1,000 ms", limits::longest_ride_through,
     [](Trial& trial) { trial.ride_through(limits::longest_ride_through); }, 1.1, 0.7},
    {"any length, in bursts", limits::longest_ride_through,
     [](Trial& trial) {
       trial.run_for(trial.up_to(trial.random.chance(0.03) ? 60s : 1s));
       trial.ride_through(shortest_stop +
                          trial.up_to(limits::longest_ride_through - shortest_stop));
     },
     1.1, 0.7},
    // The hardest: the pitch stands still for the four cycles before each stop, of every seven.
    {"30 ms, in bursts", default_stop,
     [](Trial& trial) {
       trial.run_for(trial.up_to(60s));
       for (int stop = 0; stop < 45; ++stop) trial.ride_through(shortest_stop);
     },
     1.2, 0.9},
});

Loads five_minutes_of(const Outages& outages, const Conditions& conditions) {
  Loads loads;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const Duration end = loads.time + 5min;
    Trial trial{conditions, seed, outages.ride_through, loads};
    while (loads.time < end && loads.latched == 0) outages.repeat(trial);
  }
  fmt::print(
      "{:24} {:3.0f} stops, {:3.0f} deg, {:3.0f} reversals a minute; {:5.1f} kW; "
      "top speed {:.3f}, torque {:.2f}\n",
      outages.name, loads.per_minute(loads.stops), loads.per_minute(loads.travel_deg),
      loads.per_minute(loads.reversals), loads.mean_kw(), loads.top_speed, loads.top_torque);
  return loads;
}

class RideThrough : public testing::TestWithParam<Conditions> {};

TEST_P(RideThrough, KeepsTheRotorInItsLimitsWhateverTheBudgetAllows) {
  const Loads baseline = five_minutes_of(no_outages, GetParam());
  for (const Outages& outages : all_outages) {
    SCOPED_TRACE(outages.name);
    const Loads loads = five_minutes_of(outages, GetParam());
    EXPECT_EQ(loads.latched, 0);
    EXPECT_GT(loads.per_minute(loads.stops), 7);
    EXPECT_LT(loads.top_speed, outages.top_speed);
    // No more than the law asks for in any other cycle.
    EXPECT_LE(loads.pitch_bump_deg, reference_model.pitch_rate_deg_s * in_s(cycle) + 0.001);
    EXPECT_LE(loads.torque_bump_nm, 401);
    EXPECT_LT(loads.per_minute(loads.travel_deg), baseline.per_minute(baseline.travel_deg) + 200);
    EXPECT_LT(loads.per_minute(loads.reversals), baseline.per_minute(baseline.reversals) + 110);
    EXPECT_GE(loads.mean_kw(), outages.least_energy * baseline.mean_kw() - 0.01);
  }
}

INSTANTIATE_TEST_SUITE_P(Rotor, RideThrough, testing::ValuesIn(all_conditions));

TEST(RideThroughInASteadyFlood, IsBackAtFullPowerSoonAndDoesNotOvershoot) {
  for (const auto& [length, recovery] : {std::pair<Duration, Duration>{default_stop, 1500ms},
                                         {limits::longest_ride_through, 2500ms}}) {
    Loads loads;
    Trial trial{{.turbulence = 0}, 0, length, loads};
    trial.run_for(30s);
    loads = {};
    trial.ride_through(length);
    trial.run_for(recovery);
    for (Duration left = 10s; left > 0ns; left -= cycle) {
      ASSERT_NEAR(trial.loop.rotor().power_w(), reference_model.power_w,
                  0.02 * reference_model.power_w);
      trial.run_for(cycle);
    }
    EXPECT_LT(loads.top_speed, 1.02);
  }
}

// ---- The overspeed trip. None of these laws ever asks for a stop. ----

Actuation drops_the_load(LawMemory& /*memory*/, const LawInput& /*input*/) { return {}; }

Actuation never_pitches(LawMemory& /*memory*/, const LawInput& input) {
  return {.torque_nm = input.sensors.torque_nm};
}

// The top speed, as a share of rated, of all the rotors that tripped after `fault`.
double top_speed_after(auto fault) {
  std::uint64_t trips = 0;
  double top_rad_s = 0;
  for (std::uint64_t seed = 0; seed < 10 * seeds; ++seed) {
    ClosedLoop loop{
        {seed % 2 == 0 ? SeaProfile::flood : SeaProfile::storm, 0.2, seed}, cycle, default_stop};
    loop.run_for(20s + seed * 30ms);
    fault(loop);
    const bool tripped = loop.latch().cause == StopCause::overspeed;
    EXPECT_EQ(tripped, loop.top_speed_rad_s > reference_model.trip_speed_rad_s())
        << "seed " << seed;
    if (!tripped) continue;
    ++trips;
    loop.run_for(12s);
    EXPECT_TRUE(loop.latch().needs_restart()) << "seed " << seed;
    EXPECT_EQ(loop.rotor().speed_rad_s(), 0) << "seed " << seed;
    top_rad_s = std::max(top_rad_s, loop.top_speed_rad_s);
  }
  fmt::print("{} trips; top {:.3f}\n", trips, top_rad_s / reference_model.speed_rad_s());
  EXPECT_GT(trips, seeds);
  return top_rad_s / reference_model.speed_rad_s();
}

auto steered_by(Law law) {
  return [law](ClosedLoop& loop) {
    loop.law = law;
    loop.run_for(10s);
  };
}

TEST(OverspeedTrip, CatchesALawThatDropsTheLoad) {
  EXPECT_LT(top_speed_after(steered_by(drops_the_load)), 1.3);
}

// In a strong gust even the peak torque cannot hold a rotor at fine pitch.
TEST(OverspeedTrip, CatchesALawThatNeverPitches) {
  EXPECT_LT(top_speed_after(steered_by(never_pitches)), 1.45);
}

// The controllers die so late that the watchdog cannot prevent the trip.
TEST(OverspeedTrip, NeedsNoController) {
  const auto drop_the_load_and_die = [](ClosedLoop& loop) {
    loop.law = drops_the_load;
    for (int step = 0;
         step < 500 && loop.rotor().speed_rad_s() < 1.23 * reference_model.speed_rad_s(); ++step) {
      loop.step();
    }
    for (int missed = 0; missed < 200; ++missed) loop.miss();
  };
  EXPECT_LT(top_speed_after(drop_the_load_and_die), 1.3);
}

TEST(SafeStop, LoadsARotorThatItsLastCommandLeftUnloaded) {
  for (std::uint64_t seed = 0; seed < 10 * seeds; ++seed) {
    ClosedLoop loop{{SeaProfile::flood, 0.2, seed}};
    loop.run_for(20s);
    loop.law = drops_the_load;
    loop.step();
    for (int missed = 0; missed < 1'200; ++missed) loop.miss();
    EXPECT_LT(loop.top_speed_rad_s, reference_model.overspeed_rad_s()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidal
