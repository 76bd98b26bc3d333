// P3, for what a request asks beyond its values: it overwrites nothing unseen, it starts no earlier
// than the cycle that it names, it undoes no stop that came after it was sent, and what its answer
// says of other revisions is true.
#include <algorithm>
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p3 = PromiseId::p3;

bool set_the_same_value(const Change& one, const Change& other) {
  return (one.power_limit_w && other.power_limit_w) ||
         (one.speed_limit_urad_s && other.speed_limit_urad_s) || (one.run && other.run) ||
         (one.tuning != Tuning{} && other.tuning != Tuning{});
}

bool is_conditional(const Requested& request) {
  return request.seen && request.change.run.value_or(true);
}

// Those among `amendments` that came after what the operator saw.
std::span<const Amendment> unseen(std::span<const Amendment> amendments, const Requested& request) {
  const auto first =
      std::ranges::upper_bound(amendments, request.seen.value_or(Revision{}), {},
                               [](const Amendment& each) { return each.enrolled.revision; });
  return {first, amendments.end()};
}

// What the newest of `earlier` to set a value made it, unless that is not on record.
template <typename Value>
std::optional<Value> last_set(std::span<const Amendment> earlier, auto value_of) {
  for (auto each = earlier.rbegin(); each != earlier.rend() && each->change; ++each) {
    if (const std::optional<Value> value = std::invoke(value_of, *each->change)) return value;
  }
  return std::nullopt;
}

// Whether `told` gives each value that `named` sets as `earlier` left it.
bool tells_truly(const Setpoints& told, const Change& named, std::span<const Amendment> earlier) {
  const auto agrees = [&]<typename Value>(Value value, auto value_of) {
    return !std::invoke(value_of, named) ||
           last_set<Value>(earlier, value_of).value_or(value) == value;
  };
  for (std::size_t place = 0; place < told.tuning.size(); ++place) {
    const auto parameter = [place](const Change& change) {
      return change.tuning[place] != 0 ? std::optional{change.tuning[place]} : std::nullopt;
    };
    if (!agrees(told.tuning[place], parameter)) return false;
  }
  return agrees(told.power_limit_w, &Change::power_limit_w) &&
         agrees(told.speed_limit_urad_s, &Change::speed_limit_urad_s) &&
         agrees(told.run, &Change::run);
}

// Each request as its client first sent it.
std::map<RequestId, const Requested*> first_attempts(const UnitEvidence& evidence) {
  std::map<RequestId, const Requested*> first;
  for (const Requested& request : evidence.requests) {
    const Requested*& known = first[request.request];
    if (known == nullptr || request.sent < known->sent) known = &request;
  }
  return first;
}

// A stop is saved only after it was sent, and after some replica has taken it. Only in the
// simulator is a request at its gateway as soon as it is sent, so only there does the latter count.
TrueTime surely_unsaved_at(const UnitRun& run, const Requested& stop) {
  const auto taken =
      std::ranges::find(run.evidence.enrolments, stop.request, &RevisionAssigned::request);
  return run.info.kind == RunKind::simulation ? taken->at : stop.sent;
}

void check_restart(const UnitRun& run, const Requested& restart, Cycle start, Findings& findings) {
  for (const auto& note : run.evidence.latches) {
    if (!note.latch.is_set() || note.latch.since != restart.change.release_stop) continue;
    findings.expect(note.at <= restart.sent, p3, start,
                    "the safe stop of cycle {} was undone by a restart that was sent before it",
                    note.latch.since.value);
    return;
  }
}

}  // namespace

void check_starts(const UnitRun& run, std::span<const Book> books, Findings& findings) {
  const auto attempts = first_attempts(run.evidence);
  for (const Book& setpoint_state : books) {
    Revision stop;
    TrueTime unsaved_at = TrueTime::min();
    for (const auto& [enrolled, change] : setpoint_state.amendments) {
      if (!change) continue;
      const Requested& request = *attempts.at(enrolled.request);
      if (change->run == false) {
        stop = enrolled.revision;
        unsaved_at = std::max(unsaved_at, surely_unsaved_at(run, request));
      } else if (change->run || change->release_stop) {
        const bool named_it = change->run && request.seen >= stop;
        findings.expect(
            named_it || request.sent >= unsaved_at, p3, enrolled.start,
            "the stop of revision {} was undone by revision {}, which was sent before it",
            stop.value, enrolled.revision.value);
        check_restart(run, request, enrolled.start, findings);
      }
    }
  }
}

void check_terms(const Requested& request, std::span<const Amendment> amendments,
                 Findings& findings) {
  const RevisionAssigned& enrolled = amendments.back().enrolled;
  const std::span<const Amendment> earlier = amendments.first(amendments.size() - 1);
  if (request.named_start != Cycle{}) {
    findings.expect(enrolled.start >= request.named_start, p3, enrolled.start,
                    "revision {} started before cycle {}, which was named", enrolled.revision.value,
                    request.named_start.value);
  }
  if (is_conditional(request)) {
    const bool overwrites = std::ranges::any_of(unseen(earlier, request), [&](const auto& other) {
      return other.change && set_the_same_value(*other.change, request.change);
    });
    findings.expect(!overwrites, p3, enrolled.start, "revision {} overwrote a value unseen",
                    enrolled.revision.value);
  }
  if (request.before && request.start == enrolled.start) {
    findings.expect(tells_truly(*request.before, request.change, earlier), p3, enrolled.start,
                    "revision {} was told other values than came before it",
                    enrolled.revision.value);
  }
}

void check_conflict(const Requested& request, std::span<const Book> books, Cycle answered,
                    Findings& findings) {
  const auto may_explain = [&](const Amendment& other) {
    return !other.change || set_the_same_value(*other.change, request.change);
  };
  const bool is_real =
      is_conditional(request) && std::ranges::any_of(books, [&](const Book& setpoint_state) {
        return !setpoint_state.origin_known ||
               std::ranges::any_of(unseen(setpoint_state.amendments, request), may_explain);
      });
  findings.expect(is_real, p3, answered, "a request was refused for a conflict that it had not");
}

}  // namespace tidal::lab
