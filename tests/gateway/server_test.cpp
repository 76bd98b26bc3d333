// Streams, connection limits, TLS and the transport between gateways, on real sockets.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <openssl/pem.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <fstream>
#include <future>
#include <list>
#include <thread>

#include "client/client.hpp"
#include "client/gateway_pool.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/http/server.hpp"
#include "gateway/kernel_faults.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/server/tls_transport.hpp"
#include "gateway/test_address.hpp"
#include "os/clocks.hpp"
#include "os/scratch_folder.hpp"
#include "os/sender_watch.hpp"
#include "os/sockets.hpp"
#include "os/tcp_arrival.hpp"
#include "site/keys.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;

// Gives /stream to a caller with a name, /at/PORT only if that is its own, and {} for all else.
class StreamingServer {
 public:
  explicit StreamingServer(HttpLimits limits, const std::filesystem::path& certificate = {},
                           const char* address = test_address)
      : server_(io_, address, 0, std::bind_front(&StreamingServer::handle, this), limits,
                certificate),
        port_(server_.port()),
        thread_([this] { io_.run(); }) {}
  ~StreamingServer() { io_.stop(); }

  [[nodiscard]] std::uint16_t port() const { return port_; }

  tcp::socket connect(std::string_view first_bytes) {
    tcp::socket socket{io_};
    socket.connect({test_ip, port_});
    asio::write(socket, asio::buffer(first_bytes));
    return socket;
  }

  tcp::socket monitoring() {
    tcp::socket socket = connect("GET /stream HTTP/1.1\r\n\r\n");
    read_through(socket, "\r\n\r\n");
    return socket;
  }

  void publish(const std::string& data) {
    asio::post(io_, asio::use_future([&] { frames_.publish(event_frame("frame", data)); })).get();
  }

  static std::string read_through(tcp::socket& socket, std::string_view end) {
    std::string text;
    asio::read_until(socket, asio::dynamic_buffer(text), end);
    return text;
  }

 private:
  void handle(const HttpRequest& request, const Respond& respond) {
    if (request.target.starts_with("/at/") && request.target != fmt::format("/at/{}", port_)) {
      return respond(problem_response(HttpStatus::not_found, "not here"));
    }
    HttpResponse response =
        request.target == "/stream" ? stream_response(frames_) : json_response("{}");
    if (response.events) response.caller = "ada";
    respond(response);
  }

  Broadcast frames_;
  asio::io_context io_;
  HttpServer server_;
  std::uint16_t port_;
  std::jthread thread_;
};

TEST(AClient, AsksTheNextGatewayForWhatOneLacks) {
  const StreamingServer first{{}};
  const StreamingServer second{{}};
  const auto url_of = [](const StreamingServer& one) {
    return fmt::format("http://{}:{}", test_address, one.port());
  };
  Client client{{{url_of(first), url_of(second)}, "token"}};
  EXPECT_EQ(client.get(fmt::format("/at/{}", second.port())).status, 200);
  EXPECT_EQ(client.get("/at/neither").status, 404);
}

TEST(AClient, WaitsLongerForAnAnswerFromADisk) {
  asio::io_context io;
  const auto synced_at = std::chrono::steady_clock::now() + 6s;  // over two usual attempts
  const HttpServer slow{io, test_address, 0, [=](const HttpRequest&, const Respond& respond) {
                          std::this_thread::sleep_until(synced_at);
                          respond(json_response("{}"));
                        }};
  Client client{{{fmt::format("http://{}:{}", test_address, slow.port())}, "token"}};
  const std::jthread serves{[&] { io.run(); }};
  EXPECT_EQ(client.get_from_disk("/report").status, 200);
  io.stop();
}

