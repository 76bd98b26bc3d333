#include "gateway/api/host_routes.hpp"

#include <fmt/format.h>

#include "gateway/core/places.hpp"
#include "gateway/json/drains.hpp"
#include "gateway/json/fields.hpp"
#include "gateway/survey/fleet.hpp"

namespace tidal::gateway {
namespace {

// Every open call costs work until it ends, and an engineer needs only one at a time.
constexpr std::size_t most_open_calls = 16;

DeedOutcome outcome_of(const DrainResult& result) {
  if (result.outcome == DrainOutcome::done) return DeedOutcome::done;
  return result.outcome == DrainOutcome::refused ? DeedOutcome::refused : DeedOutcome::unknown;
}

}  // namespace

HostRoutes::HostRoutes(Router& router, ReconfigurationCalls& reconfigurations, Gateway& gateway,
                       const Loop& loop, const Watch& watch, std::uint16_t index)
    : gateway_(gateway), loop_(loop), watch_(watch), index_(index) {
  router.add("GET", "/api/v1/hosts", Right::view, &HostRoutes::get_hosts, this);
  router.add({"POST", "/api/v1/hosts/{host}/drain", Right::engineer,
              std::bind_front(&HostRoutes::set_drained, this, true)});
  router.add({"POST", "/api/v1/hosts/{host}/undrain", Right::engineer,
              std::bind_front(&HostRoutes::set_drained, this, false)});
  reconfigurations.add_route("/api/v1/places/move", std::bind_front(&HostRoutes::read_move, this));
}

void HostRoutes::advance() {
  for (const DrainResult& result : gateway_.drainer().take_finished()) {
    waiting_.extract(result.ticket).mapped()(result);
  }
}

void HostRoutes::get_hosts(const Call& call) {
  call.respond(json_response(to_json(fleet_of(watch_.survey(), watch_.schedule(), index_))));
}

ReconfigurationCalls::Order HostRoutes::read_move(const Call& call) const {
  const Schedule& schedule = watch_.schedule();
  Fields fields{call.request.body};
  const auto host =
      fields.integer<HostId>("host", 0, static_cast<HostId>(schedule.config.hosts.size() - 1));
  fields.expect_no_more();
  ReconfigurationCalls::Order order{
      goals_of_plan(host, gateway_.view(), schedule, call.now),
      {.action = "places.move", .subject = host ? fmt::format("host {}", *host) : "all hosts"},
      {.reached = "have their replicas where the plan wants them"}};

  std::map<std::string, int> before;
  std::map<std::string, int> after;
  for (const Goal& goal : order.goals) {
    const UnitHosts holders =
        holders_of(goal.turbine, gateway_.view().turbine(goal.turbine, call.now), schedule);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const std::optional<HostId> wanted = goal.hosts[index];
      if (!wanted) continue;
      ++before[fmt::format("on_host_{}", holders[index])];
      ++after[fmt::format("on_host_{}", *wanted)];
    }
  }
  order.deed.before = before;
  order.deed.after = after;
  return order;
}

void HostRoutes::set_drained(bool draining, const Call& call) {
  const auto host = static_cast<HostId>(call.index("host", watch_.schedule().config.hosts.size()));
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  if (waiting_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many drains are under way; take one host at a time");
  }
  if (const auto turbine = unit_in_doubt(host, gateway_.view(), watch_.schedule(), call.now)) {
    throw HttpError(HttpStatus::service_unavailable,
                    fmt::format("host {} may hold a replica of turbine {}, whose unit does not "
                                "answer; try again when it does",
                                host, *turbine));
  }
  const HostSurvey before = watch_.survey().hosts[host];
  call.audit({.action = draining ? "host.drain" : "host.undrain",
              .subject = fmt::format("host {}", host),
              .before = {{"drained_replicas", before.drained_replicas}},
              .after = {{"drained_replicas", draining ? before.replicas.size() : 0}}},
             std::bind_front(&HostRoutes::carry_out, this, host, draining, call.respond));
}

void HostRoutes::carry_out(HostId host, bool draining, const Respond& respond,
                           const AuditTrail::Conclude& conclude) {
  const LocalTime now = loop_.now();
  const DrainTicket ticket = gateway_.drainer().begin(
      replicas_held_by(host, gateway_.view(), watch_.schedule(), now), draining, now);
  waiting_[ticket] = [this, host, draining, respond, conclude](const DrainResult& result) {
    const DrainAnswer answer = answer_for(result, host, draining, watch_.survey().holders);
    conclude({outcome_of(result), answer.detail});
    respond(json_response(answer.json, answer.status));
  };
}

}  // namespace tidal::gateway
