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

// Only complete steps. One that lacks more than a tenth of its parts is a gap.
Trend read_trend(Database& database, const TrendQuery& query);

}  // namespace tidal::gateway
