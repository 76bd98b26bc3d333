#include "gateway/maintenance/noted_drains.hpp"

#include <fmt/format.h>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration search_period = 1s;
// An entry is dated by its beginning, and a hand-back may take a minute.
constexpr Duration search_overlap = 180s;

bool puts_back_in_service(HostId host, const Json& entry) {
  if (entry.value("subject", "") != fmt::format("host {}", host)) return false;
  const std::string outcome = entry.value("outcome", "");
  if (entry.at("action") == "host.undrain") return outcome == "done";
  return entry.at("action") == "places.move" && outcome == "saved" &&
         entry.value("after", Json{}).contains(fmt::format("on_host_{}", host));
}

}  // namespace

NotedDrains::NotedDrains(Ledger& ledger, Ledger& trail) : ledger_(ledger), trail_(trail) {
  ledger.subscribe(noted_drain_kind, [this](const LedgerEntry& entry) {
    const Json& body = entry.body;
    LatestNote& latest = notes_[body.at("host").get<HostId>()];
    if (entry.stamp <= latest.stamp) return;
    latest = {entry.stamp, entry.at.time_since_epoch() / 1ms};
    if (!body.contains("owner")) return;
    latest.drain = {body["owner"].get<DrainOwner>(), body.value("holder", ""),
                    Cycle{body.value("cycle", Cycle{}.value)}};
    searched_until_utc_ms_ = 0;
  });
}

void NotedDrains::advance(const EventLoop& loop) {
  if (is_searching_ || loop.now() < next_search_ || trail_.status().may_lack_own_entries()) return;
  std::int64_t earliest_ms = INT64_MAX;
  for (const auto& [host, latest] : notes_) {
    if (latest.drain) earliest_ms = std::min(earliest_ms, latest.utc_ms);
  }
  if (earliest_ms == INT64_MAX) return;
  // A gateway that is back in touch may bring entries of any age.
  const Json gaps = trail_.with_gaps_named(Json::object());
  if (std::exchange(gaps_in_trail_, gaps) != gaps) searched_until_utc_ms_ = 0;
  const std::int64_t from_ms = std::max(earliest_ms, searched_until_utc_ms_ - search_overlap / 1ms);
  searched_until_utc_ms_ = loop.utc().time_since_epoch() / 1ms;
  next_search_ = loop.now() + search_period;
  search({.text = R"("subject":"host)", .from_utc_ms = from_ms});
}

void NotedDrains::search(const AuditQuery& query) {
  const auto take_page = [this, query](const AuditPage& page) {
    for (const Json& entry : page.entries) {
      for (auto& [host, latest] : notes_) {
        // A wall clock may be wrong, and cycles may have gone back, so both must agree.
        const bool is_later = latest.drain && entry.at("utc_ms") > latest.utc_ms &&
                              Cycle{entry.value("cycle", Cycle{}.value)} > latest.drain->since;
        if (is_later && puts_back_in_service(host, entry)) latest.drain.reset();
      }
    }
    is_searching_ = false;
    if (!page.next) return;
    AuditQuery rest = query;
    rest.before = *page.next;
    search(rest);
  };
  is_searching_ = true;
  trail_.persister().read([query](LedgerFile& file) { return search_trail(file, query); },
                          take_page,
                          [this](const std::string&) {
                            is_searching_ = false;
                            searched_until_utc_ms_ = 0;
                          });
}

std::optional<DrainOwner> NotedDrains::owner_of(HostId host) const {
  const auto found = notes_.find(host);
  if (found == notes_.end()) return std::nullopt;
  const std::optional<NotedDrain>& drain = found->second.drain;
  return drain ? std::optional{drain->owner} : std::nullopt;
}

bool NotedDrains::is_held_by(HostId host, const std::string& holder) const {
  const auto found = notes_.find(host);
  if (found == notes_.end()) return false;
  const std::optional<NotedDrain>& drain = found->second.drain;
  return drain && drain->holder == holder;
}

void NotedDrains::note(HostId host, const std::optional<NotedDrain>& drain,
                       Ledger::Settled settled) {
  Json body{{"host", host}};
  if (drain) {
    body.update(
        {{"owner", drain->owner}, {"holder", drain->holder}, {"cycle", drain->since.value}});
  }
  ledger_.append(noted_drain_kind, body, forever, std::move(settled));
}

std::optional<HostId> NotedDrains::drained_spare_for(HostId host, const Snapshot& snapshot) const {
  if (snapshot.hosts[host].role != HostRole::active) return std::nullopt;
  for (HostId id = 0; id < static_cast<HostId>(snapshot.hosts.size()); ++id) {
    const HostSnapshot& spare = snapshot.hosts[id];
    const bool may_be_chosen = spare.role == HostRole::spare && spare.state != HostHealth::lost &&
                               !spare.lacks_format() && !snapshot.hosts[host].turbines.empty();
    if (may_be_chosen && (owner_of(id) || spare.drained_replicas > 0)) return id;
  }
  return std::nullopt;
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
