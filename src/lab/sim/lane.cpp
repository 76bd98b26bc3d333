#include "lab/sim/lane.hpp"

#include "lab/sim/process.hpp"
#include "os/port.hpp"

namespace tidal::lab::sim {

SimulatedLane::SimulatedLane(EventQueue& queue, const Timing& timing, const Place& place)
    : queue_(queue),
      core_(place.core),
      core_number_(place.core_number),
      host_(place.host),
      port_(place.port),
      cycle_(timing.cycle),
      schedule_(timing, now()) {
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

// The steps of os::Lane::take_turn. To yield, the lane asks for the core again behind its batch.
void SimulatedLane::on_core() {
  TrueTime next = queue_.now();
  if (std::exchange(has_yielded_, false)) next = end_turn();
  if (next <= queue_.now()) {
    has_yielded_ = wake_batch();
    if (!has_yielded_) next = end_turn();
  }
  queue_.at(std::max(next, queue_.now()) + 1us, *this, 0);
  core_.leave(*this);
}

// Returns whether others are to run now: the batch, or a lane whose controllers go first.
bool SimulatedLane::wake_batch() {
  const TrueTime at = queue_.now();
  if (schedule_.needs_rest(now())) host_.call_for_rest(core_number_, at + 2 * cycle_);
  schedule_.share_rest(host_.is_to_rest(core_number_, at));
  const LaneSchedule::WakeBatch batch =
      schedule_.next_batch(now(), host_.best_beside(port_, core_number_, at));
  host_.post(port_, core_number_, schedule_.first_waiting(), at + cycle_ / 2);
  for (const LaneSchedule::DueReplica& due : batch) replicas_[due.place]->ring();
  return !batch.empty() || schedule_.first_waiting() != LaneSchedule::Rank::none;
}

TrueTime SimulatedLane::end_turn() {
  const LocalTime until = schedule_.plan_sleep(now(), schedule_.next_due(now()));
  if (until > now()) host_.post(port_, 0, LaneSchedule::Rank::none, {});
  return os::true_time(until);
}

LaneSchedule::Place SimulatedLane::place_of(const SimulatedProcess& replica) const {
  return std::ranges::find(replicas_, &replica) - replicas_.begin();
}

LocalTime SimulatedLane::now() const { return os::machine_time(queue_.now()); }

}  // namespace tidal::lab::sim
