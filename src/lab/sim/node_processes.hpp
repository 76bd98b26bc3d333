// The four kinds of simulated process. Each runs a production node inside a SimulatedProcess, and
// models what the real program around that node does: its disk, its threads and its callers.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "core/group/controller.hpp"
#include "core/group/station.hpp"
#include "core/unit/spare_monitor.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/link/key_table.hpp"
#include "lab/sim/disk.hpp"
#include "lab/sim/gateway_program.hpp"
#include "lab/sim/library.hpp"
#include "lab/sim/process.hpp"
#include "os/group_store.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal::lab::sim {

// Stands in for tidal-controller: the production controller and store, on a simulated disk.
class ControllerProcess final : public SimulatedProcess {
 public:
  // `group` is its group in any plan.
  ControllerProcess(Environment& env, Instance id, const Group& group);

  // Ends the process and deletes its file, as its host would.
  void remove();

  SimulatedDisk& disk() { return disk_; }
  void flip_state_bit(TurbineId unit, std::size_t bit, bool anywhere);

  // If the unit's replica believes it is the leader, the last epoch in which it knows of a
  // decision.
  [[nodiscard]] std::optional<Epoch> leader_epoch(TurbineId unit) const;

 private:
  struct Flip {
    TurbineId unit = 0;
    std::size_t bit = 0;
  };

  struct CarriedUnit {
    std::unique_ptr<SimulatedLibrary> library;
    Epoch decided_epoch;
    bool may_be_corrupt = false;  // until the controller has checked it
  };

  void boot(DiskFate disk) override;
  void halt() override;
  void relink() override { controller_->relink(unit_configs()); }
  bool finds_memory_corrupt() override;
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network) override;
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return controller_->transmit(now); }
  void record_log_entries() override;
  void for_each_unit(const UnitVisitor& visit) const override { controller_->for_each_unit(visit); }
  [[nodiscard]] Stamp stamp_of(TurbineId unit) const override {
    return controller_->stamp_of(unit, local_now());
  }
  [[nodiscard]] const Traffic* traffic() const override { return &controller_->traffic(); }

  [[nodiscard]] bool is_catching_up() const override {
    return controller_->is_catching_up() ||
           controller_->clock().state(local_now()) != ClockState::synchronized;
  }
  void on_frames_sealed() override;
  void save(std::span<const UnitSave> saves);

  std::vector<CarriedUnit> units_;  // from the group's first
  std::unique_ptr<Controller> controller_;
  std::span<const UnitSave> to_save_;  // once this wake's frames are sealed
  std::optional<bool> synced_;  // how the last save ended, until the controller has been told
  std::vector<Flip> flips_;     // to make anywhere, at the next wake
  SimulatedDisk disk_;
  std::optional<os::GroupStore> store_;
};

// Stands in for one group of tidal-plant. Like the real one it saves lazily, so the state that a
// turbine finds after a kill may be a second old.
class StationProcess final : public SimulatedProcess {
 public:
  StationProcess(Environment& env, Instance id, const Group& group);

  void set_sensor(TurbineId turbine, SensorFault fault);
  void warn_of_power_failure() override;
  SimulatedDisk& disk_of(TurbineId turbine) { return turbines_[turbine - id().unit].disk; }

 private:
  using Store = os::StoreOf<TurbineDiskState>;

  struct Turbine {
    explicit Turbine(Environment& env) : disk(env, Store::file_bytes()) {}

    std::unique_ptr<SimulatedTurbine> node;  // null if it was retired before the process began
    SimulatedDisk disk;
    std::optional<Store> store;
    TurbineDiskState last_state;    // as of the last wake
    std::optional<Proof> retained;  // likewise. It outlives the process, but not its power
    bool is_save_due = false;
    bool is_saving = false;
    bool has_saved = false;
    SensorFault sensor_fault = SensorFault::none;
  };

  void boot(DiskFate disk) override;
  void halt() override;
  void relink() override;
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network) override;
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return station_->transmit(now); }
  void record_log_entries() override;
  void for_each_unit(const UnitVisitor& visit) const override { station_->for_each_unit(visit); }
  [[nodiscard]] Stamp stamp_of(TurbineId unit) const override {
    return station_->stamp_of(unit, local_now());
  }
  [[nodiscard]] const Traffic* traffic() const override { return &station_->traffic(); }

  void serve_only(std::span<const NodeConfig> configs);
  void save(Turbine& turbine);

  std::deque<Turbine> turbines_;  // from the group's first
  std::vector<Turbine*> in_service_;
  std::unique_ptr<Station> station_;
  bool has_saved_ = false;  // it serves nothing before each turbine's first save
};

