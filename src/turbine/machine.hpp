// A rotor in its sea, as its sensors show it: all of a turbine that is not electronics.
#pragma once

#include <cstdint>

#include "core/base/time.hpp"
#include "core/control/signals.hpp"
#include "turbine/rotor.hpp"
#include "turbine/sea.hpp"

namespace tidal {

// What can be made to go wrong with the speed sensor, the one that control leans on most.
enum class SensorFault : std::uint8_t {
  none,
  stuck,         // repeats its last reading
  out_of_range,  // reads what no rotor could do
  spikes,        // one reading in 25 is far too high; the shipped law rides through these
  last = spikes,
};

class Machine {
 public:
  Machine(const SeaState& sea, TurbineId turbine, const Ratings& ratings);

  // Lets one cycle pass under the previous demand, and only then obeys `next`. So a command always
  // acts at the end of its cycle, no matter when in that cycle it arrived.
  void advance(Duration cycle, const Demand& next);

  Sensors read_sensors();
  void set_sensor_fault(SensorFault fault) { fault_ = fault; }

  [[nodiscard]] const Rotor& rotor() const { return rotor_; }

 private:
  std::int32_t read_speed_urad_s();

  Sea sea_;
  Rotor rotor_;
  Random noise_;
  SensorFault fault_ = SensorFault::none;
  std::int32_t speed_reading_urad_s_ = 0;
  std::uint64_t readings_ = 0;
};

}  // namespace tidal
