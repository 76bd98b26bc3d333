// Which gateway to ask. Most calls are safe to repeat, so a client need not wait to learn whether a
// slow gateway is dead: it asks the next as well, and takes the first answer that is good enough.
#pragma once

#include <deque>

#include "gateway/client/connections.hpp"

namespace tidal::gateway {

struct Inquiry {
  std::string path;
  std::string body;         // for the first attempt; empty for a GET
  std::string repeat_body;  // for later ones
  Duration head_start{};    // of each attempt, before another joins it
  Duration patience{};      // with each attempt

  // Hears each reply until it says yes. `alone` if no other attempt has been made.
  std::function<bool(Reply reply, bool alone)> settles;

  std::string method = body.empty() && repeat_body.empty() ? "GET" : "POST";
};

class Doors {
 public:
  // Throws InputError for a bad URL or token, or if there is no gateway.
  Doors(const boost::asio::any_io_executor& executor, const Access& access, std::size_t preferred);

  // Makes at most one attempt more than there are gateways, and leaves none in flight.
  boost::asio::awaitable<void> make(Inquiry call);

  // For a while, the gateway that would be asked next is asked last.
  void shun_best() { best().shun(); }

 private:
  struct Door {
    Connections connections;
    std::chrono::steady_clock::time_point shunned_until;

    void shun();
  };

  struct Race;

  Door& best();
  void attempt(Door& door, Race& race);

  boost::asio::any_io_executor executor_;
  std::deque<Door> doors_;  // in order of preference
};

}  // namespace tidal::gateway
