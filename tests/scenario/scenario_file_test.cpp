#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "lab/scenario/scenario.hpp"

namespace tidal::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path source{TIDAL_SOURCE_DIR};

Scenario parse(const std::string& rest) {
  return parse_scenario("array = { turbines = 4, hosts = 5 }\n" + rest, "test.toml");
}

TEST(ScenarioFile, EveryShippedScenarioIsPlannableAndWritesBackTheSame) {
  int kept = 0;
  for (const auto& file : std::filesystem::directory_iterator{source / "scenarios"}) {
    if (file.path().extension() != ".toml") continue;
    SCOPED_TRACE(file.path());
    const Scenario scenario = load_scenario(file.path());
    EXPECT_EQ(plan(array_config(scenario)).units.size(), scenario.array.turbines);
    EXPECT_EQ(to_toml(parse_scenario(to_toml(scenario), "copy")), to_toml(scenario));
    ++kept;
  }
  EXPECT_GT(kept, 20);
}

TEST(ScenarioFile, AGroupIsAsLargeAsItsStationAllowsUnlessTheScenarioChooses) {
  const auto size_with = [](const std::string& keys) {
    const std::string head = "name = 'x'\nduration_s = 1\n[array]\nturbines = 99\nhosts = 3\n";
    const Scenario read = parse_scenario(head + keys, "x");
    return parse_scenario(to_toml(read), "x").array.turbines_per_controller;
  };
  EXPECT_EQ(size_with(""), 1);
  EXPECT_EQ(size_with("turbines_per_station = 8"), 8);
  EXPECT_EQ(size_with("turbines_per_station = 60"), 50);
  EXPECT_EQ(size_with("turbines_per_station = 8\nturbines_per_controller = 1"), 1);
}

TEST(ScenarioFile, TheDocumentedDefaultsAreTheDefaults) {
  const std::string page = read_text_file(source / "docs/scenarios.md");
  const std::size_t from = page.find("name = ");
  const Scenario shown = parse_scenario(page.substr(from, page.find("[[event]]") - from), "page");
  EXPECT_EQ(to_toml(shown), to_toml({.name = shown.name, .array = {.turbines = 400, .hosts = 40}}));
}

TEST(ScenarioFile, TimesAndSeedsSurviveWritingExactly) {
  const Scenario made{
      .seed = UINT64_MAX - 1,
      .array = {.turbines = 1, .hosts = 3},
      .events = {{.at = 5'001'300'007ns, .verb = verb::Clock{.step = -3ns}, .target = {{}}}}};
  const Scenario read = parse_scenario(to_toml(made), "copy");
  EXPECT_EQ(read.seed, made.seed);
  EXPECT_EQ(read.events.at(0).at, 5'001'300'007ns);
  EXPECT_EQ(std::get<verb::Clock>(read.events.at(0).verb).step, -3ns);
}

TEST(ScenarioFile, MistakesNameThePlaceAndTheRemedy) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"do = 'explode', target = 'plant'", "test.toml:2: `event.do` must be one of \"kill\""},
      {"do = 'kill'", "`event.target` is missing"},
      {"do = 'kill', target = 'host:5'", "count from 0 to 4"},
      {"do = 'kill', target = 'host:65536'", "is no selector"},
      {"do = 'kill', target = 'host:-1'", "is no selector"},
      {"do = 'kill', target = 'plant:0'", "is no selector"},
      {"do = 'kill', target = 'hosts-of:1:4'", "COUNT is 1 to 3"},
      {"do = 'kill', target = 'zone:any'", "add zones"},
      {"do = 'kill', target = 'spare:0'", "add spares"},
      {"do = 'retire', target = 'host:any'", "by number"},
      {"do = 'retire', target = ['host:0', 'host:1', 'host:2']", "leaves no possible array"},
      {"do = 'grow', new_hosts = 1, for_ms = 5", "is never undone"},
      {"do = 'grow', new_hosts = 1, target = 'plant'", "`event.target` is unknown"},
      {"do = 'kill', target = 'turbine:1'", "name the plant"},
      {"do = 'failing_disk', target = 'turbine:1'", "name the plant"},
      {"do = 'slow_disk', target = 'gateway:0'", "name replicas or the plant"},
      {"do = 'kill', target = 'unit:acknowledged'", "add on = "},
      {"do = 'corrupt_state', target = 'gateway:0'", "name replicas"},
      {"do = 'pause', target = 'plant', disk = 'empty'", "`event.disk` is unknown"},
      {"do = 'pause', target = 'plant', times = 2", "`event.every_s` must be above 0"},
      {"do = 'pause', target = 'plant', for_ms = nan", "`event.for_ms` must be a number"},
      {"do = 'clock', target = 'plant'", "add step_us or drift_ppm"},
      {"do = 'curtail', target = 'plant'", "`event.percent` is missing"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse("event = [{ at_s = 1, " + mistake.first + " }]"); },
                ThrowsMessage<InputError>(HasSubstr(mistake.second)));
  }
  EXPECT_THAT([] { parse_scenario("", "empty"); },
              ThrowsMessage<InputError>(HasSubstr("`array.turbines` is missing")));
}

