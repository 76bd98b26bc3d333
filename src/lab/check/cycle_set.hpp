// Sets of cycles, held as runs, so that rules about time read as algebra: + union, & intersection,
// - difference. Iterating over a set gives its runs.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <utility>

// g++ 12 mistakes std::set::swap, as Boost.ICL calls it, for a leak of a local's address.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wdangling-pointer"
#endif
#include <boost/icl/interval_set.hpp>
#pragma GCC diagnostic pop

#include "core/base/ids.hpp"

namespace tidal::lab {

// Signed, so that a margin may reach back past cycle zero.
using CycleRun = boost::icl::right_open_interval<std::int64_t>;
using CycleSet = boost::icl::interval_set<std::int64_t, std::less, CycleRun>;

inline constexpr std::int64_t end_of_time = INT64_MAX / 2;

inline std::int64_t number_of(Cycle cycle) { return static_cast<std::int64_t>(cycle.value); }

// Both ends included; empty if `last` is before `first`.
inline CycleRun through(Cycle first, Cycle last) { return {number_of(first), number_of(last) + 1}; }
inline CycleRun only(Cycle cycle) { return through(cycle, cycle); }

inline Cycle first_of(const CycleRun& run) { return {static_cast<std::uint64_t>(run.lower())}; }
inline Cycle last_of(const CycleRun& run) { return {static_cast<std::uint64_t>(run.upper() - 1)}; }

inline std::uint64_t count(const CycleRun& run) { return boost::icl::length(run); }
inline std::uint64_t count(const CycleSet& set) { return boost::icl::length(set); }
inline bool holds(const CycleSet& set, Cycle cycle) {
  return boost::icl::contains(set, number_of(cycle));
}

// Boost asserts that a run is not empty, but records that are out of order make such runs.
using boost::icl::intersects;
inline bool intersects(const CycleSet& set, const CycleRun& run) {
  return !boost::icl::is_empty(run) && boost::icl::intersects(set, run);
}

// Makes a set from single cycles, cheaply when each follows the last.
class CycleGatherer {
 public:
  void add(Cycle cycle) {
    if (number_of(cycle) != open_.upper()) set_ += std::exchange(open_, only(cycle));
    open_ = {open_.lower(), number_of(cycle) + 1};
  }
  [[nodiscard]] CycleSet finish() const { return set_ + open_; }

 private:
  CycleSet set_;
  CycleRun open_;
};

// The cycles of those `notes` that match.
CycleSet cycles_where(const auto& notes, auto matches) {
  CycleGatherer cycles;
  for (const auto& note : notes) {
    if (std::invoke(matches, note)) cycles.add(note.cycle);
  }
  return cycles.finish();
}

// The cycles that are in two or more of a unit's three.
inline CycleSet in_any_two(const std::array<CycleSet, replicas_per_unit>& sets) {
  return (sets[0] & sets[1]) + (sets[0] & sets[2]) + (sets[1] & sets[2]);
}

}  // namespace tidal::lab
