// Bladed's DISCON interface, as the core sees it. A library has one function, which reads and
// writes numbered records in an array of floats. This file says which of Tidal's signals goes in
// which record. Their meanings are those of OpenFAST's BladedInterface.f90, for which most
// libraries are written. Running the library is a shell's work: see law/hosted_library.hpp.
#pragma once

#include <numbers>

#include "core/control/law.hpp"

namespace tidal {

// Numbered from 1, as in Bladed's manual.
struct DisconRecord {
  std::uint32_t number = 0;
  float value = 0;
};

// What the records of one call are made from.
struct DisconMoment {
  Sensors sensors;
  Ratings ratings;
  Duration cycle{};
  std::uint32_t calls = 0;  // before this one; the first is the library's start-up
  DeclaredSignals signals{};
  double commanded_pitch_deg = 0;  // in the last cycle
};

struct DisconInput {
  std::uint32_t number;
  std::string_view meaning;
  double (*value)(const DisconMoment& now);
};

inline constexpr double rad_per_deg = std::numbers::pi / 180;

template <std::size_t blade>
double root_moment_nm(const DisconMoment& now) {
  return now.signals.good(known_signal::root_moment[blade].key).value_or(0) * 1e3;
}

// A rotor has two blades, unless its site declares a signal of a third.
inline std::size_t blades_of(const DeclaredSignals& signals) {
  using namespace known_signal;
  const bool has_third = signals.has(blade_pitch[2].key) || signals.has(root_moment[2].key) ||
                         signals.has(blade_demand[2].key);
  return has_third ? 3 : 2;
}

inline bool has_individual_pitch(const DeclaredSignals& signals) {
  return signals.has(known_signal::blade_demand[0].key);
}

// The collective pitch stands in for a blade that has no sensor. A blade that does not exist must
// read zero, because ROSCO adds all three and divides by the number of blades.
template <std::size_t blade>
double measured_pitch_rad(const DisconMoment& now) {
  if (blade >= blades_of(now.signals)) return 0;
  const std::optional<double> own_deg = now.signals.good(known_signal::blade_pitch[blade].key);
  return own_deg.value_or(now.sensors.pitch_mdeg / 1e3) * rad_per_deg;
}

inline double rated_generator_speed_rad_s(const DisconMoment& now) {
  return now.ratings.speed_rad_s() * now.ratings.gear_ratio;
}

// The generator's torque at the best tip-speed ratio, divided by the square of its speed.
inline double optimal_mode_gain(const DisconMoment& now) {
  const Ratings& rated = now.ratings;
  const double flow_m_s = rated.matching_flow_m_s(1 / rated.gear_ratio);
  return rated.best_torque_per_flow_squared() / rated.load_factor() * flow_m_s * flow_m_s;
}

// A further signal is one more row. Records that are not listed stay zero, which is true of fine
// pitch (5 and 6), the kind of actuator (10) and the table of torques (25 and 26). The host fills
// in those that it sets only once: see describe_arguments in law/host/main.cpp.
inline constexpr auto discon_inputs = std::to_array<DisconInput>({
    {1, "status: 0 at start-up, then 1", [](auto& now) { return now.calls == 0 ? 0.0 : 1.0; }},
    {2, "time, s", [](auto& now) { return in_s(now.cycle * now.calls); }},
    {3, "time between calls, s", [](auto& now) { return in_s(now.cycle); }},
    {4, "pitch of blade 1, rad", measured_pitch_rad<0>},
    {7, "highest pitch, rad", [](auto&) { return Ratings::feathered_deg * rad_per_deg; }},
    {8, "lowest pitch rate, rad/s",
     [](auto& now) { return -now.ratings.pitch_rate_deg_s * rad_per_deg; }},
    {9, "highest pitch rate, rad/s",
     [](auto& now) { return now.ratings.pitch_rate_deg_s * rad_per_deg; }},
    {11, "pitch now demanded, rad",
     [](auto& now) { return now.commanded_pitch_deg * rad_per_deg; }},
    {13, "rated power, W", [](auto& now) -> double { return now.ratings.power_w; }},
    {14, "power at the rotor's shaft, W",
     [](auto& now) {
       return now.sensors.power_w / (now.ratings.efficiency * now.ratings.gearbox_efficiency);
     }},
    {15, "electrical power, W", [](auto& now) -> double { return now.sensors.power_w; }},
    {16, "optimal mode gain, Nm/(rad/s)^2", optimal_mode_gain},
    {17, "lowest generator speed, rad/s",
     [](auto& now) { return now.ratings.lowest_speed_urad_s / 1e6 * now.ratings.gear_ratio; }},
    {18, "highest generator speed in optimal mode, rad/s", rated_generator_speed_rad_s},
    {19, "generator speed above rated flow, rad/s", rated_generator_speed_rad_s},
    {20, "generator speed, rad/s",
     [](auto& now) { return now.sensors.rotor_speed_urad_s / 1e6 * now.ratings.gear_ratio; }},
    {21, "rotor speed, rad/s", [](auto& now) { return now.sensors.rotor_speed_urad_s / 1e6; }},
    {22, "generator torque above rated flow, Nm", [](auto& now) { return now.ratings.torque_nm; }},
    {23, "generator torque, Nm", [](auto& now) -> double { return now.sensors.torque_nm; }},
    {27, "flow at the hub, m/s", [](auto& now) { return now.sensors.flow_mm_s / 1e3; }},
    {28, "pitch control: 0 collective, 1 individual",
     [](auto& now) { return has_individual_pitch(now.signals) ? 1.0 : 0.0; }},
    {30, "out-of-plane moment at the root of blade 1, Nm", root_moment_nm<0>},
    {31, "out-of-plane moment at the root of blade 2, Nm", root_moment_nm<1>},
    {32, "out-of-plane moment at the root of blade 3, Nm", root_moment_nm<2>},
    {33, "pitch of blade 2, rad", measured_pitch_rad<1>},
    {34, "pitch of blade 3, rad", measured_pitch_rad<2>},
    {60, "azimuth, rad",
     [](auto& now) {
       return now.signals.good(known_signal::azimuth.key).value_or(0) * rad_per_deg;
     }},
    {61, "number of blades", [](auto& now) { return static_cast<double>(blades_of(now.signals)); }},
    {95, "density of the fluid, kg/m^3", [](auto& now) { return now.ratings.density_kg_m3; }},
    {109, "torque at the rotor's shaft, Nm",
     [](auto& now) { return now.sensors.torque_nm * now.ratings.load_factor(); }},
});

struct DisconDemand {
  double pitch_deg = 0;
  double torque_nm = 0;
  std::array<double, 3> blade_offsets_deg{};  // from `pitch_deg`
};

// The records that Tidal reads after each call.
namespace discon_output {
inline constexpr std::uint32_t contactor = 35;    // 0 if the generator is to be disconnected
inline constexpr std::uint32_t brake = 36;        // a bit for each brake
inline constexpr std::uint32_t first_blade = 42;  // its pitch, which the other two blades' follow
inline constexpr std::uint32_t pitch = 45;
inline constexpr std::uint32_t torque = 47;
inline constexpr std::uint32_t safety_system = 98;  // the number of one that is to be triggered
}  // namespace discon_output

using DisconInputs = std::array<DisconRecord, discon_inputs.size()>;

inline DisconInputs records_of(const DisconMoment& now) {
  DisconInputs records;
  for (std::size_t index = 0; const DisconInput& input : discon_inputs) {
    records[index++] = {input.number, static_cast<float>(input.value(now))};
  }
  return records;
}

// The readings of a turbine at half speed, in a matching flow.
inline Sensors at_half_speed(const Ratings& rated) {
  return {static_cast<std::int32_t>(rated.matching_flow_m_s(rated.speed_rad_s() / 2) * 1e3),
          rated.speed_urad_s / 2};
}

// Start-up takes too long for a cycle, and must leave every replica in the same state. So it is
// given fixed readings, and never real ones.
inline DisconInputs start_up_records(const Ratings& rated, Duration cycle, std::uint32_t calls = 0,
                                     const SignalTable* signals = nullptr) {
  return records_of({at_half_speed(rated), rated, cycle, calls, {signals}});
}

struct DisconOutcome {
  LawFault fault = LawFault::none;  // these three are as in a LawStep
  std::string_view cause;
  bool lost = false;
  bool is_heap_nearly_full = false;
  bool is_put_aside = false;  // as in a LawStep
};

inline constexpr Duration longest_start_up = 10s;
inline constexpr std::size_t largest_library_state_bytes = std::size_t{64} * 1024;

// A library that has started up. Its state is its difference from that moment, so blank is empty.
class Discon {
 public:
  virtual ~Discon() = default;

  // The same wherever its files, its start-up records and the system's libraries are the same.
  [[nodiscard]] virtual Hash identity() const = 0;

  // Fills in the values of `outputs`. A fault leaves the state blank.
  virtual DisconOutcome call(std::span<const DisconRecord> inputs,
                             std::span<DisconRecord> outputs) = 0;

  // Valid until the next call or restore.
  [[nodiscard]] virtual Bytes state() const = 0;

  // If it fails, the state is unchanged or the library is lost.
  [[nodiscard]] virtual bool restore(Bytes state) = 0;
};

}  // namespace tidal
