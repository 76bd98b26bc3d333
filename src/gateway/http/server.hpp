// Serves HTTP/1.1 on one thread without ever waiting for a client. Only long bodies are sent by
// another (long_writes.hpp). Requests must be small, and must
// be sent and their responses read within a timeout. Holding connections open keeps nobody else
// out: see connection_limiter.hpp.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <filesystem>

#include "core/base/time.hpp"
#include "gateway/http/connection_limiter.hpp"
#include "gateway/http/messages.hpp"

namespace tidal::gateway {

struct HttpLimits {
  Duration timeout = 10s;         // for a whole request, idle time included, and for a response
  std::size_t connections = 900;  // under the usual limit on open files
  std::size_t body_bytes = 256 * 1024;  // every turbine of the largest array, with its expiry
};

class LongWrites;

class HttpServer {
 public:
  using Handler = std::function<void(const HttpRequest&, const Respond&)>;

  // Port 0 takes any free one. With a PEM file of a key and its certificates, it speaks only TLS.
  // Throws InputError if it cannot listen or cannot read that file.
  HttpServer(boost::asio::io_context& io, const std::string& address, std::uint16_t port,
             Handler handler, HttpLimits limits = {},
             const std::filesystem::path& certificate = {});
  ~HttpServer();

  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  // For the audit trail: `listener` is given each request that is refused for its body's size.
  void tell_of_too_large(std::function<void(const HttpRequest&)> listener) {
    on_too_large_ = std::move(listener);
  }

  // Each request then names its connection; see link/dated_connection.hpp.
  void tell_of_connections(OpenConnection open) { open_connection_ = std::move(open); }

  // Takes no more connections, and ends each that it has after its next response.
  void close() { acceptor_.close(); }

  // Whether every request that it has read has had its response written.
  [[nodiscard]] bool is_idle() const { return unanswered_ == 0; }

 private:
  template <typename T>
  using Task = boost::asio::awaitable<T>;

  Task<void> serve_connection(boost::asio::ip::tcp::socket socket);
  template <typename Stream>
  Task<void> serve_requests(Stream& stream, ConnectionLimiter::Registration& registration,
                            std::shared_ptr<DatedConnection> connection);
  template <typename Stream>
  Task<boost::system::error_code> write(Stream& stream,
                                        ConnectionLimiter::Registration& registration,
                                        TextPieces text);
  template <typename Stream>
  Task<void> relay(Subscription& events, Stream& stream,
                   ConnectionLimiter::Registration& registration);
  Task<HttpResponse> answer(HttpRequest request);

  boost::asio::ip::tcp::acceptor acceptor_;
  std::optional<boost::asio::ssl::context> tls_;
  Handler handler_;
  std::function<void(const HttpRequest&)> on_too_large_;
  OpenConnection open_connection_;
  HttpLimits limits_;
  ConnectionLimiter limiter_;
  std::size_t unanswered_ = 0;
  std::unique_ptr<LongWrites> long_writes_;  // from the first such write on
};

}  // namespace tidal::gateway
