// A simulated turbine: the real turbine node of core/actuator, attached to a model of a rotor in
// the sea. The plant program and the simulator run it. A site with real turbines needs nothing in
// this folder.
#pragma once

#include <cstdint>

#include "core/actuator/turbine_node.hpp"
#include "core/base/time.hpp"
#include "core/control/signals.hpp"
#include "plant/rotor.hpp"
#include "plant/sea.hpp"

namespace tidal {

// Faults that can be injected into the speed sensor, on which control depends most.
enum class SensorFault : std::uint8_t {
  none,
  stuck,         // repeats its last reading
  out_of_range,  // reads an impossible speed
  spikes,        // one reading in 25 is far too high, which the shipped laws tolerate
  last = spikes,
};

// A rotor in its sea, with its sensors.
class TurbineModel {
 public:
  TurbineModel(const SeaState& sea, TurbineId turbine, const Ratings& ratings);

  // Simulates one cycle under the previous demand, and only then applies `next`. So a command
  // always takes effect at the end of its cycle, no matter when in that cycle it arrived.
  void advance(Duration cycle, const Demand& next);

  Sensors read_sensors();
  void set_sensor_fault(SensorFault fault) { fault_ = fault; }

  [[nodiscard]] double speed_rad_s() const { return rotor_.speed_rad_s(); }
  [[nodiscard]] const Rotor& rotor() const { return rotor_; }

  // The meter integrates the generator's true power at every step, whatever the sensors read.
  [[nodiscard]] std::uint64_t energy_j() const { return static_cast<std::uint64_t>(energy_j_); }
  void set_energy_j(std::uint64_t energy_j) { energy_j_ = static_cast<double>(energy_j); }

 private:
  std::int32_t read_speed_urad_s();

  Sea sea_;
  Rotor rotor_;
  Random noise_;
  SensorFault fault_ = SensorFault::none;
  std::int32_t speed_reading_urad_s_ = 0;
  std::uint64_t readings_ = 0;
  double energy_j_ = 0;
};

extern template class TurbineNode<TurbineModel>;

class SimulatedTurbine : public TurbineNode<TurbineModel> {
 public:
  SimulatedTurbine(const NodeConfig& node_config, const TurbineStart& start,
                   const SeaState& sea = {})
      : TurbineNode(node_config, start, {sea, node_config.self.unit, node_config.ratings}) {}

  void set_sensor_fault(SensorFault fault) { object().set_sensor_fault(fault); }
};

static_assert(Node<SimulatedTurbine>);

}  // namespace tidal
