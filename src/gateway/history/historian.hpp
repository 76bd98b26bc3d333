// Keeps history and reads it back, on a thread of its own: a slow, full or broken disk costs
// history, and nothing else.
#pragma once

#include "gateway/history/history.hpp"
#include "gateway/storage/worker.hpp"

namespace tidal::gateway {

class Historian {
 public:
  // With no folder, history is kept in memory.
  Historian(Loop& loop, const std::filesystem::path& folder)
      : history_(folder.empty() ? folder : folder / "history.db"), worker_(loop) {}

  void record(Chapter chapter);
  [[nodiscard]] bool is_failing() const { return is_failing_; }

  // Readers may fill only part of the queue, so that they cannot make a gap.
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
