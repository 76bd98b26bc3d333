// The simulator's tidal-controller: the production replica and store, on a simulated disk.
#pragma once

#include <memory>

#include "core/unit/replica.hpp"
#include "lab/sim/disk.hpp"
#include "lab/sim/process.hpp"

namespace tidal::lab::sim {

class ReplicaProcess final : public Process {
 public:
  ReplicaProcess(Stage& stage, Instance id);

  // Its host ends it, and deletes its file.
  void remove();

  void set_disk(const DiskTrouble& trouble) { disk_.set_trouble(trouble); }
  void flip_state_bit(std::size_t bit, bool anywhere);

  // If it takes itself for the leader, the last epoch in which it knows of a decision.
  [[nodiscard]] std::optional<Epoch> reign() const;

 private:
  using Store = os::StoreOf<DiskState>;

  void boot(DiskFate disk) override;
  void halt() override;
  void relink() override { replica_->relink(node_config_of(instance(), schedule(), site_key)); }
  bool finds_memory_corrupt() override;
  void receive(Bytes bytes, LocalTime arrived) override { replica_->receive(bytes, arrived); }
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return replica_->transmit(now); }
  void write_notes() override;
  void prefetch_node(Step next) const override;
  [[nodiscard]] const ArrayClock* clock() const override { return &replica_->clock(); }
  [[nodiscard]] const Traffic* traffic() const override { return &replica_->traffic(); }

  void save(const DiskState& state);

  std::unique_ptr<Replica> replica_;
  std::optional<bool> synced_;  // how the last save ended, until the replica has been told
  Epoch decided_epoch_;
  std::vector<std::size_t> flips_;  // anywhere, since the last wake
  Disk disk_;
  std::optional<Store> store_;
};

}  // namespace tidal::lab::sim
