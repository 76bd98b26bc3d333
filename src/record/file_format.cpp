#include "record/file_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numeric>

#include "record/records.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

using Length = std::uint8_t;
using Count = std::uint32_t;
constexpr std::size_t longest = UINT8_MAX;
static_assert(max_encoded_bytes<Entry>() <= longest);

// Bytes that do not decode as an entry are kept too, so that the reader can report them.
[[gnu::flatten]] std::vector<Length> lengths_in(Bytes entries, Format format) {
  std::vector<Length> lengths;
  for (Entry entry; !entries.empty(); entries = entries.subspan(lengths.back())) {
    Decoder decoder{entries, format};
    const std::size_t taken = entries.size() - (decoder.get(entry) ? decoder.rest().size() : 0);
    lengths.push_back(static_cast<Length>(std::min(taken, longest)));
  }
  return lengths;
}

// Calls `move(in_rows, in_columns, above)` for each byte, with its offsets in the two layouts.
// `move` must store the byte's plain value in `above`, for the next row.
[[gnu::always_inline]] inline void for_each_byte(std::span<const Length> lengths, auto move) {
  struct ColumnTable {
    std::size_t rows = 0;
    std::size_t next_row = 0;  // the offset of that row's first byte
    std::vector<std::uint8_t> above;
  };
  std::array<ColumnTable, longest + 1> tables;
  for (const Length length : lengths) ++tables[length].rows;
  for (std::size_t length = 1; length <= longest; ++length) {
    const ColumnTable& narrower = tables[length - 1];
    tables[length].next_row = narrower.next_row + narrower.rows * (length - 1);
  }
  std::size_t in_rows = 0;
  for (const Length length : lengths) {
    ColumnTable& table = tables[length];
    table.above.resize(length);
    std::size_t in_columns = table.next_row++;
    const std::size_t rows = table.rows;
    for (std::uint8_t& above : table.above) {
      move(in_rows++, in_columns, above);
      in_columns += rows;
    }
  }
}

}  // namespace

fs::path records_folder(const fs::path& run) { return run / "records"; }

fs::path segment_path(const fs::path& folder, const std::string& writer, std::uint64_t number) {
  return folder / fmt::format("{}.{:06}.rec", writer, number);
}

std::map<std::string, Segments> find_segments(const fs::path& folder) {
  std::map<std::string, Segments> found;
  std::error_code no_folder;
  for (const fs::path& path : fs::directory_iterator{folder, no_folder}) {
    const std::string dot_number = path.stem().extension();
    if (path.extension() != ".rec" || dot_number.empty()) continue;
    const char* end = dot_number.data() + dot_number.size();
    std::uint64_t number = 0;
    if (std::from_chars(dot_number.data() + 1, end, number).ptr == end) {
      found[path.stem().stem()][number] = path;
    }
  }
  return found;
}

std::uint64_t bytes_on_record(const fs::path& run) {
  std::uint64_t bytes = 0;
  std::error_code shown_by_reader;
  for (const auto& [writer, segments] : find_segments(records_folder(run))) {
    for (const auto& [number, path] : segments) bytes += fs::file_size(path, shown_by_reader);
  }
  return bytes;
}

std::size_t to_columns(Bytes entries, std::vector<std::byte>& columns, Format format) {
  const std::vector<Length> lengths = lengths_in(entries, format);
  columns.resize(sizeof(Count) + lengths.size() + entries.size());
  Encoder encoder{columns};
  encoder.put(static_cast<Count>(lengths.size()));
  for (const Length length : lengths) encoder.put(length);
  const std::span tables = std::span{columns}.last(entries.size());
  for_each_byte(lengths, [=](std::size_t in_rows, std::size_t in_columns, std::uint8_t& above) {
    const auto value = static_cast<std::uint8_t>(entries[in_rows]);
    tables[in_columns] = static_cast<std::byte>(value - above);
    above = value;
  });
  return lengths.size();
}

bool from_columns(Bytes columns, std::vector<std::byte>& entries) {
  Decoder decoder{columns};
  Count count = 0;
  if (!decoder.get(count) || count > decoder.rest().size()) return false;
  const std::span lengths{reinterpret_cast<const Length*>(decoder.rest().data()), count};
  const Bytes tables = decoder.rest().subspan(count);
  if (std::accumulate(lengths.begin(), lengths.end(), std::size_t{0}) != tables.size()) {
    return false;
  }
  entries.resize(tables.size());
  const std::span rows{entries};
  for_each_byte(lengths, [=](std::size_t in_rows, std::size_t in_columns, std::uint8_t& above) {
    above += static_cast<std::uint8_t>(tables[in_columns]);
    rows[in_rows] = std::byte{above};
  });
  return true;
}

}  // namespace tidal
