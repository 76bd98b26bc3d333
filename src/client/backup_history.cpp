#include "client/backup_history.hpp"

#include <fmt/format.h>

#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/shift/webhook.hpp"

namespace tidal::gateway {

using Json = nlohmann::json;

namespace {

constexpr const char* restore_kind = "restore";
constexpr const char* replaces_password = "replaces_password";  // in each since format 14

bool has(const LatestEntries::Brought& brought, const LatestEntries::Latest& entry) {
  return std::ranges::any_of(brought, [&](const LogSegment& each) {
    return each.log == entry.stamp.log && each.after < entry.row.number &&
           entry.row.number <= each.through;
  });
}

// As the status of the export limit names it.
std::string name_of_order(LamportStamp stamp) {
  return fmt::format("{:x}-{:x}", stamp.tick, stamp.log);
}

}  // namespace

// Each row is cut down to its subject, since a repeat must change nothing else.
void LatestEntries::add(const LogSegment& segment) {
  alarms.add(segment);
  tokens.add(segment);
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
    if (is_export_order(row)) export_orders.push_back({stamp, stamp, {.number = row.number}});
    if (row.kind == restore_kind) restores.push_back(Json::parse(row.body));
    if (row.kind != "account") continue;
    const Json body = Json::parse(row.body);
    const std::string id = body.at("id");
    if (body.contains("name")) {
      names.insert(body["name"].get<std::string>());
      note("name " + body["name"].get<std::string>(), stamp,
           {{"id", id}, {"name", body["name"]}, {"apart", body.value("apart", false)}});
    }
    if (body.contains("password_hash")) {
      const Json reset = body.value("after_reset", Json{stamp.tick, stamp.log});
      Json password{{"id", id},
                    {"password_hash", body["password_hash"]},
                    {"spared_session", body.value("spared_session", "")}};
      if (body.contains(replaces_password)) password[replaces_password] = body[replaces_password];
      note("password " + id, {reset.at(0), reset.at(1)}, password);
    }
  }
}

const LatestEntries::Latest* LatestEntries::find(const std::string& subject) const {
  const auto found = by_subject.find(subject);
  return found == by_subject.end() ? nullptr : &found->second;
}

std::string LatestEntries::account_named(const std::string& name) const {
  const Latest* entry = find("name " + name);
  return entry == nullptr ? "" : Json::parse(entry->row.body).at("id").get<std::string>();
}

bool LatestEntries::was_restored(const Latest& entry) const {
  return std::ranges::any_of(restores, [&](const Brought& each) { return has(each, entry); });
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

void BackupHistory::drop_past(LogSegment& segment) const { orders_.drop_replaced(segment); }

const LatestEntries::Latest* BackupHistory::outranking(const std::string& subject,
                                                       const LatestEntries::Latest& theirs) const {
  const auto own = latest_.by_subject.find(subject);
  if (own == latest_.by_subject.end() || own->second.stamp <= theirs.stamp) return nullptr;
  return versions_.includes(theirs.stamp.log, theirs.row.number) ? nullptr : &own->second;
}

// The backup's entry is no later than the backup, whatever date a clock that was ahead has given
// it.
bool BackupHistory::is_dated_before(const LedgerRow& theirs, const LedgerRow& own,
                                    UtcTime now) const {
  return theirs.utc_ms < std::min(own.utc_ms, milliseconds_of(taken_at_.value_or(now))) &&
         own.utc_ms <= milliseconds_of(now);
}

// What the gateways have may also be from another backup, and then the later date wins.
LogSegment BackupHistory::repeats_of(const LatestEntries& at_gateways, UtcTime now) const {
  LogSegment repeats{LocalLog{}.id()};
  for (const auto& [subject, theirs] : at_gateways.by_subject) {
    const LatestEntries::Latest* own = outranking(subject, theirs);
    if (own == nullptr) continue;
    if (is_dated_before(theirs.row, own->row, now) && at_gateways.was_restored(theirs)) continue;
    LedgerRow& repeat = repeats.rows.emplace_back(theirs.row);
    repeat.number = ++repeats.through;
    repeat.tick = own->stamp.tick + 1;
  }
  return repeats;
}

// A log that the backup has is one of its own history, so the rest of that is later.
bool BackupHistory::may_be_older(const LatestEntries& at_gateways,
                                 const LatestEntries::Latest* theirs,
                                 const LatestEntries::Latest* own, UtcTime now) const {
  return theirs != nullptr && own != nullptr && !at_gateways.was_restored(*theirs) &&
         versions_.of(theirs->stamp.log) == 0 && is_dated_before(theirs->row, own->row, now);
}

bool BackupHistory::doubts_webhook(const LatestEntries& at_gateways, UtcTime now) const {
  return may_be_older(at_gateways, at_gateways.find(webhook_settings_kind),
                      latest_.find(webhook_settings_kind), now);
}

// Every tidal that can read a backup of format 14 records its restore. So a password of that format
// is never in doubt, and one that is set after this stays, however slow the gateways' clocks are.
std::vector<std::string> BackupHistory::void_doubtful_passwords(const LatestEntries& at_gateways,
                                                                UtcTime now,
                                                                LogSegment& repeats) const {
  std::vector<std::string> names;
  for (const std::string& name : latest_.names) {
    const std::string id = at_gateways.account_named(name);
    const LatestEntries::Latest* theirs = at_gateways.find("password " + id);
    if (theirs == nullptr || at_gateways.tokens.is_revoked(id)) continue;
    const Json body = Json::parse(theirs->row.body);
    const LatestEntries::Latest* own = latest_.find("password " + latest_.account_named(name));
    const bool is_doubtful =
        !body.contains(replaces_password) && may_be_older(at_gateways, theirs, own, now);
    if (is_doubtful || body.value("password_hash", "").empty()) names.push_back(name);
    if (!is_doubtful) continue;
    LedgerRow& row = repeats.rows.emplace_back(theirs->row);
    row.number = ++repeats.through;
    row.tick = std::max(theirs->stamp.tick, own->stamp.tick) + 2;  // above a repeat of it too
    row.body = Json{{"id", id}, {"password_hash", ""}, {replaces_password, true}}.dump();
  }
  return names;
}

void BackupHistory::add_orphaned_tokens(const LatestEntries& at_gateways,
                                        LogSegment& repeats) const {
  LatestEntries repeated = at_gateways;
  repeated.add(repeats);
  for (const std::string& name : latest_.names) {
    const LatestEntries::Latest* theirs = repeated.find("name " + name);
    const std::string owner = latest_.account_named(name);
    const std::string heir = repeated.account_named(name);
    if (theirs == nullptr || owner == heir || theirs->stamp < latest_.find("name " + name)->stamp)
      continue;
    latest_.tokens.hand_over(owner, heir, at_gateways.tokens, repeats);
  }
}

std::vector<std::string> BackupHistory::export_orders_of_other_backups(
    const LatestEntries& at_gateways) const {
  std::vector<std::string> names;
  for (const LatestEntries::Brought& brought : at_gateways.restores) {
    const auto is_known = [&](const LogSegment& each) { return versions_.of(each.log) > 0; };
    if (std::ranges::any_of(brought, is_known)) continue;
    for (const LatestEntries::Latest& order : at_gateways.export_orders) {
      if (has(brought, order)) names.push_back(name_of_order(order.stamp));
    }
  }
  return names;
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
