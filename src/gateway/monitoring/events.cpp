#include "gateway/monitoring/events.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "core/actuator/black_box.hpp"
#include "gateway/link/shown_readings.hpp"
#include "gateway/monitoring/signals.hpp"
#include "gateway/orders/setpoints.hpp"
#include "record/names.hpp"
#include "recording/columns.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::int64_t events_kept = 250'000;  // of each kind, so that none crowds out another
constexpr std::int64_t events_shown = 500;

// Stops and black box entries are forgotten this often, so that any which a failing disk dropped
// are recorded again.
constexpr Duration dedup_period = 1min;

constexpr std::array event_kinds{"leader",       "missed", "setpoint", "restart",
                                 "ride_through", "deputy", "moved",    "law"};

constexpr std::array recording_parts{"lead_in", "cycles", "run_down"};

// An entry is stored as a JSON list of these, not as a frame, whose format may change.
constexpr std::array columns{"cycle",
                             "outcome",
                             "flow_mm_s",
                             "speed_urad_s",
                             "pitch_mdeg",
                             "torque_nm",
                             "power_w",
                             "replicas_heard",
                             "epoch",
                             "leader",
                             "command_pitch_mdeg",
                             "command_torque_nm",
                             "command_brake"};

Json values_of(const BlackBoxEntry& entry) {
  std::vector<int> senders;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (entry.hears[index]) senders.push_back(index);
  }
  const Sensors& sensors = entry.sensors;
  Json values{entry.cycle.value,  recording::outcome_of(entry),
              sensors.flow_mm_s,  sensors.rotor_speed_urad_s,
              sensors.pitch_mdeg, sensors.torque_nm,
              sensors.power_w,    senders};
  if (const auto& command = entry.command) {
    const StandardOutputs& actuation = command->actuation;
    values.insert(values.end(), {command->epoch.value, owner_of(command->epoch),
                                 actuation.pitch_mdeg, actuation.torque_nm, actuation.brake});
  }
  return values;
}

std::string cell_of(const Json& value) {
  if (value.is_null()) return "";
  if (value.is_string()) return value;
  if (value.is_boolean()) return value == true ? "1" : "0";
  if (value.is_array()) return fmt::to_string(fmt::join(value.get<std::vector<int>>(), " "));
  return value.dump();
}

Readings readings_of(auto... values) { return {static_cast<float>(values)...}; }

// A unit that has lost its majority may still pass on its turbine's samples, but not its limits.
bool has_unknown_limit(const TurbineView& turbine) {
  return turbine.is_measured() && !turbine.has_setpoints;
}

// An unheard turbine may be at full power, and so may one that runs with a bad reading of it. One
// whose samples do not reach its unit has stopped.
Readings readings_of(const Snapshot& snapshot) {
  const auto has_bad_power = [](const TurbineView& turbine) {
    return turbine.is_measured() && !ShownReadings{turbine}.power_w;
  };
  if (!snapshot.flow_mm_s || snapshot.summary.count(TurbineState::unheard) > 0 ||
      std::ranges::any_of(snapshot.turbines, has_bad_power))
    return no_readings;
  const std::int64_t limit_w =
      std::min(snapshot.summary.power_limit_w, snapshot.export_limit.target_w.value_or(INT64_MAX));
  const bool is_limit_known = std::ranges::none_of(snapshot.turbines, has_unknown_limit);
  return readings_of(*snapshot.flow_mm_s, 0, 0, snapshot.summary.power_w,
                     is_limit_known ? static_cast<float>(limit_w) : NAN,
                     snapshot.summary.commanded);
}

Readings readings_of(const TurbineView& turbine) {
  const ShownReadings it{turbine};
  if (!it.flow_mm_s || !it.speed_urad_s || !it.pitch_mdeg || !it.power_w) return no_readings;
  return readings_of(*it.flow_mm_s, *it.speed_urad_s, *it.pitch_mdeg, *it.power_w,
                     has_unknown_limit(turbine) ? NAN : static_cast<float>(power_limit_of(turbine)),
                     0);
}

// The count starts again with the turbine's interface.
std::uint32_t missed_between(const ActuatorFeedback& before, const ActuatorFeedback& after) {
  if (after.last_missed <= before.last_missed) return 0;
  const bool has_restarted = after.missed_cycles <= before.missed_cycles;
  return after.missed_cycles - (has_restarted ? 0 : before.missed_cycles);
}

