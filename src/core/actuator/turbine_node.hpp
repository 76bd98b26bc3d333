// A turbine as a part of its unit: the electronics between the network and the rotor. It runs no
// control law and has no vote. spec/turbine-wire.md specifies what it does, for those who
// build a real one, and plant/simulated_turbine.hpp attaches it to a model.
//
// Its station (core/group/station.hpp) wakes it once a cycle, to close the previous cycle, drive
// the rotor and send the next sample. Commands are checked against the time at which they arrived,
// not the time at which they are read. Whatever its station's clock does, it never opens a cycle
// twice.
//
// The turbine's protection does not depend on that. At every wake, whether or not a cycle may be
// opened, the rotor is driven, the overspeed switch is read and the watchdog counts.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <utility>

#include "core/actuator/actuator.hpp"
#include "core/actuator/black_box.hpp"
#include "core/actuator/cycle_lease.hpp"
#include "core/actuator/lock_report.hpp"
#include "core/actuator/recorder_tap.hpp"
#include "core/actuator/sample_log.hpp"
#include "core/actuator/station_unit.hpp"
#include "core/clock/reserved_cycles.hpp"
#include "core/link/node_links.hpp"

namespace tidal {

// The physical side of a turbine: its sensors and drives.
template <typename T>
concept ControlledObject = requires(T object, Duration cycle, Demand demand) {
  object.advance(cycle, demand);  // one cycle has passed; follow `demand` from now on
  { object.read_sensors() } -> std::same_as<Sensors>;
  { object.instruments() } -> std::same_as<const Instruments&>;  // which have judged those
  { object.speed_rad_s() } -> std::same_as<double>;              // independent of the speed sensor
  { object.energy_j() } -> std::same_as<std::uint64_t>;          // its meter
  object.ask_for_receipt();                                      // of the last demand, or a later
  { object.has_receipt() } -> std::same_as<bool>;
};

// What must survive a restart, so that cycles and epochs never go back and a stop stays latched.
struct TurbineDiskState {
  Cycle used;     // the last cycle opened, or about to be opened; see cycle_lease.hpp
  Cycle ceiling;  // an hour later: the clock's first guess, in case no node knows the time
  Latch latch;
  Version durable;
  Assignment assignment;
  LockSet locks;
  Format unit_format = 0;
  std::optional<Proof> proof;  // only after the last wake of a run
  Duration lead{};             // of those cycles over its station's clock

  friend bool operator==(const TurbineDiskState&, const TurbineDiskState&) = default;

  // Only the fields that keep advancing may wait for the periodic save.
  [[nodiscard]] bool differs_urgently_from(TurbineDiskState before) const {
    before.used = used;
    before.ceiling = ceiling;
    before.durable = durable;
    return before != *this;
  }
};

struct TurbineStart {
  Incarnation incarnation{};  // its station's
  LocalTime now;
  std::optional<TurbineDiskState> disk_state;  // nothing if the disk is empty or corrupt
  std::optional<Proof> retained;               // from memory that has outlived the last process
  Cycle first_cycle;                           // where to start without a disk state
  std::uint64_t life = 0;                      // how often its station has replaced it

  [[nodiscard]] std::optional<Proof> proof() const {
    if (retained) return retained;
    std::optional<Proof> recorded = disk_state ? disk_state->proof : Proof{};
    if (recorded) recorded->was_admitted = false;
    return recorded;
  }
  // The run that wrote this disk after its last wake, if any did.
  [[nodiscard]] RunId saved_by() const {
    const Runs runs = disk_state.value_or(TurbineDiskState{}).proof.value_or(Proof{}).runs;
    return runs.empty() ? RunId{} : runs.back();
  }
};

template <ControlledObject Object>
class TurbineNode : public StationUnit {
 public:
  TurbineNode(const NodeConfig& node_config, const TurbineStart& start, Object object)
      : TurbineNode(node_config, start, std::move(object),
                    start.disk_state.value_or(TurbineDiskState{.used = start.first_cycle}),
                    first_guess(node_config.timetable, start)) {}

