// The metrics of a gateway itself: its requests, its datagrams and its ledgers.
#pragma once

#include <array>

#include "core/wire/endpoint.hpp"
#include "gateway/core/submission.hpp"
#include "gateway/ledger/ledgers.hpp"
#include "gateway/metrics/exposition.hpp"

namespace tidal::gateway {

// By RequestOutcome, once for each turbine of each submission.
using OutcomeCounts = std::array<std::uint64_t, static_cast<std::size_t>(RequestOutcome::last) + 1>;

void add_requests(Exposition& out, const OutcomeCounts& outcomes);
void add_traffic(Exposition& out, const Traffic& traffic);
void add_ledgers(Exposition& out, Ledgers& ledgers);

}  // namespace tidal::gateway
