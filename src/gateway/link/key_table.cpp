#include "gateway/link/key_table.hpp"

#include <algorithm>

#include "core/base/hash.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration snapshot_period = 50ms;
constexpr std::size_t most_bytes = std::size_t{256} << 20U;

// A request with this expiry never applies, and its unit cannot say that it never has.
constexpr Cycle long_past{1};

constexpr std::size_t overhead_bytes = 200;

std::size_t bytes_of(const KeyClaim& claim) {
  return overhead_bytes + (3 * sizeof(Cycle) + sizeof(TurbineId)) * claim.expiries.size();
}

bool has_no_stop_latched(const TurbineView& view, std::optional<StopCause> cause) {
  const Latch& latch = view.sample.feedback.latch;
  return view.is_measured() && (!latch.is_set() || (cause && view.first_cause_of_stop() != cause));
}

}  // namespace

bool has_restarted_lately(const TurbineView& view, Duration cycle_length) {
  return view.newest.has_restarted &&
         view.cycle - view.newest.version.generation < key_lifetime / cycle_length;
}

void KeyTable::advance(std::optional<LocalTime> caught_up_at, LocalTime now) {
  if (abs(now - checked_) >= snapshot_period) forget_cycles_that_went_back(now);
  if (next_shared_ && caught_up_at >= next_shared_->taken) {
    shared_ = std::exchange(next_shared_, {});
  }
  if (!next_shared_ && (!shared_ || now - shared_->taken >= snapshot_period)) {
    next_shared_ = decided_cycles(now);
    first_decided_.resize(next_shared_->decided.size());
    std::ranges::transform(first_decided_, next_shared_->decided, first_decided_.begin(),
                           [](Cycle first, Cycle last) { return first == Cycle{} ? last : first; });
  }
  for (; !by_age_.empty() && now - by_age_.front().first > key_lifetime; by_age_.pop_front()) {
    bytes_ -= bytes_of(entries_.extract(by_age_.front().second).mapped().claim);
  }
}

bool KeyTable::is_misused(Hash key, Hash body) const {
  const KeyEntry* entry = find(key);
  return entry != nullptr && entry->claim.body != body && !entry->has_conflict;
}

const KeyClaim* KeyTable::claim(Hash key, Hash body, const Submission& submission, LocalTime now) {
  if (const KeyEntry* entry = find(key)) return &entry->claim;
  const std::vector<Cycle> cycles = array_.cycles(now);
  if (!shared_ || cycles.front() == Cycle{} || bytes_ > most_bytes) return nullptr;
  const auto is_in_doubt = [&](TurbineId turbine) {
    return has_lost_claim(turbine, cycles[turbine], now);
  };
  if (std::ranges::any_of(submission.turbines, is_in_doubt)) return nullptr;
  if (std::ranges::all_of(submission.turbines, [&](TurbineId one) { return is_unheard(one); }))
    return nullptr;
  KeyClaim claim{key, body, self_, start_for(submission, cycles, array_.horizon_cycles())};
  // Each process counts from elsewhere, since old disks can bring a cycle round again.
  if (last_number_ == 0) last_number_ = static_cast<std::uint32_t>(key);
  ++last_number_;
  const std::int64_t left = is_stop(submission.change)
                                ? lifetime_cycles
                                : cycles_left(submission, now, array_.cycle_length());
  // After a pause little is left. A start beyond the expiry would pass for one at units far behind.
  if (submission.start == Cycle{})
    claim.start = std::min(claim.start, common_cycle(submission, cycles) + left);
  for (std::size_t position = 0; position < submission.turbines.size(); ++position) {
    const TurbineId turbine = submission.turbines[position];
    claim.shared_until.push_back(shared_until(turbine));
    claim.ids.push_back(ClaimId::of(cycles[turbine], last_number_));
    claim.generations.push_back(array_.newest(turbine).generation_id);
    claim.expiries.push_back(cycles[turbine] + left);
    if (submission.change.release_stop &&
        has_no_stop_latched(array_.turbine(turbine, now), submission.cause)) {
      claim.expiries[position] = skip_turbine;
    }
    if (!is_unheard(turbine)) continue;
    claim.unheard.push_back(turbine);
    if (!is_bare_stop(submission.change)) claim.expiries[position] = long_past;
  }
  const TurbineId arbiter = array_.numbers().in_service().front();
  if (!is_bare_stop(submission.change) && submission.turbines != std::vector{arbiter}) {
    const bool may_apply = !is_unheard(arbiter) && !is_in_doubt(arbiter);
    claim.arbitration = {arbiter, may_apply ? cycles[arbiter] + left : long_past,
                         shared_until(arbiter), ClaimId::of(cycles[arbiter], last_number_)};
  }
  claim.turbines = submission.turbines;
  claim.is_for_all = submission.is_for_all;
  claim.is_stop = is_stop(submission.change);
  return &add({claim}, now);
}

