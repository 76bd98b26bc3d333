#include "gateway/monitoring/alarm_occurrences.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

namespace tidal::gateway {
namespace {

using Action = AlarmEvent::Action;
using Thread = std::vector<const AlarmEvent*>;

// No gateway raises a point twice within this time.
constexpr Duration one_moment = 1500ms;

// Raises that were written further apart than this are twins only if they are of a safe stop.
constexpr Duration longest_twin_gap = 5s;

bool names_no_other(const AlarmEvent& event) {
  return event.action == Action::raise && event.names.empty();
}

// A stop is raised with its own cycle, however late a gateway learns of it.
bool are_twins(const AlarmEvent& one, const AlarmEvent& other) {
  if (!are_of_one_count(one, other)) return false;
  const Duration cycle_length = std::max(one.cycle_length, other.cycle_length);
  return std::abs(one.cycle - other.cycle) <= one_moment / cycle_length;
}

// Stored events come first, in the order of their cycles. The first raise's twins come next, as
// they followed none of its clears.
void put_in_order(Thread& thread) {
  const AlarmEvent& first = *std::ranges::min(thread, {}, &AlarmEvent::stamp);
  std::ranges::stable_sort(thread, {}, [&](const AlarmEvent* event) {
    if (event->stored_era) return std::tuple{0, LamportStamp{}};
    return std::tuple{names_no_other(*event) && are_twins(first, *event) ? 1 : 2, event->stamp};
  });
}

std::map<std::size_t, Thread> threads_of(const std::set<AlarmEvent>& events) {
  Thread all;
  std::map<LamportStamp, std::size_t> raises;  // their positions in `all`
  for (const AlarmEvent& event : events) {
    if (event.action == Action::raise) raises.emplace(event.stamp, all.size());
    all.push_back(&event);
  }
  boost::disjoint_sets_with_storage<> sets{all.size()};
  std::map<std::uint64_t, std::size_t> first_of_era;
  for (std::size_t position = 0; position < all.size(); ++position) {
    if (const auto era = all[position]->stored_era) {
      sets.union_set(position, first_of_era.try_emplace(*era, position).first->second);
    }
    for (const LamportStamp name : all[position]->names) {
      if (const auto named = raises.find(name); named != raises.end()) {
        sets.union_set(position, named->second);
      }
    }
  }
  for (auto raise = raises.begin(); raise != raises.end(); ++raise) {
    const AlarmEvent& one = *all[raise->second];
    for (auto later = std::next(raise); names_no_other(one) && later != raises.end(); ++later) {
      const AlarmEvent& other = *all[later->second];
      if (one.point.stop == Cycle{} && written_after(other, one) > longest_twin_gap) break;
      if (names_no_other(other) && are_twins(one, other)) {
        sets.union_set(raise->second, later->second);
      }
    }
  }
  std::map<std::size_t, Thread> threads;
  for (std::size_t position = 0; position < all.size(); ++position) {
    threads[sets.find_set(position)].push_back(all[position]);
  }
  return threads;
}

void clear(Occurrence& open, const AlarmEvent& event) {
  open.raised_by.erase(event.gateway);
  if (std::ranges::count(open.raises, event.gateway, &AlarmEvent::gateway) > 0) {
    open.was_seen_over |= event.is_own;
  } else if (event.is_own) {
    open.seen_well_by.insert(event.gateway);
  }
  if (open.raised_by.empty()) open.cleared = event;
}

bool is_named_by(const AlarmEvent& event, const Occurrence& occurrence) {
  if (event.stored_era) return occurrence.raises.back().cycle == event.cycle;
  return std::ranges::any_of(event.names, std::bind_front(&Occurrence::has_raise, &occurrence));
}

// A raise that crossed the last clear on its way begins a further occurrence in the same thread.
std::vector<Occurrence> read(Thread thread) {
  put_in_order(thread);
  std::vector<Occurrence> occurrences;
  for (const AlarmEvent* event : thread) {
    const bool is_open = !occurrences.empty() && !occurrences.back().cleared;
    if (event->action == Action::raise) {
      Occurrence& open = is_open ? occurrences.back() : occurrences.emplace_back();
      open.raises.push_back(*event);
      open.raised_by.insert(event->gateway);
    } else if (event->action == Action::clear) {
      if (is_open) clear(occurrences.back(), *event);
    } else if (is_open || !event->stored_era) {
      const auto named = std::find_if(occurrences.rbegin(), occurrences.rend(),
                                      std::bind_front(is_named_by, std::cref(*event)));
      if (named != occurrences.rend() && !named->acknowledged) named->acknowledged = *event;
    }
  }
  return occurrences;
}

}  // namespace

bool Occurrence::has_raise(LamportStamp stamp) const {
  return std::ranges::count(raises, stamp, &AlarmEvent::stamp) > 0;
}

AlarmEvent Occurrence::answer(Action action, std::uint16_t gateway,
                              const ClockReadings& now) const {
  return {.point = raised().point,
          .cycle = now.cycle,
          .action = action,
          .gateway = gateway,
          .utc = now.utc,
          .from = now.cycle,
          .cycle_length = now.cycle_length,
          .names = {raised().stamp}};
}

bool is_raised_before(const AlarmEvent& one, const AlarmEvent& other) {
  const auto place_of = [](const AlarmEvent& raise) {
    const std::uint64_t era = raise.stored_era.value_or(0);
    return std::tuple{era == 0, era, raise.stored_era ? INT64_MIN : raise.stamp.tick, raise.cycle};
  };
  return place_of(one) < place_of(other);
}

std::vector<Occurrence> occurrences_in(const std::set<AlarmEvent>& events) {
  std::vector<Occurrence> occurrences;
  for (auto& [first, thread] : threads_of(events)) {
    std::ranges::move(read(std::move(thread)), std::back_inserter(occurrences));
  }
  std::ranges::stable_sort(occurrences, is_raised_before, &Occurrence::raised);
  if (!occurrences.empty()) occurrences.back().is_latest = true;
  return occurrences;
}

void forget(std::set<AlarmEvent>& events, std::span<const Occurrence> occurrences) {
  std::set<LamportStamp> raises;
  std::map<std::uint64_t, Cycle> last_of_era;
  for (const Occurrence& one : occurrences) {
    for (const AlarmEvent& raise : one.raises) raises.insert(raise.stamp);
    if (const auto era = one.raised().stored_era) {
      const bool has_stored_clear = one.cleared && one.cleared->stored_era;
      last_of_era[*era] = has_stored_clear ? one.cleared->cycle : Cycle{UINT64_MAX};
    }
  }
  std::erase_if(events, [&](const AlarmEvent& event) {
    if (event.stored_era) return event.cycle <= last_of_era[*event.stored_era];
    if (event.action == Action::raise) return raises.contains(event.stamp);
    return !event.names.empty() && raises.contains(event.names.front());
  });
}

}  // namespace tidal::gateway
