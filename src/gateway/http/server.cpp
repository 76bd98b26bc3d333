#include "gateway/http/server.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <sstream>

#include "core/base/errors.hpp"
#include "gateway/http/chunked_body.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/http/long_writes.hpp"
#include "os/sender_watch.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::get_lowest_layer;
using boost::beast::tcp_stream;
using boost::system::error_code;

constexpr auto without_throwing = asio::as_tuple(asio::use_awaitable);

using SecureStream = boost::beast::ssl_stream<StampedStream&>;

// Whether it has read bytes from the socket that it has not handed on.
bool holds_bytes(StampedStream& /*stream*/) { return false; }
bool holds_bytes(SecureStream& stream) {
  return SSL_has_pending(stream.native_handle()) != 0 ||
         BIO_ctrl_pending(SSL_get_rbio(stream.native_handle())) > 0;
}

template <typename Stream>
bool has_unread(Stream& stream) {
  error_code error;
  return holds_bytes(stream) || get_lowest_layer(stream).socket().available(error) > 0;
}

// A TLS client closes with a record, and sends no FIN until that is answered. Unread, it cannot be
// told from a further request.
bool may_be_closing(StampedStream& /*stream*/) { return false; }
bool may_be_closing(SecureStream& stream) { return has_unread(stream); }

asio::ssl::context tls_context(const std::filesystem::path& certificate) try {
  asio::ssl::context context{asio::ssl::context::tlsv13_server};
  context.use_certificate_chain_file(certificate);
  context.use_private_key_file(certificate, asio::ssl::context::pem);
  // So far, OpenSSL has compared the key only with a certificate of its own kind.
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw InputError(
        fmt::format("the key in {} does not fit its certificate; put the right one there",
                    certificate.string()));
  }
  return context;
} catch (const boost::system::system_error& error) {
  throw InputError(fmt::format("{} must hold a key and its certificate, as PEM: {}",
                               certificate.string(), error.code().message()));
}

// The request was unreadable, and not because the client left or timed out.
bool is_malformed(error_code error) {
  return error.category() == make_error_code(http::error::bad_version).category() &&
         error != http::error::end_of_stream && error != http::error::partial_message;
}

HttpResponse response_to_malformed(error_code error, const HttpLimits& limits) {
  return error == http::error::body_limit
             ? problem_response(HttpStatus::content_too_large,
                                fmt::format("a body may have {} bytes", limits.body_bytes))
             : problem_response(HttpStatus::bad_request,
                                fmt::format("this is not HTTP/1.1: {}", error.message()));
}

template <typename Stream>
asio::awaitable<error_code> read_chunks(Stream& stream, boost::beast::flat_buffer& buffer,
                                        ChunkedBody chunks) {
  constexpr std::size_t bytes_per_read = 16 * 1024;
  for (;;) {
    buffer.consume(chunks.take({static_cast<const char*>(buffer.data().data()), buffer.size()}));
    if (chunks.has_ended()) co_return chunks.error();
    const auto [error, read] =
        co_await stream.async_read_some(buffer.prepare(bytes_per_read), without_throwing);
    if (error) co_return error;
    buffer.commit(read);
  }
}

template <typename Stream>
asio::awaitable<error_code> read_request(Stream& stream, boost::beast::flat_buffer& buffer,
                                         http::request_parser<http::string_body>& parser,
                                         std::size_t body_bytes) {
  parser.body_limit(body_bytes);
  const auto [error, read] =
      co_await http::async_read_header(stream, buffer, parser, without_throwing);
  if (error || parser.is_done()) co_return error;
  if (parser.get().version() > 10 &&
      boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    constexpr std::string_view go_on = "HTTP/1.1 100 Continue\r\n\r\n";
    const auto [failure, sent] =
        co_await async_write(stream, asio::buffer(go_on), without_throwing);
    if (failure) co_return failure;
  }
  if (parser.chunked()) {
    co_return co_await read_chunks(stream, buffer, ChunkedBody{parser.get().body(), body_bytes});
  }
  co_return std::get<0>(co_await http::async_read(stream, buffer, parser, without_throwing));
}

HttpRequest request_of(http::request<http::string_body>& message, const std::string& from,
                       LocalTime arrived) {
  HttpRequest request{
      message.method_string(), message.target(), {}, std::move(message.body()), from, {}, arrived};
  if (message.method() == http::verb::head) request.method = "GET";
  for (const auto& field : message) {
    request.headers.emplace_back(field.name_string(), field.value());
  }
  return request;
}

