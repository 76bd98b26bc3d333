// The electronics that measure a simulated turbine.
//
// By default they are ideal: each value is fresh and exact, but for a little noise on the speed. At
// a site that declares signals they stand in for an ordinary PLC instead. That updates every 20 ms,
// gives the speed in steps of 1 mrad/s, and counts the turbine's own load against its power. On
// odd-numbered turbines it reads the flow as negative, as on an ebb.
#pragma once

#include "core/base/random.hpp"
#include "core/sensors/instruments.hpp"
#include "plant/rotor.hpp"

namespace tidal {

// Faults that can be injected. All but the last hit the first speed sensor, on which control
// depends most.
enum class SensorFault : std::uint8_t {
  none,
  stuck,         // repeats its last reading
  out_of_range,  // reads an impossible speed
  spikes,        // one reading in 25 is far too high, which is put up with
  stale,         // gives no new reading
  too_fast,      // both speeds climb to an overspeed, which only the law can object to
  reported,      // the turbine reports the first fault that the site declares
  last = reported,
};

class SimulatedDevice {
 public:
  static constexpr Duration plc_update = 20ms;

  SimulatedDevice(const SignalTable& declared, TurbineId turbine, Random noise);

  // With the rules that suit this device.
  [[nodiscard]] Instruments instruments(const SignalTable& declared, const Ratings& ratings) const;

  void advance(Duration cycle, const Rotor& rotor);
  DeviceValues read(const Rotor& rotor, double flow_m_s);
  void set_fault(SensorFault fault) { fault_ = fault; }

 private:
  void measure(const Rotor& rotor, double flow_m_s);
  void measure_speeds(const Rotor& rotor);
  [[nodiscard]] double further_value(std::size_t index, const Rotor& rotor, double flow_m_s) const;

  bool is_plc_;
  bool is_reversed_;
  SensorFault fault_ = SensorFault::none;
  int repeats_ = 0;
  int climbed_ = 0;  // readings of `too_fast`, which it also takes to come back
  Random noise_;
  std::uint64_t readings_ = 0;
  Duration age_ = plc_update;
  Duration speed_age_{};
  double azimuth_deg_ = 0;
  std::vector<KeyedScale> further_;
  std::vector<double> values_;  // of each input and fault
  double second_speed_rad_s_ = 0;
};

}  // namespace tidal
