#include "gateway/recordings/recording_fetcher.hpp"

namespace tidal::gateway {
namespace {

using NextStep = RecorderCalls::NextStep;

constexpr std::uint32_t parts_per_question = 64;
constexpr Duration patience = 1s;
constexpr Duration shortest_pause = 1s;
constexpr Duration longest_pause = 1min;

// A download takes at most 0.6 Mbit/s, which is a hundredth of what 50 turbines in groups of one
// send anyway. The upper bound keeps it from a gateway's other work.
std::size_t most_downloads(std::size_t turbines) {
  return std::clamp<std::size_t>(turbines / limits::units_per_group, 2, 40);
}

}  // namespace

RecordingWanted RecordingDownload::first_question(Cycle cycle) {
  return {.wish = RecordingWish::parts, .cycle = cycle, .parts = UINT64_MAX};
}

NextStep RecordingDownload::add(const RecordingPart& part, RecordingWanted& wanted) {
  if (file_.empty() && part.total_bytes <= recording::most_file_bytes) {
    file_.resize(part.total_bytes);
    for (std::uint32_t each = 0; std::size_t{each} * recording_part_bytes < file_.size(); ++each)
      missing_.insert(each);
  }
  const std::size_t offset = std::size_t{part.part} * recording_part_bytes;
  const Bytes content = part.content.bytes();
  if (part.total_bytes != file_.size() || offset + content.size() > file_.size())
    return NextStep::end;
  if (missing_.erase(part.part) == 0) return NextStep::listen;
  std::ranges::copy(content, std::span{file_}.subspan(offset).begin());
  if (missing_.empty()) return NextStep::end;

  // Parts come in their order, so once none that was asked for can follow, the others are lost.
  const auto later = missing_.upper_bound(part.part);
  const bool are_more_coming =
      later != missing_.end() && *later < wanted.first_part + parts_per_question;
  if (!are_more_coming) wanted.first_part = *missing_.begin();
  wanted.parts = 0;
  for (const std::uint32_t each : missing_) {
    if (each >= wanted.first_part + parts_per_question) break;
    wanted.parts |= std::uint64_t{1} << (each - wanted.first_part);
  }
  return are_more_coming ? NextStep::listen : NextStep::ask;
}

std::optional<recording::Buffer> RecordingDownload::take_file() {
  if (!missing_.empty() || !recording::is_intact(file_)) return std::nullopt;
  return std::move(file_);
}

void RecordingFetcher::await(std::span<const RecordingId> ids) {
  std::map<RecordingId, FetchPlan> before = std::exchange(awaited_, {});
  order_.assign(ids.begin(), ids.end());
  for (const RecordingId id : ids) {
    if (id.turbine < view_.turbines() && !view_.numbers().is_retired(id.turbine))
      awaited_[id] = before[id];
  }
}

void RecordingFetcher::advance(LocalTime now) {
  now_ = now;
  if (awaited_.empty()) order_.clear();
  for (const RecordingId id : order_) {
    if (busy_groups_.size() >= most_downloads(view_.turbines())) return;
    const auto found = awaited_.find(id);
    if (found == awaited_.end() || now < found->second.due) continue;
    FetchPlan& plan = found->second;
    const TurbineId group = schedule_.units[id.turbine].group.first;
    if (busy_groups_.contains(group)) continue;
    plan.due = now + time_until_ready(id, now);
    if (plan.due == now) begin(id, group, now);
  }
}

Duration RecordingFetcher::time_until_ready(RecordingId id, LocalTime now) const {
  const TurbineView turbine = view_.turbine(id.turbine, now);
  if (!turbine.is_measured()) return shortest_pause;
  const std::int64_t cycles_after = recording::time_after / view_.cycle_length();
  const std::int64_t left = id.cycle + cycles_after - turbine.sample.cycle;
  // A turbine that has lost its disk may have gone back by any number of cycles.
  return 0 <= left && left <= 2 * cycles_after ? (left + 1) * view_.cycle_length() : 0ns;
}

void RecordingFetcher::begin(RecordingId id, TurbineId group, LocalTime now) {
  busy_groups_.insert(group);
  const auto listen = [this, id, group, download = RecordingDownload{}](
                          const RecordingPart* part, RecordingWanted& wanted) mutable {
    if (part != nullptr && part->state == RecordingState::finished) {
      if (const NextStep next = download.add(*part, wanted); next != NextStep::end) return next;
    }
    busy_groups_.erase(group);
    std::optional<recording::Buffer> file = download.take_file();
    if (file || (part != nullptr && part->state == RecordingState::absent)) {
      awaited_.erase(id);
      on_fetched_(id, std::move(file));
    } else {
      try_again_later(id);
    }
    return NextStep::end;
  };
  calls_.begin(id.turbine, RecordingDownload::first_question(id.cycle), patience, listen, now);
}

void RecordingFetcher::try_again_later(RecordingId id) {
  const auto found = awaited_.find(id);
  if (found == awaited_.end()) return;
  FetchPlan& plan = found->second;
  plan.pause = std::clamp(2 * plan.pause, shortest_pause, longest_pause);
  plan.due = now_ + plan.pause;
}

}  // namespace tidal::gateway
