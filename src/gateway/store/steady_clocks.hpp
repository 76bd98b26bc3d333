// The steady clocks of the gateways' machines, which measure spans that no wall clock has a say in.
//
// A steady clock runs from its machine's boot, so its readings mean nothing elsewhere or after a
// reboot. Gateways therefore tell each other every such clock that they know, and each goes on
// counting it by its own. A clock is lost only if no running gateway knows it. Nothing of this is
// stored, because a disk cannot tell for how long it was off.
#pragma once

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "gateway/http/event_loop.hpp"

namespace tidal::gateway {

using BootId = std::int64_t;  // names one boot of one machine

// A moment on one machine's steady clock.
struct SteadyMoment {
  BootId boot = 0;
  std::int64_t ms = 0;
};

struct SteadyReading {
  BootId boot = 0;
  std::int64_t ms = 0;
  std::int64_t last_running_ms = 0;  // the latest reading that the machine itself has given
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SteadyMoment, boot, ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SteadyReading, boot, ms, last_running_ms)

class SteadyClocks {
 public:
  // A clock is passed on for this long after its machine was last heard. Measure no longer span.
  static constexpr Duration kept_for = 13h;

  SteadyClocks(const EventLoop& loop, BootId own) : loop_(loop), own_(own) { clocks_[own] = {}; }

  // The moment that is `span` from now, on this machine's clock.
  [[nodiscard]] SteadyMoment after(Duration span) const {
    return {own_, reading_of(clocks_.at(own_)) + span / 1ms};
  }

  // Zero if the moment has passed, and none if its clock is not known here.
  [[nodiscard]] std::optional<Duration> time_until(SteadyMoment moment) const {
    const auto found = clocks_.find(moment.boot);
    if (found == clocks_.end()) return std::nullopt;
    const std::int64_t now_ms = reading_of(found->second);
    return 1ms * (std::clamp(moment.ms, now_ms, now_ms + kept_for / 1ms) - now_ms);
  }

  [[nodiscard]] std::vector<SteadyReading> readings() const {
    std::vector<SteadyReading> all;
    for (const auto& [boot, clock] : clocks_) {
      const std::int64_t ms = reading_of(clock);
      const std::int64_t last_running_ms = boot == own_ ? ms : clock.last_running_ms;
      if (ms - kept_for / 1ms <= last_running_ms) all.push_back({boot, ms, last_running_ms});
    }
    return all;
  }

  // A reading is too low by the time that it was on its way, so the highest is the best.
  void observe(const std::vector<SteadyReading>& readings) {
    constexpr std::int64_t implausible_ms = std::int64_t{1} << 52;
    for (const SteadyReading& told : readings) {
      if (told.ms <= -implausible_ms || told.ms >= implausible_ms) continue;
      const KnownClock heard{told.ms - own_ms() - 1,
                             told.last_running_ms};  // less 1, for the rounding
      KnownClock& known = clocks_.try_emplace(told.boot, heard).first->second;
      known = {std::max(known.lead_ms, heard.lead_ms),
               std::max(known.last_running_ms, heard.last_running_ms)};
    }
  }

 private:
  struct KnownClock {
    std::int64_t lead_ms = 0;  // over the loop's clock
    std::int64_t last_running_ms = 0;
  };

  [[nodiscard]] std::int64_t own_ms() const { return loop_.now().time_since_epoch() / 1ms; }
  [[nodiscard]] std::int64_t reading_of(KnownClock clock) const { return own_ms() + clock.lead_ms; }

  const EventLoop& loop_;
  BootId own_;
  std::map<BootId, KnownClock> clocks_;
};

}  // namespace tidal::gateway
