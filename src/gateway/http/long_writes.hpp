// Forty readers of a large farm's status take hundreds of megabytes a second. Encrypting and
// copying those on the event loop would delay stops, so a connection lends its socket to this
// thread for each long write, and takes it back afterwards. Meanwhile the loop leaves the
// connection alone, except to evict it.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <thread>

#include "gateway/http/connection_limiter.hpp"
#include "gateway/http/stamped_stream.hpp"

namespace tidal::gateway {

class LongWrites {
 public:
  using Written = boost::asio::awaitable<boost::system::error_code>;

  LongWrites();
  LongWrites(const LongWrites&) = delete;
  LongWrites& operator=(const LongWrites&) = delete;
  ~LongWrites() { io_.stop(); }

  // Runs `write` on the thread. It writes to `stream`, directly or through TLS.
  Written perform(StampedStream& stream, ConnectionLimiter::Registration& registration,
                  Duration timeout, Written write);

 private:
  boost::asio::io_context io_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{
      io_.get_executor()};
  std::jthread thread_;
};

}  // namespace tidal::gateway
