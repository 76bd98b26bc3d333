// What happened to each turbine: changes of leader and of setpoints, missed cycles, deputies'
// commands, stops that were ridden through, restarts, and replicas that moved to another host.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/history/timeline.hpp"

namespace tidal::gateway {

struct TurbineEvent {
  TurbineId turbine = 0;
  std::string_view kind;  // as in spec/openapi.json
  Cycle cycle;
  nlohmann::json details;
};

// It is harmless to repeat.
void record_event(Database& database, const TurbineEvent& event, Filed at);

void prune_events(Database& database);

struct EventQuery {
  TurbineId turbine = 0;
  Filed from{};
  Filed to{};
};

// The latest of each kind, and the turbine's safe stops among them, oldest first.
nlohmann::ordered_json read_events(Database& database, const EventQuery& query,
                                   const Timeline& timeline, const Calendar& now);

}  // namespace tidal::gateway
