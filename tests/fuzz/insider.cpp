#include "fuzz/insider.hpp"

#include "core/base/hash.hpp"
#include "core/base/overloaded.hpp"
#include "gateway/monitoring/metrics.hpp"
#include "gateway/monitoring/status.hpp"
#include "os/law_guard.hpp"

namespace tidal::fuzz {
namespace {

constexpr std::uint64_t sequence_stride = 1U << 16U;
constexpr Duration cycle = Timing{}.cycle;
constexpr Duration longest_play = 16 * cycle;

auto gateway_config() {
  auto config = gateway::gateway_node_config_of(Insider::gateway_id.unit, Rig::schedule(),
                                                Rig::site_key, os::installed_laws());
  for (Peer& peer : config.peers) peer.sends_rows_singly = true;
  return config;
}

Duration wrapping_sum(Duration a, Duration b) {
  return Duration{static_cast<Duration::rep>(static_cast<std::uint64_t>(a.count()) + b.count())};
}

}  // namespace

Insider::Insider(int horizon_cycles, Laws laws)
    : rig_({}, horizon_cycles, laws), gateway_(gateway_config(), Incarnation{1}) {
  gateway_.witness() = {static_cast<GatewayIndex>(gateway_id.unit), 1};  // the rig has no other
  gateway_.witness().load({});
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const NodeId replica = NodeId::replica(Rig::unit, index);
    for (const Peer& peer : peers_of(replica, Rig::schedule(), Rig::site_key)) {
      links_[{replica, peer.id}].key = links_[{peer.id, replica}].key = peer.key;
    }
  }
}

Insider Insider::started(int horizon_cycles) {
  Insider insider{horizon_cycles};
  insider.run(5s);
  insider.perform(Change{.power_limit_w = 400'000});
  insider.run(10 * cycle);
  const CommandRecord before = insider.rig_.last_obeyed();
  ensure(before.revision == Revision{1}, "the unit did not start");
  while (insider.rig_.last_obeyed().cycle == before.cycle) insider.run(Rig::trip);
  return insider;
}

const Insider& Insider::running() {
  static const Insider insider = started(0);
  return insider;
}

const Insider& Insider::running_with_deputies() {
  static const Insider insider = started(limits::longest_horizon_cycles);
  return insider;
}

void Insider::perform(const Action& action, const FrameObserver& observer) {
  const Overloaded each{
      [&](const Wait& wait) { run(std::chrono::microseconds{wait.span_us}, observer); },
      [&](const Forge& forgery) { forge(forgery); },
      [&](const Note& note) { forge(note); },
      [&](const GiveUpRun& /*action*/) {
        for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
          const Vote vote{.run = last_votes_.at(index).run, .asks_for_run = true};
          forge(Forge{.from = {Rig::unit, index}, .to = turbine_node_index, .message = vote});
        }
      },
      [&](const Mute& mute) { muted_.at(mute.index % muted_.size()) ^= true; },
      [&](const Restart& restart) {
        rig_.restart(static_cast<ReplicaIndex>(restart.index % gateway_node_index),
                     restart.keeps_disk);
      },
      [&](const Change& change) {
        gateway_.submit({.turbines = {Rig::unit}, .change = change}, now());
        serve_gateway(observer);
      },
  };
  std::visit(each, action);
}

void Insider::run(Duration span, const FrameObserver& observer, const Rig::Network& network) {
  for (; span > 0ns; span -= cycle) {
    rig_.run(std::min(span, cycle),
             [&](Rig::Frame& frame) { return pass_on(frame, observer) && network(frame); });
    serve_gateway(observer);
  }
}

void Insider::tell_replicas(const Message& message) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
    forge(Forge{.from = gateway_id, .to = index, .message = message});
}

void Insider::deliver(ReplicaIndex to, Bytes bytes) {
  to == gateway_node_index ? gateway_.receive(bytes, now()) : rig_.deliver(to, bytes);
}

std::uint64_t Insider::delivered() const {
  std::uint64_t frames = gateway_.traffic().delivered;
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
    frames += rig_.traffic(index).delivered;
  return frames;
}

