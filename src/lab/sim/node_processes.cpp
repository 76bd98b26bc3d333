#include "lab/sim/node_processes.hpp"

#include <fmt/format.h>

#include "gateway/link/reconfigurer.hpp"
#include "os/law_guard.hpp"

namespace tidal::lab::sim {

ControllerProcess::ControllerProcess(Environment& env, Instance id, const Group& group)
    : SimulatedProcess(env, id),
      units_(group.size),
      disk_(env, os::GroupStore::file_bytes(group)) {}

void ControllerProcess::remove() {
  set_wanted(false);
  disk_.erase();
}

void ControllerProcess::flip_state_bit(TurbineId unit, std::size_t bit, bool anywhere) {
  if (!controller_) return;
  env().trace(instance(), fmt::format("has a bit of unit {} flipped", unit));
  if (anywhere) return flips_.push_back({unit, bit});
  controller_->flip_state_bit(unit, bit, false);  // as if during a wake, unseen by the checksum
}

// Bits flip just before a wake. Nothing else changes a sleeping controller, so the node's checksum
// is computed only when there is a flip. A bit of what the units share is a fault of them all.
bool ControllerProcess::finds_memory_corrupt() {
  if (flips_.empty()) return false;
  const Hash at_sleep = controller_->checksum();
  std::vector<NodeId> parts;
  for_each_unit([&](NodeId part) { parts.push_back(part); });
  for (const auto [unit, bit] : std::exchange(flips_, {})) {
    controller_->flip_state_bit(unit, bit, true);
    units_[unit - id().unit].may_be_corrupt = true;
    if (controller_->checksum() == at_sleep) continue;
    for (const NodeId part : parts) {
      if (part.unit != unit) {
        record(part, Fault{.kind = FaultKind::corrupt_state, .until = env().now()});
      }
      record(part, Event{{}, EventKind::corrupt, part.index});
    }
    return true;
  }
  return false;
}

std::optional<Epoch> ControllerProcess::leader_epoch(TurbineId unit) const {
  const CarriedUnit& own = units_[unit - id().unit];
  const Replica* replica =
      controller_ && !own.may_be_corrupt ? controller_->replica(unit) : nullptr;
  if (replica == nullptr || !replica->is_leading()) return std::nullopt;
  return own.decided_epoch;
}

void ControllerProcess::boot(DiskFate disk) {
  disk_.apply(disk);
  const std::vector<NodeConfig> configs = unit_configs();
  store_.emplace(disk_, configs.front().group, 0, installed());
  std::vector<UnitStart> starts;
  for (const NodeConfig& config : configs) {
    UnitStart& start = starts.emplace_back(UnitStart{
        .config = config, .disk = store_->found(config.self.unit), .first_law = env().library});
    if (!env().scenario.law) continue;
    auto& library = units_[config.self.unit - id().unit].library;
    library = std::make_unique<SimulatedLibrary>(env(), id().index);
    start.hosted_laws = library->as_hosted();
  }
  controller_ = std::make_unique<Controller>(ControllerStart{.incarnation = incarnation(),
                                                             .now = local_now(),
                                                             .laws = os::installed_laws(),
                                                             .sync = env().scenario.clocks.sync,
                                                             .build = {.formats = installed()}},
                                             starts);
}

void ControllerProcess::halt() {
  BranchCounts& total = env().branches;
  std::ranges::transform(total, controller_->branches(), total.begin(), std::plus{});
  controller_.reset();
  to_save_ = {};
  synced_.reset();
  flips_.clear();
  disk_.close();
}

void ControllerProcess::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  controller_->lose_rows(draw_lost_rows());
  controller_->receive(bytes, arrived, network);
}

Wake ControllerProcess::advance(LocalTime now) {
  if (const auto synced = std::exchange(synced_, std::nullopt)) controller_->save_finished(*synced);
  const Wake wake = controller_->advance(now);
  for (CarriedUnit& unit : units_) unit.may_be_corrupt = false;
  to_save_ = controller_->take_saves();
  return wake;
}

