#include "core/unit/replica.hpp"

#include <algorithm>
#include <utility>

#include "core/base/hash.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {
namespace {

constexpr int slots_between_looks_at_disk = 2;
constexpr int calm_cycles_to_sleep = 50;  // see journal/three-wakes.md

// Array time cannot be earlier than anything on the disk, should the turbine have forgotten it.
ArrayTime first_guess(const Timetable& timetable, const ReplicaStart& start) {
  const SetpointState setpoint_state = start.disk.value_or(DiskState{}).setpoint_state;
  const Cycle latest = std::max({setpoint_state.version.generation, setpoint_state.newest_start,
                                 setpoint_state.configuration.since});
  return timetable.start_of(timetable.sanitized(latest)) +
         std::max(start.now.time_since_epoch(), 0ns);
}

Command command_of(Epoch epoch, const GroundState& state, Version durable) {
  return {.cycle = state.cycle,
          .epoch = epoch,
          .actuation = state.actuation,
          .revision = state.setpoint_state.revision_in_force(),
          .generation = state.setpoint_state.version.generation,
          .durable = durable,
          .released_stop = state.setpoint_state.in_force.released_stop};
}

// What an unsure replica may still send: time, and word of its own trouble or the turbine's.
bool needs_sure_clock(const Message& message) {
  return !std::holds_alternative<TimeOnly>(message) &&
         !std::holds_alternative<Heartbeat>(message) &&
         !std::holds_alternative<SafeStop>(message) && !std::holds_alternative<Report>(message) &&
         !std::holds_alternative<MissingReplicas>(message);
}

}  // namespace

Replica::Replica(const NodeConfig& node_config, const ReplicaStart& start)
    : self_(node_config.self),
      build_(start.build),
      timetable_(node_config.timetable),
      disk_turn_(start.disk_turn),
      host_(node_config.host),
      clock_(node_config, start.now, first_guess(timetable_, start), ArrayTime{}, start.sync),
      round_(timetable_, Cycle{}),
      detector_(self_.index),
      agreement_(self_.index, start.incarnation,
                 {start.laws, timetable_.timing.cycle, node_config.ratings, start.guard}),
      persister_(start.disk ? start.disk->setpoint_state
                            : SetpointState{.in_force = {unlimited(node_config.ratings)}}),
      divergence_(self_.index),
      endpoint_(self_, start.incarnation, node_config.schedule, node_config.peers,
                node_config.address, start.build.formats) {
  note(EventKind::started);
  build_.laws = fingerprints_of(start.laws);
  adopt_plan(node_config);
  is_assigned_ = initially_assigned_;
  if (start.disk && is_plan_for(start.disk->assignment.hosts)) {
    endpoint_.adopt(self_.unit, start.disk->assignment);
  }
  follow_assignment();
}

Wake Replica::advance(LocalTime now) {
  if (!is_assigned_) return stand_by(now);
  keep_time(now);
  const ArrayTime time = clock_.estimate(now);
  const auto reached = [&](Slot slot) { return time >= round_.start_of(slot); };

  const bool synchronized = clock_state_ == ClockState::synchronized;
  if (!agreement_.is_intact() || (synchronized && holds_impossible_epoch())) {
    note(EventKind::corrupt);
    count(Branch::found_state_corrupt);
    rejoin();
  }
  learn(own_proposal_);

  if (synchronized && !round_.closed) {
    follow(reached(Slot::vote) ? cycle() : cycle() - 1);
    if (reached(Slot::proposal)) seek_decision(time);
    if (reached(Slot::vote)) stand_in();
  }
  ask_for_safe_stop();

  if (round_.closed) {
    answer_requests();
  } else if (is_done(time) || reached(Slot::close) || clock_state_ == ClockState::cold) {
    close(now);
  }
  return next_wake(time);
}

bool Replica::holds_impossible_epoch() const {
  const Epoch accepted = agreement_.is_member() ? agreement_.accepted().epoch : Epoch{};
  return !is_possible(std::max({agreement_.promised(), accepted, highest_epoch_}), cycle());
}

void Replica::seek_decision(ArrayTime time) {
  review_leadership();
  try_founding();
  lead();
  repeat_proposal();
  if (const auto due = grant_time(); due && time >= *due) grant_claim(time);
  if (const auto slot = turn(); slot && time >= round_.time_of(*slot)) prepare(*slot);
}

