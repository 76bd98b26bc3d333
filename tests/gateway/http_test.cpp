// The server and the client on real sockets, with scripted answers in place of an array.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <thread>

#include "client/client.hpp"
#include "client/gateway_pool.hpp"
#include "gateway/http/server.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/test_address.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

class FakeGateway {
 public:
  enum class Manner : std::uint8_t { saves, only_saves, hangs, waits };

  explicit FakeGateway(Manner manner = Manner::saves, HttpLimits limits = {})
      : manner_(manner),
        server_(io_, test_address, 0, std::bind_front(&FakeGateway::handle, this), limits),
        port_(server_.port()),
        thread_([this] {
          const auto even_once_closed = asio::make_work_guard(io_);
          io_.run();
        }) {}
  ~FakeGateway() { io_.stop(); }

  [[nodiscard]] std::string url() const { return fmt::format("http://{}:{}", test_address, port_); }

  tcp::socket connect(std::string_view first_bytes) {
    tcp::socket socket{io_};
    socket.connect({test_ip, port_});
    asio::write(socket, asio::buffer(first_bytes));
    return socket;
  }

  Submission first_submission() { return first_submission_.get_future().get(); }
  RequestLabel first_label() { return first_submission().label.value(); }

  // Returns whether it is idle, and so could end.
  bool close() {
    const auto close_server = [this] {
      server_.close();
      return server_.is_idle();
    };
    return asio::post(io_, asio::use_future(close_server)).get();
  }

  // Answers the submission that it has kept waiting.
  void answer(RequestOutcome outcome, Reason reason) {
    asio::post(io_, [=, this] {
      const Result result{.turbines = {{.outcome = outcome, .reason = reason}}};
      std::exchange(waiting_, {})(json_response(to_json(result)));
    });
  }

 private:
  void handle(const HttpRequest& request, const Respond& respond) {
    if (request.method == "GET") {
      if (manner_ == Manner::only_saves) return;
      return respond(
          json_response(to_json(Cycles{10ms, {Cycle{1000}}, {{StopId{7}, Cycle{990}}}})));
    }
    const Submission submission = parse_setpoints(request.body, {1}, {});
    if (++submissions_ == 1) first_submission_.set_value(submission);
    const Result saved{submission.label.value().id, {{.outcome = RequestOutcome::saved}}};
    if (manner_ == Manner::saves || manner_ == Manner::only_saves)
      respond(json_response(to_json(saved)));
    if (manner_ == Manner::waits) waiting_ = respond;
  }

  Manner manner_;
  int submissions_ = 0;
  std::promise<Submission> first_submission_;
  asio::io_context io_;
  HttpServer server_;
  Respond waiting_;
  std::uint16_t port_;
  std::jthread thread_;
};

// Returns when the server hangs up.
std::string read_to_end(tcp::socket socket) {
  std::string text;
  boost::system::error_code end;
  asio::read(socket, asio::dynamic_buffer(text), end);
  return text;
}

const Submission stop{{0}, {.run = false}};
constexpr const char* nobody = "http://127.0.0.1:1";