// Locks, parameters and export shares are revisions of the setpoints too.
std::vector<std::string_view> changes_between(const VersionedSetpoints& before,
                                              const VersionedSetpoints& after) {
  const Setpoints& was = before.setpoints;
  const Setpoints& is = after.setpoints;
  const auto has_another = [](const LockSet& one, const LockSet& other) {
    return std::ranges::any_of(one.held, [&](LockId id) { return !other.holds(id); });
  };
  std::vector<std::string_view> changed;
  for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
    if (was.*in_setpoints != is.*in_setpoints) changed.emplace_back(name);
  });
  if (has_another(after.locks, before.locks)) changed.emplace_back("lock");
  if (has_another(before.locks, after.locks)) changed.emplace_back("unlock");
  if (was.tuning != is.tuning) changed.emplace_back("parameters");
  if (was.export_share_w != is.export_share_w || before.export_order != after.export_order) {
    changed.emplace_back("export_limit");
  }
  return changed;
}

nlohmann::json details_of_revision(const VersionedSetpoints& before,
                                   const VersionedSetpoints& after) {
  nlohmann::json details{{"revision", after.version.revision.value},
                         {"changed", changes_between(before, after)}};
  for_each_setpoint([&](const char* name, auto in_setpoints, auto... /*rest*/) {
    details[name] = after.setpoints.*in_setpoints;
  });
  if (const auto share_w = after.setpoints.export_share_w) details["export_share_w"] = *share_w;
  return details;
}

}  // namespace

void put_date(Json& json, std::int64_t utc_ms, bool is_dated) {
  json["utc_ms"] = is_dated ? Json(utc_ms) : Json{};
  if (!is_dated) json["first_seen_utc_ms"] = utc_ms;
}

void record_event(Database& database, const TurbineEvent& event, HistoryPlace place) {
  database.execute("INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?, ?)", event.kind,
                   place.at.count(), event.turbine, event.cycle.value, event.details.dump(),
                   place.is_dated);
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
                 const ClockReadings& now) {
  std::vector<Json> found;
  bool has_more = false;
  const auto add = [&](const char* kind, std::string_view table) {
    std::int64_t count = 0;
    for (const auto& [at, cycle, details, is_dated] :
         database.query<std::int64_t, std::uint64_t, std::string, bool>(
             fmt::format(
                 "SELECT at, cycle, details, is_dated FROM {} WHERE kind = ? AND turbine = ? AND "
                 "at BETWEEN ? AND ? ORDER BY at DESC LIMIT ?",
                 table),
             kind, query.turbine, query.from.count(), query.to.count(), events_shown + 1)) {
      if (++count > events_shown) {
        has_more = true;
        break;
      }
      Json event{{"kind", kind}, {"cycle", cycle}};
      put_date(event, timeline.utc_ms(HistoryTime{at}, now), is_dated);
      event.update(Json::parse(details));
      found.push_back(std::move(event));
    }
  };
  for (const char* kind : event_kinds) add(kind, "events");
  add("stop",
      "(SELECT 'stop' AS kind, at, turbine, since AS cycle, "
      "json_patch('{}', json_object('cause', cause, 'reason', nullif(reason, ''))) AS details, "
      "is_dated FROM stops)");
  std::ranges::stable_sort(found, {}, [](const Json& it) {
    return it.value("first_seen_utc_ms", it["utc_ms"]).get<std::int64_t>();
  });
  return {{"events", found}, {"more_events", has_more}};
}

void record_stop(Database& database, TurbineId turbine, const Latch& latch,
                 const SignalCatalog& catalog, HistoryPlace place) {
  database.execute("INSERT OR IGNORE INTO stops VALUES (?, ?, ?, ?, ?, ?, ?)", turbine,
                   latch.since.value, name_of(latch.cause), place.at.count(), place.is_dated,
                   describe(latch.reason, catalog), place.counted_from.count());
}

void BlackBoxTexts::add(const HistoryBatch& batch, const TurbineTypes& types) {
  for (const auto& [turbine, entry] : batch.black_box)
    entries_[turbine].emplace(entry.cycle, values_of(entry).dump());
  for (const auto& [turbine, values] : batch.signals)
    signals_[turbine].emplace(values.cycle,
                              recorded_json(values, types.of(turbine).signals).dump());
}

void BlackBoxTexts::record(Database& database) {
  for (auto& [turbine, texts] : entries_)
    CyclePacks{database, "moment_packs"}.add(turbine, std::move(texts));
  for (auto& [turbine, texts] : signals_)
    CyclePacks{database, "signal_packs"}.add(turbine, std::move(texts));
}

