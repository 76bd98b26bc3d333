#include "gateway/store/ledger_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "core/base/hash.hpp"
#include "os/store.hpp"

namespace tidal::gateway {
namespace {

using std::int64_t;

constexpr int rows_per_read = 200;
constexpr int rows_per_prune = 2'000;
constexpr const char* count_suffix = ".count";

constexpr std::array<std::string_view, 2> migrations{R"(
  CREATE TABLE marks (life INTEGER PRIMARY KEY, through INTEGER, seal INTEGER);
  CREATE TABLE entries (life INTEGER, number INTEGER, tick INTEGER, utc_ms INTEGER,
                        expires_utc_ms INTEGER, kind TEXT, body TEXT, seal INTEGER,
                        UNIQUE (life, number));
  CREATE INDEX entries_in_order ON entries (tick, life, number, utc_ms);
  CREATE INDEX entries_by_expiry ON entries (expires_utc_ms))",
                                                     "CREATE TABLE last_scrub (utc_ms INTEGER)"};

Hash checksum_of(LogId log, int64_t through) { return hash_of(std::array{log, through}); }

Hash checksum_of(LogId log, const LedgerRow& row) {
  const std::string text = fmt::format("{} {} {} {} {} {} {}", log, row.number, row.tick,
                                       row.utc_ms, row.expires_utc_ms, row.kind, row.body);
  return hash_bytes(std::as_bytes(std::span{text}));
}

void require_intact(bool is_intact) {
  if (!is_intact) throw DiskError("a ledger's file has been changed since it was written", true);
}

// A count that is left from a file which has gone says nothing about a new one.
std::filesystem::path count_file_of(const std::filesystem::path& file) {
  if (file.empty()) return {};
  std::filesystem::path count_file = file.string() + count_suffix;
  if (std::error_code error; !exists(file, error) && !error) remove(count_file, error);
  return count_file;
}

std::uint64_t count_of(const VersionVector& versions) {
  std::uint64_t count = 0;
  for (const auto& [log, through] : versions.by_log) count += static_cast<std::uint64_t>(through);
  return count;
}

std::string count_line(std::uint64_t count) {
  return fmt::format("{:020} {:020}", count, static_cast<std::uint64_t>(hash_of(count)));
}

// It is written in place, which even a full disk allows. It follows the sync of the entries, and so
// is never too high.
void write_count(const std::filesystem::path& file, std::uint64_t count) {
  std::fstream stream{file};
  if (!stream) stream.open(file, std::ios::out);
  if (!(stream << count_line(count) << std::flush)) {
    throw DiskError(file.string() + " cannot be written", false);
  }
}

void sync_name_of(const std::filesystem::path& file) {
  const std::filesystem::path folder = absolute(file).parent_path();
  if (!os::sync_folder_and_path(folder)) {
    throw DiskError(folder.string() + " cannot be synced", false);
  }
}

}  // namespace

LedgerFile::LedgerFile(const std::filesystem::path& file)
    : file_(file), count_file_(count_file_of(file)), database_(std::in_place, file, migrations) {}

// Opening drops what the failed sync has lost. That was never counted, and its batch is written
// again.
Database& LedgerFile::database() {
  if (!database_ || database_->needs_reopening()) database_.emplace(file_, migrations);
  return *database_;
}

void LedgerFile::sync_what_was_found() {
  if (count_file_.empty()) return;
  database().sync();
  sync_name_of(count_file_);
}

void sync_count_of(const std::filesystem::path& ledger, bool with_name) {
  if (ledger.empty()) return;
  const std::string file = ledger.string() + count_suffix;
  const os::Descriptor count{::open(file.c_str(), O_RDWR | O_CLOEXEC)};
  if (::fdatasync(count.number()) != 0) throw DiskError(file + " cannot be synced", false);
  if (with_name) sync_name_of(file);
}

void LedgerFile::sync_count() {
  sync_count_of(file_, !is_count_name_synced_);
  is_count_name_synced_ = true;
}

// A power cut may leave half of a count.
void LedgerFile::require_nothing_lost() {
  std::string line;
  std::getline(std::ifstream{count_file_}, line);
  const std::uint64_t count = std::strtoull(line.c_str(), nullptr, 10);
  require_intact(line != count_line(count) || count <= count_of(versions()));
}

VersionVector LedgerFile::versions() {
  VersionVector versions;
  for (const auto& [log, through, checksum] :
       database().query<LogId, int64_t, Hash>("SELECT life, through, seal FROM marks")) {
    require_intact(checksum == checksum_of(log, through));
    versions.by_log[log] = through;
  }
  return versions;
}

int64_t LedgerFile::last_tick() {
  const auto newest = select("TRUE ORDER BY tick DESC LIMIT 1");
  return newest.empty() ? 0 : newest.front().first.tick;
}

