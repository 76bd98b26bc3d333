#include "core/unit/replica.hpp"

#include <algorithm>
#include <utility>

#include "core/unit/membership.hpp"
#include "core/unit/step_log.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {

// ---- One cycle ----

// A clock that is not synchronized cannot tell which cycle's sample is due, so any frame will do.
// It will also do once samples have ceased to come in time, or every cycle would take two wakes.
void Replica::advance(const Moment& moment) {
  keep_time(moment);
  if (!is_active()) {
    if (!std::exchange(has_served_, true)) offer_itself();
    return;
  }
  const bool expects_sample = is_synchronized() && useless_frames_ < limits::watchdog_cycles;
  // In a group, the entry of a sample that was lost follows the next samples, in another frame.
  const bool awaits_entry = topology_.is_in_group && follower_.has_state() &&
                            follower_.next_entry() == nullptr &&
                            cycle_ - follower_.state().cycle <= limits::watchdog_cycles;
  const bool is_due = (has_sample() && !awaits_entry) || clock_state_ == ClockState::cold ||
                      (has_heard_turbine_ && !expects_sample) ||
                      moment.time + lead() >= topology_.timetable.start_of(cycle_, Slot::close);
  if (is_due && !std::exchange(has_served_, true)) serve(moment);
}

void Replica::share_law(Hash& of_neighbour) {
  if (!follower_.has_state() && is_active()) laws().prepare(of_neighbour);
  if (const Hash own = follower_.state().law.fingerprint; own != Hash{}) of_neighbour = own;
}

void Replica::keep_time(const Moment& moment) {
  const Timetable& timetable = topology_.timetable;
  // If all clocks have restarted, they have gone on from the resumption, and need no lead.
  const bool is_behind = timetable.cycle_at(moment.time + lead()) < persister_.found_resumption();
  if (is_turbine_waiting_ && moment.state != ClockState::cold && is_behind)
    links_.set_lead(std::max(lead(), persister_.lead()));
  const Cycle cycle = timetable.cycle_at(moment.time + lead());
  if (std::exchange(cycle_, cycle) != cycle) {
    has_served_ = false;
    requests_.discard_stale(cycle_);
  }
  const bool was_synchronized = is_synchronized();
  clock_state_ = moment.state;
  if (is_synchronized() != was_synchronized) {
    log_event(was_synchronized ? EventKind::unsynchronized : EventKind::synchronized);
  }
}

// All that a candidate does in a cycle.
void Replica::offer_itself() {
  if (!reporter_.announce_candidate(topology_, output_.outbox)) return;
  // Once this host has saved that it has left, a start may be forced without its disk. But a
  // generation from after the move has given that move up, and this disk may have its orders.
  DiskVersion saved = persister_.on_disk();
  if (persister_.state().version.generation >= saved.assignment) saved.assignment = {};
  output_.outbox.post(topology_.both_peers, Heartbeat{.saved = saved, .laws = build_.laws});
}

void Replica::serve(const Moment& moment) {
  const LocalTime now = moment.now;
  if (!awaits_law()) heard_.count_silence(cycle_);
  if (follower_.has_state()) laws().prepare(follower_.state().law.fingerprint);
  laws().prepare(persister_.state().configuration.law);  // a switch to it may still be waiting
  reserve_cycles();
  find_base(now);
  follow_log();
  if (awaits_law()) {
    has_served_ = false;
    return;
  }
  orders_.discard_stale(cycle_);
  vote(now);
  answer_requests();
  orders_.grow_older();

  const Outlook replica = outlook(now);
  give_checkpoint(replica);
  send_heartbeats(replica);
  has_heard_turbine_ = has_lost_frames_ = false;
  if (!is_assigned_) {
    reporter_.announce_candidate(topology_, output_.outbox);
    learning_wakes_ = std::max(learning_wakes_ - 1, 0);
    return;
  }
  if (Reporter::is_report_due(replica)) {
    const Role as_member = is_leading() ? Role::leading : Role::following;
    reporter_.send_reports(replica, confirmed_.last(),
                           {.role = follower_.is_member() ? as_member : Role::joining,
                            .blocked_by = base_search_.blocked_by(replica, follower_),
                            .is_reintegrated = confirmed_.is_reintegrated() && is_deciding(),
                            .clock_error = moment.error_bound,
                            .asks_for_check = is_deciding() && run_checks_.awaits_a_gateway()},
                           output_.outbox);
  }
  Reporter::tell_own_monitor(replica, output_.outbox);
}

