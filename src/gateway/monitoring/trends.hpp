// Means of the readings, second by second for the recent past and more coarsely for the rest.
//
// A row holds one step of many turbines, so a second of the whole array adds a few pages at the end
// of the table, where a row for each turbine would touch hundreds. Retention counts steps instead
// of checking their age, so no wrong clock can make it delete anything.
#pragma once

#include <array>
#include <chrono>
#include <cmath>
#include <span>
#include <string>
#include <vector>

#include "gateway/store/database.hpp"

namespace tidal::gateway {

enum class Quantity : std::uint8_t { flow, speed, pitch, power, power_limit, commanded };

using Readings = std::array<float, 6>;  // by Quantity
inline constexpr Readings no_readings{NAN};
inline bool is_gap(const Readings& readings) { return std::isnan(readings[0]); }

// Seconds on history's own timeline; see timeline.hpp.
using Seconds = std::chrono::seconds;

struct Trend {
  Seconds first{};
  Seconds step{};
  std::vector<Readings> means;
};

// Each of `snapshots` has the readings of every series. Seconds must rise from call to call.
void record_second(Database& database, Seconds second,
                   std::span<const std::vector<Readings>> snapshots);

void prune_trends(Database& database);

struct TrendQuery {
  std::size_t series = 0;
  Seconds from{};
  Seconds to{};
  Seconds now{};
  std::int64_t most_points = 0;
};

struct TrendTier {
  Seconds step;
  Seconds kept;
};

// The points that answer a query, each of which is the mean of some steps of one tier.
struct TrendGrid {
  Seconds tier_step{};
  Seconds first{};
  Seconds step{};
  std::size_t points = 0;

  [[nodiscard]] Seconds end() const { return first + step * static_cast<std::int64_t>(points); }
  [[nodiscard]] std::size_t point_of(Seconds at) const {
    return static_cast<std::size_t>((at - first) / step);
  }
};

// The tiers are in order, from the finest.
TrendGrid grid_for(const TrendQuery& query, std::span<const TrendTier> among);

// Selects `at` and the columns. Its parameters are the step, the first time, the time after the
// last, and the value of `key`.
std::string one_row_of_each_step(std::string_view table, std::string_view columns,
                                 std::string_view key);

inline bool is_nearly_whole(std::int64_t parts, std::int64_t expected) {
  return parts > 0 && parts * 10 >= expected * 9;
}

// Only complete steps. One that lacks more than a tenth of its parts is a gap.
Trend read_trend(Database& database, const TrendQuery& query);

}  // namespace tidal::gateway
