#include "core/group/controller.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "core/base/containment.hpp"

namespace tidal {

// It lies outside the replica, whose memory may be what has failed.
struct Controller::Origin {
  // So that a flipped bit in the copy is never taken for what the disk holds.
  [[nodiscard]] static Hash checksum_of(const DiskState& state) {
    return hash_of(state, rehearsal_format);
  }

  UnitStart start;  // its `disk` is the last state that was found or synced
  Hash disk_checksum{};
  DiskState saving{};
  Hash saving_checksum{};
  std::uint32_t rebuilds = 0;
};

namespace {

// A replica usually takes a hundredth of a slot, or a tenth with a library.
constexpr Duration longest_usual_turn(const Timing& timing) { return timing.slot / 4; }
constexpr std::uint8_t passes_to_forgive = 100;

// A cycle has room for three such wakes. Together these spans reach the cycle's end.
constexpr Duration longest_wake(const Timing& timing, int early_ends) {
  return std::max(timing.slot, timing.cycle / 10) * (2 + early_ends);
}

// A bug may well strike again. The wait before each new replica doubles, up to this many times.
constexpr std::uint8_t most_breaks = 10;

ArrayTime latest_guess(std::span<const UnitStart> units, LocalTime now) {
  ArrayTime latest = ArrayTime::min();
  for (const UnitStart& unit : units) {
    latest = std::max(latest, first_guess(unit.config.timetable, unit.disk, now));
  }
  return latest;
}

LinksStart links_start_of(const ControllerStart& start, const NodeConfig& config) {
  return {.self = config.node(),
          .incarnation = start.incarnation,
          .schedule = config.schedule,
          .cycle = config.timetable.timing.cycle,
          .address = config.address,
          .formats = start.build.formats,
          .networks = config.networks()};
}

Bounded<Instance, limits::distant_peers> distant_peers_of(const NodeConfig& config) {
  Bounded<Instance, limits::distant_peers> distant;
  for (const Peer& peer : config.peers) {
    if (peer.id.is_replica() && peer.id.unit != config.group.first)
      distant.push_back(peer.instance());
  }
  return distant;
}

void add_to_counts(BranchCounts& total, const BranchCounts& more) {
  std::ranges::transform(total, more, total.begin(), std::plus{});
}

}  // namespace

// ---- Starting, and building a replica anew ----

// Runs work that touches only this member's replica. If that breaks an invariant, this drops the
// replica and returns false.
bool Controller::use(HostedReplica& member, const auto& work) {
  if (start_.watch == nullptr) {
    work();
    return true;
  }
  bool has_held = true;
  try {
    const Containment containment;
    start_.watch->note_running(member.id.unit);
    work();
  } catch (const BrokenInvariant&) {
    has_held = false;
    drop(member);
    const Duration longest_wait = timetable_.timing.cycle * (1 << most_breaks);
    if (member.rebuild_at < woke_at_ - longest_wait) member.breaks = 0;
    member.rebuild_at = woke_at_ + timetable_.timing.cycle * ((1 << member.breaks) - 1);
    if (member.breaks < most_breaks) ++member.breaks;
  }
  start_.watch->note_running(std::nullopt);
  return has_held;
}

void Controller::drop(HostedReplica& member) {
  if (member.replica) add_to_counts(earlier_branches_, member.replica->branches());
  if (std::ranges::count(found_corrupt_, member.id) == 0) found_corrupt_.push_back(member.id);
  member.replica.reset();
  member.is_joining = true;
  member.awaits_law = false;
}

Controller::Controller(const ControllerStart& start, std::span<const UnitStart> units)
    : start_(start),
      self_(units.front().config.node()),
      timetable_(units.front().config.timetable),
      distant_peers_(distant_peers_of(units.front().config)),
      woke_at_(start.now),
      clock_(units.front().config, start.now, latest_guess(units, start.now), ArrayTime{},
             start.sync),
      links_(links_start_of(start, units.front().config), units.front().config.peers) {
  members_.reserve(units.size());
  saves_.reserve(units.size());
  saved_from_.reserve(units.size());
  found_corrupt_.reserve(units.size());
  for (const UnitStart& unit : units) {
    HostedReplica& member = members_.emplace_back(HostedReplica{.id = unit.config.self});
    member.origin = std::make_shared<Origin>(Origin{.start = unit});
    if (unit.disk) member.origin->disk_checksum = Origin::checksum_of(*unit.disk);
    rebuild(member, start.now);
    if (member.replica) seal(member);
  }
}

Controller::Controller(const Controller& other)
    : start_(other.start_),
      self_(other.self_),
      timetable_(other.timetable_),
      distant_peers_(other.distant_peers_),
      seat_clocks_(other.seat_clocks_),
      cycle_(other.cycle_),
      told_time_in_(other.told_time_in_),
      woke_at_(other.woke_at_),
      pass_cycle_(other.pass_cycle_),
      early_ends_(other.early_ends_),
      early_time_frames_(other.early_time_frames_),
      clock_(other.clock_),
      links_(other.links_),
      has_new_saves_(other.has_new_saves_),
      is_batch_closed_(other.is_batch_closed_),
      save_outcome_(other.save_outcome_),
      losing_records_(other.losing_records_),
      cpu_load_(other.cpu_load_),
      last_law_(other.last_law_),
      found_corrupt_(other.found_corrupt_),
      earlier_branches_(other.earlier_branches_) {
  for (const HostedReplica& theirs : other.members_) {
    HostedReplica& member = members_.emplace_back(HostedReplica{.id = theirs.id,
                                                                .is_saving = theirs.is_saving,
                                                                .has_had_turn = theirs.has_had_turn,
                                                                .slow_passes = theirs.slow_passes,
                                                                .breaks = theirs.breaks,
                                                                .rebuild_at = theirs.rebuild_at,
                                                                .lead_proof = theirs.lead_proof,
                                                                .served_in = theirs.served_in});
    member.origin = std::make_shared<Origin>(*theirs.origin);
    if (member.is_saving) saves_.push_back({member.id.unit, &member.origin->saving});
    if (!theirs.replica) continue;
    if (!theirs.is_awake && memory_checksum(theirs.sealed) != theirs.checksum) {
      found_corrupt_.push_back(member.id);
      continue;
    }
    member.replica = std::make_unique<Replica>(*theirs.replica);
    member.replica->use_endpoint(links_.endpoint());
    seal(member);
  }
}

void Controller::rebuild(HostedReplica& member, LocalTime now) {
  Origin& origin = *member.origin;
  const UnitStart& unit = origin.start;
  ensure(!unit.disk || Origin::checksum_of(*unit.disk) == origin.disk_checksum,
         "the copy of a replica's saved state is corrupt");
  member.lead_proof = {};
  // The replica counts its own lives in the lower half.
  const std::uint64_t life = std::uint64_t{origin.rebuilds++} << 32U;
  use(member, [&] {
    member.replica =
        std::make_unique<Replica>(unit.config,
                                  ReplicaStart{.life = life,
                                               .disk = unit.disk,
                                               .now = now,
                                               .laws = start_.laws,
                                               .guard = start_.guard,
                                               .hosted_laws = unit.hosted_laws,
                                               .first_law = unit.first_law,
                                               .build = start_.build,
                                               .holds_for_locks = start_.holds_for_locks},
                                  links_.endpoint());
    member.is_awake = true;
    take_note_of(member);
  });
}

Controller::HostedReplica* Controller::member_of(TurbineId unit) {
  const auto unit_of = [](const HostedReplica& member) { return member.id.unit; };
  const auto found = std::ranges::lower_bound(members_, unit, {}, unit_of);
  return found != members_.end() && found->id.unit == unit ? &*found : nullptr;
}

// Every use that may change a replica begins here. One that is corrupt is dropped, and `advance`
// builds the next.
Replica* Controller::awaken(HostedReplica& member) {
  if (!member.replica || std::exchange(member.is_awake, true)) return member.replica.get();
  for (const Region region : member.sealed) prefetch_lines(region);
  if (memory_checksum(member.sealed) != member.checksum) drop(member);
  return member.replica.get();
}

void Controller::take_note_of(HostedReplica& member) {
  const Replica& replica = *member.replica;
  member.is_joining = !replica.is_assigned() || replica.is_catching_up();
  member.awaits_law = replica.awaits_law();
  member.is_active = replica.is_active();
  member.hosts = replica.assignment().hosts;
  member.lead = replica.lead();
}

void Controller::seal(HostedReplica& member) {
  take_note_of(member);
  member.sealed = member.replica->regions();
  member.checksum = memory_checksum(member.sealed);
  member.is_awake = false;
}

// ---- Frames ----

void Controller::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  const Delivery* frame = links_.open(bytes, arrived, network);
  if (frame == nullptr) return;
  const Arrival arrival{arrived, clock_.estimate(arrived)};
  Voters voters;
  while (Row* row = links_.next_row()) {
    if ((units_losing_rows_ >> (row->unit - self_.unit) & 1U) != 0) continue;
    HostedReplica* member = member_of(row->unit);
    Replica* replica = member != nullptr ? awaken(*member) : nullptr;
    if (replica == nullptr) continue;
    use(*member, [&] {
      voters |= replica->receive(*row, arrival, links_);
      take_note_of(*member);
    });
    note_lead(*member, *row, arrived);
  }
  if (reads_clock_of(*frame, arrived)) clock_.observe(*frame, arrived);
  // A peer that voted in the last cycle was synchronized then, or it would have been silent.
  for (ReplicaIndex peer = 0; peer < replicas_per_unit; ++peer) {
    if (voters[peer])
      clock_.assume_synchronized({self_.unit, peer}, arrived - timetable_.timing.cycle);
  }
}