  [[nodiscard]] const UnitLinks& links() const final { return links_; }
  [[nodiscard]] ArrayTime guess() const final { return guess_; }
  [[nodiscard]] ArrayTime floor() const final {
    return std::max(timetable_.start_of(lease_.last_used()) - earlier_lead_, ArrayTime{});
  }
  void receive(Row& row, const Arrival& arrival, NodeLinks& node) final;
  bool advance(const Moment& moment, LocalTime due, NodeLinks& node) final;
  [[nodiscard]] std::span<const TurbineLogEntry> log_entries() const final { return log_; }
  void clear_log_entries() final { log_.clear(); }
  void join(const Endpoint& endpoint) final { links_.reincarnate(links_.life(), endpoint); }
  void relink(const NodeConfig& node_config) final { links_.relink(node_config.peers); }
  void set_losing_records(bool losing) final { losing_records_ = losing; }

  // The shell saves this before the first `advance`. After that it may save on another thread:
  // every second, at once when the state `differs_urgently_from` the last, and while `awaits_save`.
  // Once a state is synced, the shell passes its `used` to `on_saved`.
  [[nodiscard]] TurbineDiskState disk_state() const;
  [[nodiscard]] bool awaits_save() const { return lease_.awaits_save(); }
  void on_saved(Cycle used) { lease_.on_saved(used); }

  // The shell retains this after each `advance`, before it records or sends anything.
  [[nodiscard]] std::optional<Proof> proof() const { return actuator_.proof(); }
  // And saves this as it shuts down or loses power. The node must not be woken again.
  [[nodiscard]] TurbineDiskState final_disk_state() const {
    TurbineDiskState state = disk_state();
    state.proof = proof();
    return state;
  }

  // A device may take a while to come up. Until then its turbine sits out its station's wakes.
  [[nodiscard]] bool is_ready() {
    if constexpr (requires { &Object::is_ready; }) return object_.is_ready();
    return true;
  }

  Object& object() { return object_; }
  BlackBox& black_box() { return black_box_; }  // for its shell to store
  // Before the first wake. Without one, the turbine makes no recordings.
  void set_recorder(RecorderTap& recorder) { recorder_ = &recorder; }

 private:
  // A sample that is sent later than this leaves the unit too little of the cycle.
  static constexpr int on_time_slots = 2;
  // Long enough for the replicas, if they are up, to correct an unsynchronized clock.
  static constexpr int leap_wait_cycles = 6;
  // After a longer sleep the object is advanced only this far: nothing controlled it meanwhile.
  static constexpr Duration longest_catch_up = 200ms;
  // Enough that `log_` never grows. Commands only answer samples, so few accumulate in a stall.
  static constexpr std::size_t reserved_log_entries = 256;

  TurbineNode(const NodeConfig& node_config, const TurbineStart& start, Object object,
              const TurbineDiskState& saved, ArrayTime guess);

  static ArrayTime first_guess(const Timetable& timetable, const TurbineStart& start) {
    if (start.disk_state) return timetable.start_of(timetable.sanitized(start.disk_state->ceiling));
    return timetable.start_of(start.first_cycle) + std::max(start.now.time_since_epoch(), 0ns);
  }
  [[nodiscard]] Cycle ceiling_above(Cycle cycle) const {
    return cycle + 1h / timetable_.timing.cycle;
  }

  [[nodiscard]] CommandArrival arrival_of(ReplicaIndex from, const Arrival& arrival) const;
  void raise_lead(Duration lead, ArrayTime now);
  void close();
  void record(const Sample& sample, bool had_majority);
  void log_measurements(Cycle cycle);
  bool may_open(Cycle cycle, ClockState state);
  void advance_object(Cycle cycle, Cycle next_to_open);
  Sample open(Cycle cycle, const Moment& moment);
  void post(NodeLinks& node);
  void post_recording_part(NodeLinks& node);

