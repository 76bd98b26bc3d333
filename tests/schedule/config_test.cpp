#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "config/config.hpp"
#include "config/describe.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

constexpr auto example = TIDAL_SOURCE_DIR "/deploy/array.toml";

std::string refusal_of_example_with(std::string_view old_text, std::string_view new_text) {
  std::string text = read_text_file(example);
  text.replace(text.find(old_text), old_text.size(), new_text);
  return refusal_of([&] { plan(parse_config(text, "array.toml").array); });
}

// How a refusal begins if it is about the example's first line that starts so.
std::string place_of(const std::string& start) {
  const std::string text = read_text_file(example);
  const auto breaks_before = std::ranges::count(text.substr(0, text.find('\n' + start) + 1), '\n');
  return "array.toml:" + std::to_string(breaks_before + 1) + ": ";
}

TEST(Config, ExamplePlansAndShowsTheTrueDefaults) {
  const SiteConfig config = read_config(example);
  EXPECT_EQ(plan(config.array).units.size(), 12);
  EXPECT_EQ(config.array.timing, Timing{});
  const auto folder = std::filesystem::path{example}.parent_path();
  EXPECT_EQ(config.files.keyring, folder / SiteFiles{}.keyring);
  EXPECT_EQ(config.files.gateway_token, folder / SiteFiles{}.gateway_token);
  EXPECT_EQ(config.files.data, folder / SiteFiles{}.data);
}

TEST(Config, ReadsBackWhatItWrote) {
  SiteConfig written{loopback_config(600, 9, 3), {.data = "/var/a \"b\""}};
  written.array.timing = {40ms, 4ms, 3ms, 1500us, 1700us, 12.5, 2, 120ms};
  const SiteConfig read = parse_config(to_toml(written));
  EXPECT_EQ(plan(read.array).fingerprint, plan(written.array).fingerprint);
  EXPECT_EQ(read.array.timing, written.array.timing);
  EXPECT_EQ(read.files.data, written.files.data);
  EXPECT_EQ(to_toml(read), to_toml(written));
}

Timing timing_read_from(const std::string& keys) {
  std::string text = to_toml({loopback_config(3, 3)});
  const std::size_t table = text.find("[timing]");
  text.replace(table, text.find("\n\n", table) - table, "[timing]\n" + keys);
  return plan(parse_config(text).array).config.timing;
}

TEST(Config, DerivesTheTimingThatItLeavesOut) {
  EXPECT_EQ(timing_read_from("cycle_us = 4000\nnetwork_delay_us = 300"),
            (Timing{4ms, 400us, 1600us, 300us, 300us}));
  EXPECT_EQ(timing_read_from("cycle_us = 50000\nturbine_delay_us = 2000"),
            (Timing{50ms, 1ms, 4ms, 150us, 2ms}));
  EXPECT_EQ(timing_read_from("clock_bound_us = 250"), (Timing{10ms, 1ms, 250us, 150us, 150us}));
}

SiteConfig example_with_names(const std::string& lines) {
  return parse_config(read_text_file(example) + "[names]\n" + lines);
}

TEST(Config, ExpandsRangesOfNamesAndLeavesTheScheduleAsItWas) {
  const SiteConfig config =
      example_with_names("turbines = ['{A..B}{09..10}', '', 'w.{10..8}']\nhosts = 'ctl-{a..b}'");
  EXPECT_THAT(config.names.turbines,
              ElementsAre("A09", "A10", "B09", "B10", "", "w.10", "w.9", "w.8"));
  EXPECT_EQ(config.names.turbine(4), "4");
  EXPECT_EQ(config.names.host(1), "ctl-b");
  EXPECT_EQ(config.names.host(2), "2");
  EXPECT_EQ(plan(config.array).fingerprint, plan(read_config(example).array).fingerprint);
  EXPECT_EQ(parse_config(to_toml(config)).names, config.names);
}

