// What a gateway takes of an order, if its caller may have been shut out.
#pragma once

#include "gateway/http/messages.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

bool only_curtails(const Change& change, const Setpoints& present);

// Whether it does nothing but stop turbines and lower their limits.
bool only_restrains(const Submission& order, const ArrayView& array, LocalTime now);

// For an order that does more. Of a stop this is the bare stop, and of another order the turbines
// that it curtails, which may be none.
Submission restraining_part(Submission order, const ArrayView& array, LocalTime now);

// The same part again, given its turbines.
Submission part_for(Submission order, std::vector<TurbineId> turbines);

// The answer to the whole order, given that to its restraining part.
HttpResponse answer_to_whole(const Submission& whole, bool has_key, HttpResponse to_part);

}  // namespace tidal::gateway
