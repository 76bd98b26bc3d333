#include "lab/sim/node_processes.hpp"

#include "gateway/link/reconfigurer.hpp"
#include "os/law_guard.hpp"

namespace tidal::lab::sim {
namespace {

// Spreads the replicas' saves as they are spread on the most crowded real disk.
std::uint8_t disk_turn_of(NodeId replica) {
  return static_cast<std::uint8_t>((5 * replica.unit + 8 * replica.index) %
                                   limits::disk_stagger_cycles);
}

}  // namespace

ReplicaProcess::ReplicaProcess(Environment& env, Instance id)
    : SimulatedProcess(env, id), disk_(env, Store::file_bytes()) {}

void ReplicaProcess::remove() {
  set_wanted(false);
  disk_.erase();
}

void ReplicaProcess::flip_state_bit(std::size_t bit, bool anywhere) {
  if (!replica_) return;
  env().trace.fault(env().now(), instance(), "has a bit flipped");
  if (anywhere) return flips_.push_back(bit);
  replica_->flip_state_bit(bit, false);  // as if during a wake, unseen by the checksum
}

// Bits flip just before a wake, so that the simulator's own probes never read a corrupt replica.
// Nothing else changes a sleeping replica, so the checksum is computed only when there is a flip.
bool ReplicaProcess::finds_memory_corrupt() {
  if (flips_.empty()) return false;
  const Hash at_sleep = replica_->checksum();
  for (const std::size_t bit : std::exchange(flips_, {})) {
    replica_->flip_state_bit(bit, true);
    if (replica_->checksum() == at_sleep) continue;
    record(Event{{}, EventKind::corrupt, id().index});
    return true;
  }
  return false;
}

std::optional<Epoch> ReplicaProcess::leader_epoch() const {
  if (!replica_ || !replica_->is_leading()) return std::nullopt;
  return decided_epoch_;
}

void ReplicaProcess::boot(DiskFate disk) {
  disk_.apply(disk);
  store_.emplace(disk_, installed());
  std::span<const HostedLaw> hosted;
  if (env().scenario.law) {
    library_ = std::make_unique<SimulatedLibrary>(env(), id().index);
    hosted = library_->as_hosted();
  }
  replica_ =
      std::make_unique<Replica>(with_port_linked(node_config_of(instance(), schedule(), site_key)),
                                ReplicaStart{.incarnation = incarnation(),
                                             .disk = store_->found(),
                                             .now = local_now(),
                                             .laws = os::installed_laws(),
                                             .hosted_laws = hosted,
                                             .first_law = env().library,
                                             .sync = env().scenario.clocks.sync,
                                             .disk_turn = disk_turn_of(id()),
                                             .build = {.formats = installed()}});
}

void ReplicaProcess::halt() {
  BranchCounts& total = env().branches;
  std::transform(total.begin(), total.end(), replica_->branches().begin(), total.begin(),
                 std::plus{});
  replica_.reset();
  synced_.reset();
  flips_.clear();
  disk_.close();
}

Wake ReplicaProcess::advance(LocalTime now) {
  if (const auto synced = std::exchange(synced_, std::nullopt)) replica_->save_finished(*synced);
  const Wake wake = replica_->advance(now);
  to_save_ = replica_->next_save();
  if (to_save_ != nullptr) replica_->answer_with_save();
  return wake;
}

void ReplicaProcess::on_frames_sealed() {
  if (const DiskState* state = std::exchange(to_save_, nullptr)) save(*state);
}

void ReplicaProcess::record_log_entries() {
  for (const ReplicaLogEntry& entry : replica_->log_entries()) {
    if (const auto* decided = std::get_if<Decided>(&entry)) decided_epoch_ = decided->epoch;
    if (const auto* taken = std::get_if<RevisionAssigned>(&entry)) {
      env().taken_requests.add(id().unit, *taken);
    }
  }
  record_log_entries_of(*replica_);
}

// A replica is far too large to prefetch entirely. What most steps use lies at and just after its
// clock, its endpoint's counters, and its branch counts, which the outbox follows.
void ReplicaProcess::prefetch_node(LoopStep next) const {
  prefetch_bytes(&replica_->clock(), next == LoopStep::advance ? 1280 : 512);
  if (next != LoopStep::advance)
    prefetch_bytes(&replica_->traffic(), next == LoopStep::wake ? 320 : 64);
  if (next != LoopStep::wake) prefetch_bytes(&replica_->branches() + 1, 256);
}

// As with the real saving thread, a kill can come before the write, or between it and the sync.
void ReplicaProcess::save(const DiskState& state) {
  env().assignments.update(id().unit, state.assignment);
  later(draw_between(env().random, 20us, 300us), [this, state] {
    const bool written = store_->write(state, state.setpoint_state.configuration.format);
    const Duration latency = disk_.draw_latency();
    later(latency, [this, state, written, latency] {
      synced_ = written && store_->sync();
      if (*synced_ && env().on_synced) env().on_synced(id(), state);
      release_held_frames(*synced_);
      if (latency > 1s) record(SlowSaveFinished{env().now() - latency});
    });
  });
}

TurbineProcess::TurbineProcess(Environment& env, Instance id)
    : SimulatedProcess(env, id), disk_(env, Store::file_bytes()) {
  env.queue.every(1s, [this] { is_save_due_ = true; });
}

void TurbineProcess::set_sensor(SensorFault fault) {
  sensor_fault_ = fault;
  if (turbine_) turbine_->set_sensor_fault(fault);
}

void TurbineProcess::warn_of_power_failure() {
  last_state_.proof = retained_;
  if (store_->write(last_state_, installed().oldest())) store_->sync();
}

void TurbineProcess::boot(DiskFate disk) {
  if (disk != DiskFate::keep) retained_.reset();
  disk_.apply(disk);
  store_.emplace(disk_, installed());
  const Scenario& scenario = env().scenario;
  turbine_ = std::make_unique<SimulatedTurbine>(
      with_port_linked(node_config_of(id(), schedule(), site_key)),
      TurbineStart{.incarnation = incarnation(),
                   .now = local_now(),
                   .sync = scenario.clocks.sync,
                   .disk_state = store_->found(),
                   .retained = retained_,
                   .first_cycle = scenario.array.first_cycle,
                   .formats = installed()},
      sea_of(scenario));
  turbine_->set_sensor_fault(sensor_fault_);
  retained_ = turbine_->proof();
  last_state_ = turbine_->disk_state();
  save();
}

void TurbineProcess::halt() {
  turbine_.reset();
  is_saving_ = has_saved_ = false;
  disk_.close();
}

void TurbineProcess::receive(const UnpackedFrame& frame, LocalTime arrived) {
  if (has_saved_) deliver(*turbine_, frame, arrived);
}

Wake TurbineProcess::advance(LocalTime now) {
  const Wake wake = has_saved_ ? turbine_->advance(now) : Wake{now + schedule().config.timing.slot};
  retained_ = turbine_->proof();
  const TurbineDiskState before = std::exchange(last_state_, turbine_->disk_state());
  is_save_due_ |= last_state_.differs_urgently_from(before) || turbine_->awaits_save();
  if (is_save_due_ && !is_saving_) save();
  return wake;
}

void TurbineProcess::prefetch_node(LoopStep next) const {
  prefetch_bytes(turbine_.get(), 256);
  prefetch_bytes(&turbine_->clock(), next == LoopStep::advance ? 1536 : 512);
}

// A plant saves all its turbines at once, so one turbine's save may wait for another's.
void TurbineProcess::save() {
  is_save_due_ = false;
  is_saving_ = true;
  later(draw_between(env().random, 500us, 16ms), [this] {
    const Cycle used = last_state_.used;
    const bool written = store_->write(last_state_, installed().oldest());
    later(disk_.draw_latency(), [this, used, written] {
      is_saving_ = false;
      if (!written || !store_->sync()) {
        is_save_due_ = true;
        return;
      }
      has_saved_ = true;
      turbine_->on_saved(used);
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
  gateway_.emplace(with_port_linked(node_config()), incarnation(), installed());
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
  monitor_.emplace(with_port_linked(node_config()), incarnation(),
                   std::vector(replicas_.begin(), replicas_.end()), local_now());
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
    if (!replicas.contains(replica)) replica_of_({replica, host}).set_wanted(false);
  }
  for (const NodeId replica : replicas) {
    // The plan may have changed since this wake began.
    if (schedule().config.in_service(replica.unit)) replica_of_({replica, host}).set_wanted(true);
  }
}

}  // namespace tidal::lab::sim
