// What a link needs to know of a message in order to send it: how urgent it is, and little else.
#pragma once

#include "core/wire/frames.hpp"

namespace tidal {

// The order in which a link spends its budget. A copy of a frame ranks after `answer_after_save`.
enum class RowClass : std::uint8_t {
  cyclic,  // samples, votes and heartbeats. They are always sent
  stop,
  order,  // and whatever else is rare and short
  answer_after_save,
  // The units take turns at these three, which are *bulk*.
  search,    // for a base
  transfer,  // a backlog or a checkpoint
  report,
  recording,  // bulk too, but it gets only credit that would otherwise go unused
};
inline constexpr std::size_t row_classes = static_cast<std::size_t>(RowClass::recording) + 1;
constexpr bool is_bulk(RowClass row_class) { return row_class >= RowClass::search; }

// Of a row, or of all the rows of a frame.
struct RowTraits {
  RowClass row_class = RowClass::cyclic;
  bool is_command = false;
  bool is_for_time = false;
  bool twice = false;
  bool is_urgent = false;  // see Posting
  bool needs_synchronized_clock = false;
  std::uint16_t period_bytes = 0;  // if the row is a list of similar items, the size of one
  std::uint8_t items = 0;          // and how many it has

  void add(const RowTraits& row) {
    row_class = std::min(row_class, row.row_class);
    is_for_time = is_for_time && row.is_for_time;
    is_command = is_command || row.is_command;
    twice = twice || row.twice;
  }
};

inline constexpr RowTraits traits_of_no_rows{.row_class = RowClass::recording, .is_for_time = true};

RowTraits traits_of(const Message& message);
inline RowTraits traits_of(const SampleFrame& /*sample*/) { return {}; }

}  // namespace tidal