TEST(Config, RefusesNamesThatCouldBeMistaken) {
  for (const auto& [line, complaint] : std::map<std::string, std::string>{
           {"turbines = ['A1', 'a{1..2}']", "`names.turbines` has \"a1\" twice"},
           {"hosts = 'h{0..6}'",
            "more names than the array's 6 hosts; the first too many is \"h6\""},
           {"turbines = 'T{0..99999}{0..99999}{0..99999}'", "more names than"},
           {"turbines = '7'", "has \"7\"; a name is"},
           {"turbines = 'A1..A9'", "a range is like"},
           {"turbines = 'A{1..z}'", "a range is like"},
           {"turbines = 'North pier'", "a name is"},
           {"turbines = '" + std::string(25, 'x') + "'", "24 at most"},
           {"turbine = 'A'", "is unknown"}}) {
    EXPECT_THAT(refusal_of([text = line] { example_with_names(text); }), HasSubstr(complaint));
  }
}

TEST(Config, TakesTheDemosNamesForMoreRowsThanThereAreLetters) {
  const SiteConfig config{loopback_config(600, 9, 3), {}, demo_names(600, 9)};
  const SiteNames names = parse_config(to_toml(config)).names;
  EXPECT_EQ(names.turbine(399), "T20");
  EXPECT_EQ(names.turbine(520), "AA01");
}

TEST(Config, NamesTheLineTheKeyAndTheRemedy) {
  EXPECT_EQ(refusal_of_example_with("turbines = 12", "turbines = 0"),
            place_of("turbines = 12") + "`turbines` must be a whole number from 1 to 10000");
  EXPECT_EQ(refusal_of_example_with("zone = \"north\"", "zoen = \"north\""),
            place_of("zone = \"north\"") +
                "`host.zoen` is unknown: the keys here are address, first_port, second_address, "
                "spare, zone");
  EXPECT_EQ(
      refusal_of_example_with("first_port = 20000", ""),
      place_of("[[host]]") + "`host.first_port` is missing: give a whole number from 1 to 65535");
  EXPECT_THAT(refusal_of_example_with("turbines = 12", "turbines ="),
              StartsWith(place_of("turbines = 12") + "not valid TOML"));
}

TEST(Config, RefusesValuesOfTheWrongKind) {
  EXPECT_THAT(refusal_of_example_with("= 12", "= 12.5"), HasSubstr("whole number"));
  EXPECT_THAT(refusal_of_example_with("= 12", "= \"12\""), HasSubstr("whole number"));
  EXPECT_THAT(refusal_of_example_with("ppm = 200", "ppm = nan"), HasSubstr("timing.drift_ppm"));
  EXPECT_THAT(refusal_of_example_with("ppm = 200", "ppm = true"), HasSubstr("timing.drift_ppm"));
  EXPECT_THAT(refusal_of_example_with("10.0.1.1", "north1"), HasSubstr("IPv4"));
  EXPECT_THAT(refusal_of_example_with("10.0.1.1", "239.0.1.1"), HasSubstr("multicast"));
  EXPECT_THAT(refusal_of_example_with("[[plant]]", "[plant]"), HasSubstr("write [[plant]]"));
  EXPECT_THAT(refusal_of_example_with("[timing]", "[[timing]]"), HasSubstr("write [timing]"));
  EXPECT_THAT(refusal_of_example_with("[timing]", "[timings]"), HasSubstr("`timings` is unknown"));
}

TEST(Config, RefusesTwoHostsWithTheSamePorts) {
  EXPECT_THAT(refusal_of_example_with("10.0.1.2", "10.0.1.1"),
              HasSubstr("two nodes would use 10.0.1.1:20000"));
}

TEST(Config, RefusesWhatIsNotAFile) {
  EXPECT_THAT(refusal_of([] { read_config("/no/such.toml"); }), HasSubstr("cannot read /no/such"));
  EXPECT_THAT(refusal_of([] { read_config("/"); }), HasSubstr("cannot read /"));
}

