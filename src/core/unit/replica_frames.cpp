// How rows reach the parts of a Replica, and how its messages become rows.
#include <algorithm>

#include "core/base/overloaded.hpp"
#include "core/link/node_links.hpp"
#include "core/unit/replica.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {

// ---- Receiving ----

namespace {

// A frame is no older than its round trip, whatever its sender takes the cycle to be.
std::int64_t age_cycles(const Delivery& frame, const Timetable& timetable) {
  return std::max(frame.least_round_trip, 0ns) / timetable.timing.cycle;
}

// An engineer's order may have been given up while the network held its frame. A gateway repeats
// it, so one of its own is dropped too if the round trip is too long to measure.
bool is_outdated(const Delivery& frame, const Timetable& timetable) {
  const auto* testimony = std::get_if<Testimony>(&frame.message);
  const bool is_order = (testimony != nullptr && testimony->confirmation) ||
                        std::holds_alternative<DrainOrder>(frame.message) ||
                        std::holds_alternative<Reconfiguration>(frame.message) ||
                        std::holds_alternative<ForceColdStart>(frame.message);
  return is_order && ((frame.from.is_gateway() && !frame.round_trip) ||
                      age_cycles(frame, timetable) > limits::request_lifetime_cycles);
}

// An order that a peer has forwarded keeps its expiry.
template <typename Order>
Order dated(Order order, Cycle sent) {
  const Cycle latest = sent + limits::request_lifetime_cycles;
  order.expiry = {std::min(order.expiry.value.value_or(latest), latest)};
  return order;
}

// The replica keeps nothing of these, so it can pass them on whatever its state is.
void relay_recordings(const Delivery& frame, const UnitLinks& links, NodeLinks& node) {
  const auto post = [&](NodeId to) {
    node.post(std::array{links.node_of(to)}, links.unit(), links.head(), frame.message);
  };
  const auto* wanted = std::get_if<RecordingWanted>(&frame.message);
  if (wanted != nullptr && frame.from == NodeId::gateway(wanted->gateway))
    post(NodeId::turbine(links.unit()));
  const auto* part = std::get_if<RecordingPart>(&frame.message);
  if (part != nullptr && frame.from.is_turbine() && part->gateway < limits::gateways)
    post(NodeId::gateway(part->gateway));
}

Testimony dated(Testimony testimony, Cycle sent) {
  if (testimony.confirmation) testimony.confirmation = dated(*testimony.confirmation, sent);
  return testimony;
}

}  // namespace

Voters Replica::receive(Row& row, const Arrival& arrival, NodeLinks& node) {
  // While a unit runs, only its own state says who its replicas are (reconfiguration.hpp).
  constexpr std::int64_t recent_cycles = 10;
  const bool defends = follower_.is_member() && is_deciding(recent_cycles);
  links_.defend_assignment(
      defends ? std::optional{follower_.state().configuration().assignment.since} : std::nullopt);
  const bool is_admitted = links_.admit(row, arrival.at, node);
  if (links_.assignment() != assignment()) follow_assignment();
  if (!is_admitted) return {};

  const Delivery& frame = row.delivery;
  if (frame.is_from_learner) {
    const auto* heartbeat = std::get_if<Heartbeat>(&frame.message);
    if (heartbeat != nullptr) heard_.on_heartbeat(learner_seat, *heartbeat);
    return {};
  }
  if (!is_assigned_ && std::holds_alternative<SampleFrame>(frame.message))
    learning_wakes_ = learning_wakes;
  if (!is_active()) return {};

  if (frame.from.is_in_unit()) {
    reporter_.on_frame_from_unit(frame.from.index, row.delivery.silent_networks);
    follow_lead(row);
  }
  relay_recordings(frame, links_, node);
  const ArrayTime arrived = arrival.time + lead();
  if (frame.from.is_turbine()) return on_turbine_frame(frame, arrived);
  if (is_outdated(frame, topology_.timetable)) return {};
  const Cycle now = topology_.timetable.cycle_at(arrived);
  if (frame.from.is_gateway()) on_gateway_frame(frame, now, arrival.at);
  if (frame.from.is_replica()) on_peer_frame(frame, now, arrival.at);
  return {};
}

// A turbine that samples sets the unit's lead. One that is still waiting may have lost it, and so
// may a peer that has restarted. The greatest lead then counts, so that cycles never go back.
void Replica::follow_lead(const Row& row) {
  const Delivery& frame = row.delivery;
  const bool is_sample = std::holds_alternative<SampleFrame>(frame.message);
  const bool may_raise = frame.from.is_turbine() || is_turbine_waiting_;
  if (frame.overtaken || row.head.lead == lead()) return;
  if (!(is_sample && frame.from.is_turbine()) && !(may_raise && row.head.lead > lead())) return;
  const std::int64_t cycles = (row.head.lead - lead()) / topology_.timetable.timing.cycle;
  if (cycles > 0) base_search_.on_leap({cycle_, cycle_ + cycles});
  links_.set_lead(row.head.lead);
}