bool Insider::pass_on(Rig::Frame& frame, const FrameObserver& observer) {
  Link& link = links_.at({frame.from, frame.to});
  PlainFrame plain = read_frame(frame.bytes).value();
  link.last = plain.header;
  for (const PlainRow& row : plain.rows) {
    link.format = row.format;
    link.head = row.head;
  }
  link.sent = now();
  link.forged = 0;
  if (muted_.at(frame.from.index)) return false;

  plain.header.sequence *= sequence_stride;
  plain.header.echoed_sequence /= sequence_stride;
  frame.bytes = write_frame(plain, link.key);
  const Message message = frame.message();
  overhear(frame, message);
  if (observer) observer(frame, message);
  if (frame.to == gateway_id) deliver(gateway_node_index, frame.bytes);
  return true;
}

void Insider::serve_gateway(const FrameObserver& observer) {
  gateway_.advance(now());
  while (const auto datagram = gateway_.transmit(now())) {
    Rig::Frame frame{gateway_id, datagram->to, {datagram->bytes.begin(), datagram->bytes.end()}};
    if (pass_on(frame, observer)) deliver(frame.to.index, frame.bytes);
  }
}

// Answers the receiver's last frame, as if each had taken one trip.
void Insider::forge(const Forge& forgery) {
  const NodeId to{Rig::unit, forgery.to};
  const auto found = links_.find({forgery.from, to});
  if (found == links_.end() || to.index > gateway_node_index) return;
  Link& link = found->second;
  const Link& back = links_.at({to, forgery.from});
  const Duration since = now() - back.sent;
  const Duration true_time = back.last.stamp.time.time_since_epoch() + since - Rig::trip;

  Header header = back.last;
  std::swap(header.from, header.to);
  header.is_challenge = forgery.is_challenge;
  header.address = link.last.address;
  header.host = Rig::schedule().planned(forgery.from).host;
  header.incarnation =
      forgery.incarnation.value_or(std::max(link.last.incarnation, Incarnation{1}));
  header.sequence = forgery.sequence.value_or(link.last.sequence * sequence_stride + ++link.forged);
  header.echoed_incarnation = back.last.incarnation;
  header.echoed_sequence = forgery.echoed_sequence.value_or(back.last.sequence);
  header.held = wrapping_sum(since - 2 * Rig::trip, forgery.held_longer);
  header.stamp = {ArrayTime{wrapping_sum(true_time, forgery.clock_ahead)}, forgery.clock_state};

  Message message = forgery.message;
  if (forgery.fixes_proof) mend_proof(message, forgery.from, to);
  const RowHead head = forgery.head.value_or(
      RowHead{.life = link.head.life, .lead = link.head.lead, .assignment = back.head.assignment});
  PlainFrame frame{header};
  if (!forgery.is_challenge) frame.rows.push_back({Rig::unit, head, message, back.format});
  deliver(to.index, write_frame(frame, link.key));
  ++forged_;
}

void Insider::overhear(const Rig::Frame& frame, const Message& message) {
  if (const auto* vote = std::get_if<Vote>(&message)) last_votes_.at(frame.from.index) = *vote;
  if (const auto* offer = std::get_if<BaseOffer>(&message)) {
    const auto [entry, is_new] = offered_keys_.try_emplace(hash_of(offer->state));
    if (!is_new) return;
    entry->second =
        Rig::unwrapped(offer->wrapped_key, offer->state.note_key, frame.from, frame.to).value();
  }
  const auto* sampled = std::get_if<SampleFrame>(&message);
  if (sampled != nullptr && sampled->base) note_key_ = offered_keys_[*sampled->base];
}

void Insider::forge(const Note& note) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    Vote vote = last_votes_.at(index);
    if (!vote.ballot) continue;
    GroundState state{.lineage = rig_.last_step(index).hash};
    state.setpoint_state.configuration.format = vote.ballot->command.unit_format;
    if (Encoded{note, state.configuration().format}.bytes().size() > note_content_bytes) continue;
    vote.note = seal_note(note, state, note_key_);
    forge(Forge{.from = {Rig::unit, index}, .to = turbine_node_index, .message = vote});
  }
}

