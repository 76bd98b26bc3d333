#include "lab/check/holders.hpp"

#include <algorithm>
#include <map>

#include "lab/check/history.hpp"

namespace tidal::lab {
namespace {

// For records that begin after the unit had formed.
UnitHosts first_to_decide(const Notes<Decided>& decisions) {
  UnitHosts hosts{no_host, no_host, no_host};
  std::array<std::optional<Cycle>, replicas_per_unit> earliest;
  for (const auto& decision : decisions) {
    if (earliest.at(decision.seat) && earliest.at(decision.seat) <= decision.cycle) continue;
    earliest.at(decision.seat) = decision.cycle;
    hosts.at(decision.seat) = decision.host;
  }
  return hosts;
}

}  // namespace

bool has_moved(const UnitEvidence& evidence) {
  return std::ranges::any_of(evidence.configurations, [](const Configured& note) {
    return note.configuration.assignment.since != Cycle{};
  });
}

// Most units never move, and for those the history need not be traced.
Holders::Holders(const UnitEvidence& evidence) {
  if (has_moved(evidence)) {
    follow_history(evidence);
  } else if (!evidence.configurations.empty()) {
    first_ = evidence.configurations.front().configuration.assignment.hosts;
  }
}

void Holders::follow_history(const UnitEvidence& evidence) {
  std::map<Hash, const Noted<Configured>*> notes;
  for (const auto& note : evidence.configurations) notes.emplace(note.step, &note);
  first_ = first_to_decide(evidence.decisions);

  const History history{evidence};
  for (const Step& step : history.steps()) {
    if (const auto founding =
            notes.extract(step.founding != nullptr ? step.founding->hash : Hash{})) {
      if (&step == history.steps().data())
        first_ = founding.mapped()->configuration.assignment.hosts;
      add(moves_, *founding.mapped(), step.note->cycle, true);
    }
    if (const auto own = notes.extract(step.note->hash)) {
      add(moves_, *own.mapped(), step.note->cycle, false);
    }
  }
  for (const Founded& founding : evidence.foundings) notes.erase(founding.hash);
  for (const auto& [hash, note] : notes) add(attempts_, *note, note->configuration.since, false);
}

void Holders::add(std::vector<Move>& to, const Noted<Configured>& note, Cycle cycle,
                  bool is_founding) {
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    const HostId holder = in(seat, cycle);
    const HostId next = note.configuration.assignment.hosts[seat];
    if (may_be_same(holder, next)) continue;
    to.push_back({seat, holder, next, cycle, note.at, note.seat, is_founding});
  }
}

HostId Holders::in(Seat seat, Cycle cycle) const {
  HostId holder = first_.at(seat);
  for (const Move& move : moves_) {
    if (move.seat == seat && move.cycle <= cycle) holder = move.to;
  }
  return holder;
}

HostId Holders::at(Seat seat, TrueTime time) const {
  HostId holder = first_.at(seat);
  for (const Move& move : moves_) {
    if (move.seat == seat && move.at <= time) holder = move.to;
  }
  return holder;
}

bool Holders::has_held(Seat seat, HostId host, TrueTime by) const {
  return seat == turbine_seat || may_be_same(first_.at(seat), host) ||
         std::ranges::any_of(moves_, [&](const Move& move) {
           return move.seat == seat && move.to == host && move.at <= by;
         });
}

Notes<Fault> Holders::suffered(const Notes<Fault>& faults) const {
  Notes<Fault> parts;
  for (const Noted<Fault>& fault : faults) {
    Noted<Fault> part = fault;
    for (const Move& move : moves_) {
      const TrueTime moved = move.at;
      const bool is_meanwhile = fault.at < moved && moved < fault.until.value_or(TrueTime::max());
      if (move.seat != fault.seat || !is_meanwhile) continue;
      if (is_by_holder(part)) parts.emplace_back(part).until = moved;
      part.at = moved;
      part.was_leader = false;
    }
    if (is_by_holder(part)) parts.push_back(part);
  }
  return parts;
}

}  // namespace tidal::lab
