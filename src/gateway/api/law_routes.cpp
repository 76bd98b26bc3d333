#include "gateway/api/law_routes.hpp"

#include "gateway/json/values.hpp"
#include "gateway/orders/deeds.hpp"
#include "os/law_guard.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t most_open_calls = 16;

DeedOutcome outcome_of(const ReconfigurationResult& result) {
  if (result.setbacks.empty()) return DeedOutcome::saved;
  // A unit that did not answer may have switched all the same.
  if (std::ranges::count(result.setbacks, Setback::Kind::no_answer, &Setback::kind) > 0) {
    return DeedOutcome::unknown;
  }
  return result.reached.empty() ? DeedOutcome::refused : DeedOutcome::partial;
}

}  // namespace

LawRoutes::LawRoutes(Router& router, Gateway& gateway, const Loop& loop, const Watch& watch)
    : gateway_(gateway), loop_(loop), watch_(watch) {
  router.add("GET", laws_path, Right::view, &LawRoutes::get_laws, this);
  router.add("POST", law_switch_path, Right::engineer, &LawRoutes::post_switch, this);
}

void LawRoutes::advance() {
  for (const ReconfigurationResult& result : gateway_.reconfigurer().take_finished()) {
    waiting_.extract(result.ticket).mapped()(result);
  }
}

void LawRoutes::get_laws(const Call& call) {
  call.respond(
      json_response(to_json(laws_in_service(gateway_.view(), watch_.schedule().config, call.now))));
}

void LawRoutes::post_switch(const Call& call) {
  const ArrayView& array = gateway_.view();
  const LawSwitch order = parse_law_switch(call.request.body, array.turbines());
  if (waiting_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many switches are under way; wait for them");
  }
  nlohmann::json before;
  for (const TurbineId turbine : order.turbines) {
    const Hash law = array.turbine(turbine, call.now).law;
    before.push_back(law == Hash{} ? nlohmann::json{} : nlohmann::json{{"law", law_name(law)}});
  }
  call.audit({.action = "law",
              .turbines = order.turbines,
              .before = shortened(before),
              .after = {{"law", order.law}}},
             std::bind_front(&LawRoutes::carry_out, this, order, call.respond));
}

void LawRoutes::carry_out(const LawSwitch& order, const Respond& respond,
                          const AuditTrail::Conclude& conclude) {
  const ReconfigurationTicket ticket = gateway_.reconfigurer().begin(
      goals_for_law(order.turbines, os::installed_law(order.law).fingerprint), loop_.now());
  waiting_[ticket] = [law = order.law, respond, conclude](const ReconfigurationResult& result) {
    const LawSwitchAnswer answer = answer_for(result, law);
    conclude({outcome_of(result), answer.detail});
    respond(json_response(answer.json, answer.status));
  };
}

}  // namespace tidal::gateway
