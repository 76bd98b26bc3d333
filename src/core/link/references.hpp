// The earlier rows against which a link writes its later ones (row_codec.hpp), in one direction.
//
// A *stream* is one unit's periodic message: its samples, votes, heartbeats or reports. The sender
// *offers* a row of a stream, and the receiver keeps it. Once the receiver has acknowledged that
// row's frame, it is the stream's *reference*, and the sender offers another. So each end holds two
// rows of a stream, and a frame needs no other frame that might have been lost.
//
// Frames are named by their sequence numbers. The header's echo is no acknowledgement, because it
// also echoes challenges and frames whose rows could not be rebuilt.
//
// No checksum covers this memory. A bit that flips in it makes the receiver rebuild a wrong row,
// which fails the frame's hash. The receiver then *refuses* the frame, and the sender forgets all
// its references. So does any other disagreement heal, in one round trip.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"

namespace tidal {

// Rows are compared eight bytes at a time. A row counts as zeros beyond its end.
using Words = std::span<const std::uint64_t>;

// It has the lower halves of sequence numbers.
struct Acknowledgement {
  std::uint32_t newest = 0;
  std::uint32_t rebuilt = 0;  // bit n is for frame `newest` - n
  std::uint32_t refused = 0;  // the latest such frame, or zero
};

struct StreamId {
  std::uint8_t unit = 0;  // its place in its group
  std::uint8_t index = 0;
};

// Two rows for each stream of one direction of a link.
class StreamTable {
 public:
  struct Stream {
    std::array<std::uint64_t, 2> frames{};  // that carried the two rows, or zero
    std::array<std::uint8_t, 2> words{};    // their sizes
    std::uint8_t reference = 0;             // at the sender, which of them that is
  };

  // Makes it a table for another link, with no rows. It takes its memory when it is first used.
  void assign(NodeId from, NodeId to, std::size_t units);
  // After this, no use for a group of that size allocates.
  void reserve(std::size_t units);

  [[nodiscard]] std::optional<std::uint8_t> index_of(std::uint8_t kind) const;
  [[nodiscard]] bool has(StreamId id) const { return id.unit < units_ && id.index < kinds_.size(); }
  Stream& stream(StreamId id);
  [[nodiscard]] Words row(StreamId id, unsigned slot) const;
  // Only the start of a long row is kept.
  void store(StreamId id, unsigned slot, std::uint64_t frame, Words row);
  void clear() { streams_.clear(); }

  // For fault injection.
  void flip_bit(std::size_t bit);

 private:
  struct KindOfStream {
    std::uint8_t kind = 0;
    std::uint8_t room_words = 0;
  };

  [[nodiscard]] std::size_t place_of(StreamId id) const { return id.index * units_ + id.unit; }
  [[nodiscard]] std::size_t start_of(StreamId id, unsigned slot) const;

  std::size_t units_ = 0;
  Bounded<KindOfStream, 2> kinds_;
  std::vector<Stream> streams_;
  std::vector<std::uint64_t> rows_;
};

struct Reference {
  std::uint64_t frame = 0;  // zero if there is none
  Words row{};
};

class SentReferences {
 public:
  StreamTable& table() { return table_; }
  // Call when the peer has a new incarnation.
  void restart();
  // From the peer's newest frame. `sent` is the last sequence number that this end has used.
  void on_acknowledgement(const Acknowledgement& acknowledgement, std::uint64_t sent);

  [[nodiscard]] std::uint64_t newest_acknowledged() const { return newest_; }

  // For a row of frame `frame`.
  Reference reference_for(StreamId id, std::uint64_t frame);
  // Returns false if an earlier offer is still open.
  bool offer(StreamId id, std::uint64_t frame, Words row);

  // Whether, since the last call, an offer has turned out to be lost although the next frame
  // arrived. A copy helps against such a loss, but not against an outage.
  bool take_loss() { return std::exchange(has_lost_, false); }

 private:
  StreamTable table_;
  std::uint64_t newest_ = 0;  // these two are as last acknowledged
  std::uint32_t rebuilt_ = 0;
  bool has_lost_ = false;
  std::uint64_t forgotten_after_ = 0;  // the refusal of no later frame has been acted on
};

class KeptReferences {
 public:
  StreamTable& table() { return table_; }
  void restart();

  // Nothing if this end does not have that frame's row.
  std::optional<Words> find(StreamId id, std::uint64_t frame);
  // The row replaces the one that it was not written against.
  void keep(StreamId id, std::uint64_t frame, bool is_overtaken, std::uint64_t reference,
            Words row);

  void on_rebuilt(std::uint64_t frame, bool is_overtaken);
  void refuse(std::uint64_t frame) { refused_ = frame; }
  [[nodiscard]] Acknowledgement acknowledgement() const;

 private:
  StreamTable table_;
  std::uint64_t newest_ = 0;
  std::uint64_t refused_ = 0;
  std::uint32_t rebuilt_ = 0;
};

}  // namespace tidal
