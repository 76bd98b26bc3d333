#include "client/restored_alarms.hpp"

#include "gateway/monitoring/alarm_era.hpp"
#include "gateway/monitoring/alarm_list.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Action = AlarmEvent::Action;

// The cycle just after the events that only the backup has, or zero if there are none.
Cycle end_of(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways) {
  Cycle end;
  for (const auto& each : in_backup.events) {
    if (at_gateways.has(each) || era_of(each.event.point) != 0) continue;
    end = std::max(end, each.event.cycle + 1);
  }
  return end;
}

bool raises_a_stop(const AlarmEvent& event) {
  return event.action == Action::raise && event.point.kind == AlarmKind::safe_stop;
}

bool begins_when_written(const AlarmEvent& event) {
  return (event.action == Action::raise && !raises_a_stop(event)) || event.until != Cycle{};
}

// Whether the backup's own events, or the clears just after them, would reach such an event from
// since the backup.
bool overlaps(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
              bool (*is_such)(const AlarmEvent&)) {
  const Cycle end = end_of(in_backup, at_gateways);
  if (end == Cycle{}) return false;
  return std::ranges::any_of(at_gateways.events, [&](const auto& each) {
    const AlarmEvent& event = each.event;
    return is_such(event) && !in_backup.has(each) && era_of(event.point) == 0 && event.cycle <= end;
  });
}

bool have_cycles_gone_back(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
                           Cycle cycle) {
  return (cycle != Cycle{} && cycle <= end_of(in_backup, at_gateways)) ||
         overlaps(in_backup, at_gateways, begins_when_written);
}

// Whether the cycles have kept pace with the clock since one of the backup's events.
bool have_cycles_gone_on(const LoggedAlarms& in_backup, const ClockReadings& now) {
  constexpr Duration tolerance = 2s;
  if (now.cycle_length <= 0ns) return false;
  return std::ranges::any_of(in_backup.events, [&](const auto& each) {
    const AlarmEvent& event = each.event;
    const bool is_dated = event.action == Action::raise || event.action == Action::clear;
    const std::int64_t lost = (now.utc - event.utc) / now.cycle_length - (now.cycle - event.cycle);
    return is_dated && era_of(event.point) == 0 && std::abs(lost) <= tolerance / now.cycle_length;
  });
}

// A repeat of a restore that broke off goes on in the era which that one chose.
std::uint64_t era_for(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
                      const ClockReadings& now) {
  std::uint64_t era = 1;
  for (const auto& each : in_backup.events) era = std::max(era, era_of(each.event.point) + 1);
  const bool was_chosen = std::ranges::any_of(at_gateways.events, [&](const auto& each) {
    return in_backup.has(each) && era_of(each.event.point) == era;
  });
  if (was_chosen || have_cycles_gone_back(in_backup, at_gateways, now.cycle)) return era;
  const bool is_in_doubt =
      overlaps(in_backup, at_gateways, raises_a_stop) && !have_cycles_gone_on(in_backup, now);
  return is_in_doubt ? era : 0;
}

}  // namespace

void LoggedAlarms::add(const LogSegment& segment) {
  versions.extend(segment);
  for (const LedgerRow& row : segment.rows) {
    if (row.kind != alarm_events_kind) continue;
    for (const Json& json : Json::parse(row.body)) {
      if (auto event = alarm_event_from(json)) {
        events.push_back({segment.log, row.number, std::move(*event)});
      }
    }
  }
}

RestoredAlarms::RestoredAlarms(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
                               Cycle cycle, UtcTime now, Duration cycle_length)
    : now_(now),
      have_cycles_gone_back_(have_cycles_gone_back(in_backup, at_gateways, cycle)),
      era_(era_for(in_backup, at_gateways, {{}, now, cycle, cycle_length})) {
  for (const auto& each : at_gateways.events) {
    if (each.event.action != Action::raise || !in_backup.has(each)) continue;
    shared_raises_.emplace(each.event.point, each.event.cycle);
  }
  add_clears(in_backup);
}

std::optional<AlarmEvent> RestoredAlarms::adapted(AlarmEvent event) const {
  if (event.action == Action::shelve) {
    if (have_cycles_gone_back_) return std::nullopt;
    // Cycles that began again may since have reached its span. Only the wall clock can tell.
    const bool has_run_out = event.cycle_length > 0ns &&
                             (now_ - event.utc) / event.cycle_length > event.until - event.from;
    if (has_run_out) event.until = {};
  }
  // A shelving follows the stop that it names, by which its cause is known.
  const auto shared = shared_raises_.lower_bound({event.point, Cycle{}});
  const bool stays = event.action == Action::shelve
                         ? shared != shared_raises_.end() && shared->first == event.point
                         : shared_raises_.contains({event.point, event.cycle});
  if (era_of(event.point) == 0 && !stays) event.point = in_era(era_, event.point);
  return event;
}

void RestoredAlarms::adapt(LogSegment& segment) const {
  for (LedgerRow& row : segment.rows) {
    if (row.kind != alarm_events_kind) continue;
    Json events = Json::array();
    for (const Json& json : Json::parse(row.body)) {
      const std::optional<AlarmEvent> event = alarm_event_from(json);
      if (!event) {
        events.push_back(json);
      } else if (const std::optional<AlarmEvent> kept = adapted(*event)) {
        events.push_back(to_json(*kept));
      }
    }
    row.body = events.dump();
  }
}

// Each clear comes just after the backup's last event of that point. A fault that still stands is
// an alarm of its own. A safe stop of the present era needs none, as no later one has its point.
void RestoredAlarms::add_clears(const LoggedAlarms& in_backup) {
  AlarmTable table;
  for (const auto& each : in_backup.events) {
    if (const auto event = adapted(each.event)) table.add(*event);
  }
  table.refresh();
  for (const auto& [point, occurrence] : table.active()) {
    const bool is_known = shared_raises_.contains({point, occurrence.raised().cycle});
    if (is_known || (point.kind == AlarmKind::safe_stop && era_of(point) == 0)) continue;
    Json events = Json::array();
    for (const std::uint16_t raiser : occurrence.raised_by) {
      events.push_back(
          to_json(AlarmEvent{point, table.next_cycle(point, {}), Action::clear, raiser, now_}));
    }
    // It must not expire before the raise does, whichever clock was ahead.
    const UtcTime at = std::max(now_, occurrence.raises.back().utc);
    clears_.rows.push_back({.number = ++clears_.through,
                            .utc_ms = milliseconds_of(at),
                            .expires_utc_ms = milliseconds_of(at) + alarm_events_kept / 1ms,
                            .kind = alarm_events_kind,
                            .body = events.dump()});
  }
}

}  // namespace tidal::gateway
