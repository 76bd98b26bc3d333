#include "gateway/api/order_routes.hpp"

#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"
#include "gateway/orders/deeds.hpp"

namespace tidal::gateway {

OrderRoutes::OrderRoutes(Router& router, Gateway& gateway, Loop& loop, Ledger& ledger, KeyBook keys)
    : gateway_(gateway),
      dispatcher_(gateway, loop),
      idempotency_(loop, ledger, std::move(keys), dispatcher_) {
  const auto add_order = [&](const std::string& action, Right least, auto parse) {
    router.add({"POST", "/api/v1/" + action, least, [=, this](const Call& call) {
                  post_order(action, parse(call.request.body, gateway_.view().numbers()), call);
                }});
  };
  const auto rated = [this](auto parse) {
    return [=, this](std::string_view body, const TurbineNumbers& turbines) {
      return parse(body, turbines, gateway_.view().ratings());
    };
  };
  add_order("setpoints", Right::operate, rated(parse_setpoints));
  add_order("curtail", Right::operate, rated(parse_curtailment));
  add_order("restart", Right::operate, parse_restart);
  add_order("parameters", Right::engineer, parse_parameters);
  router.add({"GET", "/api/v1/parameters", Right::view, [this](const Call& call) {
                call.respond(json_response(law_json(gateway_.view(), call.now)));
              }});
  router.add("POST", "/api/v1/turbines/{turbine}/reform", Right::engineer,
             &OrderRoutes::post_reform, this);
}

void OrderRoutes::advance() {
  idempotency_.advance();
  dispatcher_.advance();
}

void OrderRoutes::post_order(const std::string& action, Submission submission, const Call& call) {
  submission.arrived = call.request.arrived.value_or(call.now);
  const std::optional<KeyedCall> keyed = keyed_call_of(call, submission);
  if (keyed) idempotency_.note_arrival(*keyed, submission);
  // This comes before the trail, which notes only a few such refusals a second, and before a key is
  // claimed, which would fix an expiry that a later attempt could not meet.
  const bool is_new = keyed ? !idempotency_.is_claimed(*keyed) : is_first_attempt(submission);
  if (is_new && gateway_.has_no_room_for(submission)) {
    const RequestOutcome outcome = keyed ? RequestOutcome::unknown : RequestOutcome::refused;
    const Result busy = unsent(submission, outcome, Reason::busy);
    const auto done = [this, respond = call.respond](const Result& it) { answer(respond, it); };
    return keyed ? idempotency_.turn_away(*keyed, busy, done) : done(busy);
  }
  call.audit(deed_of(action, submission, gateway_.view(), call.now),
             std::bind_front(&OrderRoutes::carry_out, this, submission, keyed, call.respond));
}

void OrderRoutes::carry_out(const Submission& submission, const std::optional<KeyedCall>& keyed,
                            const Respond& respond, const AuditTrail::Conclude& conclude) {
  const auto done = [this, respond, conclude](const Result& result) {
    answer(respond, result);
    conclude(conclusion_of(result));
  };
  if (!keyed) return dispatcher_.submit(submission, done);

  if (idempotency_.is_misused(*keyed)) {
    const char* why =
        "this Idempotency-Key was used for another request, or for all turbines when "
        "those were others; see what is in force before you use a new key";
    respond(problem_response(HttpStatus::unprocessable_content, why));
    conclude({DeedOutcome::refused, why});
  } else if (const std::optional<HttpResponse> earlier = idempotency_.earlier_answer(*keyed)) {
    respond(*earlier);
    conclude({DeedOutcome::done, "a repeat of request " + to_text(id_for(keyed->key, keyed->body)) +
                                     ": answered as before, and not applied again"});
  } else {
    idempotency_.submit(*keyed, submission, done);
  }
}

void OrderRoutes::answer(const Respond& respond, const Result& result) {
  for (const TurbineResult& one : result.turbines) {
    ++outcomes_.at(static_cast<std::size_t>(one.outcome));
  }
  HttpResponse response = json_response(to_json(result), status_of(result));
  // The least that the header can say. By then, all that waits now has been taken or has expired.
  if (result.count(Reason::busy) > 0) response.headers.emplace_back("Retry-After", "1");
  respond(std::move(response));
}

void OrderRoutes::post_reform(const Call& call) {
  const auto turbine = static_cast<TurbineId>(call.index("turbine", gateway_.view().turbines()));
  const Version seen = parse_reform(call.request.body);
  call.respond(gateway_.reform(turbine, seen, call.now)
                   ? json_response(to_json(seen), HttpStatus::accepted)
                   : problem_response(HttpStatus::conflict,
                                      "the turbine shows no hold with this formation and revision; "
                                      "look at it again"));
}

}  // namespace tidal::gateway