void LedgerFile::write(const std::vector<LogSegment>& segments) {
  VersionVector reached;
  database().transaction([&] {
    reached = versions();
    for (const LogSegment& segment : segments) {
      if (!reached.extend(segment)) continue;
      const LogId log = segment.log;
      for (const LedgerRow& row : segment.rows) {
        database().execute("INSERT OR IGNORE INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?)", log,
                           row.number, row.tick, row.utc_ms, row.expires_utc_ms, row.kind, row.body,
                           checksum_of(log, row));
      }
      database().execute("REPLACE INTO marks VALUES (?, ?, ?)", log, segment.through,
                         checksum_of(log, segment.through));
    }
  });
  database().sync();
  if (!count_file_.empty()) write_count(count_file_, count_of(reached));
}

template <typename... Values>
std::vector<std::pair<LedgerFile::Position, LedgerRow>> LedgerFile::select(
    std::string_view where, const Values&... values) {
  std::vector<std::pair<Position, LedgerRow>> rows;
  for (auto& [log, number, tick, utc_ms, expires_utc_ms, kind, body, checksum] :
       database().query<LogId, int64_t, int64_t, int64_t, int64_t, std::string, std::string, Hash>(
           fmt::format("SELECT * FROM entries WHERE {}", where), values...)) {
    LedgerRow row{number, tick, utc_ms, expires_utc_ms, std::move(kind), std::move(body)};
    require_intact(checksum == checksum_of(log, row));
    rows.emplace_back(Position{tick, log}, std::move(row));
  }
  return rows;
}

LogSegment LedgerFile::read(LogId log, int64_t after) {
  LogSegment segment{log, after, std::max(after, versions().of(log))};
  std::size_t bytes = 0;
  for (auto& [position, row] :
       select("life = ? AND number > ? ORDER BY number LIMIT ?", log, after, rows_per_read)) {
    bytes += bytes_of(row);
    segment.rows.push_back(std::move(row));
    if (bytes > segment_bytes || segment.rows.size() == rows_per_read) {
      segment.through = segment.rows.back().number;
      break;
    }
  }
  return segment;
}

void LedgerFile::read_all(const std::function<void(LogSegment)>& take) {
  require_intact(database().is_intact());
  for (const auto& [log, through] : versions().by_log) {
    for (int64_t after = 0; after < through;) {
      LogSegment segment = read(log, after);
      after = segment.through;
      take(std::move(segment));
    }
  }
}

std::vector<LedgerFile::RowGroup> LedgerFile::read_before(Position end, int64_t until_utc_ms) {
  auto rows = select(
      "(tick, life) < (?, ?) AND utc_ms <= ? "
      "ORDER BY tick DESC, life DESC, number DESC LIMIT ?",
      end.tick, end.log, until_utc_ms, rows_per_read);
  std::vector<RowGroup> groups;
  for (auto& [position, row] : rows) {
    if (groups.empty() || groups.back().position != position) groups.push_back({position});
    groups.back().rows.insert(groups.back().rows.begin(), std::move(row));
    // It may be incomplete.
  }
  if (rows.size() == rows_per_read && groups.size() > 1) groups.pop_back();
  return groups;
}

std::vector<LedgerRow> LedgerFile::read_at(int64_t tick) {
  std::vector<LedgerRow> rows;
  for (auto& [position, row] : select("tick = ?", tick)) rows.push_back(std::move(row));
  return rows;
}

void LedgerFile::drop_expired(int64_t utc_ms, const VersionVector& among) {
  auto expired = database().query<LogId, int64_t>(
      "SELECT life, number FROM entries WHERE expires_utc_ms < ? AND expires_utc_ms - utc_ms < ? "
      "ORDER BY expires_utc_ms LIMIT ?",
      utc_ms, forever / 1ms, rows_per_prune);
  std::erase_if(expired, [&](auto row) { return !among.includes(get<0>(row), get<1>(row)); });
  if (expired.empty()) return;
  database().transaction([&] {
    for (const auto& [log, number] : expired) {
      database().execute("DELETE FROM entries WHERE life = ? AND number = ?", log, number);
    }
  });
}

int64_t LedgerFile::bytes() {
  return get<0>(database()
                    .query<int64_t>("SELECT (page_count - freelist_count) * page_size FROM "
                                    "pragma_page_count, pragma_freelist_count, pragma_page_size")
                    .at(0));
}

std::optional<UtcTime> LedgerFile::last_scrub() {
  const auto rows = database().query<int64_t>("SELECT utc_ms FROM last_scrub");
  return rows.empty() ? std::nullopt : std::optional{UtcTime{1ms * get<0>(rows.front())}};
}

void LedgerFile::note_scrub(UtcTime at) {
  database().execute("REPLACE INTO last_scrub (rowid, utc_ms) VALUES (1, ?)", milliseconds_of(at));
}

void LedgerFile::drop_oldest(int64_t most_bytes) {
  if (bytes() <= most_bytes) return;
  database().execute(
      "DELETE FROM entries WHERE rowid IN (SELECT rowid FROM entries ORDER BY tick LIMIT ?)",
      rows_per_prune);
}

}  // namespace tidal::gateway
