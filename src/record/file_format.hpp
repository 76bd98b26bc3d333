// The layout of a record file: chunks, end to end, each a header and some whole entries, arranged
// by record/file_format.hpp and compressed by zstd. The header has a checksum of its own, so a
// damaged length is not taken for a torn tail.
//
// A chunk is in the older of its writer's two formats unless that would lose something. So until
// the units' format is raised, the build before can read it too.
//
// A file that is being written ends in an empty chunk, which the next one overwrites. It keeps room
// on the disk in which to say what has been lost, when there is room for nothing else.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "core/base/codec.hpp"
#include "core/base/hash.hpp"

namespace tidal {

// Counts of entries that no file holds.
struct LostEntries {
  std::uint64_t refused = 0;  // by a full or failing disk
  std::uint64_t overrun = 0;  // made faster than the disk took them

  [[nodiscard]] std::uint64_t total() const { return refused + overrun; }
};

struct ChunkInfo {
  std::uint16_t format = oldest_format;  // of its entries
  std::uint32_t stored_bytes = 0;
  std::uint32_t plain_bytes = 0;
  LostEntries lost_before;  // since the last chunk that the disk took
  Hash content{};           // of the stored bytes
};

struct ChunkHeader {
  ChunkInfo info;
  Hash check{};  // of the facts
};

inline constexpr std::size_t chunk_header_bytes = max_encoded_bytes<ChunkHeader>();
inline constexpr std::size_t largest_chunk_bytes = std::size_t{1} << 28U;

std::filesystem::path records_folder(const std::filesystem::path& run);
std::filesystem::path segment_path(const std::filesystem::path& folder, const std::string& writer,
                                   std::uint64_t number);

// One writer's files, by their numbers, which count from zero.
using Segments = std::map<std::uint64_t, std::filesystem::path>;

// By the writer's name. Empty if there is no such folder.
std::map<std::string, Segments> find_segments(const std::filesystem::path& folder);

// Of all the record files of a run.
std::uint64_t bytes_on_record(const std::filesystem::path& run);

// Rearranges entries so that they compress well. Most of an entry is as it was a cycle before, but
// its few noisy bytes are scattered, and cut short every match that a compressor could find.
//
// So entries of one length, which are nearly always of one kind, become the rows of a table. Each
// byte is replaced by its difference from the one above, and the table is written column by column:
//
//   the count of entries (32 bits), the length of each (8 bits), the tables, narrowest first

// Returns how many entries there are.
std::size_t to_columns(Bytes entries, std::vector<std::byte>& columns,
                       Format format = newest_format);

// Gives back the same bytes. False if `to_columns` cannot have made these.
bool from_columns(Bytes columns, std::vector<std::byte>& entries);

}  // namespace tidal