void Controller::note_lead(HostedReplica& member, const Row& row, LocalTime arrived) {
  const Delivery& frame = row.delivery;
  const bool is_peers = frame.from.is_replica() && member.hosts[frame.from.index] == frame.host;
  if (frame.overtaken || !(is_peers || frame.from.is_turbine())) return;
  // A peer that has only just started may have lost the same lead.
  if (is_peers && frame.stamp.state == ClockState::cold && row.head.lead == member.lead) return;
  member.lead_proof.note(member.lead, row.head.lead, frame.from.is_turbine(), arrived);
}

ClockState Controller::state_for(const HostedReplica& member, ClockState of_node,
                                 LocalTime now) const {
  const bool knows_lead = member.replica && member.lead_proof.holds(now, timetable_.timing.cycle);
  return knows_lead ? of_node : std::min(of_node, ClockState::unsynchronized);
}

Stamp Controller::stamp_of(TurbineId unit, LocalTime now) const {
  const auto member = std::ranges::find(members_, NodeId{unit, self_.index}, &HostedReplica::id);
  return {clock_.estimate(now) + member->lead, state_for(*member, clock_.state(now), now)};
}

// A host that only offers itself for a seat has no part in the group's time.
bool Controller::reads_clock_of(const Delivery& frame, LocalTime arrived) {
  if (!frame.from.is_replica() || frame.from.unit != self_.unit) return !is_idle();
  return seat_clocks_.counts(frame, arrived, timetable_.timing, [&](HostId host) {
    return std::ranges::any_of(members_, [&](const HostedReplica& member) {
      return member.is_active && member.hosts[frame.from.index] == host;
    });
  });
}

