// Switches of the control law, and turbines of other ratings.
#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "os/law_guard.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Ratings larger{.power_w = 1'000'000,
                         .speed_urad_s = 860'000,
                         .lowest_speed_urad_s = 300'000,
                         .torque_nm = 16'400,
                         .gear_ratio = 75,
                         .radius_m = 14,
                         .inertia_kg_m2 = 2'600'000};

TEST(ALawRollout, ReachesEveryTurbineAndComesBackWithNoCycleMissed) {
  Scenario scenario = load_scenario(TIDAL_SOURCE_DIR "/scenarios/law-rollout.toml");
  scenario.array.turbines = 40;
  scenario.array.hosts = 6;
  const sim::Run run = play(scenario);
  for (const UnitEvidence& unit : run.evidence.units) {
    std::vector<std::string_view> laws;
    for (const Configured& record : unit.configurations) {
      laws.push_back(find_law(os::installed_laws(), record.configuration.law)->name);
    }
    laws.erase(std::unique(laws.begin(), laws.end()), laws.end());
    EXPECT_EQ(laws, (std::vector<std::string_view>{"pitch_and_brake", "storm_control",
                                                   "pitch_and_brake"}));
  }
  EXPECT_TRUE(run.report.not_judged.empty());
}

TEST(OtherRatings, BoundTheLawTheRotorAndTheSetpoints) {
  Scenario scenario =
      scenario_with(R"({ at_s = 40, do = "curtail", percent = 70, target = "turbine:all" })",
                    {.duration_s = 50, .setpoints_per_s = 0});
  scenario.ratings = larger;
  scenario.sea.turbulence = 0;
  const sim::Run run = play(scenario);
  const auto& samples = run.evidence.units.at(0).samples;
  const Sensors unlimited = samples.at(3'900).sensors;
  EXPECT_NEAR(unlimited.power_w, 1'000'000, 20'000);
  EXPECT_NEAR(unlimited.rotor_speed_urad_s, 860'000, 10'000);
  EXPECT_NEAR(samples.back().sensors.power_w, 700'000, 10'000);
}

TEST(OtherRatings, ComeFromTheConfigAndMakeAnotherType) {
  const ArrayConfig usual = array_config(scenario_with(""));
  SiteConfig site{usual};
  site.array.types.own().ratings = larger;
  site.array.spare_after = ArrayConfig{}.spare_after;  // a scenario's may be too short for a site
  const ArrayConfig read = parse_config(to_toml(site)).array;
  EXPECT_EQ(read.types.own().ratings, larger);
  EXPECT_NE(read.types.own().tag(), usual.types.own().tag());

  site.array.types.own().ratings.torque_nm = reference_model.torque_nm;
  EXPECT_THROW(plan(site.array), InputError);
}

// Each turbine's reading goes bad in another cycle, so that one is bad just as its unit switches.
TEST(ASwitchDuringABadReading, IsPutOffAlikeByTheReplicasAndTheChecker) {
  std::string events =
      R"({at_s = 1, do = "set_law", target = "turbine:all", law = "storm_control"})";
  for (int turbine = 0; turbine < 6; ++turbine) {
    events += fmt::format(R"(, {{at_s = 1.0{0}, do = "sensor", target = "turbine:{0}", )"
                          R"(fault = "out_of_range", for_ms = 20}})",
                          turbine);
  }
  EXPECT_EQ(play(events, {.turbines = 6}).report.figures.unserved, 0);
}

}  // namespace
}  // namespace tidal::lab::sim
