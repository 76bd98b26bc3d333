#include "gateway/server/http_server.hpp"

#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr auto without_throwing = asio::as_tuple(asio::use_awaitable);

// The request was unreadable, and not because the client left or dawdled.
bool deserves_complaint(error_code error) {
  return error.category() == make_error_code(http::error::bad_version).category() &&
         error != http::error::end_of_stream && error != http::error::partial_message;
}

HttpResponse complaint(error_code error, const HttpLimits& limits) {
  return error == http::error::body_limit
             ? problem_response(HttpStatus::content_too_large,
                                fmt::format("a body may have {} bytes", limits.body_bytes))
             : problem_response(HttpStatus::bad_request,
                                fmt::format("this is not HTTP/1.1: {}", error.message()));
}

// Points into `response`.
http::response<http::span_body<const char>> message_of(const HttpResponse& response,
                                                       bool keep_alive) {
  http::response<http::span_body<const char>> message;
  message.result(static_cast<unsigned>(response.status));
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  for (const auto& [name, value] : response.headers) message.set(name, value);
  if (response.status == HttpStatus::unauthorized) {
    message.set(http::field::www_authenticate, "Bearer");
  }
  message.body() = {response.body->data(), response.body->size()};
  message.keep_alive(keep_alive);
  if (!response.events) message.prepare_payload();
  return message;
}

// Closing with input unread would reset the connection, and could take the last response with it.
asio::awaitable<void> take_leave(boost::beast::tcp_stream& stream) {
  error_code error;
  stream.socket().shutdown(tcp::socket::shutdown_send, error);
  stream.expires_after(1s);
  std::array<char, 4096> unwanted{};
  while (!error) {
    error = std::get<0>(co_await stream.async_read_some(asio::buffer(unwanted), without_throwing));
  }
}

asio::awaitable<void> relay(Subscription& events, boost::beast::tcp_stream& stream,
                            Duration patience) {
  asio::steady_timer news{stream.get_executor(), asio::steady_timer::time_point::max()};
  events.wake = [&] { news.cancel(); };
  while (!events.ended) {
    if (const EventFrame frame = std::exchange(events.unsent, {})) {
      stream.expires_after(patience);
      if (std::get<0>(co_await async_write(stream, asio::buffer(*frame), without_throwing))) break;
    } else {
      co_await news.async_wait(without_throwing);
    }
  }
  events.wake = [] {};
}

}  // namespace

HttpServer::HttpServer(asio::io_context& io, const std::string& address, std::uint16_t port,
                       Handler handler, HttpLimits limits)
    : acceptor_(io), handler_(std::move(handler)), limits_(limits) {
  try {
    acceptor_ = tcp::acceptor{io, {asio::ip::make_address(address), port}};
  } catch (const boost::system::system_error& error) {
    throw InputError(
        fmt::format("cannot serve HTTP on {}:{}: {}; free it, or give the gateway another address",
                    address, port, error.code().message()));
  }
  asio::co_spawn(io, accept(), asio::detached);
}

asio::awaitable<void> HttpServer::accept() {
  asio::steady_timer pause{acceptor_.get_executor()};
  for (;;) {
    auto [error, socket] = co_await acceptor_.async_accept(without_throwing);
    if (error == asio::error::no_descriptors || by_last_turn_.size() >= limits_.connections) {
      drop_quietest();
    }
    if (error) {
      pause.expires_after(1ms);
      co_await pause.async_wait(without_throwing);
      continue;
    }
    socket.set_option(tcp::no_delay{true}, error);
    asio::co_spawn(acceptor_.get_executor(), converse(Stream{std::move(socket)}), asio::detached);
  }
}

asio::awaitable<void> HttpServer::converse(Stream stream) {
  boost::beast::flat_buffer buffer;
  std::uint64_t turn = 0;
  for (bool keep_alive = true; keep_alive;) {
    by_last_turn_.erase(std::exchange(turn, ++turns_));
    by_last_turn_.emplace(turn, &stream);

    http::request_parser<http::string_body> parser;
    parser.body_limit(limits_.body_bytes);
    stream.expires_after(limits_.patience);
    const auto [error, read] = co_await http::async_read(stream, buffer, parser, without_throwing);
    if (error && !deserves_complaint(error)) break;

    const auto& message = parser.get();
    HttpResponse response;
    if (error) {
      response = complaint(error, limits_);
    } else {
      HttpRequest request{message.method_string(), message.target(), {}, message.body()};
      for (const auto& field : message) {
        request.headers.emplace_back(field.name_string(), field.value());
      }
      response = co_await answer(std::move(request));
    }

    // No route takes HEAD, and whoever sent one would mistake the complaint for the next response.
    keep_alive =
        !error && !response.events && message.keep_alive() && message.method() != http::verb::head;
    auto reply = message_of(response, keep_alive);
    stream.expires_after(limits_.patience);
    if (std::get<0>(co_await http::async_write(stream, reply, without_throwing))) break;
    if (response.events) co_await relay(*response.events, stream, limits_.patience);
    if (!keep_alive) co_await take_leave(stream);
  }
  by_last_turn_.erase(turn);
}

asio::awaitable<HttpResponse> HttpServer::answer(HttpRequest request) {
  HttpResponse response;
  asio::steady_timer answered{acceptor_.get_executor(), asio::steady_timer::time_point::max()};
  handler_(request, [&](HttpResponse given) {
    response = std::move(given);
    answered.cancel();
  });
  if (!response.body) co_await answered.async_wait(without_throwing);
  co_return response;
}

void HttpServer::drop_quietest() {
  if (by_last_turn_.empty()) return;
  by_last_turn_.begin()->second->close();
  by_last_turn_.erase(by_last_turn_.begin());
}

}  // namespace tidal::gateway
