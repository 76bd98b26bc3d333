#include "core/actuator/sample_log.hpp"

#include <algorithm>
#include <utility>

namespace tidal {
namespace {

// Nothing is repeated within a cycle, so frames go twice for this long after one was lost.
// Meanwhile a loss shows only if it takes both copies, which at 1% is once in 1,700 cycles.
constexpr int cycles_to_remember_loss = 3000;

// A replica is sent no backlog once it has been silent for longer than this.
constexpr int patience_cycles = 3;

constexpr std::size_t frame_room_bytes = message_bytes;

// A sample always has room either for its measurements, or for the two parts that can wait.
static_assert(max_encoded_bytes<SampleFrame>() - frame_room_bytes <=
              std::min(PackedMeasurements::room_bytes,
                       max_encoded_bytes<BlackBoxEntry>() +
                           max_encoded_bytes<decltype(SampleFrame::earlier)::value_type>()));

bool fits(const SampleFrame& frame) {
  return frame.measurements.empty() || Encoded{frame}.bytes().size() <= frame_room_bytes;
}

}  // namespace

SampleLog::SampleLog(const Timing& timing, Incarnation turbine, std::size_t measurements_per_sample,
                     RunId saved_by, TypeTag type)
    : frame_{.run = {1, turbine}, .type = type},
      preface_{.saved_by = saved_by},
      entry_room_bytes_(max_encoded_bytes<LogEntry>() -
                        (max_input_signals - measurements_per_sample) * measurement_bytes),
      entries_(static_cast<std::size_t>(
          std::max<std::int64_t>(limits::log_entries, 2 * timing.ride_through / timing.cycle))),
      entry_bytes_(entries_.size() * entry_room_bytes_) {}

// ---- Runs ----

// Whether no pair can come in this run any more. If only two replicas ask for a new one, the third
// may merely be paused, and could still bring them back in time to ride through.
bool SampleLog::is_spent(const Latch& latch) const {
  const auto asking =
      std::count_if(readers_.begin(), &readers_[learner_seat], [](const LogReader& each) {
        return each.asks_for_run && each.silent_cycles <= patience_cycles;
      });
  return frame_.place - paired_ >= std::ssize(entries_) || asking >= (latch.recoverable ? 3 : 2);
}

void SampleLog::open_run(std::uint32_t number) {
  frame_ = {.run = {number, frame_.run.turbine}, .type = frame_.type};
  paired_ = {};
  for (LogReader& reader : readers_) {
    reader.wanted = {};
    reader.asks_for_run = false;
  }
}

void SampleLog::choose_base() {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    LogReader& reader = readers_[index];
    const auto agrees = [&](const LogReader& other) { return other.base == reader.base; };
    if (!reader.base || std::count_if(readers_.begin(), &readers_[learner_seat], agrees) < 2)
      continue;
    frame_.base = reader.base;
    frame_.poll.obeyed = Pair{*reader.base};
    frame_.poll.turnout[index].conduct = Conduct::matched;
    reader.wanted = Place{1};
  }
}

// ---- Sending ----

void SampleLog::append(const Sample& sample, const std::optional<BlackBoxEntry>& recorded,
                       const PackedMeasurements& measurements) {
  const std::uint32_t number = frame_.run.number;
  if (has_base() ? is_spent(sample.feedback.latch) : outbid_ >= number) {
    open_run(std::max(number, outbid_) + 1);
  }
  // After a pause of the plant, the senders of the last note's orders may have given them up.
  if (sample.cycle - frame_.sample.cycle > limits::request_lifetime_cycles)
    frame_.poll.note.clear();
  frame_.sample = sample;
  frame_.recorded = recorded;
  frame_.earlier.reset();
  frame_.measurements = measurements;
  frame_.preface = {has_base() ? std::nullopt : std::optional{preface_}};
  if (recorded && !fits(frame_)) frame_.recorded.reset();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const LogReader& reader = readers_[index];
    const bool follows = reader.silent_cycles == 0 && reader.wanted != Place{};
    frame_.poll.turnout[index].incarnation = follows ? reader.incarnation : Incarnation{};
  }
  if (has_base()) {
    frame_.place = frame_.place + 1;
    frame_.oldest = {frame_.place.value - std::min(frame_.place.value, entries_.size()) + 1};
    keep_entry();
  }
  count_silences();
  for (LogReader& reader : readers_) {
    reader.unsent = reader.wanted;
    reader.backlog_frames = 0;
    reader.base.reset();
    reader.note.clear();
  }
}

[[gnu::flatten]] void SampleLog::keep_entry() {
  const std::size_t slot = frame_.place.value % entries_.size();
  Encoder encoder{{&entry_bytes_[slot * entry_room_bytes_], entry_room_bytes_}, first_format};
  encoder.put(frame_.entry());
  entries_[slot] = static_cast<std::uint16_t>(encoder.bytes().size());
}

// A unit that is down to two replicas needs every frame, so it does not wait for a loss. But where
// ballots come late, copies would delay more frames than they save. Lateness never adds any.
void SampleLog::count_silences() {
  lossy_cycles_ = std::max(lossy_cycles_ - 1, 0);
  bool is_one_gone = false;
  bool is_one_tardy = false;
  for (Seat seat = 0; seat < seats; ++seat) {
    LogReader& reader = readers_[seat];
    reader.silent_cycles = std::min(reader.silent_cycles + 1, gone_cycles);
    reader.tardy_cycles = std::max(reader.tardy_cycles - 1, 0);
    if (seat == learner_seat) continue;
    const bool is_gone = reader.silent_cycles == gone_cycles;
    is_one_gone |= is_gone;
    is_one_tardy |= !is_gone && reader.tardy_cycles > 0;
  }
  frame_.is_lossy = lossy_cycles_ > 0 || (is_one_gone && !is_one_tardy);
}