bool Replica::is_done(ArrayTime time) const {
  if (!round_.proposed) return is_decided();
  return is_decided() ? time >= round_.start_of(Slot::repeat) : own_proposal_.steady;
}

// Either follower can finish the cycle, so the leader saves itself a wake and learns of the
// decision from the next sample. It stays up if frames have lately been lost or late, since it can
// then repeat its proposal and the command. It also stays up to answer operators sooner.
bool Replica::leaves_cycle_to_followers() const {
  return calm_cycles_ >= calm_cycles_to_sleep && membership().leader == self_.index &&
         requests_.is_empty() && !round_.wants_readings;
}

std::optional<Datagram> Replica::transmit(LocalTime now) {
  const Stamp stamp = clock_.stamp(now);
  if (has_more_answers_ && outbox_.next() == nullptr) answer_requests();
  while (Outbox::Letter* letter = outbox_.next()) {
    const NodeId to = letter->to.front();
    letter->to.pop_front();
    if (stamp.state == ClockState::synchronized || !needs_sure_clock(letter->message)) {
      return endpoint_.seal(to, letter->message, now, stamp, format_for(to, letter->message));
    }
    count(Branch::withheld_while_unsure);
  }
  return endpoint_.next_challenge(now, stamp);
}

// A value that is not yet known to be decided may be a format ahead, and must arrive whole.
std::optional<Format> Replica::format_for(NodeId to, const Message& message) const {
  if (!to.is_replica() || to.unit != self_.unit) return std::nullopt;
  const auto at_least = [&](const SetpointState& setpoint_state) {
    return std::max(format(), setpoint_state.configuration.format);
  };
  if (const auto* proposal = std::get_if<Proposal>(&message))
    return at_least(proposal->base.setpoint_state);
  const auto* promise = std::get_if<Promise>(&message);
  return promise != nullptr && promise->accepted ? at_least(promise->accepted->setpoint_state)
                                                 : format();
}

void Replica::save_finished(bool synced) {
  if (!synced && !persister_.is_failing()) note(EventKind::disk_failed);
  persister_.save_finished(synced);
}

Hash Replica::checksum() {
  std::uint64_t sum = 0;
  for (const Region region : regions()) sum += static_cast<std::uint64_t>(hash_bytes(region));
  return Hash{sum};
}

// Each region is as likely as any other, so that the small ones are hit too.
void Replica::flip_state_bit(std::size_t bit, bool anywhere) {
  if (!anywhere) return agreement_.flip_state_bit(bit);
  const Regions all = regions();
  const Region region = all[bit % all.size()];
  const std::size_t place = bit / all.size();
  region[place / 8 % region.size()] ^= std::byte{1} << (place % 8);
}

// Left out are buffers that each wake fills anew, and what is only shown to people.
// A flag that is read here may be the very one whose bit has flipped.
__attribute__((no_sanitize("bool"))) Regions Replica::regions() {
  Regions regions;
  add_region(regions, self_, gateways_);
  add_region(regions, clock_, clock_state_);
  add_region(regions, round_);
  add_region(regions, detector_);
  add_region(regions, agreement_);
  add_region(regions, last_decided_, last_decided_.law_fault);
  add_region(regions, to_be_whole_, drain_order_);
  if (proposal_) add_region(regions, proposal_);
  if (round_.proposed && !round_.closed) add_region(regions, own_proposal_);
  if (agreement_.open_prepare()) add_region(regions, cold_start_);
  persister_.add_regions(regions);
  requests_.add_regions(regions);
  endpoint_.add_regions(regions);
  return regions;
}

bool Replica::is_leading() const {
  return agreement_.is_leading() ||
         (is_due_to_lead() && highest_epoch_ <= agreement_.accepted().epoch);
}

// The membership names it, though after a handover it has yet to claim its epoch.
bool Replica::is_due_to_lead() const {
  return agreement_.is_member() && membership().leader == self_.index && !stood_down_;
}

void Replica::keep_time(LocalTime now) {
  clock_.keep_above_floor(now);
  if (timetable_.cycle_at(clock_.estimate(now)) != cycle()) {
    clock_.correct(now);
    round_ = Round{timetable_, timetable_.cycle_at(clock_.estimate(now))};
    agreement_.withdraw_prepare();
    requests_.discard_stale(cycle());
  }
  round_.wants_readings = clock_.wants_readings(now);
  if (has_sample()) round_.sample_arrived(clock_.estimate(sample_arrived_));

  const bool was_synchronized = clock_state_ == ClockState::synchronized;
  clock_state_ = clock_.state(now);
  const bool synchronized = clock_state_ == ClockState::synchronized;
  if (synchronized != was_synchronized)
    note(synchronized ? EventKind::synchronized : EventKind::unsynchronized);
}

