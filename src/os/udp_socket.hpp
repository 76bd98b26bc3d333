// A UDP socket that never blocks, and tells when each datagram reached the kernel.
#pragma once

#include <sys/socket.h>

#include <array>
#include <optional>
#include <span>

#include "core/base/codec.hpp"
#include "core/base/limits.hpp"
#include "core/base/time.hpp"
#include "core/schedule/schedule.hpp"
#include "os/descriptor.hpp"

namespace tidal::os {

// When the kernel took in what was received with this header, by the wall clock.
std::optional<Duration> wall_stamp(msghdr& header);

struct Arrival {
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

  struct Pigeonhole {
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> stamp;
    std::array<std::byte, datagram_room> payload;
  };

  std::array<mmsghdr, capacity> headers_{};
  std::array<Arrival, capacity> arrivals_{};
  std::array<Pigeonhole, capacity> holes_;
};

class UdpSocket {
 public:
  // Port 0 takes any free one. Throws InputError if the address cannot be had.
  explicit UdpSocket(Address address);

  // A datagram that the kernel will not take is lost, like any other.
  void send(Address to, Bytes bytes) const;

  // What is waiting, oldest first, valid until `inbox` is next used. If it is full there may be
  // more.
  std::span<const Arrival> receive(Inbox& inbox);

  // Sleeps until a datagram is waiting, `deadline` comes, or a signal is handled.
  void await(TrueTime deadline) const;

  [[nodiscard]] Address address() const;
  [[nodiscard]] int descriptor() const { return socket_.number(); }

 private:
  Descriptor socket_;
  Duration wall_lead_;  // of the wall clock over the true one, when the socket was last empty
};

}  // namespace tidal::os