TEST(AClient, TakesAChangeToTheNextGatewayOnlyIfTheFirstLacksItsRoute) {
  asio::io_context io;
  const HttpServer older{
      io, test_address, 0, [](const HttpRequest& request, const Respond& respond) {
        if (request.target == "/healthz") return respond(json_response("{}"));
        respond(problem_response(HttpStatus::not_found, request.target == "/new"
                                                            ? "/openapi.json lists the paths"
                                                            : "no such alarm"));
      }};
  const StreamingServer newer{{}};
  const std::string older_url = fmt::format("http://{}:{}", test_address, older.port());
  const Access both{{older_url, fmt::format("http://{}:{}", test_address, newer.port())}, "token"};
  const std::jthread thread{[&] { io.run(); }};
  EXPECT_EQ(Client{both}.send("POST", "/new").status, 200);
  EXPECT_EQ(Client{both}.send("POST", "/old").status, 404);
  io.stop();
}

// Two gateways that answer as a test tells them to, and a client that prefers the first.
class AClientOfTwoGateways : public testing::Test {
 protected:
  using Handler = std::function<void(const HttpRequest&, const Respond&)>;

  ~AClientOfTwoGateways() override { io_.stop(); }

  Client client_of(Handler first, Handler second) {
    Access access{.token = "token"};
    for (Handler* handle : {&first, &second}) {
      const HttpServer& server = servers_.emplace_back(io_, test_address, 0, std::move(*handle));
      access.gateways.push_back(fmt::format("http://{}:{}", test_address, server.port()));
    }
    thread_ = std::jthread{[this] { io_.run(); }};
    return Client{access};
  }

  // Gives these outcomes to each order.
  static Handler answering(std::vector<TurbineResult> outcomes, std::string unheard = "[]") {
    return [=](const HttpRequest& request, const Respond& respond) {
      if (request.method == "GET") {
        return respond(json_response(
            R"({"cycle_us": 1000000, "cycles": [1000, 1000, 1000], "unheard": )" + unheard + "}"));
      }
      const Result result{RequestId{1}, outcomes};
      respond(json_response(to_json(result), status_of(result)));
    };
  }

  asio::io_context io_;
  std::deque<HttpServer> servers_;
  std::jthread thread_;
};

TEST_F(AClientOfTwoGateways, AChangeThatOneRefusedIsNotCalledRefusedOnceTheOtherWasAsked) {
  using enum RequestOutcome;
  const TurbineResult in_doubt{1, unknown, Reason::disk_failed};
  Client client = client_of(answering({{0, refused, Reason::busy}, in_doubt}),
                            answering({{0, saved}, in_doubt}));
  EXPECT_EQ(client.submit({{0, 1}, {.power_limit_w = 5}}).turbines.at(0).outcome, saved);
}

TEST_F(AClientOfTwoGateways, OnlyAUnitsRefusalForALockStandsOnceTheOtherWasAsked) {
  using enum RequestOutcome;
  const TurbineResult by_gateway{.outcome = refused, .reason = Reason::locked, .is_unsent = true};
  const TurbineResult by_unit{1, refused, Reason::locked};
  Client client = client_of(answering({by_gateway, by_unit, {2, unknown}}),
                            answering({{0, unknown}, {1, unknown}, {2, unknown}}));
  const Result result = client.submit({{0, 1, 2}, {.run = true}});
  EXPECT_EQ(result.turbines.at(0).outcome, unknown);
  EXPECT_EQ(result.turbines.at(1).outcome, refused);
}

TEST_F(AClientOfTwoGateways, TheOneThatHearsTheUnitsGetsTheOrder) {
  using enum RequestOutcome;
  Client client = client_of(answering({{0, refused, Reason::unheard}}, "[0, 1]"),
                            answering({{0, saved}}, "[1]"));
  EXPECT_TRUE(client.submit({{0}, {.run = false}}).succeeded());
}

