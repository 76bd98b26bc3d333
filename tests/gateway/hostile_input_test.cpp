// What strangers may send to the HTTP server, through a real socket. The test turns the server's
// loop itself, so that each piece of a request is read before the next is sent.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "core/base/random.hpp"
#include "gateway/http/server.hpp"
#include "gateway/test_address.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

class HostileInput : public testing::Test {
 protected:
  // All that the server sends before it hangs up.
  std::string exchange(const std::vector<std::string>& pieces) {
    tcp::socket client{io};
    client.connect({test_ip, server.port()});
    client.set_option(tcp::no_delay{true});
    boost::system::error_code closed;
    for (const std::string& piece : pieces) {
      for (std::size_t sent = 0; sent < piece.size(); sent += 4'096) {
        asio::write(client, asio::buffer(asio::buffer(piece) + sent, 4'096), closed);
        io.poll();
      }
    }
    client.shutdown(tcp::socket::shutdown_send, closed);
    std::string answers;
    bool has_ended = false;
    asio::async_read(client, asio::dynamic_buffer(answers), [&](auto, auto) { has_ended = true; });
    while (!has_ended) io.run_one();
    return answers;
  }

  std::vector<std::string> split(const std::string& text) {
    std::vector<std::string> pieces;
    const std::size_t longest = 1 + text.size() / (1 + random.below(60));
    for (std::size_t at = 0; at < text.size(); at += pieces.back().size()) {
      pieces.push_back(text.substr(at, 1 + random.below(longest)));
    }
    return pieces;
  }

  void mutate(std::string& text) {
    const std::vector<std::string> words{"\r",
                                         "\n",
                                         "\r\n",
                                         "\r\n\r\n",
                                         " ",
                                         "\t",
                                         ":",
                                         ";",
                                         "=\"",
                                         "0",
                                         "-1",
                                         "ffffffffffffffff",
                                         std::string(1, '\0'),
                                         "\r\n x",
                                         "Content-Length: 7\r\n",
                                         "Transfer-Encoding: gzip\r\n",
                                         "Transfer-Encoding: chunked\r\n",
                                         std::string(9'000, 'a'),
                                         std::string(70'000, 'a')};
    const std::size_t place = random.below(text.size());
    if (random.below(4) == 0) text[place] = static_cast<char>(random.below(256));
    text.replace(place, random.below(3), words[random.below(words.size())]);
  }

  static void echo(const HttpRequest& request, const Respond& respond) {
    if (request.target == "/throw") throw std::logic_error("a route's mistake");
    respond(text_response("text/plain", "<" + request.body + ">"));
  }

  Random random{25};
  asio::io_context io;
  HttpServer server{io, test_address, 0, echo, {.timeout = 1h}};
};

TEST_F(HostileInput, AChunkedBodyIsReadHoweverItIsSplit) {
  EXPECT_THAT(exchange({chunked + "0\r\n", "\r", "\n"}), EndsWith("<>"));
  const std::string two = chunked + "3;x=y\r\nabc\r\nA\r\n0123\r\n6789\r\n0\r\nX: y\r\n\r\n" +
                          "POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\nnext";
  for (int round = 0; round < 200; ++round) {
    EXPECT_THAT(exchange(split(two)),
                testing::AllOf(HasSubstr("<abc0123\r\n6789>"), EndsWith("<next>")));
  }
}

TEST_F(HostileInput, ChunksAndTheirLinesAreBounded) {
  const std::string bulk(70'000, 'a');
  EXPECT_THAT(exchange({chunked + "0\r\nX: a", bulk + "\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange({chunked + "1;x=" + bulk}), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange({chunked + "1\r\nab\r\n0\r\n\r\n"}), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange({chunked + "ffffffffffffffff\r\n"}), StartsWith("HTTP/1.1 413"));
  const std::string chunk = fmt::format("{:x}\r\n{}\r\n", bulk.size(), bulk);
  EXPECT_THAT(exchange({chunked, chunk, chunk, chunk, chunk}), StartsWith("HTTP/1.1 413"));
}

TEST_F(HostileInput, ARouteThatThrowsCostsOnlyItsOwnAnswer) {
  EXPECT_EQ(exchange({"GET /throw HTTP/1.1\r\n\r\n"}), "");
  EXPECT_TRUE(server.is_idle());
}

TEST_F(HostileInput, DamagedRequestsInRandomPiecesEndOnlyTheirOwnConnections) {
  const std::vector<std::string> sound{
      "GET /a?b=c HTTP/1.1\r\nHost: x\r\nConnection: keep-alive\r\n\r\nGET / HTTP/1.0\r\n\r\n",
      "POST / HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n{}",
      chunked + "0\r\n\r\n", chunked + "2;a=\"b\"\r\n{}\r\n1\r\n \r\n0\r\nX: y\r\nZ: w\r\n\r\n"};
  for (int round = 0; round < 3'000; ++round) {
    std::string request = sound[random.below(sound.size())];
    for (auto edits = random.below(4); edits > 0; --edits) mutate(request);
    exchange(split(request));
    ASSERT_TRUE(server.is_idle()) << "round " << round;
  }
  EXPECT_THAT(exchange({sound[1]}), EndsWith("<{}>"));
}

}  // namespace
}  // namespace tidal::gateway