std::optional<TurbineNumbers> KeyTable::all_as_claimed(Hash key) const {
  const KeyEntry* entry = find(key);
  if (entry == nullptr || !entry->claim.is_for_all) return std::nullopt;
  TurbineNumbers numbers{array_.turbines()};
  std::ranges::set_difference(every_turbine(numbers.count), entry->claim.turbines,
                              std::back_inserter(numbers.retired));
  return numbers;
}

bool KeyTable::is_claimed_beyond_plan(Hash key) const {
  const KeyEntry* entry = find(key);
  return entry != nullptr && std::ranges::any_of(entry->claim.turbines, [&](TurbineId turbine) {
           return turbine >= array_.turbines();
         });
}

void KeyTable::mark_shared(Hash key) {
  if (const auto found = entries_.find(key); found != entries_.end()) {
    found->second.is_shared = true;
  }
}

bool KeyTable::is_shared(Hash key) const {
  const KeyEntry* entry = find(key);
  return entry != nullptr && entry->is_shared;
}

void KeyTable::observe(const KeyClaim& claim, LocalTime now) {
  if (const auto found = entries_.find(claim.key); found != entries_.end()) {
    note_reach(claim, now);
    KeyEntry& entry = found->second;
    entry.has_competitor |= entry.claim != claim;
    entry.has_conflict |= entry.claim.body != claim.body;
  } else {
    const std::size_t copies = claim.gateway == self_ ? 1 : 2;
    add({.claim = claim, .is_shared = copies == gateways_}, now);
  }
}

void KeyTable::observe(const ClaimReach& reach) {
  for (const auto& [place, cycle] : reach) reach_[place] = std::max(reach_[place], cycle);
}

const UsedClaims& KeyTable::review_used_claims(LocalTime now) {
  for (TurbineId turbine = 0; turbine < array_.turbines(); ++turbine) {
    const KeyUse use = reported_use(turbine);
    for (std::uint8_t gateway = 0; gateway < limits::gateways; ++gateway) {
      const ClaimId claim = use.claims[gateway];
      if (known_since_.contains(claim)) used_[{turbine, gateway}] = claim;
    }
  }
  std::erase_if(known_since_, [&](const auto& it) { return now - it.second > key_lifetime; });
  return used_;
}

void KeyTable::observe(const UsedClaims& used) {
  for (const auto& [place, claim] : used) used_[place] = std::max(used_[place], claim);
}

std::optional<Submission> KeyTable::labelled(Submission submission, Hash key) const {
  const KeyEntry* entry = find(key);
  if (entry == nullptr || entry->has_conflict) return std::nullopt;
  const KeyClaim& claim = entry->claim;
  RequestLabel label{id_for(key, claim.body), claim.expiries};
  for (const Cycle shared_until : claim.shared_until) {
    label.checks.push_back({claim.gateway, !entry->is_shared, shared_until});
  }
  for (std::size_t position = 0; position < claim.ids.size(); ++position) {
    label.checks.at(position).claim = claim.ids[position];
  }
  label.asks_first = is_bare_stop(submission.change) && !entry->is_shared;
  for (std::size_t position = 0; position < claim.generations.size(); ++position) {
    if (!has_expiry_come_again(*entry, position)) continue;
    label.asks_first |= is_bare_stop(submission.change);
    label.expiries.at(position) = label.asks_first ? only_ask : long_past;
  }
  submission.label = std::move(label);
  submission.start = claim.start;
  return submission;
}

std::optional<Submission> KeyTable::arbitration(Hash key) const {
  const KeyEntry* entry = find(key);
  if (entry == nullptr || entry->is_shared || !entry->claim.arbitration) return std::nullopt;
  const KeyClaim& claim = entry->claim;
  const Arbitration& asked = *claim.arbitration;
  const KeyCheck check{.gateway = claim.gateway,
                       .alone = true,
                       .shared_until = asked.shared_until,
                       .claim = asked.id};
  return Submission{
      .turbines = {asked.turbine},
      .label = RequestLabel{
          .id = id_for(key, hash_of(claim.body)), .expiries = {asked.expiry}, .checks = {check}}};
}

// Zero if the unit had not been heard when this gateway last caught up, or has been added since.
Cycle KeyTable::shared_until(TurbineId turbine) const {
  return shared_ && turbine < shared_->decided.size() ? shared_->decided[turbine] : Cycle{};
}

