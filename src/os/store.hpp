// Keeps one value through crashes and power cuts, in a file of two slots.
//
// A slot holds a checksum, a format, the number of stores in the file, a sequence number and the
// value. A write goes to the slot that does not hold the last synced value, so a torn or lost write
// cannot destroy that value. Loading takes the intact slot with the higher sequence number.
//
// The layout of a slot is the same in every format, and only the value's encoding differs. So a
// build can tell a damaged slot, which it may reuse, from one that a newer build wrote, which it
// must leave alone. It also leaves alone a file of which it could not read both slots, since the
// other may hold the newest value.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "core/base/codec.hpp"
#include "os/system.hpp"

namespace tidal::os {

struct FaultControls;
enum class DiskFault : std::uint8_t;

// The disk interface of a store, real or simulated. Each call returns whether it worked. A file
// that is missing or short reads as zeros.
class File {
 public:
  virtual ~File() = default;
  virtual bool read(std::size_t offset, std::span<std::byte> bytes) = 0;
  virtual bool write(std::size_t offset, Bytes bytes) = 0;
  // Writes bytes that are there already, so a power cut cannot tear them.
  virtual bool rewrite(std::size_t offset, Bytes bytes) { return write(offset, bytes); }
  virtual bool sync() = 0;
};

// Where in its file a store lies. A group of one looks at all the places that a larger group's file
// has; see os/group_store.hpp.
struct StorePlace {
  std::size_t index = 0;
  std::size_t of = 1;
};

inline constexpr const char* regrouping_advice =
    "; it is untouched: give turbines_per_controller and turbines_per_station the values that the "
    "site was set up with, or move the folder away to start empty";

class Store {
 public:
  // Slots never share a block, so a torn write cannot reach the other one.
  static constexpr std::size_t block_bytes = 4096;
  static constexpr std::size_t header_bytes = 22;  // of a slot, with its checksum

  // Loads the newest intact value. It may come from the page cache, and not be durable yet.
  Store(File& file, std::size_t most_value_bytes, Formats formats = {}, StorePlace place = {});

  // The size of the file that such a store uses.
  static std::size_t file_bytes(std::size_t most_value_bytes);

  [[nodiscard]] std::optional<Bytes> found() const { return found_; }
  [[nodiscard]] Format found_format() const { return found_format_; }

  // Set if the file holds an intact value in a format that this build cannot read. All writes then
  // fail.
  [[nodiscard]] std::optional<std::uint16_t> foreign_format() const { return foreign_format_; }

  // The errno of a read that failed. Nothing is found then, and all writes fail.
  [[nodiscard]] std::optional<int> read_error() const { return read_error_; }

  // Whether `found` is all that the disk has. If not, all writes fail.
  [[nodiscard]] bool is_loaded() const {
    return !foreign_format_ && !foreign_layout_ && !read_error_;
  }

  // Throws unless it is: InputError for a foreign format or another number of stores, and
  // std::system_error for a failed read, which another try may get past.
  void require_loaded(const std::filesystem::path& folder) const;
  void require_same_layout(const std::filesystem::path& folder) const;  // only for that number

  // A value is saved once a write and then a sync have both worked.
  bool write(Bytes value, Format format);
  bool sync();

 protected:
  void mark_unreadable() { foreign_format_ = found_format_; }

 private:
  [[nodiscard]] std::size_t offset_of(std::size_t slot) const {
    return (2 * place_.index + slot) * slot_.size();
  }
  bool prepare_sync();
  void fill_slot(Format format, Bytes value);
  bool is_outranked();

