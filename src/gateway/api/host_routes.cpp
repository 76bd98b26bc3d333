#include "gateway/api/host_routes.hpp"

#include <fmt/format.h>

#include "gateway/json/fields.hpp"
#include "gateway/json/hosts.hpp"

namespace tidal::gateway {
namespace {

// Each takes a share of every look at the reports, and a host needs only one.
constexpr std::size_t most_open_calls = 16;

}  // namespace

HostRoutes::HostRoutes(Router& router, Gateway& gateway, Loop& loop, const Schedule& schedule,
                       std::uint16_t index)
    : gateway_(gateway), loop_(loop), schedule_(schedule), index_(index) {
  router.add("GET", "/api/v1/hosts", Right::view, &HostRoutes::get_hosts, this);
  router.add({"POST", "/api/v1/hosts/{host}/drain", Right::engineer,
              std::bind_front(&HostRoutes::post, this, true)});
  router.add({"POST", "/api/v1/hosts/{host}/undrain", Right::engineer,
              std::bind_front(&HostRoutes::post, this, false)});
}

void HostRoutes::answer_finished() {
  for (const DrainResult& result : gateway_.drainer().take_finished()) {
    waiting_.extract(result.ticket).mapped()(result);
  }
}

void HostRoutes::get_hosts(const Call& call) {
  call.respond(json_response(to_json(fleet_of(gateway_.view(), schedule_, index_, call.now))));
}

void HostRoutes::post(bool draining, const Call& call) {
  const auto host = static_cast<HostId>(call.index("host", schedule_.config.hosts.size()));
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  if (waiting_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many drains are under way; take one host at a time");
  }
  const HostFacts before = fleet_of(gateway_.view(), schedule_, index_, call.now).hosts[host];
  const Deed deed{.action = draining ? "host.drain" : "host.undrain",
                  .subject = fmt::format("host {}", host),
                  .before = {{"drained_replicas", before.drained}},
                  .after = {{"drained_replicas", draining ? before.replicas : 0}}};
  call.audit(
      deed, [this, host, draining, respond = call.respond](const AuditTrail::Conclude& conclude) {
        const DrainTicket ticket =
            gateway_.drainer().begin(schedule_.replicas_on(host), draining, loop_.now());
        waiting_[ticket] = [this, host, draining, respond, conclude](const DrainResult& result) {
          const DrainAnswer answer = answer_for(result, host, draining, schedule_);
          conclude({answer.outcome, answer.detail});
          respond(json_response(answer.json, answer.status));
        };
      });
}

}  // namespace tidal::gateway
