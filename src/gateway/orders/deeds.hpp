// An order as the audit trail tells it: what was asked of which turbines, and what came of it.
#pragma once

#include "gateway/core/array_view.hpp"
#include "gateway/core/submission.hpp"
#include "gateway/ledger/audit_trail.hpp"

namespace tidal::gateway {

// One value if all are alike, or else the list, which is in the order of the deed's turbines.
nlohmann::json shortened(const nlohmann::json& list);

// Until the units say what the values were, the gateway's view of them will do.
Deed deed_of(const std::string& action, const Submission& submission, const ArrayView& array,
             LocalTime now);

Conclusion conclusion_of(const Result& result);

}  // namespace tidal::gateway