TEST(AClient, DoesNotRepeatAChangeWhoseAnswerIsLostAndCallsItUnknown) {
  asio::io_context io;
  tcp::acceptor dying{io, {test_ip, 0}};
  const std::jthread reads_and_dies{[&] {
    tcp::socket socket = dying.accept();
    StreamingServer::read_through(socket, "\r\n\r\n");
  }};
  const StreamingServer sound{{}};
  const auto url_of = [](std::uint16_t port) {
    return fmt::format("http://{}:{}", test_address, port);
  };
  GatewayPool pool{io.get_executor(),
                   {{url_of(dying.local_endpoint().port()), url_of(sound.port())}, "token"},
                   0};
  auto reply = asio::co_spawn(io, pool.send_once("POST", "/unlock", "{}", 1h), asio::use_future);
  io.run();
  EXPECT_THAT([&] { body_of(reply.get()); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("unknown")));
}

// Through a gateway at which turbine 1 lets the first `expiries` requests expire.
Result submit_amid_expiries(const Change& change, int expiries, std::vector<Submission>& received,
                            const std::vector<Revision>& seen = {},
                            const std::vector<GenerationId>& seen_in = {}) {
  const auto handle = [&](const HttpRequest& request, const Respond& respond) {
    if (request.method == "GET") {
      return respond(json_response(R"({"cycle_us": 10000, "cycles": [1000, 1000]})"));
    }
    Result result = unsent(received.emplace_back(parse_setpoints(request.body, {2}, {})),
                           RequestOutcome::saved, {});
    if (expiries-- > 0) result.turbines.back() = {1, RequestOutcome::refused, Reason::expired};
    respond(json_response(to_json(result), status_of(result)));
  };
  asio::io_context io;
  const HttpServer server{io, test_address, 0, handle};
  const std::jthread thread{[&] { io.run(); }};
  Client client{{{fmt::format("http://{}:{}", test_address, server.port())}, "token"}};
  Result result =
      client.submit({.turbines = {0, 1}, .change = change, .seen = seen, .seen_in = seen_in});
  io.stop();
  return result;
}

TEST(AClient, IssuesAStopAgainUnderANewIdWhereItExpired) {
  std::vector<Submission> received;
  EXPECT_TRUE(submit_amid_expiries({.run = false}, 1, received).succeeded());
  ASSERT_EQ(received.size(), 2);
  EXPECT_THAT(received[1].turbines, testing::ElementsAre(1));
  EXPECT_NE(received[1].label.value().id, received[0].label.value().id);
}

TEST(AClient, KeepsTheConditionOnTheValuesOfAStopThatItIssuesAgain) {
  std::vector<Submission> received;
  submit_amid_expiries({.power_limit_w = 5, .run = false}, 1, received, {{7}, {8}},
                       {GenerationId{1}, GenerationId{2}});
  EXPECT_THAT(received.at(1).seen, testing::ElementsAre(Revision{8}));
  EXPECT_THAT(received.at(1).seen_in, testing::ElementsAre(GenerationId{2}));
}

TEST(AClient, GivesUpOnAStopThatKeepsExpiringAndIssuesNothingElseAgain) {
  std::vector<Submission> received;
  EXPECT_EQ(submit_amid_expiries({.run = false}, 99, received).count(Reason::expired), 1);
  EXPECT_EQ(submit_amid_expiries({.run = true}, 1, received).count(Reason::expired), 1);
}

TEST(AClient, OrdersATurbineThatTheArrayHasJustGained) {
  std::atomic<bool> has_grown = false;
  const auto handle = [&](const HttpRequest& request, const Respond& respond) {
    if (request.method == "GET") {
      return respond(json_response(has_grown ? R"({"cycle_us": 10000, "cycles": [1000, 1000]})"
                                             : R"({"cycle_us": 10000, "cycles": [1000]})"));
    }
    const Submission received = parse_setpoints(request.body, {2}, {});
    respond(json_response(to_json(unsent(received, RequestOutcome::saved, {}))));
  };
  asio::io_context io;
  const HttpServer server{io, test_address, 0, handle};
  const std::jthread thread{[&] { io.run(); }};
  Client client{{{fmt::format("http://{}:{}", test_address, server.port())}, "token"}};
  EXPECT_EQ(client.submit({{1}, {.run = false}}).count(Reason::out_of_range), 1);
  has_grown = true;
  EXPECT_TRUE(client.submit({{1}, {.run = false}}).succeeded());
  io.stop();
}

