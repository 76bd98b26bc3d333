// The rows that a node has posted and not yet sent, on all its links. A row for several peers is
// encoded once, and is in a list for each of them.
#pragma once

#include <vector>

#include "core/base/working_set.hpp"
#include "core/link/row_traits.hpp"
#include "core/link/whole_rows.hpp"

namespace tidal {

inline constexpr std::uint32_t no_row = UINT32_MAX;

struct QueuedRow {
  LocalTime not_after;
  std::uint32_t offset = 0;  // of its image
  std::uint32_t next = no_row;
  std::uint16_t size = 0;
  TurbineId unit = 0;
  RowTraits traits;
};

struct RowList {
  std::uint32_t first = no_row;
  std::uint32_t last = no_row;

  [[nodiscard]] bool empty() const { return first == no_row; }
};

class RowQueue {
 public:
  // Unless it `may_grow`, it allocates only here.
  RowQueue(std::size_t units, bool may_grow);

  // Whether another row may be posted. Transfers leave room for all the other rows of a cycle.
  bool make_room(const RowTraits& traits);
  // Where to encode an image, which `keep` then makes that of `row`.
  std::span<std::byte> room() { return std::span{images_}.subspan(used_bytes_); }
  void keep(Bytes image, QueuedRow& row);
  void append(RowList& list, const QueuedRow& row);

  [[nodiscard]] const QueuedRow& front(const RowList& list) const { return rows_[list.first]; }
  void pop(RowList& list) const { list.first = front(list).next; }
  [[nodiscard]] RowImage image_of(const QueuedRow& row) const {
    return {row.unit, std::span{images_}.subspan(row.offset, row.size)};
  }

  // Moves the rows of the units before `unit` to the end of the list.
  void begin_with(TurbineId unit, RowList& list);

  // Call when every list is empty.
  void clear();

  void add_to(WorkingSet& pages) const {
    pages.add(images_.data());
    pages.add(rows_.data());
  }

 private:
  bool may_grow_;
  std::size_t most_bytes_;
  std::size_t most_rows_;
  std::size_t used_bytes_ = 0;
  std::vector<std::byte> images_;
  std::vector<QueuedRow> rows_;
};

}  // namespace tidal
