// What the entries of formats 2 to 11 mean today, in a gateway's ledgers and in backups.
//
// Gateways take an entry's number to stand for its contents, and each migrates its own copy at its
// own time. So a new body depends on nothing but its entry, and no entry is added or dropped.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tidal::migration {

// In place of a format, all releases before format 12 wrote this into a backup's last line.
inline constexpr int old_backup_version = 1;

// An entry of the ledger `accounts`. No entry of the other ledgers changes.
struct LedgerRowV11 {
  std::int64_t log = 0;
  std::int64_t tick = 0;
  std::string kind;
  std::string body;
};

// A body that is already in today's form, or that no release could read, stays as it is.
std::string upgraded_body(std::string_view kind, std::int64_t utc_ms, const std::string& body);

// Converts one line of an old backup.
void upgrade_backup_line(nlohmann::json& line);

// The ids of the holders whose locks these entries leave open, by turbine. In doubt, a lock is
// open.
std::map<std::uint16_t, std::set<std::uint32_t>> open_locks(const std::vector<LedgerRowV11>& rows);

// An export order's entry, in today's form.
struct ExportOrderRow {
  std::pair<std::int64_t, std::int64_t> stamp;  // its tick and log
  std::string* body = nullptr;
};

// A site that went back from format 11 to 10 gave its later orders no ordinal. This gives one to
// each order that came after all the numbered ones, and so was in force.
void number_orders_since_rollback(const std::vector<ExportOrderRow>& orders);

}  // namespace tidal::migration
