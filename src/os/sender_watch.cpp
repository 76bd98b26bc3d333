#include "os/sender_watch.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "os/clocks.hpp"

namespace tidal::os {
namespace {

constexpr Duration least_wait = 2ms;
constexpr Duration longest_round_trip = 150ms;

// The shortest that has been seen. The mean would include the peer's delayed acknowledgements.
Duration round_trip_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::min<Duration>(std::chrono::microseconds{info.tcpi_min_rtt}, longest_round_trip);
}

}  // namespace

bool has_peer_closed(int socket) {
  pollfd closed{.fd = socket, .events = POLLRDHUP};
  return ::poll(&closed, 1, 0) != 0;
}

std::optional<bool> SenderWatch::has_left(int socket) {
  if (!known_at_) {
    const int yes = 1;
    ::setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &yes, sizeof yes);
    known_at_ = true_now() + least_wait + 2 * round_trip_of(socket);
  }
  const bool is_known = true_now() >= *known_at_;
  if (socket < 0 || has_peer_closed(socket)) return true;
  return is_known ? std::optional{false} : std::nullopt;
}

}  // namespace tidal::os
