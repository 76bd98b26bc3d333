#include "gateway/monitoring/stored_recordings.hpp"

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = StoredRecordings::Json;

constexpr std::int64_t recordings_shown = 1'000;

// Stops have this much room, and triggered recordings a quarter as much besides.
constexpr std::int64_t room_per_turbine_bytes = 4 << 20;
constexpr std::int64_t least_room_bytes = 256 << 20;
// So that rows without a file cannot grow without bound either.
constexpr std::int64_t least_counted_bytes = 32 << 10;

}  // namespace

bool StoredRecordings::await_stop(TurbineId turbine, const Latch& latch,
                                  const SignalCatalog& catalog, HistoryPlace place) {
  const std::uint64_t since = latch.since.value;
  constexpr std::string_view known = "SELECT 1 FROM stops WHERE turbine = ? AND since = ?";
  if (!database_.query<int>(known, turbine, since).empty()) return false;
  database_.execute(
      "INSERT INTO recordings VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, '', 'awaited', 0) "
      "ON CONFLICT (turbine, cycle) DO UPDATE SET cause = ?6, reason = ?7",
      turbine, since, place.at.count(), place.is_dated, place.counted_from.count(),
      name_of(latch.cause), tidal::describe(latch.reason, catalog));
  return true;
}

void StoredRecordings::await_triggered(std::span<const RecordingId> ids, const std::string& by) {
  database_.transaction([&] {
    for (const auto& [turbine, cycle] : ids) {
      database_.execute(
          "INSERT OR IGNORE INTO recordings VALUES (?1, ?2, ?3, 1, ?3, '', '', ?4, 'awaited', 0)",
          turbine, cycle.value, timeline_.present(now_).count(), by);
    }
  });
  database_.sync();
}

std::vector<RecordingId> StoredRecordings::awaited() const {
  std::vector<RecordingId> ids;
  for (const auto& [turbine, cycle] : database_.query<TurbineId, std::uint64_t>(
           "SELECT turbine, cycle FROM recordings WHERE state = 'awaited' "
           "ORDER BY cause = '', rowid")) {
    ids.push_back({turbine, Cycle{cycle}});
  }
  return ids;
}

void StoredRecordings::store(RecordingId id, const std::optional<Blob>& file) {
  database_.transaction([&] {
    database_.execute(
        "UPDATE recordings SET state = ?, bytes = ? "
        "WHERE turbine = ? AND cycle = ? AND state = 'awaited'",
        file ? "stored" : "missing", file ? file->size() : 0, id.turbine, id.cycle.value);
    if (!file) return;
    database_.execute(
        "INSERT OR IGNORE INTO recording_files SELECT turbine, cycle, ? FROM recordings "
        "WHERE turbine = ? AND cycle = ?",
        *file, id.turbine, id.cycle.value);
  });
}

void StoredRecordings::prune(std::size_t turbines) {
  const std::int64_t room_bytes =
      std::max(least_room_bytes, room_per_turbine_bytes * static_cast<std::int64_t>(turbines));
  database_.execute(
      "DELETE FROM recordings WHERE rowid IN (SELECT rowid FROM ("
      "SELECT rowid, cause, sum(max(bytes, ?1)) OVER (PARTITION BY cause = '' ORDER BY rowid DESC) "
      "AS used FROM recordings) WHERE used > iif(cause = '', ?2 / 4, ?2))",
      least_counted_bytes, room_bytes);
}

Json StoredRecordings::list(std::optional<TurbineId> turbine) const {
  Json found = select(turbine, std::nullopt);
  const bool has_more = std::ssize(found) > recordings_shown;
  if (has_more) found.erase(found.size() - 1);
  return {{"recordings", found}, {"more", has_more}};
}

Json StoredRecordings::describe(RecordingId id) const {
  const Json found = select(id.turbine, id.cycle.value);
  return found.empty() ? Json{} : found.front();
}

std::optional<Blob> StoredRecordings::file_of(RecordingId id) const {
  auto found =
      database_.query<Blob>("SELECT file FROM recording_files WHERE turbine = ? AND cycle = ?",
                            id.turbine, id.cycle.value);
  if (found.empty()) return std::nullopt;
  return std::move(std::get<Blob>(found.front()));
}

Json StoredRecordings::select(std::optional<TurbineId> turbine,
                              std::optional<std::uint64_t> cycle) const {
  using Text = std::string;
  Json found = Json::array();
  for (const auto& [of, in, at, is_dated, cause, reason, triggered_by, state] :
       database_.query<TurbineId, std::uint64_t, std::int64_t, bool, Text, Text, Text, Text>(
           "SELECT turbine, cycle, at, is_dated, cause, reason, triggered_by, state FROM "
           "recordings "
           "WHERE turbine BETWEEN coalesce(?1, 0) AND coalesce(?1, 65535) AND "
           "cycle = coalesce(?2, cycle) ORDER BY at DESC, turbine LIMIT ?3",
           turbine, cycle, recordings_shown + 1)) {
    Json& each = found.emplace_back(Json{{"id", text_of(RecordingId{of, Cycle{in}})},
                                         {"turbine", of},
                                         {"cycle", in},
                                         {"state", state}});
    if (!cause.empty()) each["cause"] = cause;
    if (!reason.empty()) each["reason"] = reason;
    if (!triggered_by.empty()) each["triggered_by"] = triggered_by;
    put_date(each, timeline_.utc_ms(HistoryTime{at}, now_), is_dated);
  }
  return found;
}

}  // namespace tidal::gateway