void ControllerProcess::on_frames_sealed() {
  if (!to_save_.empty()) save(std::exchange(to_save_, {}));
}

void ControllerProcess::record_log_entries() {
  controller_->take_log_entries([this](NodeId part, const ReplicaLogEntry& entry) {
    if (const auto* decided = std::get_if<Decided>(&entry)) {
      units_[part.unit - id().unit].decided_epoch = decided->epoch;
    }
    if (const auto* taken = std::get_if<RevisionAssigned>(&entry)) {
      env().taken_requests.add(part.unit, *taken);
    }
    record_log_entry(part, entry);
  });
}

// As with the real saving thread, a kill can come before the writes, or between them and the sync.
// The states are read only when they are written, since the controller must keep them until then.
void ControllerProcess::save(std::span<const UnitSave> saves) {
  for (const auto& [unit, state] : saves) env().assignments.update(unit, state->assignment);
  later(draw_between(env().random, 20us, 300us), [this, saves] {
    const bool written = std::ranges::all_of(
        saves, [this](const UnitSave& each) { return store_->write(each.unit, *each.state); });
    const Duration latency = disk_.draw_latency();
    later(latency, [this, saves, written, latency] {
      synced_ = written && store_->sync();
      if (*synced_ && env().on_synced) {
        for (const auto& [unit, state] : saves) env().on_synced({unit, id().index}, *state);
      }
      release_held_frames(*synced_);
      if (latency > 1s) record_for_each_unit(SlowSaveFinished{env().now() - latency});
    });
  });
}

StationProcess::StationProcess(Environment& env, Instance id, const Group& group)
    : SimulatedProcess(env, id) {
  while (turbines_.size() < group.size) turbines_.emplace_back(env);
  env.queue.every(1s, [this] {
    for (Turbine& turbine : turbines_) turbine.is_save_due = true;
  });
}

void StationProcess::set_sensor(TurbineId turbine, SensorFault fault) {
  Turbine& own = turbines_[turbine - id().unit];
  own.sensor_fault = fault;
  if (own.node) own.node->set_sensor_fault(fault);
}

void StationProcess::warn_of_power_failure() {
  for (Turbine* turbine : in_service_) {
    turbine->last_state.proof = turbine->retained;
    if (turbine->store->write(turbine->last_state, installed().oldest())) turbine->store->sync();
  }
}

void StationProcess::serve_only(std::span<const NodeConfig> configs) {
  in_service_.clear();
  for (const NodeConfig& config : configs) {
    in_service_.push_back(&turbines_[config.self.unit - id().unit]);
  }
}

void StationProcess::boot(DiskFate disk) {
  const Scenario& scenario = env().scenario;
  const std::vector<NodeConfig> configs = unit_configs();
  serve_only(configs);
  std::vector<StationUnit*> nodes;
  for (const NodeConfig& config : configs) {
    Turbine& turbine = turbines_[config.self.unit - id().unit];
    if (disk != DiskFate::keep) turbine.retained.reset();
    turbine.disk.apply(disk);
    turbine.store.emplace(turbine.disk, installed());
    const TurbineStart start{.incarnation = incarnation(),
                             .now = local_now(),
                             .disk_state = turbine.store->found(),
                             .retained = turbine.retained,
                             .first_cycle = scenario.array.first_cycle};
    turbine.node = std::make_unique<SimulatedTurbine>(config, start, sea_of(scenario));
    turbine.node->set_sensor_fault(turbine.sensor_fault);
    nodes.push_back(turbine.node.get());
  }
  station_ = std::make_unique<Station>(
      configs.front(), StationStart{incarnation(), local_now(), scenario.clocks.sync, installed()},
      nodes);
  for (Turbine* turbine : in_service_) {
    turbine->retained = turbine->node->proof();
    turbine->last_state = turbine->node->disk_state();
    save(*turbine);
  }
}

