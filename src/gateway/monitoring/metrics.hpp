// /metrics, in the text format of Prometheus. Values that are not current are left out, so that a
// graph has a gap and not a flat line. The alerts in deploy/prometheus depend on these names.
#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>
#include <map>
#include <string>

#include "gateway/http/router.hpp"
#include "gateway/monitoring/monitoring.hpp"
#include "gateway/orders/routes.hpp"
#include "gateway/store/routes.hpp"

namespace tidal::gateway {

// Every name begins with tidal_, and no label needs escaping.
class Exposition {
 public:
  // Begins a metric. A name that ends in _total is a counter's.
  Exposition& metric(std::string_view name, std::string_view help,
                     std::string_view type = "gauge") {
    name_ = name;
    text_ += fmt::format("# HELP tidal_{0} {1}\n# TYPE tidal_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : type);
    return *this;
  }

  // The unary plus makes a bool or a byte print as a number.
  void value(auto number) { line("", +number); }
  void value(std::string_view label, const auto& labelled, auto number) {
    line(fmt::format("{{{}=\"{}\"}}", label, labelled), +number);
  }

  // The same with the label `turbine`, and several times faster.
  void turbine_value(std::size_t turbine, std::int64_t number) {
    fmt::format_to(std::back_inserter(text_), FMT_COMPILE("tidal_{}{{turbine=\"{}\"}} {}\n"), name_,
                   turbine, number);
  }

  // For a histogram's parts, whose names have endings.
  void line(std::string_view ending, auto number) {
    fmt::format_to(std::back_inserter(text_), "tidal_{}{} {}\n", name_, ending, number);
  }

  [[nodiscard]] std::string text() && { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

// How a gateway has answered its callers: with which statuses, and how long their orders took.
class CallCounts {
 public:
  explicit CallCounts(const EventLoop& loop) : loop_(loop) {}

  // The same as `respond`, but the answer is counted, and timed if it is to an order.
  Respond counting(const HttpRequest& request, Respond respond);

  void add_to(Exposition& out) const;

 private:
  // The histogram's buckets. One ends at 40 ms, the target for saving a setpoint.
  static constexpr auto latency_bounds =
      std::to_array<Duration>({10ms, 20ms, 30ms, 40ms, 60ms, 100ms, 250ms, 500ms, 1s, 2500ms});

  const EventLoop& loop_;
  std::map<HttpStatus, std::uint64_t> answers_;
  std::array<std::uint64_t, latency_bounds.size()> orders_within_{};
  std::uint64_t orders_ = 0;
  Duration orders_waited_{};
};

void add_snapshot_metrics(Exposition& out, const Snapshot& snapshot);

// Adds GET /metrics. All of these must outlive the router.
void add_metrics_route(Router& router, Monitoring& monitoring, const OutcomeCounts& outcomes,
                       const Traffic& traffic, Ledgers& ledgers, const CallCounts& calls);

}  // namespace tidal::gateway