TEST(TomlTable, ReadsOneStringOrAListOfThem) {
  TomlTable table = TomlTable::parse("one = 'a'\ntwo = ['a', 'b']\nmixed = ['a', 1]", "text");
  EXPECT_THAT(table.texts("one"), ElementsAre("a"));
  EXPECT_THAT(table.texts("two"), ElementsAre("a", "b"));
  EXPECT_THAT(table.texts("absent"), ElementsAre());
  EXPECT_THAT(refusal_of([&] { table.texts("mixed"); }), StartsWith("text:3: `mixed`"));
}

TEST(TomlTable, ListsTheChoicesThatWouldDo) {
  TomlTable table = TomlTable::parse("tide = 'ebb'", "text");
  EXPECT_EQ(table.choice("tide", {"flood", "ebb"}), 1);
  EXPECT_THAT(refusal_of([&] {
                table.choice("tide", {"neap", "spring"});
              }),
              HasSubstr(R"(must be one of "neap", "spring")"));
}

TEST(Address, IsExactlyFourDecimalBytes) {
  EXPECT_EQ(parse_ip("10.0.255.7"), 0x0a00ff07);
  EXPECT_EQ(format_ip(0x0a00ff07), "10.0.255.7");
  for (const char* text : {"", "1.2.3", "1.2.3.", "1.2.3.4.", "1.2.3.4.5", "1..3.4", "1.2.3.256",
                           "1.2.3.-4", "1.2.3.010", " 1.2.3.4", "1.2.3.4:80"}) {
    EXPECT_EQ(parse_ip(text), std::nullopt) << text;
  }
}

TEST(Description, ListsEveryUnitsHostsInJson) {
  const Schedule schedule = plan(loopback_config(7, 5));
  const auto units = nlohmann::json::parse(describe_in_json(schedule)).at("units");
  ASSERT_EQ(units.size(), 7);
  const auto& replicas = schedule.units[6].replicas;
  EXPECT_EQ(units[6].at("turbine"), 6);
  EXPECT_THAT(units[6].at("hosts").get<std::vector<HostId>>(),
              ElementsAre(replicas[0].host, replicas[1].host, replicas[2].host));
}

TEST(Description, SaysWhatTheLossOfHostsWouldCost) {
  const std::string text = describe(plan(loopback_config(5, 3, 3)));
  EXPECT_THAT(text, HasSubstr("losing any one zone stops no turbine"));
  EXPECT_THAT(text, HasSubstr("losing two hosts stops at most 5; 3 of the 3 pairs stop any"));
}

TEST(TheRestartRules, IsReadWrittenAndPartOfTheFingerprintOnlyIfItIsGiven) {
  const SiteConfig without{loopback_config(3, 3)};
  const auto with = [&](const std::string& keys) {
    return parse_config(to_toml(without) + "[restart]\n" + keys, "array.toml");
  };
  EXPECT_EQ(parse_config(to_toml(without), "array.toml").array.timing.restart, std::nullopt);
  EXPECT_EQ(with("after_s = 5").array.timing.restart, (RestartRules{5s, 5s, 3}));
  const SiteConfig whole = with("after_s = 1.5\nstagger_s = 0\nper_day = 10");
  EXPECT_EQ(parse_config(to_toml(whole), "array.toml").array.timing.restart,
            (RestartRules{1'500ms, 0s, 10}));
  EXPECT_NE(plan(whole.array).fingerprint, plan(with("").array).fingerprint);
  for (const std::string bad :
       {"after_s = 0", "per_day = 0", "per_day = 11", "stagger_s = -1", "daily = 1"}) {
    EXPECT_THAT(refusal_of([&] { with(bad); }), HasSubstr(bad.substr(0, bad.find(' '))));
  }
}

}  // namespace
}  // namespace tidal
