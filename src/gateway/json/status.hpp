// The gateway's view as JSON. What is not current is left out rather than flagged, so that a reader
// who ignores `condition` and `age_ms` still cannot show an old measurement as live.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/schedule/schedule.hpp"
#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

// All that a client needs to make a label.
struct Cycles {
  Duration length{};
  std::vector<Cycle> by_turbine;
  std::vector<KnownStops> known_stops;  // likewise, or none from an older build
};

std::string to_json(const Cycles& cycles);
std::string to_json(const Summary& summary);

// The summary, and a line for each turbine.
std::string array_json(const ArrayView& array, LocalTime now);

// That line, and what each of the turbine's replicas says.
std::string turbine_json(const ArrayView& array, TurbineId turbine, const Schedule& schedule,
                         LocalTime now);

// What clients read back from these. Each gives nothing if the text does not have it.
std::optional<Cycles> cycles_from(std::string_view json);
std::optional<Summary> summary_from(std::string_view json);
std::optional<TurbineNumbers> numbers_from(std::string_view array_json);
std::vector<Latch> latches_from(std::string_view array_json);
std::optional<Version> held_version_from(std::string_view turbine_json);

}  // namespace tidal::gateway
