// P3: an acknowledged setpoint holds from its start cycle, for ever; a refused one never does.
#include <algorithm>
#include <map>

#include "lab/check/promises.hpp"

namespace tidal::lab {
namespace {

constexpr PromiseId p3 = PromiseId::p3;

struct Place {
  std::size_t setpoint_state = 0;
  std::size_t amendment = 0;
};
using Places = std::multimap<RequestId, Place>;

std::uint64_t number_of(RequestId request) { return static_cast<std::uint64_t>(request); }

Places place_requests(std::span<const Book> books, Findings& findings) {
  Places places;
  for (std::size_t index = 0; index < books.size(); ++index) {
    const Book& setpoint_state = books[index];
    for (std::size_t at = setpoint_state.inherited; at < setpoint_state.amendments.size(); ++at) {
      const RevisionAssigned& enrolled = setpoint_state.amendments[at].enrolled;
      // Forming again may drop a request that was never saved, and its retry then applies it anew.
      const auto [first, last] = places.equal_range(enrolled.request);
      const bool repeats = std::any_of(first, last, [&](const auto& earlier) {
        const std::size_t then = earlier.second.amendment;
        return then < at && setpoint_state.amendments[then].enrolled.request == enrolled.request;
      });
      findings.expect(!repeats, p3, enrolled.start, "request {} was applied twice",
                      number_of(enrolled.request));
      places.emplace(enrolled.request, Place{index, at});
      if (setpoint_state.cold_start() == nullptr) continue;
      findings.expect(enrolled.revision == setpoint_state.base + static_cast<std::int64_t>(at + 1),
                      p3, enrolled.start, "revision {} is out of turn", enrolled.revision.value);
    }
  }
  return places;
}

void check_in_force(const UnitRun& run, const Book& setpoint_state, Findings& findings) {
  if (run.info.is_experiment()) {  // which may start from an earlier run's disks
    findings.expect(setpoint_state.origin_known, p3, setpoint_state.first_cycle(),
                    "formed from revision {}, which was never decided", setpoint_state.base.value);
  }
  InForce due{setpoint_state, run.info.ratings};
  for (const Step& step : setpoint_state.steps) {
    const Stepped& note = *step.note;
    due.advance_to(note);
    findings.expect(note.revision == due.revision() && note.setpoints == due.setpoints(), p3,
                    note.cycle, "revision {} ({} W) is in force, but {} ({} W) is due",
                    note.revision.value, note.setpoints.power_limit_w, due.revision().value,
                    due.setpoints().power_limit_w);
  }
}

// Where the request was applied from the cycle that it was promised, or else anywhere.
std::optional<Place> find_place(const Places& places, std::span<const Book> books,
                                const Requested& request) {
  const auto [first, last] = places.equal_range(request.request);
  const auto promised = std::find_if(first, last, [&](const auto& each) {
    return books[each.second.setpoint_state].amendments[each.second.amendment].enrolled.start ==
           request.start;
  });
  if (first == last) return std::nullopt;
  return (promised == last ? first : promised)->second;
}

// The disk of a host that has left its seat matters only until the next holder is whole.
bool was_relieved(const UnitRun& run, const Noted<Fault>& fault) {
  if (run.holders.is_by_holder(fault)) return false;
  std::optional<Cycle> left;
  for (const Move& move : run.holders.moves()) {
    if (move.index == fault.index && move.from == fault.host && move.at <= fault.at)
      left = move.cycle;
  }
  return left && std::ranges::any_of(run.evidence.decisions, [&](const Noted<Decided>& note) {
           return note.reintegrated && note.index == fault.index && note.cycle >= *left &&
                  note.at < fault.at;
         });
}

// A setpoint is on two disks, so nothing can keep it if two are destroyed before either is whole
// again. One after another is no excuse, and nor is an engineer's override, for which there is
// only the replica's word.
bool two_disks_were_lost(const UnitRun& run, TrueTime since, const ColdStarted& cold_start) {
  const UnitEvidence& evidence = run.evidence;
  const TrueTime formed =
      std::ranges::find(evidence.cold_starts, cold_start.hash, &ColdStarted::hash)->at;
  std::array<bool, turbine_node_index + 1> lost{};
  for (const auto& fault : evidence.faults) {
    if (!destroys(fault.disk) || fault.at < since || fault.at > formed) continue;
    if (!run.holders.has_held(fault.index, fault.host, formed) || was_relieved(run, fault))
      continue;
    const auto mends = [&](const Noted<Decided>& note) {
      return note.reintegrated && note.index == fault.index && note.at > fault.at &&
             note.at < formed;
    };
    lost.at(fault.index) |= std::ranges::none_of(evidence.decisions, mends);
  }
  return std::count(lost.begin(), lost.begin() + replicas_per_unit, true) >= 2;
}

void check_saved(const UnitRun& run, const Requested& request, Place place,
                 std::span<const Book> books, Findings& findings) {
  const RevisionAssigned& enrolled =
      books[place.setpoint_state].amendments[place.amendment].enrolled;
  findings.expect(enrolled.revision == request.revision && enrolled.start == request.start, p3,
                  request.start, "request {} was promised revision {}, but is {} from cycle {}",
                  number_of(request.request), request.revision.value, enrolled.revision.value,
                  enrolled.start.value);
  for (const Book& later : books.subspan(place.setpoint_state + 1)) {
    if (later.cold_start() == nullptr) return;
    const bool kept = place.amendment < later.inherited &&
                      later.amendments[place.amendment].enrolled.request == request.request;
    if (!kept && two_disks_were_lost(run, request.sent, *later.cold_start())) return;
    if (!findings.expect(kept, p3, later.first_cycle(), "formed again without saved revision {}",
                         request.revision.value)) {
      return;
    }
  }
}

}  // namespace

void check_setpoints(const UnitRun& run, std::span<const Book> books, Findings& findings) {
  for (const Book& setpoint_state : books) {
    if (setpoint_state.cold_start() != nullptr) check_in_force(run, setpoint_state, findings);
  }
  check_starts(run, books, findings);
  const Places places = place_requests(books, findings);
  for (const auto& request : run.evidence.requests) {
    const auto place = find_place(places, books, request);
    const bool applied = place.has_value();
    if (applied) {
      const std::span amendments{books[place->setpoint_state].amendments};
      check_terms(request, amendments.first(place->amendment + 1), findings);
    }
    if (request.conflict) {
      check_conflict(request, books, run.timeline.cycle_at(request.at), findings);
    }
    if (request.outcome == RequestOutcome::refused) {
      findings.expect(!applied, p3, run.timeline.cycle_at(request.at),
                      "request {} was refused, and yet applied", number_of(request.request));
    } else if (request.outcome == RequestOutcome::saved &&
               findings.expect(applied, p3, request.start, "saved request {} is not in the history",
                               number_of(request.request))) {
      check_saved(run, request, *place, books, findings);
    }
  }
}

}  // namespace tidal::lab
