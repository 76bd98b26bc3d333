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
    if (earliest.at(decision.index) && earliest.at(decision.index) <= decision.cycle) continue;
    earliest.at(decision.index) = decision.cycle;
    hosts.at(decision.index) = decision.host;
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
    if (const auto cold_start =
            notes.extract(step.cold_start != nullptr ? step.cold_start->hash : Hash{})) {
      if (&step == history.steps().data())
        first_ = cold_start.mapped()->configuration.assignment.hosts;
      add(moves_, *cold_start.mapped(), step.note->cycle, true);
    }
    if (const auto own = notes.extract(step.note->hash)) {
      add(moves_, *own.mapped(), step.note->cycle, false);
    }
  }
  for (const ColdStarted& cold_start : evidence.cold_starts) notes.erase(cold_start.hash);
  for (const auto& [hash, note] : notes) add(attempts_, *note, note->configuration.since, false);
}

void Holders::add(std::vector<Move>& to, const Noted<Configured>& note, Cycle cycle,
                  bool is_initial) const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId holder = in(index, cycle);
    const HostId next = note.configuration.assignment.hosts[index];
    if (may_be_same(holder, next)) continue;
    to.push_back({index, holder, next, cycle, note.at, note.index, is_initial});
  }
}

HostId Holders::in(ReplicaIndex index, Cycle cycle) const {
  HostId holder = first_.at(index);
  for (const Move& move : moves_) {
    if (move.index == index && move.cycle <= cycle) holder = move.to;
  }
  return holder;
}

HostId Holders::at(ReplicaIndex index, TrueTime time) const {
  HostId holder = first_.at(index);
  for (const Move& move : moves_) {
    if (move.index == index && move.at <= time) holder = move.to;
  }
  return holder;
}

bool Holders::has_held(ReplicaIndex index, HostId host, TrueTime by) const {
  return index == turbine_node_index || may_be_same(first_.at(index), host) ||
         std::ranges::any_of(moves_, [&](const Move& move) {
           return move.index == index && move.to == host && move.at <= by;
         });
}

Notes<Fault> Holders::suffered(const Notes<Fault>& faults) const {
  Notes<Fault> parts;
  for (const Noted<Fault>& fault : faults) {
    Noted<Fault> part = fault;
    for (const Move& move : moves_) {
      const TrueTime moved = move.at;
      const bool is_meanwhile = fault.at < moved && moved < fault.until.value_or(TrueTime::max());
      if (move.index != fault.index || !is_meanwhile) continue;
      if (is_by_holder(part)) parts.emplace_back(part).until = moved;
      part.at = moved;
      part.was_leader = false;
    }
    if (is_by_holder(part)) parts.push_back(part);
  }
  return parts;
}

}  // namespace tidal::lab
