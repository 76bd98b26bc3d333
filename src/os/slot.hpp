// The piece of a file that a store writes at once: a checksum, a header and a value. Its layout is
// the same in every format, and in both kinds of store (store.hpp, block_log.hpp).
#pragma once

#include <filesystem>
#include <optional>

#include "core/base/codec.hpp"
#include "core/base/hash.hpp"

namespace tidal::os {

// Follows the checksum, which covers this header and the value.
struct SlotHeader {
  Format format = 0;
  std::uint8_t other_stores = 0;  // how many other units share the file
  std::uint64_t sequence = 0;
  std::uint32_t value_bytes = 0;
};

struct SlotContents {
  Hash checksum{};
  SlotHeader header;
  Bytes value;
};

// Nothing if the slot is blank or damaged.
std::optional<SlotContents> contents_of(Bytes slot);
// Fills in the header's `value_bytes`, and returns the checksum.
Hash write_slot(std::span<std::byte> slot, SlotHeader header, Bytes value);

// These throw if loading has found that trouble; see Store::require_loaded.
void require_layout(const std::filesystem::path& folder, std::optional<std::size_t> foreign_units,
                    std::size_t units);
void require_no_read_error(const std::filesystem::path& folder, std::optional<int> error);

}  // namespace tidal::os
