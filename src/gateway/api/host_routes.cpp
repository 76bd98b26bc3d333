#include "gateway/api/host_routes.hpp"

#include <fmt/format.h>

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

HostRoutes::HostRoutes(Router& router, Gateway& gateway, const Loop& loop, const Watch& watch,
                       std::uint16_t index)
    : gateway_(gateway), loop_(loop), watch_(watch), index_(index) {
  router.add("GET", "/api/v1/hosts", Right::view, &HostRoutes::get_hosts, this);
  router.add({"POST", "/api/v1/hosts/{host}/drain", Right::engineer,
              std::bind_front(&HostRoutes::set_drained, this, true)});
  router.add({"POST", "/api/v1/hosts/{host}/undrain", Right::engineer,
              std::bind_front(&HostRoutes::set_drained, this, false)});
}

void HostRoutes::advance() {
  for (const DrainResult& result : gateway_.drainer().take_finished()) {
    waiting_.extract(result.ticket).mapped()(result);
  }
}

void HostRoutes::get_hosts(const Call& call) {
  call.respond(json_response(to_json(fleet_of(watch_.survey(), watch_.schedule(), index_))));
}

void HostRoutes::set_drained(bool draining, const Call& call) {
  const auto host = static_cast<HostId>(call.index("host", watch_.schedule().config.hosts.size()));
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  if (waiting_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many drains are under way; take one host at a time");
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
  const DrainTicket ticket =
      gateway_.drainer().begin(watch_.schedule().replicas_on(host), draining, loop_.now());
  waiting_[ticket] = [this, host, draining, respond, conclude](const DrainResult& result) {
    const DrainAnswer answer = answer_for(result, host, draining, watch_.schedule());
    conclude({outcome_of(result), answer.detail});
    respond(json_response(answer.json, answer.status));
  };
}

}  // namespace tidal::gateway
