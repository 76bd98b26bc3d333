// What Tidal does around any library, with libraries that are plain functions.
#include <functional>
#include <map>

#include "core/base/random.hpp"
#include "law_host/rig.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// Its state is the time of its last call.
class FakeDiscon final : public Discon {
 public:
  explicit FakeDiscon(std::function<DisconDemand()> demand) : demand_(std::move(demand)) {}

  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs) override {
    answer(outputs, demand_());
    for (const DisconRecord& input : inputs) records[input.number] = input.value;
    time_s_ = records.at(2);
    return {};
  }
  [[nodiscard]] Bytes state() const override {
    return as_bytes(std::span{&time_s_, time_s_ == 0 ? 0U : 1U});
  }
  bool restore(Bytes state) override {
    time_s_ = 0;
    return state.empty();
  }

  std::map<std::uint32_t, float> records;  // of the last call

 private:
  std::function<DisconDemand()> demand_;
  float time_s_ = 0;
};

struct Turbine {
  void run_for(RunningLaw& law, Duration span) {
    top_power_w = 0;
    loop.top_speed_rad_s = 0;
    for (; span > 0ns; span -= 10ms) {
      loop.step([&](LawMemory&, LawInput input) {
        input.handover = std::exchange(handover, std::nullopt);
        input.export_cap_w = export_cap_w;
        input.sensors.power_w = static_cast<std::int32_t>(gain * input.sensors.power_w);
        const LawStep step = law.step(input);
        if (restarts_at_once && step.fault == LawFault::shut_down) return loop.actuation;
        EXPECT_EQ(step.fault, LawFault::none) << step.cause;
        return step.actuation;
      });
      top_power_w = std::max(top_power_w, gain * loop.rotor().power_w());
    }
  }

  ClosedLoop loop{{SeaProfile::flood, 0.05, 1}};
  std::optional<Actuation> handover;
  std::optional<std::int32_t> export_cap_w;
  bool restarts_at_once = false;  // after a shutdown by its library
  double gain = 1;                // of its power over what the law assumes
  double top_power_w = 0;
};

