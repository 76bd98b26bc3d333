#include "gateway/core/key_book.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "unit/order_book.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration snapshot_period = 50ms;
constexpr std::int64_t estimate_margin_cycles = 3;  // between two gateways' guesses of a cycle
constexpr std::size_t most_bytes = std::size_t{256} << 20U;

std::size_t bytes_of(const KeyClaim& claim) {
  constexpr std::size_t overhead_bytes = 200;
  return overhead_bytes + 2 * sizeof(Cycle) * claim.expiries.size();
}

bool has_no_stop_latched(const TurbineView& view) {
  return view.is_measured() && !view.sample.echo.latch.is_set();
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
  while (!arrivals_by_age_.empty() && now - arrivals_by_age_.front().first > key_lifetime) {
    arrivals_.erase(arrivals_by_age_.front().second);
    arrivals_by_age_.pop_front();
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
    claim.shared_until.push_back(shared_->decided[turbine]);
    if (submission.change.release_stop && has_no_stop_latched(array_.turbine(turbine, now))) {
      claim.expiries[place] = passed_over;
    }
  }
  return &add({claim}, now);
}

std::optional<KeyClaim> KeyBook::note_arrival(Hash key, const Submission& submission,
                                              LocalTime now) {
  if (!is_start(submission.change)) return std::nullopt;
  const LocalTime arrived = submission.arrived.value_or(now);
  std::optional<LocalTime>& here = arrival_of(key, now).here;
  if (here && *here <= arrived) return std::nullopt;
  here = arrived;
  return KeyClaim{.key = key, .gateway = self_, .arrived = cycle_of_arrival(submission, now)};
}

KeyBook::Arrival& KeyBook::arrival_of(Hash key, LocalTime now) {
  const auto [place, is_new] = arrivals_.try_emplace(key);
  if (is_new) arrivals_by_age_.emplace_back(now, key);
  return place->second;
}

// Zero if this gateway has yet to hear of any cycle.
Cycle KeyBook::cycle_of_arrival(const Submission& submission, LocalTime now) const {
  const Duration waited = now - submission.arrived.value_or(now);
  const auto back =
      static_cast<std::uint64_t>(waited / array_.cycle_length() + estimate_margin_cycles);
  const Cycle current = common_cycle(submission, array_.cycles(now));
  return {current.value - std::min(back, current.value)};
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
    Arrival& arrival = arrival_of(claim.key, now);
    if (claim.gateway == self_ && arrival.here) return;
    arrival.elsewhere = std::min(arrival.elsewhere.value_or(claim.arrived), claim.arrived);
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
  submission.label = std::move(label);
  submission.start = claim.start;
  if (is_start(submission.change) && !names_what_it_saw(submission)) {
    submission.arrived = first_arrival(submission, *entry, now);
  }
  return submission;
}

LocalTime KeyBook::first_arrival(const Submission& submission, const Entry& entry, LocalTime now) {
  Arrival& arrival = arrival_of(entry.claim.key, now);
  LocalTime first = arrival.here.value_or(LocalTime::min());
  if (!entry.is_shared) first = std::min(first, shared_ ? shared_->taken : LocalTime::min());
  arrival.here = first;
  if (!arrival.elsewhere) return first;
  const Cycle current = common_cycle(submission, array_.cycles(now));
  if (current == Cycle{} || arrival.elsewhere == Cycle{}) return LocalTime::min();
  return std::min(first, array_.time_of(*arrival.elsewhere, current, now));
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
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      const std::optional<Heard>& heard = array_.replica(turbine, seat);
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
  Result result{.change = submission.change};
  for (const TurbineId turbine : submission.turbines) {
    result.turbines.push_back({turbine, RequestOutcome::unknown, Reason::key_unchecked});
  }
  return result;
}

}  // namespace tidal::gateway
