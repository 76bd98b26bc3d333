#include "gateway/modbus/server.hpp"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "gateway/http/connection_limiter.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/link/dated_connection.hpp"
#include "os/sender_watch.hpp"
#include "os/tcp_arrival.hpp"

namespace tidal::gateway::modbus {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// 4,000 requests or connections a second, which read the largest array twice.
constexpr Duration turn_length = 250us;

constexpr std::size_t most_unanswered = 128;  // of one connection, which is then read no further
constexpr Duration quiet_check_period = 20ms;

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

// The analyzer does not know coroutines, and so finds a null pointer inside Asio.
// NOLINTBEGIN(clang-analyzer-core.NullDereference)

struct Server::Connection {
  explicit Connection(Socket accepted) : socket(std::move(accepted)) {}

  // Until `changed` is cancelled.
  asio::awaitable<void> change() {
    error_code cancelled;
    co_await changed.async_wait(noting(cancelled));
  }

  void note_if_quiet() {
    if (is_between_requests && socket.is_open()) arrival.note_if_quiet(socket.native_handle());
  }

  [[nodiscard]] bool is_outdated() const { return dated && dated->is_outdated(); }

  void close() {
    error_code ignored;
    socket.close(ignored);
    changed.cancel();
  }

  Socket socket;
  std::string from;
  os::TcpArrival arrival{socket.native_handle()};
  asio::steady_timer changed{socket.get_executor(), Clock::time_point::max()};
  std::shared_ptr<DatedConnection> dated;
  RequestOrder requests;
  std::deque<Frame> replies;
  std::size_t unanswered = 0;
  bool is_between_requests = false;
  bool has_read_all = false;
};

Server::Server(asio::io_context& io, const std::string& address, std::uint16_t port,
               Handler handler, ScopeOf scope_of, Refused refused)
    : acceptor_(io),
      handler_(std::move(handler)),
      scope_of_(std::move(scope_of)),
      refused_(std::move(refused)) {
  try {
    acceptor_ = open_acceptor(io, {asio::ip::make_address(address), port}, /*may_be_missing=*/true);
  } catch (const boost::system::system_error& error) {
    throw InputError(
        fmt::format("cannot serve Modbus on {}:{}: {}; free it, or choose another modbus_port",
                    address, port, error.code().message()));
  }
  co_spawn(io, accept(), asio::detached);
  co_spawn(io, note_quiet_connections(), asio::detached);
}

asio::awaitable<void> Server::accept() {
  while (acceptor_.is_open()) {
    co_await take_turn();
    error_code error;
    Socket socket = co_await acceptor_.async_accept(noting(error));
    if (error) continue;
    if (connections_.size() >= most_connections) close_quietest();
    socket.set_option(tcp::no_delay{true}, error);
    const auto link = std::make_shared<Connection>(std::move(socket));
    link->from = link->socket.remote_endpoint(error).address().to_string();
    if (open_connection_) link->dated = open_connection_(local(link->arrival.opened()));
    connections_[link] = {false, Clock::now()};
    co_spawn(acceptor_.get_executor(), read_requests(link), asio::detached);
    co_spawn(acceptor_.get_executor(), serve_requests(link), asio::detached);
  }
}

// A client that has just connected may be about to send a stop. But those that never send anything,
// as in a port scan, get only half of the room at the expense of those that do.
void Server::close_quietest() {
  const std::size_t unused =
      std::ranges::count_if(connections_, [](const auto& one) { return !one.second.was_request; });
  const bool spares_used = 2 * unused >= most_connections;
  const auto quietest = std::ranges::min_element(connections_, {}, [&](const auto& one) {
    return std::pair{spares_used && one.second.was_request, one.second.at};
  });
  connections_.extract(quietest).key()->close();
}

// It reads on while requests wait, or a stop would be stuck behind them. A slow client holds one
// connection, and only until another client needs it.
asio::awaitable<void> Server::read_requests(Link link) {
  Socket& socket = link->socket;
  do {
    while (socket.is_open() && link->unanswered >= most_unanswered) co_await link->change();
    error_code error;
    link->is_between_requests = true;
    std::array<std::uint8_t, 1> first{};
    co_await socket.async_receive(asio::buffer(first), Socket::message_peek, noting(error));
    link->is_between_requests = false;
    if (error) break;  // the end of a stream is signalled once, so another read would wait for ever
    Frame request = co_await read_frame(socket, link->arrival);
    if (request.empty() || !socket.is_open()) break;
    const LocalTime arrived = local(link->arrival.of_request(socket.native_handle(), false));
    connections_[link] = {true, Clock::now()};
    ++unanswered_;
    ++link->unanswered;
    co_await take_turn();
    const Scope scope = scope_of_(request);
    link->requests.add(
        {.frame = std::move(request), .scope = scope, .arrived = arrived, .read = Clock::now()});
    link->changed.cancel();
  } while (acceptor_.is_open() && !link->is_outdated());
  link->has_read_all = true;
  link->changed.cancel();
}

asio::awaitable<void> Server::serve_requests(Link link) {
  while (link->unanswered > 0 || !link->has_read_all) {
    start_due_requests(link);
    if (link->replies.empty()) {
      co_await link->change();
      continue;
    }
    const Frame reply = std::move(link->replies.front());
    link->replies.pop_front();
    link->note_if_quiet();
    error_code error;
    co_await async_write(link->socket, asio::buffer(reply), noting(error));
    --unanswered_;
    --link->unanswered;
    link->changed.cancel();
    const bool is_ending = !acceptor_.is_open() || link->is_outdated();
    if (error || (is_ending && link->unanswered == 0)) link->close();
  }
  connections_.erase(link);
}

void Server::start_due_requests(const Link& link) {
  while (const auto due = link->requests.take_due(Clock::now())) {
    const auto reply = [link, number = due->number](Frame given) {
      link->requests.finish(number);
      link->replies.push_back(std::move(given));
      link->changed.cancel();
    };
    if (due->is_overdue || !link->socket.is_open()) {
      if (refused_) refused_(due->frame, link->from, ExceptionCode::busy);
      reply(codec_.refuse(due->frame, ExceptionCode::busy));
    } else {
      const auto has_left = [link, watch = std::make_shared<os::SenderWatch>()] {
        return watch->has_left(link->socket.native_handle());
      };
      handler_(due->frame, {link->from, has_left, link->dated}, due->arrived, reply);
    }
  }
}

asio::awaitable<void> Server::note_quiet_connections() {
  asio::steady_timer timer{acceptor_.get_executor()};
  while (acceptor_.is_open()) {
    for (const auto& [link, heard] : connections_) link->note_if_quiet();
    timer.expires_after(quiet_check_period);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

asio::awaitable<void> Server::take_turn() {
  const Clock::time_point turn = std::max(next_turn_, Clock::now());
  next_turn_ = turn + turn_length;
  asio::steady_timer timer{acceptor_.get_executor(), turn};
  co_await timer.async_wait(asio::use_awaitable);
}

// NOLINTEND(clang-analyzer-core.NullDereference)

}  // namespace tidal::gateway::modbus