// A request is dated exactly only if the kernel's count of ticks was up to date when it came.
LocalTime time_after_next_tick() {
  for (const TrueTime last = os::last_tick(); os::last_tick() == last;) {
  }
  return local(os::true_now());
}

// A server that is paused while a request comes, and while its client does `afterwards`.
void expect_arrival_before(const std::function<void(tcp::socket&)>& afterwards, bool is_exact) {
  asio::io_context io;
  std::optional<LocalTime> arrived;
  const HttpServer server{io, test_address, 0,
                          [&](const HttpRequest& request, const Respond& respond) {
                            if (!arrived) arrived = request.arrived;
                            respond(json_response("{}"));
                          }};
  const os::UdpSocket stamped{{}};  // as a gateway's, it makes the kernel stamp all that arrives
  std::this_thread::sleep_for(50ms);
  tcp::socket client{io};
  client.connect({test_ip, server.port()});
  const LocalTime before = time_after_next_tick();
  asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
  std::this_thread::sleep_for(5ms);
  const LocalTime after = local(os::true_now());
  std::this_thread::sleep_for(5ms);
  afterwards(client);
  std::this_thread::sleep_for(30ms);
  while (!arrived) io.run_one();
  EXPECT_LT(*arrived, after);
  if (is_exact) {
    EXPECT_GT(*arrived, before - 1ms);
  }
}

TEST(ARequest, ArrivedWhenItReachedTheSocketAndNotWhenItWasRead) {
  expect_arrival_before([](tcp::socket&) {}, true);
}

TEST(ARequest, IsNotMadeNewerByWhatFollowsIt) {
  expect_arrival_before([](tcp::socket& client) { client.shutdown(tcp::socket::shutdown_send); },
                        false);
  expect_arrival_before([](tcp::socket& client) { asio::write(client, asio::buffer("GET /")); },
                        false);
}

// The server is busy for `wait` after the client has closed its sending half.
bool is_reader_gone_after(Duration wait) {
  asio::io_context io;
  std::optional<bool> is_gone;
  const HttpServer server{io, test_address, 0,
                          [&](const HttpRequest& request, const Respond& respond) {
                            is_gone = request.has_sender_left().value();
                            respond(json_response("{}"));
                          }};
  tcp::socket client{io};
  client.connect({test_ip, server.port()});
  asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
  client.shutdown(tcp::socket::shutdown_send);
  std::this_thread::sleep_for(wait);
  while (!is_gone) io.run_one();
  return *is_gone;
}

TEST(AReader, ThatHasClosedItsSendingHalfCountsAsGoneOnlyAfterALongWait) {
  EXPECT_TRUE(is_reader_gone_after(300ms));
  // A machine may stall for that long, but not twenty times in a row.
  bool is_gone = true;
  for (int attempt = 0; attempt < 20 && is_gone; ++attempt) is_gone = is_reader_gone_after(0ms);
  EXPECT_FALSE(is_gone);
}

TEST(ARequest, IsNotMadeNewerByAKernelWhoseTicksAreLate) {
  expect_arrival_before([](tcp::socket&) { set_tick_lag(30ms); }, false);
  set_tick_lag(0ms);
}

TEST(ARequest, ShowsWhetherItsSenderHasLeft) {
  asio::io_context io;
  SenderCheck has_left;
  Respond answer;
  const HttpServer server{io, test_address, 0,
                          [&](const HttpRequest& request, const Respond& respond) {
                            has_left = request.has_sender_left;
                            answer = respond;
                          }};
  tcp::socket client{io};
  client.connect({test_ip, server.port()});
  asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
  while (!answer) io.run_one();
  while (!has_left().has_value()) io.run_for(1ms);
  EXPECT_EQ(has_left(), false);
  client.close();
  for (int turns = 0; turns < 1000 && has_left() != true; ++turns) io.run_for(5ms);
  EXPECT_EQ(has_left(), true);
  answer(json_response("{}"));
  io.run_for(20ms);
  EXPECT_EQ(has_left(), true);
}