  Timetable timetable_;
  UnitLinks links_;
  ArrayTime guess_;
  Duration earlier_lead_;  // from its disk, until it has opened a cycle
  Object object_;
  Actuator actuator_;
  LockReport lock_report_;
  SampleLog samples_;
  BlackBox black_box_;
  RecorderTap* recorder_ = nullptr;
  TurbineLogEntries log_;
  bool losing_records_ = false;
  std::optional<std::uint64_t>
      energy_at_start_j_;  // the shell sets the meter before the first wake

  bool fence_lost_;  // from a restart until the first cycle is opened
  CycleLease lease_;
  Cycle ceiling_;
  ArrayTime told_time_ = ArrayTime::min();  // the latest of any replica whose clock was running
  std::int64_t suspect_leaps_ = 0;          // consecutive wakes; see may_open
  LocalTime woke_at_;
  Cycle woke_in_;  // the cycle of the last wake, opened or not
  std::array<std::optional<LocalTime>, replicas_per_unit> last_frame_;
  std::optional<Sample> sample_;  // of the open cycle
};

template <ControlledObject Object>
TurbineNode<Object>::TurbineNode(const NodeConfig& node_config, const TurbineStart& start,
                                 Object object, const TurbineDiskState& saved, ArrayTime guess)
    : timetable_(node_config.timetable),
      links_(node_config.self, node_config.self.unit, start.incarnation, node_config.peers,
             start.life),
      guess_(guess),
      earlier_lead_(saved.lead > 0ns && is_within_max_duration(saved.lead)
                        ? saved.lead - saved.lead % timetable_.timing.cycle
                        : 0ns),
      object_(std::move(object)),
      actuator_(timetable_.timing, node_config.ratings,
                start.proof().value_or(Proof{saved.latch}).latch, saved.durable, saved.locks,
                saved.unit_format, {run_id_of(links_.incarnation()), start.proof()}),
      samples_(timetable_.timing, links_.incarnation(),
               object_.instruments().measurements_per_sample(), start.saved_by(), node_config.type),
      black_box_(timetable_.timing, object_.instruments().measurements_per_sample() > 0,
                 node_config.group.size > 1),
      fence_lost_(start.disk_state.has_value()),
      lease_(timetable_.timing.cycle, timetable_.sanitized(saved.used),
             start.disk_state.has_value(), start.now),
      ceiling_(ceiling_above(timetable_.cycle_at(guess))),
      woke_at_(start.now),
      woke_in_(timetable_.cycle_at(guess)) {
  log_.reserve(reserved_log_entries);
  links_.adopt(saved.assignment);
}

template <ControlledObject Object>
void TurbineNode<Object>::receive(Row& row, const Arrival& arrival, NodeLinks& node) {
  if (!is_ready()) return;
  // While pairs come, only they say who the replicas are. Any other assignment may be one that the
  // unit has given up (core/unit/reconfiguration.hpp).
  const bool has_pairs = actuator_.last_pair() + limits::watchdog_cycles >= woke_in_;
  links_.defend_assignment(has_pairs ? std::optional{links_.assignment().since} : std::nullopt);
  if (!links_.admit(row, arrival.at, node)) return;
  const Delivery* frame = &row.delivery;
  const auto* vote = std::get_if<Vote>(&frame->message);
  if (frame->is_from_learner) {
    if (vote != nullptr) samples_.hear(learner_seat, *frame, *vote);
    return;
  }
  const ReplicaIndex from = frame->from.index;
  last_frame_[from] = arrival.at;
  raise_lead(row.head.lead, arrival.time);
  if (frame->stamp.state != ClockState::cold) told_time_ = std::max(told_time_, frame->stamp.time);

  if (vote != nullptr) {
    samples_.hear(from, *frame, *vote);
    if (vote->ballot && vote->run == samples_.run())
      actuator_.receive(*vote->ballot, arrival_of(from, arrival), log_);
  } else if (const auto* stop = std::get_if<SafeStop>(&frame->message)) {
    actuator_.receive(*stop, arrival_of(from, arrival), log_);
  } else if (const auto* wanted = std::get_if<RecordingWanted>(&frame->message)) {
    if (recorder_ != nullptr) recorder_->ask({from, *wanted});
  } else if (const auto* leap = std::get_if<Leap>(&frame->message)) {
    if (leap->applies_in(arrival_of(from, arrival).cycle) &&
        timetable_.sanitized(leap->to) == leap->to) {
      raise_lead(links_.lead() + timetable_.timing.cycle * (leap->to - leap->from), arrival.time);
    }
  }
}

// Only a search for a base needs this, so no replica can move the time of a running unit.
template <ControlledObject Object>
void TurbineNode<Object>::raise_lead(Duration lead, ArrayTime now) {
  if (lead <= links_.lead() || samples_.has_base() || !is_within_max_duration(lead)) return;
  if (is_within_max_duration((now + lead).time_since_epoch())) links_.set_lead(lead);
}

template <ControlledObject Object>
bool TurbineNode<Object>::advance(const Moment& moment, LocalTime due, NodeLinks& node) {
  if (!is_ready()) return false;
  const LocalTime now = moment.now;
  // Within the clocks' bound a cycle counts as one, or drift would end ride-through a cycle early.
  const Timing& timing = timetable_.timing;
  const Duration slept = std::max(now, due) - std::exchange(woke_at_, now);
  const bool is_one_cycle = sample_ && slept <= timing.cycle + timing.clock_bound;
  actuator_.pass_time(is_one_cycle ? std::min(slept, timing.cycle) : slept);
  close();
  sample_.reset();
  // If all clocks have restarted, they have gone on from beyond the used cycles, and need no lead.
  const bool is_behind = moment.time + links_.lead() + 1s < timetable_.start_of(lease_.last_used());
  if (moment.state != ClockState::cold && is_behind) raise_lead(earlier_lead_, moment.time);
  const Cycle cycle = timetable_.cycle_at(moment.time + links_.lead());
  lease_.on_wake();
  const bool synchronized = moment.state == ClockState::synchronized;
  if (may_open(cycle, moment.state) && lease_.covers(cycle, now, synchronized)) {
    advance_object(cycle, cycle);
    sample_ = open(cycle, moment);
  } else {
    actuator_.pass_unopened(lease_.first_unused(), log_);
    advance_object(cycle, lease_.first_unused());
  }
  post(node);
  post_recording_part(node);
  return sample_.has_value();
}

// One in a cycle at most, since the links of a group of one have no budget to hold them back.
template <ControlledObject Object>
void TurbineNode<Object>::post_recording_part(NodeLinks& node) {
  Relayed<RecordingPart> answer;
  if (recorder_ == nullptr || !recorder_->take(answer)) return;
  const std::array to{links_.node_of(NodeId::replica(links_.unit(), answer.via))};
  node.post(to, links_.unit(), links_.head(), answer.message);
}

// Every replica is sent the sample or, if there is none, only the time. Most are sent the same.
template <ControlledObject Object>
void TurbineNode<Object>::post(NodeLinks& node) {
  const TurbineId unit = links_.unit();
  const RowHead head = links_.head();
  Bounded<Instance, seats> nodes;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    nodes.push_back(links_.node_of(NodeId::replica(unit, index)));
  }
  if (const std::optional<Instance>& learner = links_.learner())
    nodes.push_back(links_.node_of(*learner));
  if (!sample_) return node.post(nodes, unit, head, TimeOnly{});

