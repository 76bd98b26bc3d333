// Stands in for os::Lane where controllers share cores: the production LaneSchedule decides which
// of them wake, and so which are shed when the core is too busy. The lane itself takes no time, and
// no fault hits it.
#pragma once

#include <vector>

#include "core/link/lane_schedule.hpp"
#include "lab/sim/shared_core.hpp"
#include "os/waiting_lanes.hpp"

namespace tidal::lab::sim {

class SimulatedProcess;

class SimulatedLane final : private EventHandler, private CoreUser {
 public:
  struct Place {
    SharedCore& core;
    os::Core core_number = 0;
    os::WaitingLanes& host;
    std::uint16_t port = 0;
  };

  SimulatedLane(EventQueue& queue, const Timing& timing, const Place& place);

  [[nodiscard]] SharedCore& core() const { return core_; }

  void add(SimulatedProcess& replica, std::size_t units);
  void on_sample(const SimulatedProcess& replica);
  void on_asleep(const SimulatedProcess& replica, TrueTime at, TrueTime latest);

 private:
  void handle(std::uint64_t /*token*/) override { core_.ask(*this); }
  void on_core() override;
  bool wake_batch();
  TrueTime end_turn();
  [[nodiscard]] LaneSchedule::Place place_of(const SimulatedProcess& replica) const;
  [[nodiscard]] LocalTime now() const;

  EventQueue& queue_;
  SharedCore& core_;
  os::Core core_number_;
  os::WaitingLanes& host_;
  std::uint16_t port_;
  Duration cycle_;
  bool has_yielded_ = false;
  LaneSchedule schedule_;
  std::vector<SimulatedProcess*> replicas_;  // by place
};

}  // namespace tidal::lab::sim