// Or may have, at a unit that has yet to be heard. A generation that began before the claim has
// lost none of its attempts, even if the claim's gateway had missed it.
bool KeyTable::has_expiry_come_again(const KeyEntry& entry, std::size_t position) const {
  const KeyClaim& claim = entry.claim;
  const VersionedSetpoints& newest = array_.newest(claim.turbines.at(position));
  const Cycle expiry = claim.expiries.at(position);
  const GenerationId earlier = entry.earlier_generations.at(position);
  if (earlier != GenerationId{} && newest.generation_id == earlier) return false;
  return newest.generation_id != claim.generations[position] && expiry != skip_turbine &&
         newest.version.generation <= expiry;
}

void KeyTable::allow_for_competing_claims(Result& result, Hash key) const {
  const KeyEntry* entry = find(key);
  if (entry != nullptr && entry->is_shared && !entry->has_competitor) return;
  for (TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::refused && one.reason != Reason::conflict) {
      one.outcome = RequestOutcome::unknown;
    }
    // A start earlier than the one named here came from a competing claim, unless that unit is far
    // behind.
    if (one.outcome == RequestOutcome::saved && result.start <= one.expiry) {
      result.start = std::min(result.start, one.start);
    }
  }
}

// An order that names the unit's present generation was made after the cold start, and a restart
// that names no latched stop can never have applied.
void KeyTable::allow_for_lost_claims(Result& result, const Submission& submission,
                                     LocalTime now) const {
  for (std::size_t position = 0; position < submission.turbines.size(); ++position) {
    TurbineResult& one = result.turbines[position];
    if (one.outcome != RequestOutcome::refused || one.reason == Reason::out_of_range) continue;
    const GenerationId present = array_.turbine(one.turbine, now).newest.generation_id;
    if (position < submission.seen_in.size() && submission.seen_in[position] == present) continue;
    if (one.is_skipped() && position < submission.known_stops.size() &&
        submission.known_stops[position].latched == Cycle{}) {
      continue;
    }
    if (may_have_gone_back(one.turbine, now)) one.outcome = RequestOutcome::unknown;
  }
}

// Whether the unit cold-started again within a key's lifetime, and this process has not
// been running since before that. Disks that all go back look just like a blackout.
bool KeyTable::may_have_gone_back(TurbineId turbine, LocalTime now) const {
  const TurbineView view = array_.turbine(turbine, now);
  const Cycle cold_start = view.newest.version.generation;
  const Cycle first = turbine < first_decided_.size() ? first_decided_[turbine] : Cycle{};
  return has_restarted_lately(view, array_.cycle_length()) &&
         (first == Cycle{} || first >= cold_start);
}

const KeyTable::KeyEntry* KeyTable::find(Hash key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

// What was saved is on two disks, so of any two replicas one shows it.
bool KeyTable::is_unheard(TurbineId turbine) const {
  int heard = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (array_.replica(turbine, index)) ++heard;
  }
  return heard < 2;
}

// The claim for another gateway's use may still be on its way. Until then the unit is on guard.
// An old report will do, since every claim that this gateway has made after it is known here.
bool KeyTable::has_lost_claim(TurbineId turbine, Cycle cycle, LocalTime now) const {
  const auto is_within = [&](Cycle then, Duration span) {
    return cycle - then < span / array_.cycle_length();
  };
  // After a power cut the cycles leap first, and only then does the unit cold-start. The report
  // that has the use may be from before that.
  const TurbineView view = array_.turbine(turbine, now);
  const Cycle cold_start = view.reintegrated_replicas == 0 ? cycle : view.newest.version.generation;
  const KeyUse newest = reported_use(turbine);
  const auto is_recent = [&](Cycle then) {
    return then != Cycle{} &&
           is_within(std::max({then, cold_start, newest.leapt_to}), key_lifetime) &&
           is_within(then, longest_apparent_age);
  };
  // If the unit was not heard before this gateway caught up, any use may be from before then.
  const Cycle shared = shared_until(turbine);
  const auto is_due = [&](std::uint8_t gateway, Cycle used) {
    return gateway == self_ || shared == Cycle{} || used <= shared;
  };
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array_.replica(turbine, index);
    if (!received) continue;
    const KeyUse& use = received->report.isolated_use;
    if (!is_recent(use.latest) || !is_due(use.gateway, use.latest)) continue;
    const auto reach = reach_.find({turbine, use.gateway});
    if (reach == reach_.end() || reach->second < use.latest) return true;
  }
  // Any two replicas show the last use. The third may have come back on a disk from another
  // history, whose later cycles would hide it.
  for (ReplicaIndex third = 0; third < replicas_per_unit; ++third) {
    const KeyUse use = reported_use(turbine, third);
    for (std::uint8_t gateway = 0; gateway < limits::gateways; ++gateway) {
      const ClaimId claim = use.claims[gateway];
      const Cycle used_by = std::min(use.latest, claim.made_in() + lifetime_cycles);
      if (claim == ClaimId{} || !is_recent(used_by) || !is_due(gateway, used_by)) continue;
      if (!knows(turbine, gateway, claim)) return true;
    }
  }
  return false;
}

