#include "rig/rig.hpp"

#include "core/base/hash.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"

namespace tidal {
namespace {

constexpr std::array<double, turbine_node_index + 1> drift_ppm{150, -120, 40, -70};

}  // namespace

Header Rig::Frame::header() const {
  Header decoded;
  ensure(Decoder{bytes}.get(decoded), "a frame has no header");
  return decoded;
}

Message Rig::Frame::message() const {
  Decoder decoder{Bytes{bytes}.first(bytes.size() - sizeof(Tag))};
  Header skipped;
  decoder.get(skipped);
  return decode<Message>(decoder.rest(), skipped.format).value();
}

const Schedule& Rig::schedule() {
  static const Schedule planned = plan(loopback_config(6, 9));
  return planned;
}

Laws Rig::shipped_laws() {
  static const std::array laws{install(pitch_and_brake), install(storm_control)};
  return laws;
}

Endpoint Rig::endpoint_of(NodeId node) {
  return {node, Incarnation{1}, schedule().timing_fingerprint,
          peers_of(node, schedule(), site_key)};
}

Rig::Rig(const SeaState& sea, int horizon_cycles, Laws laws)
    : sea_(sea), horizon_cycles_(horizon_cycles), laws_(laws) {
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) restart(index, false);
}

void Rig::run(Duration span, const Network& network) {
  const TrueTime end = now_ + span;
  while (true) {
    ReplicaIndex first = 0;
    for (ReplicaIndex index = 1; index <= turbine_node_index; ++index) {
      if (due(index) < due(first)) first = index;
    }
    const TrueTime arrival = in_flight_.empty() ? TrueTime::max() : in_flight_.begin()->first;
    now_ = std::clamp(std::min(arrival, due(first)), now_, end);
    if (now_ == end) return;
    if (arrival > now_) {
      wake(first, network);
    } else {
      const Frame& frame = in_flight_.begin()->second;
      deliver(frame.to.index, frame.bytes);
      in_flight_.erase(in_flight_.begin());
    }
  }
}

void Rig::deliver(ReplicaIndex to, Bytes bytes) {
  if (to == turbine_node_index) {
    turbine_->receive(bytes, clock_of(to));
  } else {
    replicas_.at(to)->receive(bytes, clock_of(to));
  }
  Header header;
  if (Decoder{bytes}.get(header) && header.from.is_turbine()) shells_[to].latest.reset();
}

NodeConfig Rig::config_of(ReplicaIndex index) const {
  const Instance self = schedule().planned({unit, index});
  const auto& [key, alternate] = keys_.at(index);
  NodeConfig config =
      node_config_of(self, schedule(), keyring_of({&self, 1}, schedule(), key, alternate));
  config.timetable.timing.horizon_cycles = horizon_cycles_;
  config.timetable.timing.clock_bound = clock_bound_;
  config.was_added = was_added_;
  config.signals = signals_;
  config.type = types_.at(index);
  if (has_one_gateway_)
    config.peers.erase_if(
        [](const Peer& peer) { return peer.id.is_gateway() && peer.id.unit > 0; });
  return config;
}

void Rig::give_keys(ReplicaIndex index, const SiteKey& key,
                    const std::optional<SiteKey>& alternate) {
  keys_.at(index) = {key, alternate};
  if (index == turbine_node_index) return turbine_.value().relink(config_of(index));
  replicas_.at(index).value().relink(config_of(index));
}

void Rig::flip_bit_of_law(ReplicaIndex index, std::size_t bit) {
  replicas_.at(index).value().flip_state_bit(bit, false);
}

