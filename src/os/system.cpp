#include "os/system.hpp"

#include <poll.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <system_error>

#include "core/base/errors.hpp"

namespace tidal::os {
namespace {

// NOLINTBEGIN(*-non-const-global-variables): signal handlers need them
std::atomic<bool> termination_flag;
std::atomic<bool> reload_flag;
// NOLINTEND(*-non-const-global-variables)

}  // namespace

Descriptor::~Descriptor() {
  if (is_open()) ::close(number_);
}

void allow_many_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void fail_to(std::string_view action, std::string_view remedy) {
  const std::string reason = std::generic_category().message(errno);
  throw InputError("cannot " + std::string{action} + ": " + reason + "; " + std::string{remedy});
}

void warn(const std::string& message) { write_log(stderr, "tidal: " + message + '\n'); }

void write_log(std::FILE* stream, const std::string& text) {
  constexpr int longest_wait_ms = 20;
  ::flockfile(stream);  // or another thread could take the room that this one has found
  pollfd room{.fd = ::fileno(stream), .events = POLLOUT};
  if (::poll(&room, 1, longest_wait_ms) > 0) {
    (void)std::fputs(text.c_str(), stream);
    (void)std::fflush(stream);
    std::clearerr(stream);
  }
  ::funlockfile(stream);
}

std::uint64_t random_bits() {
  std::uint64_t bits = 0;
  while (bits == 0) {
    ensure(::getentropy(&bits, sizeof bits) == 0, "the kernel gave no randomness");
  }
  return bits;
}

void catch_termination() {
  for (const int number : {SIGINT, SIGTERM, SIGPWR}) {
    (void)std::signal(number, [](int) { termination_flag = true; });
  }
  (void)std::signal(SIGPIPE, SIG_IGN);  // a log whose reader has gone must end no service
}

bool termination_requested() { return termination_flag; }

void stop_catching_termination() {
  for (const int number : {SIGINT, SIGTERM, SIGPWR}) (void)std::signal(number, SIG_DFL);
}

void catch_reload() {
  (void)std::signal(SIGHUP, [](int) { reload_flag = true; });
}

bool take_reload_request() { return reload_flag.exchange(false); }

void notify_service_manager(std::string_view state) {
  const char* path = ::secure_getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length =
      std::string_view{path}.copy(&address.sun_path[0], sizeof address.sun_path);
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // an abstract socket
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  (void)::sendto(socket.number(), state.data(), state.size(), 0,
                 reinterpret_cast<const sockaddr*>(&address),
                 static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length));
}

std::filesystem::path program_folder() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

}  // namespace tidal::os
