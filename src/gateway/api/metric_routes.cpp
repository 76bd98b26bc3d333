#include "gateway/api/metric_routes.hpp"

#include "gateway/metrics/survey_metrics.hpp"

namespace tidal::gateway {

MetricRoutes::MetricRoutes(Router& router, Sources sources) : sources_(sources) {
  router.add("GET", "/metrics", Right::view, &MetricRoutes::get_metrics, this);
}

void MetricRoutes::get_metrics(const Call& call) const {
  const auto& [watch, outcomes, traffic, ledgers, calls] = sources_;
  const Survey survey = watch.survey();
  Exposition out;
  add_survey(out, survey);
  out.metric("clock_error_limit_seconds", "The error beyond which a node falls silent.")
      .value(in_s(watch.schedule().config.timing.clock_bound));
  add_alarms(out, watch.alarms().counts(survey.calendar));
  add_requests(out, outcomes);
  add_traffic(out, traffic);
  add_ledgers(out, ledgers);
  calls.add_to(out);
  call.respond(text_response("text/plain; version=0.0.4", std::move(out).text()));
}

}  // namespace tidal::gateway
