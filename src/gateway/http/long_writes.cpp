#include "gateway/http/long_writes.hpp"

#include <unistd.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tidal::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::beast::tcp_stream;
using boost::system::error_code;

// The socket is closed if it cannot be registered.
error_code adopt(tcp::socket& socket, const tcp& protocol, int descriptor) {
  error_code error;
  socket.assign(protocol, descriptor, error);
  if (error) ::close(descriptor);
  return error;
}

struct ReturnedSocket {
  error_code error;
  int descriptor = -1;  // unless the write has failed, which closes it
};

// All of this runs on the writing thread, and so does the closing of `borrower`.
asio::awaitable<ReturnedSocket> write_with(std::shared_ptr<tcp_stream> borrower, Duration timeout,
                                           LongWrites::Written write) {
  borrower->expires_after(timeout);
  ReturnedSocket returned;
  returned.error = co_await std::move(write);
  if (!returned.error) returned.descriptor = borrower->socket().release(returned.error);
  borrower->close();
  co_return returned;
}

}  // namespace

LongWrites::LongWrites() : thread_([this] { io_.run(); }) {}

LongWrites::Written LongWrites::perform(StampedStream& stream,
                                        ConnectionLimiter::Registration& registration,
                                        Duration timeout, Written write) {
  error_code error;
  const tcp protocol = stream.socket().local_endpoint(error).protocol();
  const int descriptor = error ? -1 : stream.socket().release(error);
  if (error) co_return error;
  auto borrower = std::make_shared<tcp_stream>(io_);
  error = adopt(borrower->socket(), protocol, descriptor);
  if (error) co_return error;

  stream.write_through(borrower.get());
  registration.on_eviction([this, lent = std::weak_ptr{borrower}] {
    asio::post(io_, [lent] {
      if (const auto open = lent.lock()) open->close();
    });
  });
  auto writing = write_with(std::move(borrower), timeout, std::move(write));
  const ReturnedSocket returned =
      co_await asio::co_spawn(io_, std::move(writing), asio::use_awaitable);
  registration.on_eviction({});
  stream.write_through(nullptr);
  if (returned.error) co_return returned.error;
  error = adopt(stream.socket(), protocol, returned.descriptor);
  if (!error && registration.is_evicted()) {
    stream.close();
    error = asio::error::operation_aborted;
  }
  co_return error;
}

}  // namespace tidal::gateway
