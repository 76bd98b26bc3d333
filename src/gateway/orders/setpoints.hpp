// Setpoints and the control law's parameters, under the names that the HTTP interface gives them.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

// The table of setpoints. Calls `visit(name, in_setpoints, in_change, range...)` for each, where
// the middle two are pointers to members, and a number has a range of two values and a flag none.
// A line here puts a setpoint into orders, their results, the audit trail, the status, the live
// stream and the history. Describe it in spec/openapi.json too.
constexpr void for_each_setpoint(auto visit, const Ratings& ratings = {}) {
  visit("power_limit_w", &Setpoints::power_limit_w, &Change::power_limit_w, 0, ratings.power_w);
  visit("speed_limit_urad_s", &Setpoints::speed_limit_urad_s, &Change::speed_limit_urad_s,
        ratings.lowest_speed_urad_s, ratings.speed_urad_s);
  visit("run", &Setpoints::run, &Change::run);
}

// Of `setpoints`, only the values that `named` sets.
nlohmann::json values_json(const Setpoints& setpoints, const Change& named);

// The values that a change asks for.
nlohmann::json values_json(const Change& change);
// The same, but the power limit is a list in the order of the turbines if they have several.
nlohmann::json values_json(const Submission& submission);

// Whatever is not given is left at its default.
Setpoints values_from(const nlohmann::json& values);

// From an object of parameters by name. They are for the first law that accepts them all. Throws
// InputError if none does.
Change tuning_from(const nlohmann::json& parameters);

// For each turbine a text like "208:0". Throws InputError for anything else.
std::string text_of(const KnownStops& known);
nlohmann::json known_stops_json(std::span<const KnownStops> known);
std::vector<KnownStops> known_stops_from(const nlohmann::json& texts);

std::string text_of(Hash fingerprint);
std::string text_of(GenerationId generation);
std::optional<GenerationId> generation_from(std::string_view text);

// The law's name, or its fingerprint if this build lacks it.
std::string law_name(Hash fingerprint);

// The law that most turbines run, the parameters of all that run, and their values at each turbine.
std::string law_json(const ArrayView& array, LocalTime now);

}  // namespace tidal::gateway