TEST(Expectations, AFigureOverItsLimitOrUnmeasuredIsAMiss) {
  const Scenario scenario = parse("expect = { a = 2, b = 2, c = 2 }");
  EXPECT_THAT(missed_expectations(scenario, {{"a", 2}, {"b", 2.5}, {"c", nullptr}}),
              ElementsAre("b is 2.5, over the expected 2", HasSubstr("c was not measured")));
}

TEST(Expectations, AMisspeltFigureIsBadInput) {
  const nlohmann::json report{{"a", 2}, {"c", nullptr}, {"name", "calm"}};
  EXPECT_NO_THROW(require_known_figures(parse("expect = { a = 2, c = 2 }"), report));
  for (const char* text : {"expect = { d = 2 }", "expect = { name = 2 }"}) {
    EXPECT_THAT([&] { require_known_figures(parse(text), report); },
                ThrowsMessage<InputError>(HasSubstr("no figure of report.json")));
  }
}

TEST(Expectations, ThoseForOneHorizonHoldAtNoOther) {
  Scenario scenario = parse("expect = { a = 2, horizon_3 = { a = 1 }, horizon_0 = { b = 1 } }");
  scenario = parse_scenario(to_toml(scenario), "copy");
  const nlohmann::json report{{"a", 3}, {"b", 3}};
  EXPECT_THAT(missed_expectations(scenario, report),
              ElementsAre("b is 3, over the expected 1", "a is 3, over the expected 2"));
  scenario.timing.horizon_cycles = 3;
  EXPECT_THAT(missed_expectations(scenario, report),
              ElementsAre("a is 3, over the expected 1", "a is 3, over the expected 2"));
  EXPECT_THROW(parse("expect.horizon_4.a = 1"), InputError);
}

TEST(Resize, ScalesTheLoadWrapsSelectorsAndDropsLateFirings) {
  const Scenario small = resized(parse_scenario(R"(
      duration_s = 30
      array = {turbines = 400, hosts = 40}
      operators = {count = 40, setpoints_per_s = 200}
      event = [{at_s = 1, do = "pause", target = "host:13", for_ms = 50, every_s = 1, times = 20},
               {at_s = 9, do = "kill", target = "leader:399"}])",
                                                "test"),
                                 {.turbines = 20, .hosts = 5, .duration_s = 4});
  EXPECT_EQ(small.operators.count, 2);
  EXPECT_DOUBLE_EQ(small.operators.setpoints_per_s, 10);
  ASSERT_EQ(small.events.size(), 1U);
  EXPECT_EQ(small.events[0].times, 3U);
  EXPECT_EQ(to_string(small.events[0].target[0]), "host:3");
}

TEST(Resize, FitsEveryShippedScenarioToASmallMachine) {
  for (const auto& file : std::filesystem::directory_iterator{TIDAL_SOURCE_DIR "/scenarios"}) {
    if (file.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(resized(load_scenario(file), {.turbines = 8, .hosts = 6})) << file;
  }
}

}  // namespace

}  // namespace tidal::lab
