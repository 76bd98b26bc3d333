// The simulator's supervisor of a spare host: the production SpareMonitor, and the replicas that it
// asks for.
#pragma once

#include "core/unit/spare_monitor.hpp"
#include "lab/sim/replica_process.hpp"

namespace tidal::lab::sim {

class MonitorProcess final : public Process {
 public:
  using ReplicaOf = std::function<ReplicaProcess&(Instance)>;

  MonitorProcess(Stage& stage, Instance id, ReplicaOf replica_of)
      : Process(stage, id), replica_of_(std::move(replica_of)) {}

 private:
  void boot(DiskFate disk) override;
  void halt() override { monitor_.reset(); }
  void relink() override { monitor_->relink(node_config()); }
  void receive(Bytes bytes, LocalTime arrived) override { monitor_->receive(bytes, arrived); }
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return monitor_->transmit(now); }
  void write_notes() override {}
  [[nodiscard]] const ArrayClock* clock() const override { return nullptr; }
  [[nodiscard]] const Traffic* traffic() const override { return nullptr; }

  [[nodiscard]] MonitorNodeConfig node_config() const;
  void run_only(const std::set<NodeId>& places);

  ReplicaOf replica_of_;
  std::optional<SpareMonitor> monitor_;
  std::set<NodeId> places_;  // that have a file on this host
};

}  // namespace tidal::lab::sim
