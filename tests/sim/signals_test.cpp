// Whole arrays whose turbines have 64 inputs and 16 outputs, and measure as an ordinary PLC does.
#include <gmock/gmock.h>

#include "lab/report/signal_rows.hpp"
#include "lab/sim/generator.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::HasSubstr;

Scenario many_signals() { return load_scenario(TIDAL_SOURCE_DIR "/scenarios/many-signals.toml"); }

Scenario with_many_signals(Scenario scenario) {
  scenario.signals = many_signals().signals;
  return scenario;
}

std::vector<std::string> reasons_in(const Run& run) {
  std::vector<std::string> reasons;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const LatchChanged& change : unit.latches) {
      if (change.latch.is_set())
        reasons.push_back(describe(change.latch.reason, many_signals().signals));
    }
  }
  return reasons;
}

TEST(ManySignals, CostNoCycleWhileLeadersAreKilledAndRejoin) {
  const Scenario scenario = many_signals();
  ASSERT_EQ(scenario.signals.all_inputs(), max_input_signals);
  ASSERT_EQ(scenario.signals.outputs.size() + standard_output::count, max_output_signals);
  const auto run = play(scenario);
  EXPECT_EQ(run.report.figures.missed, 0);
  EXPECT_THAT(reasons_in(run), testing::ElementsAre("the turbine reports the fault leak"));
  EXPECT_EQ(count(run, StopCause::turbine_fault), 1);
}

TEST(ManySignals, LetAReplicaCatchUpOnTwoSecondsInTimeToReplaceAnother) {
  const auto run = play(with_many_signals(scenario_with(
      R"({at_s = 0.5, do = "cut", target = "host:0", for_ms = 2000},
         {at_s = 3.1, do = "kill", target = "host:1"})",
      {.duration_s = 4, .setpoints_per_s = 200})));
  EXPECT_EQ(run.report.figures.unserved, 0);
}

TEST(ManySignals, StopTheTurbineForABrokenSensorAndNameTheRule) {
  for (const auto& [fault, reason] : {std::pair{"stuck", "and second_speed disagree"},
                                      {"stale", "is stale"},
                                      {"out_of_range", "is out of range"}}) {
    const auto run = play(with_many_signals(scenario_with(
        fmt::format(R"({{at_s = 0.5, do = "sensor", target = "turbine:0", fault = "{}"}})", fault),
        {.duration_s = 8, .setpoints_per_s = 1})));
    EXPECT_THAT(reasons_in(run), testing::ElementsAre(fmt::format("rotor_speed {}", reason)));
  }
}

TEST(ManySignals, KeepTheBladesFeatheredIfARestartComesWhileTheFaultStands) {
  Scenario scenario = with_many_signals(scenario_with(
      R"({at_s = 0.1, do = "sensor", target = "turbine:0", for_ms = 2000},
         {at_s = 1.5, do = "restart_turbine", target = "turbine:0"},
         {at_s = 3, do = "restart_turbine", target = "turbine:0"})",
      {.duration_s = 4}));
  scenario.events.front().verb = verb::Sensor{SensorFault::reported};
  const auto run = play(scenario);
  const UnitEvidence& unit = run.evidence.units.at(0);
  ASSERT_EQ(reasons_in(run).size(), 2U);
  for (const SampleRecord& sample : unit.samples) {
    if (sample.cycle < unit.latches.at(1).cycle || sample.cycle > unit.latches.back().cycle)
      continue;
    ASSERT_EQ(sample.sensors.pitch_mdeg, 90'000);
  }
  EXPECT_LT(unit.samples.back().sensors.pitch_mdeg, 89'000);
}

TEST(ManySignals, KeepEveryPromiseUnderTheCampaignsFaults) {
  for (std::uint64_t seed = 0; seed < TIDAL_SEEDS / 100; ++seed) {
    SCOPED_TRACE(seed);
    for (const Scenario& drawn : draw_scenarios(seed)) play(with_many_signals(drawn));
  }
}

TEST(ExportedSignals, HaveNamesAndUnitsAndSayWhichWereNotGood) {
  RunInfo info;
  info.signals = {{{"oil", "degC", 10}}, {{"pump", "%", 100}, {"fan", "", 1}}};
  SignalRows rows{info};
  EXPECT_THAT(rows.header(), HasSubstr(",power (W),oil (degC),pitch_demand (deg),torque_demand "
                                       "(Nm),brake,pump (%),fan,not_good,oldest_ms"));
  PackedMeasurements inputs;
  for (const int counts : {-2'500, 1'204'000, 9'000, 0, -2'000})
    inputs.push_back({counts, 10, MeasurementQuality::good});
  inputs.push_back({415, 3'200, MeasurementQuality::stale});
  MeasurementsRecord measured{Cycle{7}};
  measured.part.append(inputs.bytes());
  CommandRecord command{.cycle = Cycle{7}, .actuation = {9'100, 20}};
  command.actuation.further.set(0, 5'050);

  const auto add = [&](const Record& record) { return rows.add({{}, NodeId::turbine(3), record}); };
  for (const Record& record : {Record{SampleRecord{Cycle{7}}}, Record{measured}, Record{command}})
    EXPECT_FALSE(add(record));
  EXPECT_EQ(add(SampleRecord{Cycle{8}, {1'000, 0, 0, 0, 0, 2}}),
            "3,7,-2.5,1.204,9,0,-2000,41.5,9.1,20,0,50.5,,oil:stale,3200");
  EXPECT_EQ(add(SampleRecord{Cycle{9}}), "3,8,1,0,0,0,0,,,,,,,rotor_speed,");
}

}  // namespace
}  // namespace tidal::lab::sim
