#include "gateway/json/hosts.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "gateway/json/parsed.hpp"
#include "os/this_build.hpp"
#include "unit/membership.hpp"

namespace tidal::gateway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BuildFacts, name, frames, disk, law)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostFacts, host, replicas, whole, drained, leading,
                                   planned_leading, builds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fleet, gateway, gateway_build, schedule, cycle_us, builds, hosts)

namespace {

using Json = nlohmann::json;

BuildFacts facts_of(const Build& build) { return Json::parse(os::to_json(build)); }

constexpr std::string_view name_of(Obstacle::Kind kind) {
  return name_among(kind, "other_drained", "other_not_whole", "overtaken", "still_leading",
                    "no_answer");
}

std::string explain(const Obstacle& obstacle, HostId other) {
  using enum Obstacle::Kind;
  const std::string alone =
      fmt::format("turbine {} would be left with one replica", obstacle.turbine);
  switch (obstacle.kind) {
    case other_drained:
      return fmt::format("{}, as host {} is drained; undrain that first", alone, other);
    case other_not_whole:
      return fmt::format("{}, as the one on host {} is not whole; mend that first", alone, other);
    case overtaken:
      return fmt::format("another engineer's order reached turbine {} first; look again",
                         obstacle.turbine);
    case still_leading:
      return fmt::format("no other replica of turbine {} is steady enough to lead",
                         obstacle.turbine);
    case no_answer: break;
  }
  return fmt::format("the unit of turbine {} does not answer; try again when it does",
                     obstacle.turbine);
}

}  // namespace

std::string text_of(Hash fingerprint) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(fingerprint));
}

Fleet fleet_of(const ArrayView& array, const Schedule& schedule, std::uint16_t gateway,
               LocalTime now) {
  Fleet fleet{gateway, facts_of(os::this_build()), text_of(schedule.fingerprint),
              array.cycle_length() / 1us};
  while (fleet.hosts.size() < schedule.config.hosts.size()) {
    fleet.hosts.push_back({static_cast<HostId>(fleet.hosts.size())});
  }

  std::set<Build> serving;
  for (TurbineId turbine = 0; turbine < array.turbines(); ++turbine) {
    const TurbineView view = array.turbine(turbine, now);
    for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
      HostFacts& host = fleet.hosts[schedule.units[turbine].replicas[seat].host];
      ++host.replicas;
      if (seat == home_seat) ++host.planned_leading;
      if (seat == view.drain.seat) ++host.drained;
      const auto& heard = array.replica(turbine, seat);
      if (!heard || !array.is_fresh(heard, now)) continue;
      host.builds.insert(os::name_of(heard->report.build));
      if (view.whole_replicas > 0 && seat == view.leader) ++host.leading;
      if (!view.sound[seat]) continue;
      ++host.whole;
      serving.insert(heard->report.build);
    }
  }
  for (const Build& build : serving) fleet.builds.push_back(facts_of(build));
  return fleet;
}

std::string to_json(const Fleet& fleet) { return Json(fleet).dump(); }
std::optional<Fleet> fleet_from(std::string_view json) { return parsed<Fleet>(json); }
std::optional<BuildFacts> build_from(std::string_view json) { return parsed<BuildFacts>(json); }

DrainAnswer answer_for(const DrainResult& result, HostId host, bool draining,
                       const Schedule& schedule) {
  if (result.outcome == DrainOutcome::done) {
    std::string detail = fmt::format("host {} is {}", host,
                                     draining ? "drained, and may be stopped" : "back in service");
    const Json json{{"host", host}, {"outcome", "done"}, {"detail", detail}};
    return {HttpStatus::ok, "done", std::move(detail), json.dump()};
  }

  const auto host_in = [&](const Obstacle& obstacle) {
    return schedule.units[obstacle.turbine].replicas[obstacle.seat].host;
  };
  const bool refused = result.outcome == DrainOutcome::refused;
  DrainAnswer answer{refused ? HttpStatus::conflict : HttpStatus::gateway_timeout,
                     refused ? "refused" : "unknown"};
  const Obstacle& first = result.obstacles.front();
  answer.detail = fmt::format("host {} {}: {}", host,
                              refused ? "must not be stopped" : "may be drained in part",
                              explain(first, host_in(first)));

  Json json = problem(answer.status, answer.detail);
  json.update({{"host", host}, {"outcome", answer.outcome}});
  for (const Obstacle& obstacle : result.obstacles) {
    Json& entry = json["obstacles"].emplace_back(
        Json{{"turbine", obstacle.turbine}, {"reason", name_of(obstacle.kind)}});
    if (obstacle.kind <= Obstacle::Kind::other_not_whole) entry["host"] = host_in(obstacle);
  }
  answer.json = json.dump();
  return answer;
}

}  // namespace tidal::gateway