  if (const SignalValues* signals = samples_.frame().recorded ? black_box_.signals() : nullptr)
    node.post(nodes, unit, head, *signals);
  const ActuatorFeedback& feedback = sample_->feedback;
  const bool is_unserved = feedback.empty_cycles > 0 || feedback.latch.recoverable;
  std::array<Bounded<Instance, seats>, 2> up_to_date;  // by whether they are sent it twice
  for (Seat seat = 0; seat < static_cast<Seat>(nodes.size()); ++seat) {
    const std::span<const Instance> to{&nodes[seat], 1};
    const Posting posting{.twice = samples_.sends_twice_to(seat), .is_urgent = is_unserved};
    const LinkRoom room = node.room_to(nodes[seat], woke_at_);
    // The sample goes last, since a replica steps as soon as it has that. A budget puts it first.
    while (const std::optional<Backlog> backlog = samples_.next_backlog(seat, room)) {
      node.post(to, unit, head, *backlog, posting);
    }
    if (samples_.frame().earlier) {
      node.post(to, unit, head, samples_.frame(), posting);
    } else {
      up_to_date[posting.twice ? 1 : 0].push_back(nodes[seat]);
    }
  }
  samples_.leave_out_earlier();
  for (const bool twice : {false, true}) {
    const std::span<const Instance> to = up_to_date[twice ? 1 : 0];
    if (!to.empty()) node.post(to, unit, head, samples_.frame(), {.twice = twice});
  }
}

