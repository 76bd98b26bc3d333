// /metrics: what the core knows (metrics.hpp), and the hosts, alarms, ledgers and calls around it.
// deploy/prometheus has the alerts that rest on these names.
#pragma once

#include "gateway/api/watch_routes.hpp"
#include "gateway/metrics/exposition.hpp"
#include "gateway/metrics/metrics.hpp"

namespace tidal::gateway {

class MetricRoutes {
 public:
  struct Sources {
    const Gateway& gateway;
    const Timing& timing;
    const OutcomeCounts& outcomes;
    const WatchRoutes& watch;
    std::map<std::string_view, Ledger*> ledgers;
  };

  MetricRoutes(Router& router, const Loop& loop, Sources sources);

  // The same as `respond`, but the answer is counted, and timed if it is to an order.
  Respond counting(const HttpRequest& request, Respond respond);

 private:
  // The promised 40 ms is among them.
  static constexpr auto latency_bounds =
      std::to_array<Duration>({10ms, 20ms, 30ms, 40ms, 60ms, 100ms, 250ms, 500ms, 1s, 2500ms});

  void get_metrics(const Call& call) const;
  void add_ledgers(Exposition& out) const;
  void add_calls(Exposition& out) const;

  const Loop& loop_;
  Sources sources_;
  std::map<HttpStatus, std::uint64_t> answers_;
  std::array<std::uint64_t, latency_bounds.size()> orders_within_{};
  std::uint64_t orders_ = 0;
  Duration orders_waited_{};
};

}  // namespace tidal::gateway
