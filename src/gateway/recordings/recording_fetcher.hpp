// Fetches the recordings that a gateway awaits, a few at a time. After a farm-wide stop it reads
// one turbine of each group at once, so that it takes about as long whatever the size of the farm.
//
// It touches no socket, clock or disk.
#pragma once

#include <set>

#include "gateway/recordings/recorder_calls.hpp"
#include "recording/recording_file.hpp"

namespace tidal::gateway {

// Puts a file together from its parts, and says which to ask for.
class RecordingDownload {
 public:
  static RecordingWanted first_question(Cycle cycle);

  // For a part of a finished recording.
  RecorderCalls::NextStep add(const RecordingPart& part, RecordingWanted& wanted);
  // Once `add` has ended the call. None if the parts did not make an intact file.
  std::optional<recording::Buffer> take_file();

 private:
  recording::Buffer file_;
  std::set<std::uint32_t> missing_;
};

class RecordingFetcher {
 public:
  using RecordingId = recording::RecordingId;
  // The file is none if the turbine does not have it.
  using OnFetched = std::function<void(RecordingId, std::optional<recording::Buffer>)>;

  RecordingFetcher(const ArrayView& view, const Schedule& schedule, RecorderCalls& calls,
                   OnFetched on_fetched)
      : view_(view), schedule_(schedule), calls_(calls), on_fetched_(std::move(on_fetched)) {}

  // Replaces the list. Of those that are ready, the first go first.
  void await(std::span<const RecordingId> ids);
  // Begins those that are due.
  void advance(LocalTime now);

 private:
  struct FetchPlan {
    LocalTime due;
    Duration pause{};  // after the last attempt that failed
  };

  [[nodiscard]] Duration time_until_ready(RecordingId id, LocalTime now) const;
  void begin(RecordingId id, TurbineId group, LocalTime now);
  void try_again_later(RecordingId id);

  const ArrayView& view_;
  const Schedule& schedule_;
  RecorderCalls& calls_;
  OnFetched on_fetched_;
  std::map<RecordingId, FetchPlan> awaited_;
  std::vector<RecordingId> order_;
  std::set<TurbineId> busy_groups_;  // by their first turbines
  LocalTime now_;                    // of the last `advance`
};

}  // namespace tidal::gateway
