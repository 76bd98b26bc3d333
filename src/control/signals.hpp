// What goes into and comes out of a control law. Integers, so that every host sees the same value.
#pragma once

#include <array>
#include <cstdint>

namespace tidal {

inline constexpr std::int32_t rated_power_w = 500'000;
inline constexpr std::int32_t rated_speed_urad_s = 1'204'000;

struct Sensors {
  std::int32_t flow_mm_s = 0;
  std::int32_t rotor_speed_urad_s = 0;
  std::int32_t pitch_mdeg = 0;
  std::int32_t torque_nm = 0;  // at the generator
  std::int32_t power_w = 0;

  friend bool operator==(const Sensors&, const Sensors&) = default;
};

// The values of a law's parameters, by their places in its list. Zero stands for the usual one.
using Tuning = std::array<std::uint16_t, 8>;

struct Setpoints {
  std::int32_t power_limit_w = rated_power_w;
  std::int32_t speed_limit_urad_s = rated_speed_urad_s;
  bool run = true;
  Tuning tuning{};

  friend bool operator==(const Setpoints&, const Setpoints&) = default;
};

// The range that an operator may ask for: power from zero, speed from here, both up to rated.
inline constexpr std::int32_t lowest_speed_limit_urad_s = 400'000;

enum class Mode : std::uint8_t { parked, starting, generating, stopping, last = stopping };

// A law that trips asks the actuator for a safe stop, which latches like any other.
enum class Trip : std::uint8_t { none, overspeed, bad_sensor, last = bad_sensor };

struct Actuation {
  std::int32_t pitch_mdeg = 0;
  std::int32_t torque_nm = 0;
  bool brake = false;
  Mode mode = Mode::parked;  // for people; the actuator ignores it
  Trip trip = Trip::none;

  friend bool operator==(const Actuation&, const Actuation&) = default;
};

// All that a law may remember between cycles. Replicated and hashed; zeros when a unit forms.
using LawMemory = std::array<std::uint64_t, 8>;

}  // namespace tidal