// See core/clock/reserved_cycles.hpp. An unsynchronized clock may have jumped, so it counts only
// if the turbine cannot start without it.
void Replica::reserve_cycles() {
  if (persister_.state().version == Version{}) return;
  persister_.persist_lead(is_turbine_waiting_ ? std::max(lead(), persister_.lead()) : lead());
  if (is_synchronized() || (is_turbine_waiting_ && clock_state_ != ClockState::cold))
    persister_.reserve_cycles(cycle_, topology_.timetable.timing.cycle);
}

void Replica::find_base(LocalTime now) {
  if (const std::optional<Hash>& base = follower_.base()) {
    const BaseSearch::ProposedBase* chosen = base_search_.chosen();
    if (chosen != nullptr && chosen->digest == *base && !follower_.has_state() &&
        laws().prepare(chosen->state.law.fingerprint))
      follower_.start(chosen->state, chosen->key);
    return base_search_.finish();
  }
  if (!is_assigned_ || !has_sample() || !is_synchronized()) return;
  const auto [assignment, leap] =
      base_search_.advance(outlook(now), follower_, confirmed_.last().membership.drain, output_);
  if (assignment) {
    links_.adopt(*assignment);
    follow_assignment();
  }
  if (!leap) return;
  persister_.reserve_cycles(leap->to, topology_.timetable.timing.cycle);
  // If the turbine misses the message, this replica asks again in the next cycle.
  if (persister_.has_reserved(leap->to, topology_.timetable.timing.cycle))
    output_.outbox.post(topology_.turbine(), *leap);
}

void Replica::follow_log() {
  // Nobody checks a deputy's command, so it must not come from a bit that has flipped.
  bool is_sound = !may_be_deputy() || !follower_.has_state() || follower_.machine().is_intact();
  for (int steps = 0; is_sound && steps < limits::steps_per_wake; ++steps) {
    const LogEntry* entry = follower_.next_entry();
    if (entry == nullptr) break;
    if (steps == 1) output_.count(Branch::caught_up);
    is_sound = step(*entry);
    if (awaits_law()) break;
  }
  if (!is_sound) {
    if (!follower_.machine().is_law_lost()) log_event(EventKind::corrupt);
    output_.count(Branch::found_state_corrupt);
    reincarnate();
  }
  if (follower_.finish_steps()) output_.count(Branch::fell_off_log);

  std::optional<Instance> learner;
  if (const auto& move = follower_.state().move; follower_.has_state() && move) {
    learner = Instance{{topology_.self.unit, move->replica}, move->host};
  }
  if (learner == links_.learner()) return;
  links_.set_learner(learner);
  heard_.forget(learner_seat);
}