bool SampleLog::sends_twice_to(Seat seat) const {
  return frame_.is_lossy && readers_[seat].silent_cycles < gone_cycles;
}

// A replica is sent no more than it can step in one wake, along with this cycle's entry.
Place SampleLog::backlog_end(const LogReader& reader, LinkRoom room) const {
  const bool can_follow = frame_.oldest <= reader.wanted && reader.wanted < frame_.place;
  if (!can_follow || reader.silent_cycles > patience_cycles) return reader.wanted;
  // What so old a vote lacks is probably on its way. To send that again would slow its link
  // further.
  if (frame_.sample.cycle - reader.sampled > patience_cycles + 1) return reader.wanted;
  // If it lacks no entry before its last sample, the next sample may only be late, or its vote may.
  // On a congested link that is the likelier cause, and a guess would add to it.
  const bool is_a_guess = frame_.place - reader.wanted < frame_.sample.cycle - reader.sampled;
  if (is_a_guess && room == LinkRoom::congested) return reader.wanted;
  return std::min(reader.wanted + limits::steps_per_wake, frame_.place);
}

Place SampleLog::fill(auto& extract, Place end) const {
  Place next = extract.first;
  for (; next < end; next = next + 1) {
    const std::size_t slot = next.value % entries_.size();
    const Bytes entry{&entry_bytes_[slot * entry_room_bytes_], entries_[slot]};
    if (!extract.entries.has_room_for(entry)) break;
    extract.entries.append(entry);
  }
  return next;
}

std::optional<Backlog> SampleLog::next_backlog(Seat seat, LinkRoom room) {
  LogReader& reader = readers_[seat];
  const Place end = backlog_end(reader, room);
  frame_.earlier.reset();
  if (reader.unsent >= end) return std::nullopt;

  // No budget holds a sample back, so the rest of a long backlog goes there only while commands are
  // missing.
  const ActuatorFeedback& feedback = frame_.sample.feedback;
  const bool is_unserved = feedback.empty_cycles > 0 || feedback.latch.recoverable;
  if (room == LinkRoom::unlimited && (reader.backlog_frames == 0 || is_unserved)) {
    auto& with_sample = frame_.earlier.emplace();
    with_sample.first = reader.unsent;
    const bool has_all = fill(with_sample, end) == end;
    if (!fits(frame_)) frame_.earlier.reset();
    if (has_all && frame_.earlier) return std::nullopt;
  }
  if (reader.backlog_frames == limits::backlog_frames) return std::nullopt;

  ++reader.backlog_frames;
  Backlog backlog{frame_.run, {reader.unsent}};
  reader.unsent = fill(backlog.extract, end);
  return backlog;
}

// ---- Receiving ----

void SampleLog::hear(Seat seat, const Delivery& frame, const Vote& vote) {
  // Before the first sample clocks step, and frames then overtake each other.
  const bool follows_loss = frame.follows_gap && frame_.sample.cycle != Cycle{};
  if (follows_loss || vote.has_lost_frames) lossy_cycles_ = cycles_to_remember_loss;
  LogReader& reader = readers_[seat];
  if (vote.ballot && vote.cycle < frame_.sample.cycle)
    reader.tardy_cycles = cycles_to_remember_loss;
  const bool is_of_this_run = vote.run == frame_.run;
  if (is_of_this_run && vote.cycle == frame_.sample.cycle) {
    if (vote.base) reader.base = vote.base;
    if (vote.ballot && reader.note.empty()) reader.note.append(vote.note.bytes());
  }
  if (frame.overtaken) return;
  reader.incarnation = frame.incarnation;
  reader.silent_cycles = 0;
  reader.wanted = is_of_this_run ? vote.wanted : Place{};
  reader.sampled = vote.cycle;
  reader.asks_for_run = is_of_this_run && vote.asks_for_run;
  reader.saved = vote.saved;
  if (is_of_this_run && vote.outbid < UINT32_MAX) outbid_ = std::max(outbid_, vote.outbid);
}

void SampleLog::close(const VoteCount& count) {
  Poll& poll = frame_.poll;
  poll.obeyed = count.pair;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    poll.turnout[index].conduct = count.conduct[index];
  }
  poll.note.clear();
  if (!has_base()) return choose_base();
  if (!count.pair) return;
  poll.note.append(readers_[owner_of(count.pair->epoch)].note.bytes());
  paired_ = frame_.place;
  preface_.last_pair = frame_.sample.cycle;
}

std::array<bool, replicas_per_unit> SampleLog::last_voters() const {
  std::array<bool, replicas_per_unit> voters{};
  std::ranges::transform(frame_.poll.turnout, voters.begin(), [&](const Turnout& each) {
    return frame_.place != Place{} && each.conduct != Conduct::abstained;
  });
  return voters;
}

// A disk of another generation may be from a history that the unit has given up.
Version SampleLog::saved_by_pair(const VoteCount& count) const {
  std::array<Version, replicas_per_unit> saved{};
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const Version version = readers_[index].saved;
    const bool counts =
        count.conduct[index] == Conduct::matched && version.generation == count.command.generation;
    if (counts) saved[index] = version;
  }
  std::ranges::sort(saved);
  return saved[1];
}

void SampleLog::seat_learner(ReplicaIndex index) {
  readers_[index] = std::exchange(readers_[learner_seat], {});
}

}  // namespace tidal
