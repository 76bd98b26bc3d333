// The two laws that Tidal ships, and their parameters.
#pragma once

#include "core/control/law.hpp"

namespace tidal {

// Changing a parameter is bumpless, because none is part of the state and the PI loop outputs only
// changes of pitch. pitch_loop.hpp says when the gains apply in full. The flows and the ramp of
// power are the reference model's, and are scaled to another turbine's ratings.
inline constexpr auto shipped_parameters = std::to_array<Parameter>({
    {"proportional_gain", "Degrees of pitch for each rad/s of error", 120, 150, 250},
    {"integral_gain_per_s", "The same, for each second that the error lasts", 100, 250, 350},
    {"gain_halving_deg", "The pitch at which both gains have fallen to half", 15, 25, 40},
    {"power_ramp_kw_s", "How fast a new power limit is approached", 10, 150, 150},
    {"speed_ramp_mrad_s2", "How fast a new speed limit is approached", 10, 100, 100},
    {"cut_in_mm_s", "The mean flow at which the turbine starts", 500, 500, 1'500},
    {"cut_out_mm_s", "The mean flow at which it parks", 2'000, 3'000, 3'000},
    {"derating_from_mm_s", "The gust above which power and speed are lowered", 2'000, 2'900, 4'000},
});

// Controls torque below rated flow, and pitch above it. It uses the first 64 bytes of its memory.
Actuation pitch_and_brake_law(LawMemory& memory, const LawInput& input);
inline constexpr std::size_t pitch_and_brake_bytes = 64;
inline constexpr ControlLaw pitch_and_brake{"pitch_and_brake", pitch_and_brake_law,
                                            std::span{shipped_parameters}.first(7)};

// The same law as the limiter of another, which it lets run a little above rated speed. After each
// step that generates, the caller passes the other law's pitch to `choose_pitch`.
Actuation pitch_and_brake_limiter(LawMemory& memory, const LawInput& input);

struct ChosenPitch {
  double pitch_deg;
  bool is_limiters;
};
// The other law has the pitch until the limiter must add to it, and again once it asks for as much.
// The limiter follows whichever is chosen, so it takes over without a bump or a delay. Under a
// limit on power the other law may add pitch, but takes it away no faster than the limiter would:
// a rotor that then ran too fast could be caught only with power above the limit.
ChosenPitch choose_pitch(LawMemory& memory, double last_deg, double wanted_deg,
                         const LawInput& input);

// A limiter holds the rotor at no more than this share of rated speed.
inline constexpr double highest_held_speed = 1.1;

// The torque that is added to hold a rotor which pitch has not caught yet, whatever the power
// limit. It sets in above `held_speed`, which is a share of rated speed.
double guarding_torque_nm(double speed_rad_s, double held_speed, const Ratings& rated);

// As pitch_and_brake, except that in a storm it derates speed and power instead of parking.
Actuation storm_control_law(LawMemory& memory, const LawInput& input);
inline constexpr ControlLaw storm_control{"storm_control", storm_control_law, shipped_parameters,
                                          pitch_and_brake.name};

}  // namespace tidal
