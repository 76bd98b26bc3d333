// Between Tidal's addresses and the kernel's.
#pragma once

#include <netinet/in.h>

#include "core/schedule/schedule.hpp"
#include "os/descriptor.hpp"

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

}  // namespace tidal::os
