#include "migration/folders/gateway_files.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <deque>

#include "gateway/locks/witness_file.hpp"
#include "gateway/store/database.hpp"
#include "migration/ledger_rows.hpp"
#include "migration/old_codec.hpp"
#include "migration/to_live.hpp"
#include "os/system.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;
using gateway::Database;
using gateway::DiskError;
using std::int64_t;

constexpr std::array database_names{"accounts.db", "audit.db", "idempotency.db", "history.db",
                                    "energy.db"};

// Format 10 kept no spans, so this makes one of each row, with readings that count back from the
// last. A row that was not metered throughout lacks its beginning, since its disk was new.
constexpr std::array add_energy_spans{
    R"(CREATE TABLE spans (start_ms INT, turbine INT, from_ms INT, from_cycle INT, from_j INT,
                           to_ms INT, to_cycle INT, to_j INT, energy_j INT, is_metered INT,
                           PRIMARY KEY (start_ms, turbine, from_ms, from_cycle)) WITHOUT ROWID)",
    R"(CREATE TABLE gaps (start_ms INT, turbine INT, from_ms INT, from_cycle INT, from_j INT,
                          to_ms INT, to_cycle INT, to_j INT, energy_j INT, is_metered INT))",
    "CREATE INDEX gaps_by_turbine ON gaps (turbine, to_ms)",
    "CREATE TABLE first_readings (turbine INTEGER PRIMARY KEY, utc_ms INT, cycle INT, energy_j "
    "INT)",
    "CREATE TABLE retirements (turbine INTEGER PRIMARY KEY, utc_ms INT)",
    R"(INSERT INTO spans
       SELECT start_ms, turbine, max(start_ms, to_ms - max(metered_ms, 1)), 0,
              max(to_j - energy_j, 0), to_ms, 0, max(to_j, 0), energy_j, 1
       FROM (SELECT start_ms, turbine, totals.energy_j, metered_ms,
                    max(min(start_ms + 600000, utc_ms), start_ms + 1) AS to_ms,
                    meters.energy_j + totals.energy_j - sum(totals.energy_j)
                      OVER (PARTITION BY turbine ORDER BY start_ms DESC) AS to_j
             FROM totals JOIN meters USING (turbine) WHERE length_s = 600))",
    R"(INSERT INTO first_readings
       SELECT turbine, coalesce(from_ms, utc_ms), 0, coalesce(from_j, energy_j) FROM meters
       LEFT JOIN (SELECT turbine, min(from_ms) AS from_ms, from_j FROM spans GROUP BY turbine)
       USING (turbine))"};

// Leaves the file as the first step of today's schema would have made it.
void convert_energy(Database& database) {
  if (database.schema_steps() == 1) {
    for (const char* statement : add_energy_spans) database.execute(statement);
  }
  for (const char* unused : {"is_copied", "surplus_j", "unread_ms"}) {
    database.execute(fmt::format("ALTER TABLE totals DROP COLUMN {}", unused));
  }
  database.execute("PRAGMA user_version = 1");
}

// The ledger was where a gateway knew of locks that a unit's disks might have lost. An entry that
// the witness already has is from after the upgrade, or from an attempt that was cut short.
void hand_locks_to_witness(const fs::path& folder, const std::vector<LedgerRowV11>& rows) {
  gateway::WitnessFile file{folder};
  gateway::WitnessCopies copies;
  try {
    copies = file.load();
  } catch (const std::runtime_error& error) {
    throw DiskError(error.what(), false);
  }
  gateway::WitnessChanges changes;
  for (const auto& [turbine, holders] : open_locks(rows)) {
    copies.resize(std::max<std::size_t>(copies.size(), turbine + 1));
    gateway::WitnessEntry& entry = changes.emplace_back(turbine, copies[turbine]).second.entry;
    if (entry != gateway::WitnessEntry{}) continue;
    entry = {.seal = first_seal, .is_inherited = true};
    for (const std::uint32_t holder : holders) {
      Locks& locks = entry.values.locks.held.full() ? entry.added : entry.values.locks.held;
      if (!locks.full()) locks.push_back(LockId{holder});
    }
  }
  if (!changes.empty() && !file.save(changes))
    throw DiskError("its locks cannot be saved for the witness", false);
}