// Returns false if this replica's state has turned out to be wrong.
bool Replica::step(const LogEntry& entry) {
  const GroundState& state = follower_.state();
  const Poll& poll = entry.poll;
  const ReplicaIndex self = topology_.self.index;
  const bool was_member = follower_.is_member();
  ReplicaLog& log = output_.log;

  if (poll.obeyed && poll.obeyed->digest != follower_.machine().digest()) return false;
  const bool is_in_doubt =
      poll.discordant_votes() >= 2 && poll.turnout[self].conduct == Conduct::unmatched;
  if (is_in_doubt && follower_.replay(build_.formats)) {
    output_.count(Branch::replayed);
    return true;
  }
  // A joiner's disk may be further than its checkpoint, and must not go back. A learner's is
  // nobody's.
  if (poll.obeyed && (was_member || !is_assigned_) &&
      confirmed_.take(follower_.machine(), poll, sample_.feedback.disk_failing,
                      topology_.timetable.timing.cycle, persister_) &&
      was_member) {
    confirmed_.record(state, poll, self, persister_.saved(), log);
  }

  const Membership before = state.membership;
  const Epoch epoch = state.epoch;
  const bool may_join = is_assigned_ && !is_left_out_of(state.seated);
  const std::optional<Hash> foreseen =
      may_be_deputy() ? follower_.digest_after(entry, log, trial_room_) : std::nullopt;
  if (!follower_.step(entry, self, may_join ? links_.incarnation() : Incarnation{}, log))
    return false;
  if (awaits_law()) return true;
  // A law that differs from call to call must still get to vote, or it would never be blamed.
  if (foreseen && *foreseen != follower_.machine().digest() && !follower_.has_just_replayed() &&
      follower_.replay(build_.formats)) {
    output_.count(Branch::replayed);
    return true;
  }
  if (!follower_.is_member()) return true;

  if (!was_member) {
    confirmed_.on_admission(state);
    log.emplace_back(Event{state.cycle, EventKind::admitted, self});
  }
  if (state.membership.leader != self) return true;
  log_membership(log, before, state);
  if (state.epoch != epoch) log.emplace_back(Event{state.cycle, EventKind::leading, self});
  if (poll.obeyed && poll.obeyed->epoch > epoch) output_.count(Branch::succeeded_leader);
  return true;
}

void Replica::vote(LocalTime now) {
  Vote vote{.run = follower_.run(),
            .cycle = sample_.cycle,
            .outbid = follower_.base() ? 0 : base_search_.outbid(),
            .wanted = follower_.wanted(),
            .asks_for_run = follower_.needs_new_run(),
            .has_lost_frames = has_lost_frames_,
            .saved = persister_.saved()};
  const BaseSearch::ProposedBase* base = base_search_.chosen();
  if (base != nullptr && laws().prepare(base->state.law.fingerprint) && is_synchronized() &&
      has_sample() && base->state.cycle < cycle_)
    vote.base = base->digest;

  // An assignment that the unit has given up can bring back a member of an earlier run. A pair with
  // it need not include either of the two members that the next base comes from.
  const Assignment& seated = follower_.state().seated;
  const bool has_seat = assignment().since <= seated.since || !is_left_out_of(seated);
  const bool has_ballot =
      has_seat && follower_.is_member() && is_synchronized() && follower_.is_current(cycle_);
  if (has_ballot) {
    const GroundState& state = follower_.state();
    const Outlook replica = outlook(now);
    if (base_search_.has_gateways()) run_checks_.advance(replica, state);
    if (reconfiguration_.choose(replica, state.membership, laws())) persister_.test_disk(cycle_);
    const Ballot& ballot = vote.ballot.emplace(follower_.machine().ballot(topology_.self.unit));
    if (is_leading() || owner_of(ballot.successor) == topology_.self.index) {
      const Note note = write_note(replica);
      if (note.stands_down && is_leading()) {
        log_event(EventKind::stood_down);
        output_.count(Branch::stood_down);
      }
      vote.note = seal_note(note, state, follower_.machine().key());
    }
  }
  output_.outbox.post(topology_.turbine(), vote);
  if (has_ballot && !is_leading()) forward_orders();

  // A lone replica cannot tell whether its peers are dead or it is cut off from them, but the
  // turbine's feedback shows which. The request answers one sample, and any command overrides it,
  // so it needs no synchronized clock. Deputies may have served for no longer than the longest
  // horizon.
  const bool is_unserved =
      sample_.feedback.empty_cycles >= limits::tolerated_empty_cycles ||
      sample_.feedback.cycles_without_majority >= limits::longest_horizon_cycles;
  if (is_unserved && follower_.is_member() &&
      std::exchange(stop_requested_in_, sample_.cycle) != sample_.cycle) {
    output_.count(Branch::asked_for_safe_stop);
    output_.outbox.post(topology_.turbine(), SafeStop{sample_.cycle, follower_.furthest()->epoch});
  }
}

