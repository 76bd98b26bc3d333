#include "gateway/api/order_routes.hpp"

#include "gateway/json/requests.hpp"
#include "gateway/json/values.hpp"

namespace tidal::gateway {

OrderRoutes::OrderRoutes(Router& router, Gateway& gateway) : gateway_(gateway) {
  router.add("POST", "/api/v1/setpoints", Right::operate, &OrderRoutes::post_setpoints, this);
  router.add("POST", "/api/v1/curtail", Right::operate, &OrderRoutes::post_curtail, this);
  router.add("POST", "/api/v1/restart", Right::operate, &OrderRoutes::post_restart, this);
  router.add("GET", "/api/v1/parameters", Right::view, &OrderRoutes::get_parameters, this);
  router.add("POST", "/api/v1/parameters", Right::engineer, &OrderRoutes::post_parameters, this);
  router.add("POST", "/api/v1/turbines/{turbine}/reform", Right::engineer,
             &OrderRoutes::post_reform, this);
}

void OrderRoutes::answer_finished() {
  for (const auto& [ticket, result] : gateway_.take_finished()) {
    for (const TurbineResult& one : result.turbines) {
      ++outcomes_.at(static_cast<std::size_t>(one.outcome));
    }
    waiting_.extract(ticket).mapped()(json_response(to_json(result), status_of(result)));
  }
}

void OrderRoutes::post_setpoints(const Call& call) {
  submit(parse_setpoints(call.request.body, gateway_.view().turbines()), call);
}

void OrderRoutes::post_curtail(const Call& call) {
  submit(parse_curtailment(call.request.body, gateway_.view().turbines()), call);
}

void OrderRoutes::post_restart(const Call& call) {
  submit(parse_restart(call.request.body, gateway_.view().turbines()), call);
}

void OrderRoutes::get_parameters(const Call& call) {
  call.respond(json_response(law_json(gateway_.view(), call.now)));
}

void OrderRoutes::post_parameters(const Call& call) {
  submit(parse_parameters(call.request.body, gateway_.view().turbines()), call);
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

void OrderRoutes::submit(Submission submission, const Call& call) {
  waiting_.emplace(gateway_.submit(std::move(submission), call.now), call.respond);
}

}  // namespace tidal::gateway
