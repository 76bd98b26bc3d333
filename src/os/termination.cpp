#include "os/termination.hpp"

#include <atomic>
#include <csignal>

namespace tidal::os {
namespace {

// NOLINTBEGIN(*-non-const-global-variables): a handler has nothing else
std::atomic<bool> requested;
std::atomic<bool> reload_requested;
// NOLINTEND(*-non-const-global-variables)

}  // namespace

void catch_termination() {
  for (const int number : {SIGINT, SIGTERM}) {
    (void)std::signal(number, [](int) { requested = true; });
  }
}

bool termination_requested() { return requested; }

void stop_catching_termination() {
  for (const int number : {SIGINT, SIGTERM}) (void)std::signal(number, SIG_DFL);
}

void catch_reload() {
  (void)std::signal(SIGHUP, [](int) { reload_requested = true; });
}

bool take_reload_request() { return reload_requested.exchange(false); }

}  // namespace tidal::os