void Insider::mend_proof(Message& message, NodeId from, NodeId to) const {
  if (!from.is_replica() || !to.is_replica()) return;
  if (auto* offer = std::get_if<BaseOffer>(&message)) {
    offer->state.note_key = id_of(note_key_);
    offer->wrapped_key = Rig::wrapped(note_key_, from, to);
  }
  if (auto* part = std::get_if<CheckpointPart>(&message)) {
    StateMachine machine{{Rig::shipped_laws()}, cycle, reference_model};
    if (!machine.restore(part->content.bytes(), part->digest, {})) part->digest = machine.digest();
    part->total_bytes = static_cast<std::uint32_t>(part->content.bytes().size());
    part->wrapped_key = Rig::wrapped(note_key_, from, to);
  }
}

std::size_t play(const std::vector<Action>& actions) {
  Insider insider = Insider::running_with_deputies();
  const LocalTime end = insider.now() + longest_play;
  for (const Action& action : actions) {
    if (insider.now() < end) insider.perform(action);
  }
  insider.run(4 * cycle);  // so that a forged base is chosen, stepped and confirmed

  const gateway::ArrayView& view = insider.gateway().view();
  gateway::turbine_json(view, Rig::unit, Rig::schedule(), insider.now());
  gateway::Exposition metrics;
  add_snapshot_metrics(metrics, take_snapshot(view, Rig::schedule(), insider.now(), {}));
  return insider.forged();
}

std::vector<std::vector<Action>> scripts() {
  constexpr Wait a_while{60'000};
  constexpr Wait until_votes{5'000};
  constexpr Wait one_cycle{10'000};
  const Insider& unit = Insider::running();
  const Configuration present = unit.gateway().view().turbine(Rig::unit, unit.now()).configuration;
  Configuration moved = present;
  moved.assignment.hosts[2] = present.assignment.hosts[0];
  Note orders{.drain = DrainOrder{1}, .allowance = Allowance{}, .testimony = Testimony{}};
  orders.requests.push_back({RequestId{1}, unit.rig().last_obeyed().cycle + 10, {.run = false}});
  return {
      {until_votes, GiveUpRun{}, a_while, a_while},
      {until_votes, GiveUpRun{}, Restart{0, false}, Restart{1}, a_while, a_while},
      {until_votes, orders, a_while},
      {until_votes, Note{.stands_down = true, .reconfiguration = present}, a_while},
      {until_votes, Note{.reconfiguration = moved}, one_cycle, Note{.move_step = MoveStep::decide},
       one_cycle, Note{.move_step = MoveStep::seat}, a_while},
      {Change{.speed_limit_urad_s = 900'000, .run = false}, a_while, a_while},
      {Mute{0}, Change{.power_limit_w = 1}, Wait{30'000}, Mute{0}, Wait{20'000}},
      {Mute{0}, Mute{1}, a_while, Mute{0}, Mute{1}, a_while, Change{.release_stop = Cycle{}}},
      {Mute{1}, Mute{2}, Wait{20'000}, Mute{1}, Wait{30'000}},
      {Mute{turbine_node_index}, a_while, Mute{turbine_node_index}, a_while},
      {Restart{0}, a_while, a_while},
      {Restart{0}, Restart{1, false}, Restart{2}, a_while, a_while},
      {Restart{turbine_node_index}, a_while, a_while},
  };
}

std::vector<Action> clock_attack(ReplicaIndex victim, Duration ahead) {
  std::vector<Action> actions{Restart{victim}};
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
    actions.emplace_back(Mute{index});
  for (const Duration lie : {ahead, ahead, ahead, ahead, -2 * ahead, -2 * ahead}) {
    actions.emplace_back(Wait{9'900});
    for (const Peer& peer : peers_of(NodeId{Rig::unit, victim}, Rig::schedule(), Rig::site_key)) {
      actions.emplace_back(Forge{.from = peer.id, .to = victim, .clock_ahead = lie});
    }
  }
  return actions;
}

}  // namespace tidal::fuzz
