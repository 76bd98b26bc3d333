#include "migration/folders/store_conversion.hpp"

#include <xxhash.h>

#include <fstream>

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t block_bytes = 4096;

struct SlotHeaderV11 {
  std::uint64_t checksum = 0;  // of the rest of this header, and the value
  std::uint8_t format = 0;
  std::uint8_t other_stores = 0;  // zero in every old format
  std::uint64_t sequence = 0;
  std::uint32_t value_bytes = 0;
};
constexpr std::size_t header_bytes = 22;

struct SlotV11 {
  SlotHeaderV11 header;
  std::vector<std::byte> value;
};

struct StoreFileV11 {
  std::vector<SlotV11> slots;  // the intact ones
  std::size_t bytes = 0;
  bool is_read_in_full = false;
};

// Where the second slot begins depends on the format and on the number of turbines. But it is at
// the start of a block, and its checksum identifies it.
StoreFileV11 read_store(const fs::path& path) {
  std::error_code absent;
  const std::uintmax_t size = fs::file_size(path, absent);
  std::vector<std::byte> bytes(absent ? 0 : size);
  std::ifstream file{path, std::ios::binary};
  file.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  StoreFileV11 store{.bytes = bytes.size(), .is_read_in_full = file.good()};
  for (std::size_t start = 0; start + header_bytes <= bytes.size(); start += block_bytes) {
    const Bytes rest = Bytes{bytes}.subspan(start);
    const auto header = OldDecoder{rest, last_old_format}.take<SlotHeaderV11>();
    if (header.value_bytes > rest.size() - header_bytes) continue;
    const Bytes covered = rest.first(header_bytes + header.value_bytes).subspan(sizeof(Hash));
    if (XXH3_64bits(covered.data(), covered.size()) != header.checksum) continue;
    const Bytes value = covered.last(header.value_bytes);
    store.slots.push_back({header, {value.begin(), value.end()}});
  }
  return store;
}

bool write_and_read_back(const fs::path& path, Bytes value, std::size_t most_value_bytes) {
  os::DiskFile file{path, os::Store::file_bytes(most_value_bytes)};
  os::Store store{file, most_value_bytes};
  if (!store.write(value, oldest_format) || !store.sync()) return false;
  const os::Store written{file, most_value_bytes};
  return written.found() && std::ranges::equal(*written.found(), value);
}

}  // namespace

std::set<int> store_formats(const fs::path& file) {
  std::set<int> formats;
  for (const SlotV11& slot : read_store(file).slots) formats.insert(slot.header.format);
  return formats;
}

void require_all_read(const fs::path& file) {
  std::error_code error;
  if (symlink_status(file, error).type() == fs::file_type::not_found) return;
  if (read_store(file).is_read_in_full) return;
  os::fail_to("read all of " + file.string(),
              "mend its owner or its disk, or move its folder away");
}

OldStore::OldStore(fs::path file) : file_(std::move(file)) {
  const StoreFileV11 old = read_store(file_);
  if (!old.is_read_in_full || old.slots.empty()) {
    os::fail_to("read all of " + file_.string(), "mend or replace its disk");
  }
  const SlotV11& newest = *std::ranges::max_element(
      old.slots, {}, [](const SlotV11& slot) { return slot.header.sequence; });
  format_ = newest.header.format;
  file_bytes_ = old.bytes;
  value_ = newest.value;
  if (!is_old_format(format_)) refuse();
}

void OldStore::refuse() const {
  os::require_readable(file_.parent_path(), static_cast<std::uint16_t>(format_));
}

void StoreConversion::finish(Bytes value, std::size_t most_value_bytes) const {
  const fs::path draft = file().string() + ".new";
  std::error_code error;
  fs::remove(draft, error);
  const bool is_done = !error && write_and_read_back(draft, value, most_value_bytes) &&
                       std::rename(draft.c_str(), file().c_str()) == 0 &&
                       os::sync_folder_and_path(file().parent_path());
  if (is_done) return;
  os::fail_to("convert " + file().string() + " to this release's format",
              "nothing is lost: free or mend its disk, and start again");
}

}  // namespace tidal::migration
