#include "client/restored_alarms.hpp"

#include "gateway/monitoring/alarm_list.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// An entry follows the one that it answers, and must not expire first, whichever clock was ahead.
void append(LogSegment& log, const AlarmEvent& event, const AlarmEvent& answered) {
  const std::int64_t utc_ms = milliseconds_of(std::max(event.utc, answered.utc));
  log.rows.push_back({.number = ++log.through,
                      .tick = answered.stamp.tick + 1,
                      .utc_ms = utc_ms,
                      .expires_utc_ms = utc_ms + alarm_events_kept / 1ms,
                      .kind = alarm_events_kind,
                      .body = Json::array({to_json(event)}).dump()});
}

// A fault that still stands is then raised anew. A safe stop may stay open, with its shelving,
// unless the gateways have raised that very stop themselves.
void clear_forgotten(const AlarmTable& both, const AlarmTable& at_gateways,
                     const std::set<LamportStamp>& known, const ClockReadings& now,
                     LogSegment& log) {
  for (const auto& [point, occurrence] : both.active()) {
    const bool is_known = std::ranges::any_of(
        occurrence.raises, [&](const AlarmEvent& raise) { return known.contains(raise.stamp); });
    if (is_known || (point.kind == AlarmKind::safe_stop && !at_gateways.has_events(point)))
      continue;
    const AlarmEvent last = std::ranges::max(occurrence.raises, {}, &AlarmEvent::stamp);
    for (const std::uint16_t raiser : occurrence.raised_by) {
      append(log, occurrence.answer(AlarmEvent::Action::clear, raiser, now), last);
    }
  }
}

}  // namespace

void LoggedAlarms::add(const LogSegment& segment) {
  for (const LedgerRow& row : segment.rows) {
    if (row.kind != alarm_events_kind) continue;
    for (const Json& json : Json::parse(row.body)) {
      if (auto event = alarm_event_from(json, {row.tick, segment.log})) {
        events.push_back(std::move(*event));
      }
    }
  }
}

LogSegment ends_of_restored_alarms(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
                                   const ClockReadings& now) {
  AlarmTable theirs;
  std::set<LamportStamp> known;
  for (const AlarmEvent& event : at_gateways.events) {
    theirs.add(event);
    known.insert(event.stamp);
  }
  AlarmTable both = theirs;
  std::map<LamportStamp, const AlarmEvent*> brought;
  for (const AlarmEvent& event : in_backup.events) {
    if (known.contains(event.stamp)) continue;
    both.add(event);
    brought.emplace(event.stamp, &event);
  }
  both.refresh();
  LogSegment log{LocalLog{}.id()};
  clear_forgotten(both, theirs, known, now, log);
  // A gateway judges every shelving by the wall clock when it first hears the array.
  if (now.cycle == Cycle{}) return log;
  for (const AlarmEvent& end : both.shelves().ends(now, now, false)) {
    const auto shelving = brought.find(end.names.front());
    if (shelving != brought.end()) append(log, end, *shelving->second);
  }
  return log;
}

}  // namespace tidal::gateway
