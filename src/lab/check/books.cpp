#include "lab/check/books.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace tidal::lab {
namespace {

// A founding that never took may still have reached a disk, so one may stand on another.
Version decided_origin(Version from, const UnitEvidence& evidence, std::span<const Book> earlier) {
  for (;;) {
    const auto is_named = [&](const ColdStarted* cold_start) {
      return cold_start != nullptr && cold_start->generation == from.generation;
    };
    if (std::ranges::any_of(earlier, is_named, &Book::cold_start)) return from;
    const auto stillborn =
        std::ranges::find_if(evidence.cold_starts, [&](const ColdStarted& cold_start) {
          return is_named(&cold_start) && cold_start.from.revision == from.revision &&
                 cold_start.from.generation < from.generation;
        });
    if (stillborn == evidence.cold_starts.end()) return from;
    from = stillborn->from;
  }
}

Book open_book(std::span<const Step> steps, const UnitEvidence& evidence,
               std::span<const Book> earlier) {
  Book setpoint_state{.steps = steps};
  if (setpoint_state.cold_start() == nullptr) return setpoint_state;
  const Version from = decided_origin(setpoint_state.cold_start()->from, evidence, earlier);
  setpoint_state.base = from.revision;
  setpoint_state.origin_known = from.revision == Revision{};
  for (const Book& source : earlier) {
    if (source.cold_start() == nullptr || source.cold_start()->generation != from.generation)
      continue;
    const std::int64_t kept = from.revision - source.base;
    if (kept < 0 || kept > std::ssize(source.amendments)) continue;
    setpoint_state.base = source.base;
    setpoint_state.origin_known = source.origin_known;
    setpoint_state.amendments.assign(source.amendments.begin(), source.amendments.begin() + kept);
  }
  setpoint_state.inherited = setpoint_state.amendments.size();
  return setpoint_state;
}

// A client that did not record which stop it named is taken to have named the right one.
bool may_release(const Amendment& amendment, Cycle stop, Cycle cycle) {
  if (amendment.enrolled.start <= stop || amendment.enrolled.start > cycle) return false;
  if (!amendment.change) return true;
  return amendment.change->release_stop == stop || amendment.change->release_stop == Cycle{};
}

}  // namespace

bool is_restarted(std::span<const Book> books, Cycle stop, Cycle cycle) {
  return std::ranges::any_of(books, [&](const Book& setpoint_state) {
    if (cycle < setpoint_state.first_cycle() || cycle > setpoint_state.last_cycle()) return false;
    return !setpoint_state.origin_known ||
           std::ranges::any_of(setpoint_state.amendments, [&](const Amendment& order) {
             return may_release(order, stop, cycle);
           });
  });
}

std::vector<Book> rebuild_books(const UnitEvidence& evidence, const History& history) {
  std::map<RequestId, Change> changes;
  for (const Requested& request : evidence.requests) changes[request.request] = request.change;
  std::map<Hash, std::map<Revision, RevisionAssigned>> enrolled_by_step;
  for (const RevisionAssigned& note : evidence.enrolments) {
    enrolled_by_step[note.step][note.revision] = note;
  }

  std::vector<Book> books;
  for (std::span<const Step> rest = history.steps(); !rest.empty();) {
    const auto next = std::find_if(rest.begin() + 1, rest.end(), [](const Step& step) {
      return step.cold_start != nullptr || step.orphan;
    });
    Book setpoint_state = open_book({rest.begin(), next}, evidence, books);
    for (const Step& step : setpoint_state.steps) {
      const auto enrolments = enrolled_by_step.find(step.note->hash);
      if (enrolments == enrolled_by_step.end()) continue;
      for (const auto& [revision, enrolled] : enrolments->second) {
        Amendment& amendment = setpoint_state.amendments.emplace_back(Amendment{enrolled});
        if (changes.contains(enrolled.request)) amendment.change = changes[enrolled.request];
      }
    }
    books.push_back(std::move(setpoint_state));
    rest = {next, rest.end()};
  }
  return books;
}

InForce::InForce(const Book& setpoint_state, const Ratings& ratings)
    : book_(setpoint_state), setpoints_(unlimited(ratings)), known_(setpoint_state.origin_known) {}

void InForce::advance_to(const Stepped& step) {
  apply_through(step.cycle);
  if (!known_) setpoints_ = step.setpoints;
  known_ = true;
}

bool InForce::advance_to(Cycle cycle) {
  apply_through(cycle);
  if (known_) return true;
  const auto witness = std::ranges::lower_bound(
      book_.steps, revision(), {}, [](const Step& step) { return step.note->revision; });
  known_ = witness != book_.steps.end() && witness->note->revision == revision();
  if (known_) setpoints_ = witness->note->setpoints;
  return known_;
}

void InForce::apply_through(Cycle cycle) {
  for (; applied_ < book_.amendments.size(); ++applied_) {
    const auto& [enrolled, change] = book_.amendments[applied_];
    if (enrolled.start > cycle) break;
    known_ = known_ && change;
    if (!change) {
      ++unrecorded_;
      continue;
    }
    // A client may not have recorded which stop it named.
    if (const auto stop = change->release_stop) {
      if (std::exchange(released_, *stop) != *stop || *stop == Cycle{}) ++restarts_;
    }
    const LawFamily family = change->tuning != Tuning{} ? change->tuned_for : setpoints_.tuned_for;
    setpoints_ = {change->power_limit_w.value_or(setpoints_.power_limit_w),
                  change->speed_limit_urad_s.value_or(setpoints_.speed_limit_urad_s),
                  change->run.value_or(setpoints_.run), setpoints_.tuning_for(family), family};
    std::ranges::transform(change->tuning, setpoints_.tuning, setpoints_.tuning.begin(),
                           [](auto asked, auto old) { return asked != 0 ? asked : old; });
  }
}

}  // namespace tidal::lab
