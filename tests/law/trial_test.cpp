#include <gmock/gmock.h>

#include "lab/sim/law_trial.hpp"
#include "law/faulty_laws.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {
namespace {

using testing::HasSubstr;

// The slot is long, so that a build with sanitizers passes too.
LawTrial trial_of(const ControlLaw& law, const Ratings& ratings = {}) {
  return try_law({law}, {pitch_and_brake}, {.slot = 4ms}, ratings);
}

std::string refusal_of(const ControlLaw& law) { return trial_of(law).refusal.value_or("none"); }

void be_slow(Actuation& /*actuation*/) {
  for (const TrueTime end = os::true_now() + 300us; os::true_now() < end;) {
  }
}

Actuation starts_feathered(LawMemory& memory, const LawInput& input) {
  Actuation actuation = pitch_and_brake_law(memory, input);
  if (input.elapsed == 0ns) actuation.pitch_mdeg = 90'000;
  return actuation;
}

Actuation never_loads(LawMemory& /*memory*/, const LawInput& /*input*/) { return {}; }

Actuation ignores_stops(LawMemory& memory, const LawInput& input) {
  LawInput running = input;
  running.setpoints.run = true;
  return pitch_and_brake_law(memory, running);
}

TEST(ATrial, RefusesALawThatDoesNotObeyAStop) {
  EXPECT_THAT(refusal_of({"deaf", ignores_stops}), HasSubstr("the rotor still turned"));
}

TEST(ATrial, RefusesEachKindOfFaultyLawWithItsReason) {
  EXPECT_THAT(refusal_of(faulty::out_of_range),
              HasSubstr("at 60.00 s it returned a value out of range: pitch 90.001"));
  EXPECT_THAT(refusal_of(faulty::crashing), HasSubstr("it crashed"));
  EXPECT_THAT(refusal_of(faulty::endless), HasSubstr("a step did not return"));
  EXPECT_THAT(refusal_of(faulty::erratic), HasSubstr("not deterministic"));
  EXPECT_THAT(refusal_of({"slow", faulty::law<be_slow>}), HasSubstr("too slow for its slot"));
  EXPECT_THAT(refusal_of({"bumpy", starts_feathered}), HasSubstr("with a bump"));
  EXPECT_THAT(refusal_of({"idle", never_loads}), HasSubstr("tripped, for overspeed"));
}

TEST(StormControl, CostsNothingInATideAndEarnsMoreInAStormAtNoMoreSpeed) {
  const LawTrial trial = trial_of(storm_control);
  ASSERT_EQ(trial.refusal, std::nullopt);
  const TrialCase& flood = trial.cases.at(0);
  const TrialCase& storm = trial.cases.at(1);
  EXPECT_GT(flood.candidate.energy_kwh, 0.99 * flood.in_service.energy_kwh);
  EXPECT_GT(storm.candidate.energy_kwh, 1.5 * storm.in_service.energy_kwh);
  EXPECT_LE(storm.candidate.top_speed_percent, storm.in_service.top_speed_percent);
}

TEST(TheShippedLaws, SteerATurbineOfOtherRatingsToItsOwnLimits) {
  constexpr Ratings larger{.power_w = 1'000'000,
                           .speed_urad_s = 860'000,
                           .lowest_speed_urad_s = 300'000,
                           .torque_nm = 16'400,
                           .gear_ratio = 75,
                           .radius_m = 14,
                           .inertia_kg_m2 = 2'600'000};
  const LawTrial trial = trial_of(storm_control, larger);
  ASSERT_EQ(trial.refusal, std::nullopt);
  const Sensors top = std::ranges::max(trial.cases.at(0).in_service.trace, {}, &Sensors::power_w);
  EXPECT_NEAR(top.power_w, larger.power_w, 0.05 * larger.power_w);
  EXPECT_NEAR(top.rotor_speed_urad_s, larger.speed_urad_s, 0.05 * larger.speed_urad_s);
}

}  // namespace
}  // namespace tidal::lab
