// The bodies that clients post. Reading them is pure and strict: a misspelt field that was ignored
// would be an order that seemed to be obeyed. Whatever is wrong throws an InputError naming it.
#pragma once

#include <string>
#include <string_view>

#include "gateway/core/submission.hpp"
#include "gateway/core/turbine_numbers.hpp"

namespace tidal::gateway {

class Fields;

std::vector<TurbineId> take_turbines(Fields& fields, const TurbineNumbers& turbines);
Submission parse_setpoints(std::string_view body, const TurbineNumbers& turbines,
                           const Ratings& ratings);
Submission parse_curtailment(std::string_view body, const TurbineNumbers& turbines,
                             const Ratings& ratings);
Submission parse_restart(std::string_view body, const TurbineNumbers& turbines);
Submission parse_parameters(std::string_view body, const TurbineNumbers& turbines);
Version parse_reform(std::string_view body);

// The end of the path that takes such a change, and the body to post there.
std::string_view action_of(const Change& change);
std::string to_json(const Submission& submission);
std::string to_json(Version seen);

// Ids travel as hexadecimal text, because many JSON readers round 64-bit numbers.
std::string to_text(RequestId id);
std::optional<RequestId> request_id_from(std::string_view text);

}  // namespace tidal::gateway