template <ControlledObject Object>
void TurbineNode<Object>::close() {
  if (!sample_) return;
  const VoteCount count = actuator_.close(log_);
  samples_.close(count);
  record(*sample_, count.pair.has_value());
  actuator_.await_recording(!black_box_.has_room());
  if (!count.pair) return;

  actuator_.raise_durable(samples_.saved_by_pair(count));
  links_.adopt(count.command.seated);
  const std::optional<Instance>& learner = links_.learner();
  if (learner && links_.assignment().hosts[learner->node.index] == learner->host) {
    samples_.seat_learner(learner->node.index);
  }
  links_.set_learner(count.command.learner);
}

template <ControlledObject Object>
void TurbineNode<Object>::record(const Sample& sample, bool had_majority) {
  const BlackBoxEntry entry{sample.cycle, sample.sensors, sample.feedback.hears,
                            actuator_.obeyed_in(sample.cycle), actuator_.feedback().latch};
  const auto keep = [&](const SignalValues* signals) {
    black_box_.record(entry, had_majority, signals);
    if (recorder_ != nullptr) recorder_->add(entry, signals);
  };
  const PackedMeasurements& inputs = samples_.frame().measurements;
  if (inputs.empty()) return keep(nullptr);
  const SignalValues signals{sample.cycle, inputs,
                             entry.command ? actuator_.further_outputs() : FurtherOutputs{}};
  keep(&signals);
}

template <ControlledObject Object>
void TurbineNode<Object>::log_measurements(Cycle cycle) {
  const Bytes all = object_.instruments().measurements().bytes();
  constexpr std::size_t part_bytes = decltype(MeasurementsRecord::part)::room_bytes;
  for (std::size_t done = 0; done < all.size(); done += part_bytes) {
    MeasurementsRecord record{cycle, static_cast<std::uint8_t>(done / measurement_bytes)};
    record.part.append(all.subspan(done, std::min(all.size() - done, part_bytes)));
    log_.emplace_back(record);
  }
}

template <ControlledObject Object>
TurbineDiskState TurbineNode<Object>::disk_state() const {
  const Cycle ceiling = lease_.is_leaping() ? ceiling_above(lease_.to_save()) : ceiling_;
  return {lease_.to_save(),
          ceiling,
          actuator_.feedback().latch,
          actuator_.feedback().durable,
          links_.assignment(),
          actuator_.feedback().locks,
          actuator_.feedback().unit_format,
          std::nullopt,
          std::max(links_.lead(), earlier_lead_)};
}

template <ControlledObject Object>
CommandArrival TurbineNode<Object>::arrival_of(ReplicaIndex from, const Arrival& arrival) const {
  const ArrayTime time = arrival.time + links_.lead();
  const Cycle cycle = timetable_.cycle_at(time);
  return {from, cycle, time - timetable_.start_of(cycle)};
}

