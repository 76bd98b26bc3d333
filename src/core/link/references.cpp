#include "core/link/references.hpp"

#include <algorithm>

#include "core/link/whole_rows.hpp"

namespace tidal {
namespace {

constexpr std::uint64_t window_frames = 32;

// Each has room for its message with the most signals, but without a note or a black box's entries.
// Both ends must agree on them, so they are a part of the frame's format.
constexpr std::uint8_t sample_words = 96;
constexpr std::uint8_t vote_words = 48;
constexpr std::uint8_t heartbeat_words = 40;
constexpr std::uint8_t report_words = 112;
constexpr std::uint8_t signal_report_words = 64;

// The latest number up to `sent` that has this lower half.
std::uint64_t in_full(std::uint32_t lower_half, std::uint64_t sent) {
  const std::uint32_t behind = static_cast<std::uint32_t>(sent) - lower_half;
  return behind <= sent ? sent - behind : 0;
}

}  // namespace

// ---- Both ends ----

void StreamTable::assign(NodeId from, NodeId to, std::size_t units) {
  units_ = units;
  streams_.clear();
  kinds_.clear();
  if (from.is_turbine()) kinds_.push_back({kind_of<SampleFrame>(), sample_words});
  if (!from.is_replica()) return;
  if (to.is_turbine()) kinds_.push_back({kind_of<Vote>(), vote_words});
  if (to.is_replica()) kinds_.push_back({kind_of<Heartbeat>(), heartbeat_words});
  if (!to.is_gateway()) return;
  kinds_.push_back({kind_of<Report>(), report_words});
  kinds_.push_back({kind_of<SignalReport>(), signal_report_words});
}

void StreamTable::reserve(std::size_t units) {
  streams_.reserve(decltype(kinds_)::capacity * units);
  rows_.reserve(2 * units * (report_words + signal_report_words));
}

std::optional<std::uint8_t> StreamTable::index_of(std::uint8_t kind) const {
  const auto* found = std::ranges::find(kinds_, kind, &KindOfStream::kind);
  if (found == kinds_.end()) return std::nullopt;
  return static_cast<std::uint8_t>(found - kinds_.begin());
}

std::size_t StreamTable::start_of(StreamId id, unsigned slot) const {
  const std::size_t before = id.index == 0 ? 0 : 2 * units_ * kinds_[0].room_words;
  return before + (slot * units_ + id.unit) * kinds_[id.index].room_words;
}

StreamTable::Stream& StreamTable::stream(StreamId id) {
  if (streams_.empty()) streams_.resize(kinds_.size() * units_);
  return streams_[place_of(id)];
}

Words StreamTable::row(StreamId id, unsigned slot) const {
  const std::size_t start = std::min(start_of(id, slot), rows_.size());
  const std::size_t words = streams_[place_of(id)].words[slot];
  return Words{rows_}.subspan(start, std::min(words, rows_.size() - start));
}

void StreamTable::store(StreamId id, unsigned slot, std::uint64_t frame, Words row) {
  const std::size_t start = start_of(id, slot);
  const Words kept = row.first(std::min<std::size_t>(row.size(), kinds_[id.index].room_words));
  if (rows_.size() < start + kept.size()) rows_.resize(start + kept.size());
  std::ranges::copy(kept, rows_.begin() + static_cast<std::ptrdiff_t>(start));
  Stream& stored = stream(id);
  stored.frames[slot] = frame;
  stored.words[slot] = static_cast<std::uint8_t>(kept.size());
}

void StreamTable::flip_bit(std::size_t bit) {
  const std::span<std::byte> bytes = bit % 2 == 0 ? std::as_writable_bytes(std::span{streams_})
                                                  : std::as_writable_bytes(std::span{rows_});
  if (!bytes.empty()) bytes[bit / 16 % bytes.size()] ^= std::byte{1} << (bit / 2 % 8);
}

// ---- The sender ----

void SentReferences::restart() {
  table_.clear();
  newest_ = forgotten_after_ = 0;
  rebuilt_ = 0;
}

void SentReferences::on_acknowledgement(const Acknowledgement& acknowledgement,
                                        std::uint64_t sent) {
  newest_ = acknowledgement.rebuilt != 0 ? in_full(acknowledgement.newest, sent) : 0;
  rebuilt_ = acknowledgement.rebuilt;
  if (forgotten_after_ > sent) forgotten_after_ = 0;  // a bit has flipped
  if (in_full(acknowledgement.refused, sent) <= forgotten_after_) return;
  table_.clear();
  forgotten_after_ = sent;
}

Reference SentReferences::reference_for(StreamId id, std::uint64_t frame) {
  StreamTable::Stream& stream = table_.stream(id);
  // Only a flipped bit makes a stream name a frame that is yet to come.
  if (stream.reference > 1 || std::max(stream.frames[0], stream.frames[1]) > frame) stream = {};
  if (const std::uint64_t offered = stream.frames[stream.reference ^ 1U];
      offered != 0 && offered <= newest_) {
    const std::uint64_t behind = newest_ - offered;
    const auto was_rebuilt = [&](std::uint64_t back) {
      return back < window_frames && (rebuilt_ >> back & 1U) != 0;
    };
    const bool is_kept = was_rebuilt(behind);
    has_lost_ |= !is_kept && was_rebuilt(behind - 1);
    if (is_kept) stream.reference ^= 1U;
    stream.frames[stream.reference ^ 1U] = 0;
  }
  const std::uint64_t carrier = stream.frames[stream.reference];
  return carrier != 0 ? Reference{carrier, table_.row(id, stream.reference)} : Reference{};
}

bool SentReferences::offer(StreamId id, std::uint64_t frame, Words row) {
  const StreamTable::Stream& stream = table_.stream(id);
  const unsigned slot = stream.reference ^ 1U;
  if (stream.frames[slot] != 0) return false;
  table_.store(id, slot, frame, row);
  return true;
}

// ---- The receiver ----

void KeptReferences::restart() {
  table_.clear();
  newest_ = refused_ = 0;
  rebuilt_ = 0;
}

std::optional<Words> KeptReferences::find(StreamId id, std::uint64_t frame) {
  const StreamTable::Stream& stream = table_.stream(id);
  for (const unsigned slot : {0U, 1U}) {
    if (stream.frames[slot] == frame) return table_.row(id, slot);
  }
  return std::nullopt;
}

// A sender that has made a later offer has given this one up.
void KeptReferences::keep(StreamId id, std::uint64_t frame, bool is_overtaken,
                          std::uint64_t reference, Words row) {
  const std::array<std::uint64_t, 2>& frames = table_.stream(id).frames;
  if (is_overtaken && frame <= std::max(frames[0], frames[1])) return;
  table_.store(id, reference != 0 && frames[0] == reference ? 1 : 0, frame, row);
}

void KeptReferences::on_rebuilt(std::uint64_t frame, bool is_overtaken) {
  if (!is_overtaken || frame > newest_) {
    const std::uint64_t ahead = frame - std::exchange(newest_, frame);
    rebuilt_ = (ahead < window_frames ? rebuilt_ << ahead : 0) | 1U;
  } else if (newest_ - frame < window_frames) {
    rebuilt_ |= 1U << (newest_ - frame);
  }
}

Acknowledgement KeptReferences::acknowledgement() const {
  return {static_cast<std::uint32_t>(newest_), rebuilt_, static_cast<std::uint32_t>(refused_)};
}

}  // namespace tidal