void expect_limits_and_stops_to_hold(std::function<DisconDemand()> demand) {
  FakeDiscon library{std::move(demand)};
  LibraryLaw law{library, 10ms};
  Turbine turbine;
  const auto settle = [&] {
    turbine.run_for(law, 20s);
    turbine.run_for(law, 20s);
    EXPECT_FALSE(turbine.loop.latch().is_set());
  };
  settle();
  turbine.loop.setpoints.power_limit_w = 200'000;
  settle();
  EXPECT_LT(turbine.top_power_w, 204'000);
  turbine.export_cap_w = 100'000;
  settle();
  EXPECT_LT(turbine.top_power_w, 102'000);
  turbine.loop.setpoints.speed_limit_urad_s = 800'000;
  settle();
  EXPECT_LT(turbine.loop.top_speed_rad_s, 0.83);
  turbine.loop.setpoints.run = false;
  settle();
  EXPECT_EQ(turbine.loop.top_speed_rad_s, 0);
  EXPECT_TRUE(turbine.loop.actuation.brake);
}

TEST(LibraryLaw, HoldsLimitsAgainstALibraryThatWantsAllThePower) {
  expect_limits_and_stops_to_hold([] { return DisconDemand{-1e30, 1e30}; });
}

TEST(LibraryLaw, HoldsLimitsAgainstALibraryThatLetsTheRotorRun) {
  expect_limits_and_stops_to_hold([] { return DisconDemand{0, -1e30}; });
}

TEST(LibraryLaw, HoldsLimitsAgainstALibraryThatCommandsNoise) {
  expect_limits_and_stops_to_hold([random = Random{1}]() mutable {
    return DisconDemand{static_cast<double>(random.below(40)) - 30,
                        static_cast<double>(random.below(30'000))};
  });
}

// It holds each extreme for up to 8 s, which is long enough to drag the rotor down and let it go.
TEST(LibraryLaw, NeverExceedsAPowerLimitForALibraryThatSwingsBetweenExtremes) {
  for (const std::int32_t limit_w : {500'000, 400'000, 250'000, 100'000}) {
    FakeDiscon library{[random = Random{1}, left = 0UL, demand = DisconDemand{}]() mutable {
      if (left-- > 0) return demand;
      left = random.below(800);
      return demand = {random.chance(0.3) ? 90.0 : 0, random.chance(0.5) ? 1e5 : 0};
    }};
    LibraryLaw law{library, 10ms};
    Turbine turbine;
    turbine.restarts_at_once = true;
    turbine.loop.setpoints.power_limit_w = limit_w;
    turbine.run_for(law, 20min);
    EXPECT_NEAR(turbine.top_power_w, limit_w, 0.02 * limit_w);
    EXPECT_FALSE(turbine.loop.latch().is_set());
  }
}

TEST(LibraryLaw, KeepsTheLoadWhileALibraryThatBeginsAtFullLoadSettles) {
  FakeDiscon library{[calls = 0]() mutable { return DisconDemand{0, 20.0 * ++calls}; }};
  LibraryLaw law{library, 10ms};
  Turbine turbine;
  turbine.loop.run_for(30s);
  turbine.handover = turbine.loop.actuation;
  for (int step = 0; step < 1'000; ++step) {
    turbine.run_for(law, 10ms);
    ASSERT_GT(turbine.loop.rotor().power_w(), 440'000) << "at step " << step;
  }
}

TEST(LibraryLaw, HoldsAnEfficientTurbineToItsLimitAsTheShippedLawDoes) {
  FakeDiscon library{[] { return DisconDemand{0, 8'300}; }};
  LibraryLaw hosted{library, 10ms};
  const InstalledLaw installed = install(pitch_and_brake);
  BuiltInLaw shipped{installed};
  for (RunningLaw* law : std::to_array<RunningLaw*>({&hosted, &shipped})) {
    Turbine turbine;
    turbine.gain = 1.05;
    turbine.loop.setpoints.power_limit_w = 250'000;
    turbine.run_for(*law, 40s);
    turbine.run_for(*law, 20s);
    EXPECT_NEAR(turbine.top_power_w, 250'000, 2'500);
  }
}

TEST(LibraryLaw, ObeysALibraryThatKeepsWithinTheLimits) {
  FakeDiscon library{[] { return DisconDemand{20, 1'500}; }};
  LibraryLaw law{library, 10ms};
  Turbine turbine;
  turbine.run_for(law, 30s);
  EXPECT_EQ(turbine.loop.actuation.pitch_mdeg, 20'000);
  EXPECT_EQ(turbine.loop.actuation.torque_nm, 1'500);
}

TEST(LibraryLaw, ShowsALibraryTheBladesAndPitchesEachNearTheCollective) {
  const SignalTable table =
      table_of({{{"azimuth", "deg", 1, 0, 360},
                 {"pitch_2", "deg", 1, 0, 90},
                 {"root_moment_1", "kNm", 1, 0, 900}},
                {{"pitch_demand_1", "deg", 1e3, 0, 90}, {"pitch_demand_2", "deg", 1e3, 0, 90}}});
  double offset_deg = 2;
  FakeDiscon library{[&] { return DisconDemand{10, 4'000, {offset_deg, -offset_deg}}; }};
  LibraryLaw law{library, 10ms};
  const auto offsets_mdeg = [&](int azimuth_deg, MeasurementQuality quality) {
    PackedMeasurements inputs;
    for (const int counts : {0, 0, 0, 0, 0, azimuth_deg, 12, 800})
      inputs.push_back({counts, 0, quality});
    const Actuation command = law.step({.sensors = {2'500, 1'200'000, 10'000, 4'000, 240'000},
                                        .elapsed = 10ms,
                                        .signals = {&table, &inputs}})
                                  .actuation;
    EXPECT_EQ(command.pitch_mdeg, 10'000);
    return std::pair{command.further.counts[0] - command.pitch_mdeg,
                     command.further.counts[1] - command.pitch_mdeg};
  };
  EXPECT_EQ(offsets_mdeg(90, MeasurementQuality::good), std::pair(2'000, -2'000));
  const std::map<std::uint32_t, double> expected{
      {4, 10 * rad_per_deg},  {28, 1}, {30, 800e3}, {31, 0}, {33, 12 * rad_per_deg},
      {60, 90 * rad_per_deg}, {61, 2}};
  for (const auto& [number, value] : expected)
    EXPECT_NEAR(library.records.at(number), value, 1e-6) << number;

  offset_deg = 40;
  EXPECT_EQ(offsets_mdeg(90, MeasurementQuality::good), std::pair(5'000, -5'000));
  EXPECT_EQ(offsets_mdeg(180, MeasurementQuality::stale), std::pair(5'000, -5'000));
  EXPECT_NEAR(library.records.at(60), 90 * rad_per_deg, 1e-6);
}

TEST(LibraryLaw, PitchesEachBladeAlikeForALibraryThatKnowsOnlyCollectivePitch) {
  const SignalTable table = table_of(
      {{}, {{"pitch_demand_1", "deg", 1e3, 0, 90}, {"pitch_demand_2", "deg", 1e3, 0, 90}}});
  const LawFiles files = gather_files(example_library, example_settings, host_options);
  HostedLaw with_blades{files};
  HostedLaw without{files};
  for (int step = 0; step < 300; ++step) {
    LawInput input = reading(step);
    input.sensors.rotor_speed_urad_s += 30'000;
    const Actuation wanted = without.law.step(input).actuation;
    input.signals = {&table};
    ASSERT_EQ(with_blades.law.step(input).actuation.further.counts[1], wanted.pitch_mdeg);
  }
  EXPECT_TRUE(with_blades.law.library_had_pitch());
}

// The gain is that of examples/discon/settings.txt, and the rest is from RM1's data sheet.
TEST(LibraryLaw, GivesALibraryTheRatingsAndTheLastCommandInOpenFastsRecords) {
  FakeDiscon library{[] { return DisconDemand{5.5, 8'000}; }};
  LibraryLaw law{library, 10ms};
  run(law, 0, 1'000);
  const std::map<std::uint32_t, double> expected{
      {7, 1.5708},   {8, -0.17453}, {9, 0.17453},   {11, 0.095993}, {13, 500e3},
      {14, 552.7e3}, {16, 1.297},   {17, 21.2},     {18, 63.812},   {19, 63.812},
      {22, 8'300},   {34, 0},       {33, 0.087266}, {95, 1'025},    {109, 460.9e3}};
  for (const auto& [number, value] : expected)
    EXPECT_NEAR(library.records.at(number), value, std::abs(value) / 1'000) << number;
}

// Such a library leaves it to the limiter to hold the rotor, well above rated speed. The limit
// comes with the switch, since under a limit the limiter would have held rated speed.
TEST(LibraryLaw, HandsACurtailedRotorBackWithinItsPowerLimit) {
  for (const std::int32_t limit_w : {20'000, 75'000, 250'000}) {
    const double held_rad_s = highest_held_speed * reference_model.speed_rad_s();
    const double torque_nm = limit_w / (reference_model.watts_per_torque_and_speed() * held_rad_s);
    FakeDiscon library{[&] { return DisconDemand{0, torque_nm}; }};
    LibraryLaw law{library, 10ms};
    Turbine turbine;
    turbine.run_for(law, 60s);
    ASSERT_GT(turbine.loop.rotor().speed_rad_s(), 1.07 * reference_model.speed_rad_s());
    ASSERT_NEAR(turbine.loop.rotor().power_w(), limit_w, 0.02 * limit_w);
    turbine.loop.setpoints.power_limit_w = limit_w;
    const InstalledLaw installed = install(pitch_and_brake);
    BuiltInLaw shipped{installed};
    turbine.handover = turbine.loop.actuation;
    turbine.run_for(shipped, 10s);
    EXPECT_LT(turbine.top_power_w, limit_w * 1.02);
    EXPECT_LT(turbine.loop.rotor().speed_rad_s(), 1.04 * reference_model.speed_rad_s());
  }
}

TEST(LibraryLaw, HoldsItsCommandForASuspectSensorAndNeverShowsItToTheLibrary) {
  int calls = 0;
  FakeDiscon library{[&] { return ++calls, DisconDemand{10, 4'000}; }};
  LibraryLaw law{library, 10ms};
  run(law, 0, 10);
  LawInput input = reading(10);
  const Actuation last = law.step(input).actuation;
  input.sensors.rotor_speed_urad_s = 100'000'000;
  input.sensors.suspect = 1U << standard_input::rotor_speed;
  for (int step = 0; step < 10; ++step) EXPECT_EQ(law.step(input).actuation, last);
  EXPECT_EQ(calls, 11);
}

// The load is taken off while the library is not asked, and only the limiter can catch the rotor.
TEST(LibraryLaw, GoesOnGuardingTheRotorWhileAnotherReadingIsBad) {
  for (const double bandwidth_hz : {0.5, 10.0}) {
    int calls = 0;
    FakeDiscon library{[&] { return ++calls, DisconDemand{6, 8'000}; }};
    LibraryLaw law{library, 10ms};
    Turbine turbine{ClosedLoop{{.turbulence = 0}, 10ms, 0ns, {.pitch_bandwidth_hz = bandwidth_hz}}};
    turbine.run_for(law, 30s);
    const int calls_before = calls;
    turbine.loop.setpoints.power_limit_w = 100'000;
    for (int step = 0; step < 1'000; ++step) {
      turbine.loop.step([&](LawMemory&, LawInput input) {
        input.sensors.suspect = 1U << standard_input::pitch;
        return law.step(input).actuation;
      });
    }
    EXPECT_EQ(calls, calls_before);
    EXPECT_FALSE(turbine.loop.latch().is_set());
    EXPECT_NEAR(turbine.loop.rotor().power_w(), 100'000, 5'000) << bandwidth_hz;
  }
}

TEST(LibraryLaw, MovesASlowDriveAtItsFullRateWhateverThePitchReads) {
  for (const std::int32_t zero_mdeg : {-4'500, 0, 4'500}) {
    double wanted_deg = 10;
    FakeDiscon library{[&] { return DisconDemand{wanted_deg, 1'000}; }};
    LibraryLaw law{library, 10ms};
    ClosedLoop loop{{.turbulence = 0}, 10ms, 0ns, {.pitch_bandwidth_hz = 0.5}};
    const auto run_for = [&](int steps) {
      for (; steps > 0; --steps) {
        loop.step([&](LawMemory&, LawInput input) {
          input.sensors.pitch_mdeg += zero_mdeg;
          return law.step(input).actuation;
        });
      }
      return loop.rotor().pitch_deg();
    };
    const double before_deg = run_for(3'000);
    wanted_deg = 45;
    const double moving_deg = run_for(150);
    EXPECT_GT(moving_deg, before_deg + 9) << zero_mdeg;
    EXPECT_NEAR(run_for(100) - moving_deg, 10, 0.3) << zero_mdeg;
    EXPECT_NEAR(run_for(300), 45, 0.1) << zero_mdeg;
  }
}

TEST(LibraryLaw, TripsAtTheSameOverspeedAsTheShippedLaw) {
  FakeDiscon library{[] { return DisconDemand{}; }};
  LawInput input = reading(0);
  input.sensors.rotor_speed_urad_s = rounded(reference_model.overspeed_rad_s() * 1e6) + 1'000;
  EXPECT_EQ(LibraryLaw(library, 10ms).step(input).actuation.trip, Trip::overspeed);
}

TEST(RunningLaw, SwitchesBetweenKindsAtFullLoadWithoutABump) {
  const InstalledLaw shipped = install(pitch_and_brake);
  BuiltInLaw built_in{shipped};
  HostedLaw hosted{gather_files(example_library, example_settings, host_options)};
  Turbine turbine;
  turbine.run_for(built_in, 30s);
  for (RunningLaw* next : std::array<RunningLaw*, 3>{&hosted.law, &built_in, &hosted.law}) {
    const Actuation last = turbine.loop.actuation;
    next->reset();
    turbine.handover = last;
    turbine.run_for(*next, 10ms);
    EXPECT_NEAR(turbine.loop.actuation.pitch_mdeg, last.pitch_mdeg, 1'500);
    EXPECT_NEAR(turbine.loop.actuation.torque_nm, last.torque_nm, 830);
    turbine.run_for(*next, 20s);
    EXPECT_FALSE(turbine.loop.latch().is_set());
    EXPECT_GT(turbine.loop.rotor().power_w(), 400'000);
  }
}

TEST(BuiltInLaw, ComputesWhatItsFunctionDoesAndContinuesFromACheckpoint) {
  const InstalledLaw shipped = install(storm_control);
  BuiltInLaw law{shipped};
  LawMemory memory{};
  for (int step = 0; step < 200; ++step) {
    ASSERT_EQ(law.step(reading(step)).actuation, storm_control_law(memory, reading(step)));
  }
  BuiltInLaw joiner{shipped};
  EXPECT_NE(joiner.digest(), law.digest());
  ASSERT_TRUE(joiner.restore(checkpoint_of(law)));
  expect_same_steps(law, joiner, 200, 400);

  const InstalledLaw other = install(pitch_and_brake);
  EXPECT_FALSE(BuiltInLaw{other}.restore(checkpoint_of(law)));
}

}  // namespace
}  // namespace tidal::law
