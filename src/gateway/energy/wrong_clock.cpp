#include "gateway/energy/wrong_clock.hpp"

#include <algorithm>

namespace tidal::gateway {
namespace {

// A clock that is wrong in the same way at every start also gives dates that agree, with the right
// time between them. So the clock that was kept for longer is believed, within these bounds.
constexpr UtcTime::duration always_doubted = 10min;
constexpr UtcTime::duration never_doubted = 24h;

// Covers whose dates all agree.
using OneClock = std::vector<Cover>;

UtcTime::duration time_kept(const OneClock& clock) {
  return std::max(clock.back().to.at - clock.front().from.at, UtcTime::duration{});
}

std::vector<OneClock> clocks_of(std::span<const Cover> covers) {
  std::vector<OneClock> clocks;
  for (const Cover& cover : covers) {
    if (cover.run.is_unchecked() || cover.run.id == MeterRun::dated_id) continue;
    if (clocks.empty() || !dates_agree(clocks.back().back(), cover)) clocks.emplace_back();
    clocks.back().push_back(cover);
  }
  return clocks;
}

// None unless `before` and `after` agree far better with each other than with it. Cycles may leap
// or go back between runs, so only dates of the same run can correct it.
std::optional<UtcTime::duration> correction_of(const OneClock& clock, const Cover& before,
                                               const Cover& after) {
  const UtcTime::duration to_before = -clock_gain(before, clock.front());
  const UtcTime::duration to_after = clock_gain(clock.back(), after);
  const UtcTime::duration error = std::min(abs(to_before), abs(to_after));
  if (error <= tolerated_skew || 4 * abs(clock_gain(before, after)) >= error) return std::nullopt;
  if (clock.back().run.id == after.run.id) return to_after;
  if (clock.front().run.id == before.run.id) return to_before;
  return std::nullopt;
}

std::vector<MisdatedCover> misdated_between(const Cover& before, std::span<const OneClock> between,
                                            const Cover& after) {
  std::vector<MisdatedCover> found;
  for (const OneClock& clock : between) {
    const std::optional<UtcTime::duration> correction = correction_of(clock, before, after);
    if (!correction) return {};
    for (const Cover& cover : clock) found.push_back({cover, *correction});
  }
  return found;
}

}  // namespace

std::vector<MisdatedCover> find_misdated(std::span<const Cover> covers) {
  const std::vector<OneClock> clocks = clocks_of(covers);
  UtcTime::duration kept_before{};
  for (std::size_t first = 0; first < clocks.size(); ++first) {
    kept_before += time_kept(clocks[first]);
    UtcTime::duration kept_between{};
    for (std::size_t last = first + 2; last < clocks.size(); ++last) {
      kept_between += time_kept(clocks[last - 1]);
      if (kept_between > std::clamp(kept_before, always_doubted, never_doubted)) break;
      std::vector<MisdatedCover> found = misdated_between(
          clocks[first].back(), std::span{clocks}.subspan(first + 1, last - first - 1),
          clocks[last].front());
      if (!found.empty()) return found;
    }
  }
  return {};
}

}  // namespace tidal::gateway
