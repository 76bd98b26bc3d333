// Writes a ledger to its file without making the event loop wait. All entries that gather between
// two syncs form one commit. A failing disk is retried, and a damaged file is renamed and a new one
// started. The file is scrubbed at each opening and once a day: damage in a copy that nobody reads
// would otherwise show only on the day that the other copy is lost. A file counts as a copy once it
// has been scrubbed. Scrubbing a long one takes minutes, so for that the last day's scrub will do,
// as it does in a gateway that has not restarted. A file that takes no write is still read.
#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "gateway/http/event_loop.hpp"
#include "gateway/store/ledger_file.hpp"

namespace tidal::gateway {

// If no other gateway could bring back what a file loses, a loss must never go unnoticed. That
// takes a second sync for each write, of the file's count. Orders would expire if they waited for
// both.
enum class CountSync : std::uint8_t { never, with_each_write, in_background };

struct Retention {
  std::int64_t most_bytes = INT64_MAX;
  // Nothing expires for this long after this gateway stored it, or after a start, because the
  // writer's wall clock or its own may be wrong.
  Duration grace{};
  std::int64_t long_file_bytes = std::int64_t{256} << 20U;  // two seconds' scrubbing
  CountSync count_sync = CountSync::never;
};

class LedgerPersister {
 public:
  struct FileContents {
    VersionVector versions;
    std::int64_t last_tick = 0;
    std::vector<LogSegment> segments;
    bool was_scrubbed_lately = false;  // noted only of a long file
    std::optional<std::string> sync_failure;
  };

  // Called with the file's contents each time that it has been opened: at the start, after damage,
  // and after entries had to be dropped. The versions include entries still waiting to be written.
  using Opened = std::function<void(const FileContents&)>;

  LedgerPersister(EventLoop& loop, std::filesystem::path file, Retention retention, Opened opened);

  // `opened` gets the entries themselves only if this is called before the first `advance`.
  void want_segments() { wants_segments_ = true; }

  // Begins to open the file, and blocks until its highest tick has been read, which needs no sync.
  // Zero if that fails or takes longer than `patience`. Call this before the first `advance`.
  std::int64_t wait_for_last_tick(Duration patience);

  // It may wait for `patience`, in the hope of sharing a commit with later entries.
  void add(LogSegment segment, Duration patience = {});

  // Starts whatever work is due.
  void advance();

  // Runs `job` on the file, off the loop, after writing what has been added.
  template <typename Job, typename Done>
  void read(Job job, Done done, const Worker::Failed& failed) {
    reads_.emplace_back(
        [=, this] { worker_.run([this, job] { return on_file(job); }, done, failed); });
    advance();
  }

  [[nodiscard]] const VersionVector& synced() const { return synced_; }
  // What `read` finds. That is more than is synced if the disk has taken no write since the start.
  [[nodiscard]] const VersionVector& readable() const {
    return found_unsynced_ ? *found_unsynced_ : synced_;
  }
  // For CountSync::in_background: the writes so far, and how many of them have their count synced.
  [[nodiscard]] std::uint64_t writes_to_count() const { return writes_to_count_; }
  [[nodiscard]] std::uint64_t writes_counted() const { return writes_counted_; }
  // A segment that is not yet on the disk, and that follows on from these versions.
  [[nodiscard]] std::optional<LogSegment> unwritten_after(const VersionVector& versions) const;
  [[nodiscard]] bool needs_opening() const { return needs_opening_; }
  [[nodiscard]] bool holds(const VersionVector& versions) const;  // all these entries are synced
  [[nodiscard]] bool is_intact() const { return health_ == FileHealth::intact; }  // by a scrub
  [[nodiscard]] bool is_failing() const;
  [[nodiscard]] bool is_slow() const;    // it works, but its last write or this one has been long
  [[nodiscard]] bool is_behind() const;  // so peers should send it only new entries
  [[nodiscard]] std::size_t backlog() const { return reads_.size() + worker_.backlog(); }

  // How many entries were dropped unwritten since this was last asked.
  std::size_t take_dropped() { return std::exchange(dropped_, 0); }

 private:
  void open();
  void write();
  void note_synced();
  void sync_count();
  void prune();
  void scrub();
  void note_scrub();
  void fail(const std::string& why);

  // On the worker's thread.
  template <typename Job>
  auto on_file(const Job& job) {
    try {
      if (!file_) throw DiskError(path_.string() + " is not open", false);
      return job(*file_);
    } catch (const DiskError& error) {
      if (error.is_damage()) set_aside();
      throw;
    }
  }
  FileContents load(UtcTime utc, bool was_read);
  void set_aside();

  EventLoop& loop_;
  std::filesystem::path path_;
  Retention retention_;
  Opened opened_;
  bool wants_segments_ = false;
  LocalTime started_;
  UtcTime started_utc_;

  VersionVector synced_;
  std::optional<VersionVector> found_unsynced_;
  std::uint64_t writes_to_count_ = 0;
  std::uint64_t writes_counted_ = 0;
  LocalTime next_count_ = LocalTime::min();  // never, while a count is being synced
  int counted_opening_ = 0;
  bool has_count_failed_ = false;
  // How far the file had come at earlier times, oldest first, and before the grace began.
  std::deque<std::pair<LocalTime, VersionVector>> synced_lately_;
  VersionVector past_grace_;
  std::shared_ptr<const std::vector<LogSegment>> being_written_;
  std::vector<LogSegment> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  LocalTime write_due_;
  std::size_t dropped_ = 0;
  // These wait until `unwritten_` has gone to the worker.
  std::vector<std::function<void()>> reads_;
  std::optional<LocalTime> working_since_;
  Duration last_write_took_{};
  LocalTime next_retry_;
  LocalTime next_prune_;
  bool has_failed_ = false;

  enum class FileHealth : std::uint8_t { unknown, intact, damaged };
  FileHealth health_ = FileHealth::unknown;
  int openings_ = 0;  // so that the result of scrubbing an earlier file is ignored
  LocalTime next_scrub_ = LocalTime::max();

  std::atomic<bool> needs_opening_ = true;
  std::atomic<std::int64_t> found_tick_ = 0;
  std::optional<std::promise<void>>
      tick_awaited_;                // the worker takes it, and ends the wait by dropping it
  std::optional<LedgerFile> file_;  // used only on the worker's thread
  Worker worker_;
  Worker scrubber_;  // has its own connection, as scrubbing a long file takes minutes
  Worker counter_{loop_};
};

}  // namespace tidal::gateway
