#include "gateway/monitoring/alarm_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

namespace tidal::gateway {
namespace {

// So many occurrences of one kind, within so many cycles of the first, are shown as one alarm.
constexpr std::int64_t flood_cycles = 200;

constexpr std::size_t least_flood = 3;

// After a blackout, a gateway learns of its stops one by one, while the array's cycle still leaps.
constexpr Duration longest_flood_report = 1min;

// Of two raises with nearly the same cycle. They may still be from both sides of a total loss.
bool came_together(const AlarmEvent& one, const AlarmEvent& other) {
  if (one.stored_era && other.stored_era) return one.stored_era == other.stored_era;
  return abs(written_after(one, other)) <= longest_flood_report || are_of_one_count(one, other);
}

std::vector<Alarm> gather_floods(std::vector<Occurrence> occurrences) {
  std::ranges::stable_sort(occurrences, {}, [](const Occurrence& one) {
    return std::tuple{one.raised().cycle, one.raised().point};
  });
  std::vector<Alarm> groups;
  for (Occurrence& occurrence : occurrences) {
    const AlarmEvent& raised = occurrence.raised();
    const auto too_early = std::find_if(groups.rbegin(), groups.rend(), [&](const Alarm& group) {
      return raised.cycle - group.raised().cycle > flood_cycles;
    });
    const auto own = std::find_if(groups.rbegin(), too_early, [&](const Alarm& group) {
      return group.raised().point.kind == raised.point.kind &&
             came_together(group.raised(), raised);
    });
    (own == too_early ? groups.emplace_back() : *own).occurrences.push_back(std::move(occurrence));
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
  std::ranges::stable_sort(alarms, is_raised_before, &Alarm::raised);
  return alarms;
}

// Cycles that began again may give two alarms one id. The later keeps it.
void tell_apart(std::vector<Alarm>& oldest_first) {
  std::set<std::tuple<AlarmKind, std::uint16_t, Cycle>> taken;
  const auto parts_of_id = [](const AlarmEvent& raise) {
    return std::tuple{raise.point.kind, raise.point.subject, raise.cycle};
  };
  std::for_each(oldest_first.rbegin(), oldest_first.rend(), [&](Alarm& alarm) {
    const AlarmEvent& raised = alarm.raised();
    if (taken.contains(parts_of_id(raised))) {
      alarm.id += raised.stored_era ? fmt::format("-era{}", *raised.stored_era)
                                    : fmt::format("-{}", raised.stamp.tick);
    }
    for (const Occurrence& one : alarm.occurrences) {
      for (const AlarmEvent& raise : one.raises) taken.insert(parts_of_id(raise));
    }
  });
}

}  // namespace

bool Alarm::is_active() const {
  return !std::ranges::all_of(occurrences, [](const auto& one) { return one.cleared.has_value(); });
}

bool Alarm::is_acknowledged() const {
  return std::ranges::all_of(occurrences,
                             [](const auto& one) { return one.acknowledged.has_value(); });
}

void AlarmTable::add(const AlarmEvent& event) {
  if (event.action >= AlarmEvent::Action::shelve) {
    shelves_.add(event);
  } else {
    PointRecord& record = points_[event.point];
    record.has_changed |= record.events.insert(event).second;
  }
  has_changed_ = true;
}

void AlarmTable::add_entry(const nlohmann::json& events, LamportStamp stamp) {
  for (const nlohmann::json& json : events) {
    if (const auto event = alarm_event_from(json, stamp)) add(*event);
  }
}

void AlarmTable::refresh() {
  if (!std::exchange(has_changed_, false)) return;
  ++changes_;
  shelves_.refresh();
  std::vector<Occurrence> occurrences;
  for (auto& [point, record] : points_) {
    if (std::exchange(record.has_changed, false))
      record.occurrences = occurrences_in(record.events);
    occurrences.insert(occurrences.end(), record.occurrences.begin(), record.occurrences.end());
  }
  if (occurrences.size() > most_occurrences) forget_oldest(occurrences);
  active_.clear();
  for (const Occurrence& one : occurrences) {
    if (!one.cleared) active_.emplace(one.raised().point, one);
  }
  alarms_ = gather_floods(std::move(occurrences));
  tell_apart(alarms_);
}

void AlarmTable::forget_oldest(std::vector<Occurrence>& occurrences) {
  std::ranges::stable_sort(occurrences, is_raised_before, &Occurrence::raised);
  std::size_t count = occurrences.size();
  std::map<AlarmPoint, std::vector<Occurrence>> forgotten;
  std::erase_if(occurrences, [&](const Occurrence& one) {
    if (count <= most_occurrences || !one.cleared) return false;
    forgotten[one.raised().point].push_back(one);
    --count;
    return true;
  });
  for (const auto& [point, of_point] : forgotten) {
    PointRecord& record = points_.at(point);
    forget(record.events, of_point);
    record.has_changed = true;
    if (of_point.size() == record.occurrences.size()) points_.erase(point);
  }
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

Cycle AlarmTable::unused_cycle(const AlarmPoint& point, Cycle now) const {
  const auto found = points_.find(point);
  if (found == points_.end()) return now;
  for (const AlarmEvent& event : found->second.events) {  // which are in the order of their cycles
    if (event.action == AlarmEvent::Action::raise && event.cycle == now) now = now + 1;
  }
  return now;
}

// Every member of a flood needs a shelving, but for those that were over when it was shelved. An
// alarm that is closed is listed as shelved only to show that its point's next one will be.
const Shelving* AlarmTable::shelf_of(const Alarm& alarm, const ClockReadings& now) const {
  const Shelving* shown = nullptr;
  LamportStamp shelved_at;
  LamportStamp rest_over_at;
  const bool is_active = alarm.is_active();
  if (!is_active && alarm.traits().kind == AlarmKind::safe_stop)
    return nullptr;  // it was restarted
  const bool is_over = alarm.is_over();
  for (const Occurrence& one : alarm.occurrences) {
    const Shelving* shelving = shelves_.covering(one, now);
    if (shelving == nullptr) {
      if (!one.cleared) return nullptr;
      rest_over_at = std::max(rest_over_at, one.cleared->stamp);
      continue;
    }
    const bool stood_then = !one.cleared || shelving->made.stamp <= one.cleared->stamp;
    if (stood_then) shelved_at = std::max(shelved_at, shelving->made.stamp);
    if (one.cleared && is_active) continue;
    if (!is_over || one.is_latest) shown = shelving;
  }
  return rest_over_at <= shelved_at ? shown : nullptr;
}

std::uint64_t AlarmTable::version(const ClockReadings& now) const {
  return changes_ << 20U | shelves_.count_in_force(now);
}

}  // namespace tidal::gateway