TEST(TheServer, AnswersMalformedAndOversizedRequestsWithAProblem) {
  FakeGateway gateway;
  EXPECT_THAT(read_to_end(gateway.connect("hello\r\n\r\n")),
              testing::AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("application/problem+json")));
  EXPECT_THAT(read_to_end(gateway.connect("GET / HTTP/1.1\r\nX: " + std::string(20'000, 'x'))),
              StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(read_to_end(gateway.connect("POST / HTTP/1.1\r\nContent-Length: 300000\r\n\r\n" +
                                          std::string(300'000, ' '))),
              StartsWith("HTTP/1.1 413"));
}

TEST(TheServer, HangsUpOnARequestThatNeverEnds) {
  FakeGateway gateway{FakeGateway::Manner::saves, {.timeout = 50ms}};
  EXPECT_EQ(read_to_end(gateway.connect("GET / HT")), "");
}

TEST(TheServer, ServesANewClientWhileIdleOnesHoldEveryConnection) {
  FakeGateway gateway{FakeGateway::Manner::saves, {.timeout = 1h, .connections = 4}};
  std::vector<tcp::socket> idle_clients;
  while (idle_clients.size() < 20) idle_clients.push_back(gateway.connect("GET / HT"));
  EXPECT_THAT(read_to_end(gateway.connect("GET / HTTP/1.1\r\nConnection: close\r\n\r\n")),
              StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(read_to_end(std::move(idle_clients.front())), "");
}

TEST(TheServer, AnswersWhatItHasTakenAfterItIsClosed) {
  FakeGateway gateway{FakeGateway::Manner::waits};
  Client client{{{gateway.url()}, "secret"}};
  auto result = std::async([&] { return client.submit(stop); });
  gateway.first_label();
  EXPECT_FALSE(gateway.close());
  EXPECT_THROW(gateway.connect(""), boost::system::system_error);
  gateway.answer(RequestOutcome::saved, Reason::none);
  EXPECT_TRUE(result.get().succeeded());
  gateway.close();  // the client can have the answer before the server sees that its write is done
  EXPECT_TRUE(gateway.close());
}

// No resolver is asked for a name with an empty label.
TEST(TheClient, PassesOverAGatewayWhoseNameIsNotFound) {
  const std::string nameless = "http://no..name:8080";
  FakeGateway working;
  EXPECT_TRUE((Client{{{nameless, working.url()}, "secret"}}.submit(stop).succeeded()));
  const Reply reply = Client{{{nameless}, "secret"}}.send("POST", "/", "{}");
  EXPECT_THAT(reply.body, HasSubstr("its name was not found"));
  EXPECT_FALSE(reply.may_have_been_read);
  for (const char* url : {"http://127.0.0.1", "http://127.0.0.1:", "http://127.0.0.1:no_port"}) {
    EXPECT_THROW((Client{{{url, working.url()}, "secret"}}), InputError) << url;
  }
}

TEST(TheClient, RetriesElsewhereUnderTheSameIdAndExpiry) {
  FakeGateway hanging{FakeGateway::Manner::hangs};
  FakeGateway working{FakeGateway::Manner::only_saves};
  const Result result = Client{{{hanging.url(), working.url()}, "secret"}}.submit(stop);
  ASSERT_TRUE(result.succeeded());
  const RequestLabel first = hanging.first_label();
  const RequestLabel second = working.first_label();
  EXPECT_EQ(second.id, first.id);
  EXPECT_EQ(second.expiries, first.expiries);
  EXPECT_TRUE(first.first_attempt);
  EXPECT_FALSE(second.first_attempt);
}

TEST(TheClient, RetriesAnOrderToRunWithTheStopsThatItKnewBeforeItsFirstAttempt) {
  FakeGateway hanging{FakeGateway::Manner::hangs};
  // If it were the quicker to tell the cycle, it would get the first attempt.
  FakeGateway working{FakeGateway::Manner::only_saves};
  Client client{{{hanging.url(), working.url()}, "secret"}};
  ASSERT_TRUE(client.submit({{0}, {.run = true}}).succeeded());
  EXPECT_EQ(working.first_submission().known_stops,
            (std::vector<KnownStops>{{StopId{7}, Cycle{990}}}));
}

// Two gateways that each have the same submission, and answer it when told to.
class AHedge : public testing::Test {
 protected:
  AHedge() {
    first.first_label();
    second.first_label();
  }

  FakeGateway first{FakeGateway::Manner::waits};
  FakeGateway second{FakeGateway::Manner::waits};
  std::future<Result> result = std::async([this] {
    return Client{{{first.url(), second.url()}, "secret"}}.submit(stop);
  });
};

TEST_F(AHedge, IsWonByTheSlowGatewayIfTheOtherHangs) {
  first.answer(RequestOutcome::saved, Reason::none);
  ASSERT_EQ(result.wait_for(2s), std::future_status::ready) << "the loser was waited for";
  EXPECT_TRUE(result.get().succeeded());
}

TEST_F(AHedge, OutweighsTheFirstGatewaysLocalRefusal) {
  first.answer(RequestOutcome::refused, Reason::busy);
  EXPECT_EQ(result.wait_for(100ms), std::future_status::timeout);
  second.answer(RequestOutcome::saved, Reason::none);
  EXPECT_TRUE(result.get().succeeded());
}

// The kernel still takes a hung gateway's connections.
TEST(TheClient, HedgesALongCallAsSoonAsItsGatewayIgnoresAProbe) {
  asio::io_context io;
  const tcp::acceptor hung{io, {test_ip, 0}};
  const FakeGateway other;
  const std::string url = fmt::format("http://{}:{}", test_address, hung.local_endpoint().port());
  GatewayPool pool{io.get_executor(), {{url, other.url()}, "secret"}, 0};
  unsigned status = 0;
  const HedgedCall call{
      .method = "GET",
      .path = "/api/v1/cycles",
      .timeouts = one_at_a_time(1h),
      .accept = [&](const Reply& reply, bool) { return (status = reply.status) != 0; },
      .probed_for = 1h,
      .probe_period = 1ms};
  const std::future<void> made = asio::co_spawn(io, pool.make(call), asio::use_future);
  io.run_for(1min);
  EXPECT_EQ(status, 200);
}

TEST(TheClient, AnswersEveryCallInFlightDespiteADeadGateway) {
  FakeGateway gateway;
  std::set<RequestId> saved;
  {
    Client client{{{nobody, gateway.url()}, "secret"}};
    for (int sent = 0; sent < 100; ++sent) {
      client.submit(stop, [&](const Result& result) {
        if (result.succeeded()) saved.insert(result.id);
      });
    }
  }
  EXPECT_EQ(saved.size(), 100);
}

TEST(TheClient, RefusesOnlyWhatItNeverSent) {
  EXPECT_EQ(Client({{nobody}, "secret"}).submit(stop).count(RequestOutcome::refused), 1);

  std::optional<FakeGateway> gateway{FakeGateway::Manner::hangs};
  Client client{{{gateway->url()}, "secret"}};
  std::future<Result> result = std::async([&] { return client.submit(stop); });
  gateway->first_label();
  gateway.reset();
  EXPECT_EQ(result.get().count(RequestOutcome::unknown), 1);
}

TEST(TheClient, NamesAUrlThatItCannotUse) {
  for (const char* url : {"127.0.0.1:80", "ftp://127.0.0.1:80", "http://127.0.0.1:80/x"}) {
    EXPECT_THAT(
        [&] {
          Client({{url}, "secret"}).summary();
        },
        testing::ThrowsMessage<InputError>(HasSubstr(url)));
  }
}

}  // namespace
}  // namespace tidal::gateway
