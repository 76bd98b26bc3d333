#include "gateway/locks/lock_table.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>

#include "gateway/link/lock_holder.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

}  // namespace

std::set<LockId> reported_locks(const TurbineView& view) {
  const Locks& at_unit = view.newest.locks.value.held;
  const Locks& at_turbine = view.sample.feedback.locks.value.held;
  std::set<LockId> ids{at_unit.begin(), at_unit.end()};
  if (view.is_measured()) ids.insert(at_turbine.begin(), at_turbine.end());
  return ids;
}

LockTable::LockTable(Ledger& ledger, const Credentials& credentials)
    : ledger_(ledger), credentials_(credentials) {
  ledger.subscribe("lock", std::bind_front(&LockTable::apply_lock, this));
  ledger.subscribe("lock_ended", std::bind_front(&LockTable::apply_ending, this));
}

LamportStamp LockTable::open(std::span<const TurbineId> turbines, const LockDetails& details,
                             Ledger::Settled settled) {
  Json body{{"turbines", turbines}, {"holder", details.holder}, {"reason", details.reason}};
  body["cycle"] = details.cycle.value;
  if (details.since_utc_ms) body["since_utc_ms"] = *details.since_utc_ms;
  return ledger_.append("lock", body, forever, std::move(settled), peer_timeout).stamp;
}

void LockTable::end(std::span<const LockEntryRef> entries) {
  Json list;
  for (const auto& [turbine, stamp] : entries) list.push_back({turbine, stamp.tick, stamp.log});
  if (!list.empty()) ledger_.append("lock_ended", {{"entries", list}}, forever);
}

void LockTable::apply_lock(const LedgerEntry& entry) {
  const LockDetails details{entry.body.at("holder"), entry.body.at("reason"),
                            entry.body.value("since_utc_ms", milliseconds_of(entry.at)),
                            Cycle{entry.body.value("cycle", std::uint64_t{0})}};
  if (!details.holder.starts_with(unknown_holder_prefix)) {
    holders_.emplace(lock_id_of(details.holder), details.holder);
  }
  for (const TurbineId turbine : entry.body.at("turbines")) {
    const LockEntryRef ref{turbine, entry.stamp};
    if (!ended_.contains(ref)) open_.emplace(ref, details);
  }
}

void LockTable::apply_ending(const LedgerEntry& entry) {
  for (const Json& each : entry.body.at("entries")) {
    const LockEntryRef ref{each.at(0), {each.at(1), each.at(2)}};
    ended_.insert(ref);
    open_.erase(ref);
  }
}

// Oldest first.
auto LockTable::entries_at(TurbineId turbine) const {
  return boost::make_iterator_range(open_.lower_bound({turbine, {INT64_MIN}}),
                                    open_.lower_bound({turbine, {INT64_MAX}}));
}

std::vector<LockEntryRef> LockTable::open_entries(TurbineId turbine, LockId id) const {
  std::vector<LockEntryRef> refs;
  for (const auto& [ref, details] : entries_at(turbine)) {
    if (lock_id_of(details.holder) == id) refs.push_back(ref);
  }
  return refs;
}

std::set<LockId> LockTable::open_locks(TurbineId turbine) const {
  std::set<LockId> ids;
  for (const auto& [ref, details] : entries_at(turbine)) ids.insert(lock_id_of(details.holder));
  return ids;
}

// An unlock leaves the unit's set newer than the entry. So an entry that is open only because this
// gateway has not heard of its ending is not taken for a lost lock.
std::set<LockId> LockTable::lost_locks(TurbineId turbine, const TurbineView& view) const {
  const LockSet& at_unit = view.newest.locks.value;
  std::set<LockId> ids;
  for (const auto& [ref, details] : entries_at(turbine)) {
    const bool cold_started_since = view.newest.version.generation >= details.cycle;
    // Cycles begin again if every disk is empty, the plant's too.
    const bool time_began_again =
        at_unit.changed == Cycle{} && view.cycle + limits::request_lifetime_cycles < details.cycle;
    const LockId id = lock_id_of(details.holder);
    if (at_unit.changed < details.cycle && (cold_started_since || time_began_again) &&
        !at_unit.holds(id)) {
      ids.insert(id);
    }
  }
  return ids;
}

std::set<TurbineId> LockTable::turbines_with_open_locks() const {
  std::set<TurbineId> turbines;
  for (const auto& [ref, details] : open_) turbines.insert(ref.turbine);
  return turbines;
}

std::set<LockId> LockTable::locks_at(TurbineId turbine, const TurbineView& view) const {
  std::set<LockId> ids = reported_locks(view);
  if (view.reintegrated_replicas == 0 && view.state != TurbineState::retired) {
    ids.merge(open_locks(turbine));
  }
  return ids;
}

LockDetails LockTable::details_of(TurbineId turbine, LockId id) const {
  const std::vector<LockEntryRef> refs = open_entries(turbine, id);
  LockDetails details = refs.empty() ? LockDetails{} : open_.at(refs.back());
  details.holder = holder_of(id);
  return details;
}

std::string LockTable::holder_of(LockId id) const {
  if (const auto known = holders_.find(id); known != holders_.end()) return known->second;
  for (const std::string& name : credentials_.all_names()) {
    if (lock_id_of(name) == id) return name;
  }
  return unknown_holder(id);
}

Json LockTable::json(TurbineId turbine, const TurbineView& view) const {
  Json list;
  for (const LockId id : locks_at(turbine, view)) {
    const LockDetails details = details_of(turbine, id);
    const bool is_confirmed = view.is_measured() && view.sample.feedback.locks.value.holds(id);
    Json& lock = list.emplace_back(Json{{"holder", details.holder}, {"confirmed", is_confirmed}});
    if (!details.reason.empty()) lock["reason"] = details.reason;
    if (details.since_utc_ms) lock["since_utc_ms"] = *details.since_utc_ms;
  }
  return list;
}

std::string LockTable::describe(TurbineId turbine, const std::set<LockId>& ids) const {
  std::vector<std::string> parts;
  for (const LockId id : ids) {
    const auto [holder, reason, since, cycle] = details_of(turbine, id);
    parts.push_back(reason.empty() ? holder : fmt::format("{} ({})", holder, reason));
  }
  std::ranges::sort(parts);
  return parts.empty() ? "not locked" : fmt::format("locked by {}", fmt::join(parts, " and by "));
}

}  // namespace tidal::gateway
