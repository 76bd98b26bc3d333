// A gateway's view of a unit may be some reports old, and its caller may know better: it may just
// have had a lock confirmed, or a law switched, at another gateway. A change that is sent is judged
// by the unit. But "no lock", "not stopped" and "it runs that law already" are judged by the view
// alone, so a route gives no such answer from a report that may be older than the call.
#pragma once

#include "gateway/http/call.hpp"
#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

// Call this before the route does anything. It returns only once the view of these turbines has
// caught up with the call's arrival: usually within a report period, and always within five.
inline void await_reports(const Call& call, const ArrayView& array,
                          std::vector<TurbineId> turbines) {
  ReportsNeeded needed;
  needed.have_come = [&array, awaited = std::move(turbines),
                      since = call.request.arrived_by.value_or(call.now)](LocalTime now) mutable {
    while (!awaited.empty() && array.has_caught_up(awaited.back(), since, now)) awaited.pop_back();
    return awaited.empty();
  };
  if (!needed.have_come(call.now)) throw ReportsNeeded{std::move(needed)};
}

}  // namespace tidal::gateway