  File& file_;
  StorePlace place_;
  std::vector<std::byte> slot_;
  std::optional<std::vector<std::byte>> found_;
  Format found_format_ = newest_format;
  std::optional<std::uint16_t> foreign_format_;
  std::optional<std::size_t> foreign_layout_;  // how many stores a slot says that the file has
  std::optional<int> read_error_;
  std::uint64_t sequence_ = 0;
  std::size_t free_slot_ = 0;  // the slot that may be overwritten
  bool found_unsynced_ = false;
  bool written_ = false;
};

// A store of one T, such as a replica's DiskState. The second slot is found by the size of the
// first, so that size must stay the same however T grows.
template <typename T, std::size_t slot_bytes = Store::block_bytes>
class StoreOf : private Store {
 public:
  static constexpr std::size_t room_bytes = slot_bytes - header_bytes;
  static_assert(max_encoded_bytes<T>() <= room_bytes, "keep what does not fit in another file");

  explicit StoreOf(File& file, Formats formats = {}, StorePlace place = {})
      : Store(file, room_bytes, formats, place) {
    if (Store::found() && !found()) mark_unreadable();
  }

  static std::size_t file_bytes() { return Store::file_bytes(room_bytes); }

  [[nodiscard]] std::optional<T> found() const {
    const auto bytes = Store::found();
    return bytes ? decode<T>(*bytes, found_format()) : std::nullopt;
  }
  bool write(const T& value, Format at_least = first_format) {
    const Format format = std::max(format_to_save(value), at_least);
    return Store::write(Encoded<T>{value, format}.bytes(), format);
  }
  using Store::foreign_format;
  using Store::is_loaded;
  using Store::read_error;
  using Store::require_loaded;
  using Store::require_same_layout;
  using Store::sync;
};

// Makes the names in a folder durable, and those that lead to it. A first start may have made any
// of those folders, and a power cut that took one would take all that was synced inside.
bool sync_folder_and_path(const std::filesystem::path& folder);

// The same for a file that somebody else wrote, with its contents. One that is missing, or on a
// file system that takes no writes, needs no sync.
bool sync_file_and_path(const std::filesystem::path& file);

// A machine's data folder has this folder in it only on a disk that somebody has initialized, and
// never beneath a disk that is not mounted. See site/supervisor/data_folder.hpp.
inline constexpr const char* markers_folder_name = "initialized";
bool is_initialized(const std::filesystem::path& data);

// Each process has a folder inside the data folder. If that is missing, this makes it, but only on
// an initialized disk. So a disk that is unmounted in service is a failing disk, and never an empty
// one. Returns whether the folder is there now, and otherwise sets errno.
bool make_process_folder(const std::filesystem::path& folder);

// Makes and locks it. Throws std::system_error while its disk is away, and else as `lock_folder`.
Descriptor lock_process_folder(const std::filesystem::path& folder);

// Creates a folder if necessary, and locks it until the descriptor is closed. Throws InputError if
// another process holds the lock, or if the folder is not writable.
Descriptor lock_folder(const std::filesystem::path& folder);

// The same for a caller that must carry on with a broken disk: only a held lock is an error.
Descriptor lock_folder_if_there(const std::filesystem::path& folder);

// Throws InputError if the store in this folder has a foreign format. To start as if the disk were
// empty would lose the setpoints on it.
void require_readable(const std::filesystem::path& folder,
                      std::optional<std::uint16_t> foreign_format);

// A store's file on a real disk. Nothing is created or synced before the first write, so a slow or
// full disk does not delay a start.
class DiskFile final : public File {
 public:
  // `controls` is null except in a drill.
  DiskFile(std::filesystem::path path, std::size_t size, FaultControls* controls = nullptr);

  bool read(std::size_t offset, std::span<std::byte> bytes) override;
  bool write(std::size_t offset, Bytes bytes) override;
  bool rewrite(std::size_t offset, Bytes bytes) override;
  bool sync() override;

 private:
  bool prepare();
  [[nodiscard]] bool has_fault(DiskFault fault) const;

  std::filesystem::path path_;
  std::size_t size_;
  FaultControls* controls_;
  Descriptor file_;
  bool prepared_ = false;
};

}  // namespace tidal::os