void Rig::restart(ReplicaIndex index, bool keeps_disk, std::optional<Laws> other_laws,
                  Formats formats) {
  Shell& shell = shells_.at(index);
  shell = {.booted = now_, .due = now_, .disk = keeps_disk ? shell.disk : std::nullopt};
  const NodeConfig node_config = config_of(index);
  const Incarnation incarnation{++incarnations_};
  if (index == turbine_node_index) {
    const auto memory =
        keeps_disk ? std::optional{turbine_->disk_state()} : std::exchange(other_turbine_disk_, {});
    const auto retained = keeps_disk ? turbine_->proof() : std::nullopt;
    turbine_.emplace(
        node_config,
        TurbineStart{.incarnation = incarnation, .disk_state = memory, .retained = retained}, sea_);
  } else {
    replicas_[index].emplace(node_config, ReplicaStart{.incarnation = incarnation,
                                                       .disk = shell.disk,
                                                       .laws = other_laws.value_or(laws_),
                                                       .hosted_laws = hosted_laws_[index],
                                                       .build = {.formats = formats},
                                                       .holds_for_locks = holds_for_locks_});
  }
}

void Rig::restart_turbine(const TurbineDiskState& disk) {
  other_turbine_disk_ = disk;
  restart(turbine_node_index, false);
}

TurbineDiskState Rig::turbine_disk(bool with_warning) const {
  return with_warning ? turbine_.value().final_disk_state() : turbine_.value().disk_state();
}

const Traffic& Rig::traffic(ReplicaIndex index) const {
  return index == turbine_node_index ? turbine_->traffic() : replicas_.at(index)->traffic();
}

void Rig::wake(ReplicaIndex index, const Network& network) {
  if (index == turbine_node_index) {
    if (turbine_saves_) turbine_->on_saved(turbine_->disk_state().used);
    return serve(*turbine_, index, network);
  }
  Replica& replica = *replicas_[index];
  serve(replica, index, network);
  if (const DiskState* state = replica.next_save()) {
    if (shells_[index].saves) shells_[index].disk = *state;
    replica.save_finished(shells_[index].saves);
  }
}

void Rig::serve(Node auto& node, ReplicaIndex index, const Network& network) {
  const LocalTime now = clock_of(index);
  const Wake wake = node.advance(now);
  const Duration longest_sleep = wake.latest.value_or(wake.at) - now;
  ensure(longest_sleep > 0ns, "a node would spin");
  ensure(longest_sleep < 3 * schedule().config.timing.cycle, "a node would oversleep");
  const auto in_true_time = [&](LocalTime at) {
    return now_ + (at - now) + gain_over(at - now, -drift_ppm[index]) + 1us;
  };
  shells_[index].due = in_true_time(wake.at);
  shells_[index].latest = wake.latest ? std::optional{in_true_time(*wake.latest)} : std::nullopt;
  ++shells_[index].wakes;

  while (const auto datagram = node.transmit(now)) {
    for (int copies = datagram->twice ? 2 : 1; copies > 0; --copies) {
      Frame frame{{unit, index}, datagram->to, {datagram->bytes.begin(), datagram->bytes.end()}};
      if (!network(frame) || frame.to.is_gateway() || frame.to.unit != unit) continue;
      const TrueTime arrival = now_ + frame.delay;
      in_flight_.emplace(arrival, std::move(frame));
    }
  }
  for (const auto& entry : node.log_entries()) {
    history_ = hash_of(std::array{history_, hash_of(entry)});
    if constexpr (std::is_same_v<decltype(entry), const TurbineLogEntry&>) {
      const auto* judged = std::get_if<CommandRecord>(&entry);
      if (judged != nullptr && judged->verdict == Verdict::accepted) last_obeyed_ = *judged;
    } else {
      if (const auto* step = std::get_if<Stepped>(&entry)) shells_[index].last_step = *step;
      if (kept_log_) kept_log_->push_back(entry);
    }
  }
  node.clear_log_entries();
}

LocalTime Rig::clock_of(ReplicaIndex index) const {
  const Duration age = now_ - shells_[index].booted;
  return LocalTime{age + gain_over(age, drift_ppm[index])};
}

TrueTime Rig::due(ReplicaIndex index) const {
  const Shell& shell = shells_[index];
  return std::max(shell.latest.value_or(shell.due), shell.stalled_until);
}

}  // namespace tidal
