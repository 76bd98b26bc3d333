#include "gateway/maintenance/noted_drains.hpp"

namespace tidal::gateway {
namespace {

constexpr const char* noted_drain_kind = "noted_drain";

}  // namespace

NotedDrains::NotedDrains(Ledger& ledger) : ledger_(ledger) {
  ledger.subscribe(noted_drain_kind, [this](const LedgerEntry& entry) {
    LatestNote& latest = notes_[entry.body.at("host").get<HostId>()];
    if (entry.stamp <= latest.stamp) return;
    latest = {entry.stamp};
    if (entry.body.contains("owner")) latest.owner = entry.body["owner"].get<DrainOwner>();
  });
}

std::optional<DrainOwner> NotedDrains::owner_of(HostId host) const {
  const auto found = notes_.find(host);
  return found == notes_.end() ? std::nullopt : found->second.owner;
}

void NotedDrains::note(HostId host, std::optional<DrainOwner> owner, Ledger::Settled settled) {
  nlohmann::json body{{"host", host}};
  if (owner) body["owner"] = *owner;
  ledger_.append(noted_drain_kind, body, forever, std::move(settled));
}

std::vector<DrainObstacle> NotedDrains::obstacles_to(HostId host, const Snapshot& snapshot) const {
  std::vector<DrainObstacle> obstacles;
  for (const TurbineId turbine : snapshot.hosts[host].turbines) {
    const std::optional<HostId> known_to_unit = snapshot.turbines[turbine].drain.host;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const HostId other = snapshot.replica_hosts[turbine][index];
      if (other == host || other == known_to_unit) continue;
      if (owner_of(other) || snapshot.hosts[other].drained_replicas > 0) {
        obstacles.push_back({turbine, ObstacleKind::other_drained, index, other});
      }
    }
  }
  return obstacles;
}

std::optional<ReconfigurationResult> NotedDrains::refusal_of(const std::vector<Goal>& goals) const {
  ReconfigurationResult refusal;
  for (const Goal& goal : goals) {
    const auto* drained = std::ranges::find_if(
        goal.hosts, [&](std::optional<HostId> host) { return host && owner_of(*host); });
    if (drained == goal.hosts.end()) {
      refusal.untried.push_back(goal.turbine);
    } else {
      refusal.failures.push_back({goal.turbine, FailureKind::drained, *drained});
    }
  }
  return refusal.failures.empty() ? std::nullopt : std::optional{refusal};
}

bool needs_note(HostId host, const std::vector<NodeId>& kept_by, const Schedule& schedule) {
  if (schedule.config.hosts[host].role == HostRole::retired) return false;
  return kept_by.empty() || std::ranges::any_of(schedule.replicas_on(host), [&](NodeId replica) {
           return std::ranges::count(kept_by, replica) == 0;
         });
}

}  // namespace tidal::gateway
