#include "gateway/ledger/ledger_file.hpp"

#include <fmt/format.h>

#include <array>

#include "core/base/hash.hpp"

namespace tidal::gateway {
namespace {

using std::int64_t;

constexpr int rows_per_read = 200;
constexpr int rows_per_prune = 2'000;

constexpr std::array<std::string_view, 1> migrations{R"(
  CREATE TABLE marks (life INTEGER PRIMARY KEY, through INTEGER, seal INTEGER);
  CREATE TABLE entries (life INTEGER, number INTEGER, tick INTEGER, utc_ms INTEGER,
                        expires_utc_ms INTEGER, kind TEXT, body TEXT, seal INTEGER,
                        UNIQUE (life, number));
  CREATE INDEX entries_in_order ON entries (tick, life, number, utc_ms);
  CREATE INDEX entries_by_expiry ON entries (expires_utc_ms))"};

Hash seal_of(Life life, int64_t through) { return hash_of(std::array{life, through}); }

Hash seal_of(Life life, const LedgerRow& row) {
  const std::string text = fmt::format("{} {} {} {} {} {} {}", life, row.number, row.tick,
                                       row.utc_ms, row.expires_utc_ms, row.kind, row.body);
  return hash_bytes(std::as_bytes(std::span{text}));
}

void require_sound(bool is_sound) {
  if (!is_sound) throw DiskError("a ledger's file has been changed since it was written", true);
}

}  // namespace

LedgerFile::LedgerFile(const std::filesystem::path& file) : database_(file, migrations) {}

Watermarks LedgerFile::marks() {
  Watermarks marks;
  for (const auto& [life, through, seal] :
       database_.query<Life, int64_t, Hash>("SELECT life, through, seal FROM marks")) {
    require_sound(seal == seal_of(life, through));
    marks.by_life[life] = through;
  }
  return marks;
}

int64_t LedgerFile::last_tick() {
  const auto newest = select("TRUE ORDER BY tick DESC LIMIT 1");
  return newest.empty() ? 0 : newest.front().first.tick;
}

void LedgerFile::write(const std::vector<Stretch>& stretches) {
  database_.transaction([&] {
    Watermarks reached = marks();
    for (const Stretch& stretch : stretches) {
      if (!reached.extend(stretch)) continue;
      const Life life = stretch.life;
      for (const LedgerRow& row : stretch.rows) {
        database_.execute("INSERT OR IGNORE INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?)", life,
                          row.number, row.tick, row.utc_ms, row.expires_utc_ms, row.kind, row.body,
                          seal_of(life, row));
      }
      database_.execute("REPLACE INTO marks VALUES (?, ?, ?)", life, stretch.through,
                        seal_of(life, stretch.through));
    }
  });
  database_.sync();
}

template <typename... Values>
std::vector<std::pair<LedgerFile::Position, LedgerRow>> LedgerFile::select(
    std::string_view where, const Values&... values) {
  std::vector<std::pair<Position, LedgerRow>> rows;
  for (auto& [life, number, tick, utc_ms, expires_utc_ms, kind, body, seal] :
       database_.query<Life, int64_t, int64_t, int64_t, int64_t, std::string, std::string, Hash>(
           fmt::format("SELECT * FROM entries WHERE {}", where), values...)) {
    LedgerRow row{number, tick, utc_ms, expires_utc_ms, std::move(kind), std::move(body)};
    require_sound(seal == seal_of(life, row));
    rows.emplace_back(Position{tick, life}, std::move(row));
  }
  return rows;
}

Stretch LedgerFile::read(Life life, int64_t after) {
  Stretch stretch{life, after, std::max(after, marks().of(life))};
  std::size_t bytes = 0;
  for (auto& [position, row] :
       select("life = ? AND number > ? ORDER BY number LIMIT ?", life, after, rows_per_read)) {
    bytes += bytes_of(row);
    stretch.rows.push_back(std::move(row));
    if (bytes > stretch_bytes || stretch.rows.size() == rows_per_read) {
      stretch.through = stretch.rows.back().number;
      break;
    }
  }
  return stretch;
}

void LedgerFile::read_all(const std::function<void(Stretch)>& take) {
  require_sound(database_.is_sound());
  for (const auto& [life, through] : marks().by_life) {
    for (int64_t after = 0; after < through;) {
      Stretch stretch = read(life, after);
      after = stretch.through;
      take(std::move(stretch));
    }
  }
}

std::vector<LedgerFile::Bundle> LedgerFile::read_before(Position end, int64_t until_utc_ms) {
  auto rows = select(
      "(tick, life) < (?, ?) AND utc_ms <= ? "
      "ORDER BY tick DESC, life DESC, number DESC LIMIT ?",
      end.tick, end.life, until_utc_ms, rows_per_read);
  std::vector<Bundle> bundles;
  for (auto& [position, row] : rows) {
    if (bundles.empty() || bundles.back().position != position) bundles.push_back({position});
    bundles.back().rows.insert(bundles.back().rows.begin(), std::move(row));
  }
  if (rows.size() == rows_per_read && bundles.size() > 1) bundles.pop_back();  // it may be cut
  return bundles;
}

void LedgerFile::prune(int64_t utc_ms, int64_t most_bytes) {
  database_.execute(
      "DELETE FROM entries WHERE rowid IN "
      "(SELECT rowid FROM entries WHERE expires_utc_ms < ? LIMIT ?)",
      utc_ms, rows_per_prune);
  const auto [bytes] = database_
                           .query<int64_t>(
                               "SELECT (page_count - freelist_count) * page_size FROM "
                               "pragma_page_count, pragma_freelist_count, pragma_page_size")
                           .at(0);
  if (bytes <= most_bytes) return;
  database_.execute(
      "DELETE FROM entries WHERE rowid IN (SELECT rowid FROM entries ORDER BY tick LIMIT ?)",
      rows_per_prune);
}

}  // namespace tidal::gateway
