// What gateways tell each other about alarms. Nobody owns an alarm or numbers it: each gateway
// leaves marks, and alarm_book.hpp makes the same list from the same marks, in whatever order.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "gateway/alarms/kinds.hpp"
#include "gateway/core/calendar.hpp"

namespace tidal::gateway {

// One thing that can be wrong.
struct AlarmPoint {
  AlarmKind kind{};
  std::uint16_t subject = 0;
  Cycle stop;  // every safe stop is a point of its own

  friend auto operator<=>(const AlarmPoint&, const AlarmPoint&) = default;
};

struct Mark {
  enum class Verb : std::uint8_t { raise, acknowledge, clear, shelve, last = shelve };

  AlarmPoint point;
  Cycle cycle;  // an acknowledgement has that of the raise that it answers
  Verb verb{};
  std::uint16_t gateway = 0;  // whose opinion is raised or cleared
  UtcTime utc;
  Cycle until;       // of a shelving
  std::string by;    // an operator
  std::string note;  // the cause of a stop, or the reason for a shelving

  friend auto operator<=>(const Mark&, const Mark&) = default;
};

nlohmann::json to_json(const Mark& mark);

// None if it is of a kind that only a newer gateway knows.
std::optional<Mark> mark_from(const nlohmann::json& json);

}  // namespace tidal::gateway
