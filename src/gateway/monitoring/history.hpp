// One gateway's history, in a database of its own, so that no trouble with it reaches the ledger.
// It commits once a second. It syncs a stop and its recording at once, but the rest only every ten
// seconds, since controllers may be saving setpoints on the same disk.
//
// Every call to History may wait for the disk, and throws if that fails. The next call tries again.
#pragma once

#include <filesystem>

#include "gateway/http/event_loop.hpp"
#include "gateway/monitoring/events.hpp"
#include "gateway/monitoring/signal_trends.hpp"
#include "gateway/monitoring/stored_recordings.hpp"
#include "gateway/monitoring/timeline.hpp"
#include "gateway/monitoring/unit_anchors.hpp"

namespace tidal::gateway {

struct HistoryQuery {
  std::optional<TurbineId> turbine;  // or else the array
  UtcTime from;
  UtcTime to;
  std::int64_t most_points = 0;
};

class History {
 public:
  using Json = nlohmann::ordered_json;

  explicit History(std::filesystem::path file, TurbineTypes types = {})
      : file_(std::move(file)), types_(std::make_shared<const TurbineTypes>(std::move(types))) {}

  // Returns whether it wrote anything. Batches are buffered until their second is over.
  bool record(HistoryBatch batch);

  // As spec/openapi.json describes them. `stop` is null if there is none.
  Json history(const HistoryQuery& query, const ClockReadings& now);
  Json signal_history(const HistoryQuery& query, const SignalCatalog& catalog,
                      const ClockReadings& now);
  Json stops(std::optional<TurbineId> turbine, const ClockReadings& now);
  Json stop(TurbineId turbine, Cycle since, const ClockReadings& now);
  Json time_of(Cycle cycle, const ClockReadings& now);
  StoredRecordings recordings(const ClockReadings& now);

  // For any thread. It grows with each stop whose recording is then awaited.
  [[nodiscard]] std::uint64_t new_stops() const { return new_stops_; }

 private:
  struct OpenFile {
    OpenFile(const std::filesystem::path& file, const ClockReadings& now);

    Database database;
    Timeline timeline;
    UnitAnchors anchors{database, timeline};
  };

  OpenFile& open(const ClockReadings& now);
  void write(std::vector<HistoryBatch> batches);
  Json select_stops(std::optional<TurbineId> turbine, std::optional<std::uint64_t> since,
                    const ClockReadings& now);

  std::filesystem::path file_;
  std::shared_ptr<const TurbineTypes> types_;  // of the last batch that had any
  std::optional<OpenFile> open_;
  std::vector<HistoryBatch> unwritten_;  // all of one second
  SignalTrends signal_trends_;
  LocalTime prune_at_;
  LocalTime sync_at_;
  std::atomic<std::uint64_t> new_stops_ = 0;
};

// Runs History on a thread of its own, so that a slow, full or broken disk costs history and
// nothing else.
class Historian {
 public:
  // With no folder, history is kept in memory.
  Historian(EventLoop& loop, const std::filesystem::path& folder)
      : history_(folder.empty() ? folder : folder / "history.db"), worker_(loop) {}

  void record(HistoryBatch batch);
  [[nodiscard]] bool is_failing() const { return is_failing_; }
  [[nodiscard]] std::uint64_t new_stops() const { return history_.new_stops(); }

  // Readers may fill only half of the queue, so that they cannot cause a gap in the record.
  [[nodiscard]] bool has_room_to_read() const { return worker_.backlog() < most_jobs / 2; }

  // Like Worker::run, for a job that takes the History.
  void read(auto job, auto done, Worker::Failed failed) {
    worker_.run([this, job = std::move(job)] { return job(history_); }, std::move(done),
                std::move(failed));
  }

 private:
  static constexpr std::size_t most_jobs = 200;

  bool is_failing_ = false;
  History history_;
  Worker worker_;
};

}  // namespace tidal::gateway
