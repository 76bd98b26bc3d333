#include "gateway/link/key_table.hpp"

#include <algorithm>

#include "core/base/hash.hpp"
#include "core/unit/setpoint_state.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration snapshot_period = 50ms;
constexpr std::size_t most_bytes = std::size_t{256} << 20U;

constexpr std::size_t overhead_bytes = 200;

std::size_t bytes_of(const std::vector<KnownStops>& known) {
  return overhead_bytes + sizeof(KnownStops) * known.size();
}

std::size_t bytes_of(const KeyClaim& claim) {
  return bytes_of(claim.known_stops) + 2 * sizeof(Cycle) * claim.expiries.size();
}

// Intersects two lists, and says whether any stop was dropped. Lists of different lengths have
// nothing in common.
bool keep_common(std::vector<KnownStops>& known, const std::vector<KnownStops>& other) {
  const std::vector<KnownStops> before = known;
  for (std::size_t position = 0; position < known.size(); ++position) {
    const KnownStops theirs = other.size() == known.size() ? other[position] : KnownStops{};
    if (known[position].saved != theirs.saved) known[position].saved = {};
    if (known[position].latched != theirs.latched) known[position].latched = {};
  }
  return known != before;
}

bool has_no_stop_latched(const TurbineView& view) {
  return view.is_measured() && !view.sample.feedback.latch.is_set();
}

}  // namespace

void KeyTable::advance(std::optional<LocalTime> caught_up_at, LocalTime now) {
  if (next_shared_ && caught_up_at >= next_shared_->taken) {
    shared_ = std::exchange(next_shared_, {});
  }
  if (!next_shared_ && (!shared_ || now - shared_->taken >= snapshot_period)) {
    next_shared_ = decided_cycles(now);
  }
  for (; !by_age_.empty() && now - by_age_.front().first > key_lifetime; by_age_.pop_front()) {
    bytes_ -= bytes_of(entries_.extract(by_age_.front().second).mapped().claim);
  }
  while (!notes_by_age_.empty() && now - notes_by_age_.front().first > key_lifetime) {
    bytes_ -= bytes_of(notes_.extract(notes_by_age_.front().second).mapped());
    notes_by_age_.pop_front();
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
  KeyClaim claim{key, body, self_, start_for(submission, cycles),
                 expiries_for(submission.turbines, cycles)};
  for (std::size_t position = 0; position < submission.turbines.size(); ++position) {
    const TurbineId turbine = submission.turbines[position];
    const bool is_new = turbine >= shared_->decided.size();  // the array has grown since
    claim.shared_until.push_back(is_new ? Cycle{} : shared_->decided[turbine]);
    if (submission.change.release_stop && has_no_stop_latched(array_.turbine(turbine, now))) {
      claim.expiries[position] = skip_turbine;
    }
  }
  if (notes_.contains(key)) claim.known_stops = notes_.at(key);
  return &add({claim}, now);
}

std::optional<KeyClaim> KeyTable::note_arrival(Hash key, const Submission& submission,
                                               LocalTime now) {
  if (!is_start(submission.change)) return std::nullopt;
  const auto known = array_.known_stops(submission.turbines, submission.arrived.value_or(now));
  return add_note(key, known, now) ? note_of(key) : std::nullopt;
}

std::optional<KeyClaim> KeyTable::note_of(Hash key) const {
  if (!notes_.contains(key)) return std::nullopt;
  return KeyClaim{.key = key, .gateway = self_, .known_stops = notes_.at(key)};
}

// Returns whether the note changed anything. A full table records only that the key may undo no
// stop.
bool KeyTable::add_note(Hash key, const std::vector<KnownStops>& known, LocalTime now) {
  const auto [position, is_new] = notes_.try_emplace(key);
  if (!is_new) return keep_common(position->second, known);
  if (bytes_ <= most_bytes) position->second = known;
  bytes_ += bytes_of(position->second);
  notes_by_age_.emplace_back(now, key);
  return true;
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
  if (claim.expiries.empty()) {
    add_note(claim.key, claim.known_stops, now);
  } else if (const auto found = entries_.find(claim.key); found != entries_.end()) {
    KeyEntry& entry = found->second;
    entry.has_competitor |= entry.claim != claim;
    entry.has_conflict |= entry.claim.body != claim.body;
  } else {
    const std::size_t copies = claim.gateway == self_ ? 1 : 2;
    add({.claim = claim, .is_shared = copies == gateways_}, now);
  }
}

std::optional<Submission> KeyTable::labelled(Submission submission, Hash key, LocalTime now) {
  const KeyEntry* entry = find(key);
  if (entry == nullptr || entry->has_conflict) return std::nullopt;
  const KeyClaim& claim = entry->claim;
  RequestLabel label{id_for(key, claim.body), claim.expiries};
  // Units do not check a stop's key, and a stop does not wait to learn whether its gateway is
  // alone.
  if (!is_stop(submission.change)) {
    for (const Cycle shared_until : claim.shared_until) {
      label.checks.push_back({claim.gateway, !entry->is_shared, shared_until});
    }
  }
  if (is_start(submission.change)) {
    add_note(key, claim.known_stops, now);
    if (!entry->is_shared) {
      const LocalTime last_exchange = shared_ ? shared_->taken : LocalTime::min();
      add_note(key, array_.known_stops(submission.turbines, last_exchange), now);
    }
    label.known_stops = notes_.at(key);
  }
  submission.label = std::move(label);
  submission.start = claim.start;
  return submission;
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

const KeyTable::KeyEntry* KeyTable::find(Hash key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

const KeyClaim& KeyTable::add(const KeyEntry& entry, LocalTime now) {
  by_age_.emplace_back(now, entry.claim.key);
  bytes_ += bytes_of(entry.claim);
  return entries_.emplace(entry.claim.key, entry).first->second.claim;
}

KeyTable::DecidedCycles KeyTable::decided_cycles(LocalTime now) const {
  DecidedCycles decided_cycles{now, std::vector<Cycle>(array_.turbines())};
  for (TurbineId turbine = 0; turbine < array_.turbines(); ++turbine) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<ReceivedReport>& received = array_.replica(turbine, index);
      Cycle& decided = decided_cycles.decided[turbine];
      if (received) decided = std::max(decided, received->report.decided);
    }
  }
  return decided_cycles;
}

RequestId id_for(Hash key, Hash body) {
  return RequestId{static_cast<std::uint64_t>(hash_of(std::array{key, body})) | 1U};
}

Result unchecked(const Submission& submission) {
  return unsent(submission, RequestOutcome::unknown, Reason::key_unchecked);
}

}  // namespace tidal::gateway