// The kernel delays its acknowledgements while TCP_QUICKACK is off, and a close would wait for one.
TEST(ARequest, IsAcknowledgedAndGivenARoundTripBeforeItsSenderIsKnownToWait) {
  using QuickAck = asio::detail::socket_option::boolean<IPPROTO_TCP, TCP_QUICKACK>;
  asio::io_context io;
  tcp::acceptor acceptor{io, {test_ip, 0}};
  tcp::socket client{io};
  client.connect(acceptor.local_endpoint());
  tcp::socket accepted = acceptor.accept();
  accepted.set_option(QuickAck{false});
  os::SenderWatch watch;
  const TrueTime asked = os::true_now();
  while (!watch.has_left(accepted.native_handle()).has_value()) std::this_thread::yield();
  EXPECT_GE(os::true_now() - asked, 2ms);
  QuickAck is_quick;
  accepted.get_option(is_quick);
  EXPECT_TRUE(is_quick.value());
}

TEST(AStream, SkipsFramesForASlowReaderAndDelaysNoOther) {
  StreamingServer gateway{{.timeout = 1h}};
  tcp::socket slow = gateway.monitoring();
  tcp::socket quick = gateway.monitoring();
  constexpr int frames = 300;
  const std::string bulk(100'000, 'x');
  for (int frame = 1; frame <= frames; ++frame) {
    gateway.publish(fmt::format("{}<{}>", bulk, frame));
    StreamingServer::read_through(quick, fmt::format("<{}>\n\n", frame));
  }
  EXPECT_LT(StreamingServer::read_through(slow, fmt::format("<{}>\n\n", frames)).size(),
            20 * bulk.size());
}

TEST(AStream, OutlastsAFloodOfIdleConnections) {
  StreamingServer gateway{{.timeout = 1h, .connections = 420}};
  std::vector<tcp::socket> watchers;
  while (watchers.size() < 400) watchers.push_back(gateway.monitoring());
  std::vector<tcp::socket> idle_clients;
  while (idle_clients.size() < 100) idle_clients.push_back(gateway.connect("GET / HT"));
  watchers.push_back(gateway.monitoring());
  gateway.publish("1");
  for (tcp::socket& watcher : watchers)
    EXPECT_NO_THROW(StreamingServer::read_through(watcher, "data: 1"));
}

TEST(AStream, WhoseReaderIsStuckInALongFrameIsEvictedLikeAnyOther) {
  StreamingServer gateway{{.timeout = 1h, .connections = 1}};
  tcp::socket stuck = gateway.monitoring();
  const std::string bulk(50'000'000, 'x');
  gateway.publish(bulk);
  StreamingServer::read_through(stuck, "data: x");
  tcp::socket next = gateway.monitoring();
  std::string rest;
  boost::system::error_code ended;
  asio::read(stuck, asio::dynamic_buffer(rest), ended);
  EXPECT_LT(rest.size(), bulk.size() / 2);
}

TEST(ALongBody, ArrivesWholeWhileTheLoopIsBusyAndItsConnectionServesOn) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  TextPieces pieces;
  for (char letter = 'a'; letter <= 'z'; ++letter)
    pieces.push_back(std::make_shared<const std::string>(700'001, letter));
  const std::string body = joined(pieces);
  asio::io_context io;
  const auto serve = [&](const HttpRequest&, const Respond& respond) {
    respond(json_response_of(pieces));
  };
  const HttpServer server{io, "127.0.0.1", 0, serve, {.timeout = 1h}, site / "gateway.pem"};
  asio::ssl::context tls{asio::ssl::context::tlsv13_client};
  asio::io_context unused;
  asio::ssl::stream<tcp::socket> client{unused, tls};
  client.next_layer().connect({asio::ip::address_v4::loopback(), server.port()});
  const std::jthread serving{[&] { io.run(); }};
  client.handshake(asio::ssl::stream_base::client);
  for (int call = 0; call < 2; ++call) {
    std::string text;
    asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
    const std::size_t head = asio::read_until(client, asio::dynamic_buffer(text), "\r\n\r\n");
    EXPECT_THAT(text.substr(0, head), HasSubstr(fmt::format("Content-Length: {}", body.size())));

    std::promise<void> has_read;
    asio::post(io, [read = has_read.get_future()] {
      EXPECT_EQ(read.wait_for(15s), std::future_status::ready);
    });
    asio::read(client, asio::dynamic_buffer(text),
               asio::transfer_exactly(head + body.size() - text.size()));
    has_read.set_value();
    EXPECT_TRUE(text.substr(head) == body);
  }
  io.stop();
}

TEST(Tls, ARequestThatWaitedForItsHandshakeIsAsOldAsItsConnectionAndTheNextIsNot) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  asio::io_context io;
  std::vector<LocalTime> arrivals;
  const auto note = [&](const HttpRequest& request, const Respond& respond) {
    arrivals.push_back(request.arrived.value());
    respond(json_response("{}"));
  };
  const HttpServer server{io, "127.0.0.1", 0, note, {}, site / "gateway.pem"};
  asio::ssl::context tls{asio::ssl::context::tlsv13_client};
  asio::ssl::stream<tcp::socket> client{io, tls};
  client.next_layer().connect({asio::ip::address_v4::loopback(), server.port()});
  std::this_thread::sleep_for(50ms);
  const LocalTime woken = time_after_next_tick();
  std::jthread serving{[&] { io.run(); }};
  client.handshake(asio::ssl::stream_base::client);
  const auto ask = [&] {
    std::string answer;
    asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
    asio::read_until(client, asio::dynamic_buffer(answer), "{}");
  };
  ask();
  ask();
  io.stop();
  serving.join();
  EXPECT_LT(arrivals.at(0), woken - 30ms);
  EXPECT_GT(arrivals.at(1), woken - 20ms);
}

// Or an order to run that follows a stop's answer at once would pass for older than the stop.
TEST(Tls, ARequestThatWaitedForItsHandshakeIsNoOlderThanItsConnection) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  asio::io_context io;
  std::optional<LocalTime> arrived;
  const auto note = [&](const HttpRequest& request, const Respond& /*respond*/) {
    arrived = request.arrived;
  };
  const HttpServer server{io, "127.0.0.1", 0, note, {}, site / "gateway.pem"};
  const os::UdpSocket stamped{{}};
  std::this_thread::sleep_for(50ms);

  asio::io_context clients;
  asio::ssl::context tls{asio::ssl::context::tlsv13_client};
  // The case needs a client that begins its handshake at once. A slower one sends no request.
  std::list<asio::ssl::stream<tcp::socket>> attempts;
  LocalTime before;
  LocalTime after;
  do {
    if (!attempts.empty()) attempts.back().next_layer().close();
    auto& client = attempts.emplace_back(clients, tls);
    before = time_after_next_tick();
    client.next_layer().connect({asio::ip::address_v4::loopback(), server.port()});
    client.async_handshake(asio::ssl::stream_base::client, [&client](auto error) {
      if (!error) asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
    });
    clients.poll();
    after = local(os::true_now());
  } while (after - before > 5ms && attempts.size() < 200);
  ASSERT_LE(after - before, 5ms);
  std::this_thread::sleep_for(50ms);
  while (!arrived) io.poll(), clients.poll();
  EXPECT_GT(*arrived, before - 1ms);
  EXPECT_LT(*arrived, after + 1ms);
}