// A cycle far ahead of the last one means either a long pause or a clock that has jumped. Opening
// it by mistake would leave the turbine waiting until time caught up. So if the clock is not
// synchronized, the node first waits for readings of its replicas.
//
// It also keeps to the cycles that a replica's disk has reserved, since it may lose its own disk.
template <ControlledObject Object>
bool TurbineNode<Object>::may_open(Cycle cycle, ClockState state) {
  const Cycle last = lease_.last_used();
  const bool suspect = state != ClockState::synchronized && cycle > last + limits::watchdog_cycles;
  suspect_leaps_ = suspect ? suspect_leaps_ + 1 : 0;
  const bool is_reserved = timetable_.start_of(cycle) <= told_time_ + longest_alone;
  return state != ClockState::cold && cycle > last && is_reserved &&
         (!suspect || suspect_leaps_ > leap_wait_cycles);
}

template <ControlledObject Object>
void TurbineNode<Object>::advance_object(Cycle cycle, Cycle next_to_open) {
  if (!energy_at_start_j_) energy_at_start_j_ = object_.energy_j();
  const Duration length = timetable_.timing.cycle;
  const std::int64_t max_steps = std::max<std::int64_t>(longest_catch_up / length, 1);
  const std::int64_t passed = cycle - std::exchange(woke_in_, cycle);
  if constexpr (requires { &Object::permit_test; }) {
    object_.permit_test(actuator_.test_permit(cycle));
  }
  for (std::int64_t left = std::clamp<std::int64_t>(passed, 1, max_steps); left > 0; --left) {
    object_.advance(length, actuator_.demand(object_.speed_rad_s()));
    actuator_.check_overspeed(object_.speed_rad_s(), next_to_open, log_);
  }
}

template <ControlledObject Object>
Sample TurbineNode<Object>::open(Cycle cycle, const Moment& moment) {
  const LocalTime now = moment.now;
  const Timing& timing = timetable_.timing;
  // The fence is not saved, but every epoch from before the restart is below this one. The unit's
  // new run begins with a higher epoch.
  if (std::exchange(fence_lost_, false)) actuator_.raise_fence(epoch_floor(cycle));
  lease_.use(cycle, now);
  earlier_lead_ = {};
  ceiling_ = ceiling_above(cycle);

  const Duration late = moment.time + links_.lead() - timetable_.start_of(cycle);
  const bool on_time = late <= on_time_slots * timing.slot;
  actuator_.open(cycle, on_time, log_);

  Sample sample{cycle, object_.read_sensors(), actuator_.feedback()};
  sample.feedback.untaken_locks = {lock_report_.untaken(sample.feedback.locks, object_)};
  sample.feedback.energy_j = object_.energy_j();
  sample.feedback.energy_at_start_j = {energy_at_start_j_};
  sample.feedback.faults.value = object_.instruments().faults();
  sample.feedback.warning = object_.instruments().warning();
  sample.feedback.last_test = object_.instruments().last_test();
  sample.feedback.losing_records = losing_records_;
  sample.feedback.disk_failing = lease_.is_disk_failing();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<LocalTime>& arrived = last_frame_[index];
    sample.feedback.hears[index] = arrived && abs(now - *arrived) <= 2 * timing.cycle;
  }
  log_.emplace_back(SampleRecord{
      cycle, sample.sensors, sample.feedback.latch.since, late, on_time, sample.feedback.durable,
      sample.feedback.latch.cause, actuator_.locks(), samples_.last_voters(), samples_.frame().type,
      sample.feedback.latch.is_harmless, object_.instruments().is_turned_for_test()});
  log_measurements(cycle);
  // The drives already have this cycle's demand, so only the next sample may show the stop.
  actuator_.check_sensors(object_.instruments().alarm(), cycle, log_);
  samples_.append(sample, black_box_.next(), object_.instruments().measurements());
  if (!samples_.frame().recorded) black_box_.on_left_out();
  if (!samples_.has_base()) links_.set_learner(std::nullopt);
  return sample;
}

}  // namespace tidal
