#include "gateway/json/drains.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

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

std::string_view state_after(bool draining, bool holds_replicas) {
  if (!holds_replicas)
    return draining ? "holds no replica, and may be stopped" : "holds no replica";
  return draining ? "is drained, and may be stopped" : "is back in service";
}

}  // namespace

DrainAnswer answer_for(const DrainResult& result, HostId host, bool draining,
                       std::span<const UnitHosts> holders) {
  if (result.outcome == DrainOutcome::done) {
    const auto holds_one = [&](const UnitHosts& hosts) {
      return std::ranges::count(hosts, host) > 0;
    };
    std::string detail = fmt::format(
        "host {} {}", host, state_after(draining, std::ranges::any_of(holders, holds_one)));
    const Json json{{"host", host}, {"outcome", "done"}, {"detail", detail}};
    return {HttpStatus::ok, std::move(detail), json.dump()};
  }

  const auto host_in = [&](const Obstacle& obstacle) {
    return holders[obstacle.turbine][obstacle.index];
  };
  const bool refused = result.outcome == DrainOutcome::refused;
  DrainAnswer answer{refused ? HttpStatus::conflict : HttpStatus::gateway_timeout};
  const Obstacle& first = result.obstacles.front();
  answer.detail = fmt::format("host {} {}: {}", host,
                              refused ? "must not be stopped" : "may be drained in part",
                              explain(first, host_in(first)));

  Json json = problem(answer.status, answer.detail);
  json.update({{"host", host}, {"outcome", refused ? "refused" : "unknown"}});
  for (const Obstacle& obstacle : result.obstacles) {
    Json& entry = json["obstacles"].emplace_back(
        Json{{"turbine", obstacle.turbine}, {"reason", name_of(obstacle.kind)}});
    if (obstacle.kind <= Obstacle::Kind::other_not_whole) entry["host"] = host_in(obstacle);
  }
  answer.json = json.dump();
  return answer;
}

}  // namespace tidal::gateway
