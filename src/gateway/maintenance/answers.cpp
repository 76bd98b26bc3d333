#include "gateway/maintenance/answers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "gateway/link/submission.hpp"
#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::string_view name_of(ObstacleKind kind) {
  return name_among(kind, "other_owner", "other_drained", "other_not_whole", "overtaken",
                    "still_leading", "no_answer");
}

std::string explain(const DrainObstacle& obstacle, HostId other_host, const SiteNames& names) {
  using enum ObstacleKind;
  const std::string turbine = names.turbine(obstacle.turbine);
  const std::string other = names.host(other_host);
  const std::string alone = fmt::format("turbine {} would be left with one replica", turbine);
  switch (obstacle.kind) {
    case other_owner:
      return fmt::format(
          "somebody else has drained it, and may stop it at any moment; `tidal audit` says who, "
          "and once that work is over, `tidal undrain {} --force` ends the drain",
          other);
    case other_drained:
      return fmt::format("{}, as host {} is drained; undrain that first", alone, other);
    case other_unhealthy:
      return fmt::format(
          "{}, as the one on host {} is not reintegrated or has a failing disk; fix that first",
          alone, other);
    case superseded:
      return fmt::format(
          "another engineer's order reached turbine {} first, or its replica has moved; look again",
          turbine);
    case still_leading:
      return fmt::format("no other replica of turbine {} is steady enough to lead", turbine);
    case no_answer: break;
  }
  return fmt::format("the unit of turbine {} does not answer; try again when it does", turbine);
}

std::string state_after_drain(const DrainResult& result, bool holds_replicas) {
  if (result.moving > 0) {
    return fmt::format(
        "is drained, and may be stopped, but {} of its replicas have not yet moved to a spare",
        result.moving);
  }
  if (result.unsound > 0) {
    return fmt::format(
        "is drained, and may be stopped, but {} of its replicas have failed on their spare; see "
        "`tidal hosts`",
        result.unsound);
  }
  if (holds_replicas) return "is drained, and may be stopped";
  return result.evacuated > 0 ? "is drained, and may be stopped; a spare runs its replicas"
                              : "holds no replica, and may be stopped";
}

std::string state_after_undrain(const DrainResult& result, bool holds_replicas) {
  if (result.moving > 0) {
    return fmt::format(
        "is no longer drained, but {} of its replicas are still on a spare; see its log",
        result.moving);
  }
  if (holds_replicas) return "is back in service";
  return result.evacuated > 0 ? "is no longer drained; its replicas will return once it runs"
                              : "holds no replica";
}

constexpr std::string_view name_of(FailureKind kind) {
  return name_among(kind, "no_answer", "not_whole", "drained", "not_heard", "not_ready",
                    "overtaken", "not_ready", "not_ready", "no_answer", "no_answer", "no_answer",
                    "no_answer");
}

std::string explain(const GoalFailure& failure, const GoalWording& words, const SiteNames& names) {
  using enum FailureKind;
  const std::string host = names.host(failure.host.value_or(no_host));
  switch (failure.kind) {
    case no_answer: return "its unit is not deciding; try again when it is";
    case unhealthy:
      return fmt::format(
          "its replica on host {} is not reintegrated or has a failing disk; fix that first", host);
    case drained: return fmt::format("host {} is drained; undrain that first", host);
    case unreachable:
      return fmt::format("its unit cannot reach host {}; start that host, or fix its link", host);
    case superseded: return "another engineer has switched its law meanwhile; look again";
    case interrupted:
      return "this gateway hung, or lost its link or caller, before it knew the outcome; look "
             "again";
    case lapsed:
      return "its unit did not take the order in time; try again, or see its hosts' logs";
    case unseen:
      return "its unit is not deciding or not heard, and may have taken the order; look again";
    case unconfirmed:
      return "its unit has decided on that, but was not seen to save and run it; a bad reading "
             "puts off a law, so look again";
    case held: return "it may have lost saved orders; give `tidal confirm-locks` first";
    case unwitnessed: return std::string{explain(Reason::unwitnessed)};
    case not_ready: break;
  }
  return words.not_ready;
}

}  // namespace

