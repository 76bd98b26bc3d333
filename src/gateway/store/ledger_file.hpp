// One gateway's copy of a ledger, in SQLite. Every row has a checksum, because SQLite does not
// notice a changed byte, and that byte might undo a revocation. Every call waits for the disk, and
// may throw DiskError.
#pragma once

#include "gateway/store/database.hpp"
#include "gateway/store/log.hpp"

namespace tidal::gateway {

class LedgerFile {
 public:
  // Where an entry stands in order of time. Unlike a wall clock, ticks never go back.
  struct Position {
    std::int64_t tick = INT64_MAX;
    LogId log = INT64_MAX;

    friend bool operator==(Position, Position) = default;
  };

  // An entry, and any that are linked to it.
  struct RowGroup {
    Position position;
    std::vector<LedgerRow> rows;
  };

  explicit LedgerFile(const std::filesystem::path& file);

  VersionVector versions();
  std::int64_t last_tick();

  // SQLite takes a damaged frame for the end of its write-ahead log, and silently forgets every
  // commit from there on. So the number of entries ever written is kept in FILE.count as well, and
  // this finds the file damaged if it has fewer.
  void require_nothing_lost();

  // An earlier process may have died between a commit and its sync, and a new file's name is not
  // durable yet. Call this before counting on either.
  void sync_what_was_found();

  // Returns once they are synced. A segment that would leave a gap is skipped.
  void write(const std::vector<LogSegment>& segments);

  // Without this, a power cut may leave FILE.count short of the last writes.
  void sync_count();

  // The next segment of a log; it is empty if there are no more entries.
  LogSegment read(LogId log, std::int64_t after);

  // Checks the whole file as well.
  void read_all(const std::function<void(LogSegment)>& take);

  // Some of the entries that come before `end` and are dated no later than `until_utc_ms`, newest
  // first. Empty only if there are no more.
  std::vector<RowGroup> read_before(Position end, std::int64_t until_utc_ms);

  // The entries with this tick, of any log.
  std::vector<LedgerRow> read_at(std::int64_t tick);

  // Each drops only some at a time: the expired ones `among` these, and the oldest if the file
  // holds more than `most_bytes`.
  void drop_expired(std::int64_t utc_ms, const VersionVector& among);
  void drop_oldest(std::int64_t most_bytes);

  std::int64_t bytes();

  // When the whole file was last found intact.
  std::optional<UtcTime> last_scrub();
  void note_scrub(UtcTime at);

 private:
  Database& database();

  template <typename... Values>
  std::vector<std::pair<Position, LedgerRow>> select(std::string_view where,
                                                     const Values&... values);

  std::filesystem::path file_;
  std::filesystem::path count_file_;  // empty for a ledger in memory
  bool is_count_name_synced_ = false;
  std::optional<Database> database_;
};

// As LedgerFile::sync_count, from any thread. The count's name needs syncing only once.
void sync_count_of(const std::filesystem::path& ledger, bool with_name);

}  // namespace tidal::gateway