Voters Replica::on_turbine_frame(const Delivery& frame, ArrayTime arrived) {
  has_heard_turbine_ = true;
  // Until a turbine samples, its clock may step, and its frames then overtake each other.
  has_lost_frames_ |= frame.follows_gap && !is_turbine_waiting_;
  if (std::holds_alternative<RecordingPart>(frame.message)) return {};
  if (const auto* values = std::get_if<SignalValues>(&frame.message)) {
    reporter_.on_recorded(*values);
    return {};
  }
  if (const auto* backlog = std::get_if<Backlog>(&frame.message)) follower_.on_backlog(*backlog);
  const auto* sampled = std::get_if<SampleFrame>(&frame.message);
  if (sampled != nullptr && sampled->type != topology_.type) {
    reporter_.on_other_type();
    sampled = nullptr;
  }
  if (!std::holds_alternative<Backlog>(frame.message) && !frame.overtaken) {
    const Timetable& timetable = topology_.timetable;
    const Cycle cycle = sampled != nullptr ? timetable.sanitized(sampled->sample.cycle) : Cycle{};
    const bool is_in_time = arrived < timetable.start_of(cycle, Slot::close);
    useless_frames_ = is_in_time ? 0 : std::min<int>(useless_frames_ + 1, limits::watchdog_cycles);
  }
  if (std::holds_alternative<TimeOnly>(frame.message)) is_turbine_waiting_ = true;
  if (sampled == nullptr) return {};
  is_turbine_waiting_ = false;

  // A link never goes back to an earlier incarnation, but frames of one can overtake each other.
  const LogRun known = follower_.run();
  if (sampled->run.turbine == known.turbine && sampled->run.number < known.number) return {};
  if (sampled->run != known) base_search_.on_new_run(sampled->run);
  follower_.on_sample(*sampled);
  if (sampled->run == known && sampled->sample.cycle <= sample_.cycle) return {};

  const bool follows_last = sampled->sample.cycle == sample_.cycle + 1;
  sample_ = sampled->sample;
  base_search_.on_sample(*sampled, persister_.state().turbine_run.id);
  votes_twice_ = sampled->is_lossy;
  reporter_.on_sample(*sampled, frame.formats.newest);
  Voters voters;
  for (const ReplicaIndex peer : topology_.peers) {
    voters[peer] = follows_last && sampled->poll.turnout[peer].conduct != Conduct::abstained;
  }
  return voters;
}

void Replica::on_peer_frame(const Delivery& frame, Cycle now, LocalTime arrived) {
  // A build that is too old for this unit can take no part, so it counts as missing.
  const Outlook replica = outlook(arrived);
  if (frame.formats.newest < std::max({format(), oldest_format, format_of_added_unit(replica)}))
    return;

  const ReplicaIndex from = frame.from.index;
  const Cycle sent = now - age_cycles(frame, topology_.timetable);
  const Overloaded dispatch{
      [&](const Heartbeat& heartbeat) {
        if (frame.overtaken) return;
        heard_.on_heartbeat(from, heartbeat, topology_.timetable.cycle_at(frame.stamp.time));
        if (heartbeat.follows && follower_.run() == LogRun{}) {
          base_search_.on_new_run(*heartbeat.follows);
          follower_.presume_run(*heartbeat.follows);
        }
        persister_.on_peer_generations(from, heartbeat.generations);
        if (heartbeat.generations.back() == persister_.state().generation_id)
          persister_.note_use(heartbeat.last_key_use);
      },
      [&](const CheckpointPart& part) {
        if (follower_.on_part(part, replica, replica.instance_of(from)))
          output_.count(Branch::fetched_checkpoint);
      },
      [&](const DiskReport& report) { base_search_.on_report(from, report); },
      [&](const MemberReport& report) { base_search_.on_report(from, report); },
      [&](const BaseOffer& offer) { base_search_.on_offer(from, offer, replica); },
      [&](const ForwardedRequest& each) {
        requests_.receive(each.request, frame.from, now, each.checked_through);
      },
      [&](const Testimony& testimony) { orders_.receive(dated(testimony, sent), true, now); },
      [&](const ExportAllowance& lease) { orders_.receive(lease.allowance, true, now); },
      [&](const DrainOrder& order) { on_drain_order(dated(order, sent), frame, now); },
      [&](const Reconfiguration& order) {
        reconfiguration_.on_forwarded_order(dated(order, sent));
      },
      [](const auto& /*only its time stamps matter*/) {},
  };
  std::visit(dispatch, frame.message);
}

