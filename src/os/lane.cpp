#include "os/lane.hpp"

#include <sched.h>

#include <algorithm>
#include <functional>

namespace tidal::os {

Lane::Lane(const PortAddress& address, const Timing& timing, LaneStatus& status, WaitingLanes& host,
           const LabMemory* lab)
    : timing_(timing),
      status_(status),
      host_(host),
      port_number_(address.first.port),
      port_(address, replicas_per_lane, lab),
      schedule_(timing, machine_time(true_now())) {}

void Lane::set_members(std::vector<LaneMember> members) {
  // Only a spare that finds two replicas of one unit on its disk can have more.
  members.resize(std::min(members.size(), replicas_per_lane));
  const std::scoped_lock lock{mutex_};
  members_ = std::move(members);
  has_new_members_ = true;
}

TrueTime Lane::take_turn() {
  if (has_new_members_) adopt_members(true_now());
  collect();
  port_.read_fresh(inboxes_, std::bind_front(&Lane::deliver, this));
  flush();
  // An ordinary thread that yields loses its turn to any busy program, for milliseconds. So a lane
  // without real-time priority sleeps instead, and finds the answers in a later turn.
  if (wake_batch(true_now()) && priority_of(0) > 0) {
    ::sched_yield();
    prefetch();
    collect();
    flush();
  }

  const LocalTime now = machine_time(true_now());
  LocalTime due = schedule_.next_due(now);
  if (port_.is_flooded()) due = std::min(due, now + timing_.tick());
  if (const auto wait = port_.next_flush_in()) due = std::min(due, now + *wait);
  const auto awaits_save = [](const auto& each) { return each && each->awaits_save; };
  if (std::ranges::any_of(replicas_, awaits_save)) due = std::min(due, now + 2 * timing_.slot);
  const LocalTime until = schedule_.plan_sleep(now, due);
  if (until > now) post_first_group_due_at(until);
  // A backlog of a few slots comes from a crowded phase, and is no fault of the core.
  const LocalTime deadline = std::min(until, due + timing_.cycle / 2);
  status_.deadline.due.store(true_time(deadline), std::memory_order_relaxed);
  status_.turns.store(status_.turns + 1, std::memory_order_relaxed);
  status_.busy_percent.store(schedule_.load().busy_percent, std::memory_order_relaxed);
  status_.shed_units.store(schedule_.load().shed_units, std::memory_order_relaxed);
  return true_time(until);
}

Lane::Place Lane::place_of(NodeId replica) const {
  const auto* found = std::ranges::find_if(
      replicas_, [replica](const auto& each) { return each && each->id == replica; });
  return static_cast<Place>(found - replicas_.begin());
}

void Lane::adopt_members(TrueTime now) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return;
  has_new_members_ = false;
  for (Place place = 0; place < replicas_.size(); ++place) {
    auto& replica = replicas_.at(place);
    if (!replica || std::ranges::count(members_, replica->id, &LaneMember::replica) > 0) continue;
    port_.links().remove(replica->id);
    schedule_.remove(place);
    replica.reset();
  }
  for (const LaneMember& member : members_) {
    port_.links().relink(member.replica, member.peers, PeerKeys::for_envelopes);
    if (place_of(member.replica) < replicas_.size()) continue;
    *std::ranges::find_if(replicas_, std::logical_not{}) =
        CarriedReplica{member.replica, LaneEnd{*member.mailbox}, now};
    schedule_.add(place_of(member.replica), member.replica.unit, machine_time(now), member.units);
  }
}

void Lane::deliver(const UnpackedFrame& frame, TrueTime at) {
  const Place place = place_of(frame.to);
  if (auto& replica = replicas_.at(place)) replica->mailbox.deliver(frame, at);
  if (frame.from.is_turbine()) schedule_.note_sample(place, machine_time(at));
}

// Returns whether others are to run now: the batch, or a lane whose replicas go first.
bool Lane::wake_batch(TrueTime now) {
  const Core core = ::sched_getcpu();
  if (schedule_.needs_rest(machine_time(now)) && priority_of(0) > 0) {
    host_.call_for_rest(core, now + 2 * timing_.cycle);
  }
  schedule_.share_rest(host_.is_to_rest(core, now));
  const LaneSchedule::WakeBatch batch =
      schedule_.next_batch(machine_time(now), host_.best_beside(port_number_, core, now));
  // No lane may wait for an ordinary thread, which has no core of its own.
  const bool holds_back = schedule_.first_waiting() != LaneSchedule::Rank::none;
  const auto rank =
      holds_back && priority_of(0) > 0 ? schedule_.first_waiting() : LaneSchedule::Rank::none;
  host_.post(port_number_, core, rank, now + timing_.cycle / 2);
  // The guardian must not take the time that a batch needs for a stall of its core.
  constexpr Duration usual_wake = 50us;
  if (!batch.empty()) {
    TrueTime due = status_.deadline.due;
    for (const auto& each : batch) due += usual_wake * schedule_.weight_of(each.place);
    status_.deadline.due.store(due, std::memory_order_relaxed);
  }
  for (const auto [place, since] : batch) {
    auto& replica = replicas_.at(place);
    if (!replica) continue;
    replica->rung_at = now;
    replica->mailbox.ring({true_time(since), now, replica->sent_at.value_or(now),
                           port_.links().take_counts(replica->id), schedule_.load()});
  }
  return !batch.empty() || holds_back;
}

void Lane::post_first_group_due_at(LocalTime until) {
  auto rank = schedule_.first_group_due_by(until);
  if (rank != LaneSchedule::Rank::none && priority_of(0) == 0) rank = LaneSchedule::Rank::none;
  host_.post(port_number_, ::sched_getcpu(), rank, true_time(until + timing_.cycle / 2),
             true_time(until));
}

void Lane::prefetch() const {
  const LocalTime now = machine_time(true_now());
  for (Place place = 0; place < replicas_.size(); ++place) {
    const auto& replica = replicas_.at(place);
    if (!replica || !schedule_.is_awake(place) || !schedule_.may_be_due(place, now)) continue;
    replica->mailbox.prefetch();
    for (const auto& link : port_.links().links_of(replica->id)) __builtin_prefetch(&link);
  }
}

void Lane::collect() {
  for (Place place = 0; place < replicas_.size(); ++place) {
    auto& replica = replicas_.at(place);
    if (!replica) continue;
    const auto send_released = [&] {
      replica->awaits_save = replica->mailbox.take_released();
      send_frames_of(place, *replica, true_now());
    };
    if (replica->awaits_save) send_released();
    if (!schedule_.is_awake(place)) continue;
    const std::optional<NextWake> next = replica->mailbox.take_answer();
    const TrueTime now = true_now();
    if (next) {
      replica->sent_at.reset();
      send_frames_of(place, *replica, now);
      send_released();
      schedule_.note_asleep(place, machine_time(next->at), machine_time(next->latest),
                            machine_time(now));
    } else if (now - replica->rung_at > timing_.cycle) {
      replica->rung_at = now;
      replica->mailbox.ring_again();
    }
  }
}

void Lane::flush() {
  port_.flush();
  const TrueTime now = true_now();
  for (auto& replica : replicas_) {
    if (replica && !replica->sent_at) replica->sent_at = now;
  }
}

void Lane::send_frames_of(Place place, CarriedReplica& replica, TrueTime now) {
  while (const std::optional<SealedFrame> frame = replica.mailbox.next_frame(now)) {
    if (!schedule_.may_send(place, frame->datagram.bytes.size(), machine_time(now))) return;
    port_.put(replica.id, frame->datagram, frame->at);
  }
}

}  // namespace tidal::os