// A drain and a change of the configuration each rest on the other being as it is, so they never
// share a note. Requests fill the room that is left.
Note Replica::write_note(const Outlook& replica) const {
  const GroundState& state = follower_.state();
  const SetpointState& setpoints = state.setpoint_state;
  const auto has_run = [&](const DiskVersion& disk) {
    return disk.setpoints.generation == setpoints.version.generation &&
           disk.turbine_runs == setpoints.turbine_run.count;
  };
  Note note;  // braces would clear all its room
  note.stands_down = heard_.audible_peers() == 0 &&
                     std::ranges::all_of(state.membership.members, &Member::present);
  note.is_run_saved = !state.is_run_saved && replica.count_disks(state.seated, has_run) >= 2 &&
                      run_checks_.may_admit(replica);
  note.refutes_run = run_checks_.must_refute(replica);
  orders_.write(note, replica, state);
  if (!note.drain) reconfiguration_.write(note, replica, state);
  if (requests_.is_empty()) return note;

  static_assert(max_encoded_bytes<Note>() -
                    (Requests::capacity - 1) * max_encoded_bytes<Request>() <=
                note_content_bytes);
  const std::size_t used = Encoded{note, state.configuration().format}.bytes().size();
  note.requests = requests_.due(setpoints, persister_.log(), cycle_ + 1, note_content_bytes - used);
  return note;
}

void Replica::forward_orders() {
  const GroundState& state = follower_.state();
  const NodeId leader{topology_.self.unit, state.membership.leader};
  orders_.forward(leader, state, output_.outbox);
  if (const auto order = reconfiguration_.take_order_to_forward())
    output_.outbox.post(leader, *order);
  if (requests_.is_empty()) return;
  for (const Request& request :
       requests_.take_to_forward(state.setpoint_state, persister_.log(), cycle_)) {
    output_.count(Branch::forwarded_request);
    output_.outbox.post(leader, ForwardedRequest{request, cycle_});
  }
}

// A client that hears that its stop is saved may at once ask any gateway to lift it. So every
// gateway is told of the stop before the answer goes out.
//
// A refusal rests on what has just been confirmed. A clock that has gone back could make an old
// state look current, and that may be of a history which the unit has given up.
void Replica::answer_requests() {
  if (!is_assigned_ || !is_synchronized()) return;
  if (persister_.take_newly_saved_stop())
    output_.outbox.post(topology_.gateways, persister_.saved_stop());
  if (const std::optional<SealedState> saved = persister_.take_newly_saved_seal()) {
    output_.outbox.post(topology_.gateways, SavedSeal{*saved});
  }
  if (!may_answer()) return;
  const GroundState& state = follower_.state();
  const Cycle run_began = state.cycle - (state.place - Place{});  // at the latest
  requests_.answer(persister_, output_.outbox, may_be_deputy() ? run_began : Cycle{});
}

void Replica::answer_with_save() {
  if (requests_.is_empty() || !may_answer()) return;
  Outbox& outbox = output_.outbox;
  if (persister_.saving_stop().stop != persister_.saved_stop().stop) {
    outbox.post_after_save(topology_.gateways, persister_.saving_stop());
  }
  if (const auto seal = persister_.take_saving_seal()) {
    outbox.post_after_save(topology_.gateways, SavedSeal{*seal});
  }
  requests_.answer_with_save(persister_, outbox);
}

// A disk that is about to be left behind must not be one of an answer's two.
bool Replica::may_answer() const {
  const std::optional<Relocation>& move = confirmed_.last().move;
  const bool is_leaving = (move && move->replica == topology_.self.index) ||
                          is_left_out_of(persister_.state().configuration.assignment);
  return !is_leaving && is_synchronized() && follower_.is_member() &&
         follower_.is_current(cycle_) && confirmed_.is_last_before(follower_.state());
}

