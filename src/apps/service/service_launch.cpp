#include "apps/service/service_launch.hpp"

#include <fmt/format.h>

#include "apps/service/status_line.hpp"
#include "core/base/hash.hpp"
#include "core/base/random.hpp"
#include "core/schedule/plan.hpp"
#include "os/entropy.hpp"
#include "os/realtime.hpp"

namespace tidal {
namespace {

constexpr double bytes_per_mib = 1024 * 1024;
constexpr Duration largest_clock_offset = 1s;

}  // namespace

os::Launch service_launch(const SiteConfig& site, os::Share share) {
  if (share.keeps_a_timetable() && !os::may_run_in_real_time()) {
    say(
        fmt::format("Without the right to real-time priority nothing is pinned, and more cycles "
                    "will be missed; {}.",
                    os::how_to_get_real_time));
  }
  return {
      .schedule = plan(site.array),
      .share = std::move(share),
      .records_cap_bytes = static_cast<std::uint64_t>(site.files.records_cap_mib * bytes_per_mib),
      .restart_dead = true};
}

std::function<os::Crystal(Instance)> made_up_crystals(const Timing& timing) {
  return [all = Random{os::random_bits()}, drift_ppm = timing.drift_ppm](Instance node) {
    Random random = all.stream(static_cast<std::uint64_t>(hash_of(node)));
    return os::Crystal{.offset = Duration{random.below(largest_clock_offset.count())},
                       .drift_ppm = random.between(-drift_ppm, drift_ppm)};
  };
}

}  // namespace tidal
