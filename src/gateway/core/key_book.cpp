#include "gateway/core/key_book.hpp"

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

// Lists of different lengths have nothing in common. Says whether any stop was dropped.
bool keep_common(std::vector<KnownStops>& known, const std::vector<KnownStops>& other) {
  const std::vector<KnownStops> before = known;
  for (std::size_t place = 0; place < known.size(); ++place) {
    const KnownStops theirs = other.size() == known.size() ? other[place] : KnownStops{};
    if (known[place].saved != theirs.saved) known[place].saved = {};
    if (known[place].latched != theirs.latched) known[place].latched = {};
  }
  return known != before;
}

bool has_no_stop_latched(const TurbineView& view) {
  return view.is_measured() && !view.sample.feedback.latch.is_set();
}

}  // namespace

void KeyBook::advance(std::optional<LocalTime> caught_up_at, LocalTime now) {
  if (next_shared_ && caught_up_at >= next_shared_->taken) {
    shared_ = std::exchange(next_shared_, {});
  }
  if (!next_shared_ && (!shared_ || now - shared_->taken >= snapshot_period)) {
    next_shared_ = snapshot(now);
  }
  for (; !by_age_.empty() && now - by_age_.front().first > key_lifetime; by_age_.pop_front()) {
    bytes_ -= bytes_of(entries_.extract(by_age_.front().second).mapped().claim);
  }
  while (!notes_by_age_.empty() && now - notes_by_age_.front().first > key_lifetime) {
    bytes_ -= bytes_of(notes_.extract(notes_by_age_.front().second).mapped());
    notes_by_age_.pop_front();
  }
}

bool KeyBook::is_misused(Hash key, Hash body) const {
  const Entry* entry = find(key);
  return entry != nullptr && entry->claim.body != body && !entry->is_disputed;
}

const KeyClaim* KeyBook::claim(Hash key, Hash body, const Submission& submission, LocalTime now) {
  if (const Entry* entry = find(key)) return &entry->claim;
  const std::vector<Cycle> cycles = array_.cycles(now);
  if (!shared_ || cycles.front() == Cycle{} || bytes_ > most_bytes) return nullptr;
  KeyClaim claim{key, body, self_, start_for(submission, cycles),
                 expiries_for(submission.turbines, cycles)};
  for (std::size_t place = 0; place < submission.turbines.size(); ++place) {
    const TurbineId turbine = submission.turbines[place];
    const bool is_new = turbine >= shared_->decided.size();  // added since the snapshot
    claim.shared_until.push_back(is_new ? Cycle{} : shared_->decided[turbine]);
    if (submission.change.release_stop && has_no_stop_latched(array_.turbine(turbine, now))) {
      claim.expiries[place] = passed_over;
    }
  }
  if (notes_.contains(key)) claim.known_stops = notes_.at(key);
  return &add({claim}, now);
}

std::optional<KeyClaim> KeyBook::note_arrival(Hash key, const Submission& submission,
                                              LocalTime now) {
  if (!is_start(submission.change)) return std::nullopt;
  const auto known = array_.known_stops(submission.turbines, submission.arrived.value_or(now));
  return note(key, known, now) ? note_of(key) : std::nullopt;
}

std::optional<KeyClaim> KeyBook::note_of(Hash key) const {
  if (!notes_.contains(key)) return std::nullopt;
  return KeyClaim{.key = key, .gateway = self_, .known_stops = notes_.at(key)};
}

// Says whether the note was news. A full book keeps only that the key may undo nothing.
bool KeyBook::note(Hash key, const std::vector<KnownStops>& known, LocalTime now) {
  const auto [place, is_new] = notes_.try_emplace(key);
  if (!is_new) return keep_common(place->second, known);
  if (bytes_ <= most_bytes) place->second = known;
  bytes_ += bytes_of(place->second);
  notes_by_age_.emplace_back(now, key);
  return true;
}

void KeyBook::mark_shared(Hash key) {
  if (const auto found = entries_.find(key); found != entries_.end()) {
    found->second.is_shared = true;
  }
}

bool KeyBook::is_shared(Hash key) const {
  const Entry* entry = find(key);
  return entry != nullptr && entry->is_shared;
}

void KeyBook::hear(const KeyClaim& claim, LocalTime now) {
  if (claim.expiries.empty()) {
    note(claim.key, claim.known_stops, now);
  } else if (const auto found = entries_.find(claim.key); found != entries_.end()) {
    Entry& entry = found->second;
    entry.has_rival |= entry.claim != claim;
    entry.is_disputed |= entry.claim.body != claim.body;
  } else {
    const std::size_t holders = claim.gateway == self_ ? 1 : 2;
    add({.claim = claim, .is_shared = holders == gateways_}, now);
  }
}

std::optional<Submission> KeyBook::labelled(Submission submission, Hash key, LocalTime now) {
  const Entry* entry = find(key);
  if (entry == nullptr || entry->is_disputed) return std::nullopt;
  const KeyClaim& claim = entry->claim;
  Label label{id_for(key, claim.body), claim.expiries};
  // A stop is not checked, and does not wait to learn whether it is alone.
  if (!is_stop(submission.change)) {
    for (const Cycle shared_until : claim.shared_until) {
      label.checks.push_back({claim.gateway, !entry->is_shared, shared_until});
    }
  }
  if (is_start(submission.change)) {
    note(key, claim.known_stops, now);
    if (!entry->is_shared) {
      const LocalTime last_met = shared_ ? shared_->taken : LocalTime::min();
      note(key, array_.known_stops(submission.turbines, last_met), now);
    }
    label.known_stops = notes_.at(key);
  }
  submission.label = std::move(label);
  submission.start = claim.start;
  return submission;
}

void KeyBook::allow_for_rivals(Result& result, Hash key) const {
  const Entry* entry = find(key);
  if (entry != nullptr && entry->is_shared && !entry->has_rival) return;
  for (TurbineResult& one : result.turbines) {
    if (one.outcome == RequestOutcome::refused && one.reason != Reason::conflict) {
      one.outcome = RequestOutcome::unknown;
    }
    // An earlier start than was named here was named by a rival, unless that unit is far behind.
    if (one.outcome == RequestOutcome::saved && result.start <= one.expiry) {
      result.start = std::min(result.start, one.start);
    }
  }
}

const KeyBook::Entry* KeyBook::find(Hash key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

const KeyClaim& KeyBook::add(const Entry& entry, LocalTime now) {
  by_age_.emplace_back(now, entry.claim.key);
  bytes_ += bytes_of(entry.claim);
  return entries_.emplace(entry.claim.key, entry).first->second.claim;
}

KeyBook::Snapshot KeyBook::snapshot(LocalTime now) const {
  Snapshot snapshot{now, std::vector<Cycle>(array_.turbines())};
  for (TurbineId turbine = 0; turbine < array_.turbines(); ++turbine) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<Heard>& heard = array_.replica(turbine, index);
      Cycle& decided = snapshot.decided[turbine];
      if (heard) decided = std::max(decided, heard->report.decided);
    }
  }
  return snapshot;
}

RequestId id_for(Hash key, Hash body) {
  return RequestId{static_cast<std::uint64_t>(hash_of(std::array{key, body})) | 1U};
}

Result unchecked(const Submission& submission) {
  return unsent(submission, RequestOutcome::unknown, Reason::key_unchecked);
}

}  // namespace tidal::gateway
