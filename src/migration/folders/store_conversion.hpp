// Replaces a store (os/store.hpp) of an earlier format. The new file is written beside the old one,
// synced, read back and renamed over it, and then the folder is synced.
#pragma once

#include <filesystem>
#include <set>

#include "migration/old_codec.hpp"
#include "os/store.hpp"

namespace tidal::migration {

// The formats of the intact slots. A store without any counts as empty, as it always has.
std::set<int> store_formats(const std::filesystem::path& file);

// Throws InputError if the file may be there, but cannot be read to its end.
void require_all_read(const std::filesystem::path& file);

// The value that the old build would have started from. To read it changes nothing and takes no
// lock, so that build may still be running. All that can fail here throws InputError.
class OldStore {
 public:
  explicit OldStore(std::filesystem::path file);

  [[nodiscard]] int format() const { return format_; }
  [[nodiscard]] std::size_t file_bytes() const { return file_bytes_; }

  // `take` is given a decoder, and must take the whole value from it.
  auto decode(const auto& take) const {
    OldDecoder decoder{value_, format_};
    auto value = take(decoder);
    if (decoder.has_failed() || !decoder.is_at_end()) refuse();
    return value;
  }

  template <typename T>
  [[nodiscard]] T value() const {
    return decode([](OldDecoder& decoder) { return decoder.take<T>(); });
  }

 protected:
  [[nodiscard]] const std::filesystem::path& file() const { return file_; }

 private:
  void refuse() const;

  std::filesystem::path file_;
  int format_ = 0;
  std::size_t file_bytes_ = 0;
  std::vector<std::byte> value_;
};

// The same, with a lock on its folder that keeps the old build away.
class StoreConversion : public OldStore {
 public:
  explicit StoreConversion(const std::filesystem::path& file)
      : StoreConversion(file, os::lock_folder(file.parent_path())) {}

  // `value` is what the old one has become. If this throws, the old store stays.
  void finish(Bytes value, std::size_t most_value_bytes) const;

 private:
  StoreConversion(const std::filesystem::path& file, os::Descriptor lock)
      : OldStore(file), lock_(std::move(lock)) {}

  os::Descriptor lock_;
};

}  // namespace tidal::migration
