#include "gateway/alarms/alarm_book.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tidal::gateway {
namespace {

// So many occurrences of one kind, within so many cycles of the first, are shown as one alarm.
constexpr std::int64_t flood_cycles = 200;
constexpr std::size_t least_flood = 3;

AlarmPoint without_stop(const AlarmPoint& point) { return {point.kind, point.subject}; }

std::string id_of(const Mark& raise) {
  return fmt::format("{}-{}-{}", traits_of(raise.point.kind).name, raise.point.subject,
                     raise.cycle.value);
}

// The second test ends a shelving that would otherwise last for years, if cycles start again.
bool is_in_force(const Mark& shelving, const Calendar& now) {
  const std::int64_t left = shelving.until - now.cycle;
  return left > 0 && left <= (longest_shelving + 1s) / now.cycle_length;
}

void apply(const Mark& mark, Occurrence& open) {
  if (mark.verb == Mark::Verb::raise) {
    open.raises.push_back(mark);
    open.holders.insert(mark.gateway);
  } else if (mark.verb == Mark::Verb::clear) {
    open.holders.erase(mark.gateway);
    if (open.holders.empty()) open.cleared = mark;
  } else if (!open.acknowledged && open.raises.back().cycle == mark.cycle) {
    open.acknowledged = mark;
  }
}

void read_point(const std::set<Mark>& marks, std::vector<Occurrence>& into) {
  Occurrence* last = nullptr;
  for (const Mark& mark : marks) {
    if (last == nullptr || last->cleared) {
      if (mark.verb != Mark::Verb::raise) continue;
      if (last != nullptr) last->is_latest = false;
      last = &into.emplace_back();
    }
    apply(mark, *last);
  }
}

std::vector<Alarm> gather_floods(std::vector<Occurrence> oldest_first) {
  std::vector<Alarm> bunches;
  std::map<AlarmKind, std::size_t> newest_bunch;
  for (Occurrence& occurrence : oldest_first) {
    const Mark& raised = occurrence.raised();
    const auto [entry, is_first] = newest_bunch.try_emplace(raised.point.kind);
    if (is_first || raised.cycle - bunches[entry->second].raised().cycle > flood_cycles) {
      entry->second = bunches.size();
      bunches.emplace_back();
    }
    bunches[entry->second].occurrences.push_back(std::move(occurrence));
  }
  std::vector<Alarm> alarms;
  for (Alarm& bunch : bunches) {
    if (const std::size_t size = bunch.occurrences.size(); size >= least_flood) {
      bunch.id = fmt::format("{}-x{}", id_of(bunch.raised()), size);
      alarms.push_back(std::move(bunch));
    } else {
      for (const Occurrence& one : bunch.occurrences) {
        alarms.push_back({id_of(one.raised()), {one}});
      }
    }
  }
  return alarms;
}

}  // namespace

bool Alarm::is_active() const {
  return !std::ranges::all_of(occurrences, [](const auto& one) { return one.cleared.has_value(); });
}

bool Alarm::is_acknowledged() const {
  return std::ranges::all_of(occurrences,
                             [](const auto& one) { return one.acknowledged.has_value(); });
}

void AlarmBook::add(const Mark& mark) {
  if (mark.verb == Mark::Verb::shelve) {
    Mark shelving = mark;
    shelving.point = without_stop(mark.point);
    Mark& latest = shelves_.try_emplace(shelving.point, shelving).first->second;
    latest = std::max(latest, shelving);
  } else {
    marks_[mark.point].insert(mark);
  }
  has_changed_ = true;
}

void AlarmBook::refresh() {
  if (!std::exchange(has_changed_, false)) return;
  ++changes_;
  std::vector<Occurrence> occurrences;
  for (const auto& [point, marks] : marks_) read_point(marks, occurrences);
  std::ranges::stable_sort(occurrences, {}, [](const auto& one) { return one.raised().cycle; });
  forget_oldest(occurrences);
  active_.clear();
  for (const Occurrence& one : occurrences) {
    if (!one.cleared) active_.emplace(one.raised().point, one);
  }
  alarms_ = gather_floods(std::move(occurrences));
}

void AlarmBook::forget_oldest(std::vector<Occurrence>& occurrences) {
  std::size_t count = occurrences.size();
  std::erase_if(occurrences, [&](const Occurrence& one) {
    if (count <= most_occurrences || !one.cleared) return false;
    const auto point = marks_.find(one.raised().point);
    std::set<Mark>& marks = point->second;
    marks.erase(marks.begin(), one.is_latest ? marks.end() : marks.upper_bound(*one.cleared));
    if (marks.empty()) marks_.erase(point);
    --count;
    return true;
  });
}

std::optional<Alarm> AlarmBook::find(std::string_view id) const {
  for (const Alarm& alarm : alarms_) {
    if (alarm.id == id) return alarm;
    if (!id.starts_with(alarm.traits().name)) continue;
    for (const Occurrence& one : alarm.occurrences) {
      if (std::ranges::count(one.raises, id, id_of) > 0) return Alarm{id_of(one.raised()), {one}};
    }
  }
  return std::nullopt;
}

Cycle AlarmBook::next_cycle(const AlarmPoint& point, Cycle now) const {
  const auto found = marks_.find(point);
  return found == marks_.end() ? now : std::max(now, found->second.rbegin()->cycle + 1);
}

Cycle AlarmBook::next_shelving_cycle(const AlarmPoint& point, Cycle now) const {
  const auto found = shelves_.find(without_stop(point));
  return found == shelves_.end() ? now : std::max(now, found->second.cycle + 1);
}

const Mark* AlarmBook::shelf_of(const Alarm& alarm, const Calendar& now) const {
  const Mark* shelving = nullptr;
  for (const Occurrence& one : alarm.occurrences) {
    const auto found = shelves_.find(without_stop(one.raised().point));
    if (found == shelves_.end() || !is_in_force(found->second, now)) return nullptr;
    if (one.is_latest || !alarm.is_over()) shelving = &found->second;
  }
  return shelving;
}

std::uint64_t AlarmBook::version(const Calendar& now) const {
  const auto has_run_out = [&](const auto& shelf) { return !is_in_force(shelf.second, now); };
  // A shelving runs out with no new mark, so the number that have is part of the version.
  return changes_ << 20U | static_cast<std::uint64_t>(std::ranges::count_if(shelves_, has_run_out));
}

}  // namespace tidal::gateway
