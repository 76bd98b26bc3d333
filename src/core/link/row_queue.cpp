#include "core/link/row_queue.hpp"

#include <utility>

namespace tidal {
namespace {

// A lone unit can serve checkpoints to all its peers while it answers a burst of requests. The
// units of a group share that room, and each adds enough for its own rows of a busy cycle.
constexpr std::size_t shared_bytes = std::size_t{72} << 10U;
constexpr std::size_t bytes_per_unit = std::size_t{16} << 10U;
constexpr std::size_t shared_rows = 256;
constexpr std::size_t rows_per_unit = 64;

}  // namespace

RowQueue::RowQueue(std::size_t units, bool may_grow)
    : may_grow_(may_grow),
      most_bytes_(shared_bytes + units * bytes_per_unit),
      most_rows_(shared_rows + units * rows_per_unit) {
  images_.reserve(most_bytes_);
  rows_.reserve(most_rows_);
}

bool RowQueue::make_room(const RowTraits& traits) {
  const bool is_transfer =
      traits.row_class == RowClass::transfer || traits.row_class == RowClass::recording;
  const auto share_of = [&](std::size_t all) { return is_transfer ? all / 3 * 2 : all; };
  const std::size_t bytes = used_bytes_ + image_room_bytes;
  if (!may_grow_ && (bytes > share_of(most_bytes_) || rows_.size() >= share_of(most_rows_)))
    return false;
  if (images_.size() < bytes) images_.resize(bytes);
  return true;
}

void RowQueue::keep(Bytes image, QueuedRow& row) {
  row.offset = static_cast<std::uint32_t>(used_bytes_);
  row.size = static_cast<std::uint16_t>(image.size());
  used_bytes_ += image.size();
}

void RowQueue::append(RowList& list, const QueuedRow& row) {
  const auto index = static_cast<std::uint32_t>(rows_.size());
  rows_.push_back(row);
  (list.empty() ? list.first : rows_[list.last].next) = index;
  list.last = index;
}

void RowQueue::begin_with(TurbineId unit, RowList& list) {
  RowList earlier;
  RowList later;
  for (std::uint32_t index = list.first; index != no_row;) {
    RowList& part = rows_[index].unit < unit ? earlier : later;
    (part.empty() ? part.first : rows_[part.last].next) = index;
    part.last = index;
    index = std::exchange(rows_[index].next, no_row);
  }
  list = later.empty() ? earlier : later;
  if (earlier.empty() || later.empty()) return;
  rows_[later.last].next = earlier.first;
  list.last = earlier.last;
}

void RowQueue::clear() {
  used_bytes_ = 0;
  rows_.clear();
}

}  // namespace tidal
