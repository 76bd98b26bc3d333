// IPv4 sockets. Clock synchronization needs to know when a datagram arrived, not when it was read,
// so UdpSocket returns the kernel's receive time stamp with each one. It never blocks on a send or
// a receive.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <span>

#include "core/base/codec.hpp"
#include "core/base/errors.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"
#include "core/schedule/schedule.hpp"
#include "os/system.hpp"
#include "os/wall_lead.hpp"

namespace tidal::os {

inline sockaddr_in to_socket_address(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

// The machine does not have that address, though it may get it later.
class AddressMissing : public InputError {
 public:
  using InputError::InputError;
};

bool try_to_bind(const Descriptor& socket, Address address);

// Throws InputError if the address cannot be bound, as does `reserve_tcp`.
void bind_to(const Descriptor& socket, Address address);

// Binds a TCP port so that the kernel gives it to nobody else. A server with SO_REUSEADDR can still
// listen on it.
Descriptor reserve_tcp(Address address);

Address bound_address(const Descriptor& socket);

// The kernel's receive time stamp in this header, by the wall clock.
std::optional<Duration> wall_stamp(msghdr& header);

struct ReceivedDatagram {
  Bytes bytes;  // truncated if it was larger than any frame
  TrueTime at;
};

// Buffers for the datagrams of one system call. Sockets that one thread reads can share them.
class Inbox {
 public:
  static constexpr std::size_t capacity = 16;
  // Larger than any frame, even with the delay prefix that a drill may add.
  static constexpr std::size_t datagram_room = limits::datagram_bytes + 17;

  Inbox();
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;

 private:
  friend class UdpSocket;

  struct InboxSlot {
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> stamp;
    std::array<std::byte, datagram_room> payload;
  };

  std::array<mmsghdr, capacity> headers_{};
  std::array<ReceivedDatagram, capacity> arrivals_{};
  std::array<InboxSlot, capacity> slots_;
};

// An interface without a carrier may not have its address yet.
enum class IfMissing : std::uint8_t { refuse, await };

class UdpSocket {
 public:
  // Port 0 picks any free port. Throws InputError if the address cannot be bound. With
  // `await`, one that is taken is tried again as the socket is read, and nothing is sent meanwhile.
  explicit UdpSocket(Address address, IfMissing if_missing = IfMissing::refuse);

  // A failed send is ignored, like any other packet loss. Only one thread may send at a time.
  void send(Address to, Bytes bytes) const;

  // The waiting datagrams, oldest first, valid until `inbox` is next used. If they fill the inbox,
  // more may be waiting.
  std::span<const ReceivedDatagram> receive(Inbox& inbox);

  // Sleeps until a datagram is waiting, `deadline` comes, or a signal is handled.
  void await(TrueTime deadline) const;

  // From now on the kernel drops every datagram that is shorter than this, is longer than an inbox
  // takes, or begins with neither of these bytes.
  void accept_only(std::size_t fewest_bytes, std::uint8_t mark, std::uint8_t other_mark) const;

  [[nodiscard]] bool is_bound() const { return !taken_; }
  [[nodiscard]] Address address() const;
  [[nodiscard]] int descriptor() const { return socket_.number(); }

 private:
  std::optional<Address> taken_;  // by another program
  TrueTime next_bind_;
  Descriptor socket_;
  mutable Descriptor overflow_;  // sends while the buffer of `socket_` is full
  WallLead wall_lead_;           // when the socket was last empty
};

}  // namespace tidal::os
