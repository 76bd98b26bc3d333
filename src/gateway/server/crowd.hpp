// The connections of one listening socket, and which of them must go when there are too many.
//
// Anyone can open connections, so the loser is whoever holds the most, and of those the one that
// has been quiet longest. A flood from one address then pushes out only itself.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace tidal::gateway {

// Throws InputError if the address cannot be had.
boost::asio::ip::tcp::acceptor listen_on(boost::asio::io_context& io, const std::string& address,
                                         std::uint16_t port);

class Crowd {
  using Socket = boost::asio::ip::tcp::socket;

  // A stranger's address, or the name of one who has shown a token.
  struct Owner {
    std::string address;
    std::string name;

    [[nodiscard]] bool is_stranger() const { return name.empty(); }
    friend auto operator<=>(const Owner&, const Owner&) = default;
  };

  using ByOwner = std::map<Owner, std::map<std::uint64_t, Socket*>>;  // sockets by last turn

 public:
  class Member {
   public:
    Member(Crowd& crowd, Socket& socket);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { leave(); }

    // It has been heard from; as `name`, unless that is empty.
    void take_turn(const std::string& name);

    [[nodiscard]] const std::string& address() const { return address_; }

   private:
    void leave();

    // Shared, because a suspended coroutine may hold a member past the end of its crowd.
    std::shared_ptr<ByOwner> by_owner_;
    Socket& socket_;
    std::string address_;
    Owner owner_;
    std::uint64_t turn_ = 0;
  };

  // Accepts until the acceptor is closed, keeping `most` at a time. `attend` must make a Member of
  // each socket.
  boost::asio::awaitable<void> accept(boost::asio::ip::tcp::acceptor& acceptor, std::size_t most,
                                      std::function<boost::asio::awaitable<void>(Socket)> attend);

 private:
  void make_room(std::size_t most);

  std::shared_ptr<ByOwner> by_owner_ = std::make_shared<ByOwner>();
};

}  // namespace tidal::gateway