// One quota in a wake, for which the askers take turns.
void Replica::give_checkpoint(const Outlook& replica) {
  for (std::uint64_t turn = cycle_.value; turn < cycle_.value + seats; ++turn) {
    const auto seat = static_cast<Seat>(turn % seats);
    const std::optional<Instance> to =
        seat == learner_seat ? links_.learner() : replica.instance_of(seat);
    const std::optional<PartsWanted> wanted = heard_.take_fetch(seat);
    if (!wanted || !to) continue;
    return follower_.give(*wanted, heard_.from(seat).laws, replica, *to,
                          [&](const CheckpointPart& part) {
                            seat == learner_seat ? output_.outbox.post_to_learner(part)
                                                 : output_.outbox.post(to->node, part);
                          });
  }
}

// A healthy replica sends to its two peers in turn. Any other needs their time or their help.
void Replica::send_heartbeats(const Outlook& replica) {
  Heartbeat heartbeat{
      .follows = follower_.has_state() ? std::optional{follower_.run()} : std::nullopt,
      .member_of = follower_.member_of(),
      .healthy = replica.is_healthy,
      .disk_tested = persister_.has_passed_test(cycle_),
      .saved = persister_.on_disk(),
      .wanted = reconfiguration_.wanted(),
      .laws = follower_.has_state() && is_assigned_ ? LawFingerprints{} : build_.laws,
      .generations = persister_.recent_generations(),
      .last_key_use = persister_.log().keys().last_use,
      .is_run_disputed = {is_deciding() && run_checks_.is_disputed()},
      .checked_run = run_checks_.run(),
      .run_cleared_by = run_checks_.cleared()};
  if (links_.learner()) output_.outbox.post_to_learner(heartbeat);

  const std::optional<ReplicaIndex> giver = follower_.choose_giver(replica);
  const ReplicaIndex in_turn = topology_.peers[cycle_.value % limits::heartbeat_period_cycles];
  for (const ReplicaIndex peer : topology_.peers) {
    const bool is_needy = heard_.is_audible(peer) && !heard_.from(peer).healthy;
    if (peer != in_turn && replica.is_healthy && !is_needy) continue;
    heartbeat.fetch = peer == giver ? std::optional{follower_.next_wanted()} : std::nullopt;
    output_.outbox.post(NodeId{topology_.self.unit, peer}, heartbeat);
  }
}

void Replica::save_finished(bool synced) {
  if (!synced && !persister_.is_failing()) log_event(EventKind::disk_failed);
  persister_.save_finished(synced);
  requests_.on_save_finished(synced);
}

Outlook Replica::outlook(LocalTime now) const {
  const bool is_ready =
      is_assigned_ ? confirmed_.is_reintegrated() : confirmed_.has_caught_up(persister_.saved());
  const bool is_healthy =
      is_ready && is_synchronized() && is_deciding() && !persister_.is_failing();
  return {topology_, build_, *endpoint_, links_,       heard_,    persister_,
          sample_,   now,    cycle_,     clock_state_, is_healthy};
}

// A leader without new entries is still the leader, unless its peers are going on without it.
bool Replica::is_leading() const {
  const auto goes_on = [&](ReplicaIndex peer) { return heard_.from(peer).healthy; };
  const bool is_unit_waiting =
      heard_.audible_peers() > 0 && std::ranges::none_of(topology_.peers, goes_on);
  return follower_.is_member() && follower_.has_state() &&
         follower_.state().membership.leader == topology_.self.index &&
         (cycle_ - follower_.state().cycle <= limits::watchdog_cycles || is_unit_waiting);
}

void Replica::log_event(EventKind kind) {
  const Cycle cycle = clock_state_ == ClockState::cold ? Cycle{} : cycle_;
  output_.log.emplace_back(Event{cycle, kind, topology_.self.index});
}

// ---- Starting, restarting and moving ----

namespace {

// For each step: its revisions, its other records, and the events of each replica.
constexpr std::size_t most_log_entries =
    (limits::steps_per_wake + 1) * (limits::requests_per_cycle + 20);

}  // namespace

// The guess counts only when the entire array starts. It keeps array time from going back behind
// anything on this disk, or any cycle that was confirmed, even if the turbine has lost its own
// disk.
ArrayTime first_guess(const Timetable& timetable, const std::optional<DiskState>& found,
                      LocalTime now) {
  const DiskState disk = found.value_or(DiskState{});
  const SetpointState& saved = disk.setpoint_state;
  const Cycle latest = std::max(
      {saved.version.generation, saved.newest_start, saved.configuration.since, disk.ceiling});
  const Duration uptime = std::max(now.time_since_epoch(), 0ns);
  return std::max(timetable.start_of(timetable.sanitized(latest)) + uptime,
                  timetable.start_of(timetable.sanitized(disk.resumption)));
}

