#include "apps/cli/progress_line.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "os/true_clock.hpp"

namespace tidal {
namespace {

constexpr std::size_t bar_width = 30;

bool on_terminal() { return ::isatty(STDERR_FILENO) == 1; }

}  // namespace

Progress shown_progress() {
  const Duration period = on_terminal() ? Duration{200ms} : Duration{10s};
  const auto shown = std::make_shared<TrueTime>(os::true_now());
  return Progress{[=](std::string_view stage, double share_done) {
    if (os::true_now() < *shown + period) return;
    *shown = os::true_now();
    const double share = std::clamp(share_done, 0.0, 1.0);
    if (!on_terminal()) return fmt::print(stderr, "{}: {:.0f}%\n", stage, share * 100);
    const std::string bar(static_cast<std::size_t>(share * bar_width), '#');
    fmt::print(stderr, "\r\033[K[{:.<{}}] {:3.0f}% {}", bar, bar_width, share * 100, stage);
  }};
}

void clear_progress() {
  if (on_terminal()) fmt::print(stderr, "\r\033[K");
}

}  // namespace tidal
