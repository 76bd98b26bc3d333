#include <fmt/format.h>

#include "turbine/fixtures.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

std::string refusal_of(const std::string& text) {
  try {
    parsed(text);
    return "it was accepted";
  } catch (const InputError& error) {
    return error.what();
  }
}

const std::string library = std::string{"[library]\npath = 'x.so'"} + protection;

TEST(TurbineMap, HasTheStandardSignalsByDefault) {
  const SignalSet signals = parsed(library).declared.signals;
  EXPECT_EQ(signals.inputs.size(), 5);
  EXPECT_EQ(signals.outputs.size(), 3);
  EXPECT_EQ(signals.inputs[standard_input::rotor_speed].to_counts(1.204), 1'204'000);
}

TEST(TurbineMap, GivesTheSameCountsInAnyUnit) {
  const SignalSet signals =
      parsed(replaced(library, "[ratings]", "[ratings]\npower_w = 1_000_000") + R"(
    unit = "RPM"
    [[input]]
    name = " Power"
    unit = "KW "
    [[output]]
    name = "pitch-demand"
    unit = "rad")")
          .declared.signals;
  const InputSignal& power = signals.inputs.at(standard_input::power);
  const InputSignal& speed = signals.inputs.at(standard_input::rotor_speed);
  const OutputSignal& pitch = signals.outputs.at(standard_output::pitch_demand);
  EXPECT_EQ(describe_range(power, -300), "is out of range: -300 kW is not within -250 to 4000 kW");
  EXPECT_EQ(power.to_counts(-2), -2'000);
  EXPECT_EQ(speed.to_counts(30), 3'141'593);
  EXPECT_NEAR(*speed.max_change_per_s, 95.5, 0.1);
  EXPECT_EQ(pitch.to_counts(*pitch.safe), 90'000);
}

TEST(TurbineMap, TakesClassesAndThresholdsInTheSignalsOwnUnits) {
  const SignalSet signals = parsed(library + R"(
    [[input]]
    name = "power"
    unit = "kW"
    class = " Stop"
    warn_above = 520
    trip_below = -100
    [[fault]]
    name = "filter"
    class = "warn")")
                                .declared.signals;
  const InputSignal& power = signals.inputs.at(standard_input::power);
  EXPECT_EQ(power.stop_class, StopClass::stop);
  EXPECT_THAT(std::vector(power.thresholds.begin(), power.thresholds.end()),
              testing::ElementsAre(testing::FieldsAre(StopClass::warn, true, 520'000),
                                   testing::FieldsAre(StopClass::trip, false, -100'000)));
  EXPECT_EQ(signals.faults.at(0).stop_class, StopClass::warn);
  EXPECT_EQ(signals.inputs.at(standard_input::pitch).stop_class, StopClass::trip);
}

TEST(TurbineMap, RefusesABadClassOrThresholdWithItsLine) {
  const std::string oil = "\n[[input]]\nname = 'oil'\nunit = 'degC'\nmin = 0\nmax = 120\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {oil + "class = 'halt'", "class`"},
      {oil + "stop_above = 120", "must lie inside the range of oil"},
      {oil + "stop_above = nan", "stop_above`"},
      {oil + "warn_above = 90\nstop_above = 80", "must be above `warn_above`"},
      {oil + "warn_above = 20\ntrip_below = 30", "must be below `warn_above`"},
      {"\n[[input]]\nname = 'pitch'\nclass = 'warn'", "cannot run without pitch"},
      {"\n[[input]]\nname = 'flow'\nstop_below = -1", "must lie inside the range of flow"},
      {"\n[[input]]\nname = 'pitch'\ntrip_above = 80", "could then never start"},
      {"\ntrip_below = 0.2", "could then never start"},
      {"\nstop_above = 1.3", "never restarts by itself"}};
  for (const auto& [keys, complaint] : cases) {
    const std::string text = library + keys;
    const std::string line = fmt::format(":{}: ", std::ranges::count(text, '\n') + 1);
    EXPECT_THAT(refusal_of(text), testing::AllOf(HasSubstr(line), HasSubstr(complaint)));
  }
}

TEST(TurbineMap, TakesACrossCheckInTheOtherInputsUnit) {
  const SignalSet signals = parsed(library + R"(
    [[input]]
    name = "blade_moment"
    unit = "Nm"
    min = -3e9
    max = 3e9
    stuck_after_ms = 500
    moves_with = "power"
    moves_by = 50
    [[input]]
    name = "power"
    unit = "kW")")
                                .declared.signals;
  const InputSignal& moment = signals.inputs.at(5);
  EXPECT_EQ(moment.cross_checks.at(0).other, standard_input::power);
  EXPECT_EQ(moment.cross_checks.at(0).counts, 50'000);
  EXPECT_TRUE(moment.is_in_range(3e9));
  EXPECT_FALSE(moment.is_in_range(3.1e9));
}

TEST(TurbineMap, Takes64InputsAnd16OutputsAnd32FaultsButNoMore) {
  const auto section = [](std::string_view kind, int number) {
    return fmt::format("[[{0}]]\nname = '{0}{1}'\n{2}", kind, number,
                       kind == "fault" ? "" : "unit = ''\nmin = 0\nmax = 1\n");
  };
  std::string text = library;
  for (const auto& [kind, count] : {std::pair{"input", 59}, {"output", 13}, {"fault", 32}}) {
    for (int number = 0; number < count; ++number) text += section(kind, number);
    EXPECT_THAT(refusal_of(text + section(kind, count)), testing::HasSubstr("is one too many"));
  }
  DeviceValues device;
  const SignalSet signals = parsed(text).declared.signals;
  device.channels.at(signals.second_speed_index() - 1).value = 1;
  const SignalSample sample = SensorMonitor{signals}.examine(device, {}, 10ms);
  EXPECT_EQ(describe(sample.alarm.value(), signals), "the turbine reports the fault fault31");
  device.channels.back().value = 0;
  EXPECT_EQ(describe(SensorMonitor{signals}.examine(device, {}, 10ms).alarm.value(), signals),
            "overspeed_switch has tripped");
}

TEST(TurbineMap, MustHaveTheSitesRatingsAndSignals) {
  const TurbineMap map = parsed(example_map());
  const SignalCatalog signals = catalog_of(map.declared.signals);
  require_fit(map, reference_model, signals);
  EXPECT_THAT([&] { require_fit(map, {.power_w = 400'000}, signals); },
              ThrowsMessage<InputError>(StartsWith("map.toml has other ratings")));
  EXPECT_THAT([&] { require_fit(map, reference_model, {}); },
              ThrowsMessage<InputError>(HasSubstr("[[fault]]")));
}

TEST(TurbineMap, MayNotNameAnotherTurbinesDevice) {
  std::vector maps{parsed(example_map()), parsed(replaced(example_map(), "502", "503"))};
  require_separate_devices(maps);
  maps.push_back(parse_turbine_map(example_map(), "copy.toml"));
  EXPECT_THAT([&] { require_separate_devices(maps); },
              ThrowsMessage<InputError>(
                  StartsWith("copy.toml:4: `modbus.host` is the same device as in map.toml:4")));
}

TEST(TurbineMap, MayShareAPlcButNoOutputOrRotorSensor) {
  const auto moved = [](std::initializer_list<int> addresses) {
    std::string text = example_map();
    for (const int at : addresses) {
      text = replaced(text, fmt::format("address = {}\n", at),
                      fmt::format("address = {}\n", at + 200));
    }
    return text;
  };
  const auto beside_the_example = [](const std::string& text) {
    return [text] { require_separate_devices(std::vector{parsed(example_map()), parsed(text)}); };
  };
  const auto names = [](const char* overlap) {
    return ThrowsMessage<InputError>(HasSubstr(overlap));
  };
  const std::string apart = moved({1, 2, 3, 5, 9, 10, 100, 101, 102, 103});
  EXPECT_NO_THROW(beside_the_example(apart)());
  EXPECT_THAT(beside_the_example(moved({103})), names("pitch_demand at address 100 overlaps"));
  EXPECT_THAT(beside_the_example(moved({100, 101, 102, 103})), names("rotor_speed at address 1"));
  EXPECT_THAT(beside_the_example(replaced(apart, "= 209", "= 9")), names("second_speed at"));
  EXPECT_THAT(beside_the_example(replaced(apart, "= 210", "= 10")), names("overspeed_switch at"));
  EXPECT_THAT(beside_the_example(replaced(apart, "= 302", "= 4")), names("overlaps torque"));
  EXPECT_THAT(beside_the_example(replaced(example_map(), "502", "502\nunit_id = 0")),
              names("the heartbeat"));
  EXPECT_THAT(beside_the_example(replaced(example_map(), "127.0.0.1", "::ffff:7f00:1")),
              names("the heartbeat"));
}

TEST(TurbineMap, RefusesASignalThatWouldBeRounded) {
  for (const char* kind : {"input", "output"}) {
    const auto word = [&](std::string_view keys) {
      return refusal_of(fmt::format("{}[[{}]]\nname='w'\naddress=104\ntype='uint32'\nmin=0\n{}",
                                    example_map(), kind, keys));
    };
    EXPECT_THAT(word("unit=''\nmax=4294967295"), HasSubstr("would round w to steps of 10"));
    EXPECT_THAT(word("unit='kWh'\nmax=4e6\nscale=0.001"), HasSubstr("to steps of 0.01, but"));
    EXPECT_EQ(word("unit='kWh'\nmax=1e6\nscale=0.001"), "it was accepted");
  }
  EXPECT_THAT(refusal_of(library + "[[output]]\nname='w'\nunit='Pa'\nmin=0\nmax=4e9\nsafe=6"),
              HasSubstr("`output.safe` would be written as 10"));
}

TEST(TurbineMap, ThatRoundsAMeasurementStillServesAPlantWithAWarning) {
  const std::string text =
      example_map() + "[[input]]\nname='w'\naddress=104\nunit='kWh'\nmin=0\nmax=4294967295\ntype=";
  const auto maps = read_pinned_maps(
      {{"site/maps/0.toml", text + "'uint32'"}}, "site", std::array<TurbineId, 1>{},
      one_type(reference_model, catalog_of(parsed(text + "'float32'").declared.signals)));
  EXPECT_THAT(maps.sound.at(0).declared.warnings,
              testing::ElementsAre(HasSubstr("would round w to steps of 10")));
}

TEST(TurbineMap, MayNotGiveALibraryAnotherTurbinesSettings) {
  const std::string first = replaced(library, "'x.so'", "'x.so'\nsettings = 'a'");
  std::vector maps{parsed(first), parsed(replaced(first, "'a'", "'b'"))};
  require_separate_devices(maps);
  for (const char* same : {"'a'", "'a/'", "'./a'"}) {
    maps.back() = parse_turbine_map(replaced(first, "'a'", same), "copy.toml");
    EXPECT_THAT(
        [&] { require_separate_devices(maps); },
        ThrowsMessage<InputError>(StartsWith("copy.toml:3: `library.settings` is the same")));
  }
}

std::string example_without_protection() {
  const std::string text = example_map();
  return text.substr(0, text.find("[second_speed]"));
}

TEST(TurbineMap, ForOneSpeedIsRefusedWithAllThatThereIsToAdd) {
  EXPECT_THAT(
      refusal_of(example_without_protection()),
      testing::MatchesRegex("map.toml: a real turbine needs two speeds .*: add "
                            ".second_speed., .*`address`.*`step`.*; and .overspeed_switch.*"));
  EXPECT_THAT(refusal_of("[library]\npath = 'x.so'"),
              HasSubstr(R"([[input]] with name = "rotor_speed", `update_ms`)"));
  const std::string text = example_map();
  EXPECT_THAT(refusal_of(text.substr(0, text.find("[overspeed_switch]"))),
              HasSubstr("add [overspeed_switch]"));
  EXPECT_THAT(refusal_of(text.substr(0, text.find("[ratings]"))),
              HasSubstr("`ratings.pitch_bandwidth_hz` is missing: state the pitch drive's"));
}

TEST(TurbineMap, StatesEachFigureOfTheContractAndIsRefusedOneStepBeyondIt) {
  const auto with = [](std::string_view first, std::string_view second, int poll_ms = 10) {
    return refusal_of(fmt::format(
        "[library]\npath = 'x.so'\npoll_ms = {}\n[overspeed_switch]\n[second_speed]\n{}\n"
        "[ratings]\npitch_bandwidth_hz = 1\n[[input]]\nname = 'rotor_speed'\n{}",
        poll_ms, second, first));
  };
  const auto keys = [](int update_ms, int filter_ms, double step) {
    return fmt::format("update_ms = {}\nfilter_ms = {}\nstep = {}\n", update_ms, filter_ms, step);
  };
  const std::string quick = keys(10, 0, 0);
  EXPECT_EQ(with(keys(60, 50, 0.01204), keys(60, 40, 0.02408)), "it was accepted");
  EXPECT_EQ(with(keys(10, 0, 0.1) + "unit = 'rpm'", keys(10, 0, 0.2) + "unit = 'rpm'", 60),
            "it was accepted");
  EXPECT_THAT(with(keys(60, 51, 0), quick), HasSubstr("come to 131 ms"));
  EXPECT_THAT(with(quick, quick, 61), HasSubstr("come to 132 ms"));
  EXPECT_THAT(with(keys(300, 0, 0), quick), HasSubstr("measure the speed more often"));
  EXPECT_THAT(with(keys(10, 0, 0.0121), quick), HasSubstr("of rotor_speed must be at most 1%"));
  EXPECT_THAT(with(keys(10, 0, 1) + "unit = 'rpm'", quick), HasSubstr("or 0.115 rpm"));
  EXPECT_THAT(with(quick, keys(60, 41, 0)), HasSubstr("come to 101 ms, and the most is 100"));
  EXPECT_THAT(with(quick, keys(10, 0, 0.0241)), HasSubstr("of second_speed must be at most 2%"));
  for (const char* key : {"update_ms", "filter_ms", "step"}) {
    const std::string lacking = replaced(quick, key, "#");
    EXPECT_THAT(with(lacking, quick), HasSubstr(fmt::format("`input.{}` is missing", key)));
    EXPECT_THAT(with(quick, lacking), HasSubstr(fmt::format("`second_speed.{}` is missing", key)));
  }
}

// Stored stops name a signal by its place among the declared ones.
TEST(TurbineMap, KeepsASitesOwnSignalsOfTheSameNamesAndAddresses) {
  const std::string own =
      "[[input]]\nname='second_speed'\nunit='rad/s'\nmin=-1\nmax=4\naddress=9\ntype='int16'\n"
      "scale=0.001\n[[fault]]\nname='overspeed'\naddress=10\ninverted=true\n";
  const SignalCatalog catalog = catalog_of(parsed(example_map() + own).declared.signals);
  EXPECT_EQ(catalog.inputs.size(), 2);
  EXPECT_EQ(describe({SensorRule::reported, 7}, catalog), "the turbine reports the fault leak");
  EXPECT_EQ(describe({SensorRule::reported, 8}, catalog),
            "the turbine reports the fault overspeed");
  EXPECT_EQ(describe({SensorRule::stale, second_speed_channel}, catalog), "second_speed is stale");
}

TEST(TurbineMap, RefusesEachMistakeWithItsLine) {
  // What to replace in the example, with what, and how the message begins.
  const std::vector<std::array<const char*, 3>> mistakes{
      {"[modbus]", "[modbsu]", "3: `modbsu` is unknown"},
      {"[modbus]", "[library]\n[modbus]", "3: `library` cannot be used with"},
      {"127.0.0.1", "127.0.0.010", "4: `modbus.host` must be an IP address"},
      {"port = 502", "unit_id = 250", "5: `modbus.unit_id` is reserved"},
      {"heartbeat_address = 103", "", "3: `modbus.heartbeat_address` is missing"},
      {"= 103", "= 102", "71: `output.address` of brake overlaps the heartbeat"},
      {"scan_counter_address", "#", "3: `modbus.scan_counter_address` is missing: give a register"},
      {"address = 8", "address = 103", "8: `modbus.scan_counter_address` is the heartbeat's"},
      {"address = 8", "address = 100", "60: `output.address` of pitch_demand overlaps the scan"},
      {"address = 8", "address = 0", "12: `input.address` of flow overlaps the scan counter"},
      {"scale = 0.001", "scale = 0,001", "14: not valid TOML"},
      {"scale = 0.001", "scale = 0", "14: `input.scale` must not be 0"},
      {"scale = 0.001", "scael = 0.001", "14: `input.scael` is unknown"},
      {"type = \"int16\"", "", "10: `input.type` is missing"},
      {"\"rotor_speed\"", "\"Flow\"", "17: `input.name` is flow, as is another"},
      {"rotor_speed", "rotorspeed", "17: `input.name` is rotorspeed, which is not a standard"},
      {"\"leak\"", "\"brake\"", "54: `fault.name` is brake, as is another"},
      {"\"torque\"", "\"t\"\nunit = ''\nmin = 0\nmax = 1",
       "3: `modbus` needs the address of torque"},
      {"address = 5", "address = 4", "39: `input.address` of power overlaps torque, at 3 and the"},
      {"address = 5", "address = 65535", "39: `input.address` must be a whole number"},
      {"\"kW\"", "\"kVA\"", "38: `input.unit` of power must be one of"},
      {"\"int32\"", "\"int16\"\nscale = 0.1", "34: `input.type` holds only -3276.8 to 3276.7"},
      {"max = 120", "max = -5", "46: `input.max` must be above"},
      {"update_ms = 1000", "stuck_after_ms = 20", "47: `input.stuck_after_ms` must be 0, or"},
      {"update_ms = 1000", "moves_with = 'oil'", "47: `input.moves_with` must be the name of"},
      {"bit = 3", "type = 'float32'", "56: `fault.type` must be \"bool\""},
      {"\"uint16\"", "\"uint16\"\nscale = -1", "67: `output.type` holds only -65535 to 0"},
      {"address = 100", "address = 100\nmax = 30", "61: `output.max` must be at least 90"},
      {"100\ntype = \"int16\"\nscale = 0.01", "100\ntype = \"int16\"",
       "61: `output.type` moves pitch_demand in steps of 1 deg"},
      {"\"bool\"", "\"bool\"\nbit = 1", "73: `output.bit` cannot be written alone"},
      {"\"bool\"", "\"bool\"\ntable = 'discrete'", "73: `output.table` can only be read"},
      {"\"bool\"", "\"bool\"\nsafe = 2", "73: `output.safe` must be a number from 0 to 1"},
      {"address = 9", "address = 1", "75: `second_speed.address` of second_speed overlaps rotor_"},
      {"address = 10\n", "address = 9\n", "83: `overspeed_switch.address` of overspeed_switch"},
      {"address = 10\n", "address = 10\ninverted = true",
       "84: `overspeed_switch.inverted` must go"},
      {"step = 0.001", "step = 0.0005", "23: `input.step` of rotor_speed is finer than its"},
      {"[second_speed]", "[[second_speed]]", "74: `second_speed` must be"},
  };
  for (const auto& [old, with, message] : mistakes) {
    EXPECT_THAT(refusal_of(replaced(example_map(), old, with)),
                StartsWith(std::string{"map.toml:"} + message));
  }
}

}  // namespace
}  // namespace tidal
