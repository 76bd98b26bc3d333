#include <fmt/format.h>
#include <sys/resource.h>

#include "turbine/fixtures.hpp"

namespace tidal {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Optional;
using testing::StartsWith;
using enum ModbusTable;
using Words = std::vector<std::uint16_t>;

Words read_words(ModbusConnection& connection, ModbusTable table, int address, std::size_t count) {
  Words words(count);
  const auto failure = connection.read(table, address, words);
  EXPECT_FALSE(failure) << failure->text;
  return words;
}

ModbusFailure failure_of_read(ModbusConnection& connection) {
  Words words(8);
  return connection.read(holding, 0, words).value_or(ModbusFailure{"it succeeded"});
}

// From sections 6.1 to 6.4, 6.11 and 6.12 of the Modbus Application Protocol Specification V1.1b3.
TEST(ModbusConnection, MatchesTheExamplesOfTheSpecification) {
  Plc plc;
  ModbusConnection connection{plc.address()};
  plc.ask("set coil 19 1 0 1 1 0 0 1 1 1 1 0 1 0 1 1 0 1 0 1");
  EXPECT_EQ(read_words(connection, coil, 19, 19),
            (Words{1, 0, 1, 1, 0, 0, 1, 1, 1, 1, 0, 1, 0, 1, 1, 0, 1, 0, 1}));
  plc.ask("set discrete 196 0 0 1 1 0 1 0 1 1 1 0 1 1 0 1 1 1 0 1 0 1 1");
  EXPECT_EQ(read_words(connection, discrete, 196, 22),
            (Words{0, 0, 1, 1, 0, 1, 0, 1, 1, 1, 0, 1, 1, 0, 1, 1, 1, 0, 1, 0, 1, 1}));
  plc.ask("set holding 107 0x022B 0 0x64");
  EXPECT_EQ(read_words(connection, holding, 107, 3), (Words{555, 0, 100}));
  plc.ask("set input 8 10");
  EXPECT_EQ(read_words(connection, input, 8, 1), Words{10});
  EXPECT_FALSE(connection.write(coil, 19, Words{1, 0, 1, 1, 0, 0, 1, 1, 1, 0}));
  EXPECT_FALSE(connection.write(holding, 1, Words{0x000A, 0x0102}));
  EXPECT_EQ(plc.ask("requests"),
            "ff0100130013 ff0200c40016 ff03006b0003 ff0400080001 ff0f0013000a02cd01 "
            "ff100001000204000a0102");
}

TEST(ModbusConnection, ReportsEachExceptionAndKeepsTheConnection) {
  Plc plc;
  ModbusConnection connection{plc.address()};
  for (const int code : {1, 2, 3, 4, 5, 6, 8, 10, 11}) {
    plc.ask(fmt::format("next {}", code));
    const ModbusFailure failure = failure_of_read(connection);
    EXPECT_EQ(failure.exception, code);
    EXPECT_THAT(failure.text, HasSubstr(fmt::format("exception {} (", code)));
  }
  EXPECT_EQ(read_words(connection, holding, 2, 1), Words{9000});
  EXPECT_EQ(plc.ask("connections"), "1");
}

TEST(ModbusConnection, TakesNoBrokenReplyAndConnectsAgain) {
  Plc plc;
  ModbusConnection connection{plc.address()};
  for (const std::string how :
       {"drop", "cut", "wrong_id", "wrong_function", "too_few", "too_many", "0", "99"}) {
    plc.ask("next " + how);
    EXPECT_THAT(failure_of_read(connection).text,
                StartsWith(how == "drop" || how == "cut" ? "the connection broke" : "a malformed"));
    EXPECT_EQ(read_words(connection, holding, 2, 1), Words{9000}) << how;
  }
  EXPECT_EQ(plc.ask("connections"), "9");
}

TEST(ModbusConnection, TakesNoReplyWithAnotherProtocolLengthUnitOrAddress) {
  Plc plc;
  ModbusConnection connection{plc.address()};
  for (const int byte : {2, 3, 4, 5, 6}) {
    plc.ask(fmt::format("next flip_{}", byte));
    EXPECT_THAT(failure_of_read(connection).text, StartsWith("a malformed")) << byte;
  }
  for (const int byte : {6, 8, 9, 10, 11}) {
    plc.ask(fmt::format("next flip_{}", byte));
    EXPECT_TRUE(connection.write(holding, 100, Words{1})) << byte;
  }
}

TEST(ModbusConnection, WaitsForASlowReplyThatComesInPieces) {
  Plc plc;
  ModbusConnection connection{plc.address()};
  plc.ask("delay 12");
  plc.ask("next pieces");
  EXPECT_EQ(read_words(connection, holding, 1, 2), (Words{1, 9000}));
}

TEST(ModbusConnection, NeverTakesALateReplyForTheNext) {
  Plc plc;
  ModbusConnection connection{plc.address(50ms)};
  plc.ask("next late");
  // On a busy machine, a request may be given up and discarded before the PLC has seen it.
  ASSERT_TRUE(eventually([&] {
    EXPECT_THAT(failure_of_read(connection).text, testing::Not(StartsWith("a malformed")));
    return !plc.ask("requests").empty();
  }));
  plc.ask("set holding 0 7");
  Words words(8);
  ASSERT_TRUE(eventually([&] {
    const auto failure = connection.read(holding, 0, words);
    EXPECT_THAT(failure.value_or(ModbusFailure{}).text, testing::Not(StartsWith("a malformed")));
    return !failure;
  }));
  EXPECT_EQ(words[0], 7);
}

TEST(ModbusConnection, KeepsOneThatIsSlowToOpenThroughOneMissingReply) {
  Plc plc;
  plc.ask("accept 1000");
  ModbusConnection connection{plc.address()};
  Words words(1);
  ASSERT_FALSE(connection.read(holding, 0, words));
  const auto is_given_up = [&] {
    connection.give_up_waiting_at(std::chrono::steady_clock::now() + 300ms);
    const bool has_failed = connection.read(holding, 0, words).has_value();
    connection.give_up_waiting_at(WriteDeadline::max());
    return has_failed;
  };
  for (const std::string how : {"lost", "late"}) {
    plc.ask("next " + how);
    EXPECT_TRUE(is_given_up());
    EXPECT_FALSE(connection.read(holding, 2, words));
    EXPECT_EQ(words[0], 9000);
    EXPECT_EQ(plc.ask("connections"), "1") << how;
  }
  plc.ask("next lost lost");
  EXPECT_TRUE(is_given_up() && is_given_up());
  EXPECT_FALSE(connection.read(holding, 0, words));
  EXPECT_EQ(plc.ask("connections"), "2");
}

TEST(ModbusConnection, GivesANewOneTimeToOpenHoweverSoonAReplyIsWanted) {
  Plc plc;
  plc.ask("accept 120");
  EXPECT_TRUE(eventually([&] {
    ModbusConnection connection{plc.address()};
    connection.give_up_waiting_at(std::chrono::steady_clock::now() + 100ms);
    return !connection.write(holding, 100, Words{1});
  }));
}

TEST(ModbusConnection, GivesUpOnAReplyThatTrickles) {
  Plc plc;
  std::string all_registers = "set holding 0";
  for (int count = 0; count < 125; ++count) all_registers += " 0";
  plc.ask(all_registers);
  plc.ask("next trickle");  // 26 s in all, with no gap as long as the timeout
  ModbusConnection connection{plc.address(200ms)};
  Words words(125);
  EXPECT_TRUE(connection.read(holding, 0, words));
}

TEST(ModbusConnection, SaysThatADeviceIsDown) {
  const Plc plc{"--down"};
  ModbusConnection connection{plc.address()};
  EXPECT_EQ(
      failure_of_read(connection).text,
      fmt::format("cannot connect to 127.0.0.1 port {} (Connection refused)", plc.address().port));
}

TEST(ModbusConnection, TakesAMissingInterfaceForADeviceThatIsDown) {
  const std::string host = "fe80::5%absent0";
  EXPECT_NO_THROW(parsed(replaced(example_map(), "127.0.0.1", host)));
  EXPECT_FALSE(is_ip_address("fe80::5%") || is_ip_address("plc%eth0") || is_ip_address("f::x%lo"));
  ModbusConnection connection{{host}};
  EXPECT_THAT(failure_of_read(connection).text, HasSubstr("no such interface"));
}

TEST(AbsentUnit, IsSparedAfterMoreThanOneLostReplyIfItsGatewaySaysThatItIsSilent) {
  const AbsentUnit::Instant start{1h};
  for (const bool gateway_says_so : {true, false}) {
    AbsentUnit unit;
    unit.on_silence(start, start + 120ms, gateway_says_so);
    EXPECT_TRUE(unit.may_be_asked(start + 120ms));
    unit.on_silence(start + 120ms, start + 160ms, false);
    EXPECT_EQ(unit.may_be_asked(start + 500ms), !gateway_says_so);
    EXPECT_TRUE(unit.may_be_asked(start + 560ms));
    unit.on_answer();
    unit.on_silence(start + 1s, start + 1'080ms, true);
    EXPECT_TRUE(unit.may_be_asked(start + 1'080ms));
  }
}

// A stall lets it ask again, but only once for each pause that has passed.
TEST(ModbusConnection, LeavesAGatewayAloneThatCannotReachItsUnitThoughDemandsStillCome) {
  Plc gateway;
  ModbusConnection connection{gateway.address()};
  gateway.ask("silent 255");
  const auto began = std::chrono::steady_clock::now();
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(failure_of_read(connection).exception, 11);
    EXPECT_TRUE(connection.write(holding, 100, Words{1}));
  }
  const auto pauses = (std::chrono::steady_clock::now() - began) / 400ms;
  EXPECT_LE(std::ranges::count(gateway.ask("requests"), ' ') + 1, 2 + pauses);
  gateway.ask("silent");
  EXPECT_TRUE(eventually([&] { return !connection.write(holding, 100, Words{1}); }));
}

TEST(ModbusConnection, RefusesADescriptorThatWouldOverflowLibmodbus) {
  const Plc plc;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<int> taken(FD_SETSIZE);
  for (int& descriptor : taken) descriptor = ::dup(STDERR_FILENO);
  ModbusConnection connection{plc.address()};
  const std::string text = failure_of_read(connection).text;
  for (const int descriptor : taken) ::close(descriptor);
  EXPECT_THAT(text, HasSubstr("Too many open files"));
}

TEST(ModbusPoint, CodesEachTypeInBothWordOrders) {
  using enum PointType;
  const auto expect = [](const ModbusPoint& point, PointWords words, double value) {
    EXPECT_DOUBLE_EQ(point.decode(words), value);
    EXPECT_EQ(point.encode(value), words) << value;
  };
  expect({.type = int16, .scale = 0.001}, {0xF7CC}, -2.1);
  expect({.type = uint16, .scale = -0.5, .offset = 10}, {0xFFFE}, -32'757);
  expect({.type = int32}, {0xFFFF, 0xF830}, -2'000);
  expect({.type = uint32, .word_order = WordOrder::low_first}, {1, 0x8000}, 2'147'483'649);
  expect({.type = float32}, {0x4020, 0}, 2.5);
  expect({.type = float32, .word_order = WordOrder::low_first}, {0, 0xC020}, -2.5);
  expect({.type = boolean, .scale = -1, .offset = 1}, {0}, 1);
  EXPECT_EQ((ModbusPoint{.type = boolean, .bit = 3}.decode({0xFFF7})), 0);
  EXPECT_EQ((ModbusPoint{.type = boolean, .bit = 15}.decode({0x8000})), 1);
}

TEST(ModbusPoint, RoundsAndSaturatesInsteadOfWrapping) {
  EXPECT_EQ(ModbusPoint{}.encode(6.6), PointWords{7});
  EXPECT_EQ(ModbusPoint{}.encode(-1), PointWords{0});
  EXPECT_EQ(ModbusPoint{.type = PointType::int16}.encode(4e4), PointWords{0x7FFF});
}

TEST(ModbusBlocks, SplitNoPointAndSpanOnlyAllowedGaps) {
  std::vector<ModbusPoint> points{{input, 0}, {holding, 131}};
  for (int index = 0; index < 64; ++index) points.push_back({holding, 2 * index, PointType::int32});
  const auto plan = [&](int max_gap) {
    std::string text;
    for (const ModbusBlock& block : plan_blocks(points, 125, max_gap)) {
      text += fmt::format("{}+{} ", block.address, block.count);
    }
    return text;
  };
  EXPECT_EQ(plan(2), "0+124 124+4 131+1 0+1 ");
  EXPECT_EQ(plan(3), "0+124 124+8 0+1 ");
}

TEST(ModbusDriver, ReadsEachSignalInItsUnit) {
  Plc plc;
  plc.ask("set holding 7 8 40000");
  std::vector<double> values;
  for (const ChannelRead& read : open_driver(parsed(plc.map()))->read()) {
    values.push_back(read.value.value_or(1e9));
  }
  EXPECT_THAT(values,
              ElementsAre(DoubleEq(-2.1), 0.001, 90, -40, -2, DoubleEq(41.5), 1, 0.001, 1, 40'001));
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff0400140001");
}

TEST(ModbusDriver, ReadsAScanCounterAmongTheInputRegisters) {
  Plc plc;
  plc.ask("set input 21 77");
  const auto map = replaced(plc.map(), "address = 8", "address = 21\nscan_counter_table = 'Input'");
  EXPECT_EQ(open_driver(parsed(map))->read().back().value, 77);
}

TEST(ModbusDriver, BlamesOnlyTheAddressThatIsMissing) {
  Plc plc;
  plc.ask("remove holding 2");
  const std::vector<ChannelRead> reads = open_driver(parsed(plc.map()))->read();
  for (std::size_t index = 0; index < reads.size(); ++index) {
    EXPECT_EQ(reads[index].value.has_value(), index != standard_input::pitch) << index;
  }
}

TEST(ModbusDriver, AsksNoMoreInAPollOnceTheConnectionBreaks) {
  Plc plc;
  plc.ask("next drop");
  for (const ChannelRead& read : open_driver(parsed(plc.map()))->read()) EXPECT_FALSE(read.value);
  EXPECT_EQ(plc.ask("requests"), "ff030000000b");
}

TEST(ModbusDriver, WritesNeighbouringOutputsAndTheHeartbeatAtOnce) {
  Plc plc;
  EXPECT_EQ(
      open_driver(parsed(plc.map()))->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max()),
      std::nullopt);
  EXPECT_EQ(plc.ask("requests"), "ff100064000408039d206c00000001");
}

TEST(ModbusDriver, FeedsTheHeartbeatOnlyIfEveryOutputWasTaken) {
  Plc plc;
  plc.ask("set holding 50 0");
  const auto driver = open_driver(parsed(replaced(plc.map(), "= 103", "= 50")));
  const std::vector outputs{9.25, 8300.0, 0.0};
  plc.ask("next 4");
  EXPECT_THAT(driver->write(outputs, WriteDeadline::max()),
              Optional(HasSubstr("address 100: the device answers")));
  EXPECT_EQ(plc.ask("get holding 50 1"), "0");
  EXPECT_EQ(driver->write(outputs, WriteDeadline::max()), std::nullopt);
  EXPECT_EQ(plc.ask("get holding 50 1"), "2");
}

TEST(ModbusDriver, SendsNoPartOfADemandAfterItsDeadline) {
  Plc plc;
  plc.ask("set holding 50 0");
  plc.ask("delay 100");
  const auto driver = open_driver(parsed(replaced(plc.map(), "= 103", "= 50")));
  const std::vector outputs{9.25, 8300.0, 0.0};
  EXPECT_TRUE(driver->write(outputs, std::chrono::steady_clock::now()));
  EXPECT_EQ(plc.ask("requests"), "");
  EXPECT_TRUE(driver->write(outputs, std::chrono::steady_clock::now() + 50ms));
  EXPECT_EQ(plc.ask("get holding 50 1"), "0");
}

TEST(ModbusDriver, LetsAWriteInBetweenTheRequestsOfARead) {
  Plc plc;
  const auto driver = open_driver(parsed(plc.map()));
  driver->between_requests([&] {
    driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
  });
  driver->read();
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff100064000408039d206c00000001 ff0400140001");
}

TEST(ModbusDriver, InServiceAsksOnceMoreForALostReply) {
  Plc plc;
  const auto driver = open_driver(parsed(plc.map()));
  driver->between_requests([] {});
  plc.ask("next drop well drop");
  EXPECT_EQ(driver->read().at(standard_input::pitch).value, 90);
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff030000000b ff0400140001");
  plc.ask("next well drop");
  driver->read();
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff0400140001")
      << "the oil can wait for the next poll";
}

TEST(ModbusDriver, AsksLastForWhatCanWaitLongest) {
  Plc plc;
  plc.ask("set discrete 0 0 0 0 0 0 0");
  const std::string fault = "\n[[fault]]\ntable = 'discrete'\n";
  open_driver(parsed(plc.map() + fault + "name = 'a'\naddress = 0\nstale_after_ms = 500" + fault +
                     "name = 'b'\naddress = 5"))
      ->read();
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff0200050001 ff0200000001 ff0400140001");
}

TEST(ModbusDriver, FeathersInTheSafeStateButLeavesTorqueAndBrakeToThePlc) {
  Plc plc;
  const auto driver = open_driver(parsed(plc.map()));
  driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
  plc.ask("next 6");
  EXPECT_THAT(driver->enter_safe_state(), Optional(HasSubstr("exception 6")));
  EXPECT_EQ(plc.ask("get holding 100 4"), "9000 8300 0 1");
  EXPECT_EQ(driver->enter_safe_state(), std::nullopt);
  EXPECT_EQ(plc.ask("get holding 100 4"), "9000 8300 0 0");
}

TEST(ModbusDriver, GivesTheSafeStateInWholeBlocksToADeviceThatTakesNoLess) {
  for (const bool can_be_read : {true, false}) {
    Plc plc;
    plc.ask("blocks");
    const auto driver = open_driver(parsed(plc.map()));
    if (can_be_read) {
      plc.ask("set holding 100 925 8300 0 7");
    } else {
      plc.ask("write_only");
      EXPECT_THAT(driver->enter_safe_state(), Optional(HasSubstr("exception 2")));
      driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
    }
    EXPECT_EQ(driver->enter_safe_state(), std::nullopt);
    EXPECT_EQ(plc.ask("get holding 100 4"), "9000 8300 0 0");
  }
}

TEST(ModbusDriver, AsksAUnitThatItsGatewayCannotReachOnlyOnceInEachCall) {
  Plc plc;
  const auto driver = open_driver(parsed(plc.map()));
  driver->between_requests([] {});
  plc.ask("next 11 11 11 11");
  driver->read();
  plc.ask("requests");
  driver->read();
  driver->enter_safe_state();
  EXPECT_EQ(plc.ask("requests"), "ff030000000b ff1000670001020000");
}

}  // namespace
}  // namespace tidal