TEST(Tls, AClientThatGaveUpWhileItQueuedCostsNoHandshake) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  asio::io_context io;
  const auto ignore = [](const HttpRequest& /*request*/, const Respond& /*respond*/) {};
  const HttpServer server{io, "127.0.0.1", 0, ignore, {}, site / "gateway.pem"};
  asio::io_context clients;
  asio::ssl::context tls{asio::ssl::context::tlsv13_client};
  asio::ssl::stream<tcp::socket> client{clients, tls};
  client.next_layer().connect({asio::ip::address_v4::loopback(), server.port()});
  client.async_handshake(asio::ssl::stream_base::client, [](auto /*error*/) {});
  clients.poll();
  client.next_layer().shutdown(tcp::socket::shutdown_send);

  std::jthread serving{[&] { io.run(); }};
  std::string received;
  boost::system::error_code end;
  asio::read(client.next_layer(), asio::dynamic_buffer(received), end);
  io.stop();
  EXPECT_EQ(received.size(), 0);
}

TEST(Tls, ARequestShowsThatItsSenderHasBegunToClose) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  asio::io_context io;
  SenderCheck has_left;
  const auto note = [&](const HttpRequest& request, const Respond& /*respond*/) {
    has_left = request.has_sender_left;
  };
  const HttpServer server{io, "127.0.0.1", 0, note, {}, site / "gateway.pem"};
  asio::ssl::context tls{asio::ssl::context::tlsv13_client};
  asio::ssl::stream<tcp::socket> client{io, tls};
  client.next_layer().connect({asio::ip::address_v4::loopback(), server.port()});
  client.async_handshake(asio::ssl::stream_base::client, [&client](auto /*error*/) {
    asio::write(client, asio::buffer(std::string_view{"GET / HTTP/1.1\r\n\r\n"}));
  });
  while (!has_left || !has_left().has_value()) io.run_for(1ms);
  EXPECT_EQ(has_left(), false);
  client.async_shutdown([](auto /*error*/) {});
  for (int turns = 0; turns < 1000 && has_left() != true; ++turns) io.run_for(5ms);
  EXPECT_EQ(has_left(), true);
}

