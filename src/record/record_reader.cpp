#include "record/record_reader.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <fstream>

#include "record/columns.hpp"
#include "record/file_format.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

bool read_exactly(std::istream& file, std::size_t count, std::vector<std::byte>& into) {
  into.resize(count);
  return !file.read(reinterpret_cast<char*>(into.data()), static_cast<std::streamsize>(count))
              .fail();
}

class Reader {
 public:
  Reader(const std::function<void(const Entry&)>& take, const Progress& progress,
         std::uint64_t total_bytes)
      : take_(take), progress_(progress), total_bytes_(total_bytes) {}

  void read_series(const std::string& writer, const Segments& segments) {
    std::uint64_t expected = segments.begin()->first;
    begins_late_ = expected != 0;
    losses_.files_capped += expected;
    for (const auto& [number, path] : segments) {
      if (number != expected) {
        losses_.damage.push_back(fmt::format("{}: file {} is missing", writer, expected));
      }
      expected = number + 1;
      read_segment(path);
    }
  }

  [[nodiscard]] const RecordLosses& losses() const { return losses_; }

 private:
  void read_segment(const fs::path& path) {
    std::ifstream file{path, std::ios::binary};
    std::size_t offset = 0;
    const auto report = [&](const std::string& what) {
      losses_.damage.push_back(fmt::format("{} at byte {}: {}", path.string(), offset, what));
    };
    if (!file) return report("cannot be read");
    while (read_exactly(file, chunk_header_bytes, stored_)) {
      const auto [facts, check] = decode<ChunkHeader>(stored_).value_or(ChunkHeader{});
      if (check != hash_of(facts) ||
          std::max(facts.stored_bytes, facts.plain_bytes) > largest_chunk_bytes) {
        return report("a damaged header hides the rest of the file");
      }
      if (facts.format != record_format) {
        throw InputError(fmt::format("{}: record format {}, not {}; use the tidal that wrote it",
                                     path.string(), facts.format, record_format));
      }
      const auto [refused, overrun] = facts.lost_before;
      if (refused > 0) report(fmt::format("the disk refused {} records", refused));
      if (overrun > 0) {
        report(fmt::format("{} records came faster than the disk took them", overrun));
      }
      if (facts.stored_bytes == 0 || !read_exactly(file, facts.stored_bytes, stored_)) return;
      if (!unpack(facts) || !take_entries()) report("a damaged chunk was skipped");
      offset += chunk_header_bytes + facts.stored_bytes;
      progress_(bytes_read_ += chunk_header_bytes + facts.stored_bytes, total_bytes_);
    }
  }

  bool unpack(const ChunkFacts& facts) {
    if (hash_bytes(stored_) != facts.content) return false;
    columns_.resize(facts.plain_bytes);
    return ZSTD_decompress(columns_.data(), columns_.size(), stored_.data(), stored_.size()) ==
               columns_.size() &&
           from_columns(columns_, plain_);
  }

  bool take_entries() {
    Decoder decoder{plain_};
    Entry entry;
    while (!decoder.rest().empty()) {
      if (!decoder.get(entry)) return false;
      // A chunk mixes nodes whose entries are not quite in step, so trust only what follows it.
      if (begins_late_) losses_.complete_from = std::max(losses_.complete_from, {entry.at});
      take_(entry);
    }
    begins_late_ = false;
    return true;
  }

  const std::function<void(const Entry&)>& take_;
  const Progress& progress_;
  std::uint64_t total_bytes_;
  std::uint64_t bytes_read_ = 0;
  RecordLosses losses_;
  bool begins_late_ = false;
  std::vector<std::byte> stored_;
  std::vector<std::byte> columns_;
  std::vector<std::byte> plain_;
};

}  // namespace

RecordLosses read_records(const fs::path& run, const std::function<void(const Entry&)>& take,
                          const Progress& progress) {
  const auto writers = find_segments(records_folder(run));
  if (writers.empty()) {
    throw InputError(fmt::format("{}: no record files; name the folder of a finished run",
                                 records_folder(run).string()));
  }
  Reader reader{take, progress, bytes_on_record(run)};
  for (const auto& [writer, segments] : writers) reader.read_series(writer, segments);
  return reader.losses();
}

}  // namespace tidal
