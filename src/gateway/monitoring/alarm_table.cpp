#include "gateway/monitoring/alarm_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <utility>

#include "gateway/monitoring/alarm_era.hpp"

namespace tidal::gateway {
namespace {

// So many occurrences of one kind, within so many cycles of the first, are shown as one alarm.
constexpr std::int64_t flood_cycles = 200;

constexpr std::size_t least_flood = 3;

// Gateways' wall clocks differ a little, and drift from the cycles.
constexpr Duration tolerated_excess = 1min;

AlarmPoint without_stop(const AlarmPoint& point) { return {point.kind, point.subject}; }

// A shelving's end has its cycle, but names no stop.
AlarmEvent without_stop(AlarmEvent shelving) {
  shelving.point.stop = {};
  return shelving;
}

// Every shelving of a turbine's stops is kept, as their causes may differ, and be learned later.
AlarmPoint shelf_for(const AlarmEvent& shelving) {
  const AlarmPoint& point = shelving.point;
  return {point.kind, point.subject, point.kind == AlarmKind::safe_stop ? shelving.cycle : Cycle{}};
}

// The shelvings of this point's kind and subject.
auto latest_first(const std::map<AlarmPoint, AlarmEvent>& shelves, const AlarmPoint& point) {
  const AlarmPoint last{point.kind, point.subject, {std::numeric_limits<std::uint64_t>::max()}};
  return std::pair{std::make_reverse_iterator(shelves.upper_bound(last)),
                   std::make_reverse_iterator(shelves.lower_bound(without_stop(point)))};
}

// A stop of another cause is no recurrence of the one that was shelved. If that one is not known,
// the shelving covers no stop that is later than itself.
bool covers(const AlarmEvent& shelving, const AlarmEvent& raised,
            const std::map<AlarmPoint, std::set<AlarmEvent>>& events) {
  if (raised.point.kind != AlarmKind::safe_stop) return true;
  const auto shelved = events.find(shelving.point);
  if (shelved == events.end()) return raised.cycle <= shelving.from;
  return std::ranges::any_of(shelved->second, [&](const AlarmEvent& event) {
    return event.action == AlarmEvent::Action::raise && event.note == raised.note;
  });
}

// Once cycles have gone back, nobody knows how much of a shelving is left, so it ends. Slower
// cycles end it too.
bool is_in_force(const AlarmEvent& shelving, const ClockReadings& now) {
  if (shelving.cycle_length < now.cycle_length) return false;
  const std::int64_t left = shelving.until - now.cycle;
  return left > 0 && left <= (longest_shelving + 1s) / now.cycle_length &&
         shelving.from - now.cycle <= longest_lag_cycles;
}

// While no gateway ran, the site may have been down for any time, or its cycles may have gone back
// into the shelving's span. Only the wall clock can tell.
bool ran_out_before(const AlarmEvent& shelving, const ClockReadings& start) {
  const Cycle from = shelving.from;
  return from - start.cycle <= longest_lag_cycles &&
         (start.utc - shelving.utc) / 1ms > (shelving.until - from) * start.cycle_length / 1ms;
}

// Cycles stand still in a blackout, so a shelving that outlasts one would grow by its length. This
// cuts it to what is left by the wall clock, and sorts between the shelving and its end.
std::optional<AlarmEvent> shortened_at(const ClockReadings& start, const AlarmEvent& shelving) {
  const Cycle from = shelving.from;
  const std::int64_t left_ms =
      (shelving.until - from) * start.cycle_length / 1ms - (start.utc - shelving.utc) / 1ms;
  const std::int64_t excess_ms =
      (shelving.until - start.cycle) * start.cycle_length / 1ms - left_ms;
  if (from - start.cycle > longest_lag_cycles || left_ms < 0 || excess_ms < tolerated_excess / 1ms)
    return std::nullopt;
  AlarmEvent shortened = shelving;
  shortened.gateway = std::numeric_limits<std::uint16_t>::max() - 1;
  shortened.utc = start.utc;
  shortened.from = start.cycle;
  shortened.until = shelving.until - 1ms * excess_ms / start.cycle_length;
  return shortened > shelving ? std::optional{shortened} : std::nullopt;
}

void apply(const AlarmEvent& event, Occurrence& open) {
  if (event.action == AlarmEvent::Action::raise) {
    open.raises.push_back(event);
    open.raised_by.insert(event.gateway);
  } else if (event.action == AlarmEvent::Action::clear) {
    open.raised_by.erase(event.gateway);
    if (std::ranges::count(open.raises, event.gateway, &AlarmEvent::gateway) > 0) {
      open.was_seen_over |= event.is_own;
    } else if (event.is_own) {
      open.seen_well_by.insert(event.gateway);
    }
    if (open.raised_by.empty()) open.cleared = event;
  } else if (!open.acknowledged && open.raises.back().cycle == event.cycle) {
    open.acknowledged = event;
  }
}

void read_point(const std::set<AlarmEvent>& events, std::vector<Occurrence>& into) {
  Occurrence* last = nullptr;
  for (const AlarmEvent& event : events) {
    if (last == nullptr || last->cleared) {
      if (event.action != AlarmEvent::Action::raise) continue;
      if (last != nullptr) last->is_latest = false;
      last = &into.emplace_back();
    }
    apply(event, *last);
  }
}

std::vector<Alarm> gather_floods(std::vector<Occurrence> oldest_first) {
  std::vector<Alarm> groups;
  std::map<std::pair<AlarmKind, std::uint64_t>, std::size_t> newest_group;  // by kind and era
  for (Occurrence& occurrence : oldest_first) {
    const AlarmEvent& raised = occurrence.raised();
    const auto [entry, is_first] =
        newest_group.try_emplace({raised.point.kind, era_of(raised.point)});
    if (is_first || raised.cycle - groups[entry->second].raised().cycle > flood_cycles) {
      entry->second = groups.size();
      groups.emplace_back();
    }
    groups[entry->second].occurrences.push_back(std::move(occurrence));
  }
  std::vector<Alarm> alarms;
  for (Alarm& group : groups) {
    if (const std::size_t size = group.occurrences.size(); size >= least_flood) {
      group.id = fmt::format("{}-x{}", id_of(group.raised()), size);
      alarms.push_back(std::move(group));
    } else {
      for (const Occurrence& one : group.occurrences) {
        alarms.push_back({id_of(one.raised()), {one}});
      }
    }
  }
  return alarms;
}

// Two eras may have used the same cycle. The later alarm keeps the plain id.
void tell_eras_apart(std::vector<Alarm>& oldest_first) {
  if (oldest_first.empty() || era_of(oldest_first.front().raised().point) == 0) return;
  std::set<std::string> taken;
  std::for_each(oldest_first.rbegin(), oldest_first.rend(), [&](Alarm& alarm) {
    if (!taken.insert(alarm.id).second) {
      alarm.id += fmt::format("-era{}", era_of(alarm.raised().point));
    }
    for (const Occurrence& one : alarm.occurrences) {
      for (const AlarmEvent& raise : one.raises) taken.insert(id_of(raise));
    }
  });
}

}  // namespace

std::string id_of(const AlarmEvent& raise) {
  return fmt::format("{}-{}-{}", traits_of(raise.point.kind).name, raise.point.subject,
                     raise.cycle.value);
}

nlohmann::json to_json(const AlarmEvent& event) {
  const auto& [kind, subject, stop] = event.point;
  return {traits_of(kind).name,
          subject,
          stop.value,
          event.cycle.value,
          event.action,
          event.gateway,
          milliseconds_of(event.utc),
          event.until.value,
          event.by,
          event.note,
          event.from.value,
          event.cycle_length / 1ns,
          event.is_own};
}

std::optional<AlarmEvent> alarm_event_from(const nlohmann::json& json) try {
  const auto* traits =
      std::ranges::find(alarm_traits, json.at(0).get<std::string>(), &AlarmTraits::name);
  if (traits == alarm_traits.end() || json.at(4) > AlarmEvent::Action::last) return std::nullopt;
  return AlarmEvent{.point = {traits->kind, json.at(1), {json.at(2)}},
                    .cycle = {json.at(3)},
                    .action = json.at(4),
                    .gateway = json.at(5),
                    .utc = UtcTime{1ms * json.at(6).get<std::int64_t>()},
                    .until = {json.at(7)},
                    .by = json.at(8),
                    .note = json.at(9),
                    .from = {json.at(10)},
                    .cycle_length = 1ns * json.at(11).get<std::int64_t>(),
                    .is_own = json.at(12)};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

bool Alarm::is_active() const {
  return !std::ranges::all_of(occurrences, [](const auto& one) { return one.cleared.has_value(); });
}

bool Alarm::is_acknowledged() const {
  return std::ranges::all_of(occurrences,
                             [](const auto& one) { return one.acknowledged.has_value(); });
}

void AlarmTable::add(const AlarmEvent& event) {
  if (event.action == AlarmEvent::Action::shelve) {
    AlarmEvent& latest = shelves_.try_emplace(shelf_for(event), event).first->second;
    const AlarmPoint shelved = std::max(latest.point, event.point);
    latest = std::max(without_stop(latest), without_stop(event));
    latest.point = shelved;
  } else {
    events_[event.point].insert(event);
  }
  has_changed_ = true;
}

void AlarmTable::add_entry(const nlohmann::json& events) {
  for (const nlohmann::json& json : events) {
    if (const auto event = alarm_event_from(json)) add(*event);
  }
}

void AlarmTable::refresh() {
  if (!std::exchange(has_changed_, false)) return;
  ++changes_;
  std::vector<Occurrence> occurrences;
  for (const auto& [point, events] : events_) read_point(events, occurrences);
  std::ranges::stable_sort(occurrences, {}, [](const Occurrence& one) {
    const std::uint64_t era = era_of(one.raised().point);
    return std::tuple{era == 0, era, one.raised().cycle};
  });
  forget_oldest(occurrences);
  active_.clear();
  for (const Occurrence& one : occurrences) {
    if (!one.cleared) active_.emplace(one.raised().point, one);
  }
  alarms_ = gather_floods(std::move(occurrences));
  tell_eras_apart(alarms_);
}

void AlarmTable::forget_oldest(std::vector<Occurrence>& occurrences) {
  std::size_t count = occurrences.size();
  std::erase_if(occurrences, [&](const Occurrence& one) {
    if (count <= most_occurrences || !one.cleared) return false;
    const auto point = events_.find(one.raised().point);
    std::set<AlarmEvent>& events = point->second;
    events.erase(events.begin(), one.is_latest ? events.end() : events.upper_bound(*one.cleared));
    if (events.empty()) events_.erase(point);
    --count;
    return true;
  });
}

std::optional<Alarm> AlarmTable::find(std::string_view id) const {
  std::optional<Alarm> latest;
  for (const Alarm& alarm : alarms_) {
    if (!id.starts_with(alarm.traits().name)) continue;
    if (alarm.id == id) return alarm;
    for (const Occurrence& one : alarm.occurrences) {
      if (std::ranges::count(one.raises, id, id_of) > 0) latest = Alarm{id_of(one.raised()), {one}};
    }
  }
  return latest;
}

Cycle AlarmTable::next_cycle(const AlarmPoint& point, Cycle now) const {
  const auto found = events_.find(point);
  return found == events_.end() ? now : std::max(now, found->second.rbegin()->cycle + 1);
}

Cycle AlarmTable::next_shelving_cycle(const AlarmPoint& point, Cycle now) const {
  const auto [latest, end] = latest_first(shelves_, point);
  return latest == end ? now : std::max(now, latest->second.cycle + 1);
}

// Every member of a flood needs a shelving, but for those that were over when it was shelved.
const AlarmEvent* AlarmTable::shelf_of(const Alarm& alarm, const ClockReadings& now) const {
  const AlarmEvent* shown = nullptr;
  Cycle shelved_at;
  Cycle rest_over_at;
  for (const Occurrence& one : alarm.occurrences) {
    const AlarmPoint& point = one.raised().point;
    const auto [latest, end] = latest_first(shelves_, point);
    const auto found = std::find_if(latest, end, [&](const auto& shelf) {
      return covers(shelf.second, one.raised(), events_);
    });
    if (found == end || !is_in_force(found->second, now)) {
      if (!one.cleared) return nullptr;
      rest_over_at = std::max(rest_over_at, one.cleared->cycle);
      continue;
    }
    const AlarmEvent& shelving = found->second;
    const bool stood_then = !one.cleared || shelving.cycle <= one.cleared->cycle;
    if (stood_then) shelved_at = std::max(shelved_at, shelving.cycle);
    if (one.cleared && alarm.is_active()) continue;
    if ((one.is_latest && era_of(point) == 0) || !alarm.is_over()) shown = &shelving;
  }
  return rest_over_at <= shelved_at ? shown : nullptr;
}

// An end sorts just after its own shelving, and so before a newer one that is still on its way.
std::vector<AlarmEvent> AlarmTable::shelving_ends(const ClockReadings& now,
                                                  const ClockReadings& start, bool of_all) const {
  std::vector<AlarmEvent> ends;
  for (const auto& [point, shelving] : shelves_) {
    if (shelving.until == Cycle{}) continue;
    if (!of_all && is_in_force(shelving, now) && !ran_out_before(shelving, start)) {
      if (const auto shortened = shortened_at(start, shelving)) ends.push_back(*shortened);
      continue;
    }
    ends.push_back({without_stop(point), shelving.cycle, AlarmEvent::Action::shelve,
                    std::numeric_limits<std::uint16_t>::max(), now.utc});
  }
  return ends;
}

std::uint64_t AlarmTable::version(const ClockReadings& now) const {
  const auto has_run_out = [&](const auto& shelf) { return !is_in_force(shelf.second, now); };
  // A shelving expires without a new event, so the number of expired ones is part of the version.
  return changes_ << 20U | static_cast<std::uint64_t>(std::ranges::count_if(shelves_, has_run_out));
}

}  // namespace tidal::gateway
