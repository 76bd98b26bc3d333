#include "lab/sim/gateway_client.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "gateway/export_limit/routes.hpp"
#include "gateway/locks/confirmations.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::lab::sim {
namespace {

using gateway::HttpRequest;
using gateway::HttpResponse;
using Json = nlohmann::json;

constexpr Duration reading_period = 500ms;
constexpr Duration patience_for_a_limit = 1s;

HttpRequest post(std::string_view action, std::string body) {
  return {"POST", fmt::format("/api/v1/{}", action), {}, std::move(body)};
}

HttpRequest request_for(const OperatorRequest& request, const gateway::Submission& submission) {
  if (request.holder.empty()) {
    return post(gateway::action_of(submission.change), gateway::to_json(submission));
  }
  Json body{{"turbines", submission.turbines}, {"holder", request.holder}, {"reason", "work"}};
  if (!submission.change.lock.empty()) return post("lock", body.dump());
  body["known_stops"] = gateway::known_stops_json(submission.known_stops);
  return post("unlock", body.dump());
}

bool says_saved(const HttpResponse& response) {
  return Json::parse(*response.body).value("outcome", "") == "saved";
}

void ignore(const HttpResponse& /*response*/) {}

}  // namespace

GatewayClient::GatewayClient(Environment& env, std::deque<GatewayProcess>& gateways, Oracle& oracle)
    : env_(env), oracle_(oracle) {
  env.queue.every(reading_period, [this, &gateways] {
    for (GatewayProcess& each : gateways) {
      if (each.is_running() && entries_written_ > 0) read_logbook(each);
    }
  });
}

void GatewayClient::submit(GatewayProcess& asked, RequestId call, const OperatorRequest& request,
                           const gateway::Submission& submission,
                           const GatewayProcess::Done& done) {
  HttpRequest http = request_for(request, submission);
  http.arrived = submission.arrived;
  if (request.keyed) http.headers.emplace_back("Idempotency-Key", gateway::to_text(call));
  asked.program().call(std::move(http), [=](const HttpResponse& response) {
    std::optional<gateway::Result> result = gateway::result_from(*response.body);
    if (!result) {
      result = gateway::unsent(submission, RequestOutcome::unknown, gateway::Reason::no_answer);
      result->id = call;
    }
    done(*result);
  });
}

void GatewayClient::force_cold_start(GatewayProcess& asked, TurbineId turbine) {
  const gateway::TurbineView view = asked.view().turbine(turbine, asked.local_now());
  if (view.blocked_by == ColdStartBlock::none) return;
  oracle_.witness.on_engineer(turbine, {});
  asked.program().call(post(fmt::format("turbines/{}/reform", turbine),
                            gateway::to_json(view.best_available.version)),
                       ignore);
}

void GatewayClient::confirm_locks(GatewayProcess& asked, TurbineId turbine, GatewaySet left_out) {
  const gateway::TurbineView view = asked.view().turbine(turbine, asked.local_now());
  if (!view.awaits_locks) return;
  if (view.awaits_export_limit) renew_unknown_limit(asked, view.newest.generation_id);
  oracle_.witness.on_engineer(turbine, left_out);
  const Json body{{"turbines", {turbine}},
                  {"reason", "nobody is there"},
                  {"if_generation", gateway::text_of(view.newest.generation_id)},
                  {"without_gateways", gateway::numbers_in(left_out)}};
  // An engineer who is asked which parameters to keep answers at once, either way.
  Json choice = body;
  const bool is_even = static_cast<std::uint32_t>(view.newest.generation_id) % 2 == 0;
  choice["keep"] = is_even ? "witnessed" : "present";
  asked.program().call(
      post("confirm-locks", body.dump()), [=, this, &asked](const HttpResponse& response) {
        const Json answer = Json::parse(*response.body, nullptr, false);
        // One who is told that the gateway has forgotten its objection gives up what it knew.
        const GatewayIndex self = asked.is_running() ? asked.witness().self() : 0;
        if (answer.contains("forgotten") && !answer["forgotten"].empty() && asked.is_running() &&
            !left_out.contains(self)) {
          GatewaySet with_it = left_out;
          with_it.insert(self);
          return confirm_locks(asked, turbine, with_it);
        }
        if (!answer.contains("differences") || answer["differences"].empty() || !asked.is_running())
          return;
        oracle_.witness.on_engineer(turbine, left_out);
        asked.program().call(post("confirm-locks", choice.dump()), ignore);
      });
}

void GatewayClient::set_export_limit(GatewayProcess& asked, std::optional<std::int64_t> limit_w,
                                     std::optional<std::int64_t> ramp_w_s) {
  last_limit_w_ = limit_w;
  const RequestId call{env_.random.next()};
  oracle_.witness.on_export_order(call);
  oracle_.export_limit.on_order(call, limit_w);
  asked.program().call(post("export-limit", gateway::export_order_json(limit_w, ramp_w_s)),
                       [=, this](const HttpResponse& response) {
                         const bool is_saved = says_saved(response);
                         oracle_.witness.on_export_answer(call, is_saved, limit_w);
                         oracle_.export_limit.on_answer(call, response.status, is_saved);
                       });
}

// No confirmation frees a turbine that is held for an unknown limit, so the manual has the engineer
// set it again. Only a disk that goes back excuses such a hold, and only one that lasts needs help.
void GatewayClient::renew_unknown_limit(GatewayProcess& asked, GenerationId held) {
  const bool has_lost_a_disk = std::ranges::any_of(env_.scenario.events, [](const auto& event) {
    const auto* kill = std::get_if<verb::Kill>(&event.verb);
    return kill != nullptr && destroys(kill->disk);
  });
  const TrueTime since = limit_awaited_since_.try_emplace(held, env_.now()).first->second;
  if (!has_lost_a_disk || env_.now() - since < patience_for_a_limit) return;
  asked.program().call({"GET", "/api/v1/export-limit"}, [this, &asked](const HttpResponse& shown) {
    if (Json::parse(*shown.body).value("state", "") != "unknown") return;
    env_.queue.after(1ms, [this, &asked] {
      if (asked.is_running()) set_export_limit(asked, last_limit_w_, {});
    });
  });
}

void GatewayClient::write_logbook(GatewayProcess& asked) {
  const std::string text = fmt::format("entry {} of the shift", ++entries_written_);
  asked.program().call(post("logbook", Json{{"text", text}, {"key", text}}.dump()),
                       [this, text, sent = env_.now()](const HttpResponse& response) {
                         if (says_saved(response)) oracle_.ledger.on_saved(text, sent);
                       });
}

void GatewayClient::read_logbook(GatewayProcess& asked) {
  const auto judge = [this, index = asked.instance().node.unit,
                      sent = env_.now()](const HttpResponse& response) {
    const bool is_complete = response.status == gateway::HttpStatus::ok &&
                             !Json::parse(*response.body).contains("may_lack_entries_of");
    if (is_complete) oracle_.ledger.on_complete_list(index, *response.body, sent);
  };
  asked.program().call({"GET", "/api/v1/logbook?limit=1000"}, judge);
}

}  // namespace tidal::lab::sim