void StationProcess::halt() {
  station_.reset();
  has_saved_ = false;
  for (Turbine& turbine : turbines_) {
    turbine.node.reset();
    turbine.is_saving = turbine.has_saved = false;
    turbine.disk.close();
  }
}

void StationProcess::relink() {
  const std::vector<NodeConfig> configs = unit_configs();
  station_->relink(configs);
  serve_only(configs);
}

void StationProcess::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  if (!has_saved_) return;
  station_->lose_rows(draw_lost_rows());
  station_->receive(bytes, arrived, network);
}

Wake StationProcess::advance(LocalTime now) {
  const Wake wake = has_saved_ ? station_->advance(now) : Wake{now + schedule().config.timing.slot};
  for (Turbine* turbine : in_service_) {
    const SimulatedTurbine& node = *turbine->node;
    turbine->retained = node.proof();
    const TurbineDiskState before = std::exchange(turbine->last_state, node.disk_state());
    turbine->is_save_due |= turbine->last_state.differs_urgently_from(before) || node.awaits_save();
    if (turbine->is_save_due && !turbine->is_saving) save(*turbine);
  }
  return wake;
}

void StationProcess::record_log_entries() {
  station_->take_log_entries(
      [this](NodeId part, const TurbineLogEntry& entry) { record_log_entry(part, entry); });
}

// A plant saves all its turbines at once, so one turbine's save may wait for another's.
void StationProcess::save(Turbine& turbine) {
  turbine.is_save_due = false;
  turbine.is_saving = true;
  later(draw_between(env().random, 500us, 16ms), [this, &turbine] {
    const Cycle used = turbine.last_state.used;
    const bool written = turbine.store->write(turbine.last_state, installed().oldest());
    later(turbine.disk.draw_latency(), [this, &turbine, used, written] {
      turbine.is_saving = false;
      if (!written || !turbine.store->sync()) {
        turbine.is_save_due = true;
        return;
      }
      turbine.has_saved = true;
      has_saved_ = std::ranges::all_of(in_service_, &Turbine::has_saved);
      turbine.node->on_saved(used);
    });
  });
}

GatewayProcess::GatewayProcess(Environment& env, Instance id) : SimulatedProcess(env, id) {
  if (!env.scenario.array.whole_gateways) return;
  program_ = std::make_unique<GatewayProgram>(env, *this, [this] { interrupt(); });
}

void GatewayProcess::when_awake(std::function<void()> call) {
  if (is_running()) return call();
  held_calls_.push_back(std::move(call));
  interrupt();
}

void GatewayProcess::submit(const gateway::Submission& submission, Done done) {
  callers_[gateway_->submit(submission, local_now())] = std::move(done);
  interrupt();
}

void GatewayProcess::force_cold_start(TurbineId turbine, Version seen) {
  if (gateway_->force_cold_start(turbine, seen, local_now())) interrupt();
}

void GatewayProcess::set_drained(HostId host, bool drained, bool in_place) {
  const LocalTime now = local_now();
  gateway_->drainer().begin(gateway::replicas_of_host(host, view(), schedule(), now), drained, now,
                            {.in_place = in_place}, host);
  interrupt();
}

void GatewayProcess::reconfigure(const std::vector<gateway::Goal>& goals, Reconfigured done) {
  engineers_[gateway_->reconfigurer().begin(goals, local_now())] = std::move(done);
  interrupt();
}

void GatewayProcess::raise_format(Format format) {
  if (!gateway_->formats().speaks(format)) return;
  if (gateway::find_obstacle(format, view(), local_now())) return;
  reconfigure(gateway::goals_for(format, view()));
}

void GatewayProcess::store(const gateway::KeyClaim& claim) {
  keys_->observe(claims_on_disk_.emplace_back(claim), local_now());
}

