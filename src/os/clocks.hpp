// The machine's monotonic clock. Every process on the machine reads the same one.
#pragma once

#include <ctime>

#include "core/base/time.hpp"

namespace tidal::os {

TrueTime true_now();

// Returns early if a signal is handled.
void sleep_until(TrueTime time);

// The same, but on to the next multiple of `tick`, so that the sleepers on a core share one timer
// interrupt. This is the timer slack that the kernel denies to real-time threads. A time that has
// passed sets no timer at all.
void sleep_until_tick(TrueTime time, Duration tick);

constexpr timespec to_timespec(Duration span) {
  return {.tv_sec = span / 1s, .tv_nsec = (span % 1s).count()};
}

constexpr Duration to_duration(timespec span) { return span.tv_sec * 1s + span.tv_nsec * 1ns; }

// Nodes on one machine would share one perfect clock, and synchronizing them would prove nothing.
// So each reads time only through an oscillator of its own, which starts anywhere and runs fast or
// slow. It is pure arithmetic, the same in real processes and in the simulator.

// How one oscillator is wrong.
struct Crystal {
  Duration offset{};  // what it reads at its origin
  double drift_ppm = 0;
  // On top of the drift, the rate sweeps evenly between plus and minus this and back.
  double wander_ppm = 0;
  Duration wander_period = 20s;
  double wander_phase = 0;  // in periods; at 0 the rate is at its lowest
};

class Oscillator {
 public:
  Oscillator(const Crystal& crystal, TrueTime origin);

  [[nodiscard]] LocalTime read(TrueTime time) const;

  // The first instant at which it reads `time` or later.
  [[nodiscard]] TrueTime when(LocalTime time) const;

  void step(Duration by) { anchor_reading_ += by; }

  // Changes the rate from `now` on, without a jump.
  void set_drift(TrueTime now, double ppm);

 private:
  [[nodiscard]] Duration wandered_by(TrueTime time) const;

  Crystal crystal_;
  TrueTime origin_;
  TrueTime anchor_;           // when the drift last changed
  LocalTime anchor_reading_;  // apart from wander
};

}  // namespace tidal::os
