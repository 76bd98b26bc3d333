#include "lab/check/findings.hpp"

#include <algorithm>

namespace tidal::lab {

void Findings::add_to(Report& report) const {
  add_tallies(report.promises, tallies_);
  std::ranges::copy(missing_evidence_, std::back_inserter(report.missing_evidence));
  for (const Violation& violation : violations_) keep_if_early(report.violations, violation);
}

void Findings::keep_if_early(std::vector<Violation>& kept, Violation violation) {
  constexpr std::ptrdiff_t kept_per_promise = 5;
  const PromiseId promise = violation.promise;
  const auto place = std::ranges::upper_bound(kept, violation.cycle, {}, &Violation::cycle);
  kept.insert(place, std::move(violation));
  if (std::ranges::count(kept, promise, &Violation::promise) <= kept_per_promise) return;
  const auto latest = std::ranges::find(kept.rbegin(), kept.rend(), promise, &Violation::promise);
  kept.erase(std::prev(latest.base()));
}

}  // namespace tidal::lab
