#include "core/unit/base_search.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/unit/ancestry.hpp"
#include "core/unit/automatic_restart.hpp"
#include "core/unit/membership.hpp"
#include "core/unit/seal.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal {
namespace {

// A unit waits for a cycle that is no further ahead than this, and leaps to any later one.
constexpr std::int64_t longest_wait_cycles = 20;
constexpr std::int64_t force_valid_cycles = 100;
// An engineer sees only the replicas that are alive, and must choose among the same.
constexpr int report_lifetime_wakes = 20;
// Each replica waits this much longer than the one before, so that usually only one offers a base.
constexpr int wakes_per_turn = 3;

// What sets one base apart from every other, since incarnations are random.
struct NonceOrigin {
  LogRun run;
  Incarnation author{};
  Cycle cycle;
};

// The newest format of any gateway that has answered, or zero.
Format format_of_gateways(const Outlook& replica) {
  for (const Format format : {rehearsal_format, newest_format, oldest_format}) {
    const auto speaks_it = [&](NodeId gateway) { return replica.speaks({gateway}, format); };
    if (std::ranges::any_of(replica.topology.gateways, speaks_it)) return format;
  }
  return 0;
}

DiskReport disk_report(const Outlook& replica, const Follower& follower, const Drain& drain,
                       const UnsavedLatch& latch) {
  const SetpointPersister& persister = replica.persister;
  const bool has_turbine_restarted = replica.sample.feedback.accepted_cycle == Cycle{};
  const Cycle ceiling = has_turbine_restarted ? persister.ceiling() : Cycle{};
  // Such a turbine may have taken its time from a host that has long been away.
  const bool has_turbine_lost_disk =
      replica.sample.feedback.durable.generation < persister.state().version.generation;
  const Cycle reserved =
      has_turbine_restarted && has_turbine_lost_disk ? persister.found_resumption() : Cycle{};
  const Cycle voted = follower.is_member() ? follower.furthest()->cycle : Cycle{};
  return {.run = follower.run(),
          .assigned = replica.assignment().since,
          .member_of = follower.member_of(),
          .latest = std::max({replica.sample.cycle, persister.cycle(), voted, ceiling, reserved}),
          .setpoint_state = persister.state(),
          .drain = drain,
          .formats = replica.build.formats,
          .earlier_generations = persister.earlier_generations(),
          .hears_both = replica.heard.audible_peers() == 2,
          .has_decided = persister.cycle() != Cycle{},
          .has_last_pair = {follower.has_last_pair()},
          .resumption = {persister.found_resumption()},
          .lost_latch = {latch.lost()}};
}

void send_offer(const BaseSearch::ProposedBase& base, const Outlook& replica, Outbox& outbox) {
  const bool has_law = contains(replica.build.laws, base.state.law.fingerprint);
  for (const ReplicaIndex peer : replica.topology.peers) {
    if (peer == base.author) continue;
    const Instance to = replica.instance_of(peer);
    outbox.post(to.node, BaseOffer{base.state, wrap(base.key, replica, to), has_law, base.author});
  }
}

// Whether its disk has the assignment that it follows, and any later one that it would report.
bool has_saved_hosts(const Outlook& replica) {
  const Configuration& decided = replica.configuration();
  return replica.persister.has_saved_assignment() &&
         (decided.assignment.since <= replica.assignment().since ||
          replica.persister.on_disk().configuration == decided.since);
}

bool moves_on(const Assignment& decided, const Outlook& replica) {
  return decided.since > replica.assignment().since && decided.hosts != replica.assignment().hosts;
}

// A base is for the hosts that have reported, whatever its source had. A later date for the same
// hosts stays, and the run seats it.
Configuration on_present_hosts(Configuration configuration, const Outlook& replica) {
  const Assignment& decided = configuration.assignment;
  if (decided.since > replica.assignment().since && !moves_on(decided, replica))
    return configuration;
  configuration.assignment = replica.assignment();
  configuration.since = std::max(configuration.since, configuration.assignment.since);
  return configuration;
}

// The hosts that the best disk knows to have been seated, if the present assignment follows them.
// Empty disks know of none.
UnitHosts last_seated_hosts(const ColdStartTally& tally, const Assignment& present) {
  const Assignment& saved = tally.best_configuration().assignment;
  const bool is_followed = saved.since < present.since || saved.hosts == present.hosts;
  if (tally.best() == Version{} || !is_followed) return present.hosts;
  UnitHosts hosts = saved.hosts;
  if (const auto newcomer = tally.newcomer_among(hosts))
    hosts[newcomer->replica] = newcomer->old_host;
  return hosts;
}

// An old host says so only if its disk has no orders from after the move (replica.cpp).
bool has_left(ReplicaIndex index, HostId old_host, const Outlook& replica) {
  const Instance old{{replica.topology.self.unit, index}, old_host};
  return replica.links.saved_assignment_of(old) == replica.assignment().since;
}

// Time has gone on unbroken if a replica has run on, or the turbine has had a pair since it
// started. And a turbine opens no cycle again if its disk was written at the end of the unit's last
// run, as far as any gateway knows. Otherwise all four clocks may have taken their time from an old
// disk, or a host that has long been away. Each resumption is renewed half its span before it is
// reached, so a time in that last half is safe.
//
// The leap is by whole spans, so that units which leap at different moments stay in step.
Cycle first_unused_cycle(const ColdStartTally& tally, const Outlook& replica,
                         const Follower& follower, const Recollections& gateways) {
  const ActuatorFeedback& turbine = replica.sample.feedback;
  const std::optional<Preface>& preface = follower.preface();
  const bool has_had_pair = turbine.run != RunId{};
  const bool seems_current = preface && tally.is_last_run(preface->saved_by);
  if (tally.has_run_on() || has_had_pair || (seems_current && !gateways.are_ahead_of(tally)))
    return {};
  const Timetable& timetable = replica.topology.timetable;
  const std::int64_t span = reserved_span / timetable.timing.cycle;
  const Cycle resumption = std::max(tally.resumption(), gateways.merged(replica).resumption);
  const std::int64_t ahead = timetable.sanitized(resumption) - replica.cycle;
  return ahead > span / 2 ? replica.cycle + (ahead + span - 1) / span * span : Cycle{};
}

// A base may complete a move, or undo one.
void end_move(GroundState& state, const Outlook& replica) {
  state.move.reset();
  state.setpoint_state.newcomer.reset();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId host = replica.assignment().hosts[index];
    Drain& drain = state.membership.drain;
    follow_move(drain, index, host, replica.topology.is_spare(host), state.cycle,
                drain.host && replica.topology.is_spare(*drain.host));
  }
}

}  // namespace

