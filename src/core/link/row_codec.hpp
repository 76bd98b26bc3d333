// The payload of a frame whose rows are differences. Most of a unit's message is as it was a cycle
// ago, and most of what has changed, such as the cycle, has changed alike for the unit before it.
// So a row's *change* is its image (whole_rows.hpp) minus its reference (references.hpp), and the
// row sends only the bytes of its change that differ from those of the last row of its kind in the
// same frame. A row without a reference is thus written against its neighbour. A row that is a
// list, such as a backlog, has for its reference its own bytes from one item earlier.
//
// The codec knows no field, so a new field cannot be forgotten. It subtracts eight bytes at a time,
// and writes the result in digits from -128 to 127. A small step of a number, up or down, then
// changes one byte, wherever that number lies.
//
//   layout            1 byte    Layout::differences
//   acknowledgement   12 bytes  of the frames that go the other way
//   check             4 bytes   a hash of all the images, by which the receiver checks its work
//   then, for each row, up to the tag:
//     lead     1 byte    a RowLead (row_codec.cpp), which says which of the next four follow
//     unit     1 byte    its place in the group
//     shape              its size, and where its reference is
//     runs               the places of the bytes that follow, or those that are new among them
//     bytes              of the change, at those places
//
// A frame is taken whole or not at all.
#pragma once

#include <array>
#include <vector>

#include "core/link/references.hpp"
#include "core/link/whole_rows.hpp"

namespace tidal {

inline constexpr std::size_t most_image_words = (most_image_bytes + 7) / 8;
// These bound what a receiver must hold until it has checked a frame.
inline constexpr std::size_t most_rows_in_frame = 256;
inline constexpr std::size_t most_words_in_frame = 8192;

using ImageWords = std::array<std::uint64_t, most_image_words>;

// What one row leaves for the next of its kind. A frame has a few of these.
struct RowContext {
  void resize(std::size_t bytes);
  void clear_places();
  void add_place(std::size_t place);

  std::uint8_t source = 0;  // of the reference: zero for none, a stream's index plus one, or itself
  std::uint64_t distance =
      0;  // to the reference, in frames or else in bytes. Zero if there is none
  std::size_t size = 0;
  std::size_t place_count = 0;
  ImageWords change;    // these two are valid up to `size`
  ImageWords is_place;  // 0xff in each byte that is one
  std::array<std::uint16_t, most_image_bytes> places;
};

using RowContexts = std::array<RowContext, 4>;

// Writes one frame.
class RowWriter {
 public:
  // `frame` is the sequence number that it will have. Without `references` it changes nothing and
  // needs no other frame, which suits one that may be held back for long.
  RowWriter(std::uint64_t frame, TurbineId first_unit, const Acknowledgement& acknowledgement,
            SentReferences* references);

  // Returns false if the row does not fit, and no other may then be added.
  // A row that is a list of similar items, each of `period_bytes`, is its own reference.
  bool add(const RowImage& row, std::size_t period_bytes = 0);
  Bytes finish();

 private:
  struct ContextUse {
    std::size_t likeness = SIZE_MAX;
    std::size_t last_row = 0;
  };

  std::size_t context_for(std::size_t likeness);

  std::uint64_t frame_;
  TurbineId first_unit_;
  SentReferences* references_;
  std::size_t used_ = 0;
  std::size_t rows_ = 0;
  std::size_t words_ = 0;
  std::uint32_t check_ = 0;
  int last_unit_ = -1;
  std::array<ContextUse, std::tuple_size_v<RowContexts>> uses_{};
  std::array<std::byte, payload_bytes + 2 * most_image_bytes> payload_;  // a row may overshoot
  RowContexts contexts_;
};

// Rebuilds the rows of one frame after another.
class RowReader {
 public:
  enum class RebuildResult : std::uint8_t {
    rebuilt,
    malformed,
    unreadable,  // this end lacks a reference, or has another than the sender
  };

  // After this it does not allocate.
  void reserve();

  // `payload` begins after its layout. If the frame is rebuilt, its offers are kept.
  RebuildResult read(Bytes payload, std::uint64_t frame, bool is_overtaken, TurbineId first_unit,
                     KeptReferences& references);

  // These are about that frame, unless it was malformed.
  [[nodiscard]] const Acknowledgement& acknowledgement() const { return acknowledgement_; }
  [[nodiscard]] bool has_offers() const;
  [[nodiscard]] std::size_t size() const { return rows_.size(); }
  [[nodiscard]] RowImage operator[](std::size_t index) const;
  void clear() { rows_.clear(); }

 private:
  struct RebuiltRow {
    std::uint64_t reference = 0;
    std::uint32_t first_word = 0;
    std::uint16_t size = 0;
    StreamId stream;  // only the unit, unless it is offered
    bool is_offered = false;
  };

  RebuildResult rebuild(Bytes payload, std::uint64_t frame, KeptReferences& references);
  RebuildResult add_row(const RowContext& context, std::uint8_t unit, bool is_offered,
                        std::uint64_t frame, KeptReferences& references);
  [[nodiscard]] Words words_of(const RebuiltRow& row) const;

  TurbineId first_unit_ = 0;
  Acknowledgement acknowledgement_;
  std::vector<RebuiltRow> rows_;
  std::vector<std::uint64_t> words_;
};

}  // namespace tidal
