#include "client/backup_history.hpp"

#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/maintenance/noted_drains.hpp"
#include "gateway/shift/webhook.hpp"

namespace tidal::gateway {

using Json = nlohmann::json;

namespace {

constexpr const char* restore_kind = "restore";

}  // namespace

// Each row is cut down to its subject, since a repeat must change nothing else.
void LatestEntries::add(const LogSegment& segment) {
  alarms.add(segment);
  versions.extend(segment);
  for (const LedgerRow& row : segment.rows) {
    const LamportStamp stamp{row.tick, segment.log};
    const auto note = [&](const std::string& subject, LamportStamp rank, const Json& body) {
      Latest& latest = by_subject[subject];
      if (std::tie(rank, stamp) <= std::tie(latest.rank, latest.stamp)) return;
      latest = {rank, stamp, row};
      latest.row.body = body.dump();
    };
    if (row.kind == webhook_settings_kind) note(row.kind, stamp, Json::parse(row.body));
    if (row.kind == restore_kind) {
      for (const Json& brought : Json::parse(row.body)) restored.push_back(brought);
    }
    if (row.kind != "account") continue;
    const Json body = Json::parse(row.body);
    const std::string id = body.at("id");
    if (body.contains("name")) {
      note("name " + body["name"].get<std::string>(), stamp,
           {{"id", id}, {"name", body["name"]}, {"apart", body.value("apart", false)}});
    }
    if (body.contains("password_hash")) {
      const Json reset = body.value("after_reset", Json{stamp.tick, stamp.log});
      note("password " + id, {reset.at(0), reset.at(1)},
           {{"id", id},
            {"password_hash", body["password_hash"]},
            {"spared_session", body.value("spared_session", "")}});
    }
  }
}

bool LatestEntries::was_restored(const Latest& entry) const {
  return std::ranges::any_of(restored, [&](const LogSegment& brought) {
    return brought.log == entry.stamp.log && brought.after < entry.row.number &&
           entry.row.number <= brought.through;
  });
}

void BackupHistory::add_record_of_restore(const LatestEntries& at_gateways, LogSegment& log) const {
  std::vector<LogSegment> brought;
  for (const auto& [id, through] : versions_.by_log) {
    const std::int64_t held = at_gateways.versions.of(id);
    if (held < through) brought.push_back({id, held, through});
  }
  if (brought.empty()) return;
  log.rows.push_back({.number = ++log.through,
                      .expires_utc_ms = forever / 1ms,
                      .kind = restore_kind,
                      .body = Json(brought).dump()});
}

void BackupHistory::add(const LogSegment& segment) {
  versions_.extend(segment);
  latest_.add(segment);
  orders_.add(segment);
}

void BackupHistory::drop_past(LogSegment& segment) const {
  orders_.drop_replaced(segment);
  std::erase_if(segment.rows, [](const LedgerRow& row) { return row.kind == noted_drain_kind; });
}

// What the gateways have may also be from another backup, and then the later date wins. The
// backup's entry is no later than the backup, whatever date a clock that was ahead has given it.
LogSegment BackupHistory::repeats_of(const LatestEntries& at_gateways, UtcTime now) const {
  LogSegment repeats{LocalLog{}.id()};
  for (const auto& [subject, theirs] : at_gateways.by_subject) {
    const auto found = latest_.by_subject.find(subject);
    if (found == latest_.by_subject.end()) continue;
    const auto& [rank, stamp, row] = found->second;
    if (stamp <= theirs.stamp || versions_.includes(theirs.stamp.log, theirs.row.number)) continue;
    const std::int64_t latest_ms = std::min(row.utc_ms, milliseconds_of(taken_at_.value_or(now)));
    const bool is_earlier = theirs.row.utc_ms < latest_ms && row.utc_ms <= milliseconds_of(now);
    if (is_earlier && at_gateways.was_restored(theirs)) continue;
    LedgerRow& repeat = repeats.rows.emplace_back(theirs.row);
    repeat.number = ++repeats.through;
    repeat.tick = stamp.tick + 1;
  }
  return repeats;
}

Json request_to_restore(const Json& lock) {
  std::string holder = lock.at("holder");
  if (has_control_characters(holder)) holder = unknown_holder(lock_id_of(holder));
  std::string reason;
  for (const char byte : lock.value("reason", "restored from a backup")) {
    // U+0080 to U+009F take two bytes, of which the first is this one.
    if (reason.ends_with('\xC2') && static_cast<unsigned char>(byte) < 0xA0) {
      reason.back() = '?';
    } else {
      reason.push_back(byte);
    }
  }
  Json body{
      {"turbines", Json::array({lock.at("turbine")})}, {"holder", holder}, {"reason", reason}};
  if (lock.contains("since_utc_ms")) body["since_utc_ms"] = lock["since_utc_ms"];
  return body;
}

}  // namespace tidal::gateway
