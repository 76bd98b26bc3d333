#include "os/service_manager.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "os/descriptor.hpp"

namespace tidal::os {

void notify_service_manager(std::string_view state) {
  const char* path = ::secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length =
      std::string_view{path}.copy(&address.sun_path[0], sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // a name that is not a file
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  (void)::sendto(socket.number(), state.data(), state.size(), 0,
                 reinterpret_cast<const sockaddr*>(&address),
                 static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length));
}

}  // namespace tidal::os
