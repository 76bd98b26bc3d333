// Rolls a control law out from a terminal. Both throw as an Engineer's actions do.
#pragma once

#include "gateway/json/laws.hpp"
#include "gateway/terminal/terminal.hpp"

namespace tidal::gateway {

std::string laws_page(std::string_view laws_json);

// Switches one turbine, then ever more at once, and watches each stage for a moment. It stops at
// the first stage in which a unit does not switch or finds the law faulty, and says whether all
// went well. Turbines that run the law already are skipped, so to resume is to repeat it.
bool roll_out(Client& client, const LawSwitch& order, Output output);

}  // namespace tidal::gateway
