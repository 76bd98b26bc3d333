#include "record/file_format.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tidal {

namespace fs = std::filesystem;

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

}  // namespace tidal
