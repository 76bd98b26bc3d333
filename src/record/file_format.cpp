#include "record/file_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numeric>
#include <optional>

#include "record/records.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

using Length = std::uint8_t;
using Count = std::uint32_t;
constexpr std::size_t longest = UINT8_MAX;
static_assert(max_encoded_bytes<Entry>() <= longest);

struct TableRows {
  std::vector<Length> lengths;
  std::size_t entries = 0;
};

// Bytes that do not decode as an entry are kept too, so that the reader can report them.
//
// Two kinds in one table would compress badly. So a table belongs to the first kind that has its
// length, and an entry of another kind becomes two shorter rows. The reader only joins rows.
[[gnu::flatten]] TableRows rows_of(Bytes entries, Format format) {
  TableRows rows;
  std::array<std::optional<std::size_t>, longest + 1> kinds;
  for (Entry entry; !entries.empty(); ++rows.entries) {
    Decoder decoder{entries, format};
    const bool is_entry = decoder.get(entry);
    const std::size_t length =
        std::min(entries.size() - (is_entry ? decoder.rest().size() : 0), longest);
    std::optional<std::size_t>& kind = kinds.at(length);
    if (is_entry && !kind) kind = entry.record.index();
    const std::size_t first = is_entry && kind != entry.record.index() ? length / 2 : length;
    rows.lengths.push_back(static_cast<Length>(first));
    if (first < length) rows.lengths.push_back(static_cast<Length>(length - first));
    entries = entries.subspan(length);
  }
  return rows;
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
  const TableRows rows = rows_of(entries, format);
  const std::vector<Length>& lengths = rows.lengths;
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
  return rows.entries;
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
