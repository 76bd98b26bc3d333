// A webhook's POST, against a real server.
#include "gateway/shift/outgoing_post.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "gateway/http/server.hpp"
#include "os/scratch_folder.hpp"
#include "site/keys.hpp"

namespace tidal::gateway {
namespace {

using testing::HasSubstr;

// Answers with the status that the path names, and never if that is /hang.
class PostReceiver {
 public:
  explicit PostReceiver(const std::filesystem::path& certificate = {})
      : server_(io_, "127.0.0.1", 0, std::bind_front(&PostReceiver::serve, this), {}, certificate) {
  }
  ~PostReceiver() { io_.stop(); }

  std::string post(const std::string& origin, const std::string& path, Duration timeout = 30s) {
    const auto url = parse_webhook_url(origin + ':' + std::to_string(port_) + path);
    return send_post(signed_post(url.value(), "", "msg_1", {}, "{}"), timeout);
  }

 private:
  void serve(const HttpRequest& request, const Respond& respond) {
    EXPECT_EQ(request.body, "{}");
    if (request.target == "/hang") return unanswered_.push_back(respond);
    respond(json_response("{}", static_cast<HttpStatus>(std::stoi(request.target.substr(1)))));
  }

  boost::asio::io_context io_;
  HttpServer server_;
  std::uint16_t port_ = server_.port();
  std::vector<Respond> unanswered_;
  std::jthread thread_{[this] { io_.run(); }};
};

TEST(AnOutgoingPost, SucceedsOnlyOnA2xxInTime) {
  PostReceiver receiver;
  EXPECT_EQ(receiver.post("http://localhost", "/202?key=1"), "");
  EXPECT_EQ(receiver.post("http://127.0.0.1", "/302"), "it answered 302");
  EXPECT_EQ(receiver.post("http://127.0.0.1", "/503"), "it answered 503");
  EXPECT_THAT(receiver.post("http://127.0.0.1", "/hang", 300ms), HasSubstr("timed out"));
  EXPECT_EQ(receiver.post("http://127.0.0.2", "/200"), "cannot connect: Connection refused");
}

TEST(AnOutgoingPost, GoesByTheAnswerThatFollowsInterimOnes) {
  using boost::asio::ip::tcp;
  boost::asio::io_context io;
  tcp::acceptor acceptor{io, {boost::asio::ip::address_v4::loopback(), 0}};
  const auto url =
      parse_webhook_url("http://127.0.0.1:" + std::to_string(acceptor.local_endpoint().port()));
  tcp::socket socket{io};
  const std::jthread receiver{[&] {
    acceptor.accept(socket);
    const std::string answers =
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
        "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    boost::asio::write(socket, boost::asio::buffer(answers));
  }};
  EXPECT_EQ(send_post(signed_post(url.value(), "", "msg_1", {}, "{}"), 30s), "");
}

// NOLINTBEGIN(concurrency-mt-unsafe): the servers' threads read no variable.
TEST(AnOutgoingPost, NeedsACertificateThatIsTrustedAndNamesTheHost) {
  const ScratchFolder folder;
  issue_certificate(folder.path(), {"127.0.0.1"}, folder.path());
  PostReceiver by_address{folder / "gateway.pem"};
  issue_certificate(folder.path(), {"localhost"}, folder.path());
  PostReceiver by_name{folder / "gateway.pem"};
  EXPECT_THAT(by_address.post("https://127.0.0.1", "/200"), HasSubstr("not trusted"));

  ::setenv("SSL_CERT_FILE", (folder / "authority.crt").c_str(), 1);
  EXPECT_EQ(by_address.post("https://127.0.0.1", "/200"), "");
  EXPECT_EQ(by_name.post("https://localhost", "/200"), "");
  EXPECT_THAT(by_address.post("https://localhost", "/200"), HasSubstr("mismatch"));
  EXPECT_THAT(by_name.post("https://127.0.0.1", "/200"), HasSubstr("mismatch"));
  ::unsetenv("SSL_CERT_FILE");
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace tidal::gateway