std::optional<Duration> GatewayProcess::set_export_limit(std::optional<std::int64_t> limit_w,
                                                         std::optional<std::int64_t> ramp_w_s) {
  gateway::ExportController& controller = gateway_->export_controller();
  if (!gateway::ExportController::is_hearing(gateway_->view(), local_now())) {
    return std::nullopt;
  }
  const auto order =
      controller.order_for(gateway_->view(), limit_w, ramp_w_s, local_now(), local_now());
  if (!order) return std::nullopt;
  store(*order);
  controller.insist(local_now());
  return controller.ramp_left(gateway_->view(), local_now());
}

void GatewayProcess::store(const gateway::LimitOrder& order) {
  if (!export_orders_on_disk_.emplace(order.ordinal, order).second) return;
  gateway_->export_controller().add_order(gateway_->view(), order, local_now());
  interrupt();
}

gateway::GatewayNodeConfig GatewayProcess::node_config() const {
  return gateway::gateway_node_config_of(id().unit, schedule(), site_key, os::installed_laws());
}

void GatewayProcess::boot(DiskFate disk) {
  gateway_.emplace(node_config(), incarnation(), installed());
  if (program_) return program_->boot(*gateway_);
  gateway_->witness().load({});
  if (disk == DiskFate::empty) export_orders_on_disk_.clear();
  for (const auto& [ordinal, order] : export_orders_on_disk_) {
    gateway_->export_controller().add_order(gateway_->view(), order, local_now());
  }
  keys_.emplace(static_cast<std::uint8_t>(id().unit), env().schedule.gateways.size(), view());
  for (const gateway::KeyClaim& claim : claims_on_disk_) keys_->observe(claim, local_now());
}

void GatewayProcess::halt() {
  if (program_) program_->halt();
  keys_.reset();
  gateway_.reset();
  callers_.clear();
  engineers_.clear();
  held_calls_.clear();
}

Wake GatewayProcess::advance(LocalTime now) {
  for (const auto& call : std::exchange(held_calls_, {})) call();
  if (program_) return {program_->advance(), true};
  return {gateway_->advance(now), true};
}

// The answer takes a moment to reach its caller, and is lost if the gateway dies in that moment.
void GatewayProcess::record_log_entries() {
  if (program_) return;
  gateway_->drainer().take_finished();  // the units' own records show the results
  for (const auto& result : gateway_->reconfigurer().take_finished()) {
    if (const Reconfigured done = engineers_.extract(result.ticket).mapped()) done(result);
  }
  for (const gateway::Finished& finished : gateway_->take_finished()) {
    later(env().scenario.network.delay,
          [this, finished] { callers_.extract(finished.ticket).mapped()(finished.result); });
  }
}

void MonitorProcess::boot(DiskFate disk) {
  if (disk == DiskFate::empty) run_only({});
  monitor_.emplace(node_config(), incarnation(), std::vector(replicas_.begin(), replicas_.end()),
                   local_now());
}

MonitorNodeConfig MonitorProcess::node_config() const {
  const Instance self = instance();
  return monitor_node_config_of(self.host, schedule(),
                                keyring_of({&self, 1}, schedule(), site_key));
}

Wake MonitorProcess::advance(LocalTime now) {
  const LocalTime due = monitor_->advance(now);
  run_only(monitor_->replicas());
  return {due};
}

void MonitorProcess::run_only(const std::set<NodeId>& replicas) {
  const HostId host = instance().host;
  for (const NodeId replica : std::exchange(replicas_, replicas)) {
    if (!replicas.contains(replica)) controller_of_({replica, host}).set_wanted(false);
  }
  for (const NodeId replica : replicas) {
    // The plan may have changed since this wake began.
    if (schedule().units[replica.unit].group.units().empty()) continue;
    controller_of_({replica, host}).set_wanted(true);
  }
}

}  // namespace tidal::lab::sim
