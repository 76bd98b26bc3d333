#include "turbine/turbine.hpp"

#include <utility>

namespace tidal {
namespace {

constexpr Duration ceiling_lead = 1h;  // see TurbineMemory

// A turbine whose clock steps back must wait until it reaches unused cycles again. So it follows
// its replicas back only this far, and beyond that they have to come forward.
constexpr Duration longest_step_back = 1s;

// A sample that leaves later than this does not give the unit its fair chance.
constexpr int on_time_slots = 2;

// Long enough for an unsure clock to be set right by the replicas, if they are there.
constexpr int patience_cycles = 6;

// After a longer sleep only this much is simulated, since nobody could have steered meanwhile.
constexpr Duration longest_catch_up = 200ms;

// Enough that `notes_` never grows: commands only answer samples, so few pile up in a stall.
constexpr std::size_t reserved_notes = 256;

ArrayTime first_guess(const Timetable& timetable, const TurbineStart& start) {
  if (start.memory) return timetable.start_of(timetable.if_possible(start.memory->ceiling));
  return timetable.start_of(start.first_cycle) + std::max(start.now.time_since_epoch(), 0ns);
}

Cycle ceiling_above(Cycle cycle, const Timing& timing) {
  return cycle + ceiling_lead / timing.cycle;
}

}  // namespace

Turbine::Turbine(const NodeConfig& node_config, const TurbineStart& start)
    : Turbine(node_config, start, start.memory.value_or(TurbineMemory{.used = start.first_cycle}),
              first_guess(node_config.timetable, start)) {}

Turbine::Turbine(const NodeConfig& node_config, const TurbineStart& start,
                 const TurbineMemory& memory, ArrayTime guess)
    : id_(node_config.self.unit),
      timetable_(node_config.timetable),
      endpoint_(node_config.self, start.incarnation, node_config.schedule, node_config.peers,
                node_config.address, start.formats),
      clock_(node_config, start.now, guess,
             timetable_.start_of(timetable_.if_possible(memory.used)), start.sync),
      machine_(start.sea, id_, node_config.ratings),
      actuator_(timetable_.timing, node_config.ratings, memory.latch, memory.durable),
      black_box_(timetable_.timing),
      fence_forgotten_(start.memory.has_value()),
      lease_(timetable_.timing.cycle, timetable_.if_possible(memory.used),
             start.memory.has_value()),
      ceiling_(ceiling_above(timetable_.cycle_at(guess), timetable_.timing)),
      wake_(start.now) {
  notes_.reserve(reserved_notes);
  endpoint_.adopt(id_, memory.assignment);
}

void Turbine::receive(Bytes bytes, LocalTime arrived) {
  const Delivery* frame = endpoint_.open(bytes, arrived);
  if (frame == nullptr || !frame->from.is_replica()) return;
  const ReplicaIndex from = frame->from.index;
  clock_.observe(*frame, arrived);
  heard_[from] = arrived;
  if (const auto* majority = std::get_if<MajorityCommand>(&frame->message)) {
    const auto& [command, cosigner, signature] = *majority;
    if (cosigner < replicas_per_unit &&
        endpoint_.is_signed_by(NodeId::replica(id_, cosigner), command, signature)) {
      actuator_.judge(*majority, arrival_of(from, arrived), notes_);
    }
  } else if (const auto* solo = std::get_if<SoloCommand>(&frame->message)) {
    actuator_.judge(*solo, arrival_of(from, arrived), notes_);
  } else if (const auto* stop = std::get_if<SafeStop>(&frame->message)) {
    actuator_.judge(*stop, arrival_of(from, arrived), notes_);
  }
}

Wake Turbine::advance(LocalTime now) {
  // A wake that is further off than any we ask for means that the oscillator has jumped back.
  if (now < wake_ && wake_ - now <= 2 * timetable_.timing.cycle) return {wake_};

  actuator_.close(notes_);
  if (sample_) {
    black_box_.record({sample_->cycle, sample_->sensors, sample_->feedback.hears,
                       actuator_.obeyed_in(sample_->cycle), actuator_.feedback().latch});
  }
  clock_.correct(now);
  sample_.reset();
  const Cycle cycle = timetable_.cycle_at(clock_.estimate(now));
  lease_.forget_leap();
  if (may_open(cycle, now) && lease_.covers(cycle)) {
    move_machine_to(cycle);
    sample_ = open(cycle, now);
  }
  next_recipient_ = 0;
  wake_ = next_wake(now);
  return {wake_};
}

std::optional<Datagram> Turbine::transmit(LocalTime now) {
  const Stamp stamp = clock_.stamp(now);
  if (next_recipient_ == replicas_per_unit) return endpoint_.next_challenge(now, stamp);
  const NodeId to = NodeId::replica(id_, next_recipient_++);
  return endpoint_.seal(to, sample_ ? Message{*sample_} : Message{TimeOnly{}}, now, stamp);
}

TurbineMemory Turbine::memory() const {
  const Cycle ceiling =
      lease_.is_leaping() ? ceiling_above(lease_.to_save(), timetable_.timing) : ceiling_;
  return {lease_.to_save(), ceiling, actuator_.feedback().latch, actuator_.feedback().durable,
          endpoint_.assignment(id_)};
}

Arrival Turbine::arrival_of(ReplicaIndex from, LocalTime arrived) const {
  const ArrayTime time = clock_.estimate(arrived);
  const Cycle cycle = timetable_.cycle_at(time);
  return {from, cycle, time - timetable_.start_of(cycle)};
}

// A cycle far ahead may be a long pause, or a clock that has jumped. Opening it by mistake would
// leave the turbine waiting until time caught up, so an unsure clock first hears the replicas.
bool Turbine::may_open(Cycle cycle, LocalTime now) {
  const ClockState state = clock_.state(now);
  const Cycle last = lease_.last_used();
  const bool doubtful = state != ClockState::synchronized && cycle > last + limits::watchdog_cycles;
  doubts_ = doubtful ? doubts_ + 1 : 0;
  return state != ClockState::cold && cycle > last && (!doubtful || doubts_ > patience_cycles);
}

void Turbine::move_machine_to(Cycle cycle) {
  const Duration length = timetable_.timing.cycle;
  const std::int64_t most = std::max<std::int64_t>(longest_catch_up / length, 1);
  for (std::int64_t left = std::min(cycle - lease_.last_used(), most); left > 0; --left) {
    machine_.advance(length, actuator_.demand(machine_.rotor().speed_rad_s()));
    actuator_.watch_speed(machine_.rotor().speed_rad_s(), cycle, notes_);
  }
}

Sample Turbine::open(Cycle cycle, LocalTime now) {
  const Timing& timing = timetable_.timing;
  // No epoch from before a restart is this high. The echo tells the leader to claim a new one.
  if (std::exchange(fence_forgotten_, false)) actuator_.raise_fence(epoch_floor(cycle));
  lease_.use(cycle);
  clock_.raise_floor(timetable_.start_of(cycle) - longest_step_back);
  ceiling_ = ceiling_above(cycle, timing);

  const Duration late = clock_.estimate(now) - timetable_.start_of(cycle);
  const bool on_time = late <= on_time_slots * timing.slot;
  actuator_.open(cycle, on_time, notes_);

  Sample sample{cycle, machine_.read_sensors(), actuator_.feedback(), recent_, black_box_.next()};
  sample.earlier.erase_if(
      [&](const PlantInput& each) { return cycle - each.cycle >= limits::start_lead_cycles; });
  if (recent_.full()) recent_.pop_front();
  recent_.push_back(sample.input());
  sample.feedback.losing_records = losing_records_;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    sample.feedback.hears[index] = heard_[index] && now - *heard_[index] <= 2 * timing.cycle;
  }
  notes_.emplace_back(Sampled{cycle, sample.sensors, sample.feedback.latch.since, late, on_time,
                              sample.feedback.durable, sample.feedback.latch.cause});
  return sample;
}

// It wakes even for a cycle that it may not open, because the replicas need its time.
LocalTime Turbine::next_wake(LocalTime now) const {
  if (clock_.state(now) == ClockState::cold) return now + timetable_.timing.cycle;
  const Cycle next = timetable_.cycle_at(clock_.estimate(now)) + 1;
  return clock_.when(timetable_.start_of(next));
}

}  // namespace tidal