// Accepts a proposal of a cycle up to `latest`. One whose cycle is over can serve no turbine, but
// it is still decided, and so moves the horizon.
void Replica::follow(Cycle latest) {
  if (!proposal_ || cycle_of(*proposal_) > latest) return;
  if (cycle() - cycle_of(*proposal_) > limits::start_lead_cycles) return proposal_.reset();
  const Acceptance acceptance = agreement_.consider(*proposal_);
  const ReplicaIndex proposer = owner_of(proposal_->epoch);
  const Version durable = proposal_->durable;
  const Tag signature = proposal_->signature;
  const bool steady = proposal_->steady;
  if (acceptance == Acceptance::accepted) learn(*proposal_);
  proposal_.reset();
  switch (acceptance) {
    case Acceptance::accepted: break;
    case Acceptance::not_named: return;
    case Acceptance::outranked: return count(Branch::refused_outranked);
    case Acceptance::mismatched:
      round_.miscomputed = proposer;
      divergence_.refused_proposal_of(proposer, cycle());
      return count(Branch::refused_mismatch);
    case Acceptance::evicted: count(Branch::evicted); return rejoin();
  }
  stood_down_ = false;
  drain_order_.reset();

  const Value& value = agreement_.accepted();
  const Command command = command_of(value.epoch, value.state, durable);
  tell(turbine_node_index, MajorityCommand{command, proposer, signature});
  if (value.state.cycle < cycle()) count(Branch::accepted_late);
  vote_for(value, command, steady);
}

// Datagrams are most of what a controller costs. A calm leader hears of this vote from the turbine,
// and the other follower needs it only to be ready for a takeover. So a vote that says nothing new
// goes to each only now and then, and the followers take turns.
void Replica::vote_for(const Value& value, const Command& command, bool steady) {
  Vote vote{.epoch = value.epoch,
            .cycle = value.state.cycle,
            .hash = value.hash,
            .hears_joiner = detector_.joining(cycle()) > 0 && !is_moving(value.state),
            .fit_to_lead = has_sample() && sample_.feedback.hears[self_.index],
            .reintegrated = is_sound(),
            .saved = persister_.on_disk(),
            .wanted = wanted_,
            .overlooked = requests_.overlooked(persister_, value.state.cycle)};
  if (vote.overlooked) count(Branch::forwarded_request);
  const bool saved_more = std::exchange(voted_saved_, vote.saved) != vote.saved;
  const bool is_news = !steady || saved_more || vote.cycle != cycle() || !vote.fit_to_lead ||
                       !vote.reintegrated || vote.hears_joiner || vote.overlooked || vote.wanted ||
                       round_.wants_readings;
  if (!steady) vote.signature = sign(command);

  const ReplicaIndex leader = owner_of(value.epoch);
  const bool is_second = (self_.index + 1) % replicas_per_unit == leader;
  for (const NodeId other : other_replicas_) {
    const auto period =
        static_cast<std::uint64_t>(other.index == leader ? limits::steady_vote_period_cycles
                                                         : limits::steady_copy_period_cycles);
    if (is_news || cycle().value % period == (is_second ? period / 2 : 0)) tell(other.index, vote);
    round_.spoke_to[other.index] = true;
    if (steady && other.index != leader) detector_.assume_unchanged(other.index, vote.cycle - 1);
  }
}

void Replica::lead() {
  if (!agreement_.is_leading() || !has_sample() || is_decided()) return;
  const Value& value = agreement_.accepted();

  if (value.state.cycle < cycle()) {
    if (!agreement_.is_committed()) count(Branch::built_on_undecided);
    propose(gather_inputs());
    if (membership().leader != self_.index) agreement_.resign();  // a planned handover
  } else if (value.state.cycle == cycle() && value.epoch != agreement_.promised() &&
             !is_initial(value.state)) {
    // The last leader got this far. Its value may have been decided, so it stands.
    count(Branch::proposed_again);
    propose(std::nullopt);
  }
}