KeyUse KeyTable::reported_use(TurbineId turbine, std::optional<ReplicaIndex> without) const {
  KeyUse use;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const std::optional<ReceivedReport>& received = array_.replica(turbine, index);
    if (received && index != without) use = use.merged_with(received->report.isolated_use);
  }
  return use;
}

bool KeyTable::knows(TurbineId turbine, std::uint8_t gateway, ClaimId claim) const {
  const auto used = used_.find({turbine, gateway});
  return known_since_.contains(claim) || (used != used_.end() && used->second == claim);
}

void KeyTable::note_reach(const KeyClaim& claim, LocalTime now) {
  for (const ClaimId id : claim.ids) known_since_.emplace(id, now);
  if (const std::optional<Arbitration>& asked = claim.arbitration) {
    known_since_.emplace(asked->id, now);
    Cycle& reach = reach_[{asked->turbine, claim.gateway}];
    reach = std::max(reach, asked->expiry);
  }
  const std::vector<TurbineId>& turbines = claim.turbines;
  const std::int64_t reissued =
      claim.is_stop ? limits::longest_ride_through / array_.cycle_length() + 2 * lifetime_cycles
                    : 0;
  for (std::size_t position = 0; position < turbines.size(); ++position) {
    if (std::ranges::count(claim.unheard, turbines[position]) > 0) continue;
    Cycle& reach = reach_[{turbines[position], claim.gateway}];
    reach = std::max(reach, claim.expiries[position] + reissued);
  }
}

const KeyClaim& KeyTable::add(const KeyEntry& entry, LocalTime now) {
  note_reach(entry.claim, now);
  by_age_.emplace_back(now, entry.claim.key);
  bytes_ += bytes_of(entry.claim);
  KeyEntry& added = entries_.emplace(entry.claim.key, entry).first->second;
  for (const TurbineId turbine : added.claim.turbines) {
    const bool is_known = shared_ && turbine < shared_->generations.size();
    added.earlier_generations.push_back(is_known ? shared_->generations[turbine] : GenerationId{});
  }
  return added.claim;
}

KeyTable::DecidedCycles KeyTable::decided_cycles(LocalTime now) const {
  DecidedCycles decided_cycles{now, std::vector<Cycle>(array_.turbines())};
  for (TurbineId turbine = 0; turbine < array_.turbines(); ++turbine) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<ReceivedReport>& received = array_.replica(turbine, index);
      Cycle& decided = decided_cycles.decided[turbine];
      if (received) decided = std::max(decided, received->report.decided);
    }
    decided_cycles.generations.push_back(array_.newest(turbine).generation_id);
  }
  return decided_cycles;
}

// A unit with old disks may go through the same cycles again. That this gateway knows the keys of
// their first time says nothing about those of the second.
void KeyTable::forget_cycles_that_went_back(LocalTime now) {
  checked_ = now;
  for (std::optional<DecidedCycles>* snapshot : {&shared_, &next_shared_}) {
    if (!snapshot->has_value()) continue;
    auto& [taken, decided, generations] = **snapshot;
    for (std::size_t id = 0; id < decided.size() && id < array_.turbines(); ++id) {
      const VersionedSetpoints& newest = array_.newest(static_cast<TurbineId>(id));
      if (newest.generation_id != generations[id] && newest.version.generation < decided[id]) {
        decided[id] = {};
      }
    }
  }
}

RequestId id_for(Hash key, Hash body) {
  return RequestId{static_cast<std::uint64_t>(hash_of(std::array{key, body})) | 1U};
}

Submission with_unchecked_key(Submission stop, Hash key, Hash body) {
  const std::size_t count = stop.turbines.size();
  stop.label = {.id = id_for(key, body),
                .expiries = std::vector(count, only_ask),
                .checks = std::vector(count, KeyCheck{}),
                .asks_first = true};
  return stop;
}

Submission only_asking(Submission labelled) {
  for (Cycle& expiry : labelled.label.value().expiries) {
    if (expiry != skip_turbine) expiry = long_past;
  }
  return labelled;
}

Result unchecked(const Submission& submission) {
  return unsent(submission, RequestOutcome::unknown, Reason::key_unchecked);
}

}  // namespace tidal::gateway
