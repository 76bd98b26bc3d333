#include "os/store.hpp"

#include <algorithm>

#include "core/base/hash.hpp"

namespace tidal::os {
namespace {

// Slots never share a block, so a torn write cannot reach the other one.
constexpr std::size_t block_bytes = 4096;

// Follows the checksum, which covers it and the value.
struct Label {
  std::uint16_t format = 0;
  std::uint64_t sequence = 0;
  std::uint32_t value_bytes = 0;
};

struct Contents {
  std::uint16_t format = 0;
  std::uint64_t sequence = 0;
  Bytes value;
};

std::size_t slot_bytes(std::size_t most_value_bytes) {
  const std::size_t needed = sizeof(Hash) + max_encoded_bytes<Label>() + most_value_bytes;
  return (needed + block_bytes - 1) / block_bytes * block_bytes;
}

std::optional<Contents> contents_of(Bytes slot) {
  Decoder decoder{slot};
  Hash checksum{};
  Label label;
  decoder.get(checksum);
  if (!decoder.get(label) || label.value_bytes > decoder.rest().size()) return std::nullopt;
  const Bytes covered = slot.subspan(sizeof(Hash), max_encoded_bytes<Label>() + label.value_bytes);
  if (hash_bytes(covered) != checksum) return std::nullopt;
  return Contents{label.format, label.sequence, covered.last(label.value_bytes)};
}

}  // namespace

Store::Store(File& file, std::size_t most_value_bytes, Formats formats)
    : file_(file), slot_(slot_bytes(most_value_bytes)) {
  for (const std::size_t index : {0U, 1U}) {
    if (!file_.read(index * slot_.size(), slot_)) {
      second_unread_ = index == 1;
      continue;
    }
    const auto contents = contents_of(slot_);
    if (contents && !formats.reads_file(contents->format)) foreign_format_ = contents->format;
    if (!contents || foreign_format_ || contents->sequence <= sequence_) continue;
    found_.emplace(contents->value.begin(), contents->value.end());
    found_format_ = static_cast<Format>(contents->format);
    found_unsynced_ = true;
    sequence_ = contents->sequence;
    spare_ = 1 - index;
  }
  if (foreign_format_) found_.reset();
}

std::size_t Store::file_bytes(std::size_t most_value_bytes) {
  return 2 * slot_bytes(most_value_bytes);
}

bool Store::write(Bytes value, Format format) {
  written_ = false;
  if (foreign_format_) return false;

  // A process killed between its write and its sync leaves the only durable value in the older
  // slot.
  if (found_unsynced_ && !sync()) return false;

  // A slot that could not be read might later be, and its old value outrank the new.
  if (second_unread_ && spare_ == 0) {
    std::ranges::fill(slot_, std::byte{});
    if (!file_.write(slot_.size(), slot_)) return false;
  }

  Encoder covered{std::span{slot_}.subspan(sizeof(Hash))};
  covered.put(Label{format, ++sequence_, static_cast<std::uint32_t>(value.size())});
  covered.put_raw(value);
  Encoder{slot_}.put(hash_bytes(covered.bytes()));
  written_ = file_.write(spare_ * slot_.size(), slot_);
  return written_;
}

bool Store::sync() {
  const bool synced = file_.sync();
  if (synced) found_unsynced_ = false;
  if (synced && written_) {
    spare_ = 1 - spare_;
    second_unread_ = false;
  }
  written_ = false;  // after a failed sync the kernel may have dropped the write
  return synced;
}

}  // namespace tidal::os
