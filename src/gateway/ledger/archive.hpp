// A ledger's file as the loop sees it: something to hand entries to, that never makes it wait.
// Whatever gathers between two syncs is one commit. A disk that fails is tried again, and a damaged
// file is set aside and a new one begun. Damage is looked for, at each opening and once a day: in a
// copy that nobody reads, it would otherwise show on the day that the other copy is lost.
#pragma once

#include <atomic>
#include <optional>

#include "gateway/ledger/ledger_file.hpp"
#include "gateway/storage/worker.hpp"

namespace tidal::gateway {

struct Retention {
  std::int64_t most_bytes = INT64_MAX;
  // Nothing expires for this long after a start, when the wall clock may be wrong.
  Duration grace{};
};

class Archive {
 public:
  struct Contents {
    Watermarks marks;
    std::int64_t last_tick = 0;
    std::vector<Stretch> stretches;
  };

  // Hears what the file holds each time that it has been opened: at first, and after damage or
  // after entries had to be dropped. Those still waiting to be written are in the marks.
  using Opened = std::function<void(const Contents&)>;

  Archive(Loop& loop, std::filesystem::path file, Retention retention, Opened opened);

  // Stretches are passed to `opened` only if this is called before the first `advance`.
  void want_stretches() { wants_stretches_ = true; }

  void add(Stretch stretch);

  // Starts whatever work is due. In a hurry, it does not wait for more entries to gather.
  void advance(bool in_a_hurry);

  // Runs `job` on the file, off the loop, after writing what has been added.
  template <typename Job, typename Done>
  void read(Job job, Done done, const Worker::Failed& failed) {
    reads_.emplace_back(
        [=, this] { worker_.run([this, job] { return on_file(job); }, done, failed); });
    advance(/*in_a_hurry=*/true);
  }

  [[nodiscard]] const Watermarks& synced() const { return synced_; }
  // Whether all of these are synced, to a file that has been read through and found sound.
  [[nodiscard]] bool holds(const Watermarks& marks) const;
  [[nodiscard]] bool is_failing() const;
  [[nodiscard]] bool is_behind() const;  // so it should be sent only what cannot wait
  [[nodiscard]] std::size_t backlog() const { return reads_.size() + worker_.backlog(); }

  // How many entries were dropped unwritten since this was last asked.
  std::size_t take_dropped() { return std::exchange(dropped_, 0); }

 private:
  void open();
  void write();
  void prune();
  void check();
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
  void set_aside();

  Loop& loop_;
  std::filesystem::path path_;
  Retention retention_;
  Opened opened_;
  bool wants_stretches_ = false;
  LocalTime started_;
  UtcTime started_utc_;

  Watermarks synced_;
  std::vector<Stretch> unwritten_;
  std::size_t unwritten_bytes_ = 0;
  std::size_t dropped_ = 0;
  std::vector<std::function<void()>>
      reads_;  // which wait until `unwritten_` has gone to the worker
  std::optional<LocalTime> working_since_;
  LocalTime next_write_;
  LocalTime next_prune_;
  bool has_failed_ = false;

  enum class Health : std::uint8_t { unknown, sound, damaged };
  Health health_ = Health::unknown;
  int openings_ = 0;  // so that the verdict on an earlier file is ignored
  LocalTime next_check_ = LocalTime::max();

  std::atomic<bool> needs_opening_ = true;
  std::optional<LedgerFile> file_;  // the worker's alone
  Worker worker_;
  Worker checker_;  // has a connection of its own, as a long file takes minutes
};

}  // namespace tidal::gateway