MaintenanceAnswer answer_for(const DrainResult& result, HostId host, bool draining,
                             std::span<const UnitHosts> replica_hosts, const SiteNames& names) {
  if (result.outcome == DrainOutcome::done) {
    const auto holds_one = [&](const UnitHosts& hosts) {
      return std::ranges::count(hosts, host) > 0;
    };
    const auto state_after = draining ? state_after_drain : state_after_undrain;
    std::string detail =
        fmt::format("host {} {}", names.host(host),
                    state_after(result, std::ranges::any_of(replica_hosts, holds_one)));
    Json json{{"host", host}, {"outcome", "done"}, {"detail", detail}};
    if (result.moving > 0) json["moving"] = result.moving;
    return {HttpStatus::ok, std::move(detail), json.dump()};
  }

  const auto host_in = [&](const DrainObstacle& obstacle) {
    if (obstacle.host) return *obstacle.host;
    return obstacle.index == no_replica ? host : replica_hosts[obstacle.turbine][obstacle.index];
  };
  const bool refused = result.outcome == DrainOutcome::refused;
  MaintenanceAnswer answer{refused ? HttpStatus::conflict : HttpStatus::gateway_timeout};
  const DrainObstacle& first = result.obstacles.front();
  const char* refusal = draining ? "must not be stopped" : "stays drained";
  answer.detail =
      fmt::format("host {} {}: {}", names.host(host), refused ? refusal : "may be drained in part",
                  explain(first, host_in(first), names));

  Json json = problem(answer.status, answer.detail);
  json.update({{"host", host}, {"outcome", refused ? "refused" : "unknown"}});
  for (const DrainObstacle& obstacle : result.obstacles) {
    Json& entry = json["obstacles"].emplace_back(
        Json{{"turbine", obstacle.turbine}, {"reason", name_of(obstacle.kind)}});
    if (obstacle.kind <= ObstacleKind::other_unhealthy) entry["host"] = host_in(obstacle);
  }
  answer.json = json.dump();
  return answer;
}

MaintenanceAnswer answer_for(const ReconfigurationResult& result, const GoalWording& words,
                             const SiteNames& names) {
  const std::size_t asked = result.reached.size() + result.failures.size() + result.untried.size();
  MaintenanceAnswer answer{.detail = asked == 0 ? "nothing needs to change"
                                                : fmt::format("{} of {} turbines {}",
                                                              result.reached.size(), asked,
                                                              words.reached)};
  Json json{{"detail", answer.detail}};
  if (!result.failures.empty()) {
    const GoalFailure& first = result.failures.front();
    const bool is_unknown = std::ranges::any_of(result.failures, &GoalFailure::is_unknown);
    answer.status = is_unknown ? HttpStatus::gateway_timeout : HttpStatus::conflict;
    answer.detail +=
        fmt::format("; {} turbine {}, as {}", first.is_unknown() ? "unknown at" : "not",
                    first.turbine, explain(first, words, names));
    json = problem(answer.status, answer.detail);
  }
  json.update(
      {{"reached", result.reached}, {"setbacks", Json::array()}, {"untried", result.untried}});
  for (const GoalFailure& failure : result.failures) {
    Json& entry = json["setbacks"].emplace_back(
        Json{{"turbine", failure.turbine},
             {"outcome", failure.is_unknown() ? "unknown" : "refused"},
             {"reason", name_of(failure.kind)},
             {"detail", explain(failure, words, names)}});
    if (failure.host) entry["host"] = *failure.host;
  }
  answer.json = json.dump();
  return answer;
}

std::string reconfiguration_page(std::string_view json) {
  std::string page = detail_of(json) + '\n';
  const Json answer = Json::parse(json, nullptr, /*allow_exceptions=*/false);
  if (!answer.contains("setbacks") || answer["setbacks"].size() < 2) return page;
  std::map<std::string, std::vector<TurbineId>> turbines;  // by cause
  for (const Json& failure : answer["setbacks"]) {
    turbines[failure.at("detail")].push_back(failure.at("turbine"));
  }
  for (const auto& [detail, numbers] : turbines) {
    page += fmt::format("  turbine {}: {}\n", fmt::join(numbers, ", "), detail);
  }
  const std::size_t untried = answer.at("untried").size();
  return untried == 0 ? page : page + fmt::format("  {} more were not tried\n", untried);
}

}  // namespace tidal::gateway
