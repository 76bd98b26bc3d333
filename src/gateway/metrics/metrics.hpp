// One gateway's view and totals, in the text format of Prometheus.
#pragma once

#include <array>
#include <string>

#include "gateway/core/gateway.hpp"

namespace tidal::gateway {

// By RequestOutcome, once for each turbine of each submission.
using OutcomeCounts = std::array<std::uint64_t, static_cast<std::size_t>(RequestOutcome::last) + 1>;

std::string metrics_text(const Gateway& gateway, const OutcomeCounts& outcomes, LocalTime now);

}  // namespace tidal::gateway
