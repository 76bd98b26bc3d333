#include "plant/simulated_turbine.hpp"

#include "core/base/limits.hpp"
#include "core/control/arithmetic.hpp"

namespace tidal {
namespace {

constexpr double speed_noise_urad_s = 100;
constexpr std::uint64_t readings_per_spike = 25;

}  // namespace

TurbineModel::TurbineModel(const SeaState& sea, TurbineId turbine, const Ratings& ratings)
    : sea_(sea, turbine),
      rotor_(ratings),
      noise_(Random{sea.seed}.stream(limits::turbines + turbine)) {}

void TurbineModel::advance(Duration cycle, const Demand& next) {
  for (Duration left = cycle; left > 0ns; left -= Rotor::longest_step) {
    const double step_s = in_s(std::min(left, Rotor::longest_step));
    sea_.advance(step_s);
    rotor_.advance(step_s, sea_.flow_m_s());
    energy_j_ += rotor_.power_w() * step_s;
  }
  rotor_.obey(next);
}

Sensors TurbineModel::read_sensors() {
  speed_reading_urad_s_ = read_speed_urad_s();
  return {
      .flow_mm_s = rounded(sea_.flow_m_s() * 1e3),
      .rotor_speed_urad_s = speed_reading_urad_s_,
      .pitch_mdeg = rounded(rotor_.pitch_deg() * 1e3),
      .torque_nm = rounded(rotor_.torque_nm()),
      .power_w = rounded(rotor_.power_w()),
  };
}

std::int32_t TurbineModel::read_speed_urad_s() {
  const std::int32_t healthy =
      rounded(rotor_.speed_rad_s() * 1e6 + noise_.between(0, speed_noise_urad_s));
  const bool spike_due = ++readings_ % readings_per_spike == 0;
  switch (fault_) {
    case SensorFault::stuck: return speed_reading_urad_s_;
    case SensorFault::out_of_range: return 10 * rotor_.ratings().speed_urad_s;
    case SensorFault::spikes: return spike_due ? healthy + rotor_.ratings().speed_urad_s : healthy;
    case SensorFault::none: break;
  }
  return healthy;
}

template class TurbineNode<TurbineModel>;

}  // namespace tidal