// An added unit must not start in an older format than the array's. Until a gateway has been heard,
// the array may be in the newest format that this replica speaks.
Format format_of_added_unit(const Outlook& replica) {
  const Topology& topology = replica.topology;
  if (!topology.was_added || replica.configuration().format != 0 || topology.gateways.empty() ||
      replica.sample.feedback.durable != Version{}) {
    return 0;
  }
  const Format own = replica.build.formats.newest;
  const Format of_array = format_of_gateways(replica);
  return of_array == 0 ? own : std::min(of_array, own);
}

// ---- Events ----

void BaseSearch::on_new_run(const LogRun& run) {
  finish();
  run_ = run;
  may_take_part_ = run.number > highest_number_;
  highest_number_ = std::max(highest_number_, run.number);
}

void BaseSearch::forget_reports() {
  if (!std::exchange(is_searching_, false)) return;
  attempt_.reports = {};
  attempt_.offered.reset();
  attempt_.ready_wakes = 0;
}

void BaseSearch::on_report(ReplicaIndex from, const DiskReport& report) {
  // Even a report that does not count can show that the engineer did not see the newest.
  if (forced_ && report.setpoint_state.version > forced_->seen) {
    forced_.reset();
    attempt_.offered.reset();
  }
  if (!is_searching_ || report.run != run_) return;
  attempt_.reports[from].disk = report;
  attempt_.reports[from].age_wakes = 0;
}

void BaseSearch::on_report(ReplicaIndex from, const MemberReport& report) {
  if (is_searching_ && report.run == run_ && is_well_formed(report.state))
    attempt_.reports[from].member = report;
}

void BaseSearch::on_offer(ReplicaIndex from, const BaseOffer& offer, const Outlook& replica) {
  const GroundState& state = offer.state;
  std::optional<ProposedBase>& offered = attempt_.offered;
  if (!is_searching_ || state.run != run_ || offer.author == replica.index()) return;
  if (offered && offered->author < offer.author) return;
  const bool can_step = is_well_formed(state) && state.place == Place{} &&
                        replica.build.formats.speaks(state.configuration().format) &&
                        contains(replica.build.laws, state.law.fingerprint) == offer.has_law;
  if (!can_step || state.seated.since != replica.assignment().since) return;
  const auto key = unwrap(offer.wrapped_key, state.note_key, replica, replica.instance_of(from));
  if (key) offered = {offer.author, state, *key, hash_of(state), offer.author == from};
}