// The proposal carries the signature of the command that it leads to. Once any follower has
// accepted it, the turbine gets that command whatever becomes of this replica.
void Replica::propose(const std::optional<Inputs>& inputs) {
  own_proposal_ = agreement_.propose(inputs);
  prepare_.reset();  // a late proposal is a quicker answer to it than a promise
  // Its hash may still be right. The followers would then accept it, and second a wrong signature.
  if (!agreement_.is_intact()) return;
  own_proposal_.steady = leaves_cycle_to_followers();
  own_proposal_.durable = detector_.durable(persister_.saved());
  const Command command = own_command();
  own_proposal_.signature = sign(command);
  drain_order_.reset();  // obeyed or not; its gateway repeats it for as long as it wants it
  round_.proposed = true;
  if (inputs) note_step(own_proposal_.base);
  tell_replicas(own_proposal_);
  const bool is_needed = !own_proposal_.steady || timetable_.timing.horizon_cycles > 0 ||
                         cycle().value % limits::steady_command_period_cycles == 0;
  if (is_needed) command_alone(command);
  round_.spoke_to[turbine_node_index] = true;
}

// A replica that has no decision for this cycle works out the command alone, if the horizon allows.
// The turbine obeys it only should no majority reach it in time.
void Replica::stand_in() {
  if (is_decided() || round_.commanded_alone || !has_sample() || sample_.feedback.latch.is_set())
    return;
  const auto state = agreement_.predict(sample_, timetable_.timing.horizon_cycles);
  if (!state) return;
  count(Branch::stood_in);
  command_alone(command_of(agreement_.accepted().epoch, *state, {}));
}

void Replica::command_alone(const Command& command) {
  round_.commanded_alone = true;
  tell(turbine_node_index, SoloCommand{command, agreement_.decided_cycle()});
}

Inputs Replica::gather_inputs() const {
  const GroundState& base = agreement_.accepted().state;
  Inputs inputs{.sample = sample_.input(),
                .earlier = sample_.earlier,
                .proposer = self_.index,
                .present = detector_.present(base.cycle, cycle()),
                .law_diverged = divergence_.blames_law(cycle())};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (is_vacant(base.membership.members[index])) inputs.present[index] = false;
  }
  inputs.earlier.erase_if([&](const PlantInput& each) { return each.cycle <= base.cycle; });
  // One change of members at a time, each decided before the next.
  if (agreement_.has_committed_members())
    inputs.admission = detector_.applicant(base.membership, cycle());
  if (inputs.admission && !may_fill(inputs.admission->index, base)) inputs.admission.reset();
  if (drain_order_ &&
      may_obey(base.membership, *drain_order_, detector_.reintegrated(base.cycle, is_sound()))) {
    inputs.drain = drain_order_;
  }
  if (!inputs.admission && !inputs.drain) inputs.reconfiguration = agreed_change(base);
  if (requests_.is_empty()) return inputs;
  const std::size_t used =
      Encoded<Message>{Proposal{.base = base, .inputs = inputs}}.bytes().size();
  inputs.requests = requests_.due(base.setpoint_state, persister_.log(), cycle(),
                                  limits::datagram_bytes - envelope_bytes - used);
  return inputs;
}

void Replica::note_step(const GroundState& base) {
  const auto& [epoch, state, hash] = agreement_.accepted();
  const SetpointState& setpoint_state = state.setpoint_state;
  notes_.push_back(Stepped{state.cycle, state.parent, hash, setpoint_state.revision_in_force(),
                           setpoint_state.in_force.setpoints});
  const bool was_tried = state.law != base.law || setpoint_state.in_force.released_stop !=
                                                      base.setpoint_state.in_force.released_stop;
  if (state.law.fault != LawFault::none && was_tried) {
    notes_.push_back(LawFailed{hash, state.law.fault});
  }
  for (std::int64_t back = setpoint_state.version.revision - base.setpoint_state.version.revision;
       back > 0; --back) {
    const Receipt& receipt = *(setpoint_state.receipts.end() - back);
    notes_.push_back(RevisionAssigned{hash, receipt.request,
                                      setpoint_state.version.revision + (1 - back),
                                      setpoint_state.start_of(receipt)});
  }
  if (setpoint_state.configuration != base.setpoint_state.configuration) {
    notes_.push_back(Configured{hash, setpoint_state.configuration});
  }
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool present = state.membership.members[index].present;
    if (present != base.membership.members[index].present) {
      note(present ? EventKind::present : EventKind::absent, index);
    }
    const bool drained = state.membership.drain.index == index;
    if (drained != (base.membership.drain.index == index)) {
      note(drained ? EventKind::drained : EventKind::undrained, index);
    }
  }
}

