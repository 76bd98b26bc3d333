// /metrics: what the core knows, and the hosts, alarms, ledgers and calls around it.
// deploy/prometheus has the alerts that rest on these names.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/metrics/call_counts.hpp"
#include "gateway/metrics/gateway_metrics.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class MetricRoutes {
 public:
  struct Sources {
    Watch& watch;
    const OutcomeCounts& outcomes;
    const Traffic& traffic;
    Ledgers& ledgers;
    const CallCounts& calls;
  };

  MetricRoutes(Router& router, Sources sources);

 private:
  void get_metrics(const Call& call) const;

  Sources sources_;
};

}  // namespace tidal::gateway
