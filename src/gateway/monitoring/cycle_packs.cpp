#include "gateway/monitoring/cycle_packs.hpp"

#include <fmt/format.h>

#include <sstream>

#include "recording/cycle_rows.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t most_texts_in_a_pack = 512;
constexpr std::size_t most_pack_bytes = std::size_t{16} << 20U;

recording::CycleRows cycles_in(const Blob& packed) {
  return recording::unpack_rows(packed, 1).value_or(recording::CycleRows{});
}

}  // namespace

std::string CyclePacks::overlapping(std::string_view columns) const {
  return fmt::format("SELECT {} FROM {} WHERE turbine = ? AND last >= ? AND first <= ?", columns,
                     table_);
}

void CyclePacks::add(TurbineId turbine, TextsByCycle texts) {
  if (texts.empty()) return;
  for (const auto& [packed] :
       database_.query<Blob>(overlapping("cycles"), turbine, texts.begin()->first.value,
                             texts.rbegin()->first.value)) {
    const recording::CycleRows had = cycles_in(packed);
    for (std::size_t index = 0; index < had.size(); ++index) texts.erase(had.cycle(index));
  }
  for (auto begin = texts.cbegin(); begin != texts.cend();) {
    const auto end = std::ranges::next(begin, most_texts_in_a_pack, texts.cend());
    add_pack(turbine, std::exchange(begin, end), end);
  }
}

void CyclePacks::add_pack(TurbineId turbine, TextsByCycle::const_iterator begin,
                          TextsByCycle::const_iterator end) {
  recording::CycleRows cycles;
  std::string lines;
  for (auto each = begin; each != end; ++each) {
    cycles.cells.push_back(each->first - Cycle{});
    lines += each->second + '\n';
  }
  database_.execute(
      fmt::format("INSERT INTO {0} VALUES "
                  "((SELECT coalesce(max(texts_so_far), 0) FROM {0}) + ?, ?, ?, ?, ?, ?)",
                  table_),
      cycles.size(), turbine, cycles.cells.front(), cycles.cells.back(), pack_rows(cycles),
      recording::compress(as_bytes(std::span{lines})));
}

TextsByCycle CyclePacks::read(TurbineId turbine, Cycle first, Cycle last) const {
  TextsByCycle texts;
  for (const auto& [packed, compressed] : database_.query<Blob, Blob>(
           overlapping("cycles, texts"), turbine, first.value, last.value)) {
    const recording::CycleRows cycles = cycles_in(packed);
    const Blob bytes = recording::decompress(compressed, most_pack_bytes).value_or(Blob{});
    std::string all(bytes.size(), '\0');
    std::ranges::copy(bytes, as_writable_bytes(std::span{all}).begin());
    std::istringstream lines{all};
    std::string line;
    for (std::size_t index = 0; index < cycles.size() && std::getline(lines, line); ++index) {
      const Cycle cycle = cycles.cycle(index);
      if (first <= cycle && cycle <= last) texts.emplace(cycle, line);
    }
  }
  return texts;
}

}  // namespace tidal::gateway
