#include "rig/rig.hpp"

#include "core/base/hash.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/note.hpp"
#include "core/unit/outlook.hpp"

namespace tidal {
namespace {

constexpr std::array<double, Rig::candidate + 1> drift_ppm{150, -120, 40, -70, 90};

void send_rows_singly(NodeConfig& config) {
  for (Peer& peer : config.peers) peer.sends_rows_singly = true;
}

// Calls `use` with the outlook of a replica that knows only its config.
auto with_outlook_of(NodeId self, const Schedule& planned, const auto& use) {
  const ScriptedPeer node = Rig::scripted(self, planned);
  const NodeId replica{self.unit, self.is_replica() ? self.index : ReplicaIndex{0}};
  const Topology topology{node_config_of(replica, planned, Rig::site_key)};
  return use(Outlook{topology,
                     {},
                     node.endpoint(),
                     node.links(),
                     {},
                     SetpointPersister{SetpointState{}},
                     {},
                     {},
                     {},
                     ClockState::cold,
                     false});
}

}  // namespace

Header Rig::Frame::header() const {
  Header decoded;
  ensure(Decoder{bytes}.get(decoded), "a frame has no header");
  return decoded;
}

std::optional<PlainRow> Rig::Frame::row() const {
  const PlainFrame plain = read_frame(bytes).value();
  ensure(plain.rows.size() <= 1, "a frame of the rig has several rows");
  return plain.rows.empty() ? std::nullopt : std::optional{plain.rows.front()};
}

Message Rig::Frame::message() const {
  if (const std::optional<PlainRow> only = row()) return only->message;
  return header().is_challenge ? Message{Challenge{}} : TimeOnly{};
}

bool Rig::Frame::is_of(TurbineId turbine) const {
  const std::optional<PlainRow> only = row();
  return only && only->unit == turbine;
}

RowHead Rig::Frame::head() const { return row().value_or(PlainRow{}).head; }

const Schedule& Rig::schedule() {
  static const Schedule planned = plan(loopback_config(6, 9));
  return planned;
}

Laws Rig::shipped_laws() {
  static const std::array laws{install(pitch_and_brake), install(storm_control)};
  return laws;
}

ScriptedPeer Rig::scripted(NodeId part, const Schedule& planned) {
  return {part, Incarnation{1}, planned.timing_fingerprint, peers_of(part, planned, site_key)};
}

Controller Rig::lone_controller(NodeConfig config, const std::optional<DiskState>& disk) {
  send_rows_singly(config);
  return {{.incarnation = Incarnation{1}, .laws = shipped_laws()},
          std::array{UnitStart{config, disk}}};
}

Tag Rig::wrapped(const NoteKey& key, NodeId from, NodeId to, const Schedule& planned) {
  return with_outlook_of(
      from, planned, [&](const Outlook& giver) { return wrap(key, giver, planned.planned(to)); });
}

std::optional<NoteKey> Rig::unwrapped(const Tag& wrapped, Hash id, NodeId from, NodeId to,
                                      const Schedule& planned) {
  return with_outlook_of(to, planned, [&](const Outlook& taker) {
    return unwrap(wrapped, id, taker, planned.planned(from));
  });
}

Rig::StationWithTurbines& Rig::StationWithTurbines::operator=(const StationWithTurbines& other) {
  if (this == &other) return *this;
  turbines = std::vector{other.turbines};
  node.emplace(other.node.value(), units());
  return *this;
}

std::vector<StationUnit*> Rig::StationWithTurbines::units() {
  std::vector<StationUnit*> all;
  all.reserve(turbines.size());
  for (SimulatedTurbine& turbine : turbines) all.push_back(&turbine);
  return all;
}

Rig::Controllers& Rig::Controllers::operator=(const Controllers& other) {
  if (this == &other) return *this;
  for (std::size_t index = 0; index < size(); ++index) {
    at(index).reset();
    if (const auto& theirs = other.at(index)) at(index).emplace(*theirs);
  }
  return *this;
}

Rig::Rig(const SeaState& sea, int horizon_cycles, Laws laws, const Schedule& planned)
    : schedule_(&planned),
      sea_(sea),
      horizon_cycles_(horizon_cycles),
      laws_(laws),
      units_(planned.units[unit].group.size) {
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) restart(index, false);
}