// A stream has no length: it ends with the connection.
TextPieces message_of(const HttpResponse& response, bool keep_alive, bool is_head) {
  http::response<http::empty_body> head;
  head.result(static_cast<unsigned>(response.status));
  head.set(http::field::content_type, response.content_type);
  for (const auto& [name, value] : response.headers) head.set(name, value);
  if (response.status == HttpStatus::unauthorized) {
    head.set(http::field::www_authenticate, "Bearer");
  }
  head.keep_alive(keep_alive);
  if (!response.events)
    head.content_length(response.body->size() + length_of(response.rest_of_body));
  std::ostringstream text;
  text << head.base();
  TextPieces message{std::make_shared<const std::string>(std::move(text).str())};
  if (is_head) return message;
  message.push_back(response.body);
  message.insert(message.end(), response.rest_of_body.begin(), response.rest_of_body.end());
  return message;
}

template <typename Stream>
asio::awaitable<error_code> write_all(Stream& stream, TextPieces text) {
  std::vector<asio::const_buffer> buffers;
  for (const auto& piece : text) buffers.push_back(asio::buffer(*piece));
  // By default, each system call would take only 64 KB.
  const auto most_at_once = [](error_code error, std::size_t /*written*/) -> std::size_t {
    return error ? 0 : 512 * 1024;
  };
  co_return std::get<0>(co_await async_write(stream, buffers, most_at_once, without_throwing));
}

// Closing with input unread would reset the connection, and could take the last response with it.
asio::awaitable<void> close_gracefully(tcp_stream& stream) {
  error_code error;
  stream.socket().shutdown(tcp::socket::shutdown_send, error);
  stream.expires_after(1s);
  std::array<char, 4096> unwanted{};
  while (!error) {
    error = std::get<0>(co_await stream.async_read_some(asio::buffer(unwanted), without_throwing));
  }
}

asio::awaitable<void> close_gracefully(SecureStream& stream) {
  stream.next_layer().expires_after(1s);
  co_await stream.async_shutdown(without_throwing);
  co_await close_gracefully(stream.next_layer());
}

template <typename Stream>
SenderCheck check_of_sender(std::weak_ptr<Stream*> stream) {
  return [stream, watch = std::make_shared<os::SenderWatch>()] {
    const auto open = stream.lock();
    if (!open || may_be_closing(**open)) return std::optional{true};
    return watch->has_left(get_lowest_layer(**open).socket().native_handle());
  };
}

// A client that has closed only its sending half looks like one that has left, and still wants its
// answer. So a reader counts as gone only once it has waited for long enough to have given up.
// A TLS record that follows the request may be a further request, so for that the request's latest
// date counts.
template <typename Stream>
SenderCheck check_of_reader(std::weak_ptr<Stream*> stream, LocalTime earliest, LocalTime latest) {
  return [stream, earliest, latest]() -> std::optional<bool> {
    constexpr Duration least_patience = 250ms;
    const LocalTime given_up_before = local(os::true_now()) - least_patience;
    const auto open = stream.lock();
    return !open || (latest < given_up_before && may_be_closing(**open)) ||
           (earliest < given_up_before &&
            os::has_peer_closed(get_lowest_layer(**open).socket().native_handle()));
  };
}

// A request that has come already may be a stop, so it is served even after an answer that ends
// the connection.
template <typename Stream>
bool may_serve_more_after(const HttpResponse& response, Stream& stream, std::size_t buffered) {
  return !response.events && (!response.ends_connection || buffered > 0 || has_unread(stream));
}

}  // namespace

HttpServer::HttpServer(asio::io_context& io, const std::string& address, std::uint16_t port,
                       Handler handler, HttpLimits limits, const std::filesystem::path& certificate)
    : acceptor_(listen_on(io, address, port, /*may_be_missing=*/true)),
      handler_(std::move(handler)),
      limits_(limits) {
  if (!certificate.empty()) tls_ = tls_context(certificate);
  asio::co_spawn(io,
                 limiter_.accept(acceptor_, limits.connections,
                                 std::bind_front(&HttpServer::serve_connection, this)),
                 asio::detached);
}

HttpServer::~HttpServer() = default;

template <typename Stream>
asio::awaitable<error_code> HttpServer::write(Stream& stream,
                                              ConnectionLimiter::Registration& registration,
                                              TextPieces text) {
  StampedStream& plain = get_lowest_layer(stream);
  const bool is_short = length_of(text) <= short_body_bytes;
  auto writing = write_all(stream, std::move(text));
  if (is_short) {
    plain.expires_after(limits_.timeout);
    co_return co_await std::move(writing);
  }
  if (!long_writes_) long_writes_ = std::make_unique<LongWrites>();
  co_return co_await long_writes_->perform(plain, registration, limits_.timeout,
                                           std::move(writing));
}

