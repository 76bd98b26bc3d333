#include "os/tcp_arrival.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "os/clocks.hpp"
#include "os/sender_watch.hpp"
#include "os/sockets.hpp"

namespace tidal::os {
namespace {

constexpr Duration longest_tick = 10ms;  // the kernel's tick, which is TCP_INFO's resolution
constexpr Duration slow_handshake = 20ms;
constexpr Duration request_after_handshake = 100ms;

// The time of the event whose age this field gives, at most a tick too late. The distant past if
// the socket has been closed. The age stands still while no tick is counted.
TrueTime time_of(int socket, std::uint32_t tcp_info::*age_ms) {
  const TrueTime now = std::min(true_now(), last_tick() + longest_tick);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return now - std::chrono::milliseconds{info.*age_ms};
}

// A client may write as soon as it has the kernel's answer to its SYN, but the connection exists
// here only once that answer is acknowledged. The kernel times that trip unless it has sent the
// answer again, which it does after one second, two more, four more, and so on.
Duration longest_handshake(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  if (info.tcpi_total_retrans == 0) return std::chrono::microseconds{info.tcpi_rtt};
  return std::chrono::seconds{std::int64_t{2} << std::min(info.tcpi_total_retrans, 16U)};
}

bool has_unread_bytes(int socket) {
  int count = 0;
  return ::ioctl(socket, FIONREAD, &count) != 0 || count > 0;
}

}  // namespace

TrueTime last_tick() {
  timespec ticked{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &ticked);
  return TrueTime{to_duration(ticked)};
}

// Until something is sent, the kernel counts the time since the last send from the handshake.
TcpArrival::TcpArrival(int socket)
    : earliest_(time_of(socket, &tcp_info::tcpi_last_data_sent) - longest_tick),
      opened_(earliest_ - longest_handshake(socket)) {
  const int on = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
}

bool TcpArrival::note_waiting_bytes(int socket) {
  std::byte first{};
  iovec vector{&first, 1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (::recvmsg(socket, &header, MSG_PEEK | MSG_DONTWAIT) <= 0) return false;
  if (const std::optional<Duration> stamp = wall_stamp(header)) {
    // In this order, a pause between the two readings makes the result earlier.
    const TrueTime now = true_now();
    stamp_ = now - (std::chrono::system_clock::now().time_since_epoch() - *stamp);
    if (!first_stamp_) first_stamp_ = stamp_;
  }
  return true;
}

void TcpArrival::note_if_quiet(int socket) {
  const TrueTime now = true_now();
  if (!has_unread_bytes(socket)) earliest_ = std::max(earliest_, now);
}

void TcpArrival::note_handshake() {
  const TrueTime now = true_now();
  if (now - earliest_ <= longest_tick + slow_handshake) return;
  held_up_until_ = now + request_after_handshake;
  // The client's first bytes date the connection better than the kernel's ticks do.
  if (first_stamp_) earliest_ = std::clamp(*first_stamp_, earliest_, earliest_ + 2 * longest_tick);
}

TrueTime TcpArrival::of_request(int socket, bool has_read_more) {
  const TrueTime last_bytes = time_of(socket, &tcp_info::tcpi_last_data_recv);
  latest_ = last_bytes + longest_tick;
  const bool was_held_up = last_bytes < std::exchange(held_up_until_, {});
  if (was_held_up || has_read_more || has_unread_bytes(socket)) return earliest_;
  // Stamps use the wall clock. If a stamp contradicts the coarser TCP_INFO time, someone has set
  // that clock.
  const bool is_believed =
      stamp_ && *stamp_ < last_bytes + longest_tick && !has_peer_closed(socket);
  earliest_ = std::max(last_bytes - longest_tick, is_believed ? *stamp_ : TrueTime{});
  return earliest_;
}

}  // namespace tidal::os
