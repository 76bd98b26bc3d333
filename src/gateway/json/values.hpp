// Setpoints and the control law's parameters, under the names that the HTTP interface gives them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

// Of `setpoints`, only the values that `named` sets.
nlohmann::json values_json(const Setpoints& setpoints, const Change& named);

// The values that a change asks for.
nlohmann::json values_json(const Change& change);

// Whatever is not given is left at its default.
Setpoints values_from(const nlohmann::json& values);

// From an object of parameters by name. They are for the first law that takes them all. Throws
// InputError if none does.
Change tuning_from(const nlohmann::json& parameters);

// For each turbine a text like "208:0". Throws InputError for anything else.
nlohmann::json known_stops_json(std::span<const KnownStops> known);
std::vector<KnownStops> known_stops_from(const nlohmann::json& texts);

// The law's name, or its fingerprint if this build lacks it.
std::string law_name(Hash fingerprint);

// The law that most turbines run, the parameters of all that run, and their values at each turbine.
std::string law_json(const ArrayView& array, LocalTime now);

}  // namespace tidal::gateway
