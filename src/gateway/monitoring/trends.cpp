#include "gateway/monitoring/trends.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace tidal::gateway {
namespace {

using namespace std::chrono_literals;

// About 75 MB each at 400 turbines.
constexpr std::array tiers{TrendTier{1s, 2h}, TrendTier{10s, 24h}, TrendTier{5min, 31 * 24h}};

// A span's ends are rounded to its tier's step, which should be a small part of it.
constexpr std::int64_t least_steps_in_span = 100;

constexpr std::size_t series_per_row = 32;

class Mean {
 public:
  void add(const Readings& readings) {
    if (is_gap(readings)) return;
    ++parts_;
    std::ranges::transform(sums_, readings, sums_.begin(), std::plus{});
  }

  // A gap, unless nine tenths of the `expected` number of parts were added.
  [[nodiscard]] Readings of(std::int64_t expected) const {
    if (!is_nearly_whole(parts_, expected)) return no_readings;
    Readings mean{};
    std::ranges::transform(sums_, mean.begin(), [&](double sum) {
      return static_cast<float>(sum / static_cast<double>(parts_));
    });
    return mean;
  }

 private:
  std::array<double, no_readings.size()> sums_{};
  std::int64_t parts_ = 0;
};

Readings readings_in(const Blob& row, std::size_t position) {
  Readings readings = no_readings;
  if (row.size() >= (position + 1) * sizeof(readings)) {
    std::memcpy(readings.data(), &row[position * sizeof(readings)], sizeof(readings));
  }
  return readings;
}

void write_step(Database& database, const TrendTier& tier, Seconds at, std::span<const Mean> means,
                std::int64_t expected) {
  for (std::size_t first = 0; first < means.size(); first += series_per_row) {
    std::vector<Readings> row;
    for (const Mean& mean : means.subspan(first, std::min(series_per_row, means.size() - first))) {
      row.push_back(mean.of(expected));
    }
    database.execute("INSERT OR REPLACE INTO trends VALUES (?, ?, ?, ?)", tier.step.count(),
                     at.count(), first, std::as_bytes(std::span{row}));
  }
}

// Reads the fine steps from the disk, so that a step in which the gateway restarted is still
// complete.
void roll_up(Database& database, const TrendTier& fine, const TrendTier& coarse, Seconds at,
             std::size_t series) {
  std::vector<Mean> means(series);
  for (const auto& [first, row] : database.query<std::size_t, Blob>(
           "SELECT first, means FROM trends WHERE step = ? AND at >= ? AND at < ?",
           fine.step.count(), at.count(), (at + coarse.step).count())) {
    for (std::size_t position = 0; position < series_per_row && first + position < series;
         ++position) {
      means[first + position].add(readings_in(row, position));
    }
  }
  write_step(database, coarse, at, means, coarse.step / fine.step);
}

}  // namespace

void record_second(Database& database, Seconds second,
                   std::span<const std::vector<Readings>> snapshots) {
  std::vector<Mean> means(snapshots.back().size());  // the array may have grown in this second
  for (const std::vector<Readings>& snapshot : snapshots) {
    for (std::size_t series = 0; series < snapshot.size(); ++series)
      means[series].add(snapshot[series]);
  }
  const auto [newest] =
      database.query<std::optional<std::int64_t>>("SELECT max(at) FROM trends WHERE step = 1")[0];
  const Seconds last{newest.value_or(second.count())};
  for (std::size_t tier = 1; tier < tiers.size(); ++tier) {
    const Seconds step = tiers.at(tier).step;
    if (last / step == second / step) break;
    roll_up(database, tiers.at(tier - 1), tiers.at(tier), last - last % step, means.size());
  }
  write_step(database, tiers.front(), second, means, 1);
}

void prune_trends(Database& database) {
  for (const TrendTier& tier : tiers) {
    database.execute(
        "DELETE FROM trends WHERE step = ?1 AND at <= (SELECT at FROM trends "
        "WHERE step = ?1 AND first = 0 ORDER BY at DESC LIMIT 1 OFFSET ?2)",
        tier.step.count(), tier.kept / tier.step);
  }
}

// It hops from step to step. A plain range would pass over every turbine's rows, to read one's.
std::string one_row_of_each_step(std::string_view table, std::string_view columns,
                                 std::string_view key) {
  return fmt::format(R"(
    WITH RECURSIVE steps (time) AS (
      SELECT min(at) FROM {0} WHERE step = ?1 AND at >= ?2
      UNION ALL
      SELECT (SELECT min(at) FROM {0} WHERE step = ?1 AND at > time) FROM steps WHERE time < ?3)
    SELECT at, {1} FROM steps CROSS JOIN {0}
    WHERE time < ?3 AND step = ?1 AND at = time AND {2} = ?4)",
                     table, columns, key);
}

TrendGrid grid_for(const TrendQuery& query, std::span<const TrendTier> among) {
  // The coarsest that gives half the points wanted, unless a finer one would not reach back.
  const Seconds span = query.to - query.from;
  const std::int64_t least_steps = std::max((query.most_points + 1) / 2, least_steps_in_span);
  auto tier = among.begin();
  while (tier + 1 != among.end() &&
         (query.now - query.from > tier->kept || span / tier[1].step >= least_steps)) {
    ++tier;
  }
  const std::int64_t parts =
      std::max<std::int64_t>((span / tier->step + query.most_points - 1) / query.most_points, 1);
  const Seconds step = tier->step * parts;
  // A coarse step is written only with the second that follows it.
  const Seconds to = tier->step == 1s ? query.to : std::min(query.to, query.now - 1s);
  const Seconds end = to - to % tier->step;
  const std::int64_t points =
      std::clamp<std::int64_t>((end - query.from + step - 1s) / step, 0, query.most_points);
  return {tier->step, end - step * points, step, static_cast<std::size_t>(points)};
}

Trend read_trend(Database& database, const TrendQuery& query) {
  const TrendGrid grid = grid_for(query, tiers);
  std::vector<Mean> means(grid.points);
  const std::size_t position = query.series % series_per_row;
  for (const auto& [at, row] : database.query<std::int64_t, Blob>(
           one_row_of_each_step("trends", "means", "first"), grid.tier_step.count(),
           grid.first.count(), grid.end().count(), query.series - position)) {
    means.at(grid.point_of(Seconds{at})).add(readings_in(row, position));
  }
  Trend trend{grid.first, grid.step};
  for (const Mean& mean : means) trend.means.push_back(mean.of(grid.step / grid.tier_step));
  return trend;
}

}  // namespace tidal::gateway