void Rig::run(Duration span, const Network& network) {
  const TrueTime end = now_ + span;
  while (true) {
    ReplicaIndex first = 0;
    for (ReplicaIndex index = 1; index <= candidate; ++index) {
      if (due(index) < due(first)) first = index;
    }
    const TrueTime arrival = in_flight_.empty() ? TrueTime::max() : in_flight_.begin()->first;
    now_ = std::clamp(std::min(arrival, due(first)), now_, end);
    if (now_ == end) return;
    if (arrival > now_) {
      wake(first, network);
    } else {
      const Frame& frame = in_flight_.begin()->second;
      deliver(candidate_ == Instance{frame.to, frame.to_host} ? candidate : frame.to.index,
              frame.bytes);
      in_flight_.erase(in_flight_.begin());
    }
  }
}

void Rig::deliver(ReplicaIndex to, Bytes bytes) {
  if (to == turbine_node_index) {
    station_.node->receive(bytes, clock_of(to));
  } else {
    controller(to).receive(bytes, clock_of(to));
  }
  Header header;
  if (Decoder{bytes}.get(header) && header.from.is_turbine()) shells_[to].latest.reset();
}

Instance Rig::instance_of(ReplicaIndex index) const {
  return index == candidate ? candidate_.value() : schedule_->planned({unit, index});
}

std::vector<NodeConfig> Rig::configs_of(ReplicaIndex index) const {
  const Instance self = instance_of(index);
  const auto& [key, alternate] = keys_.at(index);
  std::vector<NodeConfig> configs =
      unit_configs_of(self, *schedule_, keyring_of({&self, 1}, *schedule_, key, alternate));
  for (NodeConfig& config : configs) {
    config.timetable.timing.horizon_cycles = horizon_cycles_;
    config.timetable.timing.clock_bound = clock_bound_;
    config.was_added = was_added_;
    config.signals = signals_;
    if (config.self.unit == unit) config.type = types_.at(index);
    config.peers.erase_if([&](const Peer& peer) {
      return has_one_gateway_ && peer.id.is_gateway() && peer.id.unit > 0;
    });
    send_rows_singly(config);
  }
  return configs;
}

void Rig::give_keys(ReplicaIndex index, const SiteKey& key,
                    const std::optional<SiteKey>& alternate) {
  keys_.at(index) = {key, alternate};
  if (index == turbine_node_index) return station_.node.value().relink(configs_of(index));
  controller(index).relink(configs_of(index));
}

void Rig::flip_bit_of_law(ReplicaIndex index, std::size_t bit) {
  controller(index).flip_state_bit(unit, bit, false);
}

void Rig::restart(ReplicaIndex index, bool keeps_disk, std::optional<Laws> other_laws,
                  Formats formats) {
  shells_.at(index) = {.booted = now_, .due = now_};
  if (index == turbine_node_index) return start_station(keeps_disk);
  std::vector<UnitStart> starts;
  for (const NodeConfig& config : configs_of(index)) {
    Unit& each = units_.at(config.self.unit);
    if (!keeps_disk) each.disks[index].reset();
    each.last_steps[index] = {};
    starts.push_back({config, each.disks[index], hosted_laws_[index]});
  }
  controllers_[index].emplace(ControllerStart{.incarnation = Incarnation{++incarnations_},
                                              .laws = other_laws.value_or(laws_),
                                              .build = {.formats = formats},
                                              .holds_for_locks = holds_for_locks_,
                                              .watch = watches_.at(index)},
                              starts);
}

void Rig::start_candidate(Instance node) {
  candidate_ = node;
  restart(candidate, false);
}

void Rig::start_station(bool keeps_disk) {
  const std::vector<NodeConfig> configs = configs_of(turbine_node_index);
  const Incarnation incarnation{++incarnations_};
  std::vector<SimulatedTurbine> started;
  for (const NodeConfig& config : configs) {
    const TurbineId id = config.self.unit;
    TurbineStart start{.incarnation = incarnation,
                       .disk_state = std::exchange(units_.at(id).other_turbine_disk, {})};
    if (keeps_disk && !start.disk_state) {
      start.disk_state = station_.turbines.at(id).disk_state();
      start.retained = station_.turbines.at(id).proof();
    }
    started.emplace_back(config, start, sea_);
  }
  station_.turbines = std::move(started);
  station_.node.emplace(configs.front(), StationStart{incarnation}, station_.units());
}

