#include "lab/drill/hogs.hpp"

#include "lab/drill/priorities.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {
namespace {

constexpr Duration theft_period = 500us;

void steal_while(double percent, const auto& wanted) {
  os::raise_to_real_time(thief_priority);
  while (wanted()) {
    const TrueTime start = os::true_now();
    while (100 * in_s(os::true_now() - start) < percent * in_s(theft_period)) {
    }
    os::sleep_until(start + theft_period);
  }
  os::leave_real_time();
}

}  // namespace

Hogs::Hogs() {
  for (const os::Core core : os::allowed_cores()) {
    Hog& hog = hogs_[core];
    hog.thread = std::jthread{[&hog, core](const std::stop_token& stop) {
      const std::stop_callback rouse{stop, [&hog] {
                                       ++hog.wanted;
                                       hog.wanted.notify_one();
                                     }};
      os::pin_to({core});
      while (!stop.stop_requested()) {
        hog.wanted.wait(0);
        if (hog.steal_percent == 0) continue;
        steal_while(hog.steal_percent, [&] { return hog.wanted > 0 && !stop.stop_requested(); });
      }
    }};
  }
}

void Hogs::set(std::optional<os::Core> core, std::optional<verb::CpuHog> asked) {
  for (auto& [own, hog] : hogs_) {
    if (core && core != own) continue;
    if (asked) hog.steal_percent = asked->steal_percent;
    hog.wanted += asked ? 1 : -1;
    hog.wanted.notify_one();
  }
}

}  // namespace tidal::lab
