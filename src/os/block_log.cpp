#include "os/block_log.hpp"

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

namespace tidal::os {
namespace {

struct ValueLabel {
  std::uint16_t key = 0;
  std::uint16_t bytes = 0;
};
static_assert(max_encoded_bytes<ValueLabel>() == BlockLog::label_bytes);

std::size_t offset_of(std::size_t block) { return block * Store::block_bytes; }

}  // namespace

BlockLog::BlockLog(File& file, const BlockLogShape& shape, Formats formats)
    : file_(file), shape_(shape), formats_(formats), is_unsaved_(shape.keys) {
  trouble_ = survey(values_);
  if (trouble_.is_any()) values_.assign(shape_.keys, std::nullopt);
}

// ---- Loading ----

// A block of a format that is too old does no harm once later ones have replaced its values.
LoadTrouble BlockLog::survey(StoredValues& found) {
  LoadTrouble trouble;
  found.assign(shape_.keys, std::nullopt);
  block_of_.assign(shape_.keys, nowhere);
  blocks_.assign(shape_.blocks, {});
  is_secured_ = false;
  for (std::size_t block = 0; block < std::max(shape_.blocks, shape_.checked_blocks); ++block) {
    if (!file_.read(offset_of(block), block_)) {
      trouble.read_error = errno;
      continue;
    }
    const std::optional<SlotContents> contents = contents_of(block_);
    if (!contents) continue;
    const SlotHeader& header = contents->header;
    if (header.format > formats_.newest) trouble.foreign_format = header.format;
    if (header.other_stores + 1U != shape_.group_size) {
      trouble.foreign_group_size = header.other_stores + 1U;
    } else if (block < shape_.blocks) {
      take_values(block, *contents, found);
    }
  }
  for (std::size_t key = 0; key < shape_.keys; ++key) {
    const std::optional<StoredValue>& value = found[key];
    if (!value) continue;
    ++blocks_[block_of_[key]].last_copies;
    if (!formats_.reads_file(value->format)) trouble.foreign_format = value->format;
  }
  return trouble;
}

void BlockLog::take_values(std::size_t block, const SlotContents& contents, StoredValues& found) {
  const std::uint64_t sequence = contents.header.sequence;
  blocks_[block] = {contents.checksum, sequence};
  if (sequence > sequence_) {
    sequence_ = sequence;
    last_block_ = block;
  }
  for (Bytes rest = contents.value; !rest.empty();) {
    Decoder decoder{rest};
    ValueLabel label;
    if (!decoder.get(label) || label.bytes > decoder.rest().size()) return;
    const Bytes value = decoder.rest().first(label.bytes);
    rest = decoder.rest().subspan(label.bytes);
    if (label.key >= shape_.keys) continue;
    std::size_t& known = block_of_[label.key];
    if (known != nowhere && blocks_[known].sequence > sequence) continue;
    known = block;
    found[label.key] = {contents.header.format, {value.begin(), value.end()}};
  }
}

// ---- Saving ----

void BlockLog::put(std::size_t key, Bytes value, Format format) {
  ensure(value.size() <= most_value_bytes, "a value is too long for a block");
  std::optional<StoredValue>& kept = values_.at(key);
  if (!kept) kept.emplace();
  kept->format = format;
  kept->bytes.assign(value.begin(), value.end());
  mark_unsaved(key);
}

void BlockLog::mark_unsaved(std::size_t key) {
  if (!is_unsaved_[key]) unsaved_.push_back(key);
  is_unsaved_[key] = true;
}

// After a failure the file may have been deleted or replaced, so every value is saved again.
bool BlockLog::sync() {
  if (trouble_.is_any()) return false;
  if (!std::exchange(is_surveyed_, false)) {
    StoredValues found;
    if (survey(found).is_any()) return false;
    for (std::size_t key = 0; key < shape_.keys; ++key) {
      if (values_[key]) mark_unsaved(key);
    }
  }
  if (!secure_what_was_found() || !append_unsaved() || !file_.sync()) return false;
  for (const std::size_t block : replaced_) --blocks_[block].last_copies;
  for (const std::size_t key : unsaved_) is_unsaved_[key] = false;
  unsaved_.clear();
  is_surveyed_ = is_still_this_file();
  return is_surveyed_;
}

// What a survey has found may never have been synced, and then the only durable copies are in
// blocks that look free. After a sync that has failed, another would skip those pages. So they are
// written again, and synced, before any block is reused.
bool BlockLog::secure_what_was_found() {
  if (is_secured_) return true;
  bool has_any = false;
  for (std::size_t block = 0; block < blocks_.size(); ++block) {
    if (blocks_[block].last_copies == 0) continue;
    if (!file_.read(offset_of(block), block_)) return false;
    const std::optional<SlotContents> contents = contents_of(block_);
    if (!contents || contents->checksum != blocks_[block].checksum) return false;
    if (!file_.rewrite(offset_of(block), block_)) return false;
    has_any = true;
  }
  is_secured_ = !has_any || file_.sync();
  return is_secured_;
}

// A block has one format.
bool BlockLog::append_unsaved() {
  const auto format_of = [this](std::size_t key) { return values_[key].value().format; };
  std::ranges::stable_sort(unsaved_, {}, format_of);
  replaced_.clear();
  std::array<std::byte, room_bytes> room{};
  for (auto next = unsaved_.begin(); next != unsaved_.end();) {
    const auto first = next;
    Encoder values{room};
    for (; next != unsaved_.end() && format_of(*next) == format_of(*first); ++next) {
      const Bytes value = values_[*next].value().bytes;
      if (values.bytes().size() + label_bytes + value.size() > room.size()) break;
      values.put(
          ValueLabel{static_cast<std::uint16_t>(*next), static_cast<std::uint16_t>(value.size())});
      values.put_raw(value);
    }
    if (!append(format_of(*first), values.bytes())) return false;
    for (const std::size_t key : std::span{first, next}) {
      const std::size_t earlier = std::exchange(block_of_[key], last_block_);
      if (earlier != nowhere) replaced_.push_back(earlier);
      ++blocks_[last_block_].last_copies;
    }
  }
  return true;
}

bool BlockLog::append(Format format, Bytes values) {
  const std::size_t block = next_free_block();
  if (block == nowhere) return false;
  last_block_ = block;
  std::ranges::fill(block_, std::byte{});
  const SlotHeader header{format, static_cast<std::uint8_t>(shape_.group_size - 1), ++sequence_};
  blocks_[block] = {write_slot(block_, header, values), sequence_};
  return file_.write(offset_of(block), block_);
}

std::size_t BlockLog::next_free_block() const {
  const std::size_t first = last_block_ == nowhere ? 0 : last_block_ + 1;
  for (std::size_t step = 0; step < blocks_.size(); ++step) {
    const std::size_t block = (first + step) % blocks_.size();
    if (blocks_[block].last_copies == 0) return block;
  }
  return nowhere;
}

// Somebody may have copied another file over this one, and a restart might prefer its blocks to
// those just written. A copy that has got further has also written the next block of the ring.
bool BlockLog::is_still_this_file() {
  const std::size_t block = next_free_block();
  if (block == nowhere || !file_.read(offset_of(block), block_)) return true;
  const std::optional<SlotContents> contents = contents_of(block_);
  return (contents ? contents->checksum : Hash{}) == blocks_[block].checksum;
}

}  // namespace tidal::os
