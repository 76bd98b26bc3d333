// What `tidal up` and `tidal host` have in common. Both start processes under a supervisor, restart
// those that die, and run until SIGINT or SIGTERM.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include "config/config.hpp"
#include "core/base/hash.hpp"
#include "core/base/random.hpp"
#include "core/schedule/plan.hpp"
#include "migration/folders/migrate.hpp"
#include "os/realtime.hpp"
#include "os/system.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal {

inline constexpr Duration service_poll_period = 250ms;

inline bool stdout_is_terminal() { return ::isatty(STDOUT_FILENO) == 1; }

// On a terminal, this replaces the status line. Errors are ignored, because a log that can no
// longer be written is no reason to stop an array.
inline void log_line(std::string_view text, std::string_view ending = "\n") {
  const std::string_view clear_line = stdout_is_terminal() ? "\r\033[K" : "";
  os::write_log(stdout, fmt::format("{}{}{}", clear_line, text, ending));
}

// Warns if the processes will have no real-time priority.
inline LaunchPlan service_launch(const SiteConfig& site, Share share) {
  constexpr double bytes_per_mib = 1024 * 1024;
  if (share.needs_real_time() && !os::may_run_in_real_time()) {
    log_line(
        fmt::format("Without the right to real-time priority nothing is pinned, and more cycles "
                    "will be missed; {}.",
                    os::how_to_get_real_time));
  }
  return {
      .schedule = plan(site.array),
      .share = std::move(share),
      .names = site.names,
      .site_id = site.files.site_id,
      .records_cap_bytes = static_cast<std::uint64_t>(site.files.records_cap_mib * bytes_per_mib),
      .restart_dead = true,
      .migrate = site.array.turbines_per_controller == 1 ? migration::migrate_folder
                                                         : migration::migrate_if_gateway};
}

// A random offset and drift for each node on one machine, which would otherwise share one clock.
inline std::function<os::Crystal(Instance)> random_clock_errors(const Timing& timing) {
  return [all = Random{os::random_bits()}, drift_ppm = timing.drift_ppm](Instance node) {
    constexpr Duration largest_offset = 1s;
    Random random = all.stream(static_cast<std::uint64_t>(hash_of(node)));
    return os::Crystal{.offset = Duration{random.below(largest_offset.count())},
                       .drift_ppm = random.between(-drift_ppm, drift_ppm)};
  };
}

}  // namespace tidal
