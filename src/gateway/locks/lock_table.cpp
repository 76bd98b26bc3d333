#include "gateway/locks/lock_table.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "gateway/link/lock_holder.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// So that a row stays far below the size of a segment.
constexpr std::size_t turbines_per_row = 500;

template <typename T>
std::vector<std::span<const T>> rows_of(std::span<const T> all) {
  std::vector<std::span<const T>> rows;
  for (; !all.empty(); all = all.subspan(rows.back().size())) {
    rows.push_back(all.first(std::min(all.size(), turbines_per_row)));
  }
  return rows;
}

bool is_named(LockId id, const std::string& holder) {
  return is_same_holder(id, lock_id_of(holder));
}

}  // namespace

// Only a command tells a turbine of an unlock. So its copy is left out if the unit's is the later,
// unless the unit may be from old disks.
std::set<LockId> reported_locks(const TurbineView& view) {
  const LockSet& at_unit = view.newest.locks;
  const LockSet& at_turbine = view.sample.feedback.locks;
  std::set<LockId> ids = view.has_setpoints ? ids_of(at_unit.held) : std::set<LockId>{};
  const bool is_replaced = !are_locks_unknown(view) && at_turbine.changed < at_unit.changed;
  if (view.is_measured() && !is_replaced) ids.merge(ids_of(at_turbine.held));
  return ids;
}

// A device that has fallen silent may have been reset since. So its readings must show life.
bool confirms_lock(const TurbineView& view, LockId id) {
  using namespace standard_input;
  const bool is_silent =
      std::ranges::all_of(std::array{rotor_speed, pitch, torque, power},
                          [&](unsigned input) { return view.sample.sensors.is_suspect(input); });
  return view.is_measured() && !is_silent && view.sample.feedback.has_taken_lock(id);
}

LockTable::LockTable(Ledger& ledger, const Credentials& credentials, const Witness& witness)
    : ledger_(ledger), credentials_(credentials), witness_(witness) {
  ledger.subscribe("lock", std::bind_front(&LockTable::apply_text, this));
  ledger.subscribe("lock_ended", std::bind_front(&LockTable::apply_ending, this));
}

// A log is saved in order, so the last row's receipt holds for all.
std::vector<LockTextRef> LockTable::add(std::span<const TurbineId> turbines, const LockText& text,
                                        const Ledger::Settled& settled) {
  std::vector<LockTextRef> refs;
  for (const std::span<const TurbineId> row : rows_of(turbines)) {
    Json body{{"turbines", row}, {"holder", text.holder}, {"reason", text.reason}};
    if (text.since_utc_ms) body["since_utc_ms"] = *text.since_utc_ms;
    const bool is_last = refs.size() + row.size() == turbines.size();
    const LamportStamp stamp =
        ledger_.append("lock", body, forever, is_last ? settled : nullptr, peer_timeout).stamp;
    for (const TurbineId turbine : row) refs.push_back({turbine, stamp});
  }
  return refs;
}

void LockTable::end(std::span<const LockTextRef> texts) {
  for (const std::span<const LockTextRef> row : rows_of(texts)) {
    Json list;
    for (const auto& [turbine, stamp] : row) list.push_back({turbine, stamp.tick, stamp.log});
    ledger_.append("lock_ended", {{"entries", list}}, forever);
  }
}

void LockTable::apply_text(const LedgerEntry& entry) {
  LockText text{entry.body.at("holder"), entry.body.at("reason")};
  if (entry.body.contains("since_utc_ms")) text.since_utc_ms = entry.body["since_utc_ms"];
  if (!text.holder.starts_with(unknown_holder_prefix)) holders_.insert(text.holder);
  for (const TurbineId turbine : entry.body.at("turbines")) {
    const LockTextRef ref{turbine, entry.stamp};
    if (!ended_.contains(ref)) open_[ref] = text;
  }
}

void LockTable::apply_ending(const LedgerEntry& entry) {
  for (const Json& each : entry.body.at("entries")) {
    const LockTextRef ref{each.at(0), {each.at(1), each.at(2)}};
    ended_.insert(ref);
    open_.erase(ref);
  }
}

// Oldest first.
std::vector<LockTextRef> LockTable::texts_of(TurbineId turbine, LockId id) const {
  std::vector<LockTextRef> refs;
  for (auto it = open_.lower_bound({turbine, {INT64_MIN}});
       it != open_.end() && it->first.turbine == turbine; ++it) {
    if (is_named(id, it->second.holder)) refs.push_back(it->first);
  }
  return refs;
}

std::set<LockId> LockTable::locks_at(TurbineId turbine, const TurbineView& view) const {
  std::set<LockId> ids = reported_locks(view);
  if (view.awaits_locks && witness_.objects(turbine)) {
    ids.merge(ids_of(witness_.entry(turbine).locks()));
  }
  return ids;
}

std::set<LockId> LockTable::last_known_at(TurbineId turbine, const TurbineView& view) const {
  if (view.has_setpoints || view.state == TurbineState::retired) return {};
  std::set<LockId> ids = ids_of(witness_.entry(turbine).locks());
  ids.merge(ids_of(view.newest.locks.held));
  for (const LockId id : reported_locks(view)) ids.erase(id);
  return ids;
}

LockText LockTable::text_of(TurbineId turbine, LockId id) const {
  LockText text;
  if (id == displaced_holders) text.reason = "for holders who found no room; check the permits";
  for (const LockTextRef ref : texts_of(turbine, id)) {
    if (!open_.at(ref).reason.empty()) text = open_.at(ref);
  }
  if (text.holder.empty() || text.holder.starts_with(unknown_holder_prefix)) {
    text.holder = holder_of(id);
  }
  return text;
}

std::string LockTable::holder_of(LockId id) const {
  for (const std::string& name : holders_) {
    if (is_named(id, name)) return name;
  }
  for (const std::string& name : credentials_.all_holders()) {
    if (is_named(id, name)) return name;
  }
  return unknown_holder(id);
}

Json LockTable::json(TurbineId turbine, const TurbineView& view,
                     const std::set<LockId>& ids) const {
  Json list = Json::array();
  for (const LockId id : ids) {
    const LockText text = text_of(turbine, id);
    const bool is_confirmed = confirms_lock(view, id);
    Json& lock = list.emplace_back(Json{{"holder", text.holder}, {"confirmed", is_confirmed}});
    if (!text.reason.empty()) lock["reason"] = text.reason;
    if (text.since_utc_ms) lock["since_utc_ms"] = *text.since_utc_ms;
  }
  return list;
}

std::string LockTable::describe(TurbineId turbine, const std::set<LockId>& ids) const {
  std::vector<std::string> parts;
  for (const LockId id : ids) {
    const auto [holder, reason, since] = text_of(turbine, id);
    parts.push_back(reason.empty() ? holder : fmt::format("{} ({})", holder, reason));
  }
  std::ranges::sort(parts);
  return parts.empty() ? "not locked" : fmt::format("locked by {}", fmt::join(parts, " and by "));
}

}  // namespace tidal::gateway
