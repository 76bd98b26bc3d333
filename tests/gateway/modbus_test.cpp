#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <thread>

#include "gateway/http/event_loop.hpp"
#include "gateway/modbus/server.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/scripted_array.hpp"
#include "gateway/test_address.hpp"
#include "os/clocks.hpp"

namespace tidal::gateway::modbus {
namespace {

namespace asio = boost::asio;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint8_t read_holding = 3;
constexpr std::uint8_t read_input = 4;
constexpr std::uint8_t write_one = 6;

Frame frame_of(std::uint8_t function, const Words& words, std::uint8_t unit = 1) {
  Frame frame{0xAB, 0xCD, 0, 0, 0, static_cast<std::uint8_t>(2 + 2 * words.size()), unit, function};
  for (const std::uint16_t word : words) {
    frame.insert(frame.end(),
                 {static_cast<std::uint8_t>(word >> 8U), static_cast<std::uint8_t>(word)});
  }
  return frame;
}

class ModbusDevice : public testing::Test, protected ScriptedArray {
 protected:
  void SetUp() override {
    for_unit(1, [](Replica& one) {
      one.report.sample.sensors = {-1500, 1'204'000, 9000, 99'999, 211'000};
    });
    run(warm_up);
  }

  void ask(const Frame& request, Device& whom) {
    reply.clear();
    whom.handle(request, "10.0.0.9", now, now, [this](Frame given) { reply = std::move(given); });
  }

  Words read(std::uint16_t address, std::uint16_t count) {
    Words words;
    device.handle(frame_of(read_input, {address, count}), "", now, now, [&](Frame given) {
      for (std::size_t at = 9; at < given.size(); at += 2) {
        words.push_back(static_cast<std::uint16_t>(given[at] << 8U | given[at + 1]));
      }
    });
    return words;
  }

  [[nodiscard]] std::optional<ExceptionCode> refusal() const {
    return reply.at(7) > 0x80 ? std::optional{ExceptionCode{reply.at(8)}} : std::nullopt;
  }
  std::optional<ExceptionCode> refusal_of(const Frame& request) {
    ask(request, device);
    return refusal();
  }

  void conclude(const Result& result) {
    respond(json_response(to_json(result), status_of(result)));
  }

