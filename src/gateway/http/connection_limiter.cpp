#include "gateway/http/connection_limiter.hpp"

#include <fmt/format.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/base/errors.hpp"
#include "core/base/time.hpp"

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Anonymous connections are evicted first, but not the last few, or nobody could log in to a full
// server.
constexpr std::size_t reserved_for_anonymous = 16;

}  // namespace

tcp::acceptor open_acceptor(asio::io_context& io, const tcp::endpoint& endpoint,
                            bool may_be_missing) {
  tcp::acceptor acceptor{io, endpoint.protocol()};
  acceptor.set_option(tcp::acceptor::reuse_address{true});
  if (const int yes = 1; may_be_missing) {
    ::setsockopt(acceptor.native_handle(), IPPROTO_IP, IP_FREEBIND, &yes, sizeof yes);
  }
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

tcp::acceptor listen_on(asio::io_context& io, const std::string& address, std::uint16_t port,
                        bool may_be_missing) try {
  return open_acceptor(io, {asio::ip::make_address(address), port}, may_be_missing);
} catch (const boost::system::system_error& error) {
  throw InputError(
      fmt::format("cannot listen on TCP {}:{}: {}; free it, or give the gateway another address",
                  address, port, error.code().message()));
}

ConnectionLimiter::Registration::Registration(ConnectionLimiter& limiter, Socket& socket)
    : by_owner_(limiter.by_owner_), socket_(socket) {
  boost::system::error_code gone;
  address_ = socket.remote_endpoint(gone).address().to_string();
  touch("");
}

void ConnectionLimiter::Registration::touch(const std::string& name) {
  leave();
  if (!socket_.is_open()) return;
  owner_ = {name.empty() ? address_ : "", name};
  auto& sockets = (*by_owner_)[owner_];
  turn_ = sockets.empty() ? 1 : sockets.rbegin()->first + 1;
  sockets.emplace(turn_, this);
}

void ConnectionLimiter::Registration::leave() {
  const auto owned = by_owner_->find(owner_);
  if (owned == by_owner_->end()) return;
  const auto found = owned->second.find(turn_);
  if (found != owned->second.end() && found->second == this) owned->second.erase(found);
  if (owned->second.empty()) by_owner_->erase(owned);
}

void ConnectionLimiter::Registration::evict() {
  is_evicted_ = true;
  boost::system::error_code ignored;
  socket_.close(ignored);
  if (close_elsewhere_) close_elsewhere_();
}

asio::awaitable<void> ConnectionLimiter::accept(
    tcp::acceptor& acceptor, std::size_t most,
    std::function<asio::awaitable<void>(Socket)> serve_connection) {
  constexpr auto without_throwing = asio::as_tuple(asio::use_awaitable);
  asio::steady_timer pause{acceptor.get_executor()};
  for (;;) {
    auto [error, socket] = co_await acceptor.async_accept(without_throwing);
    if (error && !acceptor.is_open()) co_return;
    make_room(error == asio::error::no_descriptors ? 1 : most);
    if (error) {
      pause.expires_after(1ms);
      co_await pause.async_wait(without_throwing);
      continue;
    }
    socket.set_option(tcp::no_delay{true}, error);
    asio::co_spawn(acceptor.get_executor(), serve_connection(std::move(socket)), asio::detached);
  }
}

void ConnectionLimiter::make_room(std::size_t most) {
  std::size_t count = 0;
  std::size_t anonymous = 0;
  for (const auto& [owner, sockets] : *by_owner_) {
    count += sockets.size();
    anonymous += owner.is_anonymous() ? sockets.size() : 0;
  }
  if (count < most) return;
  const auto victim = std::ranges::max_element(*by_owner_, {}, [&](const auto& owned) {
    const bool is_due = owned.first.is_anonymous() == (anonymous > reserved_for_anonymous);
    return std::pair{is_due, owned.second.size()};
  });
  victim->second.extract(victim->second.begin()).mapped()->evict();
  if (victim->second.empty()) by_owner_->erase(victim);
}

}  // namespace tidal::gateway
