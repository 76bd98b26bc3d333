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

Json body_of(const LockText& text) {
  Json body{{"holder", text.holder}, {"reason", text.reason}};
  if (text.since_utc_ms) body["since_utc_ms"] = *text.since_utc_ms;
  return body;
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

std::vector<LockTextRef> LockTable::add(std::span<const TurbineId> turbines, const LockText& text) {
  std::vector<LockTextRef> refs;
  for (const std::span<const TurbineId> row : rows_of(turbines)) {
    Json body = body_of(text);
    body["turbines"] = row;
    const LamportStamp stamp = ledger_.append("lock", body, forever).stamp;
    for (const TurbineId turbine : row) refs.push_back({turbine, stamp});
  }
  return refs;
}

void LockTable::settle(std::span<const LockTextRef> added, const LockText& text,
                       const Result& result, const Ledger::Settled& settled) {
  for (const auto row : rows_of(std::span{result.turbines})) {
    Json body = body_of(text);
    body["first_written"] = {added.front().stamp.tick, added.front().stamp.log};
    for (const TurbineResult& one : row) {
      if (one.outcome == RequestOutcome::refused) continue;
      const bool is_saved = one.outcome == RequestOutcome::saved;
      body["turbines"].push_back(one.turbine);
      body["decided"].push_back(is_saved ? Json{one.generation, one.revision.value, one.start.value}
                                         : Json{});
    }
    if (body.contains("turbines")) ledger_.append("lock", body, forever);
  }
  end(added, settled);
}

// A log is saved in order, so the last row's receipt holds for all.
void LockTable::end(std::span<const LockTextRef> texts, const Ledger::Settled& settled) {
  for (const std::span<const LockTextRef> row : rows_of(texts)) {
    Json list;
    for (const auto& [turbine, stamp] : row) list.push_back({turbine, stamp.tick, stamp.log});
    const bool is_last = &row.back() == &texts.back();
    ledger_.append("lock_ended", {{"entries", list}}, forever, is_last ? settled : nullptr,
                   peer_timeout);
  }
}

void LockTable::advance(const ArrayView& array, LocalTime now) {
  if (now < next_review_) return;
  next_review_ = now + array.cycle_length() * limits::report_period_cycles;
  for (auto& [ref, open] : open_) {
    if (ref.turbine >= array.turbines()) continue;
    const VersionedSetpoints& unit = array.newest(ref.turbine);
    SeenLockChange& change = changes_[ref.turbine];
    if (change.cycle != unit.locks.changed) change = {unit.locks.changed, now};

    if (!open.decision) continue;
    const bool is_its_own = open.decision->generation == unit.generation_id;
    if (is_its_own && unit.version.revision < open.decision->revision) continue;
    const bool is_held = unit.locks.holds(lock_id_of(open.text.holder));
    if (open.seen_in != unit.generation_id) open.is_removed = false;
    if (is_its_own || is_held) open.seen_in = unit.generation_id;
    if (open.seen_in == unit.generation_id && !is_held) open.is_removed = true;
  }
}

void LockTable::apply_text(const LedgerEntry& entry) {
  const Json& body = entry.body;
  LockText text{body.at("holder"), body.at("reason")};
  if (body.contains("since_utc_ms")) text.since_utc_ms = body["since_utc_ms"];
  if (!text.holder.starts_with(unknown_holder_prefix)) holders_.insert(text.holder);
  const Json first = body.value("first_written", Json{entry.stamp.tick, entry.stamp.log});
  for (std::size_t position = 0; const TurbineId turbine : body.at("turbines")) {
    OpenText open{text, {first.at(0), first.at(1)}};
    const Json at = body.contains("decided") ? body["decided"].at(position++) : Json{};
    if (!at.is_null()) open.decision = {at.at(0), {at.at(1)}, {at.at(2)}};
    const LockTextRef ref{turbine, entry.stamp};
    if (!ended_.contains(ref)) open_.try_emplace(ref, std::move(open));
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
    if (is_named(id, it->second.text.holder)) refs.push_back(it->first);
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

bool LockTable::OpenText::is_later_than(const OpenText& other) const {
  if (decision && other.decision && decision->generation == other.decision->generation) {
    return decision->revision > other.decision->revision;
  }
  return first_written >= other.first_written;
}

const LockTable::OpenText* LockTable::latest_text(TurbineId turbine, LockId id) const {
  const OpenText* latest = nullptr;
  for (const LockTextRef ref : texts_of(turbine, id)) {
    const OpenText& open = open_.at(ref);
    if (open.text.reason.empty()) continue;
    if (latest == nullptr || open.is_later_than(*latest)) latest = &open;
  }
  return latest == nullptr || latest->is_removed ? nullptr : latest;
}

// A unit does not say whose lock changed last. It may have been this holder's, at a gateway that is
// out of touch.
bool LockTable::may_be_outdated(TurbineId turbine, LockId id, Cycle changed) const {
  const OpenText* open = latest_text(turbine, id);
  if (open == nullptr || ledger_.gaps().empty()) return false;
  if (open->decision && open->decision->cycle == changed) return false;
  const auto change = changes_.find(turbine);
  return change == changes_.end() || change->second.cycle != changed ||
         ledger_.status().caught_up_at() < change->second.seen;
}

LockText LockTable::text_of(TurbineId turbine, LockId id) const {
  LockText text;
  if (id == displaced_holders) text.reason = "for holders who found no room; check the permits";
  if (const OpenText* latest = latest_text(turbine, id)) text = latest->text;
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
    if (may_be_outdated(turbine, id, view.newest.locks.changed)) lock["may_be_outdated"] = true;
  }
  return list;
}

std::string LockTable::describe(TurbineId turbine, const std::set<LockId>& ids) const {
  std::vector<std::string> parts;
  for (const LockId id : ids) {
    const auto [holder, reason, since] = text_of(turbine, id);
    const auto change = changes_.find(turbine);
    const bool is_in_doubt =
        change != changes_.end() && may_be_outdated(turbine, id, change->second.cycle);
    const char* caveat = is_in_doubt ? "; this reason may be outdated" : "";
    parts.push_back(reason.empty() ? holder : fmt::format("{} ({}{})", holder, reason, caveat));
  }
  std::ranges::sort(parts);
  return parts.empty() ? "not locked" : fmt::format("locked by {}", fmt::join(parts, " and by "));
}

}  // namespace tidal::gateway