void Replica::on_drain_order(const DrainOrder& order, const Delivery& frame, Cycle now) {
  if (order.replica && confirmed_.is_reintegrated()) persister_.test_disk(now);
  orders_.receive(order, frame.from.is_replica(), now);
}

void Replica::on_gateway_frame(const Delivery& frame, Cycle now, LocalTime arrived) {
  const Cycle sent = now - age_cycles(frame, topology_.timetable);
  const Overloaded dispatch{
      [&](const Request& request) {
        if (is_valid(request.change, ratings_, laws_)) requests_.receive(request, frame.from, now);
      },
      [&](const ExportAllowance& lease) { orders_.receive(lease.allowance, false, now); },
      [&](const Testimony& testimony) {
        if (testimony.gateway == frame.from.unit)
          orders_.receive(dated(testimony, sent), false, now);
      },
      [&](const DrainOrder& order) { on_drain_order(dated(order, sent), frame, now); },
      [&](const Reconfiguration& order) { reconfiguration_.on_order(dated(order, sent)); },
      [&](const Recollection& recollection) {
        base_search_.on_recollection(static_cast<GatewayIndex>(frame.from.unit), recollection);
      },
      [&](const RunCheck& check) {
        run_checks_.add(static_cast<GatewayIndex>(frame.from.unit), check);
      },
      [&](const ForceColdStart& order) {
        if (base_search_.blocked_by(outlook(arrived), follower_) != ColdStartBlock::none)
          base_search_.on_force(order, sent);
      },
      [](const auto& /*only its time stamps matter*/) {},
  };
  std::visit(dispatch, frame.message);
}

// ---- Sending ----

namespace {

// A replica that is not synchronized may still send its time, what it lacks, and reports of
// trouble.
bool needs_synchronized_clock(const Message& message) {
  if (const auto* vote = std::get_if<Vote>(&message)) return vote->ballot || vote->base;
  return !std::holds_alternative<TimeOnly>(message) &&
         !std::holds_alternative<Heartbeat>(message) &&
         !std::holds_alternative<CheckpointPart>(message) &&
         !std::holds_alternative<SafeStop>(message) && !std::holds_alternative<Report>(message) &&
         !std::holds_alternative<MissingReplicas>(message);
}

// The oldest format in which a message may go to another replica of the unit. A state that is not
// yet confirmed may be a format ahead, and must arrive with all its fields.
Format least_format(const Message& message, Format confirmed) {
  const GroundState* state = nullptr;
  if (const auto* report = std::get_if<MemberReport>(&message)) state = &report->state;
  if (const auto* offer = std::get_if<BaseOffer>(&message)) state = &offer->state;
  return state != nullptr ? std::max(confirmed, state->configuration().format) : confirmed;
}

}  // namespace

void Replica::post(NodeLinks& node, const Moment& moment) {
  const Timetable& timetable = topology_.timetable;
  const RowHead head = links_.head();
  RowHead for_turbine = head;
  for_turbine.is_unreserved = is_turbine_waiting_ && persister_.state().version != Version{} &&
                              !persister_.has_reserved(cycle_, timetable.timing.cycle);
  for (const Outbox::Queued& entry : output_.outbox.all()) {
    const Message& message = entry.message;
    Posting posting{.twice = votes_twice_ && std::holds_alternative<Vote>(message),
                    .after_save = entry.after_save,
                    .needs_synchronized_clock = needs_synchronized_clock(message)};
    if (posting.needs_synchronized_clock && !is_synchronized()) {
      output_.count(Branch::withheld_unsynchronized);
      continue;
    }
    // A gateway dates a report by its frame. One that a pause has held back would look current.
    if (std::holds_alternative<Report>(message))
      posting.not_after = moment.now + (timetable.start_of(cycle_ + 3) - moment.time - lead());

    // The recipients of one message are all of one kind.
    const NodeId first = entry.to.front();
    if (first.is_replica()) posting.unit_format = least_format(message, format());
    Bounded<Instance, Recipients::capacity> nodes;
    if (!entry.is_for_learner) {
      for (const NodeId to : entry.to) nodes.push_back(links_.node_of(to));
    } else if (const std::optional<Instance>& learner = links_.learner()) {
      nodes.push_back(links_.node_of(*learner));
    }
    node.post(nodes, links_.unit(), first.is_turbine() ? for_turbine : head, message, posting);
  }
  output_.outbox.clear();
}

}  // namespace tidal
