// Where a signal is in a Modbus device, and how it is encoded there. Modbus itself defines only
// bits and 16-bit registers, so devices differ in all the rest.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace tidal {

enum class ModbusTable : std::uint8_t { holding, input, coil, discrete };
enum class PointType : std::uint8_t { int16, uint16, int32, uint32, float32, boolean };
enum class WordOrder : std::uint8_t { high_first, low_first };

constexpr bool holds_bits(ModbusTable table) {
  return table == ModbusTable::coil || table == ModbusTable::discrete;
}

using PointWords = std::array<std::uint16_t, 2>;  // in the order of their addresses

struct ModbusPoint {
  ModbusTable table = ModbusTable::holding;
  int address = 0;  // as on the wire, from 0
  PointType type = PointType::uint16;
  WordOrder word_order = WordOrder::high_first;
  std::optional<int> bit;  // of a boolean in a register; without it, any bit makes it true
  double scale = 1;        // the signal is the device's number times this, plus `offset`
  double offset = 0;

  [[nodiscard]] int width() const;
  [[nodiscard]] int end() const { return address + width(); }
  [[nodiscard]] bool overlaps(const ModbusPoint& other) const;

  // The least and the most that the signal can be in this encoding.
  [[nodiscard]] std::pair<double, double> limits() const;

  [[nodiscard]] double decode(PointWords words) const;
  [[nodiscard]] PointWords encode(double value) const;  // rounds, and saturates
};

// The points that one request covers.
struct ModbusBlock {
  ModbusTable table = ModbusTable::holding;
  int address = 0;
  int count = 0;
  std::vector<std::size_t> points;
};

// Covers the points with few requests of at most `longest` addresses, and never splits a point,
// whose halves might then be from different moments. A request spans no gap of over `max_gap`
// addresses, because a device refuses all of it if one address does not exist.
std::vector<ModbusBlock> plan_blocks(std::span<const ModbusPoint> points, int longest, int max_gap);

}  // namespace tidal
