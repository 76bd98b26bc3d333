#include "os/sockets.hpp"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <optional>

#include "core/schedule/array_config.hpp"
#include "os/clocks.hpp"

namespace tidal::os {
namespace {

// Enough that a flood during a stall does not push out real frames. Unused space costs nothing.
constexpr int receive_buffer_bytes = 4 << 20;
constexpr Duration bind_period = 100ms;

// The narrowest of a few readings, since an interrupt may fall into any one.
WallLead wall_lead() {
  constexpr Duration narrow_enough = 2us;
  const auto read = [] {
    const TrueTime before = true_now();
    const Duration wall = std::chrono::system_clock::now().time_since_epoch();
    const TrueTime after = true_now();
    return WallLead{wall - after.time_since_epoch(), wall - before.time_since_epoch(), after};
  };
  WallLead lead = read();
  for (int attempt = 1; attempt < 3 && lead.width() >= narrow_enough; ++attempt) {
    if (const WallLead next = read(); next.width() < lead.width()) lead = next;
  }
  return lead;
}

// Linux gives an IP id to every datagram that it might have to fragment, from counters that all
// cores contend for. So a socket allows fragmentation only for a datagram that exceeds the path's
// MTU. Both of these modes set the "don't fragment" bit. Any other mode is an administrator's
// choice, and is left alone.
constexpr int never_fragment = IP_PMTUDISC_DO;
constexpr int fragment_if_need_be = IP_PMTUDISC_WANT;

void change_fragmenting(int socket, int from, int to) {
  int mode = 0;
  socklen_t size = sizeof mode;
  if (::getsockopt(socket, IPPROTO_IP, IP_MTU_DISCOVER, &mode, &size) == 0 && mode == from) {
    ::setsockopt(socket, IPPROTO_IP, IP_MTU_DISCOVER, &to, sizeof to);
  }
}

// Its datagrams overtake bulk traffic: in switches by their DSCP, and in this machine's own queues
// by the highest priority that needs no privilege.
Descriptor open_udp() {
  Descriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int expedited = IPTOS_DSCP_EF;
  const int priority = 6;
  ::setsockopt(socket.number(), IPPROTO_IP, IP_TOS, &expedited, sizeof expedited);
  ::setsockopt(socket.number(), SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority);
  return socket;
}

// False only if the socket's send buffer is full. Any other failure counts as a lost datagram.
bool hand_over(const Descriptor& socket, Address to, Bytes bytes) {
  const sockaddr_in remote = to_socket_address(to);
  const auto attempt = [&] {
    return ::sendto(socket.number(), bytes.data(), bytes.size(), 0,
                    reinterpret_cast<const sockaddr*>(&remote), sizeof remote) >= 0;
  };
  if (attempt()) return true;
  if (errno != EMSGSIZE) return errno != EAGAIN;
  change_fragmenting(socket.number(), never_fragment, fragment_if_need_be);
  const bool had_room = attempt() || errno != EAGAIN;
  change_fragmenting(socket.number(), fragment_if_need_be, never_fragment);
  return had_room;
}

}  // namespace

bool try_to_bind(const Descriptor& socket, Address address) {
  const sockaddr_in local = to_socket_address(address);
  return ::bind(socket.number(), reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
}

void bind_to(const Descriptor& socket, Address address) {
  if (!socket.is_open()) fail_to("open a socket", raise_limits);
  if (try_to_bind(socket, address)) return;
  if (errno == EADDRNOTAVAIL) {
    throw AddressMissing("cannot listen on " + to_string(address) +
                         ": this machine lacks that address; give it that, or correct the config");
  }
  fail_to("listen on " + to_string(address),
          errno == EADDRINUSE ? "stop what is using it, or give the config another port"
                              : "give the config an address and port that this machine may use");
}

Descriptor reserve_tcp(Address address) {
  Descriptor socket{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  const int yes = 1;
  if (socket.is_open()) ::setsockopt(socket.number(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  bind_to(socket, address);
  return socket;
}

Address bound_address(const Descriptor& socket) {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  ::getsockname(socket.number(), reinterpret_cast<sockaddr*>(&local), &size);
  return {ntohl(local.sin_addr.s_addr), ntohs(local.sin_port)};
}

std::optional<Duration> wall_stamp(msghdr& header) {
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_TIMESTAMPNS) return std::nullopt;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
  return to_duration(stamp);
}

Inbox::Inbox() {
  for (std::size_t i = 0; i < capacity; ++i) {
    InboxSlot& slot = slots_[i];
    slot.vector = {slot.payload.data(), slot.payload.size()};
    headers_[i].msg_hdr = {.msg_iov = &slot.vector, .msg_iovlen = 1, .msg_control = &slot.stamp};
  }
}

UdpSocket::UdpSocket(Address address, IfMissing if_missing)
    : socket_(open_udp()), wall_lead_(wall_lead()) {
  const auto set = [this](int option, int value) {
    return ::setsockopt(descriptor(), SOL_SOCKET, option, &value, sizeof value) == 0;
  };
  set(SO_TIMESTAMPNS, 1);
  if (!set(SO_RCVBUFFORCE, receive_buffer_bytes)) set(SO_RCVBUF, receive_buffer_bytes);
  change_fragmenting(descriptor(), fragment_if_need_be, never_fragment);
  if (const int yes = 1; if_missing == IfMissing::await) {
    ::setsockopt(descriptor(), IPPROTO_IP, IP_FREEBIND, &yes, sizeof yes);
    if (try_to_bind(socket_, address)) return;
    if (errno == EADDRINUSE) taken_ = address;
  }
  if (!taken_) bind_to(socket_, address);
}

// The filter sees the UDP header too.
void UdpSocket::accept_only(std::size_t fewest_bytes, std::uint8_t mark,
                            std::uint8_t other_mark) const {
  constexpr std::uint32_t udp_header_bytes = 8;
  auto steps = std::to_array<sock_filter>({
      {BPF_LD | BPF_W | BPF_LEN, 0, 0, 0},
      {BPF_JMP | BPF_JGE | BPF_K, 0, 5,
       static_cast<std::uint32_t>(udp_header_bytes + fewest_bytes)},
      {BPF_JMP | BPF_JGE | BPF_K, 4, 0, udp_header_bytes + Inbox::datagram_room},
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, udp_header_bytes},
      {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, mark},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, other_mark},
      {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
      {BPF_RET | BPF_K, 0, 0, 0},
  });
  const sock_fprog program{steps.size(), steps.data()};
  ::setsockopt(descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

// The kernel keeps what is sent to a machine that answers no ARP, for seconds, and charges it to
// the socket. One dead machine can so fill the send buffer, and silence us towards all the others.
// A larger buffer would need a privilege. So we go on from another socket, and replace that when it
// too is full. The kernel bounds what it keeps for each machine, and no receiver looks at the port
// that a datagram came from.
void UdpSocket::send(Address to, Bytes bytes) const {
  if (taken_ || hand_over(socket_, to, bytes)) return;
  if (overflow_.is_open() && hand_over(overflow_, to, bytes)) return;
  overflow_ = {};
  Descriptor fresh = open_udp();
  if (!try_to_bind(fresh, {address().ip, 0})) return;
  overflow_ = std::move(fresh);
  hand_over(overflow_, to, bytes);
}

std::span<const ReceivedDatagram> UdpSocket::receive(Inbox& inbox) {
  if (taken_ && true_now() >= next_bind_) {
    next_bind_ = true_now() + bind_period;
    if (try_to_bind(socket_, *taken_)) taken_.reset();
  }
  for (mmsghdr& header : inbox.headers_) {
    header.msg_hdr.msg_controllen = sizeof(Inbox::InboxSlot::stamp);
  }
  const int received = ::recvmmsg(descriptor(), inbox.headers_.data(), Inbox::capacity, 0, nullptr);
  const auto count = static_cast<std::size_t>(std::max(received, 0));

  const WallLead lead = wall_lead();
  for (std::size_t i = 0; i < count; ++i) {
    mmsghdr& header = inbox.headers_[i];
    const auto stamp = wall_stamp(header.msg_hdr);
    inbox.arrivals_[i] = {std::span{inbox.slots_[i].payload}.first(header.msg_len),
                          stamp ? true_time_of(*stamp, wall_lead_, lead) : lead.read_at};
  }
  if (count < Inbox::capacity) wall_lead_ = lead;
  return std::span{inbox.arrivals_}.first(count);
}

void UdpSocket::await(TrueTime deadline) const {
  pollfd readable{.fd = descriptor(), .events = POLLIN};
  const timespec timeout = to_timespec(std::max(deadline - true_now(), 0ns));
  ::ppoll(&readable, 1, &timeout, nullptr);
}

Address UdpSocket::address() const { return taken_ ? *taken_ : bound_address(socket_); }

}  // namespace tidal::os