void BaseSearch::on_force(const ForceColdStart& order, Cycle sent) {
  forced_ = Forced{order.seen, order.format, sent + force_valid_cycles};
}

// An order to force is sent only once, so it must not expire in a leap.
void BaseSearch::on_leap(const Leap& leap) {
  if (forced_ && leap.from <= forced_->until) forced_->until = leap.to + force_valid_cycles;
}

ColdStartBlock BaseSearch::blocked_by(const Outlook& replica, const Follower& follower) const {
  // A survivor that cannot save its hosts reports only if it is forced.
  if (follower.has_state() || (follower.has_last_pair() && has_saved_hosts(replica)))
    return ColdStartBlock::none;
  if (is_searching_ && warm_generation() != GenerationId{}) return ColdStartBlock::none;
  bool is_cold = !follower.is_member();
  for (const ReplicaIndex peer : replica.topology.peers) {
    const Heartbeat& heartbeat = replica.heard.from(peer);
    const bool is_warm = follower.is_member() && heartbeat.member_of == follower.member_of();
    if (is_warm || heartbeat.follows == follower.run()) return ColdStartBlock::none;
    is_cold |= replica.heard.is_audible(peer);
  }
  const bool lacks_one = replica.heard.audible_peers() < 2 || futile_wakes_ == longest_futile_wakes;
  return is_cold && lacks_one ? ColdStartBlock::replica_missing : found_;
}

// ---- In each cycle ----

// It changes its vote only here, where the sample shows that all its earlier votes have failed.
BaseSearch::Detour BaseSearch::advance(const Outlook& replica, const Follower& follower,
                                       const Drain& drain, ReplicaOutput& output) {
  if (!may_take_part_) {
    output.count(Branch::outbid_run);
    return {};
  }
  is_searching_ = true;
  futile_wakes_ = std::min(futile_wakes_ + 1, longest_futile_wakes);
  const Cycle assigned = replica.assignment().since;
  for (Reports& each : attempt_.reports) {
    if (++each.age_wakes > report_lifetime_wakes) each = {};
    if (each.disk && each.disk->assigned != assigned) each.disk.reset();
    if (each.member && each.member->assigned != assigned) each.member.reset();
  }
  report(replica, follower, drain, output.outbox);

  // The author of an offer may have died before it got a second vote.
  std::optional<ProposedBase>& offered = attempt_.offered;
  if (offered && offered->author != replica.index() && ++offered->age_wakes > report_lifetime_wakes)
    offered.reset();
  if (forced_ && replica.cycle > forced_->until) {
    forced_.reset();
    offered.reset();
  }
  const Detour detour = offered ? Detour{} : propose(replica, follower, output);
  has_chosen_ = offered.has_value();
  if (!offered) return detour;
  attempt_.chosen = *offered;
  if (offered->author == replica.index() || std::exchange(offered->is_to_pass_on, false))
    send_offer(*offered, replica, output.outbox);
  return {};
}

// A replica first saves the assignment, so that it never again reports among other hosts. But if it
// cannot, a force may leave it out altogether, and it is better to have its setpoints if the
// engineer has chosen them.
void BaseSearch::report(const Outlook& replica, const Follower& follower, const Drain& drain,
                        Outbox& outbox) {
  if (!has_saved_hosts(replica) &&
      !is_forced_from(replica.persister.state().version, replica.cycle))
    return;
  const DiskReport disk = disk_report(replica, follower, drain, latch_);
  attempt_.reports[replica.index()] = {disk};
  outbox.post(replica.topology.both_peers, disk);
  if (!follower.is_member()) return;
  MemberReport member{run_, disk.assigned, *follower.furthest()};
  member.state.law.kept = follower.law_to_keep();
  attempt_.reports[replica.index()].member = member;
  outbox.post(replica.topology.both_peers, member);
}

BaseSearch::Detour BaseSearch::propose(const Outlook& replica, const Follower& follower,
                                       ReplicaOutput& output) {
  const GenerationId generation = warm_generation();
  const GroundState* latest = latest_of(generation);
  const auto tally = generation == GenerationId{} ? tally_disks(replica) : std::nullopt;
  if (latest == nullptr && !tally) return {};
  if (tally && holds_for_locks_ && tally->is_new_unit() && !recollections_.wait(replica)) return {};

  const Assignment& decided =
      tally ? tally->best_configuration().assignment : assignment_for(*latest);
  const Assignment& present = replica.assignment();
  if (moves_on(decided, replica) && replica.is_scheduled(decided.hosts))
    return {.assignment = decided};
  const Cycle cycle =
      tally
          ? std::max(tally->latest(), first_unused_cycle(*tally, replica, follower, recollections_))
          : std::max(latest->cycle, present.since);
  if (cycle > replica.cycle + longest_wait_cycles) {
    return {.leap = Leap{replica.cycle, replica.topology.timetable.sanitized(cycle)}};
  }
  tally ? start_cold(*tally, replica, output) : start_warm(*latest, replica, output);
  return {};
}

