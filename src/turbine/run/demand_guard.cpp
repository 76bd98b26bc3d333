#include "turbine/run/demand_guard.hpp"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>

#include "core/base/errors.hpp"
#include "core/base/time.hpp"

namespace tidal {
namespace {

std::atomic<bool> is_guarding = false;

bool holds_undelivered_bytes(int descriptor) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  int bytes = 0;
  return ::getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
         protocol == IPPROTO_TCP && ::ioctl(descriptor, SIOCOUTQ, &bytes) == 0 && bytes > 0;
}

// Connecting to no address resets a connection. The driver keeps its descriptor, and finds the
// connection broken as if by the device.
void discard_undelivered_bytes() {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  for (const std::filesystem::path& link : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int descriptor = std::stoi(link.filename());
    if (!holds_undelivered_bytes(descriptor)) continue;
    std::ignore = ::connect(descriptor, &nowhere, sizeof nowhere);
  }
}

}  // namespace

DemandGuard::DemandGuard() {
  is_guarding = true;
  (void)std::signal(SIGPIPE, SIG_IGN);  // or a send after a reset would end the process
  sigevent killing{};
  killing.sigev_notify = SIGEV_SIGNAL;
  killing.sigev_signo = SIGKILL;
  ensure(::timer_create(CLOCK_MONOTONIC, &killing, &timer_) == 0, "a driver got no timer");
}

DemandGuard::~DemandGuard() { ::timer_delete(timer_); }

DeviceProblem DemandGuard::write(Driver& driver, std::span<const double> outputs,
                                 WriteDeadline deadline) {
  if (DeviceProblem problem = driver.open()) return problem;
  if (std::chrono::steady_clock::now() >= deadline) return "the demand is too old to write";
  kill_at(deadline);
  DeviceProblem problem = driver.write(outputs, deadline);
  if (problem) discard_undelivered_bytes();
  kill_at({});
  return problem;
}

void DemandGuard::kill_at(WriteDeadline time) {
  const Duration since_epoch = time.time_since_epoch();
  const itimerspec once{.it_value{since_epoch / 1s, (since_epoch % 1s).count()}};
  ::timer_settime(timer_, TIMER_ABSTIME, &once, nullptr);
}

}  // namespace tidal

// The driver's library gets this in place of the C library's. Nothing later would be in time for a
// socket that is opened, written to and closed within one call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int socket(int domain, int type, int protocol) noexcept {
  const auto made = static_cast<int>(::syscall(SYS_socket, domain, type, protocol));
  const linger discard{.l_onoff = 1, .l_linger = 0};
  if (made >= 0 && tidal::is_guarding) {
    ::setsockopt(made, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  }
  return made;
}
