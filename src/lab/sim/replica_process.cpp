#include "lab/sim/replica_process.hpp"

#include "os/law_guard.hpp"

namespace tidal::lab::sim {
namespace {

// As scattered as on the most crowded disk.
std::uint8_t disk_turn_of(NodeId replica) {
  return static_cast<std::uint8_t>((5 * replica.unit + 8 * replica.index) % limits::disk_turns);
}

}  // namespace

ReplicaProcess::ReplicaProcess(Stage& stage, Instance id)
    : Process(stage, id), disk_(stage, Store::file_bytes()) {}

void ReplicaProcess::remove() {
  set_wanted(false);
  disk_.erase();
}

void ReplicaProcess::flip_state_bit(std::size_t bit, bool anywhere) {
  if (!replica_) return;
  stage().trace.fault(stage().now(), instance(), "has a bit flipped");
  if (anywhere) return flips_.push_back(bit);
  replica_->flip_state_bit(bit, false);  // as if during a wake, unseen by the checksum
}

// Bits flip just before a wake, so that the simulator's own probes never read a spoilt replica. And
// nothing else changes a sleeping one, so only then is the checksum worth its time.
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

std::optional<Epoch> ReplicaProcess::reign() const {
  if (!replica_ || !replica_->is_leading()) return std::nullopt;
  return decided_epoch_;
}

void ReplicaProcess::boot(DiskFate disk) {
  disk_.suffer(disk);
  store_.emplace(disk_, installed());
  replica_ = std::make_unique<Replica>(node_config_of(instance(), schedule(), site_key),
                                       ReplicaStart{.incarnation = incarnation(),
                                                    .disk = store_->found(),
                                                    .now = local_now(),
                                                    .laws = os::installed_laws(),
                                                    .sync = stage().scenario.clocks.sync,
                                                    .disk_turn = disk_turn_of(id()),
                                                    .build = {.formats = installed()}});
}

void ReplicaProcess::halt() {
  BranchCounts& total = stage().branches;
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
  if (const DiskState* state = replica_->next_save()) save(*state);
  return wake;
}

void ReplicaProcess::write_notes() {
  for (const ReplicaLogEntry& note : replica_->log_entries()) {
    if (const auto* decided = std::get_if<Decided>(&note)) decided_epoch_ = decided->epoch;
  }
  write_notes_of(*replica_);
}

// A replica is far too large to fetch whole. What most steps use lies at and just after its clock,
// its endpoint's counters and its branch counts, which the outbox follows.
void ReplicaProcess::prefetch_node(Step next) const {
  prefetch_bytes(&replica_->clock(), next == Step::advance ? 1280 : 512);
  if (next != Step::advance) prefetch_bytes(&replica_->traffic(), next == Step::wake ? 320 : 64);
  if (next != Step::wake) prefetch_bytes(&replica_->branches() + 1, 256);
}

// As on the saving thread: a kill can come before the write, or between it and the sync.
void ReplicaProcess::save(const DiskState& state) {
  stage().assignments.hear(id().unit, state.assignment);
  later(draw_between(stage().random, 20us, 300us), [this, state] {
    const bool written = store_->write(state, state.setpoint_state.configuration.format);
    const Duration latency = disk_.draw_latency();
    later(latency, [this, written, latency] {
      synced_ = written && store_->sync();
      if (latency > 1s) record(HeldSave{stage().now() - latency});
    });
  });
}

}  // namespace tidal::lab::sim
