#include "lab/sim/lane.hpp"

#include "lab/sim/process.hpp"
#include "os/port.hpp"

namespace tidal::lab::sim {

SimulatedLane::SimulatedLane(EventQueue& queue, const Timing& timing, SharedCore& core)
    : queue_(queue), core_(core), schedule_(timing, now()) {
  queue.at(queue.now(), *this, 0);
}

void SimulatedLane::add(SimulatedProcess& replica, std::size_t units) {
  schedule_.add(replicas_.size(), replica.instance().node.unit, now(), units);
  replicas_.push_back(&replica);
}

void SimulatedLane::on_sample(const SimulatedProcess& replica) {
  schedule_.note_sample(place_of(replica), now());
}

void SimulatedLane::on_asleep(const SimulatedProcess& replica, TrueTime at, TrueTime latest) {
  schedule_.note_asleep(place_of(replica), os::machine_time(at), os::machine_time(latest), now());
}

// The batch asks for the core before the lane does again, so it runs first.
void SimulatedLane::on_core() {
  const LaneSchedule::WakeBatch batch = schedule_.next_batch(now());
  for (const LaneSchedule::DueReplica& due : batch) replicas_[due.place]->ring();
  const LocalTime next =
      batch.empty() ? schedule_.plan_sleep(now(), schedule_.next_due(now())) : now();
  queue_.at(os::true_time(next) + 1us, *this, 0);
  core_.leave(*this);
}

LaneSchedule::Place SimulatedLane::place_of(const SimulatedProcess& replica) const {
  return std::ranges::find(replicas_, &replica) - replicas_.begin();
}

LocalTime SimulatedLane::now() const { return os::machine_time(queue_.now()); }

}  // namespace tidal::lab::sim
