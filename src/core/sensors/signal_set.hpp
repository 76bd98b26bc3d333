// All that one turbine's side knows about its signals: how often each is measured, and what tells
// ordinary data from a broken sensor. The rest of the site knows only their SignalCatalog.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.hpp"
#include "core/control/measurements.hpp"
#include "core/schedule/ratings.hpp"

namespace tidal {

// Evidence that a sensor should have moved. A healthy sensor that is quantized may show one value
// for minutes, so time alone cannot tell that it is stuck.
struct CrossCheck {
  enum class CrossCheckKind : std::uint8_t {
    input_moved,     // another input has moved by `counts` since this one last changed
    demand_differs,  // an output asks for a value that is `counts` away from this one
  };
  enum class CrossCheckWhen : std::uint8_t { always, brake_released };

  CrossCheckKind kind = CrossCheckKind::input_moved;
  std::size_t other = 0;
  std::int32_t counts = 0;
  CrossCheckWhen when = CrossCheckWhen::always;
};

inline constexpr std::size_t max_cross_checks = 4;

// The shortest time for which a bad or old value is put up with.
inline constexpr Duration least_patience = 100ms;

// Below this pitch the blades drive the rotor hard, and from this speed on it is far from rest.
inline constexpr double working_pitch_deg = 45;
inline constexpr double turning_rad_s = 3 * Ratings::braking_speed_rad_s;

// What an input shows while its turbine is parked, in counts.
struct ParkedCounts {
  // A stuck input with one of these values may have been mended, since a true one cannot move.
  std::int32_t least = 0;
  std::int32_t most = 0;
  std::int32_t stuck_above = INT32_MAX;
};

// What an alarm does, mildest first.
enum class StopClass : std::uint8_t {
  warn,  // it is only shown
  stop,  // it stops the turbine, which may restart by itself once the alarm has gone
  trip,  // it stops the turbine until a person restarts it
};

struct Threshold {
  StopClass stop_class = StopClass::trip;
  bool is_upper = true;
  std::int32_t counts = 0;  // a good value beyond this breaches it
};

inline constexpr std::size_t max_thresholds = 6;  // each class may have an upper and a lower one

struct InputSignal : SignalScale {
  Duration update = 20ms;  // how often the device measures it
  Duration filter{};       // by how long the device's smoothing delays a speed
  double step = 0;         // of a speed, in its unit
  Duration stale_after = least_patience;
  std::optional<double> max_change_per_s;

  // It is stuck if it keeps one value for this long while any cross-check says that it should
  // move. If it has no cross-check, time alone decides. Zero turns the rule off.
  Duration stuck_after{};
  std::vector<CrossCheck> cross_checks;
  ParkedCounts parked{};

  StopClass stop_class = StopClass::trip;  // of its bad values
  Bounded<Threshold, max_thresholds> thresholds{};

  [[nodiscard]] Duration lag() const { return update + filter; }
};

struct OutputSignal : SignalScale {
  std::optional<double> safe;  // also written while the law gives none, and in a stop
};

// Something that the turbine reports about itself, such as a leak.
struct TurbineFault {
  std::string name;
  Duration stale_after = least_patience;
  StopClass stop_class = StopClass::trip;  // whether it is present, or cannot be read
};

inline constexpr std::size_t max_channels = overspeed_switch_channel + 1;

struct SignalSet {
  std::vector<InputSignal> inputs;
  std::vector<OutputSignal> outputs;
  std::vector<TurbineFault> faults;
  Ratings ratings{};

  // These two protect the rotor. Only the turbine's side knows them, so they are in no catalog.
  InputSignal second_speed{{std::string{second_speed_name}}};         // counted as rotor_speed is
  TurbineFault overspeed_switch{std::string{overspeed_switch_name}};  // zero means tripped

  // A driver reads the inputs, the faults, and then those two. Each of them is a *channel*.
  [[nodiscard]] std::size_t second_speed_index() const { return inputs.size() + faults.size(); }
  [[nodiscard]] std::size_t switch_index() const { return second_speed_index() + 1; }
  [[nodiscard]] std::size_t channels() const { return switch_index() + 1; }
  // Whether it is one of the owner's inputs or faults.
  [[nodiscard]] bool is_declared(std::size_t channel) const {
    return channel >= standard_input::count && channel < second_speed_index();
  }
  // Null if the channel is a fault or the switch.
  [[nodiscard]] const InputSignal* input_at(std::size_t channel) const;
  [[nodiscard]] const std::string& channel_name(std::size_t channel) const;
  [[nodiscard]] Duration stale_after(std::size_t channel) const;
  [[nodiscard]] StopClass stop_class(std::size_t channel) const;

 private:
  [[nodiscard]] const TurbineFault& fault_at(std::size_t channel) const;
};

// The signals that every turbine has, in m/s, rad/s, deg, Nm and W.
SignalSet standard_signals(const Ratings& ratings);

SignalCatalog catalog_of(const SignalSet& signals);

using OutputCounts = std::array<std::int32_t, max_output_signals>;

}  // namespace tidal
