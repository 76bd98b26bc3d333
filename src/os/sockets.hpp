// Between Tidal's addresses and the kernel's.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <span>

#include "core/base/codec.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"
#include "core/schedule/schedule.hpp"
#include "os/system.hpp"

namespace tidal::os {

inline sockaddr_in to_socket_address(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

bool try_to_bind(const Descriptor& socket, Address address);

// These two throw InputError if the address cannot be had.
void bind_to(const Descriptor& socket, Address address);

// Keeps a TCP port from being given to anyone else, but lets a server with SO_REUSEADDR listen on
// it.
Descriptor reserve_tcp(Address address);

Address bound_address(const Descriptor& socket);

// A UDP socket that never blocks, and tells when each datagram reached the kernel.

// When the kernel took in what was received with this header, by the wall clock.
std::optional<Duration> wall_stamp(msghdr& header);

struct ReceivedDatagram {
  Bytes bytes;  // cut short if it was larger than any frame
  TrueTime at;
};

// Room for the datagrams of one system call. Sockets that one thread reads can share it.
class Inbox {
 public:
  static constexpr std::size_t capacity = 16;
  // More than the largest frame, even with the delay that a drill may write in front of it.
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

class UdpSocket {
 public:
  // Port 0 takes any free one. Throws InputError if the address cannot be had.
  explicit UdpSocket(Address address);

  // A datagram that the kernel will not take is lost, like any other.
  void send(Address to, Bytes bytes) const;

  // What is waiting, oldest first, valid until `inbox` is next used. If it is full there may be
  // more.
  std::span<const ReceivedDatagram> receive(Inbox& inbox);

  // Sleeps until a datagram is waiting, `deadline` comes, or a signal is handled.
  void await(TrueTime deadline) const;

  [[nodiscard]] Address address() const;
  [[nodiscard]] int descriptor() const { return socket_.number(); }

 private:
  Descriptor socket_;
  Duration wall_lead_;  // of the wall clock over the true one, when the socket was last empty
};

}  // namespace tidal::os
