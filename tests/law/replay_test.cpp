#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/law_replay.hpp"
#include "plant/closed_loop.hpp"
#include "recording/tape.hpp"

#include <nlohmann/json.hpp>

namespace tidal::lab {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

ReplayedLaw shipped() {
  return {"shipped", [memory = LawMemory{}](const LawInput& input) mutable {
            return pitch_and_brake_law(memory, input);
          }};
}

// It holds its blades still once the flow passes 2.2 m/s, so a gust races the rotor.
ReplayedLaw frozen_in_gusts() {
  return {"frozen", [law = shipped(), last = Actuation{}](const LawInput& input) mutable {
            const Actuation wanted = law.step(input);
            return input.sensors.flow_mm_s > 2'200 ? last : last = wanted;
          }};
}

// As `tidal recordings --export` prints it. If there is no trip, it is of the 150th second.
std::string recording_of(const ReplayedLaw& law, auto flow_at) {
  ClosedLoop loop{{}};
  recording::Tape tape{{}, 10ms};
  for (Cycle cycle{1}; cycle < Cycle{20'000}; cycle = cycle + 1) {
    if (const std::optional<double> flow_m_s = flow_at(0.01 * static_cast<double>(cycle.value)))
      loop.model.set_flow(*flow_m_s);
    loop.step([&](LawMemory& /*unused*/, const LawInput& input) {
      tape.add({.cycle = cycle, .sensors = input.sensors}, nullptr);
      return law.step(input);
    });
  }
  const Cycle origin = loop.latch().is_set() ? loop.latch().since : Cycle{15'000};
  auto json = table_json(recording::read_recording_file(tape.file_of({0, origin}).value()).value());
  json.update({{"cycle", origin.value}, {"utc_ms", 0}});
  return recording::table_csv_header(json) + recording::table_csv_rows(json);
}

TEST(Replay, RepeatsATripUnderTheLawThatMadeItAndNotUnderABetterOne) {
  const auto gust = [](double time_s) { return std::clamp(2.0 + 0.45 * (time_s - 150), 2.0, 2.9); };
  const RecordedReadings recorded =
      parse_readings(recording_of(frozen_in_gusts(), gust), "trip.csv");
  const LawTrial trial = replay_flow(recorded, shipped(), frozen_in_gusts(), 10ms, {});
  EXPECT_EQ(trial.refusal, std::nullopt);
  EXPECT_THAT(trial.cases.at(0).in_service.refusal.value_or(""),
              testing::MatchesRegex("(59[.]9|60[.]0). s in, for overspeed"));
  EXPECT_THAT(trial_table(trial), HasSubstr("shipped does not trip in this flow"));
  EXPECT_THAT(trial_table(replay_flow(recorded, frozen_in_gusts(), shipped(), 10ms, {})),
              HasSubstr("frozen trips"));
}

TEST(Replay, UnderTheSameLawGivesWhatWasRecordedInATurbulentSea) {
  const std::string csv = recording_of(shipped(), [](double) { return std::optional<double>{}; });
  const TrialCase replay =
      replay_flow(parse_readings(csv, "sea.csv"), shipped(), shipped(), 10ms, {}).cases.at(0);
  const LawRun recorded = replay.recorded.value();
  EXPECT_GT(recorded.energy_kwh, 10);
  EXPECT_NEAR(replay.candidate.energy_kwh, recorded.energy_kwh, 0.01 * recorded.energy_kwh);
  EXPECT_NEAR(replay.candidate.top_speed_percent, recorded.top_speed_percent, 1);
}

TEST(RecordedReadings, BridgeAFlowThatIsNotGoodAndMayHaveBeenSavedByASpreadsheet) {
  const RecordedReadings readings = parse_readings(
      "Turbine 7\r\n\"Time (s)\";flow (m/s);flow.quality\r\n-1;-2;good\r\n;;\r\n0;9;stuck\r\n"
      "0.5;;invalid\r\n1; 3 ;good\r\n",
      "trip.csv");
  EXPECT_EQ(readings.length_s, 2);
  EXPECT_EQ(readings.at(standard_input::flow, 1), 2.5);
  EXPECT_EQ(readings.at(standard_input::flow, -5), 2);
}

TEST(RecordedReadings, ThatCannotBeReplayedAreRefusedWithTheLineAndTheCause) {
  const std::string header = "time (s);flow (m/s)\n0;2\n";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"", "no column \"time (s)\""},
           {"time (s),pitch (deg)\n", "line 1: there is no column \"flow (m/s)\""},
           {"time (s),flow (m/s),flow.quality\r0,2,good\r9,2,\r", "line 3: a quality is empty"},
           {header, "fewer than two rows"},
           {header + "1;2,5\n", "line 3: the flow is \"2,5\""},
           {header + "1;nan\n", "line 3: the flow is"},
           {header + "1;2500\n", "line 3: the flow is over"},
           {header + "1\n", "line 3: it has 1 cells"},
           {header + "0;2\n", "line 3: its time is no later"},
           {header + "4000;2\n", "line 3: it is past an hour"}}) {
    EXPECT_THAT([&text = text] { parse_readings(text, "trip.csv"); },
                testing::ThrowsMessage<InputError>(HasSubstr(cause)));
  }
}

TEST(RecordedReadings, AreReadOrRefusedWhateverIsDoneToThem) {
  const std::string intact = "time (s),flow (m/s),\"pitch (deg)\"\n-1,2.5,3\n0,2.25,\n1,2e0,4\n";
  constexpr std::string_view letters = "\",;\t\n\r-+.e0919x\\\xff\0"sv;
  Random random{1};
  int read = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string text = intact;
    for (auto edits = 1 + random.below(3); edits > 0; --edits)
      text.replace(random.below(text.size()), random.below(2), 1,
                   letters[random.below(letters.size())]);
    try {
      ASSERT_THAT(parse_readings(text, "").at(standard_input::flow, 0.5),
                  testing::AllOf(testing::Ge(0), testing::Le(100)));
      ++read;
    } catch (const InputError&) {
      continue;
    }
  }
  EXPECT_GT(read, 500);
}

}  // namespace
}  // namespace tidal::lab
