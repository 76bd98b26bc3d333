#include "recording/tape.hpp"

#include <algorithm>

namespace tidal::recording {
namespace {

constexpr std::size_t rows_per_block = 128;

}  // namespace

Tape::Tape(SignalCatalog catalog, Duration cycle_length)
    : catalog_(std::move(catalog)),
      cycle_length_(cycle_length),
      columns_(columns_of(catalog_)),
      latest_{columns_.size()} {
  latest_.cells.reserve(rows_per_block * latest_.width);
}

void Tape::add(const BlackBoxEntry& entry, const SignalValues* signals) {
  // A block has no gap, so its first and last cycles show whether a recording needs it.
  if (entry.cycle != newest_ + 1) close_block();
  append_row(entry, signals, catalog_, latest_);
  newest_ = entry.cycle;
  if (latest_.size() == rows_per_block) close_block();
}

void Tape::close_block() {
  if (latest_.cells.empty()) return;
  blocks_.push_back({latest_.cycle(0), newest_, pack_rows(latest_)});
  latest_.cells.clear();
}

void Tape::forget_before(Cycle cycle) {
  while (!blocks_.empty() && blocks_.front().last < cycle) blocks_.pop_front();
}

std::optional<Buffer> Tape::file_of(RecordingId id) {
  close_block();
  const RecordingHead head = head_of(id);
  std::vector<Bytes> blocks;
  for (const TapeBlock& block : blocks_) {
    if (block.last >= head.first() && block.first <= head.last()) blocks.emplace_back(block.packed);
  }
  if (blocks.empty()) return std::nullopt;
  return write_recording_file(head, blocks);
}

std::optional<CycleRows> Tape::rows_after(Cycle cycle, std::span<const std::uint8_t> columns,
                                          std::size_t most_rows) const {
  if (columns.empty() || std::ranges::max(columns) >= latest_.width) return std::nullopt;
  CycleRows found{columns.size()};
  const auto take_from = [&](const CycleRows& rows) {
    for (std::size_t index = 0; index < rows.size() && found.size() < most_rows; ++index) {
      if (rows.cycle(index) <= cycle) continue;
      for (const std::uint8_t column : columns) found.cells.push_back(rows.row(index)[column]);
    }
  };
  for (const TapeBlock& block : blocks_) {
    if (block.last > cycle && found.size() < most_rows)
      take_from(unpack_rows(block.packed, latest_.width).value_or(CycleRows{}));
  }
  take_from(latest_);
  return found;
}

}  // namespace tidal::recording