void Rig::restart_turbine(const TurbineDiskState& disk, TurbineId of) {
  units_.at(of).other_turbine_disk = disk;
  restart(turbine_node_index, true);
}

TurbineDiskState Rig::turbine_disk(bool with_warning, TurbineId of) const {
  const SimulatedTurbine& turbine = station_.turbines.at(of);
  return with_warning ? turbine.final_disk_state() : turbine.disk_state();
}

const Traffic& Rig::traffic(ReplicaIndex index) const {
  return index == turbine_node_index ? station().traffic() : controllers_.at(index)->traffic();
}

void Rig::wake(ReplicaIndex index, const Network& network) {
  if (index == turbine_node_index) {
    for (SimulatedTurbine& turbine : station_.turbines) {
      if (turbine_saves_) turbine.on_saved(turbine.disk_state().used);
    }
    return serve(*station_.node, index, network);
  }
  finish_save(index, network);
  serve(controller(index), index, network);
  finish_save(index, network);
}

void Rig::finish_save(ReplicaIndex index, const Network& network) {
  Shell& shell = shells_[index];
  if (!shell.save || shell.save->synced_at > now_) return;
  Save save = std::exchange(shell.save, {}).value();
  controller(index).save_finished(shell.saves);
  if (!shell.saves) return;
  for (const auto& [id, state] : save.states) disk(index, id) = state;
  for (Frame& frame : save.frames) send(std::move(frame), network);
}

void Rig::serve(Node auto& node, ReplicaIndex index, const Network& network) {
  const LocalTime now = clock_of(index);
  Wake wake = node.advance(now);
  if (watches_.at(index) != nullptr) wake.at = std::max(wake.at, watches_.at(index)->now());
  const Duration longest_sleep = wake.latest.value_or(wake.at) - now;
  ensure(longest_sleep > 0ns, "a node would spin");
  ensure(longest_sleep < 3 * schedule_->config.timing.cycle, "a node would oversleep");
  const auto in_true_time = [&](LocalTime at) {
    return now_ + (at - now) + gain_over(at - now, -drift_ppm[index]) + 1us;
  };
  shells_[index].due = in_true_time(wake.at);
  shells_[index].latest = wake.latest ? std::optional{in_true_time(*wake.latest)} : std::nullopt;
  ++shells_[index].wakes;

  std::optional<Save>& save = shells_[index].save;
  bool has_batch = false;
  if constexpr (requires { node.take_saves(); }) {
    for (const UnitSave& each : node.take_saves()) {
      if (!save) save = Save{now_ + shells_[index].sync_takes};
      save->states.emplace_back(each.unit, *each.state);
      has_batch = true;
    }
  }
  while (const auto datagram = node.transmit(now)) {
    const Frame frame{instance_of(index).node,
                      datagram->to,
                      {datagram->bytes.begin(), datagram->bytes.end()},
                      trip,
                      datagram->host};
    for (int copies = datagram->twice ? 2 : 1; copies > 0; --copies) {
      datagram->after_save ? shells_[index].held.push_back(frame) : send(frame, network);
    }
  }
  if (has_batch) save->frames = std::exchange(shells_[index].held, {});
  ensure(shells_[index].held.empty() || watches_.at(index) != nullptr, "an answer awaits no save");
  node.take_log_entries([&](NodeId id, const auto& entry) {
    history_ = hash_of(std::array{history_, hash_of(entry)});
    record(units_.at(id.unit), index, entry);
  });
}

void Rig::send(Frame frame, const Network& network) {
  if (!network(frame) || !frame.to.is_in_unit() || frame.to.unit != unit) return;
  const TrueTime arrival = now_ + frame.delay;
  in_flight_.emplace(arrival, std::move(frame));
}

void Rig::record(Unit& of, ReplicaIndex /*index*/, const TurbineLogEntry& entry) {
  const auto* judged = std::get_if<CommandRecord>(&entry);
  if (judged != nullptr && judged->verdict == Verdict::accepted) of.last_obeyed = *judged;
}

void Rig::record(Unit& of, ReplicaIndex index, const ReplicaLogEntry& entry) {
  if (const auto* step = std::get_if<Stepped>(&entry)) of.last_steps.at(index) = *step;
  if (of.kept_log) of.kept_log->push_back(entry);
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
