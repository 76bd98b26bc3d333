#include "gateway/monitoring/alarm_shelves.hpp"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>

namespace tidal::gateway {
namespace {

using Action = AlarmEvent::Action;

// Gateways' wall clocks differ a little, and drift from the cycles.
constexpr Duration tolerated_excess = 1min;

// Once cycles have gone back, nobody knows how much of a shelving is left, so it ends. Slower
// cycles end it too.
bool is_in_force(const Shelving& shelving, const ClockReadings& now) {
  if (shelving.made.cycle_length < now.cycle_length) return false;
  const std::int64_t left = shelving.until - now.cycle;
  return left > 0 && left <= (longest_shelving + 1s) / now.cycle_length &&
         shelving.made.from - now.cycle <= longest_lag_cycles;
}

// While no gateway ran, the site may have been down for any time, or its cycles may have gone back
// into the shelving's span. Only the wall clock can tell what is left then. Zero if nothing is.
Cycle until_as_of(const ClockReadings& start, const Shelving& shelving) {
  const AlarmEvent& made = shelving.made;
  if (made.from - start.cycle > longest_lag_cycles) return shelving.until;
  const std::int64_t left_ms =
      (made.until - made.from) * start.cycle_length / 1ms - (start.utc - made.utc) / 1ms;
  if (left_ms < 0) return {};
  const std::int64_t excess_ms =
      (shelving.until - start.cycle) * start.cycle_length / 1ms - left_ms;
  if (excess_ms < tolerated_excess / 1ms) return shelving.until;
  return shelving.until - 1ms * excess_ms / start.cycle_length;
}

// A stop that comes back from a turbine's old disk is a new occurrence, and a new stop.
bool covers(const AlarmEvent& shelving, const Occurrence& occurrence) {
  const bool is_stop = shelving.point.kind == AlarmKind::safe_stop;
  if (shelving.stored_era) return !is_stop || occurrence.raised().stored_era;
  const auto is_named = std::bind_front(&Occurrence::has_raise, &occurrence);
  if (std::ranges::any_of(shelving.names, is_named)) return true;
  return !is_stop && (!occurrence.cleared || occurrence.cleared->stamp > shelving.stamp);
}

AlarmEvent shortening(const Shelving& shelving, Cycle until, const ClockReadings& now) {
  return {.point = shelving.made.point,
          .cycle = now.cycle,
          .action = Action::shorten,
          .utc = now.utc,
          .until = until,
          .names = {shelving.made.stamp}};
}

}  // namespace

void AlarmShelves::add(const AlarmEvent& event) {
  if (event.stored_era) return add_stored(event);
  if (event.action == Action::shelve) {
    made_.try_emplace({event.point, event.stamp}, event);
    return;
  }
  for (const LamportStamp name : event.names) {
    Cycle& until = shortened_to_.try_emplace({event.point, name}, event.until).first->second;
    until = std::min(until, event.until);
  }
}

// Of stored shelvings of a point, the one with the highest cycle counts. One that shortens or ends
// another has the same cycle, and sorts after it, but names no stop.
void AlarmShelves::add_stored(const AlarmEvent& event) {
  const auto& [kind, subject, stop] = event.point;
  const AlarmPoint shelf{kind, subject, kind == AlarmKind::safe_stop ? event.cycle : Cycle{}};
  AlarmEvent& last = stored_.try_emplace(shelf, event).first->second;
  AlarmEvent added = event;
  added.point = last.point = std::max(last.point, event.point);
  last = std::max(last, added);
}

// An operator may have replaced it at a gateway which had yet to hear of it.
bool AlarmShelves::was_replaced(const AlarmEvent& shelving) const {
  for (auto later = made_.upper_bound({shelving.point, shelving.stamp});
       later != made_.end() && later->first.first == shelving.point; ++later) {
    if (are_of_one_count(shelving, later->second)) return true;
  }
  return false;
}

void AlarmShelves::refresh() {
  standing_.clear();
  const auto stand = [&](const AlarmEvent& made) {
    const auto shortened = shortened_to_.find({made.point, made.stamp});
    const Cycle until =
        shortened == shortened_to_.end() ? made.until : std::min(made.until, shortened->second);
    if (until != Cycle{} && !was_replaced(made)) standing_.insert({made.point, {made, until}});
  };
  std::map<AlarmPoint, const AlarmEvent*> last_stored;
  for (const auto& [shelf, event] : stored_) last_stored[event.point] = &event;
  for (const auto& [point, event] : last_stored) stand(*event);
  for (const auto& [name, event] : made_) stand(event);
}

const Shelving* AlarmShelves::covering(const Occurrence& occurrence,
                                       const ClockReadings& now) const {
  const Shelving* latest = nullptr;
  for (const auto& [point, shelving] :
       boost::make_iterator_range(standing_.equal_range(occurrence.raised().point))) {
    if (is_in_force(shelving, now) && covers(shelving.made, occurrence)) latest = &shelving;
  }
  return latest;
}

std::vector<AlarmEvent> AlarmShelves::shelve(const Occurrence& occurrence, Duration span,
                                             const std::string& by, const std::string& reason,
                                             const ClockReadings& now) const {
  AlarmEvent made = occurrence.answer(Action::shelve, 0, now);
  made.until = span == 0s ? Cycle{} : now.cycle + span / now.cycle_length;
  made.by = by;
  made.note = reason;
  std::vector events{made};
  for (const auto& [point, earlier] :
       boost::make_iterator_range(standing_.equal_range(made.point))) {
    events.push_back(shortening(earlier, {}, now));
  }
  return events;
}

std::vector<AlarmEvent> AlarmShelves::ends(const ClockReadings& now, const ClockReadings& start,
                                           bool of_all) const {
  std::vector<AlarmEvent> events;
  for (const auto& [point, shelving] : standing_) {
    const bool goes_on = !of_all && is_in_force(shelving, now);
    const Cycle until = goes_on ? until_as_of(start, shelving) : Cycle{};
    if (until < shelving.until) events.push_back(shortening(shelving, until, now));
  }
  return events;
}

std::size_t AlarmShelves::count_in_force(const ClockReadings& now) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      standing_, [&](const auto& each) { return is_in_force(each.second, now); }));
}

}  // namespace tidal::gateway
