#include "turbine/run/proof_socket.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cerrno>

#include "core/base/hash.hpp"

namespace tidal {
namespace {

// The name is in Linux's abstract namespace, as its first byte of zero says.
os::Descriptor attached(const std::filesystem::path& folder, decltype(&::connect) attach) {
  std::error_code absent;
  const std::string path = weakly_canonical(folder, absent);
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("tidal-proof-test-{:x}",
              static_cast<std::uint64_t>(hash_bytes(as_bytes(std::span{path}))))
      .copy(&address.sun_path[1], sizeof address.sun_path - 1);
  os::Descriptor socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (attach(socket.number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return {};
  }
  return socket;
}

os::Descriptor if_trusted(os::Descriptor socket, const std::filesystem::path& folder) {
  ucred peer{};
  socklen_t size = sizeof peer;
  struct stat status {};
  const bool is_trusted =
      ::getsockopt(socket.number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
      (peer.uid == 0 || (::stat(folder.c_str(), &status) == 0 && peer.uid == status.st_uid));
  return is_trusted ? std::move(socket) : os::Descriptor{};
}

}  // namespace

os::Descriptor listen_for_proof_tests(const std::filesystem::path& data_folder) {
  os::Descriptor socket = attached(data_folder, ::bind);
  return ::listen(socket.number(), SOMAXCONN) == 0 ? std::move(socket) : os::Descriptor{};
}

os::Descriptor accept_proof_test(const os::Descriptor& listener,
                                 const std::filesystem::path& data_folder) {
  return if_trusted(os::Descriptor{::accept4(listener.number(), nullptr, nullptr, SOCK_CLOEXEC)},
                    data_folder);
}

os::Descriptor connect_for_proof_test(const std::filesystem::path& data_folder) {
  return if_trusted(attached(data_folder, ::connect), data_folder);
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
