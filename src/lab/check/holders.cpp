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
  const auto take = [&](const Step& step, Hash hash) {
    const auto found = notes.find(hash);
    if (found == notes.end()) return;
    const UnitHosts& hosts = found->second->configuration.assignment.hosts;
    const bool is_founding = hash != step.note->hash;
    if (is_founding && &step == history.steps().data()) first_ = hosts;
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      const HostId holder = in(seat, step.note->cycle);
      if (may_be_same(holder, hosts[seat])) continue;
      moves_.push_back({seat, holder, hosts[seat], step.note->cycle, found->second->at,
                        found->second->seat, is_founding});
    }
  };
  for (const Step& step : history.steps()) {
    if (step.founding != nullptr) take(step, step.founding->hash);
    take(step, step.note->hash);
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
