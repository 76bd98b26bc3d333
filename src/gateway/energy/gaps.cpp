#include "gateway/energy/gaps.hpp"

#include <algorithm>
#include <set>

namespace tidal::gateway {
namespace {

// The array's clock is taken to drift from UTC by less than one part in this many.
constexpr int drift_parts = 2'000;

// Cycles leap by an hour when the site restarts, however long it was down.
constexpr UtcTime::duration restart_leap = 1h;
constexpr UtcTime::duration least_leap = 55min;

// All that was seen of one run.
struct RunExtent {
  Cover whole;
  std::uint64_t highest_j = 0;

  [[nodiscard]] std::uint64_t start_j() const {
    return whole.run.start_j.value_or(whole.from.meter_j);
  }
};

UtcTime::duration time_by_cycles(const Cover& earlier, const Cover& later) {
  return time_of(later.from.cycle - earlier.to.cycle, later.run.cycle_length);
}

// Either the dates or the cycles may understate it.
UtcTime::duration longest_time(const Cover& earlier, const Cover& later) {
  return std::max(later.from.at - earlier.to.at, time_by_cycles(earlier, later));
}

std::int64_t growth_j(std::uint64_t from_j, std::uint64_t to_j, UtcTime::duration time,
                      const Ratings& ratings) {
  const bool is_believed = from_j <= to_j && is_possible(to_j - from_j, time, ratings);
  return is_believed ? static_cast<std::int64_t>(to_j - from_j) : 0;
}

// A device's meter that is reset within a run has lost what it had counted until then.
EnergyGap gap_within_run(const Cover& earlier, const Cover& later, const Ratings& ratings) {
  const std::uint64_t before_j = earlier.to.meter_j;
  const std::uint64_t after_j = later.from.meter_j;
  const std::int64_t energy_j = growth_j(after_j < before_j / 2 ? 0 : before_j, after_j,
                                         longest_time(earlier, later), ratings);
  const bool is_exact = after_j != 0 && energy_j == static_cast<std::int64_t>(after_j - before_j);
  return {earlier.to.at, later.from.at, energy_j, is_exact && dates_agree(earlier, later)};
}

bool is_proven_later(std::int64_t run, std::int64_t than, std::span<const Succession> successions) {
  std::set<std::int64_t> reached;
  for (std::vector<std::int64_t> open{than}; !open.empty() && !reached.contains(run);) {
    const std::int64_t earlier = open.back();
    open.pop_back();
    for (auto each = std::ranges::lower_bound(successions, earlier, {}, &Succession::earlier);
         each != successions.end() && each->earlier == earlier; ++each) {
      if (reached.insert(each->later).second) open.push_back(each->later);
    }
  }
  return reached.contains(run);
}

// The highest that the meter can have been seen to show before that run started. A wrong clock may
// rank a run too late, so a higher rank alone rules none out.
std::uint64_t highest_before(std::span<const RunExtent> runs, std::size_t index,
                             std::span<const Succession> successions) {
  const RunExtent& run = runs[index];
  std::uint64_t highest_j = 0;
  for (const RunExtent& each : runs.first(index)) highest_j = std::max(highest_j, each.highest_j);
  for (const RunExtent& each : runs.subspan(index + 1)) {
    const bool matters = each.start_j() < run.start_j() && highest_j < run.start_j();
    if (matters && !is_proven_later(each.whole.run.id, run.whole.run.id, successions)) {
      highest_j = std::max(highest_j, each.highest_j);
    }
  }
  return highest_j;
}

std::int64_t rise_before(std::span<const RunExtent> runs, std::size_t index,
                         std::span<const Succession> successions, const Ratings& ratings) {
  const Cover& earlier = runs[index - 1].whole;
  const Cover& later = runs[index].whole;
  if (runs[index].start_j() <= runs[index - 1].highest_j) return 0;
  // If the site has restarted, up to an hour of these cycles never passed.
  const UtcTime::duration by_cycles = time_by_cycles(earlier, later);
  const UtcTime::duration leap = by_cycles >= least_leap ? restart_leap : 0ms;
  return growth_j(highest_before(runs, index, successions), runs[index].start_j(),
                  std::max(later.from.at - earlier.to.at, by_cycles - leap), ratings);
}

// The time in which the run was seen before it showed its id, if any.
const Cover* unchecked_start_of(const RunExtent& run, const Cover* earlier,
                                std::span<const Cover> unchecked) {
  const Cover* latest = nullptr;
  for (const Cover& each : unchecked) {
    const bool is_before = each.to.cycle < run.whole.from.cycle && each.to.at <= run.whole.from.at;
    if (each.run.id != MeterRun::unchecked_id(run.start_j()) || !is_before) continue;
    if (earlier == nullptr || earlier->to.at <= each.to.at) latest = &each;
  }
  return latest;
}

// What was made before a turbine was first seen has no date, and is left out.
void add_gaps_before(std::span<const RunExtent> runs, std::size_t index,
                     std::span<const Cover> unchecked, std::span<const Succession> successions,
                     const Ratings& ratings, std::vector<EnergyGap>& gaps) {
  const RunExtent& run = runs[index];
  const Cover* earlier = index > 0 ? &runs[index - 1].whole : nullptr;
  const Cover* start = unchecked_start_of(run, earlier, unchecked);
  if (earlier != nullptr) {
    const UtcTime until =
        start != nullptr ? std::max(start->from.at, earlier->to.at) : run.whole.from.at;
    gaps.push_back({earlier->to.at, until, rise_before(runs, index, successions, ratings)});
  }
  if (const Cover* last_seen = start != nullptr ? start : earlier) {
    const UtcTime::duration time = longest_time(earlier != nullptr ? *earlier : *start, run.whole);
    gaps.push_back({last_seen->to.at, run.whole.from.at,
                    growth_j(run.start_j(), run.whole.from.meter_j, time, ratings)});
  }
}

}  // namespace

EnergyTotals EnergyGap::totals() const {
  return {.energy_j = energy_j,
          .gap_energy_j = energy_j,
          .metered_ms = is_metered ? std::max<std::int64_t>((to - from) / 1ms, 0) : 0};
}

UtcTime::duration clock_gain(const Cover& earlier, const Cover& later) {
  return later.from.at - earlier.to.at - time_by_cycles(earlier, later);
}

bool dates_agree(const Cover& earlier, const Cover& later) {
  return abs(clock_gain(earlier, later)) <=
         tolerated_skew + abs(time_by_cycles(earlier, later)) / drift_parts;
}

std::vector<EnergyGap> gaps_between(std::span<const Cover> covers,
                                    std::span<const Succession> successions,
                                    const Ratings& ratings) {
  std::vector<EnergyGap> gaps;
  std::vector<RunExtent> runs;
  std::vector<Cover> unchecked;
  for (const Cover& cover : covers) {
    if (cover.run.is_unchecked()) {
      unchecked.push_back(cover);
      continue;
    }
    if (runs.empty() || runs.back().whole.run.id != cover.run.id) {
      runs.push_back({cover});
    } else if (runs.back().whole.to.cycle < cover.from.cycle) {
      gaps.push_back(gap_within_run(runs.back().whole, cover, ratings));
    }
    RunExtent& run = runs.back();
    run.whole.to = cover.to;
    run.highest_j = std::max({run.highest_j, cover.from.meter_j, cover.to.meter_j});
  }
  for (std::size_t index = 0; index < runs.size(); ++index) {
    add_gaps_before(runs, index, unchecked, successions, ratings, gaps);
  }
  std::erase_if(gaps, [](const EnergyGap& gap) { return gap.totals() == EnergyTotals{}; });
  return gaps;
}

}  // namespace tidal::gateway
