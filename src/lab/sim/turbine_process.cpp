#include "lab/sim/turbine_process.hpp"

namespace tidal::lab::sim {

TurbineProcess::TurbineProcess(Stage& stage, Instance id) : Process(stage, id) {
  stage.agenda.every(1s, [this] { save_soon(); });
}

void TurbineProcess::set_sensor(SensorFault fault) {
  sensor_fault_ = fault;
  if (turbine_) turbine_->set_sensor_fault(fault);
}

void TurbineProcess::boot(DiskFate /*disk*/) {
  const Scenario& scenario = stage().scenario;
  turbine_ = std::make_unique<Turbine>(node_config_of(id(), schedule(), site_key),
                                       TurbineStart{.incarnation = incarnation(),
                                                    .now = local_now(),
                                                    .sync = scenario.clocks.sync,
                                                    .sea = sea_of(scenario),
                                                    .memory = disk_,
                                                    .first_cycle = scenario.array.first_cycle,
                                                    .formats = installed()});
  turbine_->set_sensor_fault(sensor_fault_);
  disk_ = turbine_->memory();
}

void TurbineProcess::write_notes() {
  for (const TurbineLogEntry& note : turbine_->log_entries()) {
    if (std::holds_alternative<LatchChanged>(note)) save_soon();
  }
  if (turbine_->awaits_save()) save_soon();
  write_notes_of(*turbine_);
}

void TurbineProcess::prefetch_node(Step next) const {
  prefetch_bytes(turbine_.get(), 256);
  prefetch_bytes(&turbine_->clock(), next == Step::advance ? 1536 : 512);
}

void TurbineProcess::save_soon() {
  if (!is_running()) return;
  later(draw_between(stage().random, 1ms, 20ms), [this] {
    disk_ = turbine_->memory();
    turbine_->memory_saved(disk_->used);
  });
}

}  // namespace tidal::lab::sim
