// Orders and their results as JSON, in both directions: a gateway parses what a client writes, and
// the other way round. The parsers of orders throw an InputError that names the wrong field.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "gateway/http/messages.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

class Fields;

std::vector<TurbineId> take_turbines(Fields& fields, const TurbineNumbers& turbines);
std::vector<KnownStops> take_known_stops(Fields& fields, std::size_t count);
std::vector<GenerationId> take_generations(Fields& fields, std::size_t count);  // if_generation
GatewaySet take_gateways(Fields& fields, GatewayIndex gateways);                // without_gateways
std::vector<int> numbers_in(GatewaySet gateways);                               // in order
Submission parse_setpoints(std::string_view body, const TurbineNumbers& turbines,
                           const TurbineTypes& types);
Submission parse_curtailment(std::string_view body, const TurbineNumbers& turbines,
                             const TurbineTypes& types);
Submission parse_restart(std::string_view body, const TurbineNumbers& turbines);
Submission parse_parameters(std::string_view body, const TurbineNumbers& turbines);
struct ForcedColdStart {
  Version seen;
  GatewaySet left_out;
};

ForcedColdStart parse_forced_cold_start(std::string_view body, GatewayIndex gateways);

// The end of the path that takes such a change, and the body to post there.
std::string_view action_of(const Change& change);
std::string to_json(const Submission& submission);
std::string to_json(Version seen);

// Ids travel as hexadecimal text, because many JSON readers round 64-bit numbers.
std::string to_text(RequestId id);
std::optional<RequestId> request_id_from(std::string_view text);

// Any result short of success is a problem, so that a script which looks only at the HTTP status is
// not misled: `gateway_timeout` if any outcome is unknown, or else `conflict`. If all the turbines
// were busy, those become `service_unavailable` and `too_many_requests`.
HttpStatus status_of(const Result& result);

std::string to_json(const Result& result);
std::optional<Result> result_from(std::string_view json);

// Like "398 saved; 2 refused: no safe stop is latched". The first few turbines that have a detail
// are listed with it, instead of being counted.
std::string describe(const Result& result, std::size_t most_details = 20);

}  // namespace tidal::gateway