Json read_recording(Database& database, TurbineId turbine, Cycle since, Duration cycle_length) {
  constexpr std::int64_t dense = limits::recorded_cycles;
  const std::int64_t step = std::max<std::int64_t>(BlackBox::coarse_period / cycle_length, 1);
  const std::int64_t stopped = since - Cycle{};
  Json parts;
  for (const char* part : recording_parts) parts[part] = Json::array();
  const Cycle first = since + -std::min(dense + BlackBox::lead_in_entries * step, stopped);
  const Cycle last = since + (dense + BlackBox::most_run_down_entries * step);
  // Earlier releases wrote a row for each cycle.
  const auto read = [&](const char* packs, const char* column, const char* rows) {
    TextsByCycle texts = CyclePacks{database, packs}.read(turbine, first, last);
    for (const auto& [cycle, text] : database.query<std::uint64_t, std::string>(
             fmt::format("SELECT cycle, {} FROM {} WHERE turbine = ? AND cycle BETWEEN ? AND ?",
                         column, rows),
             turbine, first.value, last.value)) {
      texts.emplace(Cycle{cycle}, text);
    }
    return texts;
  };
  const TextsByCycle signals = read("signal_packs", "fields", "signals");
  for (const auto& [cycle, text] : read("moment_packs", "list", "moments")) {
    const Json values = Json::parse(text);
    const std::int64_t offset = values.at(0).get<std::int64_t>() - stopped;
    // Other cycles than these are from the recording of another stop.
    if (std::abs(offset) > dense && (stopped + offset) % step != 0) continue;
    const char* part = offset < -dense ? "lead_in" : offset > dense ? "run_down" : "cycles";
    Json& entry = parts[part].emplace_back();
    for (std::size_t position = 0; position < std::min(values.size(), columns.size()); ++position) {
      entry[columns.at(position)] = values[position];
    }
    if (signals.contains(cycle)) entry.update(Json::parse(signals.at(cycle)));
  }
  return parts;
}

Json whole_recording(const Json& stop) {
  Json all = Json::array();
  for (const char* part : recording_parts) {
    for (const Json& entry : stop.value(part, Json::array())) all.push_back(entry);
  }
  return all;
}

std::string recording_csv(const Json& cycles) {
  std::vector<std::string> headings{columns.begin(), columns.end()};
  const auto first =
      std::ranges::find_if(cycles, [](const Json& it) { return it.contains("signals"); });
  if (first != cycles.end()) {
    for (const auto& signal : first->at("signals").items()) headings.push_back(signal.key());
    headings.insert(headings.end(), {"not_good", "oldest_ms"});
  }
  std::string text = fmt::format("{}\n", fmt::join(headings, ","));
  for (const Json& entry : cycles) {
    const Json signals = entry.value("signals", Json::object());
    for (std::size_t index = 0; index < headings.size(); ++index) {
      const bool is_signal = index >= columns.size() && index + 2 < headings.size();
      text += cell_of((is_signal ? signals : entry).value(headings[index], Json{})) + ',';
    }
    text.back() = '\n';
  }
  return text;
}

void EventExtractor::observe(TurbineId turbine, const Report& report) {
  // A replica that is cut off from its turbine goes on reporting its last sample.
  if (report.cycle - report.sample.cycle > 2 * limits::report_period_cycles) return;
  observe_latch(turbine, report.sample.feedback.latch);
  for (const BlackBoxEntry& entry : report.recorded) {
    observe_latch(turbine, entry.latch);
    if (entries_seen_.emplace(turbine, entry.cycle).second) {
      batch_.black_box.emplace_back(turbine, entry);
    }
  }
}

void EventExtractor::observe_signals(TurbineId turbine, const SignalReport& report) {
  for (const SignalValues& values : report.recorded) {
    if (signals_seen_.emplace(turbine, values.cycle).second)
      batch_.signals.emplace_back(turbine, values);
  }
}

void EventExtractor::observe_latch(TurbineId turbine, const Latch& latch) {
  if (latch.needs_restart() && stops_seen_.emplace(turbine, latch.since).second) {
    batch_.stops.emplace_back(turbine, latch);
    if (turbine >= newest_stops_.size()) newest_stops_.resize(turbine + 1U);
    Cycle& reported = newest_stops_[turbine].reported;
    reported = std::max(reported, latch.since);
  }
}

