#include "recording/cycle_rows.hpp"

#include <zstd.h>

#include <utility>

namespace tidal::recording {
namespace {

constexpr int compression_level = 1;
constexpr std::size_t longest_number_bytes = 10;

// The sign goes into the lowest bit. Each byte has seven bits, and an eighth if more follow.
void put_difference(std::uint64_t difference, Buffer& bytes) {
  std::uint64_t left = difference << 1U ^ (0 - (difference >> 63U));
  for (; left >= 0x80; left >>= 7U) bytes.push_back(static_cast<std::byte>(left | 0x80U));
  bytes.push_back(static_cast<std::byte>(left));
}

std::optional<std::uint64_t> take_difference(Bytes& bytes) {
  std::uint64_t number = 0;
  for (std::size_t index = 0; index < std::min(bytes.size(), longest_number_bytes); ++index) {
    const auto byte = static_cast<std::uint64_t>(bytes[index]);
    number |= (byte & 0x7FU) << (7 * index);
    if (byte >= 0x80) continue;
    bytes = bytes.subspan(index + 1);
    return number >> 1U ^ (0 - (number & 1U));
  }
  return std::nullopt;
}

}  // namespace

Buffer compress(Bytes bytes) {
  Buffer compressed(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), bytes.data(),
                                         bytes.size(), compression_level);
  ensure(ZSTD_isError(size) == 0, "zstd could not compress");
  compressed.resize(size);
  compressed.shrink_to_fit();
  return compressed;
}

std::optional<Buffer> decompress(Bytes compressed, std::size_t most_bytes) {
  const auto size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > most_bytes) return std::nullopt;  // as are the codes of errors
  Buffer bytes(size);
  if (ZSTD_decompress(bytes.data(), size, compressed.data(), compressed.size()) != size)
    return std::nullopt;
  return bytes;
}

Buffer pack_rows(const CycleRows& rows) {
  Buffer bytes;
  bytes.reserve(2 * rows.cells.size());
  put_difference(rows.size(), bytes);
  for (std::size_t column = 0; column < rows.width; ++column) {
    std::uint64_t before = 0;
    for (std::size_t cell = column; cell < rows.cells.size(); cell += rows.width) {
      const auto value = static_cast<std::uint64_t>(rows.cells[cell]);
      put_difference(value - std::exchange(before, value), bytes);
    }
  }
  return compress(bytes);
}

std::optional<CycleRows> unpack_rows(Bytes packed, std::size_t width) {
  const std::optional<Buffer> bytes =
      decompress(packed, (most_packed_rows * width + 1) * longest_number_bytes);
  if (!bytes) return std::nullopt;
  Bytes rest = *bytes;
  const std::optional<std::uint64_t> count = take_difference(rest);
  if (!count || *count > most_packed_rows) return std::nullopt;
  CycleRows rows{width, std::vector<std::int64_t>(*count * width)};
  for (std::size_t column = 0; column < width; ++column) {
    std::uint64_t value = 0;
    for (std::size_t cell = column; cell < rows.cells.size(); cell += width) {
      const std::optional<std::uint64_t> difference = take_difference(rest);
      if (!difference) return std::nullopt;
      rows.cells[cell] = static_cast<std::int64_t>(value += *difference);
    }
  }
  return rest.empty() ? std::optional{std::move(rows)} : std::nullopt;
}

}  // namespace tidal::recording