int64_t checksum_of(const std::string& row) {
  return static_cast<int64_t>(XXH3_64bits(row.data(), row.size()));
}

// A row's checksum must be checked before it is made anew, or damage would become the truth. The
// locks of the intact rows are witnessed all the same.
void convert_accounts(Database& database, const fs::path& folder) {
  struct UpgradedRow {
    int64_t number = 0;
    std::string fields;  // all but the body, as the checksum covers them
    std::string body;
  };
  std::vector<LedgerRowV11> rows;
  std::deque<UpgradedRow> upgraded;
  std::vector<ExportOrderRow> orders;
  bool is_damaged = false;
  for (const auto& [log, number, tick, utc_ms, expires_utc_ms, kind, body, checksum] :
       database.query<int64_t, int64_t, int64_t, int64_t, int64_t, std::string, std::string,
                      int64_t>("SELECT * FROM entries")) {
    const std::string fields =
        fmt::format("{} {} {} {} {} {} ", log, number, tick, utc_ms, expires_utc_ms, kind);
    if (checksum != checksum_of(fields + body)) {
      is_damaged = true;
      continue;
    }
    rows.push_back({log, tick, kind, body});
    upgraded.push_back({number, fields, upgraded_body(kind, utc_ms, body)});
    if (kind == "export_limit") orders.push_back({{tick, log}, &upgraded.back().body});
  }
  number_orders_since_rollback(orders);
  for (std::size_t nth = 0; nth < rows.size(); ++nth) {
    const auto& [number, fields, body] = upgraded[nth];
    if (body == rows[nth].body) continue;
    database.execute("UPDATE entries SET body = ?, seal = ? WHERE life = ? AND number = ?", body,
                     checksum_of(fields + body), rows[nth].log, number);
  }
  hand_locks_to_witness(folder, rows);
  if (is_damaged) throw DiskError("an entry has been changed", true);
}

// None if the file is missing, empty or unreadable, all of which the gateway itself deals with.
std::optional<int> format_of(const fs::path& file) try {
  if (std::error_code absent; !fs::exists(file, absent)) return std::nullopt;
  Database database = Database::open_as_it_is(file);
  if (database.schema_steps() == 0) return std::nullopt;
  return database.format().value_or(unmarked_format);
} catch (const DiskError&) {
  return std::nullopt;
}

// The exclusive lock fails while an earlier release's gateway still has the file open.
void convert(const fs::path& file) {
  Database database = Database::open_as_it_is(file);
  database.execute("PRAGMA locking_mode = EXCLUSIVE");
  database.execute("PRAGMA synchronous = FULL");
  database.transaction([&] {
    if (database.format()) return;  // by another supervisor, since we looked
    if (file.filename() == "accounts.db") convert_accounts(database, file.parent_path());
    if (file.filename() == "energy.db") convert_energy(database);
    database.mark_format();
  });
}

}  // namespace

std::set<int> database_formats(const fs::path& folder) {
  std::set<int> formats;
  for (const char* name : database_names) {
    if (const std::optional<int> format = format_of(folder / name)) formats.insert(*format);
  }
  return formats;
}

void migrate_databases(const fs::path& folder) {
  for (const char* name : database_names) {
    const fs::path file = folder / name;
    try {
      if (format_of(file) == unmarked_format) convert(file);
    } catch (const DiskError& error) {
      os::warn(fmt::format("cannot convert {0} to this release's format: {1}; {2}", file.string(),
                           error.what(),
                           error.is_damage() ? "it is kept as .damaged, and a new one is started"
                                             : "mend its disk, and restart the gateway"));
      if (error.is_damage()) Database::set_aside(file);
    }
  }
}

}  // namespace tidal::migration
