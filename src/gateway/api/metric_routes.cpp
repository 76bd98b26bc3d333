#include "gateway/api/metric_routes.hpp"

#include <algorithm>

#include "gateway/http/target.hpp"

namespace tidal::gateway {
namespace {

bool is_order(const HttpRequest& request) {
  constexpr auto paths = std::to_array<std::string_view>(
      {"/api/v1/setpoints", "/api/v1/curtail", "/api/v1/restart", "/api/v1/parameters"});
  return request.method == "POST" && std::ranges::count(paths, path_of(request.target)) > 0;
}

// The others never reached a turbine, and would flatter the figures.
bool is_outcome(HttpStatus status) {
  return status == HttpStatus::ok || status == HttpStatus::conflict ||
         status == HttpStatus::gateway_timeout;
}

void add_hosts(Exposition& out, std::span<const HostSurvey> hosts) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < hosts.size(); ++id) {
      if (hosts[id].state != HostState::unknown) {
        out.value("host", id, std::invoke(figure, hosts[id]));
      }
    }
  };
  each("host_up", "Whether any of its replicas is at work.",
       [](const HostSurvey& it) { return it.state != HostState::lost; });
  each("host_replicas", "Replicas that it should run.",
       [](const HostSurvey& it) { return it.replicas.size(); });
  each("host_whole_replicas", "Those that are whole.", &HostSurvey::whole_replicas);
  each("host_drained_replicas", "Those that are drained, for maintenance.",
       &HostSurvey::drained_replicas);
  each("host_leaders", "Those that lead.", &HostSurvey::leaders);
  each("host_unsure_clocks", "Those that are silent for doubt of their clocks.",
       &HostSurvey::unsure_clocks);
  each("host_failing_disks", "Those that cannot save setpoints.", &HostSurvey::failing_disks);
  each("host_losing_records", "Whether its records have a recent hole.",
       &HostSurvey::is_losing_records);
  out.metric("host_clock_error_seconds", "The widest bound on the error of its sure clocks.");
  for (std::size_t id = 0; id < hosts.size(); ++id) {
    if (const auto bound = hosts[id].clock_bound) out.value("host", id, in_s(*bound));
  }
}

void add_alarms(Exposition& out, const nlohmann::json& counts) {
  out.metric("alarms", "Alarms that are active or unacknowledged, and not shelved.");
  for (const char* priority : {"high", "medium", "low"}) {
    out.value("priority", priority, counts.at(priority).get<int>());
  }
  out.metric("alarms_unacknowledged", "Those that nobody has acknowledged.")
      .value(counts.at("unacknowledged").get<int>());
  out.metric("alarms_shelved", "Alarms on the shelf.").value(counts.at("shelved").get<int>());
}

}  // namespace

MetricRoutes::MetricRoutes(Router& router, const Loop& loop, Sources sources)
    : loop_(loop), sources_(std::move(sources)) {
  router.add("GET", "/metrics", Right::view, &MetricRoutes::get_metrics, this);
}

Respond MetricRoutes::counting(const HttpRequest& request, Respond respond) {
  return [this, timed = is_order(request), asked = loop_.now(),
          respond = std::move(respond)](HttpResponse response) {
    ++answers_[response.status];
    if (timed && is_outcome(response.status)) {
      const Duration waited = loop_.now() - asked;
      ++orders_;
      orders_waited_ += waited;
      for (std::size_t bucket = 0; bucket < latency_bounds.size(); ++bucket) {
        if (waited <= latency_bounds.at(bucket)) ++orders_within_.at(bucket);
      }
    }
    respond(std::move(response));
  };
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
  add_calls(out);
  HttpResponse response = json_response(
      metrics_text(sources_.gateway, sources_.outcomes, call.now) + std::move(out).text());
  response.content_type = "text/plain; version=0.0.4";
  call.respond(std::move(response));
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
    out.value("ledger", name, ledger->is_current());
  }
  out.metric("ledger_disk_failing", "Whether this gateway's disk refuses entries.");
  for (const auto& [name, ledger] : sources_.ledgers) {
    out.value("ledger", name, ledger->archive().is_failing());
  }
}

void MetricRoutes::add_calls(Exposition& out) const {
  out.metric("http_responses_total", "Answers, by their status.");
  for (const auto& [status, count] : answers_) {
    out.value("code", static_cast<unsigned>(status), count);
  }
  out.metric("order_duration_seconds",
             "From an order's arrival, by HTTP or Modbus, to its outcome.", "histogram");
  for (std::size_t bucket = 0; bucket < latency_bounds.size(); ++bucket) {
    out.line(fmt::format("_bucket{{le=\"{}\"}}", in_s(latency_bounds.at(bucket))),
             orders_within_.at(bucket));
  }
  out.line("_bucket{le=\"+Inf\"}", orders_);
  out.line("_sum", in_s(orders_waited_));
  out.line("_count", orders_);
}

}  // namespace tidal::gateway