// Takes in the accepted value once it is known to be decided. `proposal` probably led to it.
void Replica::learn(const Proposal& proposal) {
  if (!agreement_.is_decided()) return;
  const auto& [epoch, state, hash] = agreement_.accepted();
  if (state.cycle <= persister_.cycle()) return;
  static constexpr Requests unknown;
  const bool has_inputs = proposal.hash == hash && proposal.inputs;
  persister_.keep(state.setpoint_state, state.cycle,
                  has_inputs ? proposal.inputs->requests : unknown);
  setpoints_lost_ = is_leaving_ = false;
  consent_.reset();

  if (!to_be_whole_) {
    to_be_whole_ = state.setpoint_state.version;
    notes_.push_back(Event{state.cycle, EventKind::admitted, self_.index});
  }
  const bool reintegrated =
      state.membership.members[self_.index].present && persister_.saved() >= *to_be_whole_;
  if (reintegrated && !last_decided_.reintegrated) note(EventKind::reintegrated);
  if (state.law.fault != LawFault::none || state.law.fingerprint != last_decided_.law)
    divergence_.forget();
  last_decided_ = {.reintegrated = reintegrated,
                   .decided = state.cycle,
                   .epoch = epoch,
                   .hash = hash,
                   .membership = state.membership,
                   .actuation = state.actuation,
                   .law = state.law.fingerprint,
                   .law_fault = state.law.fault};
  const SetpointState& setpoint_state = state.setpoint_state;
  notes_.push_back(Decided{state.cycle,
                           epoch,
                           hash,
                           setpoint_state.revision_in_force(),
                           reintegrated,
                           {setpoint_state.counted_restarts()}});
}

Command Replica::own_command() const {
  const Value& value = agreement_.accepted();
  return command_of(value.epoch, value.state, own_proposal_.durable);
}

// A leader that has stayed up for a vote passes it on, in case the voter's own frame was lost.
void Replica::repeat_command() {
  if (!round_.proposed || own_proposal_.steady || !agreement_.is_member() || !endorsement_) return;
  const Value& value = agreement_.accepted();
  if (value.epoch != own_proposal_.epoch) return;
  if (endorsement_->epoch != value.epoch || endorsement_->hash != value.hash) return;
  tell(turbine_node_index,
       MajorityCommand{own_command(), endorsement_->index, endorsement_->signature});
}

// A lone replica cannot tell two deaths from being cut off, but the turbine's echo can. This
// answers a sample, and yields to any command, so it needs neither an epoch nor a sure clock.
void Replica::ask_for_safe_stop() {
  const ActuatorFeedback& feedback = sample_.feedback;
  const bool starving = feedback.empty_cycles >= limits::tolerated_empty_cycles ||
                        feedback.cycles_without_majority >= limits::start_lead_cycles;
  const bool alone = agreement_.is_member() && persister_.cycle() + 1 < sample_.cycle;
  if (!starving || !alone || safe_stop_cycle_ == sample_.cycle) return;
  safe_stop_cycle_ = sample_.cycle;
  count(Branch::asked_for_safe_stop);
  tell(turbine_node_index, SafeStop{sample_.cycle, agreement_.accepted().epoch});
}

// While all is well each replica wakes once a cycle, and only by the timer.
// Only an answer that waits for the disk is worth more wakes.
Wake Replica::next_wake(ArrayTime time) const {
  const Slot first = agreement_.is_leading() || is_due_to_lead() ? Slot::proposal : Slot::vote;
  if (round_.closed) {
    const ArrayTime look = time + timetable_.timing.slot * slots_between_looks_at_disk;
    const bool looks = awaits_disk() && look <= round_.start_of(Slot::close);
    return {clock_.when(looks ? look : timetable_.start_of(cycle() + 1, first))};
  }

  const bool awaits_answer = round_.prepared_in && !round_.proposed;
  const ArrayTime quiet_until = round_.start_of(round_.proposed ? Slot::repeat : first);
  if (time < quiet_until && !awaits_answer) return {clock_.when(quiet_until)};

  ArrayTime next = round_.start_of(Slot::close);
  const auto consider = [&](std::optional<ArrayTime> at) {
    if (at && *at > time) next = std::min(next, *at);
  };
  consider(round_.start_of(Slot::vote));
  consider(grant_time());
  if (const auto slot = turn()) consider(round_.time_of(*slot));
  return {clock_.when(next), true};
}

}  // namespace tidal