HistoryBatch EventExtractor::take(const Snapshot& snapshot) {
  batch_.clocks = snapshot.clocks;
  batch_.is_cycle_heard = std::ranges::any_of(snapshot.turbines, &TurbineView::is_measured);
  batch_.readings.push_back(readings_of(snapshot));
  last_measured_.resize(snapshot.turbines.size());
  newest_stops_.resize(std::max(newest_stops_.size(), snapshot.turbines.size()));
  for (TurbineId id = 0; id < static_cast<TurbineId>(snapshot.turbines.size()); ++id) {
    const TurbineView& turbine = snapshot.turbines[id];
    batch_.readings.push_back(readings_of(turbine));
    const UnitCount count{turbine.cycle,
                          leader_of(turbine) ? turbine.newest.version.generation : Cycle{}};
    if (turbine.is_measured()) batch_.units_heard.emplace_hint(batch_.units_heard.end(), id, count);
    if (is_apart(turbine.cycle, snapshot.clocks)) {
      batch_.units_apart[id] = count;
    } else if (leader_of(turbine)) {
      batch_.last_cold_start = std::max(batch_.last_cold_start, turbine.newest.version.generation);
    }
    if (!turbine.is_measured() || turbine.sample.feedback.accepted_cycle == Cycle{}) continue;
    // A ride-through is recorded once it is over, so that its missed cycles are one event.
    if (turbine.sample.feedback.latch.recoverable) continue;
    if (last_measured_[id].is_measured()) {
      compare(id, last_measured_[id], turbine);
      compare(id, last_measured_[id].configuration, turbine.configuration);
    }
    if (is_restart_unseen(id, turbine.sample)) {
      batch_.events.push_back({id, "restart", turbine.sample.cycle, nlohmann::json::object()});
    }
    last_measured_[id] = turbine;
  }
  if (snapshot.clocks.local >= forget_at_) {
    forget_at_ = snapshot.clocks.local + dedup_period;
    stops_seen_.clear();
    entries_seen_.clear();
    signals_seen_.clear();
  }
  return std::exchange(batch_, {});
}

// `compare` finds the restart of a stop that a snapshot has held. One from before the first
// snapshot has no date.
bool EventExtractor::is_restart_unseen(TurbineId id, const Sample& sample) {
  auto& [reported, settled] = newest_stops_[id];
  const TurbineView& before = last_measured_[id];
  const bool is_unseen = before.is_measured() && !before.sample.feedback.latch.needs_restart();
  if (is_unseen && (reported <= settled || sample.feedback.accepted_cycle <= reported))
    return false;
  settled = std::max(settled, sample.cycle);
  return is_unseen && sample.feedback.latch.since != reported;
}

void EventExtractor::compare(TurbineId id, const TurbineView& before, const TurbineView& after) {
  const ActuatorFeedback& was = before.sample.feedback;
  const ActuatorFeedback& is = after.sample.feedback;
  const auto add_event = [&](std::string_view kind, Cycle cycle, nlohmann::json details) {
    batch_.events.push_back({id, kind, cycle, std::move(details)});
  };
  if (is.fence > was.fence) {
    add_event("leader", prepared_in(is.fence),
              {{"replica", owner_of(is.fence)}, {"epoch", is.fence.value}});
  }
  if (const std::uint32_t missed = missed_between(was, is); missed > 0) {
    add_event("missed", is.last_missed, {{"count", missed}});
  }
  if (const std::uint32_t released = growth(was.released_stops, is.released_stops); released > 0) {
    add_event("ride_through", is.last_missed, {{"count", released}});
  }
  if (const std::uint32_t alone = growth(was.deputy_commands, is.deputy_commands); alone > 0) {
    add_event("deputy", after.sample.cycle, {{"count", alone}});
  }
  // A trip during a stop changes the latch too, but only a restart lets a command through.
  if (was.latch.needs_restart() && is.latch != was.latch &&
      is.accepted_cycle > was.accepted_cycle) {
    add_event("restart", after.sample.cycle, nlohmann::json::object());
  }
  const VersionedSetpoints& newest = after.newest;
  if (newest.version.revision != before.newest.version.revision ||
      (generation_of(newest) != generation_of(before.newest) &&
       newest.setpoints != before.newest.setpoints && newest.version.revision != Revision{})) {
    add_event("setpoint", newest.start, details_of_revision(before.newest, newest));
  }
  if (before.law != Hash{} && after.law != Hash{} && after.law != before.law) {
    add_event("law", after.configuration.since, {{"law", law_name(after.law)}});
  }
}

void EventExtractor::compare(TurbineId id, const Configuration& before,
                             const Configuration& after) {
  const auto& [since, hosts] = after.assignment;
  if (before == Configuration{} || since <= before.assignment.since) return;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId from = before.assignment.hosts[index];
    if (hosts[index] == from) continue;
    batch_.events.push_back(
        {id, "moved", since, {{"replica", index}, {"from_host", from}, {"host", hosts[index]}}});
  }
}

}  // namespace tidal::gateway