// Stands in for tidal-gateway. Its production link is called directly, beside a model of its
// ledger, unless the scenario has whole gateways: then all calls go to its program.
class GatewayProcess final : public SimulatedProcess {
 public:
  using Done = std::function<void(const gateway::Result&)>;
  using Reconfigured = std::function<void(const gateway::ReconfigurationResult&)>;

  GatewayProcess(Environment& env, Instance id);

  [[nodiscard]] GatewayProgram& program() const { return *program_; }

  // Runs `call` now or, if the process is paused, once it has resumed and read its datagrams.
  void when_awake(std::function<void()> call);

  [[nodiscard]] bool has_read_its_calls() const { return is_running() && held_calls_.empty(); }

  // Call these only while the process is running. If it dies first, `done` is never called.
  void submit(const gateway::Submission& submission, Done done);
  void force_cold_start(TurbineId turbine, Version seen);
  void set_drained(HostId host, bool drained, bool in_place);
  void reconfigure(const std::vector<gateway::Goal>& goals, Reconfigured done = {});
  void raise_format(Format format);
  [[nodiscard]] const gateway::ArrayView& view() const { return gateway_->view(); }
  [[nodiscard]] const gateway::Witness& witness() const { return gateway_->witness(); }
  void confirm(TurbineId turbine, GenerationId generation) {
    GatewaySet left_out;
    if (witness().is_loaded() && !witness().can_speak_for_itself(turbine))
      left_out.insert(witness().self());
    gateway_->confirm(turbine, generation, left_out, local_now() + 2s, gateway::Keep::present);
  }
  gateway::KeyTable& keys() { return *keys_; }
  void store(const gateway::KeyClaim& claim);

  // Returns how long the ramp will take, unless the gateway refuses the order.
  std::optional<Duration> set_export_limit(std::optional<std::int64_t> limit_w,
                                           std::optional<std::int64_t> ramp_w_s);
  void store(const gateway::LimitOrder& order);
  void note_all_orders_stored() { gateway_->export_controller().note_caught_up(local_now()); }
  [[nodiscard]] gateway::ExportStatus export_status() const {
    return gateway_->export_controller().status(view(), local_now());
  }
  [[nodiscard]] const auto& export_orders() const { return export_orders_on_disk_; }

 private:
  void boot(DiskFate disk) override;
  void halt() override;
  void relink() override { gateway_->relink(node_config()); }
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network) override {
    gateway_->receive(bytes, arrived, network);
  }
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return gateway_->transmit(now); }
  void record_log_entries() override;
  [[nodiscard]] const Traffic* traffic() const override { return &gateway_->traffic(); }

  [[nodiscard]] gateway::GatewayNodeConfig node_config() const;

  std::optional<gateway::Gateway> gateway_;
  std::unique_ptr<GatewayProgram> program_;  // null unless it is whole
  std::optional<gateway::KeyTable> keys_;
  std::vector<gateway::KeyClaim> claims_on_disk_;
  std::map<ExportOrder, gateway::LimitOrder> export_orders_on_disk_;
  std::vector<std::function<void()>> held_calls_;
  std::map<gateway::Ticket, Done> callers_;
  std::map<gateway::Ticket, Reconfigured> engineers_;
};

// Stands in for the supervisor of a spare host: the production SpareMonitor, and the controllers
// that it asks for.
class MonitorProcess final : public SimulatedProcess {
 public:
  using ControllerOf = std::function<ControllerProcess&(Instance)>;

  MonitorProcess(Environment& env, Instance id, ControllerOf controller_of)
      : SimulatedProcess(env, id), controller_of_(std::move(controller_of)) {}

 private:
  void boot(DiskFate disk) override;
  void halt() override { monitor_.reset(); }
  void relink() override { monitor_->relink(node_config()); }
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network) override {
    monitor_->receive(bytes, arrived, network);
  }
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return monitor_->transmit(now); }
  void record_log_entries() override {}
  [[nodiscard]] const Traffic* traffic() const override { return nullptr; }

  [[nodiscard]] MonitorNodeConfig node_config() const;
  void run_only(const std::set<NodeId>& replicas);

  ControllerOf controller_of_;
  std::optional<SpareMonitor> monitor_;
  std::set<NodeId> replicas_;  // the controllers that have a file on this host
};

}  // namespace tidal::lab::sim
