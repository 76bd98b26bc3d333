// The flight recorder. After a safe stop a turbine sends what it measured and was commanded in the
// cycles around it, one BlackBoxEntry at a time. Here those are stored, and put together again.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "core/wire/frames.hpp"
#include "gateway/history/timeline.hpp"

namespace tidal::gateway {

// Both are harmless to repeat.
void record_stop(Database& database, TurbineId turbine, const Latch& latch, Filed at);
void record_moment(Database& database, TurbineId turbine, const BlackBoxEntry& moment);

// The list of cycles in /api/v1/stops/{stop}.
nlohmann::ordered_json read_recording(Database& database, TurbineId turbine, Cycle since);

// That list, with a header line.
std::string recording_csv(const nlohmann::ordered_json& cycles);

}  // namespace tidal::gateway
