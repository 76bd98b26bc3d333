// What a client leaves behind when it gives up a call.
#include <gtest/gtest.h>

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/client.hpp"
#include "gateway/http/server.hpp"
#include "gateway/test_address.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;

// A reset drops whatever the client's kernel has yet to deliver.
TEST(ACallThatIsGivenUp, EndsItsConnectionWithAReset) {
  asio::io_context io;
  asio::ip::tcp::acceptor silent{io, {asio::ip::make_address(test_address), 0}};
  const Access access{{fmt::format("http://{}:{}", test_address, silent.local_endpoint().port())}};
  ASSERT_TRUE(Client{access}.post("/api/v1/hosts/1/undrain", "{}").may_have_been_read);

  asio::ip::tcp::socket connection = silent.accept();
  std::string request;
  boost::system::error_code end;
  asio::read(connection, asio::dynamic_buffer(request), end);
  EXPECT_EQ(end, asio::error::connection_reset);
}

// The first copy may be the one that is held up, and then its arrival would date it wrongly.
TEST(AnOrderToRun, NamesTheSameStopsAndExpiryInEveryCopy) {
  asio::io_context io;
  std::vector<nlohmann::json> copies;
  const auto serve = [&](const HttpRequest& request, const Respond& respond) {
    if (request.method == "GET") {
      return respond(json_response(R"({"cycle_us":10000,"cycles":[900],"known_stops":["7:0"]})"));
    }
    copies.push_back(nlohmann::json::parse(request.body));
    respond(problem_response(HttpStatus::service_unavailable, "try another"));
  };
  const HttpServer first{io, test_address, 0, serve};
  const HttpServer second{io, test_address, 0, serve};
  std::jthread serving{[&] { io.run(); }};
  const Access access{{fmt::format("http://{}:{}", test_address, first.port()),
                       fmt::format("http://{}:{}", test_address, second.port())}};
  Client client{access};
  const auto is_sent = [&] {
    return client.submit({{0}, {.run = true}}).turbines.at(0).outcome == RequestOutcome::unknown;
  };
  // On a busy machine its question for the cycles may time out, and it then sends nothing.
  for (int tries = 0; tries < 20 && !is_sent();) ++tries;
  io.stop();
  serving.join();
  io.restart();
  io.poll();

  ASSERT_FALSE(copies.empty());
  for (nlohmann::json& copy : copies) {
    EXPECT_EQ(copy["known_stops"], nlohmann::json::array({"7:0"}));
    EXPECT_EQ(copy["expires_cycle"], copies.front()["expires_cycle"]);
  }
}

TEST(AnOrderToRun, ThatASlowDiskHasExpiredIsGivenAgainAndLiftsNoLaterStop) {
  asio::io_context io;
  std::vector<nlohmann::json> orders;
  const auto serve = [&](const HttpRequest& request, const Respond& respond) {
    if (request.method == "GET") {
      return respond(json_response(fmt::format(
          R"({{"cycle_us":10000,"cycles":[900],"known_stops":["{}:0"]}})", 7 + orders.size())));
    }
    orders.push_back(nlohmann::json::parse(request.body));
    respond(json_response(R"({"id":"00000000000000a1","slow_disk":true,
        "results":[{"turbine":0,"outcome":"refused","reason":"expired"}]})"));
  };
  const HttpServer server{io, test_address, 0, serve};
  std::jthread serving{[&] { io.run(); }};
  Client client{Access{{fmt::format("http://{}:{}", test_address, server.port())}}};
  const auto is_sent = [&] {
    return client.submit({{0}, {.run = true}}).turbines.at(0).has_expired();
  };
  for (int tries = 0; tries < 20 && !is_sent();) ++tries;
  io.stop();
  serving.join();

  ASSERT_GE(orders.size(), 2);
  EXPECT_NE(orders[1]["id"], orders[0]["id"]);
  EXPECT_EQ(orders[1]["known_stops"], nlohmann::json::array({"7:0"}));
}

}  // namespace
}  // namespace tidal::gateway
