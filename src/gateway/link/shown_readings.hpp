// A turbine's measurements for the interfaces that cannot say, beside a value, that it is bad. A
// sample has a dead device's last values, which would there pass for live ones.
#pragma once

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

struct ShownReadings {
  std::optional<std::int32_t> flow_mm_s;
  std::optional<std::int32_t> speed_urad_s;
  std::optional<std::int32_t> pitch_mdeg;
  std::optional<std::int32_t> torque_nm;
  std::optional<std::int32_t> power_w;  // zero for a turbine that has stopped with a bad reading

  explicit ShownReadings(const TurbineView& turbine)
      : flow_mm_s(turbine.reading(standard_input::flow)),
        speed_urad_s(turbine.reading(standard_input::rotor_speed)),
        pitch_mdeg(turbine.reading(standard_input::pitch)),
        torque_nm(turbine.reading(standard_input::torque)),
        power_w(turbine.is_measured() && turbine.sample.feedback.latch.is_set()
                    ? shown_power_w(turbine.sample)
                    : turbine.power_w()) {}

  [[nodiscard]] bool are_all_known() const {
    return flow_mm_s && speed_urad_s && pitch_mdeg && torque_nm && power_w;
  }
};

}  // namespace tidal::gateway
