// Reads every turbine ten times a second, and keeps the energy log on a thread of its own, so that
// a slow or broken disk costs a gap and nothing else. The syncs that readers ask for have a second
// thread, so that they hold up no write.
#pragma once

#include "gateway/energy/energy_log.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class EnergyRecorder {
 public:
  // With no folder, the log is kept in memory. The ledger tells the other gateways' clocks.
  EnergyRecorder(const ArrayView& array, EventLoop& loop, const std::filesystem::path& folder,
                 const Ledger& ledger);

  // Does nothing until a reading is due.
  void advance();

  [[nodiscard]] bool is_failing() const { return is_failing_; }
  [[nodiscard]] int reopenings() const { return log_.reopenings(); }

  // The wall clock, unless the other gateways outvote it. A step counts only once it has lasted for
  // a minute.
  [[nodiscard]] UtcTime utc() const { return utc_of(loop_.now()); }

  // Readers may fill only half of the queue, so that they cannot cause a gap.
  [[nodiscard]] bool has_room() const {
    return worker_.backlog() < most_jobs / 2 && waiters_.size() < most_jobs / 2;
  }

  // Like Worker::run, for a job that takes the log. It finds every reading so far in there.
  void with_log(auto job, auto done, Worker::Failed failed) {
    write();
    worker_.run(
        [this, job = std::move(job)] {
          log_.write_deferred();
          return job(log_);
        },
        std::move(done), std::move(failed));
  }

  // Calls `synced` once all that finished jobs have read would survive a power cut, or `failed` if
  // the disk fails or takes too long. All who ask during one sync share the next.
  void after_sync(std::function<void()> synced, Worker::Failed failed);

 private:
  static constexpr std::size_t most_jobs = 200;

  struct SyncWaiter {
    std::uint64_t sync = 0;  // the number of the first that begins after it asked
    LocalTime deadline;
    std::function<void()> synced;
    Worker::Failed failed;
  };

  [[nodiscard]] UtcTime utc_of(LocalTime time) const {
    return agreed_utc_ + std::chrono::floor<UtcTime::duration>(time - agreed_at_);
  }
  void follow_wall_clock(LocalTime now);
  void note_retirements();
  void write();
  void start_sync();
  void end_sync(const std::optional<std::string>& failure);
  SyncWaiter take_waiter();

  const ArrayView& array_;
  EventLoop& loop_;
  const Ledger& ledger_;
  LocalTime agreed_at_ = loop_.now();  // when the wall clock was last followed
  UtcTime agreed_utc_ = loop_.utc();
  std::vector<TurbineId> retired_ = array_.numbers().retired;  // that need no noting
  std::vector<EnergyReader> readers_;                          // by turbine
  std::vector<std::vector<EnergyReading>> unwritten_;          // likewise
  LocalTime reading_due_;
  LocalTime write_due_;
  bool is_failing_ = false;
  std::deque<SyncWaiter> waiters_;  // oldest first
  std::uint64_t syncs_begun_ = 0;
  bool is_syncing_ = false;
  std::shared_ptr<const TurbineTypes> types_ = array_.shared_types();  // that the log has
  EnergyLog log_;
  Worker worker_;
  Worker syncer_;
};

}  // namespace tidal::gateway
