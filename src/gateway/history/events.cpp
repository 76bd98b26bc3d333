#include "gateway/history/events.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array event_kinds{"leader",       "missed", "setpoint", "restart",
                                 "ride_through", "deputy", "moved"};
constexpr std::int64_t events_kept = 250'000;  // of each kind, so that none crowds out another
constexpr std::int64_t events_shown = 500;

}  // namespace

void record_event(Database& database, const TurbineEvent& event, Filed at) {
  database.execute("INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?)", event.kind, at.count(),
                   event.turbine, event.cycle.value, event.details.dump());
}

void prune_events(Database& database) {
  for (const char* kind : event_kinds) {
    database.execute(
        "DELETE FROM events WHERE kind = ?1 AND at <= "
        "(SELECT at FROM events WHERE kind = ?1 ORDER BY at DESC LIMIT 1 OFFSET ?2)",
        kind, events_kept);
  }
}

Json read_events(Database& database, const EventQuery& query, const Timeline& timeline,
                 const Calendar& now) {
  std::vector<Json> found;
  const auto add = [&](const char* kind, std::string_view table) {
    for (const auto& [at, cycle, details] :
         database.query<std::int64_t, std::uint64_t, std::string>(
             fmt::format("SELECT at, cycle, details FROM {} WHERE kind = ? AND turbine = ? AND "
                         "at BETWEEN ? AND ? ORDER BY at DESC LIMIT ?",
                         table),
             kind, query.turbine, query.from.count(), query.to.count(), events_shown)) {
      Json event{{"kind", kind}, {"cycle", cycle}, {"utc_ms", timeline.utc_ms(Filed{at}, now)}};
      event.update(Json::parse(details));
      found.push_back(std::move(event));
    }
  };
  for (const char* kind : event_kinds) add(kind, "events");
  add("stop",
      "(SELECT 'stop' AS kind, at, turbine, since AS cycle, json_object('cause', cause) AS details "
      "FROM stops)");
  std::ranges::stable_sort(found, {},
                           [](const Json& it) { return it["utc_ms"].get<std::int64_t>(); });
  return found;
}

}  // namespace tidal::gateway