template <typename Stream>
asio::awaitable<void> HttpServer::relay(Subscription& events, Stream& stream,
                                        ConnectionLimiter::Registration& registration) {
  // Without this the kernel would queue seconds of old frames for a slow reader.
  using UnsentBytes = asio::detail::socket_option::integer<IPPROTO_TCP, TCP_NOTSENT_LOWAT>;
  error_code error;
  get_lowest_layer(stream).socket().set_option(UnsentBytes{16 * 1024}, error);

  const auto wakeup = std::make_shared<asio::steady_timer>(stream.get_executor(),
                                                           asio::steady_timer::time_point::max());
  events.wake = [wakeup] { wakeup->cancel(); };
  while (!events.ended && !error) {
    if (const EventFrame frame = std::exchange(events.unsent, {})) {
      TextPieces text{frame};
      error = co_await write(stream, registration, std::move(text));
    } else {
      co_await wakeup->async_wait(without_throwing);
    }
  }
}

asio::awaitable<void> HttpServer::serve_connection(tcp::socket socket) {
  StampedStream plain{std::move(socket)};
  ConnectionLimiter::Registration registration{limiter_, plain.socket()};
  const auto connection = open_connection_ ? open_connection_(plain.opened()) : nullptr;
  if (!tls_) co_return co_await serve_requests(plain, registration, connection);

  // Under overload, clients give up while they queue, and connect again. Their handshakes would
  // keep the queue full for good.
  pollfd waiting{plain.socket().native_handle(), POLLRDHUP, 0};
  if (::poll(&waiting, 1, 0) > 0) co_return;

  SecureStream secure{plain, *tls_};
  plain.expires_after(limits_.timeout);
  const auto [error] =
      co_await secure.async_handshake(asio::ssl::stream_base::server, without_throwing);
  plain.note_handshake();
  if (!error) co_await serve_requests(secure, registration, connection);
}

template <typename Stream>
asio::awaitable<void> HttpServer::serve_requests(Stream& stream,
                                                 ConnectionLimiter::Registration& registration,
                                                 std::shared_ptr<DatedConnection> connection) {
  boost::beast::flat_buffer buffer;
  for (bool keep_alive = true; keep_alive;) {
    http::request_parser<http::string_body> parser;
    get_lowest_layer(stream).expires_after(limits_.timeout);
    const error_code error = co_await read_request(stream, buffer, parser, limits_.body_bytes);
    if (error && !is_malformed(error)) co_return;

    ++unanswered_;
    auto& message = parser.get();
    HttpResponse response;
    if (error) {
      response = response_to_malformed(error, limits_);
      if (error == http::error::body_limit && on_too_large_) {
        HttpRequest request = request_of(message, registration.address(), {});
        request.too_large = detail_of(*response.body);
        on_too_large_(request);
      }
    } else {
      const LocalTime arrived =
          get_lowest_layer(stream).arrival_of_request(buffer.size() > 0 || holds_bytes(stream));
      HttpRequest request = request_of(message, registration.address(), arrived);
      request.arrived_by = get_lowest_layer(stream).latest_arrival();
      request.connection = connection;
      // A route may keep the check for longer than the connection lasts.
      const auto lasting = std::make_shared<Stream*>(&stream);
      request.has_sender_left =
          request.method == "GET"
              ? check_of_reader(std::weak_ptr{lasting}, arrived, *request.arrived_by)
              : check_of_sender(std::weak_ptr{lasting});
      response = co_await answer(std::move(request));
    }
    // Its route failed. Every client takes a lost connection for an unknown outcome.
    if (!response.body) {
      --unanswered_;
      co_return;
    }
    registration.touch(response.caller);

    keep_alive = acceptor_.is_open() && !error && message.keep_alive() &&
                 may_serve_more_after(response, stream, buffer.size());
    const bool is_head = message.method() == http::verb::head;
    TextPieces reply = message_of(response, keep_alive, is_head);
    const error_code failure = co_await write(stream, registration, std::move(reply));
    --unanswered_;
    if (failure) co_return;
    if (response.events && !is_head) co_await relay(*response.events, stream, registration);
  }
  co_await close_gracefully(stream);
}

asio::awaitable<HttpResponse> HttpServer::answer(HttpRequest request) {
  // Shared, because a route that throws may have kept its means to answer.
  const auto response = std::make_shared<HttpResponse>();
  asio::steady_timer answered{acceptor_.get_executor(), asio::steady_timer::time_point::max()};
  try {
    handler_(request, [&answered, awaited = std::weak_ptr{response}](HttpResponse given) {
      const auto place = awaited.lock();
      if (!place) return;
      *place = std::move(given);
      answered.cancel();
    });
  } catch (const std::exception& error) {
    log_error(fmt::format("a call failed: {}", error.what()));
    co_return std::move(*response);
  }
  if (!response->body) co_await answered.async_wait(without_throwing);
  co_return std::move(*response);
}

}  // namespace tidal::gateway
