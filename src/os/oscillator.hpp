// Nodes on one machine would share one perfect clock, and synchronizing them would prove nothing.
// So each reads time only through an oscillator of its own, which starts anywhere and runs fast or
// slow. It is pure arithmetic, the same in real processes and in the simulator.
#pragma once

#include "core/base/time.hpp"

namespace tidal::os {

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