Replica::Replica(const NodeConfig& config, const ReplicaStart& start, const Endpoint& endpoint)
    : links_(config.self, config.self.unit, endpoint.incarnation(), config.peers),
      follower_({{start.laws, start.guard, start.hosted_laws},
                 config.timetable.timing.cycle,
                 config.ratings,
                 config.signals,
                 config.timetable.timing.horizon_cycles,
                 config.timetable.timing.restart}),
      base_search_(start.holds_for_locks),
      requests_(start.laws),
      persister_(start.disk
                     ? start.disk->setpoint_state
                     : SetpointState{.in_force = {at_birth(config.ratings, config.was_added)}},
                 start.disk ? start.disk->used_keys : UsedKeys{}),
      endpoint_(&endpoint),
      laws_(start.laws),
      ratings_(config.ratings),
      build_(start.build),
      topology_(config),
      is_assigned_(config.initially_assigned) {
  links_.reincarnate(start.life, endpoint);
  build_.laws = laws().fingerprints(start.first_law);
  if (may_be_deputy()) trial_room_.resize(follower_.machine().most_checkpoint_bytes());
  output_.log.reserve(most_log_entries);
  log_event(EventKind::started);
  if (start.disk) {
    persister_.recall(*start.disk);
    if (outlook(start.now).is_scheduled(start.disk->assignment.hosts)) {
      links_.adopt(start.disk->assignment);
    }
  }
  follow_assignment();
}

// Gives up its membership as a restart would, but keeps the last confirmed setpoints.
void Replica::reincarnate() {
  links_.reincarnate(links_.life() + 1, *endpoint_);
  follower_.on_reincarnation();
  confirmed_.on_reincarnation();
}

// To gain or lose the unit's law changes how it steps, as a restart with another build would.
void Replica::on_laws_changed() {
  const Hash law = follower_.state().law.fingerprint;
  const bool had_law = contains(build_.laws, law);
  build_.laws = laws().fingerprints(build_.laws.front());
  if (follower_.has_state() && contains(build_.laws, law) != had_law) reincarnate();
}

void Replica::relink(const NodeConfig& config) {
  links_.relink(config.peers);
  topology_ = Topology{config};
  follow_assignment();
}

// Takes over its links' view of which host runs each replica of the unit.
void Replica::follow_assignment() {
  const Assignment before = assignment();
  const Assignment after = links_.assignment();
  persister_.persist(after);
  if (after != before) base_search_.on_new_assignment();
  for (const ReplicaIndex peer : topology_.peers) {
    if (before.hosts[peer] != after.hosts[peer]) heard_.forget(peer);
  }
  const bool is_here = after.since == Cycle{} ? topology_.initially_assigned
                                              : after.hosts[topology_.self.index] == topology_.host;
  if (std::exchange(is_assigned_, is_here) == is_here) return;
  log_event(is_here ? EventKind::assigned_here : EventKind::assigned_elsewhere);
  learning_wakes_ = 0;
  if (is_here) return;
  base_search_.finish();
  if (follower_.is_member()) reincarnate();
}

void Replica::add_to(WorkingSet& pages) const {
  follower_.add_to(pages);
  pages.add(output_.log.data(), 2);
  output_.outbox.add_to(pages);
}

// ---- Detecting corruption ----

// Leaves out buffers that are not in use, and what is only shown to people.
Regions Replica::regions() {
  Regions regions;
  add_region(regions, endpoint_, votes_twice_);
  follower_.add_regions(regions);
  base_search_.add_regions(regions);
  persister_.add_regions(regions);
  reporter_.add_regions(regions);
  requests_.add_regions(regions);
  links_.add_regions(regions);
  return regions;
}

}  // namespace tidal