TEST(Tls, AKeyOfAnotherKindThanItsCertificateIsRefusedByName) {
  const ScratchFolder site;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  const std::filesystem::path mixed = site / "mixed.pem";
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  BIO* file = BIO_new_file(mixed.c_str(), "w");
  PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr);
  BIO_free(file);
  EVP_PKEY_free(key);
  std::ofstream{mixed, std::ios::app} << std::ifstream{site / authority_file_name}.rdbuf();

  asio::io_context io;
  const auto names_the_file = testing::ThrowsMessage<InputError>(HasSubstr("mixed.pem"));
  EXPECT_THAT([&] { HttpServer(io, "127.0.0.1", 0, {}, {}, mixed); }, names_the_file);
  EXPECT_THAT([&] { validity_left(mixed); }, names_the_file) << "as the doctor asks";
}

TEST(Tls, IsTakenOnlyFromTheSitesAuthorityAndForTheRightName) {
  const ScratchFolder site;
  const ScratchFolder other;
  issue_certificate(site.path(), {"127.0.0.1"}, site.path());
  issue_certificate(other.path(), {"127.0.0.1"}, other.path());
  const StreamingServer gateway{{}, site / "gateway.pem", "127.0.0.1"};  // which is also localhost
  const auto ask = [&](const char* start, const std::filesystem::path& authority) {
    return Client{{{fmt::format("{}:{}", start, gateway.port())}, "secret", authority}}
        .get("/")
        .body;
  };
  EXPECT_EQ(ask("https://127.0.0.1", site / authority_file_name), "{}");
  EXPECT_THAT(ask("https://127.0.0.1", other / authority_file_name), HasSubstr("not trusted"));
  EXPECT_THAT(ask("https://127.0.0.1", ""), HasSubstr("not trusted"));
  EXPECT_THAT(ask("https://localhost", site / authority_file_name), HasSubstr("mismatch"));
  EXPECT_NE(ask("http://127.0.0.1", ""), "{}");
  EXPECT_THROW(StreamingServer({}, site / authority_file_name), InputError);
}

