// A client's TCP connection. It records when the bytes that it reads reached the socket, and it can
// lend that socket to another thread for a long write (long_writes.hpp).
#pragma once

#include <boost/beast/core/tcp_stream.hpp>

#include "gateway/http/event_loop.hpp"
#include "os/tcp_arrival.hpp"

namespace tidal::gateway {

class StampedStream : public boost::beast::tcp_stream {
  using Base = boost::beast::tcp_stream;

 public:
  explicit StampedStream(boost::asio::ip::tcp::socket accepted)
      : Base(std::move(accepted)), arrival_(descriptor()) {}

  template <typename Buffers, typename Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    const std::size_t most = arrival_.note_waiting_bytes(descriptor()) ? SIZE_MAX : 1;
    const boost::asio::mutable_buffer first = *boost::asio::buffer_sequence_begin(buffers);
    return Base::async_read_some(boost::asio::buffer(first, most), std::forward<Token>(token));
  }

  template <typename Buffers, typename Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    Base& holder = borrower_ != nullptr ? *borrower_ : *this;
    return holder.async_write_some(buffers, std::forward<Token>(token));
  }

  // Writes go to this stream, which has taken over the socket, until it is set to null.
  void write_through(Base* borrower) { borrower_ = borrower; }

  void note_handshake() { arrival_.note_handshake(); }

  LocalTime arrival_of_request(bool has_read_more) {
    return local(arrival_.of_request(descriptor(), has_read_more));
  }
  [[nodiscard]] LocalTime opened() const { return local(arrival_.opened()); }
  [[nodiscard]] LocalTime latest_arrival() const { return local(arrival_.latest()); }

 private:
  int descriptor() { return socket().native_handle(); }

  os::TcpArrival arrival_;
  Base* borrower_ = nullptr;
};

}  // namespace tidal::gateway
