// One submission, through as many gateways as it takes. It is labelled before the first attempt, so
// that it applies at most once, and the answer with the fewest unknown turbines is the one kept.
#pragma once

#include "gateway/client/doors.hpp"
#include "gateway/json/status.hpp"

namespace tidal::gateway {

// The result has an entry for each turbine, whatever happens.
boost::asio::awaitable<Result> submit_through(Doors& doors, Submission submission, Cycles now);

}  // namespace tidal::gateway
