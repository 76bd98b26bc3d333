// One gateway's copy of a ledger, in SQLite. Rows and marks carry a hash of themselves, because
// SQLite does not notice a changed byte, and that byte might undo a revocation. Every call waits
// for the disk, and may throw DiskError.
#pragma once

#include "gateway/ledger/rows.hpp"
#include "gateway/storage/database.hpp"

namespace tidal::gateway {

class LedgerFile {
 public:
  // Where an entry stands in order of time. Unlike a wall clock, ticks never go back.
  struct Position {
    std::int64_t tick = INT64_MAX;
    Life life = INT64_MAX;

    friend bool operator==(Position, Position) = default;
  };

  // An entry, and any that were annexed to it.
  struct Bundle {
    Position position;
    std::vector<LedgerRow> rows;
  };

  explicit LedgerFile(const std::filesystem::path& file);

  Watermarks marks();
  std::int64_t last_tick();

  // Returns once they are synced. One that would leave a gap is passed over.
  void write(const std::vector<Stretch>& stretches);

  // The next stretch of a life's entries; it is empty if there are no more.
  Stretch read(Life life, std::int64_t after);

  // Checks the whole file as well.
  void read_all(const std::function<void(Stretch)>& take);

  // Some of those that come before `end` and are dated no later than `until_utc_ms`, newest first;
  // none only if there are no more.
  std::vector<Bundle> read_before(Position end, std::int64_t until_utc_ms);

  // Drops some of the expired entries, and of the oldest if the file holds more than `most_bytes`.
  void prune(std::int64_t utc_ms, std::int64_t most_bytes);

 private:
  template <typename... Values>
  std::vector<std::pair<Position, LedgerRow>> select(std::string_view where,
                                                     const Values&... values);

  Database database_;
};

}  // namespace tidal::gateway
