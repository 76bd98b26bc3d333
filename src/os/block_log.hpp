// Keeps many small values through crashes and power cuts, in one file. Saving any number of them
// takes one sync, and only as many blocks as they fill.
//
// The file is a ring of blocks. Each is a slot (slot.hpp) with a sequence number of its own, and
// holds whole values with their keys. Loading takes each key's value from the latest intact block
// that has one. A save appends blocks to the ring, but steps over each block that holds a value's
// last synced copy. So a torn or lost write destroys nothing, and the file needs no compaction and
// never grows.
//
// Like a Store, it leaves alone a file that it cannot read in full.
#pragma once

#include <vector>

#include "os/slot.hpp"
#include "os/store.hpp"

namespace tidal::os {

struct BlockLogShape {
  std::size_t keys = 0;
  std::size_t blocks = 0;          // at least BlockLog::blocks_for
  std::size_t group_size = 1;      // every block names it, and one that names another is foreign
  std::size_t checked_blocks = 0;  // it looks this far for foreign blocks, if that is further
};

struct StoredValue {
  Format format = 0;
  std::vector<std::byte> bytes;
};

// Why a file must be left alone; see their namesakes in Store.
struct LoadTrouble {
  std::optional<std::uint16_t> foreign_format;
  std::optional<std::size_t> foreign_group_size;
  std::optional<int> read_error;

  [[nodiscard]] bool is_any() const { return foreign_format || foreign_group_size || read_error; }
};

class BlockLog {
 public:
  static constexpr std::size_t label_bytes = 4;  // before each value: its key and its length
  static constexpr std::size_t room_bytes = Store::block_bytes - Store::header_bytes;
  static constexpr std::size_t most_value_bytes = room_bytes - label_bytes;

  // Every value may be alone in its block when all are saved again, in one format.
  static constexpr std::size_t blocks_for(std::size_t keys, std::size_t value_bytes) {
    const std::size_t per_block = room_bytes / (label_bytes + value_bytes);
    return keys + (keys + per_block - 1) / per_block;
  }

  // Loads the values. They may come from the page cache, and not be durable yet.
  BlockLog(File& file, const BlockLogShape& shape, Formats formats = {});

  // If there is any, nothing was loaded and every sync fails.
  [[nodiscard]] const LoadTrouble& trouble() const { return trouble_; }

  // As it was loaded, or last put.
  [[nodiscard]] const std::optional<StoredValue>& value(std::size_t key) const {
    return values_.at(key);
  }

  // A value is saved once a later sync has worked.
  void put(std::size_t key, Bytes value, Format format);
  bool sync();

 private:
  static constexpr std::size_t nowhere = SIZE_MAX;

  struct KnownBlock {
    Hash checksum{};  // zero if it is blank or damaged
    std::uint64_t sequence = 0;
    std::size_t last_copies = 0;  // of values. While it has any, it is not overwritten
  };

  using StoredValues = std::vector<std::optional<StoredValue>>;

  LoadTrouble survey(StoredValues& found);
  void take_values(std::size_t block, const SlotContents& contents, StoredValues& found);
  bool secure_what_was_found();
  bool append_unsaved();
  bool append(Format format, Bytes values);
  bool is_still_this_file();
  void mark_unsaved(std::size_t key);
  [[nodiscard]] std::size_t next_free_block() const;

  File& file_;
  BlockLogShape shape_;
  Formats formats_;
  LoadTrouble trouble_;
  StoredValues values_;
  std::vector<KnownBlock> blocks_;
  std::vector<std::size_t> block_of_;  // by key: where its last copy is
  std::vector<std::size_t> unsaved_;   // keys
  std::vector<bool> is_unsaved_;
  std::vector<std::size_t> replaced_;  // the earlier block of each value that has been appended
  std::size_t last_block_ = nowhere;
  std::uint64_t sequence_ = 0;
  bool is_surveyed_ = true;  // not after a failure, which leaves the file's contents in doubt
  bool is_secured_ = false;
  std::vector<std::byte> block_ = std::vector<std::byte>(Store::block_bytes);
};

}  // namespace tidal::os
