// Four kinds of instant that must never be mixed up. Each has its own type, so mixing them does not
// compile.
#pragma once

#include <chrono>

namespace tidal {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A reading of a node's own oscillator, its hardware clock, which drifts and starts anywhere. This
// is the only clock that the protocol is given.
using LocalTime = std::chrono::time_point<struct LocalTimeTag, Duration>;

// The global time base, which nodes agree on by clock synchronization (core/clock). The TDMA
// schedule is defined in this time.
using ArrayTime = std::chrono::time_point<struct ArrayTimeTag, Duration>;

// The reference time of an outside observer: the machine's monotonic clock, or the simulator's.
// Only shells and measuring code use it.
using TrueTime = std::chrono::time_point<struct TrueTimeTag, Duration>;

// A gateway's wall clock, which may be stepped at any moment. It is used only for display and logs.
using UtcTime = std::chrono::sys_time<std::chrono::milliseconds>;
constexpr std::int64_t milliseconds_of(UtcTime utc) { return utc.time_since_epoch().count(); }

// Two times within this distance of zero (73 years) can be added or subtracted without overflow.
// Every time that comes from a frame or a file is checked against it.
inline constexpr Duration max_duration = Duration::max() / 4;
constexpr bool is_within_max_duration(Duration span) {
  return -max_duration < span && span < max_duration;
}

// How much a clock that runs fast by `ppm` parts per million gains in `span`.
constexpr Duration gain_over(Duration span, double ppm) {
  return Duration{static_cast<Duration::rep>(static_cast<double>(span.count()) * ppm * 1e-6)};
}

constexpr double in_us(Duration span) { return static_cast<double>(span.count()) / 1e3; }
constexpr double in_ms(Duration span) { return static_cast<double>(span.count()) / 1e6; }
constexpr double in_s(Duration span) { return static_cast<double>(span.count()) / 1e9; }

constexpr TrueTime rounded_up(TrueTime time, Duration tick) {
  const TrueTime latest = time + tick - 1ns;
  return latest - latest.time_since_epoch() % tick;
}

}  // namespace tidal