NetworkAddresses on_networks(std::initializer_list<Address> given) {
  NetworkAddresses addresses;
  for (const Address address : given) addresses.push_back(address);
  return addresses;
}

// On the failed network the peer's address takes connections, and never answers.
TEST(TheTransportBetweenGateways, ReachesAPeerOverWhicheverNetworkWorks) {
  for (const std::size_t failed : {0, 1}) {
    std::vector<os::Descriptor> ports;
    const auto free_address = [&] {
      return bound_address(ports.emplace_back(os::reserve_tcp({test_ip.to_uint(), 0})));
    };
    std::vector addresses{on_networks({free_address(), free_address()}),
                          on_networks({free_address(), free_address()})};
    const auto answer = [](std::string_view) { return "yes"; };
    asio::io_context io;
    const TlsTransport peer{io, addresses, 1, "secret", answer};
    addresses[1][failed] = free_address();
    ASSERT_EQ(::listen(ports.back().number(), 8), 0);
    TlsTransport asker{io, addresses, 0, "secret", answer};
    std::vector<std::string> replies;
    asker.send(1, "are you there?", [&](const std::string& given) { replies.push_back(given); });
    io.run_for(peer_timeout + 100ms);
    EXPECT_THAT(replies, testing::ElementsAre("yes"));
  }
}

// Or a gateway that woke to find its old connections closed would take a living peer for lost.
TEST(TheTransportBetweenGateways, TriesANewConnectionWhenAnOldOneHasBeenClosed) {
  const std::array ports{os::reserve_tcp({test_ip.to_uint(), 0}),
                         os::reserve_tcp({test_ip.to_uint(), 0})};
  const std::vector addresses{on_networks({bound_address(ports[0])}),
                              on_networks({bound_address(ports[1])})};
  const auto answer = [](std::string_view) { return "yes"; };
  asio::io_context io;
  TlsTransport asker{io, addresses, 0, "secret", answer};
  for (int life = 0; life < 2; ++life) {
    asio::io_context peers_io;
    const TlsTransport peer{peers_io, addresses, 1, "secret", answer};
    std::optional<std::string> reply;
    asker.send(1, "are you there?", [&](const std::string& given) { reply = given; });
    while (!reply) io.poll(), peers_io.poll();
    EXPECT_EQ(reply, "yes");
  }
}

TEST(TheTransportBetweenGateways, CarriesNothingForOneWithAnotherToken) {
  std::vector<os::Descriptor> ports;
  std::vector<NetworkAddresses> addresses;
  while (addresses.size() < 3) {
    addresses.push_back(
        on_networks({bound_address(ports.emplace_back(os::reserve_tcp({test_ip.to_uint(), 0})))}));
  }
  asio::io_context io;
  std::vector<std::string> received;
  const auto answer = [&](std::string_view message) {
    return "re: " + received.emplace_back(message);
  };
  TlsTransport first{io, addresses, 0, "secret", answer};
  TlsTransport second{io, addresses, 1, "secret", answer};
  TlsTransport anonymous{io, addresses, 2, "guess", answer};
  const auto ask = [&](TlsTransport& link, std::uint16_t to, const char* message) {
    std::optional<std::string> reply;
    link.send(to, message, [&](const std::string& given) { reply = given; });
    while (!reply) io.run_one();
    return *reply;
  };
  EXPECT_EQ(ask(first, 1, "hello"), "re: hello");
  EXPECT_EQ(ask(anonymous, 1, "let me in"), "");
  EXPECT_EQ(ask(first, 2, "hashes"), "");
  EXPECT_THAT(received, testing::ElementsAre("hello"));
}

}  // namespace
}  // namespace tidal::gateway
