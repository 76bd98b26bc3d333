#include "turbine/run/proof_socket.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace tidal {
namespace {

// An address holds only 107 bytes, so it names the folder by a descriptor.
os::Descriptor attached(const std::filesystem::path& folder, decltype(&::connect) attach) {
  const os::Descriptor place{::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  if (!place.is_open()) return {};
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", place.number(), proof_socket_name)
      .copy(std::data(address.sun_path), sizeof address.sun_path - 1);
  os::Descriptor socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (attach(socket.number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return {};
  }
  return socket;
}

}  // namespace

os::Descriptor listen_for_proof_tests(const std::filesystem::path& data_folder) {
  const std::filesystem::path file = data_folder / proof_socket_name;
  ::unlink(file.c_str());  // left by a crash
  os::Descriptor socket = attached(data_folder, ::bind);
  const bool listens = socket.is_open() && ::chmod(file.c_str(), 0600) == 0 &&
                       ::listen(socket.number(), SOMAXCONN) == 0;
  return listens ? std::move(socket) : os::Descriptor{};
}

os::Descriptor connect_for_proof_test(const std::filesystem::path& data_folder) {
  return attached(data_folder, ::connect);
}

void send_line(const os::Descriptor& socket, std::string_view line) {
  ::send(socket.number(), line.data(), line.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

std::optional<std::string> receive_line(const os::Descriptor& socket) {
  std::array<char, 1024> line{};
  const auto receive = [&] {
    return ::recv(socket.number(), line.data(), line.size(), MSG_DONTWAIT);
  };
  auto size = receive();
  // A peer that hangs up with lines unread causes this once, ahead of its own last lines.
  if (size < 0 && errno == ECONNRESET) size = receive();
  if (size > 0) return std::string(line.data(), size);
  return size < 0 && (errno == EAGAIN || errno == EINTR) ? std::optional{std::string{}}
                                                         : std::nullopt;
}

}  // namespace tidal
