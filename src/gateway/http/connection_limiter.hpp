// Limits the connections of one listening socket, and chooses which to close when there are too
// many.
//
// Anyone can open connections, so the owner who holds the most loses the one that has been idle
// longest. A flood from one address then evicts only itself.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace tidal::gateway {

// Throws InputError if the address cannot be had. One that `may_be_missing` need not yet be on any
// interface.
boost::asio::ip::tcp::acceptor listen_on(boost::asio::io_context& io, const std::string& address,
                                         std::uint16_t port, bool may_be_missing = false);

// The same, but it throws Boost's system_error.
boost::asio::ip::tcp::acceptor open_acceptor(boost::asio::io_context& io,
                                             const boost::asio::ip::tcp::endpoint& endpoint,
                                             bool may_be_missing);

class ConnectionLimiter {
  using Socket = boost::asio::ip::tcp::socket;

  // An anonymous client's address, or the name of one who has shown a token.
  struct ConnectionOwner {
    std::string address;
    std::string name;

    [[nodiscard]] bool is_anonymous() const { return name.empty(); }
    friend auto operator<=>(const ConnectionOwner&, const ConnectionOwner&) = default;
  };

 public:
  class Registration;

 private:
  // Each owner's connections, least recently used first.
  using ByOwner = std::map<ConnectionOwner, std::map<std::uint64_t, Registration*>>;

 public:
  class Registration {
   public:
    Registration(ConnectionLimiter& limiter, Socket& socket);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { leave(); }

    // The connection has been used; by `name`, unless that is empty.
    void touch(const std::string& name);

    // While another thread has the socket, `close` must tell that thread to close it.
    void on_eviction(std::function<void()> close) { close_elsewhere_ = std::move(close); }
    [[nodiscard]] bool is_evicted() const { return is_evicted_; }

    [[nodiscard]] const std::string& address() const { return address_; }

   private:
    friend ConnectionLimiter;

    void leave();
    void evict();

    // Shared, because a suspended coroutine may hold a registration after its limiter is gone.
    std::shared_ptr<ByOwner> by_owner_;
    Socket& socket_;
    std::string address_;
    ConnectionOwner owner_;
    std::uint64_t turn_ = 0;
    std::function<void()> close_elsewhere_;
    bool is_evicted_ = false;
  };

  // Accepts until the acceptor is closed, keeping `most` at a time. `serve_connection` must make a
  // Registration for each socket.
  boost::asio::awaitable<void> accept(
      boost::asio::ip::tcp::acceptor& acceptor, std::size_t most,
      std::function<boost::asio::awaitable<void>(Socket)> serve_connection);

 private:
  void make_room(std::size_t most);

  std::shared_ptr<ByOwner> by_owner_ = std::make_shared<ByOwner>();
};

}  // namespace tidal::gateway
