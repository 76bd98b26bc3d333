#include "gateway/core/key_book.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "unit/order_book.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration snapshot_period = 50ms;
constexpr std::size_t most_bytes = std::size_t{256} << 20U;

std::size_t bytes_of(const KeyClaim& claim) {
  constexpr std::size_t overhead_bytes = 200;
  return overhead_bytes + 2 * sizeof(Cycle) * claim.expiries.size();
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
}

const KeyClaim* KeyBook::find(Hash key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second.claim;
}

const KeyClaim* KeyBook::claim(Hash key, Hash body, const Submission& submission, LocalTime now) {
  const std::vector<Cycle> cycles = array_.cycles(now);
  if (!shared_ || cycles.front() == Cycle{} || bytes_ > most_bytes) return nullptr;
  KeyClaim claim{key, body, self_, start_for(submission, cycles),
                 expiries_for(submission.turbines, cycles)};
  for (const TurbineId turbine : submission.turbines) {
    claim.shared_until.push_back(shared_->decided[turbine]);
  }
  return &add({claim}, now);
}

void KeyBook::settle(Hash key, Reach reach) {
  if (const auto found = entries_.find(key); found != entries_.end()) found->second.reach = reach;
}

void KeyBook::hear(const KeyClaim& claim, LocalTime now) {
  if (const auto found = entries_.find(claim.key); found != entries_.end()) {
    found->second.contested |= found->second.claim != claim;
  } else {
    const std::size_t holders = claim.gateway == self_ ? 1 : 2;
    add({claim, holders == gateways_ ? Reach::everywhere : Reach::disk}, now);
  }
}

std::optional<Submission> KeyBook::labelled(Submission submission, Hash key,
                                            bool first_attempt) const {
  const auto& [claim, reach, contested] = entries_.at(key);
  const bool is_a_stop = is_stop(submission.change);
  if (reach == Reach::memory && !is_a_stop) return std::nullopt;
  const bool alone = reach != Reach::everywhere;
  Label label{id_for(key, claim.body), claim.expiries, first_attempt && !alone && !contested};
  // A stop is not checked, and does not wait to learn whether it is alone.
  for (const Cycle shared_until : claim.shared_until) {
    if (!is_a_stop) label.checks.push_back({claim.gateway, alone, shared_until});
  }
  submission.label = std::move(label);
  submission.start = claim.start;
  return submission;
}

void KeyBook::doubt_refusals(Result& result, Hash key) const {
  const auto found = entries_.find(key);
  if (found != entries_.end() && found->second.reach == Reach::everywhere &&
      !found->second.contested) {
    return;
  }
  for (TurbineResult& one : result.turbines) {
    if (one.outcome != RequestOutcome::refused || one.reason == Reason::conflict) continue;
    one.outcome = RequestOutcome::unknown;
  }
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
