// Many readers of one gateway's live stream, who note when each frame reached each of them.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <future>
#include <map>

#include "client/client.hpp"
#include "core/base/time.hpp"

namespace tidal::bench {

struct Arrival {
  std::int64_t frame = 0;  // its utc_ms
  TrueTime at;
};

struct Showing {
  std::map<std::int64_t, std::string> frames;  // all readers get the same, so each is kept once
  std::vector<std::vector<Arrival>> readers;
  TrueTime ended;
};

class Audience {
 public:
  // They all go to the first gateway, as they would when it is the last one left.
  Audience(const gateway::Access& access, std::size_t readers);
  ~Audience() { io_.stop(); }

  Showing leave();

 private:
  struct Reader {
    boost::asio::ip::tcp::socket socket;
    std::string unread;
  };

  void connect(const gateway::Access& access, std::size_t readers);
  void read_frame(std::size_t index);

  boost::asio::io_context io_{1};
  std::deque<Reader> readers_;
  Showing showing_;
  std::future<void> watching_;
};

}  // namespace tidal::bench
