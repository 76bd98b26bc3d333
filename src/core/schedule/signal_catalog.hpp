// The names and scales of a site's signals. Every turbine has five standard inputs and three
// standard outputs, and a site may declare more, and faults that a turbine reports by itself.
//
// A value travels as a whole number of *counts*, so that every host sees the same bits, and is
// known by its position alone. So all the parts of a unit must have the same catalog: it is part of
// the unit's type (turbine_type.hpp).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"

namespace tidal {

inline constexpr std::size_t max_input_signals = 64;
inline constexpr std::size_t max_output_signals = 16;
inline constexpr std::size_t max_turbine_faults = 32;

// Where the standard signals are among all inputs, and among all outputs.
namespace standard_input {
enum : std::uint8_t { flow, rotor_speed, pitch, torque, power, count };
}
namespace standard_output {
enum : std::uint8_t { pitch_demand, torque_demand, brake, count };
}

struct SignalScale {
  std::string name;
  std::string unit;
  double counts_per_unit = 1;
  double min = 0;  // the range includes both ends, and is in `unit`
  double max = 0;

  // Saturates. The value must not be NaN.
  [[nodiscard]] std::int32_t to_counts(double value) const;
  [[nodiscard]] double from_counts(std::int32_t counts) const { return counts / counts_per_unit; }

  // Compares counts, so that a rounding error cannot put an end of the range outside it.
  [[nodiscard]] bool is_in_range(double value) const;

  friend bool operator==(const SignalScale&, const SignalScale&) = default;
};

// Such as "rotor_speed (rad/s)".
std::string heading_of(const SignalScale& signal);

// Such as "1.2 rad/s".
std::string with_unit(const SignalScale& signal, double value);

// Such as "is out of range: 12 m/s is not within -9 to 9 m/s".
std::string describe_range(const SignalScale& signal, double value);

// The largest power of ten, up to a million, at which twice this range still fits the counts.
double counts_per_unit_for(double min, double max);

// Stands for a signal's name together with its unit, so that a law which asks for degrees is never
// given radians.
enum class SignalKey : std::uint64_t {};

// FNV-1a, which unlike XXH3 can be computed while compiling.
constexpr SignalKey signal_key(std::string_view name, std::string_view unit) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::string_view part : {name, std::string_view{" "}, unit}) {
    for (const char letter : part)
      hash = (hash ^ static_cast<std::uint8_t>(letter)) * 0x100000001b3;
  }
  return SignalKey{hash};
}

// A signal whose meaning Tidal knows.
struct KnownSignal {
  std::string_view name;
  std::string_view unit;
  double counts_per_unit = 0;  // of a standard signal; a declared one's follows from its range
  SignalKey key = signal_key(name, unit);
};

inline constexpr std::array<KnownSignal, standard_input::count> standard_inputs{
    {{"flow", "m/s", 1e3},
     {"rotor_speed", "rad/s", 1e6},
     {"pitch", "deg", 1e3},
     {"torque", "Nm", 1},
     {"power", "W", 1}}};

inline constexpr std::array<std::string_view, standard_output::count> standard_output_names{
    "pitch_demand", "torque_demand", "brake"};

// A site need not declare these. If it does, it must use these units.
namespace known_signal {
using ForEachBlade = std::array<KnownSignal, 3>;
inline constexpr KnownSignal azimuth{"azimuth", "deg"};
inline constexpr ForEachBlade blade_pitch{
    {{"pitch_1", "deg"}, {"pitch_2", "deg"}, {"pitch_3", "deg"}}};
inline constexpr ForEachBlade root_moment{
    {{"root_moment_1", "kNm"}, {"root_moment_2", "kNm"}, {"root_moment_3", "kNm"}}};
inline constexpr ForEachBlade blade_demand{
    {{"pitch_demand_1", "deg"}, {"pitch_demand_2", "deg"}, {"pitch_demand_3", "deg"}}};
}  // namespace known_signal

// The unit that a signal of this name must have, if it is one of those.
std::optional<std::string_view> required_unit(std::string_view name);
bool is_blade_demand(std::string_view name);

// What a site declares beyond the standard signals.
struct SignalCatalog {
  std::vector<SignalScale> inputs;
  std::vector<SignalScale> outputs;
  std::vector<std::string> faults;

  [[nodiscard]] bool empty() const { return inputs.empty() && outputs.empty() && faults.empty(); }

  // These count the standard inputs too, which come first and have no range here.
  [[nodiscard]] std::size_t all_inputs() const { return standard_input::count + inputs.size(); }
  [[nodiscard]] SignalScale input(std::size_t index) const;
  // The inputs and then the faults are the *channels*. Any number is safe, since frames bring them.
  [[nodiscard]] std::string channel_name(std::size_t channel) const;

  [[nodiscard]] Hash fingerprint() const;

  friend bool operator==(const SignalCatalog&, const SignalCatalog&) = default;
};

// One sentence on where a turbine's map differs from the site's config, if it does.
std::optional<std::string> first_difference(const SignalCatalog& of_map,
                                            const SignalCatalog& of_site);

struct KeyedScale {
  SignalKey key{};
  double counts_per_unit = 1;
  std::int32_t min_counts = 0;
  std::int32_t max_counts = 0;
};

KeyedScale keyed(const SignalScale& signal);

// A catalog without its texts, which can be handed to a node's process as plain bytes.
struct SignalTable {
  Bounded<KeyedScale, max_input_signals - standard_input::count> inputs;
  Bounded<KeyedScale, max_output_signals - standard_output::count> outputs;
  std::size_t faults = 0;

  [[nodiscard]] bool empty() const { return inputs.empty() && outputs.empty() && faults == 0; }
};

SignalTable table_of(const SignalCatalog& catalog);

}  // namespace tidal
