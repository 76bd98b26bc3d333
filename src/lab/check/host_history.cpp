#include "lab/check/host_history.hpp"

#include <algorithm>
#include <map>

#include "lab/check/history.hpp"

namespace tidal::lab {
namespace {

// Infers the first hosts, for records that begin after the unit's cold start.
UnitHosts first_to_decide(const RecordList<Decided>& decisions) {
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
  return std::ranges::any_of(evidence.configurations, [](const Configured& record) {
    return record.configuration.assignment.since != Cycle{};
  });
}

// Most units never move, and for those the history need not be traced.
HostHistory::HostHistory(const UnitEvidence& evidence) {
  if (has_moved(evidence)) {
    follow_history(evidence);
  } else if (!evidence.configurations.empty()) {
    first_ = evidence.configurations.front().configuration.assignment.hosts;
  }
}

void HostHistory::follow_history(const UnitEvidence& evidence) {
  std::map<Hash, const Recorded<Configured>*> records;
  for (const auto& record : evidence.configurations) records.emplace(record.step, &record);
  first_ = first_to_decide(evidence.decisions);

  const DecisionHistory history{evidence};
  for (const HistoryStep& step : history.steps()) {
    if (const auto cold_start =
            records.extract(step.cold_start != nullptr ? step.cold_start->hash : Hash{})) {
      if (&step == history.steps().data())
        first_ = cold_start.mapped()->configuration.assignment.hosts;
      add(moves_, *cold_start.mapped(), step.record->cycle, true);
    }
    if (const auto own = records.extract(step.record->hash)) {
      add(moves_, *own.mapped(), step.record->cycle, false);
    }
  }
  for (const ColdStarted& cold_start : evidence.cold_starts) records.erase(cold_start.hash);
  for (const auto& [hash, record] : records)
    add(attempts_, *record, record->configuration.since, false);
}

void HostHistory::add(std::vector<ReplicaMove>& to, const Recorded<Configured>& record, Cycle cycle,
                      bool is_initial) const {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    const HostId host = in(index, cycle);
    const HostId next = record.configuration.assignment.hosts[index];
    if (may_be_same(host, next)) continue;
    to.push_back({index, host, next, cycle, record.at, record.index, is_initial});
  }
}

HostId HostHistory::in(ReplicaIndex index, Cycle cycle) const {
  HostId host = first_.at(index);
  for (const ReplicaMove& move : moves_) {
    if (move.index == index && move.cycle <= cycle) host = move.to;
  }
  return host;
}

HostId HostHistory::at(ReplicaIndex index, TrueTime time) const {
  HostId host = first_.at(index);
  for (const ReplicaMove& move : moves_) {
    if (move.index == index && move.at <= time) host = move.to;
  }
  return host;
}

bool HostHistory::has_hosted(ReplicaIndex index, HostId host, TrueTime by) const {
  return index == turbine_node_index || may_be_same(first_.at(index), host) ||
         std::ranges::any_of(moves_, [&](const ReplicaMove& move) {
           return move.index == index && move.to == host && move.at <= by;
         });
}

RecordList<Fault> HostHistory::effective_faults(const RecordList<Fault>& faults) const {
  RecordList<Fault> parts;
  for (const Recorded<Fault>& fault : faults) {
    Recorded<Fault> part = fault;
    for (const ReplicaMove& move : moves_) {
      const TrueTime moved = move.at;
      const bool is_meanwhile = fault.at < moved && moved < fault.until.value_or(TrueTime::max());
      if (move.index != fault.index || !is_meanwhile) continue;
      if (is_from_host(part)) parts.emplace_back(part).until = moved;
      part.at = moved;
      part.was_leader = false;
    }
    if (is_from_host(part)) parts.push_back(part);
  }
  return parts;
}

}  // namespace tidal::lab
