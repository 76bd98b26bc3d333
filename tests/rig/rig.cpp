#include "rig/rig.hpp"

#include "base/hash.hpp"
#include "control/shipped_laws.hpp"
#include "schedule/loopback.hpp"
#include "schedule/plan.hpp"

namespace tidal {
namespace {

constexpr std::array<double, turbine_seat + 1> drift_ppm{150, -120, 40, -70};

}  // namespace

const Schedule& Rig::schedule() {
  static const Schedule planned = plan(loopback_config(6, 9));
  return planned;
}

Laws Rig::shipped_laws() {
  static const std::array laws{install(pitch_and_brake), install(storm_control)};
  return laws;
}

Rig::Rig(const SeaState& sea, int horizon_cycles, Laws laws)
    : sea_(sea), horizon_cycles_(horizon_cycles), laws_(laws) {
  for (Seat seat = 0; seat <= turbine_seat; ++seat) restart(seat, false);
}

void Rig::run(Duration span, const Network& network) {
  const TrueTime end = now_ + span;
  while (true) {
    Seat first = 0;
    for (Seat seat = 1; seat <= turbine_seat; ++seat) {
      if (due(seat) < due(first)) first = seat;
    }
    const TrueTime arrival = in_flight_.empty() ? TrueTime::max() : in_flight_.begin()->first;
    now_ = std::clamp(std::min(arrival, due(first)), now_, end);
    if (now_ == end) return;
    if (arrival > now_) {
      wake(first, network);
    } else {
      const Frame& frame = in_flight_.begin()->second;
      deliver(frame.to.seat, frame.bytes);
      in_flight_.erase(in_flight_.begin());
    }
  }
}

void Rig::deliver(Seat to, Bytes bytes) {
  if (to == turbine_seat) {
    turbine_->receive(bytes, clock_of(to));
  } else {
    replicas_.at(to)->receive(bytes, clock_of(to));
  }
  if (shells_[to].wakes_on_datagram) shells_[to].due = now_;
}

void Rig::restart(Seat seat, bool keeps_disk, std::optional<Laws> other_laws, Formats formats) {
  Shell& shell = shells_.at(seat);
  shell = {.born = now_, .due = now_, .disk = keeps_disk ? shell.disk : std::nullopt};
  Charter charter = charter_of(NodeId{unit, seat}, schedule(), site_key);
  charter.timetable.timing.horizon_cycles = horizon_cycles_;
  const Incarnation life{++lives_};
  if (seat == turbine_seat) {
    const auto memory = keeps_disk ? std::optional{turbine_->memory()} : std::nullopt;
    turbine_.emplace(charter, TurbineStart{.incarnation = life, .sea = sea_, .memory = memory});
  } else {
    replicas_[seat].emplace(charter, ReplicaStart{.incarnation = life,
                                                  .disk = shell.disk,
                                                  .laws = other_laws.value_or(laws_),
                                                  .build = {.formats = formats}});
  }
}

const Traffic& Rig::traffic(Seat seat) const {
  return seat == turbine_seat ? turbine_->traffic() : replicas_.at(seat)->traffic();
}

void Rig::wake(Seat seat, const Network& network) {
  if (seat == turbine_seat) {
    turbine_->memory_saved(turbine_->memory().used);
    return serve(*turbine_, seat, network);
  }
  Replica& replica = *replicas_[seat];
  serve(replica, seat, network);
  if (const DiskState* state = replica.next_save()) {
    shells_[seat].disk = *state;
    replica.save_finished(true);
  }
}

void Rig::serve(Node auto& node, Seat seat, const Network& network) {
  const LocalTime now = clock_of(seat);
  const Wake wake = node.advance(now);
  const Duration sleep = wake.at - now;
  ensure(sleep > 0ns, "a node would spin");
  ensure(sleep < 3 * schedule().config.timing.cycle, "a node would oversleep");
  shells_[seat].due = now_ + sleep + gain_over(sleep, -drift_ppm[seat]) + 1us;
  shells_[seat].wakes_on_datagram = wake.on_datagram;
  ++shells_[seat].wakes;

  while (const auto datagram = node.transmit(now)) {
    Frame frame{{unit, seat}, datagram->to, {datagram->bytes.begin(), datagram->bytes.end()}};
    if (network(frame) && !frame.to.is_gateway() && frame.to.unit == unit) {
      const TrueTime arrival = now_ + frame.delay;
      in_flight_.emplace(arrival, std::move(frame));
    }
  }
  for (const auto& note : node.notes()) {
    history_ = hash_of(std::array{history_, hash_of(note)});
    if constexpr (std::is_same_v<decltype(note), const TurbineNote&>) {
      const auto* judged = std::get_if<Judged>(&note);
      if (judged != nullptr && judged->verdict == Verdict::accepted) last_obeyed_ = *judged;
    }
  }
  node.clear_notes();
}

LocalTime Rig::clock_of(Seat seat) const {
  const Duration age = now_ - shells_[seat].born;
  return LocalTime{age + gain_over(age, drift_ppm[seat])};
}

TrueTime Rig::due(Seat seat) const {
  return std::max(shells_[seat].due, shells_[seat].stalled_until);
}

}  // namespace tidal
