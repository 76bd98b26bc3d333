// One turbine of the simulator's tidal-plant. Like the real one it saves its memory lazily, so
// what it finds after a kill may be a second old.
#pragma once

#include <memory>

#include "lab/sim/process.hpp"
#include "turbine/turbine.hpp"

namespace tidal::lab::sim {

class TurbineProcess final : public Process {
 public:
  TurbineProcess(Stage& stage, Instance id);

  void set_sensor(SensorFault fault);

 private:
  void boot(DiskFate disk) override;
  void halt() override { turbine_.reset(); }
  void relink() override { turbine_->relink(node_config_of(id(), schedule(), site_key)); }
  void receive(Bytes bytes, LocalTime arrived) override { turbine_->receive(bytes, arrived); }
  Wake advance(LocalTime now) override { return turbine_->advance(now); }
  std::optional<Datagram> transmit(LocalTime now) override { return turbine_->transmit(now); }
  void write_notes() override;
  void prefetch_node(Step next) const override;
  [[nodiscard]] const ArrayClock* clock() const override { return &turbine_->clock(); }
  [[nodiscard]] const Traffic* traffic() const override { return &turbine_->traffic(); }

  void save_soon();

  std::unique_ptr<Turbine> turbine_;
  std::optional<TurbineMemory> disk_;
  SensorFault sensor_fault_ = SensorFault::none;
};

}  // namespace tidal::lab::sim