// P5 is enforced as each frame leaves, since the clock may have lost its proof since the wake.
std::optional<Datagram> Controller::transmit(LocalTime now) {
  return links_.transmit(now, clock_.stamp(now));
}

// ---- One wake ----

// The states of a whole pass are saved together, or the first wake's would always keep the disk
// from the last's.
Wake Controller::advance(LocalTime now) {
  woke_at_ = now;
  const Moment moment = keep_time(now);
  if (const auto synced = std::exchange(save_outcome_, std::nullopt)) finish_saves(*synced);
  const bool was_pass_overtaken = std::exchange(pass_cycle_, cycle_) != cycle_ && early_ends_ > 0;
  if (early_ends_ == 0 || was_pass_overtaken) {
    for (HostedReplica& member : members_) member.has_had_turn = false;
    early_ends_ = 0;
  }
  has_new_votes_ = false;
  const bool is_complete = serve_in_order(moment);
  const bool any_awaits_law = std::ranges::any_of(members_, &HostedReplica::awaits_law);
  if (any_awaits_law && is_complete && !has_new_votes_) serve_those_put_aside(moment);
  early_ends_ = is_complete ? 0 : early_ends_ + 1;
  if ((is_complete || was_pass_overtaken) && !saves_.empty()) {
    has_new_saves_ |= !std::exchange(is_batch_closed_, true);
  }
  send_time(moment);
  if (is_complete && !any_awaits_law) return next_wake(moment);
  for (HostedReplica& member : members_) {
    if (member.replica && member.is_awake) seal(member);
  }
  return {is_complete ? now + longest_usual_turn(timetable_.timing) : now};
}

