#include "turbine/drivers/modbus_points.hpp"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <map>

namespace tidal {
namespace {

std::pair<double, double> limits_of(PointType type) {
  switch (type) {
    case PointType::int16: return {INT16_MIN, INT16_MAX};
    case PointType::uint16: return {0, UINT16_MAX};
    case PointType::int32: return {INT32_MIN, INT32_MAX};
    case PointType::uint32: return {0, UINT32_MAX};
    case PointType::float32: return {-FLT_MAX, FLT_MAX};
    default: return {0, 1};
  }
}

double number_in(const ModbusPoint& point, PointWords words) {
  const auto [high, low] = point.word_order == WordOrder::high_first
                               ? std::pair{words[0], words[1]}
                               : std::pair{words[1], words[0]};
  const std::uint32_t both = std::uint32_t{high} << 16U | low;
  switch (point.type) {
    case PointType::int16: return static_cast<std::int16_t>(words[0]);
    case PointType::uint16: return words[0];
    case PointType::int32: return static_cast<std::int32_t>(both);
    case PointType::uint32: return both;
    case PointType::float32: return std::bit_cast<float>(both);
    default: return (words[0] & (point.bit ? 1U << *point.bit : UINT16_MAX)) != 0 ? 1 : 0;
  }
}

}  // namespace

int ModbusPoint::width() const {
  return type == PointType::int32 || type == PointType::uint32 || type == PointType::float32 ? 2
                                                                                             : 1;
}

bool ModbusPoint::overlaps(const ModbusPoint& other) const {
  return table == other.table && address < other.end() && other.address < end() &&
         (!bit || !other.bit || bit == other.bit);
}

std::pair<double, double> ModbusPoint::limits() const {
  const auto [least, most] = limits_of(type);
  return std::minmax({least * scale + offset, most * scale + offset});
}

double ModbusPoint::decode(PointWords words) const {
  return number_in(*this, words) * scale + offset;
}

PointWords ModbusPoint::encode(double value) const {
  const auto [least, most] = limits_of(type);
  const double number = std::clamp((value - offset) / scale, least, most);
  const std::uint32_t both = type == PointType::float32
                                 ? std::bit_cast<std::uint32_t>(static_cast<float>(number))
                                 : static_cast<std::uint32_t>(std::llround(number));
  const auto high = static_cast<std::uint16_t>(both >> 16U);
  const auto low = static_cast<std::uint16_t>(both);
  if (width() == 1) return {low};
  return word_order == WordOrder::high_first ? PointWords{high, low} : PointWords{low, high};
}

std::vector<ModbusBlock> plan_blocks(std::span<const ModbusPoint> points, int longest,
                                     int max_gap) {
  std::multimap<std::pair<ModbusTable, int>, std::size_t> in_order;
  for (std::size_t index = 0; index < points.size(); ++index) {
    in_order.insert({{points[index].table, points[index].address}, index});
  }
  std::vector<ModbusBlock> blocks;
  for (const auto& [place, index] : in_order) {
    const ModbusPoint& point = points[index];
    const auto can_join = [&](const ModbusBlock& block) {
      return block.table == point.table && point.end() - block.address <= longest &&
             point.address <= block.address + block.count + max_gap;
    };
    if (blocks.empty() || !can_join(blocks.back())) blocks.push_back({point.table, point.address});
    ModbusBlock& block = blocks.back();
    block.count = std::max(block.count, point.end() - block.address);
    block.points.push_back(index);
  }
  return blocks;
}

}  // namespace tidal
