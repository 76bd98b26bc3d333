// Which gateway to ask. Most calls are safe to repeat, so a client need not wait to learn whether a
// slow gateway is dead: it asks the next as well, and takes the first answer that is good enough.
#pragma once

#include <deque>

#include "gateway/client/connections.hpp"

namespace tidal::gateway {

struct Pace {
  Duration head_start{};  // of each attempt, before another joins it
  Duration patience{};    // with each attempt
};

// A sound gateway answers for one turbine within the head start, and always within the patience.
inline constexpr std::int64_t usual_head_start_cycles = 3;
inline constexpr std::int64_t usual_patience_cycles = 250;

constexpr Pace usual_pace(Duration cycle_length) {
  return {cycle_length * usual_head_start_cycles, cycle_length * usual_patience_cycles};
}

// The next gateway is asked only once the last has had all its time.
constexpr Pace one_at_a_time(Duration patience) { return {patience, patience}; }

struct Inquiry {
  std::string method;
  std::string path;
  std::string body;         // for the first attempt
  std::string repeat_body;  // for later ones
  Pace pace;

  // Hears each reply until it says yes. `alone` if no other attempt has been made.
  std::function<bool(Reply reply, bool alone)> settles;
};

class Doors {
 public:
  // Throws InputError for a bad URL or token, or if there is no gateway.
  Doors(const boost::asio::any_io_executor& executor, const Access& access, std::size_t preferred);

  // Makes at most one attempt more than there are gateways, and leaves none in flight.
  boost::asio::awaitable<void> make(Inquiry call);

  // Goes on until a gateway is able to answer. If none is, it gives the last reply that came.
  boost::asio::awaitable<Reply> ask(std::string method, std::string path, std::string body,
                                    Pace pace);

  // For a while, the gateway that would be asked next is asked last.
  void shun_best() { best().shun(); }

  [[nodiscard]] const boost::asio::any_io_executor& executor() const { return executor_; }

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