Controller::Precedence Controller::HostedReplica::precedence() const {
  if (is_joining) return Precedence::joining;
  return slow_passes > 0 ? Precedence::slow : Precedence::voting;
}

// Returns whether every member has had its turn.
bool Controller::serve_in_order(const Moment& moment) {
  const Timing& timing = timetable_.timing;
  const bool is_timed = start_.watch != nullptr && members_.size() > 1;
  const LocalTime deadline = moment.now + longest_wake(timing, early_ends_);
  LocalTime now = moment.now;
  for (const Precedence turn : {Precedence::voting, Precedence::slow, Precedence::joining}) {
    for (HostedReplica& member : members_) {
      if (member.has_had_turn || member.awaits_law || member.precedence() > turn) continue;
      if (now >= deadline) return false;
      if (awaken(member) == nullptr && turn != Precedence::joining) continue;
      member.has_had_turn = true;
      serve(member, moment);
      if (!is_timed) continue;
      const LocalTime began = std::exchange(now, start_.watch->now());
      if (member.slow_passes > 0) --member.slow_passes;
      if (turn != Precedence::joining && now - began > longest_usual_turn(timing))
        member.slow_passes = passes_to_forgive;
    }
  }
  return true;
}

// The first always has its turn. The others wait if the next cycle's samples are due.
void Controller::serve_those_put_aside(const Moment& moment) {
  const auto now = [&] { return start_.watch != nullptr ? start_.watch->now() : moment.now; };
  const LocalTime deadline =
      std::max(now() + longest_usual_turn(timetable_.timing),
               std::min(moment.now + longest_wake(timetable_.timing, 0),
                        clock_.when(timetable_.start_of(cycle_ + 1, Slot::sample))));
  for (HostedReplica& member : members_) {
    if (member.awaits_law && now() < deadline) serve(member, moment);
  }
}

// Corrects the clock once a cycle. That of a host which has only ever offered itself stays cold.
Moment Controller::keep_time(LocalTime now) {
  const bool was_cold = clock_.state(now) == ClockState::cold;
  if (was_cold && is_idle()) return {now, clock_.estimate(now)};
  clock_.keep_above_floor(now);
  const ArrayTime before = clock_.estimate(now);
  if (timetable_.cycle_at(before) != cycle_) {
    clock_.correct(now);
    // At start-up the latest clock spreads from peer to peer, and must not wait for a period.
    if (was_cold && clock_.estimate(now) - before > timetable_.timing.clock_bound)
      early_time_frames_ = std::max(early_time_frames_, 1);
    cycle_ = timetable_.cycle_at(clock_.estimate(now));
  }
  return {now, clock_.estimate(now), clock_.state(now), clock_.error_bound(now)};
}

