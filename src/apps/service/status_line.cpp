#include "apps/service/status_line.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "os/true_clock.hpp"

namespace tidal {
namespace {

constexpr Duration longest_silence = 1min;

bool on_terminal() { return ::isatty(STDOUT_FILENO) == 1; }

// A log that can no longer be written is no reason to stop an array.
void print(std::string_view text, std::string_view ending) {
  const std::string_view clear_line = on_terminal() ? "\r\033[K" : "";
  (void)std::fputs(fmt::format("{}{}{}", clear_line, text, ending).c_str(), stdout);
  (void)std::fflush(stdout);
}

std::string counts_of(const gateway::Summary& summary) {
  const std::string ridden =
      summary.released_stops > 0 ? fmt::format("  ridden through {}", summary.released_stops) : "";
  return fmt::format("commanded {}/{}  stopped {}{}{}  switched off {}  whole replicas {}/{}",
                     summary.commanded, summary.turbines, summary.stopped,
                     summary.stopped > 0 ? " (tidal restart)" : "", ridden,
                     summary.count(gateway::TurbineState::switched_off), summary.whole_replicas,
                     summary.turbines * replicas_per_unit);
}

}  // namespace

void say(std::string_view text) { print(text, "\n"); }

void StatusLine::show(const std::optional<gateway::Summary>& summary) {
  const std::string counts = summary ? counts_of(*summary) : "no gateway answers";
  std::string line = counts;
  if (summary) line += fmt::format("  {:.2f} MW", static_cast<double>(summary->power_w) / 1e6);
  if (on_terminal()) return print(line, "");

  const TrueTime now = os::true_now();
  if (counts == logged_counts_ && now - logged_at_ < longest_silence) return;
  say(line);
  logged_counts_ = counts;
  logged_at_ = now;
}

}  // namespace tidal
