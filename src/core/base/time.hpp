// Four kinds of instant that must never be mixed up, so each is a type of its own.
#pragma once

#include <chrono>

namespace tidal {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A node's own oscillator, which drifts and starts anywhere. The only clock the protocol is given.
using LocalTime = std::chrono::time_point<struct LocalTimeTag, Duration>;

// The time that nodes agree on by exchanging frames. The schedule is laid on it.
using ArrayTime = std::chrono::time_point<struct ArrayTimeTag, Duration>;

// The machine's monotonic clock, or the simulator's. For shells and measuring code only.
using TrueTime = std::chrono::time_point<struct TrueTimeTag, Duration>;

// A gateway's wall clock, which may be stepped at any moment. It only labels things for people.
using UtcTime = std::chrono::sys_time<std::chrono::milliseconds>;
constexpr std::int64_t milliseconds_of(UtcTime utc) { return utc.time_since_epoch().count(); }

// Two times within 73 years of zero can be added or subtracted without overflow. Any time that
// comes from a frame or a file is checked against this limit as it comes in.
inline constexpr Duration horizon = Duration::max() / 4;
constexpr bool is_within_horizon(Duration span) { return -horizon < span && span < horizon; }

// What a clock that is off by `ppm` parts per million gains over `span`.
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