void Controller::finish_saves(bool synced) {
  for (HostedReplica& member : members_) {
    if (!std::exchange(member.is_saving, false)) continue;
    if (synced) {
      member.origin->start.disk = member.origin->saving;
      member.origin->disk_checksum = member.origin->saving_checksum;
    }
    if (Replica* replica = awaken(member)) use(member, [&] { replica->save_finished(synced); });
  }
  is_batch_closed_ = false;
  saves_.clear();
  saved_from_.clear();
}

// A replica is built anew only once its last save has ended. That save may yet be answered for, so
// the next replica must begin with it.
void Controller::serve(HostedReplica& member, const Moment& of_node) {
  Moment moment = of_node;
  if (awaken(member) == nullptr && !member.is_saving && moment.now >= member.rebuild_at) {
    rebuild(member, moment.now);
  }
  if (!member.replica) return;
  moment.state = state_for(member, of_node.state, of_node.now);
  Replica& replica = *member.replica;
  const DiskState* state = nullptr;
  const bool has_advanced = use(member, [&] {
    replica.set_losing_records(losing_records_);
    replica.set_cpu_load(cpu_load_);
    if (members_.size() > 1) replica.share_law(last_law_);
    replica.advance(moment);
    if (replica.has_served()) has_new_votes_ |= std::exchange(member.served_in, cycle_) != cycle_;
    state = is_batch_closed_ || member.is_saving ? nullptr : replica.next_save();
    if (state == nullptr) return;
    member.origin->saving = *state;
    member.origin->saving_checksum = Origin::checksum_of(*state);
    replica.answer_with_save();
  });
  if (!has_advanced) return;
  // From here on the state is saved whatever happens, since answers that rest on it may be posted.
  if (state != nullptr) {
    member.is_saving = true;
    saves_.push_back({member.id.unit, &member.origin->saving});
    saved_from_.push_back(member.origin);
  }
  use(member, [&] {
    replica.post(links_, moment);
    seal(member);
  });
}

std::span<const UnitSave> Controller::take_saves() {
  return std::exchange(has_new_saves_, false) ? std::span{saves_} : std::span<UnitSave>{};
}

// To the controllers of other groups whose clocks this one is compared with.
void Controller::send_time(const Moment& moment) {
  const auto has_served = [](const HostedReplica& member) {
    return member.replica && member.replica->is_assigned() && member.replica->has_served();
  };
  if (told_time_in_ == cycle_ || std::ranges::none_of(members_, has_served)) return;
  told_time_in_ = cycle_;
  // Cold clocks have only a few dozen cycles in which to come together.
  const int period = moment.state == ClockState::cold ? 3 : limits::distant_period_cycles;
  if (early_time_frames_ == 0 && staggered(cycle_, timetable_, self_.index) % period != 1) return;
  early_time_frames_ = std::max(early_time_frames_ - 1, 0);
  for (const Instance peer : distant_peers_) links_.touch(peer);
}

bool Controller::is_idle() const {
  return std::ranges::none_of(members_, &HostedReplica::is_active);
}

Wake Controller::next_wake(const Moment& moment) const {
  if (is_idle()) return {moment.now + timetable_.timing.cycle};
  bool have_all_served = true;
  bool has_next_sample = false;
  for (const HostedReplica& member : members_) {
    if (!member.is_active || !member.replica) continue;
    have_all_served &= member.replica->has_served();
    has_next_sample |= member.replica->has_next_sample();
  }
  const Cycle cycle = have_all_served ? cycle_ + 1 : cycle_;
  Wake wake{clock_.when(timetable_.start_of(cycle, Slot::vote))};
  // A late wake may already have read that cycle's samples, and no others will come to wake it.
  if (moment.state != ClockState::cold && !(have_all_served && has_next_sample))
    wake.latest = clock_.when(timetable_.start_of(cycle, Slot::close));
  return wake;
}