  std::vector<HttpRequest> calls;
  Respond respond;
  Device::Api api = [this](const HttpRequest& call, const Respond& later) {
    calls.push_back(call);
    respond = later;
  };
  std::vector<std::string> audited;
  Device::AuditRefusal audit = [this](const AuditEvent& event, const std::string& why) {
    audited.push_back(event.who + "; " + event.subject + "; " + why.substr(0, why.find(':')));
  };
  Device device{gateway.view(), api, "scada", audit};
  Frame reply;
};

TEST_F(ModbusDevice, ShowsATurbineWhereTheDocumentSays) {
  EXPECT_THAT(read(127, 9), ElementsAre(5, 0, 2110, 65536 - 1500, 1204, 900, INT16_MAX, 0, 3));
  EXPECT_THAT(read(140, 4), ElementsAre(5000, 1204, 1, 0));
  EXPECT_THAT(read(0, 11), ElementsAre(1, 2, 2, 0, 0, 211, 0, 1000, 0, 1, 6));
  EXPECT_EQ(read(100, 50).at(29), 2110);
}

TEST_F(ModbusDevice, ShowsNoMoreThanTheRatingForLimitsThatWereSavedUnderAHigherOne) {
  const Words at_rating = read(0, 16);
  for (const TurbineId turbine : {TurbineId{0}, TurbineId{1}}) {
    for_unit(turbine, [](Replica& one) {
      VersionedSetpoints& newest = one.report.newest;
      newest.version.revision = newest.version.revision + 1;
      newest.setpoints.power_limit_w *= 2;
    });
  }
  run(warm_up);
  ASSERT_EQ(gateway.view().turbine(0, now).newest.setpoints.power_limit_w, 500'000);
  EXPECT_THAT(read(7, 1), ElementsAre(at_rating.at(7)));
  EXPECT_THAT(read(15, 1), ElementsAre(10'000));
}

TEST_F(ModbusDevice, NeverShowsOldDataAsLive) {
  EXPECT_THAT(read(125, 1), ElementsAre(1));
  for_unit(1, [](Replica& one) { one.reports = false; });
  run(500ms);
  EXPECT_THAT(read(125, 1), ElementsAre(0));
  EXPECT_GE(read(126, 1).at(0), 500);
  EXPECT_THAT(read(128, 7), Each(no_value));
  EXPECT_THAT(read(140, 3), Each(no_value));
  EXPECT_THAT(read(0, 9), ElementsAre(2, 2, 1, 0, 0, 0, 0, 500, 1));

  for_unit(0, [](Replica& one) { one.receives_samples = false; });
  run(600ms);
  EXPECT_THAT(read(0, 5), ElementsAre(0, 2, 0, 0, no_value));
}

TEST_F(ModbusDevice, CallsABlockWithABadReadingInvalidButSaysWhyItStopped) {
  for_unit(1, [&](Replica& one) {
    one.report.sample.sensors.suspect = 1U << standard_input::rotor_speed;
    one.report.sample.feedback.latch = {cycle(), StopCause::bad_sensor};
  });
  run(warm_up);
  EXPECT_THAT(read(125, 1), ElementsAre(0));
  EXPECT_THAT(read(129, 5), Each(no_value));
  EXPECT_THAT(read(134, 1), ElementsAre(4));
  EXPECT_THAT(read(0, 9), ElementsAre(2, 2, 1, 1, 0, 0, 0, 500, 1));
}

TEST_F(ModbusDevice, DoesNotCallABlockGoodWhoseSetpointsAreUnknown) {
  for_unit(1, [count = 0](Replica& one) mutable {
    one.reports = count++ == 0;
    one.report.role = Role::joining;
  });
  run(2s);
  ASSERT_THAT(read(140, 3), Each(no_value));
  EXPECT_THAT(read(125, 1), ElementsAre(0));
}

TEST(RegisterMap, TakesAValueWithinOneStepOfARatingAsThatRating) {
  const Ratings rated{
      .power_w = 450'050, .speed_urad_s = 1'204'277, .lowest_speed_urad_s = 418'879};
  const auto written = [&](std::size_t address, std::uint16_t value) {
    return change_of(place_of(1, address, 1).value(), std::array{value}, rated);
  };
  for (const auto& [value, urad_s] : std::map<std::uint16_t, std::int32_t>{{418, 418'879},
                                                                           {419, 418'879},
                                                                           {420, 420'000},
                                                                           {1203, 1'203'000},
                                                                           {1204, 1'204'277},
                                                                           {1205, 1'204'277}}) {
    EXPECT_EQ(written(116, value), Change{.speed_limit_urad_s = urad_s});
  }
  EXPECT_EQ(written(115, 4500), Change{.power_limit_w = 450'050});
  EXPECT_EQ(written(115, 1), Change{.power_limit_w = 100});
  EXPECT_FALSE(written(116, 417) || written(116, 1206) || written(115, 4502));
}

TEST(ModbusMap, ReachesEveryTurbineOfTheLargestArrayAndNoOther) {
  for (std::size_t turbine = 0; turbine < limits::turbines; ++turbine) {
    const auto unit = static_cast<std::uint8_t>(1 + turbine / 1000);
    ASSERT_EQ(place_of(unit, 100 + turbine % 1000 * 25, limits::turbines).value().owner, turbine);
  }
  EXPECT_FALSE(place_of(1, 100 + 1000 * 25, limits::turbines));
  EXPECT_FALSE(place_of(11, 100, limits::turbines));
}

TEST_F(ModbusDevice, RefusesWhatIsMalformedOrOutOfRangeAndSendsNothing) {
  EXPECT_EQ(refusal_of(frame_of(1, {0, 1})), ExceptionCode::illegal_function);
  EXPECT_EQ(refusal_of(frame_of(read_holding, {0})), ExceptionCode::illegal_value);
  EXPECT_EQ(refusal_of(frame_of(read_holding, {0, 1, 2})), ExceptionCode::illegal_value);
  EXPECT_EQ(refusal_of(frame_of(read_holding, {100, 126})), ExceptionCode::illegal_value);
  EXPECT_EQ(refusal_of(frame_of(read_holding, {149, 2})), ExceptionCode::illegal_address);
  EXPECT_EQ(refusal_of(frame_of(read_holding, {0, 1}, 2)), ExceptionCode::illegal_address);
  EXPECT_EQ(refusal_of(frame_of(write_one, {104, 1})), ExceptionCode::illegal_address);
  for (const Words& write : {Words{115, 5001},
                             {115, 0xFFFF},
                             {116, 399},
                             {116, 1205},
                             {117, 2},
                             {118, 0},
                             {15, 10'001}}) {
    EXPECT_EQ(refusal_of(frame_of(write_one, write)), ExceptionCode::illegal_value) << write[0];
  }
  EXPECT_EQ(refusal_of(frame_of(read_holding, {0, 25})), std::nullopt);
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ModbusDevice, IsReadOnlyWithoutANameToWriteUnder) {
  Device read_only{gateway.view(), api, ""};
  ask(frame_of(write_one, {117, 0}), read_only);
  EXPECT_EQ(refusal(), ExceptionCode::illegal_function);
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ModbusDevice, AuditsEachWriteThatItRefusesItselfAndNoRead) {
  Device read_only{gateway.view(), api, "", audit};
  ask(frame_of(write_one, {117, 0}), read_only);
  for (const Words& write : {Words{104, 1}, {117, 2}, {117}, {117, 0}})
    ask(frame_of(write_one, write), device);
  ask(frame_of(read_holding, {100, 126}), device);
  EXPECT_THAT(audited, ElementsAre("a stranger (Modbus); unit 1, register 117; exception 1",
                                   "scada (Modbus); unit 1, register 104; exception 2",
                                   "scada (Modbus); unit 1, register 117; exception 3",
                                   "scada (Modbus); ; exception 3"));
}

TEST_F(ModbusDevice, AuditsWritesByFunctionsThatItLacks) {
  for (const auto function : Frame{5, 15, 21, 22, 23, 1}) ask(frame_of(function, {117, 0}), device);
  EXPECT_EQ(audited, std::vector<std::string>(5, "scada (Modbus); ; exception 1"));
}

TEST_F(ModbusDevice, ConfirmsAWriteOnlyOnceItIsSaved) {
  const Frame request = frame_of(write_one, {140, 3000});
  ask(request, device);
  EXPECT_THAT(reply, IsEmpty());
  EXPECT_THAT(read(145, 2), ElementsAre(1, 1));
  EXPECT_EQ(calls.at(0).caller.value().name, "scada (Modbus)");
  EXPECT_EQ(calls.at(0).body, to_json(Submission{{1}, {.power_limit_w = 300'000}}));

  conclude({RequestId{1}, {{1, RequestOutcome::saved, Reason::none, {5}, {70'000}}}});
  EXPECT_EQ(reply, request);
  EXPECT_THAT(read(145, 4), ElementsAre(1, 2, 1, 70'000 - 65'536));
}

TEST_F(ModbusDevice, CallsAWriteRefusedOnlyIfNoTurbineCanHaveTakenIt) {
  const auto curtail = [&](RequestOutcome second) {
    ask(frame_of(write_one, {15, 6000}), device);
    conclude({RequestId{1}, {{0, RequestOutcome::refused, Reason::busy}, {1, second}}});
    return std::pair{refusal(), read(21, 1).at(0)};
  };
  EXPECT_THAT(curtail(RequestOutcome::refused), testing::Pair(ExceptionCode::not_done, 3));
  EXPECT_THAT(curtail(RequestOutcome::unknown), testing::Pair(ExceptionCode::no_answer, 4));
  EXPECT_THAT(curtail(RequestOutcome::saved), testing::Pair(ExceptionCode::no_answer, 4));
  EXPECT_EQ(calls.at(0).body, to_json(Submission{{0, 1}, curtailment(60, reference_model)}));
}

TEST_F(ModbusDevice, MakesOneStopOfTheManyThatAClientHasOpen) {
  const Frame stop_all = frame_of(write_one, {17, 0});
  const Result saved{RequestId{1}, {{0, RequestOutcome::saved}, {1, RequestOutcome::saved}}};
  std::vector<Frame> replies;
  const auto note = [&](Frame given) { replies.push_back(std::move(given)); };
  for (int count = 0; count < 100; ++count) device.handle(stop_all, "10.0.0.9", now, now, note);
  ASSERT_EQ(calls.size(), 2);
  EXPECT_THAT(calls[0].body, testing::HasSubstr(R"("turbines":"all")"));

  // A stop that began before they came does not answer those that wait.
  const auto conclude_newest = [&] {
    std::exchange(respond, {})(json_response(to_json(saved), status_of(saved)));
  };
  conclude_newest();
  EXPECT_EQ(replies.size(), 1);
  ASSERT_EQ(calls.size(), 3);
  conclude_newest();
  EXPECT_EQ(replies, std::vector(99, stop_all));
  EXPECT_EQ(calls.size(), 3);
}

TEST_F(ModbusDevice, HoldsAStopOnlyBrieflyForThoseThatWaitForAnOutage) {
  for (int count = 0; count < 100; ++count) ask(frame_of(write_one, {17, 0}), device);
  device.advance(now + 100ms);
  EXPECT_EQ(calls.size(), 2);
  device.advance(now + 250ms);
  EXPECT_EQ(calls.size(), 3);
  device.advance(now + 1s);
  EXPECT_EQ(calls.size(), 3);
}

TEST_F(ModbusDevice, HoldsNoStopForThoseOfAnotherAddressOrBlock) {
  for (int count = 0; count < 2; ++count) ask(frame_of(write_one, {17, 0}), device);
  ask(frame_of(write_one, {117, 0}), device);
  device.handle(frame_of(write_one, {17, 0}), "10.0.0.8", now, now, [](const Frame&) {});
  EXPECT_EQ(calls.size(), 4);
}

// Echoes every frame.
class ModbusServer : public testing::Test {
 protected:
  ~ModbusServer() override { io.stop(); }

  asio::ip::tcp::socket connect() {
    asio::ip::tcp::socket socket{clients};
    socket.connect({test_ip, server.port()});
    return socket;
  }

  bool receives_feedback(asio::ip::tcp::socket& socket) const {
    Frame feedback(request.size());
    boost::system::error_code closed;
    asio::read(socket, asio::buffer(feedback), closed);
    return feedback == request;
  }

  bool is_served(asio::ip::tcp::socket& socket) const {
    asio::write(socket, asio::buffer(request));
    return receives_feedback(socket);
  }

  const Frame request = frame_of(read_input, {0, 1});
  asio::io_context clients;
  asio::io_context io;
  Server server{io, test_address, 0,
                [](const Frame& frame, auto&&, auto&&, auto&& reply) { reply(frame); },
                [](const Frame&) { return Scope{}; }};
  std::jthread thread{[this] { io.run(); }};
};

TEST_F(ModbusServer, ServesOthersWhileOneClientStopsInTheMiddleOfAFrame) {
  auto slow = connect();
  asio::write(slow, asio::buffer(request, 8));
  auto prompt = connect();
  EXPECT_TRUE(is_served(prompt));
  asio::write(slow, asio::buffer(request) + 8);
  EXPECT_TRUE(receives_feedback(slow));
}

TEST_F(ModbusServer, EvictsIdleClientsAndKeepsAnActiveOne) {
  auto poller = connect();
  ASSERT_TRUE(is_served(poller));
  std::deque<asio::ip::tcp::socket> idle_clients;
  while (idle_clients.size() < 3 * Server::most_connections) idle_clients.push_back(connect());
  auto new_client = connect();
  EXPECT_TRUE(is_served(new_client));
  EXPECT_TRUE(is_served(poller));
  EXPECT_FALSE(receives_feedback(idle_clients.front()));
}

TEST_F(ModbusServer, EvictsTheQuietestAndNotOneThatHasJustConnected) {
  std::deque<asio::ip::tcp::socket> earlier;
  while (earlier.size() < Server::most_connections - 1) {
    ASSERT_TRUE(is_served(earlier.emplace_back(connect())));
  }
  auto first = connect();
  auto second = connect();
  EXPECT_TRUE(is_served(second));
  ASSERT_TRUE(is_served(first));
  EXPECT_FALSE(receives_feedback(earlier.front()));
}

TEST_F(ModbusServer, FreesEachConnectionThatItsMasterHasEnded) {
  for (const bool asks_first : {false, true, true, true}) {
    auto master = connect();
    ASSERT_TRUE(!asks_first || is_served(master));
    master.shutdown(asio::socket_base::shutdown_send);
    pollfd end{master.native_handle(), POLLRDHUP};
    ASSERT_EQ(::poll(&end, 1, 20'000), 1);
  }
}

TEST_F(ModbusServer, HangsUpOnAnotherProtocol) {
  auto browser = connect();
  asio::write(browser, asio::buffer("POST / HTTP/1.1\r\n\r\n"));
  EXPECT_FALSE(receives_feedback(browser));
}

// The test turns the server's loop, and answers its requests when it likes.
class ModbusConnection : public ModbusDevice {
 protected:
  struct Begun {
    Frame frame;
    LocalTime arrived;
    Device::Reply reply;
    Server::Master master;
  };

  ModbusConnection() { client.connect({test_ip, server.port()}); }

  void send(std::initializer_list<Frame> frames) {
    Frame all;
    for (const Frame& frame : frames) all.insert(all.end(), frame.begin(), frame.end());
    asio::write(client, asio::buffer(all));
  }

  bool comes_to(const std::function<bool()>& is_so) {
    for (int turns = 0; turns < 1000 && !is_so(); ++turns) io.run_for(5ms);
    return is_so();
  }
  bool begins(std::size_t count) {
    return comes_to([&] { return begun.size() >= count; });
  }

  const Frame limit = frame_of(write_one, {115, 1000});
  const Frame stop = frame_of(write_one, {117, 0});
  const Frame poll = frame_of(read_input, {0, 1});
  asio::io_context io;
  std::vector<Begun> begun;
  Server server{io,
                test_address,
                0,
                [this](const Frame& frame, const Server::Master& master, LocalTime arrived,
                       const Device::Reply& later) {
                  begun.push_back({frame, arrived, later, master});
                },
                std::bind_front(&Device::scope_of, &device),
                std::bind_front(&Device::audit_refusal, &device)};
  asio::ip::tcp::socket client{io};
};

TEST_F(ModbusConnection, LetsAStopAndAnotherTurbinesWritePassTheWritesThatWait) {
  const Frame next_limit = frame_of(write_one, {115, 2000});
  const Frame others_limit = frame_of(write_one, {140, 1000});
  send({limit, next_limit, poll, others_limit, stop});
  ASSERT_TRUE(begins(3));
  EXPECT_EQ(begun[0].frame, limit);
  EXPECT_EQ(begun[1].frame, others_limit);
  EXPECT_EQ(begun[2].frame, stop);
}

TEST_F(ModbusConnection, ShowsWhetherItsMasterHasLeft) {
  send({limit});
  ASSERT_TRUE(begins(1));
  EXPECT_TRUE(comes_to([&] { return begun[0].master.has_left() == false; }));
  client.close();
  EXPECT_TRUE(comes_to([&] { return begun[0].master.has_left() == true; }));
}

TEST_F(ModbusConnection, AuditsAWriteThatWaitedTooLong) {
  send({limit, limit, stop});
  ASSERT_TRUE(begins(2));  // the stop has passed the second write, so that has been read
  io.run_for(1100ms);
  for (const std::size_t each : {0, 1}) begun[each].reply(begun[each].frame);
  ASSERT_TRUE(comes_to([&] { return !audited.empty(); }));
  EXPECT_THAT(audited, ElementsAre("scada (Modbus); unit 1, register 115; exception 6"));
}

TEST_F(ModbusConnection, DatesARequestAfterTheLastAnswerThoughAnotherFollowsItClosely) {
  send({stop});
  ASSERT_TRUE(begins(1));
  const LocalTime saved = local(os::true_now());
  begun[0].reply(stop);
  ASSERT_TRUE(comes_to([&] { return client.available() > 0; }));
  send({frame_of(write_one, {117, 1}), poll});
  const LocalTime sent = local(os::true_now());
  ASSERT_TRUE(begins(2));
  EXPECT_GE(begun[1].arrived, saved);
  EXPECT_LE(begun[1].arrived, sent);
}

TEST(ModbusRequestOrder, GivesUpAWriteThatHasWaitedTooLongButNoStop) {
  using enum Scope::Kind;
  RequestOrder order;
  const RequestOrder::Time start{};
  for (const Scope::Kind kind : {write, write, stop_with_values, read}) {
    order.add({.scope = {kind, TurbineId{0}}, .read = start});
  }
  std::vector<bool> overdue;
  for (auto due = order.take_due(start); due; due = order.take_due(start + 1100ms)) {
    EXPECT_FALSE(order.take_due(start));
    overdue.push_back(due->is_overdue);
    order.finish(due->number);
  }
  EXPECT_THAT(overdue, ElementsAre(false, true, false, false));
}

}  // namespace
}  // namespace tidal::gateway::modbus
