// What came of draining a host, or of undraining it, in words and as JSON.
#pragma once

#include <string>

#include "gateway/core/drainer.hpp"
#include "gateway/json/problem.hpp"

namespace tidal::gateway {

struct DrainAnswer {
  HttpStatus status = HttpStatus::ok;
  std::string detail;
  std::string json;
};

DrainAnswer answer_for(const DrainResult& result, HostId host, bool draining,
                       std::span<const UnitHosts> holders /* by turbine */);

}  // namespace tidal::gateway