// ---- Changes from outside ----

void Controller::relink(std::span<const NodeConfig> units) {
  if (units.empty()) return;
  const NodeConfig& any = units.front();
  links_.relink(any.peers);
  clock_.relink(any.peers);
  distant_peers_ = distant_peers_of(any);
  std::erase_if(members_,
                [&](const HostedReplica& member) { return !any.group.serves(member.id.unit); });
  for (const NodeConfig& config : units) {
    HostedReplica* member = member_of(config.self.unit);
    if (member == nullptr) continue;
    const bool is_retyped = member->origin->start.config.type != config.type;
    member->origin->start.config = config;
    if (is_retyped && awaken(*member) != nullptr) {
      add_to_counts(earlier_branches_, member->replica->branches());
      member->replica.reset();
      member->is_joining = true;
      member->awaits_law = false;
    }
    if (awaken(*member) == nullptr) continue;
    if (use(*member, [&] { member->replica->relink(config); })) seal(*member);
  }
}

void Controller::on_laws_changed(TurbineId unit) {
  HostedReplica* member = member_of(unit);
  if (member == nullptr || awaken(*member) == nullptr) return;
  if (use(*member, [&] { member->replica->on_laws_changed(); })) seal(*member);
}

// ---- What shells ask ----

const Replica* Controller::replica(TurbineId unit) const {
  const auto found = std::ranges::find(members_, NodeId{unit, self_.index}, &HostedReplica::id);
  return found != members_.end() ? found->replica.get() : nullptr;
}

bool Controller::is_catching_up() const {
  int lead_of_joiners = 0;
  for_each_replica([&](TurbineId, const Replica& replica) {
    if (replica.is_assigned()) lead_of_joiners += replica.is_catching_up() ? 1 : -1;
  });
  return lead_of_joiners > 0;
}

bool Controller::is_assigned() const {
  return std::ranges::any_of(members_, [](const HostedReplica& member) {
    return member.replica && member.replica->is_assigned();
  });
}

BranchCounts Controller::branches() const {
  BranchCounts total = earlier_branches_;
  for (const HostedReplica& member : members_) {
    if (member.replica) add_to_counts(total, member.replica->branches());
  }
  return total;
}

void Controller::add_to(WorkingSet& pages) const {
  links_.add_to(pages);
  pages.add(members_.data());
  if (const Replica* first = members_.front().replica.get()) first->add_to(pages);
}

// ---- Detecting and injecting corruption ----

Regions Controller::regions() {
  Regions regions;
  add_region(regions, start_, clock_);
  links_.add_regions(regions);
  return regions;
}

// Each region is as likely as any other, so that the small ones are hit too. The references of a
// group's rows, which no checksum covers, count as two more.
void Controller::flip_state_bit(TurbineId unit, std::size_t bit, bool anywhere) {
  const auto flip = [](Region region, std::size_t offset) {
    if (!region.empty()) region[offset / 8 % region.size()] ^= std::byte{1} << (offset % 8);
  };
  HostedReplica* member = member_of(unit);
  if (member == nullptr || !member->replica) return;
  if (!anywhere) {
    if (awaken(*member) == nullptr) return;
    flip(member->replica->law_memory(), bit);
    return seal(*member);
  }
  if (member->is_awake) seal(*member);
  const Regions own = regions();
  const std::size_t covered = member->sealed.size() + own.size();
  const std::size_t count = covered + (member->origin->start.config.group.size > 1 ? 2 : 0);
  const std::size_t chosen = bit % count;
  if (chosen >= covered) return links_.flip_reference_bit(bit / count);
  flip(chosen < own.size() ? own[chosen] : member->sealed[chosen - own.size()], bit / count);
}

}  // namespace tidal
