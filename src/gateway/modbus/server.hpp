// Serves Modbus TCP on the gateway's thread without ever waiting for a client. Modbus has no
// passwords, so anyone who can connect may be hostile. All clients together get a fixed share of
// the thread, in turn, and the quietest connection is closed to make room.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>

#include "gateway/modbus/request_order.hpp"

namespace tidal::gateway::modbus {

class Server {
 public:
  struct Master {
    std::string address;
    SenderCheck has_left;
    std::shared_ptr<DatedConnection> connection;
  };
  using Handler =
      std::function<void(const Frame&, const Master&, LocalTime arrived, const Device::Reply&)>;
  using ScopeOf = std::function<Scope(const Frame&)>;
  // Told of each request that is refused without the handler.
  using Refused = std::function<void(const Frame&, const std::string& from, ExceptionCode)>;

  static constexpr std::size_t most_connections = 32;

  // Port 0 takes any free one. Throws InputError if the address cannot be had.
  Server(boost::asio::io_context& io, const std::string& address, std::uint16_t port,
         Handler handler, ScopeOf scope_of, Refused refused = {});

  [[nodiscard]] std::uint16_t port() const { return acceptor_.local_endpoint().port(); }

  // Each Master then names its connection; see link/dated_connection.hpp.
  void tell_of_connections(OpenConnection open) { open_connection_ = std::move(open); }

  // Takes no more connections, and ends each that it has once its next requests are answered.
  void close() { acceptor_.close(); }

  // Whether every request that it has read has had its reply written.
  [[nodiscard]] bool is_idle() const { return unanswered_ == 0; }

 private:
  struct Connection;
  using Link = std::shared_ptr<Connection>;
  using Socket = boost::asio::ip::tcp::socket;
  using Clock = std::chrono::steady_clock;
  struct LastHeard {
    bool was_request = false;  // or else it has only connected
    Clock::time_point at;
  };

  boost::asio::awaitable<void> accept();
  boost::asio::awaitable<void> read_requests(Link link);
  boost::asio::awaitable<void> serve_requests(Link link);
  boost::asio::awaitable<void> note_quiet_connections();
  void close_quietest();
  void start_due_requests(const Link& link);
  boost::asio::awaitable<void> take_turn();

  boost::asio::ip::tcp::acceptor acceptor_;
  Handler handler_;
  ScopeOf scope_of_;
  Refused refused_;
  OpenConnection open_connection_;
  Codec codec_;
  std::map<Link, LastHeard> connections_;
  Clock::time_point next_turn_;
  std::size_t unanswered_ = 0;
};

}  // namespace tidal::gateway::modbus