bool BaseSearch::is_its_turn(const Outlook& replica) {
  return attempt_.ready_wakes++ >= wakes_per_turn * replica.index();
}

Hash BaseSearch::unique(const Outlook& replica) const {
  return hash_of(NonceOrigin{run_, replica.links.incarnation(), replica.cycle});
}

// A unit that has since saved another run has dealt with the latch, perhaps unseen by the reporter.
void BaseSearch::restore_lost_latch(SetpointState& state) const {
  for (const Reports& each : attempt_.reports) {
    const std::optional<LostLatch> lost = each.disk ? each.disk->lost_latch.value : std::nullopt;
    if (lost && lost->after == state.turbine_run.id) latch_again(state, lost->stop);
  }
}

void BaseSearch::adopt(GroundState state, const Outlook& replica) {
  restore_lost_latch(state.setpoint_state);
  const NoteKey key =
      replica.secrets(replica.instance_of(replica.topology.peers[0]), unique(replica))[0];
  state.run = run_;
  state.place = {};
  state.note_key = id_of(key);
  state.epoch = {};
  state.discords = 0;
  state.seated = replica.assignment();
  attempt_.offered = {replica.index(), state, key, hash_of(state)};
}

// ---- From members ----

// After a forced cold start, the replica that was left out is still a member of its old generation.
GenerationId BaseSearch::warm_generation() const {
  const auto member_of = [](const Reports& each) {
    return each.disk ? each.disk->member_of : GenerationId{};
  };
  for (const Reports& each : attempt_.reports) {
    if (each.disk && each.disk->has_last_pair.value) return member_of(each);
  }
  for (const Reports& each : attempt_.reports) {
    if (std::ranges::count(attempt_.reports, member_of(each), member_of) >= 2)
      return member_of(each);
  }
  return {};
}

// Null unless enough members of that generation have reported, and two replicas in all.
const GroundState* BaseSearch::latest_of(GenerationId generation) const {
  const auto position = [](const GroundState& state) {
    return std::tuple{state.run.number, state.place, state.law.kept != Hash{}};
  };
  const GroundState* latest = nullptr;
  int members = 0;
  int reporters = 0;
  bool has_last_pair = false;
  for (const Reports& each : attempt_.reports) {
    if (each.disk) ++reporters;
    if (!each.member || each.member->state.setpoint_state.generation_id != generation) continue;
    ++members;
    has_last_pair |= each.disk && each.disk->has_last_pair.value;
    if (latest == nullptr || position(each.member->state) > position(*latest))
      latest = &each.member->state;
  }
  return members >= 2 || (has_last_pair && reporters >= 2) ? latest : nullptr;
}

const Assignment& BaseSearch::assignment_for(const GroundState& latest) const {
  const Assignment& decided = latest.configuration().assignment;
  const bool is_on_a_disk = std::ranges::any_of(attempt_.reports, [&](const Reports& each) {
    return each.disk && each.disk->setpoint_state.configuration.assignment == decided;
  });
  return is_on_a_disk ? decided : latest.seated;
}

void BaseSearch::start_warm(GroundState state, const Outlook& replica, ReplicaOutput& output) {
  if (!is_its_turn(replica)) return;
  const Assignment& decided = state.configuration().assignment;
  const bool awaits_seat = state.seated.hosts == replica.assignment().hosts &&
                           moves_on(decided, replica) && replica.is_scheduled(decided.hosts);
  if (!awaits_seat) {
    state.setpoint_state.configuration = on_present_hosts(state.configuration(), replica);
    state.cycle = std::max(state.cycle, state.configuration().since);
    end_move(state, replica);
  }
  adopt(state, replica);
  output.count(Branch::warm_started);
}

// ---- From the disks ----

