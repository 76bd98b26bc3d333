#include "gateway/link/ended_stops.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {

// A power cut may yet lose a state that is on no disk.
void EndedStops::observe(const Report& report) {
  if (!report.is_seal_saved) return;
  for (const StopId stop : {report.released.value, report.relatched.value}) {
    if (stop == StopId{} || stop == stop_id_of(Cycle{}) || known_.contains(stop)) continue;
    observed_.try_emplace(stop, HistoryPoint{report.newest.generation_id, report.seal.top});
  }
}

std::vector<EndedStop> EndedStops::take_new() {
  std::vector<EndedStop> added;
  for (const auto& [stop, by] : std::exchange(observed_, {})) {
    if (known_.contains(stop)) continue;
    added.push_back({stop, by});
    add(added.back());
  }
  return added;
}

// A state has its ancestry only while it owes a gateway, so the links may have to stand in for it.
bool EndedStops::contains(StopId stop, const SealedState& state, const DescentLinks& links) const {
  const auto [first, last] = known_.equal_range(stop);
  return std::any_of(first, last, [&](const auto& each) {
    return links.has_passed(state, each.second, Descent::direct) ||
           links.leads_to(each.second, {state.point()}, Descent::direct);
  });
}

}  // namespace tidal::gateway
