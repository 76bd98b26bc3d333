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
#include "plant/simulated_device.hpp"

namespace tidal {

// A rotor in its sea, with its sensors.
class TurbineModel {
 public:
  TurbineModel(const SeaState& sea, TurbineId turbine, const Ratings& ratings,
               const SignalTable& declared = {});

  // Simulates one cycle under the previous demand, and only then applies `next`. So a command
  // always takes effect at the end of its cycle, no matter when in that cycle it arrived.
  void advance(Duration cycle, const Demand& next);

  // A model takes each demand at once.
  static void ask_for_receipt() {}
  static bool has_receipt() { return true; }

  // In the place of its sea's, from now on.
  void set_flow(double flow_m_s) { given_flow_m_s_ = flow_m_s; }

  Sensors read_sensors();
  void set_sensor_fault(SensorFault fault) { device_.set_fault(fault); }
  [[nodiscard]] const Instruments& instruments() const { return instruments_; }

  [[nodiscard]] double speed_rad_s() const { return rotor_.speed_rad_s(); }
  [[nodiscard]] const Rotor& rotor() const { return rotor_; }

  // The meter integrates the generator's true power at every step, whatever the sensors read.
  [[nodiscard]] std::uint64_t energy_j() const { return static_cast<std::uint64_t>(energy_j_); }
  void set_energy_j(std::uint64_t energy_j) { energy_j_ = static_cast<double>(energy_j); }

 private:
  // Each turbine stands in a flow that suits it.
  [[nodiscard]] double flow_m_s() const {
    return given_flow_m_s_.value_or(sea_.flow_m_s() * flow_scale(rotor_.ratings()));
  }

  Sea sea_;
  std::optional<double> given_flow_m_s_;
  Rotor rotor_;
  double energy_j_ = 0;
  SimulatedDevice device_;
  Instruments instruments_;
};

extern template class TurbineNode<TurbineModel>;

class SimulatedTurbine : public TurbineNode<TurbineModel> {
 public:
  SimulatedTurbine(const NodeConfig& node_config, const TurbineStart& start,
                   const SeaState& sea = {})
      : TurbineNode(node_config, start,
                    {sea, node_config.self.unit, node_config.ratings, node_config.signals}) {}

  void set_sensor_fault(SensorFault fault) { object().set_sensor_fault(fault); }
};

}  // namespace tidal
