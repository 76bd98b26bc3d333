#include "gateway/api/order_routes.hpp"

#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"
#include "unit/order_book.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// One value if all are alike, or else the list, which is in the order of the deed's turbines.
Json shortened(const Json& list) {
  const bool alike = std::ranges::all_of(list, [&](const Json& each) { return each == list[0]; });
  return alike ? list[0] : list;
}

// Until the units say what the values were, the gateway's view of them will do.
Deed deed_of(const std::string& action, const Submission& submission, const ArrayView& array,
             LocalTime now) {
  Json before;
  for (const TurbineId turbine : submission.turbines) {
    const TurbineView view = array.turbine(turbine, now);
    const bool is_known = view.condition != Condition::stale;
    before.push_back(is_known ? values_json(view.newest.setpoints, submission.change) : Json{});
  }
  return {.action = action,
          .turbines = submission.turbines,
          .before = shortened(before),
          .after = values_json(submission.change),
          .is_stop = is_stop(submission.change)};
}

Conclusion conclusion_of(const Result& result) {
  Conclusion conclusion{.outcome = result.count(RequestOutcome::unknown) > 0 ? "unknown"
                                   : result.succeeded()                      ? "saved"
                                                                             : "refused",
                        .detail = "request " + to_text(result.id) + ": " + describe(result)};
  std::vector<TurbineId> saved;
  Json before;
  for (const TurbineResult& one : result.turbines) {
    before.push_back(one.before ? values_json(*one.before, result.change) : Json{});
    if (one.outcome != RequestOutcome::saved) continue;
    saved.push_back(one.turbine);
    if (conclusion.cycle == Cycle{} || one.start < conclusion.cycle) conclusion.cycle = one.start;
  }
  if (!saved.empty() && saved.size() < result.turbines.size()) {
    conclusion.detail += "; saved at " + Json(saved).dump();
  }
  conclusion.before = shortened(before);
  return conclusion;
}

}  // namespace

OrderRoutes::OrderRoutes(Router& router, Gateway& gateway, Loop& loop, Ledger& ledger, KeyBook keys)
    : gateway_(gateway),
      loop_(loop),
      idempotency_(loop, ledger, std::move(keys), std::bind_front(&OrderRoutes::submit, this)) {
  const auto add_order = [&](const std::string& action, Right least, auto parse) {
    router.add({"POST", "/api/v1/" + action, least, [=, this](const Call& call) {
                  post_order(action, parse(call.request.body, gateway_.view().turbines()), call);
                }});
  };
  add_order("setpoints", Right::operate, parse_setpoints);
  add_order("curtail", Right::operate, parse_curtailment);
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
  for (auto& [ticket, result] : gateway_.take_finished()) {
    waiting_.extract(ticket).mapped()(std::move(result));
  }
}

void OrderRoutes::post_order(const std::string& action, const Submission& submission,
                             const Call& call) {
  const std::optional<KeyedCall> keyed = keyed_call_of(call, submission);
  call.audit(deed_of(action, submission, gateway_.view(), call.now),
             std::bind_front(&OrderRoutes::carry_out, this, submission, keyed, call.respond));
}

void OrderRoutes::carry_out(const Submission& submission, const std::optional<KeyedCall>& keyed,
                            const Respond& respond, const AuditTrail::Conclude& conclude) {
  const auto done = [this, respond, conclude](const Result& result) {
    for (const TurbineResult& one : result.turbines) {
      ++outcomes_.at(static_cast<std::size_t>(one.outcome));
    }
    respond(json_response(to_json(result), status_of(result)));
    conclude(conclusion_of(result));
  };
  if (!keyed) return submit(submission, done);

  if (idempotency_.is_misused(*keyed)) {
    const char* why = "this Idempotency-Key was used for another request; make a new one for each";
    respond(problem_response(HttpStatus::unprocessable_content, why));
    conclude({"refused", why});
  } else if (const std::optional<HttpResponse> answer = idempotency_.earlier_answer(*keyed)) {
    respond(*answer);
    conclude({"done", "a repeat of request " + to_text(id_for(keyed->key, keyed->body)) +
                          ": answered as before, and not applied again"});
  } else {
    idempotency_.submit(*keyed, submission, done);
  }
}

void OrderRoutes::submit(Submission submission, Idempotency::Done done) {
  waiting_.emplace(gateway_.submit(std::move(submission), loop_.now()), std::move(done));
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
