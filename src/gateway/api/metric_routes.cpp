#include "gateway/api/metric_routes.hpp"

namespace tidal::gateway {

MetricRoutes::MetricRoutes(Router& router, const Loop& loop, Sources sources)
    : sources_(std::move(sources)), calls_(loop) {
  router.add("GET", "/metrics", Right::view, &MetricRoutes::get_metrics, this);
}

void MetricRoutes::get_metrics(const Call& call) const {
  const Survey survey = sources_.watch.survey();
  Exposition out;
  out.metric("power_limit_watts", "The sum of those turbines' limits.").value(survey.power_limit_w);
  out.metric("clock_error_limit_seconds", "The error beyond which a node falls silent.")
      .value(in_s(sources_.timing.clock_bound));
  add_hosts(out, survey.hosts);
  add_alarms(out, sources_.watch.alarms().counts(survey.calendar));
  add_ledgers(out);
  calls_.add_to(out);
  const std::string core = metrics_text(sources_.gateway, sources_.outcomes, call.now);
  call.respond(text_response("text/plain; version=0.0.4", core + std::move(out).text()));
}

void MetricRoutes::add_ledgers(Exposition& out) const {
  const auto gateways = static_cast<std::uint16_t>(sources_.watch.gateway_states().is_up.size());
  out.metric("gateways", "Gateways in the config.").value(gateways);
  out.metric("ledger_copies", "Gateways that a new entry would reach, this one included.");
  for (const auto& [name, ledger] : sources_.ledgers) {
    int copies = 0;
    for (std::uint16_t index = 0; index < gateways; ++index) {
      copies += ledger->is_in_touch(index) ? 1 : 0;
    }
    out.value("ledger", name, copies);
  }
  out.metric("ledger_current", "Whether this gateway knows that it has caught up with the others.");
  for (const auto& [name, ledger] : sources_.ledgers) {
    out.value("ledger", name, ledger->is_whole());
  }
  out.metric("ledger_disk_failing", "Whether this gateway's disk refuses entries.");
  for (const auto& [name, ledger] : sources_.ledgers) {
    out.value("ledger", name, ledger->archive().is_failing());
  }
}

}  // namespace tidal::gateway
