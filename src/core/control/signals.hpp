// The inputs and outputs of a control law. They are integers, so every host sees the same values.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/base/format.hpp"
#include "core/schedule/ratings.hpp"
#include "core/schedule/signal_catalog.hpp"

namespace tidal {

// The standard inputs. Logs and recordings keep these by the hundred, so a site's further inputs
// travel beside them: see measurements.hpp.
struct Sensors {
  std::int32_t flow_mm_s = 0;  // without its sign, and the last good value if this one is bad
  std::int32_t rotor_speed_urad_s = 0;
  std::int32_t pitch_mdeg = 0;
  std::int32_t torque_nm = 0;  // at the generator
  std::int32_t power_w = 0;
  std::uint8_t suspect = 0;  // a bit for each of the five that the turbine finds bad, lowest first

  [[nodiscard]] bool is_suspect(unsigned input) const { return (suspect >> input & 1U) != 0; }
  friend bool operator==(const Sensors&, const Sensors&) = default;
};

// The values of a law's parameters, in the order of its list. Zero stands for the default.
using Tuning = std::array<std::uint16_t, 8>;
template <>
inline constexpr bool is_sparse<Tuning> = true;

// Identifies a set of laws that give each element of a Tuning the same meaning.
enum class LawFamily : std::uint16_t {};

struct Setpoints {
  std::int32_t power_limit_w = reference_model.power_w;
  std::int32_t speed_limit_urad_s = reference_model.speed_urad_s;
  bool run = true;
  Tuning tuning{};
  LawFamily tuned_for{};
  // Its part of the farm's export limit. A law need not look: `power_limit_w` allows for it.
  std::optional<std::int32_t> export_share_w;

  // A law of any other family runs with its defaults.
  [[nodiscard]] Tuning tuning_for(LawFamily family) const {
    return family == tuned_for ? tuning : Tuning{};
  }

  friend bool operator==(const Setpoints&, const Setpoints&) = default;
};

// The setpoints of a turbine until an operator changes them.
constexpr Setpoints unlimited(const Ratings& ratings) {
  return {ratings.power_w, ratings.speed_urad_s};
}

// What a unit has before any order. One that was added to a farm waits for an order to run.
constexpr Setpoints at_birth(const Ratings& ratings, bool was_added) {
  Setpoints setpoints = unlimited(ratings);
  setpoints.run = !was_added;
  return setpoints;
}

enum class Mode : std::uint8_t { parked, starting, generating, stopping, last = stopping };

// A trip is a law's request for a safe stop, which lasts until an operator restarts the turbine.
enum class Trip : std::uint8_t { none, overspeed, bad_sensor, faulty_law, last = faulty_law };

// Why a unit has stopped running its law.
enum class LawFault : std::uint8_t {
  none,
  out_of_range,
  crashed,
  overran,        // it did not return within its share of a slot
  diverged,       // no two replicas got the same result from it
  missing,        // the unit was saved under a law that this build lacks
  out_of_memory,  // a library's heap or state outgrew its limit
  shut_down,      // a library stopped its turbine of its own accord
  state_lost,     // a library's state was lost, and may have held a shutdown
  last = state_lost,
};

// The counts of the outputs that a site declares, in its order.
struct FurtherOutputs {
  std::uint16_t given = 0;  // a bit for each
  std::array<std::int32_t, max_output_signals - standard_output::count> counts{};

  [[nodiscard]] std::optional<std::int32_t> at(std::size_t index) const {
    return (given >> index & 1U) != 0 ? std::optional{counts[index]} : std::nullopt;
  }
  void set(std::size_t index, std::int32_t value) {
    given |= static_cast<std::uint16_t>(1U << index);
    counts[index] = value;
  }
  friend bool operator==(const FurtherOutputs&, const FurtherOutputs&) = default;
};
template <>
inline constexpr bool is_sparse<FurtherOutputs> = true;

// As much of an Actuation as a report has room for.
struct StandardOutputs {
  std::int32_t pitch_mdeg = 0;
  std::int32_t torque_nm = 0;
  bool brake = false;
  Mode mode = Mode::parked;

  friend bool operator==(const StandardOutputs&, const StandardOutputs&) = default;
};

struct Actuation {
  std::int32_t pitch_mdeg = 0;
  std::int32_t torque_nm = 0;
  bool brake = false;
  Mode mode = Mode::parked;  // for display; the actuator ignores it
  Trip trip = Trip::none;
  FurtherOutputs further{};  // see DeclaredSignals::write

  [[nodiscard]] StandardOutputs standard() const { return {pitch_mdeg, torque_nm, brake, mode}; }
  friend bool operator==(const Actuation&, const Actuation&) = default;
};

// Everything that a law may keep between cycles. It is all zeros at the first step.
using LawMemory = std::array<std::uint64_t, 32>;

}  // namespace tidal
