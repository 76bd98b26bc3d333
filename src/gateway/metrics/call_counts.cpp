#include "gateway/metrics/call_counts.hpp"

#include <algorithm>

#include "gateway/http/target.hpp"

namespace tidal::gateway {
namespace {

bool is_order(const HttpRequest& request) {
  constexpr auto paths = std::to_array<std::string_view>(
      {"/api/v1/setpoints", "/api/v1/curtail", "/api/v1/restart", "/api/v1/parameters"});
  return request.method == "POST" && std::ranges::count(paths, path_of(request.target)) > 0;
}

// An order with any other status never reached a turbine, and timing it would flatter the figures.
bool is_outcome(HttpStatus status) {
  return status == HttpStatus::ok || status == HttpStatus::conflict ||
         status == HttpStatus::gateway_timeout;
}

}  // namespace

Respond CallCounts::counting(const HttpRequest& request, Respond respond) {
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

void CallCounts::add_to(Exposition& out) const {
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
