// Sets of cycles, stored as ranges, so that rules about time read as algebra: + is union, & is
// intersection and - is difference. Iterating over a set gives its ranges.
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
using CycleRange = boost::icl::right_open_interval<std::int64_t>;
using CycleSet = boost::icl::interval_set<std::int64_t, std::less, CycleRange>;

inline constexpr std::int64_t end_of_time = INT64_MAX / 2;

inline std::int64_t number_of(Cycle cycle) { return static_cast<std::int64_t>(cycle.value); }

// Both ends included; empty if `last` is before `first`.
inline CycleRange through(Cycle first, Cycle last) {
  return {number_of(first), number_of(last) + 1};
}
inline CycleRange only(Cycle cycle) { return through(cycle, cycle); }

inline Cycle first_of(const CycleRange& run) { return {static_cast<std::uint64_t>(run.lower())}; }
inline Cycle last_of(const CycleRange& run) {
  return {static_cast<std::uint64_t>(run.upper() - 1)};
}

inline std::uint64_t count(const CycleRange& run) { return boost::icl::length(run); }
inline std::uint64_t count(const CycleSet& set) { return boost::icl::length(set); }
inline bool holds(const CycleSet& set, Cycle cycle) {
  return boost::icl::contains(set, number_of(cycle));
}

// Boost asserts that a range is not empty, but records that are out of order produce empty ranges.
using boost::icl::intersects;
inline bool intersects(const CycleSet& set, const CycleRange& run) {
  return !boost::icl::is_empty(run) && boost::icl::intersects(set, run);
}

// Makes a set from single cycles, cheaply when each follows the last.
class CycleSetBuilder {
 public:
  void add(Cycle cycle) {
    if (number_of(cycle) != open_.upper()) set_ += std::exchange(open_, only(cycle));
    open_ = {open_.lower(), number_of(cycle) + 1};
  }
  [[nodiscard]] CycleSet finish() const { return set_ + open_; }

 private:
  CycleSet set_;
  CycleRange open_;
};

// The cycles of the records that match.
CycleSet cycles_where(const auto& records, auto matches) {
  CycleSetBuilder cycles;
  for (const auto& record : records) {
    if (std::invoke(matches, record)) cycles.add(record.cycle);
  }
  return cycles.finish();
}

// The cycles that are in at least two of the three sets.
inline CycleSet in_any_two(const std::array<CycleSet, replicas_per_unit>& sets) {
  return (sets[0] & sets[1]) + (sets[0] & sets[2]) + (sets[1] & sets[2]);
}

}  // namespace tidal::lab
