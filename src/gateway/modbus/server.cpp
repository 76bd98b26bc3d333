#include "gateway/modbus/server.hpp"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "gateway/http/event_loop.hpp"
#include "os/tcp_arrival.hpp"

namespace tidal::gateway::modbus {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// 4,000 requests or connections a second, which read the largest array twice.
constexpr Duration turn_length = 250us;

auto noting(error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

// Empty if the client left, or does not speak Modbus.
asio::awaitable<Frame> read_frame(tcp::socket& socket, os::TcpArrival& arrival) {
  error_code error;
  Frame frame(prefix_bytes);
  co_await async_read(socket, asio::buffer(frame), noting(error));
  frame.resize(error ? 0 : frame_bytes(std::span{frame}.first<prefix_bytes>()));
  if (!frame.empty()) {
    arrival.note_waiting_bytes(socket.native_handle());
    co_await async_read(socket, asio::buffer(frame) + prefix_bytes, noting(error));
  }
  if (error) frame.clear();
  co_return frame;
}

}  // namespace

Server::Server(asio::io_context& io, const std::string& address, std::uint16_t port,
               Handler handler)
    : acceptor_(io), handler_(std::move(handler)) {
  try {
    acceptor_ = tcp::acceptor{io, {asio::ip::make_address(address), port}};
  } catch (const boost::system::system_error& error) {
    throw InputError(
        fmt::format("cannot serve Modbus on {}:{}: {}; free it, or choose another modbus_port",
                    address, port, error.code().message()));
  }
  co_spawn(io, accept(), asio::detached);
}

asio::awaitable<void> Server::accept() {
  while (acceptor_.is_open()) {
    co_await take_turn();
    error_code error;
    const auto socket = std::make_shared<Socket>(co_await acceptor_.async_accept(noting(error)));
    if (error) continue;
    if (connections_.size() >= most_connections) {
      const auto lowest =
          std::ranges::min_element(connections_, {}, [](const auto& one) { return one.second; });
      connections_.extract(lowest).key()->close(error);
    }
    socket->set_option(tcp::no_delay{true}, error);
    connections_[socket] = {false, Clock::now()};
    co_spawn(acceptor_.get_executor(), serve_connection(socket), asio::detached);
  }
}

// A slow client holds one connection, and only until another client needs it.
asio::awaitable<void> Server::serve_connection(std::shared_ptr<Socket> socket) {
  error_code error;
  const std::string from = socket->remote_endpoint(error).address().to_string();
  os::TcpArrival arrival{socket->native_handle()};
  while (!error) {
    const Frame request = co_await read_frame(*socket, arrival);
    if (request.empty() || !socket->is_open()) break;
    const LocalTime arrived = local(arrival.of_request(socket->native_handle(), false));
    connections_[socket] = {true, Clock::now()};
    ++unanswered_;
    co_await take_turn();
    if (socket->is_open()) {
      const Frame reply = co_await answer(request, from, arrived);
      co_await async_write(*socket, asio::buffer(reply), noting(error));
    }
    --unanswered_;
    if (!acceptor_.is_open()) break;
  }
  connections_.erase(socket);
}

asio::awaitable<Frame> Server::answer(Frame request, std::string from, LocalTime arrived) {
  Frame reply;
  asio::steady_timer answered{acceptor_.get_executor(), Clock::time_point::max()};
  handler_(request, from, arrived, [&](Frame given) {
    reply = std::move(given);
    answered.expires_at({});
  });
  error_code cancelled;
  co_await answered.async_wait(noting(cancelled));
  co_return reply;
}

asio::awaitable<void> Server::take_turn() {
  const Clock::time_point turn = std::max(next_turn_, Clock::now());
  next_turn_ = turn + turn_length;
  asio::steady_timer timer{acceptor_.get_executor(), turn};
  co_await timer.async_wait(asio::use_awaitable);
}

}  // namespace tidal::gateway::modbus
