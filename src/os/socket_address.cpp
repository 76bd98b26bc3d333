#include "os/socket_address.hpp"

#include <cerrno>

#include "core/schedule/array_config.hpp"

namespace tidal::os {

bool try_to_bind(const Descriptor& socket, Address address) {
  const sockaddr_in local = to_socket_address(address);
  return ::bind(socket.number(), reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
}

void bind_to(const Descriptor& socket, Address address) {
  if (!socket.is_open()) fail_to("open a socket", raise_limits);
  if (try_to_bind(socket, address)) return;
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

}  // namespace tidal::os
