// Every input of one cycle, each with its quality and its age.
#pragma once

#include <array>
#include <cstdint>

#include "core/base/blob.hpp"
#include "core/schedule/signal_catalog.hpp"

namespace tidal {

enum class MeasurementQuality : std::uint8_t {
  missing,  // the device has never given a value
  good,
  stale,
  invalid,  // the device says that the value is bad, or it is not a number
  out_of_range,
  jumped,
  stuck,
  last = stuck,
};

// One input in one cycle.
struct Measurement {
  std::int32_t counts = 0;   // zero if it is missing or invalid
  std::uint16_t age_ms = 0;  // since the device was asked; saturates
  MeasurementQuality quality = MeasurementQuality::missing;

  [[nodiscard]] bool has_value() const {
    return quality != MeasurementQuality::missing && quality != MeasurementQuality::invalid;
  }
  friend bool operator==(const Measurement&, const Measurement&) = default;
};

using InputMeasurements = std::array<Measurement, max_input_signals>;

inline constexpr std::size_t measurement_bytes = 6;

// Measurements as they travel. Those of a turbine that sends none cost next to nothing to copy.
class PackedMeasurements : public Blob<max_input_signals * measurement_bytes> {
 public:
  [[nodiscard]] std::size_t count() const { return bytes().size() / measurement_bytes; }
  // An age above 4 s is rounded down to a multiple of 16 ms.
  void push_back(const Measurement& measurement);
  // One beyond the end is `missing`. Any bytes are safe.
  Measurement operator[](std::size_t index) const;
};

// See core/sensors/sensor_monitor.hpp.
enum class SensorRule : std::uint8_t {
  none,
  stale,
  invalid,
  out_of_range,
  jumping,
  stuck,
  reported,    // the turbine's own fault
  unwritable,  // the outputs; it has no channel
  disagrees,   // with what it is compared with: see core/sensors/comparisons.hpp
  slow,        // the loop through the device; it has no channel
  untested,    // no proof test is recorded; it has no channel
  too_high,    // a good value beyond one of its thresholds
  too_low,
  last = too_low,
};

// Every turbine has these two beside the channels that its site declares. No sample carries them,
// and their numbers are beyond those of any site.
inline constexpr std::uint8_t second_speed_channel = max_input_signals + max_turbine_faults;
inline constexpr std::uint8_t overspeed_switch_channel = second_speed_channel + 1;
inline constexpr std::string_view second_speed_name = "second_speed";
inline constexpr std::string_view overspeed_switch_name = "overspeed_switch";

// Why a turbine's own instruments have stopped it.
struct StopReason {
  SensorRule rule = SensorRule::none;
  std::uint8_t channel = 0;

  friend bool operator==(const StopReason&, const StopReason&) = default;
};

// Such as "rotor_speed is stuck". It is empty if there is no reason.
std::string describe(const StopReason& reason, const SignalCatalog& catalog);

}  // namespace tidal