// Nothing while it should wait for more reports.
std::optional<ColdStartTally> BaseSearch::tally_disks(const Outlook& replica) {
  ColdStartTally tally;
  for (const Reports& each : attempt_.reports) {
    if (each.disk) tally.add(*each.disk);
  }
  if (tally.disks() == replicas_per_unit) futile_wakes_ = 0;
  const bool gives_up =
      futile_wakes_ == longest_futile_wakes && is_forced_from(tally.best(), replica.cycle);
  // A peer that hears the third replica can do better than a force.
  const bool hears_more = tally.disks() <= replica.heard.audible_peers() ||
                          std::ranges::any_of(attempt_.reports, [](const Reports& each) {
                            return each.disk && each.disk->hears_both;
                          });
  const bool waits = tally.disks() < replicas_per_unit && hears_more && !gives_up;
  if (tally.disks() < 2 || waits) return std::nullopt;
  tally.add(replica.sample.feedback);
  return tally;
}

// The hosts of an added unit may have a newer build than the array, whose rollback that unit must
// not end. If no gateway knows the array's format, it goes by their build, which `tidal grow` has
// checked.
std::optional<Format> BaseSearch::choose_format(const Outlook& replica,
                                                const ColdStartTally& tally) const {
  const Format remembered = recollections_.merged(replica).format;
  if (forced_ && (forced_->format != 0 || !tally.is_new_unit()))
    return tally.format(forced_->format);
  if (forced_) return tally.format(remembered != 0 ? remembered : newest_format);
  if (remembered != 0 || !replica.topology.was_added || !tally.is_new_unit())
    return tally.format(remembered);
  const Format of_array = format_of_gateways(replica);
  if (of_array == 0 && !replica.topology.gateways.empty()) return std::nullopt;
  return tally.format(of_array);
}

void BaseSearch::start_cold(const ColdStartTally& tally, const Outlook& replica,
                            ReplicaOutput& output) {
  // A disk names a host that the schedule no longer has. The newest setpoints may have gone with
  // it.
  const bool lost_a_host = moves_on(tally.best_configuration().assignment, replica);
  ColdStartBlock block = lost_a_host ? ColdStartBlock::setpoints_lost
                                     : tally.blocked_by(replica.sample.feedback.durable);
  // Two of the hosts that were last seated must report or have left. Otherwise the other two may
  // have given up the move, and saved orders that these reports lack.
  const UnitHosts seated = last_seated_hosts(tally, replica.assignment());
  int accounted_for = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const bool has_stayed = replica.assignment().hosts[index] == seated[index];
    if (has_stayed ? attempt_.reports[index].disk.has_value()
                   : has_left(index, seated[index], replica))
      ++accounted_for;
  }
  const bool may_force = tally.disks() == replicas_per_unit || accounted_for >= 2;
  const bool forced =
      block != ColdStartBlock::none && may_force && is_forced_from(tally.best(), replica.cycle);
  if (forced) block = ColdStartBlock::none;
  found_ = block == ColdStartBlock::replica_missing ? ColdStartBlock::none : block;
  if (found_ == ColdStartBlock::setpoints_lost) output.count(Branch::blocked_by_lost_setpoints);
  const std::optional<Format> format = choose_format(replica, tally);
  if (block != ColdStartBlock::none || !format || !is_its_turn(replica)) return;

  Configuration configuration = on_present_hosts(tally.best_configuration(), replica);
  configuration.format = *format;
  // A unit that has never run starts with the first law of its build.
  if (configuration.law == Hash{}) configuration.law = replica.build.laws.front();
  GroundState state = tally.initial_state(configuration, unique(replica));
  const Timing& timing = replica.topology.timetable.timing;
  redate_restarts(state.setpoint_state, state.cycle, timing.cycle);
  if (forced && !lost_a_host && tally.shows_no_loss(replica.sample.feedback.durable))
    override_last_ancestor(state.setpoint_state.ancestry);
  if (forced && timing.restart) spend_restarts(state.setpoint_state, state.cycle);
  if (holds_for_locks_ && !replica.topology.gateways.empty()) begin_hold(state.setpoint_state.seal);
  end_move(state, replica);
  adopt(state, replica);

  output.log.emplace_back(ColdStarted{state.lineage, state.cycle, tally.best(), forced,
                                      state.setpoint_state.generation_id, state.is_held()});
  output.log.emplace_back(Configured{state.lineage, configuration});
  output.count(forced ? Branch::forced_cold_start : Branch::cold_started);
}

// A flag that is read here may be the one whose bit has flipped.
__attribute__((no_sanitize("bool"))) void BaseSearch::add_regions(Regions& regions) {
  add_region(regions, holds_for_locks_, found_);
  if (is_searching_ || has_chosen_) add_region(regions, attempt_);
}

}  // namespace tidal
