#include "plant/simulated_turbine.hpp"

#include "core/base/limits.hpp"

namespace tidal {

TurbineModel::TurbineModel(const SeaState& sea, TurbineId turbine, const Ratings& ratings,
                           const SignalTable& declared)
    : sea_(sea, turbine),
      rotor_(ratings),
      device_(declared, turbine, Random{sea.seed}.stream(limits::turbines + turbine)),
      instruments_(device_.instruments(declared, ratings)) {}

void TurbineModel::advance(Duration cycle, const Demand& next) {
  for (Duration left = cycle; left > 0ns; left -= Rotor::longest_step) {
    const double step_s = in_s(std::min(left, Rotor::longest_step));
    sea_.advance(step_s);
    rotor_.advance(step_s, flow_m_s());
    energy_j_ += rotor_.power_w() * step_s;
  }
  rotor_.obey(next);
  device_.advance(cycle, rotor_);
  instruments_.advance(cycle, next);
}

Sensors TurbineModel::read_sensors() { return instruments_.read(device_.read(rotor_, flow_m_s())); }

template class TurbineNode<TurbineModel>;

}  // namespace tidal
