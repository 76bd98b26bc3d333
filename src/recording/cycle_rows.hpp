// Whole numbers in a table that has a row for each cycle, and their compact form. Signals change
// little from one cycle to the next, so each column is kept as its differences, compressed.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/blob.hpp"
#include "core/base/ids.hpp"

namespace tidal::recording {

using Buffer = std::vector<std::byte>;

inline constexpr std::int64_t no_value = INT64_MIN;

// The first column is the cycle.
struct CycleRows {
  std::size_t width = 1;
  std::vector<std::int64_t> cells{};  // one row after another

  [[nodiscard]] std::size_t size() const { return cells.size() / width; }
  [[nodiscard]] std::span<const std::int64_t> row(std::size_t index) const {
    return std::span{cells}.subspan(index * width, width);
  }
  [[nodiscard]] Cycle cycle(std::size_t index) const {
    return Cycle{static_cast<std::uint64_t>(cells[index * width])};
  }
  void append(std::span<const std::int64_t> row) {
    cells.insert(cells.end(), row.begin(), row.end());
  }

  friend bool operator==(const CycleRows&, const CycleRows&) = default;
};

inline constexpr std::size_t most_packed_rows = 4'096;

Buffer pack_rows(const CycleRows& rows);
// Any bytes are safe. None unless they are rows of this width.
std::optional<CycleRows> unpack_rows(Bytes packed, std::size_t width);

Buffer compress(Bytes bytes);
std::optional<Buffer> decompress(Bytes compressed, std::size_t most_bytes);

}  // namespace tidal::recording
