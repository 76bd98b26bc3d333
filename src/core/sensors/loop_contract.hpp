// How quick and how fine a turbine's speeds must be. A law that acts on an old or coarse speed
// swings the rotor and breaks its power limit, so a device beyond these bounds does not run. A map
// is held to them when it is read, the commissioning check times the device's replies, and the
// sensor monitor goes on timing them in service. journal/two-speeds.md has the measurements.
#pragma once

#include "core/sensors/signal_set.hpp"

namespace tidal::loop_contract {

// From a change of the rotor's speed until the device has the law's answer to it.
inline constexpr Duration longest_loop = 130ms;
// One slow or lost reply stops nothing.
inline constexpr Duration patience = 10s;

// The steps are shares of the rated speed.
inline constexpr double coarsest_first_step = 0.01;
inline constexpr double coarsest_second_step = 0.02;
inline constexpr Duration longest_second_lag = 100ms;

// A new value may just miss one read, and a new demand one write, so each counts twice. A read
// takes no less than the time between polls.
inline Duration loop_time(const InputSignal& rotor_speed, Duration read, Duration write) {
  return rotor_speed.lag() + 2 * read + 2 * write;
}

}  // namespace tidal::loop_contract
