#include "recording/turbine_recorder.hpp"

#include <bit>

namespace tidal::recording {
namespace {

// Cycles are lost if the collecting thread is held up for longer.
constexpr Duration queued_time = 4s;
// A stop latches only once its ride-through is over, and a trigger takes time to arrive.
constexpr Duration slack = 10s;
constexpr Duration upload_kept = 5s;

constexpr std::size_t queued_questions = 16;
// The queue has room for short answers beside these, and they wait for no more than these.
constexpr std::size_t queued_parts = 6;
constexpr std::size_t queued_answers = 12;
constexpr int parts_per_turn = 3;
constexpr std::size_t most_traced_rows = 512;

std::size_t queued_cycles(Duration cycle_length) {
  return static_cast<std::size_t>(queued_time / cycle_length);
}

RecordingPart reply(const RecordingWanted& wanted, RecordingState state) {
  return {wanted.gateway, wanted.call, state};
}

}  // namespace

TurbineRecorder::TurbineRecorder(TurbineId turbine, const TurbineType& type, Duration cycle_length)
    : turbine_(turbine),
      type_(type.tag()),
      has_signals_(!type.signals.empty()),
      cycle_length_(cycle_length),
      entries_(queued_cycles(cycle_length)),
      signals_(has_signals_ ? queued_cycles(cycle_length) + 1 : 1),
      questions_(queued_questions),
      answers_(queued_answers),
      tape_(type.signals, cycle_length) {
  // One round through the queues maps their pages, which the cycle's thread must not wait for.
  const auto touch = [](auto& queue) {
    while (queue.push({})) continue;
    while (queue.pop()) continue;
  };
  touch(entries_);
  touch(signals_);
  touch(questions_);
}

void TurbineRecorder::add(const BlackBoxEntry& entry, const SignalValues* signals) {
  if (entries_.write_available() == 0) return;
  if (has_signals_) signals_.push(signals != nullptr ? *signals : SignalValues{});
  entries_.push(entry);
}

// ---- Recording ----

void TurbineRecorder::collect(RecordingFolder& folder, TrueTime now) {
  const std::scoped_lock lock{mutex_};
  wind_tape(folder, now);
}

void TurbineRecorder::finish(RecordingFolder& folder, TrueTime now) {
  const std::scoped_lock lock{mutex_};
  wind_tape(folder, now);
  close_if(folder, [](const OpenRecording& /*any*/) { return true; });
}

void TurbineRecorder::close_if(RecordingFolder& folder, const auto& is_over) {
  std::erase_if(open_, [&](const auto& cycle_and_recording) {
    const auto& [cycle, recording] = cycle_and_recording;
    if (!is_over(recording)) return false;
    if (std::optional<Buffer> file = tape_.file_of({turbine_, cycle}))
      folder.put({turbine_, cycle}, recording.kind, std::move(*file));
    return true;
  });
}

// A turbine never opens a cycle twice, so its cycles rise.
void TurbineRecorder::wind_tape(RecordingFolder& folder, TrueTime now) {
  SignalValues signals;
  for (BlackBoxEntry entry; entries_.pop(entry);) {
    tape_.add(entry, signals_.pop(signals) ? &signals : nullptr);
    const Latch& latch = entry.latch;
    if (latch.needs_restart() && std::exchange(last_stop_, latch.since) != latch.since)
      begin(latch.since, RecordingKind::stop, folder, now);
  }
  const Cycle newest = tape_.newest();
  close_if(folder,
           [&](const OpenRecording& each) { return newest >= each.last || now >= each.deadline; });
  Cycle needed = newest + -std::min((time_before + slack) / cycle_length_, newest - Cycle{});
  if (!open_.empty()) needed = std::min(needed, open_.begin()->second.first);
  tape_.forget_before(needed);
}

// A stop may be from before the plant restarted, and the file that it left then has its cause.
void TurbineRecorder::begin(Cycle cycle, RecordingKind kind, RecordingFolder& folder,
                            TrueTime now) {
  const RecordingId id{turbine_, cycle};
  if (folder.has(id) || open_.contains(cycle)) return;
  std::optional<Buffer> file = tape_.file_of(id);
  if (!file) return;
  folder.put(id, kind, std::move(*file));
  const RecordingHead head = tape_.head_of(id);
  open_[cycle] = {kind, head.first(), head.last(), now + time_after + slack};
}

// ---- Answering ----

void TurbineRecorder::answer(RecordingFolder& folder, TrueTime now) {
  for (Relayed<RecordingWanted> question; questions_.pop(question);) {
    if (std::optional<RecordingPart> part = reply_to(question, folder, now))
      answers_.push({question.via, *part});
  }
  for (Upload& upload : uploads_) {
    if (upload.file && now - upload.asked_at > upload_kept) upload = {};
    if (upload.file) send_parts(upload);
  }
}

// None if the answer is an upload.
std::optional<RecordingPart> TurbineRecorder::reply_to(const Relayed<RecordingWanted>& question,
                                                       RecordingFolder& folder, TrueTime now) {
  const RecordingWanted& wanted = question.message;
  if (wanted.gateway >= uploads_.size() || wanted.cycle.value >= INT64_MAX / 2) return std::nullopt;
  {
    const std::scoped_lock lock{mutex_};
    wind_tape(folder, now);
    if (wanted.wish == RecordingWish::trace) return trace(wanted);
    if (wanted.wish == RecordingWish::trigger)
      begin(wanted.cycle, RecordingKind::triggered, folder, now);
    if (open_.contains(wanted.cycle)) return reply(wanted, RecordingState::under_way);
  }
  Upload& upload = uploads_[wanted.gateway];
  const bool has_file = upload.file && upload.question.message.cycle == wanted.cycle;
  std::shared_ptr<const Buffer> file =
      has_file ? upload.file : folder.get({turbine_, wanted.cycle});
  if (!file) return reply(wanted, RecordingState::absent);
  if (wanted.wish == RecordingWish::trigger) return reply(wanted, RecordingState::finished);
  upload = {question, std::move(file), now};
  return std::nullopt;
}

void TurbineRecorder::send_parts(Upload& upload) {
  RecordingWanted& wanted = upload.question.message;
  const Bytes file = *upload.file;
  for (int sent = 0; sent < parts_per_turn && wanted.parts != 0; ++sent) {
    if (answers_.write_available() <= queued_answers - queued_parts) return;
    const std::size_t index =
        std::size_t{wanted.first_part} + static_cast<unsigned>(std::countr_zero(wanted.parts));
    wanted.parts &= wanted.parts - 1;
    if (index * recording_part_bytes >= file.size()) continue;
    const Bytes rest = file.subspan(index * recording_part_bytes);
    RecordingPart part = reply(wanted, RecordingState::finished);
    part.total_bytes = static_cast<std::uint32_t>(file.size());
    part.part = static_cast<std::uint32_t>(index);
    part.content.append(rest.first(std::min<std::size_t>(rest.size(), recording_part_bytes)));
    answers_.push({upload.question.via, part});
  }
}

RecordingPart TurbineRecorder::trace(const RecordingWanted& wanted) const {
  std::optional<CycleRows> rows = tape_.rows_after(wanted.cycle, wanted.columns, most_traced_rows);
  if (wanted.type != type_ || !rows) return reply(wanted, RecordingState::absent);
  RecordingPart part = reply(wanted, RecordingState::finished);
  Buffer packed = pack_rows(*rows);
  for (; !part.content.has_room_for(packed); packed = pack_rows(*rows))
    rows->cells.resize(rows->size() * 3 / 4 * rows->width);
  part.content.append(packed);
  return part;
}

}  // namespace tidal::recording
